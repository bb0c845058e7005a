//! Nodes are stopped cleanly under load, in any order and at any interval. None of it may cost a
//! rollback, so every answered operation survives.

use std::collections::BTreeMap;

use tidemark_worker::Tuning;

use super::bad_links::leader;
use super::*;

/// How far a supervisor has got with stopping its node.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    Workers,
    Coordinator,
}

/// A stop that is to commit everything by itself. It fails if a worker gives up waiting instead.
pub(super) fn stop_nodes(world: &mut World, plan: &[(Host, u64)]) -> Result<(), String> {
    plan.iter().for_each(|&(host, _)| world.env.machines[host].has_worker_given_up = false);
    stop_or_give_up(world, plan);
    let first = plan.iter().find(|&&(host, _)| world.env.machines[host].has_worker_given_up);
    first.map_or(Ok(()), |(host, _)| Err(format!("{plan:?}: node {host} gave up waiting")))
}

/// Stops each node at its time in milliseconds, as its supervisor would, and returns once all are off.
pub(super) fn stop_or_give_up(world: &mut World, plan: &[(Host, u64)]) {
    let (began, mut waiting) = (world.env.now, plan.to_vec());
    let mut stopping = BTreeMap::new();
    let pids = |world: &World, host: Host, step: Step| -> Vec<Pid> {
        let is_of_step = |it: &&Process| match it.role {
            Role::Worker(_) => step == Step::Workers,
            role => role == Role::Coordinator && step == Step::Coordinator,
        };
        let on_host = world.processes().filter(|it| it.me.host == host);
        on_host.filter(is_of_step).map(|it| it.me.pid).collect()
    };
    while !(waiting.is_empty() && stopping.is_empty()) {
        let elapsed = world.env.now - began;
        assert!(elapsed < Duration::from_secs(120), "{plan:?} never ends");
        for (host, _) in waiting.extract_if(.., |(_, at)| Duration::from_millis(*at) <= elapsed) {
            pids(world, host, Step::Workers).into_iter().for_each(|pid| world.stop(pid));
            stopping.insert(host, Step::Workers);
        }
        // No server is started again sooner than this.
        world.run_for(Duration::from_micros(900));
        stopping.retain(|&host, step| {
            world.cancel_restarts(host);
            if *step == Step::Workers && pids(world, host, *step).is_empty() {
                *step = Step::Coordinator;
                pids(world, host, *step).into_iter().for_each(|pid| world.stop(pid));
            }
            let is_over = pids(world, host, *step).is_empty();
            is_over.then(|| world.power_off(host)).is_none()
        });
    }
}

fn start_again(world: &mut World, hosts: impl IntoIterator<Item = Host>) -> Result<(), String> {
    for host in hosts {
        let machine = &mut world.env.machines[host];
        (machine.disk_delay, machine.read_time_per_kib) = Default::default();
        world.boot(host);
    }
    world.env.history.faults[0].ended = world.env.now;
    finish(world).map(drop)
}

/// Three to eight nodes, of which usually all are stopped.
fn stop_at_random(seed: u64, is_large: bool) -> Result<(), String> {
    let dice = &mut Dice::new(!seed);
    let (nodes, copies, coordinators) =
        (3 + seed as usize % 6, dice.pick(&[1, 2, 2, 2]), dice.pick(&[1, 3]));
    let world = &mut cluster_with(seed, nodes, copies, coordinators, |shape| {
        shape.founders.iter_mut().for_each(|workers| *workers = dice.pick(&[1, 1, 2]));
        shape.settings.shards = dice.pick(&[2, nodes, nodes + 3]);
        shape.roaming = dice.pick(&[1, shape.settings.shards]);
        shape.on_crash = dice.pick(&[OnCrash::Rollback, OnCrash::Recover]);
        shape.evict_stalled_after = Some(Duration::from_secs(4));
        shape.is_large = dice.chance(0.15) || is_large;
    });
    let mut order: Vec<Host> = (0..nodes).collect();
    order.sort_by_cached_key(|_| dice.bits());
    order.truncate(if dice.chance(0.8) { nodes } else { dice.within(1..nodes) });
    let (longest_ms, mut at) = (dice.pick(&[1, 20, 300, 1500, 7000]), 0);
    let mut when = |host: &Host| {
        at += dice.pick(&[0, 1, 1]) * dice.within(0..longest_ms) as u64;
        (*host, at)
    };
    let plan: Vec<_> = order.iter().map(&mut when).collect();
    stop_nodes(world, &plan)?;
    play(world, dice.pick(&[0, 500]));
    start_again(world, order).map_err(|why| {
        format!("{nodes} nodes, {copies} copies, {coordinators} coordinators, {plan:?}: {why}")
    })
}

