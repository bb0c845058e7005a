//! Whole zones that are lost or cut off, two machines lost at once, and where copies are kept.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_dpr::{NodeId, WorldLine, probe};
use tidemark_proto::{Phase, ShardStatus};

use super::bad_links::leader;
use super::long_jobs::guards_against;
use super::old_store::needs_the_rule;
use super::stops::stop_nodes;
use super::{allow_rollbacks, cluster_with, play, status, worker_on};
use crate::sim::env::FIRST_WORKER_PORT;
use crate::sim::nemesis::{cut_off_zone, pause_node};
use crate::sim::network::Host;
use crate::sim::run::{add_players, await_health, finish, settle};
use crate::sim::world::{Process, Role, World};

type Outcome = Result<(), String>;

const THREE_ZONES: &[u8] = &[0, 1, 2];

/// As a real cluster does, it evicts a shard that has stalled.
fn in_zones(seed: u64, nodes: usize, zones: &'static [u8]) -> World {
    let mut world = cluster_with(seed, nodes, 2, 3, |shape| {
        (shape.zones, shape.settings.shards, shape.roaming) = (zones, 12, 12);
        (shape.max_latency_us, shape.max_disk_us, shape.max_store_us) = (1000, 4000, 4000);
        (shape.is_large, shape.max_think_us) = (seed % 2 == 1, 200_000);
        shape.evict_stalled_after = Some(Duration::from_secs(4));
        shape.retune = |_| Default::default();
    });
    allow_rollbacks(&mut world);
    world
}

pub(super) fn within(
    world: &mut World,
    limit_ms: u64,
    what: &str,
    is_so: impl Fn(&World) -> bool,
) -> Outcome {
    let since = world.env.now;
    while !is_so(world) {
        if world.env.now - since > Duration::from_millis(limit_ms) {
            let problems: BTreeSet<_> = status(world).shards.iter().map(|it| &it.problem).collect();
            return Err(format!("after {limit_ms} ms it is not so that {what}: {problems:?}"));
        }
        play(world, 20);
    }
    Ok(())
}

/// Some seed must show the bug, and the story must pass without it on every seed up to that one.
pub(super) fn guards_in_some_seed(bug: &'static str, story: impl Fn(u64) -> Outcome) {
    let is_caught = |&seed: &u64| probe::observe(Some(bug), || story(seed)).0.is_err();
    let telling = (0..30).find(|seed| !cfg!(debug_assertions) || is_caught(seed));
    (0..=telling.expect("it goes unnoticed"))
        .try_for_each(|seed| probe::observe(None, || story(seed)).0)
        .unwrap();
}

fn is_spread(world: &World) -> bool {
    status(world).shards.iter().all(|shard| {
        let copies = &shard.placement.copies;
        let zones: BTreeSet<_> = copies.iter().map(|it| world.env.zone_of(it.0.into())).collect();
        (copies.len(), zones.len()) == (3, 3)
    })
}

/// Every shard must serve within three seconds, and then commit, with no second rollback.
fn outlast_one_rollback(world: &mut World) -> Outcome {
    let next = status(world).worldline.next();
    within(world, 3000, "every shard serves", |world| {
        status(world).worldline >= next && status(world).shards.iter().all(ShardStatus::serves)
    })?;
    let before = status(world).shards.iter().map(|it| it.committed).max().unwrap();
    within(world, 3000, "every shard commits", |world| {
        status(world).shards.iter().all(|it| it.committed > before)
    })?;
    // Long enough for a stalled shard to be evicted, and for the missing copies to be made again.
    play(world, 6000);
    let last = status(world).worldline;
    (last == next).then_some(()).ok_or(format!("it went on to world-line {last}"))
}

fn mend_and_finish(world: &mut World) -> Outcome {
    world.env.network.cuts.clear();
    world.env.network.lags.clear();
    world.env.network.powered_off.clone().into_iter().for_each(|host| world.boot(host));
    world.env.history.faults[0].ended = world.env.now;
    let before = status(world).worldline;
    await_health(world)?;
    if !world.env.shape.zones.is_empty() {
        within(world, 20_000, "the copies are spread", is_spread)?;
    }
    (status(world).worldline == before).then_some(()).ok_or("the return cost a rollback")?;
    finish(world).map(drop)
}

fn lose_zone(world: &mut World, host: Host) {
    world.env.zone_around(host).into_iter().for_each(|host| world.power_off(host));
}

