# D135. `drain` never returns once a dead node was replaced under a new id

**Fixed.** The independent check of the operator's tools found it on 3dcb6e1e.

**How it shows.** In a healthy cluster of three that once lost a machine and got one with a new id, `drain` of any node waits for ever, and nothing says why.

Promise: P53, "`drain` returns once the node holds nothing" (with three nodes, once it has only spare copies). `status` says what is waited for. "Restart a node" begins with this step.

Trigger: two copies. A machine dies, is deleted from the config, and a node with a new id is added. The rewind's steps do that too. A cluster of four that loses a machine is in the same state. Much later an operator drains a node in order to restart it.

**Cause.** The dead node stays on record, and is not draining. `is_spare_copy` (crates/node/src/admin/mod.rs) wants every node that stays to keep a copy, the dead one included, so it waits for copies to move there. The leader has long given that node up, and reports no problem.

**Fix.** A copy has nowhere to go if every node that stays and is up already has one.

**Tests.** The story `a_drain_ends_though_a_dead_node_is_still_on_record`, and `D135_a_drain_never_returns_once_a_dead_node_was_replaced_by_a_new_id.py` in `tests/bugs/cases`.
