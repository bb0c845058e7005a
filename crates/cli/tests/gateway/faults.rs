//! Sessions while processes are killed and paused.

use std::io::Write;

use crate::common::{Cluster, Signal, eventually, signal, wait_for};
use crate::raw::{Raw, assert_starts};
use crate::{NO_RECOVERY, TWO_NODES};

/// A wait for commit ends at a checkpoint, so what follows it stays uncommitted for this long.
const RARE_CHECKPOINTS: &str = "--checkpoint-ms 2000 --max-loss-ms 30000 --op-timeout-ms 30000";
/// A paused worker is waited for, and not evicted.
const LONG_LEASE: &str = "--lease-ms 60000 --max-loss-ms 60000 --op-timeout-ms 1000";

pub fn pid(cluster: &Cluster, role: &str, node: u16) -> u32 {
    cluster.status().pids_where(|process| process["role"] == role && process["node"] == node)[0]
}

/// Unlike the signal alone, it returns only once no thread of the process can run.
pub fn pause(pid: u32) {
    signal(pid, Signal::STOP);
    let is_stopped = |task: std::io::Result<std::fs::DirEntry>| {
        std::fs::read_to_string(task.unwrap().path().join("stat")).unwrap().contains(") T ")
    };
    eventually("a pause", || {
        std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().all(is_stopped)
    });
}

#[test]
fn a_killed_workers_losses_are_told_exactly_by_every_gateway_until_acknowledged() {
    let cluster = Cluster::up(&format!("{TWO_NODES} {RARE_CHECKPOINTS} {NO_RECOVERY}"));
    let worker = pid(&cluster, "worker", 1);
    let [mut own, mut bystander] = [0, 0].map(|node| Raw::to(&cluster, node));
    let mut gateways = [0, 1].map(|node| Raw::to(&cluster, node));
    let mut token = gateways[0].call("SESSION NEW");
    bystander.call("SET {a}bystander 1");
    gateways[0].with_token("DO", &mut token, "SET {a}token 1");
    assert_eq!(own.call("SET {a}own 1; SESSION WAIT 60000"), "+OK; :1");
    own.call("INCR {a}own; INCR {b}own");
    gateways[0].with_token("DO", &mut token, "INCR {a}token");
    gateways[1].with_token("DO", &mut token, "INCR {b}token");
    signal(worker, Signal::KILL);

    let told = "-ROLLBACK worldline=2 kept=1 issued=3 means that this session's operations after \
                number 1 are lost; send SESSION ACK 2 to go on";
    for command in ["SESSION WAIT 60000", "SESSION INFO", "GET {b}", "INCR {b}own", "DBSIZE"] {
        assert_eq!(own.call(command), told);
    }
    for gateway in &mut gateways {
        for command in ["INFO #", "WAIT 0 #", "DO # INCR {b}token", "RETRY # INCR {b}token"] {
            assert_eq!(gateway.call(&format!("SESSION {}", command.replace('#', &token))), told);
        }
    }
    assert_eq!(bystander.call("SESSION INFO"), "[worldline :2 issued :1 committed :1]");

    assert_eq!(
        own.call("SESSION ACK 2; SESSION ACK 2; GET {a}own; GET {b}own"),
        "+OK; +OK; 1; $-1"
    );
    assert_starts(own.call("SESSION INFO"), "[worldline :2 issued :3 ");
    gateways[0].call(&format!("SESSION ACK 2 {token}"));
    token = gateways[1].call(&format!("SESSION ACK 2 {token}"));
    assert_eq!(gateways[0].with_token("DO", &mut token, "INCR {a}token"), ":2");
    assert_eq!(gateways[1].with_token("DO", &mut token, "INCR {b}token"), ":1");
    assert_eq!(gateways[0].call(&format!("SESSION WAIT 60000 {token}")), ":3");
}

#[test]
fn a_do_held_in_a_paused_gateway_does_nothing_after_it_was_repeated_unseen() {
    let cluster = Cluster::up(&format!("{TWO_NODES} --op-timeout-ms 30000 {NO_RECOVERY}"));
    let (mut paused, mut other) = (Raw::to(&cluster, 0), Raw::to(&cluster, 1));
    let (gateway, worker) = (pid(&cluster, "gateway", 0), pid(&cluster, "worker", 1));
    let mut token = paused.call("SESSION NEW");
    pause(gateway);
    paused.send(&format!("SESSION DO {token} INCR {{a}}"));
    assert_eq!(other.with_token("DO", &mut token, "INCR {a}"), ":1");
    assert_eq!(other.with_token("DO", &mut token, "INCR {b}"), ":1");
    assert_eq!(other.call(&format!("SESSION WAIT 60000 {token}")), ":2");
    assert_eq!(other.call("INCR {a}later; SESSION WAIT 60000"), ":1; :1");
    signal(worker, Signal::KILL);
    eventually("a rollback", || cluster.status().worldline() > 1);
    signal(gateway, Signal::CONT);
    let late = paused.read();
    assert!(late.starts_with("-BADTOKEN") || late.ends_with(" :1]"), "{late}");
    assert_eq!(other.call("GET {a}"), "1");
}

