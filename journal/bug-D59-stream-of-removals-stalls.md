# D59. Removing members from every shard of an outgrown disk stalls, until keys are deleted

**Open.**

**Found by** the author of the fix for [D55](bug-D55-short-command-logs-much.md), on real processes, with an independent check's script.

**How it shows.** Four sets filled a disk of 64 MiB. `SREM` then took 100 KB at a time from each. After about a third of the data, it got `TRYAGAIN`, and so did every write that adds data. `SPOP` and `ZPOPMIN` did the same.
`FLUSHALL` worked, and writes then resumed. On acc411f all three filled the disk to its last megabyte, so that `FLUSHALL` was refused too, and the two pops caused a rollback.

**Cause.** Such a removal logs about as much as it takes out of the next snapshot. Once no snapshot fits, removals from several shards only widen the gap.
Why no snapshot ends while one still seems to fit is not known. The disk had about 2 MiB less than its reserve when it was first called full, and spooled blocks are written twice.

**What was tried.** Refusing every removal that leaves no room for a snapshot refused them from the start. Making every shard due at 64 KB of gain, which is kept, did not end the stall.
Nor did taking what removals had logged off the bound on the snapshot, and holding removals back while one fitted. That was taken out again.
The test also still fails with the throttle of [D70](bug-D70-expiry-fills-the-disk.md).

**What is left.** The scene above was played again on 0.3.0, and no longer stalls: `SREM`, `SPOP` and `ZPOPMIN` each removed three quarters of the data, and writes resumed. Which earlier fix ended it is not known.
So the bug needs a disk on which no snapshot fits when the removals begin, as after another program has taken the reserve. These ways out were argued, and not built.

| Option | Verdict |
| --- | --- |
| Let the snapshot use the disk's last megabyte | It would pass the test, and only moves the threshold |
| Log a range of a sorted set, or a digest of each member | It gains nothing for short members, and a pop's receipt logs the members anyway |
| Delete the old files before the snapshot is whole | With one copy, a power cut would lose the shard |
| Compact a shard in parts, and free each part's old records | It would work. But files are ordered by time and not by key, so it needs another format |

**Tests.** `D59_removals_from_every_shard_of_an_outgrown_disk_stall.py` in `tests/bugs/cases` holds. `popping_most_members_frees_a_disk_on_which_a_snapshot_just_fails_to_fit` in `crates/worker/src/tests/logs.rs` is expected to fail. It starts where no snapshot fits.

**What to do.** Delete whole keys, or give the disk more room.

The first scene, in `D59_removals_from_every_shard_of_an_outgrown_disk_stall.py`, had seemed to hold. On a busy machine its `ZPOPMIN` then stalled half way, so it is marked too.

Blocking pops can stall in the same way. Beside mass expiry, such a stream has also filled an outgrown disk, which cost a rollback.
