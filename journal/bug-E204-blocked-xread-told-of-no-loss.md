# E204. A blocked `XREAD $` is told of a loss that a mirror prevented

**Open.** An independent check found it on 06706720. The error comes from [B80](bug-B80-blocked-xread-misses-entries-after-rollback.md)'s fix.

- **Promise:** P137, and clients.md, Blocking commands: "a stall or an outage only delays the reply". `UNBLOCKED` is for a rollback that "undoes the change that an `XREAD`'s `$` stood for".
- **Trigger:** at the defaults with two copies, an entry is added and mirrored, `XREAD BLOCK 0` asks for `$`, and the stream's machine is lost before that version ends.
- **How it shows:** the entry survives, but the reader gets `UNBLOCKED a rollback undid the change that $ stood for`.
- **Cause:** the shard names only the version of the last change, and `Blocked::wait` (crates/gateway/src/blocking/look.rs) keeps it as `Seq::whole`. An offer holds the shard partway through that version, so `Ran::fate` calls the change lost.
- **Proposed fix:** have `Pinned` carry the part too, as a durable read's reply does (`Shard::append_parts`). It was not tried.
- **Repeats:** 6 of 6. The control held 4 of 4.
- **Test:** `E204_a_blocked_xread_is_told_of_a_loss_that_a_mirror_prevented.py` in `tests/bugs/cases`.

**What to do.** Read from an id instead of `$`.
