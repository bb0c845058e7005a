//! Machines that are alive and stay slow. Any rollback fails these stories.

use std::time::Duration;

use tidemark_dpr::{NodeId, probe};
use tidemark_proto::ShardStatus;

use super::long_jobs::{guards_against, guards_in_seeds, play_to_path, play_until};
use super::rare_bugs::keep_writing;
use super::{cluster_with, play, status, worker_on};
use crate::sim::network::{Host, SlowLink};
use crate::sim::run::finish;
use crate::sim::world::World;

const LATE: SlowLink = SlowLink::Delays(Duration::from_millis(100));
const VERY_LATE: SlowLink = SlowLink::Delays(Duration::from_millis(300));

/// Odd seeds have relays.
fn cluster(seed: u64, nodes: usize, copies: usize, coordinators: usize) -> World {
    let mut world = cluster_with(seed, nodes, copies, coordinators, |shape| {
        (shape.settings.shards, shape.roaming, shape.is_large) = (18, 18, seed % 2 == 1);
        (shape.max_latency_us, shape.max_disk_us, shape.max_store_us) = (1000, 4000, 4000);
        shape.retune = |_| Default::default();
    });
    play(&mut world, 1000);
    world
}

fn owned_by(world: &World, host: Host) -> usize {
    status(world).shards.iter().filter(|it| it.placement.owner == NodeId(host as u16)).count()
}

fn slow_nodes(world: &World) -> Vec<Host> {
    status(world).nodes.iter().filter(|it| it.is_slow).map(|it| it.node.0.into()).collect()
}

fn is_emptied(world: &World, host: Host) -> bool {
    owned_by(world, host) == 0 && status(world).shards.iter().all(ShardStatus::serves)
}

/// How many times shards have changed hands.
fn moves(world: &World) -> u32 {
    status(world).shards.iter().map(|it| it.placement.epoch.0).sum()
}

fn heal_and_finish(world: &mut World) -> Result<(), String> {
    world.env.network.slow_links.clear();
    world.env.history.faults[0].ended = world.env.now;
    finish(world).map(drop)
}

#[test]
fn a_machine_whose_packets_are_late_or_lost_loses_its_shards_and_then_its_copies() {
    let [quickly, slowly] = [25, 200].map(|ms| SlowLink::Loses(Duration::from_millis(ms)));
    let both_ways = SlowLink::DelaysBothWays(Duration::from_millis(300));
    let links = [(LATE, 4), (VERY_LATE, 3), (both_ways, 4), (quickly, 5), (slowly, 5)];
    for (seed, (link, seconds)) in (0..).zip(links.into_iter().flat_map(|it| [it; 6])) {
        let world = &mut cluster(seed, 6, 2, 1);
        let host = 1 + seed as usize % 5;
        world.env.network.slow_links.insert(host, link);
        let took = play_until(world, seconds, |world| is_emptied(world, host));
        println!("seed {seed}, {link:?}: emptied in {took:?}");
        assert_eq!(slow_nodes(world), [host], "seed {seed}");
        play_until(world, 10, |world| super::repairs::copies_on(world, host as _) == 0);
        heal_and_finish(world).unwrap();
    }
}

#[test]
fn a_machine_that_is_short_of_cores_loses_its_shards() {
    let world = &mut cluster(0, 4, 2, 1);
    for _ in 0..30 {
        world.hold(worker_on(world, 2), world.env.now + Duration::from_millis(150));
        play(world, 151);
    }
    assert!(is_emptied(world, 2));
    heal_and_finish(world).unwrap();
}

#[test]
fn a_slow_machine_is_emptied_with_one_copy_and_with_no_node_to_spare() {
    for (seed, copies) in [(0, 1), (2, 2)] {
        let world = &mut cluster(seed, 3, copies, 1);
        world.env.network.slow_links.insert(1, LATE);
        play_until(world, 10, |world| is_emptied(world, 1) && status(world).healthy);
        heal_and_finish(world).unwrap();
    }
}

