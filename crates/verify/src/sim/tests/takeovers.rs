//! Changes of leader that take less than a lease, and short leases that take no slow machine for dead.

use std::sync::Arc;

use tidemark_dpr::Incarnation;
use tidemark_proto::ShardStatus;
use tidemark_worker::MarkFile;

use super::bad_links::leader;
use super::broken_store::{leads_within, restart_on};
use super::long_jobs::{guards_against, play_to_path};
use super::zones::{guards_in_some_seed, within};
use super::*;
use crate::sim::env::STORE_HOST;

type Outcome = Result<(), String>;

const LEADS: &str = "coordinator: takes the lead";
const SHORT_LEASE: Duration = Duration::from_millis(100);
const DEFAULT_LEASE: Duration = Duration::from_millis(600);

/// Six nodes in three zones, on the network and disks of one data centre. The store gets only notes of their commits.
fn six_nodes(seed: u64, lease: Duration) -> World {
    six_nodes_with(seed, lease, |_| {})
}

fn pass_late_store(shape: &mut Shape) {
    shape.waits_for_store = false;
}

fn six_nodes_with(seed: u64, lease: Duration, adjust: fn(&mut Shape)) -> World {
    cluster_with(seed, 6, 2, 3, |shape| {
        adjust(shape);
        (shape.zones, shape.settings.shards, shape.roaming) = (&[0, 1, 2], 12, 12);
        (shape.max_latency_us, shape.max_disk_us, shape.max_store_us) = (500, 2000, 4000);
        (shape.settings.lease, shape.has_mirrors) = (lease, true);
        (shape.retune, shape.store_bytes_per_swap) = (|_| Default::default(), 0);
    })
}

/// From the other nodes and the store. Gives its nodes.
fn cut_off_zone_of(world: &mut World, host: Host) -> Vec<Host> {
    let zone = world.env.zone_around(host);
    for other in (0..6).filter(|host| !zone.contains(host)).chain([STORE_HOST]) {
        world.env.network.cuts.extend(zone.iter().flat_map(|&it| [(it, other), (other, it)]));
    }
    zone
}

fn end(world: &mut World) -> Outcome {
    await_health(world)?;
    world.env.history.faults[0].ended = world.env.now;
    finish(world).map(drop)
}

/// Every shard must serve and commit within `limit_ms`, and no surviving worker's lease may lapse.
fn lose_the_leaders_zone(seed: u64, lease: Duration, limit_ms: u64, stalls_store: bool) -> Outcome {
    let world =
        &mut six_nodes_with(seed, lease, if stalls_store { pass_late_store } else { |_| {} });
    allow_rollbacks(world);
    play(world, 7 * seed);
    let zone = world.env.zone_around(leader(world));
    zone.iter().for_each(|&host| world.power_off(host));
    if stalls_store {
        world.env.store.stalled_until = world.env.now + Duration::from_secs(2);
    }
    let highest = status(world).shards.iter().map(|it| it.version).max();
    let is_back = |it: &ShardStatus| it.serves() && Some(it.committed) >= highest;
    within(world, limit_ms, "every shard serves and commits", |world| {
        status(world).worldline > WorldLine(1) && status(world).shards.iter().all(is_back)
    })?;
    play(world, 3000);
    for (node, call) in status(world).close_calls() {
        if zone.contains(&node.0.into()) {
            assert!(call.silence > lease);
        } else if call.renewal >= lease {
            return Err(format!("node {node} stopped answering: {call:?}"));
        }
    }
    assert_eq!(status(world).worldline, WorldLine(2));
    zone.iter().for_each(|&host| world.boot(host));
    end(world)
}

#[test]
fn a_standby_leads_before_any_lease_lapses() {
    guards_against("only the store shows a leader", |seed| {
        lose_the_leaders_zone(seed, SHORT_LEASE, 300, false)?;
        lose_the_leaders_zone(seed, DEFAULT_LEASE, 900, false)
    });
}

#[test]
fn it_may_do_so_while_the_store_elects_a_leader_of_its_own() {
    guards_against("never lead without the store", |seed| {
        lose_the_leaders_zone(seed, SHORT_LEASE, 300, true)?;
        lose_the_leaders_zone(seed, DEFAULT_LEASE, 900, true)
    });
}

