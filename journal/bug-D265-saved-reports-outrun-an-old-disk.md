# D265. Saved reports commit what an old disk lacks

**Fixed.** [An independent check](782-stops-and-old-disks-checked.md) found it. It came with [the fix of E54](741-a-stop-that-no-leader-sees.md).

- **Promise:** P1, for a wait that is answered only after the disk has gone back.
- **Trigger:** one copy. The cluster is stopped while etcd is down. One node returns on a snapshot that has every commit, but not the last answered writes.
- **How it shows:** the token is told that those writes are committed. The node's shards stay out of service, since their logs end short of the cut. Before that fix, the writes were rolled back and the cluster served.
- **Cause:** another node has saved this node's reports. The leader checks their process, epoch and world-line, but not that the disk which returned still has their blocks.

It was filed as an outage, but a token was told something untrue, so it was fixed before any speed work.

**Fix.** A worker saves its last reports only after their blocks are synced, and no longer accepts them back from a coordinator. So a disk that has the reports has the blocks, and the join says so.
With one copy, the leader waits up to the usual ten seconds for the node whose operations it would commit. If that joins without them, they are rolled back and their sessions are told.
Reports of empty numbers still count, since other shards' dependencies need them and they confirm no write.

The first idea, to ignore the copy only if the node *had* joined, passed the case by its lease of four seconds. At the default lease the leader would have decided first.

The wait at first ended at the join. Seed 61 of the random stops then lost 22 operations: until the new process's first report its shards do not count as failed, so the rollback left them out. The wait now lasts until that report.

**What it costs.** With one copy, such a start waits for the last node, for up to ten seconds. A node that is later still has its reports committed, as after any commit, and must then bring the disk that it stopped on.

**Tests.** `D265_saved_reports_outrun_an_old_disk.py` in `tests/bugs/cases`, and `the_only_copy_may_come_back_late_on_a_disk_from_before_the_stop` in the simulator, with each half of the fix taken out.
