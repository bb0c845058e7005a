# D170. After a dead machine was replaced under a new id, one empty disk at a restart stops the cluster

**Fixed.** An independent check found it on real processes. The fix of A80 caused it, and no release has it.

**How it shows.** Node 2 dies and is deleted from the config, and node 3 is added. After a later blackout one disk is empty. Every node in the config runs, but the coordinator waits for node 2.

**Cause.** Such a start [needs every node](340-former-witnesses.md), and `nodes_to_hear` counted each one on record that was never drained.

**Fix.** It leaves out a node that holds no copy and is not in the coordinator's config.

**Test.** `D170_a_dead_id_on_record_and_one_empty_disk_stop_the_cluster.py` in `tests/bugs/cases`.

**Cost.** A node that was added without a restart of the coordinator is waited for only if the record gives it a copy.
