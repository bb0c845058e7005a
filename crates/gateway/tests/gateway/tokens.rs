//! Token sessions at a gateway whose view may be behind.

use std::time::Duration;

use tidemark_command::Reply;
use tidemark_dpr::{ShardId, WorldLine};
use tidemark_gateway::{ConnectionId, Port};
use tidemark_proto::Outcome;

use crate::assert_starts;
use crate::rig::{OP_TIMEOUT_MS, Rig};

/// A token whose one write the gateway does not know to be committed.
fn after_one_write() -> (Rig, ConnectionId, String) {
    let mut rig = Rig::new();
    let id = rig.connect();
    let token = rig.new_token(id);
    let token = rig.run(id, &token, "INCR {a}");
    (rig, id, token)
}

#[test]
fn a_stale_view_never_gives_a_tokens_commit_point() {
    for question in ["INFO", "WAIT 0"] {
        let (mut rig, id, token) = after_one_write();
        rig.commit();
        assert_eq!(rig.say(id, &format!("SESSION {question} {token}")), "");
        rig.confirm();
        assert!(rig.hear(id).ends_with(":1"));
        let unconfirmed = rig.say(id, &format!("SESSION {question} {token}"));
        assert!(unconfirmed.ends_with(":1"), "what is all committed needs no confirming");
    }
}

#[test]
fn a_gateway_that_cannot_confirm_says_so_and_stays_open() {
    for question in ["INFO", "WAIT 10", "ACK 2"] {
        let (mut rig, id, token) = after_one_write();
        rig.say(id, &format!("SESSION {question} {token}"));
        rig.pass_ms(10);
        rig.pass_ms(OP_TIMEOUT_MS);
        assert_starts(rig.hear(id), "-TRYAGAIN");
        assert_eq!(rig.say(id, "PING"), "+PONG");
    }
}

#[test]
fn a_wait_ends_at_commit_or_at_its_limit_with_a_confirmed_figure() {
    let (mut rig, id, token) = after_one_write();
    rig.say(id, &format!("SESSION WAIT 100 {token}; SESSION WAIT 100 {token}"));
    rig.confirm();
    rig.pass_ms(100);
    assert_eq!(rig.hear(id), "");
    rig.confirm();
    assert_eq!(rig.hear(id), ":0");
    rig.commit();
    rig.publish();
    assert_eq!(rig.hear(id), ":1");
}

#[test]
fn a_wait_that_outlasts_a_pause_of_its_gateway_gets_a_quarter_of_the_timeout_to_confirm() {
    let (mut rig, id, token) = after_one_write();
    rig.say(id, &format!("SESSION WAIT 100 {token}"));
    rig.pass_ms(2 * OP_TIMEOUT_MS);
    assert_eq!(rig.hear(id), "");
    rig.pass_ms(OP_TIMEOUT_MS / 4);
    assert_starts(rig.hear(id), "-TRYAGAIN");
}

#[test]
fn the_time_that_a_wait_spends_without_a_view_comes_out_of_its_timeout() {
    let (_, _, token) = after_one_write();
    let mut rig = Rig::without_view(None);
    let id = rig.connect();
    rig.say(id, &format!("SESSION WAIT 100 {token}"));
    rig.pass_ms(OP_TIMEOUT_MS - 100);
    rig.publish();
    rig.pass_ms(100);
    assert_eq!(rig.hear(id), "");
    rig.pass_ms(OP_TIMEOUT_MS / 4);
    assert_starts(rig.hear(id), "-TRYAGAIN");
}

#[test]
fn an_ack_from_ahead_of_the_view_is_confirmed_before_it_is_judged() {
    let (mut rig, id, token) = after_one_write();
    rig.roll_back();
    assert_eq!(rig.say(id, &format!("SESSION ACK 2 {token}")), "");
    rig.confirm();
    assert_starts(rig.hear(id), "$");
    assert_eq!(rig.say(id, &format!("SESSION ACK 3 {token}")), "");
    rig.confirm();
    assert_starts(rig.hear(id), "-ERR this session was not rolled back to world-line 3");
}

