//! Disks that are completely full, and files that cannot be read.

use std::time::Duration;

use tidemark_dpr::{NodeId, WorldLine};
use tidemark_proto::Trust;
use tidemark_worker::Tuning;

use super::long_jobs::{guards_against, play_until};
use super::repairs::{black_out, copies_on};
use super::{allow_rollbacks, cluster_with, play, status, worker_on};
use crate::sim::env::OPERATOR_HOST;
use crate::sim::players::auditor::Auditor;
use crate::sim::run::{await_health, finish, settle};
use crate::sim::world::{Role, World};

const FULL: NodeId = NodeId(1);

#[track_caller]
fn read_every_shard(world: &mut World) {
    world
        .spawn((OPERATOR_HOST, Role::Client, Trust::Client), |env, me, _| Auditor::reader(env, me));
    let reader = world.processes().last().unwrap().me.pid;
    play_until(world, 2, |world| world.is_done(reader));
}

/// Two nodes with one copy, whose players never stop trying to write.
fn with_one_copy(seed: u64) -> World {
    let mut world = cluster_with(seed, 2, 1, 1, |shape| {
        (shape.settings.shards, shape.roaming) = (4, 4);
        shape.evict_stalled_after = Some(Duration::from_secs(4));
    });
    allow_rollbacks(&mut world);
    play(&mut world, 1000);
    world
}

fn drain_and_finish(world: &mut World) {
    world.env.draining = Some(FULL);
    play_until(world, 20, |world| copies_on(world, 1) == 0);
    world.env.history.faults[0].ended = world.env.now;
    finish(world).unwrap();
}

#[test]
fn a_node_whose_only_copies_are_on_a_full_disk_is_read_and_drained_whatever_room_is_left() {
    let rooms = [0, 100, 4096, 8192, 12_288, 100_000, 1_100_000];
    for (seed, (room, restarts)) in
        (0..).zip(rooms.into_iter().flat_map(|it| [(it, false), (it, true)]))
    {
        let world = &mut with_one_copy(seed);
        let disk = &world.env.machines[1].disk;
        disk.set_capacity(Some(disk.bytes_used() + room));
        play(world, 7000);
        if restarts {
            black_out(world);
            play(world, 3000);
        }
        // A backup needs no more than this: every shard in service, and no rollback.
        let worldline = status(world).worldline;
        assert!(worldline <= WorldLine(2 + u32::from(restarts)), "seed {seed}");
        for _ in 0..10 {
            read_every_shard(world);
            play(world, 1000);
        }
        assert_eq!(status(world).worldline, worldline, "seed {seed}");
        drain_and_finish(world);
    }
}

#[test]
fn a_full_disk_takes_writes_again_once_space_is_freed() {
    let world = &mut with_one_copy(0);
    world.env.machines[1].disk.set_full(true);
    play(world, 7000);
    let problem = status(world).shards[3].problem.clone().unwrap();
    assert!(problem.contains("only reads") && problem.contains("free some space"), "{problem}");
    world.env.machines[1].disk.heal();
    world.env.history.faults[0].ended = world.env.now;
    finish(world).unwrap();
}

#[test]
fn shards_that_are_only_in_memory_over_a_full_disk_are_saved_by_a_drain() {
    for seed in 0..4 {
        let world = &mut with_one_copy(seed);
        world.env.machines[1].disk.wipe();
        world.env.machines[1].disk.set_full(true);
        play(world, 10_000);
        // Node 1 can keep no record either.
        world.env.accepting = Some(tidemark_proto::Risk::OneWitness);
        drain_and_finish(world);
    }
}

#[test]
fn with_one_copy_a_drain_passes_over_a_node_whose_disk_is_full() {
    let world = &mut cluster_with(0, 3, 1, 1, |shape| {
        (shape.settings.shards, shape.roaming) = (6, 6);
        shape.retune = |_| Tuning::default();
    });
    play(world, 5000);
    settle(world).unwrap();
    let disk = &world.env.machines[2].disk;
    disk.set_capacity(Some(disk.bytes_used()));
    world.env.draining = Some(FULL);
    let names_the_cause = |world: &World| {
        let mut problems = status(world).shards.iter().filter_map(|it| it.problem.as_ref());
        problems.any(|it| it.starts_with("about to move to node 2: node 2 failed"))
    };
    play_until(world, 10, names_the_cause);
    play_until(world, 20, |world| copies_on(world, 1) == 0);
    world.env.machines[2].disk.heal();
    world.env.history.faults[0].ended = world.env.now;
    finish(world).unwrap();
}

/// A worker dies over a full disk. The next one serves its shards, but cannot take their newest
/// blocks out of the dead one's shared log. Then it dies too.
fn inherit_a_shared_log_on_a_full_disk(seed: u64) -> Result<(), String> {
    let world = &mut cluster_with(seed, 1, 1, 1, |shape| shape.retune = |_| Tuning::default());
    allow_rollbacks(world);
    play(world, 1000);
    world.env.machines[0].disk.set_full(true);
    world.kill(worker_on(world, 0), true, Duration::from_millis(100));
    play(world, 5000);
    read_every_shard(world);
    // A loss of power might bring back a file whose deletion was never synced.
    world.kill(worker_on(world, 0), true, Duration::from_millis(100));
    world.env.machines[0].disk.heal();
    world.env.history.faults[0].ended = world.env.now;
    finish(world).map(drop)
}

#[test]
fn a_dead_workers_shared_log_is_kept_while_a_shard_that_is_served_still_needs_it() {
    guards_against("collect a shared log that is still named", inherit_a_shared_log_on_a_full_disk);
}

#[test]
fn with_two_copies_a_file_that_cannot_be_read_is_replaced() {
    for (seed, dir) in (0..6).flat_map(|seed| [(seed, "shard-0"), (seed, "spool")]) {
        let world = &mut cluster_with(seed, 3, 2, 1, |shape| {
            shape.retune =
                |_| Tuning { scrub_every: Duration::from_secs(3600), ..Tuning::default() };
        });
        allow_rollbacks(world);
        // Each disk in turn, so that a copy which was not really replaced is missed in the end.
        for host in 0..3 {
            play(world, 500);
            black_out(world);
            for _ in 0..8 {
                let bits = world.env.dice.bits();
                assert!(world.env.machines[host].disk.break_sector(bits, |it, _| it == dir));
            }
            await_health(world).unwrap();
        }
        finish(world).unwrap();
    }
}

#[test]
fn the_only_copy_is_left_as_it_is_while_it_cannot_be_read() {
    for (seed, dir) in (0..4).flat_map(|seed| [(seed, "shard-2"), (seed, "spool")]) {
        let world = &mut with_one_copy(seed);
        black_out(world);
        for bits in 0..20 {
            world.env.machines[1].disk.break_sector(bits, |it, _| it == dir);
        }
        play(world, 5000);
        world.env.machines[1].disk.mend_sectors();
        world.env.history.faults[0].ended = world.env.now;
        finish(world).unwrap();
    }
}
