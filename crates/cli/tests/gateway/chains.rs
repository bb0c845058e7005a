//! The contract's "Chains", on real processes. The fault runner has them under load.

use std::thread::sleep;
use std::time::Duration;

use serde_json::Value;
use tidemark_gateway::Port::{self, Durable, Fast};

use crate::common::{Cluster, Signal, eventually, signal};
use crate::faults::{pause, pid};
use crate::raw::{Raw, assert_starts};
use crate::{NO_RECOVERY, TWO_NODES};

pub const TRADE: &str =
    "DEBIT {b}gold 30; HDEBIT {a}inv sword 1; INCRBY {a}gold 30; HINCRBY {b}inv sword 1";
pub const STOCK: &str = "SET {b}gold 100; HSET {a}inv sword 1; DEL {a}gold; DEL {b}inv";
pub const HOLDINGS: &str = "GET {b}gold; HGET {a}inv sword; GET {a}gold; HGET {b}inv sword";

/// The one command for steps that are parted by semicolons.
pub fn whole(steps: &str) -> String {
    let counted =
        steps.split(';').map(|step| format!(" {} {step}", step.split_whitespace().count()));
    format!("CHAIN{}", counted.collect::<String>())
}

fn chain(raw: &mut Raw, steps: &str) -> String {
    raw.call(&whole(steps))
}

pub fn counts(cluster: &Cluster) -> Value {
    cluster.status().0["chains"].take()
}

#[test]
fn a_chain_runs_whole_or_is_paid_back_on_every_port_and_in_every_database() {
    let cluster = Cluster::up(TWO_NODES);
    for (port, database) in Port::ALL.into_iter().flat_map(|port| [(port, 0), (port, 3)]) {
        let mut raw = Raw::on(&cluster, 0, port);
        // The chain waits for what is before it, and holds up what is behind it.
        let replies =
            raw.call(&format!("SELECT {database}; {STOCK}; {}; {HOLDINGS}", whole(TRADE)));
        assert!(replies.ends_with("; [:70 :0 :30 :1]; 70; 0; 30; 1"), "{replies}");
        assert_eq!(
            chain(&mut raw, TRADE),
            "-INSUFFICIENT the balance is less than the amount, in command 2 ('hdebit')"
        );
        assert_eq!(raw.call(HOLDINGS), "70; 0; 30; 1");
    }
    let mut raw = Raw::to(&cluster, 1);
    let replies = raw.call("MULTI CHAIN; INCR {a}n; INCR {b}n; INCR {a}n; EXEC");
    assert_eq!(replies, "+OK; +QUEUED; +QUEUED; +QUEUED; [:1 :1 :2]");
    assert_eq!(raw.call("SESSION INFO"), "[worldline :1 issued :1 committed :1]");
    eventually("every record and receipt to go", || {
        let counts = counts(&cluster);
        counts["begun"] == 13 && counts["unfinished"] == 0 && counts["step_receipts"] == 0
    });
}

#[test]
fn a_chain_with_a_token_runs_once_through_any_gateway() {
    let cluster = Cluster::up(TWO_NODES);
    for port in Port::ALL {
        let (mut one, mut other) = (Raw::on(&cluster, 0, port), Raw::to(&cluster, 1));
        one.call(STOCK);
        let mut token = one.call("SESSION NEW");
        for (first, reply) in [("DO", "[:70 :0 :30 :1]"), ("RETRY", "-INSUFFICIENT")] {
            let mut old = token.clone();
            assert_starts(one.with_token(first, &mut token, &whole(TRADE)), reply);
            other.call(&format!("MULTI CHAIN; {TRADE}"));
            assert_starts(other.with_token("RETRY", &mut old, "EXEC"), reply);
            assert_eq!(one.call(HOLDINGS), "70; 0; 30; 1");
        }
        let gift = "CHAIN 3 DEBIT {b}gold 1 2 INCR {a}gold";
        assert_eq!(one.with_token("DO", &mut token.clone(), gift), "[:69 :31]");
        assert_eq!(other.with_token("RETRY", &mut token, gift), "[:69 :31]");
        for bad in ["CHAIN", "CHAIN 0", "CHAIN 3 INCR n", "CHAIN INCR n", "CHAIN 2 GET n"] {
            assert_starts(one.with_token("DO", &mut token, bad), "top-level -ERR a chain");
        }
        let info = one.call(&format!("SESSION INFO {token}"));
        assert_eq!(info, "[worldline :1 issued :3 committed :3]");
    }
}

