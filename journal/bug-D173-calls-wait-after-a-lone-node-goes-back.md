# D173. A native call with no timeout waits for ever after a lone node's disk and store both go back

The simulator found it, with `--on-crash rollback`: seed 4289 on 7100b278, and seed 3132 just before 6e2106ed. It was not shown on real processes.

**How it showed.** A cluster of one node ran for a while on an old disk. It served nothing, but announced a rollback, which native clients followed. Then its store was put back, and its own disk returned.
Those clients refused the cluster as one that had gone back, and calls with no timeout never ended. By reading, the real library's search ends them after two seconds, and the application must connect again. No committed write was lost.

**Cause.** Clients were shown a history that only a disk in doubt and the store had.

**Fix.** A lone node's workers feed no client until the leader asks to stamp the disk, which it does once it trusts it, or until one of their shards serves.
To hold back only the rollback is not enough, since the claim's new era makes clients refuse too. Nor can the leader announce nothing, since it judges a disk by what loads from it.

**Cost.** While a lone node's disk is in doubt, a native client cannot connect, as when no coordinator leads. After a crash in the middle of a commit, or on a copied directory, that lasts until the shards have loaded. None of them serves before then.

**Tests.** `sessions_settle_after_a_lone_nodes_disk_and_store_have_both_been_changed_back`.
The random faults again put a lone node's store back while it has the wrong disk. They now also empty it beside an empty disk, and that node founds no cluster unasked, like `tidemark node`.
They do not empty it beside an old disk, which is a snapshot of the whole cluster.
