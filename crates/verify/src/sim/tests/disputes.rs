//! More disks go back together than the witnesses allow for, and another still shows the later commits.

use std::sync::Arc;

use tidemark_coordinator::Contents;
use tidemark_dpr::Incarnation;
use tidemark_log::Volume;
use tidemark_proto::{Kept, Risk, ShardStatus};
use tidemark_worker::MarkFile;

use super::former_witnesses::{Snapshot, put_back, snapshot, with_three_witnesses};
use super::old_store::{CLAIMS, coordinator_on, does_with, end, needs_the_rule, power_off_all};
use super::stops::stop_nodes;
use super::*;
use crate::sim::env::{OPERATOR_HOST, STORE_HOST};
use crate::sim::run::{DISPUTE, settle};

const GIVES_UP: &str = "coordinator: an operator gives up another history";
const ONLY_IN_THE_STORE: &str = "a dispute is kept only in the store";

type Bug = Option<&'static str>;

fn snapshots(world: &World) -> Vec<Snapshot> {
    (0..world.env.nodes).map(|host| snapshot(world, host)).collect()
}

fn record_on(world: &World, host: Host) -> Option<Kept> {
    MarkFile::new(Arc::new(world.env.machines[host].disk.clone()), 0, Incarnation(0)).record()
}

/// Commits some more, and then loses all power. The operator looks away, since it would report the old
/// history's status as a breach.
fn go_on_until_a_blackout(world: &mut World) -> Vec<Snapshot> {
    await_health(world).unwrap();
    world.env.is_settling = false;
    add_players(world);
    play(world, 200);
    settle(world).unwrap();
    play(world, 3000);
    power_off_all(world);
    world.env.network.cuts.extend((0..world.env.nodes).map(|host| (host, OPERATOR_HOST)));
    snapshots(world)
}

fn end_on(world: &mut World, newest: Vec<Snapshot>) {
    power_off_all(world);
    play(world, 1000);
    world.env.network.cuts.clear();
    for (host, (disk, _)) in newest.into_iter().enumerate() {
        world.env.machines[host].disk.restore(disk);
    }
    (0..world.env.nodes).for_each(|host| world.boot(host));
    // If the other history has shown a commit, putting the disks back does not give it up.
    world.env.accepting = Some(Risk::LostCommits);
    assert!(does_with(None, world, 8000, CLAIMS));
    // The only note may be that of a node which the claim did not ask.
    play(world, 4000);
    world.env.accepting = None;
    end(world);
}

/// Nodes 0 and 1 lead from snapshots that name only them as witnesses. The last node, which has been
/// through so many `starts` since, is still off. Gives the first two's newest disks.
fn led_from_snapshots(nodes: usize, coordinators: usize, starts: usize) -> (World, Vec<Snapshot>) {
    let mut world = with_three_witnesses(0, nodes, 2, coordinators);
    let plan: Vec<_> = (0..nodes).rev().zip((0..).step_by(2000)).collect();
    stop_nodes(&mut world, &plan).unwrap();
    let old = snapshots(&world);
    for _ in 0..starts {
        power_off_all(&mut world);
        (0..3).for_each(|host| world.boot(host));
        play(&mut world, 3000);
    }
    (3..nodes).for_each(|host| world.boot(host));
    let mut newest = go_on_until_a_blackout(&mut world);
    for (host, old) in old.into_iter().enumerate().take(2) {
        put_back(&mut world, host, old);
        world.boot(host);
    }
    for _ in 0..2 {
        assert!(does_with(None, &mut world, 3000, CLAIMS));
        play(&mut world, 2500);
        restart_first_two(&mut world);
    }
    play(&mut world, 2500);
    newest.truncate(2);
    (world, newest)
}

fn restart_first_two(world: &mut World) {
    power_off_all(world);
    (0..2).for_each(|host| world.boot(host));
}

