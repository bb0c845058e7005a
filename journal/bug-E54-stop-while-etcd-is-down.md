# E54. A clean stop while etcd is down loses answered writes

**Open only if the whole cluster was stopped so, and then serves again without one of its nodes.** A tester of the fixes for clean stops found it, on real processes. 253b789 does the same.

**How it showed.** etcd's members were stopped, and the nodes were stopped up to 4 s later. The next start rolled back, and 4 to 236 answered writes were lost in each of 13 runs. That breaks P52.
Sessions were told, and nothing that was committed was lost. Machines that run both did this at every shutdown, until `deploy/tidemark.service` was ordered after `etcd.service`.

A sibling was suspected from reading, and then shown. A stopping leader hands over to a standby that has answered it. If every coordinator then keeps dying, the workers that stop next have no leader either.

**Cause.** Nothing commits without a leader and its store. A stopping worker waited for 4 s, and then left with the only knowledge of what it had run.

## The fix

The stop waits no longer than it did. What was answered is committed later instead.

1. A worker that gives up waiting writes its uncommitted versions to the file `tail.N` (`worker/tail/file.rs`). Its next process [adopts](100-a-worker-that-dies.md) them, as it would after a crash, and then deletes the file.
   That works with either mode of `on_crash`. The file names its world-line and its point in history. A worker whose first view is of another takes its offer back, before the leader can act on it.
2. If it has no lease, it also sends its last reports to every coordinator, each second. One that comes to lead before the worker is back commits them, and releases the shards itself (`leader/stops.rs`).
   So one node may be stopped while etcd is down, and stay away.

A snapshot of the disks has those files too, and so may start with no rollback. The fixes of [A31](bug-A31-snapshot-while-no-shard-serves.md) and [A35](bug-A35-snapshot-while-some-shards-serve.md) counted on that rollback.
So an adopter no longer shows that the record is no copy, and a shard that enters service while no other is with its first owner begins an era.

These are the answered writes that were lost, on real processes with three members of etcd. Each is one run, of three nodes under load on the fast port.

| What was stopped | Copies | acc411f | Now |
| --- | --- | --- | --- |
| Every node, 0.5 s after etcd was killed | 1 | 1,932 | 0 |
| The same | 2 | 140 | 0 |
| The same, and again before etcd was back, with `on_crash = "rollback"` | 2 | 181 | 0 |
| One node, which started 5 s after a leader was back | 1 | 2,740 | 0 |
| The same | 2 | 405 | 0 |
| The leader, and then every node while the coordinators were killed over and over | 2 | 155 | 0 |

Each run of acc411f had a rollback, and none has now. The stops took 4.1 to 4.8 s, much as before.

**Tests.** In `sim/tests/stops.rs`, `a_stop_just_after_the_shared_store_has_gone_costs_no_rollback` and the eight after it. Five of those plant the old behaviour, and require that to fail.
`worker/tests/tails.rs` has a damaged file, and one of another history. No test starts a snapshot that has these files and checks a token of the original.

**What failed.** At first the last reports were sent only as the worker gave up. In 2 of 160 random stops in the simulator they were lost with a relay that was stopping too.

**Tests that changed.** The first of those could never have passed, since it looked at the world-line after the run's final loss of power. It now looks before that.
The older stories of stops now also fail if any worker had to save its tail, since the fix would otherwise hide the bugs that they guard against.

**Cost.**

- A new message, so the protocol is 8. A new file, which earlier releases ignore.
- A worker that gives up writes and syncs what it has uncommitted before it exits. A disk that is full or stalled takes no such file, and the stop then costs a rollback unless the last reports reach a leader.
- After the death of a cluster's only worker, no shard serves again until all of them have been committed. That was not timed.

## What is left

If every coordinator was stopped too, a node's tail is known only to its own disk. A leader that starts without that node cannot tell it from one that has died, and rolls back after a lease.
Three witnesses wait for each other after a stop, so this takes four nodes or more, or a node that was not a witness. With five nodes and one that was 10 s late, 4,323 answered writes were lost.

To wait for that node would keep every shard out if it never came back. Nodes could save each other's last reports, but none would have those of the last to stop.
With two copies, stopping workers could instead stay until a coordinator [does without etcd](bug-D33-old-member-breaks-etcd.md), which takes 10 s or more. Neither has been built.

`nor_does_that_of_a_cluster_which_starts_again_without_one_node` in `sim/tests/stops.rs` is expected to fail.
