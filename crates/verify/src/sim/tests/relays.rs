//! A cluster that is run as a large cluster is. Whatever befalls its relays may cost only time.

use std::time::Duration;

use tidemark_dpr::{ShardId, probe};
use tidemark_proto::Trust;

use super::zones::{guards_in_some_seed, within};
use super::{allow_rollbacks, cluster_with, play, status, worker_on};
use crate::sim::env::{COORDINATOR_PORT, PLAYER_HOSTS};
use crate::sim::network::{Host, Pid};
use crate::sim::players::native::GameServer;
use crate::sim::run::finish;
use crate::sim::world::{Role, World};

/// Six nodes. The first three coordinate, and the others relay.
fn large_cluster(seed: u64) -> World {
    let mut world = cluster_with(seed, 6, 2, 3, |shape| {
        (shape.is_large, shape.settings.shards, shape.roaming) = (true, 6, 6);
    });
    assert_eq!(world.env.relays(), [3, 4, 5]);
    await_only_relays(&mut world);
    world
}

/// Until no worker has a link of its own to a coordinator.
fn await_only_relays(world: &mut World) {
    let is_so = |world: &World| {
        let network = &world.env.network;
        let mut owners = network.dialled(COORDINATOR_PORT).filter_map(|it| network.owner(it));
        owners.all(|pid| !matches!(world.process(pid).role, Role::Worker(_)))
    };
    let since = world.env.now;
    while !is_so(world) {
        assert!(world.env.now - since < Duration::from_secs(12), "a worker keeps its own link");
        play(world, 100);
    }
}

fn process(world: &World, host: Host, role: Role) -> Pid {
    world.processes().find(|it| (it.me.host, it.role) == (host, role)).unwrap().me.pid
}

fn pause(world: &mut World, host: Host, role: Role, millis: u64) {
    world.pause(process(world, host, role), world.env.now + Duration::from_millis(millis));
}

fn leader(world: &World) -> Host {
    status(world).leader.0.into()
}

#[track_caller]
fn commits_within(world: &mut World, millis: u64) {
    let committed = |world: &World| status(world).shards.iter().map(|it| it.committed).max();
    let before = committed(world);
    play(world, millis);
    assert!(committed(world) > before);
}

fn end(world: &mut World) {
    world.env.history.faults[0].ended = world.env.now;
    finish(world).unwrap();
}

#[test]
fn a_relay_that_is_killed_paused_or_cut_off_stops_no_commit_and_costs_no_rollback() {
    for seed in 0..9 {
        let (world, host) = (&mut large_cluster(seed), 3 + seed as usize / 3);
        match seed % 3 {
            0 => world.kill(process(world, host, Role::Relay), true, Duration::from_secs(4)),
            1 => pause(world, host, Role::Relay, 4000),
            _ => world.env.network.cuts.extend([(host, leader(world)), (leader(world), host)]),
        }
        play(world, 700);
        commits_within(world, 700);
        // Only their heartbeats now speak for these, by the relays that are left.
        for held in 0..3 {
            world.hold(worker_on(world, held), world.env.now + Duration::from_secs(2));
        }
        play(world, 2600);
        world.env.network.cuts.clear();
        end(world);
    }
}

#[test]
fn workers_do_without_relays_while_all_are_down_and_then_go_back_to_them() {
    for seed in 0..4 {
        let world = &mut large_cluster(seed);
        (3..6).for_each(|host| pause(world, host, Role::Relay, 5000));
        play(world, 3500);
        commits_within(world, 1000);
        play(world, 500);
        await_only_relays(world);
        end(world);
    }
}

#[test]
fn a_new_leader_keeps_the_links_that_workers_made_after_their_relays_stopped() {
    guards_in_some_seed("keep a worker's older link", |seed| {
        let world = &mut large_cluster(seed);
        let old = leader(world);
        pause(world, old, Role::Coordinator, 6000);
        (3..5).for_each(|host| pause(world, host, Role::Relay, 6000));
        let term = |world: &World| world.env.store.copy().entries["term"].clone();
        let before = term(world);
        within(world, 4000, "a standby has claimed", |world| term(world) != before)?;
        // A status takes a round of the witnesses.
        within(world, 500, "it gives a status", |world| leader(world) != old)
    });
}

#[test]
fn trying_relays_that_are_still_down_holds_up_no_commit() {
    for seed in 0..4 {
        let world = &mut large_cluster(seed);
        // One comes back long before the rest, and each worker has to find it.
        (3..5).for_each(|host| pause(world, host, Role::Relay, 30_000));
        pause(world, 5, Role::Relay, 11_000);
        play(world, 3500);
        let committed = |world: &World| status(world).shards.iter().map(|it| it.committed).min();
        let ((), reached) = probe::observe(None, || {
            for _ in 0..30 {
                let before = committed(world);
                play(world, 500);
                assert!(committed(world) > before, "seed {seed}");
            }
        });
        assert_eq!(reached["worker: goes back to a relay that has passed its trial"], 6);
        // A heartbeat keeps to its two relays, so some stay direct until those are back.
        play(world, 11_500);
        await_only_relays(world);
        end(world);
    }
}

