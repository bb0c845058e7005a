//! Waits that a client may have parted from their writes.

use tidemark_command::Reply;
use tidemark_gateway::{ConnectionId, Port};
use tidemark_proto::Outcome;

use crate::rig::{OP_TIMEOUT_MS, Rig};

fn connect(rig: &mut Rig, greeting: &str) -> ConnectionId {
    let id = rig.connect_stock(Port::Fast);
    rig.say(id, greeting);
    id
}

/// Every shard answers, and nothing is committed.
fn write_and_wait(rig: &mut Rig, id: ConnectionId) -> String {
    rig.send(id, "INCR {b}; SESSION WAIT 1000");
    rig.serve_all(|_| Some(&Reply::Int(1)));
    rig.hear_codes(id)
}

fn commit(rig: &mut Rig, id: ConnectionId) -> String {
    rig.commit();
    rig.confirm();
    rig.hear_codes(id)
}

const REPEATS_SPAN_MS: u64 = 250;
const IOREDIS: &str = "CLIENT SETINFO LIB-NAME ioredis";

#[test]
fn a_first_wait_that_may_be_a_repeat_is_refused_just_after_a_rollback() {
    for (greeting, since_ms, is_refused) in [
        (IOREDIS, 0, true),
        ("INFO", 0, true),
        (IOREDIS, 60_000, false),
        ("CLIENT SETINFO LIB-NAME redis-py", 0, false),
    ] {
        let rig = &mut Rig::new();
        rig.roll_back();
        for _ in 0..2 {
            rig.confirm();
            rig.pass_ms(since_ms / 2);
        }
        let id = connect(rig, greeting);
        assert_eq!(write_and_wait(rig, id), if is_refused { ":1 -ERR" } else { ":1" });
        commit(rig, id);
        rig.pass_ms(REPEATS_SPAN_MS);
        assert_eq!([write_and_wait(rig, id), commit(rig, id)], [":1", ":1"]);
    }
}

/// A rollback takes a write that ioredis was answered.
fn lose_write(rig: &mut Rig, before_rollback: impl Fn(&mut Rig, ConnectionId)) -> ConnectionId {
    let id = connect(rig, IOREDIS);
    rig.send(id, "INCR a");
    rig.serve_all(|_| Some(&Reply::Int(1)));
    assert_eq!(rig.hear(id), ":1");
    before_rollback(rig, id);
    rig.roll_back();
    rig.confirm();
    id
}

fn close(rig: &mut Rig, id: ConnectionId) {
    rig.gateway.handle_reset(id);
    rig.settle();
    rig.remove(id);
}

/// What a new connection's first wait gets, two minutes from now.
fn late_first_wait(rig: &mut Rig) -> String {
    for _ in 0..4 {
        rig.confirm();
        rig.pass_ms(30_000);
    }
    let id = connect(rig, IOREDIS);
    let early = write_and_wait(rig, id);
    early.strip_prefix(":1").unwrap().trim().to_owned() + &commit(rig, id)
}

#[test]
fn a_lost_write_fails_one_late_first_wait_whether_or_not_the_break_was_seen() {
    for is_seen in [true, false] {
        let rig = &mut Rig::new();
        lose_write(rig, if is_seen { close } else { |_: &mut Rig, _| {} });
        let early = connect(rig, IOREDIS);
        assert_eq!(write_and_wait(rig, early), ":1 -ERR");
        assert_eq!([late_first_wait(rig), late_first_wait(rig)], ["-ERR", ":1"]);
    }
}

#[test]
fn a_closed_connections_write_that_survived_fails_no_late_wait() {
    let rig = &mut Rig::new();
    lose_write(rig, |rig, id| {
        close(rig, id);
        rig.commit();
    });
    assert_eq!(late_first_wait(rig), ":1");
}

#[test]
fn a_reported_loss_is_kept_since_its_client_may_not_have_read_that() {
    for waits_again in [true, false] {
        let rig = &mut Rig::new();
        let id = lose_write(rig, |_, _| {});
        assert_eq!(rig.say_codes(id, "SESSION WAIT 0"), "-ROLLBACK");
        if waits_again {
            rig.pass_ms(REPEATS_SPAN_MS);
            assert_eq!(rig.say_codes(id, "SESSION WAIT 0"), ":1");
        }
        assert_eq!(late_first_wait(rig), "-ERR");
    }
}

#[test]
#[should_panic(expected = "open bug A148:")]
fn a_late_repeat_is_refused_though_another_client_of_its_host_came_first() {
    let rig = &mut Rig::new();
    lose_write(rig, close);
    late_first_wait(rig);
    assert_eq!(late_first_wait(rig), "-ERR", "open bug A148: the wait confirms a lost write");
}

