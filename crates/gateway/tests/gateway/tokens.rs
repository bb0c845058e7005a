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
    rig.keep_alive();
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
    // The TTL, and the most that the leader may have counted past its date.
    rig.confirm_uptime(3_600_001 + 60_300);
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

/// A token that was made when the cluster had served for this long.
fn token_of(uptime_ms: u64) -> String {
    let mut rig = Rig::new();
    rig.confirm_uptime(uptime_ms);
    let id = rig.connect();
    rig.new_token(id)
}

/// What a gateway that is in touch says of a token at that uptime, if the TTL is 3 s.
fn verdict_at(uptime_ms: u64, token: &str) -> String {
    let mut rig = with_a_short_ttl();
    rig.confirm_uptime(uptime_ms);
    let id = rig.connect();
    rig.say_codes(id, &format!("SESSION WAIT 0 {token}"))
}

fn with_a_short_ttl() -> Rig {
    let mut rig = Rig::new();
    rig.set_session_ttl(Duration::from_secs(3));
    rig
}

const CLOCK_FAULTS: [fn(&mut Rig); 8] = [
    |rig| rig.jump_ms(2500),
    |rig| rig.jump_ms(4500),
    |rig| rig.jump_ms(15_000),
    |rig| rig.jump_ms(86_400_000),
    |rig| rig.step_wall_days(2),
    |rig| rig.step_wall_days(-2),
    |rig| rig.suspend_ms(8000),
    |rig| rig.pass_ms(7_200_000),
];

#[test]
fn no_fault_of_a_gateways_clocks_ends_a_live_token_or_runs_an_expired_one() {
    for (nth, fault) in CLOCK_FAULTS.into_iter().enumerate() {
        let mut rig = with_a_short_ttl();
        rig.confirm_uptime(4000);
        fault(&mut rig);
        let [expired, live, new] = [(); 3].map(|()| rig.connect());
        let write = format!("SESSION DO {} INCR {{a}}", token_of(0));
        assert_eq!(rig.say_codes(expired, &write), "-BADTOKEN", "{nth}");
        rig.send(live, &format!("SESSION WAIT 0 {}", token_of(1000)));
        rig.send(new, "SESSION NEW");
        rig.keep_alive();
        rig.confirm();
        rig.pass_ms(5);
        assert_eq!((rig.hear(live).as_str(), rig.requests().len()), (":0", 0), "{nth}");
        let token = rig.hear(new).split(' ').nth(1).unwrap().to_owned();
        assert_eq!([7000, 7500].map(|ms| verdict_at(ms, &token)), [":0", "-BADTOKEN"], "{nth}");
    }
}

#[test]
fn a_fault_of_the_clocks_while_a_command_runs_adds_at_most_a_second_to_its_tokens_life() {
    for fault in &CLOCK_FAULTS[4..7] {
        let mut rig = with_a_short_ttl();
        let id = rig.connect();
        rig.send(id, &format!("SESSION DO {} INCR {{a}}", token_of(0)));
        fault(&mut rig);
        rig.serve();
        let token = rig.hear(id).split(' ').nth(2).unwrap().to_owned();
        assert_eq!([3000, 4500].map(|ms| verdict_at(ms, &token) == "-BADTOKEN"), [false, true]);
    }
}

/// What its worker sent before the pause is the first thing that it reads.
#[test]
fn a_gateway_that_wakes_from_a_suspension_runs_no_expired_token_and_dates_none_too_early() {
    for sleep_ms in [Rig::suspend_ms, Rig::pass_ms] {
        let mut rig = with_a_short_ttl();
        let [expired, live, new] = [(); 3].map(|()| rig.connect());
        sleep_ms(&mut rig, 4000);
        rig.send(expired, &format!("SESSION DO {} INCR {{a}}", token_of(0)));
        rig.keep_alive();
        rig.pass_ms(5);
        assert_eq!(rig.requests().len(), 0, "it ran an expired token");
        assert_eq!(rig.say(live, &format!("SESSION WAIT 0 {}", token_of(3900))), ":0");
        assert_eq!(rig.say(new, "SESSION NEW"), "");
        rig.confirm_uptime(4000);
        rig.pass_ms(5);
        assert_eq!(rig.hear_codes(expired), "-BADTOKEN");
        let token = rig.hear(new).split(' ').nth(1).unwrap().to_owned();
        assert_eq!((verdict_at(7000, &token).as_str(), rig.requests().len()), (":0", 0));
    }
}