#[test]
fn nodes_may_be_stopped_in_any_order_and_at_any_interval() {
    const SEEDS: u64 = 150;
    const LARGE_CLUSTERS: u64 = 30;
    let threads = cores().min(8);
    std::thread::scope(|scope| {
        for first in 0..threads as u64 {
            scope.spawn(move || {
                for seed in (first..SEEDS).step_by(threads) {
                    stop_at_random(seed, seed >= SEEDS - LARGE_CLUSTERS)
                        .unwrap_or_else(|why| panic!("seed {seed}: {why}"));
                }
            });
        }
    });
}

#[test]
fn three_nodes_may_be_stopped_in_each_order_with_the_only_coordinator_among_them() {
    let orders = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
    for (seed, order) in (0..).zip(orders) {
        let world = &mut cluster_with(seed, 3, 2, 1, |shape| shape.settings.shards = 3);
        stop_nodes(world, &[(order[0], 0), (order[1], 2000), (order[2], 4000)]).unwrap();
        // Nobody is given up on while the others boot.
        world.boot(0);
        world.boot(1);
        play(world, 3000);
        start_again(world, [2]).unwrap();
    }
}

/// Nodes 1 and 2 have nothing of their own to commit, and node 0's blocks are slow to reach them.
fn stop_with_blocks_on_their_way(seed: u64) -> Result<(), String> {
    let world = &mut cluster_with(seed, 3, 2, 1, |shape| {
        (shape.settings.shards, shape.roaming) = (1, 1);
        shape.retune = |_| Tuning::default();
    });
    let until = world.env.now + Duration::from_millis(1500);
    (1..3).for_each(|host| world.env.machines[host].disk_stalled_until = until);
    play(world, 200);
    stop_nodes(world, &[(0, 0), (1, 0), (2, 0)])?;
    start_again(world, 0..3)
}

#[test]
fn the_replica_hosts_of_copies_stay_until_the_owner_has_committed() {
    long_jobs::guards_against("stop without the leader's word", stop_with_blocks_on_their_way);
}

/// Nodes 3 to 6 own nothing. They are let go, and have yet to exit when the owners are told to stop.
fn stop_the_owners_last(seed: u64, coordinators: usize) -> Result<(), String> {
    let world = &mut cluster_with(seed, 7, 1, coordinators, |shape| {
        (shape.max_disk_us, shape.max_latency_us, shape.max_store_us) = (400, 1000, 400);
        shape.retune = |_| Tuning::default();
        (shape.is_large, shape.settings.shards) = (false, 3);
    });
    world.env.machines[2].disk_delay = Duration::from_millis(800);
    play(world, 100);
    stop_nodes(world, &[(3, 0), (4, 0), (5, 25), (6, 50), (0, 75), (1, 75), (2, 75)])?;
    start_again(world, 0..7)
}

#[test]
fn nodes_that_have_been_let_go_are_not_made_witnesses_again_while_a_shard_is_in_service() {
    (0..3).for_each(|seed| stop_the_owners_last(seed, 1).unwrap());
    // The bug needs a race, which one run in ten misses. So each seed has two more beside it.
    let story =
        |seed| [0, 3, 6].into_iter().try_for_each(|more| stop_the_owners_last(seed + more, 5));
    long_jobs::guards_against("count on witnesses that are stopping", story);
}

