# D12c. A leader that heard half the nodes kept the lead

**How it showed.** The leader's machine was cut from two of the three others. It gave up on those two, and shards stayed out of service, though a standby could hear more.

**Cause.** A leader gave way only if it heard under half the nodes.

**Fix.** With etcd, half the nodes are enough only if they include enough of the witnesses to commit. Otherwise the leader takes the fault for its own, and gives way.
So a cluster of four that loses one machine and later another still fails over at once.

**Test.** The story `a_leader_that_hears_half_the_nodes_gives_way`.

**Cost.** If half the nodes really die at once, each coordinator that is left gives way once in 30 s. Nothing could commit meanwhile in any case.

**An independent attempt.** A review found nothing.
