# Tests that were replaced

The bug fixes removed or renamed these tests. Someone who wrote none of the fixes read each beside its replacement. Names are shortened.

## Tests of 253b789

Eight wanted an old or missing store to be refused. [A2](bug-A2-one-lost-disk.md) has it written again, so that refusal was the bug.

| Old test | Replacement | Verdict |
| --- | --- | --- |
| `a_store_that_lacks_only_a_rollback_is_refused` | `…_is_written_again` | As strict: no world-line is used twice |
| `a_store_that_lacks_one_commit_is_refused` (outside) | `…_is_written_again` | As strict: that commit is read back |
| `an_old_store_is_refused_though_every_worker_has_restarted` | `an_old_store_is_written_again_though…` | The newest values are read back. It starts once, and not 20 times, since a claim no longer races the workers' joins |
| `a_copy_whose_store_was_taken_before_its_disks_is_refused…` | `…_takes_the_record_from_those_disks` | Stricter: it keeps the write that the rewind lost. `a_copy_is_rewound_while_its_original_runs` has the rest |
| `the_only_coordinator_is_moved…is_refused…` | `…_is_brought_up_to_date` | The same values, with no operator |
| `a_missing_store_is_put_back…` | `a_missing_store_is_written_again_or_put_back…` | Stricter: both refusals are still required where no witness has the record |
| `an_etcd_that_is_emptied…otherwise_founds_nothing` | `…_from_the_witnesses_and_founds_nothing` | Stricter: it ends with every value, and not with a refusal |
| `an_old_etcd_is_refused_until_it_is_rewound…` | `an_old_etcd_is_rewound…` | As strict: a lone node waits, where it refused |

Five tested the witnesses' marks, which [A1](bug-A1-old-disk-votes.md) replaced with terms and whole records. Their replacements are in `worker/witness/tests.rs`.

| Old test | Replacement | Verdict |
| --- | --- | --- |
| `a_torn_write_leaves_the_mark_before` | `a_torn_write_leaves_the_record_before`, and `damage_to_the_newest_record…` | Stricter |
| `a_file_with_a_bad_sector_counts_as_lost…` | `marks_with_a_bad_sector_end_the_run…` | As strict |
| `an_empty_disk_takes_its_first_mark_only…` | `a_suspect_accepts_only_a_record_that_names_its_own_run` | Stricter: it holds for every restart |
| `every_worker_of_a_node_objects_to_what_is_older…` | `every_worker_of_a_node_gives_the_newest_record…`, and `a_promise_by_one_worker…` | **A case was lost:** an older change of the same term. `an_older_record_of_the_same_term_replaces_nothing…` now has it |
| `a_note_from_before_there_were_marks_refutes…` | `the_marks_of_earlier_releases_are_reported…` | **A case was lost:** that such a note gets the store refused. `a_note_from_before_there_were_marks_refutes_a_store_with_a_lower_version`, in the standby's tests, now has it |

Each of those two new tests failed with its rule taken out, while the other tests of the witness and the standby passed.

The rest each demanded a bug, or were only renamed.

