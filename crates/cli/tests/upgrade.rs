//! The upgrade of `docs/operations.md`, followed to the letter under load.
//!
//! No later release exists yet, so this build stands in for one, under another name and protocol.
//! To upgrade from a real earlier build to this one, name its binary in `EARLIER_TIDEMARK`.
#![cfg(debug_assertions)]

mod common;

use std::process::Command;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use common::*;
use pollster::block_on;
use serde_json::json;

const SHARDS: usize = Fleet::SHARDS;
/// So that no pause of a busy machine is taken for a failure.
const PATIENCE: &str = "lease_ms = 5000\nop_timeout_ms = 50000\nevict_stalled_ms = 0\n";

#[derive(Clone, Copy, PartialEq, Eq)]
enum Build {
    Earlier,
    /// How many protocols it is ahead, and whether it speaks the one before its own.
    Later(u16, bool),
}

const NEXT: Build = Build::Later(1, true);

impl Build {
    fn command(self, words: &str) -> Command {
        let mut command = tidemark(words.split(' '));
        match (self, std::env::var_os("EARLIER_TIDEMARK")) {
            (Build::Earlier, None) | (NEXT, Some(_)) => {}
            (Build::Earlier, Some(binary)) => {
                command = Command::new(binary);
                command.args(words.split(' '));
            }
            (Build::Later(ahead, speaks_previous), _) => {
                let protocol = tidemark_runtime::Release::this().protocol + ahead;
                command
                    .env("TIDEMARK_STAND_IN", format!("9.{ahead}.0 {protocol} {speaks_previous}"));
            }
        }
        command
    }

    fn name(self) -> String {
        let output = self.command("--version").output().unwrap().stdout;
        String::from_utf8(output).unwrap().split_whitespace().nth(1).unwrap().into()
    }

    fn spawn(self, fleet: &Fleet, words: &str) -> Running {
        let mut command = self.command(words);
        command.arg("--config").arg(fleet.config());
        Running::spawn(command)
    }

    fn node(self, fleet: &Fleet, id: usize) -> Running {
        self.spawn(fleet, &format!("node --id {id}"))
    }

    fn run(self, fleet: &Fleet, words: &str) -> String {
        let mut running = self.spawn(fleet, words);
        assert!(running.wait_for_exit().success(), "{words}");
        running.output()
    }
}

fn three_earlier_nodes(top: &str) -> (Fleet, Vec<Running>) {
    let fleet = Fleet(Cluster::stopped());
    fleet.configure(top, 3);
    fleet.edit("[tuning]\n", &format!("[tuning]\n{PATIENCE}"));
    let mut nodes: Vec<_> = (0..3).map(|id| Build::Earlier.node(&fleet, id)).collect();
    nodes.iter_mut().for_each(Running::wait_until_ready);
    fleet.wait_until_healthy();
    (fleet, nodes)
}

/// Runs `work` while one native session counts on every shard, and tolerates no error and no wrong count.
fn under_a_native_session(fleet: &Fleet, work: impl FnOnce()) {
    let config = tidemark_client::Config { connect_timeout: TIMEOUT, ..Default::default() };
    let client = block_on(tidemark_client::Client::connect_with(&fleet.0.gateway(0), config));
    let client = client.unwrap();
    let mut session = client.session();
    let (go_on, is_over) = mpsc::channel::<()>();
    let counting = thread::spawn(move || {
        for round in 1.. {
            let pause = is_over.recv_timeout(Duration::from_millis(2));
            for shard in 0..SHARDS {
                let key = format!("native:{{{}}}", key_on(shard, SHARDS));
                assert_eq!(block_on(async { session.incrby(&key, 1).await }).unwrap(), round);
            }
            if pause == Err(RecvTimeoutError::Disconnected) {
                break;
            }
        }
        block_on(async { session.wait_committed().await }).unwrap();
    });
    work();
    drop(go_on);
    eventually("the native session to commit", || counting.is_finished());
    counting.join().unwrap();
}

fn upgrade_node_by_node(top: &str) {
    let (fleet, mut nodes) = three_earlier_nodes(top);
    let (earlier, next) = (Build::Earlier.name(), NEXT.name());
    let token: String = fleet.0.connect().call("SESSION NEW").unwrap();
    let mut counted = 0;
    under_a_native_session(&fleet, || {
        Build::Earlier.run(&fleet, &format!("backup {}", fleet.0.scratch().join("b").display()));
        for (id, node) in nodes.iter_mut().enumerate() {
            let load = Load::start(&fleet.0.gateway((id as u16 + 1) % 3), SHARDS);
            node.stop();
            *node = NEXT.node(&fleet, id);
            let status = fleet.wait_until_healthy();
            status.assert_no_rollback();
            let (done, left) = [0, 1, 2].split_at(id + 1);
            assert_eq!(status.0["releases"][&next], json!(done));
            if !left.is_empty() {
                assert_eq!(status.0["releases"][&earlier], json!(left));
                let text = NEXT.run(&fleet, "status");
                assert!(text.contains(&format!("release {next} on node")), "{text}");
            }
            counted = load.finish();
        }
    });
    assert!(NEXT.run(&fleet, "status").contains(&format!("\nrelease {next}\n")));
    assert_eq!(fleet.0.connect().counters(SHARDS), [counted; SHARDS]);
    fleet.0.connect().call::<()>(&format!("SESSION DO {token} INCR gold")).unwrap();
    fleet.wait_until_healthy().assert_no_rollback();
}

#[test]
fn a_loaded_cluster_on_etcd_is_upgraded_node_by_node_with_no_rollback() {
    let Some(etcd) = Etcd::start() else { return };
    upgrade_node_by_node(&format!("etcd = {:?}", etcd.urls));
}

#[test]
fn a_loaded_cluster_with_one_coordinator_and_one_copy_is_upgraded_node_by_node_with_no_rollback() {
    upgrade_node_by_node("copies = 1");
}

#[test]
fn a_release_that_cannot_run_beside_the_cluster_says_what_to_do_and_its_node_goes_back() {
    let (fleet, mut nodes) = three_earlier_nodes("copies = 1");
    let counted = Load::start(&fleet.0.gateway(0), SHARDS).finish();
    for build in [Build::Later(1, false), Build::Later(2, true)] {
        nodes[2].stop();
        nodes[2] = build.node(&fleet, 2);
        eventually("the refusal", || {
            let output = nodes[2].output();
            output.contains("cannot run beside this release") && output.contains("stop every node")
        });
        eventually("its release", || fleet.status().0["releases"][build.name()] == json!([2]));
        assert!(!fleet.status().is_healthy() && !nodes[2].has_said_ready());
    }
    nodes[2].stop();
    nodes[2] = Build::Earlier.node(&fleet, 2);
    fleet.wait_until_healthy();
    assert_eq!(fleet.0.connect().counters(SHARDS), [counted; SHARDS]);
}
