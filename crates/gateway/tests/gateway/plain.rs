//! The fast and durable ports.

use tidemark_command::Reply;
use tidemark_dpr::Version;
use tidemark_gateway::{ConnectionId, Port};
use tidemark_proto::{Busy, Outcome};

use crate::assert_starts;
use crate::rig::{OP_TIMEOUT_MS, Rig};

const BOTH: [Port; 2] = [Port::Fast, Port::Durable];
/// What a shard says of reads whose keys have no uncommitted change.
const UNCHANGED: Outcome = Outcome::Ran(Version(0));

fn connected(port: Port) -> (Rig, ConnectionId) {
    let mut rig = Rig::new();
    let id = rig.connect_to(port);
    (rig, id)
}

fn commit(rig: &mut Rig) {
    rig.commit();
    rig.publish();
}

fn send_oversized_write(rig: &mut Rig, id: ConnectionId, key: &str) {
    let words =
        ["APPEND", key, &"x".repeat(100_000)].map(|it| format!("${}\r\n{it}\r\n", it.len()));
    rig.gateway.handle_input(id, format!("*3\r\n{}", words.concat()).as_bytes());
    rig.settle();
}

/// The worker then refuses the requests that it held, since they are of the old world-line.
fn roll_back(rig: &mut Rig) {
    let held = rig.requests().len();
    rig.roll_back();
    rig.publish();
    (0..held).for_each(|_| rig.respond(Outcome::Busy(Busy::NotServing), &Reply::Nil));
}

#[test]
fn a_pipeline_leaves_for_every_shard_at_once_and_is_answered_in_order() {
    let (mut rig, id) = connected(Port::Fast);
    rig.send(id, "INCR {a}; DECR {b}; PING; GET {a}; NOSUCH; STRLEN {b}");
    assert_eq!(rig.requests(), [["incr", "get"], ["decr", "strlen"]]);
    rig.skip_request();
    rig.respond(Outcome::Ran(Version(1)), &Reply::Int(2));
    assert_eq!(rig.hear(id), "");
    rig.serve();
    assert_eq!(rig.hear_codes(id), ":1 :2 +PONG :1 -ERR :2");
}

#[test]
fn replies_wait_briefly_for_the_rest_of_their_pipeline_unless_the_client_sends_more() {
    let releases: [fn(&mut Rig, ConnectionId); 3] =
        [|rig, _| rig.serve(), |rig, _| rig.pass_ms(2), |rig, id| rig.send(id, "GET {a}")];
    for release in releases {
        let (mut rig, id) = connected(Port::Fast);
        rig.send(id, "INCR {a}; INCR {b}");
        rig.respond(Outcome::Ran(Version(1)), &Reply::Int(7));
        assert_eq!(rig.hear(id), "");
        release(&mut rig, id);
        assert_starts(rig.hear(id), ":7");
    }
}

#[test]
fn a_pipeline_that_takes_longer_than_the_timeout_fails_only_if_it_stops_moving() {
    let (mut rig, id) = connected(Port::Fast);
    rig.shows_refused = true;
    let append = format!("APPEND {{a}} {};", "x".repeat(40_000));
    rig.send(id, &append.repeat(10));
    for _ in 0..8 {
        rig.pass_ms(OP_TIMEOUT_MS / 5);
        rig.serve();
        assert_eq!(rig.hear(id), ":1");
    }
    rig.pass_ms(OP_TIMEOUT_MS / 4);
    assert_eq!(rig.hear_codes(id), "-INDOUBT -REFUSED");
}

#[test]
#[should_panic(expected = "open bug E203:")]
fn each_oversized_write_of_a_moving_pipeline_has_its_whole_time() {
    let (mut rig, id) = connected(Port::Fast);
    (0..4).for_each(|_| send_oversized_write(&mut rig, id, "{a}"));
    for _ in 0..4 {
        rig.pass_ms(OP_TIMEOUT_MS * 2 / 3);
        assert_eq!(rig.hear_codes(id), "", "open bug E203: a write failed early");
        rig.serve();
        assert_eq!(rig.hear_codes(id), ":1");
    }
}

#[test]
fn an_oversized_write_gives_no_time_to_a_pipeline_that_is_stuck() {
    let (mut rig, id) = connected(Port::Fast);
    (0..2).for_each(|_| send_oversized_write(&mut rig, id, "{a}"));
    rig.pass_ms(OP_TIMEOUT_MS * 2 / 3);
    send_oversized_write(&mut rig, id, "{b}");
    rig.skip_request();
    rig.serve();
    rig.pass_ms(OP_TIMEOUT_MS / 3);
    assert_eq!(rig.hear_codes(id), "-INDOUBT -INDOUBT :1");
}

