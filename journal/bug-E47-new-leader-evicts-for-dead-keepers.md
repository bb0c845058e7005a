# E47. A new leader evicts a shard whose keepers are being freed

**How it showed.** An independent check of the fix for [E36](bug-E36-very-slow-reaping.md) killed the workers of two nodes of three, starved their freeing for 16 s, and killed the leader meanwhile.
The next leader rolled back at once, because the sound node "could not persist its log". Up to 38 answered writes were lost, and their sessions were told. That breaks P50 and P51.
The independent check also got there with no change of leader, by starving the workers so much that their first progress came after the 4 s of `evict_stalled_ms`.

**Cause.** A supervisor reported each step of progress once, and only the leader of that moment noted it. But a stall is timed by the shard's owner, so it was already overdue at the new leader's first review. Before the first step there was nothing to report.

**Fix.** The supervisor's lifeline repeats `Freeing` for 12 leases after the last progress, and the leader goes by it for 3 more, so the limit is still 15.
In its first lease, a leader neither evicts nor abandons a shard that has a copy on another node, which gives it time to hear that.
A second of being freed counts as progress, once for each process. A death alone still does not, so successors that keep dying are not waited for.

**Test.** `nor_is_it_by_a_leader_that_takes_over_as_the_freeing_ends`, in `crates/verify/src/sim/tests/dying_workers.rs`, failed before the fix. The independent check's script had no rollback afterwards, with etcd and without.
For the second way, `a_second_of_waiting_to_be_freed_counts_as_progress_once` in `watchdog.rs` failed before the fix. On real processes, 8 s of that starvation cost a rollback before and none after, in one run each.
With 20 s of it, both runs still had rollbacks. Each worker had then gone for over 15 leases (9 s) with no progress, which is the limit that E36 sets.
The independent check also noticed that E36 had taken a case out of E24's story, 7 s of signs of life with no progress. It is back.

**Cost.** Just after a change of leader, such a shard is evicted up to a lease later. If another failure is rolled back within that lease, the shard costs a rollback of its own.

**Not chosen.** Having standbys remember the progress. A coordinator that has just restarted would have heard none.

**An independent attempt.** A check starved two dead workers beside a killed leader, with etcd and with relays, and had no rollback in three runs. Nor did 109 ordinary kills, pauses and restarts cost a needless one.
