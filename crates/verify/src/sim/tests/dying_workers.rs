//! With `--on-crash recover`: a worker that dies loses nothing, and on any doubt there is a rollback.

use tidemark_worker::Tuning;

use super::*;

const SHAPES: [(usize, usize); 3] = [(1, 1), (2, 1), (3, 2)];

fn recovering(seed: u64, nodes: usize, copies: usize) -> World {
    cluster_with(seed, nodes, copies, 1, |shape| {
        (shape.on_crash, shape.settings.shards, shape.roaming) = (OnCrash::Recover, 3, 3);
    })
}

fn kill(world: &mut World, host: Host) {
    world.kill(worker_on(world, host), true, Duration::from_millis(25));
}

/// Gives the number of rollbacks.
fn end(world: &mut World) -> u64 {
    play(world, 1000);
    world.env.history.faults[0].ended = world.env.now;
    finish(world).unwrap().rollbacks
}

/// Kills the last node's worker at a moment when it has a block that is not committed.
fn kill_with_a_block_unwritten(world: &mut World) -> Host {
    let host = world.env.nodes - 1;
    let until = world.env.now + Duration::from_millis(400);
    world.env.machines.iter_mut().for_each(|machine| machine.disk_stalled_until = until);
    play(world, 390);
    kill(world, host);
    host
}

#[test]
fn every_promise_holds_through_random_faults() {
    let campaign = Campaign { on_crash: OnCrash::Recover, ..Campaign::default() };
    let results = campaign.run(0..SEEDS_PER_CORE * cores() as u64);
    assert!(results.failures.is_empty(), "{results}");
    for path in [
        "tail: a shard is adopted",
        "tail: a write is torn",
        "tail: overflows",
        "tail: is compacted",
        "follower: is compared with a load",
        "follower: begins from what its worker served",
        "follower: gives way to served data",
    ] {
        assert!(results.reached.contains_key(path), "no run reaches `{path}`");
    }
}

#[test]
fn a_kill_at_any_step_loses_nothing() {
    for (steps, (nodes, copies)) in (1..60).zip(SHAPES.into_iter().cycle()) {
        let world = &mut recovering(steps, nodes, copies);
        world.kill_after_steps(worker_on(world, 0), steps);
        assert_eq!(end(world), 0);
    }
}

#[test]
fn killing_every_worker_at_once_loses_nothing() {
    for (seed, (nodes, copies)) in (0..15).zip(SHAPES.into_iter().cycle()) {
        let world = &mut recovering(seed, nodes, copies);
        (0..nodes).for_each(|host| kill(world, host));
        assert_eq!(end(world), 0);
    }
}

#[test]
fn a_successor_that_dies_too_passes_the_tail_on() {
    for (delay_ms, (nodes, copies)) in (0..30).zip(SHAPES.into_iter().cycle()) {
        let world = &mut recovering(delay_ms, nodes, copies);
        let host = kill_with_a_block_unwritten(world);
        play_until(world, "tail: a shard is adopted");
        play(world, 2 * delay_ms);
        kill(world, host);
        assert_eq!(end(world), 0);
    }
}

#[test]
fn a_paused_worker_that_is_alone_on_its_machine_is_replaced_with_no_rollback() {
    for seed in 0..6 {
        let world = &mut recovering(seed, 3, 1 + seed as usize % 2);
        world.pause(worker_on(world, 1), world.env.now + Duration::from_secs(60));
        assert_eq!(end(world), 0);
    }
}

/// Has node 1's supervisor speak for its dead worker for this long, with progress every so often.
fn free_for(world: &mut World, millis: u64, progress_every_ms: u64) {
    let being_freed = world.env.machines[1].being_freed.clone();
    let worker = tidemark_proto::WorkerId { node: tidemark_dpr::NodeId(1), index: 0 };
    for done in (0..millis).step_by(progress_every_ms as usize) {
        *being_freed.lock().unwrap().entry(worker).or_default() += 1;
        play(world, progress_every_ms.min(millis - done));
    }
}

