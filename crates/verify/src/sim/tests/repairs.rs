//! Disks that go bad under a running node, and stay bad for longer than a random run lasts.

use tidemark_dpr::probe;

use super::{cluster, play};
use crate::sim::run::{finish, settle};

/// An idle cluster's disks are harmed one after another, and at last it loses power.
fn rot(seed: u64, nodes: usize, copies: usize) -> Result<(), String> {
    let world = &mut cluster(seed, nodes, copies, 1);
    settle(world)?;
    for host in 0..nodes {
        (0..4).for_each(|_| world.env.machines[host].disk.damage(world.env.dice.bits()));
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
