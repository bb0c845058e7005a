# 258. The figures of 0.2.0

**The problem.** The manual's figures came from four builds, and the last changes to speed had not been timed.

`496776a` (old) and `91ee6f65` (new) ran in turn, three times each, on one 32-vCPU EPYC VM that ran nothing else. Each used its own generator, with its default threads, through `scripts/performance/rig.py`.
A run was 5 s after 2.5 s of warm-up, or 10 s after 5 s for the peaks at the workers' ports. Neighbouring rows with the same copies and ports shared a cluster, in the order below. Two copies were on four nodes, with their files in memory.
These are all the runs. None that finished had a wrong answer, an error or a rollback.

**The host was very busy in the first round.** The vCPUs waited for it 206 s in the old build's turn and 431 s in the new one's, against 2 to 7 s in each later turn. The last column is the time stolen during each row.

| Run | Build | Served, M/s | Reply p50, µs | p99 | p99.9 | Commit p99, ms | Server cores | GB | Stolen ticks |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Low-level, 6M/s | Old | 5.990, 6.002, 6.001 | 1015, 275, 267 | 60415, 727, 719 | 84991, 4223, 2655 | 283, 62, 61 | 15.8, 17.3, 17.3 | 5.5, 5.6, 5.7 | 4883, 394, 36 |
|  | New | 5.725, 6.000, 5.999 | 29951, 189, 183 | 495615, 559, 447 | 917503, 1631, 1199 | 303, 35, 37 | 12.4, 15.5, 16.2 | 5.5, 5.3, 5.4 | 19800, 70, 21 |
| Low-level peak | Old | 9.888, 10.777, 10.734 | 1391, 1311, 1263 | 18175, 11135, 18431 | 30463, 13823, 26111 | 84, 81, 86 | 16.9, 16.9, 16.9 | 5.7, 6.0, 6.0 | 3604, 16, 48 |
|  | New | 8.060, 12.678, 12.376 | 791, 919, 591 | 19967, 11135, 17919 | 34303, 16895, 20479 | 188, 81, 102 | 15.4, 17.0, 16.9 | 5.7, 5.7, 5.7 | 7600, 125, 20 |
| Async peak | Old | 3.039, 4.479, 3.506 | 5503, 3455, 4607 | 13951, 7871, 10495 | 19711, 11775, 15359 | 49, 58, 46 | 13.8, 17.0, 15.8 | 5.8, 5.9, 6.0 | 1464, 27, 47 |
|  | New | 6.431, 8.761, 7.921 | 559, 471, 483 | 16895, 919, 967 | 37375, 1983, 2687 | 150, 68, 67 | 16.0, 16.9, 16.3 | 5.8, 5.8, 5.7 | 3895, 42, 19 |
| Gateway tokens' peak | Old | 2.075, 2.710, 2.415 | 5567, 4351, 4799 | 9983, 8831, 8959 | 11903, 13055, 10751 | 35, 65, 39 | 19.9, 23.0, 21.4 | 6.1, 6.4, 6.4 | 575, 24, 27 |
|  | New | 2.714, 3.223, 3.318 | 4927, 4543, 4351 | 9855, 7039, 7871 | 13311, 11647, 9727 | 47, 57, 65 | 20.2, 20.7, 22.3 | 6.4, 6.4, 6.4 | 3287, 67, 19 |
| Two copies, low-level, 6M/s | Old | 4.945, 6.429, 5.998 | 540671, 176127, 275 | 1605631, 1007615, 2303 | 1966079, 1179647, 11263 | 479, 471, 126 | 17.6, 19.4, 18.0 | 7.4, 7.8, 6.5 | 4360, 46, 32 |
|  | New | 6.004, 6.002, 6.002 | 183, 175, 193 | 5887, 695, 687 | 20223, 7039, 4223 | 113, 80, 74 | 18.0, 18.2, 18.1 | 7.2, 7.8, 7.4 | 4269, 62, 38 |
| Two copies, async, 6M/s | Old | 2.527, 3.316, 3.033 | 2555903, 1982463, 2195455 | 4521983, 3637247, 4194303 | 4628274, 3866623, 4382331 | 61, 207, 44 | 12.4, 16.1, 15.3 | 7.9, 8.3, 7.5 | 5672, 171, 34 |
|  | New | 6.000, 5.999, 5.999 | 379, 291, 319 | 2271, 863, 887 | 5631, 3071, 3135 | 94, 83, 71 | 17.2, 18.7, 18.3 | 8.5, 8.5, 8.4 | 484, 22, 26 |
| Mirrors, low-level, 6M/s | New | 6.003, 6.001, 6.002 | 347, 311, 339 | 2431, 1839, 1791 | 7167, 18431, 12031 | 86, 75, 81 | 18.3, 18.6, 18.6 | 7.9, 7.8, 7.8 | 554, 50, 21 |
| Workers' ports, tokens' peak | New | 4.760, 4.917, 4.637 | 2559, 1551, 1727 | 34303, 60415, 59391 | 51199, 68607, 70655 | 82, 78, 76 | 16.9, 17.0, 16.9 | 6.6, 6.7, 6.5 | 1176, 24, 20 |
| The same, 6M/s | New | 4.854, 5.132, 5.173 | 598015, 462847, 413695 | 1654783, 1294335, 1736703 | 2162687, 1572863, 2031615 | 131, 133, 141 | 18.6, 19.2, 19.4 | 8.2, 8.3, 8.5 | 346, 36, 15 |
| Two copies, workers' ports, tokens' peak | New | 4.472, 4.352, 4.377 | 2495, 1791, 1583 | 39935, 56319, 51199 | 67583, 66559, 58367 | 90, 85, 87 | 18.2, 18.2, 18.2 | 7.4, 7.4, 7.2 | 617, 45, 15 |
| The same, 6M/s | New | -, 4.296, 4.104 | -, 884735, 1015807 | -, 2686975, 2752511 | -, 3211263, 3112959 | -, 291, 225 | -, 22.0, 21.6 | -, 10.6, 10.2 | -, 47, 44 |

