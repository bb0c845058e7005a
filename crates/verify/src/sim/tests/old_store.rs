//! A store that has gone back, and what the witnesses that guard against it may cost.

use tidemark_coordinator::Contents;
use tidemark_log::DiskImage;
use tidemark_node::admin::is_needed_as_witness;
use tidemark_proto::Risk;

use super::*;
use crate::sim::env::OPERATOR_HOST;
use crate::sim::run::settle;

const REPAIRS: &str = "coordinator: writes a store again that has gone back";
pub(super) const CLAIMS: &str = "coordinator: claims the store";
const LEADS: &str = "coordinator: takes the lead";

pub(super) fn with_a_shard_each(
    seed: u64,
    nodes: usize,
    copies: usize,
    coordinators: usize,
) -> World {
    let mut world = cluster_with(seed, nodes, copies, coordinators, |shape| {
        (shape.settings.shards, shape.roaming) = (nodes.max(2), 1);
        (shape.max_latency_us, shape.max_disk_us, shape.max_store_us) = (1000, 4000, 4000);
    });
    allow_rollbacks(&mut world);
    world
}

fn does_within(world: &mut World, millis: u64, path: &str) -> bool {
    probe::observe(None, || play(world, millis)).1.contains_key(path)
}

/// It stops at once if so, since the bug may go on to fail the run in other ways.
pub(super) fn does_with(
    bug: Option<&'static str>,
    world: &mut World,
    millis: u64,
    path: &str,
) -> bool {
    (0..millis).any(|_| probe::observe(bug, || play(world, 1)).1.contains_key(path))
}

fn stall_disk(world: &mut World, host: Host, millis: u64) {
    world.env.machines[host].disk_stalled_until = world.env.now + Duration::from_millis(millis);
}

pub(super) fn power_off_all(world: &mut World) {
    (0..world.env.nodes).for_each(|host| world.power_off(host));
}

/// Whether a shard of this node's commits more within half a second.
fn commits_on(world: &mut World, host: Host) -> bool {
    let committed = |world: &World| {
        let own = status(world).shards.iter().filter(|it| usize::from(it.worker.node.0) == host);
        own.map(|shard| shard.committed).max()
    };
    let before = committed(world);
    add_players(world);
    play(world, 500);
    committed(world) > before
}

pub(super) fn end(world: &mut World) {
    world.env.history.faults[0].ended = world.env.now;
    finish(world).unwrap();
}

#[test]
fn nothing_is_announced_that_only_the_store_knows() {
    let is_held_back = |bug, nodes| {
        let world = &mut with_a_shard_each(0, nodes, 1, 1);
        // The store shares no disk with the nodes. Restarting a worker is a change that needs none.
        (0..nodes).for_each(|host| world.env.machines[host].disk_delay = Duration::from_secs(2));
        probe::observe(bug, || play(world, 300));
        let before = status(world).worldline;
        world.kill(worker_on(world, 0), true, Duration::from_millis(1));
        probe::observe(bug, || play(world, 900));
        status(world).worldline == before
    };
    for nodes in 1..=3 {
        assert!(is_held_back(None, nodes), "{nodes} nodes");
        assert!(
            !cfg!(debug_assertions) || !is_held_back(Some("announce before the witnesses"), nodes)
        );
    }
}

/// Node 0's disk misses the last changes, which the store then loses. Node 1 comes back with it.
fn leads_with_a_lagging_witness(bug: Option<&'static str>, is_second_empty: bool) -> bool {
    let world = &mut with_a_shard_each(0, 3, 2, 3);
    stall_disk(world, 0, 900);
    play(world, 900);
    power_off_all(world);
    world.env.store.go_back(world.env.now, Some(2)).unwrap();
    world.boot(0);
    if is_second_empty {
        world.env.machines[1].disk.wipe();
        world.boot(1);
    }
    if does_with(bug, world, 3000, CLAIMS) {
        return true;
    }
    (1 + usize::from(is_second_empty)..3).for_each(|host| world.boot(host));
    assert!(does_within(world, 2000, REPAIRS));
    end(world);
    false
}

#[test]
fn a_witness_that_lagged_does_not_vouch_for_an_old_store_even_beside_an_empty_one() {
    for is_empty in [false, true] {
        assert!(!leads_with_a_lagging_witness(None, is_empty));
        let bug = Some("take the word of one witness");
        assert!(!cfg!(debug_assertions) || leads_with_a_lagging_witness(bug, is_empty));
    }
}

/// With one copy, an operator may have let either of two witnesses go on alone.
fn leads_beside_an_empty_witness(bug: Option<&'static str>, nodes: usize) -> bool {
    let world = &mut with_a_shard_each(0, nodes, 1, 1);
    (1..nodes).for_each(|host| stall_disk(world, host, 500));
    play(world, 500);
    power_off_all(world);
    world.env.store.go_back(world.env.now, Some(2)).unwrap();
    let disk = world.env.machines[0].disk.image();
    world.env.machines[0].disk.wipe();
    (0..nodes).for_each(|host| world.boot(host));
    if does_with(bug, world, 3000, CLAIMS) {
        return true;
    }
    world.power_off(0);
    world.env.machines[0].disk.restore(disk);
    world.boot(0);
    end(world);
    false
}

