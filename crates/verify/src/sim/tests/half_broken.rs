//! A zone that half fails, and is then lost.

use super::bad_links::leader;
use super::long_jobs::guards_against;
use super::*;
use crate::sim::env::FIRST_WORKER_PORT;
use crate::sim::half_broken::{HalfFailure, Kind, cluster};
use crate::sim::run::settle;

const THREE_ZONES: &[u8] = &[0, 1, 2];

/// Every path from the zone of `host` to the machines that are `far`.
fn failure(world: &World, host: Host, far: &[Host], kind: Kind, seconds: u64) -> HalfFailure {
    let zone = world.env.zone_around(host);
    let far = far.iter().filter(|it| !zone.contains(it));
    let paths = far.flat_map(|&far| zone.iter().map(move |&near| (near, far))).collect();
    HalfFailure { zone, kind, paths, flaps_every: None, lasts: Duration::from_secs(seconds) }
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
