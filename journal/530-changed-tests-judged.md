# 530. The changed tests and promises, judged again

These verdicts cover the existing tests, checkers and cases that changed between b27e8722 and db2da405. **They are model-labelled:** a language model that wrote none of the changes made them,
by reading the diffs. Nothing was built or run. Changes that only follow a new signature or name are left out. Every edit that removes or alters a test's line was read, but only some of those that merely add lines.

## Looser

A row says so if it has since been tightened.

| Test | What it no longer shows | How to tighten it |
| --- | --- | --- |
| `a_copy_that_stalls_in_every_snapshot_is_not_left_out_of_two_in_a_row`, in the log's `stories.rs` | It stalls for 1.5 s, but the timeout went from 1 s to 10 s. No copy is ever left out, so it passes whatever becomes of one. The rule in its name was removed ([440](440-a-snapshot-for-each-slow-copy.md)) | Stall for over 10 s, require `uncompacted_bytes`, give the copy its own snapshot, and keep the bound on its disk |
| Cases E150, E151, E152 and E160 | `need_prompt_survivors` withholds the verdict if the leader logs `the flush took too long`, or that a survivor `went silent`. That is the product's own word, and a bug that stalls a flush logs it too. A try that lost bystanders' work is then repeated, up to six tries, and on a busy machine even six such pass. E160 is about a flush that is cut short | Tightened. The case must [measure the stall itself](612-measuring-a-survivors-stall.md) |
| `a_copy_that_blocks_a_snapshot_for_ten_seconds…`, in `stories.rs` | The bound was 1 s. It is still exact to 200 ms. The worker now detaches such a copy after 250 ms, but the log's new story detaches it by hand | Bound that wait in a test of the worker |
| Three deleted tests of moves, in the worker's `holds.rs` | The wait before a move is gone, so they had to go. But their replacements only roll back. In that file, nothing takes a hold through a move or a load. The model has moves, and case A114 a failover | Tightened. A rival must still wait after a load from the log, with a planted bug, and after a move that is called off |
| Case D165, still open | It went from 100,000 jobs to 200,000, so that it still fails. That BullMQ can now trim 100,000 is shown only by a store's test with a script like BullMQ's | Add a case with no mark, for a size that failed before and that a slow machine can trim |

## As strict, for a rule that changed

| Test | Why |
| --- | --- |
| `the_format_on_disk_does_not_change_by_accident` | The new hash follows the blank record before parity. The chain's checksum is the same, and so is the test of 0.2's bytes |
| `a_chain_that_a_fault_leaves_in_part…`, in `gateway/chains.rs` | It needed a hold to lapse. An expiry now fails the step, and the reply, the log and the count are checked as before |
| The two rewritten tests in `holds.rs` | One demanded A114's cause, and now demands the opposite, with a planted bug. The other reaches its pay-back by an expiry |
| `gateway/cluster.rs` | It demands that a flush at one master has emptied the other, as exactly as it demanded the opposite |
| `a_worker_ends_the_sharded_subscriptions…` | It now speaks as ioredis, and demands `MOVED` to the right owner. A new test demands that GLIDE and redis-py go on hearing |
| `parted.rs` | Two tests now let 250 ms pass before a wait must succeed. That is A126's cost, and a new test demands the refusals within it |
| `replies.rs` | E41's bystander now writes first, as the bug is narrower. The old scene is a passing test, with a reply ten times as large |
| The relays' links, in `up.rs` | The count is still exact. The four more are two heartbeats' probes of one relay, and one's of both |
| `outrun_and_stand_still` | The hold grew by 1,750 ms, exactly as the flush's limit did. Its planted bug must still be caught |
| `a_log_with_many_effects_is_cut…` | Effects are now counted, and not estimated from padded bytes. Both assertions stay, under one scaled tuning. It no longer runs with the default of 32 bytes an effect, which is left to cases D159 and D160 |
| Case D154 | It withholds the verdict only if its own pause overran by 0.1 s, before it looks at the result |
| Case D171 | The scene also counts if node 1 led and gave way, which is the fix. The verdict is unchanged |
| Case E149 | Only the time after which the runner stops it grew |
| `.ci/chaos` | All nine runs keep their seeds, lengths, rates and limits, and a tenth is new. They now run at a high priority, before the tests, so they no longer meet a starved machine by accident ([490](490-fault-runs-on-a-busy-machine.md)) |
| `guards_in_some_seed` | The clean runs now record the paths that they reach. The seeds and both demands are the same |

## Stricter

| Test | Why |
| --- | --- |
| `a_snapshot_whose_end_cannot_commit…` | It demands that the refill ends, and not only that one could begin |
| The log's simulation | It also detaches copies and runs snapshots side by side, with the same seeds and checks. `is_settled` looks only at the shared snapshot, so it would miss one copy's compaction that never ends |
| `backup.rs` | Four calls are held to 3 s of processor time. Their limit by the clock is still 30 s |
| The fault runner's `proxy.rs` and the checker | Refused waits were dropped or excused, and now need a fault. A cluster connection may end only by a fault of its own server. A session's refused write may never have been seen |
| The simulator's `run.rs` and `repairs.rs` | Copies must catch up under load. No disk is sped up, and no write is stopped |
| `models/chain_checks.py`, and the mirrors' model | The excuse for lost holds is gone, and there are new planted flaws |
| `counted_memory.rs`, now in `charges/`, and the store's `recovery.rs` | The same bounds, with streams too. `recovery.rs` counts every database |
| `.ci/run`, `outside/run.py` | They only add sweeps and shapes |

## Promises that became weaker

These are held against the round's list of promises and its changes to the contract. No row of `docs/promises.md` is weaker, but that P57 names one more open bug, D175. P28 is stronger than it was.

| Promise | Now |
| --- | --- |
| Only a connection that has sent `TIDEMARK REDIRECT` gets `MOVED` | The contract also gives it to `SSUBSCRIBE`, and once after a move to a lone command of ioredis or GLIDE ([500](500-watches-outlive-their-worker.md)) |
| One master answers the flushes, and the others answer as if empty (and P115) | A flush at any master empties all. That is another rule more than a weaker one, but a flush of one worker now removes more |
| `INDOUBT` comes only after the timeout, or for an old token (P100, X9) | It also comes at once for a write that meets a rollback and full memory. That replaces a wrong `OOM` |
| A write waits for a chain for 5 s at most. Only the earlier contract said so | It waits while the chain's shard is down, and can time out on a sound shard ([480](480-logged-holds.md)) |

Three more are weaker by other pages.

| Promise | Now |
| --- | --- |
| P67 and P201: a limit costs other clients nothing, and a thread holds about 250,000 subscriptions | One client can use up the cluster's 2,000 patterns that begin with `*`, and others are then refused ([472](472-bounding-subscriptions.md)). Room for subscriptions and awaited keys is shared too. A refused subscriber may be closed |
| P136: at least 128 KiB of scripts | "At least" is gone from `docs/commands.md`, since every shard's copy must fit |
| P146: surviving shards serve again at once | With mirrors, a rollback may wait 2 s for the flush, and not 250 ms. It keeps more work in return |
