# D13b. With one copy, a drain waited for ever on another node's full disk

**How it showed.** Some shards were "about to move to node 2", whose disk was full, for as long as one waited. Node 0 had room for them all.

**Cause.** With one copy the leader judged no copy at all, because an owner's only copy cannot be replaced. That also spared the target of a move.

**Fix.** Every copy but the owner's is judged. After 16 leases a target that keeps failing is condemned, its node is shunned, and the shard
moves elsewhere. Meanwhile `status` gives the target's error.

**Test.** The simulator's `with_one_copy_a_drain_passes_over_a_node_whose_disk_is_full`.

**Cost.** None. The drain takes about 10 s longer than one that meets no full disk.

**An independent attempt to break it.** A review asked whether a condemned target can be dropped while it alone holds a commit. It cannot, since it retires only
once the others hold all that it vouched for. The script holds.