#[test]
fn an_ack_may_be_repeated_and_outlives_later_rollbacks_without_accepting_them() {
    let (mut rig, id, old) = after_one_write();
    rig.roll_back();
    rig.publish();
    let ack = |rig: &mut Rig, token: &str| {
        rig.say(id, &format!("SESSION ACK 2 {token}")).split(' ').nth(1).unwrap().to_owned()
    };
    let new = ack(&mut rig, &old);
    let used = rig.run(id, &new, "INCR {a}");
    rig.roll_back();
    rig.publish();
    for token in [ack(&mut rig, &old), ack(&mut rig, &new)] {
        let info = rig.say(id, &format!("SESSION INFO {token}"));
        assert_eq!(info, "*6 $9 worldline :3 $6 issued :0 $9 committed :0");
    }
    let used = ack(&mut rig, &used);
    let info = rig.say(id, &format!("SESSION INFO {used}"));
    assert_starts(info, "-ROLLBACK worldline=3 kept=0 issued=1 ");
}

#[test]
fn a_retry_is_never_told_that_it_did_not_run() {
    let (mut rig, id, token) = after_one_write();
    let retry = format!("SESSION RETRY {token} INCR {{a}}");
    rig.say(id, &retry);
    rig.respond(Outcome::OutOfMemory, &Reply::Nil);
    rig.stop_serving();
    rig.pass_ms(OP_TIMEOUT_MS);
    assert_starts(rig.hear(id), "-INDOUBT");
    rig.say(id, &retry);
    rig.pass_ms(OP_TIMEOUT_MS);
    assert_starts(rig.hear(id), "-INDOUBT");

    let mut blind = Rig::without_view(None);
    let id = blind.connect();
    blind.say(id, &format!("{retry}; SESSION DO {token} INCR {{a}}; SESSION NEW"));
    blind.pass_ms(OP_TIMEOUT_MS);
    assert_eq!(blind.hear_codes(id), "-INDOUBT -INDOUBT -TRYAGAIN");
}

#[test]
fn a_write_that_may_be_an_unseen_repeat_is_never_told_that_it_did_not_run() {
    for (command, error) in [("INCR {a}", "-INDOUBT"), ("GET {a}", "-TRYAGAIN")] {
        let (mut rig, id, token) = after_one_write();
        rig.stop_serving();
        rig.say(id, &format!("SESSION DO {token} {command}"));
        rig.pass_ms(OP_TIMEOUT_MS);
        assert_starts(rig.hear(id), error);
    }
}

#[test]
fn a_retry_is_answered_only_once_committed() {
    let (mut rig, id, token) = after_one_write();
    rig.say(id, &format!("SESSION RETRY {token} INCR {{a}}"));
    rig.serve();
    assert_eq!(rig.hear(id), "");
    rig.commit();
    rig.publish();
    assert_starts(rig.hear(id), "*2 $");
}

#[test]
fn a_receipt_is_released_by_the_next_command_and_by_nothing_else() {
    let (mut rig, id, token) = after_one_write();
    rig.say(id, &format!("SESSION INFO {token}"));
    rig.confirm();
    rig.hear(id);
    rig.pass_ms(300);
    assert_eq!(rig.releases, []);
    let token = rig.run(id, &token, "GET {b}");
    rig.run(id, &token, "GET {b}");
    rig.pass_ms(300);
    let released = rig.releases.iter().map(|hint| (hint.worldline, hint.shard, hint.number));
    assert_eq!(released.collect::<Vec<_>>(), [(WorldLine(1), ShardId(1), 1)]);
}

#[test]
fn a_lost_token_releases_nothing_because_its_numbers_are_used_again() {
    let (mut rig, id, token) = after_one_write();
    rig.roll_back();
    rig.publish();
    assert_starts(rig.say(id, &format!("SESSION DO {token} GET {{b}}")), "-ROLLBACK");
    let token =
        rig.say(id, &format!("SESSION ACK 2 {token}")).split(' ').nth(1).unwrap().to_owned();
    rig.run(id, &token, "GET {b}");
    rig.pass_ms(300);
    assert_eq!(rig.releases, []);
}