/// How many rollbacks it costs that a dead worker's memory takes this long to free.
/// Its supervisor speaks for it only if `progress_every_ms` is given.
fn rollbacks_while_freeing(seed: u64, millis: u64, progress_every_ms: Option<u64>) -> u64 {
    let world = &mut recovering(seed, 3, 1 + seed as usize % 2);
    // Requests time out meanwhile.
    allow_rollbacks(world);
    world.kill(worker_on(world, 1), true, Duration::from_millis(millis));
    match progress_every_ms {
        Some(every_ms) => free_for(world, millis, every_ms),
        None => play(world, millis),
    }
    world.env.machines[1].being_freed.lock().unwrap().clear();
    end(world)
}

#[test]
fn a_worker_whose_memory_takes_seconds_to_free_is_replaced_with_no_rollback() {
    for seed in 0..4 {
        // In the second case there are signs of life, but no progress.
        let cases = [Some(100), Some(7000), None];
        assert_eq!(cases.map(|it| rollbacks_while_freeing(seed, 7000, it)), [0, 0, 1]);
    }
}

#[test]
fn a_worker_whose_memory_takes_over_fifteen_leases_to_free_is_replaced_with_no_rollback() {
    assert_eq!(rollbacks_while_freeing(0, 13_000, Some(100)), 0, "it is given up on");
}

/// Three nodes with two copies, whose node 1 has a worker that takes this long to be freed.
fn slow_to_free(seed: u64, is_large: bool, millis: u64) -> World {
    let mut world = cluster_with(seed, 3, 2, 3, |shape| {
        (shape.on_crash, shape.settings.shards, shape.roaming) = (OnCrash::Recover, 3, 3);
        shape.is_large = is_large;
    });
    allow_rollbacks(&mut world);
    world.kill(worker_on(&world, 1), true, Duration::from_millis(millis));
    world
}

#[test]
fn freeing_that_is_starved_is_waited_for_through_relays_and_by_a_new_leader() {
    for (seed, is_large) in [(0, false), (1, true)] {
        let world = &mut slow_to_free(seed, is_large, 60_000);
        free_for(world, 20_000, 4000);
        let host = usize::from(status(world).leader.0);
        let leader =
            world.processes().find(|it| (it.me.host, it.role) == (host, Role::Coordinator));
        world.kill(leader.unwrap().me.pid, true, Duration::from_secs(3));
        free_for(world, 40_000, 4000);
        world.env.machines[1].being_freed.lock().unwrap().clear();
        assert_eq!(end(world), 0, "seed {seed}");
    }
}

#[test]
fn a_dead_worker_is_given_up_on_fifteen_leases_after_its_freeing_stops_making_progress() {
    for (seed, is_large) in [(0, false), (1, true)] {
        let world = &mut slow_to_free(seed, is_large, 40_000);
        free_for(world, 13_000, 100);
        assert_eq!(status(world).worldline.0, 1, "seed {seed}");
        play(world, 18 * world.env.shape.settings.lease.as_millis() as u64);
        assert_eq!(status(world).worldline.0, 2, "seed {seed}");
        play(world, 17_000);
        world.env.machines[1].being_freed.lock().unwrap().clear();
        assert_eq!(end(world), 1, "seed {seed}");
    }
}

/// How many rollbacks it costs that these nodes' workers die together, and take this long to be freed.
fn rollbacks_while_freeing_several(seed: u64, millis: &[Option<u64>]) -> u64 {
    rollbacks_while_freeing_and(seed, millis, |_, _| {})
}