/// Returns the machines behind it, of six.
fn narrow_the_leaders_uplink(world: &mut World) -> Vec<Host> {
    let inside = world.env.zone_around(status(world).leader.0.into());
    for other in (0..6).filter(|it| !inside.contains(it)) {
        let paths = inside.iter().flat_map(|&host| [(host, other), (other, host)]);
        world.env.network.narrow_paths.extend(paths);
    }
    inside
}

fn kept_out(world: &World) -> Vec<Host> {
    let out = status(world).workers.iter().filter(|it| it.out_for.is_some());
    out.map(|it| it.worker.node.0.into()).collect()
}

/// A leader that has not given way after a while is paused until another has taken over.
pub(super) fn await_leader_outside(world: &mut World, sick: &[Host]) -> Outcome {
    let is_outside = |world: &World| !sick.contains(&leader(world));
    within(world, 15_000, "it has given way", is_outside).or_else(|_| {
        let is_sick = |it: &&Process| it.role == Role::Coordinator && sick.contains(&it.me.host);
        let pids: Vec<_> = world.processes().filter(is_sick).map(|it| it.me.pid).collect();
        let until = world.env.now + Duration::from_secs(2);
        pids.into_iter().for_each(|pid| world.pause(pid, until));
        within(world, 5000, "a sound machine leads", is_outside)
    })
}

#[test]
fn a_leader_whose_zone_loses_large_packets_gives_way_though_every_report_is_small() {
    let story = |seed| {
        let world = &mut in_zones(3 * seed, 6, THREE_ZONES);
        let inside = narrow_the_leaders_uplink(world);
        within(world, 20_000, "another zone leads", |world| !inside.contains(&leader(world)))
    };
    (0..6).try_for_each(story).unwrap();
    guards_in_some_seed("a leader that can commit asks no standby", story);
}

/// The others cannot reach that zone's two machines, which seem to keep up with some logs.
#[test]
fn a_new_leader_blames_only_the_zone_that_loses_large_packets() {
    (0..4)
        .try_for_each(|seed| {
            let world = &mut in_zones(2 * seed + 1, 6, THREE_ZONES);
            let inside = narrow_the_leaders_uplink(world);
            await_leader_outside(world, &inside)?;
            within(world, 10_000, "just that zone is out", |world| kept_out(world) == inside)
        })
        .unwrap();
}

#[test]
fn a_sound_leader_stays_though_the_sick_machines_are_heard_first_after_a_pause() {
    guards_in_some_seed("count only the nodes heard just now", |seed| {
        let world = &mut in_zones(seed, 6, THREE_ZONES);
        let inside = narrow_the_leaders_uplink(world);
        await_leader_outside(world, &inside)?;
        play(world, 10_000);
        let abdications = probe::times_reached("coordinator: abdicates");
        for host in 0..6 {
            let ms = if host == leader(world) || inside.contains(&host) { 350 } else { 500 };
            pause_node(world, host, world.env.now + Duration::from_millis(ms));
        }
        play(world, 2000);
        let has_stayed = probe::times_reached("coordinator: abdicates") == abdications;
        has_stayed.then_some(()).ok_or("the sound leader gave way".into())
    });
}

#[test]
fn a_leader_whose_zone_loses_large_packets_gives_way_though_every_machine_keeps_pausing() {
    guards_in_some_seed("forget lost probes in a pause", |seed| {
        let world = &mut in_zones(2 * seed + 1, 6, THREE_ZONES);
        let inside = narrow_the_leaders_uplink(world);
        let gives_way = (0..10).any(|_| {
            let until = world.env.now + Duration::from_millis(1300);
            (0..6).for_each(|host| pause_node(world, host, until));
            play(world, 3300);
            !inside.contains(&leader(world))
        });
        gives_way.then_some(()).ok_or("it still leads".into())
    });
}

