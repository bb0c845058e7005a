# D265. Saved reports commit what an old disk lacks

**Open.** [An independent check](782-stops-and-old-disks-checked.md) found it. It came with [the fix of E54](741-a-stop-that-no-leader-sees.md).

- **Promise:** P1, for a wait that is answered only after the disk has gone back.
- **Trigger:** one copy. The cluster is stopped while etcd is down. One node returns on a snapshot that has every commit, but not the last answered writes.
- **How it shows:** the token is told that those writes are committed. The node's shards stay out of service, since their logs end short of the cut. Before that fix, the writes were rolled back and the cluster served.
- **Cause:** another node has saved this node's reports. The leader checks their process, epoch and world-line, but not that the disk which returned still has their blocks.

The shards give no wrong data, and `status` names each short log. With one copy, such a disk would cost the same had a leader been at work during the stop. That is why it is filed as an outage.

**Why it is open.** It was found too late to build and test a change to recovery. An untried fix: with one copy, ignore another node's copy of the reports if their own node has joined without them.

**Test.** `D265_saved_reports_outrun_an_old_disk.py` in `tests/bugs/cases`.
