//! Loads, refills and snapshots that outlast every timeout, as those of a large shard do.

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_dpr::{NodeId, ShardId, WorldLine, probe};
use tidemark_log::{Limits, SharedLogLimits, Volume};
use tidemark_proto::{CopyState, Phase};
use tidemark_worker::{STAMP_FILE, Tuning};

use super::repairs::black_out;
use super::{allow_rollbacks, cluster_with, play, status, worker_on};
use crate::sim::nemesis::Nemesis;
use crate::sim::run::{finish, settle};
use crate::sim::shape::Shape;
use crate::sim::world::World;

/// How long the players take to make a shard large.
const GROW_MS: u64 = 30_000;

/// Plays until it `is_so`, which must be within `limit_s`, and returns how long that took.
#[track_caller]
pub(super) fn play_until(
    world: &mut World,
    limit_s: u64,
    is_so: impl Fn(&World) -> bool,
) -> Duration {
    let since = world.env.now;
    while !is_so(world) {
        assert!(world.env.now - since < Duration::from_secs(limit_s), "{:?}", status(world).shards);
        play(world, 20);
    }
    world.env.now - since
}

/// Returns how long it takes for the cluster to be healthy, by a status that is asked for from now on.
#[track_caller]
fn play_until_healthy(world: &mut World, limit_s: u64) -> Duration {
    let since = world.env.now;
    play_until(world, limit_s, |world| {
        world.env.status.as_ref().is_some_and(|(asked, status)| *asked > since && status.healthy)
    })
}

/// One shard, which takes many seconds to snapshot once its disk has a delay. Nothing else is slow.
fn one_large_shard(shape: &mut Shape) {
    (shape.settings.shards, shape.roaming) = (1, 1);
    (shape.max_disk_us, shape.max_latency_us, shape.max_store_us) = (400, 1000, 400);
    shape.max_think_us = 800_000;
    shape.evict_stalled_after = Some(Duration::from_secs(4));
    shape.retune = |_| slow_snapshots();
}

fn slow_snapshots() -> Tuning {
    Tuning {
        snapshot_step_bytes: 256,
        snapshot_chunk_bytes: 256,
        min_log_bytes: 1 << 30,
        scrub_every: Duration::from_millis(200),
        log: Limits { snapshot_window_bytes: 4096, ..Limits::default() },
        ..Tuning::default()
    }
}

/// The only copy of a large shard has more bad sectors than parity mends, and its repair has just begun.
fn under_repair(seed: u64, nodes: usize) -> World {
    let mut world = cluster_with(seed, nodes, 1, 1, one_large_shard);
    play(&mut world, GROW_MS);
    let machine = &mut world.env.machines[0];
    machine.disk_delay = Duration::from_millis(120);
    assert!(machine.disk.break_sectors(seed, 8, |dir, _| dir == "shard-0"));
    play_until(&mut world, 5, |world| !status(world).healthy);
    world
}

fn finish_quickly(world: &mut World) -> Result<(), String> {
    for machine in &mut world.env.machines {
        (machine.disk_delay, machine.read_time_per_kib) = (Duration::ZERO, Duration::ZERO);
    }
    world.env.history.faults[0].ended = world.env.now;
    finish(world).map(drop)
}

/// On each of its seeds, a story must pass as it is, and fail with `bug` planted.
pub(super) fn guards_against(bug: &'static str, story: impl Fn(u64) -> Result<(), String>) {
    for seed in 0..3 {
        probe::observe(None, || story(seed)).0.unwrap();
        let is_caught = || probe::observe(Some(bug), || story(seed)).0.is_err();
        assert!(!cfg!(debug_assertions) || is_caught(), "seed {seed} misses: {bug}");
    }
}

/// Stops within a millisecond of a path's being taken. It works only under `guards_against`.
#[track_caller]
pub(super) fn play_to_path(world: &mut World, path: &str) {
    let before = probe::times_reached(path);
    assert!((0..30_000).any(|_| {
        play(world, 1);
        probe::times_reached(path) > before
    }));
}

