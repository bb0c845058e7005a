# A process for each shard

**The problem.** With 128 workers on 32 cores at 6M/s, 13c9553 had a reply p99 of 1.3 s. The target was twice that of a bare echo server with as many processes.

**No change was made for it.** By the time that we measured, it had been cured, most likely by [workers that sleep between batches](135-cores-follow-the-load.md). We did not bisect.
The command is `python3 scripts/performance layout 128 6`. The echo is `fanout.cpp`, which is not in this repository, with 128 workers and 11 threads.

| At 6M/s | Reply p50, µs | p99 | Commit p99, ms | Server cores |
| --- | --- | --- | --- | --- |
| Tidemark, one run on a shared machine | 927 | 2,111 | 178 | 9.9 |
| The echo, just after | 2,111 | 6,186 | | |
| Tidemark at 54f2435, on a quiet EPYC | 979, 1,167 | 3,215, 4,927 | 73, 78 | 14.4, 14.9 |

The echo printed nothing on that EPYC, so the only pair from one machine is the first. An earlier figure for it is about 8 ms.

Tidemark can beat the echo because its client's threads [share connections](09-sharing-connections.md), so each packet carries more requests. A worker with one shard has nobody to share a sync with, and
the gap of [commit on demand](107-commit-on-demand.md) is 0.5 ms for each worker. So under load this layout commits by its timers.
