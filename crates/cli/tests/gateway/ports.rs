//! The contract's "Ports for stock clients", on real processes.

use std::time::{Duration, Instant};

use tidemark_gateway::Port::{Durable, Fast};

use crate::common::{Cluster, Signal, SmallDisk, eventually, open_bug, signal};
use crate::raw::{Raw, assert_starts};
use crate::{NO_RECOVERY, TWO_NODES};

/// A wait for commit ends at a checkpoint, so what follows it stays uncommitted for this long.
const RARE_CHECKPOINTS: &str =
    "--checkpoint-ms 2000 --min-checkpoint-ms 2000 --max-loss-ms 30000 --op-timeout-ms 30000";

/// Gives what a wait says of a write in a new session.
fn write_and_wait(raw: &mut Raw, write: &str, ms: u64) -> String {
    let mut token = raw.call("SESSION NEW");
    if token.starts_with('-') {
        return token;
    }
    raw.with_token("DO", &mut token, write);
    raw.call(&format!("SESSION WAIT {ms} {token}"))
}

#[test]
fn commands_that_span_slots_give_what_one_redis_would() {
    let cluster = Cluster::up("--shards 8 --workers 2");
    let keys: Vec<_> = (0..50).map(|n| format!("k{n}")).collect();
    let (all, pairs) = (keys.join(" "), keys.iter().map(|key| format!("{key} {key}")));
    let pairs = pairs.collect::<Vec<_>>().join(" ");
    for port in [Fast, Durable] {
        let mut raw = Raw::on(&cluster, 0, port);
        let written = raw.call(&format!("MSET {pairs} k0 last; DBSIZE; MGET none {all} k1"));
        assert_eq!(written, format!("+OK; :50; [$-1 last {} k1]", keys[1..].join(" ")));
        assert_eq!(raw.call("EXISTS k1 k2 k1 none; TOUCH k1 k2; KEYS k49"), ":3; :2; [k49]");
        assert_eq!(raw.call("DEL k1 k2 k1 none; UNLINK k2 k3; DBSIZE"), ":2; :1; :47");
        assert_starts(raw.call("SCAN 0 COUNT 1000"), &format!("[{} [k", 1u64 << 48));
        assert_starts(raw.call("MSET k1 1 k2"), "-ERR wrong number of arguments");
        assert_starts(raw.call("RENAME k4 k5"), "-CROSSSLOT");
        assert_eq!(raw.call("MULTI; INCR n; INCR n; EXEC"), "+OK; +QUEUED; +QUEUED; [:1 :2]");
        assert_eq!(raw.call("FLUSHALL; SET only 1; RANDOMKEY; DEL only"), "+OK; +OK; only; :1");
        for (wait, confirmed) in [("WAITAOF 1 0 0", "[:1 :0]"), ("SESSION WAIT 0", ":1")] {
            assert_starts(raw.call(wait), if port == Fast { "-ERR the fast" } else { confirmed });
        }
    }
}

#[test]
fn a_long_pipeline_keeps_each_keys_order() {
    let cluster = Cluster::up("--shards 8 --workers 2 --op-timeout-ms 60000");
    for (port, name) in [(Fast, "fast"), (Durable, "durable")] {
        let mut raw = Raw::on(&cluster, 0, port);
        let commands = (0..40_000).map(|n| format!("INCR {name}{}", n % 100));
        raw.send(&commands.collect::<Vec<_>>().join(";"));
        (0..40_000).for_each(|n| assert_eq!(raw.read(), format!(":{}", n / 100 + 1)));
    }
}