#[test]
fn a_copy_is_not_blamed_for_a_failure_that_has_passed() {
    guards_against("blame a copy until its refill ends", |seed| {
        let world = &mut cluster_with(seed, 3, 2, 1, |shape| {
            one_large_shard(shape);
            shape.retune = |_| {
                let slow = slow_snapshots();
                Tuning { log: Limits { retained_bytes: 0, ..slow.log }, ..slow }
            };
        });
        play(world, GROW_MS);
        let host = (usize::from(status(world).shards[0].placement.owner.0) + 1) % 3;
        let state = |world: &World| {
            let mut copies = status(world).shards[0].state.iter().flat_map(|it| &it.copies);
            copies.find(|it| usize::from(it.node.0) == host).map(|it| it.state.clone())
        };
        world.env.machines[host].disk.fail_syncs(true);
        play(world, 2000);
        assert!(matches!(state(world), Some(CopyState::Failed(_))), "{:?}", state(world));
        let machine = &mut world.env.machines[host];
        machine.disk.fail_syncs(false);
        machine.disk_delay = Duration::from_millis(180);
        play(world, 5000);
        match state(world) {
            Some(CopyState::Refilling) => finish_quickly(world),
            Some(CopyState::Failed(why)) => Err(format!("five seconds later: {why}")),
            other => panic!("the refill was to last longer: {other:?}"),
        }
    });
}

#[test]
fn a_long_repair_of_the_only_copy_commits_no_write_and_costs_no_rollback() {
    for seed in 0..3 {
        let world = &mut under_repair(seed, 1);
        // So that the repair outlasts every timeout, whatever size the shard has reached.
        world.env.machines[0].disk_delay = Duration::from_millis(180);
        // Requests wait, and may time out. Nobody may lose one that was answered.
        allow_rollbacks(world);
        world.env.history.faults[0].may_roll_back = false;
        play(world, 1000);
        let has_no_holder = |world: &World| {
            status(world).shards[0].state.as_ref().is_some_and(|state| state.holders.is_empty())
        };
        let disk_bytes = |world: &World| status(world).shards[0].state.as_ref().unwrap().disk_bytes;
        let (began, logged) = (world.env.now, disk_bytes(world));
        while has_no_holder(world) {
            assert_eq!(disk_bytes(world), logged, "a write was taken");
            assert!(world.env.now - began < Duration::from_secs(120));
            play(world, 100);
        }
        assert!(world.env.now - began > Duration::from_secs(8), "{:?}", world.env.now - began);
        assert_eq!(status(world).worldline, WorldLine(1));
        finish_quickly(world).unwrap();
    }
}

#[test]
fn what_commits_during_a_repair_survives_a_loss_of_power_if_the_bad_sector_was_a_misread() {
    for seed in 0..6 {
        let world = &mut under_repair(seed, 1);
        allow_rollbacks(world);
        play(world, 1000 + 700 * seed);
        assert!(!status(world).healthy);
        black_out(world);
        world.env.machines[0].disk.mend_sectors();
        finish_quickly(world).unwrap();
    }
}

#[test]
fn a_shard_that_is_evicted_during_its_repair_comes_back_from_memory() {
    guards_against("drop a shard that is out of service", |seed| {
        // With other nodes as its witnesses, the rollback does not itself wait for the slow disk.
        let world = &mut under_repair(seed, 3);
        allow_rollbacks(world);
        // The store is on this disk too, so the disk is made slow and not frozen.
        world.env.machines[0].disk_delay = Duration::from_secs(6);
        play_until(world, 20, |world| status(world).worldline > WorldLine(1));
        finish_quickly(world)
    });
}

#[test]
fn a_shard_whose_worker_is_given_up_on_during_its_repair_comes_back_from_memory() {
    guards_against("drop a shard that is out of service", |seed| {
        let world = &mut under_repair(seed, 3);
        allow_rollbacks(world);
        world.pause(worker_on(world, 0), world.env.now + Duration::from_secs(3));
        play(world, 3500);
        assert!(status(world).worldline > WorldLine(1));
        finish_quickly(world)
    });
}

#[test]
fn a_worker_that_is_told_to_stop_ends_its_repair_first() {
    guards_against("stop with a shard only in memory", |seed| {
        let world = &mut under_repair(seed, 1);
        let worker = worker_on(world, 0);
        world.stop(worker);
        play_until(world, 120, |world| world.is_done(worker));
        finish_quickly(world)
    });
}

