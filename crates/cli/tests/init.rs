//! A cluster of `tidemark node` is founded only by `tidemark init`.

mod common;

use std::fs;

use common::*;
use rustix::process::Signal;

const ALL_BLANK: &str = "every node's disk are blank";

/// As an operator would, with nothing special in its environment.
fn spawn(fleet: &Fleet, id: u16) -> Running {
    let mut command = fleet.command(&format!("node --id {id}"));
    command.env_remove("TIDEMARK_INIT");
    Running::spawn(command)
}

fn fleet_of(nodes: u16, top: &str) -> Fleet {
    let fleet = Fleet(Cluster::stopped());
    fleet.configure(top, nodes);
    fleet
}

#[track_caller]
fn assert_refused(fleet: &Fleet, words: &str) {
    let refusal = Running::spawn(fleet.command("init")).refusal();
    assert!(refusal.contains("nothing was founded") && refusal.contains(words), "{refusal}");
}

fn count(fleet: &Fleet) -> Vec<u64> {
    fleet.wait_until_healthy();
    let mut client = fleet.0.connect();
    let counts = client.count(Fleet::SHARDS);
    client.commit();
    counts
}

#[test]
fn a_node_without_its_disk_waits_and_then_has_all_its_data() {
    let fleet = fleet_of(1, "");
    let mut node = spawn(&fleet, 0);
    fleet.wait_for_problem(ALL_BLANK);
    assert!(fleet.run("init").contains("Founded a cluster of 6 shards"));
    assert_eq!(count(&fleet), [1; Fleet::SHARDS]);
    assert_refused(&fleet, "exists already");
    node.stop();

    let [disk, elsewhere] = ["data", "unmounted"].map(|name| fleet.0.scratch().join(name));
    fs::rename(&disk, &elsewhere).unwrap();
    node = spawn(&fleet, 0);
    for words in [ALL_BLANK, "check the mounts", "`tidemark init`"] {
        fleet.wait_for_problem(words);
    }
    node.stop();

    fs::remove_dir_all(&disk).unwrap();
    fs::rename(&elsewhere, &disk).unwrap();
    let _node = spawn(&fleet, 0);
    assert_eq!(count(&fleet), [2; Fleet::SHARDS]);
}

#[test]
fn init_is_refused_until_every_founder_answers_and_a_blank_node_then_joins() {
    let fleet = fleet_of(3, "");
    let mut nodes = vec![spawn(&fleet, 0), spawn(&fleet, 1)];
    fleet.wait_for_problem("waits for node 2");
    assert_refused(&fleet, "waits for node 2");

    nodes.push(spawn(&fleet, 2));
    fleet.wait_for_problem(ALL_BLANK);
    nodes[1].stop();
    fleet.wait_for_problem("waits for node 1");
    assert_refused(&fleet, "waits for node 1");

    nodes[1] = spawn(&fleet, 1);
    fleet.wait_for_problem(ALL_BLANK);
    fleet.run("init");
    assert_eq!(count(&fleet), [1; Fleet::SHARDS]);
    nodes[2].stop();
    fs::remove_dir_all(fleet.0.scratch().join("data/node-2")).unwrap();
    nodes[2] = spawn(&fleet, 2);
    assert_eq!(count(&fleet), [2; Fleet::SHARDS]);
}

#[test]
fn init_is_refused_if_a_node_has_data() {
    let fleet = fleet_of(3, "");
    let nodes = fleet.start(3);
    count(&fleet);
    let pids = fleet.status().pids_where(|_| true);
    for kind in [Signal::STOP, Signal::KILL] {
        pids.iter().rev().for_each(|&pid| signal(pid, kind));
    }
    drop(nodes);
    for lost in ["coordinator", "node-0"] {
        fs::remove_dir_all(fleet.0.scratch().join("data").join(lost)).unwrap();
    }
    let _nodes = [0, 1].map(|id| spawn(&fleet, id));
    fleet.wait_for_problem("witnesses");
    assert_refused(&fleet, "witnesses");
    let _last = spawn(&fleet, 2);
    assert_eq!(count(&fleet), [2; Fleet::SHARDS]);
}

#[test]
fn init_is_refused_until_etcd_answers() {
    let Some(mut etcd) = Etcd::start() else { return };
    let fleet = fleet_of(3, &format!("etcd = {:?}", etcd.urls));
    let _nodes = [0, 1, 2].map(|id| spawn(&fleet, id));
    fleet.wait_for_problem(ALL_BLANK);
    etcd.stop_members();
    fleet.wait_for_problem("store is not working");
    assert_refused(&fleet, "store");

    etcd.start_members();
    fleet.wait_for_problem(ALL_BLANK);
    fleet.run("init");
    assert_eq!(count(&fleet), [1; Fleet::SHARDS]);
}
