# 741. A stop that no leader sees

**Problem.** If no coordinator could lead, a clean stop of every node lost the last answered writes ([E54](bug-E54-stop-while-etcd-is-down.md)). Their blocks were on the disks. Only the reports that would have committed them were gone.

Reports in a file had been tried, and undone. A snapshot of the disks has the file too. Its original goes on, and uses the next version numbers of the same world-line. If the copy commits those numbers, it tells a later token that a write which it lacks is committed.

| Option | Verdict, by argument |
| --- | --- |
| Commit the saved reports, go on in the same world-line, and let eras tell the histories apart | Every later answer of the original would need an era that the snapshot lacks. That takes an era at each admission and each release, and a gateway with an old view still names an old one |
| Wait for a leader, however long | A machine that is shutting down would hang |
| End the world-line, with each stopped shard closed up to the highest version | [Entry 246](246-a-stop-without-etcd.md) refused it: the original may have used those numbers |
| **End the world-line. The empty numbers meet dependencies, and are then left out of the cut** | Chosen. It needs no era, and no change to the record |

## Why it is safe

A report says that some versions of one process are on enough disks. That stays true while the process is on record, in that epoch and world-line, since only a new epoch or world-line discards blocks. The leader checks all three.

- **No gap.** The finder is unchanged. A shard is closed only if its owner was stopping and had persisted its last operation. Lowering the cut afterwards drops only numbers with no operation, on which nothing really depends.
- **The commit point never goes back.** The lowering comes before the cut is written, and stops at what the shard had reported otherwise.
- **A told loss stays lost.** A loss is told only after its world-line has ended, and reports of an ended world-line are ignored.
- **Snapshots.** Let L be the last operation that the copy keeps of a shard. In the original, that process ran its later operations above L. A later owner began above a cut that had all of that process's operations, or in another world-line. So the copy's cut covers none of them.
- **Fencing.** It is an ordinary rollback, with the ordinary fence.

## Who has the reports

The first design had each worker save only its own. But nodes are started one after another, and a leader rolls back after one lease. It would have lacked the reports of the last node, and lost whatever depended on that.

Passing on only the stopping workers' reports is not enough either: the first node has gone before the last is told to stop. So a coordinator that gets last reports asks every worker for its own, brings them all to one version, and hands them to a worker of its node.
Those need not be final, since their numbers alone meet the dependencies. Whichever coordinator leads next has them all on its own node.

If no coordinator was running, nobody can collect them. A new leader that has some, and lacks those of a node that has not joined, then waits up to ten seconds.

With two copies, that still lost writes, in the simulator and on real processes. A copy stops counting once its link closes, so the last node to stop no longer called its versions persisted. A worker with no leader now remembers what it could have reported, which is the same as a report that arrives late.

A stopping worker now also stays for three seconds past its lease. With a lease of over four, other workers could still answer after it had gone, with too few copies left to persist that.

## Cost, and what is left

- The start counts as a rollback, in `rollbacks_total` and its alert, though no session is told of one. The leader's line gives the cause.
- Three new messages, and a small file `reports.N` beside the shards, which the next ordinary stop removes.
- If no coordinator saw the stop, a node that is over ten seconds later than the leader is a lost machine, and takes its uncommitted writes with it.
- A disk that is full or frozen cannot save the file. A worker that was killed and whose successor was never admitted saves nothing of its tail.

**Tests that changed.** `a_stop_of_a_cluster_that_needs_its_store_costs_no_rollback_while_that_is_away` was expected to fail, and asked for the same world-line. Its replacement, `…_loses_nothing_while_that_is_away`, asks that the checker finds no operation lost, which is what P52 promises. That is weaker about the world-line, on purpose.
`a_start_from_disks_commits_no_version_of…` is now `…_no_later_version_of…`, with the same body. The planted bug `wait out a long lease` now also leaves out the wait past the lease, as the release that had it did.