#[test]
fn a_worker_that_is_told_to_stop_waits_for_a_slow_disk_to_say_that_its_files_are_gone() {
    for (seed, stall_ms) in [(0, 900), (1, 3000), (2, 9000)] {
        let world = &mut cluster_with(seed, 3, 1, 1, one_large_shard);
        play(world, 2000);
        settle(world).unwrap();
        allow_rollbacks(world);
        let machine = &mut world.env.machines[0];
        let mut files = machine.disk.fs("shard-0");
        files.list().unwrap().iter().for_each(|(name, _)| files.remove(name).unwrap());
        machine.disk_stalled_until = world.env.now + Duration::from_millis(stall_ms);
        let worker = worker_on(world, 0);
        world.stop(worker);
        play_until(world, 120, |world| world.is_done(worker));
        finish_quickly(world).unwrap();
    }
}

#[test]
fn a_stopping_worker_is_given_back_a_shard_that_is_only_in_its_memory() {
    for seed in 0..3 {
        let world = &mut cluster_with(seed, 3, 1, 1, one_large_shard);
        play(world, GROW_MS);
        allow_rollbacks(world);
        // The copy that a drain has begun gives the coordinator another node to try.
        world.env.machines[1..]
            .iter_mut()
            .for_each(|it| it.disk_delay = Duration::from_millis(120));
        world.env.draining = Some(NodeId(0));
        play_until(world, 5, |world| status(world).shards[0].placement.copies.len() == 2);
        let mut files = world.env.machines[0].disk.fs("shard-0");
        files.list().unwrap().iter().for_each(|(name, _)| files.remove(name).unwrap());
        world.env.machines[0].disk_delay = Duration::from_millis(120);
        let worker = worker_on(world, 0);
        world.stop(worker);
        play(world, 300);
        world.pause(worker, world.env.now + Duration::from_secs(3));
        play_until(world, 120, |world| world.is_done(worker));
        world.env.draining = None;
        finish_quickly(world).unwrap();
    }
}

#[test]
fn a_shard_whose_new_disk_fails_as_it_moves_goes_back_to_the_memory_that_it_left() {
    guards_against("drop a shard that is out of service", |seed| {
        let world = &mut cluster_with(seed, 2, 1, 1, |shape| {
            (shape.settings.shards, shape.roaming) = (1, 1);
            // Staged blocks are also in memory, so the new owner might need no disk.
            shape.retune = |_| Tuning {
                shared_log: SharedLogLimits { direct_bytes: 0, ..SharedLogLimits::default() },
                ..Tuning::default()
            };
        });
        world.env.draining = Some(NodeId(0));
        play_to_path(world, "worker: releases a shard that is moving");
        // They are slow for a moment, or the old owner might fill them again before it lets go.
        for machine in &mut world.env.machines[..2] {
            let mut files = machine.disk.shard(ShardId(0));
            files.list().unwrap().iter().for_each(|(name, _)| files.remove(name).unwrap());
            files.sync_dir().ok();
            machine.disk_delay = Duration::from_millis(100);
        }
        play(world, 500);
        world.env.draining = None;
        finish_quickly(world)
    });
}

#[test]
fn a_shard_that_another_worker_of_its_node_cannot_load_goes_back_to_the_memory_that_it_left() {
    guards_against("drop a shard that is out of service", |seed| {
        let world = &mut cluster_with(seed, 1, 1, 1, |shape| {
            (shape.founders, shape.settings.shards, shape.roaming) = (vec![2], 6, 1);
            shape.balance_above = Some(1);
        });
        world.env.machines[0].disk_delay = Duration::from_millis(20);
        play_to_path(world, "coordinator: migrates a shard to another worker");
        world.env.machines[0].disk.wipe();
        play(world, 3000);
        finish_quickly(world)
    });
}

/// Makes each disk take about `seconds` to read what it has.
pub(super) fn slow_down_reads(world: &mut World, seconds: u64) {
    for machine in &mut world.env.machines {
        // A block of a hundred bytes or so takes a sector, and only the block is counted.
        let kib = (machine.disk.bytes_used() / 8 / 1024).max(1);
        machine.read_time_per_kib = Duration::from_millis(1000 * seconds / kib);
    }
}

