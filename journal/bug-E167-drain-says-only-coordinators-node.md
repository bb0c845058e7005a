# E167. `drain` says that the only coordinator's node can be stopped

**Fixed.** An independent check found it on real processes. The cause is from reading.

**How it shows.** `drain 0` says that the node "can be stopped" although it runs the only coordinator. Stopping it stops every shard.

Promise: P53, and operations.md, "Restart a node": "To keep its shards serving meanwhile, drain it. With one copy and no etcd, that takes three nodes." `drain` does refuse a node that is needed as a witness.

Trigger: no fault. Three nodes at the defaults, so with no etcd. Nothing is lost, and the cluster returns with the node.

**Cause.** `Admin::drain` (crates/node/src/admin/mod.rs) and crates/cli/src/drain.rs never look at the coordinators.

**Fix.** `drain` says that the node runs the only coordinator, and that nothing is served while it is stopped.

**Test.** `E167_drain_says_that_the_only_coordinators_node_can_be_stopped.py` in `tests/bugs/cases`.
