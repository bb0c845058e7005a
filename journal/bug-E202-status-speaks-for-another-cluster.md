# E202. `status` and `/health` speak for another cluster

An independent check found it on 06706720. It is a sibling of [A109](bug-A109-backup-saves-another-cluster.md).

- **Promise:** a command "passes over any that has another `name`" (operations.md). `/health` "is 200 while the whole cluster is healthy" (monitoring.md). P6, for a shard in `status`.
- **Trigger:** a machine that ran a coordinator dies. The node of another cluster, with the same secrets or none, moves to its address.
- **How it shows:** `status` names the address, but gives the other cluster's shards, and says that sound workers are `not in touch`. Deleting the node from the config mends that. But a running node's `/health` goes on giving 503 while the cluster is `healthy`.
- **Cause:** `Admin::ask` (crates/node/src/admin/mod.rs) takes the first leader's answer, and that names no cluster. `status` and the supervisors take no roll call.
- **Fix:** every question carries a digest of the config's `name`, and a coordinator with another name closes the link. Two clusters with one name are still told apart only by a command's roll call.
- **Repeated:** in every run. It holds if the other cluster's node has another address.

**Test.** `E202_status_and_health_speak_for_another_cluster.py` in `tests/bugs/cases`.