#[test]
fn an_attempt_held_in_a_paused_gateway_does_nothing_after_its_retry_and_a_rollback() {
    let cluster = Cluster::up(&format!("{TWO_NODES} --op-timeout-ms 30000 {NO_RECOVERY}"));
    let (mut paused, mut other) = (Raw::to(&cluster, 0), Raw::to(&cluster, 1));
    let (gateway, worker) = (pid(&cluster, "gateway", 0), pid(&cluster, "worker", 1));
    let mut token = paused.call("SESSION NEW");
    pause(gateway);
    paused.send(&format!("SESSION DO {token} INCR {{a}}"));
    assert_eq!(other.with_token("RETRY", &mut token, "INCR {a}"), ":1");
    assert_eq!(other.with_token("DO", &mut token, "INCR {b}"), ":1");
    assert_eq!(other.call(&format!("SESSION WAIT 60000 {token}")), ":2");
    signal(worker, Signal::KILL);
    eventually("a rollback", || cluster.status().worldline() > 1);
    signal(gateway, Signal::CONT);
    assert!(paused.read().ends_with(" :1]"));
    assert_eq!(other.call("GET {a}"), "1");
}

#[test]
fn commands_caught_on_a_link_that_threads_share_each_run_once_and_reach_their_own_client() {
    ["rollback", "recover"].into_iter().for_each(kill_a_worker_under_a_shared_link);
}

fn kill_a_worker_under_a_shared_link(on_crash: &str) {
    let flags = "--shards 2 --nodes 2 --workers 2 --gateway-threads 8 --op-timeout-ms 30000";
    let cluster = Cluster::up(&format!("{flags} --on-crash {on_crash}"));
    let mut clients: Vec<_> = (1..=24).map(|amount| (amount, Raw::to(&cluster, 0))).collect();
    let mut tokens: Vec<_> = clients.iter_mut().map(|(_, raw)| raw.call("SESSION NEW")).collect();
    for ((amount, raw), token) in clients.iter_mut().zip(&mut tokens) {
        raw.with_token("DO", token, &format!("SET {{a}}{amount} 100"));
        assert_eq!(raw.call(&format!("SESSION WAIT 60000 {token}")), ":1");
    }
    let worker = pid(&cluster, "worker", 1);
    pause(worker);
    for ((amount, raw), token) in clients.iter_mut().zip(&tokens) {
        raw.send(&format!("SESSION DO {token} INCRBY {{a}}{amount} {amount}"));
    }
    assert_eq!(Raw::to(&cluster, 0).call("INCR {b}"), ":1");
    signal(worker, Signal::KILL);
    for ((amount, raw), token) in clients.iter_mut().zip(&tokens) {
        let (mut reply, sum) = (raw.read(), 100 + *amount);
        // A shard that is loaded after a rollback doubts a token from before it.
        if reply.starts_with("-INDOUBT") {
            assert!(cluster.status().worldline() > 1);
            reply = raw.call(&format!("SESSION RETRY {token} INCRBY {{a}}{amount} {amount}"));
        }
        assert!(reply.ends_with(&format!(" :{sum}]")), "{reply}");
        assert_eq!(raw.call(&format!("GET {{a}}{amount}")), sum.to_string());
    }
}

#[test]
fn a_token_outlives_the_gateway_that_ran_its_command() {
    let cluster = Cluster::up(TWO_NODES);
    let (mut doomed, mut other) = (Raw::to(&cluster, 0), Raw::to(&cluster, 1));
    let mut token = doomed.call("SESSION NEW");
    doomed.send(&format!("SESSION DO {token} INCRBY {{a}} 7"));
    eventually("the command to run", || other.call("GET {a}") == "7");
    signal(pid(&cluster, "gateway", 0), Signal::KILL);
    assert_eq!(other.with_token("RETRY", &mut token, "INCRBY {a} 7"), ":7");
    assert_eq!(other.with_token("DO", &mut token, "GET {a}"), "7");
    cluster.wait_until_healthy().assert_no_rollback();
}