/// Its own worker times a relay in the same zone, and so finds nothing wrong.
#[test]
fn with_relays_a_leader_finds_that_its_zone_loses_large_packets_and_the_others_take_over() {
    guards_in_some_seed("probe only relays", |seed| {
        let world = &mut in_zones(2 * seed + 1, 6, THREE_ZONES);
        let inside = narrow_the_leaders_uplink(world);
        within(world, 25_000, "the leader knows", |_| {
            probe::times_reached("coordinator: finds that it is cut off") > 0
        })?;
        await_leader_outside(world, &inside)?;
        let is_outside = |node: NodeId| !inside.contains(&node.0.into());
        within(world, 25_000, "the other zones lead and serve", |world| {
            let is_served = |it: &ShardStatus| it.serves() && is_outside(it.placement.owner);
            is_outside(status(world).leader) && status(world).shards.iter().all(is_served)
        })?;
        let before = status(world).shards.iter().map(|it| it.committed).max().unwrap();
        within(world, 3000, "every shard commits", |world| {
            status(world).shards.iter().all(|it| it.committed > before)
        })?;
        world.env.network.narrow_paths.clear();
        world.env.history.faults[0].ended = world.env.now;
        finish(world).map(drop)
    });
}

#[test]
fn a_zone_that_is_lost_or_cut_off_costs_one_rollback_and_gets_its_copies_back() {
    for seed in 0..12 {
        let world = &mut in_zones(seed, [6, 4][seed as usize / 6], THREE_ZONES);
        assert!(is_spread(world));
        match seed % 4 < 2 {
            true => lose_zone(world, seed as usize % 3),
            false => drop(cut_off_zone(&mut world.env, seed as usize % 3)),
        }
        assert_eq!(
            outlast_one_rollback(world).and_then(|()| mend_and_finish(world)),
            Ok(()),
            "{seed}"
        );
    }
}

/// The second machine closes its links as it dies. Otherwise a flush would wait for it.
#[test]
fn machines_that_go_silent_a_moment_apart_cost_one_rollback() {
    let story = |seed| {
        let world = &mut cluster_with(seed, 5, 2, 1, |shape| {
            (shape.zones, shape.settings.shards, shape.roaming) = (THREE_ZONES, 5, 5);
            (shape.max_latency_us, shape.max_disk_us, shape.max_store_us) = (1000, 4000, 4000);
            shape.retune = |_| Default::default();
        });
        allow_rollbacks(world);
        world.power_off(1);
        play(world, 200);
        world.kill(worker_on(world, 4), false, Duration::from_secs(12));
        outlast_one_rollback(world)?;
        mend_and_finish(world)
    };
    guards_against("fail one machine at a time", story);
}

/// The second time, the witnesses are those that were chosen while the zone was away.
#[test]
fn a_zone_that_has_most_of_the_nodes_can_be_lost_again_and_again() {
    guards_against("choose witnesses in any zone", |seed| {
        let world = &mut in_zones(seed, 5, &[0, 1, 2, 0, 0]);
        for host in [1, 0] {
            lose_zone(world, host);
            outlast_one_rollback(world)?;
            world.env.zone_around(host).into_iter().for_each(|host| world.boot(host));
            await_health(world)?;
            within(world, 20_000, "the copies are spread", is_spread)?;
            play(world, 1000);
        }
        mend_and_finish(world)
    });
}

#[test]
fn a_lost_nodes_copies_are_made_again_in_its_own_zone() {
    guards_against("place copies in any zone", |seed| {
        let world = &mut in_zones(seed, 6, THREE_ZONES);
        world.power_off(4);
        world.env.lost = Some(4);
        outlast_one_rollback(world)?;
        mend_and_finish(world)
    });
}

/// Node 3 is drained, so its shards gain a second copy in its zone. `None` if they move at once, as
/// those of under 1 KiB do, which take no time to read.
fn moving_inside_a_zone(seed: u64) -> Option<World> {
    let mut world = in_zones(2 * seed, 6, THREE_ZONES);
    play(&mut world, 2000);
    // The follower's first read takes long, so the copy on node 0 stays a fourth.
    world.env.machines[0].read_time_per_kib = Duration::from_secs(10);
    world.env.draining = Some(NodeId(3));
    let twinned = |world: &World| {
        let has_twins = |it: &&ShardStatus| {
            let holders = it.state.as_ref().map_or(&[][..], |state| &state.holders);
            it.placement.owner == NodeId(3) && holders.len() == 4 && holders.contains(&NodeId(0))
        };
        status(world).shards.iter().find(has_twins).is_some()
    };
    within(&mut world, 5000, "a shard has two copies in one zone", twinned).ok().map(|()| world)
}

