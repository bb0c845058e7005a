# E143. `status` hides why a dead node's copies are never replaced

The independent check of failing simulator seeds found it on 3dcb6e1e.

**How it shows.** Promise: `status` names each problem, and each message appears for its stated cause.

Trigger: four nodes with two copies. Another program fills node 3's disk, so its copies go to the other three, and the cluster is healthy. Then node 2 dies for good. Only node 3 could take its copies, and they keep failing there. For 30 s `status` says only "node 2 is down": never that node 3 has failed, nor "mend the disk or add a node".

**Cause.** `crates/coordinator/src/leader/placement/problems.rs`, `durability_problem`: `down.map(..).or_else(trouble)` drops the other copies' problems. A dead node's copy stays placed until its replacement is whole, so this hides just the fault that keeps the cluster from healing.

**Fix.** The problem names every node that is down, and then what is wrong with the copies on the others.

**Test.** `E143_a_dead_node_hides_why_its_copies_are_never_replaced.py` in `tests/bugs/cases`.
