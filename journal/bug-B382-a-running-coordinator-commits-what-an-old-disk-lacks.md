# B382. A running coordinator commits what an old disk lacks

**Open.** It is the rest of [D265](bug-D265-saved-reports-outrun-an-old-disk.md). [A reader](890-the-failover-read-by-someone-else.md) found it, and it was then staged.

- **Promise:** P1, for a wait that is answered only after the disk has gone back.
- **Trigger:** one copy. A node stops while etcd is down, and returns on a snapshot. Another node's coordinator has kept running.
- **Cause:** that coordinator has the node's last reports in memory, and takes them as soon as it leads. No disk vouches for them.

**Why it is open.** Treating them as saved reports would turn a clean stop during a change of leader into a rollback, unless the leader still takes them once the node's disk has vouched. That was too much to build and test in the time left.

**Test.** `B382_a_running_coordinator_commits_what_an_old_disk_lacks.py` in `tests/bugs/cases`. Its control holds.
