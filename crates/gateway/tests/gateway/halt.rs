//! A connection's own session, after one of its commands has failed.

use tidemark_command::Reply;
use tidemark_gateway::{ConnectionId, Port};
use tidemark_proto::{Busy, Outcome};

use crate::assert_starts;
use crate::rig::{OP_TIMEOUT_MS, Rig};

type Fault = fn(&mut Rig);

/// Each with the error that it gives.
const FAULTS: [(Fault, &str); 4] = [
    (|rig| rig.pass_ms(OP_TIMEOUT_MS), "INDOUBT"),
    (refuse_for_memory, "OOM"),
    (
        |rig| {
            rig.respond(Outcome::Stale, &Reply::Nil);
            rig.pass_ms(OP_TIMEOUT_MS);
        },
        "TRYAGAIN",
    ),
    (
        |rig| {
            rig.respond(Outcome::Busy(Busy::NotServing), &Reply::Nil);
            rig.pass_ms(OP_TIMEOUT_MS);
        },
        "TRYAGAIN",
    ),
];

/// Refuses a request, and if that was a run, its first command when it comes alone.
fn refuse_for_memory(rig: &mut Rig) {
    let run = rig.requests().remove(0);
    rig.respond(Outcome::OutOfMemory, &Reply::Nil);
    if run.len() > 1 {
        assert_eq!(rig.requests(), [[run[0]]]);
        rig.respond(Outcome::OutOfMemory, &Reply::Nil);
    }
}

/// One operation has been answered and is not committed, and the next has got `OOM`.
fn halted() -> (Rig, ConnectionId) {
    let mut rig = Rig::new();
    let id = rig.connect();
    rig.send(id, "INCR {a}; INCR {b}");
    rig.serve();
    rig.respond(Outcome::OutOfMemory, &Reply::Nil);
    assert_eq!(rig.hear_codes(id), ":1 -OOM");
    (rig, id)
}

#[test]
fn a_credit_behind_an_unexecuted_debit_never_runs_and_the_connection_stays_open() {
    for (fault, error) in FAULTS {
        let mut rig = Rig::new();
        let id = rig.connect();
        rig.send(id, "DECRBY {a} 5; INCRBY {b} 5; PING");
        fault(&mut rig);
        assert_eq!(rig.hear_codes(id), format!("-{error} -HALTED +PONG"));
        rig.pass_ms(100_000);
        let heard = rig.say(id, "INCRBY {b} 5");
        assert!(heard.contains(error) && heard.contains("SESSION RESET"), "{heard}");
        assert!(!rig.gateway.is_finished(id));
        assert!(!rig.requests().concat().contains(&"incrby"));
    }
}

#[test]
fn commands_that_may_have_run_together_are_all_in_doubt() {
    for (fault, error) in FAULTS {
        let mut rig = Rig::new();
        let id = rig.connect();
        rig.send(id, "INCR {a}; INCR {a}; GET {a}; INCR {b}");
        rig.serve();
        assert_eq!(rig.requests(), [["incr", "get"]]);
        fault(&mut rig);
        let second = if error == "INDOUBT" { error } else { "HALTED" };
        assert_eq!(rig.hear_codes(id), format!(":1 -{error} -{second} -HALTED"));
    }
}

#[test]
fn every_kind_of_data_command_and_a_wait_are_halted_until_a_reset() {
    let (mut rig, id) = halted();
    let commands = "GET {a}; DBSIZE; SESSION WAIT 0; MULTI; INCR {a}; EXEC; RESET; SESSION ACK 1";
    let replies = "-HALTED -HALTED -HALTED +OK +QUEUED -HALTED +RESET +OK";
    assert_eq!(rig.say_codes(id, commands), replies);
    assert_eq!(rig.say_codes(id, "GET {a}"), "-HALTED");
    assert!(rig.requests().is_empty());
    assert!(rig.say(id, "SESSION INFO").ends_with("issued :1 $9 committed :0"));

    assert!(rig.say(id, "SESSION RESET; SESSION INFO").ends_with("issued :0 $9 committed :0"));
    rig.send(id, "GET {a}");
    rig.serve();
    assert_eq!(rig.hear(id), ":1");
}

#[test]
fn a_halted_session_is_told_of_a_rollback_first_and_stays_halted_after_it() {
    let (mut rig, id) = halted();
    rig.roll_back();
    rig.publish();
    for command in ["GET {a}", "SESSION WAIT 0", "SESSION INFO"] {
        assert_starts(rig.say(id, command), "-ROLLBACK worldline=2 kept=0 issued=1 ");
    }
    assert_eq!(rig.say_codes(id, "SESSION ACK 2; GET {a}"), "+OK -HALTED");
}

#[test]
fn a_halted_connection_still_serves_tokens() {
    let (mut rig, id) = halted();
    let token = rig.new_token(id);
    let token = rig.run(id, &token, "INCR {a}");
    assert_eq!(rig.say_codes(id, "MULTI; INCR {a}"), "+OK +QUEUED");
    let token = rig.run(id, &token, "EXEC");
    rig.commit();
    rig.publish();
    assert_eq!(rig.say(id, &format!("SESSION WAIT 0 {token}")), ":2");
}

#[test]
fn a_command_never_gets_the_oom_of_its_neighbour() {
    for port in Port::ALL {
        for first in ["GET {a}", "DEL {a}", "INCR {a}"] {
            let mut rig = Rig::new();
            let id = rig.connect_to(port);
            rig.send(id, &format!("GET {{a}}; {first}; EXPIRE {{a}} 9"));
            while let Some(request) = rig.requests().first() {
                match request.contains(&"expire") {
                    true => rig.respond(Outcome::OutOfMemory, &Reply::Nil),
                    false => rig.serve(),
                }
            }
            rig.commit();
            rig.publish();
            assert_eq!(rig.hear_codes(id), ":1 :1 -OOM", "{first} on {port:?}");
        }
    }
}
