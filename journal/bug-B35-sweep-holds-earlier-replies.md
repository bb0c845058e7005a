# B35. A cluster-wide command kept earlier replies waiting, so a stock client wrote twice

**Found by** the independent check of the fix for [B33](bug-B33-quarters-add-up-on-the-session-port.md), on real processes, in three staged runs of three. B28's entry had admitted it from reading.

**How it showed.** Default redis-py sent `INCR` and `DBSIZE` as one pipeline on the session port, while five workers were paused in turn. No byte came for 5 s, so it sent both again, and the `INCR` ran twice.

**Cause.** Each shard's visit got a new quarter of the timeout, and no withheld reply leaves while a request is in flight.

**Fix.** A visit ends by the last moment of the oldest withheld reply.

**Test.** `a_cluster_wide_command_keeps_no_earlier_reply_past_its_last_moment` in `crates/server/tests/gateway/silence.rs`. It failed before the fix. The independent check's script was then answered after 3.76 s, and nothing ran twice.

**Cost.** Such a command fails if it is behind other commands of a library's pipeline, and would take longer than the timeout and a quarter.

**An independent attempt.** A check ran 400 staged pipelines with no wrong counter. With the two commands swapped, the write still ran twice, which is [B36](bug-B36-sweep-at-the-front.md).
