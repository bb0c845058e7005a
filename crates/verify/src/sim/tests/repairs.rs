//! Disks that go bad under a running node, and stay bad for longer than a random run lasts.

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_dpr::{NodeId, probe};
use tidemark_log::Limits;
use tidemark_node::admin::is_spare_copy;
use tidemark_proto::CopyState;
use tidemark_worker::Tuning;

use super::long_jobs::guards_against;
use super::{allow_rollbacks, cluster, cluster_with, play, status, worker_on};
use crate::history::Fault;
use crate::sim::run::{await_health, finish, note_fault, settle};
use crate::sim::shape::Shape;
use crate::sim::world::World;

/// An idle cluster's disks are harmed one after another, and at last it loses power.
fn rot(seed: u64, nodes: usize, copies: usize) -> Result<(), String> {
    let world = &mut cluster(seed, nodes, copies, 1);
    settle(world)?;
    for host in 0..nodes {
        (0..4).for_each(|_| world.env.machines[host].disk.damage(world.env.dice.bits()));
        // Parity mends most of that, but not this.
        world.env.machines[host].disk.break_sectors(seed, 8, |dir, _| dir == "shard-0");
        play(world, 10_000);
    }
    finish(world).map(drop)
}

#[test]
fn files_that_rot_under_an_idle_cluster_are_replaced_before_they_are_needed() {
    for (nodes, copies) in [(1, 1), (3, 2)] {
        for seed in 0..10 {
            rot(seed, nodes, copies).unwrap();
        }
        let is_lost =
            |seed| probe::observe(Some("never scrub"), || rot(seed, nodes, copies).is_err()).0;
        assert!(!cfg!(debug_assertions) || (0..500).any(is_lost), "the story needs no scrub");
    }
}

pub(super) fn black_out(world: &mut World) {
    note_fault(world, "a loss of power");
    (0..world.env.nodes).for_each(|host| world.power_off(host));
    (0..world.env.nodes).for_each(|host| world.boot(host));
}

/// Each node's files are meddled with in turn, under load, and no scrub or snapshot comes by to help.
fn meddle(seed: u64) -> Result<(), String> {
    let world = &mut cluster_with(seed, 3, 2, 1, |shape| {
        shape.retune = |drawn| Tuning {
            scrub_every: Duration::from_secs(3600),
            min_log_bytes: 1 << 30,
            ..drawn
        };
    });
    // A restart leaves older files behind it, which no write touches.
    allow_rollbacks(world);
    black_out(world);
    await_health(world)?;
    for host in 0..3 {
        (0..4).for_each(|_| world.env.machines[host].disk.meddle(world.env.dice.bits()));
        play(world, 1500);
        await_health(world)?;
    }
    // Before the load ends, since an idle copy is the easy case.
    black_out(world);
    finish(world).map(drop)
}

#[test]
fn files_that_are_meddled_with_under_a_busy_cluster_are_replaced_before_they_are_needed() {
    for seed in 0..10 {
        meddle(seed).unwrap();
    }
    let is_lost = |seed| probe::observe(Some("probe only idle copies"), || meddle(seed).is_err()).0;
    // About one seed in 110 shows it, and the search stops at the first.
    if cfg!(debug_assertions) {
        let seed = (0..2000).find(|&seed| is_lost(seed)).expect("the story needs no probe");
        meddle(seed).expect("the seed fails without the bug too");
    }
}

pub(super) fn copies_on(world: &World, host: usize) -> usize {
    let copies = status(world).shards.iter().flat_map(|shard| &shard.placement.copies);
    copies.filter(|&&node| node == NodeId(host as u16)).count()
}

/// Returns whether the cluster was healthy at each look from 17 to 20 s after a disk went bad.
fn spoil_a_disk(seed: u64, coordinators: usize, adjust: impl FnOnce(&mut Shape)) -> Vec<bool> {
    let world = &mut cluster_with(seed, 4, 2, coordinators, adjust);
    let (host, mut looks) = (seed as usize / 2, Vec::new());
    assert!(copies_on(world, host) > 0);
    let machine = &mut world.env.machines[host];
    match seed % 2 {
        0 => machine.disk.set_full(true),
        _ => machine.disk_stalled_until = world.env.now + Duration::from_secs(25),
    }
    play(world, 17_000);
    // An embedded store freezes with node 0's disk. Then nothing can be decided until it thaws.
    if (seed, coordinators) == (1, 1) {
        play(world, 8000);
        world.env.history.faults[0].ended = world.env.now;
    } else {
        for _ in 0..30 {
            play(world, 100);
            assert_eq!(copies_on(world, host), 0, "{:?}", status(world));
            looks.push(status(world).healthy);
        }
    }
    world.env.machines[host].disk.heal();
    finish(world).unwrap();
    looks
}

