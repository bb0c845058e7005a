# E49. A stopping leader counted on a successor that did not run

**Found by** an independent check of the fixes for A30 and A31, on real processes.

**How it showed.** One of two coordinators was being moved as the guide says, and the cluster was stopped halfway, the leader's node first. Each other node took 4 s to stop, and the next start was in a new world-line.
That happened in five runs of five. No write was lost, since the leader's flush had committed everything.

**Cause.** The leader took any node for a successor if its own config named it as a coordinator and its workers stayed. So it released no shard, and the workers that stopped next had no leader to release them to.
A standby that had died, and had not been started again yet, had the same effect.

**Fix.** A stopping leader asks the other coordinators who could follow it, and counts only on those that answer (`leader/resignation.rs`). With no answer in half a second it has every shard released, as the last leader does.

**Test.** `a_stopping_leader_does_not_count_on_a_successor_that_does_not_run` in `crates/verify/src/sim/tests/stops.rs`. It failed before the fix.
The story after it checks that no shard is released if a standby does run. The independent check's case stayed in world-line 1 in six forms, with one and two copies and at both steps of the move.

**Cost.** Two new messages, within protocol 7. A leader whose standbys are all absent takes half a second longer to stop. If the only answer is later than that, the shards are released and loaded again needlessly, with no rollback.

**What would not do.** The coordinators' introductions are remembered for ten seconds, so they would vouch for one that a restart has just removed. An open link to a standby may be a connection that is still being made, or lead to a paused process.

**An independent attempt.** A check made six stops in the middle of a move and 163 random ones, some with standbys killed or paused, and none cost a rollback. With etcd down all 27 did, which is [E54](bug-E54-stop-while-etcd-is-down.md).