#[test]
fn a_token_idle_past_the_ttl_is_refused() {
    let (mut rig, id, token) = after_one_write();
    rig.confirm();
    rig.pass_ms(3_600_001);
    for command in ["DO _ GET k", "RETRY _ GET k", "INFO _", "WAIT 1 _", "ACK 1 _"] {
        let command = command.replace('_', &token);
        assert_starts(rig.say(id, &format!("SESSION {command}")), "-BADTOKEN");
    }
}

#[test]
fn a_tokens_transaction_ends_even_if_the_gateway_has_no_view_to_run_it_by() {
    for (verb, error) in [("DO", "-INDOUBT"), ("RETRY", "-INDOUBT")] {
        let mut rig = Rig::without_view(None);
        let id = rig.connect();
        rig.say(id, &format!("MULTI; INCR a; SESSION {verb} token EXEC"));
        rig.pass_ms(OP_TIMEOUT_MS);
        assert_starts(rig.hear(id), error);
        assert_eq!(rig.say(id, "MULTI"), "+OK");
    }
}

#[test]
fn a_token_from_an_unknown_era_is_refused_only_by_a_confirmed_view() {
    let mut other = Rig::new();
    other.begin_era(1);
    other.publish();
    let id = other.connect();
    let token = other.new_token(id);
    for (era, answer) in [(1, ":0"), (2, "-BADTOKEN")] {
        let mut rig = Rig::new();
        let id = rig.connect();
        rig.begin_era(era);
        assert_eq!(rig.say(id, &format!("SESSION WAIT 0 {token}")), "");
        rig.confirm();
        rig.pass_ms(5);
        assert_starts(rig.hear(id), answer);
    }

    let mut rig = Rig::new();
    let id = rig.connect();
    rig.say(id, &format!("SESSION DO {token} INCR {{a}}"));
    rig.pass_ms(OP_TIMEOUT_MS);
    assert_starts(rig.hear(id), "-INDOUBT");
    assert!(rig.requests().is_empty());
}

#[test]
fn a_gateway_that_lags_does_not_make_a_token_forget_how_far_it_has_seen() {
    let (mut ahead, id, token) = after_one_write();
    ahead.commit();
    ahead.publish();
    let token = ahead.run(id, &token, "GET {a}");
    let mut lagging = Rig::new();
    let id = lagging.connect();
    let token = lagging.run(id, &token, "GET {a}");

    let mut copy = Rig::new();
    let id = copy.connect();
    copy.begin_era(1);
    copy.publish();
    copy.say(id, &format!("SESSION DO {token} INCR {{b}}"));
    copy.confirm();
    copy.pass_ms(5);
    assert_starts(copy.hear(id), "-BADTOKEN");
}

/// The leader's machine has restarted with its wall clock two days ahead. The old clock began a week ago.
#[test]
fn a_live_token_is_not_refused_before_a_new_leader_has_taken_over_the_clusters_clock() {
    let mut before = Rig::new();
    before.tell_time(-7, 7);
    before.confirm();
    let id = before.connect();
    let token = before.new_token(id);
    for has_new_clock in [true, false] {
        let mut rig = Rig::new();
        rig.step_wall_days(2);
        if has_new_clock {
            rig.tell_time(0, 0);
        }
        let id = rig.connect();
        for (command, code) in [("INFO _", "-TRYAGAIN"), ("DO _ INCR {a}", "-INDOUBT")] {
            assert_eq!(rig.say(id, &format!("SESSION {}", command.replace('_', &token))), "");
            rig.pass_ms(OP_TIMEOUT_MS);
            assert_eq!(rig.hear_codes(id), code);
        }
    }
    for (elapsed_days, answer) in [(7, ":0"), (8, "-BADTOKEN")] {
        let mut rig = Rig::new();
        rig.step_wall_days(2);
        rig.tell_time(0, 0);
        let id = rig.connect();
        assert_eq!(rig.say(id, &format!("SESSION WAIT 0 {token}")), "");
        rig.tell_time(-9, elapsed_days);
        rig.confirm();
        rig.pass_ms(5);
        assert_eq!(rig.hear_codes(id), answer);
    }
}

