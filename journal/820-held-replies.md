# 820. Hold a token's reply, and tell a native client

## The problem

A session's next request must wait until its last is mirrored. It used to ask the owner. A token's next command goes to another worker, so every worker talked to every other, and tokens lost a third of their peak ([291](291-mirrors-and-redis-clients.md)). The contract now lets a reply wait 10 ms for a mirror.

## The runs

Three rounds in turn on a quiet machine of 32 vCPUs, whose host withheld 1 to 7 s a round. Four nodes had two copies and files in memory. Each run had 600,000 sessions, 8 generator threads, 2 s of warm-up and 2 s measured, so the far tail is rough. No answer was wrong.

`31426476` has the switches and the script, and `4528fae6` is 379a4245 with the same delay between zones. Neither has this release's balancer, grants, followers or profile-guided build.

    FLAGS="--sessions 600000 --threads 8 --seconds 2 --warmup 2" scripts/hold-trial target/release/tidemark "native 6 TELL=1" "token 0"

| Native at 6M/s | Switches | Reply p50, µs | p99, ms |
| --- | --- | --- | --- |
| The session asks (379a4245) | | 379, 371, 399 | 10.2, 1.02, 1.38 |
| Held, with 4 batches in flight | | 447, 487, 543 | 1.44, 1.54, 1.90 |
| Held, with 16 | `BATCHES=16` | 447, 463, 471 | 1.44, 2.94, 1.38 |
| Held, and the mirror's links are read between writes | `POLL=1` | 395, 463, 459 | 1.26, 1.38, 1.38 |
| Held, and written before the next batch runs | `FIRST=1` | 471, 447, 439 | 1.46, 1.31, 1.31 |
| Both, and between slices of 6 kB of requests | `SLICE=6000` | 503, 543, 495 | 3.55, 2.14, 5.25 |
| **Not held, and told unasked** | `TELL=1` | 379, 351, 371 | 1.52, 1.06, 1.10 |
| Plain commands, which wait for nothing, at 379a4245 | | 343, 391, 359 | 1.28, 1.18, 1.26 |

| Native at 1M/s, with a millisecond between zones | Reply p50, ms | p99, ms |
| --- | --- | --- |
| The session asks | 1.26, 1.25, 1.28 | 3.20, 3.30, 3.20 |
| Held | 1.68, 1.70, 1.89 | 3.42, 3.52, 3.42 |
| **Told** | 1.22, 1.22, 1.22 | 2.75, 2.75, 2.66 |

This kernel cannot delay packets, so each process held what came from another zone for half a millisecond.

| Tokens at the cluster ports | Peak, M/s | At 3M/s: p50, ms | p99, ms |
| --- | --- | --- | --- |
| The session asks | 2.86, 2.78, 2.75 | 6.2, 4.9, 5.1 | 19, 23, 34 |
| **Held** | 3.80, 3.88, 3.80 | 0.74, 0.90, 0.87 | 2.2, 2.6, 3.3 |
| Held, `POLL=1`, and shorter turns (`READ=64`; `READ=32 FIRST=1`) | 3.78, 3.64, 3.73 | 0.70, 0.71, 0.71 | 15.6, 2.0, 5.2 |

## The choice

Nobody asks any more. `AwaitMirror`, the notices through the mirror and the table of askers went in 412ee39b, whose parent has them.

- **A token is held,** since its next request is another client's. It gains 36% at the peak.
- **A native reply leaves at once, and its link is told.** We had forecast that holding would be as good at p99, and landed that first. It is not: every reply then waits for two more turns of busy workers. Telling needs no code of its own, since a hold that times out needs it too.
- **It is held after all where packets are scarce:** while the worker grants a gap, or on a link that comes in two hops. Word of the mirror would there be a packet of its own. That is argued from counts of packets, and was not timed.
- **Under a gap, a hold may last that much longer,** and the mirror is fed four times in it. On 128 machines a server wrote 4,100 to 5,400 packets of replies a second for 2,400 to 3,100 batches. We took those for holds that timed out and were followed by word of the mirror, and for clean reads that left ahead of their batch. Replies that were made together now leave together. We have no count of packets since.
- Tokens that are free are written before the next commands run. That was timed only together with two other switches.

One function, `judge`, decides for the worker's replies and for a hosted gateway's tokens. One timer, on the oldest unanswered frame, bounds every hold. A reply passes those that are held on its link, which the client allows anyway.

## What was not built

- **A thread for the mirror.** Reading the mirror's links between writes stands in for it. That took a held reply's p99 from about 1.5 ms to 1.35, and plain commands have 1.25 with no wait at all. So the workers' own turns keep p99 over 0.8 ms, and a thread would not mend that.
- **Feeding the mirror once a millisecond while nobody waits** (`FEED`). Plain commands at 6M/s had a p99 of 1.28, 1.68 and 1.22 ms with it. At 200,000 a second on four workers of a busy machine, a worker took 8.2, 8.4 and 10.7 µs an operation with it, and 8.5, 8.5 and 10.1 without. It would widen their loss for no gain that we could see.

## The roofline for tokens

**Twice the peak, and 3M/s inside 1 ms, are both missed.** Sixteen workers at 3.8M/s spend 4.2 µs on an operation, and twice 379a4245's peak allows 2.85. A profile of four saturated workers, without link-time optimisation, is flat:

| Part | About |
| --- | --- |
| The kernel | 12% |
| Copying bytes | 8% |
| Reading and writing the token, with its MAC and base64 | 12% |
| Marking it, which signs it again | 3 to 4% |
| Receipts | 8% |
| The rest: parsing, the request's frame, the store, the log and the mirror | 56% |

No part can give a third. What is left, in order of worth:

1. Time tokens again with the profile-guided build and the new balancer. At the peak the median was 1.6 ms and p99 30, so one worker had the queue.
2. Run a command from the gateway's parsed words. It is now encoded as a request, checked and parsed again, and its reply is framed and then rendered.
3. Work out both MACs as the token is written, since only its last bytes differ.

## Tests changed

- The test of when a client asks again, and the planted bug "a mirror tells of a whole version", guarded what was deleted.
- Three planted bugs take their place: a reply marked when its time is up, replies marked by an earlier one, and a token marked too soon. `worker/tests/held_replies.rs` has the 10 ms, the end of a stream, and a later world-line, which no story reached in 200 seeds.
