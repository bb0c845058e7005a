# D825. A bad disk under other shards keeps `restore --shards` from opening the cluster

**Fixed.** An independent tester of the operator's tools found it.

**How it showed.** One shard was lost, and another node's disk was full or failing. The restore closed the cluster, waited for 60 s and left it closed. `accept lost-shards` waited as long, and failed.

**Cause.** Both gathered scripts and functions from every serving shard. `SCRIPT` and `FUNCTION` count as writes, so they wait on a shard whose disks take none.

**Fix.** Such shards are left out, as dead ones are. A restore is refused before it closes anything if one of its own shards takes no writes, or if none of the others that serve does. A disk that fails later leaves [D821](bug-D821-a-restore-that-does-not-fit.md)'s way out.

**Cost.** A script that only a read-only shard has is not given to the restored ones. `accept lost-shards` shares it once that disk is mended. **Test.** The case `D825_a_full_disk_under_other_shards_keeps_a_restore_from_opening_the_cluster.py`, and its `--broken`.