#[test]
fn an_old_store_is_not_taken_while_the_only_witness_or_one_of_two_is_empty() {
    for nodes in 1..=2 {
        assert!(!leads_beside_an_empty_witness(None, nodes));
        let bug = Some("an empty disk counts");
        assert!(!cfg!(debug_assertions) || leads_beside_an_empty_witness(bug, nodes));
    }
}

#[test]
fn an_old_store_is_held_back_by_nodes_that_have_since_been_drained() {
    let world = &mut with_a_shard_each(0, 1, 1, 1);
    let old = world.env.store.copy();
    world.env.nodes = 2;
    world.boot(1);
    world.env.draining = Some(NodeId(0));
    await_health(world).unwrap();
    play(world, 1000);
    power_off_all(world);
    for contents in [old, Default::default()] {
        world.env.store.put(world.env.now, contents);
        world.boot(0);
        assert!(!does_within(world, 2000, LEADS) && world.env.store.is_old());
        world.power_off(0);
    }
    (0..2).for_each(|host| world.boot(host));
    end(world);
}

#[test]
fn a_store_that_goes_back_under_its_leader_is_written_again_with_no_rollback() {
    for (seed, changes) in (0..5).flat_map(|seed| [(seed, None), (seed, Some(3))]) {
        let world = &mut cluster(seed, 3, 2, 3);
        play(world, 500);
        world.env.store.go_back(world.env.now, changes).unwrap();
        play(world, 1500);
        assert!(!world.env.store.is_old(), "seed {seed}");
        end(world);
    }
}

#[test]
fn workers_follow_a_leader_that_starts_from_a_store_from_before_a_takeover() {
    for seed in 0..4 {
        let world = &mut with_a_shard_each(seed, 3, 2, 3);
        let (old, leader) = (world.env.store.copy(), usize::from(status(world).leader.0));
        play(world, 1000);
        world.kill(coordinator_on(world, leader), true, Duration::from_secs(2));
        assert!(does_within(world, 3000, LEADS));
        // Only the workers live on to remember the later term.
        for host in 0..3 {
            world.kill(coordinator_on(world, host), true, Duration::from_millis(100));
        }
        world.env.store.put(world.env.now, old);
        play(world, 3000);
        end(world);
    }
}

#[test]
fn one_frozen_disk_stops_no_commit_and_no_lease() {
    for (nodes, copies, frozen) in [(3, 1, 1), (3, 2, 0), (3, 2, 2)] {
        // The only shard is on node 0, so no version depends on the frozen disk alone.
        let world = &mut cluster_with(0, nodes, copies, nodes, |shape| shape.settings.shards = 1);
        stall_disk(world, frozen, 3000);
        for _ in 0..5 {
            assert!(commits_on(world, 0), "node {frozen} of {nodes}");
        }
        play(world, 500);
        assert_eq!(status(world).worldline, WorldLine(1));
        end(world);
    }
}

fn accept_one_witness_after_a_wait(world: &mut World) {
    play(world, 50);
    assert!(!does_within(world, 3000, "coordinator: announces a change"));
    world.env.accepting = Some(Risk::OneWitness);
}

#[test]
fn on_an_operators_word_the_leader_of_two_nodes_goes_on_without_the_other_until_it_restarts() {
    for seed in 0..2 {
        let world = &mut with_a_shard_each(seed, 2, 1, 2);
        play(world, 500);
        let survivor = usize::from(status(world).leader.0);
        let lost = 1 - survivor;
        world.power_off(lost);
        accept_one_witness_after_a_wait(world);
        assert!(time_to_rollback(world) < Duration::from_millis(1000), "node {lost}");
        play(world, 2000);
        assert!(commits_on(world, survivor), "node {lost}");
        restart(world, survivor);
        assert!(!does_within(world, 3000, CLAIMS), "node {lost}");
        world.boot(lost);
        end(world);
    }
}

#[test]
fn one_of_two_nodes_that_was_down_first_does_not_start_alone_from_an_old_store() {
    let world = &mut with_a_shard_each(0, 2, 1, 2);
    world.power_off(1);
    play(world, 100);
    let old = world.env.store.copy();
    play(world, 2500);
    world.power_off(0);
    world.env.store.put(world.env.now, old);
    world.boot(1);
    assert!(!does_within(world, 3000, LEADS));
    world.boot(0);
    end(world);
}

#[test]
fn a_leader_that_is_cut_off_does_not_make_its_own_node_the_only_witness() {
    for seed in 0..8 {
        let world = &mut with_a_shard_each(seed, 3, 1, 3);
        settle(world).unwrap();
        play(world, 500 + 40 * seed);
        let leader = usize::from(status(world).leader.0);
        let others = (0..3).filter(|&host| host != leader);
        world.env.network.cuts.extend(others.flat_map(|host| [(host, leader), (leader, host)]));
        assert!(time_to_rollback(world) < Duration::from_secs(5), "seed {seed}");
        world.env.network.cuts.clear();
        end(world);
    }
}