/// The same, but that wall clock is two days behind, and then put right.
#[test]
fn no_token_is_dated_by_a_clock_that_a_new_leader_may_yet_give_up() {
    let mut rig = Rig::new();
    rig.step_wall_days(-2);
    rig.tell_time(0, 0);
    let id = rig.connect();
    rig.send(id, "SESSION NEW");
    rig.tell_time(-5, 7);
    rig.confirm();
    rig.pass_ms(5);
    let token = rig.hear(id).split(' ').nth(1).unwrap().to_owned();
    rig.step_wall_days(2);
    // The step may have been a suspension.
    (0..3).for_each(|_| rig.confirm());
    assert_eq!(rig.say(id, &format!("SESSION WAIT 0 {token}")), ":0");
}

/// The monotonic clock that jumps is this gateway's, or that of the worker which tells it the time.
#[test]
fn a_gateway_calls_no_token_expired_just_after_the_clusters_clock_has_jumped() {
    for (is_own, is_real) in [(true, false), (false, false), (true, true)] {
        let mut rig = Rig::new();
        rig.tell_time(0, 0);
        rig.confirm();
        let id = rig.connect();
        let question = format!("SESSION WAIT 0 {}", rig.new_token(id));
        if is_own {
            rig.pass_ms(86_400_000);
            rig.step_wall_days(-1);
        }
        assert_eq!(rig.say(id, &question), if is_own { "" } else { ":0" });
        rig.publish();
        rig.tell_time(0, 1);
        rig.confirm();
        assert_eq!(rig.say(id, if is_own { "" } else { &question }), "");
        if is_real {
            rig.pass_ms(OP_TIMEOUT_MS);
            rig.pass_ms(20_000 - OP_TIMEOUT_MS);
            assert_eq!(rig.say_codes(id, &question), "-TRYAGAIN -BADTOKEN");
        } else {
            rig.tell_time(-2, 2);
            rig.pass_ms(5);
            assert_eq!(rig.hear(id), ":0");
        }
    }
}

/// A native client decides by the same function whether to trust its clock.
#[test]
fn a_short_jump_of_the_clock_expires_no_fresh_token_under_a_shorter_ttl() {
    let [(mut sound, there), (mut jumping, here)] = [(); 2].map(|()| {
        let mut rig = Rig::new();
        rig.set_session_ttl(Duration::from_secs(8));
        rig.confirm_time(0);
        let id = rig.connect();
        (rig, id)
    });
    let question = format!("SESSION WAIT 0 {}", sound.new_token(there));
    assert_eq!(jumping.say_codes(here, &question), ":0");
    jumping.jump_ms(15_000);
    assert_ne!(jumping.say_codes(here, &question), "-BADTOKEN", "it is fresh");
}

/// Lets the rig's clock run through these milliseconds, with a worker that is in touch with the leader.
fn stay_in_touch(rig: &mut Rig, span_ms: std::ops::Range<u64>) {
    for ms in span_ms.step_by(250) {
        if ms % 10_000 == 0 {
            rig.confirm_time(ms)
        } else {
            rig.confirm()
        }
        if std::mem::take(&mut rig.has_asked_time) {
            rig.tell_elapsed(ms);
        }
        rig.pass_ms(250);
    }
}

/// A token that was made when the cluster's clock showed this.
fn token_of(elapsed_ms: u64) -> String {
    let mut rig = Rig::new();
    rig.confirm_time(elapsed_ms);
    let id = rig.connect();
    rig.new_token(id)
}

