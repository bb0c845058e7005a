# What mirrors cost, and their two rivals

## The problem

With [mirrors](220-mirrors.md) every write crosses the network once more, and a session's next request may wait for a round trip. Many requests of the main job follow another at once,
and its goal is a reply p99 under 1 ms. There are two other places to put the wait:

- **The reply waits** until it is mirrored, as in synchronous replication. Clients then need no rule of their own.
- **Nobody waits.** A request carries its session's unmirrored part, and the next shard's part depends on it. A lost machine then costs the sessions that depend on its last few parts.

`48d0fd7` has the first in full. Of the second it has only a bound on the cost: every reply claims to be mirrored, which is not safe. The next commit reverts both. Neither was run under faults.

## The first runs

The main job, on four nodes with two copies and their files in memory, on one 32-vCPU machine with the generator. Each run is four seconds, and no answer was wrong. A frame is one packet of pieces.

| Variant | At 6M/s: reply p50, µs | Reply p99, ms | Packets a second | Peak, M/s |
| --- | --- | --- | --- | --- |
| No mirrors | 165 | 0.84 | 586,000 | 11.2, and 9.3 on a busy host |
| Mirrors | 311, 323 | 1.97, 1.86 | 687,000, 662,000 | 9.6, 8.7 |
| One frame unanswered at a time | 299, 303 | 1.54, 1.97 | 569,000, 646,000 | 10.1 |
| Frames at least 60 µs apart | 319 | 1.73 | | |
| 150 µs apart | 343, 327 | 1.73, 2.03 | 578,000 | 9.8, 9.0 |
| 300 µs apart | 287 | 1.66 | 584,000 | 10.3 |
| Nobody waits, at best | 175 | 0.91 | 837,000 | 11.0 |
| The reply waits | 4,287 | 40 | 231,000 | 4.6 |

We had guessed that the extra packets would be the cost. They are not: with nobody waiting, the stream is nearly free, and no way of pacing it made a difference beyond the noise. The waits are the cost.

The last row was too bad to be true, and showed a bug. A read named the part after the last that was published, because the length of the redo buffer counts bytes that were left out of it.
That part came only with the shard's next write or seal. It cost time and never an answer, and every row with waits above has it.

## With that mended

These are of `48d0fd7`, in two rounds. The host was very busy, and kept the machine's processors waiting for 40 to 190 s in each run of 47. So the peaks say nothing, and neither table can be compared with the other.

| Variant | At 6M/s: reply p50, µs | Reply p99, ms | Commit p99, ms | Peak, M/s |
| --- | --- | --- | --- | --- |
| No mirrors | Fell behind, 173 | 1,360, 0.64 | 893, 53 | 6.8, 6.3 |
| Mirrors | 475, 503 | 5.8, 5.5 | 88, 84 | 6.6, 7.4 |
| The reply waits | 10,623, 4,863 | 414, 160 | 320, 89 | 5.9, 8.1 |

So the bug does not explain why a reply that waits is slow, and we have not shown that mending it gained anything. We guess that held replies keep a link's window of requests shut.
If so, a design that was tuned for them would do better than this trial.

## The choice

The session waits. It is the only one of the three that is built safely and checked, and its median is a tenth of the waiting reply's or less. **It misses the goal of a 1 ms p99,** which is one reason to leave mirrors off.
The bound says that the design in which nobody waits could meet that goal. It is the next to try, and needs a model first.
