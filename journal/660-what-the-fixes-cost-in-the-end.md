# 660. What 0.3.0's fixes cost in the end

This repeats [the third measurement](592-what-the-fixes-cost-a-third-time.md) with `3dcb6e1e` (0.2.0) and `546e54c6` (0.3.0).

## Method

It is that entry's, with two changes.

- The failover ran with `--seconds 12 --warmup 4`, and node 3's workers were killed 7 s after the load of the data ended. So the kill always fell in the measured window.
- Memory is the machine's largest `AnonPages`, read each second. It includes the load generator, and leaves out shared memory.

## Findings

- With two copies, the commit p99 at the peak was higher in all three rounds, and so was the slowest reply in a failover. In both quiet rounds commits at 6M/s were later too. We did not look for a cause.
- The lower peak that the third measurement found showed in two rounds of three, and the other round was higher by more. One quiet round had a reply p99 of 100 ms, against 1.0.
- With one copy 0.3.0 met the goal of 1 ms in every round. Memory shows no cost.
- The vCPUs waited for their host for 67, 3.7 and 0.5 s in 0.2.0's turns, and 64, 1.0 and 0.5 s in 0.3.0's.

## Every run

No run had a wrong answer, an error or a lost operation. Each kill cost one rollback, and no other run had any.

### Two copies, 6M/s

| Round | Release | Operations a second | Reply p50, µs | p99 | p99.9 | Max | Commit p50, ms | p99 | Server cores | Memory, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.2.0 | 5,632,132 | 655,359 | 1,851,391 | 2,129,919 | 3,152,980 | 194.6 | 1,441.8 | 18.4 | 15,277 |
| 1 | 0.3.0 | 5,998,712 | 599 | 190,463 | 491,519 | 558,731 | 63.0 | 120.8 | 18.0 | 10,603 |
| 2 | 0.2.0 | 5,998,466 | 395 | 11,775 | 28,671 | 64,272 | 33.8 | 82.9 | 18.4 | 11,721 |
| 2 | 0.3.0 | 6,001,779 | 319 | 1,727 | 2,943 | 24,305 | 35.8 | 96.3 | 18.5 | 11,704 |
| 3 | 0.2.0 | 6,000,451 | 263 | 1,039 | 1,791 | 19,813 | 16.9 | 62.5 | 18.6 | 11,695 |
| 3 | 0.3.0 | 5,992,239 | 243 | 100,351 | 198,655 | 270,650 | 34.3 | 81.9 | 18.3 | 11,768 |

### Two copies, peak

| Round | Release | Operations a second | Reply p50, µs | p99 | p99.9 | Max | Commit p50, ms | p99 | Server cores | Memory, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.2.0 | 6,500,989 | 567 | 36,351 | 41,471 | 51,656 | 51.7 | 84.0 | 17.9 | 10,330 |
| 1 | 0.3.0 | 5,682,796 | 543 | 38,399 | 53,759 | 91,614 | 59.9 | 153.6 | 17.9 | 10,258 |
| 2 | 0.2.0 | 7,290,073 | 463 | 33,279 | 35,839 | 42,741 | 48.6 | 81.9 | 18.2 | 10,192 |
| 2 | 0.3.0 | 9,229,786 | 695 | 20,223 | 26,111 | 263,737 | 65.5 | 133.1 | 18.7 | 9,941 |
| 3 | 0.2.0 | 9,755,305 | 419 | 26,111 | 45,567 | 133,338 | 55.8 | 100.4 | 18.4 | 9,876 |
| 3 | 0.3.0 | 8,064,076 | 347 | 30,975 | 34,303 | 151,432 | 56.8 | 107.5 | 18.3 | 10,239 |

### Two copies, 3M/s, with one node's workers killed

| Round | Release | Operations a second | Reply p50, µs | p99 | p99.9 | Max | Commit p50, ms | p99 | Server cores | Memory, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.2.0 | 2,999,619 | 283 | 1,966,079 | 3,276,799 | 3,784,757 | 20.2 | 172.0 | 18.6 | 12,499 |
| 1 | 0.3.0 | 2,999,094 | 311 | 2,228,223 | 3,833,855 | 4,336,157 | 30.7 | 172.0 | 19.1 | 12,590 |
| 2 | 0.2.0 | 2,999,063 | 241 | 1,916,927 | 3,211,263 | 3,654,554 | 15.9 | 165.9 | 18.5 | 12,325 |
| 2 | 0.3.0 | 3,000,809 | 209 | 1,818,623 | 3,211,263 | 3,720,861 | 15.0 | 161.8 | 18.6 | 12,222 |
| 3 | 0.2.0 | 2,999,842 | 203 | 1,605,631 | 2,621,439 | 3,128,983 | 14.1 | 129.0 | 18.2 | 11,942 |
| 3 | 0.3.0 | 2,999,571 | 209 | 1,998,847 | 3,997,695 | 4,474,540 | 15.2 | 151.6 | 18.7 | 12,015 |

### One copy, 6M/s

| Round | Release | Operations a second | Reply p50, µs | p99 | p99.9 | Max | Commit p50, ms | p99 | Server cores | Memory, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.2.0 | 6,001,323 | 267 | 2,943 | 6,399 | 17,473 | 22.3 | 70.7 | 14.8 | 9,065 |
| 1 | 0.3.0 | 5,998,896 | 197 | 887 | 2,079 | 6,204 | 16.9 | 42.5 | 17.0 | 8,894 |
| 2 | 0.2.0 | 5,998,703 | 189 | 495 | 831 | 2,813 | 13.3 | 28.2 | 15.4 | 8,981 |
| 2 | 0.3.0 | 6,001,299 | 185 | 459 | 807 | 7,968 | 12.9 | 34.3 | 14.9 | 8,769 |
| 3 | 0.2.0 | 6,000,061 | 213 | 735 | 1,503 | 9,909 | 13.1 | 33.8 | 13.3 | 8,891 |
| 3 | 0.3.0 | 6,000,113 | 183 | 443 | 1,423 | 17,367 | 13.8 | 46.6 | 15.7 | 9,022 |

### One copy, peak

| Round | Release | Operations a second | Reply p50, µs | p99 | p99.9 | Max | Commit p50, ms | p99 | Server cores | Memory, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.2.0 | 9,066,929 | 451 | 39,423 | 50,175 | 159,094 | 48.1 | 88.1 | 17.1 | 8,754 |
| 1 | 0.3.0 | 9,373,763 | 359 | 31,231 | 38,911 | 146,206 | 48.1 | 82.9 | 17.4 | 8,934 |
| 2 | 0.2.0 | 12,060,795 | 487 | 20,735 | 26,879 | 164,004 | 47.6 | 78.8 | 17.1 | 8,824 |
| 2 | 0.3.0 | 12,677,571 | 511 | 17,663 | 22,015 | 113,139 | 47.1 | 182.3 | 17.2 | 8,726 |
| 3 | 0.2.0 | 13,715,018 | 475 | 16,895 | 18,687 | 102,911 | 48.6 | 77.8 | 16.9 | 8,835 |
| 3 | 0.3.0 | 12,684,131 | 559 | 14,335 | 18,943 | 105,999 | 47.1 | 76.8 | 17.1 | 8,706 |
