//! A gateway that has been told to stop.

use tidemark_command::Reply;
use tidemark_gateway::{ConnectionId, Port};

use crate::rig::Rig;

const PAUSE_MS: u64 = 250;

fn on_each_port(test: impl Fn(&mut Rig, ConnectionId)) {
    for port in Port::ALL {
        let mut rig = Rig::new();
        let id = rig.connect_stock(port);
        test(&mut rig, id);
    }
}

/// Runs and commits all that reaches the worker.
fn work(rig: &mut Rig) {
    rig.serve_all(|_| Some(&Reply::Int(1)));
    rig.commit();
    rig.publish();
}

/// The gateway reads its sockets once more before it believes a pause.
pub fn pause(rig: &mut Rig, ms: u64) {
    rig.pass_ms(ms);
    rig.pass_ms(1);
}

/// Lets the client pause, and returns the codes of its last replies.
fn finish(rig: &mut Rig, id: ConnectionId) -> String {
    work(rig);
    pause(rig, PAUSE_MS);
    let codes = rig.hear_codes(id);
    assert!(rig.gateway.is_finished(id), "after {codes}");
    codes
}

/// The same behind a long piece. The replies come as soon, but the connection stays open.
fn finish_late(rig: &mut Rig, id: ConnectionId) -> String {
    work(rig);
    pause(rig, PAUSE_MS);
    let codes = rig.hear_codes(id);
    assert!(!rig.gateway.is_finished(id), "after {codes}");
    pause(rig, 9000 - PAUSE_MS);
    assert!(rig.gateway.is_finished(id), "after {codes}");
    codes
}

#[test]
fn a_connection_ends_only_once_it_has_read_the_replies_to_all_that_ran() {
    on_each_port(|rig, id| {
        rig.send(id, "INCR {a}; INCR {b}; INCR {a}");
        rig.stop_gateway();
        pause(rig, 1000);
        assert!(!rig.gateway.is_finished(id));
        work(rig);
        pause(rig, 8000);
        assert!(!rig.gateway.is_finished(id));
        rig.send(id, "INCR {a}");
        assert_eq!(finish(rig, id), ":1 :1 :1");
        assert_eq!(rig.ran, 3);
    });
}

#[test]
fn a_connection_whose_commands_are_safe_to_repeat_starts_no_more() {
    on_each_port(|rig, id| {
        let (token, idle) = (rig.new_token(id), rig.connect());
        rig.send(id, &format!("SESSION DO {token} INCR k"));
        rig.stop_gateway();
        assert!(rig.gateway.is_finished(idle));
        rig.send(id, "INCR k");
        assert!(finish(rig, id).ends_with(" :1"));
        assert_eq!(rig.ran, 1);
    });
}

#[test]
fn a_pipeline_that_comes_in_pieces_runs_to_its_end_and_no_other_can_begin() {
    on_each_port(|rig, id| {
        let piece = format!("SET k {}", "x".repeat(1400));
        rig.send(id, &piece);
        work(rig);
        assert_eq!(rig.hear(id), ":1");
        rig.stop_gateway();
        for earlier in 0..20 {
            pause(rig, 200);
            rig.send(id, &piece);
            work(rig);
            assert_eq!(rig.gateway.unsent(id), b":1\r\n".repeat(earlier));
        }
        assert_eq!(finish_late(rig, id), [":1"; 20].join(" "));
    });
}

#[test]
fn a_pipeline_that_pauses_between_two_pieces_is_answered_whole() {
    for (pause_ms, reply) in [(400, ":1"), (3000, ":1"), (7000, "-INDOUBT")] {
        on_each_port(|rig, id| {
            let piece = format!("SET k {}", "x".repeat(6000));
            rig.send(id, &piece);
            work(rig);
            assert_eq!(rig.hear(id), ":1");
            rig.stop_gateway();
            (0..pause_ms / 100).for_each(|_| pause(rig, 99));
            rig.send(id, &piece);
            work(rig);
            pause(rig, 500);
            assert_eq!(finish_late(rig, id), reply);
        });
    }
}

