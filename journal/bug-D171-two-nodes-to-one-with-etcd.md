# D171. With etcd, going from two nodes to one can stop the cluster

The independent check of the core's fixes found it. The fix of A81 and A82 caused it, and no release has it.

**How it shows.** Two nodes, one copy, etcd, and no fault. The operator does what `drain` prints: drain node 1, delete it from the config, restart node 0, and stop node 1 once the cluster is `healthy`.
Node 0's restart often hands the lead to node 1. Then nothing serves once node 1 stops, even after node 0 restarts, and `accept one-witness` is not offered. That breaks P63 and P20.

**Cause.** [Both of two witnesses accept each change](340-former-witnesses.md), until a leader's config lacks the drained one. Node 1's coordinator has the old config,
so `has_two_members` (members.rs) holds and both stay witnesses. `status` still says that nothing commits without node 1, but it also says `healthy`. Node 0's claim then needs both.

**Options.** Only the first was built.

| Option | What it needs |
| --- | --- |
| A drained leader gives way to a standby whose config lacks it | A new message, and `healthy` must wait for the handover. This seems the best |
| A claim does without a drained witness that its config lacks | A search of the model, since it weakens the check against an old store |
| A drained node's standby claims later | It only makes the race rarer |

**Fix.** A standby whose config has no other node tells the leader, which gives way if it is the drained witness. After a node's start, such a leader is not `healthy` until a standby has spoken.
At first it was never `healthy`, and 6 simulator seeds of 1,200 did not heal.

**Test.** `D171_with_etcd_going_from_two_nodes_to_one_stops_the_cluster.py` in `tests/bugs/cases`. It needed node 1 to lead a healthy cluster, which is now impossible. It now needs that, or else that node 1 gave way.
