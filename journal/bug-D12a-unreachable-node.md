# D12a. `healthy`, though no other machine could reach a node's shards

**How it showed.** A firewall dropped connections to one node's worker. Its own connections worked, so it kept its shards, and no other gateway could use them.

**Cause.** Only the path from a worker to the leader was judged.

**Fix.** A gateway whose links to a worker keep breaking for three seconds, with nothing answered, tells the worker that feeds it, which tells the leader
(`leader/reach.rs`). For five seconds after each such report that worker's shards have a problem, so the cluster is not healthy. If two other nodes pass on reports, the
shards are moved away as in a drain, with no rollback. One gateway's word moves nothing, and a client that knows only the password is not believed.

**Tests.** The stories `shards_leave_a_node_that_no_other_can_call_with_no_rollback` and `a_cluster_is_not_healthy_while_one_gateway_cannot_reach_a_shard`.

**Cost.** A new message, and a field in each pulse. `healthy` may come back up to five seconds after such a fault ends. A path is judged only while requests take it. A cut between just two
nodes is reported and not mended, since each one's gateway could be at fault.

**An independent attempt.** A review found no way to a rollback. If only some nodes cannot reach a worker, its shards may move away and back in turn, since the reports end when it has none.
