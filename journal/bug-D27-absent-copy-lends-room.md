# D27. A copy that was down or empty counted as having room

**How it showed.** By reading the fix of D2, and then in a test. A shard took writes as long as enough of its copies' disks were short of their reserve. A node that
was down counted, and so did the empty target of a drain. So the disk that really took the writes was filled to its end, and then took no deletions.

**Cause.** The rule looked at every copy in the placement, by its last word, and one that had never spoken had room without limit.

**Fix.** Only copies that hold what is committed count. If too few do, as for a moment after a rollback, they all count as before.

**Test.** `a_copy_that_holds_nothing_lends_no_room_to_the_disk_that_takes_the_writes` in `crates/server/src/worker/tests/logs.rs`.

**Cost.** A shard that is drained from a disk at its reserve takes no new data until its new copy is filled.

**An independent attempt to break it** was by reading, and found nothing. The rule never counts fewer copies than a write needs, and it decides only whether a write waits.