#[test]
fn a_command_in_doubt_halts_its_connection_and_a_tokens_can_be_retried() {
    let cluster = Cluster::up(&format!("{TWO_NODES} {LONG_LEASE} {NO_RECOVERY}"));
    let (mut own, mut pooled) = (Raw::to(&cluster, 0), Raw::to(&cluster, 0));
    let new = || Some(pooled.call("SESSION NEW")).filter(|it| !it.starts_with("-TRYAGAIN"));
    let (mut token, worker) = (wait_for("a token", new), pid(&cluster, "worker", 1));
    assert!(!token.starts_with('-'), "{token}");
    own.call("SET {a} 100");
    pooled.with_token("DO", &mut token, "SET {a}token 100");
    pause(worker);

    // So much is pipelined that most of it is read only after the halt.
    own.send("DEBIT {a} 5");
    own.0.get_mut().write_all(&b"INCRBY {b} 5\r\n".repeat(500_000)).unwrap();
    assert_starts(own.read(), "-INDOUBT");
    (0..500_000).for_each(|_| assert_starts(own.read(), "-HALTED"));
    for verb in ["DO", "RETRY"] {
        let reply = pooled.with_token(verb, &mut token, "DEBIT {a}token 5");
        assert_starts(reply, "top-level -INDOUBT");
    }
    signal(worker, Signal::CONT);
    let reply = wait_for("an answer to the retry", || {
        let reply = pooled.with_token("RETRY", &mut token, "DEBIT {a}token 5");
        (!reply.starts_with("top-level -INDOUBT")).then_some(reply)
    });
    assert_eq!(reply, ":95");
    assert_starts(own.call("INCRBY {b} 5"), "-HALTED");
    assert_eq!(own.call("SESSION RESET; GET {a}token; GET {b}"), "+OK; 95; $-1");
}

#[test]
fn without_a_coordinator_nothing_runs_and_nothing_is_guessed() {
    let flags = "--checkpoint-ms 60000 --max-loss-ms 600000 --op-timeout-ms 1000";
    let cluster = Cluster::up(&format!("{TWO_NODES} {flags}"));
    let (mut pooled, coordinator) = (Raw::to(&cluster, 0), pid(&cluster, "coordinator", 0));
    let mut token = pooled.call("SESSION NEW");
    // An idle shard seals at once, and then not for a minute.
    pooled.with_token("DO", &mut token, "SET {a} 100");
    pooled.call(&format!("SESSION WAIT 200 {token}"));
    pooled.with_token("DO", &mut token, "GET {a}");
    pause(coordinator);
    let lapse = || pooled.with_token("DO", &mut token, "GET {a}").starts_with("top-level");
    eventually("the lease to lapse", lapse);

    for question in ["INFO", "WAIT 10", "ACK 2"] {
        assert_starts(pooled.call(&format!("SESSION {question} {token}")), "-TRYAGAIN");
    }
    let mut own = Raw::to(&cluster, 0);
    own.send("DEBIT {a} 5; INCRBY {b} 5");
    assert_starts(own.read(), "-TRYAGAIN");
    assert_starts(own.read(), "-HALTED");
    signal(coordinator, Signal::CONT);
    cluster.wait_until_healthy();
    assert_starts(own.call("INCRBY {b} 5"), "-HALTED");
    assert_eq!(Raw::to(&cluster, 1).call("GET {a}; GET {b}"), "100; $-1");
}

#[test]
fn at_the_memory_limit_a_write_gets_oom_and_halts_only_its_own_session() {
    let cluster = Cluster::up("--shards 1 --max-memory 8MiB");
    let (mut own, mut pooled) = (Raw::to(&cluster, 0), Raw::to(&cluster, 0));
    let (value, mut keys) = ("x".repeat(500_000), 0..);
    let refusal = wait_for("the limit", || {
        Some(own.call(&format!("SET {} {value}", keys.next()?))).filter(|reply| reply != "+OK")
    });
    assert_starts(refusal, "-OOM");
    assert_starts(own.call("DEL 0"), "-HALTED");
    let mut token = pooled.call("SESSION NEW");
    assert_starts(pooled.with_token("DO", &mut token, "SET more 1"), "-OOM");
    assert_starts(pooled.with_token("RETRY", &mut token, "SET more 1"), "-OOM");
    assert_eq!(pooled.call("STRLEN 0; DEL 0"), ":500000; :1");
}
