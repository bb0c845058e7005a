# 105. Pipelines on the fast and durable ports

**Problem.** The fast port should match one Redis server under `redis-benchmark -c 1 -P 100` and `-c 50 -P 16`, and Redis Cluster unpipelined. The durable port should take 2M `SET`s a second.

**How these were measured.** In the two sittings of [entry 104](104-dividing-the-cores.md), in rounds when the host was fairly quiet: `SET` of 64 bytes over a million random keys, for a second of warming and a
second of measuring. **Each figure is one run,** in millions a second. Redis 7.0 ran only in the first sitting, and the single server had no persistence. Unpipelined is 16 processes of 32 connections.

| First sitting | `-c 1 -P 100` | `-c 50 -P 16` | Unpipelined |
| --- | --- | --- | --- |
| One Redis server, and for the last column a cluster of 16 | 0.39 | 0.57 | 0.81 |
| One courier | 0.17 | 0.65 | 0.58 |
| Two couriers | 0.21 | 0.66 | 0.60 |
| None | 0.23 | 0.68 | 0.38 |
| One, and workers that poll for 400 µs after a request | 0.20 | 0.70 | 0.55 |
| Two, and the same | 0.28 | 0.70 | 0.41 |
| **Second sitting** | | | |
| **Two couriers, used only when three threads are busy** (`38e054f`) | 0.24 | 0.72 | 0.66 |
| One, used likewise, and workers that poll | 0.29 | 0.69 | 0.57 |

**A courier helps only when it has several threads' requests to join.** A thread used to take it as soon as it had two commands of its own, so a lone pipeline crossed two more queues for nothing. The threads now
tell each other when they are busy, about once a millisecond, and use their own links unless three are.

**Workers that poll** gave the lone pipeline a quarter more, for 9 cores instead of 3, and took between 7% and 32% from unpipelined traffic. Not kept.

**Replies wait for their pipeline.** Sixteen commands go to about ten workers, whose replies come in several turns, and each turn made a write that the client had to read. Now, if all that is unanswered came in one piece,
the replies leave together, or 2 ms after it came. A client that goes on sending is never made to wait. Every run above has this, so its gain is only argued. At first the 2 ms ran from the first reply, which also
delayed each reply of a pipeline that was slow anyway; a test of timeouts caught that.

**Two of the three targets are missed.** One pipeline of 100 takes 0.40 ms, and Redis's takes 0.24. By argument, the difference is sixteen writes that each wake a worker, one after another. Unpipelined, we serve about three
quarters of Redis Cluster's rate, for the reason in [entry 60](60-the-gateway-waits-less.md). These are the two cases in which shared memory to the workers would help, and only if they polled it.

**The durable port** needed nothing. In the first sitting it served 5.5M `SET`s a second, 1,000 deep on 512 connections, with a mean wait of 52 ms. Beside a writer that kept every shard uncommitted, a lone client's `GET` of
unwritten keys had a median of 127 µs there, and 119 µs on the fast port.

**Not measured:** Redis Cluster with `appendfsync always` under the same pipelines, and one pipelined connection between real machines.
