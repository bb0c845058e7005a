//! A worker at its memory limit hands shards to others, under load and with no rollback.

use tidemark_proto::WorkerId;

use super::*;

const FULL: WorkerId = WorkerId { node: NodeId(0), index: 0 };

fn owners(world: &World) -> Vec<WorkerId> {
    status(world).shards.iter().map(|it| it.worker).collect()
}

/// Gives one worker half the memory that it uses, and `roomy` plenty. The others have no limit.
fn fill_one_worker(seed: u64, copies: usize, roomy: WorkerId) {
    let world = &mut cluster_with(seed, 3, copies, 1, |shape| {
        (shape.settings.shards, shape.roaming, shape.founders[0]) = (12, 12, 2);
        shape.has_memory_limits = true;
    });
    play(world, 1000);
    let (before, used) = (owners(world), status(world).workers[0].memory.unwrap().used_bytes);
    world.env.machines[0].memory_limits.insert(FULL.index, used as usize / 2);
    play(world, 3000);
    assert_eq!(Vec::from_iter(status(world).full_workers.iter().map(|it| it.0)), [FULL]);
    assert_eq!(owners(world), before, "nobody is known to have room");

    world.env.machines[usize::from(roomy.node.0)].memory_limits.insert(roomy.index, 1 << 30);
    play(world, 15_000);
    assert_eq!(status(world).full_workers, [], "seed {seed}");
    let moved = before.iter().zip(owners(world)).filter(|&(&from, to)| (from, to) == (FULL, roomy));
    assert!(moved.count() > 0, "seed {seed}");
    world.env.history.faults[0].ended = world.env.now;
    finish(world).unwrap();
}

#[test]
fn a_full_worker_hands_shards_to_another_node() {
    (0..4).for_each(|seed| {
        fill_one_worker(seed, 1 + seed as usize % 2, WorkerId { node: NodeId(2), index: 0 })
    });
}

#[test]
fn a_full_worker_hands_shards_to_another_worker_of_its_node() {
    (0..4).for_each(|seed| {
        fill_one_worker(seed, 1 + seed as usize % 2, WorkerId { index: 1, ..FULL })
    });
}
