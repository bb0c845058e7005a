# 592. What 0.3.0's fixes cost, a third time

This repeats [the second measurement](520-what-the-later-fixes-cost.md) with `3dcb6e1e` (0.2.0) and `79861336` (0.3.0), and adds one copy at 6M/s, a failover and memory. Later fixes were not measured.

## Method

The two commits ran in turn, the old one first, on one 32-vCPU EPYC virtual machine, with no warm-up. A turn was five runs of `scripts/measure.sh` with `workloads/tidewater.toml`:

| Files | Flags of `up` | Flags of `bench` |
| --- | --- | --- |
| In memory | `--nodes 4 --copies 2` | `--seconds 10` |
| In memory | The same | `--seconds 5 --rate 0` |
| In memory | The same, and `--on-crash rollback`. Node 3's workers are killed 14 s after `up` starts | `--seconds 14 --rate 3000000` |
| On disk | None | `--seconds 6` |
| On disk | None | `--seconds 5 --rate 0` |

Memory is the largest sum of every process's `RssAnon`, read each second. It includes the load generator, and leaves out shared memory. Reading it may itself have disturbed both releases.

## Findings

- **With two copies 0.3.0 may be slower.** In both quiet rounds its peak was lower, and at 6M/s its reply p99 and its commits were later. The medians lie inside 0.2.0's range only because its first round was so bad. We did not look for a cause.
- The slower commits at that peak, which the second measurement found, did not repeat.
- With one copy at 6M/s, the reply p99 was also higher in both quiet rounds. Memory shows no cost.
- In a failover the slowest reply took 3.1 and 4.0 s before, and 3.0 and 4.9 s after. In the first round the kill probably fell before the measured window.
- The vCPUs waited for their host for 272, 3.2 and 1.0 s in 0.2.0's turns, and 68, 1.6 and 1.2 s in 0.3.0's. So the first round favours 0.3.0.

## Every run

No run had a wrong answer, an error or a lost operation. Each kill cost one rollback, and no other run had any.

### Two copies, 6M/s

| Round | Release | Operations a second | Reply p50, µs | p99 | p99.9 | Max | Commit p50, ms | p99 | Server cores | Memory, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.2.0 | 5,982,764 | 827,391 | 1,540,095 | 1,736,703 | 2,641,906 | 163.8 | 655.3 | 17.7 | 14,774 |
| 1 | 0.3.0 | 5,999,988 | 551 | 192,511 | 315,391 | 371,160 | 60.9 | 118.7 | 18.0 | 10,902 |
| 2 | 0.2.0 | 5,999,945 | 299 | 1,103 | 2,175 | 20,271 | 17.1 | 51.7 | 18.6 | 11,441 |
| 2 | 0.3.0 | 5,999,129 | 323 | 6,655 | 14,335 | 37,483 | 45.5 | 77.8 | 18.2 | 10,551 |
| 3 | 0.2.0 | 6,000,244 | 355 | 17,663 | 36,863 | 86,631 | 31.9 | 86.0 | 18.3 | 11,696 |
| 3 | 0.3.0 | 6,001,616 | 359 | 98,303 | 217,087 | 364,838 | 50.1 | 100.3 | 18.0 | 10,902 |

### Two copies, peak

| Round | Release | Operations a second | Reply p50, µs | p99 | p99.9 | Max | Commit p50, ms | p99 | Server cores | Memory, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.2.0 | 4,378,902 | 2,207 | 28,159 | 37,887 | 77,204 | 75.7 | 180.2 | 14.7 | 10,586 |
| 1 | 0.3.0 | 5,364,259 | 639 | 46,079 | 53,247 | 67,168 | 62.9 | 133.1 | 17.9 | 10,207 |
| 2 | 0.2.0 | 9,705,163 | 511 | 23,295 | 42,495 | 188,327 | 55.2 | 126.9 | 18.4 | 9,998 |
| 2 | 0.3.0 | 5,249,355 | 331 | 47,615 | 54,271 | 74,079 | 54.7 | 100.3 | 17.8 | 10,355 |
| 3 | 0.2.0 | 7,889,525 | 419 | 30,463 | 46,591 | 121,706 | 49.1 | 98.3 | 18.1 | 10,391 |
| 3 | 0.3.0 | 7,074,536 | 607 | 31,999 | 38,399 | 56,285 | 57.3 | 93.1 | 18.2 | 9,926 |

