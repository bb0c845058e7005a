# D1b. A copy that stalled at times missed every snapshot, and filled its disk

**How it showed.** A disk that froze for 1.5 s in every 4 kept up with the log, and was never compacted. Once it was full, every refill failed too.

**Cause.** A copy that held a snapshot up for a second was left out of it, every time. And old files were deleted only after a refill had ended.

**Fix.** A copy that missed the last snapshot is waited for in the next, for ten seconds. If its disk is short of space, that next one starts at once.
A copy that needs a refill and has no room for it deletes its old files first, provided that enough others hold what is committed and no later report counted on it.

**Tests.** In `crates/log/tests/stories.rs`: `a_copy_that_stalls_in_every_snapshot_is_not_left_out_of_two_in_a_row` and
`a_stale_copy_is_emptied_for_its_refill_only_if_it_has_no_room_and_others_hold_the_shard`. A third,
`a_stale_copy_is_not_emptied_until_all_that_it_vouched_for_is_committed`, guards the last condition. Taking out the emptying, or any of its three conditions, fails one of them.

**Cost.** Such a copy can delay every other compaction of the sound ones by its pauses. Acks carry the disk's free space, and there is one new kind of job.

**An independent attempt to break it.** A review of the emptying of a stale copy, with a deposed owner, a misread and a drain, found no case that deletes what a
commit needs. But a copy whose disk was full might never become stale: see [D26](bug-D26-full-copy-stays-failed.md).
