# Checking from outside

**Problem.** The simulator and the fault runner share one checker, and their authors knew the code. A misreading of the
contract would be in all three. So someone who had read only the documents wrote [another](../outside), in Python.

**Options** (argued). Registers with a search for a linearization would have repeated [27](27-the-history-checker.md). Lists
that only grow need no search: the final list is the order, and each reply says how much of it was seen. That is exact and
short enough to audit. It cannot test the undo of an overwrite, so each transaction now also swaps its name into a string.

**Result, on one machine.** No history broke one of the six promises. [guarantees.md](266a-runs-of-the-checks.md) has the figures. Both bugs were
found on idle clusters, where the checks under load had not looked.

1. **An idle copy never noticed that its files were deleted.** Kill a node, let the supervisor restart it, delete its
   directory, wait for `healthy`, and go on to the next. After the third, committed data was on no disk, and killing the
   workers lost it. Under load the same steps passed, because a sync notices a deleted file. An owner now probes an idle
   copy every second, and the copy lists its directory. That costs one listing a second for each idle copy, and nothing for
   a busy one. Test: `an_idle_copy_whose_files_are_deleted_stops_counting_and_is_refilled`. Damage *inside* the files of a
   running copy is still not noticed.
2. **`ready` came before the workers had leases.** A rule that pauses the coordinator just after `ready` got `TRYAGAIN`. I
   first blamed the busy machine, but it happened 35 times in 40, and on any new cluster the first command took 71 to 92 ms.
   A worker's first beat is sent before it is admitted, so it earns nothing, and the next came 100 ms later. A worker now
   beats on admission. The first command takes 0.5 ms, and the rule's steps passed 40 times in 40.
   Test: `a_worker_asks_for_a_lease_as_soon_as_it_is_admitted`.

Three of my first rules were wrong, or asked for more than the contract gives. None was a fault test. One spoiled a key that
`bench` does not use. One retried `incr` as `INCR`, and got `BADTOKEN`: a retry must match byte for byte. One asked for fewer
workers than nodes, which `up` refuses. The last two are safe, and are now in the guides.

**One failure was the check's own.** In the first run on the final commit, the shape with a process for each shard was not
`healthy` 30 s after a power cut. Just before, a disk had been filled and the filler deleted. The deletion was not synced, so
the cut brought it back: the saved image held the 994 MB file and no free block. The fault had never ended, and the status
was right. That run's history was not checked. The deletion is now synced, and the whole check was repeated with the same
seed and limits. It did show that a node whose disk stays full leaves the cluster unhealthy, even with a fourth node to spare.

## On several machines

**Options** (argued). A runner that logs in to each machine would tie the check to one way of cutting power and networks. So
`machines.py` only records, and is told by two signals when faults begin and end. All its clients are on one machine, so that
real-time order needs only one clock, and the servers' clocks are free to be wrong.

Listing the promises again showed what had no check: clocks that disagree, service while a machine is away, drains and new nodes
without a rollback, a backup as a cut, a `WAIT` that returns early, a loss told twice, secrets, and a restart on a disk that is
still full. All now have one, and all held. One new rule was wrong: it paused the coordinator and wanted `/live` to stay 200 on
that same node, whose processes were then not all running. It now wants a failure there, and 200 on the other nodes.

**A third bug, on one machine.** The fault that kills a node and then deletes its directory, which had passed many times, lost
committed data in the shape with five nodes (commit 7c053c5). The deletion raced with the restart, on two nodes in turn. Each copy
of shard 9 had already been opened and found good, and was left with only its newest log file. Syncs to that file went on working,
and only an *idle* copy listed its directory, so the status was `healthy` each time. When the owner's disk went, no copy could be read.
The scrub is too slow to be a defence: it visits one shard of a worker every two seconds.

My first two attempts to repeat it passed, because they left the owner's files whole until it had restarted. A third deleted all but
the newest file, and passed on a build with spools though the bug was still there. The rule now deletes whichever files hold an old
value, and empties the owner last, while it is down. It failed seven times in seven, at fab54e7, 7c053c5 and 7436754:
`outside/run.py letter --faults a_busy_copy`.

