//! Followers: a shard that changes hands is in memory already, however slowly its files are read.
//!
//! Every load that a follower finishes, here and in the random runs, is also compared with a plain one.

use tidemark_proto::{Phase, WorkerMemory};
use tidemark_worker::Tuning;

use super::long_jobs::{guards_against, play_to_path, play_until};
use super::*;

const COMPARED: &str = "follower: is compared with a load";
const SLOW_READ: Duration = Duration::from_millis(300);

#[cfg(debug_assertions)]
mod planted {
    use super::*;

    are_caught! {
        OnCrash::Recover;
        a_follower_that_skips_a_block_is_caught: "follow across a gap",
        a_follower_that_applies_an_undone_block_is_caught: "follow an undone block",
    }
}

/// Five nodes with a shard each, whose data is mostly in snapshots and whose followers are warm.
fn followed(seed: u64) -> World {
    let mut world = cluster_with(seed, 5, 2, 3, |shape| {
        (shape.settings.shards, shape.roaming, shape.max_think_us) = (5, 5, 200_000);
        (shape.max_disk_us, shape.max_latency_us, shape.max_store_us) = (400, 1000, 400);
        (shape.has_followers, shape.has_mirrors) = (true, seed != 1);
        (shape.on_crash, shape.has_memory_limits) = (OnCrash::Recover, true);
        shape.retune = |drawn| Tuning { mirrors: drawn.mirrors, ..Tuning::default() };
    });
    play(&mut world, 8000);
    world
}

fn memory(world: &World) -> Vec<WorkerMemory> {
    status(world).workers.iter().map(|it| it.memory.unwrap_or_default()).collect()
}

fn ensure(is_so: bool, otherwise: impl Into<String>) -> Result<(), String> {
    if is_so { Ok(()) } else { Err(otherwise.into()) }
}

fn end(world: &mut World) -> Result<(), String> {
    for machine in &mut world.env.machines {
        machine.read_time_per_kib = Duration::ZERO;
        machine.memory_limits.clear();
    }
    world.env.history.faults[0].ended = world.env.now;
    finish(world).map(drop)
}

/// Waits until the shard serves under a later epoch. Fails unless a follower finished its load.
fn await_warm_owner(world: &mut World, shard: usize) -> Result<Duration, String> {
    let epoch = status(world).shards[shard].placement.epoch;
    let compared = probe::times_reached(COMPARED);
    let waited = play_until(world, 600, |world| {
        let placement = &status(world).shards[shard].placement;
        placement.epoch > epoch && placement.phase == Phase::Serving
    });
    ensure(probe::times_reached(COMPARED) > compared, "it was loaded from the start")?;
    Ok(waited)
}

#[test]
fn a_killed_workers_shard_is_served_by_its_follower_with_no_rollback() {
    guards_against("fail over to any copy", |seed| {
        let world = &mut followed(seed);
        // The successor would take minutes to read its own files.
        world.env.machines[4].read_time_per_kib = SLOW_READ;
        world.kill(worker_on(world, 4), true, Duration::from_millis(25));
        let waited = await_warm_owner(world, 4)?;
        ensure(waited < Duration::from_millis(400), format!("it waited for {waited:?}"))?;
        end(world)
    });
}

#[test]
fn a_lost_machines_shard_goes_to_its_follower() {
    guards_against("fail over to any copy", |seed| {
        let world = &mut followed(seed);
        let host = (usize::from(status(world).leader.0) + 1) % 5;
        // The copy that would otherwise be tried first has no room for a moment, so the other follows.
        let first = usize::from(status(world).shards[host].placement.copies[1].0);
        let limit = memory(world)[first].used_bytes as usize;
        world.env.machines[first].memory_limits.insert(0, limit);
        play(world, 1500);
        world.env.machines[first].memory_limits.clear();
        play(world, 1000);
        allow_rollbacks(world);
        world.power_off(host);
        world.env.lost = Some(host);
        let waited = await_warm_owner(world, host)?;
        ensure(waited < Duration::from_millis(1100), format!("it waited for {waited:?}"))?;
        end(world)
    });
}

#[test]
fn an_owner_that_hands_a_shard_to_its_follower_follows_it_with_no_read() {
    guards_against("drop a shard that has moved", |seed| {
        let world = &mut cluster_with(seed, 3, 2, 1, |shape| {
            (shape.settings.shards, shape.roaming, shape.has_followers) = (6, 6, true);
            shape.on_crash = OnCrash::Recover;
        });
        play(world, 3000);
        world.kill(worker_on(world, 2), true, Duration::from_millis(25));
        let owned = |world: &World| {
            let serving = status(world).shards.iter().filter(|it| it.serves());
            serving.filter(|it| it.placement.owner == NodeId(2)).count()
        };
        play_until(world, 5, |world| owned(world) == 0);
        play_until(world, 20, |world| owned(world) == 2);
        play(world, 1000);
        let kept = probe::times_reached("follower: begins from what its worker served");
        ensure(kept == 2, format!("{kept} of the two that moved back were kept"))?;
        end(world)
    });
}

