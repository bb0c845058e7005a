# B188. The page and `/health` pass over a dead node

It was found on 17b4b48b.

**How it shows.** Once a dead node's shards had moved, only `status` said that the cluster was not healthy.

**Cause.** `status` asks every supervisor. A supervisor had only its own processes, and the leader's word on shards.

**Fix.** The leader says which nodes are up ([751](751-one-verdict-on-health.md)).

**Test.** `B188_health_passes_over_a_dead_node.py` in `tests/bugs/cases`.
