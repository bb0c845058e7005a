# 851. A late store is left at once

**Problem.** etcd takes one to two seconds to elect a leader, and every commit and claim waited for it. A cluster could already do without etcd, but only after ten seconds with no leader, or four seconds of slow requests.
Going back meant stepping down and claiming again. So each misjudgement cost seconds, which was [D179](bug-D179-an-etcd-that-is-slow-at-times-stops-commits.md), and three fixes had only tuned the judgement.

| Option | Verdict |
| --- | --- |
| Make the witnesses the only store | Not built. Only etcd shows that every disk has gone back to a snapshot, and `models/lagging_store.py` catches the loss if it is written only now and then |
| Shorten etcd's own timeouts | They are the operator's, and it would then hold needless elections |
| Always claim in memory, and write etcd afterwards | Argued. It is one path fewer, but each takeover would pass over what etcd knows for no gain |
| **Answer any late request from memory, and catch up under the same leader** | Chosen |

The coordinator keeps what the store holds, as of its last answer. A swap that fails, or is out for half a lease, is made in that copy instead. Once the store answers, the leader reads it, checks as before that it may replace what is there,
and writes its record. If that is quick, its next swap goes to the store again. A standby that suspects the leader does the same after an eighth of a lease, and reads the whole store every two seconds so that its copy names the present witnesses.
This replaced the path by which a leader left a slow store, and its stepping down to go back.

**What it gives up.** While the store is behind, it cannot show that every disk has gone back. That was so before, but only from the tenth second of an outage. It now holds from the first late write until the store answers.
To lose a commit, the whole cluster must end within that time, and most witnesses must then be started from snapshots. The contract's limit says so. A leader that is stopping waits up to a second for the store to catch up.
A quick claim gives up nothing: it needs most witnesses to have run since they accepted a record, where the slow one needs only one. `models/lagging_store.py` has both rules, and catches a claim that is content with one.

**A side effect that needed a fix.** A leader that alone could not reach etcd used to be replaced in half a second. It would now have led for ever without it. So it asks the standbys, by the survey that finds one which hears more nodes, and gives way after eight seconds.

**Leases** waited for a swap for a sixth of a lease, counted from the swap's start. They now wait a sixteenth, from their arrival.

**A bug that seed 1010882 found.** A leader that stepped down while a late request was out sent the store a second one, since it had judged before stepping down that it might ask. That seed is among CI's.

**Measured** in [850](850-a-leader-within-the-lease.md). In the simulator, with the store stalled for two seconds, the leader's zone is failed over within 300 ms, and not if the standby waits for the store.

**Tests changed.** Four stories passed, but their planted bugs no longer showed, since the cluster now gets out of those scenes sooner. Each keeps its demands, in a scene that still needs the mechanism.

| Test | Change |
| --- | --- |
| `leases_do_not_wait_for_a_store_that_hangs` | Its cluster may not do without the store |
| `the_last_coordinator_does_without_the_store_that_died_with_the_other_two` | That coordinator restarts, and so has heard no leader |
| `a_stop_just_after_the_shared_store_has_gone_costs_no_rollback` | It runs as it was, and again with the coordinators restarted, where the bug is planted |
| `the_witnesses_alone_carry_the_cluster_until_a_broken_store_works_again` | Its planted bug also stops the quick claim |
| `the_cut_takes_each_shard_to_its_last_operation_and_no_further` | It drops the swaps that were on their way when the store was cut off. With other timing, one committed an empty number, which is no fault |
| The simulator's store | It counts as written again once a leader's record is put there, and not only a claim's |