#[test]
fn only_a_killed_workers_own_shards_move() {
    guards_against("even out during a failover", |seed| {
        let world = &mut cluster_with(seed, 6, 2, 1, |shape| {
            (shape.settings.shards, shape.roaming, shape.has_followers) = (24, 24, true);
            (shape.on_crash, shape.max_think_us) = (OnCrash::Recover, 200_000);
        });
        play(world, 4000);
        let placements = |world: &World| {
            Vec::from_iter(status(world).shards.iter().map(|it| it.placement.clone()))
        };
        let before = placements(world);
        world.kill(worker_on(world, 5), true, Duration::from_millis(25));
        play(world, 6000);
        for (shard, (old, new)) in before.iter().zip(placements(world)).enumerate() {
            let is_as_due = old.owner == new.owner && (old.owner.0 == 5 || old.epoch == new.epoch);
            ensure(is_as_due, format!("shard {shard} has moved"))?;
        }
        end(world)
    });
}

#[test]
fn a_new_leader_takes_on_the_followers_that_it_finds() {
    for seed in 0..3 {
        let world = &mut followed(seed);
        let host = usize::from(status(world).leader.0);
        let old = world.processes().find(|it| (it.me.host, it.role) == (host, Role::Coordinator));
        world.kill(old.unwrap().me.pid, true, Duration::from_secs(2));
        let (_, reached) = probe::observe(None, || play(world, 4000));
        assert!(reached.contains_key("coordinator: takes the lead"), "seed {seed}");
        for path in ["follower: is dropped", "coordinator: chooses a follower"] {
            assert!(!reached.contains_key(path), "seed {seed}: {path}");
        }
        end(world).unwrap();
    }
}

#[test]
fn a_follower_gives_way_to_served_data_and_begins_again_where_there_is_room() {
    guards_against("never give way", |seed| {
        let world = &mut followed(seed);
        let count = |world: &World| memory(world).iter().filter(|it| it.followed_bytes > 0).count();
        let followed_bytes = |it: &(usize, WorkerMemory)| it.1.followed_bytes;
        let (host, held) =
            memory(world).into_iter().enumerate().max_by_key(followed_bytes).unwrap();
        ensure(count(world) >= 3, "the followers are not spread")?;
        let chosen = probe::times_reached("coordinator: chooses a follower");
        let limit = held.used_bytes + held.followed_bytes * 3 / 4;
        world.env.machines[host].memory_limits.insert(0, limit as usize);
        play(world, 1000);
        let now = memory(world)[host];
        ensure(
            now.followed_bytes == 0 || now.used_bytes + now.followed_bytes <= limit,
            "it is over",
        )?;
        ensure(!now.is_full, "writes were refused for a follower's sake")?;
        let has_moved = probe::times_reached("coordinator: chooses a follower") > chosen;
        ensure(has_moved, "no other copy follows its shard")?;
        end(world)
    });
}

/// The worker dies while its own disk lacks blocks that the other two copies have seen committed.
fn kill_with_a_short_log(seed: u64, is_idle: bool) -> Result<(), String> {
    let world = &mut cluster_with(seed, 3, 2, 1, |shape| {
        (shape.on_crash, shape.settings.shards, shape.roaming) = (OnCrash::Recover, 3, 3);
        (shape.max_disk_us, shape.max_latency_us, shape.max_store_us) = (400, 1000, 400);
        shape.max_think_us = 5000;
        shape.retune = |_| Tuning::default();
    });
    world.env.machines[2].disk_stalled_until = world.env.now + Duration::from_millis(500);
    play(world, 470);
    // The others are then too slow to take the tail's blocks before its own copy has answered.
    let delay = Duration::from_millis(if is_idle { 0 } else { 100 });
    world.env.machines[..2].iter_mut().for_each(|it| it.disk_delay = delay);
    play(world, if is_idle { 0 } else { 25 });
    world.kill(worker_on(world, 2), true, Duration::from_millis(25));
    play_to_path(world, "coordinator: a shard enters service");
    world.env.machines.iter_mut().for_each(|it| it.disk_delay = Duration::ZERO);
    end(world)?;
    let failed_loads = probe::times_reached("worker: cannot load a shard");
    ensure(probe::times_reached("worker: logs that it cannot serve a shard") == 0, "an error")?;
    ensure(is_idle || failed_loads == 0, "a copy that was known to be short was tried")
}

#[test]
fn a_successor_whose_own_log_is_short_hands_its_shard_to_a_whole_copy() {
    guards_against("load from an adopter's short copy", |seed| kill_with_a_short_log(seed, false));
}

#[test]
fn a_copy_that_only_lagged_is_no_error() {
    for seed in 0..3 {
        let story = || kill_with_a_short_log(seed, true);
        let (outcome, reached) = probe::observe(Some("load from an adopter's short copy"), story);
        outcome.unwrap();
        assert!(!cfg!(debug_assertions) || reached.contains_key("worker: cannot load a shard"));
    }
}
