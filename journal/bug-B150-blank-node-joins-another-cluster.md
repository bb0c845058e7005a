# B150. A blank node joins a cluster of another name, and serves that one's data

An independent check found it on 06706720. It is a sibling of [A161](bug-A161-new-cluster-takes-over-another.md).

- **Promise:** P16, P63, and P164: `name` keeps clusters apart.
- **Trigger:** a machine that ran a coordinator dies. The node of another cluster, with the same secrets or none, moves to its address. The operator adds a node, while the config still lists the dead one.
- **How it shows:** the new node's durable port gives the other cluster's values. The writes that it confirms are missing from its own cluster. In some runs both clusters counted the node, and were not `healthy`.
- **Cause:** a worker joins every coordinator in its config, and a `Join` has no name. Only a disk or an earlier view can show it to be foreign (crates/coordinator/src/wrong_disk.rs, and `check_cluster` in crates/membership/src/uplink/mod.rs). A blank worker has neither.
- **Repeated:** in every run, though it is a race, so the case adds up to five nodes. It holds if the other cluster's node has another address.

**Fix.** A join now carries the config's `name`, and a coordinator turns away a blank worker that has another. One with a disk is still judged by that, so a cluster can be renamed.
With that alone the case still failed. The gateway takes its first view from any worker in the config, and so took the other cluster's while its own worker had none yet. That needs no blank disk.
Until it has a view, a gateway now tells each worker the name, and one of another name closes the link.

**Cost.** New nodes must have the same `name` as the coordinators. Two clusters with the same name and the same secrets are still not told apart by a blank node.

**Test.** `B150_a_blank_node_joins_a_cluster_of_another_name.py` in `tests/bugs/cases`.
