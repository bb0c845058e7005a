//! Nodes are stopped cleanly under load while no coordinator can lead. The next start ends the world-line,
//! and that must cost nobody an answered operation.

use tidemark_dpr::{ShardId, Version};
use tidemark_worker::ReportFile;

use super::bad_links::leader;
use super::stops::{cut_off_the_store, stop_or_give_up};
use super::*;

/// The story must hold. With the bug it must fail for some seed, since a node may happen to have nothing to lose.
fn guards_against(bug: &'static str, story: impl Fn(u64) -> Result<(), String>) {
    (0..3).for_each(|seed| story(seed).unwrap_or_else(|why| panic!("seed {seed}: {why}")));
    let is_caught = |seed| probe::observe(Some(bug), || story(seed)).0.is_err();
    assert!(!cfg!(debug_assertions) || (0..10).any(is_caught), "every seed misses: {bug}");
}

/// Its players are quick and use every shard, so that each node has answered something that is not committed.
fn busy_cluster(seed: u64, nodes: usize, copies: usize, coordinators: usize) -> World {
    let mut world = cluster_with(seed, nodes, copies, coordinators, |shape| {
        (shape.settings.shards, shape.roaming, shape.founders[1]) = (2 * nodes, 2 * nodes, 2);
        (shape.may_fall_back, shape.max_think_us) = (false, 2000);
        (shape.max_latency_us, shape.max_disk_us, shape.max_store_us) = (500, 1000, 1000);
    });
    allow_rollbacks(&mut world);
    world
}

fn without_its_store(seed: u64, nodes: usize, copies: usize) -> World {
    let mut world = busy_cluster(seed, nodes, copies, 3);
    cut_off_the_store(&mut world);
    play(&mut world, 300);
    world
}

/// Only the disks have anything afterwards.
fn stop_all(world: &mut World, plan: &[(Host, u64)]) {
    stop_or_give_up(world, plan);
    world.env.network.lose_packets_of_ended_processes();
}

/// Lets the store work again, and starts each node after its pause in milliseconds.
fn start_late(world: &mut World, plan: &[(Host, u64)]) {
    world.env.network.cuts.clear();
    for &(host, pause_ms) in plan {
        play(world, pause_ms);
        world.boot(host);
    }
    world.env.history.faults[0].ended = world.env.now;
}

fn start_and_lose_nothing(world: &mut World, plan: &[(Host, u64)]) -> Result<(), String> {
    start_late(world, plan);
    match finish(world)?.tally.lost {
        0 => Ok(()),
        lost => Err(format!("the stop lost {lost} answered operations")),
    }
}

const TOGETHER: [(Host, u64); 3] = [(0, 0), (1, 0), (2, 0)];

/// Five nodes, of which a leader needs only the first four.
fn last_after(pause_ms: u64) -> [(Host, u64); 5] {
    [(0, 0), (1, 0), (2, 0), (3, 0), (4, pause_ms)]
}

/// As under `up`, no coordinator may do without the store.
#[test]
fn a_stop_of_a_cluster_that_needs_its_store_loses_nothing_while_that_is_away() {
    for copies in [1, 2] {
        guards_against("overlook saved reports", |seed| {
            let world = &mut without_its_store(seed, 3, copies);
            stop_all(world, &TOGETHER);
            start_and_lose_nothing(world, &TOGETHER)
        });
    }
}

#[test]
fn nor_does_a_stop_in_turn_after_which_the_last_node_comes_back_late() {
    for copies in [1, 2] {
        guards_against("save only a worker's own reports", |seed| {
            let world = &mut without_its_store(seed, 5, copies);
            stop_all(world, &[(0, 0), (1, 0), (2, 0), (3, 6000), (4, 12_000)]);
            start_and_lose_nothing(world, &last_after(25_000))
        });
    }
}

#[test]
fn nor_does_that_of_a_node_whose_other_copies_have_all_been_stopped() {
    guards_against("forget what was persisted", |seed| {
        let world = &mut without_its_store(seed, 3, 2);
        // It makes its first reports once it has no other copy.
        world
            .processes()
            .filter(|it| it.role == Role::Coordinator)
            .map(|it| it.me.pid)
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|pid| world.kill(pid, true, Duration::from_secs(3600)));
        stop_all(world, &[(0, 0), (1, 0), (2, 6000)]);
        start_and_lose_nothing(world, &TOGETHER)
    });
}

