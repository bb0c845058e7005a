# 671. What the last fixes cost

This repeats the two runs at 6M/s of [the last measurement](660-what-the-fixes-cost-in-the-end.md), with `3dcb6e1e` (0.2.0) and `09e4e115` (0.3.0). The peaks, the failover and memory were not taken again.

```sh
TMPDIR=/dev/shm scripts/measure.sh --nodes 4 --copies 2 -- workloads/tidewater.toml --seconds 10
scripts/measure.sh -- workloads/tidewater.toml --seconds 6
```

Every run kept up the rate, with no wrong answer and no error. With one copy, 0.3.0's reply p99 was higher in all three rounds, where in the last measurement it was lower in all three.
The fixes since then do not touch a native request's path, so we suspect the machine, but did not show that.

| Copies | Round | Release | Reply p50, µs | p99 | p99.9 | Commit p50, ms | p99 | Server cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 1 | 0.2.0 | 89,087 | 1,605,631 | 2,129,919 | 112.6 | 786.4 | 18.1 |
| 2 | 1 | 0.3.0 | 395 | 2,847 | 7,871 | 43.0 | 84.0 | 18.2 |
| 2 | 2 | 0.2.0 | 343 | 1,823 | 5,567 | 25.9 | 89.1 | 18.5 |
| 2 | 2 | 0.3.0 | 237 | 1,119 | 3,935 | 26.4 | 90.1 | 18.6 |
| 2 | 3 | 0.2.0 | 295 | 3,615 | 7,615 | 26.6 | 82.9 | 18.5 |
| 2 | 3 | 0.3.0 | 343 | 2,079 | 5,439 | 30.0 | 85.0 | 18.6 |
| 1 | 1 | 0.2.0 | 237 | 647 | 1,391 | 13.6 | 31.0 | 14.1 |
| 1 | 1 | 0.3.0 | 191 | 1,647 | 3,775 | 17.9 | 64.0 | 16.6 |
| 1 | 2 | 0.2.0 | 237 | 543 | 879 | 13.1 | 31.7 | 13.1 |
| 1 | 2 | 0.3.0 | 213 | 655 | 1,839 | 13.6 | 32.5 | 15.1 |
| 1 | 3 | 0.2.0 | 187 | 487 | 903 | 13.7 | 28.9 | 15.8 |
| 1 | 3 | 0.3.0 | 243 | 847 | 2,303 | 15.1 | 49.2 | 15.1 |

The vCPUs waited for their host for 5.8, 4.9 and 0.4 s in 0.2.0's turns, and 6.8, 0.3 and 0.7 s in 0.3.0's.
