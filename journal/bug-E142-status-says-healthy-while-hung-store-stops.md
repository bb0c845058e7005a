# E142. `status` says healthy while a hung store stops every shard

The independent check of disks and memory found it on 3dcb6e1e.

**How it shows.** Promise: `healthy` is true when every shard serves, and only then. `status` names each problem. `TidemarkNoLeader` fires when the coordinator's "store fails".

Trigger: without etcd, the disk that holds the coordinator's store hangs. The shards are on other disks, as `data_dir` allows. No lease is renewed, so every read and write of every shard times out. For as long as that lasts, `status` says "healthy: 12 of 12 shards serve", `tidemark_healthy`, `tidemark_leader` and `tidemark_shard_serving` are 1, and the log has no warning.

**Cause.** A swap of the embedded store has no deadline (coordinator/src/store_access.rs), so the leader never steps down. Its status (coordinator/src/leader/status.rs, `status`) looks at workers, copies and witnesses, and not at how long its own write has been out.

**Fix.** The coordinator times each request to its store (`store_timing.rs`). After three seconds it logs a warning, and tells operators that the store is not working, so `tidemark_leader` is 0.
A store that is only slow had the same effect, so a worker now says when its grants keep coming too late, and `status` names that. With three witnesses, leases no longer wait for the store.

**Test.** `E142_status_says_healthy_while_a_hung_store_stops_every_shard.py` in `tests/bugs/cases`. The story `a_cluster_is_not_healthy_while_a_slow_store_makes_every_lease_late`.
