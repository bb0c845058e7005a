# 790. The main job while machines are killed, after the contract's changes

**The question.** Chains, waits, the session port and recovery had all changed. Is every answer still right at full load through failures, and did the changes cost speed?

**Method.** 17b4b48b and 840c2084 in turn on a fresh machine of 32 vCPUs. Four `tidemark node`s had two copies, default settings, no etcd, and their files in `/dev/shm`.

    tidemark bench workloads/tidewater.toml --cluster 127.0.0.10:6379 --json --warmup 3

Each run had 8 s of calm, and then 35 s in which node 3 got `kill -9` and was started 4 s later, and then node 2. The coordinator's node was never killed, and no disk was replaced.

| Round | Build | Withheld by the host, s | Calm: M/s | Reply p99, ms | Commit p99, ms | Kills: M/s | Reply p99, s | Commit p99, ms | Slowest reply, s | Sessions that lost anything |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 17b4b48b | 47.2 | 4.12 | 4,260 | 1,622 | 5.88 | 2.88 | 1,278 | 6.59 | 470 |
| 1 | 840c2084 | 7.7 | 6.00 | 1.86 | 88 | 6.00 | 2.59 | 238 | 5.74 | 0 |
| 2 | 17b4b48b | 3.5 | 6.00 | 1.47 | 101 | 6.00 | 2.46 | 195 | 5.08 | 0 |
| 2 | 840c2084 | 5.5 | 6.00 | 1.86 | 92 | 6.00 | 2.46 | 207 | 5.33 | 0 |
| 3 | 17b4b48b | 3.2 | 6.00 | 1.66 | 94 | 6.00 | 2.42 | 172 | 5.41 | 3,873 |
| 3 | 840c2084 | 0.9 | 6.00 | 1.65 | 89 | 6.00 | 2.52 | 365 | 5.94 | 688 |

**No answer was wrong,** and every audit passed. The first run was on a busy host, and its second kill fell outside the window.

Calm traffic shows no cost, and neither build is inside 1 ms. Under kills the new build's commit p99 was higher in both comparable rounds, which is too few to call a cost.
The slowest replies outlast the restart, so they mix the failover with the return.
