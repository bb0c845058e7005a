# Tests that changed, and what a stricter one found

**The problem.** Since 253b789 many fault tests were changed by the authors of the code under them. As in [entry 96](96-tests-that-changed-with-their-code.md), someone who had written none
of it read each change, and also compared the names of all tests and planted bugs before and after. No planted bug has gone.

## Eased without need, and strict again

| Test | What was eased | Now |
| --- | --- | --- |
| The simulated gateway's check for stuck connections (c1ee73d) | A connection that had ever sent `BLMOVE` or `SUBSCRIBE` was never checked again | Each such command is allowed its own wait and one more attempt. Only `BLMOVE … 0` may wait for ever. **This found a bug** |
| `a_command_under_limits_is_refused…` (96e3cd0, d5e9129) | The case ended, unchecked, at the first script under a memory limit | The reply and the data are compared, and the case goes on |
| `a_read_or_a_failed_command_changes_nothing` (8ebaa71) | A script that failed could change anything | The script is loaded first, and there is no exemption |
| The queue workload's campaign (9d4388a) | 20 seeds a core, where there had been 25 | 25 |
| `a_worker_asks_for_a_lease_as_soon_as_it_is_admitted` (8ec3688) | Deleted, although the rule remained | Restored |
| Fewer spares to a stalled coordinator, and no direct link on an old probe's word (8ec3688) | Deleted with the lifeline and the scout | Both are tests of `Paths` |
| `a_torn_tail_loses_only_itself…` (02a28b9) | The advice to restore a disk moved to the leader, where no test reached it for two copies | `a_disk_is_blamed_once_every_copy_of_a_shard_has_been_tried` |

**The bug.** A gateway that had started during an outage, and so had no view, never answered a blocking command, whatever its timeout. The command counted as waiting for data, so its deadline
was put off at every turn. Ten of the first 116 seeds showed it. With the fix, 2,000 seeds are clean in each `--on-crash` mode.

Our first version of the check was too strict. It gave a blocking command one attempt after its timeout, where one may be in flight and a last one follows, and it did not let `SUBSCRIBE` wait out a silent worker.

## As strict, or changed for a reason

| Change | Verdict |
| --- | --- |
| 8ec3688: the link that stalls one way, the count of relays' links, and the renamed probes | As strict. All four links must now be replaced, where two were |
| 8ec3688: relays that are still down | Stricter: no direct link may be left, at an earlier time |
| 8ec3688: a coordinator that answers in fits | The old pauses remain, and longer ones were added, since 300 ms no longer starts a probe |
| 8ec3688: a new leader waits out a lease | Relays are paused, or the worker would be heard and the story would not happen. Its assertions are the same |
| 8ec3688: three other deleted tests of links | `Paths` has tests of the same redial times and of distinct relays, and it treats a standby as it does the leader |
| e5e88a5, and `DELICATE` in 02a28b9 | Faults and moments were only added. Each older one is drawn a little less often |
| 414f70a | It only adds tests |
| 02a28b9: a lagging copy | Stricter. The status must name the missing node, and must not blame a disk |
| 6d896ef | The same assertions on new types, and two more |
| b9a8ad5: the shared log's tests | They pin the old limits, so their workload is unchanged |
| 2427b06: the level cut | Half the cases use realms, where the bound on the level does not apply. Consistency is checked in all |
| 248cc85: a quiet waiter | It was eased, and 614a15d restored it |
| The message checker allows holes before `SUBSCRIBE` is answered | Needed. The contract does not owe those. Order and repeats are still checked, and its three planted bugs are caught |
| The simulated gateway may close a subscriber | Needed. The queue checker objects if that happens with no fault |
| Chains in the history checker | Every exemption is for a chain, which has checks of its own |
| `#[test_with::…]` | As root with the tools installed, only the two upgrade tests are ignored, and `.ci/upgrade` runs those. The condition is read when the test is compiled |
| d9f12d1 | It deleted tests of the pinning and polling that it replaced. None injected a fault |

## A hunt on real processes

Seven clients sent the same random commands to the durable port and to Redis 7.0, and compared every reply. The commands used keys of 90 patterns, numeric names, databases 0, 1, 7 and 15, scripts, functions,
streams with groups, chains and values of 1.5 MB. Meanwhile workers were killed, nodes were paused for less and for more than a lease, drained and backed up. One of three clusters began as 13c9553's data directory.
All data was then compared after a crash, after a restore to another number of shards, and after an import during which a worker was killed. **Nothing differed**, in 3.5 million commands.
Nor did it with a 64 MiB string and a stream of 300,000 entries at the memory limit, a restore that was killed, or flushes and expiry between kills.

Reading `tidemark import` found two faults:

