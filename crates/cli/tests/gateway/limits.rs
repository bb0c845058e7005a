//! Requests that would take too long or too much memory are refused, and cost nobody else anything.

use std::io::Write;
use std::process::Command;

use tidemark_gateway::Port;

use crate::common::{Cluster, Running};
use crate::raw::{Raw, assert_starts, socket};

/// Slow enough to pass on a crowded machine: these tests are about what is refused.
const FLAGS: &str = "--shards 1 --op-timeout-ms 30000";

/// Sends `MULTI`, the commands and `end`, and returns the last reply.
fn transact(client: &mut Raw, commands: &[String], end: &str) -> String {
    client.call(&format!("MULTI; {}", commands.join(";")));
    client.call(end)
}

#[test]
fn too_much_work_takes_a_number_changes_nothing_and_costs_no_rollback() {
    let cluster = Cluster::up(FLAGS);
    let mut client = Raw::to(&cluster, 0);
    client.call(&format!("SADD set {}", "a".repeat(1_000_000)));
    let scan = format!("SSCAN set 0 MATCH *{}b", "a".repeat(500_000));
    assert_starts(client.call(&scan), "-ERR too much work");

    let token = client.call("SESSION NEW");
    let commands = ["INCR {set}gold".into(), scan];
    for verb in ["DO", "RETRY"] {
        let reply = transact(&mut client, &commands, &format!("SESSION {verb} {token} EXEC"));
        assert!(reply.starts_with('[') && reply.contains(" -ERR too much work"), "{reply}");
    }

    // Each of these fits alone, and the gateway sends four of them together.
    let short = format!("SSCAN set 0 MATCH *{}b", "a".repeat(15));
    let replies =
        client.call(&format!("GET {{set}}gold; {short}; {short}; {short}; INCR {{set}}gold"));
    assert_eq!(replies, "$-1; [0 []]; [0 []]; [0 []]; :1");
    assert_eq!(client.call("SESSION WAIT 30000"), ":7");
    cluster.wait_until_healthy().assert_no_rollback();
}

#[test]
fn a_transaction_cannot_overshoot_the_memory_limit_and_a_full_cluster_restarts_and_deletes() {
    let flags = format!("{FLAGS} --max-memory 64MiB");
    let mut cluster = Cluster::up(&flags);
    let mut client = Raw::to(&cluster, 0);
    let commands: Vec<_> = (0..60).map(|n| format!("SETRANGE {{k}}{n} 67000000 x")).collect();
    assert_starts(transact(&mut client, &commands, "EXEC"), "-OOM");
    assert_eq!(client.call("SESSION RESET; DBSIZE"), "+OK; :0");
    assert_eq!(client.call("SETRANGE large 67000000 x; SESSION WAIT 30000"), ":67000001; :2");

    cluster.crash();
    cluster.start(&flags);
    let mut client = Raw::to(&cluster, 0);
    assert_starts(client.call("SET more 1"), "-OOM");
    assert_eq!(client.call("SESSION RESET; DEL large"), "+OK; :1");
    assert_eq!(client.call("SET more 1"), "+OK");
}

#[test]
fn strangers_cannot_take_every_place_at_a_gateway() {
    let cluster = Cluster::stopped();
    let password = cluster.scratch().join("password");
    std::fs::write(&password, "sesame").unwrap();
    let port = cluster.gateway(0).rsplit_once(':').unwrap().1.to_owned();
    let mut up = cluster.command(&format!("up --port {port} --gateway-threads 1 {FLAGS}"));
    up.arg("--password-file").arg(password);
    let mut limited = Command::new("prlimit");
    limited.arg("--nofile=256").arg(up.get_program()).args(up.get_args());
    let mut running = Running::spawn(limited);
    running.wait_until_ready();

    let mut early = Raw::on(&cluster, 0, Port::Session);
    assert_eq!(early.call("AUTH sesame"), "+OK");
    let stranger = |n| {
        let mut socket = socket(&cluster, 0);
        socket.write_all(if n % 2 == 0 { b"" } else { b"QUIT\r\n" }).unwrap();
        socket
    };
    let _strangers: Vec<_> = (0..600).map(stranger).collect();
    assert_eq!(Raw::on(&cluster, 0, Port::Session).call("AUTH sesame; INCR gold"), "+OK; :1");
    assert_eq!(early.call("INCR gold"), ":2");
}
