//! With `--on-crash recover`: a worker that dies loses nothing, and on any doubt there is a rollback.

use tidemark_server::worker::Tuning;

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

/// How many rollbacks it costs that a dead worker's memory takes this long to free.
fn rollbacks_while_freeing(seed: u64, millis: u64, is_spoken_for: bool) -> u64 {
    let world = &mut recovering(seed, 3, 1 + seed as usize % 2);
    // Requests time out meanwhile.
    allow_rollbacks(world);
    world.kill(worker_on(world, 1), true, Duration::from_millis(millis));
    let being_freed = world.env.machines[1].being_freed.clone();
    let worker = tidemark_wire::WorkerId { node: tidemark_dpr::NodeId(1), index: 0 };
    being_freed.lock().unwrap().extend(Some(worker).filter(|_| is_spoken_for));
    play(world, millis);
    being_freed.lock().unwrap().clear();
    end(world)
}

#[test]
fn a_worker_whose_memory_takes_seconds_to_free_is_replaced_with_no_rollback() {
    for seed in 0..4 {
        assert_eq!([true, false].map(|it| rollbacks_while_freeing(seed, 7000, it)), [0, 1]);
    }
}

#[test]
#[should_panic(expected = "open bug E36:")]
fn a_worker_whose_memory_takes_over_fifteen_leases_to_free_is_replaced_with_no_rollback() {
    assert_eq!(rollbacks_while_freeing(0, 13_000, true), 0, "open bug E36: it is given up on");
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
        let world = &mut cluster_with(seed, 2, 1, 1, |shape| {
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