### Two copies, 3M/s, with one node's workers killed

| Round | Release | Operations a second | Reply p50, µs | p99 | p99.9 | Max | Commit p50, ms | p99 | Server cores | Memory, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.2.0 | 3,000,220 | 267 | 8,063 | 153,599 | 570,072 | 16.8 | 113.6 | 17.7 | 12,455 |
| 1 | 0.3.0 | 2,999,139 | 271 | 6,591 | 24,575 | 321,930 | 17.1 | 135.1 | 17.9 | 12,152 |
| 2 | 0.2.0 | 3,142,235 | 283 | 1,998,847 | 3,473,407 | 4,018,079 | 15.7 | 104.4 | 17.9 | 12,020 |
| 2 | 0.3.0 | 3,029,701 | 223 | 206,847 | 4,456,447 | 4,865,163 | 15.2 | 70.6 | 18.0 | 12,237 |
| 3 | 0.2.0 | 3,017,126 | 177 | 4,287 | 2,490,367 | 3,059,811 | 11.1 | 40.4 | 17.3 | 11,691 |
| 3 | 0.3.0 | 3,014,835 | 227 | 5,951 | 2,293,759 | 2,971,992 | 14.7 | 73.7 | 17.9 | 12,107 |

### One copy, 6M/s

| Round | Release | Operations a second | Reply p50, µs | p99 | p99.9 | Max | Commit p50, ms | p99 | Server cores | Memory, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.2.0 | 5,989,163 | 831 | 40,959 | 82,943 | 135,124 | 71.6 | 194.5 | 14.6 | 8,944 |
| 1 | 0.3.0 | 6,000,541 | 193 | 1,087 | 4,991 | 12,467 | 16.6 | 76.7 | 16.7 | 9,209 |
| 2 | 0.2.0 | 5,999,763 | 199 | 1,455 | 5,311 | 15,692 | 16.2 | 50.6 | 16.5 | 9,230 |
| 2 | 0.3.0 | 5,999,586 | 197 | 1,967 | 7,807 | 15,194 | 16.1 | 52.7 | 16.8 | 9,230 |
| 3 | 0.2.0 | 6,001,191 | 203 | 535 | 959 | 4,774 | 13.0 | 30.9 | 14.0 | 9,090 |
| 3 | 0.3.0 | 5,997,221 | 189 | 3,519 | 7,743 | 11,798 | 18.6 | 78.8 | 16.9 | 9,222 |

### One copy, peak

| Round | Release | Operations a second | Reply p50, µs | p99 | p99.9 | Max | Commit p50, ms | p99 | Server cores | Memory, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.2.0 | 7,730,297 | 455 | 32,255 | 51,711 | 248,732 | 56.3 | 114.6 | 16.8 | 8,665 |
| 1 | 0.3.0 | 11,548,457 | 535 | 20,991 | 39,935 | 140,406 | 50.6 | 92.1 | 17.4 | 8,744 |
| 2 | 0.2.0 | 9,901,283 | 695 | 24,575 | 40,959 | 122,847 | 50.6 | 86.0 | 17.1 | 8,657 |
| 2 | 0.3.0 | 10,146,583 | 447 | 29,951 | 35,327 | 189,455 | 53.7 | 188.4 | 17.7 | 8,692 |
| 3 | 0.2.0 | 9,613,139 | 443 | 25,855 | 43,007 | 114,351 | 48.1 | 83.9 | 17.1 | 8,651 |
| 3 | 0.3.0 | 7,976,029 | 243 | 34,815 | 37,887 | 46,070 | 38.3 | 70.6 | 16.8 | 8,659 |
