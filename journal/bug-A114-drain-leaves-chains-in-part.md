# A114. A failover leaves racing chains in part

**Open.** Only the part for moves is fixed. The independent check of the chains' fixes found it on real processes.

**How it shows.** Buyers race with `DEBIT buyer; INCRBY seller; RENAME offer owned` while an operator drains nodes. One pays, and gets `ERR no such key`. A killed worker does the same, even with no rollback.

Promise: P73.

**Cause.** Holds are only in the owner's memory. The next owner has none, and passes a rival's check at once. A chain whose credit has run is not checked again, so its last step races that rival.

**Fixed so far.** A shard that is to move grants no new holds, and serves until its holds have ended, for up to 1 s. [The options](425-holds-in-a-move-and-waiting-writes.md).

**What is left.** Holds are still lost when a worker dies, when it stops or gives up a shard with no move, and when a chain outlasts that second. The next owner would have to learn the holds of begun chains before it takes a write.

**Tests.** `a_shard_grants_no_more_holds_before_a_move_and_leaves_once_it_has_none` in `crates/worker/src/tests/holds.rs` guards the fix. What is left is shown by `A114_a_failover_leaves_chains_in_part.py` in `tests/bugs/cases`.