#[test]
fn a_gateway_whose_clock_jumped_a_little_waits_until_it_is_right_and_runs_no_expired_token() {
    for jump_ms in [2500, 4500, 15_000, 29_000] {
        let mut rig = Rig::new();
        rig.set_session_ttl(Duration::from_secs(2));
        stay_in_touch(&mut rig, 0..250);
        rig.jump_ms(jump_ms);
        for ms in (250..60_000u64).step_by(250) {
            let [fresh, expired] = [ms, ms.saturating_sub(2250)].map(|made_ms| {
                let id = rig.connect();
                rig.say_codes(id, &format!("SESSION WAIT 0 {}", token_of(made_ms)))
            });
            let (is_right, is_sure) = (ms > 10_000, ms > 10_000);
            assert!(fresh == ":0" || (fresh.is_empty() && !is_right), "{jump_ms} {ms}: {fresh}");
            assert!(expired == "-BADTOKEN" || (expired.is_empty() && !is_sure), "{jump_ms} {ms}");
            stay_in_touch(&mut rig, ms..ms + 250);
        }
    }
}

#[test]
fn a_silence_puts_off_a_refusal_by_no_more_than_its_length() {
    let mut rig = Rig::new();
    rig.set_session_ttl(Duration::from_secs(8));
    stay_in_touch(&mut rig, 0..7000);
    rig.pass_ms(1750);
    stay_in_touch(&mut rig, 8750..9000);
    let id = rig.connect();
    assert_eq!(rig.say(id, &format!("SESSION DO {} INCR {{a}}", token_of(0))), "");
    stay_in_touch(&mut rig, 9000..10_250);
    assert_eq!((rig.hear_codes(id).as_str(), rig.requests().len()), ("-BADTOKEN", 0));
}

/// The simulator found this, when a silence was allowed for during 30 s.
#[test]
fn a_token_that_expired_in_an_outage_is_refused_soon_after_it() {
    let mut rig = Rig::new();
    rig.set_session_ttl(Duration::from_secs(8));
    stay_in_touch(&mut rig, 0..1000);
    rig.pass_ms(20_000);
    stay_in_touch(&mut rig, 21_000..23_500);
    let id = rig.connect();
    assert_eq!(rig.say_codes(id, &format!("SESSION WAIT 0 {}", token_of(15_000))), "-BADTOKEN");
}

/// That worker was suspended, and no leader has corrected it yet.
#[test]
fn a_worker_that_is_a_little_behind_and_out_of_touch_sets_no_gateway_back() {
    let mut rig = Rig::new();
    rig.set_session_ttl(Duration::from_secs(8));
    rig.confirm_time(0);
    rig.pass_ms(4000);
    for elapsed_ms in [0, 6000] {
        rig.publish();
        rig.tell_elapsed(elapsed_ms);
        rig.pass_ms(if elapsed_ms == 0 { 6000 } else { 0 });
    }
    let id = rig.connect();
    assert_ne!(rig.say(id, &format!("SESSION WAIT 0 {}", token_of(0))), ":0");
}

/// Its worker was suspended too, and is told the time only after its first grant.
#[test]
fn a_gateway_that_wakes_from_a_suspension_runs_no_expired_token_and_dates_none_too_early() {
    let mut rig = Rig::new();
    rig.set_session_ttl(Duration::from_secs(3));
    rig.confirm_time(0);
    let [expired, live, new] = [(); 3].map(|()| rig.connect());
    rig.suspend_ms(4000);
    rig.send(expired, &format!("SESSION DO {} INCR {{a}}", token_of(0)));
    assert_eq!(rig.requests().len(), 0, "it ran an expired token");
    assert_eq!(rig.say(live, &format!("SESSION WAIT 0 {}", token_of(3900))), "");
    assert_eq!(rig.say(new, "SESSION NEW"), "");
    assert!(rig.has_asked_time);
    for elapsed_ms in [0, 4000, 4000] {
        rig.confirm_time(elapsed_ms);
        rig.pass_ms(5);
    }
    assert_eq!([expired, live].map(|id| rig.hear_codes(id)), ["-BADTOKEN", ":0"]);
    let token = rig.hear(new).split(' ').nth(1).unwrap().to_owned();
    assert_eq!(rig.say(new, &format!("SESSION WAIT 0 {token}")), ":0");
    assert_eq!(rig.requests().len(), 0);
}