| Old test | Replacement | Verdict |
| --- | --- | --- |
| `either_of_two_nodes_goes_on_without_the_other…` | `the_leader_of_two_nodes_goes_on…`, and `a_standby_does_not_take_over_with_one_of_two_witnesses` | Half of it demanded [A14b](bug-A14b-standby-trusts-half.md). The other half keeps its limits |
| `the_only_copy_commits_on_while_it_is_repaired…` | `the_only_copy_commits_no_write_while_it_is_repaired` | It demanded [A8](bug-A8-commits-on-a-damaged-log.md). Reads must still commit, and a repair that is cut short must lose nothing |
| `a_long_repair_of_the_only_copy_stops_no_commit…` | `…_commits_no_write_and_costs_no_rollback` | It demanded A8. Requests may now time out, and a rollback still fails it |
| `a_disk_that_failed_a_write…until_one_like_it_would_work` | `…_until_what_waits_would_work`, and `a_write_that_was_too_large…` | It demanded [D2b](bug-D2b-large-write-leaves-shard-read-only.md). Its other assertions are kept |
| `of_the_writes_told_lost_only_a_repeated_first_one…` | `no_write_that_was_told_lost_may_run_after_all` | It excused [B3b](bug-B3b-lost-write-runs-later.md). Stricter |
| `test_only_a_first_attempt_that_was_held_up…` (outside) | `test_a_first_attempt_that_was_held_up_may_not_do_that_either` | The same |
| `when_all_clients_together_hold_too_much_the_greediest_go` | `…_the_greediest_have_it_refused` | It demanded a dropped connection ([A12](bug-A12-pops-lose-their-replies.md)). Four of twelve still give way, and one is shown to go on |
| `a_gateway_that_is_full_drops_the_connection…` (outside) | `a_gateway_that_is_full_refuses_the_command…` | The same, and the session must be halted |
| `a_worker_that_has_the_only_copy…is_not_killed_for_a_pause…` | `…_is_resumed_and_not_killed…` | Stricter: the supervisor must resume it, where the test did |

One was renamed after that reading. `with_one_copy_nodes_may_fail_one_after_another_down_to_the_last` keeps its strength with a shared store. **With an embedded store it asks less,** and goes down only to two nodes,
which is the cost of the fix for [A28](bug-A28-old-disk-of-an-only-witness.md).

## Tests of 253b789 that were changed under the same name

This entry at first left these out. Someone who wrote none of the changes read each one, and ran its old demand against today's code. **All had become less strict.** The fifth was found on the way.

| Test | Change | Verdict |
| --- | --- | --- |
| `losing_the_leaders_machine_costs_one_wait_and_not_two` | 876f3b4 ([A1](bug-A1-old-disk-votes.md)) allowed 650 ms to lead and then 725 to fence, where both had to fit in 900 | **It allowed what its name forbids.** The old limit is missed by up to 404 ms. It is back, as an expected failure: [E74](bug-E74-lost-leader-costs-two-waits.md). `…_costs_no_more_than_a_claim_and_a_lease` keeps the newer limits |
| `a_shard_that_must_wait_for_a_long_refill…` | 876f3b4 stalls the disk after the claim, and not from the blackout on | Its assertions are the same. The old story demanded a claim with one record of three, which A1 forbids. **That case was lost,** where it should have been turned round. `after_a_blackout_one_disk_serves_nothing…` now runs it, and requires no leader during the stall and a right history after it |
| `a_write_is_taken_as_soon_as_memory_has_been_freed` | 1aca112 ([B3c](bug-B3c-write-runs-after-oom.md)) wants `OOM` and not just any refusal, and gives the last write a later stamp | Without that stamp the write gets `OOM`. That is justified, since it could be a late attempt at one that was refused, and docs/gateway.md says so. **A case was lost:** a write that needs no later stamp. `a_write_without_a_token_is_taken_as_soon…` has the old steps |
| `workers_that_all_ask_for_the_whole_view…` | 876f3b4 left what the witnesses are sent out of a turn's 18 MB, and gave that 3.7 MB of its own | **The limit was raised in effect.** The worst turn has 18.7 MB. `what_the_witnesses_are_sent_fits…` has the old limit, as an expected failure: [D78](bug-D78-witnesses-get-the-whole-record.md) |
| `a_cold_start_sends_at_most_ten_megabytes…` | The same, for its 10 MB | The same. The worst turn has 10.1 MB |

## Tests of 70b7443

All but the first were expected to fail.

