//! Whole zones that are lost or cut off.

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_dpr::WorldLine;
use tidemark_proto::ShardStatus;

use super::long_jobs::{guards_against, guards_in_seeds, play_until};
use super::rare_bugs::keep_writing;
use super::{allow_rollbacks, cluster_with, play, status};
use crate::sim::nemesis::cut_off_zone;
use crate::sim::run::{await_health, finish};
use crate::sim::world::World;

fn three_zones(seed: u64, nodes: usize) -> World {
    let mut world = cluster_with(seed, nodes, 2, 3, |shape| {
        (shape.zones, shape.settings.shards, shape.roaming) = (Some(3), 12, 12);
        (shape.is_large, shape.max_disk_us) = (seed % 2 == 1, 4000);
    });
    allow_rollbacks(&mut world);
    world
}

fn is_spread(world: &World) -> bool {
    status(world).shards.iter().all(|shard| {
        let copies = &shard.placement.copies;
        let zones: BTreeSet<_> = copies.iter().map(|it| world.env.zone_of(it.0.into())).collect();
        (copies.len(), zones.len()) == (3, 3)
    })
}

/// Plays until every shard serves in the second world-line, and sees each of them commit.
#[track_caller]
fn outlast_one_rollback(world: &mut World) {
    play_until(world, 3, |world| {
        status(world).worldline > WorldLine(1)
            && status(world).shards.iter().all(ShardStatus::serves)
    });
    let before = status(world).shards.iter().map(|it| it.committed).max().unwrap();
    play_until(world, 3, |world| status(world).shards.iter().all(|it| it.committed > before));
    // Long enough for the missing copies to be made again in the other zones.
    play(world, 7000);
    assert_eq!(status(world).worldline, WorldLine(2));
}

#[track_caller]
fn spread_again_and_finish(world: &mut World) {
    world.env.history.faults[0].ended = world.env.now;
    play_until(world, 20, is_spread);
    assert_eq!(finish(world).unwrap().rollbacks, 1);
}

#[test]
fn a_lost_zone_costs_one_rollback_and_gets_its_copies_back_when_it_returns() {
    for seed in 0..18 {
        let world = &mut three_zones(seed, [6, 5, 4][seed as usize / 6]);
        assert!(is_spread(world));
        let zone = world.env.zone_around(seed as usize % 3);
        // Its machines do not all go at the same moment.
        for &host in &zone {
            world.power_off(host);
            play(world, 10 * seed);
        }
        outlast_one_rollback(world);
        zone.into_iter().for_each(|host| world.boot(host));
        spread_again_and_finish(world);
    }
}

#[test]
fn a_zone_that_is_cut_off_costs_one_rollback() {
    for seed in 0..12 {
        let world = &mut three_zones(seed, [6, 4][seed as usize / 6]);
        cut_off_zone(&mut world.env, seed as usize % 3);
        outlast_one_rollback(world);
        world.env.network.cuts.clear();
        spread_again_and_finish(world);
    }
}

fn lose_a_node_for_good(seed: u64) -> Result<(), String> {
    let world = &mut three_zones(seed, 6);
    world.power_off(4);
    world.env.lost = Some(4);
    play(world, 7000);
    await_health(world)?;
    play(world, 3000);
    world.env.history.faults[0].ended = world.env.now;
    is_spread(world).then_some(()).ok_or("two copies share a zone")?;
    finish(world).map(drop)
}

#[test]
fn a_lost_nodes_copies_are_made_again_in_its_own_zone() {
    guards_against("place copies in any zone", lose_a_node_for_good);
}

/// As a real cluster does, it evicts a shard that has stalled.
fn evicting(seed: u64) -> World {
    let mut world = cluster_with(seed, 6, 2, 1, |shape| {
        (shape.zones, shape.settings.shards, shape.roaming) = (Some(3), 12, 12);
        (shape.is_large, shape.max_disk_us) = (false, 4000);
        shape.evict_stalled_after = Some(Duration::from_secs(4));
    });
    allow_rollbacks(&mut world);
    world
}

fn mend_and_count_one_rollback(world: &mut World) -> Result<(), String> {
    world.env.network.cuts.clear();
    world.env.history.faults[0].ended = world.env.now;
    let rollbacks = finish(world)?.rollbacks;
    (rollbacks == 1).then_some(()).ok_or(format!("there were {rollbacks} rollbacks"))
}

/// One machine of each zone is cut off, so some of the others' shards lose two copies.
fn split_in_half(seed: u64) -> Result<(), String> {
    let world = &mut evicting(seed);
    // A shard stalls only if it is written to, and the players may all be waiting for lost ones.
    keep_writing(world, status(world).shards.iter().map(|it| it.shard).collect(), 3000);
    let pairs = (0..3).flat_map(|near| (3..6).flat_map(move |far| [(near, far), (far, near)]));
    world.env.network.cuts.extend(pairs);
    play(world, 8000);
    mend_and_count_one_rollback(world)
}

#[test]
fn half_the_machines_cut_off_from_the_other_half_cost_one_rollback() {
    guards_in_seeds(10, "wait for a shard with too few copies", split_in_half);
}

/// The second zone's copies of node 3's shards are out of date, so those rely on the third zone's.
fn cut_off_a_zone_while_a_copy_is_behind(seed: u64) -> Result<(), String> {
    let world = &mut evicting(seed);
    world.env.network.cuts.extend([(3, 1), (3, 4)]);
    play(world, 2500);
    cut_off_zone(&mut world.env, 2);
    play(world, 6000);
    mend_and_count_one_rollback(world)
}

#[test]
fn a_zone_costs_one_rollback_though_a_copy_in_another_zone_is_behind() {
    guards_against("wait for a shard with too few copies", cut_off_a_zone_while_a_copy_is_behind);
}