#[test]
fn an_oversized_write_gives_no_time_just_after_a_timeout() {
    let (mut rig, id) = connected(Port::Fast);
    rig.send(id, "INCR {a}");
    rig.pass_ms(OP_TIMEOUT_MS);
    assert_eq!(rig.hear_codes(id), "-INDOUBT");
    (0..2).for_each(|_| send_oversized_write(&mut rig, id, "{b}"));
    rig.pass_ms(OP_TIMEOUT_MS / 2);
    rig.skip_request();
    rig.serve();
    rig.pass_ms(OP_TIMEOUT_MS / 2);
    assert_eq!(rig.hear_codes(id), ":1 -INDOUBT");
}

#[test]
fn a_shard_has_one_request_of_a_connection_at_a_time() {
    for port in BOTH {
        let (mut rig, id) = connected(port);
        for command in ["INCR {a}", "DECR {a}", "GET {a}"] {
            rig.send(id, command);
        }
        assert_eq!(rig.requests(), [["incr"]]);
        rig.serve();
        assert_eq!(rig.requests(), [["decr", "get"]], "it does not wait for a commit");
    }
}

#[test]
fn a_reply_is_in_the_protocol_that_its_command_came_in() {
    let (mut rig, id) = connected(Port::Fast);
    rig.send(id, "GET {a}; HELLO 3; GET {a}");
    rig.respond(Outcome::Ran(Version(1)), &Reply::Nil);
    let heard = rig.hear(id);
    assert!(heard.starts_with("$-1 %7") && heard.ends_with(" _"), "{heard}");
}

#[test]
fn the_durable_port_answers_a_result_or_an_own_error_only_once_it_is_committed() {
    for reply in [Reply::Int(1), Reply::Error("INSUFFICIENT".into())] {
        let (mut rig, id) = connected(Port::Durable);
        rig.send(id, "DEBIT {a} 1");
        rig.respond(Outcome::Ran(Version(1)), &reply);
        rig.publish();
        assert_eq!(rig.hear(id), "");
        commit(&mut rig);
        assert!(matches!(&rig.hear(id)[..], ":1" | "-INSUFFICIENT"));
    }
}

#[test]
fn a_durable_read_waits_only_for_what_it_saw() {
    let (mut rig, id) = connected(Port::Durable);
    rig.send(id, "GET {a}cold; INCR {a}");
    assert_eq!(rig.requests(), [["get"]]);
    rig.respond(UNCHANGED, &Reply::Int(7));
    assert_eq!(rig.hear(id), ":7");

    let other = rig.connect_to(Port::Durable);
    rig.send(other, "GET {a}");
    rig.serve();
    rig.serve();
    assert_eq!(rig.hear(other), "");
    commit(&mut rig);
    assert_eq!(rig.hear(other), ":1");
}

#[test]
fn what_a_rollback_takes_before_it_is_answered_runs_again_with_all_behind_it() {
    for port in BOTH {
        let (mut rig, id) = connected(port);
        rig.send(id, "GET {b}; INCR {a}");
        rig.skip_request();
        rig.serve();
        // A read that would stand by itself, and then a write in flight.
        rig.send(id, "GET {a}other");
        rig.skip_request();
        rig.respond(UNCHANGED, &Reply::Int(7));
        rig.send(id, "DECR {a}");
        roll_back(&mut rig);
        assert_eq!(rig.requests(), [&["get"][..], &["incr", "get", "decr"]]);
        rig.serve();
        rig.respond(Outcome::Ran(Version(1)), &Reply::Int(2));
        commit(&mut rig);
        assert_eq!(rig.hear(id), ":1 :2 :2 :2");
    }
}

#[test]
fn of_a_version_that_is_held_only_the_later_parts_run_again() {
    for port in BOTH {
        let (mut rig, id) = connected(port);
        rig.send(id, "GET {b}");
        for (write, result) in [("INCR {a}", 1), ("DECR {a}", 0)] {
            rig.send(id, write);
            rig.skip_request();
            rig.respond(Outcome::Streamed(Version(1)), &Reply::Int(result));
        }
        rig.hold(1);
        roll_back(&mut rig);
        assert_eq!(rig.requests(), [["get"], ["decr"]]);
    }
}

#[test]
#[cfg(debug_assertions)]
#[should_panic]
fn a_lane_judged_by_whole_versions_is_caught() {
    tidemark_dpr::probe::observe(
        Some("judge a lane by whole versions"),
        of_a_version_that_is_held_only_the_later_parts_run_again,
    );
}