| Old test | Replacement | Verdict |
| --- | --- | --- |
| `a_new_leader_with_many_cuts_goes_by_the_wall_clock` | `cuts_do_not_pile_up_though_no_leader_lasts` | It demanded [B18](bug-B18-wrong-clock-forgets-cuts.md). The bound on cuts that it stood for is still required |
| `a_wrong_clock_forgets_no_cut_early…` | `a_wrong_clock_neither_forgets_a_cut_early_nor_keeps_it_for_long` | Stricter: clocks are wrong both ways |
| `a_token_in_use_outlives_a_gateway…` | `a_token_lives_for_its_ttl…`, and `crates/cli/tests/clocks.rs` | Stricter: the token must also expire on time |
| `a_backup_outlasts_a_rollback_that_undoes_nothing` | `a_backup_outlasts_a_rollback_and_reads_again…` | Stricter: it compares every part, with and without an undone write |
| `lost_operations_are_counted_though_their_gateway_has_died` | `…_and_then_the_leader` | Stricter: it wants the exact count |
| `a_full_shard_times_no_sessions_command_out_in_a_random_run` | Its seed is back in CI's sweep | The seed now has another story, so `a_full_shard_times_no_command_out_without_a_fault` is what guards [E16](bug-E16-full-shard-times-out.md) |

## Tests that were changed after they failed

Someone who wrote none of these changes read each beside what stood at 70b7443.

| Test | Change | Verdict |
| --- | --- | --- |
| `clients_that_leave_large_frames…` | Its clients log in before they send | Stricter: a handshake that times out can no longer pass for the bound |
| `callers_that_never_log_in…` | It counts turns, and not time | **A little was lost:** the caller behind the flood passed even if it was closed at once. It must now be greeted. The one that logs in comes after the flood has been accepted, since its second cannot be counted in turns |
| `an_interrupted_restore…` | A pipe holds the command, where a signal raced it | As strict, and it wants the exact reason. It now always stops between two shards |
| The tests of `machines.rs`, `old_store.rs` and `wrong_disks.rs`, and those that use `Fleet` | The default lease and timeout, where they had 3 s and 30 s | Stricter |
| `wrong_disks.rs`, and `losing_any_member_of_etcd…` | The timeout of 30 s again, after one `TRYAGAIN` each at a load average of 450 to 850 | Stricter than at 70b7443, by the lease. It undoes part of a tightening, and neither judges how long a request takes. That the load caused the two timeouts is likely, but was not shown |
| The simulator's `BreakStore`, which is new | It splits no store before the cluster is founded | Justified: each half founded a cluster, and a store of another cluster has to be refused. So that case needs an operator, and no random run covers it |
| The same | A store that refuses writes counts as a fault for 5 s more | Justified: the fault itself holds a write for that long. No limit of the checker changed |
| `a_leader_that_hears_three_nodes_of_five…` | It allows two rollbacks at most | Stricter than with no bound. A bound of one for some cuts was tried and dropped, since the eviction of a stalled shard can cause the second. So a needless second one would pass |
| `the_lead_goes_to_the_standby…`, and `…a_cut_that_follows_the_lead` | They arrange that node 2 leads | As strict: seed and assertions are the same, and nothing is arranged if it leads already |
| `callers_that_never_log_in…`, again | The caller behind the flood must be greeted | Stricter: a closed connection now fails it |
| `a_leader_that_was_suspended_takes…` | It expects a replacement of the clock | Justified by [B22](bug-B22-jumping-clock-kills-tokens.md). **A case was lost:** a leader that takes a later reading of its own clock. `a_leader_that_was_suspended_briefly…` now has it |
| `a_token_idle_past_the_ttl_is_refused` | Its gateway is confirmed first | As strict. The test of [B23](bug-B23-new-leaders-clock-refuses-tokens.md) has the unconfirmed gateway |
| `crates/cli/tests/clocks.rs` | It no longer waits for the new leader | Stricter |
| `a_mount_point_that_has_gone_stops_no_cluster…` | Node 1 starts once node 0 has, where they raced | As strict: node 0 must still get past its note with the mount point gone, and both must become ready. In the other order node 1 made the mount point again in their shared directory, and node 0 then has to wait |

About 3% of CI's seeds have new stories with that fault, and so no longer run their former ones.

## Tests that the fix for B43 changed

