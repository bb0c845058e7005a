//! A store that has gone back, and what the witnesses that guard against it may cost.

use super::*;
use crate::sim::run::settle;

const REFUSES: &str = "coordinator: refuses an old store";
const LEADS: &str = "coordinator: takes the lead";

fn with_a_shard_each(seed: u64, nodes: usize, copies: usize, coordinators: usize) -> World {
    let mut world = cluster_with(seed, nodes, copies, coordinators, |shape| {
        (shape.settings.shards, shape.roaming) = (nodes.max(2), 1);
        (shape.max_latency_us, shape.max_disk_us, shape.max_store_us) = (1000, 4000, 4000);
    });
    allow_rollbacks(&mut world);
    world
}

fn does_within(world: &mut World, millis: u64, path: &str) -> bool {
    probe::observe(None, || play(world, millis)).1.contains_key(path)
}

fn stall_disk(world: &mut World, host: Host, millis: u64) {
    world.env.machines[host].disk_stalled_until = world.env.now + Duration::from_millis(millis);
}

fn power_off_all(world: &mut World) {
    (0..world.env.nodes).for_each(|host| world.power_off(host));
}

/// Whether a shard of this node's commits more within half a second.
fn commits_on(world: &mut World, host: Host) -> bool {
    let committed = |world: &World| {
        let own = status(world).shards.iter().filter(|it| usize::from(it.worker.node.0) == host);
        own.map(|shard| shard.committed).max()
    };
    let before = committed(world);
    add_players(world);
    play(world, 500);
    committed(world) > before
}

fn end(world: &mut World) {
    world.env.history.faults[0].ended = world.env.now;
    finish(world).unwrap();
}

#[test]
fn nothing_is_announced_that_only_the_store_knows() {
    let is_held_back = |bug, nodes| {
        let world = &mut with_a_shard_each(0, nodes, 1, 1);
        // The store shares no disk with the nodes. Restarting a worker is a change that needs none.
        (0..nodes).for_each(|host| world.env.machines[host].disk_delay = Duration::from_secs(2));
        probe::observe(bug, || play(world, 300));
        let before = status(world).worldline;
        world.kill(worker_on(world, 0), true, Duration::from_millis(1));
        probe::observe(bug, || play(world, 900));
        status(world).worldline == before
    };
    for nodes in 1..=3 {
        assert!(is_held_back(None, nodes), "{nodes} nodes");
        assert!(
            !cfg!(debug_assertions) || !is_held_back(Some("announce before the witnesses"), nodes)
        );
    }
}

/// Node 0's disk misses the last changes, which the store then loses. Node 1 comes back with it.
fn leads_with_a_lagging_witness(bug: Option<&'static str>, is_second_empty: bool) -> bool {
    let world = &mut with_a_shard_each(0, 3, 2, 3);
    stall_disk(world, 0, 900);
    play(world, 900);
    power_off_all(world);
    world.env.store.go_back(world.env.now, Some(2)).unwrap();
    world.boot(0);
    if is_second_empty {
        world.env.machines[1].disk.wipe();
        world.boot(1);
    }
    if probe::observe(bug, || play(world, 3000)).1.contains_key(LEADS) {
        return true;
    }
    (1 + usize::from(is_second_empty)..3).for_each(|host| world.boot(host));
    assert!(does_within(world, 2000, REFUSES) && world.env.store.is_old());
    world.env.store.put_newest_back();
    end(world);
    false
}

#[test]
fn a_witness_that_lagged_does_not_vouch_for_an_old_store_even_beside_an_empty_one() {
    for (bug, is_empty) in [("take the word of one witness", false), ("an empty disk counts", true)]
    {
        assert!(!leads_with_a_lagging_witness(None, is_empty));
        assert!(!cfg!(debug_assertions) || leads_with_a_lagging_witness(Some(bug), is_empty));
    }
}

