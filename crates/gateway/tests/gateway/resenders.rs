//! The session port, for libraries that may fail one call and send the next.

use tidemark_gateway::{ConnectionId, Port};

use crate::rig::Rig;

const IOREDIS: &str = "CLIENT SETINFO LIB-NAME ioredis";

fn opened_with(rig: &mut Rig, port: Port, opening: &str) -> ConnectionId {
    let id = rig.connect_stock(port);
    rig.say(id, opening);
    id
}

fn serve_and_commit(rig: &mut Rig) {
    rig.serve();
    rig.commit();
    rig.publish();
}

#[test]
fn they_are_known_by_their_names_or_by_an_opening_info() {
    for (opening, is_refused) in [
        (IOREDIS, true),
        ("client setinfo lib-name ioredis(bullmq_v6)", true),
        ("CLIENT SETINFO LIB-NAME iovalkey", true),
        ("HELLO 3; CLIENT SETINFO LIB-NAME Lettuce", true),
        ("PING; CLIENT SETINFO LIB-NAME ioredis; CLIENT SETINFO LIB-NAME mine", true),
        ("CLIENT SETINFO LIB-NAME ioredis; RESET; SESSION RESET", true),
        ("INFO", true),
        ("HELLO 3; AUTH x; SELECT 0; CLIENT SETNAME me; INFO", true),
        ("INFO server", false),
        ("PING; INFO", false),
        ("CLIENT SETINFO LIB-NAME redis-py; INFO", false),
        ("CLIENT SETINFO LIB-NAME node-redis", true),
        ("CLIENT SETNAME ioredis; CLIENT SETINFO LIB-VER ioredis", false),
        ("INFO; SESSION BEGIN", false),
        ("SESSION BEGIN; CLIENT SETINFO LIB-NAME ioredis; SESSION RESET", false),
    ] {
        let mut rig = Rig::new();
        let id = opened_with(&mut rig, Port::Session, opening);
        let heard = rig.say_codes(id, "INCR k");
        let expected = if is_refused { ("-NOSESSION", 0) } else { ("", 1) };
        assert_eq!((&*heard, rig.requests().len()), expected, "{opening}");
    }
}

#[test]
fn they_are_known_even_if_their_user_may_not_say_so() {
    for opening in [IOREDIS, "INFO"] {
        let mut rig = Rig::new();
        rig.set_user("ann", "~* +incr");
        let id = opened_with(&mut rig, Port::Session, "AUTH ann sesame");
        assert_eq!(rig.say_codes(id, &format!("{opening}; INCR k")), "-NOPERM -NOSESSION");
    }
}

#[test]
fn every_kind_of_write_is_refused_and_halts_nothing() {
    let mut rig = Rig::new();
    let id = opened_with(&mut rig, Port::Session, IOREDIS);
    for write in [
        "SET k 1",
        "CHAIN 2 INCR k",
        "EVAL return 0",
        "FCALL f 0",
        "SCRIPT LOAD return",
        "FLUSHALL",
        "PUBLISH news hello",
        "BLPOP k 0",
        "XREADGROUP GROUP g c BLOCK 0 STREAMS k >",
        "SESSION WAIT 0",
        "WATCH k",
    ] {
        let heard = rig.say(id, write);
        assert!(heard.starts_with("-NOSESSION ") && heard.ends_with("port 7005"), "{heard}");
    }
    let heard = rig.say_codes(id, "UNWATCH; MULTI; GET k; INCR k; EXEC");
    assert_eq!(heard, "+OK +OK +QUEUED +QUEUED -NOSESSION");
    assert!(rig.requests().is_empty());
    rig.send(id, "GET k");
    serve_and_commit(&mut rig);
    assert_eq!(rig.hear(id), ":1");
}

#[test]
fn a_write_cannot_travel_with_the_reads_before_it() {
    let mut rig = Rig::new();
    let id = opened_with(&mut rig, Port::Session, IOREDIS);
    rig.send(id, "GET k; GET k; INCR k");
    rig.serve();
    assert_eq!(rig.requests(), [["get"]]);
    serve_and_commit(&mut rig);
    assert_eq!(rig.hear_codes(id), ":1 :1 -NOSESSION");
}

#[test]
fn reads_tokens_and_the_other_ports_still_work() {
    for (port, commands) in [
        (Port::Session, "MULTI; GET k; EXEC"),
        (Port::Session, "EVAL_RO return 0"),
        (Port::Session, "SCRIPT EXISTS 0"),
        (Port::Session, "XREAD BLOCK 0 STREAMS k 0"),
        (Port::Session, "SESSION DO token INCR k"),
        (Port::Session, "SESSION DO token BLPOP k 0"),
        (Port::Session, "SESSION DO token CHAIN 2 INCR k"),
        (Port::Durable, "INCR k"),
        (Port::Fast, "INCR k"),
    ] {
        let mut rig = Rig::new();
        let id = opened_with(&mut rig, port, IOREDIS);
        let token = rig.new_token(id);
        rig.send(id, &commands.replace("token", &token));
        assert_eq!(rig.requests().len(), 1, "{commands}: {}", rig.hear(id));
    }
}
