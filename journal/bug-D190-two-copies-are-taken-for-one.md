# D190. Two copies are taken for one once a founder leaves the config

An independent check gave the lead. It is a sibling of [D139](bug-D139-adding-third-node-stops-cluster-at-next.md).

**How it showed.** Three nodes were founded with `founders` and `copies` left to their defaults, and node 2 was drained and taken out of the config. A damaged store then stopped the cluster until an operator moved it away. By reading, the workers also ran without mirrors.

**Cause.** `crates/node/src/child.rs` went by the default for `copies`, which follows the number of nodes that are listed now.

**Fix.** If such a config lists just two nodes, each process reads the number from its node's record. A node with an empty disk has none, and goes by the default until it restarts.

**Not changed.** A cluster with one copy that has grown to three nodes is taken there for one with two. Its workers still seek no mirror, since that goes by the view.
Its damaged store is moved away with no operator, which is the documented remedy. That was run, and the last confirmed write was kept.

**Test.** `D190_two_copies_are_taken_for_one_once_a_founder_leaves_the_config.py` in `tests/bugs/cases`.