/// The other two zones' copies lag.
#[test]
fn a_zone_that_is_lost_while_a_shard_moves_inside_it_takes_no_commit_with_it() {
    let sets_the_scene =
        |&seed: &u64| probe::observe(None, || moving_inside_a_zone(seed)).0.is_some();
    let seeds: Vec<_> = (0..12).filter(sets_the_scene).take(3).collect();
    guards_against("commit in one zone", |nth| {
        let world = &mut moving_inside_a_zone(seeds[nth as usize]).expect("the scene is set");
        for host in [1, 2, 4, 5] {
            world.env.network.firewalls.push((3, host, FIRST_WORKER_PORT));
        }
        play(world, 900);
        lose_zone(world, 0);
        (world.env.draining, world.env.machines[0].read_time_per_kib) = (None, Duration::ZERO);
        outlast_one_rollback(world)?;
        // Any sooner, and the blocks that were on their way could still arrive.
        world.env.network.firewalls.clear();
        mend_and_finish(world)
    });
}

/// Zone 2 is lost for long enough that every shard has two of its copies in one of the others.
fn in_two_zones_of_three(seed: u64, nodes: usize, zones: &'static [u8]) -> World {
    let mut world = in_zones(seed, nodes, zones);
    lose_zone(&mut world, 2);
    outlast_one_rollback(&mut world).unwrap();
    play(&mut world, 2000);
    world
}

/// Node 1's shards can reach only their other copy in its own zone, which then loses its disks.
#[test]
fn two_copies_in_one_zone_confirm_no_write() {
    guards_against("commit in one zone", |seed| {
        let world = &mut in_two_zones_of_three(2 * seed, 6, THREE_ZONES);
        let is_twinned = |it: &ShardStatus| {
            it.placement.owner == NodeId(1) && it.placement.copies.contains(&NodeId(4))
        };
        let shard = status(world).shards.iter().position(is_twinned).expect("one is");
        for (from, to) in [(1, 0), (1, 3), (4, 0), (4, 3)] {
            world.env.network.firewalls.push((from, to, FIRST_WORKER_PORT));
        }
        add_players(world);
        play(world, 1000);
        let before = status(world).shards[shard].persisted;
        play(world, 1000);
        if status(world).shards[shard].persisted > before {
            return Err("one zone was enough".into());
        }
        world.env.network.firewalls.clear();
        mend_and_finish(world)
    });
}

#[test]
fn copies_return_to_a_zone_whose_machines_count_as_sick() {
    let world = &mut in_zones(0, 6, THREE_ZONES);
    for pause_ms in [2000, 7000] {
        let until = world.env.now + Duration::from_millis(pause_ms);
        let zone = world.processes().filter(|it| [2, 5].contains(&it.me.host)).map(|it| it.me.pid);
        zone.collect::<Vec<_>>().into_iter().for_each(|pid| world.pause(pid, until));
        play(world, pause_ms + 4000);
    }
    within(world, 5000, "the copies are spread", is_spread).unwrap();
    mend_and_finish(world).unwrap();
}

#[test]
fn the_last_zone_goes_on_alone_once_the_others_have_no_live_machine() {
    let world = &mut in_two_zones_of_three(0, 5, &[0, 1, 2, 0, 0]);
    lose_zone(world, 1);
    outlast_one_rollback(world).and_then(|()| mend_and_finish(world)).unwrap();
}

#[test]
fn a_machine_can_be_lost_while_a_zone_is_away() {
    for seed in 0..4 {
        let world = &mut in_two_zones_of_three(seed, 6, THREE_ZONES);
        world.power_off(3 + seed as usize / 2);
        outlast_one_rollback(world).and_then(|()| mend_and_finish(world)).unwrap();
    }
}

#[test]
fn zones_can_be_added_to_a_running_cluster_node_by_node() {
    for seed in 0..2 {
        let world = &mut in_zones(seed, 6, &[]);
        world.env.shape.zones = THREE_ZONES;
        assert!(!is_spread(world));
        for host in 0..6 {
            let worker =
                world.processes().find(|it| (it.me.host, it.role) == (host, Role::Worker(0)));
            world.stop(worker.unwrap().me.pid);
            let is_named = |world: &World| status(world).workers[host].zone.is_some();
            within(world, 10_000, "the node has its zone", is_named).unwrap();
            await_health(world).unwrap();
        }
        within(world, 20_000, "the copies are spread", is_spread).unwrap();
        assert_eq!(status(world).worldline, WorldLine(1));
        lose_zone(world, seed as usize);
        outlast_one_rollback(world).unwrap();
        mend_and_finish(world).unwrap();
    }
}

