//! A disk that makes progress is not taken for a stalled one, however long a job waits for it.

use tidemark_proto::CopyState;
use tidemark_worker::Tuning;

use super::long_jobs::{guards_against, slow_down_reads};
use super::*;

const LONG_WRITE: Duration = Duration::from_secs(7);

/// Stalled shards are evicted as by default, and a worker that dies has a successor.
fn evicting(seed: u64, nodes: usize, copies: usize) -> World {
    cluster_with(seed, nodes, copies, 1, |shape| {
        (shape.on_crash, shape.settings.shards, shape.roaming) = (OnCrash::Recover, 3, 3);
        (shape.max_disk_us, shape.max_latency_us, shape.max_store_us) = (400, 1000, 400);
        shape.evict_stalled_after = Some(Duration::from_secs(4));
        shape.retune = |_| Tuning::default();
    })
}

/// Requests may time out meanwhile, but nobody may lose one that was answered.
fn allow_waits(world: &mut World) {
    allow_rollbacks(world);
    world.env.history.faults[0].may_roll_back = false;
}

/// The writes that begin on these hosts in the next `millis` are long ones.
fn write_slowly(world: &mut World, hosts: &[Host], millis: u64) {
    hosts.iter().for_each(|&host| world.env.machines[host].write_time = LONG_WRITE);
    play(world, millis);
    hosts.iter().for_each(|&host| world.env.machines[host].write_time = Duration::ZERO);
}

fn end_with_no_rollback(world: &mut World, millis: u64) -> Result<(), String> {
    play(world, millis);
    world.env.machines.iter_mut().for_each(|it| it.read_time_per_kib = Duration::ZERO);
    world.env.history.faults[0].ended = world.env.now;
    match finish(world)?.rollbacks {
        0 => Ok(()),
        count => Err(format!("{count} rollbacks")),
    }
}

#[test]
fn a_long_write_on_a_shards_only_disk_costs_no_rollback() {
    guards_against("time a disk", |seed| {
        let world = &mut evicting(seed, 2, 1);
        allow_waits(world);
        write_slowly(world, &[1], 1000);
        end_with_no_rollback(world, 8000)
    });
}

#[test]
fn long_writes_on_the_other_nodes_that_keep_a_shards_copies_cost_no_rollback() {
    guards_against("time a disk", |seed| {
        let world = &mut evicting(seed, 3, 2);
        allow_waits(world);
        write_slowly(world, &[1, 2], 1000);
        end_with_no_rollback(world, 8000)
    });
}

#[test]
fn a_copy_is_shown_as_failed_if_its_disk_stalls_and_not_if_it_is_in_a_long_write() {
    for (seed, is_stalled) in (0..3).flat_map(|seed| [(seed, false), (seed, true)]) {
        let world = &mut evicting(seed, 3, 2);
        allow_waits(world);
        if is_stalled {
            world.env.machines[2].disk_stalled_until = world.env.now + LONG_WRITE;
        } else {
            write_slowly(world, &[2], 1000);
        }
        let is_any_failed = (0..60).any(|_| {
            play(world, 100);
            let states = status(world).shards.iter().filter_map(|shard| shard.state.as_ref());
            states.flat_map(|it| &it.copies).any(|it| matches!(it.state, CopyState::Failed(_)))
        });
        assert_eq!(is_any_failed, is_stalled, "seed {seed}");
    }
}

#[test]
fn replica_hosts_that_are_killed_and_take_long_to_read_their_files_cost_no_rollback() {
    guards_against("time a disk", |seed| {
        let world = &mut evicting(seed, 3, 2);
        play(world, 10_000);
        allow_waits(world);
        slow_down_reads(world, 100);
        for host in [1, 2] {
            world.kill(worker_on(world, host), true, Duration::from_millis(25));
        }
        end_with_no_rollback(world, 10_000)
    });
}

#[test]
fn a_successor_keeps_a_tail_that_its_disk_takes_long_to_write() {
    guards_against("time a disk", |seed| {
        let world = &mut evicting(seed, 2, 1);
        allow_waits(world);
        write_slowly(world, &[1], 500);
        world.kill(worker_on(world, 1), true, Duration::from_millis(25));
        write_slowly(world, &[1], 1000);
        end_with_no_rollback(world, 8000)
    });
}

#[test]
fn a_worker_that_is_stopped_waits_for_a_long_write() {
    guards_against("time a disk", |seed| {
        let world = &mut evicting(seed, 2, 1);
        allow_waits(world);
        write_slowly(world, &[1], 500);
        world.stop(worker_on(world, 1));
        end_with_no_rollback(world, 10_000)
    });
}

#[test]
fn a_disk_that_stalls_in_a_long_write_is_given_up_on_as_soon_as_any_other() {
    for seed in 0..3 {
        let world = &mut evicting(seed, 3, 1);
        allow_rollbacks(world);
        write_slowly(world, &[1], 3000);
        world.env.machines[1].disk_stalled_until = world.env.now + Duration::from_secs(6);
        let took = time_to_rollback(world);
        assert!((3000..4600).contains(&took.as_millis()), "{took:?}");
        play(world, 3000);
        finish(world).unwrap();
    }
}

/// Sessions carry a dependency on the stalled shard to every other, whose later versions then wait too.
#[test]
#[should_panic(expected = "open bug E3:")]
fn with_one_copy_a_stalled_disk_holds_back_no_other_disks_commits() {
    let commits_through_a_stall = |seed, copies| {
        let world = &mut evicting(seed, 3, copies);
        allow_waits(world);
        world.env.machines[2].disk_stalled_until = world.env.now + Duration::from_secs(3);
        play(world, 1000);
        let on_node_0 = |world: &World| status(world).shards[0].committed;
        let before = on_node_0(world);
        play(world, 1800);
        let has_committed = on_node_0(world) > before;
        end_with_no_rollback(world, 1000).unwrap();
        has_committed
    };
    assert!(commits_through_a_stall(0, 2));
    // On any one seed, no session need go from the stalled shard to that one.
    let commits = (0..5).all(|seed| commits_through_a_stall(seed, 1));
    assert!(commits, "open bug E3: a shard on a sound disk committed nothing");
}