#[test]
fn an_old_store_is_held_back_by_nodes_that_have_since_been_drained() {
    let world = &mut with_a_shard_each(0, 1, 1, 1);
    let old = world.env.store.copy();
    world.env.nodes = 2;
    world.boot(1);
    world.env.draining = Some(NodeId(0));
    await_health(world).unwrap();
    play(world, 1000);
    power_off_all(world);
    for contents in [old, Default::default()] {
        world.env.store.put(world.env.now, contents);
        world.boot(0);
        assert!(does_within(world, 2000, REFUSES) && world.env.store.is_old());
        world.power_off(0);
        world.env.store.put_newest_back();
    }
    (0..2).for_each(|host| world.boot(host));
    end(world);
}

#[test]
fn a_store_that_goes_back_under_its_leader_is_written_again_with_no_rollback() {
    for (seed, changes) in (0..5).flat_map(|seed| [(seed, None), (seed, Some(3))]) {
        let world = &mut cluster(seed, 3, 2, 3);
        play(world, 500);
        world.env.store.go_back(world.env.now, changes).unwrap();
        play(world, 1500);
        assert!(!world.env.store.is_old(), "seed {seed}");
        end(world);
    }
}

#[test]
fn one_frozen_disk_stops_no_commit_and_no_lease() {
    for (nodes, copies, frozen) in [(2, 1, 1), (3, 1, 1), (3, 2, 0), (3, 2, 2)] {
        // The only shard is on node 0, so no version depends on the frozen disk alone.
        let world = &mut cluster_with(0, nodes, copies, nodes, |shape| shape.settings.shards = 1);
        stall_disk(world, frozen, 3000);
        for _ in 0..5 {
            assert!(commits_on(world, 0), "node {frozen} of {nodes}");
        }
        play(world, 500);
        assert_eq!(status(world).worldline, WorldLine(1));
        end(world);
    }
}

#[test]
fn either_of_two_nodes_goes_on_without_the_other_and_then_restarts_without_it() {
    for lost in 0..2 {
        let (world, survivor) = (&mut with_a_shard_each(0, 2, 1, 2), 1 - lost);
        play(world, 500);
        world.power_off(lost);
        assert!(time_to_rollback(world) < Duration::from_millis(1000), "node {lost}");
        play(world, 2000);
        world.power_off(survivor);
        world.boot(survivor);
        play(world, 3000);
        assert!(commits_on(world, survivor), "node {lost}");
        world.boot(lost);
        end(world);
    }
}

#[test]
fn one_of_two_nodes_that_was_down_first_does_not_start_alone_from_an_old_store() {
    let world = &mut with_a_shard_each(0, 2, 1, 2);
    world.power_off(1);
    play(world, 100);
    let old = world.env.store.copy();
    play(world, 2500);
    world.power_off(0);
    world.env.store.put(world.env.now, old);
    world.boot(1);
    assert!(!does_within(world, 3000, LEADS));
    world.env.store.put_newest_back();
    world.boot(0);
    end(world);
}

#[test]
fn a_leader_that_is_cut_off_does_not_make_its_own_node_the_only_witness() {
    for seed in 0..8 {
        let world = &mut with_a_shard_each(seed, 3, 1, 3);
        settle(world).unwrap();
        play(world, 500 + 40 * seed);
        let leader = usize::from(status(world).leader.0);
        let others = (0..3).filter(|&host| host != leader);
        world.env.network.cuts.extend(others.flat_map(|host| [(host, leader), (leader, host)]));
        assert!(time_to_rollback(world) < Duration::from_secs(5), "seed {seed}");
        world.env.network.cuts.clear();
        end(world);
    }
}

#[test]
fn with_one_copy_nodes_may_fail_one_after_another_down_to_the_last() {
    let world = &mut with_a_shard_each(0, 3, 1, 1);
    world.power_off(2);
    play(world, 2000);
    world.power_off(1);
    time_to_rollback(world);
    assert!(commits_on(world, 0));
    (1..3).for_each(|host| world.boot(host));
    end(world);
}
