# 235. One generator for Valkey Cluster and the cluster ports

**Problem.** The generator's Redis client could not follow a slot that moved, and its token client knew one gateway. Neither could measure workers that speak Redis Cluster.

## The generator

One router now serves `--redis`, `--client resp` and `--client cluster`. It keeps each request's bytes where it wrote them, so a redirection or a retry needs no second copy. It never blocks on a connection,
and a thread of its own lists the slots. Each thread has a connection to each server. Sharing those among threads, and holding writes back to make batches, were not tried.

| Change | Gain |
| --- | --- |
| Fetch a session six replies ahead | Taking a token's reply fell from 15.7% of the generator's samples to under 7.6%, on a busy machine. The kernel has about a third |
| Send chains on the connection for waits | Before, every command waited behind a chain's commit: a reply p50 of 229 ms with 200 ms checkpoints. Not measured after |

## The main job

All runs are 8 s on 32 vCPUs of an EPYC, with every answer checked. The parts are `valkey`, `cluster-port` and `cluster-tokens`. Valkey is 9.1.0, and Tidemark is `1494238e`.
The three rounds ran in turn, and the host was busy in the first.

| Job | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| Valkey's peak with no log, M/s | 2.45 (32 masters) | 3.37 (48) | 3.28 (28) |
| The cluster port's peak, M/s | 8.95 | 8.22 | 9.27 |
| The same with two copies, files in memory | 7.35 | 6.61 | 8.45 |
| Tokens' peak, M/s | 2.69 | 3.63 | 4.67 |
| Tokens at 2M/s, reply p50 and p99 in ms | 0.84, 4.5 | 0.41, 1.02 | 0.32, 0.88 |
| Tokens at 4M/s | 1.34, 21 | 0.62, 3.1 | 0.70, 3.6 |

The median of the cluster port is 2.7 times Valkey's best run, and with two copies 2.2 times. **Tokens miss 6M/s.** Their closed loop can fall below what an open loop gets, as it did in two rounds, since it runs at the busiest worker's pace.

**Valkey's best shape is not settled.** Each shape ran once, and the largest was the best. These ran an hour earlier, on another host:

| Masters + generator threads | Log | Closed loop, M/s | Offered too much |
| --- | --- | --- | --- |
| 16 + 8 | None | 2.24 | |
| 20 + 12 | None | 2.35 | 5.24 of 6, with a p99 of 4.4 s |
| 20 + 12 | Every second | 2.03 | 3.70 of 5, with a p99 of 5.3 s |
| 24 + 8 | None | 2.82 | 5.82 of 6, with a p99 of 3.7 s |

We take it that the master with the busiest board sets the closed loop's pace, and that the higher figures come from leaving its work in a queue that grows. Against the 5.82M/s, the cluster port has 1.5 times.

**I/O threads could not be measured.** With 8 masters of 3 threads, and 12 of 2, the generator read bytes that were no reply. We first suspected its new parser. But a short Python client that pipelines `GET` and `HGETALL`
loses bytes too with `--io-threads 3`, and none with 1. It looks like Valkey's pull request 4060, and conda-forge has no later release.

## Scripts, streams, pops, messages and chains

These are single runs of the part `features`: four workers, and four Valkey masters that sync every second. Tidemark's ran in the busy round. The last six rows use 12 Python clients, which limit the rates.

| Job | Tidemark | Valkey |
| --- | --- | --- |
| Pipelined `SET`, M/s | 2.03 | 1.28 |
| A script of two writes | 0.56 | 0.41 |
| `XADD` with a trim | 1.08 | 1.03 |
| `XRANGE` of ten | 0.89 | 0.67 |
| That script unpipelined: a lone call, and the rate | 77 µs, 88,000/s | 128 µs, 83,000/s |
| A push to a waiting `BLPOP` | 143 µs, 63,000/s | 128 µs, 80,000/s |
| An entry to a waiting `XREADGROUP` | 136 µs, 53,000/s | 140 µs, 69,000/s |
| A message to its subscriber | 2.3 ms, 3,500/s | 128 µs, 82,000/s |
| 200 messages at a time | 2.5 ms, 0.57M/s | 0.38 ms, 2.6M/s |
| A chain of two steps, beside that script with `appendfsync always` | 2.5 ms, 3,600/s | 0.30 ms, 12,600/s |

**The worst gap is a message's delay, at 18 times,** and the next is a chain's, at 8. Both wait for a commit by design, so only a quicker commit narrows them. Neither was worked on.