#[test]
fn bad_input_refuses_the_whole_chain_and_says_why() {
    let cluster = Cluster::up(TWO_NODES);
    let (too_many, mut begun) = (["INCR {a}n"; 64].join(";"), Raw::to(&cluster, 0));
    for port in Port::ALL {
        let mut raw = Raw::on(&cluster, 0, port);
        raw.call(STOCK);
        for (commands, why) in [
            ("GET {a}gold", "-ERR a chain may hold only writes"),
            ("INCR {a}n; DEBIT {b}gold 1", "-ERR 'debit' must come before"),
            ("FLUSHALL", "-ERR 'flushall' is not allowed in a chain"),
            ("EVAL return 1 {a}n", "-ERR 'eval' is not allowed in a chain"),
            ("MSET {a}n 1 {b}n 1", "-CROSSSLOT"),
            ("INCRBY {a}n", "-ERR wrong number of arguments"),
            (&too_many, "-ERR a chain may have at most 64 commands"),
        ] {
            let steps = format!("DEBIT {{b}}gold 1; {commands}");
            assert_starts(chain(&mut raw, &steps), why);
            let replies = begun.call(&format!("MULTI CHAIN; {steps}"));
            assert!(replies.contains(why), "{replies}");
            assert_starts(begun.call("EXEC"), "-EXECABORT");
        }
        assert_eq!(
            chain(&mut raw, "DEBIT {b}gold 1; INCRBY {a}gold 28.5"),
            "-ERR value is not an integer or out of range, in command 2 ('incrby'); none of the chain ran"
        );
        for step in ["RENAME x x", "SET x 1 NX", "XADD x MAXLEN 9 * f v"] {
            let reply = chain(&mut raw, &format!("DEBIT {{b}}gold 1; {step}"));
            assert_starts(reply, "-ERR a chain takes only simple steps");
        }
        assert_starts(raw.call("CHAIN"), "-ERR a chain needs");
    }
    assert_starts(begun.call("MULTI CHAIN; EXEC"), "+OK; -ERR a chain needs");
    begun.call(&format!("WATCH {{b}}gold; MULTI CHAIN; {TRADE}"));
    assert_starts(begun.call("EXEC"), "-ERR a chain cannot follow WATCH");
    begun.call(&format!("MULTI CHAIN; {TRADE}"));
    assert_eq!(begun.call("DISCARD; GET {b}gold; GET {a}n"), "+OK; 100; $-1");
    assert_eq!(counts(&cluster)["begun"], 0);
}

#[test]
fn a_later_step_that_would_fail_on_the_data_refuses_the_whole_chain() {
    let cluster = Cluster::up(TWO_NODES);
    for port in Port::ALL {
        let mut raw = Raw::on(&cluster, 0, port);
        raw.call(&format!("{STOCK}; RPUSH {{a}}gold x"));
        let reply = chain(&mut raw, TRADE);
        assert!(reply.starts_with("-WRONGTYPE") && reply.ends_with("3 ('incrby')"), "{reply}");
        assert_starts(chain(&mut raw, "DEBIT {b}gold 1; DEBIT {a}gold 1; INCR {a}n"), "-WRONGTYPE");
        assert_eq!(
            raw.call("GET {b}gold; HGET {a}inv sword; EXISTS {b}inv; GET {a}n"),
            "100; 1; :0; $-1"
        );
    }
    assert_eq!(counts(&cluster)["failed"], 0);
}

/// The tags `b`, `c` and `a` are on nodes 0, 1 and 2.
pub fn three_patient_nodes() -> String {
    let patient = "--op-timeout-ms 60000 --lease-ms 15000 --max-loss-ms 60000";
    format!("--shards 3 --nodes 3 --workers 3 {NO_RECOVERY} {patient}")
}

