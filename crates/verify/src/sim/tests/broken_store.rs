//! A shared store that stays broken, as etcd may once a member has voted with an old disk.

use tidemark_log::DiskImage;
use tidemark_proto::Risk;

use super::long_jobs::guards_against;
use super::*;
use crate::sim::env::STORE_HOST;

const LEADS: &str = "coordinator: takes the lead";

fn three_nodes(seed: u64) -> World {
    let mut world = cluster_with(seed, 3, 2, 3, |shape| shape.max_think_us = 400_000);
    allow_rollbacks(&mut world);
    world
}

/// Whether every shard commits more over the next three seconds, with no change of leader.
fn commits_steadily(world: &mut World) -> bool {
    let before: Vec<_> = status(world).shards.iter().map(|shard| shard.committed).collect();
    let leads = probe::times_reached(LEADS);
    add_players(world);
    play(world, 3000);
    probe::times_reached(LEADS) == leads
        && status(world).shards.iter().zip(before).all(|(shard, old)| shard.committed > old)
}

fn end(world: &mut World) -> Result<(), String> {
    world.env.network.cuts.clear();
    (world.env.store.is_read_only, world.env.store.split) = (false, None);
    await_health(world)?;
    world.env.history.faults[0].ended = world.env.now;
    finish(world).map(drop)
}

/// It stops at once if so. It works only under `guards_against`.
pub(super) fn leads_within(world: &mut World, millis: u64) -> bool {
    let before = probe::times_reached(LEADS);
    (0..millis).any(|_| {
        play(world, 1);
        probe::times_reached(LEADS) > before
    })
}

/// Does what `tidemark accept no-etcd` does, and gives whether a coordinator came to lead.
fn accept_no_etcd(world: &mut World) -> bool {
    world.env.accepting = Some(Risk::NoEtcd);
    let leads = leads_within(world, 3000);
    world.env.accepting = None;
    leads
}

/// Node 0 comes back with an old disk while node 1 lags, and the store does not work from then on.
fn lose_the_store_to_an_old_disk(seed: u64) -> Result<(), String> {
    let world = &mut three_nodes(seed);
    world.power_off(1);
    let (disk, store) = (world.env.machines[0].disk.image(), world.env.store.copy());
    play(world, 800);
    [0, 2].into_iter().for_each(|host| world.power_off(host));
    world.env.machines[0].disk.restore(disk);
    world.env.store.put(world.env.now, store);
    match seed % 2 {
        0 => world.env.network.cuts.extend((0..3).map(|host| (host, STORE_HOST))),
        _ => world.env.store.is_read_only = true,
    }
    (0..3).for_each(|host| world.boot(host));
    // Every witness has restarted, so a store that cannot even be read takes an operator's word.
    if !world.env.store.is_read_only {
        assert!(!leads_within(world, 15_000));
        accept_no_etcd(world);
    }
    // The second time, it has lost the leader that did without the store.
    for _ in 0..2 {
        play(world, 15_000);
        if !commits_steadily(world) {
            return Err("nothing commits, though every node is up".into());
        }
        let problem = status(world).shards[0].problem.as_ref().unwrap();
        assert!(problem.contains("store is not working: a simulated"), "{problem}");
        let leader = usize::from(status(world).leader.0);
        world.power_off(leader);
        world.boot(leader);
    }
    play(world, 15_000);
    end(world)
}

#[test]
fn the_witnesses_alone_carry_the_cluster_until_a_broken_store_works_again() {
    guards_against("never lead without the store", lose_the_store_to_an_old_disk);
}

/// The first three machines each run a coordinator and a member of the store, so the second loss breaks that.
#[test]
fn the_last_coordinator_does_without_the_store_that_died_with_the_other_two() {
    guards_against("only coordinators can say that there is no leader", |seed| {
        let world = &mut cluster_with(seed, 9, 2, 3, |shape| shape.max_think_us = 400_000);
        allow_rollbacks(world);
        world.power_off(0);
        super::zones::within(world, 40_000, "the first loss is mended", |world| {
            let mut shards = status(world).shards.iter();
            shards.all(|it| it.problem.is_none() && !it.placement.copies.contains(&NodeId(0)))
        })?;
        world.power_off(1);
        world.env.network.cuts.extend((0..9).map(|host| (host, STORE_HOST)));
        // One that had heard the leader would not wait for the store to fail.
        let last = world.processes().find(|it| (it.me.host, it.role) == (2, Role::Coordinator));
        world.kill(last.unwrap().me.pid, true, Duration::from_millis(100));
        play(world, 20_000);
        if status(world).leader != NodeId(2) || !commits_steadily(world) {
            return Err("nothing commits, though seven of nine nodes are up".into());
        }
        [0, 1].into_iter().for_each(|host| world.boot(host));
        end(world)
    });
}

