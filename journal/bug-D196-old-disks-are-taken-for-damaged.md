# D196. Old disks beside newer ones are taken for damaged, and the newest are then refused

An independent check of D182's fix found it on ba6d2ce1. That fix caused it.

- **Promise:** recovery.md: "If the nodes were started from a snapshot or old disks, give up nothing. Put their newest disks back, and follow `status`."
- **Trigger:** five nodes with two copies lose power while a commit is only in the store. Three are started by mistake from a snapshot, taken at any time since their last start. No client writes. Two nodes of three do it too, if the third's copies lagged.
- **How it shows:** `status` says to put the newest disks back. Once they are back, it says that each `has an old disk`, and nothing serves. They have the only copies of two shards' confirmed writes.
  Moving the store aside does not help. A rewind does, and kept the data, but it ends every session.
- **Cause:** `Damage::review` (crates/coordinator/src/leader/damage.rs:41-48) compares each copy with another node's record, so the old copies count as damaged. `end_trials` (leader/disks.rs:229) then ends their disks' trial, and their start is counted though nothing was written.
- **Proposed fix:** call a copy damaged only if its own disk's `reached` is at least `highest`, as for [A156](bug-A156-snapshots-of-different-ages-confirm-writes.md).
- **Repeated:** 5 of 5 runs with five nodes, and 1 of 1 with three. It holds before D182's fix (4 of 4), and if the cluster was idle at the power cut (2 of 2).

**Fix.** D182's fix was [taken out](635-damaged-or-old.md). The proposed mending was not tried, since there was no time to check it.

**Test.** `D196_old_disks_are_taken_for_damaged_and_the_newest_refused.py` in `tests/bugs/cases`.

**Cost.** D182 is open again.
