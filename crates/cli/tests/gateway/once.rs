//! The contract's "A trade happens once", on real processes.

use tidemark_gateway::Port::{self, Durable, Fast};

use crate::TWO_NODES;
use crate::chains::{HOLDINGS, STOCK, TRADE, counts, stop_midway, three_patient_nodes, whole};
use crate::common::{Cluster, Signal, eventually, signal};
use crate::faults::pid;
use crate::raw::{Raw, assert_starts};

const DONE: &str = "[:70 :0 :30 :1]";

/// `name` is the key and the seconds.
fn once(name: &str, steps: &str) -> String {
    whole(steps).replacen("CHAIN", &format!("CHAIN ONCE {name}"), 1)
}

#[test]
fn a_repeat_gets_the_first_outcome_on_every_port_until_the_key_goes() {
    let cluster = Cluster::up(TWO_NODES);
    let mut other = Raw::on(&cluster, 1, Fast);
    for (port, database) in Port::ALL.into_iter().flat_map(|port| [(port, 0), (port, 3)]) {
        let (mut raw, start) = (Raw::on(&cluster, 0, port), format!("SELECT {database}"));
        raw.call(&format!("{start}; {STOCK}; DEL {{a}}1; DEL {{a}}2"));
        other.call(&start);
        let [first, second] = ["{a}1 600", "{a}2 600"].map(|name| once(name, TRADE));
        assert_eq!(raw.call(&format!("{first}; {first}; {first}")), [DONE; 3].join("; "));
        assert_eq!(other.call(&once("{a}1 9000", &TRADE.to_lowercase())), DONE);
        assert!((500..=600).contains(&raw.call("TTL {a}1")[1..].parse().unwrap()));
        assert_starts(raw.call(&once("{a}1 600", "INCR {a}gold")), "-CONFLICT");

        // A failed condition is an outcome too.
        let refusal = raw.call(&second);
        assert_starts(refusal.clone(), "-INSUFFICIENT");
        assert_eq!(raw.call(HOLDINGS), "70; 0; 30; 1");
        raw.call(STOCK);
        assert_eq!(other.call(&second), refusal);
        assert_eq!(raw.call("DEL {a}2"), ":1");
        assert_eq!(raw.call(&second), DONE);
    }
    let (mut raw, gift) = (Raw::on(&cluster, 0, Durable), once("brief 8", "INCR gifts"));
    assert_eq!(raw.call(&gift), "[:1]");
    eventually("the key to expire", || raw.call(&gift) == "[:2]");
    eventually("every record and receipt to go", || {
        let counts = counts(&cluster);
        counts["unfinished"] == 0 && counts["step_receipts"] == 0
    });
}

#[test]
fn a_bad_name_or_a_key_that_holds_something_else_changes_nothing() {
    let cluster = Cluster::up(TWO_NODES);
    let mut raw = Raw::on(&cluster, 0, Durable);
    raw.call("SET text word; RPUSH list x; SETRANGE long 5000000 x");
    for key in ["text", "list", "long"] {
        assert_starts(raw.call(&once(&format!("{key} 60"), "INCR n")), "-CONFLICT");
    }
    for (bad, why) in [
        ("CHAIN ONCE", "-ERR a chain with ONCE needs"),
        ("CHAIN ONCE k 0 2 INCR n", "-ERR a chain with ONCE needs"),
        ("CHAIN ONCE k 7 2 INCR n", "-ERR a chain with ONCE needs a key, and then from 8 "),
        ("CHAIN ONCE k soon 2 INCR n", "-ERR a chain with ONCE needs"),
        ("CHAIN ONCE k 60", "-ERR a chain needs"),
        ("CHAIN ONCE k 2 INCR n", "-ERR a chain's commands each follow"),
        ("CHAIN ONCE k 60 2 INCR n 2 DEL k", "-ERR a chain with ONCE keeps"),
        ("CHAIN ONCE k 60 2 INCR n 3 INCRBY m 1.5", "-ERR value is not an integer"),
    ] {
        assert_starts(raw.call(bad), why);
    }
    assert_eq!(raw.call("GET text; EXISTS n; EXISTS k"), "word; :0; :0");
    assert_eq!(raw.call("COMMAND GETKEYS CHAIN ONCE k 60 2 INCR n"), "[k]");

    // A step's own error is an outcome, and so is each kind of reply.
    let all = ["ZINCRBY z 0.1 m; XADD s * f v; SET t u; PUBLISH c m"; 16].join(";");
    for (chain, start) in [(once("k 60", "INCR list"), "-WRONGTYPE"), (once("l 60", &all), "[0.1")]
    {
        let reply = raw.call(&chain);
        assert_starts(reply.clone(), start);
        raw.call("DEL list");
        assert_eq!(raw.call(&chain), reply);
    }
}