#[test]
fn a_standby_leaves_alone_a_leader_that_its_half_of_a_split_store_does_not_show() {
    for seed in 0..3 {
        let world = &mut three_nodes(seed);
        let standby = (usize::from(status(world).leader.0) + 1) % 3;
        world.env.store.split = Some((standby, world.env.store.copy()));
        assert!(probe::observe(None, || commits_steadily(world)).0, "seed {seed}");
        // Once the standby has taken over, each half names the coordinator that reads it.
        let others =
            world.processes().filter(|it| it.role == Role::Coordinator && it.me.host != standby);
        for pid in others.map(|it| it.me.pid).collect::<Vec<_>>() {
            world.pause(pid, world.env.now + Duration::from_millis(1500));
        }
        play(world, 3000);
        assert!(
            probe::observe(None, || commits_steadily(world)).0,
            "seed {seed}, after a takeover"
        );
        end(world).unwrap();
    }
}

#[test]
fn a_standby_that_is_cut_off_from_the_store_and_the_leader_does_not_take_over() {
    let world = &mut cluster_with(0, 5, 2, 3, |shape| shape.max_think_us = 400_000);
    allow_rollbacks(world);
    let leader = usize::from(status(world).leader.0);
    let standby = (leader + 1) % 3;
    world.env.network.cuts.extend([(standby, STORE_HOST), (standby, leader), (leader, standby)]);
    let (_, reached) = probe::observe(None, || play(world, 15_000));
    assert!(!reached.contains_key("coordinator: does without its store"));
    end(world).unwrap();
}

/// The only witness comes back with an old disk while the store is out of reach.
fn start_an_old_disk_without_the_store(seed: u64) -> Result<(), String> {
    let world = &mut cluster_with(seed, 2, 1, 2, |shape| shape.max_think_us = 400_000);
    allow_rollbacks(world);
    let leader = usize::from(status(world).leader.0);
    world.power_off(1 - leader);
    play(world, 3000);
    let old = world.env.machines[leader].disk.image();
    add_players(world);
    play(world, 1000);
    world.power_off(leader);
    let (own, store) = (world.env.machines[leader].disk.image(), world.env.store.copy());
    world.env.machines[leader].disk.restore(old);
    world.env.network.cuts.extend((0..2).map(|host| (host, STORE_HOST)));
    (0..2).for_each(|host| world.boot(host));
    if leads_within(world, 15_000) || accept_no_etcd(world) {
        return Err("it leads with the old disk's record".into());
    }
    assert_eq!(world.env.store.copy().entries.get("term"), store.entries.get("term"));
    world.power_off(leader);
    world.env.machines[leader].disk.restore(own);
    world.boot(leader);
    end(world)
}

#[test]
fn with_one_copy_an_old_disk_is_not_served_while_the_store_is_out_of_reach() {
    guards_against("do without the store with one copy", start_an_old_disk_without_the_store);
}

/// The store is intact, and would show that the disks are old.
fn start_a_snapshot_without_the_store(seed: u64) -> Result<(), String> {
    let world = &mut three_nodes(seed);
    let old: Vec<_> = (0..3).map(|host| world.env.machines[host].disk.image()).collect();
    let committed = |world: &World| status(world).shards[0].committed;
    let before = committed(world);
    add_players(world);
    play(world, 1000);
    assert!(committed(world) > before);
    let own = restart_on(world, old);
    world.env.network.cuts.extend((0..3).map(|host| (host, STORE_HOST)));
    // An order that ended before the cluster waited for one counts for nothing.
    if accept_no_etcd(world) || leads_within(world, 35_000) {
        return Err("it leads from the snapshot".into());
    }
    restart_on(world, own);
    assert!(!leads_within(world, 12_000));
    world.env.network.cuts.clear();
    assert!(leads_within(world, 4000), "it is slow to notice that the store is back");
    end(world)
}

