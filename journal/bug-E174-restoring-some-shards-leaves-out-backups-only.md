# E174. restore --shards leaves out the backup's functions and scripts when no other shard has them

The independent check of the fixes to restores found it.

- Promise: P77, P178. Sibling of A106. Class E since the backup still holds them.
- Trigger: every shard is lost and given up, and then only some are restored, as one must if the backup was taken --without any. Exit 0, the keys are back, FCALL and EVALSHA fail on every shard.
- Cause: crates/node/src/backup/shards.rs:119 uses the backup's code only if all shards were chosen.
- Same cause, seen once: with all four shards lost, restore --shards 0-1 waits 60 s in give_others_code for a lost shard, fails with "Run it again", and leaves the cluster closed. --shards 0-3 gets out.
- Repeated 4 of 4 on c5ff1759; the control holds. The last release has it too.

**Fix.** If no serving shard has a script or has ever had a function, all of them get the backup's. Neither command waits any more for a shard that is known to be lost.

**Test.** `E174_restoring_some_shards_leaves_out_the_backups_only_functions.py` in `tests/bugs/cases`.

**Cost.** In a cluster that never had a function, `restore --shards` after `SCRIPT FLUSH` brings the backup's scripts back.