#[test]
fn a_load_that_outlasts_every_timeout_stays_on_its_node_and_so_do_its_copies() {
    guards_against("time a load", |seed| {
        let world = &mut cluster_with(seed, 4, 2, 1, one_large_shard);
        play(world, GROW_MS);
        settle(world)?;
        let before = status(world).shards[0].placement.clone();
        slow_down_reads(world, 450);
        allow_rollbacks(world);
        black_out(world);
        let took = play_until_healthy(world, 3000);
        assert!(took > Duration::from_secs(300), "{took:?}");
        let after = &status(world).shards[0].placement;
        if (after.owner, &after.copies) != (before.owner, &before.copies)
            || after.epoch.0 > before.epoch.0 + 2
        {
            return Err(format!("{before:?} became {after:?}"));
        }
        finish_quickly(world)
    });
}

#[test]
fn after_a_restart_copies_are_read_while_their_owner_loads() {
    let world = &mut cluster_with(0, 3, 2, 1, one_large_shard);
    play(world, GROW_MS);
    slow_down_reads(world, 20);
    // The owner's disk is so much slower that the others have long finished.
    world.env.machines[0].read_time_per_kib *= 2;
    allow_rollbacks(world);
    black_out(world);
    play(world, 1000);
    let is_loaded = |world: &World| status(world).shards[0].state.iter().any(|it| it.keys > 0);
    assert!(play_until(world, 200, is_loaded) > Duration::from_secs(10));
    play_until_healthy(world, 1);
    finish_quickly(world).unwrap();
}

#[test]
fn a_load_that_is_stuck_is_tried_on_another_node() {
    let world = &mut cluster_with(0, 3, 2, 1, one_large_shard);
    play(world, GROW_MS);
    let owner = status(world).shards[0].placement.owner;
    world.env.machines[usize::from(owner.0)].read_time_per_kib = Duration::from_secs(20);
    allow_rollbacks(world);
    black_out(world);
    play(world, 1000);
    play_until(world, 6, |world| status(world).shards[0].placement.phase == Phase::Serving);
    assert_ne!(status(world).shards[0].placement.owner, owner);
    play(world, 15_000);
    finish_quickly(world).unwrap();
}

/// Nodes 0 and 1 come back with the log of one large shard, and node 2 with nothing but its stamp.
/// Without that it would have no vote until both of the others had let it in.
fn blacked_out_with_an_empty_disk(seed: u64) -> World {
    let mut world = cluster_with(seed, 3, 2, 1, |shape| {
        one_large_shard(shape);
        // Unless the log has been cut, an empty copy is simply sent all of it.
        shape.retune = |_| Tuning { min_log_bytes: 200_000, ..slow_snapshots() };
    });
    play(&mut world, GROW_MS);
    allow_rollbacks(&mut world);
    black_out(&mut world);
    let disk = &world.env.machines[2].disk;
    let stamp = disk.read_file(STAMP_FILE).unwrap();
    disk.wipe();
    disk.overwrite(STAMP_FILE, 0, &stamp).unwrap();
    world
}

#[test]
fn a_shard_that_must_wait_for_a_long_refill_keeps_its_owner() {
    for seed in 0..3 {
        let world = &mut blacked_out_with_an_empty_disk(seed);
        // Node 1 has too slow a disk to be of any help. A claim needs it, so the stall begins after that.
        super::play_until(world, "coordinator: takes the lead");
        world.env.machines[1].disk_stalled_until = world.env.now + Duration::from_secs(40);
        world.env.machines[2].disk_delay = Duration::from_millis(250);
        play(world, 2000);
        let (began, mut epochs) = (world.env.now, BTreeSet::new());
        while status(world).shards[0].placement.phase != Phase::Serving {
            epochs.insert(status(world).shards[0].placement.epoch);
            play(world, 100);
        }
        let took = world.env.now - began;
        assert!((8..39).contains(&took.as_secs()) && epochs.len() == 1, "{took:?} {epochs:?}");
        world.run_for(Duration::from_secs(40) - took);
        finish_quickly(world).unwrap();
    }
}

