# 213. The speed of the merged tree

**The problem.** [The clients' speed](210-the-clients-speed.md) was timed while features were still landing. Two copies had not been timed since, nor had [chains](208-chains-on-top-of-the-fixes.md) on an idle machine.

`496776a` and `73c3a6d` ran in turn, three times each, on one 32-vCPU EPYC VM that ran nothing else. [docs/performance.md](266c-figures-of-earlier-builds.md#current-figures) has the commands. Each build used its own generator, with its default threads.
These are all the runs that were made. None had a wrong answer, an error or a rollback.

**The host was busy in the first round, which flatters the new build there.** The vCPUs waited 28 s for it in the old build's turn and 7 s in the new one's, against about 1 s in each later turn.

| Run | Build | Served, M/s | Reply p50, µs | Reply p99, µs | Reply p99.9, µs | Commit p99, ms | Server cores | Memory, GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6M/s | `496776a` | 6.00, 6.00, 6.00 | 327, 259, 251 | 3743, 495, 527 | 7039, 975, 1295 | 89, 59, 52 | 17.0, 17.1, 17.2 | 5.43, 5.67, 5.70 |
| | `73c3a6d` | 6.00, 6.00, 6.00 | 177, 179, 173 | 1055, 491, 423 | 4415, 3807, 1039 | 76, 61, 30 | 16.2, 16.0, 16.7 | 5.53, 5.39, 5.28 |
| Low-level peak | `496776a` | 9.67, 10.64, 10.66 | 1503, 1087, 927 | 11903, 16895, 17407 | 50687, 20223, 21503 | 85, 81, 83 | 16.9, 16.9, 16.8 | 5.76, 5.96, 6.09 |
| | `73c3a6d` | 12.33, 11.95, 12.92 | 535, 367, 551 | 17919, 23039, 15999 | 22783, 25087, 19199 | 81, 114, 91 | 16.9, 16.8, 17.2 | 5.86, 5.71, 5.69 |
| Async peak | `496776a` | 3.29, 3.94, 4.09 | 4863, 4095, 3871 | 12799, 11007, 8575 | 18431, 15487, 12415 | 50, 53, 34 | 15.5, 16.6, 17.0 | 5.84, 5.98, 6.05 |
| | `73c3a6d` | 5.91, 7.11, 7.49 | 2399, 1775, 1679 | 6911, 6591, 6207 | 11263, 10879, 13311 | 61, 62, 67 | 16.9, 17.0, 16.9 | 5.87, 5.84, 5.78 |
| Tokens' peak | `496776a` | 2.28, 2.39, 2.44 | 5119, 4863, 4799 | 9215, 8831, 8703 | 15231, 10623, 10495 | 39, 40, 37 | 20.8, 21.4, 21.5 | 6.26, 6.38, 6.48 |
| | `73c3a6d` | 3.53, 4.31, 3.68 | 4159, 2847, 3967 | 6719, 5567, 6399 | 10367, 10623, 15871 | 54, 52, 60 | 23.1, 23.3, 23.4 | 6.50, 6.49, 6.49 |
| Two copies, 6M/s | `496776a` | 6.31, 6.00, 6.00 | 102399, 271, 259 | 540671, 2367, 2335 | 770047, 3839, 4607 | 385, 115, 141 | 19.0, 17.9, 17.9 | |
| | `73c3a6d` | 6.00, 6.00, 6.00 | 175, 177, 169 | 1119, 1135, 943 | 2111, 5503, 1647 | 36, 70, 33 | 18.5, 18.5, 18.5 | |
| Two copies, tokens' peak | `73c3a6d` | 3.02, 2.94, 2.72 | 4159, 4351, 5183 | 9087, 9343, 9343 | 10751, 10879, 10751 | 96, 91, 118 | 23.9, 23.9, 23.2 | |
| Chains | `73c3a6d` | 0.500, 0.498, 0.500 | 31231, 28159, 33279 | 92159, 56831, 80895 | 121855, 68607, 102399 | In the reply | 17.1, 17.2, 17.2 | |

The 6.31 includes a backlog from its warm-up.

| Target | Measured | |
| --- | --- | --- |
| 6M/s inside 1 ms and 150 ms, with one copy | 1.06, 0.49 and 0.42 ms | Met in two rounds |
| The same with two copies | 1.12, 1.14 and 0.94 ms | **Missed** in two rounds |
| The same over the Redis protocol | A peak of 2.7 to 3.0M/s | **Missed** |
| The low-level peak at 1.3 times `496776a` | 1.28, 1.12, 1.21 | **Missed** |
| The async peak at 1.8 times | 1.796, 1.805, 1.83 | On the line |
| The tokens' peak at 1.7 times | 1.55, 1.80, 1.51 | **Missed** in two rounds |
| 500,000 chains a second, with a p99 of 50 ms | The rate, with 92, 57 and 81 ms | **Missed** |

## What is worse, and not explained

- The medians of the three ratios were 1.28, 1.92 and 1.72 in entry 210, and are now 1.21, 1.80 and 1.55. The host and the code both differ, and these runs cannot tell them apart.
- Chains had a p99 of 38 to 53 ms [without the later fixes](154-half-a-million-chains.md), also on another host.
- At the peaks of the async client and of tokens, commit p99 is higher than `496776a`'s in every round, though at a higher rate.
- At 6M/s, the second round's p99.9 was worse than the old build's, with one copy and with two.

**Not measured:** the async client or tokens at a fixed rate, a stock client, two copies on disks, runs of over 8 s, and the baseline, Valkey or the echo in turn with these builds.