#[test]
fn a_reply_is_judged_by_the_cut_that_ended_its_own_world_line() {
    let (mut rig, id) = connected(Port::Durable);
    rig.send(id, "INCR {a}");
    rig.serve();
    rig.roll_back();
    commit(&mut rig);
    assert_eq!((rig.hear(id), rig.requests()), (String::new(), vec![vec!["incr"]]));

    rig.serve();
    rig.commit();
    roll_back(&mut rig);
    assert_eq!((rig.hear(id), rig.requests().len()), (":1".into(), 0));
}

#[test]
fn a_dead_shard_fails_all_of_its_commands_at_the_timeout_and_stops_nothing_else() {
    for port in BOTH {
        let (mut rig, id) = connected(port);
        rig.shows_refused = true;
        rig.send(id, "INCR {a}; GET {a}");
        rig.send(id, &["INCR {a}"; 1000].join(";"));
        rig.send(id, "INCR {b}");
        rig.skip_request();
        rig.serve();
        commit(&mut rig);
        rig.pass_ms(OP_TIMEOUT_MS - 1);
        assert_eq!(rig.hear(id), "");
        rig.pass_ms(1);
        assert_eq!(
            rig.hear_codes(id),
            format!("-INDOUBT -TRYAGAIN {}:1", "-REFUSED ".repeat(1000))
        );
        assert_eq!(rig.requests(), [["incr", "get"]]);

        rig.serve();
        rig.send(id, "INCR {a}");
        rig.serve();
        commit(&mut rig);
        assert_eq!(rig.hear(id), ":1");
    }
}

#[test]
fn no_command_times_out_early_for_sharing_a_request() {
    let (mut rig, id) = connected(Port::Fast);
    rig.shows_refused = true;
    rig.send(id, "INCR {a}");
    rig.send(id, "INCR {a}");
    rig.pass_ms(1000);
    rig.send(id, "INCR {a}");
    rig.serve();
    rig.pass_ms(OP_TIMEOUT_MS - 1000);
    assert_eq!(rig.hear_codes(id), ":1 -INDOUBT");
    rig.pass_ms(999);
    assert_eq!(rig.hear(id), "");
}

#[test]
fn a_write_that_does_not_commit_in_time_is_in_doubt_and_a_read_has_no_effect() {
    let (mut rig, id) = connected(Port::Durable);
    rig.shows_refused = true;
    rig.send(id, "INCR {a}; GET {a}; SESSION WAIT 0");
    rig.serve();
    rig.pass_ms(OP_TIMEOUT_MS);
    assert_eq!(rig.hear_codes(id), "-INDOUBT -TRYAGAIN :1");
}

#[test]
fn one_commands_refusal_does_not_refuse_its_neighbours() {
    let (mut rig, id) = connected(Port::Fast);
    rig.send(id, "GET {a}; INCR {a}; DEL {a}");
    rig.respond(Outcome::OutOfMemory, &Reply::Nil);
    rig.serve();
    assert_eq!(rig.requests(), [["incr"]]);
    rig.respond(Outcome::OutOfMemory, &Reply::Nil);
    rig.serve();
    assert_eq!(rig.hear_codes(id), ":1 -OOM :1");
}

#[test]
fn a_cluster_wide_command_waits_for_those_before_it_and_holds_up_those_behind() {
    let (mut rig, id) = connected(Port::Durable);
    rig.send(id, "INCR {a}; DBSIZE; INCR {b}");
    rig.serve();
    assert!(rig.requests().is_empty());
    commit(&mut rig);
    assert_eq!(rig.requests(), [["dbsize"], ["dbsize"]]);
    rig.serve();
    rig.serve();
    assert_eq!((rig.hear(id), rig.requests().len()), (":1".into(), 0));
    commit(&mut rig);
    assert_eq!((rig.hear(id), rig.requests()), (":2".into(), vec![vec!["incr"]]));
}

#[test]
fn a_write_that_ran_in_part_is_in_doubt() {
    let (mut rig, id) = connected(Port::Fast);
    rig.shows_refused = true;
    rig.send(id, "MSET {a} 1 {b} 2");
    rig.serve();
    rig.respond(Outcome::OutOfMemory, &Reply::Nil);
    rig.send(id, "MSET {a} 1 {b} 2");
    (0..2).for_each(|_| rig.respond(Outcome::OutOfMemory, &Reply::Nil));
    assert_eq!(rig.hear_codes(id), "-INDOUBT -OOM");
}

