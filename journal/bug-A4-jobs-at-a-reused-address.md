# A4. Whoever had a lost node's address took its log jobs

**How it showed.** Owners went on dialling the address of a node that was down. If another cluster's worker was there, it took their
snapshots and deleted its own files. If another node of the same cluster was there, its disk counted as two copies, and writes that were
confirmed were lost with that one disk. If a new node was there, two streams closed each other and it was never filled.

**Cause.** A job named only its shard, and the keeper checked only that it had a copy of a shard with that number.

**Fix.** An owner opens each link with `JobsFor`, which names its cluster and the incarnation that its view records as the keeper. A
worker closes a link that names another incarnation, and takes jobs only on a link that named its own cluster.

**Tests.** `a_job_is_taken_only_on_a_link_that_names_this_cluster_and_this_process`, and the simulator's
`a_node_at_a_dead_nodes_address_is_not_counted_as_both`, which also runs with the check switched off and must then fail.

**Cost.** One new message of about 30 bytes on each link between an owner and a keeper. The protocol changes.

**An independent attempt to break it.** A review of every link that a worker dials found no other that carries log jobs, and no way for an ack to come from a
process that was not named. Nothing was found.
