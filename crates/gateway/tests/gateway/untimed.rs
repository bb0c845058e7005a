//! BullMQ and socket.io's adapter wait out an outage. Everyone else is answered in time.

use std::time::Duration;

use tidemark_command::Reply;
use tidemark_gateway::{ConnectionId, Contact, Port};
use tidemark_proto::Outcome;

use crate::rig::{OP_TIMEOUT_MS, Rig};

const FINISH_JOB: &str = "EVAL finish 2 jobs:mail:meta jobs:mail:events 7";
const BROADCAST: &str = "PUBLISH game#/lobby#room# news";
const THERE: Contact = Contact { silent_for: Duration::ZERO, has_unread_input: false };
const UNREAD: Contact = Contact { has_unread_input: true, ..THERE };

fn silent(seconds: u64) -> Contact {
    Contact { silent_for: Duration::from_secs(seconds), ..THERE }
}

fn wait(rig: &mut Rig, seconds: u64, contact: fn(u64) -> Contact) {
    for second in 1..=seconds {
        rig.pass_ms(1000);
        rig.report_contact(contact(second));
        rig.confirm();
    }
}

fn connect(rig: &mut Rig, port: Port, library: &str) -> ConnectionId {
    let id = rig.connect_stock(port);
    rig.say(id, "SELECT 1");
    if !library.is_empty() {
        rig.say(id, &format!("CLIENT SETINFO LIB-VER 6; CLIENT SETINFO LIB-NAME {library}"));
    }
    id
}

fn commit(rig: &mut Rig) {
    rig.serve_all(|_| Some(&Reply::Int(1)));
    rig.commit();
    rig.publish();
    rig.pass_ms(5);
}

/// A job queue in database 0, whose shard has been out for a minute with two writes waiting.
fn queue_in_an_outage(port: Port) -> (Rig, ConnectionId) {
    let mut rig = Rig::new();
    let id = rig.connect_stock(port);
    rig.set_second_shard_serving(false);
    rig.send(id, "EVAL finish 2 {a}:meta {a}:events; INCR {a}");
    wait(&mut rig, 60, |_| THERE);
    assert_eq!(rig.hear(id), "");
    (rig, id)
}

#[test]
fn a_command_outlasts_a_stalled_commit_and_a_rollback() {
    for library in ["ioredis", "node-redis(tag)", ""] {
        for command in [FINISH_JOB, BROADCAST, &format!("MULTI; {FINISH_JOB}; EXEC")] {
            let mut rig = Rig::new();
            let id = connect(&mut rig, Port::Durable, library);
            rig.send(id, command);
            rig.pass_ms(3 * OP_TIMEOUT_MS);
            rig.serve();
            (0..5).for_each(|_| rig.pass_ms(OP_TIMEOUT_MS));
            assert!(!rig.hear(id).contains(['-', ':']), "{library}: {command}");
            rig.roll_back();
            rig.publish();
            commit(&mut rig);
            assert_eq!((&*rig.hear(id), rig.ran), (":1", 2), "{library}: {command}");
        }
    }
}

#[test]
fn more_commands_than_can_start_all_run_once_after_an_outage() {
    const COMMANDS: usize = 20_000;
    for port in [Port::Fast, Port::Durable] {
        let (mut rig, id) = queue_in_an_outage(port);
        rig.send(id, &vec!["INCR {a}"; COMMANDS - 2].join(";"));
        (0..5).for_each(|_| rig.pass_ms(OP_TIMEOUT_MS));
        rig.set_second_shard_serving(true);
        (0..4).for_each(|_| commit(&mut rig));
        assert_eq!((rig.read(id), rig.ran), (vec![":1".to_owned(); COMMANDS], COMMANDS));
    }
}

#[test]
fn they_wait_for_a_gateway_that_starts_in_an_outage() {
    let mut rig = Rig::without_view(None);
    let [queue, subscriber] = [(); 2].map(|()| connect(&mut rig, Port::Durable, "ioredis"));
    rig.send(queue, FINISH_JOB);
    rig.send(subscriber, "PSUBSCRIBE socket.io#/#*");
    rig.pass_ms(10 * OP_TIMEOUT_MS);
    rig.confirm();
    rig.answer_listener();
    commit(&mut rig);
    assert_eq!(rig.hear(queue), ":1");
    assert_eq!(rig.hear(subscriber), "*3 $10 psubscribe $13 socket.io#/#* :1");
}

#[test]
fn other_programs_and_other_libraries_are_answered_in_time() {
    for (port, library, command) in [
        (Port::Durable, "ioredis", "INCR gold"),
        (Port::Durable, "ioredis", "EVAL pay 1 player:meta player:events"),
        (Port::Durable, "ioredis", "PUBLISH news#1 a#/b#"),
        (Port::Durable, "redis-py", FINISH_JOB),
        (Port::Fast, "go-redis", BROADCAST),
        (Port::Session, "", FINISH_JOB),
    ] {
        let mut rig = Rig::new();
        let id = connect(&mut rig, port, library);
        rig.send(id, command);
        rig.pass_ms(OP_TIMEOUT_MS);
        assert_eq!(rig.hear_codes(id), "-INDOUBT", "{library}: {command}");
    }
}