/// Each zone has a relay, and the survivors reach the next leader through the lost one as often as not.
#[test]
fn workers_leave_the_relays_that_were_lost_with_the_leader() {
    let story = |seed, lease: Duration| {
        let world = &mut six_nodes_with(seed, lease, |shape| shape.is_large = true);
        allow_rollbacks(world);
        let zone = cut_off_zone_of(world, leader(world));
        play(world, 3000);
        let mut calls = status(world).close_calls();
        calls.retain(|node, _| !zone.contains(&node.0.into()));
        if calls.values().any(|it| it.renewal > lease.max(2 * SHORT_LEASE)) {
            return Err(format!("some stopped answering: {calls:?}"));
        }
        world.env.network.cuts.clear();
        end(world)
    };
    for lease in [SHORT_LEASE, DEFAULT_LEASE] {
        (0..6).try_for_each(|seed| story(seed, lease)).unwrap();
        guards_in_some_seed("a late grant checks no relay", |seed| story(seed, lease));
    }
}

/// Afterwards the store shows once more if every disk goes back.
#[test]
fn commits_may_pass_a_store_that_stalls_and_it_catches_up_under_the_same_leader() {
    guards_against("keep to a slow store", |seed| {
        let world = &mut six_nodes_with(seed, SHORT_LEASE, pass_late_store);
        let leads = probe::times_reached(LEADS);
        world.env.store.stalled_until = world.env.now + Duration::from_secs(2);
        let old: Vec<_> = (0..6).map(|host| world.env.machines[host].disk.image()).collect();
        for _ in 0..6 {
            add_players(world);
            let before = status(world).shards[0].version;
            within(world, 250, "it commits", |it| status(it).shards[0].committed >= before)?;
        }
        world.run_for(world.env.store.stalled_until - world.env.now);
        play(world, 100);
        assert_eq!(probe::times_reached("coordinator: goes back to its store"), 1);
        assert_eq!(probe::times_reached(LEADS), leads);
        allow_rollbacks(world);
        let own = restart_on(world, old);
        assert!(!leads_within(world, 3000), "it leads from the snapshot");
        restart_on(world, own);
        end(world)
    });
}

#[test]
fn a_leader_that_cannot_reach_the_store_commits_until_it_gives_way_to_one_that_can() {
    guards_against("a leader keeps the lead without its store", |seed| {
        let world = &mut six_nodes_with(seed, DEFAULT_LEASE, pass_late_store);
        let first = leader(world);
        world.env.network.cuts.extend([(first, STORE_HOST)]);
        let before = status(world).shards[0].version;
        within(world, 700, "it commits", |it| status(it).shards[0].committed >= before)?;
        within(world, 15_000, "another leads", |it| leader(it) != first && status(it).healthy)?;
        world.env.network.cuts.clear();
        end(world)
    });
}

#[test]
fn it_gives_way_sooner_if_commits_wait_for_the_store() {
    guards_against("a leader keeps the lead without its store", |seed| {
        let world = &mut six_nodes(seed, DEFAULT_LEASE);
        let first = leader(world);
        world.env.network.cuts.extend([(first, STORE_HOST)]);
        within(world, 4000, "another leads", |it| leader(it) != first && status(it).healthy)?;
        world.env.network.cuts.clear();
        end(world)
    });
}

/// A new leader announces its whole record.
fn announcements() -> u64 {
    probe::times_reached("coordinator: announces a change") + probe::times_reached(LEADS)
}

/// Only the store could show that snapshots of every disk lack a commit. Nor may a rollback or a new leader announce one.
#[test]
fn nothing_is_announced_that_a_late_store_lacks_whatever_the_lease() {
    let story = |seed, lease, loses_leader: bool| {
        let world = &mut six_nodes(seed, lease);
        allow_rollbacks(world);
        add_players(world);
        world.env.store.stalled_until = world.env.now + Duration::from_secs(3);
        play(world, 20);
        let (before, lost) = (announcements(), (leader(world) + usize::from(!loses_leader)) % 6);
        play(world, 1000);
        world.power_off(lost);
        play(world, 1900);
        if announcements() != before {
            return Err("a commit has passed the store".into());
        }
        within(world, 2500, "it commits again", |_| announcements() > before)?;
        world.boot(lost);
        end(world)
    };
    guards_against("announce what a late store lacks", |seed| story(seed, SHORT_LEASE, false));
    guards_against("a claim passes a late store", |seed| story(seed, DEFAULT_LEASE, true));
}