It is fixed: every copy is now probed each second, busy or not, and the rule passes unchanged. The first fix had assumed that a
sync vouches for the whole copy, and it vouches for one file. [45](45-repairs.md) has the rest.

## Three fault tests that their authors had changed

Each was changed after it failed, so each was reviewed. The first versions of the two in `bench` were never committed; I
rebuilt them from their author's description, and ran each planted bug three times.

| Test | Change | Verdict |
| --- | --- | --- |
| `the_model_stays_exact_through_rollbacks…` | A rollback every 151 requests, not 1,013 | As strict. Both rates caught each of eight bugs every time: six kinds of undo left out, undo in the wrong order, and a half-done trade left so. But at 151 few operations ever commit, so 1,013 is back as a second test |
| `a_stall_is_charged_to_every_operation…` | Only reads, and a higher bound | As strict. The bound is a floor under the median, so higher is harder. With the whole mix a right generator shows 36 to 40 ms, not 100, since a trade's later steps fall due after the stall. Timing from the send fails it every time |
| `pause` in the Python and TypeScript tests | Waits until every thread has stopped | Stricter, by reading: the fault is now sure to be in place before the test goes on. The helper asserts nothing, and excuses nothing |

## Repeated after the last fixes

At commit 2b5cb38, by someone who had written neither Tidemark nor this check. Both halves ran once, with the same seeds and limits,
and found no violation: eight shapes and 24 rules on one machine, and six records on several. The shape with five nodes, which had lost
data, passed. [guarantees.md](266a-runs-of-the-checks.md) has the figures.

Two things were new. No shape was busy enough to shift a shard between workers, and only the shape with one node had a gateway
large enough to share connections, and then only on a machine with many cores. Two added shapes force both. A low `--balance-above`
alone might let the shards settle (argued), so `shifts.py` moves a hot spot every two seconds. Such a run fails unless `status` shows
shifts, some of them in a calm spell. Both shapes also passed on an earlier build, while they were being written.

| Test that its author changed | Verdict |
| --- | --- |
| `Dir::edit` in the log's tests puts the file's time back | Stricter. No assertion changed, and now only reading can find the damage, which is what those tests are about. A changed time has its own test, in `meddling.rs` |
| Expiry, `MULTI` and the memory limit in the simulator | No rule is looser for a key that does not expire, and every planted bug is still caught. The cost is in coverage. In half the seeds two keys in seven expire, and once such a key may have gone, its loss looks like an expiry. And the memory limit comes only in storms, where any fault excuses a rollback, so no seed shows that it costs none |
| `a_disk_that_stays_full_or_frozen…` | As strict. Fifteen of its sixteen cases demand all that the first version did. In the other the store is frozen with the disk, and it must still end with no rollback |
| `a_link_to_the_leader_that_stalls_one_way…` | Stricter. Commits are checked at the same times as at first, and the link must also be replaced |
| `an_event_loop_held_up_for_seconds…` | As strict in what it demands. The shape with two copies is back, but with a stalled disk in place of the first version's slow one. That version, run word for word at this commit, passes too |

## Repeated at 37a9cf6, where one rule failed

One more fix landed, so the half on one machine ran again, once, with the same seeds and limits. All eight shapes passed, and 23 of
the 24 rules. `health_is_the_clusters_and_life_is_the_nodes` starts three nodes, takes the coordinator's pid from the first `status`
that is `healthy`, pauses it, and waits for another node's `/health` to fail. It stayed 200 for all 15 s. The rule was not run again.

The cause is not known. The rule does not keep that `status`, and the logs say nothing after `ready`, as they also do when a
coordinator is paused. Either `/health` missed a paused coordinator, or `status` was `healthy` without listing one, so that nothing
was paused. The second is my guess, and was not tested: the first `status` starts with the nodes, and node 0 made its list of
processes 4 ms after the config was written and 32 ms before its coordinator led. A `status` that reads the lists and then waits for
the coordinator could miss it. That would be a bug too, since the contract says that every process is listed.

## Repeated at dabfc5d

