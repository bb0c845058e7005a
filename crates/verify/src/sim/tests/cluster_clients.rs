//! Cluster clients through random faults, and the bugs that would break them.

use tidemark_gateway::Port;
use tidemark_proto::{Trust, WorkerId};

use super::*;
use crate::history::Action;
use crate::sim::env::{PLAYER_HOSTS, worker_address};
use crate::sim::players::library::WithLibrary;
use crate::sim::players::plain::PlainClient;
use crate::sim::run::note_fault;

const SEEDS_PER_CORE: u64 = 3;

fn with_cluster_clients(on_crash: OnCrash) -> Campaign {
    Campaign { on_crash, has_cluster_clients: true, ..Campaign::default() }
}

#[test]
fn the_workers_own_ports_keep_every_promise_through_random_faults() {
    for (on_crash, has_chains) in [(OnCrash::Rollback, false), (OnCrash::Recover, true)] {
        let campaign = Campaign { has_chains, ..with_cluster_clients(on_crash) };
        let results = campaign.run(0..(SEEDS_PER_CORE * cores() as u64).max(20));
        assert!(results.failures.is_empty(), "{results}");
        assert!(results.reached.contains_key("player: follows a redirection"), "{results}");
    }
}

/// A pipeline of two pushes to one list goes to the wrong worker, and the shard moves there between them.
fn shard_arrives_within_a_pipeline(seed: u64) -> Result<(), String> {
    let world = &mut cluster_with(seed, 2, 1, 1, |shape| shape.has_cluster_clients = true);
    let shard = status(world).shards.iter().find(|it| it.worker.node == NodeId(1)).unwrap().shard;
    let workload = &world.env.history.workload;
    let mut pushes: Vec<_> = (0..500).map(|_| workload.draw(shard)).collect();
    pushes.retain(|&op| workload.action(op) == Action::Push);
    pushes.sort_by_key(|&op| workload.key(op));
    let pair = pushes.windows(2).find(|it| workload.key(it[0]) == workload.key(it[1])).unwrap();

    let wrong = Port::Durable.at_worker(worker_address(WorkerId { node: NodeId(0), index: 0 }));
    world.spawn((PLAYER_HOSTS[0], Role::Client, Trust::Client), |env, me, _| {
        let player = |env: &mut Env| {
            PlainClient::sending(env, me, Port::Durable, env.libraries[&me.pid][1], pair)
        };
        WithLibrary::new(env, me, player).beginning_at(wrong, Duration::from_secs(4))
    });
    play(world, 100);
    note_fault(world, "the drain");
    world.env.draining = Some(NodeId(1));
    play(world, 4500);
    world.env.history.faults[0].ended = world.env.now;
    finish(world).map(drop)
}

#[test]
fn a_pipeline_keeps_its_order_though_its_shard_arrives_during_a_pause() {
    shard_arrives_within_a_pipeline(0).unwrap();
    if cfg!(debug_assertions) {
        let bug = Some("redirect a client that has not asked");
        assert!(probe::observe(bug, || shard_arrives_within_a_pipeline(0)).0.is_err());
    }
}

#[cfg(debug_assertions)]
mod planted {
    use super::*;

    are_caught! {
        with_cluster_clients(OnCrash::Rollback) =>
        a_command_that_runs_behind_a_refused_one_is_caught: "run a command behind one that was refused",
    }
}
