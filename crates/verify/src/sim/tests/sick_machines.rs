//! A machine that keeps pausing, loses packets or answers slowly, and clusters that are only busy.

use std::time::Duration;

use tidemark_dpr::{NodeId, WorldLine};
use tidemark_node::OnCrash;

use super::bad_links::leader;
use super::long_jobs::{guards_against, play_until};
use super::zones::{await_leader_outside, guards_in_some_seed, within};
use super::{allow_rollbacks, cluster_with, play, status, worker_on};
use crate::sim::nemesis::pause_node;
use crate::sim::network::Host;
use crate::sim::run::{add_players, finish};
use crate::sim::world::{Role, World};

type Outcome = Result<(), String>;

pub(super) const NODES: usize = 6;
pub(super) const SICK: Host = 4;

pub(super) fn six_nodes(seed: u64) -> World {
    cluster_with(seed, NODES, 2, 3, |shape| {
        (shape.settings.shards, shape.roaming, shape.max_think_us) = (12, 12, 1_000_000);
        (shape.max_latency_us, shape.max_disk_us, shape.max_store_us) = (1000, 4000, 4000);
        shape.is_large = seed % 3 == 1;
        shape.on_crash = if seed % 3 == 2 { OnCrash::Recover } else { OnCrash::Rollback };
        shape.evict_stalled_after = Some(Duration::from_secs(4));
        shape.retune = |_| Default::default();
    })
}

pub(super) fn is_named(world: &World, host: Host) -> bool {
    status(world).workers[host].out_for.is_some()
}

fn owns_any(world: &World, host: Host) -> bool {
    status(world).shards.iter().any(|it| it.placement.owner == NodeId(host as u16))
}

pub(super) fn is_out(world: &World, host: Host) -> bool {
    is_named(world, host) && !owns_any(world, host)
}

pub(super) fn ensure(is_so: bool, otherwise: &str) -> Outcome {
    is_so.then_some(()).ok_or(otherwise.into())
}

fn pause_every(world: &mut World, host: Host, pause_ms: u64, period_ms: u64, times: u64) {
    for _ in 0..times {
        pause_node(world, host, world.env.now + Duration::from_millis(pause_ms));
        play(world, period_ms);
    }
}

pub(super) fn delay(world: &mut World, host: Host, ms: u64) {
    let paths = (0..NODES).filter(|&other| other != host).map(|other| (host, other));
    world.env.network.lags.extend(paths.map(|path| (path, Duration::from_millis(ms))));
}

fn heal_and_finish(world: &mut World, most_rollbacks: u64) -> Outcome {
    world.env.network.lags.clear();
    world.env.network.losses.clear();
    world.env.network.narrow_paths.clear();
    world.env.history.faults[0].ended = world.env.now;
    let rollbacks = finish(world)?.rollbacks;
    ensure(rollbacks <= most_rollbacks, &format!("there were {rollbacks} rollbacks"))
}

#[test]
fn a_machine_that_keeps_pausing_is_out_within_ten_seconds_and_stays_out() {
    guards_against("let a sick machine back", |seed| {
        let world = &mut six_nodes(seed);
        allow_rollbacks(world);
        pause_every(world, SICK, 1200, 3000, 3);
        for _ in 0..5 {
            ensure(is_out(world, SICK), "it is not out")?;
            pause_every(world, SICK, 1200, 8000, 1);
        }
        heal_and_finish(world, 2)
    });
}

#[test]
fn a_machine_that_pauses_seldom_costs_two_rollbacks() {
    guards_against("forget a silence", |seed| {
        let world = &mut six_nodes(seed);
        allow_rollbacks(world);
        pause_every(world, SICK, 1500, 11_000, 3);
        heal_and_finish(world, 2)
    });
}

#[test]
fn a_machine_that_is_slow_or_pauses_briefly_is_emptied_with_no_rollback() {
    guards_against("overlook a slow machine", |seed| {
        let world = &mut six_nodes(seed);
        pause_every(world, SICK, 330, 1000, 10);
        ensure(is_out(world, SICK), "the one that pauses is not out")?;
        delay(world, 3, 140);
        within(world, 10_000, "the slow one is out", |world| is_out(world, 3))?;
        heal_and_finish(world, 0)
    });
}