#[test]
fn a_disk_that_stays_full_or_frozen_loses_its_copies_and_shards_with_no_rollback() {
    for (seed, coordinators) in (0..8).flat_map(|seed| [(seed, 1), (seed, 3)]) {
        let looks = spoil_a_disk(seed, coordinators, |_| {});
        if looks.contains(&false) {
            // With the smallest limits, a sound copy is now and then left behind and refilled.
            assert!(looks.contains(&true), "seed {seed}: {looks:?}");
            let looks = spoil_a_disk(seed, coordinators, |shape| {
                shape.retune = |drawn| Tuning { log: Limits::default(), ..drawn };
            });
            assert!(!looks.contains(&false), "seed {seed}, with the usual limits: {looks:?}");
        }
    }
}

/// One node's disk answers every disk job, but `delay_ms` late, so it takes two blocks in that time.
/// Returns why its copies were said to fail, and how many it kept.
fn slow_down(seed: u64, delay_ms: u64) -> (BTreeSet<String>, usize) {
    let world = &mut cluster_with(seed, 4, 2, 3, |shape| {
        shape.max_disk_us = 4000;
        shape.retune = |_| {
            let log = Limits { log_window_bytes: 8192, retained_bytes: 8192, ..Limits::default() };
            Tuning { log, ..Tuning::default() }
        };
    });
    let (host, mut reasons) = (seed as usize % 4, BTreeSet::new());
    assert!(copies_on(world, host) > 0);
    world.env.machines[host].disk_delay = Duration::from_millis(delay_ms);
    for _ in 0..250 {
        play(world, 100);
        let states = status(world).shards.iter().filter_map(|shard| shard.state.as_ref());
        for copy in states.flat_map(|state| &state.copies) {
            if let CopyState::Failed(reason) = &copy.state {
                assert_eq!(copy.node, NodeId(host as u16), "{reason}");
                reasons.insert(reason.clone());
            }
        }
    }
    assert!(status(world).healthy, "seed {seed}: {:?}", status(world));
    let kept = copies_on(world, host);
    world.env.machines[host].disk_delay = Duration::ZERO;
    finish(world).unwrap();
    (reasons, kept)
}

#[test]
fn a_disk_that_is_merely_slow_loses_its_copies_with_no_rollback_unless_it_keeps_up() {
    for seed in 0..8 {
        let (reasons, kept) = slow_down(seed, 400);
        let is_slow = |reason: &String| reason.contains("slower than the shard's writes");
        assert!(!reasons.is_empty() && reasons.iter().all(is_slow), "seed {seed}: {reasons:?}");
        assert_eq!(kept, 0, "seed {seed}");

        let (reasons, kept) = slow_down(seed, 30);
        assert!(reasons.is_empty() && kept > 0, "seed {seed}: {reasons:?}");
    }
}

/// Random runs seldom draw these limits, and then only for some workers.
#[test]
fn copies_that_are_all_outrun_break_no_promise_and_catch_up_while_the_writes_go_on() {
    let ((), reached) = probe::observe(None, || {
        for seed in 0..16 {
            let world = &mut cluster_with(seed, 4, 2, 1, |shape| {
                (shape.settings.shards, shape.roaming, shape.max_disk_us) = (1, 1, 30_000);
                shape.retune = |tuning| Tuning {
                    checkpoint: Duration::from_millis(10),
                    log: Limits { log_window_bytes: 8192, retained_bytes: 20_000, ..tuning.log },
                    ..tuning
                };
            });
            play(world, 6000);
            if seed % 2 == 1 {
                allow_rollbacks(world);
                let owner = status(world).shards[0].placement.owner.0.into();
                world.power_off(owner);
                world.boot(owner);
                play(world, 3000);
                world.env.history.faults[0].ended = world.env.now;
            }
            finish(world).unwrap();
        }
    });
    assert!(reached["log: a copy falls too far behind"] >= 16);
    assert!(reached.contains_key("worker: defers a write for a copy that is outrun"));
}

/// The disks are alike, but one pauses for longer than the usual blocks last. The players' deadlines are
/// too short for their writes to wait that out.
#[test]
fn a_copy_that_is_catching_up_is_not_left_behind_again_by_writes_that_cannot_wait() {
    guards_against("keep no more for a catch-up", |seed| {
        let world = &mut cluster_with(seed, 3, 2, 1, |shape| {
            (shape.settings.shards, shape.roaming) = (1, 1);
            (shape.max_disk_us, shape.max_latency_us, shape.max_store_us) = (400, 100, 400);
            (shape.op_timeout, shape.min_checkpoint) =
                (Duration::from_millis(150), Duration::from_secs(3600));
            shape.retune = |_| Tuning {
                checkpoint: Duration::from_millis(10),
                log: Limits { log_window_bytes: 8192, retained_bytes: 16_384, ..Limits::default() },
                ..Tuning::default()
            };
        });
        world.env.machines.iter_mut().for_each(|it| it.disk_delay = Duration::from_millis(6));
        for _ in 0..5 {
            play(world, 2000);
            world.env.machines[2].disk_stalled_until = world.env.now + Duration::from_millis(200);
        }
        play(world, 1000);
        world.env.history.faults[0].ended = world.env.now;
        match probe::times_reached("log: a copy falls too far behind") {
            1 => finish(world).map(drop),
            times => Err(format!("it was left behind {times} times")),
        }
    });
}