#[test]
fn after_a_blackout_one_disk_serves_nothing_while_another_is_stalled_and_the_third_is_empty() {
    for seed in 0..3 {
        let world = &mut blacked_out_with_an_empty_disk(seed);
        world.env.machines[1].disk_stalled_until = world.env.now + Duration::from_secs(40);
        world.env.machines[2].disk_delay = Duration::from_millis(250);
        let (_, reached) = probe::observe(None, || play(world, 39_900));
        assert!(!reached.contains_key("coordinator: takes the lead"), "seed {seed}");
        play(world, 100);
        finish_quickly(world).unwrap();
    }
}

#[test]
fn a_drain_waits_for_a_long_refill_and_a_long_load() {
    for (seed, nodes, copies) in [(0, 2, 1), (1, 2, 1), (0, 4, 2), (1, 4, 2)] {
        let world = &mut cluster_with(seed, nodes, copies, 1, one_large_shard);
        play(world, GROW_MS);
        let before = status(world).shards[0].placement.epoch;
        for machine in &mut world.env.machines {
            machine.disk_delay = Duration::from_millis(120);
            machine.read_time_per_kib = Duration::from_millis(500);
        }
        world.env.draining = Some(NodeId(0));
        let is_drained =
            |world: &World| !status(world).shards[0].placement.copies.contains(&NodeId(0));
        assert!(play_until(world, 600, is_drained) > Duration::from_secs(15));
        assert_eq!(status(world).shards[0].placement.epoch, before.next());
        finish_quickly(world).unwrap();
    }
}

#[test]
fn a_shard_that_moves_serves_while_its_next_owner_loads_it() {
    guards_against("move with no follower", |seed| {
        let (nodes, copies) = [(2, 1), (4, 2), (2, 1)][seed as usize];
        let world = &mut cluster_with(seed, nodes, copies, 1, |shape| {
            one_large_shard(shape);
            // Any load reads the last megabytes of the log again, so most data must be in a snapshot.
            shape.retune = |_| Tuning { min_log_bytes: 20_000, ..slow_snapshots() };
        });
        play(world, GROW_MS);
        settle(world)?;
        let time = Duration::from_millis(300);
        world.env.machines.iter_mut().for_each(|machine| machine.read_time_per_kib = time);
        world.env.draining = Some(NodeId(0));
        let is_serving = |world: &World| status(world).shards[0].placement.phase == Phase::Serving;
        let served =
            play_until(world, 600, |world| status(world).shards[0].placement.owner != NodeId(0));
        let stopped = play_until(world, 600, is_serving);
        if stopped > Duration::from_secs(1) || served < Duration::from_secs(5) {
            return Err(format!("it served for {served:?}, and stopped for {stopped:?}"));
        }
        finish_quickly(world)
    });
}

/// Random faults strike while loads take tens of seconds, and refills and snapshots many. Then the
/// cluster must heal with its disks still that slow.
#[test]
fn every_promise_holds_through_random_faults_when_every_job_is_long() {
    // On the last two the store once went back while a witness had a bad sector in its marks.
    for seed in (0..24).chain([6300, 8907]) {
        let (nodes, copies) = [(2, 1), (3, 2), (4, 2)][seed as usize % 3];
        let world = &mut cluster_with(seed, nodes, copies, 1, |shape| {
            one_large_shard(shape);
            (shape.settings.shards, shape.roaming) = (2, 2);
            shape.retune = |_| Tuning { min_log_bytes: 200_000, ..slow_snapshots() };
            shape.has_memory_limits = false;
        });
        play(world, GROW_MS);
        allow_rollbacks(world);
        for machine in &mut world.env.machines {
            machine.disk_delay = Duration::from_millis(100);
            machine.read_time_per_kib = Duration::from_millis(700);
        }
        let mut nemesis = Nemesis::new(world);
        for _ in 0..8 {
            nemesis.lurk(world, Duration::from_secs(3));
            nemesis.strike(world);
            // An only copy may be misread, and is then repaired while the faults go on.
            let (host, bits) = (world.env.dice.within(0..nodes), world.env.dice.bits());
            world.env.machines[host].disk.break_sector(bits, |_, _| copies == 1);
        }
        world.env.machines.iter().for_each(|machine| machine.disk.mend_sectors());
        world.env.is_storming = false;
        nemesis.run_for(world, Duration::from_secs(5));
        world.env.is_settling = true;
        play_until_healthy(world, 900);
        world.env.is_settling = false;
        finish_quickly(world).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    }
}
