# 138. Fewer cores at low rates, and a container's quota

**Problem.** The targets are 6M/s inside the limits on 9 server cores, 100,000 a second on one, and plain `redis-benchmark` on two. [Entry 135](135-cores-follow-the-load.md) met the first for one second on a Xeon.
**On the EPYCs all three are missed.** These are 32-vCPU virtual machines on shared hosts. Each figure is about one second, from a temporary patch on the tree of fb93038, with a million sessions and `--client reactor`.

## 100,000 a second

| The 16 workers | Server cores | Wake-ups a second | Reply p99, µs |
| --- | --- | --- | --- |
| As they are | 4.1 | 72,000 | 347 |
| With no timer in their waits, which is not safe | 3.5 | 72,000 | 331 |
| A batch at most every 600 µs | 2.3 | 26,000 | 1,327 |
| On four cores, two, and one | 3.1, 2.4, 1.5 | 75,000, 54,000, 20,000 | 527, 1,295, 8,831 |

Nearly every request wakes a worker, at 50 µs each. **The wrong guess** was that this is the price of leaving the idle state, so that workers on one busy core would be cheap. Even there a request took 11 µs.
A worker that polled spent about 9 µs of each request looking up its key, against 0.1 µs in a full batch. We take that to be cold caches and page tables, but the machines have no counters to show it.
Nothing that we tried reaches one core, and nothing under three holds 1 ms, so nothing was changed. A small deployment should run fewer workers.

## 6M a second

| | Server cores | Reply p99, µs, on two hosts | Beside two busy programs |
| --- | --- | --- | --- |
| Workers always sleep | 10.1 to 10.6 | 2,495; 2,303, 3,487 | 3,487 |
| Workers always poll | 16.1 to 17.1 | 519; 3,039, 927 | 687 |
| The pinner decides | 10.3 to 16.9 | 1,263; 903 to 1,999 | 511 to 783 |

The second host was busy. A core that sleeps must be scheduled again by the host, so on these machines sleeping misses the limit and still takes more than nine cores. The pinner sees the loops wait, and mostly lets them poll.
We kept that, since the limit matters more than the cores. Putting workers in pairs (10edb02) was replaced by it in c19db96. Here pairs could not carry the load, and had a p99 of 123 ms.

## Plain `redis-benchmark`

Its 50 connections are spread over 14 gateway threads, each of which polls while it waits for a worker.

| `SET` on one key | A second | Server cores |
| --- | --- | --- |
| One Redis server | 55,000 | 0.7 |
| As it is, on another host | 58,000 | 3.2 |
| The gateway's threads sleep, all on one core, on that host | 56,000 | 1.4 |
| `--gateway-threads 1` | 55,000 | 1.5 |

We began to build the cure, which moves idle connections between threads as the load changes. The last row is the most that it could gain: under two cores, and no speed.
It needed a load balancer, a way to drain a busy connection, and a rule that a connection never moves to an older view, since its commit point must not go backward. Subscriptions and blocked commands belong to
a thread too, and the simulator would have checked none of it. **We dropped it.**

## A quota

The numbers of workers and of gateway threads come from `available_parallelism`, which counts a cgroup's quota, and nothing polls under a quota of four. But the pinner counted the cores that it could *see*.
With `--workers 16` under a quota of 16, polling workers could have used all of it, and Linux would then stop every thread until the next 100 ms. Loops are now pinned, and so may poll, only if they fit in the quota.

With `cpu.cfs_quota_us` set on the servers alone, default settings, and 3 s a run on a busy host:

| Quota | Client | Served | Server cores | Periods throttled |
| --- | --- | --- | --- | --- |
| 4 | `reactor`, `resp` | 0.8M, 0.15M/s | 2.2, 3.4 | None |
| 8 | `reactor`, `resp` | 2M, 0.5M/s | 4.2, 6.5 | None |
| 16 | `resp` | 2M/s | 12.0 | None |
