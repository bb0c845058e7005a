//! The status names a gateway that could not get a write to some shard, though no client has tried.

use std::time::Duration;

use super::zones::within;
use super::{cluster_with, play, status};
use crate::sim::env::FIRST_WORKER_PORT;
use crate::sim::network::Host;
use crate::sim::world::{Role, World};

fn idle_nodes(nodes: usize) -> World {
    let mut world = cluster_with(0, nodes, 2, 1, |shape| {
        (shape.settings.shards, shape.has_path_checks, shape.is_large) = (nodes, true, false);
        shape.retune = |_| Default::default();
    });
    play(&mut world, 5000);
    assert!(named(&world).is_empty());
    world
}

/// Only the first three nodes run a gateway.
fn named(world: &World) -> Vec<Host> {
    let nodes = status(world).gateway_problems.iter().map(|(node, _)| node.0.into());
    nodes.filter(|&host| host < 3).collect()
}

fn is_named_until(world: &mut World, limit_ms: u64, mend: impl FnOnce(&mut World)) {
    within(world, limit_ms, "it is named", |world| named(world).contains(&1)).unwrap();
    for _ in 0..30 {
        play(world, 100);
        assert!(named(world).contains(&1) && !named(world).contains(&0));
    }
    mend(world);
    within(world, 4000, "nobody is named", |world| named(world).is_empty()).unwrap();
}

#[test]
fn a_gateway_that_cannot_call_one_owner_is_named_among_few_owners_or_many() {
    for (nodes, limit_ms) in [(4, 4000), (20, 14_000)] {
        let world = &mut idle_nodes(nodes);
        world.env.network.firewalls.push((1, 3, FIRST_WORKER_PORT));
        is_named_until(world, limit_ms, |world| world.env.network.firewalls.clear());
    }
}

#[test]
fn a_gateway_whose_path_to_an_owner_loses_large_packets_either_way_is_named() {
    for path in [(1, 3), (3, 1)] {
        let world = &mut idle_nodes(4);
        world.env.network.narrow_paths.push(path);
        is_named_until(world, 4000, |world| world.env.network.narrow_paths.clear());
    }
}

#[test]
fn a_gateway_that_hangs_is_named() {
    let world = &mut idle_nodes(4);
    let gateway = world.processes().find(|it| (it.me.host, it.role) == (1, Role::Gateway));
    world.pause(gateway.unwrap().me.pid, world.env.now + Duration::from_secs(7));
    is_named_until(world, 3000, |_| {});
}
