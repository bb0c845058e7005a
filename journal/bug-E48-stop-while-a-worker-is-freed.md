# E48. A clean stop while a dead worker is being freed costs a rollback

**How it showed.** An independent check of the fix for [E36](bug-E36-very-slow-reaping.md) killed a worker, starved its freeing for 16 s, and then stopped its node, every node, or with one copy a sound node.
Each stop ended after 4 to 8 s and cost a rollback, with up to 95 answered writes lost. Sessions were told. That breaks P52. The supervisor also logged the dead worker as hung, which hid the signal that had killed it.

The author of this fix found a sibling in the simulator. If most witnesses are being freed and the leader dies, nobody can lead, and a stopping worker left after 4 s.

**Cause.** Only the leader's wait for a failed worker looked at the freeing. A stop waited for disks, but not for a successor that could not start yet.

**Fix.** Each part of a stop now waits until 15 leases after the freeing last made progress.

- The supervisor waits for a dead worker that is owed a last successor. A second signal still ends that.
- The leader tells stopping workers that are needed to stay, and stays itself if no other could follow it.
- Standbys tell them too, and a worker takes `StillNeeded` from any coordinator.

A worker that has been seen being freed is no longer taken for hung.

**Tests.** `workers_that_are_stopped_stay_for_a_dead_one_that_is_being_freed` and `so_does_one_whose_cluster_has_most_of_its_workers_being_freed`, in `crates/verify/src/sim/tests/dying_workers.rs`, each failed before its part of the fix.
The supervisor's limit has a test in `watchdog.rs`. The independent check's three scenes, and a stop of every node with one copy, had no rollback afterwards on real processes.
Three tests came later, and each fails with its part taken out. `the_last_leader_stays_for_as_long_as_a_dead_worker_is_being_freed` is in `crates/server/src/coordinator/leader/tests.rs`.
`a_stop_outlasts_its_patience_for_a_worker_that_is_being_freed_until_a_second_signal` and `a_worker_that_is_being_freed_is_not_taken_for_hung` are in `crates/server/src/node/supervisor.rs`. Their process is real, but the watchdog is only told that it is being freed.

**Cost.** A stop lasts for as long as the freeing does, and so may outlast a service manager's timeout. A stop that waits for a stalled disk gives up as much as 15 leases later if a worker has just been freed.

**Limit.** A stopping worker that can reach no coordinator at all still leaves after 4 s.

**An independent attempt.** A check made 29 stops around a killed worker, 28 with its freeing starved, on one to three nodes, with both numbers of copies, etcd, relays and a killed leader. None cost a rollback.