/// Whether the last node's record is overwritten, or the others lead again once it has gone.
fn is_evidence_ignored(bug: Bug, world: &mut World) -> bool {
    let last = world.env.nodes - 1;
    let record = record_on(world, last);
    world.boot(last);
    probe::observe(bug, || play(world, 3000));
    restart_first_two(world);
    record_on(world, last) != record || does_with(bug, world, 3000, CLAIMS)
}

#[test]
fn a_disk_with_later_commits_stops_an_old_history_until_the_newest_disks_are_back() {
    // With one start the old history has the higher term, and with five the lower.
    for (nodes, coordinators, starts) in [(3, 1, 1), (3, 3, 1), (3, 1, 5), (4, 1, 1), (4, 3, 5)] {
        let (mut world, newest) = led_from_snapshots(nodes, coordinators, starts);
        assert!(!is_evidence_ignored(None, &mut world), "{nodes} {coordinators} {starts}");
        power_off_all(&mut world);
        world.env.store.put(world.env.now, newest[0].1.clone());
        end_on(&mut world, newest);
    }
    for bug in ["later commits are no evidence", "a dispute is kept only in memory"] {
        needs_the_rule(bug, |bug| is_evidence_ignored(bug, &mut led_from_snapshots(4, 1, 1).0));
    }
}

#[test]
fn an_operator_may_give_those_commits_up_and_is_not_asked_again() {
    for (coordinators, starts) in [(1, 1), (1, 5), (3, 1), (3, 5)] {
        let world = &mut led_from_snapshots(4, coordinators, starts).0;
        let records = [2, 3].map(|host| record_on(world, host));
        world.boot(2);
        assert!(does_with(None, world, 3000, DISPUTE));
        world.env.accepting = Some(Risk::LostCommits);
        world.env.network.cuts.clear();
        assert!(does_with(None, world, 5000, CLAIMS), "{coordinators} {starts}");
        play(world, 3000);
        world.env.accepting = None;
        world.boot(3);
        assert!(!does_with(None, world, 5000, DISPUTE));
        assert!([2, 3].iter().zip(records).all(|(&host, old)| record_on(world, host) != old));
        await_health(world).unwrap();
    }
}

/// Every disk goes back to a snapshot of a running cluster, and etcd does not.
fn on_snapshots_beside_a_newer_store() -> (World, Vec<Snapshot>) {
    // With so many shards, some are idle.
    let mut world = cluster_with(0, 3, 2, 3, |shape| {
        (shape.settings.shards, shape.roaming, shape.max_disk_us) = (64, 1, 400);
    });
    allow_rollbacks(&mut world);
    settle(&mut world).unwrap();
    play(&mut world, 1000);
    let old = snapshots(&world);
    let newest = go_on_until_a_blackout(&mut world);
    for (host, (disk, _)) in old.into_iter().enumerate() {
        world.env.machines[host].disk.restore(disk);
        world.boot(host);
    }
    (world, newest)
}

#[test]
fn no_shard_serves_from_disks_that_are_all_behind_the_store() {
    needs_the_rule("disks that are behind the store serve", |bug| {
        let (mut world, newest) = on_snapshots_beside_a_newer_store();
        let world = &mut world;
        world.env.network.cuts.clear();
        probe::observe(bug, || play(world, 5000));
        if status(world).shards.iter().any(ShardStatus::serves) {
            return true;
        }
        end_on(world, newest);
        false
    });
}

#[test]
fn a_leader_that_did_without_etcd_does_not_overwrite_its_later_commits() {
    needs_the_rule("later commits are no evidence", |bug| {
        let (mut world, newest) = on_snapshots_beside_a_newer_store();
        let world = &mut world;
        world.env.network.cuts = (0..3).map(|host| (host, STORE_HOST)).collect();
        world.env.accepting = Some(Risk::NoEtcd);
        assert!(does_with(None, world, 30_000, CLAIMS));
        world.env.network.cuts = (0..3).map(|host| (host, OPERATOR_HOST)).collect();
        world.env.accepting = None;
        if does_with(bug, world, 5000, "coordinator: goes back to its store") {
            return true;
        }
        assert!(does_with(None, world, 1000, DISPUTE));
        end_on(world, newest);
        false
    });
}

