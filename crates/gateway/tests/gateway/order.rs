//! A connection's own session.

use tidemark_command::Reply;
use tidemark_dpr::Version;
use tidemark_gateway::Port;
use tidemark_proto::{Busy, Outcome};

use crate::assert_starts;
use crate::rig::{OP_TIMEOUT_MS, Rig};

#[test]
fn nothing_overtakes_an_unanswered_command() {
    let mut rig = Rig::new();
    let id = rig.connect();
    assert_eq!(rig.say(id, "DEBIT {a} 5; PING; INCRBY {b} 5"), "");
    assert_eq!(rig.requests(), [["debit"]]);
    rig.serve();
    assert_eq!(rig.hear(id), ":1 +PONG");
    assert_eq!(rig.requests(), [["incrby"]]);
}

#[test]
fn a_reply_waits_only_a_moment_for_the_rest_of_its_pipeline() {
    let mut rig = Rig::new();
    let id = rig.connect();
    rig.say(id, "GET {a}; GET {b}; GET {a}");
    rig.serve();
    assert_eq!(rig.hear(id), "");
    rig.pass_ms(2);
    assert_eq!(rig.hear(id), ":1");
}

#[test]
fn a_command_that_was_refused_is_not_put_in_doubt_at_the_last_moment() {
    let mut rig = Rig::new();
    let id = rig.connect();
    rig.say(id, "DEBIT {a} 5");
    rig.respond(Outcome::Busy(Busy::NotServing), &Reply::Nil);
    rig.pass_ms(OP_TIMEOUT_MS - 1);
    rig.pass_ms(1);
    assert_starts(rig.hear(id), "-TRYAGAIN");
}

#[test]
fn a_commands_time_runs_from_when_it_arrived() {
    let mut rig = Rig::new();
    let id = rig.connect();
    rig.say(id, "GET {a}");
    rig.pass_ms(100);
    rig.say(id, "GET {b}");
    rig.pass_ms(OP_TIMEOUT_MS / 2);
    rig.serve();
    rig.pass_ms(OP_TIMEOUT_MS / 2 - 1);
    assert_eq!(rig.hear(id), ":1");
    rig.pass_ms(1);
    assert_starts(rig.hear(id), "-INDOUBT");
}

#[test]
fn a_pipeline_that_keeps_moving_may_outlast_the_timeout() {
    let mut rig = Rig::new();
    let id = rig.connect();
    rig.say(id, &["GET {a}; GET {b}"; 10].join(";"));
    for _ in 0..20 {
        rig.pass_ms(OP_TIMEOUT_MS / 4 - 1);
        rig.serve();
    }
    assert_eq!(rig.hear(id), [":1"; 20].join(" "));
}

#[test]
fn a_cluster_wide_command_has_one_timeout_for_all_of_its_shards() {
    let mut rig = Rig::new();
    let id = rig.connect();
    rig.say(id, "DBSIZE");
    rig.pass_ms(OP_TIMEOUT_MS / 2);
    rig.serve();
    rig.pass_ms(OP_TIMEOUT_MS / 2);
    assert_starts(rig.hear(id), "-INDOUBT");
}

#[test]
fn neighbours_for_one_shard_travel_together_and_each_takes_a_number() {
    let mut rig = Rig::new();
    let id = rig.connect();
    rig.say(id, "GET {a}; INCR {a}; GET {a}; GET {b}; DEL {b}; INCR {b}; NOSUCH {b}; GET {b}");
    // The first run is short, and a command that can be refused at the memory limit joins no run
    // whose first command could not be.
    for run in [&["get"][..], &["incr", "get"], &["get", "del"], &["incr"], &["get"]] {
        assert_eq!(rig.requests(), [run]);
        rig.serve();
    }
    assert!(rig.say(id, "SESSION INFO").ends_with("issued :7 $9 committed :0"));
}

#[test]
fn every_command_of_a_lost_run_hears_of_the_rollback() {
    let mut rig = Rig::new();
    let id = rig.connect();
    rig.say(id, "INCR {a}; INCR {b}; INCR {b}; SESSION WAIT 9; SESSION ACK 2; SESSION INFO");
    rig.serve();
    rig.roll_back();
    rig.publish();
    let told = "-ROLLBACK worldline=2 kept=0 issued=1 means that this session's operations after \
                number 0 are lost; send SESSION ACK 2 to go on "
        .repeat(3);
    let info = "*6 $9 worldline :2 $6 issued :0 $9 committed :0";
    assert_eq!(rig.hear(id), format!(":1 {told}+OK {info}"));
}