/// Gives the disks that were taken out.
pub(super) fn restart_on(world: &mut World, mut disks: Vec<DiskImage>) -> Vec<DiskImage> {
    for (host, disk) in disks.iter_mut().enumerate() {
        world.power_off(host);
        let machine = &world.env.machines[host];
        machine.disk.restore(std::mem::replace(disk, machine.disk.image()));
    }
    (0..disks.len()).for_each(|host| world.boot(host));
    disks
}

#[test]
fn a_snapshot_of_every_disk_is_not_served_while_the_store_is_out_of_reach() {
    for bug in ["restarted witnesses do without the store", "an accepted risk stays accepted"] {
        guards_against(bug, start_a_snapshot_without_the_store);
    }
}

/// As when the member that leads etcd is on a machine with a slow link.
#[test]
fn the_leader_does_without_a_store_that_is_slow_until_it_is_quick_again() {
    guards_against("keep to a slow store", |seed| {
        let world = &mut three_nodes(seed);
        world.env.store.delay = Duration::from_millis(400 + 100 * seed);
        if leads_within(world, 12_000) {
            return Err("a standby took over, though its store is as slow".into());
        }
        for _ in 0..3 {
            if !commits_steadily(world) {
                return Err("commits wait for the slow store".into());
            }
            let problem = status(world).shards[0].problem.as_ref().unwrap();
            assert!(problem.contains("store is not working: each write takes"), "{problem}");
        }
        world.env.store.delay = Duration::ZERO;
        await_health(world)?;
        assert_eq!(status(world).worldline, WorldLine(1));
        end(world)
    });
}

/// As when etcd is overloaded. Whether a request would be slow is drawn anew every few milliseconds.
#[test]
fn it_does_the_same_if_the_store_is_slow_only_at_times() {
    guards_against("keep to a slow store", |seed| {
        let world = &mut three_nodes(seed);
        let play_overloaded = |world: &mut World, millis| {
            add_players(world);
            for _ in 0..millis / 2 {
                let is_slow = world.env.dice.chance([0.3, 0.6, 0.8][seed as usize]);
                world.env.store.delay = Duration::from_millis(if is_slow { 1250 } else { 0 });
                play(world, 2);
            }
        };
        play_overloaded(world, 25_000);
        let leads = probe::times_reached(LEADS);
        for _ in 0..10 {
            let before = probe::times_reached("coordinator: announces a change");
            play_overloaded(world, 1000);
            if probe::times_reached("coordinator: announces a change") == before {
                return Err("commits wait for the slow store".into());
            }
        }
        assert_eq!(probe::times_reached(LEADS), leads);
        world.env.store.delay = Duration::ZERO;
        end(world)
    });
}

#[test]
fn leases_do_not_wait_for_a_store_that_hangs() {
    guards_against("leases wait for the store", |seed| {
        const GRANTS: &str = "coordinator: grants a lease";
        let world = &mut cluster_with(seed, 3, 2, 3, |shape| {
            (shape.max_think_us, shape.may_fall_back) = (400_000, false);
        });
        allow_rollbacks(world);
        world.env.store.stalled_until = world.env.now + Duration::from_secs(3);
        play(world, 500);
        let before = probe::times_reached(GRANTS);
        play(world, 2000);
        if probe::times_reached(GRANTS) < before + 15 {
            return Err("the leases lapse".into());
        }
        end(world)
    });
}

/// With one witness, leases do wait for it.
#[test]
fn a_cluster_is_not_healthy_while_a_slow_store_makes_every_lease_late() {
    let world = &mut cluster_with(0, 1, 1, 1, |shape| shape.max_think_us = 400_000);
    allow_rollbacks(world);
    world.env.store.delay = Duration::from_millis(400);
    play(world, 5000);
    let problem = status(world).shards[0].problem.as_ref().expect("it is called healthy");
    assert!(problem.contains("its leases come too late"), "{problem}");
    world.env.store.delay = Duration::ZERO;
    end(world).unwrap();
}