/// The same, with something to do after each 100 ms of that.
fn rollbacks_while_freeing_and(
    seed: u64,
    millis: &[Option<u64>],
    meanwhile: impl Fn(&mut World, u64),
) -> u64 {
    let world = &mut cluster_with(seed, millis.len(), 2, 1, |shape| {
        (shape.on_crash, shape.settings.shards, shape.roaming) =
            (OnCrash::Recover, millis.len(), 3);
        shape.evict_stalled_after = Some(Duration::from_secs(4));
    });
    allow_rollbacks(world);
    // So that the tails have blocks to persist.
    let until = world.env.now + Duration::from_millis(400);
    world.env.machines.iter_mut().for_each(|machine| machine.disk_stalled_until = until);
    play(world, 390);
    let dying: Vec<_> = (0..millis.len()).filter_map(|host| Some((host, millis[host]?))).collect();
    for &(host, millis) in &dying {
        world.kill(worker_on(world, host), true, Duration::from_millis(millis));
    }
    for done in (0..=*millis.iter().flatten().max().unwrap()).step_by(100) {
        for &(host, millis) in &dying {
            let worker =
                tidemark_proto::WorkerId { node: tidemark_dpr::NodeId(host as u16), index: 0 };
            *world.env.machines[host].being_freed.lock().unwrap() =
                (done < millis).then_some((worker, done)).into_iter().collect();
        }
        meanwhile(world, done);
        play(world, 100);
    }
    let rollbacks = end(world);
    // Its last reports might spare the rollback.
    assert!(!world.env.machines.iter().any(|it| it.has_worker_given_up), "seed {seed}");
    rollbacks
}

#[test]
fn a_shard_is_not_evicted_while_the_workers_that_keep_its_copies_are_being_freed() {
    for (seed, first) in [(0, 100), (1, 7000), (2, 20_000)] {
        assert_eq!(rollbacks_while_freeing_several(seed, &[None, Some(first), Some(20_000)]), 0);
    }
}

#[test]
fn nor_is_it_by_a_leader_that_takes_over_as_the_freeing_ends() {
    for (seed, at) in [(0, 6000), (1, 11_900), (2, 12_000)] {
        let kill_the_leader = |world: &mut World, done| {
            if done == at {
                let leader = world.processes().find(|it| it.role == Role::Coordinator);
                world.kill(leader.unwrap().me.pid, true, Duration::from_millis(25));
            }
        };
        let millis = [None, Some(12_000), Some(12_000)];
        assert_eq!(rollbacks_while_freeing_and(seed, &millis, kill_the_leader), 0, "seed {seed}");
    }
}

#[test]
fn workers_that_are_stopped_stay_for_a_dead_one_that_is_being_freed() {
    for (seed, copies, hosts) in [(0, 1, &[2][..]), (1, 1, &[0, 2]), (2, 2, &[0, 2])] {
        let world = &mut recovering(seed, 3, copies);
        allow_rollbacks(world);
        let until = world.env.now + Duration::from_millis(400);
        world.env.machines.iter_mut().for_each(|machine| machine.disk_stalled_until = until);
        play(world, 390);
        world.kill(worker_on(world, 1), true, Duration::from_secs(16));
        free_for(world, 1000, 500);
        let pids: Vec<_> = hosts.iter().map(|&host| worker_on(world, host)).collect();
        pids.iter().for_each(|&pid| world.stop(pid));
        // A supervisor that stops hands no tail on.
        hosts.iter().for_each(|&host| world.env.machines[host].tails.clear());
        free_for(world, 15_000, 2000);
        world.env.machines[1].being_freed.lock().unwrap().clear();
        play(world, 3000);
        assert!(world.processes().all(|it| !pids.contains(&it.me.pid)), "they stay too long");
        assert!(!world.env.machines.iter().any(|it| it.has_worker_given_up), "seed {seed}");
        assert_eq!(end(world), 0, "seed {seed}");
    }
}

#[test]
fn so_does_one_whose_cluster_has_most_of_its_workers_being_freed() {
    for (seed, stop_at, is_leader_killed) in [(0, 1000, false), (1, 12_000, false), (2, 1000, true)]
    {
        let stop = |world: &mut World, done| {
            if done == stop_at {
                world.stop(worker_on(world, 0));
                world.env.machines[0].tails.clear();
            } else if done == stop_at + 1000 && is_leader_killed {
                let leader = world.processes().find(|it| it.role == Role::Coordinator);
                world.kill(leader.unwrap().me.pid, true, Duration::from_millis(25));
            }
        };
        let millis = [None, Some(20_000), Some(20_000)];
        assert_eq!(rollbacks_while_freeing_and(seed, &millis, stop), 0, "seed {seed}");
    }
}

