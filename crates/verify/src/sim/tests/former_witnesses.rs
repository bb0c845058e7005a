//! An old store names the witnesses of its day, and they must go on refusing it.

use tidemark_coordinator::Contents;
use tidemark_log::DiskImage;

use super::old_store::{CLAIMS, does_with, end, needs_the_rule, power_off_all};
use super::stops::stop_nodes;
use super::*;

pub(super) fn with_three_witnesses(
    seed: u64,
    nodes: usize,
    copies: usize,
    coordinators: usize,
) -> World {
    let mut world = cluster_with(seed, nodes, copies, coordinators, |shape| {
        (shape.settings.shards, shape.roaming, shape.max_witnesses) = (nodes, 1, 3);
        (shape.max_latency_us, shape.max_disk_us, shape.max_store_us) = (1000, 400, 4000);
    });
    allow_rollbacks(&mut world);
    world
}

/// A machine's disk, and the store of that moment.
pub(super) type Snapshot = (DiskImage, Contents);

pub(super) fn snapshot(world: &World, host: Host) -> Snapshot {
    (world.env.machines[host].disk.image(), world.env.store.copy())
}

pub(super) fn put_back(world: &mut World, host: Host, (disk, store): Snapshot) {
    world.env.machines[host].disk.restore(disk);
    world.env.store.put(world.env.now, store);
}

/// Stops the nodes from the last to the first, which leaves nodes 0 and 1 as the witnesses. It takes a
/// snapshot of each, and starts them again with node 1 last.
fn stop_in_turn(world: &mut World) -> Vec<Snapshot> {
    let hosts = 0..world.env.nodes;
    let plan: Vec<_> = hosts.clone().rev().zip((0..).step_by(2000)).collect();
    stop_nodes(world, &plan).unwrap();
    let snapshots = hosts.clone().map(|host| snapshot(world, host)).collect();
    hosts.for_each(|host| world.boot(host));
    await_health(world).unwrap();
    world.power_off(1);
    play(world, 2500);
    world.boot(1);
    await_health(world).unwrap();
    add_players(world);
    play(world, 500);
    snapshots
}

fn change_disk(world: &mut World, host: Host, disk: DiskImage) {
    world.power_off(host);
    world.env.machines[host].disk.restore(disk);
    world.boot(host);
    play(world, 200);
    await_health(world).unwrap();
}

/// Drains a node and throws its disk away, so that a new machine will have its id.
fn remove(world: &mut World, host: Host) {
    world.env.draining = Some(NodeId(host as u16));
    await_health(world).unwrap();
    while !status(world).uninformed.is_empty() {
        play(world, 100);
    }
    world.power_off(host);
    world.env.machines[host].disk.wipe();
    play(world, 500);
}

/// After a blackout, machine 0 goes back, and starts beside node 1 alone. The rest follow later.
fn claims_beside_node_1(bug: Option<&'static str>, world: &mut World, old: Snapshot) -> bool {
    power_off_all(world);
    put_back(world, 0, old);
    (0..2).for_each(|host| world.boot(host));
    if does_with(bug, world, 3000, CLAIMS) {
        return true;
    }
    (2..world.env.nodes).for_each(|host| world.boot(host));
    world.env.draining = None;
    end(world);
    false
}

/// Three nodes grow to five, and nodes 1 and 2 cease to be witnesses. Then each of those loses its disk.
fn claims_beside_new_disks(bug: Option<&'static str>, lose_disk: fn(&mut World, Host)) -> bool {
    let world = &mut with_three_witnesses(0, 3, 2, 1);
    let old = stop_in_turn(world).remove(0);
    world.env.nodes = 5;
    (3..5).for_each(|host| world.boot(host));
    for host in [1, 2] {
        await_health(world).unwrap();
        world.power_off(host);
        play(world, 8000);
    }
    (1..3).for_each(|host| world.boot(host));
    play(world, 3000);
    probe::observe(bug, || (1..3).for_each(|host| lose_disk(world, host)));
    power_off_all(world);
    put_back(world, 0, old);
    (0..3).for_each(|host| world.boot(host));
    if does_with(bug, world, 3000, CLAIMS) {
        return true;
    }
    (3..5).for_each(|host| world.boot(host));
    end(world);
    false
}

#[test]
fn former_witnesses_whose_disks_were_replaced_in_turn_do_not_vouch_for_an_old_store() {
    needs_the_rule("only witnesses are given the record", |bug| {
        claims_beside_new_disks(bug, |world, host| change_disk(world, host, DiskImage::default()))
    });
}

#[test]
fn nor_do_those_whose_disks_were_emptied_while_they_ran() {
    needs_the_rule("only witnesses are given the record", |bug| {
        claims_beside_new_disks(bug, |world, host| {
            world.env.machines[host].disk.wipe();
            play(world, 3000);
            await_health(world).unwrap();
        })
    });
}

#[test]
fn nor_does_a_new_machine_with_a_removed_nodes_id() {
    needs_the_rule("a check hears only the witnesses", |bug| {
        let world = &mut with_three_witnesses(0, 4, 2, 1);
        let old = stop_in_turn(world).remove(0);
        remove(world, 1);
        claims_beside_node_1(bug, world, old)
    });
}

#[test]
fn a_stop_in_turn_leaves_no_witness_that_could_vouch_for_itself_beside_an_old_etcd() {
    needs_the_rule("one machine goes on alone", |bug| {
        let story = || {
            let mut world = with_three_witnesses(0, 3, 1, 3);
            let old = stop_in_turn(&mut world).remove(0);
            (world, old)
        };
        let (mut world, old) = probe::observe(bug, story).0;
        power_off_all(&mut world);
        let own = world.env.machines[0].disk.image();
        put_back(&mut world, 0, old);
        world.boot(0);
        // Such a claim would also wait for every node, so that rule is left out.
        if does_with(Some("a check hears only the witnesses"), &mut world, 3000, CLAIMS) {
            return true;
        }
        (1..3).for_each(|host| world.boot(host));
        change_disk(&mut world, 0, own);
        end(&mut world);
        false
    });
}

#[test]
fn disks_may_fail_in_turn_and_ids_be_used_again_before_the_store_goes_back() {
    for seed in 0..24 {
        let dice = &mut Dice::new(seed);
        let nodes = dice.pick(&[4, 5]);
        let world = &mut with_three_witnesses(seed, nodes, 2, dice.pick(&[1, 3]));
        let old = stop_in_turn(world);
        for _ in 0..dice.within(0..4) {
            let host = dice.within(1..nodes);
            let disk = if dice.chance(0.5) { old[host].0.clone() } else { DiskImage::default() };
            change_disk(world, host, disk);
        }
        if dice.chance(0.5) {
            remove(world, dice.pick(&[1, 1, 2, 3]));
        }
        assert!(!claims_beside_node_1(None, world, old[0].clone()), "seed {seed}");
    }
}

#[test]
fn nodes_that_died_long_ago_do_not_slow_a_failover() {
    needs_the_rule("a long-dead node counts", |bug| {
        let world = &mut with_three_witnesses(0, 5, 2, 1);
        for host in [4, 3] {
            world.power_off(host);
            play(world, 10_000);
        }
        world.power_off(2);
        let has_failed_over = does_with(bug, world, 3000, "coordinator: fences a world-line");
        (2..5).for_each(|host| world.boot(host));
        end(world);
        !has_failed_over
    });
}