#[test]
fn workers_that_die_as_the_cluster_stops_lose_nothing_however_long_their_copies_read() {
    for seed in 0..3 {
        let world = &mut cluster_with(seed, 3, 2, 1, |shape| {
            (shape.on_crash, shape.settings.shards, shape.roaming) = (OnCrash::Recover, 1, 1);
            shape.retune = |_| Tuning::default();
        });
        play(world, 3000);
        for host in 0..3 {
            world.env.machines[host].read_time_per_kib = Duration::from_millis(20);
            world.kill(worker_on(world, host), true, Duration::from_millis(1));
        }
        play(world, 2);
        stop_nodes(world, &[(0, 0), (1, 0), (2, 0)]).unwrap();
        start_again(world, 0..3).unwrap();
    }
}

#[test]
fn a_shard_with_one_copy_left_does_not_answer_until_a_new_one_is_filled() {
    for seed in 0..3 {
        let world = &mut cluster_with(seed, 5, 2, 1, |shape| {
            (shape.settings.shards, shape.roaming) = (1, 1);
            shape.evict_stalled_after = Some(Duration::from_secs(4));
            shape.retune = |_| Tuning {
                snapshot_step_bytes: 256,
                snapshot_chunk_bytes: 256,
                log: tidemark_log::Limits { snapshot_window_bytes: 1024, ..Default::default() },
                ..Tuning::default()
            };
        });
        play(world, 3000);
        (3..5).for_each(|host| world.env.machines[host].disk_delay = Duration::from_millis(300));
        stop_nodes(world, &[(1, 0), (2, 0)]).unwrap();
        play(world, 15_000);
        (3..5).for_each(|host| world.env.machines[host].disk_delay = Duration::ZERO);
        start_again(world, 1..3).unwrap();
    }
}

#[test]
fn a_leader_goes_on_leading_once_most_nodes_have_been_stopped() {
    let world = &mut cluster_with(0, 7, 1, 3, |shape| shape.settings.shards = 7);
    let (_, reached) = probe::observe(None, || {
        stop_nodes(world, &[(6, 0), (5, 500), (4, 1000), (3, 1500)]).unwrap();
        play(world, 3000);
    });
    assert!(!reached.contains_key("coordinator: abdicates"));
    start_again(world, 3..7).unwrap();
}

/// One node of three is lost for good, and as soon as the others commit again, one of them is restarted.
fn restart_just_after_a_loss(seed: u64) -> Result<(), String> {
    let world = &mut cluster_with(seed, 3, 2, 1, |shape| {
        (shape.max_latency_us, shape.max_disk_us, shape.max_store_us) = (1000, 4000, 4000);
        shape.settings.shards = 3;
    });
    allow_rollbacks(world);
    play(world, 500);
    world.power_off(2);
    super::long_jobs::play_to_path(world, "coordinator: fences a world-line");
    play(world, seed % 4 * 50);
    stop_nodes(world, &[(1, 0)])?;
    world.boot(1);
    play(world, 5000);
    if let Some(shard) = status(world).shards.iter().find(|shard| !shard.serves()) {
        return Err(format!("two nodes of three do not serve: {:?}", shard.problem));
    }
    start_again(world, [2])
}

#[test]
fn a_node_that_stops_just_after_another_is_lost_can_start_again_without_it() {
    super::long_jobs::guards_against(
        "stop before a lost witness is dropped",
        restart_just_after_a_loss,
    );
}

/// One of node 0's shards cannot be read, so it may not accept alone. Its other shard serves.
fn stop_beside_a_node_whose_shard_does_not_load(seed: u64) -> Result<(), String> {
    let world = &mut cluster_with(seed, 2, 1, 1, |shape| {
        (shape.max_latency_us, shape.max_disk_us, shape.max_store_us) = (1000, 4000, 4000);
        (shape.settings.shards, shape.roaming) = (4, 1);
        shape.retune = |_| {
            let mut tuning = Tuning::default();
            tuning.shared_log.held_bytes = 0;
            tuning
        };
    });
    allow_rollbacks(world);
    (0..4).for_each(|_| add_players(world));
    play(world, 1000);
    stop_nodes(world, &[(0, 0), (1, 0)])?;
    let owned = status(world).shards.iter().rfind(|it| it.worker.node.0 == 0).unwrap();
    let (disk, dir) = (&world.env.machines[0].disk, format!("shard-{}", owned.shard));
    (0..20).for_each(|bits| assert!(disk.break_sectors(bits, 8, |it, _| it == dir)));
    (0..2).for_each(|host| world.boot(host));
    play(world, 3000);
    assert_eq!(status(world).shards.iter().filter(|it| it.serves()).count(), 3);
    let worldline = status(world).worldline;
    add_players(world);
    play(world, 100);
    stop_nodes(world, &[(1, 0), (0, 1000)])?;
    world.env.machines[0].disk.mend_sectors();
    (0..2).for_each(|host| world.boot(host));
    play(world, 3000);
    if status(world).worldline != worldline {
        return Err("a clean stop cost a rollback".into());
    }
    start_again(world, [])
}

