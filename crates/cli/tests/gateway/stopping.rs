//! A clean stop answers every write that ran.

use std::io::{BufRead, Read, Write};
use std::net::TcpStream;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use rustix::process::{Pid, kill_process_group};
use tidemark_gateway::Port;

use crate::TWO_NODES;
use crate::common::{Cluster, Signal, eventually, signal};
use crate::raw::Raw;

const STILL_ANSWERING: &str = "a gateway is still answering its clients; signal again";
const PORTS: [Port; 3] = [Port::Session, Port::Fast, Port::Durable];

/// A client that would send a whole pipeline again if any of its replies were missing.
struct Player {
    port: Port,
    key: String,
    pipeline: String,
    reply_lines: usize,
    answered: AtomicUsize,
}

impl Player {
    fn all_on(port: Port) -> [Player; 3] {
        let transaction = "MULTI\nINCR key\nINCR key\nEXEC\n".to_owned();
        [("INCR key\n".to_owned(), 1), (transaction, 6), ("INCR key\n".repeat(3000), 3000)].map(
            |(pipeline, reply_lines)| {
                let key = format!("{port:?}:{reply_lines}");
                let pipeline = pipeline.replace("key", &key);
                Player { port, key, pipeline, reply_lines, answered: 0.into() }
            },
        )
    }

    fn play(&self, mut raw: Raw) {
        raw.call("CLIENT SETINFO LIB-NAME redis-py");
        while raw.0.get_mut().write_all(self.pipeline.as_bytes()).is_ok() {
            let lines = raw.0.by_ref().lines().take(self.reply_lines).map_while(Result::ok);
            let lines: Vec<String> = lines.collect();
            if lines.len() < self.reply_lines {
                return;
            }
            self.answered.fetch_add(lines.iter().filter(|it| it.starts_with(':')).count(), Relaxed);
        }
    }
}

#[test]
fn a_signal_to_the_process_group_leaves_no_write_that_ran_in_an_unanswered_pipeline() {
    let flags = format!("{TWO_NODES} --op-timeout-ms 60000");
    let mut cluster = Cluster::up(&flags);
    let players: Vec<Player> = PORTS.into_iter().flat_map(Player::all_on).collect();
    thread::scope(|scope| {
        for player in &players {
            let raw = Raw::on(&cluster, 0, player.port);
            scope.spawn(|| player.play(raw));
        }
        eventually("all to play", || players.iter().all(|it| it.answered.load(Relaxed) > 0));
        let group = Pid::from_raw(cluster.running().pid() as i32).unwrap();
        kill_process_group(group, Signal::TERM).unwrap();
        assert!(cluster.running().wait_for_exit().success());
    });
    cluster.start(&flags);
    let mut raw = Raw::on(&cluster, 0, Port::Fast);
    for Player { key, answered, .. } in players {
        assert_eq!(raw.call(&format!("GET {key}")), answered.into_inner().to_string(), "{key}");
    }
}

/// Stops a cluster that owes a client far more than a socket holds.
fn stop_with_unread_reply(bytes: usize) -> (Cluster, Raw) {
    let mut cluster = Cluster::up("--shards 1 --workers 1 --op-timeout-ms 60000");
    let (mut raw, mut other) = (Raw::on(&cluster, 0, Port::Fast), Raw::on(&cluster, 0, Port::Fast));
    assert_eq!(raw.call(&format!("SETRANGE k {} x", bytes - 1)), format!(":{bytes}"));
    raw.send("GETSET k new");
    eventually("the write", || other.call("STRLEN k") == ":3");
    signal(cluster.running().pid(), Signal::TERM);
    eventually("the warning", || cluster.running().output().contains(STILL_ANSWERING));
    (cluster, raw)
}

#[test]
fn a_slow_reader_gets_its_reply_though_it_sends_more_and_nobody_else_is_let_in() {
    // The shorter reply fits in the gateway's socket, where a reset would destroy it.
    for bytes in [1 << 20, 12 << 20] {
        let (mut cluster, mut raw) = stop_with_unread_reply(bytes);
        assert!(TcpStream::connect(cluster.gateway(0)).is_err());
        raw.send("PING");
        assert_eq!(raw.read().len(), bytes);
        assert!(cluster.running().wait_for_exit().success());
        assert!(!cluster.running().output().contains("undelivered"));
    }
}

#[test]
fn a_second_signal_kills_the_gateway_and_the_workers_still_commit() {
    let (mut cluster, _raw) = stop_with_unread_reply(1 << 20);
    signal(cluster.running().pid(), Signal::TERM);
    assert!(cluster.running().wait_for_exit().success());
    assert!(cluster.running().output().contains("a gateway did not stop"));
    cluster.start("");
    assert_eq!(Raw::to(&cluster, 0).call("GET k"), "new");
}

#[test]
fn a_client_that_never_reads_does_not_keep_a_node_from_stopping() {
    let (mut cluster, _raw) = stop_with_unread_reply(1 << 20);
    assert!(cluster.running().wait_for_exit().success());
}
