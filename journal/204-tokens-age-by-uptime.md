# 204. Tokens age by how long the cluster has served

## The problem

Three things had three ages. A token aged by the cluster's clock, which every process ran and compared, and after a stop by a vote on wall clocks.
A receipt aged by its shard's monotonic clock, and a recovery cut by the leaders'. B17, B21 to B24, B26, B31, B41, B47, B56 and E53 were each a clock that was believed when it was wrong, and each fix left a narrower case.
[B30](bug-B30-jumped-clock-is-believed-after-restarts.md), [B48](bug-B48-whole-cluster-is-suspended.md) and [E60](bug-E60-native-token-from-an-old-view.md) stayed open.

The promise itself was at fault. B48's proof shows that no server knows how much calendar time has passed. Nor does a token need that: it expires only so that its receipt and its recovery cut can be dropped.

## The choice

There is one count, the *uptime*. The leader adds to it at each review, at most 250 ms at a time, and stores and announces it in the view, with the oldest date that is still good.
Tokens, receipts, recovery cuts and eras all age by it. [docs/mechanisms.md](../docs/architecture.md#everything-else) has the rules.

Let *lead* be how far the leader may count past what it has announced, and *lag* how old a view may be and still date a token in full.

- A token lives for at least the TTL. A view that shows uptime U dates it at U or later, when at most U + lead has been counted. The horizon passes U only at U + lead + TTL.
- A token is refused before its receipt goes. Its date is at most U + lag, so the horizon has passed it by U + lag + lead + TTL. Its stamp was current at U, so a shard keeps its receipt until U + TTL + 2 lead + margin, and the margin is no less than the lag.
  If a gateway is wrong about its view's age, the shard still refuses a stamp that it has dropped, so nothing runs twice.

This deleted `ClusterClock`, `WallClocks`, `Message::Clock`, the wall reading in each renewal, the workers' former clocks, and the clients' silences, leads and waking rounds.

## Options that were not taken

These were weighed by reading, and not built.

- *Add a stop's length once, at a claim.* Only a wall clock knows that length, so one fast clock would end every token (B41), unless the votes came back.
- *Date a token by its stamp alone,* and publish the oldest good stamp. An idle cluster's stamp stands still, so its tokens would never expire, or all at once.
- *Count nothing for a step that is too long.* The first draft did that. A starved leader whose every review came late would then count no time, and receipts would fill the memory.
- *Keep receipts for one lead less.* The first draft did that too. At the default TTL the lag equals the margin, so a gateway that lacked the last step could accept a token whose receipt had just gone.

## What it costs

- A token outlives a stop or a suspension of the whole cluster, however long. B48 is now the rule, and is listed among the limits. It is not fixed.
- A token is refused a little late: by up to about two minutes at the default TTL, or ten more if it was made during an outage.
- Each jump of the leader's clock takes up to 250 ms from a token's life.
- Receipts are kept two minutes longer by default, which is 0.14% more.
- An idle leader writes to its store once a minute, or sixteen times a TTL if that is more often. A busy one adds an entry of about 20 bytes to one write a second.
- After a step forward or a jump of a gateway's clock, its token commands wait for one confirmation, where they waited for three.
- A gateway that has been out of touch for a sixth of the TTL (one second to ten minutes) starts no token command until it is confirmed.
- A native client that has been out of touch for longer than that gives tokens with that much less life, and after a whole TTL gives none. It cannot tell being cut off from an outage. Before, such an outage aged the tokens too.
  If its own clock leaps by more than the TTL, it also gives none for one round trip.
- Tokens of earlier releases still need wall clocks once, for their age at the upgrade. Both the coordinator's and the gateway's must be ahead to end one early.

## Tests

The simulator has two new faults: a monotonic clock that jumps, and a suspension of one node or all. With wild clocks its checker used to excuse `BADTOKEN`, and no longer does.
Two of its checks timed a gateway's timeouts by true time, and failed under the new faults. One now goes by the gateway's clock, and the other excuses a timeout that a jump brought forward. Without those faults both are as before.
`no_jump_step_suspension_or_stop_ends_a_token_early_or_keeps_it_for_ever` (*the stories*, below) takes a used and an unused token through nine faults, among them both scenes of B30.
Four planted bugs are caught: counting a jump, counting ahead of what is announced, aging receipts by the worker's clock, and judging a token by an old view.
3,000 seeds were clean in each mode. On real processes, the independent check's run with wrong wall clocks passed, though it does not judge when tokens expire.
With a TTL of one second, receipts went after 11 to 12 s. The main job's speed was not measured for this change alone.

B30's test read the cluster's clock, so it was rewritten to read the horizon, under the same name. E60's test now demands the refusal that it allowed, and then a current stamp.
`a_token_is_judged_by_its_age_when_it_was_resumed` moves the horizon, where it changed the TTL. `a_token_idle_past_the_ttl_is_refused` and `an_era_is_remembered_for_as_long_as_its_tokens_live_…`
pass uptime, where they passed time on a clock, and the first now passes a lead more. The gateway's rig confirms its first view, as a worker does.
`a_gateway_that_wakes_from_a_suspension_…` now demands an answer at once for a token that is too young to have expired, where it demanded a wait.

These tests are gone. *The gateway's faults* is `no_fault_of_a_gateways_clocks_ends_a_live_token_or_runs_an_expired_one`.

| Gone | What guards it now |
| --- | --- |
| `a_token_expires_while_the_whole_cluster_is_suspended` (B48, expected to fail), `the_time_for_which_the_whole_cluster_was_stopped_ages_a_token`, `one_slow_wall_clock_does_not_keep_a_token_alive_after_a_stop`, `a_token_that_expired_in_an_outage_is_refused_soon_after_it` | **The rule is reversed.** `a_token_does_not_age_while_the_whole_cluster_is_suspended` and the stories demand the new one, and that the token expires afterwards |
| `a_token_lives_for_its_ttl_whatever_the_gateways_clocks_say`, `a_gateway_calls_no_token_expired_just_after_the_clusters_clock_has_jumped`, `a_short_jump_of_the_clock_expires_no_fresh_token_under_a_shorter_ttl`, `a_gateway_whose_clock_jumped_a_little_waits_until_it_is_right_and_runs_no_expired_token`, `a_silence_puts_off_a_refusal_by_no_more_than_its_length`, `a_step_of_the_wall_clock_costs_a_live_token_three_confirmations_at_most` | The gateway's faults. It allows one confirmation, and no delay of a refusal |
| `one_fast_wall_clock_does_not_end_a_token_after_a_stop`, `one_wrong_wall_clock_of_three_decides_nothing_before_a_stop_or_after_it`, `a_wall_clock_that_dated_a_token_too_late_does_not_end_it_by_going_further_ahead`, `a_new_leader_whose_wall_clock_is_behind_dates_no_token_before_it_has_heard_the_nodes`, `a_monotonic_clock_that_jumps_ahead_ages_no_token_on_other_machines`, `a_worker_that_jumped_and_was_cut_off_does_not_bring_a_replaced_clock_back` | The stories, and `each_leader_goes_on_from_the_stored_uptime_whatever_its_wall_clock_says` |
| `a_live_token_is_not_refused_before_a_new_leader_has_taken_over_the_clusters_clock`, `no_token_is_dated_by_a_clock_that_a_new_leader_may_yet_give_up` | `a_view_that_was_never_confirmed_neither_serves_a_token_nor_refuses_a_live_one` |
| `a_token_is_not_called_expired_by_a_clock_that_has_just_jumped` | `a_token_is_resumed_until_the_horizon_has_passed_it` |
| `a_token_from_before_the_cluster_had_a_clock_goes_by_the_middle_wall_clock_too` | `an_earlier_releases_token_keeps_its_age_through_the_upgrade_and_one_fast_clock_does_not_end_it` |
| `a_token_ages_while_it_is_idle_and_then_expires` | `a_tokens_replies_age_while_it_is_idle`, and the gateway's faults for the expiry |
| `a_worker_of_an_earlier_era_neither_confirms_the_view_nor_sets_the_clock` | The same, ending in `…_nor_sets_the_uptime` |
| `nor_do_the_confirmations_and_pauses_of_dropped_resumes` | `nor_do_the_confirmations_of_dropped_resumes`. A resume no longer pauses |
| `a_leader_that_was_suspended_takes_the_clusters_time_from_a_worker_that_was_not`, `a_leader_that_was_suspended_briefly_catches_up_and_keeps_its_clock`, `a_worker_is_told_the_time_with_its_next_grant_if_either_clock_may_have_jumped`, `a_leader_whose_clock_has_stood_still_is_told_the_time`, `a_clock_that_a_deposed_leader_has_only_just_started_is_given_up`, `one_that_subscribes_again_is_told_the_time_once_at_the_next_grant`, `a_worker_that_is_a_little_behind_and_out_of_touch_sets_no_gateway_back`, `a_gateway_that_alone_is_ahead_goes_back_to_the_clusters_clock`, `a_gateway_that_was_paused_is_not_set_back_by_the_times_that_waited_for_it`, `a_message_that_waited_for_long_hardly_sets_a_copy_back` | Nothing: they tested the copies of the cluster's clock, which are deleted |
| `a_leader_goes_by_the_middle_wall_clock_and_hears_the_nodes_anew_for_a_new_clock`, `a_leader_waits_only_a_lease_for_the_wall_clock_of_a_node_that_has_fallen_silent`, `a_new_leader_keeps_what_an_old_clock_knows_of_wall_clocks_unless_its_own_disagrees`, `a_token_waits_while_too_few_wall_clocks_are_heard_to_judge_it`, `a_time_that_comes_late_still_tells_of_the_wall_clocks` | Nothing: they tested the votes on wall clocks, which are deleted |

## An independent check

On real processes it retried one write through steps of the wall clock, a blackout that ended 400 days ahead, an old store, a paused and a cut-off gateway, a raised TTL, and an upgrade from 496776a.
The write never ran twice, its token was never refused early, and no refusal was taken back.

**Lowering the TTL refused a fresh token.** An idle cluster dates a token up to one lead early, which is a minute by default, and the horizon allowed only for the new TTL's lead.
After a restart with a TTL of 15 s, a token got `BADTOKEN` at 1.6 s. Now a claim notes that the lead has shortened, and for one TTL the horizon allows for the longest. That token is refused at 15.9 s.

A leader that dies loses what it has not stored, which is up to one step. With the coordinator killed every 2 s, a token with a TTL of 16 s was still good after 24 s, as was its receipt.

The changed tests are as strict as before, but for the reversed rule and the one lead by which a refusal may now be late. The deleted ones either have the guards in the table, or tested code that is gone.