/// The writes saturate disks that are alike, and every block is kept, so a copy that `misses` some
/// time's worth is never left behind. A shard can move to it only once it holds what is committed.
fn lag_under_writes(seed: u64, misses: fn(&mut World, Duration)) -> Result<(), String> {
    let world = &mut cluster_with(seed, 3, 2, 1, |shape| {
        (shape.settings.shards, shape.roaming) = (1, 1);
        (shape.max_disk_us, shape.max_latency_us, shape.max_store_us) = (400, 100, 400);
        shape.retune = |_| Tuning {
            checkpoint: Duration::from_millis(5),
            log: Limits { log_window_bytes: 8192, piece_bytes: 200, ..Limits::default() },
            ..Tuning::default()
        };
    });
    world.env.machines.iter_mut().for_each(|it| it.disk_delay = Duration::from_millis(20));
    allow_rollbacks(world);
    misses(world, Duration::from_secs(12));
    play(world, 13_000);
    let catches_up = (0..500).any(|_| {
        play(world, 20);
        let state = status(world).shards[0].state.as_ref();
        state.is_some_and(|it| it.holders.contains(&NodeId(2)))
    });
    if !catches_up {
        return Err("the copy still lags after ten seconds".into());
    }
    world.env.history.faults[0].ended = world.env.now;
    finish(world).map(drop)
}

#[test]
fn a_copy_that_has_been_away_catches_up_while_the_writes_go_on() {
    guards_against("help only a copy that was left behind", |seed| {
        lag_under_writes(seed, |world, time| world.kill(worker_on(world, 2), true, time))
    });
}

#[test]
#[should_panic(expected = "open bug E260: the copy still lags")]
fn a_copy_whose_disk_has_stalled_catches_up_while_the_writes_go_on() {
    let stall = |world: &mut World, time| {
        world.env.machines[2].disk_stalled_until = world.env.now + time;
    };
    for seed in 0..3 {
        lag_under_writes(seed, stall).unwrap_or_else(|why| panic!("open bug E260: {why}"));
    }
}

/// The window takes one chunk at a time, and a step reads about one receipt.
#[test]
fn a_refill_sends_its_receipts_in_full_chunks() {
    guards_against("send each step of receipts alone", |seed| {
        let world = &mut cluster_with(seed, 4, 2, 1, |shape| {
            (shape.settings.shards, shape.roaming, shape.has_late_attempts) = (1, 1, true);
            shape.extras.has_chains = true;
            (shape.max_disk_us, shape.max_latency_us, shape.max_store_us) = (400, 100, 400);
            shape.retune = |_| Tuning {
                snapshot_step_bytes: 64,
                snapshot_chunk_bytes: 8192,
                min_log_bytes: 50_000,
                log: Limits { snapshot_window_bytes: 4096, ..Limits::default() },
                ..Tuning::default()
            };
        });
        play(world, 5000);
        let placement = status(world).shards[0].placement.clone();
        let spare = (0..4).find(|&it| !placement.copies.contains(&NodeId(it))).unwrap();
        world.env.machines[usize::from(spare)].disk_delay = Duration::from_millis(120);
        world.env.draining = placement.copies.iter().copied().find(|&it| it != placement.owner);
        await_health(world)?;
        world.env.machines[usize::from(spare)].disk_delay = Duration::ZERO;
        finish(world).map(drop)
    });
}

#[test]
fn a_node_whose_disk_stays_full_is_tried_ever_less_often_and_is_used_again_once_mended() {
    let world = &mut cluster_with(0, 4, 2, 1, |shape| {
        (shape.settings.shards, shape.max_think_us, shape.roaming) = (8, 400_000, 8);
        (shape.max_latency_us, shape.max_store_us) = (1000, 400);
    });
    world.env.machines[1].disk.set_full(true);
    let (mut tried_at_s, mut had_copies) = (Vec::new(), true);
    for second in 0..300 {
        play(world, 1000);
        let has_copies = copies_on(world, 1) > 0;
        tried_at_s.extend((has_copies && !had_copies).then_some(second));
        had_copies = has_copies;
    }
    let [first, second, third] = tried_at_s[..] else { panic!("tried at {tried_at_s:?}") };
    assert!(third - second > (second - first) * 3 / 2, "tried at {tried_at_s:?}");

    world.env.machines[1].disk.heal();
    settle(world).unwrap();
    play(world, 270_000);
    assert!(status(world).shards.iter().any(|shard| shard.placement.owner == NodeId(1)));
    finish(world).unwrap();
}