#[test]
fn a_store_that_stays_away_is_waived_and_the_next_leader_does_not_wait_for_it_again() {
    guards_against("never lead without the store", |seed| {
        let world = &mut six_nodes(seed, DEFAULT_LEASE);
        allow_rollbacks(world);
        super::stops::cut_off_the_store(world);
        play(world, 9000);
        let (before, first) = (announcements(), leader(world));
        within(world, 1500, "it commits", |_| announcements() > before)?;
        play(world, 500);
        assert!(status(world).close_calls().values().all(|it| it.renewal < DEFAULT_LEASE));
        world.power_off(first);
        within(world, 1000, "it rolls back", |it| status(it).worldline > WorldLine(1))?;
        world.env.network.cuts.clear();
        world.boot(first);
        end(world)
    });
}

/// It is written only now and then, for as long as it is too slow.
#[test]
fn a_stop_brings_a_slow_store_level() {
    guards_in_some_seed("a stop leaves the store behind", |seed| {
        let world = &mut cluster_with(seed, 3, 2, 3, |shape| shape.max_think_us = 400_000);
        allow_rollbacks(world);
        world.env.store.delay = Duration::from_millis(400);
        play(world, 8000 + 300 * seed);
        add_players(world);
        play(world, 300);
        super::stops::stop_or_give_up(world, &[(0, 0), (1, 0), (2, 0)]);
        let records = world.env.machines[..3]
            .iter()
            .filter_map(|it| MarkFile::new(Arc::new(it.disk.clone()), 0, Incarnation(0)).record());
        let newest = records.max_by_key(|it| it.revision).unwrap();
        let stored = world.env.store.copy().entries;
        if newest
            .entries
            .iter()
            .any(|(name, value)| stored.get(name).is_none_or(|it| it[..] != value[..]))
        {
            return Err("the store could not show that the disks had gone back".into());
        }
        world.env.store.delay = Duration::ZERO;
        (0..3).for_each(|host| world.boot(host));
        end(world)
    });
}

/// Its zone has two nodes, which agree with it that there is no leader. So it does without the store too.
#[test]
fn a_coordinator_that_returns_leaves_a_sound_leader_alone() {
    guards_in_some_seed("a claim overlooks a leader's grants", |seed| {
        let world = &mut six_nodes(seed, DEFAULT_LEASE);
        allow_rollbacks(world);
        let first = leader(world);
        let zone = cut_off_zone_of(world, (first + 1) % 3);
        let cut_coordinators = [(first, zone[0]), (zone[0], STORE_HOST)];
        play_to_path(world, "coordinator: does without its store");
        play(world, 1000);
        // The leader's heartbeats are the last to get through.
        world.env.network.cuts.retain(|cut| cut_coordinators.contains(cut));
        if leads_within(world, 8000) {
            return Err("it deposes the leader".into());
        }
        world.env.network.cuts.clear();
        end(world)
    });
}

/// Two of three witnesses go back to snapshots, and the third missed the last commits.
#[test]
fn a_claim_does_not_pass_a_late_store_unless_most_witnesses_have_kept_running() {
    guards_against("one sound witness does for a late store", |seed| {
        let world = &mut cluster_with(seed, 3, 2, 3, |shape| {
            (shape.max_latency_us, shape.max_disk_us, shape.max_store_us) = (500, 2000, 4000);
            pass_late_store(shape);
        });
        allow_rollbacks(world);
        let (first, third) = (leader(world), (leader(world) + 2) % 3);
        let pair = [first, (first + 1) % 3];
        world.hold(worker_on(world, third), world.env.now + Duration::from_millis(400));
        let old = pair.map(|host| world.env.machines[host].disk.image());
        play(world, 300);
        let own = pair.map(|host| world.env.machines[host].disk.image());
        let restart_pair_on = |world: &mut World, disks: [_; 2]| {
            pair.into_iter().for_each(|host| world.power_off(host));
            for (host, disk) in pair.into_iter().zip(disks) {
                world.env.machines[host].disk.restore(disk);
                world.boot(host);
            }
        };
        world.env.store.stalled_until = world.env.now + Duration::from_secs(2);
        restart_pair_on(world, old);
        if leads_within(world, 1900) {
            return Err("it leads, though only the store could show that the disks are old".into());
        }
        restart_pair_on(world, own);
        end(world)
    });
}

#[test]
fn a_short_lease_takes_no_held_up_worker_for_dead() {
    guards_against("a short lease shortens every wait", |seed| {
        let world = &mut six_nodes(seed, SHORT_LEASE);
        world.hold(worker_on(world, 4), world.env.now + Duration::from_secs(3));
        play(world, 3500);
        match status(world).worldline {
            WorldLine(1) => end(world),
            _ => Err("there is a rollback".into()),
        }
    });
}
