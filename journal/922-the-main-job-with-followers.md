# 922. The main job in turn with 17b4b48b, with followers

Three rounds of `scripts/performance main-job 6` on a fresh machine of 32 EPYC vCPUs, with two copies, default settings and files in memory. 17b4b48b ran first in each, and only at its peak. No answer was wrong.
Ours is 8ad3becf with a profile trained on it, by `arcade` and `auction`. 5b9e6211 has the plan. Some clients have fewer runs, for lack of time. The host withheld 49 s in the first round, and at most 10 s in each later part.

| | 17b4b48b | Now | Target |
| --- | --- | --- | --- |
| Native at 6M/s: reply p50, ms | | 0.45, 0.42, 0.43 | |
| Reply p99 | | 2.08, 1.49, 1.57 | 0.8 |
| Commit p99 | | 50, 47, 57 | 100 |
| Plain at 6M/s: reply p99, ms | | 1.58, 1.34 | 0.8 |
| Async at 6M/s: reply p50 and p99, commit p99, ms | | 0.66, 20, 119 | 0.8 and 100 |
| Native peak, M/s | 6.63, 7.41, 7.14 | 7.87, 8.64, 7.75 | 1.5 times |
| Async peak | | 6.01 | |
| Plain peak, and Valkey 9.1's | | 8.38, 7.71, and 3.11 | 3.5 times |
| Tokens at 3M/s: reply p99, ms | | 5.12, 1.89 | 1 |
| Tokens' peak, M/s | 2.44, 2.62 | 3.41, 3.77 | Twice |
| The servers' cores, native at 6M/s | | 21.2, 21.1, 21.0 | |

**Only the commit's target is met, and the peaks have fallen.** Native is 1.09 to 1.19 times 17b4b48b and tokens 1.4 times, where [journal 803](803-the-main-job-in-turn.md) had 1.3 and 1.8. Plain is 2.5 to 2.7 times Valkey.
We put the fall down to followers, which take about two cores. But this call did not time the build without them, nor with the old profile, and its warm-up was a second shorter.

`scripts/performance programs` has one copy, and sessions that only add to counters. It ran once.

| Closed loop | A lone session, a second | Many sessions, M/s |
| --- | --- | --- |
| Rust on tokio | 15,400, with a p50 of 47 µs | 3.78 with 4,000 tasks, and 2.41 with 16,000 |
| C | 16,100 | 0.89 on one thread, and 3.21 on eight |

The generator has no C client, so C has not played the main job.

## What stops each target

| Target | What stops it | Measured |
| --- | --- | --- |
| Reply p99 | A typical reply takes 0.43 ms, of which 0.17 is the wait for one of two full I/O threads. Pauses by the host then reach 1% of the requests | [920](920-where-the-main-jobs-time-goes.md). Four I/O threads give 0.30 ms, but [starve the followers and disks](921-what-did-not-shorten-the-tail.md) |
| The native peak | The machine is full: 16 workers and 12 threads of the generator leave four cores, and the other threads took 4.9 | At 9.2M/s (8ee656c3, `rate=0 trace=1`), workers were preempted for 6.6% of their time, 0.9 ms at a time. One worker had 38% of the slowest replies |
| The plain peak | 3.5 times Valkey leaves a worker 1.47 µs for each command | Running and parsing it take 1.34, before any packet |
| Tokens | Twice the peak leaves 3.1 µs | Running takes 1.6, the gateway 1.0, messages such as releases 0.2, and sockets over 1 at 3M/s |
| Async | Probably the generator's own threads: its peak is 6M/s while the workers serve 8 for the other API | Not traced |

Connections with one request each, and `saved-games`, were not timed again.

## Left, in order of worth

1. Have followers give way when cores are short, so that they never run on a worker's core. Time the peaks with and without them, and with each profile.
2. Time the naps of [921](921-what-did-not-shorten-the-tail.md) one by one on a quiet host. An idle gateway thread need not wake for each commit.
3. Run the generator on another machine, with four I/O threads. That is the main job as deployed, and it frees 12 cores.
4. Level the workers across nodes, and by speed: at the peak one spent 64% of its time on requests, and another 36%.
5. One link for two workers that mirror each other would save a third of their packets.
