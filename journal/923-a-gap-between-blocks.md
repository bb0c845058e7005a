# 923. A gap between blocks, and where background threads run

**Problem.** Reply p99 at 6M/s was 1.1 to 2.1 ms, and [followers cost 16 to 36% of the peak](902-what-followers-cost-the-peak.md). We guessed that both came from background threads on the workers' cores.

**Method.** `trial/arms.py`, at f21feff5 and 2fed96be, changes switches in shared memory during one run, in a random order. All runs have two copies on 32 vCPUs. No answer was wrong.
A reply time is the median p99 of an arm's ticks of 100 ms. Differences under 5% are noise.

## Each switch by itself

| | Native p99 at 6M/s, µs | Plain | Native peak, M/s |
| --- | --- | --- | --- |
| Share of the time that the host withheld | 0.1%, 0.0% | 0.0% | 1.3%, 0.0% |
| As it was | 1,135, 915 | 999 | 7.95, 9.35 |
| Background threads never leave the free cores | | | 7.62, 10.10 |
| All other threads keep to those cores too | 1,103, 919 | 999 | 7.76, 9.05 |
| Followers yield after each block | 1,119, 891 | 995 | 8.11, 8.94 |
| Disk threads have slices of 100 µs | 1,183, 915 | 959 | 8.02, 9.12 |
| Followers have `SCHED_IDLE`, on any core | 1,239, 963 | 995 | 7.98, 9.67 |
| They have it on the free cores, which no thread leaves | | | 8.79, 10.37 |
| Followers step every 250 ms, not 50 | 1,111, 895 | 919 | 7.95, 9.46 |
| Idle gateway threads are not woken for commits | 1,087, 895 | 963 | |
| Pinned workers always poll | 1,063, 811 | 983 | |
| They never poll | 1,375, 1,087 | 1,175 | |
| **Blocks leave at 60 MB/s, not 300** | **1,019, 835** | **775** | |

**The guess was wrong for the tail.** No change of priority or core gained over 4%.
It was right for the peak, where idle priority on the free cores gains 11%. But a follower's step then takes about 2 s, so followers are no longer warm. We did not keep it.

Polling always gains 2 to 11%, but holds a core for each pinned worker. Polling from a load of 55%, not 75, gained nothing (1,591 µs against 1,311).

## The choice

A plain pace of 60 MB/s adds 10 ms to the commit p99, and slows large blocks fivefold. So the gap that it adds is bounded.

| | Native, 0.7% withheld | Plain, 0.1% |
| --- | --- | --- |
| As it was | 3,311 | 1,511 |
| 60 MB/s | 2,415 | 1,159 |
| **With a gap of at most 0.4 ms** | 3,231 | **1,047** |
| At most 1 ms | 2,287 | 1,031 |
| 30 MB/s, at most 0.4 ms | 2,111 | 1,143 |

We took 0.4 ms, which leaves jobs under 1 kB and over 120 kB as they were. It takes 31% off plain commands' p99. **Its gain for the native client is not shown,** since that run was noisy.
The peak was 1 to 2% higher with it, and commit p99 within 6 ms. A whole call at 420466cf told us nothing, since the host withheld up to 10%.

## Also seen

- With 10 threads and 2 I/O threads, the generator leaves the background four cores. With 8 the peak was 9.0M/s, against 7.6.
- The async generator needs 10 threads for 6M/s. In one quiet run its p99 was then 8.6 ms, and 1.3 with background threads kept to the free cores, where a follower's step took 0.7 s.
- A fifth of the disk threads' samples are at kernel locks, mostly for adding and freeing pages of files in memory.
- The profile was not trained again. It is from 4afabdf0, so functions that were edited since have none.