#[test]
fn with_one_copy_and_a_shared_store_nodes_may_fail_one_after_another_down_to_the_last() {
    let world = &mut with_a_shard_each(0, 3, 1, 3);
    let last = usize::from(status(world).leader.0);
    let others = [(last + 2) % 3, (last + 1) % 3];
    world.power_off(others[0]);
    play(world, 2000);
    world.power_off(others[1]);
    accept_one_witness_after_a_wait(world);
    time_to_rollback(world);
    assert!(commits_on(world, last));
    others.into_iter().for_each(|host| world.boot(host));
    end(world);
}

#[test]
fn with_one_copy_and_an_embedded_store_nodes_may_fail_one_after_another_down_to_two() {
    let world = &mut with_a_shard_each(0, 4, 1, 1);
    world.power_off(3);
    play(world, 2000);
    world.power_off(2);
    time_to_rollback(world);
    assert!(commits_on(world, 0) && commits_on(world, 1));
    (2..4).for_each(|host| world.boot(host));
    end(world);
}

#[test]
fn the_machine_with_the_store_commits_nothing_alone_if_there_is_another_node() {
    for nodes in [2, 3] {
        needs_the_rule("one machine goes on alone", |bug| {
            let story = || {
                let world = &mut with_a_shard_each(0, nodes, 1, 1);
                for host in (1..nodes).rev() {
                    world.power_off(host);
                    play(world, 3000);
                }
                let commits = commits_on(world, 0);
                (1..nodes).for_each(|host| world.boot(host));
                end(world);
                commits
            };
            probe::observe(bug, story).0
        });
    }
}

#[test]
fn an_operator_lets_it_commit_alone_for_one_outage_and_no_longer() {
    needs_the_rule("one witness stays accepted", |bug| {
        let story = || {
            let world = &mut with_a_shard_each(0, 2, 1, 1);
            let accept = |world: &mut World| {
                world.env.accepting = Some(Risk::OneWitness);
                play(world, 3000);
                world.env.accepting = None;
            };
            let commits_without_node_1 = |world: &mut World| {
                world.power_off(1);
                play(world, 3000);
                commits_on(world, 0)
            };
            accept(world);
            assert!(!commits_without_node_1(world), "the order came before the outage");
            accept(world);
            assert!(commits_on(world, 0));
            world.boot(1);
            await_health(world).unwrap();
            play(world, 1000);
            let commits = commits_without_node_1(world);
            world.boot(1);
            end(world);
            commits
        };
        probe::observe(bug, story).0
    });
}

fn restart(world: &mut World, host: Host) {
    world.power_off(host);
    world.boot(host);
}

/// Two nodes, of which the second has been drained, and the first has restarted since.
fn beside_a_drained_node() -> World {
    let mut world = with_a_shard_each(0, 2, 1, 1);
    world.env.draining = Some(NodeId(1));
    await_health(&mut world).unwrap();
    restart(&mut world, 0);
    play(&mut world, 3000);
    world
}

#[test]
fn nor_does_it_beside_a_drained_node_that_is_still_in_the_config() {
    needs_the_rule("a drained node has left", |bug| {
        let story = || {
            let world = &mut beside_a_drained_node();
            let is_named = status(world).last_witnesses == [NodeId(1)];
            world.power_off(1);
            play(world, 3000);
            let commits = commits_on(world, 0);
            assert_eq!(is_named, !commits);
            world.boot(1);
            end(world);
            commits
        };
        probe::observe(bug, story).0
    });
}

#[test]
fn it_goes_on_alone_once_the_drained_node_has_been_deleted_from_its_config() {
    let world = &mut beside_a_drained_node();
    world.env.nodes = 1;
    restart(world, 0);
    play(world, 3000);
    world.env.nodes = 2;
    assert!(status(world).healthy && status(world).last_witnesses.is_empty());
    world.power_off(1);
    play(world, 3000);
    assert!(commits_on(world, 0));
    world.boot(1);
    end(world);
}

#[test]
fn it_commits_nothing_alone_from_the_change_that_adds_a_second_node() {
    needs_the_rule("a growing cluster confirms alone", |bug| {
        let world = &mut with_a_shard_each(0, 1, 1, 1);
        world.env.nodes = 2;
        world.boot(1);
        stall_disk(world, 1, 3000);
        probe::observe(bug, || play(world, 1000));
        let commits = probe::observe(bug, || commits_on(world, 0)).0;
        play(world, 2000);
        end(world);
        commits
    });
}

#[test]
fn an_empty_node_in_the_place_of_a_lost_second_one_lets_the_first_commit_again() {
    let world = &mut with_a_shard_each(0, 2, 1, 1);
    world.power_off(1);
    play(world, 3000);
    let problem = status(world).shards[0].problem.as_ref().unwrap();
    assert!(problem.contains("node 1 has not answered") && problem.contains("empty directory"));
    world.env.machines[1].disk.wipe();
    world.boot(1);
    play(world, 8000);
    assert!(commits_on(world, 0) && !status(world).shards[1].serves());
}

