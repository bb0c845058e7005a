# E7. During a restore, `status` hides a full disk

**How it showed.** The work that is [set aside](109-work-that-is-set-aside.md) found it by hand. A restore stopped on a full disk, and `status` said only to run it again, which would stop in the same way.

**The cause.** A shard's problem was the first that applied, and an unfinished restore came before anything about its disks.

**The fix.** `status` gives both. It costs nothing.

**The test** is `a_cluster_that_a_restore_has_closed_still_names_a_full_disk`, in `crates/cli/tests/backup.rs`. It failed before the fix.

**An independent attempt to break it.** A review found nothing.
