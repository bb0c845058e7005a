# E1c. An empty new copy ended a shard's pause

**How it showed.** Two nodes of four were stopped. Five seconds later, shards with one copy left answered again, could not persist, and were
rolled back.

**Cause.** The owner counted the copies in its placement, and the leader had just added one that was still empty.

**Fix.** Such a shard now leaves service (see [E1a](bug-E1a-owners-miss-a-stop.md)). It comes back as any shard does, once enough copies
hold all that is committed. A copy that is being refilled does not count when the leader decides whether a worker may exit, either.

**Test.** The simulator's `a_shard_with_one_copy_left_does_not_answer_until_a_new_one_is_filled`.

**Cost.** The shard holds requests back for as long as the refill takes.

**An independent attempt to break it.** Stops after a node was lost, and with one disk full, cost no rollback in 48 seeds each.