#[test]
fn nothing_that_has_waited_runs_once_its_client_has_left() {
    for is_reset in [false, true] {
        let (mut rig, id) = queue_in_an_outage(Port::Durable);
        let other = rig.connect_stock(Port::Durable);
        rig.send(other, "EVAL add 2 {a}:meta {a}:events");
        match is_reset {
            true => rig.gateway.handle_reset(id),
            false => rig.gateway.handle_end(id),
        }
        rig.settle();
        assert_eq!(rig.hear_codes(id), if is_reset { "" } else { "-INDOUBT -INDOUBT" });
        assert!(rig.gateway.is_finished(id));
        rig.set_second_shard_serving(true);
        commit(&mut rig);
        assert_eq!((&*rig.hear(other), rig.ran), (":1", 1));
    }
}

#[test]
fn no_write_outlasts_the_last_sign_of_its_client_by_more_than_a_timeout() {
    for port in [Port::Fast, Port::Durable] {
        for contact in [silent, |_| UNREAD] {
            let (mut rig, id) = queue_in_an_outage(port);
            // The last has not started, and its shard is serving.
            rig.send(id, &format!("{}INCR {{b}}", "INCR {a};".repeat(20_000)));
            wait(&mut rig, 10, |_| THERE);
            wait(&mut rig, OP_TIMEOUT_MS.div_ceil(1000).max(3), contact);
            rig.set_second_shard_serving(true);
            let mut replies = Vec::new();
            for _ in 0..100 {
                commit(&mut rig);
                replies.extend(rig.read(id));
            }
            assert_eq!((replies.len(), rig.ran), (20_003, 0), "{port:?}");
        }
    }
}

#[test]
fn a_client_that_was_only_out_of_reach_is_untimed_again() {
    let (mut rig, id) = queue_in_an_outage(Port::Durable);
    wait(&mut rig, 20, silent);
    assert_eq!(rig.hear_codes(id), "-INDOUBT -INDOUBT");
    rig.send(id, "INCR {a}");
    wait(&mut rig, 20, |_| silent(1));
    rig.set_second_shard_serving(true);
    commit(&mut rig);
    assert_eq!((&*rig.hear(id), rig.ran), (":1", 1));
}

#[test]
fn a_gateway_that_was_paused_reads_its_clients_before_it_judges_who_is_there() {
    for (contact, runs) in [(THERE, 2), (silent(9), 0), (UNREAD, 0)] {
        let (mut rig, id) = queue_in_an_outage(Port::Durable);
        rig.set_lease_ms(600);
        rig.pass_ms_without_timeouts(10_000);
        rig.hand_second_shard_serving();
        rig.report_contact(UNREAD);
        for _ in 0..30 {
            rig.pass_ms_without_timeouts(50);
            rig.report_contact(contact);
            rig.turn();
        }
        rig.confirm();
        (0..2).for_each(|_| commit(&mut rig));
        let replies = rig.hear(id);
        assert_eq!(rig.ran, runs, "{contact:?}: {replies}");
    }
}

#[test]
fn what_a_client_sends_just_before_it_leaves_still_runs() {
    let mut rig = Rig::new();
    let id = connect(&mut rig, Port::Durable, "ioredis");
    rig.send(id, BROADCAST);
    commit(&mut rig);
    assert_eq!(rig.hear(id), ":1");
    rig.pass_ms(2 * OP_TIMEOUT_MS);
    rig.send(id, &[BROADCAST; 20].join(";"));
    rig.gateway.handle_end(id);
    rig.pass_ms(100);
    commit(&mut rig);
    assert_eq!(rig.read(id), [":1"; 20]);
}

#[test]
fn a_stop_does_not_wait_for_the_outage_to_end() {
    let (mut rig, id) = queue_in_an_outage(Port::Durable);
    rig.stop_gateway();
    (0..OP_TIMEOUT_MS / 100 + 5).for_each(|_| rig.pass_ms(100));
    assert_eq!(rig.hear_codes(id), "-INDOUBT -INDOUBT");
    assert!(rig.gateway.is_finished(id));
}

#[test]
fn a_deferred_write_becomes_urgent_though_it_has_no_deadline() {
    let mut rig = Rig::new();
    let id = connect(&mut rig, Port::Durable, "ioredis");
    rig.send(id, FINISH_JOB);
    let urgencies = [(); 20].map(|()| {
        rig.respond(Outcome::Deferred, &Reply::Nil);
        rig.commit();
        rig.publish();
        rig.pass_ms(100);
        rig.is_request_urgent()
    });
    assert!(matches!(urgencies, [false, .., true]), "{urgencies:?}");
}