#[test]
fn copies_are_evened_out_when_nodes_are_added() {
    guards_against("leave copies uneven", |seed| {
        let world = &mut cluster_with(seed, 3, 2, 1, |shape| {
            (shape.settings.shards, shape.max_think_us) = (18, 400_000);
            shape.retune = |_| Default::default();
        });
        world.env.nodes = 6;
        (3..6).for_each(|host| world.boot(host));
        within(world, 15_000, "every node keeps about as many copies", |world| {
            let mut kept = BTreeMap::<_, usize>::new();
            let copies = status(world).shards.iter().flat_map(|it| &it.placement.copies);
            copies.for_each(|node| *kept.entry(node).or_default() += 1);
            kept.len() == 6 && kept.values().all(|count| (8..=10).contains(count))
        })?;
        play(world, 2000);
        let copies = |world: &World| -> Vec<_> {
            status(world).shards.iter().map(|it| it.placement.copies.clone()).collect()
        };
        let settled = copies(world);
        play(world, 2000);
        (copies(world) == settled).then_some(()).ok_or("the copies keep moving")?;
        finish(world).map(drop)
    });
}

/// They keep both the other copies of one shard, and one of them owns another that has a copy on the second.
fn lose_two_machines(seed: u64) -> Outcome {
    let world = &mut in_zones(seed, 6, &[]);
    let leader = status(world).leader;
    let mut pairs = status(world).shards.iter().map(|it| it.placement.copies[1..].to_vec());
    let pair =
        pairs.rfind(|pair| !pair.contains(&leader) && pair.iter().any(|it| it.0 > 2)).unwrap();
    let is_spared = |it: &&ShardStatus| {
        let lost = it.placement.copies.iter().filter(|node| pair.contains(node));
        !pair.contains(&it.placement.owner) && lost.count() < 2
    };
    let epochs =
        status(world).shards.iter().filter(is_spared).map(|it| (it.shard, it.placement.epoch));
    let spared: Vec<_> = epochs.collect();
    pair.iter().for_each(|node| world.power_off(node.0.into()));
    let next = status(world).worldline.next();
    let world_after = |world: &World| status(world).worldline == next;
    within(world, 3000, "every shard serves", |it| {
        world_after(it) && status(it).shards.iter().all(ShardStatus::serves)
    })?;
    for (shard, epoch) in spared {
        let at = &status(world).shards[shard.index()].placement;
        if (at.phase, at.epoch) != (Phase::Serving, epoch) {
            return Err(format!(
                "shard {shard} kept its copies without {pair:?}, and was paused: {at:?}, seed {seed}"
            ));
        }
    }
    play(world, 6000);
    world_after(world).then_some(()).ok_or("there was a second rollback")?;
    mend_and_finish(world)
}

/// A shard stalls only if it is written to.
#[test]
fn two_machines_that_share_a_shard_cost_one_rollback() {
    guards_in_some_seed("wait for a shard with too few copies", lose_two_machines);
}

#[test]
fn a_shard_that_has_lost_two_copies_gets_another_at_once() {
    guards_against("wait to replace a copy that is needed", lose_two_machines);
}

/// What is committed is then on no machine that runs, so time must be lost and nothing else.
#[test]
fn a_shard_whose_only_copy_left_is_behind_waits_for_another_and_the_rest_serve() {
    let story = |seed: u64| {
        let world = &mut in_zones(2 * seed, 7, &[]);
        let mut placements =
            status(world).shards.iter().map(|it| (it.shard, it.placement.copies.clone()));
        let (shard, copies) = placements.find(|(_, it)| it[0].0 > 2 && it[1].0 > 2).unwrap();
        let [owner, second, third] = [0, 1, 2].map(|nth| Host::from(copies[nth].0));
        world.env.network.firewalls.push((owner, third, FIRST_WORKER_PORT));
        play(world, 1500);
        [owner, second].into_iter().for_each(|host| world.power_off(host));
        world.env.network.firewalls.clear();
        play(world, 6000);
        let down = status(world).shards.iter().filter(|it| !it.serves());
        let is_of_all_three =
            |it: &ShardStatus| copies.iter().all(|node| it.placement.copies.contains(node));
        assert!(down.clone().any(|it| it.shard == shard) && down.clone().all(is_of_all_three));
        world.boot(second);
        within(world, 3000, "every shard serves", |it| {
            status(it).shards.iter().all(ShardStatus::serves)
        })?;
        mend_and_finish(world)
    };
    (0..3).try_for_each(story).unwrap();
}

