# 902. What followers cost the peak

**Question.** [The peaks fell](922-the-main-job-with-followers.md). Was it the followers, or the new profile?

Three rounds of `scripts/performance main-job 6 reactor` on a fresh machine of 32 vCPUs, in the order of the rows. The last has `UP_FLAGS=--follow-above=1TiB`.

| | Peak, M/s | Reply p99 at 6M/s, ms | Commit p99 at 6M/s, ms | Memory, GB | Withheld by the host, s |
| --- | --- | --- | --- | --- | --- |
| 35db004a, which had no followers by default | 8.17, 9.03, 9.09 | 5.06, 1.57, 1.08 | 77, 58, 37 | 6.3 | 44, 6, 0.2 |
| 5182b9f6 | 7.83, 6.46, 8.72 | 10.4, 4.19, 1.13 | 73, 65, 30 | 10.5 | 73, 60, 0.5, for both rows |
| 5182b9f6 with no followers | 9.54, 10.11, 10.35 | 5.25, 1.10, 1.04 | 70, 17, 17 | 6.1 | |

**It was the followers.** They cost 16% of the peak in the one quiet round, and 18 and 36% in the others. Without them the peak is 14% over the older build's in the quiet round.
There they add 0.09 ms to the reply p99. We keep them, since the main job must hold while machines fail, and a failover without them takes 1.5 to 7 s.
