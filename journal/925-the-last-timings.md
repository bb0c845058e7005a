# 925. The last timings: failures, orders and the archive

These are of 9b9bfb59, whose product is the release's, on a fresh machine of 32 EPYC vCPUs. They have two copies, default settings and files in memory. No answer was wrong.

## Fourteen minutes while machines fail

`scripts/performance machine-failures 14` kills one of the four nodes each minute, with any member of etcd that it has, for 20 s. That machine allowed no longer run; [903](903-fifteen-minutes-on-128-machines.md) has fifteen minutes.
**The host withheld 595 processor-seconds,** or 2% of the run, and we do not know when.

| Minutes | Served, M/s | The median second's reply p99, ms | Its commit p99 |
| --- | --- | --- | --- |
| 1 to 3 | 5.78, 5.98, 6.24 | 3,600 to 6,400 | 79 |
| 4 | 6.00 | 11 | 69 |
| 5 to 8 | 4.69, 4.82, 7.54, 6.96 | 3,100 to 27,000 | 74 to 121 |
| 9 to 14 | 6.00 | 2.6 to 3.1 | 56 to 68 |

Over the whole run it served 6.00M/s, with a commit p99 of 141 ms. Fourteen rollbacks cost no session anything. Memory went from 13.0 to 14.1 GB, and was level for the last four minutes.

**It did not hold the reply limit in any second, and fell up to 32 s behind.** Reply p99 over the run was 27 s. With a node away, twelve workers must carry the load and the refills, so little is spare for a slow host.
That the backlogs were the host's is a guess. The last six minutes, and [924's two](924-each-target-of-the-main-job.md#with-an-archive-and-while-machines-fail) on a quiet host, had none that lasted.

## Orders

`orders 6`, once. The host withheld 0.4 s. The compiler's profile now includes orders, which [940's runs](940-chain-once.md#speed) lacked.

| | Figure | Target |
| --- | --- | --- |
| The peak at the cluster ports | 330,000 a second, with p99 104 ms | 300,000, with p99 under 50 ms |
| Offered 300,000, there and through the gateways | 280,000 each, so they fell behind | |
| One connection | 100,000, or 20,000 with p99 8.3 ms | 20,000 |

So the first target is still missed. The workers' processors stop it: about 20 cores were busy, or 60 µs for each order, and 940's profile of that time is flat.

## The archive

`archive 6`, twice. The host withheld 1.4 s in all.

| | Without | With |
| --- | --- | --- |
| Reply p99 at 6M/s, ms | 0.95, 0.97 | 0.96, 0.92 |
| Commit p99 | 31, 26 | 37, 32 |
| Peak, M/s | 9.23, 9.49 | 8.31, 8.90 |
| Longest lag, s | | 1.2, and 1.6 at the peak |

At 6M/s it wrote 185 MB a second in nine requests. It costs nothing in reply p99, so [970's](970-writing-the-archive.md) rise did not recur. It costs 10% and 6% of the peak, against a goal of under 10%.