`status --config` now asks for the lists of processes only after the coordinator has answered. The rule is stricter: it must find
exactly one coordinator before it pauses anything. Both halves then ran once, with the same seeds and limits, by someone who had not
written the change. On one machine, all eight shapes and all 24 rules passed. That fits the guess above but does not prove it, since
the rule had also passed before the change. If it fails again, it will now say which of the two causes it was.

On several machines, the six records had no violation and `bench` had no wrong answer, but **one step of the 77 failed**, so the run with every
fault was not the one planned. Five seconds after all four disks were held to 100 operations and 2 MiB a second, a worker of each cluster
on one machine was to be killed. The command timed out, and its log has neither the line that it writes on starting nor a kill. The
limit holds for the machine's whole disk, so it probably starved the command too; that was not tested. The step took 41 s and the
power cut after it 26 s, so the disks were slow for 72 s, not 16. Every other step ran. The run was not repeated.

The longer spell showed a cost. Slow disks alone, with nothing killed, rolled the cluster with one copy back seven times in 41 s, each
time because a worker "could not persist its log", as `evict_stalled_ms` says it will. Every loss was told, and was within the bound.

**The cause of the `/health` failure, confirmed.** `status --config` asked the supervisors for their lists while it waited for the
coordinator, so at start-up it could pair a healthy answer with a list from before the coordinator existed. Starting three nodes again and
again, with `status` racing them, gave one such answer in 773 before the fix and none in 2,078 after.

## Filling the gaps, and relays

The promises were listed again, by someone who had not read the code. Expiry, TLS, the scrub, a disk that stays full and an interrupted
`restore` had no rule, no shape had more than twelve workers, and relays were new. Nine rules and three shapes were added. The eight older
shapes keep their load, faults and seeds. Nothing new was found: each rule passed on its first run, and no history had a violation.

- **Expiry under load.** A key that may vanish at any time excuses its own loss. So a lock is taken with `SET NX GET PXAT`, in one
  transaction with a push. The list orders the attempts, and each must find the last holder or, past its deadline, nobody.
- **Rot** written through the file system changes the file's times, and the listing each second could find it with no scrub (argued). So the
  bits are flipped in the loop device's image. Repair is judged by the bytes coming back, and then by a restart.
- **Relays.** Killing a relay kills a worker, so a rollback is due, and the six promises cannot say whether healthy workers were given up on
  with it. The coordinator's log can. Blocking only a relay's port harms no worker, and there no rollback is allowed. The guide
  speaks of losing one relay; the check also takes them all at once, which held too.

The checker rejects six more doctored histories. Each new rule was also run against a sabotage, and failed:

| Rule | Sabotage |
| --- | --- |
| Deadlines through a rollback; the clock set back | `PERSIST` done again after the rollback; the expired key put back |
| The scrub, with three disks and with one | Every process paused as the rot begins; the repaired bytes spoiled again before the restart |
| A disk that stays full | No node to spare |
| Nothing overheard; the peer secret never sent; another authority | TLS off; a client sends the secret; the stranger is given the real certificate |
| An interrupted `restore` | It is left to finish; a key of the first is put back after the second |

**The kill under slow disks** no longer needs a command to start on a throttled machine. The killer starts before the limit is set, touches no
disk, and strikes when its time has come and a sync of its own has waited 50 ms. A later step fails unless it struck. This was rehearsed in
network namespaces with a frozen disk, along with a fourth cluster that has relays.

## Repeated at d199e7d

After the last fix, by someone who had written neither Tidemark nor this check. Everything ran once, on one release build, with the same
seeds and limits, and nothing failed. [guarantees.md](266a-runs-of-the-checks.md) has the figures.

- **One machine.** `outside/run.py --jobs 6`: all eleven shapes and 33 rules passed, together for the first time.
- **Several machines.** All 83 steps ran, and the eight records had no violation. The kill under slow disks, missed last time, struck all four
  clusters 0.2 s after it was due, and the disks were slow for the 16 s planned. Every server lost an unsynced write to a power cut, as
  it should. With a machine cut off, each cluster with two copies committed on every shard within 1.1 s of being asked, a second after the cut.