/// The nodes stop a second apart, zone by zone or across the zones. The last one's zone stays away.
fn start_without_a_zone_after_a_stop_in_turn(seed: u64, nodes: usize, by_zone: bool) -> Outcome {
    let world = &mut in_zones(seed, nodes, THREE_ZONES);
    settle(world)?;
    let mut order: Vec<Host> = (0..nodes).collect();
    if by_zone {
        // Each zone's coordinator stops last.
        order.sort_by_key(|host| ((host + seed as usize) % 3, nodes - host));
    }
    let plan: Vec<_> = order.iter().copied().zip((0..).step_by(1000)).collect();
    stop_nodes(world, &plan)?;
    let (away, started) = (world.env.zone_around(order[nodes - 1]), world.env.now);
    (0..nodes).filter(|host| !away.contains(host)).for_each(|host| world.boot(host));
    within(world, 20_000, "every shard serves", |world| {
        let (asked, status) = world.env.status.as_ref().unwrap();
        *asked > started && status.shards.iter().all(ShardStatus::serves)
    })?;
    assert_eq!(status(world).worldline, WorldLine(1));
    mend_and_finish(world)
}

#[test]
fn after_a_stop_in_turn_the_cluster_starts_without_any_one_zone() {
    for (nodes, by_zone) in [(6, true), (6, false), (7, true), (12, true)] {
        guards_against("the last to stop stay the witnesses", |seed| {
            start_without_a_zone_after_a_stop_in_turn(seed, nodes, by_zone)
                .map_err(|why| format!("seed {seed}, {nodes} nodes, {by_zone}: {why}"))
        });
    }
}

/// Nodes 2 and 5 are left, which are one zone. The first has the last coordinator.
fn before_the_last_stop() -> World {
    let mut world = in_zones(0, 6, THREE_ZONES);
    settle(&mut world).unwrap();
    stop_nodes(&mut world, &[(3, 0), (0, 1000), (4, 2000), (1, 3000)]).unwrap();
    play(&mut world, 1000);
    world
}

/// Whether the witnesses change just once, by a handover.
fn does_last_stop_hand_over(bug: Option<&'static str>, world: &mut World) -> bool {
    let (_, paths) = probe::observe(bug, || stop_nodes(world, &[(2, 0)]));
    paths.contains_key("coordinator: hands over to the witnesses for the next start")
        && paths.get("coordinator: changes its witnesses") == Some(&1)
}

#[test]
fn the_last_stop_waits_for_a_witness_that_is_only_late() {
    needs_the_rule("no handover awaits a late witness", |bug| {
        let world = &mut before_the_last_stop();
        world.env.machines[5].disk_delay = Duration::from_millis(700);
        !does_last_stop_hand_over(bug, world)
    });
}

#[test]
fn nor_does_a_restart_of_the_last_coordinator_hand_over_to_nodes_that_have_stopped() {
    let world = &mut in_zones(0, 6, THREE_ZONES);
    stop_nodes(world, &[(1, 0), (2, 2000), (5, 4000), (0, 6000)]).unwrap();
    let started = world.env.now;
    world.boot(0);
    let is_led = |world: &World| world.env.status.as_ref().is_some_and(|it| it.0 > started);
    within(world, 10_000, "it leads again", is_led).unwrap();
    mend_and_finish(world).unwrap();
}

/// The zone that failed may be gone for good, so the next start must not need it.
#[test]
fn a_stop_hands_nothing_over_to_nodes_that_have_failed() {
    let world = &mut in_zones(0, 6, THREE_ZONES);
    lose_zone(world, 0);
    outlast_one_rollback(world).unwrap();
    stop_nodes(world, &[(4, 0), (5, 4000), (1, 8000), (2, 9000)]).unwrap();
    let started = world.env.now;
    [1, 2].into_iter().for_each(|host| world.boot(host));
    let is_led = |world: &World| world.env.status.as_ref().is_some_and(|it| it.0 > started);
    within(world, 10_000, "the last two start", is_led).unwrap();
    mend_and_finish(world).unwrap();
}
