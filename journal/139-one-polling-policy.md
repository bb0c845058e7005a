# 139. One polling policy, one histogram, and no cycle in the gateway

**Polling.** Workers, gateways and clients each had their own rule for when to spin. d9f12d1 put one in `PollingPolicy`, but the async client and the multiplexer's handles only borrowed its limit.
Since 97c6299 every loop asks the policy itself. A worker asks it only while it has the pinner's permit.

**The histogram.** The generator now counts with `hdrhistogram` (aa920e3). The best of 200 rounds on a Xeon:

| | To record a time | To close a tick |
| --- | --- | --- |
| Ours | 2.0 ns | 1.0 µs |
| `hdrhistogram`, with two digits | 4.9 ns | 7.7 µs |

An operation takes the generator about 1,000 ns, so no run could show the difference. Percentiles now round up by a hundredth at most. A run keeps two histograms for each thread and each tenth of a second, and
the library's are dense, so we still keep those as lists of the buckets in use.

**The gateway's imports.** `conversation` named every handler's types and called every handler, and each handler imported it back. We considered a trait for handlers, and a struct with its own state for each.
But they all write to one ordered stream of replies, so either would have passed the same state around under another name. In 01b88b9 the shared types moved down (`turn`, `request`, `pending`) and the calls moved
up (`dispatch`). No logic changed.
