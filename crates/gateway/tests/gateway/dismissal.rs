//! How a halt before `SESSION BEGIN` ends.

use tidemark_command::Reply;
use tidemark_gateway::{ConnectionId, Port};
use tidemark_proto::Outcome;

use crate::rig::{OP_TIMEOUT_MS, Rig};

/// The error that answers no command. Invalid RESP follows it.
const SPARE: &str = "-HALTED";

fn connect(library: &str) -> (Rig, ConnectionId) {
    let mut rig = Rig::new();
    let id = rig.connect_stock(Port::Session);
    rig.say(id, &format!("CLIENT SETINFO LIB-NAME {library}"));
    (rig, id)
}

/// Lets the first of `commands` time out, and returns the codes of what the client then hears.
fn halt(rig: &mut Rig, id: ConnectionId, commands: &str) -> String {
    rig.send(id, commands);
    rig.pass_ms(OP_TIMEOUT_MS);
    rig.pass_ms(OP_TIMEOUT_MS);
    rig.hear_codes(id)
}

#[test]
fn a_library_that_repeats_pipelines_is_made_to_hang_up_and_nothing_more_runs() {
    let (mut rig, id) = connect("redis-py");
    rig.send(id, "DECR {a}; INCR {b}");
    rig.respond(Outcome::OutOfMemory, &Reply::Nil);
    assert_eq!(rig.hear_codes(id), format!("-OOM -HALTED {SPARE}"));
    assert_eq!(rig.say_codes(id, "PING"), "HALTED");
    assert_eq!(rig.say(id, "SESSION RESET; INCR {b}"), "");
    rig.pass_ms(100_000);
    assert!(rig.requests().is_empty() && !rig.gateway.is_finished(id));
    rig.gateway.handle_end(id);
    assert!(rig.hear(id).is_empty() && rig.gateway.is_finished(id));
}

#[test]
fn a_pipeline_that_must_not_be_repeated_gets_invalid_resp_at_once() {
    let (mut rig, id) = connect("redis-py");
    rig.send(id, "DECR {a}; INCR {b}");
    rig.serve();
    rig.respond(Outcome::OutOfMemory, &Reply::Nil);
    rig.commit();
    rig.publish();
    assert_eq!(rig.hear_codes(id), format!(":1 -OOM {SPARE} HALTED"));
}

#[test]
fn a_subscriber_that_takes_the_connection_is_disconnected_instead() {
    let (mut rig, id) = connect("valkey-py");
    assert_eq!(halt(&mut rig, id, "INCR {a}"), format!("-INDOUBT {SPARE}"));
    assert_eq!(rig.say(id, "SUBSCRIBE news"), "");
    assert!(rig.gateway.is_finished(id));
}

#[test]
fn only_known_libraries_are_sent_invalid_replies() {
    for (library, is_sent) in [("go-redis(,go1.24)", true), ("jedis", true), ("mine", false)] {
        let (mut rig, id) = connect(library);
        assert_eq!(halt(&mut rig, id, "INCR {a}").ends_with(SPARE), is_sent, "{library}");
    }
}

#[test]
fn a_library_that_may_not_write_goes_on_reading_on_the_same_connection() {
    let long = format!("GET {{a}}{}", "x".repeat(2000));
    for library in ["node-redis", "ioredis", "Lettuce"] {
        for opening in ["PING", "WATCH {a}", "SELECT 3"] {
            let (mut rig, id) = connect(library);
            rig.say(id, opening);
            assert!(halt(&mut rig, id, &format!("{long}; GET {{b}}")).ends_with(" -HALTED"));
            assert_eq!(rig.say_codes(id, "INCR {b}"), "-NOSESSION");
            assert_eq!(rig.say_codes(id, &long), "", "{library} after {opening}");
            assert!(!rig.gateway.is_finished(id));
        }
    }
}

