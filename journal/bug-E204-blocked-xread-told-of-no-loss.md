# E204. A blocked `XREAD $` is told of a loss that a mirror prevented

**Fixed.** An independent check found it on 06706720. The error came from [B80](bug-B80-blocked-xread-misses-entries-after-rollback.md)'s fix.

- **Promise:** P137, and clients.md, Blocking commands: "a stall or an outage only delays the reply".
- **Trigger:** at the defaults with two copies, an entry is added and mirrored, `XREAD BLOCK 0` asks for `$`, and the stream's machine is lost before that version ends.
- **How it showed:** the entry survived, but the reader got `UNBLOCKED a rollback undid the change that $ stood for`, 6 times of 6.
- **Cause:** the shard named only the version of the last change. An offer holds the shard partway through that version, so the gateway called the change lost.
- **Fix:** `Pinned` names the part too, by the rule that a durable read's reply uses (`Shard::latest_seq_in`).

**What is left.** A shard knows in which version a key last changed, and not in which part. So it names the last part of that version so far.
The reader still gets the error if that part never reached the mirror, though the entry's own did. That takes another write to the shard which came before the `XREAD`, and which the rollback did undo.

**Tests.** `E204_a_blocked_xread_is_told_of_a_loss_that_a_mirror_prevented.py` in `tests/bugs/cases`, and `a_dollar_is_judged_by_how_much_of_its_version_a_mirror_saved` in the gateway's tests.
