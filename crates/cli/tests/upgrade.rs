//! An upgrade under load, from another real build. `.ci/upgrade` makes that build and runs this.

mod common;

use std::process::Command;
use std::time::Duration;

use common::*;
use tidemark_proto::Format;

const WORKLOAD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/tidewater.toml");
const NEW_COMMANDS: [&str; 4] = ["XADD a * n 1", "PFADD b x", "SETBIT c 1 1", "BLPOP d 0.01"];
const FILE_TIMES: [&str; 4] = ["-path", "*/shard-*", "-printf", "%p %s %T@\n"];

fn old_build(words: &str) -> Command {
    let mut command = Command::new(std::env::var_os("OLD_TIDEMARK").expect("run .ci/upgrade"));
    command.args(words.split(' '));
    command
}

fn old_node(fleet: &Fleet, id: u16) -> Running {
    let mut command = old_build(&format!("node --id {id} --config"));
    command.arg(fleet.config());
    Running::spawn(command)
}

/// Runs `step` while the old build's native client plays the main job and checks every answer.
fn under_old_clients(gateway: &str, step: impl FnOnce()) {
    let flags = "--sessions 2000 --rate 20000 --threads 1 --seconds 4 --overwrite --json";
    let mut command = old_build(&format!("bench {flags} --cluster {gateway}"));
    command.arg(WORKLOAD);
    let mut bench = Running::spawn(command);
    eventually("the players to be loaded", || bench.output().contains("warming up for 2s"));
    std::thread::sleep(Duration::from_secs(2));
    step();
    assert!(bench.wait_for_exit().success(), "{}", bench.output());
    let output = bench.output();
    let report = output.lines().find(|line| line.starts_with('{')).unwrap();
    let report: serde_json::Value = serde_json::from_str(report).unwrap();
    assert!(report["errors"] == 0 && report["lost_ops"] == 0, "{report}");
}

fn upgrade_three_nodes(top: &str) {
    let fleet = Fleet(Cluster::stopped());
    fleet.configure(top, 3);
    let mut nodes: Vec<_> = (0..3).map(|id| old_node(&fleet, id)).collect();
    nodes.iter_mut().for_each(Running::wait_until_ready);
    let old_format = fleet.wait_until_healthy().0["format"].clone();

    let mut restart = |id: u16, start: &dyn Fn() -> Running| {
        let gateway = fleet.0.gateway((id + 1) % 3);
        under_old_clients(&gateway, || {
            let load = Load::start(&gateway, Fleet::SHARDS);
            nodes[usize::from(id)].stop();
            nodes[usize::from(id)] = start();
            assert_eq!(fleet.wait_until_healthy().worldline(), 1);
            load.finish();
        });
    };
    restart(0, &|| fleet.spawn(0));
    restart(1, &|| fleet.spawn(1));
    // Until the last node is upgraded, any node can go back.
    restart(0, &|| old_node(&fleet, 0));
    restart(2, &|| fleet.spawn(2));
    assert_eq!(fleet.status().0["format"], old_format);
    for command in NEW_COMMANDS {
        let refusal = Client::connect(&fleet.0.gateway(1)).call::<redis::Value>(command);
        assert!(refusal.is_err(), "{command}: {refusal:?}");
    }
    restart(0, &|| fleet.spawn(0));
    assert_eq!(fleet.status().0["format"], Format::NEWEST.0);
    for command in NEW_COMMANDS {
        Client::connect(&fleet.0.gateway(1)).call::<redis::Value>(command).expect(command);
    }
    under_old_clients(&fleet.0.gateway(1), || {});

    let files = |id: u16| {
        let dir = fleet.0.dir().join(format!("node-{id}"));
        Command::new("find").arg(dir).args(FILE_TIMES).output().unwrap().stdout
    };
    // On a busy machine one node may have been found slow, and emptied.
    let id = if files(2).is_empty() { 1 } else { 2 };
    nodes[usize::from(id)].stop();
    let before = files(id);
    assert!(!before.is_empty(), "node {id} has no shard's files");
    let mut too_old = old_node(&fleet, id);
    eventually("the old build to be turned away", || {
        too_old.output().contains("upgrade this node")
    });
    signal(too_old.pid(), Signal::TERM);
    too_old.wait_for_exit();
    assert!(files(id) == before, "the old build changed a shard's files");
    nodes[usize::from(id)] = fleet.spawn(id);
    assert_eq!(fleet.wait_until_healthy().worldline(), 1);
}

#[test]
#[ignore = "needs an older build: run .ci/upgrade"]
fn a_cluster_with_etcd_is_upgraded_one_node_at_a_time() {
    let Some(etcd) = Etcd::start() else { return };
    upgrade_three_nodes(&format!("etcd = {:?}", etcd.urls));
}

#[test]
#[ignore = "needs an older build: run .ci/upgrade"]
fn a_cluster_with_one_coordinator_and_one_copy_is_upgraded_one_node_at_a_time() {
    upgrade_three_nodes("copies = 1");
}