#[test]
fn a_machine_that_loses_packets_is_out_within_ten_seconds_even_if_it_leads() {
    for seed in 0..6 {
        let world = &mut six_nodes(seed);
        allow_rollbacks(world);
        let host = if seed < 3 { SICK } else { leader(world) };
        world.env.network.losses.insert(host, 0.4);
        let is_left = |world: &World| is_out(world, host) && leader(world) != host;
        assert_eq!(within(world, 10_000, "it is out", is_left), Ok(()), "seed {seed}");
        play(world, 10_000);
        assert!(is_left(world), "seed {seed}");
        assert_eq!(heal_and_finish(world, 2), Ok(()), "seed {seed}");
    }
}

#[test]
fn a_machine_that_loses_only_large_packets_either_way_is_out_even_if_it_leads() {
    for leads in [false, true] {
        guards_against("time only small packets", |seed| {
            let world = &mut six_nodes(seed);
            allow_rollbacks(world);
            let host = if leads { leader(world) } else { SICK };
            for other in (0..NODES).filter(|&other| other != host) {
                let paths = &mut world.env.network.narrow_paths;
                paths.extend((seed != 0).then_some((host, other)));
                paths.extend((seed != 2).then_some((other, host)));
            }
            within(world, 12_000, "it is out", |world| is_out(world, host))?;
            play(world, 5000);
            ensure(is_out(world, host) && status(world).healthy, "the rest do not go on")?;
            heal_and_finish(world, 1)
        });
    }
}

/// Only its path to the leader loses them, so it is not sick. Its joins are small, and keep arriving.
#[test]
fn a_worker_whose_reports_are_too_large_to_arrive_is_given_up_on() {
    guards_against("every join is a sign of work", |seed| {
        let world = &mut cluster_with(seed, 4, 2, 3, |shape| {
            (shape.settings.shards, shape.is_large, shape.max_think_us) = (160, false, 1_000_000);
            shape.retune = |_| Default::default();
        });
        allow_rollbacks(world);
        let path = (3, leader(world));
        world.env.network.narrow_paths.push(path);
        within(world, 12_000, "it has lost its shards", |world| !owns_any(world, 3))?;
        heal_and_finish(world, 1)
    });
}

/// As an egress rule would do it. Everybody reaches the machine, and it reaches the coordinators.
#[test]
fn a_machine_that_cannot_reach_its_copies_gets_no_shard_until_it_can() {
    guards_against("overlook a one-way cut", |seed| {
        let world = &mut six_nodes(seed);
        allow_rollbacks(world);
        let workers = status(world).workers.iter().map(|it| (it.worker.node.0.into(), it.member));
        let walls = workers.filter(|it| it.0 != SICK).map(|(to, it)| (SICK, to, it.address.port()));
        world.env.network.firewalls = walls.collect();
        within(world, 12_000, "it is out", |world| is_out(world, SICK))?;
        for _ in 0..45 {
            play(world, 1000);
            ensure(is_out(world, SICK), "it has a shard again")?;
        }
        ensure(status(world).healthy, "the rest are not healthy")?;
        world.env.network.firewalls.clear();
        within(world, 40_000, "it has shards again", |world| owns_any(world, SICK))?;
        heal_and_finish(world, 2)
    });
}

/// Node 0 then times only its path to node 1, and node 1 only its path to node 0.
#[test]
fn the_sick_one_of_the_last_two_coordinators_machines_is_blamed() {
    guards_against("blame a worker for its only hearer", |seed| {
        let world = &mut six_nodes(3 * seed);
        allow_rollbacks(world);
        world.power_off(2);
        play(world, 4000);
        delay(world, 1, 140);
        within(world, 10_000, "it is out", |world| is_out(world, 1))?;
        ensure(!is_named(world, 0), "the sound one is blamed")?;
        world.boot(2);
        heal_and_finish(world, 1)
    });
}