#[test]
fn a_busy_client_that_waits_for_each_long_pipeline_is_let_go_with_no_error() {
    on_each_port(|rig, id| {
        let pipeline = format!("SET k {}", "x".repeat(6000));
        rig.send(id, &pipeline);
        rig.stop_gateway();
        for _ in 0..80 {
            work(rig);
            pause(rig, 49);
            if !rig.gateway.unsent(id).is_empty() {
                assert_eq!(rig.hear(id), ":1");
                rig.send(id, &pipeline);
            }
        }
        assert!(rig.gateway.is_finished(id));
    });
}

#[test]
fn a_client_that_never_pauses_is_answered_for_exactly_what_ran() {
    on_each_port(|rig, id| {
        rig.send(id, "INCR k");
        rig.stop_gateway();
        for _ in 0..100 {
            rig.send(id, "INCR k");
            work(rig);
        }
        assert_eq!(rig.read(id), vec![":1"; rig.ran]);
        assert!(rig.gateway.is_finished(id) && rig.ran < 20);
    });
}

/// Sends a long `command` every 100 ms until the connection ends, and returns the codes of the replies.
/// The gateway is told to stop after the first, and would exit after the hundredth.
fn stream_through_stop(rig: &mut Rig, id: ConnectionId, command: &str) -> Vec<String> {
    let piece = format!("{command} {}", "x".repeat(1400));
    rig.send(id, &piece);
    rig.stop_gateway();
    for _ in 0..95 {
        work(rig);
        pause(rig, 99);
        rig.send(id, &piece);
    }
    let codes = rig.hear_codes(id);
    assert!(rig.gateway.is_finished(id), "after {codes}");
    codes.split(' ').map(str::to_owned).collect()
}

#[test]
fn a_library_that_keeps_its_replies_and_never_pauses_is_let_go_before_any_refusal() {
    on_each_port(|rig, id| {
        rig.say(id, "CLIENT SETINFO LIB-NAME node-redis; SESSION BEGIN; RESET");
        assert_eq!(stream_through_stop(rig, id, "SET k"), vec![":1"; rig.ran]);
    });
}

#[test]
fn an_unknown_client_that_never_pauses_is_let_go_with_every_reply() {
    on_each_port(|rig, id| {
        let codes = stream_through_stop(rig, id, "SET k");
        assert_eq!(codes, [&[":1"; 50][..], &["-INDOUBT"; 40]].concat());
        assert_eq!(rig.ran, 50);
    });
}

#[test]
fn a_library_that_repeats_whole_pipelines_is_let_go_only_at_a_pause() {
    on_each_port(|rig, id| {
        let piece = format!("SET k {}", "x".repeat(1400));
        rig.say(id, "CLIENT SETINFO LIB-NAME redis-py");
        rig.send(id, &piece);
        rig.stop_gateway();
        for _ in 1..95 {
            work(rig);
            pause(rig, 99);
            rig.send(id, &piece);
        }
        assert_eq!(finish(rig, id).split(' ').count(), 95);
    });
}

#[test]
fn an_untimed_client_is_let_go_and_not_refused_even_if_the_gateway_stalls() {
    for step_ms in [100, 6000] {
        let mut rig = Rig::new();
        let id = rig.connect_stock(Port::Durable);
        let broadcast = format!("PUBLISH socket.io#/# {}\n", "x".repeat(1400));
        rig.send(id, &broadcast);
        rig.stop_gateway();
        for _ in 0..6000 / step_ms {
            work(&mut rig);
            rig.gateway.handle_input(id, broadcast.as_bytes());
            rig.pass_ms(step_ms);
        }
        assert_eq!(rig.read(id), vec![":1"; rig.ran]);
        assert!(rig.gateway.is_finished(id));
    }
}

#[test]
fn an_open_transaction_may_be_finished_one_command_at_a_time() {
    on_each_port(|rig, id| {
        rig.send(id, "MULTI");
        rig.stop_gateway();
        pause(rig, 1000);
        assert_eq!(rig.hear(id), "+OK");
        for _ in 0..20 {
            assert_eq!(rig.say(id, "INCR k"), "+QUEUED");
        }
        rig.send(id, "EXEC");
        assert_eq!(finish(rig, id), ":1");
    });
}