/// The story of the promise check that found D39. Node 0 cannot have gone on alone, so neither of its
/// disks is held back, though each is older than node 1's record when it comes.
#[test]
fn with_two_other_nodes_the_machine_with_the_store_may_start_on_an_old_disk_and_then_its_own() {
    let world = &mut with_a_shard_each(0, 3, 1, 1);
    let take = |world: &World| (world.env.machines[0].disk.image(), world.env.store.copy());
    let old = take(world);
    for host in [2, 1] {
        world.power_off(host);
        play(world, 3000);
    }
    world.power_off(0);
    let own = take(world);
    for (disk, store) in [old, own] {
        power_off_all(world);
        world.env.machines[0].disk.restore(disk);
        world.env.store.put(world.env.now, store);
        (0..2).for_each(|host| world.boot(host));
        assert!(does_within(world, 3000, LEADS));
    }
    world.boot(2);
    end(world);
}

/// Node 0 goes back to when it was the whole cluster. Node 2 has joined since, and node 1 never has.
#[test]
fn a_snapshot_from_when_it_was_the_only_witness_is_not_claimed_until_every_other_node_has_reported()
{
    needs_the_rule("a check hears only the witnesses", |bug| {
        let world = &mut with_a_shard_each(0, 1, 1, 1);
        let old = first_machine(world);
        world.env.nodes = 3;
        world.boot(2);
        play(world, 3000);
        assert!(commits_on(world, 0));
        power_off_all(world);
        let own = first_machine(world);
        restart_two_with(world, old);
        if does_with(bug, world, 3000, CLAIMS) {
            return true;
        }
        restart_two_with(world, own);
        world.boot(2);
        end(world);
        false
    });
}

/// Node 0's disk, and the store.
fn first_machine(world: &World) -> (DiskImage, Contents) {
    (world.env.machines[0].disk.image(), world.env.store.copy())
}

/// Every node loses power, and nodes 0 and 1 start again, the first from this snapshot.
fn restart_two_with(world: &mut World, (disk, store): (DiskImage, Contents)) {
    power_off_all(world);
    world.env.machines[0].disk.restore(disk);
    world.env.store.put(world.env.now, store);
    (0..2).for_each(|host| world.boot(host));
}

/// Nodes 1 and 2 are down and draining, so node 0 needs node 3 as a witness. Gives whether node 1,
/// once it is back, takes that place while it still has shards.
fn replaces_a_drained_witness(bug: Option<&'static str>) -> bool {
    let world = &mut cluster_with(0, 4, 1, 1, |shape| {
        (shape.settings.shards, shape.roaming) = (16, 1);
        (shape.max_latency_us, shape.max_disk_us, shape.max_store_us) = (1000, 4000, 4000);
    });
    allow_rollbacks(world);
    let holds_any = |world: &World, node| {
        status(world).shards.iter().any(|it| it.placement.copies.contains(&NodeId(node)))
    };
    for host in [1, 2] {
        world.power_off(host);
        play(world, 3000);
    }
    for node in (1..4).map(NodeId) {
        world.env.draining = Some(node);
        world.env.still_draining.push(node);
        probe::observe(bug, || play(world, 3000));
    }
    assert!(!holds_any(world, 3));
    assert!(is_needed_as_witness(status(world), NodeId(3)), "its drain would have returned");
    world.env.machines[3].disk_stalled_until = world.env.now + Duration::from_secs(2);
    for _ in 0..60 {
        probe::observe(bug, || play(world, 50));
        assert!(is_needed_as_witness(status(world), NodeId(3)), "another problem hides that");
    }

    world.env.machines[1].disk_delay = Duration::from_millis(100);
    world.boot(1);
    let is_replaced = (0..1000).any(|_| {
        probe::observe(bug, || play(world, 10));
        holds_any(world, 1) && !is_needed_as_witness(status(world), NodeId(3))
    });
    world.env.machines[1].disk_delay = Duration::ZERO;
    (world.env.draining, world.env.still_draining) = (None, Vec::new());
    world.boot(2);
    end(world);
    is_replaced
}

#[test]
fn a_drain_waits_for_a_witness_that_is_needed_and_a_draining_node_can_replace_it() {
    needs_the_rule("a draining node is never made a witness", |bug| {
        !replaces_a_drained_witness(bug)
    });
}

/// Node 1 has no shard, and is drained while node 0's worker is stopped.
#[test]
fn the_stores_machine_stays_a_witness_beside_a_drained_node() {
    let world = &mut cluster_with(0, 2, 1, 1, |shape| {
        (shape.settings.shards, shape.founders) = (1, vec![1, 1]);
    });
    allow_rollbacks(world);
    world.stop(worker_on(world, 0));
    let (_, reached) = probe::observe(None, || {
        for step in 0..3000 {
            world.env.draining = (step > 1500).then_some(NodeId(1));
            world.run_for(Duration::from_micros(900));
            world.cancel_restarts(0);
        }
    });
    assert!(!reached.contains_key("coordinator: changes its witnesses"));
    // To boot the machine would start a second coordinator beside the one that runs.
    world.start(0, Role::Worker(0));
    play(world, 3000);
    await_health(world).unwrap();
}

