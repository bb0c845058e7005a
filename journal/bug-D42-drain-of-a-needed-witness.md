# D42. With one copy, `drain` returned while its node was a witness that the store's machine needed

**Fixed.** An independent check of the fix for [A28](bug-A28-old-disk-of-an-only-witness.md) found it, and that fix had caused it. No release had it.

**How it showed.** Four nodes had one copy and no etcd. Three were drained at once, and each was stopped when its `drain` returned. Node 3 was first, and was said to be free while the witnesses were nodes 0 and 3.
Once it had stopped, every shard was out, and the other two drains never ended. That breaks P20, P53 and P63.

**Cause.** With two other nodes that are not drained, the store's machine needs a second witness. But a draining node was never made one, so nodes 1 and 2 could not replace node 3. And `drain` looked only at shards.

**The fix.** When that machine needs a second witness and every other node that answers is draining, those that still have shards may be witnesses (`review_witnesses`).
With one copy and no etcd, `status` reports a drained node that is still a witness as a problem, and `drain` waits until that has gone. The status has no new field, so `drain` looks for that problem's words.

**Test.** `a_drain_waits_for_a_witness_that_is_needed_and_a_draining_node_can_replace_it` in `sim/tests/old_store.rs` requires the problem while nodes 1 and 2 are down, and that it ends once node 1 is back and still draining.
It also plants the old choice of witnesses, and requires that to fail. The independent check's script passes.

**Cost.** If two other nodes are down, the drain of the last other witness does not return until one is back.

**An independent attempt.** A check reran the first case and ten drains on three nodes, which passed, and then found [D46](bug-D46-another-problem-hides-the-witness.md).
