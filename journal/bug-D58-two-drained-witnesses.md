# D58. Two drained nodes of four stayed witnesses, and switching both off stopped the cluster

**Found by** an independent check of the core, on real processes. 253b789 does not do it.

**How it showed.** With four nodes and two copies, `drain` said of nodes 3 and 2 that each could be stopped. Both were switched off together, and nothing committed while they were away. That breaks P20, P53 and P63. Nothing was lost.

**Cause.** The fix of [D20](bug-D20-drained-node-leaves-two-witnesses.md) made every running drained node a witness once fewer than three others were left. So the second drain took node 3 back, and four witnesses need three.

**Fix.** Only as many draining nodes are witnesses as bring those that answer to three. One that is a witness already is preferred. The two nodes that are left then outlast both drained ones.

**Test.** `two_drained_nodes_of_four_can_be_switched_off_together_and_any_one_node_alone` in `sim/tests/old_store.rs`, which failed before the fix.

**Cost.** None was measured. While one of the two other nodes is away, both drained nodes are witnesses again, and losing both at once then stops commits.

**An independent attempt.** In about 55 drains, switching off only the nodes that were called free never stopped the commits. One more cost showed: if nodes 3 and 2 of four are drained and all are stopped, a start of 0, 1 and 3 waits for node 2, which is the third witness.
