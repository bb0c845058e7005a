//! Any client may reconnect unseen, so until it sends `SESSION BEGIN` it is told only what is committed.

use tidemark_command::Reply;
use tidemark_gateway::{ConnectionId, Port};
use tidemark_proto::Outcome;

use crate::assert_starts;
use crate::rig::{OP_TIMEOUT_MS, Rig};

fn library() -> (Rig, ConnectionId) {
    let mut rig = Rig::new();
    let id = rig.connect_stock(Port::Session);
    (rig, id)
}

fn commit(rig: &mut Rig) {
    rig.commit();
    rig.publish();
}

#[test]
fn a_pipeline_runs_at_once_and_is_answered_after_one_commit() {
    let (mut rig, id) = library();
    rig.send(id, "INCR {a}; PING; MULTI; INCR {b}; EXEC; DBSIZE; SESSION WAIT 0; QUIT");
    (0..4).for_each(|_| rig.serve());
    assert_eq!(rig.hear(id), "");
    commit(&mut rig);
    assert_eq!(rig.hear(id), ":1 +PONG +OK +QUEUED :1 :2 :4 +OK");
    assert!(rig.gateway.is_finished(id));
}

#[test]
fn a_debit_that_is_rolled_back_is_never_given_as_done() {
    let (mut rig, id) = library();
    rig.send(id, "INCR {b}; DEBIT {a} 30; PING");
    rig.serve();
    rig.commit();
    rig.serve();
    rig.roll_back();
    rig.publish();
    assert_eq!(rig.hear_codes(id), ":1 -INDOUBT +PONG");
    assert_eq!(rig.say_codes(id, "INCRBY {b} 30; SESSION WAIT 0"), "-INDOUBT -HALTED");
    assert!(rig.requests().is_empty());
    assert!(rig.say(id, "SESSION INFO").ends_with("issued :1 $9 committed :1"));

    assert_eq!(rig.say(id, "SESSION RESET; INCR {a}"), "+OK");
    rig.serve();
    rig.pass_ms(10);
    assert_eq!(rig.hear(id), "", "a reset does not ask for answers from memory");
}

#[test]
fn a_command_in_flight_at_a_rollback_is_not_told_of_operations_that_were_never_answered() {
    let (mut rig, id) = library();
    rig.send(id, "DEBIT {a} 30; INCRBY {b} 30; INCR {a}");
    rig.serve();
    rig.roll_back();
    rig.publish();
    assert_eq!(rig.hear_codes(id), "-INDOUBT -INDOUBT -INDOUBT");
    assert!(!rig.requests().concat().contains(&"incr"));
}

#[test]
fn a_commit_that_does_not_come_in_time_halts_the_session() {
    let (mut rig, id) = library();
    rig.send(id, "DEBIT {a} 30");
    rig.serve();
    rig.pass_ms(OP_TIMEOUT_MS - 1);
    assert_eq!(rig.hear(id), "");
    rig.pass_ms(1);
    assert_eq!(rig.hear_codes(id), "-INDOUBT");
    rig.roll_back();
    rig.publish();
    assert_eq!(rig.say_codes(id, "INCRBY {b} 30; GET {b}"), "-INDOUBT -HALTED");
    assert!(rig.requests().is_empty());
}

#[test]
fn an_error_waits_behind_the_replies_before_it() {
    let (mut rig, id) = library();
    rig.send(id, "DEBIT {a} 30; INCRBY {b} 30; INCR {a}");
    rig.serve();
    rig.respond(Outcome::OutOfMemory, &Reply::Nil);
    assert_eq!(rig.hear(id), "");
    commit(&mut rig);
    assert_eq!(rig.hear_codes(id), ":1 -OOM -HALTED");
}

#[test]
fn tokens_and_connections_that_ask_for_a_session_are_answered_from_memory() {
    let (mut rig, id) = library();
    let token = rig.new_token(id);
    assert_ne!(rig.run(id, &token, "INCR {a}"), token);

    let asked_first = rig.connect_stock(Port::Session);
    rig.say(asked_first, "SESSION BEGIN; CLIENT SETINFO LIB-NAME ioredis");
    assert_eq!(rig.say(id, "SESSION BEGIN"), "+OK");
    for id in [id, asked_first] {
        rig.send(id, "INCR {a}");
        rig.serve();
        assert_eq!(rig.hear(id), ":1");
    }
    rig.roll_back();
    rig.publish();
    assert_starts(rig.say(id, "GET {a}"), "-ROLLBACK worldline=2 kept=0 issued=1");
}

#[test]
fn nothing_but_session_begin_brings_answers_from_memory() {
    for (opening, is_withheld) in [
        ("CLIENT SETINFO LIB-NAME redis-py", true),
        ("info server", true),
        ("info; SESSION BEGIN", false),
        ("SESSION BEGIN; info", false),
        ("GET {a}; info", true),
        ("SESSION BEGIN; RESET; SESSION RESET", false),
    ] {
        let mut rig = Rig::new();
        let id = rig.connect_stock(Port::Session);
        rig.send(id, opening);
        rig.serve_all(|_| Some(&Reply::Int(1)));
        commit(&mut rig);
        rig.hear(id);
        rig.send(id, "DEBIT {a} 30");
        rig.serve();
        assert_eq!(rig.hear(id), if is_withheld { "" } else { ":1" }, "{opening}");
    }
}

#[test]
fn a_client_that_names_no_library_and_reconnects_unseen_commits_no_credit_without_its_debit() {
    let mut rig = Rig::new();
    let broken = rig.connect_stock(Port::Session);
    rig.send(broken, "DEBIT {a} 30");
    rig.serve();
    let is_debited = rig.hear(broken) == ":1";
    rig.gateway.handle_reset(broken);
    rig.roll_back();
    rig.publish();

    let replacement = rig.connect_stock(Port::Session);
    rig.send(replacement, "INCRBY {b} 30; SESSION WAIT 1000");
    rig.serve_all(|_| Some(&Reply::Int(30)));
    commit(&mut rig);
    let is_credited = rig.hear(replacement) == ":30 :1";
    assert!(!(is_debited && is_credited), "a credit outlived its answered debit");
}
