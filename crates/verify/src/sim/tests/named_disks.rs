//! The record names each node's disk, so that no other speaks for the node or serves its shards.

use tidemark_log::DiskImage;
use tidemark_proto::ShardStatus;

use super::old_store::{CLAIMS, does_with, end, needs_the_rule, power_off_all, with_a_shard_each};
use super::*;
use crate::sim::run::settle;

type Bug = Option<&'static str>;

/// Restarts the node on `disk`, and gives the one that it had.
fn change_disk(world: &mut World, host: Host, disk: DiskImage) -> DiskImage {
    world.power_off(host);
    let had = world.env.machines[host].disk.image();
    world.env.machines[host].disk.restore(disk);
    world.boot(host);
    had
}

fn restart(world: &mut World, host: Host) {
    world.power_off(host);
    world.boot(host);
}

/// Nodes 0 and 2 commit what node 1 misses, and the store loses that. Then they start on these disks.
fn claims_with(bug: Bug, world: &mut World, disks: [DiskImage; 2]) -> bool {
    await_health(world).unwrap();
    play(world, 300);
    world.power_off(1);
    let store = world.env.store.copy();
    play(world, 600);
    power_off_all(world);
    world.env.store.put(world.env.now, store);
    let own: Vec<_> = [0, 2]
        .into_iter()
        .zip(disks)
        .map(|(host, it)| (host, change_disk(world, host, it)))
        .collect();
    world.boot(1);
    for _ in 0..3 {
        if does_with(bug, world, 1000, CLAIMS) {
            return true;
        }
        [0, 2].into_iter().for_each(|host| restart(world, host));
    }
    own.into_iter().for_each(|(host, disk)| drop(change_disk(world, host, disk)));
    end(world);
    false
}

#[test]
fn a_disk_that_was_replaced_does_not_make_up_for_one_that_is_lost() {
    needs_the_rule("a check knows a witness only by its node", |bug| {
        let world = &mut with_a_shard_each(0, 3, 2, 1);
        let replaced = change_disk(world, 2, DiskImage::default());
        claims_with(bug, world, [DiskImage::default(), replaced])
    });
}

#[test]
fn two_copies_from_before_a_start_do_not_outvote_the_third_however_often_they_restart() {
    needs_the_rule("starts are not counted", |bug| {
        let world = &mut with_a_shard_each(0, 3, 2, 1);
        let copies = [0, 2].map(|host| world.env.machines[host].disk.image());
        [0, 2].into_iter().for_each(|host| restart(world, host));
        claims_with(bug, world, copies)
    });
}

#[test]
fn nor_do_two_disks_that_were_replaced_while_their_nodes_ran() {
    needs_the_rule("a change of disk under a run is not counted", |bug| {
        let world = &mut with_a_shard_each(0, 3, 2, 1);
        let replaced = [0, 2].map(|host| {
            let disk = world.env.machines[host].disk.image();
            world.env.machines[host].disk.wipe();
            probe::observe(bug, || play(world, 2000));
            await_health(world).unwrap();
            disk
        });
        claims_with(bug, world, replaced)
    });
}

/// Node 2 has a new disk, and node 1 fails before it hears of that.
fn rolls_back_with_a_new_disk(bug: Bug, seed: u64) -> bool {
    let world = &mut with_a_shard_each(seed, 3, 2, 1);
    change_disk(world, 2, DiskImage::default());
    let mut step = || probe::observe(bug, || world.run_for(Duration::from_micros(40))).1;
    assert!((0..100_000).any(|_| step().contains_key("coordinator: replaces a node's disk")));
    world.power_off(1);
    probe::observe(bug, || play(world, 300));
    let before = status(world).worldline;
    probe::observe(bug, || play(world, 3000));
    if status(world).worldline > before {
        return true;
    }
    world.boot(1);
    end(world);
    false
}

#[test]
fn a_new_disk_has_no_vote_until_a_majority_of_the_others_have_let_it_in() {
    for bug in ["a new disk is on record at once", "another disk's vote counts"] {
        needs_the_rule(bug, |bug| (0..4).any(|seed| rolls_back_with_a_new_disk(bug, seed)));
    }
}