#[test]
fn a_view_that_was_never_confirmed_neither_serves_a_token_nor_refuses_a_live_one() {
    let mut rig = Rig::without_view(None);
    rig.step_wall_days(2);
    rig.publish();
    let (id, token) = (rig.connect(), token_of(0));
    for (command, code) in [("INFO _", "-TRYAGAIN"), ("DO _ INCR {a}", "-INDOUBT")] {
        assert_eq!(rig.say(id, &format!("SESSION {}", command.replace('_', &token))), "");
        rig.pass_ms(OP_TIMEOUT_MS);
        assert_eq!(rig.hear_codes(id), code);
    }
    rig.confirm();
    assert_eq!(rig.say(id, &format!("SESSION WAIT 0 {token}")), ":0");
}

/// The leader was suspended too, so it has counted none of that time.
#[test]
fn a_token_does_not_age_while_the_whole_cluster_is_suspended() {
    let mut rig = with_a_short_ttl();
    let (id, write) = (rig.connect(), format!("SESSION DO {} INCR {{a}}", token_of(0)));
    rig.suspend_ms(8000);
    rig.keep_alive();
    rig.confirm_uptime(3000);
    rig.send(id, &write);
    rig.serve();
    assert!(rig.hear(id).ends_with(":1"));
    rig.confirm_uptime(3500);
    assert_eq!((rig.say_codes(id, &write).as_str(), rig.requests().len()), ("-BADTOKEN", 0));
}

/// Shards may have dropped receipts with that view's stamp, and then refuse the token's first write.
#[test]
fn no_new_token_is_stamped_by_a_view_that_is_older_than_any_receipt() {
    let mut rig = Rig::new();
    rig.set_session_ttl(Duration::from_secs(3600));
    rig.confirm_uptime(0);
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
        rig.confirm_uptime(0);
        rig.pass_ms(600_001);
        assert_eq!(rig.say(id, &command.replace('_', &token)), "", "{command}");
        for answer in ["", "$"] {
            rig.confirm();
            rig.pass_ms(5);
            assert_eq!(rig.hear(id).get(..1).unwrap_or(""), answer, "{command}");
        }
    }
}

#[test]
fn with_no_leader_only_a_gateway_that_was_never_confirmed_refuses_a_new_session() {
    let mut rig = Rig::without_view(None);
    rig.publish();
    let id = rig.connect();
    assert_eq!(rig.say(id, "SESSION NEW"), "");
    rig.pass_ms(OP_TIMEOUT_MS);
    assert_eq!(rig.hear_codes(id), "-TRYAGAIN");

    rig.confirm_uptime(OP_TIMEOUT_MS);
    rig.pass_ms(600_000);
    assert_starts(rig.say(id, "SESSION NEW"), "$");
}

#[test]
fn the_end_of_a_transaction_that_comes_alone_is_in_doubt() {
    for port in [Port::Session, Port::Fast, Port::Durable] {
        let mut rig = Rig::new();
        let (first, second) = (rig.connect(), rig.connect_to(port));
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
        assert_eq!(rig.say(begun, "MULTI") + &rig.say(begun, "DISCARD"), "+OK+OK");
        for command in ["MULTI", "INCR {a}", "INCR {a}"] {
            assert_eq!(rig.say(id, command), "");
        }
        let early = rig.say(id, "EXEC");
        rig.serve();
        rig.commit();
        rig.publish();
        assert_starts(early + &rig.hear(id), "+OK +QUEUED +QUEUED");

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