#[test]
fn a_transaction_or_a_command_that_is_never_finished_never_runs() {
    for (rest, replies) in [("MULTI\nINCR k\n", ":1 +OK +QUEUED"), ("*2\r\n$4\r\nINCR", ":1")] {
        on_each_port(|rig, id| {
            rig.gateway.handle_input(id, format!("INCR k\n{rest}").as_bytes());
            work(rig);
            rig.stop_gateway();
            rig.pass_ms(5000);
            assert_eq!(finish(rig, id), replies);
            assert_eq!(rig.ran, 1);
        });
    }
}

#[test]
fn the_rest_of_a_pipeline_that_takes_too_long_is_refused_and_not_left_unanswered() {
    on_each_port(|rig, id| {
        let piece = format!("SET k {}", "x".repeat(1400));
        rig.send(id, &piece);
        rig.stop_gateway();
        for _ in 1..40 {
            work(rig);
            pause(rig, 199);
            rig.send(id, &piece);
        }
        assert_eq!(finish_late(rig, id), [&[":1"; 25][..], &["-INDOUBT"; 15]].concat().join(" "));
        assert_eq!(rig.ran, 25);
    });
}

/// ioredis and node-redis take a reply to be whole without its last line's end, and then send their
/// next pipeline.
#[test]
fn a_client_that_skips_line_ends_cannot_complete_the_last_reply_either() {
    let replies = [
        (Reply::Int(1), ":1"),
        (Reply::Bulk(b"gold".to_vec()), "$4\r\ngol"),
        (Reply::Bulk(Vec::new()), "$0"),
    ];
    for (reply, incomplete) in &replies {
        on_each_port(|rig, id| {
            rig.send(id, "GETDEL k");
            rig.stop_gateway();
            rig.serve_all(|_| Some(reply));
            work(rig);
            assert!(incomplete.as_bytes().starts_with(rig.gateway.unsent(id)), "{reply:?}");
            assert!(finish(rig, id).starts_with(&incomplete[..2]));
        });
    }
}

/// The second piece came at once, and waited in the socket.
#[test]
fn a_stall_of_the_gateway_is_not_taken_for_the_end_of_a_pipeline() {
    on_each_port(|rig, id| {
        rig.send(id, "INCR k");
        rig.stop_gateway();
        work(rig);
        rig.pass_ms(2 * PAUSE_MS);
        rig.send(id, "INCR k");
        assert_eq!(finish(rig, id), ":1 :1");
    });
}

/// ioredis would send its transaction on a new connection, which watches nothing.
fn watch_through_stop(port: Port, idle_ms: u64) -> (Rig, ConnectionId) {
    let mut rig = Rig::new();
    let id = rig.connect_stock(port);
    rig.say(id, "CLIENT SETINFO LIB-NAME ioredis");
    rig.send(id, "WATCH k");
    work(&mut rig);
    rig.stop_gateway();
    (0..idle_ms / 100).for_each(|_| pause(&mut rig, 99));
    assert_eq!(rig.hear(id), ":1");
    (rig, id)
}

#[test]
fn a_connection_ends_only_between_watches() {
    for port in Port::PLAIN {
        let (mut rig, id) = watch_through_stop(port, 4500);
        for _ in 0..20 {
            rig.send(id, "GET k");
            work(&mut rig);
            assert_eq!(rig.hear(id), ":1");
        }
        rig.send(id, "MULTI; INCR k; EXEC");
        assert_eq!(finish(&mut rig, id), "+OK +QUEUED :1");
    }
}

#[test]
fn a_watched_transaction_that_comes_too_late_to_run_is_refused_on_its_own_connection() {
    let (mut rig, id) = watch_through_stop(Port::Durable, 8000);
    rig.send(id, "MULTI; INCR k; EXEC");
    assert_eq!(finish(&mut rig, id), "+OK -INDOUBT -INDOUBT");
    assert_eq!(rig.ran, 1);
}

#[test]
fn a_watch_that_never_ends_holds_a_stop_no_longer_than_a_pipeline_does() {
    let (mut rig, id) = watch_through_stop(Port::Durable, 8900);
    assert!(!rig.gateway.is_finished(id));
    pause(&mut rig, 100);
    pause(&mut rig, 1);
    assert!(rig.gateway.is_finished(id));
}
