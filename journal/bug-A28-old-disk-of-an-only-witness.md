# A28. With one copy, the old disk of an only witness is served

**Open.** It is what the fix of [A23](bug-A23-store-goes-back-with-its-only-witness.md) left, and was found beside [D39](bug-D39-claim-from-an-old-disk.md). 70b7443 does the same.

**How it shows.** The other nodes go away, so the machine with the store becomes its only witness, and confirms writes to its own shards. It then comes back with an old disk and store. Every node joins, the cluster says `ready`, and those writes are missing.
Promise P55 says that such a shard stays out of service.

**Cause.** No other machine saw those writes, so nothing shows that the disk is old.

**What would fix it.** With one copy and no etcd, never let the store's machine be the only witness while the cluster has other nodes. A second machine would then have seen every commit.
The cost is that a cluster of two nodes commits nothing while its second is down. It has not been tried.

**Test.** `with_one_copy_the_old_disk_of_an_only_witness_is_not_served` in `crates/cli/tests/wrong_disks.rs` is expected to fail.