#[test]
fn a_leader_on_a_slow_machine_hands_over_and_no_other_node_is_blamed() {
    for (seed, link) in (0..).zip([LATE, LATE, VERY_LATE, VERY_LATE]) {
        let world = &mut cluster(seed, 5, 2, 3);
        let leader = status(world).leader;
        let host = usize::from(leader.0);
        world.env.network.slow_links.insert(host, link);
        play_until(world, 5, |world| status(world).leader != leader && is_emptied(world, host));
        assert_eq!(slow_nodes(world), [host], "seed {seed}");
        heal_and_finish(world).unwrap();
    }
}

fn slow_down_two_of_six(seed: u64) -> Result<(), String> {
    let world = &mut cluster(seed, 6, 2, 1);
    world.env.network.slow_links.extend([(2, LATE), (5, LATE)]);
    play(world, 6000);
    (is_emptied(world, 2) && is_emptied(world, 5) && slow_nodes(world) == [2, 5])
        .then_some(())
        .ok_or("the wrong nodes were blamed")?;
    heal_and_finish(world)
}

#[test]
fn a_slow_machines_word_is_not_held_against_those_that_it_probes() {
    guards_against("believe the slowest probe", slow_down_two_of_six);
}

fn recover(seed: u64) -> Result<(), String> {
    let world = &mut cluster(seed, 3, 2, 1);
    world.env.network.slow_links.insert(1, LATE);
    play_until(world, 5, |world| is_emptied(world, 1));
    world.env.network.slow_links.clear();
    play_until(world, 20, |world| owned_by(world, 1) > 0);
    play(world, 1000);
    (owned_by(world, 1) <= 3).then_some(()).ok_or("its shards came back in a rush")?;
    play_until(world, 5, |world| owned_by(world, 1) == 6 && slow_nodes(world).is_empty());
    heal_and_finish(world)
}

#[test]
fn a_machine_that_has_recovered_gets_its_shards_back_one_by_one() {
    guards_against("return all shards at once", recover);
}

/// It is slow for 4 s in every 12.
fn flap(seed: u64) -> Result<(), String> {
    let world = &mut cluster(seed, 3, 2, 1);
    let before = moves(world);
    for _ in 0..4 {
        world.env.network.slow_links.insert(1, LATE);
        play(world, 4000);
        world.env.network.slow_links.clear();
        play(world, 8000);
    }
    (moves(world) - before <= 8).then_some(()).ok_or("its shards went to and fro")?;
    heal_and_finish(world)
}

#[test]
fn a_machine_that_flaps_is_emptied_once() {
    guards_against("forgive a slow machine at once", flap);
}

#[test]
fn nothing_moves_if_most_machines_are_slow_or_one_stalls_now_and_then() {
    let stories: [fn(&mut World); 3] = [
        |world| world.env.network.slow_links.extend((0..6).map(|host| (host, LATE))),
        |world| world.env.network.slow_links.extend((2..6).map(|host| (host, LATE))),
        |world| world.hold(worker_on(world, 2), world.env.now + Duration::from_millis(1500)),
    ];
    for (seed, story) in (0..).step_by(2).zip(stories) {
        let world = &mut cluster(seed, 6, 2, 1);
        let before = moves(world);
        for _ in 0..3 {
            story(world);
            let (_, reached) = probe::observe(None, || play(world, 4000));
            assert!(!reached.contains_key("coordinator: condemns a slow machine"), "seed {seed}");
        }
        assert_eq!(moves(world), before, "seed {seed}");
        heal_and_finish(world).unwrap();
    }
}

/// Packets to and from the machine wait for up to `most_ms`, because its own work fills it.
fn saturate(world: &mut World, host: Host, most_ms: u64) {
    world.env.machines[host].is_saturated = true;
    world.env.network.delays.insert(host, Duration::from_millis(most_ms));
}