Each required `TRYAGAIN` or `HALTED` for a write in a library's first pipeline, which was [B43](bug-B43-repeated-write-told-not-run.md). Each now has a read answered first, and requires the same errors. Someone who did not write the change read them.

| Test | Verdict |
| --- | --- |
| `a_long_wait_at_the_front_is_answered…` | As strict |
| `a_command_in_flight_at_a_rollback_is_not_told…` | As strict |
| `a_long_cluster_wide_command_is_answered_but_no_write…` | **A case was lost:** that no such write is sent in a first pipeline. The reader found it as strict once that is back. `a_long_cluster_wide_command_is_answered_in_a_first_pipeline…` now has its four cases, with `INDOUBT` |

## A story that passed by luck

`a_disk_that_stays_full_or_frozen…` requires `healthy` 20 s after its fault. After the fixes of E34 and A31 had shifted its timing, seed 7 failed that, with a sound copy that had fallen behind.
That seed draws the slowest disks, and an owner that retains 20,000 bytes of log behind a window of 8,192. With no fault at all, such a copy was behind for over a third of 90 s. The real limits are 32 MiB and 8 MiB.
Every case still runs as it did. One that is not healthy on those disks must have lost the bad disk's copies, and must pass the whole story again with only that retention raised.
A second reader confirmed the cause: with no fault the seed was unhealthy in 46 samples of 90, and in none with the retention raised. At that reader's request, its shards' only problems must also be copies that are behind.

## A panic that counted as a catch

`one_of_two_nodes_accepts_nothing_alone…` came to take any panic for proof that it had caught its planted bug. Without the bug a panic still failed it, so no wrong system could pass.
But a panic that had nothing to do with the bug would have hidden that the story no longer caught it. It now accepts only the operator's, that `committed` went down in the status. With the bug planted, that caught it in 4 seeds of 30, and the story's own check in the rest.

## The checkers since 70b7443

None was eased. `crates/verify/src/checker` is unchanged. The simulator and `.ci/run` each lost an exception for E16.
The outside checker now accepts `OOM`, but only in a history that has a memory limit. It requires that such a write never ran, that it halted a connection's session, and that it took a token's number.
The stories of [D12f](bug-D12f-slow-link-with-relays.md) and [D12g](bug-D12g-leader-hears-a-bare-majority.md) allow rollbacks now that they run to their end, since giving up on a machine is one. Before, they never reached the checker.

## What the checkers allow that they did not at 253b789

A later review compared `crates/verify/src/checker`, the simulator's players and verdicts, and the outside check's checker and older rules with 253b789. Beside `OOM`, it found three allowances. Each is the cost of a fix, and none excuses a lost write or a wrong value.

| Allowance | Why |
| --- | --- |
| A token's write may get `INDOUBT` at once, if the token is older than a rollback or a dropped tombstone | [B3a](bug-B3a-late-attempt-runs-twice.md) and [B3b](bug-B3b-lost-write-runs-later.md). It replaces an exception by which a lost write could survive |
| If a machine is lost for good, and `status` asks for an empty one in its place, the simulator supplies it and waits again | [A1](bug-A1-old-disk-votes.md). 253b789 went on with no operator there, and could lose commits by doing so |
| `a_client_that_does_not_read_waits_and_loses_nothing` has a timeout of a minute, and lets the socket take 112 MiB | [B5c](bug-B5c-long-pipeline-deadlocks.md). After the timeout, such a client's oldest commands are refused |

## A slow disk with no queue

The outside check's `slow_disks_lose_nothing_with_two_copies` failed now and then. Its slow disk is meant to be one queue that takes 12 MB a second, but it was a mutex, which a thread with a run of writes could take again at once.
The other threads' writes then made no progress for seconds, which is a stalled disk and not a slow one. It now serves pieces of 256 KiB in the order in which they came, at the same rate. The rule's steps and limits are unchanged.
A second reader confirmed the cause. e807cd4 failed 3 runs of 15 with the mutex, which held small writes for up to 8.7 s, and none of 15 with the queue. 253b789 still fails it, in three runs of three.
