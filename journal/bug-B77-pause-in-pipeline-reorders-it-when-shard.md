# B77. A pipeline that pauses is reordered by a move

The independent check of the documented limits found it on 3dcb6e1e, and so did that of failing simulator seeds.

**How it shows.** Promise: on the cluster ports, as on the durable port, one connection's commands on one slot keep their order (P85, P37). The contract excuses a client that pauses for 0.5 s.

Trigger: a node is drained and given its shards again, as in a rolling restart. A client with the old map pipelines RPUSH 0, 1 and 2. The shard comes back after the first, and the client pauses for 1 s before the third (a garbage collector, or lost packets). It reads all replies, and then resends in order what was redirected, just as the contract asks. The list is 2, 0, 1.

**Cause.** `crates/gateway/src/cluster/redirections.rs` guesses where a pipeline ends from time and from the sizes of packets.

**Fix.** A worker [forwards](350-forwarding.md), and redirects only a client that asks. Nothing guesses where a pipeline ends any more. A drain now closes the worker's connections before it returns, so the first case begins its pipeline during the drain.

**Test.** `B77_a_pause_in_a_pipeline_reorders_it_when_its_shard_moves.py`, `B77_an_old_redirection_reorders_a_later_pipeline_at_the_shards_owner.py` in `tests/bugs/cases`. Also the simulator's `a_pipeline_keeps_its_order_though_its_shard_arrives_during_a_pause`.
