//! One machine is badly connected, or does not know every coordinator.

use tidemark_wire::WorkerId;

use super::*;
use crate::sim::env::worker_address;

const NODES: usize = 4;

fn four_nodes(seed: u64) -> World {
    cluster_with(seed, NODES, 2, 3, |shape| {
        (shape.settings.shards, shape.roaming, shape.max_think_us) = (8, 1, 400_000);
        shape.evict_stalled_after = Some(Duration::from_secs(4));
    })
}

fn leader(world: &World) -> Host {
    usize::from(status(world).leader.0)
}

fn others(host: Host) -> impl Iterator<Item = Host> {
    (0..NODES).filter(move |&other| other != host)
}

fn cut(world: &mut World, host: Host, from: impl IntoIterator<Item = Host>) {
    world.env.network.cuts.extend(from.into_iter().flat_map(|it| [(host, it), (it, host)]));
}

fn slow_down(world: &mut World, host: Host, each_way_ms: u64) {
    let paths = others(host).flat_map(|it| [(host, it), (it, host)]);
    world.env.network.lags.extend(paths.map(|path| (path, Duration::from_millis(each_way_ms))));
}

/// Whether every shard serves, on a worker that is up, and commits over the next two seconds.
fn does_all_commit(world: &mut World) -> bool {
    let before: Vec<_> = status(world).shards.iter().map(|shard| shard.committed).collect();
    play(world, 2000);
    let ClusterStatus { shards, workers, .. } = status(world);
    let is_up = |id| workers.iter().any(|it| it.worker == id && it.is_up);
    shards.iter().zip(before).all(|(it, old)| it.serves() && is_up(it.worker) && it.committed > old)
}

fn heal_and_finish(world: &mut World) {
    world.env.network.cuts.clear();
    world.env.network.lags.clear();
    world.env.network.firewalls.clear();
    world.env.history.faults[0].ended = world.env.now;
    finish(world).unwrap();
}

#[test]
fn a_node_follows_a_leader_that_its_config_does_not_name() {
    for (seed, is_crowd) in [(0, false), (1, false), (2, true)] {
        let world = &mut cluster_with(seed, 3, 2, 3, |shape| {
            (shape.settings.shards, shape.is_crowd) = (3, is_crowd);
        });
        allow_rollbacks(world);
        world.env.old_configs.push(0);
        (0..3).for_each(|host| world.power_off(host));
        (0..3).for_each(|host| world.boot(host));
        await_health(world).unwrap();
        play(world, 2000);
        let before = status(world).worldline;
        let known = world.processes().find(|it| (it.me.host, it.role) == (0, Role::Coordinator));
        world.kill(known.unwrap().me.pid, true, Duration::from_secs(6));
        play(world, 3000);
        if !is_crowd {
            // Only its lifeline now shows that it lives.
            world.hold(worker_on(world, 0), world.env.now + Duration::from_millis(1500));
        }
        play(world, 2500);
        assert!(status(world).healthy && leader(world) != 0, "seed {seed}");
        assert_eq!(status(world).worldline, before, "seed {seed}");
        heal_and_finish(world);
    }
}

/// The only coordinator moves from node 0 to node 1, which is the first to restart.
#[test]
#[should_panic(expected = "open bug E21:")]
fn a_node_that_restarts_first_as_the_new_coordinator_finds_the_old_leader() {
    let has_rejoined = |names_the_old_one: bool| {
        let world = &mut cluster_with(0, 3, 2, 2, |shape| shape.settings.shards = 3);
        allow_rollbacks(world);
        world.env.old_configs.extend([0, 2]);
        (0..3).for_each(|host| world.power_off(host));
        // Before the move, node 1 runs no coordinator. Its own ends without having called another.
        world.env.new_configs.push(1);
        world.boot(1);
        play(world, 100);
        let new = world.processes().find(|it| (it.me.host, it.role) == (1, Role::Coordinator));
        world.kill(new.unwrap().me.pid, true, Duration::from_secs(3600));
        world.env.new_configs.clear();
        world.kill(worker_on(world, 1), true, Duration::from_millis(100));
        [0, 2].into_iter().for_each(|host| world.boot(host));
        play(world, 5000);
        assert!(status(world).healthy);
        world.power_off(1);
        play(world, 3000);
        assert_eq!(leader(world), 0);
        world.env.new_configs.extend((!names_the_old_one).then_some(1));
        world.boot(1);
        play(world, 10_000);
        status(world).workers.iter().filter(|worker| worker.is_up).count() == 3
    };
    assert!(has_rejoined(true));
    assert!(has_rejoined(false), "open bug E21: a live node's workers have no leader");
}