#[test]
fn a_part_that_is_lost_while_another_is_late_runs_again() {
    let (mut rig, id) = connected(Port::Fast);
    rig.send(id, "DEL {a} {b}");
    rig.serve();
    roll_back(&mut rig);
    assert_eq!(rig.requests(), [["del"], ["del"]]);
    rig.serve();
    rig.serve();
    assert_eq!(rig.hear(id), ":2");
}

#[test]
fn an_exec_with_no_multi_is_in_doubt_only_where_a_library_may_have_repeated_it() {
    for port in Port::ALL {
        let mut rig = Rig::new();
        let [fresh, used, cut_short] = [(); 3].map(|()| rig.connect_stock(port));
        let begun = rig.connect();
        assert_eq!(rig.say_codes(begun, "EXEC"), "-ERR");
        rig.say(used, "MULTI; DISCARD");
        assert_eq!(rig.say_codes(used, "EXEC"), "-ERR");

        // A repeat holds the end of at most one transaction whose `MULTI` was answered.
        assert_eq!(rig.say_codes(fresh, "EXEC; EXEC"), "-INDOUBT -ERR");
        if port == Port::Session {
            // A write behind it may have run on the connection that broke.
            let behind = "INCR {a}; GET {a}; MULTI; INCR {a}; EXEC";
            assert_eq!(rig.say_codes(fresh, behind), "-INDOUBT -HALTED +OK +QUEUED -INDOUBT");
            assert!(rig.requests().is_empty());
        }

        // It may begin among the queued commands.
        rig.send(cut_short, "INCR {a}; EXEC");
        rig.serve();
        commit(&mut rig);
        assert!(rig.hear(cut_short).starts_with(":1 -INDOUBT"), "{port:?}");
    }
}

#[test]
fn errors_name_the_port_to_use() {
    for port in BOTH {
        let (mut rig, id) = connected(port);
        for command in ["SESSION INFO", "SESSION ACK 2", "SESSION RESET"] {
            let heard = rig.say(id, command);
            assert!(heard.starts_with("-ERR") && heard.ends_with("session port 7000"), "{heard}");
        }
    }
    let (mut rig, id) = connected(Port::Session);
    rig.send(id, "INCR {a}; INCR {b}");
    rig.respond(Outcome::OutOfMemory, &Reply::Nil);
    assert!(rig.hear(id).ends_with("durable port 7005 or the fast port 7004"));
}

#[test]
fn without_a_view_a_command_fails_at_its_timeout_and_halts_nothing() {
    let mut rig = Rig::without_view(None);
    rig.shows_refused = true;
    let id = rig.connect_to(Port::Fast);
    rig.send(id, "INCR {a}; MULTI; INCR {a}; EXEC");
    rig.pass_ms(OP_TIMEOUT_MS);
    assert_eq!(rig.hear_codes(id), "-REFUSED +OK +QUEUED -REFUSED");
    rig.publish();
    rig.send(id, "INCR {a}");
    rig.serve();
    assert_eq!(rig.hear(id), ":1");
}

#[test]
fn a_client_that_is_slow_to_read_gets_no_error_for_it_and_takes_bounded_memory() {
    let (mut rig, id) = connected(Port::Fast);
    let value = Reply::Bulk(vec![b'x'; 1 << 20]);
    rig.send(id, &["GET {a}"; 300].join(";"));
    let mut served = 0;
    while served < 300 {
        while let Some(request) = rig.requests().first() {
            served += request.len();
            rig.respond(Outcome::Ran(Version(1)), &value);
        }
        assert!(rig.gateway.unsent(id).len() < 21 << 20);
        rig.pass_ms(2 * OP_TIMEOUT_MS);
        assert!(!rig.hear(id).contains('-'));
        rig.settle();
    }
}

#[test]
fn what_was_sent_before_the_end_is_answered_and_a_broken_connection_waits_for_its_requests() {
    let (mut rig, id) = connected(Port::Durable);
    let broken = rig.connect_to(Port::Durable);
    rig.send(id, "INCR {a}; QUIT; INCR {a}");
    rig.send(broken, "INCR {a}; INCR {b}");
    rig.serve();
    rig.serve();
    rig.gateway.handle_reset(broken);
    rig.serve();
    assert!(!rig.gateway.is_finished(id) && !rig.gateway.is_finished(broken));
    commit(&mut rig);
    assert_starts(rig.hear(id), ":1 +OK");
    assert!(rig.gateway.is_finished(id) && rig.gateway.is_finished(broken));
}
