# The gateway's rate: fewer packets and fewer wake-ups

**Problem.** Unpipelined, the gateway served about half of Redis Cluster's rate, against a target of 70%. With 512 connections over
16 threads and 16 workers, nearly every command had a packet of its own to its worker, and another back.

**How these were measured.** 16 `redis-benchmark` processes of 32 connections, `SET`, about 4 s a run, on 32-vCPU EPYC VMs. Every
option is a switch in `2a2394a`: for example `python3 scripts/performance/trial.py gw redis 16 16,C=2,SPIN=300`. All three rounds are
shown, in millions a second. A star marks a round in which the vCPUs waited over 80 s in all for their host.

| First machine | Rate | Gateway µs a command |
| --- | --- | --- |
| Redis Cluster | 0.73, 0.70\*, 0.71 | |
| 16 threads | 0.37, 0.28\*, 0.35 | 30, 36\*, 31 |
| 8 threads | 0.29, 0.27\*, 0.30 | 26, 28\*, 25 |
| 4 threads | 0.18, 0.18, 0.20 | 21, 22, 20 |
| 16, gathering for 400 µs | 0.36, 0.37\*, 0.34 | 29, 28\*, 30 |
| 8, one wave of requests at a time | 0.31, 0.27\*, 0.32 | 25, 28\*, 24 |
| 16, with Unix sockets to the workers | 0.33, 0.40\*, 0.39 | 33, 27\*, 28 |

**A wrong guess.** We thought that fuller batches were all that was needed. But with four threads, whose batches are full, a command
still took 20 µs, which is what Redis takes in all. Most of the cost is the client's own socket, so the threads cannot be spared,
and with 16 of them no amount of waiting fills a batch.

| Second machine, 16 threads | Rate |
| --- | --- |
| Redis Cluster | 0.76\*, 0.76, 0.74 |
| As it was | 0.28\*, 0.36, 0.41 |
| 24 threads | 0.36\*, 0.38, 0.42\* |
| One client's connections dealt to one thread | 0.29\*, 0.36, 0.38 |
| Workers nap for 100 µs, and are not woken | 0.28\*, 0.42, 0.44 |
| Gateway and workers stay awake | 0.32\*, 0.40, 0.40 |
| Shared links, through one courier | 0.28\*, 0.33, 0.35 |
| Through two | 0.35\*, 0.41, 0.43 |
| Through four | 0.32\*, 0.36, 0.40 |
| **Through two, and the threads stay awake** | 0.41\*, 0.49, 0.35\* |
| The same, with workers napping for 50 µs | 0.27\*, 0.50, 0.26\* |

Sharing links takes the workers from about 6 cores to 3.3, but a courier then has to wake the threads. So the two go together: a thread that is running
several commands polls for 300 µs more, and yields its core between polls. A lone client never sets that off, and neither does an
idle gateway. Naps added nothing to this, and would delay every native client.
In the trial any command set off the polling.

**The result,** in three alternating rounds on a third machine (`SCALE=0.6`, and the runs of `gateway` and `redis-benchmark` in
`scripts/performance`). The second round was the quiet one.

| Millions a second | Before | After | Redis Cluster |
| --- | --- | --- | --- |
| `SET` | 0.27, 0.42, 0.38 | 0.48, 0.50, 0.45 | 0.58, 0.77, 0.76 |
| `GET` | 0.38, 0.43, 0.35 | 0.55, 0.52, 0.53 | 0.58, 0.75, 0.66 |
| `SET`, 16 deep, on any slots | 0.68, 0.92, 0.95 | 0.56, 0.72, 0.66 | |
| `SET`, 16 deep, on one slot | 5.35, 5.85, 5.88 | 4.49, 5.56, 5.62 | |
| A lone client's median, µs | 127, 103, 127 | 223, 183, 255 | |

In the quiet round that is 65% of Redis for `SET` and 69% for `GET`, up from 55% and 57%. The target is still missed. What is left is
the client's socket, which costs us what it costs Redis, and about 15 µs of server time for the hop and the worker.

**What it costs.** A lone client waits about 100 µs longer, and a pipeline across shards is a quarter slower. Both are chains of
round trips, and each trip now passes through a courier. A gateway with fewer than eight threads has none, so
`--gateway-threads 7` suits such traffic. Staying awake after replies too, and not only after input, might win some of it back;
that was not tried on this code. TLS was not measured again.
