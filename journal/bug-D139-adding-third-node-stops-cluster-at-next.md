# D139. Adding a third node stops the cluster at its next restart

**Fixed.** The independent check of the operator's tools found it on 3dcb6e1e.

**How it shows.** A cluster of two whose config leaves `founders` and `copies` to their defaults takes a third node, and is healthy. At the next restart of node 0, however much later, the whole cluster stops until an operator edits the config.

Promise: P63, adding and restarting nodes as the guide says. P20. Step 3 of the changelog's upgrade tells every such cluster to add a third node, and neither that nor "Add a node" mentions these settings. Only the table of settings says to set `founders`.

Trigger: plain use, with a valid config.

**Cause.** `Config::founders` (crates/node/src/config.rs) defaults to the number of nodes that are listed now, and `copies` to 2 from three founders on. The new node joins although its config means another shape. The coordinator compares the implied shape with the store's only when it next starts (crates/coordinator/src/standby/choice.rs, `check`), and then refuses.

**Fix.** If the config does not set `copies`, the coordinator takes the number from its record.

**Test.** `D139_adding_a_third_node_stops_the_cluster_at_its_next_restart.py` in `tests/bugs/cases`.
