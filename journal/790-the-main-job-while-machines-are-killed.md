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

## Against 3dcb6e1e

Five more rounds in turn, with 15 s of calm after 7.5 s of warm-up. b3ec717f then had the same two kills, and no answer was wrong. It always ran second.

| Round | Withheld by the host, s | 3dcb6e1e: reply p99, p99.9 in ms | b3ec717f | Its slowest reply under kills, s | Sessions that lost an operation |
| --- | --- | --- | --- | --- | --- |
| 1 | 19, 41 | 12, 30 | 199, 377 | 11.8 | 1,776 |
| 2 | 36, 41 | 2,048, 2,916 | 1,655, 2,048 | 9.6 | 153 |
| 3 | 0.2, 0.5 | 1.20, 8.3 | 100, 172 | 5.9 | 0 |
| 4 | 0.3, 0.8 | 1.42, 3.2 | 2.24, 48 | 5.2 | 12,185 |
| 5 | 0.1, 0.3 | 1.36, 2.2 | 1.98, 31 | 6.0 | 0 |

The tail is worse in all three quiet rounds. In round 3 it climbed for eight seconds and then cleared, as a queue at one worker would.
On another machine, ba0956fe and 6650b2e1 had a p99 of 1.2 to 2.3 ms and a p99.9 of 2.4 to 13 in five rounds each. That points at the commits after 6650b2e1, but neither end was there as a control. Compare 79861336 next.
