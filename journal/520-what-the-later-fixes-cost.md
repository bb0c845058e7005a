# What 0.3.0's fixes cost, measured again

Many fixes followed [the first measurement](332-what-the-fixes-cost.md), so we repeated it, with `3dcb6e1e` (0.2.0) and `064989dc` (0.3.0). Later fixes were not measured.
**Commits are slower at the peak with two copies.** No cost shows at 6M/s or in the peak rates, but the rounds vary too much to rule one out.

## Method

The two commits ran in turn, the old one first, on one 32-vCPU EPYC virtual machine, with no warm-up. A turn was these three runs, in order:

    cargo build --release --bin tidemark    # once for each commit
    TMPDIR=/dev/shm scripts/measure.sh --nodes 4 --copies 2 -- workloads/tidewater.toml --seconds 10
    TMPDIR=/dev/shm scripts/measure.sh --nodes 4 --copies 2 -- workloads/tidewater.toml --seconds 5 --rate 0
    scripts/measure.sh -- workloads/tidewater.toml --seconds 5 --rate 0

As before, one copy was not run at 6M/s, and a difference counts as real only if the new median lies outside the old commit's range.

## Findings

- **Commits at the peak with two copies are slower.** The median p99 rose from 95 to 160 ms, and the p50 from 55 to 68. On both, every new run is worse than every old one.
  The slowest reply there rose too, from a median of 143 ms to 360. We did not look for the cause. `a2d0cf42` had a commit p99 of 87 to 122 ms, which suggests a later fix, but that was on another machine.
- **Two copies at 6M/s:** no real difference. 0.3.0 met the commit limit of 150 ms in every round, and 0.2.0 in one. No run met the reply limit of 1 ms.
- **The peak rate with two copies:** no real difference. The median fell from 7.47M/s to 6.91, inside the old range of 6.30 to 9.24. The quietest round had 9.24 before and 9.19 after.
- **The peak rate with one copy:** no real difference, at medians of 11.74M/s before and 11.66 after, so the first measurement's gain did not repeat. In the quietest round 0.3.0 was 6% slower.
  Its reply p50 is below the old range, and its cores 0.2 above. Its reply p99 was higher in each round, though the median is inside the old range.
- **The first two rounds were disturbed,** far more than in the first measurement. The vCPUs waited for their host for 138.7, 95.9 and 8.7 s in 0.2.0's turns, and 90.6, 64.5 and 1.2 s in 0.3.0's.
  That favours 0.3.0 in every round, so it may hide a cost, and the lower reply p99 at 6M/s is no evidence of a gain.

## Every run

No run had a wrong answer, an error or a rollback.

### Two copies, 6M/s offered

0.2.0 fell behind in the first round, on a cold machine: 3,860,569 operations were due but never sent.

| Round | Release | Operations a second | Reply p50, µs | p99 | p99.9 | Max | Commit p50, ms | p99 | p99.9 | Max | Server cores | Answers checked |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.2.0 | 5,431,029 | 282,623 | 1,900,543 | 2,359,295 | 3,291,040 | 178.2 | 1802.2 | 1916.9 | 1961.1 | 16.3 | 82,297,821 |
| 1 | 0.3.0 | 6,000,653 | 427 | 100,351 | 223,231 | 297,219 | 55.3 | 91.1 | 124.9 | 132.1 | 17.8 | 86,096,247 |
| 2 | 0.2.0 | 5,997,351 | 427 | 16,639 | 38,911 | 93,461 | 54.8 | 153.6 | 221.2 | 231.8 | 17.1 | 86,087,408 |
| 2 | 0.3.0 | 5,999,775 | 375 | 8,063 | 16,639 | 42,666 | 48.1 | 115.7 | 141.3 | 148.2 | 17.8 | 86,116,836 |
| 3 | 0.2.0 | 6,003,106 | 327 | 2,783 | 11,903 | 31,810 | 27.4 | 84.0 | 99.3 | 106.7 | 18.4 | 86,143,536 |
| 3 | 0.3.0 | 5,998,382 | 303 | 1,183 | 3,519 | 40,701 | 28.2 | 89.1 | 107.5 | 116.9 | 18.6 | 86,090,456 |

### Two copies, peak

| Round | Release | Operations a second | Reply p50, µs | p99 | p99.9 | Max | Commit p50, ms | p99 | p99.9 | Max | Server cores | Answers checked |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.2.0 | 6,302,466 | 575 | 34,815 | 41,471 | 69,369 | 57.9 | 113.7 | 124.9 | 132.9 | 17.4 | 46,400,326 |
| 1 | 0.3.0 | 6,909,383 | 791 | 28,671 | 37,375 | 376,362 | 67.6 | 159.7 | 186.4 | 194.2 | 18.2 | 50,397,852 |
| 2 | 0.2.0 | 7,467,798 | 695 | 31,743 | 45,567 | 186,951 | 55.3 | 95.2 | 119.8 | 125.7 | 18.1 | 53,742,994 |
| 2 | 0.3.0 | 6,902,510 | 719 | 26,111 | 57,855 | 235,095 | 70.7 | 231.4 | 274.4 | 280.1 | 17.7 | 49,789,111 |
| 3 | 0.2.0 | 9,239,861 | 727 | 19,199 | 32,767 | 143,386 | 53.8 | 87.0 | 94.2 | 99.5 | 18.2 | 67,533,549 |
| 3 | 0.3.0 | 9,185,905 | 615 | 26,111 | 45,567 | 359,869 | 61.4 | 157.7 | 182.3 | 191.5 | 18.6 | 66,546,473 |

### One copy, peak

| Round | Release | Operations a second | Reply p50, µs | p99 | p99.9 | Max | Commit p50, ms | p99 | p99.9 | Max | Server cores | Answers checked |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.2.0 | 9,264,636 | 799 | 20,991 | 87,039 | 217,184 | 68.6 | 153.6 | 182.3 | 189.1 | 16.4 | 68,849,648 |
| 1 | 0.3.0 | 9,759,412 | 615 | 23,039 | 124,927 | 313,773 | 76.8 | 143.4 | 163.8 | 168.8 | 17.3 | 70,016,626 |
| 2 | 0.2.0 | 11,737,565 | 1,015 | 13,439 | 21,503 | 144,223 | 53.2 | 86.0 | 96.3 | 100.0 | 17.0 | 85,598,860 |
| 2 | 0.3.0 | 11,659,604 | 719 | 18,431 | 36,863 | 196,968 | 54.3 | 111.6 | 139.3 | 143.5 | 17.4 | 85,380,722 |
| 3 | 0.2.0 | 13,834,639 | 967 | 7,935 | 11,263 | 139,127 | 48.1 | 79.9 | 91.1 | 95.2 | 17.1 | 99,426,095 |
| 3 | 0.3.0 | 12,955,425 | 535 | 15,871 | 21,503 | 107,932 | 50.2 | 79.9 | 89.1 | 93.9 | 17.1 | 93,739,927 |
