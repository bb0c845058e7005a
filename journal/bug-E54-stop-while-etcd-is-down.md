# E54. A clean stop while etcd is down loses answered writes

**Fixed** in three steps, of which the last is [entry 741](741-a-stop-that-no-leader-sees.md). An independent check of the fixes for clean stops found it, on real processes. 253b789 does the same.

**How it showed.** etcd's members were stopped, and the nodes were stopped up to 4 s later. The next start rolled back, and 4 to 236 answered writes were lost in each of 13 runs. That breaks P52.
Sessions were told, and nothing that was committed was lost. Machines that run both did this at every shutdown, until `deploy/tidemark.service` was ordered after `etcd.service`.

A sibling was suspected from reading, and then shown. A stopping leader hands over to a standby that has answered it. If every coordinator then keeps dying, the workers that stop next have no leader either.

**Cause.** Nothing commits without a leader and its store. A stopping worker waited for 4 s, and then left with the only knowledge of what it had run.

## Last reports

A stopping worker whose lease has ended, or has not been renewed for 2 s, sends its last reports to every coordinator, each second. One that comes to lead commits them, and releases the shards itself (`leader/stops.rs`).
So one node may be stopped while etcd is down, if one of the others then leads. Coordinators keep those reports only in memory, so a snapshot of the disks has none.

With three nodes under load on the fast port, acc411f lost 2,740 answered writes that way with one copy, and 405 with two.
Now none was lost in four runs, with leases of 3, 6 and 10 s, one copy or two, and the node back before etcd or after it.

**Tests.** In `sim/tests/stops.rs`, `nor_does_that_of_a_node_which_is_still_away_when_the_store_is_back` and the two after it. The first two plant the old behaviour, and require that to fail.

**Tests that changed.** The first test of this bug could never have passed, since it looked at the world-line after the run's final loss of power. It now looks before that.
The older stories in `stops.rs`, and those of stops in `dying_workers.rs`, now also fail if a worker gives up waiting. Its last reports might otherwise hide the bugs that they guard against.

**Cost.** A new message, so the protocol is 8.

**What failed.** At first the last reports were sent only as the worker gave up. In 2 of 160 random stops in the simulator they were lost with a relay that was stopping too.

## A fix that was undone

In 3a2bf89 a worker that gave up also wrote its uncommitted versions to a file, and its next process [adopted](100-a-worker-that-dies.md) them. A stop of the whole cluster then cost no rollback, if every node came back.

That reopened [A31](bug-A31-snapshot-while-no-shard-serves.md) and [A35](bug-A35-snapshot-while-some-shards-serve.md), since a snapshot of the disks has those files too. An independent check of the fix showed it on real processes:

1. In an idle cluster etcd hung, one node was stopped and saved its file, and every disk was snapshotted.
2. The node came back under the same leader, with no new era and no progress. A token debited a key on its shard.
3. The snapshot was started. The adopter was asked to flush for the rollback, which closed its shard through the version of the lost debit.

The token was told that its debit was committed in 15 of at most 40 starts of five nodes. A rollback at a stop is far less bad, so the file is gone. No release wrote one.
`a_start_from_disks_commits_no_later_version_of_a_worker_that_gave_up_waiting` in `sim/tests/stops.rs` guards against its return, and fails with the file. In the independent check's case, the token now got `ROLLBACK` in 30 starts of 30, or `BADTOKEN` if the original had moved on.
In the first rerun of that case, the original was not healthy 40 s after the node's return, on a heavily loaded machine. Its logs were not kept, and over 70 more runs did not repeat it. The cause is unknown.

Two smaller repairs were considered. By reading, neither is enough.

- To hold an adopted shard's cut at its tail's end does nothing for a copy in which every shard has a file. That copy has no rollback, and uses the same versions again.
- An era for the shard's return to service does not reach a gateway whose view is older than that return, since a request names only the process.

A later attempt could remove the file durably before offering it, and begin an era at an adopter's admission, at a release by last reports, and when a process puts its first shard into service. That has not been built or checked.

## An independent attempt

The same check found two more things, and both are fixed.

- The last reports waited for the lease to end, and a lease of 6 s or more outlasted the stop. There was a rollback in four runs of four.
- Two stories in `dying_workers.rs` passed even when the leader, or a standby, did not keep workers for one that was being freed. Both now fail with the first of those faults, and one with the second.

The independent check judged the tests that the fix had changed to be as strict as before, or stricter. A second check ran 183 rounds of stops and returns on the result, and found [D67](bug-D67-last-reports-keep-a-successor-out.md).

## A successor that never leads

A stopping leader that leaves shards in service now stays as a standby, for up to 4 s, until it hears that another leads. If none does, it claims again and releases every shard.
That fixes the sibling above, and `a_stop_beside_a_successor_that_keeps_dying_costs_no_rollback` now passes. A leader's stop takes longer by its successor's claim.

## No leader at all

A stop then came to wait for a coordinator to [do without etcd](246-a-stop-without-etcd.md). None can under `up`, or with one copy and fewer than three witnesses. Nor can one if the leader itself has died, and the rest keep dying.

There the workers now save their reports, and the next leader commits them in the cut that ends the world-line. [Entry 741](741-a-stop-that-no-leader-sees.md) says why that misleads no token after a snapshot, and what it leaves.

**Tests.** `sim/tests/saved_reports.rs`, and the case `E54`, which plays each of those shapes on real processes.
