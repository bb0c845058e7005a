//! `WATCH`, on real processes.

use tidemark_gateway::Port::{self, Durable, Fast};

use crate::common::{Cluster, Signal, eventually, signal};
use crate::raw::{Raw, assert_starts};
use crate::{NO_RECOVERY, TWO_NODES};

fn exec(raw: &mut Raw) -> String {
    raw.call("MULTI; PING; EXEC").strip_prefix("+OK; +QUEUED; ").unwrap().to_owned()
}

#[test]
fn a_transaction_fails_exactly_if_a_watched_key_has_changed() {
    let cluster = Cluster::up(TWO_NODES);
    let mut other = Raw::on(&cluster, 1, Fast);
    for port in Port::ALL {
        let mut raw = Raw::on(&cluster, 0, port);
        for (change, reply) in [
            ("GET k; SET other 1; SETNX k 2; DEL none", "[+PONG]"),
            ("SELECT 0; SET k 2; FLUSHDB; SELECT 1", "[+PONG]"),
            ("SET k 1", "*-1"),
            ("SET none 1; DEL none", "*-1"),
            ("EXPIRE k 1000", "*-1"),
            ("RENAME k other", "*-1"),
            ("FLUSHALL", "*-1"),
        ] {
            other.call("SELECT 1; SET k 1");
            assert_eq!(raw.call("SELECT 1; WATCH k; WATCH none"), "+OK; +OK; +OK");
            other.call(change);
            assert_eq!([exec(&mut raw), exec(&mut raw)], [reply, "[+PONG]"], "{change}");
        }
        raw.call("WATCH none; FLUSHDB");
        assert_eq!(exec(&mut raw), "[+PONG]");
        raw.call("WATCH k; SET k 1; WATCH k");
        assert_eq!(exec(&mut raw), "*-1");
        for forget in ["UNWATCH", "MULTI; DISCARD"] {
            raw.call(&format!("WATCH k; SET k 1; {forget}"));
            assert_eq!(exec(&mut raw), "[+PONG]");
        }
        raw.call("SET k 1 PX 500; WATCH k");
        eventually("the key to expire", || other.call("DBSIZE") == ":0");
        assert_eq!(exec(&mut raw), "*-1");

        raw.call("WATCH k; SELECT 0");
        assert_starts(exec(&mut raw), "-ERR a transaction cannot watch");
        assert_starts(
            raw.call("WATCH {a}; MULTI; INCR {b}; EXEC"),
            "+OK; +OK; +QUEUED; -CROSSSLOT",
        );
    }
}

#[test]
fn racing_clients_lose_no_increment() {
    let cluster = Cluster::up(TWO_NODES);
    std::thread::scope(|scope| {
        for n in 0..6 {
            let mut raw = Raw::on(&cluster, n % 2, Port::ALL[usize::from(n) % 3]);
            let mut increment = move || {
                let count: u64 = raw.call("WATCH n; GET n")[5..].parse().unwrap_or(0);
                raw.call(&format!("MULTI; SET n {}; EXEC", count + 1)).ends_with("[+OK]")
            };
            scope.spawn(move || std::iter::repeat_with(&mut increment).filter(|&ran| ran).nth(49));
        }
    });
    assert_eq!(Raw::to(&cluster, 0).call("GET n"), "300");
}

#[test]
fn a_rollback_or_a_restart_that_touches_a_watched_key_fails_the_transaction() {
    let rare = "--checkpoint-ms 2000 --min-checkpoint-ms 2000 --max-loss-ms 30000 \
                --op-timeout-ms 30000";
    let cluster = Cluster::up(&format!("{TWO_NODES} {rare} {NO_RECOVERY}"));
    let worker = cluster.status().pids_where(|it| it["role"] == "worker" && it["node"] == 1)[0];
    let mut own = Raw::to(&cluster, 0);
    Raw::on(&cluster, 0, Durable).call("SET {a} 1");
    own.call("SET {a}lost 1; SET {b}undone 1");
    let mut watchers = ["{a}", "{b}undone", "{b}untouched"].map(|key| {
        let mut raw = Raw::on(&cluster, 0, Fast);
        raw.call(&format!("WATCH {key}"));
        raw
    });
    signal(worker, Signal::KILL);
    eventually("the rollback", || own.call("SESSION INFO").starts_with("-ROLLBACK"));
    assert_eq!(watchers.each_mut().map(exec), ["*-1", "*-1", "[+PONG]"]);
}