#[test]
fn it_is_an_operation_only_of_a_token_or_a_session_that_has_begun() {
    let cluster = Cluster::up(TWO_NODES);
    let (mut begun, gift) = (Raw::to(&cluster, 0), once("gift 60", "INCR {a}n; INCR {b}n"));
    assert_eq!(begun.call(&format!("{gift}; GET {{b}}n; {gift}")), "[:1 :1]; 1; [:1 :1]");
    assert_eq!(begun.call("SESSION INFO"), "[worldline :1 issued :3 committed :3]");

    let mut token = begun.call("SESSION NEW");
    let mut old = token.clone();
    assert_eq!(begun.with_token("DO", &mut token, &gift), "[:1 :1]");
    // The token's own repeat rests on its receipt.
    begun.call("DEL gift");
    assert_eq!(begun.with_token("RETRY", &mut old, &gift), "[:1 :1]");
    assert_eq!(begun.with_token("DO", &mut token, &gift), "[:2 :2]");
    assert_starts(begun.with_token("DO", &mut token, &once("gift 60", "INCR m")), "-CONFLICT");

    let mut stock = Raw::on(&cluster, 0, Port::Session);
    stock.call("CLIENT SETINFO LIB-NAME ioredis");
    let refusal = stock.call(&whole("INCR m"));
    assert!(refusal.starts_with("-NOSESSION") && refusal.contains("CHAIN ONCE"), "{refusal}");
    assert_eq!(stock.call(&format!("GET {{a}}n; {gift}; GET {{b}}n")), "2; [:2 :2]; 2");
    assert_eq!(stock.call("SESSION INFO"), "[worldline :1 issued :2 committed :2]");
}

#[test]
fn an_open_chain_keeps_its_name_from_a_rival_and_holds_up_no_other_command() {
    let cluster = Cluster::up(&three_patient_nodes());
    let chain = once("{b}order 600", &format!("{TRADE}; INCR {{c}}n"));
    let mut first = stop_midway(&cluster, &chain, 1);
    let mut observer = Raw::on(&cluster, 0, Fast);
    let mut rival = Raw::on(&cluster, 0, Fast);
    rival.send("SET {b}order cancelled NX");
    let mut repeats = Port::ALL.map(|port| Raw::on(&cluster, 0, port));
    for (count, raw) in (1..).zip(&mut repeats) {
        raw.send(&format!("{chain}; {}; INCR {{b}}seen", once("{b}order 600", "INCR {b}other")));
        eventually("the command behind it", || observer.call("GET {b}seen") == count.to_string());
    }
    signal(pid(&cluster, "worker", 2), Signal::CONT);
    let reply = first.read();
    assert_starts(reply.clone(), "[:70 :0 :30 :1");
    assert_eq!(rival.read(), observer.call("GET {b}absent"));
    for raw in &mut repeats {
        assert_eq!(raw.read(), reply);
        assert_starts(raw.read(), "-CONFLICT");
        assert_starts(raw.read(), ":");
    }
    assert_eq!(observer.call(&format!("{HOLDINGS}; EXISTS {{b}}other")), "70; 0; 30; 1; :0");
}

#[test]
fn a_repeat_is_answered_at_the_memory_limit_and_oom_leaves_no_key() {
    let cluster = Cluster::up(&format!("{TWO_NODES} --max-memory 32MiB --op-timeout-ms 30000"));
    let mut raw = Raw::on(&cluster, 0, Durable);
    let [done, at_home, at_step] =
        [("{a}1", "{b}"), ("{a}2", "{b}"), ("{b}3", "{a}")].map(|(name, tag)| {
            once(&format!("{name} 600"), &format!("SET {tag}n{} #", &name[3..]))
                .replace('#', &"x".repeat(4 << 20))
        });
    assert_eq!(raw.call(&done), "[+OK]");
    let filler = format!("APPEND {{a}}large {}", "x".repeat(1 << 20));
    eventually("a full shard", || raw.call(&filler).starts_with("-OOM"));
    let mut count = 0;
    eventually("no room for a name", || {
        count += 1;
        raw.call(&format!("SET {{a}}small{count} {}", "x".repeat(20_000))).starts_with("-OOM")
    });
    let mut token = raw.call("SESSION NEW");
    assert_eq!(raw.call(&done), "[+OK]");
    assert_eq!(raw.with_token("DO", &mut token, &done), "[+OK]");
    for chain in [&at_home, &at_step] {
        assert_starts(raw.call(chain), "-OOM");
    }
    assert_eq!(raw.call("EXISTS {a}2 {b}3 {b}n2 {a}n3; DEL {a}large"), ":0; :1");
    for chain in [&at_home, &at_step] {
        eventually("room", || raw.call(chain) == "[+OK]");
    }
}

#[test]
fn a_restore_and_a_restart_finish_a_chain_that_has_a_step_on_any_shard_and_write_its_key() {
    let flags = three_patient_nodes();
    let (mut cluster, restored) = (Cluster::up(&flags), Cluster::up("--shards 2"));
    let [midway, unbegun] = ["{c}midway 600", "{c}unbegun 600"]
        .map(|name| once(name, "DEBIT {b}gold 30; INCRBY {a}gold 30"));
    let mut caller = stop_midway(&cluster, &midway, 0);
    caller.send(&unbegun);
    eventually("both to be open", || counts(&cluster)["unfinished"] == 2);
    Raw::on(&cluster, 0, Durable).call("SET {c}committed yes");
    let backup = cluster.scratch().join("backup");
    assert!(cluster.command("backup --without 2").arg(&backup).output().unwrap().status.success());
    assert!(restored.command("restore").arg(&backup).output().unwrap().status.success());
    let mut raw = Raw::on(&restored, 0, Durable);
    assert_eq!(raw.call("EXISTS {c}midway; EXISTS {c}unbegun"), ":1; :0");
    assert_eq!(raw.call(&format!("{midway}; {unbegun}")), "[:70 :30]; [:40 :60]");

    cluster.crash();
    cluster.start(&flags);
    let mut raw = Raw::on(&cluster, 1, Durable);
    raw.call(&format!("{midway}; {unbegun}"));
    assert_eq!(raw.call("GET {b}gold; GET {a}gold"), "40; 60");
}
