//! The contract's "Numbered databases", on real processes.

use tidemark_gateway::Port::{self, Durable, Fast};

use crate::common::{Cluster, Signal, eventually, signal};
use crate::raw::{Raw, assert_starts};
use crate::{NO_RECOVERY, TWO_NODES};

#[test]
fn a_numbered_database_takes_any_keys_together_and_shares_none() {
    let cluster = Cluster::up("--shards 2");
    for (port, n) in Port::ALL.into_iter().zip([1, 3, 15]) {
        let mut raw = Raw::on(&cluster, 0, port);
        assert_starts(raw.call("SET {a} zero; RENAME {a} {b}"), "+OK; -CROSSSLOT");
        assert_eq!(raw.call(&format!("SELECT {n}; GET {{a}}; DBSIZE")), "+OK; $-1; :0");
        assert_eq!(raw.call("MSET {a} 1 c 2; RENAME {a} {b}; KEYS {*"), "+OK; +OK; [{b}]");
        let transaction = raw.call("MULTI; INCR {a}; INCR {b}; DBSIZE; EXEC");
        assert_eq!(transaction, "+OK; +QUEUED; +QUEUED; +QUEUED; [:1 :2 :3]");
        assert_eq!(raw.call(&format!("SCAN 0 MATCH c; COPY c d DB {n}")), "[0 [c]]; :1");
        assert_starts(raw.call("COPY c e DB 0"), "-ERR a command cannot span");
        assert_starts(raw.call("SELECT 16"), "-ERR DB index");
        assert_eq!(raw.call("SELECT 0; GET {a}; DBSIZE; FLUSHDB"), "+OK; zero; :1; +OK");
    }
    let mut raw = Raw::on(&cluster, 0, Fast);
    assert_eq!(raw.call("SELECT 3; FLUSHDB; DBSIZE; SELECT 1; DBSIZE"), "+OK; +OK; :0; +OK; :4");
    assert_eq!(raw.call("FLUSHALL; DBSIZE; SELECT 15; DBSIZE"), "+OK; :0; +OK; :0");
    assert_eq!(raw.call("SET brief 1 PX 1"), "+OK");
    eventually("the key to expire untouched", || raw.call("DBSIZE") == ":0");
}

#[test]
fn a_token_keeps_the_database_that_it_was_made_in() {
    let cluster = Cluster::up("--shards 2");
    let (mut maker, mut other) = (Raw::to(&cluster, 0), Raw::on(&cluster, 0, Fast));
    maker.call("SELECT 7");
    let mut token = maker.call("SESSION NEW");
    assert_eq!(other.with_token("DO", &mut token, "MSET {a} 1 {b} 2"), "+OK");
    token = other.call(&format!("SESSION ACK 1 {token}"));
    assert_eq!(other.with_token("RETRY", &mut token, "TRANSACTION 2 INCR {b}"), "[:3]");
    assert_eq!((maker.call("GET {b}"), other.call("GET {b}")), ("3".into(), "$-1".into()));
}

#[test]
fn a_numbered_database_rolls_back_with_the_others_and_survives_a_restart() {
    let rare = "--checkpoint-ms 2000 --min-checkpoint-ms 2000 --max-loss-ms 30000 \
                --op-timeout-ms 30000";
    let mut cluster = Cluster::up(&format!("{TWO_NODES} {rare} {NO_RECOVERY}"));
    let worker = cluster.status().pids_where(|it| it["role"] == "worker" && it["node"] == 1)[0];
    // Database 2 is on the node that lives, and its last write follows one on the node that dies.
    let mut raw = Raw::to(&cluster, 0);
    raw.call("SELECT 1; SET k one; SELECT 2; SET k two; SESSION WAIT 30000");
    raw.call("SELECT 1; SET k lost; SELECT 2; FLUSHDB");
    signal(worker, Signal::KILL);
    eventually("the rollback", || raw.call("SESSION INFO").starts_with("-ROLLBACK"));

    let both = "SELECT 1; GET k; SELECT 2; GET k";
    assert_eq!(Raw::on(&cluster, 0, Durable).call(both), "+OK; one; +OK; two");
    cluster.stop();
    cluster.start("");
    assert_eq!(Raw::on(&cluster, 0, Durable).call(both), "+OK; one; +OK; two");
}