#[test]
fn a_first_wait_still_tells_of_its_own_connections_loss_once() {
    for waits_first in [false, true] {
        let rig = &mut Rig::new();
        let id = connect(rig, IOREDIS);
        rig.send(id, if waits_first { "INCR a; SESSION WAIT 1000" } else { "INCR a" });
        rig.serve_all(|_| Some(&Reply::Int(1)));
        rig.roll_back();
        rig.confirm();
        if !waits_first {
            rig.send(id, "SESSION WAIT 0");
        }
        rig.pass_ms(REPEATS_SPAN_MS);
        assert_eq!(rig.say_codes(id, "SESSION WAIT 0"), ":1 -ROLLBACK :1");
    }
}

#[test]
fn the_waits_that_may_have_been_repeated_with_the_first_fail_with_it() {
    let rig = &mut Rig::new();
    rig.roll_back();
    rig.confirm();
    let id = connect(rig, IOREDIS);
    for _ in 0..3 {
        assert_eq!(write_and_wait(rig, id), ":1 -ERR");
        rig.pass_ms(100);
    }
    assert_eq!([write_and_wait(rig, id), commit(rig, id)], [":1", ":1"]);
}

#[test]
fn a_wait_that_is_refused_for_coming_first_leaves_the_next_in_doubt() {
    let rig = &mut Rig::new();
    rig.roll_back();
    rig.confirm();
    let id = connect(rig, IOREDIS);
    rig.send(id, "WAITAOF 1 0 0");
    assert_eq!(write_and_wait(rig, id), "-ERR :1 -ERR");
}

#[test]
fn a_blocking_command_among_the_repeats_is_no_pause() {
    for (before, codes) in [("", ":1 -ERR"), ("GET a; WAITAOF 1 0 0;", ":1 -ERR :1 -ERR")] {
        let rig = &mut Rig::new();
        rig.roll_back();
        rig.confirm();
        let id = connect(rig, IOREDIS);
        rig.send(id, &format!("{before} BLPOP jobs 0; WAITAOF 1 0 0"));
        if !before.is_empty() {
            rig.serve();
        }
        rig.respond(Outcome::Blocked { was_first: true }, &Reply::Nil);
        rig.pass_ms(2000);
        rig.serve();
        assert_eq!(commit(rig, id), codes);
    }
}

#[test]
fn a_library_is_known_though_its_user_may_not_name_it() {
    for greeting in [IOREDIS, "INFO"] {
        let mut rig = Rig::new();
        rig.set_user("game", "~* +@all -client -info");
        rig.roll_back();
        rig.confirm();
        let id = connect(&mut rig, "AUTH game sesame");
        assert_eq!(rig.say_codes(id, greeting), "-NOPERM");
        assert_eq!(write_and_wait(&mut rig, id), ":1 -ERR");
    }
}

#[test]
fn a_wait_behind_a_pause_is_no_repeat() {
    let rig = &mut Rig::new();
    let id = connect(rig, IOREDIS);
    rig.send(id, "GET a");
    rig.serve();
    rig.roll_back();
    rig.confirm();
    rig.hear(id);
    rig.pass_ms(1000);
    assert_eq!([write_and_wait(rig, id), commit(rig, id)], [":1", ":1"]);
}

#[test]
fn a_first_wait_that_may_be_a_repeat_answers_for_every_shard() {
    for is_rolled_back in [false, true] {
        let rig = &mut Rig::new();
        rig.set_second_shard_serving(false);
        let id = connect(rig, IOREDIS);
        rig.send(id, "INCR {b}; WAITAOF 1 0 0");
        rig.serve_all(|_| Some(&Reply::Int(1)));
        rig.pass_ms(10);
        assert_eq!(commit(rig, id), ":1");
        if is_rolled_back {
            rig.roll_back();
            rig.set_second_shard_serving(true);
            rig.serve_all(|_| Some(&Reply::Int(1)));
        } else {
            rig.pass_ms(OP_TIMEOUT_MS);
        }
        assert_eq!(commit(rig, id), "-ERR");
    }
}

#[test]
fn a_cluster_client_is_never_told_to_try_a_wait_again() {
    let rig = &mut Rig::without_view(None);
    let id = rig.connect_stock(Port::Fast);
    rig.gateway.speak_cluster(id, ([127, 0, 0, 1], 1).into());
    rig.send(id, "WAITAOF 1 0 0");
    rig.pass_ms(OP_TIMEOUT_MS);
    assert_eq!(rig.hear_codes(id), "-ERR");
    rig.confirm();
    rig.send(id, "INCR a; WAITAOF 1 0 0");
    rig.serve();
    assert_eq!(rig.hear(id), ":1");
    rig.pass_ms(2 * OP_TIMEOUT_MS);
    assert_eq!(rig.hear_codes(id), "-ERR");
}
