# What 0.3.0's fixes cost the main job

Three rounds show no cost in rate or latency, but they vary too much to show a small one.
They compare `3dcb6e1e` (0.2.0) with `a2d0cf42` (0.3.0). Later fixes, from `6e2106ed` on, are in [a second measurement](520-what-the-later-fixes-cost.md).

## Method

The two commits ran in turn, the old one first, on one 32-vCPU EPYC virtual machine, with no warm-up. A turn was these three runs, in order:

    cargo build --release --bin tidemark    # once for each commit
    TMPDIR=/dev/shm scripts/measure.sh --nodes 4 --copies 2 -- workloads/tidewater.toml --seconds 10
    TMPDIR=/dev/shm scripts/measure.sh --nodes 4 --copies 2 -- workloads/tidewater.toml --seconds 5 --rate 0
    scripts/measure.sh -- workloads/tidewater.toml --seconds 5 --rate 0

A difference counts as real only if the new median lies outside the old commit's range.

## Findings

- **Two copies at 6M/s:** no real difference in either p99. Only one run of the six met the reply limit of 1 ms, 0.3.0's third, at 999 µs. The slowest reply's median, 24.5 ms, is below the old range.
- **Commits there were slower in rounds 2 and 3:** a p50 of 33 and 27 ms against 28 and 20, and a p99 of 103 and 89 against 82 and 72. That is inside the old range, but only because of its bad first round, so a cost is not ruled out.
- **The peak with two copies:** no real difference, at medians of 7.99M/s before and 8.04 after.
- **The peak with one copy:** the new median, 12.92M/s, is above the old range of 10.94 to 12.15. Its reply p99 and p99.9 are below the old range, and its cores 0.1 above. But 0.3.0 also had the slowest run, 10.60, so this is weak evidence of a gain.
- **The first round was disturbed.** The vCPUs waited for their host for 18.2, 1.3 and 0.4 s in 0.2.0's turns, and 5.4, 0.6 and 0.3 s in 0.3.0's. The very first run also had a cold machine.

## Every run

No run had a wrong answer or an error.

### Two copies, 6M/s offered

| Round | Release | Operations a second | Reply p50, µs | p99 | p99.9 | Max | Commit p50, ms | p99 | p99.9 | Max | Server cores | Answers checked |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.2.0 | 6,189,903 | 38,399 | 1,212,415 | 1,884,159 | 2,203,529 | 76.8 | 999.4 | 1040.4 | 1070.0 | 18.3 | 86,232,312 |
| 1 | 0.3.0 | 5,999,041 | 339 | 36,863 | 68,607 | 113,243 | 41.0 | 89.1 | 101.4 | 106.2 | 18.2 | 86,097,257 |
| 2 | 0.2.0 | 5,999,302 | 327 | 1,711 | 15,487 | 47,432 | 27.9 | 81.9 | 97.3 | 107.2 | 18.6 | 86,091,056 |
| 2 | 0.3.0 | 5,999,670 | 319 | 1,647 | 11,263 | 24,500 | 33.3 | 103.4 | 137.2 | 147.0 | 18.5 | 86,093,464 |
| 3 | 0.2.0 | 6,000,040 | 267 | 1,279 | 4,607 | 28,924 | 20.2 | 71.7 | 87.0 | 91.6 | 18.5 | 86,093,522 |
| 3 | 0.3.0 | 6,000,026 | 263 | 999 | 1,487 | 18,979 | 27.4 | 89.1 | 113.7 | 118.9 | 18.6 | 86,110,103 |

### Two copies, peak

| Round | Release | Operations a second | Reply p50, µs | p99 | p99.9 | Max | Commit p50, ms | p99 | p99.9 | Max | Server cores | Answers checked |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.2.0 | 8,712,746 | 975 | 22,015 | 31,231 | 266,958 | 59.4 | 198.7 | 239.6 | 246.3 | 18.5 | 63,668,161 |
| 1 | 0.3.0 | 7,447,880 | 559 | 30,207 | 44,543 | 194,373 | 58.4 | 121.9 | 141.3 | 146.1 | 18.3 | 54,902,062 |
| 2 | 0.2.0 | 7,477,136 | 427 | 34,815 | 38,399 | 52,820 | 43.0 | 78.8 | 94.2 | 100.1 | 18.1 | 55,668,348 |
| 2 | 0.3.0 | 8,044,811 | 487 | 28,415 | 35,327 | 203,207 | 55.8 | 87.0 | 93.2 | 98.1 | 18.2 | 59,869,164 |
| 3 | 0.2.0 | 7,993,862 | 435 | 30,463 | 61,439 | 202,068 | 47.1 | 103.4 | 122.9 | 128.2 | 18.2 | 59,492,567 |
| 3 | 0.3.0 | 8,719,688 | 559 | 22,271 | 36,351 | 184,744 | 57.9 | 119.8 | 143.4 | 149.5 | 18.4 | 62,985,539 |

### One copy, peak

| Round | Release | Operations a second | Reply p50, µs | p99 | p99.9 | Max | Commit p50, ms | p99 | p99.9 | Max | Server cores | Answers checked |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.2.0 | 12,146,856 | 1,007 | 13,311 | 35,327 | 186,119 | 48.6 | 100.4 | 113.7 | 118.3 | 17.0 | 88,126,828 |
| 1 | 0.3.0 | 10,597,243 | 367 | 31,999 | 34,815 | 121,974 | 45.1 | 76.8 | 84.0 | 87.8 | 16.9 | 80,311,418 |
| 2 | 0.2.0 | 11,152,017 | 307 | 30,463 | 33,279 | 90,256 | 46.6 | 75.8 | 80.9 | 85.7 | 16.8 | 85,492,931 |
| 2 | 0.3.0 | 12,922,117 | 639 | 12,031 | 26,879 | 109,770 | 46.6 | 75.8 | 81.9 | 86.9 | 17.1 | 90,442,875 |
| 3 | 0.2.0 | 10,940,705 | 259 | 30,463 | 34,303 | 133,949 | 46.1 | 80.9 | 93.2 | 97.0 | 16.8 | 80,735,242 |
| 3 | 0.3.0 | 13,023,626 | 799 | 11,519 | 17,407 | 25,133 | 47.6 | 76.8 | 88.1 | 91.7 | 17.1 | 92,528,856 |
