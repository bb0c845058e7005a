//! A zone that half fails, and is then lost.

use super::bad_links::{does_all_commit, leader};
use super::long_jobs::{guards_against, play_to_path};
use super::*;
use crate::sim::env::{FIRST_WORKER_PORT, STORE_HOST};
use crate::sim::half_broken::{HalfFailure, Kind, cluster};
use crate::sim::run::{note_fault, settle};

const THREE_ZONES: &[u8] = &[0, 1, 2];

/// Every path from the zone of `host` to the machines that are `far`.
fn failure(world: &World, host: Host, far: &[Host], kind: Kind, seconds: u64) -> HalfFailure {
    let zone = world.env.zone_around(host);
    let far = far.iter().filter(|it| !zone.contains(it));
    let paths = far.flat_map(|&far| zone.iter().map(move |&near| (near, far))).collect();
    HalfFailure { zone, kind, paths, flaps_every: None, lasts: Duration::from_secs(seconds) }
}

/// Restarts the other coordinators until this one leads.
fn lead_from(world: &mut World, host: Host) -> Result<(), String> {
    for _ in 0..20 {
        if leader(world) == host {
            return await_health(world).map(drop);
        }
        let others =
            world.processes().filter(|it| it.role == Role::Coordinator && it.me.host != host);
        for pid in Vec::from_iter(others.map(|it| it.me.pid)) {
            world.kill(pid, true, Duration::from_secs(2));
        }
        play(world, 3000);
    }
    panic!("node {host} never leads");
}

#[test]
fn the_rest_outlive_any_zone_that_half_fails() {
    let results = Campaign { is_half_broken: true, ..Campaign::default() }.run(0..70);
    assert!(results.failures.is_empty(), "{results}");
}

#[test]
fn a_zone_that_cannot_call_the_others_workers_loses_its_shards_and_takes_none_of_theirs() {
    for nodes in [5, 6] {
        let world = &mut cluster(0, (nodes, THREE_ZONES), Campaign::default()).unwrap();
        let (host, all) = (usize::from(leader(world) == 0), Vec::from_iter(0..nodes));
        failure(world, host, &all, Kind::WorkerPort, 25).play(world).unwrap();
    }
}

/// One zone is lost, and the workers of the other two are cut apart.
#[test]
fn copies_that_cannot_be_reached_are_no_reason_to_commit_in_one_zone() {
    guards_against("a zone that cannot be reached is lost", |seed| {
        let world = &mut cluster(seed, (5, THREE_ZONES), Campaign::default())?;
        let host = usize::from(leader(world) == 0);
        world.power_off(2);
        play(world, 8000);
        let both_ways = |(a, b)| [(a, b, FIRST_WORKER_PORT), (b, a, FIRST_WORKER_PORT)];
        let paths = failure(world, host, &[0, 1, 3, 4], Kind::WorkerPort, 0).paths;
        world.env.network.firewalls.extend(paths.into_iter().flat_map(both_ways));
        play(world, 30_000);
        if probe::times_reached("coordinator: a shard goes on in one zone, or in two again") > 0 {
            return Err("one zone was enough".into());
        }
        world.env.network.firewalls.clear();
        world.boot(2);
        play(world, 20_000);
        await_health(world).map(drop)
    });
}

#[test]
fn a_leader_that_loses_one_path_and_then_dies_leaves_enough_witnesses() {
    for layout in [(3, &[][..]), (6, THREE_ZONES)] {
        guards_against("take the leader's word that a node is gone", |seed| {
            let world = &mut cluster(seed, layout, Campaign::default())?;
            let far = world.env.zone_around((leader(world) + 1) % 3);
            failure(world, leader(world), &far, Kind::Cut, 4).play(world).map(drop)
        });
    }
}

/// The leader hears one machine outside its zone, which the other machine of its zone cannot reach.
#[test]
fn a_leader_whose_zone_idles_more_machines_than_it_has_gives_way() {
    guards_against("a leader in the faulty zone stays", |seed| {
        let world = &mut cluster(seed, (5, THREE_ZONES), Campaign::default())?;
        lead_from(world, 1)?;
        let mut failure = failure(world, 1, &[0, 1, 2, 3, 4], Kind::Cut, 25);
        failure.paths.retain(|&path| path != (1, 3));
        failure.play(world).map(drop)
    });
}

