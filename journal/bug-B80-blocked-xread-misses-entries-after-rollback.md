# B80. After a rollback, a blocked `XREAD $` skips committed entries

**Who found it.** The independent check of chains, scripts, queues and messages found it on 3dcb6e1e, and so did that of data types.

**How it shows.** Promise: "If an operation survives, so does every operation whose effect it observed", "the surviving operations on each key are linearizable", and a result on the durable port "is committed, with all that it saw" (docs/contract.md, Promises 3, 6 and 7; P3, P19, P36).

Trigger: a rollback while a client waits in `XREAD BLOCK ... $`, on a stream whose producer numbers its own entries. The producer's entries 2 and 3 are answered and not yet committed when the reader begins. They are lost, the producer is told so, and it adds new entries 2, 3 and 4. The reader, on the durable port, has waited since before any of those was sent. It gets only 4, and so never sees the committed 2 and 3. Commits are slowed only to widen the window.

**Cause.** `run_blocking` (crates/worker/src/shard/blocking.rs) replaces `$` by the stream's last id, committed or not, in a look that counts as "not run", and so has no version. `Blocked::wait` (crates/gateway/src/blocking.rs) keeps that id through the rollback.

**Fix.** The shard says which uncommitted version last changed the streams. If a rollback takes that version, the read fails with `UNBLOCKED`. [390](390-a-blocking-command-has-no-deadline.md) says why no id is guessed.

**Test.** `B80_blocked_xread_misses_entries_after_a_rollback.py`, `B80_blocked_xread_skips_entries_after_a_rollback.py` in `tests/bugs/cases`. Also `a_reader_is_told_if_a_rollback_takes_what_its_dollar_stood_for` in the gateway's `blocking.rs`.

**Cost.** Such a reader gets an error even if its producer's ids come from the clock, and it would have missed nothing.