- **The simulator.** `tidemark sim --seed FIRST --seeds 26800` on each of five 8-core VMs, for seeds 0 to 133,999: none failed. The
  slowest was healthy 7.8 simulated seconds after its last fault.

The fault runner's long run, the fuzzers, the planted bugs and the doctored histories were not part of this repeat.

## The release check, at 6cccd42

The check gained trades with every type, a crowd of 132 workers, and 20 rules on limits and upkeep. Three of the new rules failed on 14e3075, and pass
now: relays that cannot reach the coordinator, a removed node, and one rollback for a lost machine.

**The crowd once missed its 30 s for `healthy`,** on a build of f444b09. Other work had loaded the machine to about 140, and reports ran up to 1.6 s late
throughout. Starvation is the likely cause, but it is not proved. Such a failure now records the load and what `status` said was wrong.

Both halves then ran once on the frozen commit, with the same seeds and limits, by someone who had written neither Tidemark nor this check.
[guarantees.md](266a-runs-of-the-checks.md) has the figures.

- **One machine,** with nothing else running. All 14 shapes and 53 rules passed. The crowd was `healthy` 44 ms after its last fault, and the slowest shape after 3.2 s.
- **Several machines.** The eight records had no violation, but **two steps of the 83 failed**: the power cut of all four machines under slow disks, and
  lifting that limit. Each timed out after 30 s. The kernels' logs show that two machines lost power on time, one 13 s late, and one not at all. Its processes
  logged throughout, so they were never killed: the failure was the injector's, probably starved by the same limit. The kill under slow disks, and every other
  step, happened. The run was not repeated. The records hold about half as many operations as last time, with the same clients; why was not looked into.

**A fault test that its author changed:** the simulator's wait for health, [when a copy may be outrun](31-bugs-found-by-simulation.md#a-failure-that-was-the-simulators). By
reading, it draws the same dice, and a seed that passed runs exactly as before. No check of safety is looser, and a cluster that stays stuck still fails. But the
excuse is wider than the corner. It holds once *any* worker of the run has drawn those limits, even one long dead, and if *any* shard names a slow copy. It could then
hide another shard that heals only when the writes stop. And if it is used between gentle faults, the rest of them meet no load. `tidemark sim` counts the seeds that use it.

## Repeated at 10bbbb0

[Two more fixes](31-bugs-found-by-simulation.md#two-more-in-another-300000) landed, so both halves ran again: once, with the same seeds and limits, by someone who had
written neither Tidemark nor this check. Nothing failed. The figures in [guarantees.md](266a-runs-of-the-checks.md) are now these.

- **One machine** (32-core Xeon VM, with nothing else running). All 14 shapes and 53 rules passed. The slowest shape was `healthy` 0.9 s after its last fault.
- **Several machines.** All 83 steps ran, the eight records had no violation, and `bench` had no wrong answer. The power cut under slow disks took 0.9 s this
  time, and the disks were slow for the 16 s planned.

**The records again hold under two thirds of d199e7d's operations, and it does not seem to be the product.** The clients wait for each reply, so their rate follows
the VMs and their network. After the check, the same clients ran for 8 s with no faults on the same five VMs, against this build and one from half an hour
before d199e7d, whose own build was not kept. In the order old, new, new, old, they made 12,003, 11,329, 11,391 and 11,340 operations a second over the four clusters.
On one machine there was no such fall. That the earlier VMs were faster is inferred, not measured.

**A gap, now admitted.** The check stops the whole cluster under load, but counts that as a fault. So a clean stop that rolled back, as the simulator's did, would pass there.

**The two fixes,** by reading, are sound. The first only prompts a search that any report could have prompted. The second cannot drop a link to the leader, since
a relay answers before it passes anything on. It does not help when a relay hangs *after* answering; that link is still replaced only once the leader is lost.

**The simulator's waiver,** by reading, is strictly narrower than at 6cccd42: whenever it applies the old one did, and the players come back after it. It draws no dice
unless it applies, so every other seed runs and is judged as at 27cbf64. Inside the corner it judges by the last `status` and matches part of a shard's problem.
So a second fault of that same shard, or an unfinished drain, gets the same pause in the writes. The cluster must still become wholly healthy.