/// Node 1 is down, or only slower. A snapshot of node 0 from then must lack nothing that was announced.
#[test]
fn a_snapshot_of_the_machine_with_the_store_lacks_nothing_that_the_other_node_has_not_seen() {
    let absences: [fn(&mut World); 2] = [|it| it.power_off(1), |it| stall_disk(it, 1, 3200)];
    for (absence, millis) in absences.into_iter().flat_map(|it| [(it, 950), (it, 3000)]) {
        needs_the_rule("one machine goes on alone", |bug| {
            let story = || {
                let world = &mut cluster_with(0, 2, 1, 1, |shape| shape.settings.shards = 1);
                allow_rollbacks(world);
                absence(world);
                play(world, 200);
                let announced = |it: &World| (status(it).worldline, status(it).shards[0].committed);
                let (old, before) = (first_machine(world), announced(world));
                add_players(world);
                play(world, millis);
                if announced(world) != before {
                    return true;
                }
                restart_two_with(world, old);
                end(world);
                false
            };
            probe::observe(bug, story).0
        });
    }
}

/// Node 0's worker dies, and the store goes back to that moment once `is_time` says so.
fn put_back_beside_a_lagging_witness(
    nodes: usize,
    is_time: impl Fn(&World, Duration, bool) -> bool,
) {
    let world = &mut with_a_shard_each(0, nodes, 1, 1);
    world.kill(worker_on(world, 0), true, Duration::from_secs(5));
    let (old, since) = (world.env.store.copy(), world.env.now);
    assert!((0..30_000).any(|_| {
        let (_, reached) = probe::observe(None, || world.run_for(Duration::from_micros(100)));
        let is_dropped = reached.contains_key("coordinator: changes its witnesses");
        is_time(world, world.env.now - since, is_dropped)
    }));
    assert_leads_after_a_blackout(world, old);
}

fn assert_leads_after_a_blackout(world: &mut World, store: Contents) {
    power_off_all(world);
    world.env.store.put(world.env.now, store);
    (0..world.env.nodes).for_each(|host| world.boot(host));
    assert!(does_within(world, 3000, LEADS));
    end(world);
}

#[test]
fn an_old_store_beside_a_witness_that_only_lagged_is_written_again() {
    put_back_beside_a_lagging_witness(3, |world, waited, _| {
        assert!(waited < Duration::from_millis(950), "the rollback waits for too long");
        status(world).worldline > WorldLine(1)
    });
}

#[test]
fn so_is_one_from_a_blackout_while_a_change_waited_for_that_witness() {
    put_back_beside_a_lagging_witness(2, |_, waited, _| waited.as_millis() > 900);
}

#[test]
fn so_is_one_from_a_blackout_just_as_that_witness_is_dropped() {
    put_back_beside_a_lagging_witness(3, |_, _, is_dropped| is_dropped);
}

#[test]
fn so_is_one_from_a_blackout_while_a_claim_waited_for_that_witness() {
    let world = &mut with_a_shard_each(0, 2, 1, 1);
    world.kill(coordinator_on(world, 0), true, Duration::from_millis(1));
    let old = world.env.store.copy();
    play_to_claim(None, world);
    // Unlike a stall of node 0's disk, this does not hold up the store.
    world.env.machines[0].disk_delay = Duration::from_millis(500);
    play(world, 400);
    world.env.machines[0].disk_delay = Duration::ZERO;
    assert_leads_after_a_blackout(world, old);
}

/// The standby cannot tell this from a store that was put back after the other node went on alone.
#[test]
fn a_standby_does_not_take_over_with_one_of_two_witnesses() {
    let world = &mut with_a_shard_each(0, 2, 1, 2);
    play(world, 500);
    let leader = usize::from(status(world).leader.0);
    // The standby's node misses the last changes, and the store loses them between two of its reads.
    let old = world.env.store.copy();
    world.pause(coordinator_on(world, 1 - leader), world.env.now + Duration::from_millis(200));
    world.env.network.cuts.extend([(0, 1), (1, 0)]);
    play(world, 199);
    world.power_off(leader);
    world.env.store.put(world.env.now, old);
    world.env.store.stalled_until = world.env.now;
    assert!(!does_with(None, world, 3000, LEADS));
    world.env.network.cuts.clear();
    world.boot(leader);
    end(world);
}