- A database that the source had emptied since the first import was never looked at, so `--overwrite` called its stale keys verified. A drained job queue would have come back. Deleting them could destroy another
  application's database, so the import now fails and names it. `--unrelated N` says that it is another's.
- A database that got its first key during an import was overwritten without `--overwrite`. Each is now checked when it is first seen.

## A second review, from 3b0dae0 to 3bdf65e

Again the reviewer had written none of it. No product code changed.

| Eased | What was lost | Now |
| --- | --- | --- |
| The emptiest machine of a saturated cluster (622a35d) | The case was deleted, although it still passes | Restored, in four seeds |
| A lost path to a shard's next owner (622a35d) | It no longer asked that a move be called off, and in 6 seeds of 10 none was, since the cut came too late. One seed had to show the bug | The old moment and assertion are back, and sessions write to those shards. All ten seeds must show the bug; 60 of 60 did |
| Half the machines cut off (0315936) | One seed of ten had to show the bug, where all three had. Eight did | Sessions write to every shard, and all ten must show it |
| Eight rare planted bugs (88f40ce, 833c4b4) | Stories are surer, but do not show that random runs would find such a bug. Only one search had failed | The other seven are searched for again, beside their stories. The last was found at seed 2,939. "Save no reads" has only its story |
| The main campaigns below 14 cores (6831691) | 100 seeds on two cores, where there had been 668 | 334 a core everywhere |

None of these hid a failure. But the first concerns a real limit. The story's saturated machines delay packets by up to 20 ms. With 30 ms the idle machine was called slow in 3 seeds of 4, and with
45 or 60 ms in all 4. It cost no rollback and no wrong answer. [The guarantees](../docs/guarantees.md) now list this.

| As strict | Why |
| --- | --- |
| A search tries its recorded seed first (6831691) | That seed must fail with the bug and pass without it. Otherwise the same 10,000 are searched |
| The subscriber whose message dies (3f95988) | The old test was wrong: the contract lets a subscriber be disconnected without a committed message. The assertions are the same, and the second message still dies with its worker |
| A smaller model for one refutation (35392ea) | A counterexample in it is one in the larger model too. With the rule kept, its 2,237,107 states break nothing, so the rule is the cause |
| The models' guards (bea41bf) | By reading, each new guard drops only steps that were refused or changed nothing |
| `--tcp` in the load generator's tests, and in the fault runner (32fe46d) | It keeps the transport that they had. Shared memory has a new test of the same deaths, though none with chains |
| The upgrade test's choice of a node (43e9359) | The same assertions, on a node that has files |
| `.ci/` and `outside/` | `.ci/` is unchanged. The outside check gained faults and checks, and lost none |
| More time between kills in a measurement (7dbb8c5) | It reports figures, and is not a test |

## The simulator's old store (64c0251)

A third reviewer, who had not written it, read this change and did not run its seed. **The test was wrong, and is now at least as strict.**

While the store is old, the simulator keeps the newest contents to put back later, and forgets them once a swap passes their revision. It overlooked swaps with no entries. But a claim writes only the entries that differ, and a leader
of a shared store writes none just to show that it lives, and both move the revision. So the cure could itself put the store back, unrecorded, and the coordinator was blamed for rightly refusing it.

Now the store counts as old for no longer than before, and only an old store excuses a refusal. The copies to go back to are still taken only at swaps that write a mark. No assertion changed, and the loss of committed work
is judged from the clients' history, which this does not touch.

## Five backup tests (0b95a89)

A fourth reviewer, who had not written it, read this change and ran nothing. **All five tests were wrong, and no assertion changed. But one of them is now less strict.**

| Test | Verdict |
| --- | --- |
| A restore's functions, and the disk of a closed cluster | As strict. Nothing made the restore last until it was killed, and one that has finished rightly opens the cluster. Each request now waits for a commit of 700 ms |
| `an_interrupted_restore_serves_nobody…` | Wrong in the same way, but **eased**. The restore is now stopped before its first keys need have committed. The first `TRYAGAIN` may then come from the bound on uncommitted bytes, and the crash may leave no keys for the next restore to delete. So it now waits for four commits after it stops the restore, and requires keys after the restart |
| No migration between a backup's attempts | As strict. A commit's report need not say that a shard is being read: that goes every 200 ms, or sooner from a quiet worker with new keys. So the leader does hear of a backup late, as [the mechanisms](../docs/mechanisms.md#moving-shards) now say. A migration in that time costs an attempt, and never gives a wrong backup |
| The 63 MiB element | As strict about the data. The write comes before any fault, and the contract allows `INDOUBT` after `--op-timeout-ms`. The test no longer shows that such a write, or its read after the crash, fits in the default 3 s, which is not promised. Reading does not show where the 5 s went |