/// The others may answer for as long, and what they answer needs its copies.
#[test]
fn a_worker_with_no_leader_stays_until_a_long_lease_is_over() {
    const LEASE: Duration = Duration::from_secs(10);
    guards_against("wait out a long lease", |seed| {
        let world = &mut cluster_with(seed, 3, 2, 3, |shape| {
            (shape.settings.lease, shape.may_fall_back) = (LEASE, false);
            shape.settings.shards = 3;
        });
        cut_off_the_store(world);
        let began = world.env.now;
        stop_or_give_up(world, &[((leader(world) + 1) % 3, 0)]);
        (world.env.now - began > LEASE).then_some(()).ok_or("it has left too soon".into())
    });
}

#[test]
fn nor_does_another_start_and_stop_before_the_store_is_back() {
    for (seed, copies) in (0..3).flat_map(|seed| [(seed, 1), (seed, 2)]) {
        let world = &mut without_its_store(seed, 3, copies);
        stop_all(world, &TOGETHER);
        (0..3).for_each(|host| world.boot(host));
        play(world, 2000);
        stop_all(world, &TOGETHER);
        start_and_lose_nothing(world, &TOGETHER).unwrap();
    }
}

/// The only coordinator has died, so each node has only its own reports.
#[test]
fn nor_does_a_stop_that_no_coordinator_sees_if_each_node_is_soon_back() {
    for copies in [1, 2] {
        guards_against("wait for no node's saved reports", |seed| {
            let world = &mut busy_cluster(seed, 5, copies, 1);
            let coordinator = world.processes().find(|it| it.role == Role::Coordinator);
            world.kill(coordinator.unwrap().me.pid, true, Duration::from_secs(3600));
            play(world, 200);
            stop_all(world, &last_after(0));
            start_and_lose_nothing(world, &last_after(6000))
        });
    }
}

#[test]
fn the_status_names_the_late_node_and_calls_no_other_down() {
    for copies in [1, 2] {
        let world = &mut busy_cluster(0, 5, copies, 1);
        let coordinator = world.processes().find(|it| it.role == Role::Coordinator);
        world.kill(coordinator.unwrap().me.pid, true, Duration::from_secs(3600));
        play(world, 200);
        stop_all(world, &last_after(0));
        start_late(world, &last_after(0)[..4]);
        play(world, 6000);
        for shard in &status(world).shards {
            let words = if shard.worker.node.0 == 4 { "is down" } else { "up to 10 s for node 4," };
            assert!(shard.problem.as_ref().unwrap().contains(words), "{:?}", shard.problem);
        }
        let workers = &status(world).workers;
        assert!(workers.iter().all(|it| it.successor.is_some() == (it.worker.node.0 != 4)));
    }
}

/// That disk has every commit, but not the blocks of which the other nodes have saved the reports.
#[test]
fn the_only_copy_may_come_back_late_on_a_disk_from_before_the_stop() {
    for bug in ["trust saved reports that their disk lacks", "wait for no disk to vouch"] {
        guards_against(bug, |seed| {
            let world = &mut busy_cluster(seed, 5, 1, 3);
            cut_off_the_store(world);
            play(world, 30);
            let older = world.env.machines[4].disk.image();
            play(world, 300);
            stop_all(world, &last_after(0));
            world.env.machines[4].disk.restore(older);
            start_late(world, &last_after(4000));
            finish(world).map(drop)
        });
    }
}

/// Node 4 ends with blocks that only a running coordinator knows of, and comes back without them.
fn lose_blocks_that_were_reported(
    seed: u64,
    is_clean: bool,
    pause_ms: u64,
    hold_up: fn(&mut World),
) -> Result<(), String> {
    let world = &mut busy_cluster(seed, 5, 1, 3);
    hold_up(world);
    play(world, 30);
    let older = world.env.machines[4].disk.image();
    play(world, 300);
    match is_clean {
        true => stop_all(world, &[(4, 0)]),
        false => world.power_off(4),
    }
    world.env.machines[4].disk.restore(older);
    world.env.network.cuts.clear();
    start_late(world, &[(4, pause_ms)]);
    finish(world).map(drop)
}

#[test]
fn so_it_may_if_a_standby_has_kept_its_last_reports_in_memory() {
    for pause_ms in [0, 4000] {
        guards_against("doubt no report", |seed| {
            lose_blocks_that_were_reported(seed, true, pause_ms, cut_off_the_store)
        });
    }
}

