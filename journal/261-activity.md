# Hot keys, slow commands and counts

An operator could see which shard was busy, and not which key or command made it so.

| Where to count | Against it |
| --- | --- |
| At the gateways | Native clients pass none. A time taken there is mostly a wait for a commit |
| At the workers, with reports to the leader, as in e20c5aa | The leader's work would grow with the cluster, whether or not anyone looks |
| **In each shard's store, read by a command to every shard** | Chosen. It needs no new message, and `DBSIZE`'s path joins the answers. A shard forgets when it moves |

**Counts** are exact: one increment for each command. **Hot keys** reuse that count to pick one command in 128. Taking every 128th would have seen only one key of a client that
alternates two, so the count is multiplied by the golden ratio first. The samples go into 32 Misra-Gries counters, which halve every 10 s. Space-Saving would copy a key on nearly every sample, and give cold keys high figures.

**Slow commands** are judged by the work that the store already counts, so no clock is read. A duration is therefore an estimate, and `usec` in `INFO commandstats` is 0.

## The cost

The store's example `tidewater mix` was built for release with and without the two checks.

| | With | Without |
| --- | --- | --- |
| Instructions in the whole run, by Cachegrind | 57,298 million | 57,259 million |
| Nanoseconds a command, median and range of seven runs in turn | 716 (603 to 809) | 701 (522 to 845) |

That is at most 19 instructions a command, if all of the difference is put on the 2.05 million that are timed. The times are from a machine with a load of 140, and show only that the cost is within their noise.
It was not measured on a whole cluster.
