//! Shards whose every copy is gone, and an operator who goes on without them.

use tidemark_dpr::ShardId;
use tidemark_node::backup::lost_shards;
use tidemark_proto::Risk;

use super::long_jobs::play_until;
use super::repairs::black_out;
use super::*;
use crate::sim::run::settle;

fn with_chains(seed: u64, nodes: usize, copies: usize) -> World {
    let mut world = cluster_with(seed, nodes, copies, 1, |shape| {
        (shape.settings.shards, shape.extras.has_chains) = (nodes, true);
    });
    allow_rollbacks(&mut world);
    play(&mut world, 3000);
    world
}

fn accept(world: &mut World, risk: Risk, millis: u64) {
    world.env.accepting = Some(risk);
    play(world, millis);
    world.env.accepting = None;
}

fn lose_disk(world: &mut World, host: Host) {
    world.power_off(host);
    world.env.machines[host].disk.wipe();
    world.boot(host);
}

/// By shard: its keys, and the number of its next chain.
fn holdings(world: &World) -> Vec<(u64, u64)> {
    let states = status(world).shards.iter().map(|it| it.state.as_ref().unwrap());
    states.map(|it| (it.keys, it.chains.begun)).collect()
}

fn start_a_lost_shard_empty(seed: u64) -> Result<(), String> {
    const LOST: ShardId = ShardId(2);
    let world = &mut with_chains(seed, 3, 1);
    settle(world)?;
    // Until every key that is to expire has.
    play(world, 30_000);
    let before = holdings(world);
    assert!(before[2].0 > 0 && before[2].1 > 0, "seed {seed}: {before:?}");
    lose_disk(world, 2);
    accept(world, Risk::LostShard(LOST), 5000);
    assert!(!status(world).shards[2].serves(), "the right disk may yet be found");
    accept(world, Risk::OldDisk(NodeId(2)), 1000);
    play_until(world, 10, |world| lost_shards(status(world)) == [LOST]);

    // The order is cut short at each of its stages, by seed.
    accept(world, Risk::LostShard(LOST), 40 * seed);
    black_out(world);
    accept(world, Risk::LostShard(LOST), 5000);
    await_health(world)?;
    black_out(world);
    await_health(world)?;
    play(world, 1000);
    let after = holdings(world);
    assert_eq!((&after[..2], after[2].0), (&before[..2], 0), "seed {seed}");
    if after[2].1 < before[2].1 {
        return Err("the other shards would take its new chains for its old ones".into());
    }
    world.env.is_settling = false;
    add_players(world);
    play(world, 2000);
    // Everything goes on, and the checker sees what was given up.
    let report = finish(world).expect_err("committed writes are lost");
    if report.starts_with("Progress") { Err(report) } else { Ok(()) }
}

#[test]
fn a_lost_shard_starts_empty_when_told_and_the_others_keep_all_that_they_have() {
    (0..8).for_each(|seed| start_a_lost_shard_empty(seed).unwrap());
}

/// Two of three copies are lost, and the third is away while the operator tries to give up.
fn try_to_give_up_too_soon(seed: u64) -> Result<(), String> {
    let world = &mut with_chains(seed, 7, 2);
    settle(world)?;
    play(world, 1000);
    let on_others = |it: &&tidemark_proto::ShardStatus| !it.placement.copies.contains(&NodeId(0));
    let shard = status(world).shards.iter().find(on_others).expect("one is not on node 0").clone();
    let hosts: Vec<Host> = shard.placement.copies.iter().map(|it| it.0.into()).collect();
    let &[first, second, away] = &hosts[..] else { panic!("{hosts:?}") };
    world.power_off(away);
    for host in [first, second] {
        world.power_off(host);
        let disk = &world.env.machines[host].disk;
        let mut image = disk.image();
        image.remove_dir(&format!("shard-{}", shard.shard));
        disk.restore(image);
    }
    [first, second].into_iter().for_each(|host| world.boot(host));
    accept(world, Risk::LostShard(shard.shard), 10_000);
    world.boot(away);
    world.env.history.faults[0].ended = world.env.now;
    finish(world).map(drop)
}

#[test]
fn a_shard_is_not_given_up_while_a_copy_of_it_is_away() {
    (0..3).for_each(|seed| try_to_give_up_too_soon(seed).unwrap());
}

#[cfg(debug_assertions)]
#[test]
fn the_stories_catch_chains_that_are_numbered_again_and_a_copy_that_is_overlooked() {
    let with = |bug, story: fn(u64) -> Result<(), String>| probe::observe(Some(bug), || story(1)).0;
    assert!(with("number an emptied shard's chains from 0", start_a_lost_shard_empty).is_err());
    assert!(with("give up a shard that one copy lacks", try_to_give_up_too_soon).is_err());
}