#[test]
fn a_connection_whose_database_or_user_was_changed_by_hand_is_kept() {
    for (setup, undo) in [
        ("EXISTS; SELECT 3", "SELECT 0"),
        ("SELECT 3; SELECT 0", "SELECT 3"),
        ("AUTH ann sesame", ""),
    ] {
        let (mut rig, id) = connect("redis-py");
        rig.set_user("ann", "~* +@all");
        rig.say(id, setup);
        assert_eq!(halt(&mut rig, id, "INCR {a}"), "-INDOUBT", "{setup}");
        assert_eq!(rig.say_codes(id, "GET {a}"), "-HALTED");
        if !undo.is_empty() {
            assert_eq!(rig.say_codes(id, undo), format!("+OK {SPARE}"));
        }
    }
    let (mut rig, id) = connect("redis-py");
    assert_eq!(halt(&mut rig, id, "SELECT 3; INCR {a}"), format!("+OK -INDOUBT {SPARE}"));
}

#[test]
fn a_begun_session_stays_halted() {
    let (mut rig, id) = connect("redis-py");
    assert_eq!(halt(&mut rig, id, "SESSION BEGIN; INCR {a}"), "+OK -INDOUBT");
    assert_eq!(rig.say_codes(id, "GET {a}"), "-HALTED");
}

#[test]
fn it_waits_for_the_end_of_a_transaction_or_a_watch() {
    let (mut rig, id) = connect("redis-py");
    assert_eq!(halt(&mut rig, id, "INCR {a}; MULTI"), "-INDOUBT +OK");
    assert_eq!(rig.say_codes(id, "DISCARD"), format!("+OK {SPARE}"));

    let (mut rig, id) = connect("redis-py");
    rig.send(id, "WATCH {a}");
    rig.serve();
    rig.commit();
    rig.publish();
    assert_eq!(halt(&mut rig, id, "INCR {a}"), ":1 -INDOUBT");
    assert_eq!(rig.say_codes(id, "UNWATCH"), format!("+OK {SPARE}"));
}

#[test]
fn it_waits_for_the_unwatch_that_follows_a_watched_transactions_error() {
    for (next, reply) in [("UNWATCH", "+OK"), ("GET {a}", "-HALTED")] {
        let (mut rig, id) = connect("redis-py");
        rig.send(id, "WATCH {a}");
        rig.serve();
        rig.commit();
        rig.publish();
        assert_eq!(halt(&mut rig, id, "MULTI; INCR {a}; EXEC"), ":1 +OK +QUEUED -INDOUBT");
        assert_eq!(rig.say_codes(id, next), format!("{reply} {SPARE}"));
    }
    let (mut rig, id) = connect("redis-py");
    let codes = halt(&mut rig, id, "MULTI; INCR {a}; EXEC");
    assert_eq!(codes, format!("+OK +QUEUED -INDOUBT {SPARE}"));
}

#[test]
fn a_failed_watch_does_not_hold_it_back() {
    let (mut rig, id) = connect("redis-py");
    assert_eq!(halt(&mut rig, id, "WATCH {a}"), format!("-INDOUBT {SPARE}"));
}

#[test]
fn a_watch_whose_commit_did_not_come_has_failed() {
    let (mut rig, id) = connect("redis-py");
    rig.send(id, "WATCH {a}");
    rig.serve();
    rig.pass_ms(OP_TIMEOUT_MS);
    rig.pass_ms(OP_TIMEOUT_MS);
    assert_eq!(rig.hear_codes(id), format!("-INDOUBT {SPARE}"));
}

#[test]
fn a_resender_that_wrote_before_it_gave_its_name_stays_halted() {
    let mut rig = Rig::new();
    let id = rig.connect_stock(Port::Session);
    assert_eq!(halt(&mut rig, id, "DECR {a}; CLIENT SETINFO LIB-NAME ioredis"), "-INDOUBT +OK");
    assert_eq!(rig.say_codes(id, "INCR {b}; GET {b}"), "-NOSESSION -HALTED");
    assert!(!rig.gateway.is_finished(id));
}
