//! Several disks stall at once, so that some shards cannot persist.

use super::zones::{guards_in_some_seed, within};
use super::*;

const STALL: Duration = Duration::from_secs(3);

/// Quick players roam over every shard, so each depends on all the others.
fn six_nodes(seed: u64) -> World {
    let mut world = cluster_with(seed, 6, 2, 3, |shape| {
        (shape.settings.shards, shape.roaming, shape.max_think_us) = (12, 12, 5000);
        (shape.max_latency_us, shape.max_disk_us, shape.max_store_us) = (1000, 2000, 2000);
        shape.zones = [&[][..], &[0, 1, 2]][seed as usize % 2];
        shape.evict_stalled_after = Some(Duration::from_secs(4));
        shape.retune = |_| Default::default();
    });
    allow_rollbacks(&mut world);
    world.env.history.faults[0].may_roll_back = false;
    world
}

fn stall(world: &mut World, hosts: impl IntoIterator<Item = Host>) {
    let until = world.env.now + STALL;
    hosts.into_iter().for_each(|host| world.env.machines[host].disk_stalled_until = until);
}

fn most_copies(world: &World) -> usize {
    status(world).shards.iter().map(|it| it.placement.copies.len()).max().unwrap()
}

fn commit_past_two_disks(seed: u64) -> Result<(), String> {
    let world = &mut six_nodes(seed);
    let copies = status(world).shards[11].placement.copies.clone();
    stall(world, copies[..2].iter().map(|node| Host::from(node.0)));
    play(world, 200);
    let open = status(world).shards.iter().map(|it| it.committed).max().unwrap().next().next();
    within(world, 900, "every shard commits", |world| {
        status(world).shards.iter().all(|it| it.committed > open)
    })?;
    within(world, 8000, "the extra copies are retired", |world| most_copies(world) == 3)?;
    world.env.history.faults[0].ended = world.env.now;
    finish(world).map(drop)
}

#[test]
fn commits_go_on_while_two_disks_of_a_shard_are_stalled() {
    (0..8).try_for_each(commit_past_two_disks).unwrap();
    guards_in_some_seed("wait for stalled disks", commit_past_two_disks);
}

/// Its refill takes a while, during which the stalled copies still hold all that is committed.
#[test]
fn a_stand_in_is_not_retired_as_a_spare_while_the_disks_are_stalled() {
    guards_in_some_seed("retire a stand-in", |seed| {
        let world = &mut six_nodes(seed);
        let copies = status(world).shards[11].placement.copies.clone();
        stall(world, copies[..2].iter().map(|node| Host::from(node.0)));
        for _ in 0..250 {
            play(world, 10);
            let retiring = status(world).shards[11].placement.retiring;
            if retiring.is_some_and(|node| !copies.contains(&node)) {
                return Err("the stand-in is retiring".into());
            }
        }
        Ok(())
    });
}

#[test]
fn no_copy_is_added_for_one_stalled_disk_or_if_all_stall_together() {
    for (seed, hosts) in (0..4).flat_map(|seed| [(seed, 5..6), (seed, 0..6)]) {
        let (_, reached) = probe::observe(None, || {
            let world = &mut six_nodes(seed);
            stall(world, hosts);
            play(world, 4000);
        });
        let path = "coordinator: gives a shard a copy in place of a stalled one";
        assert!(!reached.contains_key(path), "seed {seed}");
    }
}