#[test]
fn a_link_that_is_slow_but_can_bring_a_lease_is_kept() {
    for seed in 0..3 {
        let world = &mut four_nodes(seed);
        slow_down(world, 3, 210);
        // Its old link brings a grant for each beat in turn. It is a new one that has to wait.
        world.env.network.black_hole(3, world.env.now + Duration::from_millis(400));
        play(world, 6000);
        let (is_committing, reached) = probe::observe(None, || does_all_commit(world));
        assert!(!reached.contains_key("worker: replaces a silent link to the leader"));
        assert!(is_committing, "seed {seed}");
        heal_and_finish(world);
    }
}

#[test]
fn a_machine_too_slow_for_a_lease_loses_its_shards_once() {
    for (seed, is_leader, each_way_ms) in [(0, false, 280), (1, false, 400), (2, true, 300)] {
        let world = &mut four_nodes(seed);
        allow_rollbacks(world);
        let slow = if is_leader { leader(world) } else { 3 };
        slow_down(world, slow, each_way_ms);
        play(world, 18_000);
        for _ in 0..8 {
            assert!(does_all_commit(world), "seed {seed}");
            let mut owners = status(world).shards.iter().map(|shard| shard.placement.owner);
            assert!(owners.all(|owner| usize::from(owner.0) != slow), "seed {seed}");
        }
        assert_eq!(status(world).worldline, WorldLine(2), "seed {seed}");
        heal_and_finish(world);
    }
}

#[test]
fn a_leader_whose_links_are_slow_gives_way() {
    for (seed, each_way_ms) in [(0, 145), (1, 200)] {
        let world = &mut four_nodes(seed);
        let slow = leader(world);
        slow_down(world, slow, each_way_ms);
        play(world, 10_000);
        assert!(leader(world) != slow && does_all_commit(world), "seed {seed}");
        heal_and_finish(world);
    }
}

#[test]
fn leaders_do_not_keep_giving_way_while_every_link_is_slow() {
    let world = &mut four_nodes(0);
    allow_rollbacks(world);
    let before = status(world).worldline;
    (0..NODES).for_each(|host| slow_down(world, host, 140));
    let (_, reached) = probe::observe(None, || play(world, 90_000));
    // Each of the three coordinators may try twice.
    assert!((1..=6).contains(&reached["coordinator: abdicates"]), "{reached:?}");
    // That does not make one keep the lead when it is cut off.
    world.env.network.lags.clear();
    await_health(world).unwrap();
    assert_eq!(status(world).worldline, before);
    let old = leader(world);
    cut(world, old, others(old));
    play(world, 3000);
    assert_ne!(leader(world), old);
    heal_and_finish(world);
}

#[test]
fn a_slow_store_is_not_taken_for_slow_links() {
    let world = &mut four_nodes(0);
    for _ in 0..20 {
        world.env.store.stalled_until = world.env.now + Duration::from_millis(550);
        play(world, 560);
    }
    heal_and_finish(world);
}

#[test]
fn a_leader_that_hears_half_the_nodes_gives_way() {
    for seed in 0..3 {
        let world = &mut four_nodes(seed);
        allow_rollbacks(world);
        let old = leader(world);
        let heard = others(old).nth(seed as usize).unwrap();
        cut(world, old, others(old).filter(|&host| host != heard));
        play(world, 15_000);
        assert!(
            leader(world) != old && does_all_commit(world),
            "seed {seed}: {:?}",
            problems(world)
        );
        heal_and_finish(world);
    }
}

#[test]
fn a_leader_gives_way_each_time_that_it_is_cut_off() {
    let world = &mut four_nodes(0);
    allow_rollbacks(world);
    // There are three coordinators, so one of them has a second turn.
    for turn in 0..4 {
        let old = leader(world);
        cut(world, old, others(old));
        play(world, 3000);
        assert_ne!(leader(world), old, "turn {turn}");
        world.env.network.cuts.clear();
        await_health(world).unwrap();
    }
    heal_and_finish(world);
}