#[test]
fn one_of_two_nodes_stays_for_the_shards_of_the_other_if_that_may_not_accept_alone() {
    long_jobs::guards_against(
        "count on a node that may not accept alone",
        stop_beside_a_node_whose_shard_does_not_load,
    );
}

/// Two nodes of four are stopped, and the others lose power. That leaves the same disks as a snapshot
/// does, whose original may have gone on. One node then starts late, so the leader waits for it.
fn start_with_some_shards_in_service(seed: u64) -> Result<(), String> {
    let world = &mut cluster_with(seed, 4, 1, 1, |shape| {
        (shape.max_latency_us, shape.max_disk_us, shape.max_store_us) = (1000, 1000, 1000);
        (shape.settings.shards, shape.settings.lease) = (4, Duration::from_secs(3));
    });
    allow_rollbacks(world);
    stop_nodes(world, &[(3, 0)])?;
    play(world, 1000);
    stop_nodes(world, &[(2, 0)])?;
    play(world, 1000);
    (0..2).for_each(|host| world.power_off(host));
    let since = world.env.now;
    (0..3).for_each(|host| world.boot(host));
    while status(world).worldline == WorldLine(1) {
        assert!(world.env.now - since < Duration::from_secs(30), "there is no rollback");
        if status(world).shards[2].placement.phase == tidemark_proto::Phase::Serving {
            return Err("a shard may use its versions again before the rollback".into());
        }
        play(world, 10);
    }
    start_again(world, [3])
}

#[test]
fn no_shard_enters_service_before_the_rollback_of_a_record_that_may_be_a_copy() {
    super::long_jobs::guards_against(
        "serve before a copy's rollback",
        start_with_some_shards_in_service,
    );
}

/// The leader's config names another coordinator, whose node runs none, as in the middle of a move.
#[test]
fn a_stopping_leader_does_not_count_on_a_successor_that_does_not_run() {
    for (seed, copies) in (0..3).flat_map(|seed| [(seed, 1), (seed, 2)]) {
        let world = &mut cluster_with(seed, 3, copies, 2, |shape| shape.settings.shards = 3);
        let first = leader(world);
        let other =
            world.processes().find(|it| it.role == Role::Coordinator && it.me.host != first);
        world.kill(other.unwrap().me.pid, true, Duration::from_secs(3600));
        stop_nodes(world, &[(first, 0), (1 - first, 4000), (2, 4000)]).unwrap();
        (0..3).for_each(|host| world.boot(host));
        play(world, 3000);
        assert_eq!(status(world).worldline, WorldLine(1), "seed {seed}, {copies} copies");
        start_again(world, []).unwrap();
    }
}

#[test]
fn a_stopping_leader_releases_no_shard_if_a_successor_runs() {
    for seed in 0..3 {
        let world = &mut cluster_with(seed, 3, 2, 2, |shape| shape.settings.shards = 3);
        let first = leader(world);
        let epochs = |world: &World| -> Vec<_> {
            status(world).shards.iter().map(|it| it.placement.epoch).collect()
        };
        let before = epochs(world);
        let own = world.processes().find(|it| (it.me.host, it.role) == (first, Role::Coordinator));
        world.stop(own.unwrap().me.pid);
        play(world, 3000);
        assert_eq!(epochs(world), before, "seed {seed}");
        start_again(world, []).unwrap();
    }
}

pub(super) fn cut_off_the_store(world: &mut World) {
    let hosts = 0..world.env.nodes;
    world.env.network.cuts.extend(hosts.map(|host| (host, crate::sim::env::STORE_HOST)));
}