#[test]
fn or_if_it_has_died_while_the_leader_was_held_up() {
    guards_against("a leader that was held up doubts no report", |seed| {
        lose_blocks_that_were_reported(seed, false, 3000, |world| {
            world.env.store.stalled_until = world.env.now + Duration::from_secs(2);
        })
    });
}

#[test]
fn a_stop_of_one_node_with_no_leader_costs_no_rollback_if_its_disk_vouches() {
    for (seed, pause_ms) in [(0, 0), (1, 4000), (2, 15_000)] {
        let world = &mut without_its_store(seed, 5, 1);
        stop_all(world, &[(4, 0)]);
        start_and_lose_nothing(world, &[(4, pause_ms)]).unwrap();
    }
}

/// The disks may be a snapshot, whose original has used the next numbers for other operations.
#[test]
fn the_cut_takes_each_shard_to_its_last_operation_and_no_further() {
    guards_against("commit saved empty numbers", |seed| {
        // Most shards have no player, and so only empty numbers.
        let world = &mut cluster_with(seed, 5, 1, 3, |shape| {
            (shape.settings.shards, shape.may_fall_back) = (16, false);
        });
        allow_rollbacks(world);
        cut_off_the_store(world);
        play(world, 200);
        stop_all(world, &last_after(0));
        let files: Vec<_> =
            (0..5).map(|it| ReportFile::read(&world.env.machines[it].disk)).collect();
        let finals = files.iter().flat_map(ReportFile::all).filter(|it| it.is_final);
        let mut ends: Vec<(ShardId, Version)> =
            finals.flat_map(|it| &it.last.ends).map(|&(shard, _, last)| (shard, last)).collect();
        ends.sort_unstable();
        ends.dedup();
        assert_eq!(ends.len(), 16);

        // A commit that was on its way to the store may have had empty numbers, which is no fault.
        world.env.store.late.clear();
        // The shards of a node that is away stay where the rollback has left them.
        world.env.network.cuts.clear();
        (0..4).for_each(|host| world.boot(host));
        time_to_rollback(world);
        let away = status(world).shards.iter().filter(|it| it.placement.owner == NodeId(4));
        for (shard, (_, last)) in away.map(|it| (it, ends[it.shard.index()])) {
            if shard.committed != last {
                return Err(format!("shard {} ran to {last}: {}", shard.shard, shard.committed));
            }
        }
        start_and_lose_nothing(world, &[(4, 0)])
    });
}

/// Three to six nodes are stopped in any order with the store away, and started in any other.
fn stop_at_random(seed: u64) -> Result<(), String> {
    let dice = &mut Dice::new(!seed);
    let (nodes, copies, coordinators) = (3 + seed as usize % 4, dice.pick(&[1, 2]), 3);
    let world = &mut cluster_with(seed, nodes, copies, coordinators, |shape| {
        shape.founders.iter_mut().for_each(|workers| *workers = dice.pick(&[1, 1, 2]));
        shape.settings.shards = dice.pick(&[2, nodes, nodes + 3]);
        (shape.roaming, shape.may_fall_back) = (shape.settings.shards, false);
        shape.on_crash = dice.pick(&[OnCrash::Rollback, OnCrash::Recover]);
        shape.is_large = dice.chance(0.15);
    });
    allow_rollbacks(world);
    cut_off_the_store(world);
    play(world, dice.pick(&[0, 200, 2000]));
    let mut plan = |longest_ms: &[usize]| {
        let (mut order, longest_ms) = (Vec::from_iter(0..nodes), dice.pick(longest_ms));
        order.sort_by_cached_key(|_| dice.bits());
        Vec::from_iter(order.into_iter().map(|host| (host, dice.within(0..longest_ms) as u64)))
    };
    let (stops, starts) = (plan(&[1, 300, 3000, 15_000]), plan(&[1, 300, 2000]));
    stop_all(world, &stops);
    start_and_lose_nothing(world, &starts)
        .map_err(|why| format!("{nodes} nodes, {copies} copies, {stops:?}, {starts:?}: {why}"))
}

#[test]
fn nodes_may_be_stopped_and_started_in_any_order_while_the_store_is_away() {
    const SEEDS: u64 = 160;
    let threads = cores().min(8);
    std::thread::scope(|scope| {
        for first in 0..threads as u64 {
            scope.spawn(move || {
                for seed in (first..SEEDS).step_by(threads) {
                    stop_at_random(seed).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
                }
            });
        }
    });
}