/// Node 1 misses some commits. Then node 0 and the store go back to before them, while node 2 is away.
fn leads_with_an_old_disk(bug: Option<&'static str>, coordinators: usize, lag_ms: u64) -> bool {
    let world = &mut with_a_shard_each(0, 3, 2, coordinators);
    world.power_off(1);
    play(world, lag_ms);
    let (disk, store) = (world.env.machines[0].disk.image(), world.env.store.copy());
    play(world, 800);
    power_off_all(world);
    world.env.machines[0].disk.restore(disk);
    world.env.store.put(world.env.now, store);
    (0..2).for_each(|host| world.boot(host));
    if does_with(bug, world, 3000, CLAIMS) {
        return true;
    }
    world.boot(2);
    end(world);
    false
}

#[test]
fn a_node_with_an_old_disk_and_one_that_lagged_do_not_outvote_the_third() {
    for coordinators in [1, 3] {
        // By the later time, node 1 is no longer a witness.
        [0, 3000]
            .into_iter()
            .for_each(|lag| assert!(!leads_with_an_old_disk(None, coordinators, lag)));
    }
    for bug in ["a check strikes out no suspect", "a restart is not suspect"] {
        assert!(!cfg!(debug_assertions) || leads_with_an_old_disk(Some(bug), 1, 0), "{bug}");
    }
}

#[test]
fn the_cluster_returns_by_itself_when_the_machine_with_the_store_comes_back_empty() {
    for (coordinators, lag_ms) in [(1, 0), (1, 500), (1, 3000), (3, 0), (3, 500), (3, 3000)] {
        let world = &mut with_a_shard_each(0, 3, 2, coordinators);
        world.power_off(1);
        play(world, lag_ms);
        world.power_off(0);
        world.env.machines[0].disk.wipe();
        world.env.store.put(world.env.now, Default::default());
        (0..2).for_each(|host| world.boot(host));
        end(world);
    }
}

/// Node 0 and its leader are cut off, and the leader is paused. Another takes over, and the store is
/// then put back to the first one's last write. Returns whether node 0's worker gets a lease.
fn deposed_leader_grants_a_lease(bug: Option<&'static str>) -> bool {
    let world = &mut with_a_shard_each(0, 3, 2, 3);
    settle(world).unwrap();
    play(world, 500);
    let leader = usize::from(status(world).leader.0);
    let pid = coordinator_on(world, leader);
    let others = (0..3).filter(|&host| host != leader);
    world.env.network.cuts.extend(others.flat_map(|host| [(host, leader), (leader, host)]));
    world.pause(pid, world.env.now + Duration::from_secs(3));
    let old = world.env.store.copy();
    assert!(does_within(world, 2990, LEADS));
    let others = world.processes().filter(|it| it.role == Role::Coordinator && it.me.pid != pid);
    for other in others.map(|it| it.me.pid).collect::<Vec<_>>() {
        world.pause(other, world.env.now + Duration::from_secs(1));
    }
    world.env.store.put(world.env.now, old);
    // With the bug it would also give an old status, at which the operator might panic first.
    world.env.network.cuts.extend(bug.map(|_| (leader, OPERATOR_HOST)));
    if does_with(bug, world, 1000, "coordinator: grants a lease") {
        return true;
    }
    world.env.network.cuts.clear();
    end(world);
    false
}

#[test]
fn a_deposed_leader_grants_no_lease_from_a_store_that_was_put_back() {
    needs_the_rule("leases skip the witnesses", deposed_leader_grants_a_lease);
}

/// Requires that the story ends well, and that it does not with the bug.
pub(super) fn needs_the_rule(bug: &'static str, goes_wrong: impl Fn(Option<&'static str>) -> bool) {
    assert!(!goes_wrong(None));
    assert!(!cfg!(debug_assertions) || goes_wrong(Some(bug)), "the story misses: {bug}");
}

/// Stops before the claim's swap can have reached the store.
fn play_to_claim(bug: Option<&'static str>, world: &mut World) {
    let mut step = || probe::observe(bug, || world.run_for(Duration::from_micros(40))).1;
    assert!((0..22_000).any(|_| step().contains_key(CLAIMS)));
}

pub(super) fn coordinator_on(world: &World, host: Host) -> Pid {
    let is_it = |it: &&Process| (it.me.host, it.role) == (host, Role::Coordinator);
    world.processes().find(is_it).unwrap().me.pid
}

/// The standby has read the record. Whatever the leader did from here on would be missing from it.
#[test]
fn a_leader_is_deposed_by_a_check_even_if_the_claim_has_yet_to_be_written() {
    needs_the_rule("no promises", |bug| {
        let world = &mut with_a_shard_each(0, 3, 2, 3);
        let leader = usize::from(status(world).leader.0);
        let until = world.env.now + Duration::from_secs(1);
        world.pause(coordinator_on(world, leader), until);
        play_to_claim(bug, world);
        for host in (0..3).filter(|&host| host != leader) {
            world.pause(coordinator_on(world, host), until + Duration::from_secs(1));
        }
        let path = "coordinator: a witness has promised a higher term";
        let is_deposed = does_with(bug, world, 1400, path);
        if is_deposed {
            end(world);
        }
        !is_deposed
    });
}