#[test]
fn with_no_node_to_spare_the_status_says_why_a_copy_is_missing_and_a_new_node_takes_it() {
    let world = &mut cluster(0, 3, 2, 1);
    world.env.machines[2].disk.set_full(true);
    play(world, 12_000);
    for shard in &status(world).shards {
        let problem = shard.problem.as_ref().unwrap();
        let parts = ["2 of 3 copies: node 2 failed", "free some space", "add a node"];
        assert!(parts.iter().all(|part| problem.contains(part)), "{problem}");
    }
    world.env.nodes += 1;
    world.boot(3);
    await_health(world).unwrap();
    world.env.machines[2].disk.heal();
    finish(world).unwrap();
}

#[test]
fn a_drained_nodes_copy_is_not_called_spare_while_its_replacement_is_being_filled() {
    let (world, node) = (&mut cluster(0, 4, 2, 1), NodeId(2));
    // Shard 0 is kept on the first three nodes.
    world.env.draining = Some(node);
    // The operator tosses a coin before each attempt to give that order.
    while status(world).draining.is_empty() {
        world.env.machines[3].disk_stalled_until = world.env.now + Duration::from_millis(900);
        play(world, 10);
    }
    play(world, 800);
    let (status, shard) = (status(world), &status(world).shards[0]);
    assert!(shard.placement.copies.len() == 4 && shard.serves(), "{shard:?}");
    assert!(shard.placement.owner != node && !is_spare_copy(status, shard, node), "{shard:?}");
    finish(world).unwrap();
}

/// Three nodes are left, so the drained one keeps a copy of every shard.
#[test]
fn a_drain_ends_though_a_dead_node_is_still_on_record() {
    super::long_jobs::guards_against("a drain waits for a dead node", |seed| {
        let (world, node) = (&mut cluster(seed, 4, 2, 1), NodeId(1));
        allow_rollbacks(world);
        world.power_off(3);
        play(world, 8000);
        world.env.draining = Some(node);
        super::zones::within(world, 40_000, "it has only spare copies", |world| {
            let status = status(world);
            let mut held = status.shards.iter().filter(|it| it.placement.copies.contains(&node));
            status.draining.contains(&node) && held.all(|it| is_spare_copy(status, it, node))
        })?;
        world.boot(3);
        world.env.draining = None;
        await_health(world)?;
        world.env.history.faults[0].ended = world.env.now;
        finish(world).map(drop)
    });
}

const DRAINED: NodeId = NodeId(1);

fn with_a_drained_node(seed: u64) -> World {
    let mut world = cluster(seed, 4, 1 + seed as usize % 2, 1);
    world.env.draining = Some(DRAINED);
    await_health(&mut world).unwrap();
    world
}

fn is_member(world: &World) -> bool {
    status(world).workers.iter().any(|it| it.worker.node == DRAINED)
}

#[test]
fn a_drained_worker_that_is_stopped_leaves_the_view_and_may_come_back() {
    for seed in 0..6 {
        let world = &mut with_a_drained_node(seed);
        play(world, 6000);
        assert!(is_member(world));
        // Its gateway stays, so that every request must be served.
        let (worker, away) = (worker_on(world, 1), Duration::from_secs(8));
        match seed / 2 {
            0 => world.pause(worker, world.env.now + away),
            _ => world.kill(worker, true, away),
        }
        let ((), reached) = probe::observe(None, || play(world, 7000));
        assert!(!is_member(world) && reached["coordinator: dismisses a drained worker"] == 1);
        play(world, 2000);
        assert!(is_member(world) && status(world).draining == [DRAINED]);
        world.env.draining = None;
        finish(world).unwrap();
    }
}

#[test]
fn a_drained_node_that_loses_power_leaves_the_view_and_comes_back_with_no_rollback() {
    for seed in 0..12 {
        let world = &mut with_a_drained_node(seed);
        play(world, 1000);
        let began = world.env.now;
        world.power_off(1);
        play(world, 7000);
        assert!(!is_member(world) && status(world).healthy, "seed {seed}");
        world.boot(1);
        play(world, 2000);
        assert!(is_member(world) && status(world).draining == [DRAINED], "seed {seed}");
        // Its gateway's clients may go unanswered meanwhile, but nobody may lose anything.
        let (what, ended) = ("a drained node is off".into(), world.env.now);
        world.env.history.faults.push(Fault { what, began, ended, may_roll_back: false });
        world.env.draining = None;
        finish(world).unwrap();
    }
}
