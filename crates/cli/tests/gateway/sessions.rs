//! Sessions on a healthy cluster.

use std::net::Shutdown;

use crate::TWO_NODES;
use crate::common::{Cluster, eventually};
use crate::raw::{Raw, assert_starts};

#[test]
fn whatever_a_shard_executes_takes_a_number_and_nothing_else_does() {
    let cluster = Cluster::up(TWO_NODES);
    let mut own = Raw::to(&cluster, 0);
    assert_eq!(own.call("SESSION INFO"), "[worldline :1 issued :0 committed :0]");
    assert_eq!(own.call("SET {a} 5; GET {b}; DEBIT {a} 2; PING"), "+OK; $-1; :3; +PONG");
    for (command, error) in [
        ("LPUSH {a} x", "-WRONGTYPE"),
        ("DEBIT {a} 4", "-INSUFFICIENT"),
        ("NOSUCH {a}", "-ERR unknown command"),
        ("GET", "-ERR wrong number of arguments"),
        ("MGET {a} {b}", "-CROSSSLOT"),
    ] {
        assert_starts(own.call(command), error);
    }
    assert_eq!(own.call("SESSION WAIT 60000"), ":5");
    own.call("HELLO 3");
    assert_eq!(own.call("SESSION INFO"), "{worldline :1 issued :5 committed :5}");
    assert_eq!(own.call("SESSION ACK 1"), "+OK");
    assert_starts(own.call("SESSION ACK 2"), "-ERR");
}

#[test]
fn a_token_is_served_by_any_connection_to_any_gateway() {
    let cluster = Cluster::up(TWO_NODES);
    let mut token = Raw::to(&cluster, 0).call("SESSION NEW");
    assert!(token.bytes().all(|byte| byte.is_ascii_graphic()));
    for (turn, (command, reply)) in (0..).zip([
        ("SET {a} 5", "+OK"),
        ("HINCRBY {b} sword 1", ":1"),
        ("HGETALL {b}", "[sword 1]"),
        ("DEBIT {a} 6", "-INSUFFICIENT"),
        ("NOSUCH {a}", "top-level -ERR unknown command"),
        ("GET", "top-level -ERR wrong number of arguments"),
        ("MGET {a} {b}", "top-level -CROSSSLOT"),
        ("DBSIZE", "top-level -ERR"),
        ("MULTI", "top-level -ERR"),
    ]) {
        assert_starts(Raw::to(&cluster, turn % 2).with_token("DO", &mut token, command), reply);
    }
    assert_eq!(Raw::to(&cluster, 0).call(&format!("SESSION WAIT 60000 {token}")), ":4");
    assert_eq!(
        Raw::to(&cluster, 1).call(&format!("SESSION INFO {token}; SESSION INFO")),
        "[worldline :1 issued :4 committed :4]; [worldline :1 issued :0 committed :0]"
    );
}

#[test]
fn a_retry_takes_effect_once_and_gives_the_original_reply() {
    let cluster = Cluster::up(TWO_NODES);
    let (mut here, mut there) = (Raw::to(&cluster, 0), Raw::to(&cluster, 1));
    let first = here.call("SESSION NEW");
    assert_starts(here.with_token("DO", &mut first.clone(), "DEBIT {a} 5"), "-INSUFFICIENT");
    here.call("SET {a} 100");
    let mut second = first.clone();
    assert_starts(there.with_token("RETRY", &mut second, "DEBIT {a} 5"), "-INSUFFICIENT");
    let info = here.call(&format!("SESSION INFO {second}"));
    assert_eq!(info, "[worldline :1 issued :1 committed :1]");

    // This time the first attempt is the late one, and comes after the session has moved on.
    let mut newest = second.clone();
    assert_eq!(there.with_token("RETRY", &mut newest, "DEBIT {a} 5"), ":95");
    assert_eq!(there.with_token("DO", &mut newest, "INCR {b}"), ":1");
    here.call(&format!("SESSION WAIT 60000 {newest}"));
    assert_eq!(here.with_token("DO", &mut second, "DEBIT {a} 5"), ":95");
    assert_starts(here.with_token("DO", &mut first.clone(), "DEBIT {a} 5"), "top-level -BADTOKEN");
    assert_eq!(here.call("GET {a}"), "95");
}