#[test]
fn a_coordinator_serves_only_once_the_witnesses_have_accepted_its_claim() {
    needs_the_rule("a claim is no change", |bug| {
        let world = &mut with_a_shard_each(0, 3, 2, 1);
        world.kill(coordinator_on(world, 0), true, Duration::from_millis(1));
        play_to_claim(bug, world);
        (1..3).for_each(|host| stall_disk(world, host, 1000));
        let has_led = does_with(bug, world, 900, LEADS);
        end(world);
        has_led
    });
}

/// Node 2 may have promised a higher term together with node 1, whose old disk has forgotten that.
#[test]
fn a_leader_does_not_count_on_a_witness_that_has_restarted_until_another_vouches_for_it() {
    needs_the_rule("clear a suspect unchecked", |bug| {
        let world = &mut with_a_shard_each(0, 3, 2, 1);
        (1..3).for_each(|host| world.power_off(host));
        world.boot(1);
        probe::observe(bug, || play(world, 20));
        let has_granted = does_with(bug, world, 3000, "coordinator: grants a lease");
        let problem = status(world).shards[0].problem.clone().unwrap_or_default();
        assert!(has_granted || problem.contains("node 1 has restarted, node 2 has not answered"));
        world.boot(2);
        end(world);
        has_granted
    });
}

#[test]
fn with_two_copies_no_change_is_announced_that_only_one_of_two_witnesses_has() {
    needs_the_rule("half may accept", |bug| {
        let world = &mut with_a_shard_each(0, 3, 2, 1);
        world.power_off(2);
        play(world, 3000);
        stall_disk(world, 1, 2000);
        let before = status(world).worldline;
        world.kill(worker_on(world, 0), true, Duration::from_millis(1));
        // The restarted worker is cleared without a sync on node 1.
        probe::observe(bug, || play(world, 1900));
        let is_announced = status(world).worldline > before;
        world.boot(2);
        end(world);
        is_announced
    });
}

#[test]
fn three_nodes_of_which_one_is_drained_can_still_do_without_either_of_the_others() {
    for (seed, lost) in [(0, 1), (1, 2), (2, 1), (3, 2)] {
        let world = &mut with_a_shard_each(seed, 3, 2, 3);
        world.env.draining = Some(NodeId(0));
        let owns_shards =
            |world: &World, node| status(world).shards.iter().any(|it| it.worker.node == node);
        while owns_shards(world, NodeId(0)) {
            play(world, 100);
        }
        play(world, 2000);
        world.power_off(lost);
        assert!(does_within(world, 4000, "coordinator: fences a world-line"), "seed {seed}");
        world.boot(lost);
        world.env.history.faults[0].ended = world.env.now;
        // With only three nodes, node 0 keeps a spare copy, and so the drain would never be whole.
        world.env.draining = None;
        finish(world).unwrap();
    }
}

#[test]
fn a_drained_node_stays_a_witness_if_the_third_of_the_others_is_long_dead() {
    let world = &mut with_a_shard_each(0, 4, 2, 1);
    world.power_off(3);
    play(world, 8000);
    world.env.draining = Some(NodeId(2));
    play(world, 5000);
    world.power_off(1);
    assert!(does_within(world, 4000, "coordinator: fences a world-line"));
    [1, 3].into_iter().for_each(|host| world.boot(host));
    world.env.draining = None;
    end(world);
}

#[test]
fn two_drained_nodes_of_four_can_be_switched_off_together_and_any_one_node_alone() {
    for (seed, lost) in (0..).zip([&[2, 3][..], &[1], &[2], &[3]]) {
        let world = &mut with_a_shard_each(seed, 4, 2, 1);
        for node in [3, 2].map(NodeId) {
            world.env.draining = Some(node);
            world.env.still_draining.push(node);
            while status(world).shards.iter().any(|it| it.worker.node == node) {
                play(world, 100);
            }
            play(world, 3000);
        }
        lost.iter().for_each(|&host| world.power_off(host));
        let has_failed_over = does_within(world, 4000, "coordinator: fences a world-line");
        let goes_on = if lost == [1] { has_failed_over } else { commits_on(world, 0) };
        assert!(goes_on, "without nodes {lost:?}");
        lost.iter().for_each(|&host| world.boot(host));
        (world.env.draining, world.env.still_draining) = (None, Vec::new());
        end(world);
    }
}

/// A claim takes several syncs, and each coordinator that loses timeout with it begins another.
#[test]
fn one_of_several_coordinators_comes_to_lead_though_every_sync_takes_seconds() {
    for (seed, seconds) in [(0, 1), (1, 2), (2, 3)] {
        let world = &mut with_a_shard_each(seed, 3, 2, 3);
        power_off_all(world);
        for host in 0..3 {
            world.env.machines[host].disk_delay = Duration::from_secs(seconds);
            world.boot(host);
        }
        assert!((0..60).any(|_| does_within(world, 1000, LEADS)), "{seconds} s a sync");
    }
}