/// The new leader's machine times only the old one's, and may say so before the others name that.
#[test]
fn a_new_leader_blames_no_machine_for_its_only_hearer_whoever_reports_first() {
    guards_in_some_seed("excuse only later reports", |seed| {
        let world = &mut six_nodes(3 * seed);
        allow_rollbacks(world);
        world.power_off(2);
        play(world, 4000);
        let (sick, sound) = (leader(world), 1 - leader(world));
        let others = (0..NODES).filter(|&other| other != sick);
        world.env.network.narrow_paths.extend(others.flat_map(|it| [(sick, it), (it, sick)]));
        await_leader_outside(world, &[sick])?;
        within(world, 10_000, "it is out", |world| is_out(world, sick))?;
        ensure(!is_named(world, sound), "the sound one is blamed")
    });
}

#[test]
fn a_machines_own_relay_does_not_hide_that_it_is_slow() {
    guards_against("time a relay on the same machine", |seed| {
        let world = &mut cluster_with(seed, 3, 2, 3, |shape| {
            (shape.settings.shards, shape.is_large, shape.max_think_us) = (3, true, 1_000_000);
        });
        allow_rollbacks(world);
        let relay = world.processes().find(|it| it.role == Role::Relay).unwrap().me.host;
        delay(world, relay, 160);
        within(world, 10_000, "it is out", |world| is_out(world, relay))?;
        heal_and_finish(world, 0)
    });
}

#[test]
fn a_sick_machine_whose_shards_cannot_move_loses_them_in_a_rollback() {
    guards_against("wait for a sick machine's moves", |seed| {
        let world = &mut six_nodes(seed);
        allow_rollbacks(world);
        // Its event loop is held up too, so it hands nothing over.
        delay(world, SICK, 140);
        for _ in 0..3 {
            let worker = worker_on(world, SICK);
            world.hold(worker, world.env.now + Duration::from_millis(3300));
            play(world, 3290);
        }
        ensure(is_out(world, SICK), "it is not out")?;
        heal_and_finish(world, 1)
    });
}

#[test]
fn a_sick_machine_also_loses_the_shards_whose_other_copies_are_late_just_then() {
    guards_in_some_seed("evict only shards whose copies are prompt", |seed| {
        let world = &mut cluster_with(seed, NODES, 2, 3, |shape| {
            (shape.settings.shards, shape.is_large, shape.max_think_us) = (36, false, 1_000_000);
            (shape.max_latency_us, shape.max_disk_us, shape.max_store_us) = (1000, 4000, 4000);
            shape.retune = |_| Default::default();
        });
        allow_rollbacks(world);
        let hold = |world: &mut World, host, ms| {
            world.hold(worker_on(world, host), world.env.now + Duration::from_millis(ms));
        };
        let mut placements = status(world).shards.iter().map(|it| &it.placement);
        let copies = placements.find(|it| it.owner == NodeId(SICK as u16)).unwrap().copies.clone();
        delay(world, SICK, 140);
        hold(world, SICK, 12_000);
        play(world, 5000);
        for host in copies.iter().map(|it| it.0.into()).filter(|&it| it != SICK) {
            hold(world, host, 3500);
        }
        play(world, 6500);
        ensure(is_out(world, SICK), "it is not out")?;
        heal_and_finish(world, 1)
    });
}

#[test]
fn a_machine_gets_its_shards_back_once_it_is_well_and_stays_out_longer_after_a_relapse() {
    let world = &mut six_nodes(0);
    let stays = [(); 2].map(|()| {
        delay(world, SICK, 140);
        within(world, 10_000, "it is out", |world| is_out(world, SICK)).unwrap();
        world.env.network.lags.clear();
        let healed = world.env.now;
        within(world, 90_000, "it has shards again", |world| owns_any(world, SICK)).unwrap();
        (world.env.now - healed).as_secs()
    });
    assert!((30..45).contains(&stays[0]) && (60..75).contains(&stays[1]), "{stays:?}");
    heal_and_finish(world, 0).unwrap();
}

#[test]
fn nobody_is_blamed_while_every_machine_is_starved() {
    guards_against("judge a machine alone", |seed| {
        let world = &mut six_nodes(seed);
        for _ in 0..200 {
            let (host, pause) = (world.env.dice.within(0..NODES), world.env.dice.millis(100..250));
            pause_node(world, host, world.env.now + pause);
            play(world, 60);
            ensure(!(0..NODES).any(|host| is_named(world, host)), "a false alarm")?;
        }
        allow_rollbacks(world);
        heal_and_finish(world, 2)
    });
}

