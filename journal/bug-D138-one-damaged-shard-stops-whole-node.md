# D138. One damaged shard stops a whole node that is no witness

The independent check of the leader and its witnesses found it on 3dcb6e1e.

**How it showed.** Ten machines with one copy, so that one is not among the nine witnesses. It was stopped cleanly, one shard's directory was lost, and it was started on its own disk.
None of its shards served, and `status` called the disk "empty or old". recovery.md promises that "the disk's sound shards go on serving".

**Cause.** `Disk::doubt_from` tells a damaged disk from an old one by the highest version that the disk saw committed. Only an accepted record raised that, and the other nodes [take turns](340-former-witnesses.md) to get one.

**Fix.** With one copy, each worker notes its own shards' last commit in the file `stamp`, unless a record already shows it. It does so every 100 ms at most, and once more before it stops.
A disk whose start has not been counted notes nothing, so an old one goes on looking old.
The leader could have sent each node the record, or a short order. Its work would then grow with the cluster, and the worker already has the cut.

**Cost.** Up to ten syncs of one sector a second, for each busy worker with one copy.

**What no note can show.** If a node crashes within about 100 ms of a commit, and that shard is then damaged, the disk is just like a snapshot from before the commit. It waits for `accept disk`, and `status` says so. A witness has the same gap, for the length of one commit.

**Tests.** The case in `tests/bugs/cases`, and `with_one_copy_a_damaged_disk_serves_its_sound_shards_though_its_node_is_no_witness`.
