# E129. `redis-cli --cluster check` crashes on the documented port

The independent check of real applications found it on 3dcb6e1e.

**How it shows.** Given the documented cluster port, `redis-cli --cluster check` crashes, and `--cluster call ... DBSIZE` counts each key twice.

Promise: P85 (these ports speak Redis Cluster's protocol).

Trigger: plain use, with any node's port P+6 or P+7 as the address.

It needs redis-cli.

**Cause.** There, CLUSTER NODES has no line marked `myself` (crates/gateway/src/cluster/topology.rs), which Redis always has.

**Fix.** A seed lists itself in `CLUSTER NODES`, as a replica of the [senior](351-the-senior-master.md), whose answers it shares. As a master it would be added to the others. `--cluster call` asks replicas too, as with Redis, unless it is given `--cluster-only-masters`.

**Test.** `E129_cluster_tools_are_misled_by_the_seed_port.py` in `tests/bugs/cases`. Also `a_seed_lists_itself_as_the_oldest_masters_replica`.
