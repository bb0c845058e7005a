# D21. A copy of a cluster is not repaired from its witnesses

**How it showed.** In an attempt to break [A2](bug-A2-one-lost-disk.md)'s fix. A cluster had been moved by copying it to new addresses. When node 0 then lost its
disk, the coordinator waited for ever for witnesses that were running. So did a copy whose store was missing or damaged. When node 0's disk went back to how it
was copied, the coordinator refused the witnesses' record as a clone's.

**Cause.** With no store to judge them by, copied disks were not listened to, and a worker calls its disk a copy for as long as it runs. And any difference
in `copied_by` was refused, whichever side was out of date.

**Fix.** A copied disk's record counts if the coordinator's own disk is a copy too, or if that record has both nodes where they now are. A store that shows the
cluster elsewhere gives way to a newer record that shows it here. A clone's disk in the original is still refused, since its record shows the clone's addresses.

**Tests.** `a_clone_outlives_the_disk_with_its_store_whether_that_comes_back_empty_or_as_it_was_copied` and
`a_clone_that_lacks_its_store_takes_the_record_from_its_disks` (`wrong_disks.rs`).

**Cost.** None.

**An independent attempt to break it** was by reading, and found nothing. A clone's record still cannot replace the store of an original that is at its own addresses.
