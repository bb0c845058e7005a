//! `tidemark restart`.

mod common;

use std::fs;

use common::*;

fn fleet_of_three() -> (Fleet, Vec<Running>) {
    let fleet = Fleet(Cluster::stopped());
    fleet.configure("", 3);
    let nodes = fleet.start(3);
    fleet.wait_until_healthy();
    (fleet, nodes)
}

fn children(status: &Status, node: u16) -> Vec<u32> {
    status.pids_where(|it| it["node"] == node && it["role"] != "supervisor")
}

#[test]
fn each_node_restarts_in_turn_with_its_new_config_and_nothing_is_lost() {
    let (fleet, mut nodes) = fleet_of_three();
    fleet.0.connect().count(Fleet::SHARDS);
    let before = fleet.status();
    fleet.edit("[tuning]\n", "[tuning]\nop_timeout_ms = 4321\n");
    let said = fleet.run("restart");
    let steps = said.lines().filter(|line| !line.starts_with("waiting"));
    let steps = Vec::from_iter(steps.map(|line| line.split([',', ';']).next().unwrap()));
    let turns = [1, 2, 0].map(|id| format!("restarting node {id}|node {id} is ready again|"));
    assert_eq!(steps.join("|"), turns.concat() + "restarted 3 nodes");

    let after = fleet.status();
    assert!(after.is_healthy());
    after.assert_no_rollback();
    assert_eq!(after.pids("supervisor"), before.pids("supervisor"));
    assert!((0..3).flat_map(|node| children(&before, node)).all(|pid| !is_alive(pid)));
    let mut client = fleet.0.connect();
    assert_eq!(client.count(Fleet::SHARDS), [2; Fleet::SHARDS]);
    assert_eq!(client.call::<Vec<String>>("CONFIG GET op-timeout-ms").unwrap()[1], "4321");
    nodes.iter_mut().for_each(Running::stop);
}

#[test]
fn a_second_command_stops_no_node_while_the_first_is_stopping_another() {
    let (fleet, _nodes) = fleet_of_three();
    let before = fleet.status();
    let mut commands = ["restart 1", "restart 2"].map(|it| Running::spawn(fleet.command(it)));
    let is_whole = |node| children(&before, node).into_iter().all(is_alive);
    eventually("both nodes to be stopped", || !is_whole(1) && !is_whole(2));
    let now = fleet.status();
    let is_back = |node| {
        let (old, new) = (children(&before, node), children(&now, node));
        new.len() == old.len() && new.iter().all(|pid| !old.contains(pid))
    };
    assert!(is_back(1) || is_back(2), "two nodes are down at once");
    assert!(commands.iter_mut().all(|it| it.wait_for_exit().success()));
}

#[test]
fn no_node_stops_while_another_is_not_ready_but_that_one_may() {
    let (fleet, _nodes) = fleet_of_three();
    let before = fleet.status();
    signal(before.pids_where(|it| it["node"] == 2 && it["role"] == "gateway")[0], Signal::STOP);
    fleet.wait_for_problem("is paused");
    let said = Running::spawn(fleet.command("restart --timeout 0")).refusal();
    for words in ["node 1 has not been stopped", "node 2 is not ready", "paused", "`restart 1 2 0`"]
    {
        assert!(said.contains(words), "{said}");
    }
    fleet.run("restart 2");
    let after = fleet.status();
    assert_eq!(
        [0, 1, 2].map(|it| children(&after, it) == children(&before, it)),
        [true, true, false]
    );
}

#[test]
fn a_node_takes_no_order_without_proof_nor_one_that_it_could_not_start_from() {
    let (fleet, _nodes) = fleet_of_three();
    let (before, address) = (fleet.status(), format!("127.0.0.11:{}", fleet.0.ports.first + 2));
    for proof in ["", &format!("tidemark-proof: 0 {}\r\n", "0".repeat(64))] {
        let answer =
            http(&address, &format!("POST /restart HTTP/1.0\r\nHost: localhost\r\n{proof}\r\n"))
                .unwrap();
        assert!(answer.contains(" 403 "), "{answer}");
    }
    let operators = fleet.0.scratch().join("operator.toml");
    fs::copy(fleet.config(), &operators).unwrap();
    fleet.edit("[tuning]\n", "[tuning]\nlease = 3\n");
    let restart = tidemark(["restart", "--config", operators.to_str().unwrap()]);
    let said = Running::spawn(restart).refusal();
    assert!(said.contains("node 1 did not take the order") && said.contains("lease"), "{said}");
    assert!(before.pids("").into_iter().all(is_alive));
}

#[test]
fn no_node_stops_for_a_config_that_the_cluster_or_its_machine_would_refuse() {
    let (fleet, _nodes) = fleet_of_three();
    let (before, operators) = (fleet.status(), fleet.0.scratch().join("operator.toml"));
    fs::copy(fleet.config(), &operators).unwrap();
    let _squatter = std::net::TcpListener::bind(("127.0.0.11", fleet.0.ports.first + 11)).unwrap();
    for (old, new, words) in [
        ("shards = 6", "shards = 12", "made with 6 shards"),
        ("shards = 6", "shards = 6\ncopies = 1", "2 copies"),
        ("shards = 6", "shards = 6\nname = 'other'", "could not reach the other nodes"),
        ("workers = 1", "workers = 2", "already in use"),
        ("id = 1\n", "id = 1\ndata_dir = 'data/node-2'\n", "the disk of node 2"),
        ("shards = 6", "shards = 6\netcd = ['https://127.0.0.1:1']", "needs TLS"),
    ] {
        fleet.edit(old, new);
        let restart = tidemark(["restart", "1", "--config", operators.to_str().unwrap()]);
        let said = Running::spawn(restart).refusal();
        assert!(said.contains("did not take the order") && said.contains(words), "{said}");
        fs::copy(&operators, fleet.config()).unwrap();
    }
    assert!(before.pids("").into_iter().all(is_alive));
}

#[test]
fn the_nodes_of_up_restart_in_turn() {
    let mut cluster = Cluster::up("--shards 6 --nodes 3 --workers 3 --copies 2");
    cluster.connect().count(6);
    let before = cluster.wait_until_healthy();
    assert!(Running::spawn(cluster.command("restart")).wait_for_exit().success());
    assert!((0..3).flat_map(|node| children(&before, node)).all(|pid| !is_alive(pid)));
    cluster.status().assert_no_rollback();
    assert_eq!(cluster.connect().count(6), [2; 6]);
    cluster.stop();
}