#[test]
fn a_stop_just_after_the_shared_store_has_gone_costs_no_rollback() {
    let story = |seed, has_leader: bool| {
        let world = &mut cluster(seed, 3, 2, 3);
        allow_rollbacks(world);
        cut_off_the_store(world);
        let lost = world.processes().filter(|it| it.role == Role::Coordinator && !has_leader);
        for pid in lost.map(|it| it.me.pid).collect::<Vec<_>>() {
            world.kill(pid, true, Duration::from_millis(10));
        }
        play(world, 200);
        stop_or_give_up(world, &[(0, 0), (1, 0), (2, 0)]);
        go_on(world, &[0, 1, 2], 0)
    };
    (0..3).try_for_each(|seed| story(seed, true)).unwrap();
    let bug = "a stop does not wait for a leader without the store";
    long_jobs::guards_against(bug, |seed| story(seed, false));
}

#[test]
fn nor_does_that_of_one_node_after_another_while_the_store_stays_away() {
    for (seed, copies) in (0..3).flat_map(|seed| [(seed, 1), (seed, 2)]) {
        let world = &mut without_its_store(seed, 3, copies, true);
        let plan = [0, 1, 2].map(|turn| ((seed as usize + turn) % 3, 7000 * turn as u64));
        stop_nodes(world, &plan).unwrap();
        go_on(world, &[0, 1, 2], 0).unwrap_or_else(|why| panic!("{seed}, {copies}: {why}"));
    }
}

/// One node of three has gone, so either of the two witnesses may have a change alone.
#[test]
fn with_one_copy_a_stop_does_without_the_store_only_if_there_are_three_witnesses() {
    long_jobs::guards_against("a stop does without the store and a third witness", |seed| {
        let world = &mut cluster_with(seed, 3, 1, 3, |shape| shape.settings.shards = 3);
        allow_rollbacks(world);
        let gone = (leader(world) + 1) % 3;
        world.power_off(gone);
        play(world, 5000);
        cut_off_the_store(world);
        play(world, 200);
        let before = probe::times_reached("coordinator: takes the lead");
        stop_or_give_up(world, &[1, 2].map(|step| ((gone + step) % 3, 0)));
        match probe::times_reached("coordinator: takes the lead") == before {
            true => Ok(()),
            false => Err("it leads with two witnesses and no store".into()),
        }
    });
}

fn without_its_store(seed: u64, nodes: usize, copies: usize, may_fall_back: bool) -> World {
    let mut world = cluster_with(seed, nodes, copies, 3, |shape| {
        shape.may_fall_back = may_fall_back;
        (shape.settings.shards, shape.roaming) = (nodes + 2, nodes + 2);
        shape.on_crash = if seed == 1 { OnCrash::Rollback } else { OnCrash::Recover };
        shape.founders[1] = 2;
    });
    allow_rollbacks(&mut world);
    cut_off_the_store(&mut world);
    play(&mut world, 200);
    world
}

/// Lets the store work again, and starts `hosts` at once or after `late_ms`.
fn go_on(world: &mut World, hosts: &[Host], late_ms: u64) -> Result<(), String> {
    world.env.network.cuts.clear();
    play(world, late_ms);
    hosts.iter().for_each(|&host| world.boot(host));
    play(world, 5000);
    crate::sim::run::await_health(world)?;
    let has_rolled_back = status(world).worldline > WorldLine(1);
    start_again(world, [])?;
    if has_rolled_back { Err("the stop cost a rollback".into()) } else { Ok(()) }
}

#[test]
fn nor_does_that_of_a_node_which_is_still_away_when_the_store_is_back() {
    for copies in [1, 2] {
        long_jobs::guards_against("leave no last reports", |seed| {
            let world = &mut without_its_store(seed, 3, copies, false);
            let host = (leader(world) + seed as usize) % 3;
            stop_or_give_up(world, &[(host, 0)]);
            go_on(world, &[host], 8000)
        });
    }
}

