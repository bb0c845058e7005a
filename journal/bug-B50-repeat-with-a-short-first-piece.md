# B50. B43 remained if a repeat's first piece was short

**Found by** the independent check of the fix for [B43](bug-B43-repeated-write-told-not-run.md), on real processes.

**How it showed.** Default redis-py sent a short `RPUSH` and a long one as a pipeline on the session port, while its other threads were busy. The gateway and a worker were killed, and it sent both again.
The long write got `TRYAGAIN`, and was in the committed data.

**Cause.** It was the mistake of [B46](bug-B46-short-first-piece.md), in `gateway/repeat.rs`. A short piece that was answered ended the first pipeline, but redis-py sends what it has before any long chunk.

**Fix.** A short piece ends nothing if the next is 1 KiB or more.

**Test.** `a_repeat_may_go_on_with_a_long_piece_after_a_short_one_is_answered` in `crates/server/tests/gateway/repeat.rs`, which failed before the fix.
The independent check's script then found no wrong answer in two runs. All 40 long writes got `INDOUBT`, and 16 of them were in the data.

**Cost.** A library's first pipeline now lasts until it sends two short pieces in a row, or rests for the timeout.
