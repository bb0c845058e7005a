# B94. `KEYS` and `DBSIZE` miss shards that move

The independent check of ports found it on 3dcb6e1e.

**How it shows.** Asking every master for KEYS or DBSIZE misses whole shards if they move meanwhile, even within a second.

Promise: "ask every master ... a move hides no key". P41: they cover every shard.

Trigger: a shard moves from a worker that has yet to be asked to one that has been, here by a drain. No fault.

**Cause.** `Sweep::plan` (gateway/src/sweep.rs) lets flushes and scans cover the shards that have lately left, and gives these two a span of zero.

**Fix.** The [senior master](351-the-senior-master.md) answers for the whole cluster, and the others as if empty.

**Test.** `B94_a_move_hides_keys_from_keys_and_dbsize.py` in `tests/bugs/cases`. Also `a_client_that_has_not_heard_of_a_master_still_reaches_counts_and_flushes_its_keys`.