#[test]
fn a_tail_is_not_abandoned_while_the_workers_that_keep_its_copies_are_being_freed() {
    for seed in 0..3 {
        // Shard 5 has its copies on the last three nodes, and most witnesses stay up.
        let millis = [None, None, None, None, Some(20_000), Some(100), Some(20_000)];
        assert_eq!(rollbacks_while_freeing_several(seed, &millis), 0);
        assert_eq!(rollbacks_while_freeing_several(seed, &[Some(100), Some(7000), Some(7000)]), 0);
    }
}

#[test]
fn a_machine_lost_during_an_adoption_costs_an_ordinary_rollback() {
    for delay_ms in 0..30 {
        let world = &mut recovering(delay_ms, 3, 2);
        allow_rollbacks(world);
        let host = kill_with_a_block_unwritten(world);
        play(world, 3 * delay_ms);
        let lost = if delay_ms % 2 == 0 { host } else { 1 };
        world.power_off(lost);
        play(world, 100 * (delay_ms % 15));
        world.boot(lost);
        end(world);
    }
}

#[test]
fn a_damaged_tail_costs_a_rollback() {
    for (seed, (nodes, copies)) in (0..6).zip(SHAPES.into_iter().cycle()) {
        let world = &mut recovering(seed, nodes, copies);
        allow_rollbacks(world);
        kill(world, 0);
        world.env.machines[0].tails[&0].damage(seed << 8 | 3);
        assert_eq!(end(world), 1);
    }
}

#[test]
fn a_tail_that_no_disk_takes_costs_a_rollback_even_if_stalled_shards_are_never_evicted() {
    for seed in 0..6 {
        let world = &mut cluster_with(seed, 3, 1, 1, |shape| {
            (shape.on_crash, shape.settings.shards, shape.roaming) = (OnCrash::Recover, 3, 3);
            // A shard that is full when the disks stall takes no write that could go unwritten.
            shape.retune = |drawn| Tuning { max_uncommitted_bytes: 1 << 20, ..drawn };
        });
        allow_rollbacks(world);
        let host = kill_with_a_block_unwritten(world);
        world.env.machines[host].disk_stalled_until = world.env.now + Duration::from_secs(5);
        assert!(time_to_rollback(world) < Duration::from_secs(4));
        play(world, 2000);
        assert_eq!(end(world), 1);
    }
}

#[test]
fn a_shard_goes_to_its_other_copy_if_its_worker_dies_in_every_load() {
    for seed in 0..3 {
        let world = &mut recovering(seed, 3, 2);
        allow_rollbacks(world);
        world.env.history.faults[0].may_roll_back = false;
        play(world, 3000);
        world.env.machines[1].read_time_per_kib = Duration::from_secs(2);
        for _ in 0..8 {
            world.kill(worker_on(world, 1), true, Duration::from_millis(500));
            play(world, 1500);
        }
        assert!(status(world).shards.iter().all(|shard| shard.serves()), "seed {seed}");
        world.env.machines[1].read_time_per_kib = Duration::ZERO;
        assert_eq!(end(world), 0);
    }
}

#[cfg(debug_assertions)]
mod planted {
    use super::*;

    are_caught! {
        OnCrash::Recover;
        a_reply_before_the_tail_is_published_is_caught: "reply before publishing",
        a_tail_without_reads_is_caught: "save no reads",
        a_tail_without_receipts_is_caught: "save no receipts",
        a_tail_that_overflowed_and_is_trusted_is_caught: "trust a tail that overflowed",
        a_compaction_that_drops_uncommitted_records_is_caught: "compact a tail to nothing",
        a_tail_adopted_without_dependencies_is_caught: "adopt no dependencies",
        a_tail_adopted_into_a_later_world_line_is_caught: "adopt into the view's world-line",
        a_tail_released_before_it_commits_is_caught: "release a tail once it is persisted",
        a_tail_that_a_second_kill_loses_is_caught: "pass no tail on",
        a_missing_tail_taken_for_an_empty_one_is_caught: "take no tail for an empty one",
        a_flush_that_overlooks_the_tail_is_caught: "flush without the tail",
        an_adopted_shard_kept_as_data_is_caught: "keep an adopted shard",
        a_snapshot_of_an_adopted_shard_is_caught: "snapshot an adopted shard",
    }
}
