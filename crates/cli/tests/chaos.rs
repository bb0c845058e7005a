//! Short runs of the fault runner, and the bugs that longer ones found. `tests/scenes/scripts.py` has the rest.

mod common;

use std::process::Command;

use common::{Cluster, Load, Signal, signal, skip, tidemark};

/// A run fails if a request takes a second with no fault, so it has a high priority.
/// Where the kernel shares time by session, that takes a session of its own. Only root may ask for it.
fn ahead_of_other_work(command: &Command) -> Command {
    let script = r#"{ echo -15 >/proc/self/autogroup; } 2>/dev/null; exec nice -n -15 "$@""#;
    let mut wrapped = Command::new("setsid");
    wrapped.args(["--wait", "bash", "-c", script, "bash"]);
    wrapped.arg(command.get_program()).args(command.get_args());
    wrapped.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    wrapped
}

/// Returns what it printed, having found no violation.
#[track_caller]
fn chaos(flags: &str) -> String {
    let scratch = Cluster::stopped();
    let light =
        format!("--rate 3000 --sessions 100 --gateway-sessions 8 --port {}", scratch.ports.first);
    let run = scratch.command(&format!("chaos --seed 1 {light} {flags}"));
    let output = ahead_of_other_work(&run).output().unwrap();
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success(), "{said}");
    assert!(scratch.dir().join("timeline.svg").exists());
    let recheck = tidemark(["chaos", "--recheck", "--dir"]).arg(scratch.dir()).output().unwrap();
    assert!(recheck.status.success());
    said
}

#[test]
fn sessions_that_lose_operations_to_crashes_are_told_exactly() {
    let said = chaos(
        "--seconds 6 --faults kill-worker,kill-all --shards 4 --nodes 2 --workers 2 --on-crash rollback",
    );
    assert!(!said.contains("\n0 rollbacks told"), "{said}");
    // Each stock client either runs or is said to be skipped.
    assert!(["redis-py", "ioredis", "glide"].iter().all(|name| said.contains(name)), "{said}");
}

#[test]
fn scripts_and_streams_roll_back_with_everything_else() {
    let faults = "--seconds 6 --faults kill-worker,kill-all --on-crash rollback";
    let said = chaos(&format!("--scripts {faults} --shards 4 --nodes 2 --workers 2"));
    assert!(!said.contains("\n0 rollbacks told"), "{said}");
}

#[test]
fn workers_that_are_killed_or_paused_under_load_cost_no_rollback() {
    for copies in [1, 2] {
        let shape = format!("--shards 6 --nodes 3 --workers 3 --copies {copies}");
        chaos(&format!("--seconds 5 --faults kill-worker,pause-worker {shape}"));
    }
}

#[test]
fn every_promise_holds_with_mirrors_while_nodes_are_killed_and_paused() {
    let shape = "--shards 8 --nodes 4 --workers 4 --copies 2";
    chaos(&format!("--seconds 5 --faults kill-node,pause-node {shape}"));
}

#[test]
fn a_worker_whose_event_loop_is_held_up_costs_no_rollback() {
    for on_crash in ["rollback", "recover"] {
        let shape = format!("--shards 4 --nodes 2 --workers 2 --on-crash {on_crash}");
        if chaos(&format!("--seconds 1 --faults hold {shape}")).contains("cannot trace") {
            skip("this machine lets no process trace another");
        }
    }
}

#[test]
fn swapped_disks_and_a_clone_take_nothing_from_sessions_under_load() {
    for fault in ["swap-disks", "clone"] {
        chaos(&format!("--seconds 1 --faults {fault} --shards 4 --nodes 2 --workers 2"));
    }
}

fn has_firewall() -> bool {
    let firewall = Command::new("unshare").args(["--net", "nft", "add table ip probe"]).output();
    firewall.is_ok_and(|output| output.status.success())
}

#[test]
fn one_stalled_connection_to_the_leader_costs_no_rollback() {
    if !has_firewall() {
        return skip("a firewall needs root and nftables");
    }
    chaos("--seconds 1 --faults stall-link --shards 4 --nodes 2 --workers 2");
}

#[test]
fn a_relays_stalled_connection_to_the_leader_costs_no_rollback() {
    if !has_firewall() {
        return skip("a firewall needs root and nftables");
    }
    let shape = "--shards 6 --nodes 3 --workers 3 --relay-above 0";
    let said = chaos(&format!("--seconds 1 --faults stall-link {shape}"));
    assert!(said.contains("stall the relay"), "{said}");
}

#[test]
fn workers_behind_a_relay_that_is_killed_or_paused_lose_nothing_that_was_committed() {
    let shape = "--shards 6 --nodes 3 --workers 3 --relay-above 0";
    for on_crash in ["rollback", "recover"] {
        chaos(&format!(
            "--seconds 6 --faults kill-worker,pause-worker {shape} --on-crash {on_crash}"
        ));
    }
}

#[test]
fn a_cluster_that_someone_else_breaks_can_be_checked() {
    let cluster = Cluster::up("--shards 4 --nodes 2 --workers 2");
    // The last address stands for a node that never comes back.
    let gateways = [0, 1, 99].map(|node| cluster.gateway(node)).join(",");
    std::thread::scope(|scope| {
        let run = scope.spawn(|| chaos(&format!("--seconds 4 --cluster {gateways}")));
        common::eventually("the load", || cluster.status().column("operations")[0] > 500);
        signal(cluster.status().pids("worker")[0], Signal::KILL);
        run.join().unwrap();
    });
}

#[test]
fn a_node_can_be_drained_though_no_other_can_take_its_copies() {
    let cluster = Cluster::up("--shards 6 --nodes 3 --workers 3 --copies 2");
    let load = Load::start(&cluster.gateway(0), 6);
    let mut drain = common::Running::spawn(cluster.command("drain 2"));
    assert!(drain.wait_for_exit().success());
    assert!(drain.output().contains("its 6 spare copies"));
    assert!(!cluster.status().column("node").contains(&2));
    let on_node_2 = cluster.status().pids_where(|process| process["node"] == 2);
    on_node_2.into_iter().for_each(|pid| signal(pid, Signal::KILL));
    load.finish();
    cluster.status().assert_no_rollback();
}

#[test]
fn chains_are_whole_or_not_at_all_through_crashes() {
    for on_crash in ["rollback", "recover"] {
        let shape = format!("--shards 6 --nodes 3 --workers 3 --on-crash {on_crash}");
        let faults = "--faults kill-worker,gateway,kill-all";
        let said = chaos(&format!("--chains --seconds 5 {faults} {shape}"));
        assert!(said.contains(" chains whole"), "{said}");
    }
}
