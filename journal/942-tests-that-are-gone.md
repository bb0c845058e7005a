# 942. The tests of 17b4b48b that are gone

**Question.** 49 Rust tests of that commit have no test of the same name. Has each a successor that is as strict, or has its mechanism gone?
Someone who removed none of them found each commit with `git log -S`, and read its account and its new tests. Where that left a doubt, they compared the tests' bodies.

**Result.** One could still be played, and is back. Two successors ask for less, on purpose. One mechanism, which only writes to the log, is tested in part.

| Commit | Gone | Now | Verdict |
| --- | --- | --- | --- |
| 5d68e52b, [simple steps](760-simple-steps.md) | `a_debits_short_deadline_does_not_refuse_its_chain` | The same, with simple steps | **Restored.** No test asked that such a chain passes its check |
| | `a_command_is_refused_if_and_only_if_its_arguments_are_wrong…` | `a_step_is_refused_if_and_only_if…` | As strict. It excuses 4 errors, and not 14 |
| | `a_key_that_a_chain_needs_expires_only_once…`, `a_key_that_a_step_needs_is_not_even_removed` | `an_earlier_releases_step_has_its_shard_to_itself_and_its_key_does_not_expire` | Only an earlier release's chain needs a key to exist |
| | `a_chain_is_refused_if_any_draw_of_its_spop…`, `nobody_changes_whether_a_step_sets…`, `others_add_only_so_much_to_a_key_that_a_step_will_trim` | `every_command_is_a_simple_step_or_refuses_its_chain_whole` | Those steps are refused |
| | `a_reply_far_longer_than_its_chain_comes_whole_and_once` | `once.rs` has a reply of 64 steps, and its repeat | Simple steps give no long reply |
| a0d65822, [waits](720-a-wait-never-speaks-for-memory.md) | Eight of the gateway's `parted.rs`, seven of `plain.rs`, and `a_wait_at_the_front_ends_in_time…` | `waits.rs` | No plain wait waits, or guesses at a repeat. The fast ports refuse them all |
| | `a_library_is_known_though_its_user_may_not_name_it` | `they_are_known_even_if_their_user_may_not_say_so` | As strict, for `NOSESSION` |
| | `a_wait_does_not_speak_for_a_write_that_was_redirected` | `a_wait_does_not_speak_for_a_tokens_write_that_its_own_worker_ran` | The only write that a wait could still speak for |
| | Four of the checker's `stock.rs` | `a_wait_on_the_fast_port_is_refused`, `a_wait_on_the_durable_port_gives_one` | Stricter: one reply is allowed |
| 9a9df293, [channels](870-one-channel-layer.md) | `a_broadcast_travels_once…`, `a_channel_closes_alone…`, `each_channel_is_a_link…` | `a_coordinators_broadcast_travels_once…`, `a_channel_closes_alone_from_either_end…`, `channels_to_several_owners_share_one_write_each_way` | Ported |
| | `a_channel_opened_out_of_turn_closes_the_trunk` | `a_trunk_that_breaks_the_rules_is_closed` | It has that breach and five more |
| | `closing_one_channel_closes_the_trunk…` | `a_channel_closes_alone_from_either_end…` | The rule is now the opposite |
| | `a_tunnel_passes_nothing_on…`, `a_new_lease_opens_no_tunnel…` | `a_forwarder_passes_on_nothing…`, `a_new_lease_forwards_nothing…` | Ported |
| 412ee39b, held replies | `a_session_asks_the_owner…`, `the_owner_is_asked_again_only…` | `a_session_with_an_unmarked_reply_hastens_its_commit…`, `held_replies.rs` | Nobody asks the owner |
| 71c32c15, [queues](860-queues-stay-at-the-client.md) | `behind_two_unanswered_batches…` | `behind_four_unanswered_batches…` | The bound is four |
| | `a_fault_is_excused_by_no_load…`, `a_machine_that_is_late_since_its_work_rose…` | The stories of `overload.rs` | A throttle has replaced that verdict |
| 6684dc0c | `a_worker_is_saturated_by_a_queue…` | `turns_are_long_or_saturated_by_a_queue…` | The same four rows, and one more |
| 94c28dd7, [no clock](731-no-clock-orders-two-histories.md) | `only_a_historys_own_rewind_gives_commits_up` | `a_rewind_gives_up_what_it_could_read_and_no_more…` | Times no longer decide |
| 745a594e, [stops](741-a-stop-that-no-leader-sees.md) | `a_start_from_disks_commits_no_version…` | `…_no_later_version…` | Renamed |
| | `a_stop_of_a_cluster_that_needs_its_store_costs_no_rollback…` | `…_loses_nothing_while_that_is_away` | **Asks less:** the world-line may end. The old one was expected to fail, and the promise is about losses |
| 060ce7b6, [D206](bug-D206-leader-that-loses-large-packets-stays.md) | `with_relays_a_leader_whose_zone_loses_large_packets_gives_way` | `with_relays_a_leader_finds_that_its_zone…` | **Asks less,** but `…_gives_way_though_every_report_is_small` asks the rest, with relays in half its seeds |
| 5b7b3ecf | `a_copy_catches_up_soon_after_the_last_fault` | `a_copy_that_is_catching_up_is_not_left_behind_again…` | It was one seed, expected to fail. The story has a planted bug |
| d357657f | `a_report_is_late_by_the_time_since_anyone_first_reached_its_version` | `late_commits_are_described_by_stage…` | That measure is gone. **In part:** the new test has the summary, and not how each stage is timed |