/// Node 2 has stopped the other two, and is off again. Gives the store from before that.
fn stopped_by_a_node_that_is_off(
    bug: Bug,
    coordinators: usize,
    starts: usize,
) -> (World, Contents) {
    let mut world = led_from_snapshots(3, coordinators, starts).0;
    power_off_all(&mut world);
    play(&mut world, 100);
    let store = world.env.store.copy();
    (0..3).for_each(|host| world.boot(host));
    probe::observe(bug, || play(&mut world, 4000));
    world.power_off(2);
    (world, store)
}

fn cut_off_the_store(world: &mut World) {
    world.env.network.cuts = (0..world.env.nodes).map(|host| (host, STORE_HOST)).collect();
}

#[test]
fn doing_without_etcd_ends_no_dispute_until_an_operator_gives_the_commits_up() {
    for (starts, restarted) in [(1, 1), (5, 1), (1, 2), (5, 2)] {
        needs_the_rule(ONLY_IN_THE_STORE, |bug| {
            let world = &mut stopped_by_a_node_that_is_off(bug, 3, starts).0;
            cut_off_the_store(world);
            (0..restarted).for_each(|host| world.power_off(host));
            (0..restarted).for_each(|host| world.boot(host));
            // A coordinator that has read the store would know of the dispute by itself.
            (restarted..2).for_each(|host| pause_coordinator(world, host));
            world.env.accepting = Some(Risk::NoEtcd);
            if does_with(bug, world, 40_000, CLAIMS) {
                return true;
            }
            world.env.accepting = Some(Risk::LostCommits);
            assert!(does_with(None, world, 5000, GIVES_UP));
            world.env.accepting = Some(Risk::NoEtcd);
            assert!(does_with(None, world, 5000, CLAIMS));
            false
        });
    }
}

fn pause_coordinator(world: &mut World, host: Host) {
    let until = world.env.now + Duration::from_secs(30);
    world.pause(coordinator_on(world, host), until);
}

#[test]
fn an_empty_or_old_store_ends_no_dispute_until_an_operator_gives_the_commits_up() {
    for (coordinators, starts, is_empty) in
        [(1, 1, true), (1, 5, false), (3, 5, true), (3, 1, false)]
    {
        needs_the_rule(ONLY_IN_THE_STORE, |bug| {
            let (mut world, old) = stopped_by_a_node_that_is_off(bug, coordinators, starts);
            let world = &mut world;
            power_off_all(world);
            play(world, 100);
            world.env.store.put(world.env.now, if is_empty { Contents::default() } else { old });
            (0..2).for_each(|host| world.boot(host));
            if does_with(bug, world, 8000, CLAIMS) {
                return true;
            }
            world.env.network.cuts.clear();
            world.env.accepting = Some(Risk::LostCommits);
            assert!(does_with(None, world, 5000, CLAIMS));
            play(world, 3000);
            world.env.accepting = None;
            world.boot(2);
            await_health(world).unwrap();
            false
        });
    }
}

#[test]
fn a_node_on_the_stores_side_keeps_the_dispute_while_it_is_off_and_the_store_is_empty() {
    for (starts, is_given_up) in [(1, true), (5, true), (1, false), (5, false)] {
        let (mut world, newest) = led_from_snapshots(3, 3, starts);
        let world = &mut world;
        for (store, nodes) in
            [(newest[0].1.clone(), 3), (newest[0].1.clone(), 2), (Contents::default(), 2)]
        {
            power_off_all(world);
            play(world, 100);
            world.env.store.put(world.env.now, store);
            (0..nodes).for_each(|host| world.boot(host));
            assert!(!does_with(None, world, 8000, CLAIMS), "{starts} {nodes}");
        }
        if is_given_up {
            world.env.network.cuts.clear();
            world.env.accepting = Some(Risk::LostCommits);
            assert!(does_with(None, world, 5000, CLAIMS));
            play(world, 3000);
            world.env.accepting = None;
            world.boot(2);
            await_health(world).unwrap();
        } else {
            power_off_all(world);
            world.env.store.put(world.env.now, newest[0].1.clone());
            end_on(world, newest);
        }
    }
}