#[test]
fn a_leader_that_is_cut_off_with_the_largest_zone_takes_no_node_for_lost() {
    guards_against("a leader with no majority finds nodes gone", |seed| {
        let world = &mut cluster(seed, (5, &[0, 1, 2, 0, 0]), Campaign::default())?;
        lead_from(world, 0)?;
        let mut failure = failure(world, 0, &[1, 2, STORE_HOST], Kind::Cut, 12);
        let back = Vec::from_iter(failure.paths.iter().map(|&(near, far)| (far, near)));
        failure.paths.extend(back);
        failure.play(world).map(drop)
    });
}

/// The leader, on node 0, does not hear node 2, and node 1 cannot call the leader's worker.
fn break_two_paths_to_the_leader(world: &mut World) {
    note_fault(world, "two paths to the leader's machine break");
    world.env.network.firewalls.push((1, 0, FIRST_WORKER_PORT));
    world.env.network.cuts.extend([(0, 2), (2, 0)]);
}

/// The cluster is idle, so the copies on the leader's machine lack nothing.
#[test]
fn a_shard_whose_only_other_copy_is_not_heard_is_loaded_elsewhere() {
    guards_against("a loaded shard waits for a copy that is not heard", |seed| {
        let world = &mut cluster(seed, (3, THREE_ZONES), Campaign::default())?;
        lead_from(world, 0)?;
        settle(world)?;
        play(world, 2000);
        break_two_paths_to_the_leader(world);
        play(world, 8000);
        let do_all_serve =
            status(world).shards.iter().all(|it| it.serves() && it.placement.owner != NodeId(2));
        do_all_serve.then_some(()).ok_or("a shard is out of service".into())
    });
}

/// The copies on the leader's machine lag, and the one whole copy that it hears can reach no other that it hears.
#[test]
fn a_leader_that_misses_one_machine_gives_way_if_that_keeps_a_shard_out_of_service() {
    guards_against("a failover mends any one silence", |seed| {
        let world = &mut cluster(seed, (3, THREE_ZONES), Campaign::default())?;
        lead_from(world, 0)?;
        break_two_paths_to_the_leader(world);
        play(world, 25_000);
        does_all_commit(world).then_some(()).ok_or("a shard does not commit".into())
    });
}

/// Two machines of different zones come back, and one is slower to get the record.
#[test]
fn newcomers_give_no_zone_half_of_the_witnesses() {
    guards_against("take the newcomers as they are ready", |seed| {
        let world = &mut cluster(seed, (5, THREE_ZONES), Campaign::default())?;
        lead_from(world, 2)?;
        note_fault(world, "machines are switched off");
        [3, 4].into_iter().for_each(|host| world.power_off(host));
        play(world, 10_000);
        world.env.network.lags.extend([(2, 4), (4, 2)].map(|it| (it, Duration::from_millis(90))));
        [3, 4].into_iter().for_each(|host| world.boot(host));
        play_to_path(world, "coordinator: changes its witnesses");
        play(world, 40);
        [0, 3].into_iter().for_each(|host| world.power_off(host));
        world.env.network.lags.clear();
        play(world, 15_000);
        does_all_commit(world).then_some(()).ok_or("a shard does not commit".into())
    });
}

#[test]
fn a_disk_that_hangs_in_an_idle_cluster_shows_and_gets_no_shard() {
    guards_against("overlook a hung disk", |seed| {
        let world = &mut cluster(seed, (4, &[]), Campaign::default())?;
        settle(world)?;
        world.env.machines[3].disk_stalled_until = world.env.now + Duration::from_secs(60);
        play(world, 3000);
        let owned = |world: &World| {
            status(world).shards.iter().filter(|it| it.placement.owner == NodeId(3)).count()
        };
        let (before, ClusterStatus { healthy, nodes_ready, .. }) = (owned(world), status(world));
        if *healthy || nodes_ready.contains(NodeId(3)) {
            return Err("it does not show".into());
        }
        world.env.draining = Some(NodeId(2));
        for _ in 0..50 {
            play(world, 100);
            assert!(owned(world) <= before, "it is given a shard");
        }
        Ok(())
    });
}