/// The leader's copy has stood still too, so it confirms the old time.
#[test]
#[should_panic(expected = "open bug B48:")]
fn a_token_expires_while_the_whole_cluster_is_suspended() {
    let mut rig = Rig::new();
    rig.set_session_ttl(Duration::from_secs(5));
    rig.confirm_time(0);
    let id = rig.connect();
    rig.suspend_ms(8000);
    rig.send(id, &format!("SESSION DO {} INCR {{a}}", token_of(0)));
    stay_in_touch(&mut rig, 0..2000);
    assert!(rig.requests().is_empty(), "open bug B48: an expired token runs");
}

#[test]
fn a_step_of_the_wall_clock_costs_a_live_token_three_confirmations_at_most() {
    for (days, expected) in [(2, ["", "", "", ":0"]), (-2, [":0", "", "", ""])] {
        let mut rig = Rig::new();
        rig.confirm_time(0);
        let id = rig.connect();
        rig.step_wall_days(days);
        rig.send(id, &format!("SESSION WAIT 0 {}", token_of(0)));
        let heard = [(); 4].map(|()| {
            let heard = rig.hear(id);
            rig.confirm();
            rig.pass_ms(5);
            heard
        });
        assert_eq!(heard, expected);
    }
}

/// Shards may have dropped receipts with that view's stamp, and then refuse the token's first write.
#[test]
fn no_new_token_is_stamped_by_a_view_that_is_older_than_any_receipt() {
    let mut rig = Rig::new();
    rig.set_session_ttl(Duration::from_secs(3600));
    rig.confirm_time(0);
    let id = rig.connect();
    rig.pass_ms(5000);
    assert_starts(rig.say(id, "SESSION NEW"), "$");
    rig.pass_ms(7_200_000);
    let reply = rig.say(id, "SESSION NEW");
    assert!(!reply.starts_with('$'), "it gave a token after two hours of silence");
    rig.pass_ms(OP_TIMEOUT_MS);
    assert_eq!(rig.hear_codes(id), "-TRYAGAIN");
}

/// An `ACK` gives a token with a new date too. The first confirmation may have waited through a pause.
#[test]
fn an_old_view_gives_tokens_again_once_it_is_confirmed_on_request() {
    for command in ["SESSION NEW", "SESSION ACK 2 _"] {
        let (mut rig, id, token) = after_one_write();
        rig.roll_back();
        rig.confirm_time(0);
        rig.pass_ms(600_001);
        assert_eq!(rig.say(id, &command.replace('_', &token)), "", "{command}");
        for answer in ["", "$"] {
            rig.confirm();
            rig.pass_ms(5);
            assert_eq!(rig.hear(id).get(..1).unwrap_or(""), answer, "{command}");
        }
    }
}

/// The workers that jumped with it have restarted, so the leader replaces no clock.
#[test]
fn a_gateway_that_alone_is_ahead_goes_back_to_the_clusters_clock() {
    let mut rig = Rig::new();
    rig.confirm_time(0);
    let id = rig.connect();
    let question = format!("SESSION WAIT 0 {}", rig.new_token(id));
    rig.pass_ms(86_400_000);
    rig.step_wall_days(-1);
    for elapsed_ms in [0, 10_000, 20_000] {
        rig.confirm_time(elapsed_ms);
        rig.pass_ms(10_000);
    }
    assert_eq!(rig.say_codes(id, &question), ":0");
}

