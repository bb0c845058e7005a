# D82. A disk that was left out of a snapshot is never refilled

**Fixed.** An independent check of [journal 202](202-waiting-instead-of-guessing.md) found it on real processes. 496776a has it too.

**How it shows.** A snapshot is taken while node 2 is down. All three nodes then run and restart a few times. Nodes 0 and 1 go back to the snapshot, as when an upgrade is backed out on only those two, and node 2 later joins on its own disk.
Its copies refuse their owners, with `the owner of epoch 8 has been replaced by that of epoch 13`, and the cluster was not `healthy` 25 s later. With two copies every shard serves from the other two nodes. With one, node 2's stay out of service.
Every answer was right, but `status` gives no remedy.

**Cause.** The history that was given up had reached higher epochs, and a copy's files fence off any lower one. The disk is recorded as the node's, and its logs are kept.

**Fix.** The copy says which epoch fences it, and the leader gives the shard to its owner again under a later one (`leader/placement/mod.rs`). That is an ordinary move, with no rollback.
The log is a hash chain, so the copy is then treated as any other that has diverged. Lowering the fence or deleting the copy was only argued: either would be unsafe on a deposed leader's word, and skipping epochs never is.

If that node's record has a higher term, the coordinator also claims again until it is past that. A claim that is slow asks that node, refuses it as another history, and starts again. Both were seen on real processes, and ended `healthy`.

**Test.** `a_disk_that_was_left_out_of_a_snapshot_is_refilled_once_an_operator_gives_its_commits_up`. As an expected failure it stopped at the first sight of either message, which may now show for a moment.
It requires health, the right counters, and a commit that needs the refilled copies.

This fix caused A84. Since [341](341-two-histories.md), such a disk is refilled only on an operator's word.
