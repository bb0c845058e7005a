//! Before `SESSION BEGIN`, any command on a connection may have run on another, which broke.

use tidemark_command::Reply;
use tidemark_gateway::{ConnectionId, Port};
use tidemark_proto::Outcome;

use crate::rig::{OP_TIMEOUT_MS, Rig};

fn answer(rig: &mut Rig, id: ConnectionId, commands: &str) {
    rig.send(id, commands);
    rig.serve_all(|_| Some(&Reply::Int(1)));
    rig.commit();
    rig.publish();
    assert_eq!(rig.hear(id), ":1");
}

/// What the commands get while no shard serves.
fn in_outage(rig: &mut Rig, id: ConnectionId, commands: &str) -> String {
    rig.stop_serving();
    rig.send(id, commands);
    (0..20).for_each(|_| rig.pass_ms(OP_TIMEOUT_MS / 10));
    rig.hear_codes(id)
}

#[test]
fn a_write_that_may_be_a_repeat_is_never_told_that_it_did_not_run() {
    for (port, commands, codes) in [
        (Port::Session, "INCR {a}; INCR {b}; GET {a}", "-INDOUBT -INDOUBT -HALTED"),
        (Port::Session, "GET {a}; MULTI; INCR {b}; EXEC", "-TRYAGAIN +OK +QUEUED -INDOUBT"),
        (Port::Session, "FLUSHALL", "-INDOUBT"),
        (Port::Session, "DBSIZE", "-TRYAGAIN"),
        (Port::Fast, "INCR {a}; GET {a}; DEL {a} {b}", "-INDOUBT -TRYAGAIN -INDOUBT"),
        (Port::Durable, "INCR {a}; MGET {a} {b}", "-INDOUBT -TRYAGAIN"),
        (Port::Durable, "MULTI; INCR {a}; EXEC", "+OK +QUEUED -INDOUBT"),
        (Port::Durable, "MULTI; GET {a}; EXEC", "+OK +QUEUED -TRYAGAIN"),
    ] {
        let mut rig = Rig::new();
        let id = rig.connect_stock(port);
        assert_eq!(in_outage(&mut rig, id, commands), codes, "{port:?}: {commands}");

        let mut rig = Rig::without_view(None);
        let id = rig.connect_stock(port);
        rig.send(id, commands);
        rig.pass_ms(OP_TIMEOUT_MS);
        assert_eq!(rig.hear_codes(id), codes, "{port:?}, with no view: {commands}");
    }
}

#[test]
fn a_write_that_may_be_a_repeat_is_in_doubt_behind_a_long_wait_or_a_rollback() {
    for port in Port::ALL {
        let mut rig = Rig::new();
        let (other, id) = (rig.connect(), rig.connect_stock(port));
        let token = rig.new_token(other);
        let token = rig.run(other, &token, "INCR {a}");
        rig.send(id, &format!("SESSION WAIT 9000 {token}; INCR {{b}}"));
        rig.pass_ms(6000);
        rig.commit();
        rig.publish();
        assert_eq!((rig.hear_codes(id), rig.requests().len()), (":1 -INDOUBT".into(), 0));
    }
    let mut rig = Rig::new();
    let id = rig.connect_stock(Port::Session);
    rig.send(id, "DEBIT {a} 30; INCRBY {b} 30; INCR {a}");
    rig.serve();
    rig.roll_back();
    rig.publish();
    assert_eq!(rig.hear_codes(id), "-INDOUBT -INDOUBT -INDOUBT");
}

#[test]
fn a_write_that_cannot_be_a_repeat_keeps_its_exact_error() {
    let mut rig = Rig::new();
    let begun = rig.connect();
    assert_eq!(in_outage(&mut rig, begun, "INCR {a}; INCR {b}"), "-TRYAGAIN -HALTED");
}

#[test]
fn a_repeat_may_go_on_after_its_start_is_answered() {
    let long = format!("SET {{a}} {}", "x".repeat(2000));
    let pieces = Port::ALL.map(|port| (port, long.as_str(), OP_TIMEOUT_MS - 1));
    for (port, first, pause_ms) in pieces.into_iter().chain([(Port::Fast, "INCR {a}", 999)]) {
        let mut rig = Rig::new();
        let id = rig.connect_stock(port);
        answer(&mut rig, id, first);
        rig.pass_ms(pause_ms);
        assert_eq!(in_outage(&mut rig, id, "INCR {a}"), "-INDOUBT", "{port:?}");
    }
}

#[test]
fn a_repeated_write_that_is_shed_is_in_doubt_and_a_read_is_not() {
    let value = "x".repeat(30_000);
    let commands =
        format!("SET {{a}} {value}\nGET {{a}}\nMULTI\nSET {{a}} {value}\nGET {{a}}\nEXEC\n");
    let (mut rig, reply) = (Rig::new(), Reply::Bulk(vec![b'x'; 200_000]));
    let id = rig.connect_stock(Port::Fast);
    for _ in 0..2000 {
        while !rig.gateway.wants_input(id) {
            rig.pass_ms(50);
        }
        rig.gateway.handle_input(id, commands.as_bytes());
        rig.serve_all(|_| Some(&reply));
    }
    let mut heard = Vec::new();
    while heard.len() < 6 * 2000 {
        rig.serve_all(|_| Some(&reply));
        rig.pass_ms(2);
        heard.extend(rig.read(id));
    }
    for (at, code) in [(0, "-INDOUBT"), (1, "-TRYAGAIN"), (5, "-INDOUBT")] {
        let mut errors: Vec<_> = heard.chunks(6).map(|replies| &replies[at]).collect();
        errors.retain(|line| line.starts_with('-'));
        errors.dedup();
        assert_eq!(errors, [code], "command {at}");
    }
}