#[test]
fn a_damaged_foreign_or_idle_token_executes_nothing() {
    let (cluster, other) = (Cluster::up(TWO_NODES), Cluster::up("--shards 1 --session-ttl 1"));
    let (mut here, mut there) = (Raw::to(&cluster, 0), Raw::to(&other, 0));
    let (good, foreign) = (here.call("SESSION NEW"), there.call("SESSION NEW"));
    let flipped =
        format!("{}{}{}", &good[..9], if &good[9..10] == "A" { "B" } else { "A" }, &good[10..]);
    for token in ["forged", &good[..good.len() - 1], &flipped, &foreign] {
        for command in ["DO # INCR n", "RETRY # INCR n", "INFO #", "WAIT 0 #", "ACK 1 #"] {
            assert_starts(
                here.call(&format!("SESSION {}", command.replace('#', token))),
                "-BADTOKEN",
            );
        }
    }
    assert_eq!(here.call("GET n"), "$-1");
    let info = format!("SESSION INFO {foreign}");
    eventually("the token to expire", || there.call(&info).starts_with("-BADTOKEN"));
}

#[test]
fn a_transaction_on_one_slot_is_one_operation() {
    let cluster = Cluster::up(TWO_NODES);
    let mut own = Raw::to(&cluster, 0);
    let replies = own.call("MULTI; SET {a}1 1; INCR {a}2; DEBIT {a}1 9; PING; EXEC");
    assert_starts(replies, "+OK; +QUEUED; +QUEUED; +QUEUED; +QUEUED; [+OK :1 -INSUFFICIENT");
    for (commands, last) in [
        ("MULTI; INCR {a}2; DISCARD", "+OK"),
        ("MULTI; INCR {a}2; NOSUCH; EXEC", "-EXECABORT"),
        ("MULTI; INCR {a}2; FLUSHALL; EXEC", "-EXECABORT"),
        ("MULTI; INCR {a}2; INCR {b}; EXEC", "-CROSSSLOT"),
        ("EXEC", "-ERR EXEC without MULTI"),
        ("WATCH {a}2 {b}", "-CROSSSLOT"),
        ("MULTI; INCR {a}2; EXEC", "-EXECABORT Transaction discarded because its WATCH"),
    ] {
        assert_starts(own.call(commands).rsplit("; ").next().unwrap().to_owned(), last);
    }
    assert_eq!(own.call("SESSION WAIT 60000; GET {a}2"), ":1; 1");

    let token = own.call("SESSION NEW");
    for verb in ["DO", "RETRY"] {
        own.call("MULTI; INCR {a}1; INCR {a}2");
        assert_eq!(own.with_token(verb, &mut token.clone(), "EXEC"), "[:2 :2]");
    }
}

#[test]
fn a_long_pipeline_runs_in_order_even_after_the_client_stops_sending() {
    let cluster = Cluster::up(TWO_NODES);
    let mut own = Raw::to(&cluster, 1);
    own.send(&vec!["INCR {a}; INCR {a}; INCR {a}; INCR {b}"; 3000].join(";"));
    own.0.get_ref().shutdown(Shutdown::Write).unwrap();
    for round in 1..=3000 {
        let counts = [3 * round - 2, 3 * round - 1, 3 * round, round];
        counts.iter().for_each(|count| assert_eq!(own.read(), format!(":{count}")));
    }
    assert!(own.is_closed());
}

#[test]
fn cluster_wide_commands_visit_every_shard() {
    let cluster = Cluster::up("--shards 8 --workers 2");
    let mut client = cluster.connect();
    let mut all: Vec<String> = (0..200).map(|n| format!("key:{n}")).collect();
    all.iter().for_each(|key| client.call::<()>(&format!("SET {key} 1")).unwrap());
    let (mut scanned, mut cursor) = (Vec::new(), 0u64);
    loop {
        let (next, keys): (u64, Vec<String>) =
            client.call(&format!("SCAN {cursor} COUNT 7")).unwrap();
        scanned.extend(keys);
        cursor = next;
        if cursor == 0 {
            break;
        }
    }
    let mut listed: Vec<String> = client.call("KEYS key:*").unwrap();
    [&mut all, &mut scanned, &mut listed].into_iter().for_each(|keys| keys.sort());
    assert_eq!((&scanned, &listed), (&all, &all));
    let mut own = Raw::to(&cluster, 0);
    assert_eq!(own.call("DBSIZE; FLUSHALL; DBSIZE; RANDOMKEY"), ":200; +OK; :0; $-1");
    assert_eq!(own.call("SET only 1; RANDOMKEY"), "+OK; only");
    assert_eq!(own.call("SCAN 18446744073709551615"), "-ERR invalid cursor");
}
