# 803. The main job in turn with 17b4b48b

Three rounds of `scripts/performance main-job 8 reactor plain cluster valkey` on a fresh machine of 32 vCPUs, with two copies, default settings and files in memory. 17b4b48b ran first in each. No answer was wrong.

| | 17b4b48b | 246e9667 | Target |
| --- | --- | --- | --- |
| Withheld by the host in each run, s | 30, 14, 175 | 7, 15, 6 | |
| Native at 6M/s: reply p50, ms | 299, 0.32, 0.59 | 0.41, 0.43, 0.40 | |
| Reply p99 | 2,081, 1.57, 42 | 1.49, 2.77, 1.21 | 0.8 |
| Reply p99.9 | 3,539, 10, 77 | 5.3, 16, 2.6 | |
| Commit p99 | 737, 94, 199 | 67, 71, 31 | 100 |
| Native peak, M/s | 7.36, 7.62, 7.09 | 9.37, 9.98, 9.85 | 1.5 times |
| Plain at 6M/s: reply p99, ms | 2.6, 116, 274 | 0.98, 2.13, 0.92 | 0.8 |
| Plain peak, M/s | 5.96, 6.23, 5.59 | 9.00, 8.40, 8.43 | 3.5 times Valkey |
| Valkey 9.1's peak, by that build's generator | 2.97, 3.26, 2.29 | 3.44, 3.38, 3.72 | |
| Tokens at 3M/s: reply p99, ms | 352, 631, 1,040 | 1.70, 1.94, 1.50 | 1 |
| Tokens' peak, M/s | 2.51, 2.27, 2.04 | 4.02, 3.99, 4.35 | Twice |

**Only round 2 is like for like.** There the peaks grew 1.31, 1.35 and 1.76 times, and plain commands were 2.5 times Valkey. But the native p99 was worse than before, as was its median.
Each build used its own generator, which alone gave Valkey 4% in that round.

Every target here is missed but the commit's. Plain commands were inside the main job's 1 ms in two rounds of three. At 6M/s the servers took 20.2 cores where they took 18.4, which we have not explained.