fn owners(world: &World) -> Vec<NodeId> {
    status(world).shards.iter().map(|shard| shard.placement.owner).collect()
}

/// Clients use every shard through every gateway. Those are on the first three nodes.
fn busy_nodes(seed: u64) -> World {
    cluster_with(seed, NODES, 2, 1, |shape| {
        (shape.settings.shards, shape.roaming, shape.op_timeout) = (4, 4, Duration::from_secs(1));
    })
}

fn wall_off(world: &mut World, from: Host, to: Host) {
    let port = worker_address(WorkerId { node: NodeId(to as u16), index: 0 }).port();
    world.env.network.firewalls.push((from, to, port));
}

#[test]
fn shards_leave_a_node_that_no_other_can_call_with_no_rollback() {
    for seed in 0..3 {
        let world = &mut busy_nodes(seed);
        (0..3).for_each(|_| add_players(world));
        others(3).for_each(|host| wall_off(world, host, 3));
        play(world, 15_000);
        for _ in 0..10 {
            assert!(!owners(world).contains(&NodeId(3)), "seed {seed}");
            play(world, 500);
        }
        heal_and_finish(world);
    }
}

#[test]
fn a_cluster_is_not_healthy_while_one_gateway_cannot_reach_a_shard() {
    let world = &mut busy_nodes(0);
    (0..3).for_each(|_| add_players(world));
    let before = owners(world);
    others(1).for_each(|host| wall_off(world, 1, host));
    play(world, 9000);
    for _ in 0..10 {
        let mut problems = status(world).shards.iter().filter_map(|shard| shard.problem.as_ref());
        assert!(problems.any(|problem| problem.contains("a gateway cannot reach")));
        // Its word alone takes no shard from the others.
        assert!(before.iter().zip(owners(world)).all(|(&old, new)| old == new || old == NodeId(1)));
        play(world, 500);
    }
    heal_and_finish(world);
}

fn problems(world: &World) -> (Host, Vec<&String>) {
    (
        leader(world),
        status(world).shards.iter().filter_map(|shard| shard.problem.as_ref()).collect(),
    )
}

#[test]
#[should_panic(expected = "open bug D12e:")]
fn shards_leave_a_node_that_one_gateway_cannot_reach() {
    let world = &mut busy_nodes(0);
    (0..3).for_each(|_| add_players(world));
    cut(world, 1, [3]);
    play(world, 30_000);
    assert!(!owners(world).contains(&NodeId(3)), "open bug D12e: node 1 cannot reach a shard");
}

#[test]
#[should_panic(expected = "open bug D12f:")]
fn a_machine_too_slow_for_a_lease_loses_its_shards_in_a_cluster_with_relays() {
    let world = &mut cluster_with(0, NODES, 2, 3, |shape| {
        (shape.settings.shards, shape.roaming, shape.is_crowd) = (8, 1, true);
    });
    slow_down(world, 3, 300);
    play(world, 30_000);
    assert!(!owners(world).contains(&NodeId(3)), "open bug D12f: node 3 keeps its shards");
}

#[test]
#[should_panic(expected = "open bug D12g:")]
fn a_leader_that_hears_three_nodes_of_five_strands_no_shard() {
    let world = &mut cluster_with(0, 5, 2, 3, |shape| {
        (shape.settings.shards, shape.roaming) = (10, 1);
        shape.evict_stalled_after = Some(Duration::from_secs(4));
    });
    cut(world, leader(world), [3, 4]);
    play(world, 30_000);
    assert!(does_all_commit(world), "open bug D12g: {:?}", problems(world));
}

#[test]
fn the_last_of_many_slow_links_to_recover_costs_no_rollback() {
    for seed in 0..8 {
        let world = &mut four_nodes(seed);
        allow_rollbacks(world);
        (0..NODES).for_each(|host| slow_down(world, host, 140));
        play(world, 90_000);
        world.env.network.lags.clear();
        await_health(world).unwrap();
        assert_eq!(status(world).worldline, WorldLine(1), "seed {seed}");
    }
}