/// A limit in docs/contract.md: the second write may as well be a new one.
#[test]
fn oom_speaks_only_of_the_attempt_that_it_answers() {
    for port in Port::ALL {
        let mut rig = Rig::new();
        let broken = rig.connect_stock(port);
        rig.send(broken, "RPUSH {a} x");
        rig.serve();
        rig.gateway.handle_reset(broken);
        rig.commit();
        rig.publish();

        let replacement = rig.connect_stock(port);
        rig.send(replacement, "RPUSH {a} x");
        rig.respond(Outcome::OutOfMemory, &Reply::Nil);
        assert_eq!(rig.hear_codes(replacement), "-OOM", "{port:?}");
        if port == Port::Session {
            assert_eq!(rig.say_codes(replacement, "INCR {b}"), "-HALTED");
        }
        rig.pass_ms(OP_TIMEOUT_MS);
        assert!(rig.requests().is_empty(), "{port:?}");
    }
}

#[test]
fn a_repeat_may_go_on_with_a_long_piece_after_a_short_one_is_answered() {
    for port in Port::ALL {
        let mut rig = Rig::new();
        let id = rig.connect_stock(port);
        answer(&mut rig, id, "INCR {a}");
        rig.pass_ms(1000);
        let long = format!("SET {{b}} {}", "x".repeat(2000));
        assert_eq!(in_outage(&mut rig, id, &long), "-INDOUBT", "{port:?}");
    }
}

#[test]
fn a_library_whose_writes_are_all_long_hears_that_a_timeout_has_halted_it() {
    let (mut rig, long) = (Rig::new(), format!("SET {{a}} {}", "x".repeat(2000)));
    let id = rig.connect_stock(Port::Session);
    rig.stop_serving();
    rig.send(id, &long);
    (0..31).for_each(|_| rig.pass_ms(OP_TIMEOUT_MS / 30));
    assert_eq!(rig.hear_codes(id), "-INDOUBT");
    let error = rig.say(id, &long);
    for words in ["-INDOUBT ", "halted", "got INDOUBT", "send SESSION RESET", "7004", "7005"] {
        assert!(error.contains(words), "{error}");
    }
}

#[test]
fn a_write_that_is_in_doubt_behind_a_halt_is_told_how_to_end_the_halt() {
    let mut rig = Rig::new();
    let id = rig.connect_stock(Port::Session);
    rig.stop_serving();
    rig.send(id, "INCR {a}; INCR {b}");
    rig.pass_ms(OP_TIMEOUT_MS + 1);
    let heard = String::from_utf8_lossy(rig.gateway.unsent(id));
    let last = heard.lines().nth(1).expect("both are answered");
    assert!(last.starts_with("-INDOUBT") && last.contains("send SESSION RESET"), "{last}");
}

fn connect_go_redis(rig: &mut Rig, port: Port) -> ConnectionId {
    let id = rig.connect_stock(port);
    rig.say(id, "CLIENT SETINFO LIB-NAME go-redis(,go1.24)");
    rig.say(id, "CLIENT SETINFO LIB-VER 9.22.0");
    id
}

/// On the session port, the spare error that ends a halt follows these.
fn halting(port: Port, codes: &str) -> String {
    format!("{codes}{}", if port == Port::Session { " -HALTED" } else { "" })
}

#[test]
fn go_redis_gets_no_error_that_makes_it_send_a_whole_pipeline_again() {
    for port in Port::ALL {
        let mut rig = Rig::new();
        let id = connect_go_redis(&mut rig, port);
        assert_eq!(in_outage(&mut rig, id, "GET {a}"), halting(port, "-TRYAGAIN:"), "{port:?}");

        let mut rig = Rig::without_view(None);
        let id = connect_go_redis(&mut rig, port);
        rig.send(id, "GET {a}");
        rig.pass_ms(OP_TIMEOUT_MS);
        assert_eq!(rig.hear_codes(id), halting(port, "-TRYAGAIN:"), "{port:?}, with no view");
    }
}

#[test]
fn any_write_of_go_redis_may_be_a_repeat() {
    for port in Port::ALL {
        let mut rig = Rig::new();
        let id = connect_go_redis(&mut rig, port);
        answer(&mut rig, id, "INCR {a}");
        rig.pass_ms(OP_TIMEOUT_MS);
        assert_eq!(
            in_outage(&mut rig, id, "INCR {a}; INCR {b}"),
            halting(port, "-INDOUBT -INDOUBT"),
            "{port:?}"
        );
    }
}

#[test]
fn a_write_behind_a_lone_exec_is_told_how_to_end_the_halt() {
    let mut rig = Rig::new();
    let id = rig.connect_stock(Port::Session);
    rig.say(id, "EXEC");
    let error = rig.say(id, "INCR {a}");
    assert!(error.starts_with("-INDOUBT ") && error.contains("SESSION RESET"), "{error}");
}

/// What a write is told in an outage, if it comes that long after a short one was answered.
fn after_a_pause(port: Port, pause_ms: u64) -> String {
    let mut rig = Rig::new();
    let id = rig.connect_stock(port);
    answer(&mut rig, id, "INCR {a}");
    rig.pass_ms(pause_ms);
    in_outage(&mut rig, id, "INCR {b}")
}

#[test]
fn a_repeat_may_go_on_once_a_lost_packet_has_been_sent_again() {
    for port in Port::ALL {
        assert_eq!(after_a_pause(port, 700), "-INDOUBT", "{port:?}");
    }
}

#[test]
fn a_repeat_may_go_on_after_a_long_pause() {
    for port in Port::ALL {
        for pause_ms in [1500, 100 * OP_TIMEOUT_MS] {
            assert_eq!(after_a_pause(port, pause_ms), "-INDOUBT", "{port:?}");
        }
    }
}
