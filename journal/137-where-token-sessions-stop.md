# 137. Where token sessions stop

**Problem.** The target is 6M operations a second through `bench --client resp`, with a reply p99 of 1 ms, on 32 cores that also run the load. **It is missed**, for two separate reasons.

## The work

After [entry 103](103-what-a-token-costs.md), these were done. They were not timed one by one.

| Commit | |
| --- | --- |
| 788234a | Tokens are read and written without postcard, in the same format. Command names are put in upper case eight bytes at a time |
| e49356a | Nearly every receipt is soon removed, and the markers that removals left made the hash table rebuild itself, which stopped a worker for milliseconds. The new index leaves none. Receipts are logged without postcard, and a property test holds the bytes to postcard's |
| 632d67d | The generator's buffers no longer grow during a stall |

Then, at 01b88b9 on a 32-vCPU EPYC, with `up --workers 10`, nine threads and a million sessions, the closed loop reached 4.4M/s.

| | Cores | µs an operation | The largest items in `perf record` |
| --- | --- | --- | --- |
| Workers, with some polling | 9.5 | 2.2 | Receipts 22%, prefetching 10%, the kernel 10% |
| Their disk threads | 1.1 | 0.25 | |
| Gateway | 6.7 | 1.5 | Tokens 18%, the kernel 14%, copies 9%. No other function has 5% |
| Generator | about 7 | 1.7 | The kernel 17%, its record of each session's effects 11% |

That is 5.6 µs, down from nearly 10. At 6M/s, 32 cores allow 5.3 with none idle. We looked at who calls `memmove` and the allocator, expecting buffers that shrink and grow again. They come to about 1%.

## The order of replies

A connection's replies keep the order of its commands, and every connection always has commands at all 16 workers. So a pause of *any* worker, from a seal, a snapshot or the host, delays *every* reply.
A native client meets each pause with a sixteenth of its requests. The p99 of token sessions is therefore about the p99.94 of a native client, which is over 1 ms on most of our runs.

| Option | |
| --- | --- |
| A connection for each worker, chosen by the key's slot | Argued. An application does not know which worker has a shard, and shards move. Each system call would carry a sixteenth as much, with no core to spare |
| Replies in any order, matched by token | Argued. It would work, but no stock client could use it, and they are the reason for tokens |
| Shorter pauses in the workers | The only one that helps everybody. It cannot shorten the host's |

## A flood

Twenty connections, each with 5,000 slow token commands in a pipeline, made other clients wait 3 s ([entry 94](94-a-second-hunt.md)). Each could have 2,048 running, and a bystander's request queued behind them all.
A fair queue in the worker would need to know the gateway's connections. Instead a connection's window now shrinks to 16 while its replies are slow, as TCP's does (8ebcb56).

With `LPOS` on a list of 20,000 as the slow command, on an overloaded machine, a bystander on the same shard then waited 31 ms at the median and 0.66 s at worst, and got no error. That is one run. The worst wait
comes at the start, when each connection may have 128 running. The flood's own commands still get `TRYAGAIN` once they have waited out the timeout. Entry 94's floods of very large values are not mended.