#[test]
fn in_a_saturated_cluster_neither_the_fullest_machine_nor_the_emptiest_is_called_slow() {
    for (seed, odd_one_ms) in (0..4).flat_map(|seed| [(seed, Some(60)), (seed, None)]) {
        let world = &mut cluster(seed, 6, 2, 1);
        [0, 1, 2, 3, 5].into_iter().for_each(|host| saturate(world, host, 20));
        odd_one_ms.into_iter().for_each(|ms| saturate(world, 4, ms));
        for _ in 0..30 {
            play(world, 500);
            assert_eq!(slow_nodes(world).first(), None, "seed {seed}");
        }
        world.env.network.delays.clear();
        heal_and_finish(world).unwrap();
    }
}

#[test]
fn an_idle_machine_is_not_blamed_for_the_long_queues_of_those_that_probe_it() {
    for (seed, most_ms) in (0..4).flat_map(|seed| [30, 45, 60].map(|ms| (seed, ms))) {
        let world = &mut cluster(seed, 6, 2, 1);
        [0, 1, 2, 3, 5].into_iter().for_each(|host| saturate(world, host, most_ms));
        for _ in 0..30 {
            play(world, 500);
            assert_eq!(slow_nodes(world).first(), None, "seed {seed}, {most_ms} ms");
        }
        world.env.network.delays.clear();
        heal_and_finish(world).unwrap();
    }
}

#[test]
fn in_a_saturated_cluster_a_machine_whose_packets_are_late_still_loses_its_shards() {
    for (seed, link) in (0..).zip([LATE, LATE, VERY_LATE, VERY_LATE]) {
        let world = &mut cluster(seed, 6, 2, 1);
        (0..6).for_each(|host| saturate(world, host, 10));
        world.env.network.slow_links.insert(4, link);
        play_until(world, 5, |world| is_emptied(world, 4));
        assert_eq!(slow_nodes(world), [4], "seed {seed}");
        world.env.network.delays.clear();
        heal_and_finish(world).unwrap();
    }
}

#[test]
fn a_machine_that_loses_packets_is_emptied_though_those_that_probe_it_are_saturated() {
    for seed in 0..4 {
        let world = &mut cluster(seed, 6, 2, 1);
        [0, 1, 2, 3, 5].into_iter().for_each(|host| saturate(world, host, 2));
        world.env.network.slow_links.insert(4, SlowLink::Loses(Duration::from_millis(25)));
        play_until(world, 5, |world| is_emptied(world, 4));
        world.env.network.delays.clear();
        heal_and_finish(world).unwrap();
    }
}

/// The path from a slow machine to one of its shards' next owners fails as they begin to move.
fn lose_the_path_to_a_target(seed: u64) -> Result<(), String> {
    let world = &mut cluster(seed * 2, 6, 2, 1);
    world.env.network.slow_links.insert(4, LATE);
    // A shard with nothing uncommitted needs no path to leave.
    let own = status(world).shards.iter().filter(|it| it.placement.owner == NodeId(4));
    keep_writing(world, own.map(|it| it.shard).collect(), 4000);
    // A status would show the move too late, when the target may have all that it needs.
    play_to_path(world, "coordinator: moves a shard off a slow machine");
    let own = status(world).shards.iter().filter(|it| it.placement.owner == NodeId(4));
    let copies = own.flat_map(|it| &it.placement.copies).map(|it| usize::from(it.0));
    let target = copies.filter(|&host| host != 0 && host != 4).min().unwrap();
    world.env.network.cuts.push((4, target));
    play(world, 5500);
    let has_moved = is_emptied(world, 4);
    world.env.network.cuts.clear();
    (probe::times_reached("coordinator: calls off a move") > 0 && has_moved)
        .then_some(())
        .ok_or("a shard still waits for the same target")?;
    heal_and_finish(world)
}

#[test]
fn a_shard_that_cannot_reach_its_next_owner_soon_leaves_a_slow_machine_for_another() {
    guards_in_seeds(10, "wait long to leave", lose_the_path_to_a_target);
}
