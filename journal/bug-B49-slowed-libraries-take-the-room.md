# B49. Libraries that were only slowed took the room that stalled connections need

**Found by** the independent check of the fix for [B42](bug-B42-slow-pipeline-is-sent-again.md), on real processes. That fix caused it.

**How it showed.** Three blocking redis-py clients each sent 150 MB to one gateway thread, with no fault. Default `redis.asyncio` then sent 37 MB with long replies, and its 34,000 `INCR`s gave over 92,000.
With longer replies, some 40% of its commands were refused instead. acc411f did neither in that check's runs.

**Cause.** Each library that had been slowed for a second could take 64 MiB of the thread's 128 MiB for reading ahead. None was left for a connection whose replies were unread.

**Fix.** Input that is read only because its client is slowed is counted apart, and a thread holds at most 64 MiB of it (`gateway/limits.rs`). Stalled connections have their whole 128 MiB again.

**Test.** `libraries_that_are_only_slowed_take_no_room_from_one_whose_replies_are_unread` in `crates/server/tests/gateway/intake.rs`, which failed before the fix. B42's script still ran each command once, in two runs.

**What is left.** The independent check's script still showed repeats in 4 runs of 6, at a load average of 170 to 390. acc411f showed them in 3 runs of 4 at the same time. No command was refused.
By reading, the long pipelines then stall or hold the 64 MiB, and the fourth client is not read in time. That is the open bug [B45](bug-B45-pipeline-too-long-to-read-ahead.md). The script was not run on an idle machine.

**Cost.** B42's fix now covers 64 MiB of pipelines on a thread at once, and not 128 MiB. A thread may read 192 MiB ahead in all, within its old bound of 256 MiB.
With the three long pipelines alone the gateway held 175 to 323 MiB, against 20 MiB at acc411f and over 360 MiB before this fix. A buffer keeps its taken part for a while, and that is not counted.