#[test]
fn a_durable_read_waits_for_its_own_key_and_for_no_other() {
    let flags = "--checkpoint-ms 3600000 --min-checkpoint-ms 3600000 --max-loss-ms 3600000 \
                 --op-timeout-ms 500";
    let mut cluster = Cluster::up("--shards 1");
    let keys = "SET {k}cold 1; SET {k}gone 1; SET {k}large 1; SETRANGE {k}large 100000 x";
    Raw::on(&cluster, 0, Durable).call(keys);
    cluster.stop();
    cluster.start(flags);

    // An idle shard seals at once, and then not for an hour.
    let (mut fast, mut durable) = (Raw::on(&cluster, 0, Fast), Raw::on(&cluster, 0, Durable));
    let is_stuck = || write_and_wait(&mut fast, "SET {k}hot 1", 300) == ":0";
    eventually("commits to stop", is_stuck);
    fast.call("DEL {k}gone {k}large");
    assert_eq!(durable.call("GET {k}cold; GET {k}never; MGET {k}cold none"), "1; $-1; [1 $-1]");
    for read in ["GET {k}hot", "GET {k}gone", "EXISTS {k}cold {k}large", "DBSIZE"] {
        assert_starts(durable.call(read), "-TRYAGAIN");
    }
}

#[test]
fn every_kind_of_waiter_hastens_a_commit_and_nothing_else_does() {
    let cluster = Cluster::up("--shards 2 --checkpoint-ms 3600000 --max-loss-ms 3600000");
    let [mut fast, mut durable] = [Fast, Durable].map(|port| Raw::on(&cluster, 0, port));
    let mut own = Raw::to(&cluster, 0);
    assert_eq!(own.call("SET {a} 1; SET {b} 1; SESSION WAIT 60000"), "+OK; +OK; :2");
    assert_eq!(write_and_wait(&mut fast, "INCRBY {a} 2", 60_000), ":1");
    assert_eq!(durable.call("INCR {a}"), ":4");
    let mut token = own.call("SESSION NEW");
    assert_eq!(own.with_token("RETRY", &mut token, "INCR {a}"), ":5");

    own.call("INCR {a}");
    own.with_token("DO", &mut token, "INCR {b}");
    fast.call("INCR {a}");
    for _ in 0..30 {
        let progress = "[worldline :1 issued :3 committed :2]; :2";
        assert_eq!(own.call("SESSION INFO; SESSION WAIT 0"), progress);
        assert_eq!(own.call(&format!("SESSION WAIT 0 {token}")), ":1");
        assert_eq!(durable.call("SESSION WAIT 60000; WAITAOF 1 0 0"), ":1; [:1 :0]");
        assert_eq!(durable.call("GET cold"), "$-1");
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
}

#[test]
fn through_a_rollback_the_fast_port_loses_a_write_and_the_durable_port_runs_it_again() {
    let cluster = Cluster::up(&format!("{TWO_NODES} {RARE_CHECKPOINTS} {NO_RECOVERY}"));
    let worker = cluster.status().pids_where(|it| it["role"] == "worker" && it["node"] == 1)[0];
    let (mut fast, mut durable) = (Raw::on(&cluster, 0, Fast), Raw::on(&cluster, 0, Durable));
    assert_eq!(durable.call("SET {a}durable 10; SET {b}durable 10"), "+OK; +OK");
    assert_eq!(fast.call("INCR {a}fast"), ":1");
    durable.send("INCR {a}durable; GET {a}fast; INCR {a}durable; INCR {b}durable");
    eventually("the writes to run", || fast.call("GET {a}durable") == "12");
    signal(worker, Signal::KILL);

    assert_eq!([(); 4].map(|()| durable.read()), [":11", "$-1", ":12", ":11"]);
    assert_eq!(fast.call("GET {a}fast; GET {a}durable"), "$-1; 12");
    assert_starts(fast.call("SESSION WAIT 0"), "-ERR the fast ports");
}

#[test]
fn a_retry_of_a_read_is_answered_though_versions_outlast_the_timeout() {
    let cluster = Cluster::up(
        "--shards 1 --checkpoint-ms 2500 --min-checkpoint-ms 2500 --max-loss-ms 3600000 \
         --op-timeout-ms 500",
    );
    let mut fast = Raw::on(&cluster, 0, Fast);
    let mut token = String::new();
    eventually("a token", || {
        token = fast.call("SESSION NEW");
        !token.starts_with('-')
    });
    for _ in 0..2 {
        // So each retry comes early in a version, and reads what that version has written.
        eventually("a commit", || write_and_wait(&mut fast, "SET hot 1", 60_000) == ":1");
        fast.call("SET hot 1");
        let reply = fast.call(&format!("SESSION RETRY {token} GET hot"));
        if reply.ends_with(" 1]") {
            return;
        }
        assert_starts(reply, "-INDOUBT");
    }
    panic!("every retry of the read is left in doubt");
}

const BIG_BYTES: usize = 100_000;

/// Shards that serve only reads, with `gold`, `name`, `big`, and a `lock` that is past its deadline.
fn on_a_full_disk(shards: u16, test: impl FnOnce(&Cluster)) {
    let mut cluster = Cluster::stopped();
    let Some(disk) = SmallDisk::mount(cluster.dir()) else { return };
    let life = Duration::from_secs(3);
    eventually("a crash before the key is deleted", || {
        cluster.start(&format!("--shards {shards} --workers 1 --lease-ms 5000"));
        let began = Instant::now();
        let big = "b".repeat(BIG_BYTES);
        let commands = format!("MSET gold 5 name x big {big}; SET lock 1 EX {}", life.as_secs());
        let written = Raw::on(&cluster, 0, Durable).call(&commands);
        cluster.crash();
        written == "+OK; +OK" && began.elapsed() < life
    });
    disk.fill();
    std::thread::sleep(life);
    cluster.start("--lease-ms 5000 --op-timeout-ms 12000");
    let problems = || cluster.status().0["problems"].to_string();
    eventually("the disk to be full", || problems().contains("serving only reads"));
    test(&cluster);
    cluster.crash();
}

const REFUSED: &str = "-INDOUBT this attempt failed";

#[test]
fn on_a_full_disk_a_command_that_must_wait_fails_no_read_that_is_pipelined_with_it() {
    on_a_full_disk(1, |cluster| {
        let cases = [(Fast, "GET lock"), (Durable, "GET lock"), (Fast, "SET gold 6")];
        let connections = cases.map(|(port, stuck)| {
            let mut raw = Raw::on(cluster, 0, port);
            // If each waited even for its grace, these would take minutes.
            raw.send(&vec![format!("GET gold; {stuck}; GET name"); 300].join(";"));
            raw
        });
        let began = Instant::now();
        for (mut raw, error) in connections.into_iter().zip(["-TRYAGAIN", "-TRYAGAIN", REFUSED]) {
            for _ in 0..300 {
                assert_eq!(raw.read(), "5");
                assert_starts(raw.read(), error);
                assert_eq!(raw.read(), "x");
                assert!(began.elapsed() < Duration::from_secs(120), "they wait one after another");
            }
        }
    });
}

#[test]
fn on_a_full_disk_writes_that_are_held_back_behind_large_replies_do_not_each_wait() {
    // A lane is held back only behind another.
    on_a_full_disk(2, |cluster| {
        let connections = [Durable, Fast].map(|port| {
            let mut raw = Raw::on(cluster, 0, port);
            // If each few waited for a timeout of their own, these would take many minutes.
            raw.send(&Vec::from_iter((0..200).map(|n| format!("INCR c{n}; GET big"))).join(";"));
            raw
        });
        let began = Instant::now();
        for mut raw in connections {
            for _ in 0..200 {
                assert_starts(raw.read(), REFUSED);
                assert_eq!(raw.read().len(), BIG_BYTES);
                assert!(began.elapsed() < Duration::from_secs(70), "they wait one after another");
            }
        }
    });
}

#[test]
fn on_a_full_disk_keys_are_listed_though_one_has_expired() {
    open_bug("E59", || {
        on_a_full_disk(1, |cluster| {
            let reply = Raw::on(cluster, 0, Fast).call("KEYS [gl]*");
            assert!(!reply.starts_with("-TRYAGAIN"), "open bug E59: {reply}");
            assert_eq!(reply, "[gold]");
        });
    });
}