#[test]
fn workers_do_without_relays_that_cannot_reach_the_coordinator_and_then_go_back_to_them() {
    for seed in 0..4 {
        let world = &mut cluster_with(seed, 6, 1, 1, |shape| {
            (shape.is_large, shape.settings.shards) = (true, 6);
        });
        let relays = world.env.relays();
        await_only_relays(world);
        allow_rollbacks(world);
        // All the other players may be waiting for the relays' shards, leaving nothing to commit.
        let is_reachable = |shard: &ShardId| {
            !relays.contains(&status(world).shards[shard.index()].placement.owner.0.into())
        };
        let reachable: Vec<_> = ShardId::all(6).filter(is_reachable).collect();
        assert_eq!(reachable.len(), 3);
        for &shard in &reachable {
            let client = (PLAYER_HOSTS[0], Role::Client, Trust::Client);
            world.spawn(client, |env, _, _| GameServer::new(env, 8).keeping_to(shard));
        }
        // They are half of the witnesses, so the last is cut off once the others have been dropped.
        let cut = |world: &mut World, hosts: &[Host], from: Host| {
            world.env.network.cuts.extend(hosts.iter().flat_map(|&it| [(it, from), (from, it)]));
        };
        [0, relays[2]].into_iter().for_each(|from| cut(world, &relays[..2], from));
        play(world, 5000);
        cut(world, &relays[2..], 0);
        play(world, 9000);
        // Long enough for the relays to be tried again.
        for _ in 0..12 {
            let before = status(world).shards.clone();
            play(world, 1500);
            for index in reachable.iter().map(|shard| shard.index()) {
                let has_committed = status(world).shards[index].committed > before[index].committed;
                assert!(has_committed, "seed {seed}, shard {index}");
            }
        }
        world.env.network.cuts.clear();
        play(world, 20_000);
        await_only_relays(world);
        end(world);
    }
}

#[test]
fn no_worker_joins_a_coordinator_directly_because_it_has_been_gone_for_long() {
    for seed in 0..12 {
        let world = &mut cluster_with(seed, 6, 1, 1, |shape| shape.is_large = true);
        await_only_relays(world);
        let millis = 2000 + 700 * seed;
        let coordinator = process(world, 0, Role::Coordinator);
        match seed % 2 {
            0 => world.kill(coordinator, true, Duration::from_millis(millis)),
            _ => pause(world, 0, Role::Coordinator, millis),
        }
        let ((), reached) = probe::observe(None, || play(world, millis + 8000));
        assert!(reached.contains_key("worker: sends a probe") || seed == 0, "seed {seed}");
        assert!(!reached.keys().any(|it| it.contains("worker: passes over")), "seed {seed}");
        end(world);
    }
}

/// Each pause is just long enough to break the relays' connections.
#[test]
fn no_worker_joins_a_coordinator_directly_because_it_answers_only_in_fits() {
    let ((), reached) = probe::observe(None, || {
        for seed in 0..8 {
            let world = &mut cluster_with(seed, 6, 1, 1, |shape| shape.is_large = true);
            await_only_relays(world);
            allow_rollbacks(world);
            for _ in 0..100 {
                pause(world, 0, Role::Coordinator, 300);
                play(world, 305);
            }
            end(world);
        }
    });
    assert!(reached["worker: sends a probe"] >= 10);
    assert!(!reached.keys().any(|it| it.contains("worker: passes over")));
}

#[test]
fn no_worker_passes_the_relays_over_because_the_leader_is_gone() {
    for seed in 0..6 {
        let world = &mut large_cluster(seed);
        let host = leader(world);
        match seed % 2 {
            0 => world.kill(process(world, host, Role::Coordinator), true, Duration::from_secs(3)),
            _ => pause(world, host, Role::Coordinator, 3000),
        }
        let ((), reached) = probe::observe(None, || play(world, 4000));
        assert!(reached.contains_key("coordinator: takes the lead"));
        assert!(!reached.keys().any(|it| it.contains("passes over relays")), "seed {seed}");
        end(world);
    }
}

#[test]
fn a_paused_relay_keeps_no_worker_from_a_new_leader() {
    for seed in 0..6 {
        let world = &mut large_cluster(seed);
        pause(world, 3 + seed as usize % 3, Role::Relay, 14_000);
        play(world, 1000);
        let old = process(world, leader(world), Role::Coordinator);
        world.kill(old, true, Duration::from_secs(3));
        play(world, 13_000);
        end(world);
    }
}

#[test]
fn coordinators_that_keep_losing_the_lead_of_a_large_cluster_give_it_longer() {
    let world = &mut large_cluster(0);
    let is_taken_over = |world: &mut World| {
        let before = leader(world);
        pause(world, before, Role::Coordinator, 800);
        play(world, 2500);
        leader(world) != before
    };
    assert_eq!([(); 4].map(|()| is_taken_over(world)), [true, true, false, false]);
    end(world);
}
