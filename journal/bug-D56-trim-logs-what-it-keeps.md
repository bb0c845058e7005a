# D56. `LTRIM` logged all that it kept, even on a full disk

**Found by** an independent check of the promises, on real processes.

**How it showed.** Four lists had filled a disk, and three quarters of each were trimmed away, as `status` advises. That used the reserve up. No snapshot fitted, and writes never resumed.

**Cause.** A trim that removes most of a list builds it anew, which is less work, and logs every element that stays. With [D55](bug-D55-short-command-logs-much.md) alone, such a trim would be refused wherever those do not fit.

**Fix.** The store is told how much the disks have room for. If the elements that stay are more than that, the others are removed one by one, at about four bytes of log each.
It still rebuilds if that logs less, or if the removal would be too much work.

**Test.** `a_list_can_be_trimmed_on_a_disk_that_has_no_room_for_what_it_keeps` in `crates/server/src/worker/tests/logs.rs`. It fails with D55's fix alone.

**Cost.** On a short disk such a trim takes time for each element that it removes, so a transaction of several may be too much work. No format changes.

**An independent attempt to break it.** On a short disk, 80 rounds of `LTRIM` were checked against a model, with 22 rollbacks and 17 kills. There was no mismatch. The independent check also found [D65](bug-D65-long-trim-is-too-much-work.md).
