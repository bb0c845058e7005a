# A8. With one copy, commits were confirmed on a log that was known to be damaged

**How it showed.** The scrub found rot in a large shard. Writes were confirmed during its repair, and a `kill -9` then lost them.

**Cause.** Journal 76 let commits go on after 250 ms, since a crash would lose the shard either way. But the client had been told that its write was saved.

**Fix.** While no copy holds what is committed, the shard is read-only, and only versions that log nothing may commit. The job that let a damaged
copy go on taking blocks is gone. Writes that were answered just before the damage was found wait for the repair. So that they do not get the shard
evicted, which would undo them and start the repair again, a repair that gets further than any earlier attempt counts as progress. One that keeps failing does not.

**Tests.** `the_only_copy_commits_no_write_while_it_is_repaired` in `crates/log/tests/repairs.rs`, and the story
`a_long_repair_of_the_only_copy_commits_no_write_and_costs_no_rollback`. They replace two tests that demanded the bug.

**Cost.** The shard takes no writes for the length of its repair, which runs at up to 512 MiB a second. If it had answered writes that were not yet
synced, the versions of other shards that depend on them also wait that long, and under load that soon holds back every shard.

**An independent attempt to break it.** In 350 seeds a whole cluster was stopped during the repair of an only copy. No commit was lost. One seed counted a
rollback, and passed once [E12](bug-E12-witnesses-that-were-let-go.md) was fixed. The two tests that were replaced did demand the bug. The new story lets
requests time out, as they now must, and still allows no rollback and no lost answer.
