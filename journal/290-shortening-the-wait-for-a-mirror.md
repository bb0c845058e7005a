# Shortening the wait for a mirror

## The problem

With two copies at 6M/s, the main job's reply p99 was 1.8 ms with [mirrors](220-mirrors.md) and 0.7 without. The goal is 1 ms, with a peak at most 15% lower. **Both are still missed.**

The code showed where a wait went:

- The owner wrote to its mirror after all its replies, and held a frame back while two were unanswered.
- The mirror ran its own batch of requests before its acknowledgement left. So did the owner, before it passed that on.
- The client asked the owner for each wait. Each question queued behind requests, and broke up the worker's batch.

## The changes

No rule changed, so the model check is as it was.

1. A client that has asked is told of all its replies until the next version ends. Frames and acknowledgements are read and written first. The client keeps its waiters in a queue for each shard.
2. The mirror tells the client itself, which saves a turn of the owner's. It sends the notice back if that client has never asked it anything. "A mirror tells of a whole version" is planted, and a story catches it.
3. Sixteen frames may be unanswered.
4. Only the links to mirrors are written before a turn's requests run. Notices ride on that turn's replies.

## The runs

Each is one run of 3 or 4 s on a quiet 32-vCPU machine, with four nodes and their files in memory. So a difference of a few tenths of a millisecond means little. No answer was wrong.
`a43c219f` has the switches, the timers and `scripts/mirror-trial`. The first table is of an earlier form of it, and the run without mirrors was spoilt by a busy host.

| At 6M/s | Reply p50, µs | p99, µs | Packets a second |
| --- | --- | --- | --- |
| Change 1, with every link written early, and the timers on | 395 | 2,111 | 698,000 |
| Change 1, with nothing written early | 339 | 1,631 | 617,000 |
| Changes 1 and 2 | 367 | 1,455 | 565,000 |
| All four, but with no limit on frames | 311 | 1,135 | 664,000 |
| Nobody waits, which is not safe | 243 | 983 | 602,000 |

The first row's timers, in µs:

| Step | p50 | p90 | p99 |
| --- | --- | --- | --- |
| A session's wait | 186 | 534 | 1,370 |
| From a frame's making until the owner has its acknowledgement | 194 | 574 | 1,434 |
| A worker's batch, empty ones included | 2 | 46 | 186 |
| Its sealing and reporting | 6 | 30 | 138 |

So after change 1 the wait was just the trip to the mirror, and that took several turns. We had guessed that workers' chores made its tail. They were too short, which left the limit of two frames.

From the first table we forecast 1.2 times the p99 without mirrors. That was wrong. Here are the four changes as they landed, on another host:

| | With mirrors | Without |
| --- | --- | --- |
| Low-level client at 6M/s: reply p50 and p99, µs | 299, 1,343 | 179, 575 |
| Commit p99 there, ms | 86 | 51 |
| Packets a second there | 721,000 | 503,000 |
| Async client at 6M/s | Fell behind, and served 5.2M/s | p99 879 µs |
| Low-level peak, with 500,000 sessions, M/s | 11.2 | 14.4 |

## What is left

- Why the async client fell behind is not known. A profile on a loaded machine put about 4% of its threads' time in waiting and in notices.
- The peak may be held down by the generator's fixed number of operations in flight, since a waiting one counts. That was not tested.
- The owner no longer needs each acknowledgement at once. Sending fewer would save up to half of the mirrors' packets, and has not been tried.
- A notice takes 38 bytes to the mirror and 23 to the client, beside 174 for the operation.