#[test]
fn etcds_later_commits_stop_the_cluster_even_when_it_is_down_again() {
    needs_the_rule(ONLY_IN_THE_STORE, |bug| {
        let (mut world, newest) = on_snapshots_beside_a_newer_store();
        let world = &mut world;
        cut_off_the_store(world);
        world.env.accepting = Some(Risk::NoEtcd);
        assert!(does_with(None, world, 30_000, CLAIMS));
        world.env.network.cuts = (0..3).map(|host| (host, OPERATOR_HOST)).collect();
        probe::observe(bug, || play(world, 6000));
        cut_off_the_store(world);
        power_off_all(world);
        (0..3).for_each(|host| world.boot(host));
        if does_with(bug, world, 40_000, CLAIMS) {
            return true;
        }
        world.env.accepting = None;
        end_on(world, newest);
        false
    });
}

/// Starts the first `nodes` afresh beside that store, and gives whether one of them claims it.
fn claims_with(bug: Bug, world: &mut World, store: Contents, nodes: usize) -> bool {
    power_off_all(world);
    play(world, 100);
    world.env.store.put(world.env.now, store);
    (0..nodes).for_each(|host| world.boot(host));
    // Two witnesses may rightly claim before a third node has joined, but not before one has synced a promise.
    world.env.machines[1].disk_stalled_until = world.env.now + Duration::from_millis(300);
    does_with(bug, world, 8000, CLAIMS)
}

#[test]
fn a_dispute_outlasts_both_the_disk_and_the_store_of_one_side() {
    needs_the_rule("a disk that is replaced gives its commits up", |bug| {
        let (mut world, newest) = led_from_snapshots(3, 3, 1);
        let world = &mut world;
        let (_, store) = snapshot(world, 0);
        assert!(!claims_with(None, world, store, 3));
        power_off_all(world);
        play(world, 100);
        let (own_disk, _) = snapshot(world, 2);
        world.env.machines[2].disk.wipe();
        if claims_with(bug, world, Contents::default(), 3) {
            return true;
        }
        power_off_all(world);
        play(world, 100);
        world.env.machines[2].disk.restore(own_disk);
        world.env.store.put(world.env.now, newest[0].1.clone());
        end_on(world, newest);
        false
    });
}

#[test]
fn commits_that_only_the_store_showed_outlast_it() {
    needs_the_rule("a store that is replaced gives its commits up", |bug| {
        let (mut world, newest) = led_from_snapshots(3, 3, 1);
        let world = &mut world;
        assert!(!claims_with(None, world, newest[0].1.clone(), 2));
        if claims_with(bug, world, Contents::default(), 2) {
            return true;
        }
        world.env.network.cuts.clear();
        world.env.accepting = Some(Risk::LostCommits);
        assert!(does_with(None, world, 5000, CLAIMS));
        false
    });
}

#[test]
fn a_note_stops_a_leader_whose_own_witnesses_have_lost_theirs() {
    needs_the_rule("a leader reads no notes", |bug| {
        let world = &mut led_from_snapshots(3, 1, 1).0;
        power_off_all(world);
        play(world, 100);
        let before = snapshots(world);
        assert!(!claims_with(None, world, before[0].1.clone(), 3));
        power_off_all(world);
        play(world, 100);
        // Node 2 is left with only its note.
        let disk = &world.env.machines[2].disk;
        for (name, _) in disk.dir("").list().unwrap() {
            if name.starts_with("record.") || name == "marks" {
                disk.dir("").remove(&name).unwrap();
            }
        }
        // Otherwise the next loss of power may bring the files back.
        disk.dir("").sync_dir().unwrap();
        let store = before[0].1.clone();
        before.into_iter().enumerate().take(2).for_each(|(host, it)| put_back(world, host, it));
        assert!(claims_with(None, world, store, 2));
        play(world, 3000);
        assert!(record_on(world, 2).is_none());
        world.boot(2);
        !does_with(bug, world, 3000, DISPUTE)
    });
}