#[test]
fn nor_does_that_of_a_node_whose_lease_outlasts_its_stop() {
    long_jobs::guards_against("wait out a long lease", |seed| {
        let world = &mut cluster_with(seed, 3, 1 + seed as usize % 2, 3, |shape| {
            (shape.settings.shards, shape.settings.lease) = (3, Duration::from_secs(6));
            shape.may_fall_back = false;
        });
        allow_rollbacks(world);
        cut_off_the_store(world);
        play(world, 200);
        let host = (leader(world) + 1) % 3;
        stop_or_give_up(world, &[(host, 0)]);
        go_on(world, &[host], 15_000)
    });
}

/// The leader stays, since its store only hangs. So the workers keep to their relays, which stop with them.
#[test]
fn nor_does_that_of_a_node_whose_last_reports_go_by_a_relay() {
    for seed in 0..12 {
        let world = &mut cluster_with(seed, 4, 1, 3, |shape| {
            (shape.settings.shards, shape.is_large, shape.may_fall_back) = (4, true, false);
        });
        allow_rollbacks(world);
        world.env.store.stalled_until = world.env.now + Duration::from_secs(9);
        let host = (leader(world) + 1 + seed as usize % 3) % 4;
        stop_or_give_up(world, &[(host, 200)]);
        go_on(world, &[host], 9000).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
    }
}

#[test]
fn nor_does_that_of_a_cluster_which_starts_again_without_one_node() {
    let world = &mut without_its_store(0, 5, 1, true);
    stop_or_give_up(world, &[0, 1, 2, 3, 4].map(|host| (host, 0)));
    (0..4).for_each(|host| world.boot(host));
    go_on(world, &[4], 8000).unwrap();
}

/// The standby says that it could follow, so no shard is released. It then dies before each claim is done.
#[test]
fn a_stop_beside_a_successor_that_keeps_dying_costs_no_rollback() {
    let story = |seed| {
        let copies = 1 + seed as usize % 2;
        let world = &mut cluster_with(seed, 3, copies, 2, |shape| shape.settings.shards = 3);
        allow_rollbacks(world);
        let first = leader(world);
        let coordinator = |world: &World, host| {
            let is_it = |it: &&Process| (it.me.host, it.role) == (host, Role::Coordinator);
            world.processes().find(is_it).map(|it| it.me.pid)
        };
        world.stop(coordinator(world, first).unwrap());
        long_jobs::play_to_path(world, "coordinator: resigns");
        (0..3).for_each(|host| world.stop(worker_on(world, host)));
        while world.processes().any(|it| matches!(it.role, Role::Worker(_))) {
            if let Some(pid) = coordinator(world, 1 - first) {
                world.kill(pid, true, Duration::from_micros(500));
            }
            world.run_for(Duration::from_micros(900));
            (0..3).for_each(|host| world.cancel_restarts(host));
        }
        (0..3).for_each(|host| world.power_off(host));
        go_on(world, &[0, 1, 2], 0)
    };
    long_jobs::guards_against("a leader exits before its successor leads", story);
}

/// These disks may be a snapshot, whose original used the next versions of the stopped node's shard with
/// no new era. So the rollback must not take that shard's cut past what it had run.
#[test]
fn a_start_from_disks_commits_no_later_version_of_a_worker_that_gave_up_waiting() {
    for seed in 0..3 {
        let world = &mut cluster_with(seed, 5, 1, 3, |shape| {
            (shape.max_latency_us, shape.max_disk_us, shape.max_store_us) = (1000, 1000, 1000);
            (shape.settings.shards, shape.settings.lease) = (5, Duration::from_secs(3));
            shape.may_fall_back = false;
        });
        allow_rollbacks(world);
        cut_off_the_store(world);
        play(world, 200);
        stop_or_give_up(world, &[(4, 0)]);
        (0..4).for_each(|host| world.power_off(host));
        world.env.network.cuts.clear();
        let (_, reached) = probe::observe(None, || {
            (0..5).for_each(|host| world.boot(host));
            play(world, 8000);
        });
        assert!(status(world).worldline > WorldLine(1), "seed {seed}");
        let closing = [
            "tail: a shard is adopted",
            "coordinator: a flush closes a shard",
            "coordinator: releases a shard for an owner that has stopped",
        ];
        assert_eq!(closing.iter().find(|&&path| reached.contains_key(path)), None, "seed {seed}");
        start_again(world, []).unwrap();
    }
}
