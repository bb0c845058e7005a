//! Disks that an operator has mixed up. The simulator's disks have no labels, like those of 13c9553.
//! Where their stamps stay with the nodes, only the rule that nothing is deleted without fresh proof protects them.

use std::collections::BTreeSet;

use tidemark_dpr::{NodeId, ShardId, Time, probe};
use tidemark_log::{SECTOR_BYTES, Volume};
use tidemark_proto::{Phase, ShardStatus, Stage};
use tidemark_worker::STAMP_FILE;

use super::long_jobs::guards_against;
use super::{allow_rollbacks, cluster_with, play, status};
use crate::sim::run::{await_health, finish, note_fault, settle};
use crate::sim::world::World;

/// With the power off, each node is given the disk of the one `step` places on.
fn pass_disks_on(world: &mut World, step: usize, stamps_stay: bool) {
    let nodes = world.env.nodes;
    note_fault(world, "the disks change places");
    (0..nodes).for_each(|host| world.power_off(host));
    let images: Vec<_> = (0..nodes).map(|host| world.env.machines[host].disk.image()).collect();
    for host in 0..nodes {
        let disk = &world.env.machines[host].disk;
        let mut stamp = disk.read_file(STAMP_FILE).unwrap();
        disk.restore(images[(host + step) % nodes].clone());
        if stamps_stay {
            stamp.resize(SECTOR_BYTES, 0);
            disk.overwrite(STAMP_FILE, 0, &stamp).unwrap();
        }
    }
}

/// Plays on, and notes the shards that are seen in service.
fn watch(world: &mut World, millis: u64, since: Time, served: &mut BTreeSet<ShardId>) {
    for _ in 0..millis / 10 {
        play(world, 10);
        let statuses = world.env.status.iter().filter(|(asked, _)| *asked > since);
        let states = statuses.flat_map(|(_, status)| &status.shards).flat_map(|it| &it.state);
        served.extend(states.filter(|it| it.stage == Stage::Serving).map(|it| it.shard));
    }
}

/// A shard that was served from the wrong disks may have committed there, if only a key's expiry. Its
/// newest files have then left with those disks, and an operator must copy them back.
fn fetch_files(world: &mut World, step: usize, served: &BTreeSet<ShardId>) {
    let nodes = world.env.nodes;
    let stranded = status(world).shards.iter().filter(|shard| {
        served.contains(&shard.shard) && matches!(shard.placement.phase, Phase::Loading(_))
    });
    let stranded: Vec<_> = stranded.map(|it| (it.shard, it.placement.copies.clone())).collect();
    note_fault(world, "files are copied back");
    (0..nodes).for_each(|host| world.power_off(host));
    let images: Vec<_> = (0..nodes).map(|host| world.env.machines[host].disk.image()).collect();
    for (shard, copies) in stranded {
        for host in copies.iter().map(|node| usize::from(node.0)) {
            let (disk, from) = (&world.env.machines[host].disk, &images[(host + step) % nodes]);
            let mut image = disk.image();
            image.copy_dir(from, &format!("shard-{shard}"));
            image.copy_dir(from, "spool");
            disk.restore(image);
        }
    }
    (0..nodes).for_each(|host| world.boot(host));
}

/// The nodes start one by one with the wrong disks, and later all together with the right ones.
fn mix_up(seed: u64, nodes: usize, copies: usize, stamps_stay: bool) -> Result<(), String> {
    let world = &mut cluster_with(seed, nodes, copies, 1, |shape| shape.settings.shards = nodes);
    settle(world)?;
    allow_rollbacks(world);
    let step = world.env.dice.within(1..nodes);
    pass_disks_on(world, step, stamps_stay);
    let (since, mut served) = (world.env.now, BTreeSet::new());
    for host in 0..nodes {
        world.boot(host);
        let gap = world.env.dice.pick(&[0, 100, 2000]);
        watch(world, gap, since, &mut served);
    }
    watch(world, 3000, since, &mut served);
    // Where the wrong disks would do, the cluster has made them right, and they must stay.
    // If nobody has led, the last status is from before they changed places.
    if !world.env.status.as_ref().is_some_and(|(asked, it)| *asked > since && it.healthy) {
        pass_disks_on(world, nodes - step, stamps_stay);
        (0..nodes).for_each(|host| world.boot(host));
        if let Err(why) = await_health(world) {
            let is_stranded = |it: &ShardStatus| served.contains(&it.shard) || it.problem.is_none();
            if !status(world).shards.iter().all(is_stranded) {
                return Err(why);
            }
            fetch_files(world, step, &served);
        }
    }
    finish(world).map(drop)
}

#[test]
fn disks_that_change_places_lose_nothing() {
    for (nodes, copies) in [(3, 1), (4, 1), (6, 2)] {
        for (seed, stamps_stay) in (0..12).flat_map(|seed| [(seed, false), (seed, true)]) {
            mix_up(seed, nodes, copies, stamps_stay)
                .unwrap_or_else(|why| panic!("{seed}, {nodes} nodes, {stamps_stay}: {why}"));
        }
        // Three nodes start only all together, and then no view calls a lost shard served.
        if nodes == 3 {
            continue;
        }
        let bug = Some("delete on the view's word");
        let is_lost = |seed| probe::observe(bug, || mix_up(seed, nodes, copies, true).is_err()).0;
        assert!(!cfg!(debug_assertions) || (0..200).any(is_lost), "the story needs no proof");
    }
}

/// Node 2 is down, and its address leads to node 1.
fn reuse_a_dead_nodes_address(seed: u64) -> Result<(), String> {
    let world = &mut cluster_with(seed, 3, 2, 1, |_| {});
    allow_rollbacks(world);
    world.power_off(2);
    world.env.network.readdressed.insert(2, 1);
    play(world, 3000);
    for _ in 0..200 {
        play(world, 20);
        let mut states = status(world).shards.iter().filter_map(|shard| shard.state.as_ref());
        if states.any(|state| state.holders.contains(&NodeId(2))) {
            return Err("a node that is down is said to hold a copy".into());
        }
    }
    world.env.network.readdressed.clear();
    world.boot(2);
    world.env.history.faults[0].ended = world.env.now;
    finish(world).map(drop)
}

#[test]
fn a_node_at_a_dead_nodes_address_is_not_counted_as_both() {
    guards_against("take another node's jobs", reuse_a_dead_nodes_address);
}
