# B382. A running coordinator commits what an old disk lacks

**Fixed.** It was the rest of [D265](bug-D265-saved-reports-outrun-an-old-disk.md). [A reader](890-the-failover-read-by-someone-else.md) found it, and it was then staged.

- **Promise:** P1, for a wait that is answered only after the disk has gone back.
- **Trigger:** one copy. A node stops while etcd is down, and returns on a snapshot. Another node's coordinator has kept running.
- **Cause:** that coordinator has the node's last reports in memory, and takes them as soon as it leads. No disk vouches for them.

**The rule.** D265's fix went by where a report had been kept. What matters is that it has waited, since a disk can be swapped meanwhile. So with one copy, the finder now *doubts* a shard's uncommitted blocks,
and no cut takes them, if their owner is silent as a leader begins or ends a stall, or if it has been replaced. `leader/vouching.rs` says what ends the doubt. Saved reports ask the same question of a join.

| Scene | Before | Now |
| --- | --- | --- |
| A standby kept the last reports, and the node returns at once or after 4 s on a snapshot | Called committed | Rolled back, and told |
| The node dies while the leader waits for its store, and returns on a snapshot | Called committed. Found by this rule | Rolled back, and told |
| The node stops with no leader, and returns on its own disk after 0, 4 or 15 s | Nothing lost | Nothing lost |

Treating the reports in memory as saved ones would have made each such stop a rollback, and would have missed the second scene.

**What it costs.** With one copy, if a node has stopped with no leader and stays away, whatever depends on it commits up to ten seconds later. A node that is killed during a stall loses the blocks that it had reported in it.

**What is left.** A cut that was found before the disk went back is still announced afterwards, and so is the work of a node that is over ten seconds late. That node must then bring the disk that it stopped on, as after any commit.

**Tests.** `B382_a_running_coordinator_commits_what_an_old_disk_lacks.py` in `tests/bugs/cases`, and those three scenes in the simulator's `saved_reports.rs`, with the doubt taken out of the first two.

**Tests changed.** The case took any problem with the words `is committed` for a short log, and so also a passing `only 0 copies hold all that is committed`. It now matches the log's own errors, and also requires that the token is told of its loss. 35db004a still fails it. D265's case had the same loose match.