#[test]
fn commands_already_received_run_after_the_peer_stops_sending() {
    let mut rig = Rig::new();
    let id = rig.connect();
    rig.gateway.handle_input(id, b"INCR {a}\nINCR {b}\n*2\r\n$4\r\nINCR\r\n$3\r\n{a");
    rig.gateway.handle_end(id);
    rig.settle();
    rig.serve();
    rig.serve();
    assert_eq!(rig.hear(id), ":1 :1");
    assert!(rig.gateway.is_finished(id) && rig.requests().is_empty());
}

#[test]
fn a_broken_connection_keeps_its_name_until_its_request_is_back() {
    let mut rig = Rig::new();
    let id = rig.connect();
    rig.say(id, "INCR {a}; INCR {b}");
    rig.gateway.handle_reset(id);
    rig.settle();
    assert!(!rig.gateway.is_finished(id));
    rig.serve();
    assert!(rig.gateway.is_finished(id) && rig.requests().is_empty());
}

#[test]
fn a_command_waits_for_the_first_view_but_not_past_its_time() {
    let mut rig = Rig::without_view(None);
    let (early, late) = (rig.connect(), rig.connect());
    rig.say(early, "GET {a}");
    rig.pass_ms(OP_TIMEOUT_MS - 1);
    assert_eq!(rig.say(late, "GET {a}") + &rig.say(early, "PING"), "");
    rig.pass_ms(1);
    assert_eq!(rig.hear_codes(early), "-TRYAGAIN +PONG");
    rig.publish();
    assert_eq!(rig.say_codes(early, "GET {a}"), "-HALTED");
    rig.serve();
    assert_eq!(rig.hear(late), ":1");
}

#[test]
fn a_flush_that_stops_half_way_is_never_said_not_to_have_run() {
    let mut rig = Rig::new();
    let id = rig.connect();
    rig.say(id, "FLUSHALL");
    rig.respond(Outcome::Ran(Version(1)), &Reply::Status("OK".into()));
    rig.respond(Outcome::Busy(Busy::NotServing), &Reply::Nil);
    rig.pass_ms(OP_TIMEOUT_MS);
    assert_starts(rig.hear(id), "-INDOUBT");
}

#[test]
fn a_flush_gets_rollback_only_if_no_shard_stays_emptied() {
    for (is_first_kept, code) in [(true, "-INDOUBT"), (false, "-ROLLBACK")] {
        let mut rig = Rig::with_shards(3);
        let id = rig.connect();
        rig.say(id, "FLUSHALL");
        rig.serve();
        if is_first_kept {
            rig.commit();
        }
        rig.serve();
        rig.roll_back();
        rig.publish();
        assert_starts(rig.hear(id), code);
        let kept = u8::from(is_first_kept);
        assert_starts(rig.say(id, "GET {a}"), &format!("-ROLLBACK worldline=2 kept={kept} "));
    }
}

#[test]
fn a_run_that_is_too_much_work_together_is_sent_again_one_by_one() {
    let mut rig = Rig::new();
    let id = rig.connect();
    rig.say(id, "GET {a}; INCR {a}; DECR {a}; DEBIT {a} 1; DEL {a}; GET {b}");
    rig.serve();
    assert_eq!(rig.requests(), [["incr", "decr", "debit", "del"]]);
    rig.respond(Outcome::Invalid, &Reply::Nil);
    assert_eq!(rig.requests(), [["incr"]]);
    rig.serve();
    assert_eq!(rig.requests(), [["decr"]]);
    rig.pass_ms(OP_TIMEOUT_MS + 1);
    let heard = rig.hear(id);
    let codes = heard.split(' ').filter(|word| word.starts_with([':', '-']) && word.len() > 1);
    let codes: Vec<_> = codes.filter(|word| !word.starts_with("--")).collect();
    assert_eq!(codes, [":1", ":1", "-INDOUBT", "-HALTED", "-HALTED", "-HALTED"]);
}

#[test]
fn a_hash_of_the_password_gets_the_workers_addresses_and_nothing_else() {
    let mut rig = Rig::without_view(Some("sesame"));
    rig.publish();
    let (id, ticket) = (rig.connect_stock(Port::Session), tidemark_proto::seeds_ticket);
    assert_starts(rig.say(id, "TIDEMARK SEEDS"), "-NOAUTH");
    assert_starts(rig.say(id, &format!("TIDEMARK SEEDS {}", ticket("guess"))), "-WRONGPASS");
    assert_starts(rig.say(id, &format!("TIDEMARK SEEDS {}", ticket("sesame"))), "*1");
    let (id, auth) =
        (rig.connect_stock(Port::Session), format!("AUTH {}; GET gold", ticket("sesame")));
    assert_eq!(rig.say_codes(id, &auth), "-WRONGPASS -NOAUTH");
}