The 6.429 includes a backlog from its warm-up. The dashes are a run that was cut off when its round reached a limit of 270 s.

| Target | Measured | |
| --- | --- | --- |
| 6M/s inside 1 ms and 150 ms, low-level, with one copy or two | 0.45 to 0.70 ms in the quiet rounds | Met there, and **missed** in the busy one |
| The same with two copies, async | 2.3, 0.86 and 0.89 ms | The same |
| The same with mirrors | 2.4, 1.8 and 1.8 ms | **Missed** |
| The same with tokens at the workers' ports | 4.1 to 4.3M/s served, or 4.9 to 5.2 with one copy | **Missed** |
| The low-level peak at 1.3 times `496776a` | 0.82, 1.18, 1.15 | **Missed** |
| The async peak at 1.8 times | 2.12, 1.96, 2.26 | Met |
| The tokens' peak at 1.7 times | 1.31, 1.19, 1.37 through a gateway | **Missed.** The workers' ports made 2.29, 1.81 and 1.92 times that old peak, in longer runs with ten threads |

## What is worse, and not explained

- **Tokens through a gateway** had 1.51 to 1.80 times the old peak in [entry 213](213-the-speed-of-the-merged-tree.md), and 3.5 to 4.3M/s. They now have 2.7 to 3.3M/s, while the old build's figure held. That looks like a regression, and was not profiled.
- **Counting a token's work in the balancer gained little.** [Entry 231](231-the-short-way.md) expected about 6.4M/s, and had 4.1 to 4.7 on another host. It is now 4.6 to 4.9. The median is still under 3 ms and the p99 34 to 60, as when one worker holds the queue. We did not record whether shards moved.
- The low-level peak was 1.12 to 1.28 times the old one in entry 213, and has not gained since.

## Not measured

A row took about 22 s, where we had planned for 14. So the last were skipped in every round: plain commands on the cluster port with two copies, chains, and the highest rates at which cluster clients stay inside the limits.
The manual takes the nearest figures from entries 213 and [235](235-beside-valkey-cluster.md). Nor were two copies run on disks, or Valkey in turn with these builds.

## A second try, on a starved host

`b3ba1c0e` and `a9a44d9e` ran in turn, to find the loss in tokens through a gateway. The vCPUs waited 220 to 1,240 s for the host in each turn, so it settles nothing. Three of six runs timed out, the old build served 1.47M/s, and the new 0.90 and 1.47.
Plain commands on the cluster port with two copies, offered 6M/s, served 5.0, 4.5 and 5.3M/s there.