/// A rival that began a claim meanwhile would depose the leader as soon as its promise was written.
#[test]
fn the_first_to_lead_keeps_the_lead_though_every_sync_is_slow() {
    for (seed, millis) in (0..12).zip([300, 1000, 3000, 6000].into_iter().cycle()) {
        let world = &mut with_a_shard_each(seed, 3, 2, 3);
        power_off_all(world);
        for host in 0..3 {
            world.env.machines[host].disk_delay = Duration::from_millis(millis);
            world.boot(host);
        }
        // Three promises and a record take six syncs at most, after the workers' own.
        assert!((0..15).any(|_| does_within(world, millis, LEADS)), "seed {seed}");
        assert!(!does_within(world, 8 * millis, CLAIMS), "seed {seed}");
    }
}

#[test]
fn a_claim_that_has_lost_its_witnesses_holds_back_no_standby_that_hears_them() {
    for seed in 0..4 {
        let world = &mut with_a_shard_each(seed, 5, 2, 3);
        let old = usize::from(status(world).leader.0);
        world.power_off(old);
        play_until(world, CLAIMS);
        let first = usize::from(old == 0);
        world.env.network.cuts.extend([3, 4].into_iter().flat_map(|it| [(first, it), (it, first)]));
        assert!(does_within(world, 3000, LEADS), "seed {seed}");
    }
}

/// Node 0 starts with an old disk. Node 1 loses power, and then node 0's own is put back. The store is
/// deleted each time. An operator is willing to let node 0 go on alone.
fn put_a_nodes_own_disk_back(seed: u64) -> Result<(), String> {
    let world = &mut with_a_shard_each(seed, 2, 1, 1);
    world.env.accepting = Some(Risk::OneWitness);
    let take = |world: &World| world.env.machines[0].disk.image();
    let put = |world: &mut World, disk| {
        power_off_all(world);
        world.env.machines[0].disk.restore(disk);
        world.env.store.put(world.env.now, Default::default());
        (0..2).for_each(|host| world.boot(host));
    };
    let old = take(world);
    play(world, 1000);
    power_off_all(world);
    let own = take(world);
    put(world, old);
    play(world, 2500);
    world.power_off(1);
    play(world, 3000);
    let announced = status(world).worldline;
    put(world, own);
    play(world, 100);
    let is_forgotten = |world: &World| status(world).worldline <= announced;
    await_health(world)?;
    if is_forgotten(world) {
        return Err(format!("world-line {announced} was announced, and has begun again"));
    }
    world.env.history.faults[0].ended = world.env.now;
    finish(world).map(drop)
}

#[test]
fn one_of_two_nodes_accepts_nothing_alone_while_its_shards_do_not_load() {
    // The operator panics if the status goes back, which is one of the ways in which the bug shows.
    let story = |seed| {
        std::panic::catch_unwind(|| put_a_nodes_own_disk_back(seed)).unwrap_or_else(|panic| {
            let report = crate::sim::describe(&*panic);
            assert!(report.contains("the status showed `committed` going down"), "{report}");
            Err(report)
        })
    };
    super::long_jobs::guards_against("a wrong disk accepts alone", story);
}

#[test]
fn a_slow_claim_is_left_to_finish_whichever_coordinator_begins_it() {
    for seed in 0..8 {
        let world = &mut with_a_shard_each(seed, 3, 2, 3);
        power_off_all(world);
        for host in 0..3 {
            world.env.machines[host].disk_delay = Duration::from_secs(3);
            world.boot(host);
        }
        assert!((0..35).any(|_| does_within(world, 1000, LEADS)), "seed {seed}");
    }
}

/// Node 0 becomes the only witness. It starts on an old disk, with its store deleted, and claims
/// with node 1's older record. It loses power before it has changed anything more, and then its own are put back.
#[test]
fn a_claim_from_an_old_disk_that_came_to_nothing_does_not_keep_out_the_nodes_own_disk() {
    let world = &mut with_a_shard_each(0, 2, 1, 1);
    let take = |world: &World| (world.env.machines[0].disk.image(), world.env.store.copy());
    let put = |world: &mut World, (disk, store)| {
        world.env.machines[0].disk.restore(disk);
        world.env.store.put(world.env.now, store);
        world.boot(0);
    };
    let old = (take(world).0, Default::default());
    world.env.accepting = Some(Risk::OneWitness);
    world.power_off(1);
    play(world, 3000);
    add_players(world);
    play(world, 500);
    world.power_off(0);
    let own = take(world);

    put(world, old);
    world.boot(1);
    let mut step = || probe::observe(None, || world.run_for(Duration::from_micros(40))).1;
    assert!((0..100_000).any(|_| step().contains_key(LEADS)));
    power_off_all(world);

    // Two claims give its own record the higher term, whatever the terms' ids. 496776a made them without node 1.
    let as_before = Some("a check hears only the witnesses");
    put(world, own);
    assert_eq!(does_with(as_before, world, 3000, LEADS), cfg!(debug_assertions));
    restart(world, 0);
    assert_eq!(does_with(as_before, world, 3000, LEADS), cfg!(debug_assertions));

    world.boot(1);
    play(world, 1000);
    end(world);
}
