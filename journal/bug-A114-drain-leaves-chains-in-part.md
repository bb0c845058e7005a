# A114. A failover leaves racing chains in part

The independent check of the chains' fixes found it on real processes.

**How it showed.** Buyers race with `DEBIT buyer; INCRBY seller; RENAME offer owned` while workers are killed, or nodes are drained. One pays, and gets `ERR no such key` (P73).

**Cause.** Holds were only in the owner's memory. The next owner had none, and passed a rival's check at once. They also ended with a rollback, with the home's link, and after 5 s.

**Fix.** A check [logs its hold](480-logged-holds.md), and only the chain's home ends it. A first fix had a move [wait for the holds](425-holds-in-a-move-and-waiting-writes.md), which did nothing for a failover. That wait is gone.

**Cost.** A chain logs about 30 more bytes on each of its shards. While its home is down, a write that could fail one of its steps waits, even on a sound shard.

**Tests.** `a_chain_that_has_begun_keeps_its_holds_through_a_rollback_and_any_wait` and its neighbours in `crates/worker/src/tests/holds.rs`, and `A114_a_failover_leaves_chains_in_part.py` in `tests/bugs/cases`.
