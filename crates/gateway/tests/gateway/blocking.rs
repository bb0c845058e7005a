//! Commands that wait for data: their deadlines, clients that leave, and a clean stop.

use tidemark_command::Reply;
use tidemark_gateway::{ConnectionId, Port};
use tidemark_proto::{BlockingHead, Intent, Outcome};

use crate::rig::{OP_TIMEOUT_MS, Rig};
use crate::stopping::pause;

const LOOK_EVERY_MS: u64 = 2000;

fn find_nothing(rig: &mut Rig) {
    rig.respond(Outcome::Blocked { was_first: true }, &Reply::Nil);
}

fn intent(rig: &Rig) -> Intent {
    BlockingHead::split(&rig.last_request()).unwrap().0.intent
}

/// Runs and commits the one request that the worker holds.
fn finish(rig: &mut Rig) {
    rig.serve();
    rig.commit();
    rig.confirm();
}

fn on_each_port(test: impl Fn(&mut Rig, ConnectionId)) {
    for port in Port::ALL {
        let mut rig = Rig::new();
        let id = rig.connect_stock(port);
        test(&mut rig, id);
    }
}

#[test]
fn the_wait_counts_toward_no_deadline_of_its_pipeline() {
    on_each_port(|rig, id| {
        rig.send(id, "INCR n; BLPOP q 0; INCR n");
        finish(rig);
        rig.pass_ms(2);
        assert_eq!(rig.hear(id), ":1");
        for _ in 0..10 {
            find_nothing(rig);
            rig.pass_ms(LOOK_EVERY_MS);
            rig.confirm();
            assert_eq!((rig.hear(id), intent(rig)), (String::new(), Intent::Wait));
        }
        (0..2).for_each(|_| finish(rig));
        assert_eq!(rig.hear(id), ":1 :1");
    });
}

#[test]
fn a_look_that_gets_no_answer_is_in_doubt_after_the_usual_timeout() {
    on_each_port(|rig, id| {
        rig.send(id, "BLPOP q 0");
        find_nothing(rig);
        rig.pass_ms(LOOK_EVERY_MS);
        rig.pass_ms(OP_TIMEOUT_MS - 1);
        assert_eq!(rig.hear(id), "");
        rig.pass_ms(2);
        assert_eq!(rig.hear_codes(id), "-INDOUBT");
        assert_eq!(rig.say(id, "PING"), "+PONG");
    });
}

#[test]
fn a_close_is_seen_behind_a_long_pipeline() {
    on_each_port(|rig, id| {
        rig.send(id, &format!("BLPOP q 0{}", "; INCR n".repeat(100_000)));
        find_nothing(rig);
        assert!(rig.gateway.wants_input(id));
        rig.gateway.handle_end(id);
        rig.pass_ms(LOOK_EVERY_MS);
        assert!(rig.requests().is_empty() && rig.gateway.is_finished(id));
    });
}

#[test]
fn a_client_whose_close_could_not_be_seen_takes_nothing() {
    let rig = &mut Rig::new();
    let id = rig.connect_stock(Port::Fast);
    rig.send(id, "BLPOP q 0");
    find_nothing(rig);
    let unknown = format!("*1\r\n${}\r\n{}\r\n", 1 << 20, "x".repeat(1 << 20));
    while rig.gateway.wants_input(id) {
        rig.gateway.handle_input(id, unknown.as_bytes());
        rig.settle();
    }
    rig.pass_ms(LOOK_EVERY_MS);
    assert!(rig.requests().is_empty() && rig.hear(id).starts_with("-INDOUBT this attempt failed"));
}

#[test]
fn a_look_that_a_busy_shard_has_put_off_takes_nothing_once_its_client_has_left() {
    for is_reset in [false, true] {
        on_each_port(|rig, id| {
            rig.send(id, "BLPOP q 0");
            rig.respond(Outcome::Busy, &Reply::Nil);
            if is_reset {
                rig.gateway.handle_reset(id)
            } else {
                rig.gateway.handle_end(id)
            }
            rig.settle();
            rig.pass_ms(20);
            assert_eq!(intent(rig), Intent::Withdraw);
            find_nothing(rig);
            assert!(rig.gateway.is_finished(id));
        });
    }
}

#[test]
fn a_stop_closes_a_waiting_connection_unless_a_write_would_then_be_sent_again() {
    on_each_port(|rig, id| {
        rig.send(id, "BLPOP q 0");
        find_nothing(rig);
        rig.stop_gateway();
        assert!(rig.requests().is_empty() && rig.gateway.is_finished(id));
    });
    for (timeout, reply) in [(0, "-INDOUBT"), (60, ":1")] {
        on_each_port(|rig, id| {
            rig.send(id, &format!("INCR n; BLPOP q {timeout}"));
            finish(rig);
            find_nothing(rig);
            assert_eq!(rig.hear(id), ":1");
            rig.stop_gateway();
            if timeout > 0 {
                assert_eq!(intent(rig), Intent::Finish);
                finish(rig);
            }
            pause(rig, 250);
            assert_eq!(rig.hear_codes(id), reply);
            assert!(rig.gateway.is_finished(id));
        });
    }
}

#[test]
fn a_blocking_command_does_not_run_behind_a_refused_setting() {
    on_each_port(|rig, id| assert_eq!(rig.say_codes(id, "SELECT 16; BLPOP q 0"), "-ERR -ERR"));
}