/// Each pause lasts for twice the TTL, so a token that was dated by those messages would be dead.
#[test]
fn a_gateway_that_was_paused_is_not_set_back_by_the_times_that_waited_for_it() {
    let mut rig = Rig::new();
    rig.confirm_time(0);
    let id = rig.connect();
    for paused_at_ms in [0, 7_220_000] {
        rig.pass_ms(7_200_000);
        rig.confirm_time(paused_at_ms + 10_000);
        rig.confirm_time(paused_at_ms + 20_000);
        let question = format!("SESSION WAIT 0 {}", rig.new_token(id));
        rig.pass_ms(20_000);
        rig.confirm_time(paused_at_ms + 7_220_000);
        assert_eq!(rig.say_codes(id, &question), ":0");
    }
}

#[test]
fn with_no_leader_only_a_gateway_that_was_never_confirmed_refuses_a_new_session() {
    let mut rig = Rig::new();
    rig.tell_time(0, 0);
    let id = rig.connect();
    assert_eq!(rig.say(id, "SESSION NEW"), "");
    rig.pass_ms(OP_TIMEOUT_MS);
    assert_eq!(rig.hear_codes(id), "-TRYAGAIN");

    rig.confirm_time(OP_TIMEOUT_MS);
    rig.pass_ms(600_000);
    assert_starts(rig.say(id, "SESSION NEW"), "$");
}

#[test]
fn the_end_of_a_transaction_that_comes_alone_is_in_doubt() {
    for port in [Port::Session, Port::Fast, Port::Durable] {
        let mut rig = Rig::new();
        let (first, second) = (rig.connect_to(port), rig.connect_to(port));
        let token = rig.new_token(first);
        let whole = format!("MULTI; INCR {{a}}; SESSION DO {token} EXEC");
        assert_eq!(rig.say(first, &whole), "+OK +QUEUED");
        rig.serve();
        // A stock client repeats only what was unanswered when its connection broke.
        for verb in ["DO", "RETRY"] {
            assert_starts(rig.say(second, &format!("SESSION {verb} {token} exec")), "-INDOUBT");
        }
        assert_starts(rig.say(second, &format!("SESSION DO {token} EXEC now")), "-ERR");
        assert_eq!((rig.ran, rig.requests().len()), (1, 0));
    }
}

#[test]
fn a_library_is_answered_for_no_part_of_a_transaction_that_it_is_still_writing() {
    for port in [Port::Session, Port::Fast, Port::Durable] {
        let mut rig = Rig::new();
        let (begun, id) = (rig.connect(), rig.connect_stock(port));
        let token = rig.new_token(id);
        assert_eq!(rig.say(begun, "MULTI") + &rig.say(begun, "DISCARD"), "+OK+OK");
        for command in ["MULTI", "INCR {a}", "INCR {a}"] {
            assert_eq!(rig.say(id, command), "");
        }
        assert_eq!(rig.say(id, &format!("SESSION DO {token} EXEC")), "+OK +QUEUED +QUEUED");
        rig.serve();
        rig.hear(id);

        // One that waits for each reply is held up once.
        assert_eq!(rig.say(id, "MULTI"), "");
        rig.pass_ms(2);
        assert_eq!(rig.hear(id), "+OK");
        assert_eq!(rig.say(id, "INCR {a}"), "+QUEUED");
    }
}

#[test]
fn a_token_that_is_ahead_of_the_view_is_judged_again_if_that_changes_while_its_command_waits() {
    let (mut ahead, id, token) = after_one_write();
    ahead.commit();
    ahead.publish();
    let token = ahead.run(id, &token, "GET {a}");
    for command in ["DO _ INCR {a}", "WAIT 1000 _", "INFO _"] {
        let mut lagging = Rig::new();
        let id = lagging.connect();
        lagging.set_second_shard_serving(false);
        assert_eq!(lagging.say(id, &format!("SESSION {}", command.replace('_', &token))), "");

        // The cluster starts from a snapshot, and commits as many versions as it has lost.
        lagging.begin_era(1);
        (0..3).for_each(|_| lagging.commit());
        lagging.set_second_shard_serving(true);
        lagging.confirm();
        lagging.pass_ms(5);
        assert!(lagging.requests().is_empty(), "{command}");
        assert_eq!(lagging.hear_codes(id), "-BADTOKEN", "{command}");
    }
}
