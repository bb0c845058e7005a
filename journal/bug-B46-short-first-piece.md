# B46. B39 remained if a pipeline's first piece was short

**Found by** the independent check of the fix for [B39](bug-B39-long-wait-in-a-pipeline.md), on real processes.

**How it showed.** Default redis-py sent `INCR`, an `MGET` of 1,000 keys and `WAITAOF` as one pipeline on the fast port, while commits stalled for over 5 s. The `INCR` ran twice for 7 clients of 20.

**Cause.** The gateway took a pipeline to have ended when all that had come was answered, unless that was 1 KiB or more. But redis-py sends what it has, however short, before any chunk of over 6,000 bytes.

**Fix.** Two pieces count as one pipeline if either is 1 KiB or more (`gateway/silence.rs`).

**Test.** `a_wait_ends_in_time_if_a_short_piece_has_written_just_before_its_long_one` in `crates/server/tests/gateway/silence.rs`, which failed before the fix.

**Cost.** A wait or a cluster-wide command in a library's pipeline of 1 KiB or more has B39's limit if the connection wrote just before it.