/// Node 2 runs on a copy of its disk from the same start, from which all but one of its shards load.
fn serves_from_an_old_disk(bug: Bug) -> bool {
    let world = &mut cluster_with(0, 3, 1, 1, |shape| {
        shape.settings.shards = 6;
        // So that all of a shard's blocks are in its own directory.
        shape.retune = |mut tuning| {
            tuning.shared_log.direct_bytes = 0;
            tuning
        };
    });
    allow_rollbacks(world);
    let mut old = world.env.machines[2].disk.image();
    play(world, 1500);
    settle(world).unwrap();
    world.power_off(2);
    old.copy_dir(&world.env.machines[2].disk.image(), "shard-5");
    let own = change_disk(world, 2, old);
    for _ in 0..2 {
        probe::observe(bug, || play(world, 3000));
        let its = || status(world).shards.iter().filter(|it| it.placement.owner == NodeId(2));
        if its().any(ShardStatus::serves) {
            return true;
        }
        for problem in its().map(|it| it.problem.as_ref().unwrap()) {
            assert!(problem.contains("seems to be empty or old"), "{problem}");
        }
        restart(world, 2);
    }
    change_disk(world, 2, own);
    end(world);
    false
}

#[test]
fn with_one_copy_a_disk_from_the_same_start_that_lacks_a_commit_serves_nothing() {
    needs_the_rule("an old disk serves", serves_from_an_old_disk);
    needs_the_rule("a record makes an old disk seem new", serves_from_an_old_disk);
}

/// Node 8 of ten is no witness. It is stopped, and one of its three shards is damaged.
fn damage_a_shard_of_a_node_that_is_no_witness(seed: u64) -> Result<(), String> {
    let world = &mut cluster_with(seed, 10, 1, 1, |shape| {
        (shape.settings.shards, shape.roaming) = (30, 30);
        (shape.max_latency_us, shape.max_disk_us, shape.max_store_us) = (1000, 1000, 1000);
        shape.retune = |mut tuning| {
            tuning.shared_log.direct_bytes = 0;
            tuning
        };
    });
    allow_rollbacks(world);
    (0..4).for_each(|_| add_players(world));
    play(world, 2500);
    super::stops::stop_nodes(world, &[(8, 0)])?;
    let disk = &world.env.machines[8].disk;
    (0..20).for_each(|bits| assert!(disk.break_sectors(bits, 8, |it, _| it == "shard-24")));
    world.boot(8);
    play(world, 3000);
    let serve: Vec<_> = status(world).shards[24..27].iter().map(ShardStatus::serves).collect();
    (serve == [false, true, true]).then_some(()).ok_or(format!("its shards serve: {serve:?}"))
}

#[test]
fn with_one_copy_a_damaged_disk_serves_its_sound_shards_though_its_node_is_no_witness() {
    let story = damage_a_shard_of_a_node_that_is_no_witness;
    (0..3).for_each(|seed| story(seed).unwrap());
    super::zones::guards_in_some_seed("only a record shows a commit", story);
}

/// What it announced on the old disk is then on neither its own disk nor its store.
fn change_back_a_lone_nodes_disk_and_store(seed: u64) -> Result<(), String> {
    let world = &mut cluster(seed, 1, 1, 1);
    allow_rollbacks(world);
    let old = world.env.machines[0].disk.image();
    restart(world, 0);
    play(world, 1500);
    let store = world.env.store.copy();
    let own = change_disk(world, 0, old);
    play(world, 1500);
    world.env.store.put(world.env.now, store);
    change_disk(world, 0, own);
    await_health(world).unwrap();
    settle(world)?;
    end(world);
    Ok(())
}

#[test]
fn sessions_settle_after_a_lone_nodes_disk_and_store_have_both_been_changed_back() {
    let story = change_back_a_lone_nodes_disk_and_store;
    (0..8).for_each(|seed| story(seed).unwrap_or_else(|why| panic!("seed {seed}: {why}")));
    super::zones::guards_in_some_seed("a lone node shows clients a view from any disk", story);
}