/// Sends a chain, and pauses the worker of `{a}` between its check and its first step. The worker of
/// node `gate` holds up the checks meanwhile.
pub fn stop_midway(cluster: &Cluster, chain: &str, gate: u16) -> Raw {
    let [mut raw, mut observer] = [0, 0].map(|node| Raw::on(cluster, node, Durable));
    eventually("a chain to be stopped midway", || {
        if !raw.call(STOCK).starts_with("+OK") {
            return false;
        }
        let [gate, last] = [gate, 2].map(|node| pid(cluster, "worker", node));
        pause(gate);
        raw.send(chain);
        sleep(Duration::from_millis(400));
        pause(last);
        signal(gate, Signal::CONT);
        sleep(Duration::from_millis(400));
        let mut fast = Raw::on(cluster, 0, Fast);
        let is_midway = fast.call("GET {b}gold") == "70" && observer.call("GET {b}gold") == "70";
        if !is_midway {
            signal(last, Signal::CONT);
            raw.read();
        }
        is_midway
    });
    raw
}

#[test]
fn a_chain_that_a_fault_leaves_in_part_is_told_and_counted_and_logged_whole() {
    let flags = three_patient_nodes();
    let (mut cluster, note) = (Cluster::up(&flags), "x".repeat(40_000));
    // The backup has a key on which the last step fails.
    let (mut raw, backup) = (Raw::on(&cluster, 0, Durable), cluster.scratch().join("backup"));
    raw.call("SET {a}notes word");
    assert!(cluster.command("backup").arg(&backup).output().unwrap().status.success());
    raw.call("DEL {a}notes");
    let commands = format!(
        "DEBIT {{b}}gold 30; SET {{b}}inv x; INCR {{c}}n; INCR {{a}}n; RPUSH {{a}}notes {{a}}{note}"
    );
    let mut raw = stop_midway(&cluster, &whole(&commands), 1);
    std::fs::remove_dir_all(cluster.dir().join("node-2/shard-2")).unwrap();
    signal(pid(&cluster, "worker", 2), Signal::KILL);
    eventually("the shard to be called lost", || {
        let status = cluster.command("status").output().unwrap().stdout;
        let status = String::from_utf8_lossy(&status);
        if status.contains("accept disk 2") {
            cluster.command("accept disk 2 --yes").output().unwrap();
        }
        status.contains("accept lost-shards")
    });
    let restore = cluster.command("restore --shards 2 --yes").arg(&backup).output().unwrap();
    assert!(restore.status.success(), "{}", String::from_utf8_lossy(&restore.stderr));
    let reply = raw.read();
    assert!(reply.starts_with("[:70 +OK :") && reply.contains(" -WRONGTYPE"), "{reply}");
    eventually("the log to have the chain", || {
        cluster.running().output().contains("part=6 parts=6")
    });
    let output = cluster.running().output();
    let part = |line| str::split_once(line, "by hand: ")?.1.rsplit_once(" shard=");
    let account: String = output.lines().filter_map(part).map(|(text, _)| text).collect();
    assert!(account.starts_with(r#"DEBIT "{b}gold" "30" ran (70)"#));
    assert!(account.contains(&format!(r#"RPUSH "{{a}}notes" "{{a}}{note}" FAILED (WRONGTYPE"#)));

    cluster.crash();
    cluster.start(&flags);
    eventually("the count to be read back", || counts(&cluster)["failed"] == 1);
    let status = cluster.command("status").output().unwrap().stdout;
    assert!(String::from_utf8(status).unwrap().contains("1 with a failed step"));
}

#[test]
fn the_cluster_ends_a_chain_whose_gateway_and_workers_have_died() {
    let flags = three_patient_nodes();
    let mut cluster = Cluster::up(&flags);
    let _caller = stop_midway(&cluster, &whole(&format!("{TRADE}; INCR {{c}}n")), 1);
    eventually("the chain to age", || counts(&cluster)["oldest_ms"].as_u64() > Some(100));
    assert_eq!(counts(&cluster)["unfinished"], 1);

    cluster.crash();
    cluster.start(&flags);
    let mut observer = Raw::on(&cluster, 1, Fast);
    eventually("the chain to end", || observer.call(HOLDINGS) == "70; 0; 30; 1");
}

#[test]
fn a_chain_that_outlasts_its_timeout_is_in_doubt_and_its_retry_has_the_reply() {
    let patient = "--lease-ms 60000 --max-loss-ms 60000 --op-timeout-ms 1000";
    let cluster = Cluster::up(&format!("{TWO_NODES} {NO_RECOVERY} {patient}"));
    let (mut raw, worker) = (Raw::on(&cluster, 0, Durable), pid(&cluster, "worker", 1));
    raw.call(STOCK);
    let mut token = raw.call("SESSION NEW");
    pause(worker);
    assert_starts(raw.with_token("DO", &mut token, &whole(TRADE)), "top-level -INDOUBT");
    signal(worker, Signal::CONT);
    eventually("the chain to end unasked", || raw.call("HGET {b}inv sword") == "1");
    assert_eq!(raw.with_token("RETRY", &mut token, &whole(TRADE)), "[:70 :0 :30 :1]");
    assert_eq!(raw.call(HOLDINGS), "70; 0; 30; 1");
}

#[test]
fn a_chain_does_not_begin_if_any_of_its_shards_is_out_of_memory() {
    let cluster = Cluster::up(&format!("{TWO_NODES} --max-memory 32MiB --op-timeout-ms 30000"));
    let mut raw = Raw::on(&cluster, 0, Durable);
    raw.call(STOCK);
    eventually("a full shard", || {
        raw.call("APPEND {a}large #".replace('#', &"x".repeat(1 << 20)).as_str())
            .starts_with("-OOM")
    });
    eventually("the refusal", || chain(&mut raw, "INCR {b}n; INCR {a}n").starts_with("-OOM"));
    assert_eq!(raw.call("GET {b}n"), raw.call("GET {a}n"));
    assert_eq!(chain(&mut raw, "DEL {b}none; DEL {a}large"), "[:0 :1]");
    eventually("room", || chain(&mut raw, TRADE) == "[:70 :0 :30 :1]");
}

#[test]
fn a_chain_does_not_begin_if_it_would_take_any_worker_past_its_limit() {
    let cluster = Cluster::up(&format!("{TWO_NODES} --max-memory 32MiB --op-timeout-ms 30000"));
    let mut raw = Raw::on(&cluster, 0, Durable);
    raw.call(STOCK);
    let map = "x".repeat(1_300_000);
    for tag in ["{a}", "{b}"] {
        assert_eq!(raw.call(&format!("SETRANGE {tag}filler 20000000 x")), ":20000001");
        // Each would fit alone.
        let steps = (0..12).map(|n| format!("; SET {tag}map{n} {map}"));
        let commands = format!("DEBIT {{b}}gold 1{}", steps.collect::<String>());
        assert_starts(chain(&mut raw, &commands), "-OOM");
        let mut token = raw.call("SESSION NEW");
        assert_starts(raw.with_token("DO", &mut token, &whole(&commands)), "-OOM");
        assert_eq!(raw.call(&format!("GET {{b}}gold; EXISTS {tag}map0")), "100; :0");
    }
    let one = format!("DEBIT {{b}}gold 1; SET {{a}}map {map}");
    eventually("room for one", || chain(&mut raw, &one) == "[:99 +OK]");
}

#[test]
fn a_step_wakes_a_blocked_client_and_reaches_subscribers() {
    let cluster = Cluster::up(TWO_NODES);
    let [mut raw, mut waiter, mut listener] = [0, 1, 1].map(|node| Raw::on(&cluster, node, Fast));
    listener.call("SUBSCRIBE {a}sales");
    waiter.send("BLPOP {a}mail 0");
    eventually("a waiter", || {
        Raw::on(&cluster, 1, Fast).call("INFO clients").contains("blocked_clients:1")
    });
    let sale = "INCR {b}n; RPUSH {a}mail sold; PUBLISH {a}sales one; XADD {a}log * n 1";
    assert_starts(chain(&mut raw, sale), "[:1 :1 :");
    assert_eq!([waiter.read(), listener.read()], ["[{a}mail sold]", "[message {a}sales one]"]);
}