/// One worker's event loop is never free for long, as under a hot key or long scripts.
#[test]
fn a_machine_that_is_merely_full_is_not_blamed() {
    let world = &mut six_nodes(0);
    let worker = worker_on(world, SICK);
    for _ in 0..2400 {
        world.hold(worker, world.env.now + Duration::from_millis(240));
        play(world, 250);
        assert!(!(0..NODES).any(|host| is_named(world, host)));
    }
    assert_eq!(status(world).worldline, WorldLine(1));
    heal_and_finish(world, 0).unwrap();
}

/// A shard must leave a node whose disk has failed, while the only other place for it is a sick machine.
#[test]
fn a_shard_that_cannot_move_is_not_loaded_again_and_again() {
    guards_against("escape to a sick machine", |seed| {
        let world = &mut cluster_with(seed, 4, 2, 1, |shape| {
            (shape.settings.shards, shape.roaming, shape.is_large) = (3, 1, false);
            (shape.max_latency_us, shape.max_disk_us, shape.max_store_us) = (1000, 400, 4000);
            shape.retune = |_| Default::default();
        });
        allow_rollbacks(world);
        let placement = |world: &World| status(world).shards[0].placement.clone();
        let first = placement(world);
        let spare = (0..4).find(|&it| !first.copies.contains(&NodeId(it as u16))).unwrap();
        pause_every(world, spare, 700, 1400, 8);
        assert!(is_named(world, spare));
        let disk = world.env.machines[usize::from(first.owner.0)].disk.clone();
        disk.fail_syncs(true);
        play_until(world, 20, |world| placement(world).copies != first.copies);
        // The condemned copy catches up before its replacement does.
        disk.heal();
        world.env.machines[spare].disk_delay = Duration::from_secs(1);
        play(world, 2000);
        world.env.machines[spare].disk_delay = Duration::ZERO;
        play(world, 6000);
        let loads = placement(world).epoch.0 - first.epoch.0;
        ensure(loads == 1 && placement(world).owner != first.owner, &format!("{loads} loads"))?;
        world.env.history.faults[0].ended = world.env.now;
        finish(world).map(drop)
    });
}

#[test]
fn many_late_machines_are_emptied_a_few_at_a_time() {
    guards_against("empty every late machine at once", |seed| {
        let world = &mut cluster_with(seed, 18, 2, 3, |shape| {
            (shape.settings.shards, shape.is_large, shape.max_think_us) = (18, false, 1_000_000);
            (shape.max_latency_us, shape.max_disk_us, shape.max_store_us) = (1000, 4000, 4000);
            shape.retune = |_| Default::default();
        });
        allow_rollbacks(world);
        let late = [3, 6, 9, 12, 15];
        late.into_iter().for_each(|host| delay(world, host, 140));
        for _ in 0..200 {
            play(world, 50);
            let leaving = late.iter().filter(|&&it| is_named(world, it) && owns_any(world, it));
            ensure(leaving.count() <= 3, "too many are leaving at once")?;
        }
        ensure(late.iter().all(|&host| is_out(world, host)), "some are not out")?;
        heal_and_finish(world, 0)
    });
}

#[test]
fn shards_that_take_long_to_preload_leave_a_slow_machine_with_no_rollback() {
    guards_against("wait for a sick machine's preloads", |seed| {
        let world = &mut six_nodes(seed);
        allow_rollbacks(world);
        // A read of under 1 KiB takes no time, so the shards must first outgrow that.
        (0..3).for_each(|_| add_players(world));
        play(world, 10_000);
        world.env.machines.iter_mut().for_each(|it| it.read_time_per_kib = Duration::from_secs(6));
        delay(world, SICK, 140);
        let began = world.env.now;
        within(world, 10_000, "it is named", |world| is_named(world, SICK))?;
        within(world, 4800, "it is out", |world| is_out(world, SICK))?;
        ensure(world.env.now - began <= Duration::from_secs(10), "it left late")?;
        ensure(status(world).worldline == WorldLine(1), "it cost a rollback")
    });
}
