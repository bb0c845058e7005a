//! One machine is badly connected, or does not know every coordinator.

use tidemark_proto::WorkerId;

use super::*;
use crate::sim::env::worker_address;

const NODES: usize = 4;

fn four_nodes(seed: u64) -> World {
    cluster_with(seed, NODES, 2, 3, |shape| {
        (shape.settings.shards, shape.roaming, shape.max_think_us) = (8, 1, 400_000);
        shape.evict_stalled_after = Some(Duration::from_secs(4));
    })
}

pub(super) fn leader(world: &World) -> Host {
    usize::from(status(world).leader.0)
}

fn others(host: Host) -> impl Iterator<Item = Host> {
    (0..NODES).filter(move |&other| other != host)
}

fn cut(world: &mut World, host: Host, from: impl IntoIterator<Item = Host>) {
    world.env.network.cuts.extend(from.into_iter().flat_map(|it| [(host, it), (it, host)]));
}

fn slow_down(world: &mut World, host: Host, each_way_ms: u64) {
    let paths = others(host).flat_map(|it| [(host, it), (it, host)]);
    world.env.network.lags.extend(paths.map(|path| (path, Duration::from_millis(each_way_ms))));
}

/// Whether every shard serves, on a worker that is up, and commits over the next two seconds.
pub(super) fn does_all_commit(world: &mut World) -> bool {
    let before: Vec<_> = status(world).shards.iter().map(|shard| shard.committed).collect();
    play(world, 2000);
    let ClusterStatus { shards, workers, .. } = status(world);
    let is_up = |id| workers.iter().any(|it| it.worker == id && it.is_up);
    shards.iter().zip(before).all(|(it, old)| it.serves() && is_up(it.worker) && it.committed > old)
}

fn heal_and_finish(world: &mut World) {
    world.env.network.cuts.clear();
    world.env.network.lags.clear();
    world.env.network.firewalls.clear();
    world.env.history.faults[0].ended = world.env.now;
    finish(world).unwrap();
}

#[test]
fn a_node_follows_a_leader_that_its_config_does_not_name() {
    for (seed, is_large) in [(0, false), (1, false), (2, true)] {
        let world = &mut cluster_with(seed, 3, 2, 3, |shape| {
            (shape.settings.shards, shape.is_large) = (3, is_large);
        });
        allow_rollbacks(world);
        world.env.old_configs.push(0);
        (0..3).for_each(|host| world.power_off(host));
        (0..3).for_each(|host| world.boot(host));
        await_health(world).unwrap();
        play(world, 2000);
        let before = status(world).worldline;
        let known = world.processes().find(|it| (it.me.host, it.role) == (0, Role::Coordinator));
        world.kill(known.unwrap().me.pid, true, Duration::from_secs(6));
        play(world, 3000);
        if !is_large {
            // Only its heartbeat now shows that it lives.
            world.hold(worker_on(world, 0), world.env.now + Duration::from_millis(1500));
        }
        play(world, 2500);
        assert!(status(world).healthy && leader(world) != 0, "seed {seed}");
        assert_eq!(status(world).worldline, before, "seed {seed}");
        heal_and_finish(world);
    }
}

/// The only coordinator moves from node 0 to node 1, which is the first to restart.
#[test]
fn a_node_that_restarts_first_as_the_new_coordinator_finds_the_old_leader() {
    let has_rejoined = |names_the_old_one: bool| {
        let world = &mut cluster_with(0, 3, 2, 2, |shape| shape.settings.shards = 3);
        allow_rollbacks(world);
        world.env.old_configs.extend([0, 2]);
        (0..3).for_each(|host| world.power_off(host));
        // Before the move, node 1 runs no coordinator. Its own ends without having called another.
        world.env.new_configs.push(1);
        world.boot(1);
        play(world, 100);
        let new = world.processes().find(|it| (it.me.host, it.role) == (1, Role::Coordinator));
        world.kill(new.unwrap().me.pid, true, Duration::from_secs(3600));
        world.env.new_configs.clear();
        world.kill(worker_on(world, 1), true, Duration::from_millis(100));
        [0, 2].into_iter().for_each(|host| world.boot(host));
        play(world, 5000);
        assert!(status(world).healthy);
        world.power_off(1);
        play(world, 3000);
        assert_eq!(leader(world), 0);
        world.env.new_configs.extend((!names_the_old_one).then_some(1));
        world.boot(1);
        play(world, 10_000);
        status(world).workers.iter().filter(|worker| worker.is_up).count() == 3
    };
    assert!(has_rejoined(true));
    assert!(has_rejoined(false), "a live node's workers have no leader");
}

#[test]
fn a_link_that_is_slow_but_can_bring_a_lease_is_kept() {
    for seed in 0..3 {
        let world = &mut four_nodes(seed);
        slow_down(world, 3, 210);
        // Its old link brings a grant for each renewal in turn. It is a new one that has to wait.
        world.env.network.black_hole(3, world.env.now + Duration::from_millis(400));
        play(world, 6000);
        let (is_committing, reached) = probe::observe(None, || does_all_commit(world));
        assert!(!reached.contains_key("worker: replaces a silent link to the leader"));
        assert!(is_committing, "seed {seed}");
        heal_and_finish(world);
    }
}

#[test]
fn a_machine_too_slow_for_a_lease_loses_its_shards_once() {
    for (seed, is_leader, each_way_ms) in [(0, false, 280), (1, false, 400), (2, true, 300)] {
        let world = &mut four_nodes(seed);
        allow_rollbacks(world);
        let slow = if is_leader { leader(world) } else { 3 };
        slow_down(world, slow, each_way_ms);
        play(world, 18_000);
        for _ in 0..8 {
            assert!(does_all_commit(world), "seed {seed}");
            let mut owners = status(world).shards.iter().map(|shard| shard.placement.owner);
            assert!(owners.all(|owner| usize::from(owner.0) != slow), "seed {seed}");
        }
        assert!(status(world).worldline <= WorldLine(2), "seed {seed}");
        heal_and_finish(world);
    }
}

/// A third of the nodes are kept out already, so this one's shards are not moved for its being slow.
#[test]
fn a_machine_too_slow_for_a_lease_loses_its_shards_in_a_rollback_if_they_are_not_moved() {
    let world = &mut four_nodes(0);
    allow_rollbacks(world);
    let first = others(3).find(|&host| host != leader(world)).unwrap();
    slow_down(world, first, 60);
    play(world, 5000);
    world.env.network.lags.clear();
    assert_eq!(status(world).worldline, WorldLine(1));
    slow_down(world, 3, 280);
    play(world, 12_000);
    assert!(does_all_commit(world) && !owners(world).contains(&NodeId(3)));
    assert_eq!(status(world).worldline, WorldLine(2));
    heal_and_finish(world);
}

#[test]
fn a_leader_whose_links_are_slow_gives_way() {
    for (seed, each_way_ms) in [(0, 145), (1, 200)] {
        let world = &mut four_nodes(seed);
        let slow = leader(world);
        slow_down(world, slow, each_way_ms);
        play(world, 10_000);
        assert!(leader(world) != slow && does_all_commit(world), "seed {seed}");
        heal_and_finish(world);
    }
}

#[test]
fn leaders_do_not_keep_giving_way_while_every_link_is_slow() {
    let world = &mut four_nodes(0);
    allow_rollbacks(world);
    let before = status(world).worldline;
    (0..NODES).for_each(|host| slow_down(world, host, 140));
    let (_, reached) = probe::observe(None, || play(world, 90_000));
    // Each of the three coordinators may try twice.
    assert!((1..=6).contains(&reached["coordinator: abdicates"]), "{reached:?}");
    // That does not make one keep the lead when it is cut off.
    world.env.network.lags.clear();
    await_health(world).unwrap();
    assert_eq!(status(world).worldline, before);
    let old = leader(world);
    cut(world, old, others(old));
    play(world, 3000);
    assert_ne!(leader(world), old);
    heal_and_finish(world);
}

#[test]
fn a_slow_store_is_not_taken_for_slow_links() {
    let world = &mut four_nodes(0);
    for _ in 0..20 {
        world.env.store.stalled_until = world.env.now + Duration::from_millis(550);
        play(world, 560);
    }
    heal_and_finish(world);
}

#[test]
fn a_leader_that_hears_half_the_nodes_gives_way() {
    for seed in 0..3 {
        let world = &mut four_nodes(seed);
        allow_rollbacks(world);
        let old = leader(world);
        let heard = others(old).nth(seed as usize).unwrap();
        cut(world, old, others(old).filter(|&host| host != heard));
        play(world, 15_000);
        assert!(
            leader(world) != old && does_all_commit(world),
            "seed {seed}: {:?}",
            problems(world)
        );
        heal_and_finish(world);
    }
}

#[test]
fn a_leader_gives_way_each_time_that_it_is_cut_off() {
    let world = &mut four_nodes(0);
    allow_rollbacks(world);
    // There are three coordinators, so one of them has a second turn.
    for turn in 0..4 {
        let old = leader(world);
        cut(world, old, others(old));
        play(world, 3000);
        assert_ne!(leader(world), old, "turn {turn}");
        world.env.network.cuts.clear();
        await_health(world).unwrap();
    }
    heal_and_finish(world);
}

fn owners(world: &World) -> Vec<NodeId> {
    status(world).shards.iter().map(|shard| shard.placement.owner).collect()
}

/// Clients use every shard through every gateway. Those are on the first three nodes.
fn busy_nodes(seed: u64) -> World {
    cluster_with(seed, NODES, 2, 1, |shape| {
        (shape.settings.shards, shape.roaming, shape.op_timeout) = (4, 4, Duration::from_secs(1));
    })
}

fn wall_off(world: &mut World, from: Host, to: Host) {
    let port = worker_address(WorkerId { node: NodeId(to as u16), index: 0 }).port();
    world.env.network.firewalls.push((from, to, port));
}

#[test]
fn shards_leave_a_node_that_no_other_can_call_with_no_rollback() {
    for seed in 0..3 {
        let world = &mut busy_nodes(seed);
        (0..3).for_each(|_| add_players(world));
        others(3).for_each(|host| wall_off(world, host, 3));
        play(world, 15_000);
        for _ in 0..10 {
            assert!(!owners(world).contains(&NodeId(3)), "seed {seed}");
            play(world, 500);
        }
        heal_and_finish(world);
    }
}

#[test]
fn a_cluster_is_not_healthy_while_one_gateway_cannot_reach_a_shard() {
    let world = &mut busy_nodes(0);
    (0..3).for_each(|_| add_players(world));
    let before = owners(world);
    others(1).for_each(|host| wall_off(world, 1, host));
    play(world, 9000);
    for _ in 0..10 {
        let mut problems = status(world).shards.iter().filter_map(|shard| shard.problem.as_ref());
        assert!(problems.any(|problem| problem.contains("a gateway cannot reach")));
        // Its word alone takes no shard from the others.
        assert!(before.iter().zip(owners(world)).all(|(&old, new)| old == new || old == NodeId(1)));
        play(world, 500);
    }
    heal_and_finish(world);
}

fn problems(world: &World) -> (Host, Vec<&String>) {
    (
        leader(world),
        status(world).shards.iter().filter_map(|shard| shard.problem.as_ref()).collect(),
    )
}

#[test]
fn shards_leave_a_node_that_one_gateway_cannot_reach() {
    let world = &mut busy_nodes(0);
    (0..3).for_each(|_| add_players(world));
    cut(world, 1, [3]);
    play(world, 30_000);
    assert!(!owners(world).contains(&NodeId(3)), "node 1 cannot reach a shard");
    assert!(does_all_commit(world) && status(world).healthy, "{:?}", problems(world));
    heal_and_finish(world);
}

#[test]
fn a_cut_between_two_gateways_machines_moves_their_shards_once_though_it_flaps() {
    for (seed, nodes) in [(0, 3), (1, 4)] {
        let world = &mut cluster_with(seed, nodes, 2, 1, |shape| {
            (shape.settings.shards, shape.roaming) = (4, 4);
            (shape.op_timeout, shape.max_think_us) = (Duration::from_secs(1), 1_000_000);
        });
        (0..3).for_each(|_| add_players(world));
        cut(world, 1, [2]);
        play(world, 35_000);
        assert!(owners(world).iter().all(|owner| ![1, 2].contains(&owner.0)), "seed {seed}");
        let before = owners(world);
        for _ in 0..4 {
            world.env.network.cuts.clear();
            play(world, 12_000);
            cut(world, 1, [2]);
            play(world, 10_000);
            assert_eq!(owners(world), before, "seed {seed}");
        }
        world.env.network.cuts.clear();
        play(world, 70_000);
        assert!([1, 2].iter().all(|&it| owners(world).contains(&NodeId(it))), "seed {seed}");
        heal_and_finish(world);
    }
}

#[test]
fn a_cut_between_two_gateways_machines_is_mended_though_a_third_node_feeds_both() {
    for seed in 0..2 {
        let world = &mut busy_nodes(seed);
        // For a moment only node 0 can feed those gateways, and they keep to it afterwards.
        (1..3).for_each(|host| cut(world, host, 1..NODES));
        play(world, 1800);
        world.env.network.cuts.clear();
        play(world, 1000);
        (0..3).for_each(|_| add_players(world));
        cut(world, 1, [2]);
        play(world, 35_000);
        assert!(owners(world).iter().all(|owner| ![1, 2].contains(&owner.0)), "seed {seed}");
    }
}

#[test]
fn two_machines_that_are_cut_apart_use_every_shard_though_the_rest_have_no_room() {
    let world = &mut cluster_with(0, 3, 2, 1, |shape| {
        (shape.settings.shards, shape.roaming, shape.op_timeout) = (3, 3, Duration::from_secs(1));
        shape.room_for_moves = Some(0);
    });
    (0..3).for_each(|_| add_players(world));
    let before = owners(world);
    cut(world, 1, [2]);
    play(world, 30_000);
    assert_eq!(owners(world), before);
    let is_reported = problems(world).1.iter().any(|it| it.contains("a gateway cannot reach"));
    assert!(!is_reported, "a gateway cannot use a shard");
    heal_and_finish(world);
}

#[test]
fn tunnels_outlast_the_loss_of_the_workers_that_carry_them() {
    super::long_jobs::guards_against("use only the direct path", |seed| {
        let world = &mut cluster_with(seed, NODES, 2, 1, |shape| {
            (shape.settings.shards, shape.roaming, shape.op_timeout) =
                (4, 4, Duration::from_secs(1));
            (shape.room_for_moves, shape.max_think_us) = (Some(0), 400_000);
        });
        allow_rollbacks(world);
        wall_off(world, 1, 2);
        for third in [0, 3] {
            (0..3).for_each(|_| add_players(world));
            play(world, 22_000);
            if let Some(problem) = problems(world).1.iter().find(|it| it.contains("cannot reach")) {
                return Err(problem.to_string());
            }
            world.kill(worker_on(world, third), true, Duration::from_millis(100));
        }
        heal_and_finish(world);
        Ok(())
    });
}

fn with_relays(seed: u64, nodes: usize) -> World {
    cluster_with(seed, nodes, 2, 3, |shape| {
        (shape.settings.shards, shape.roaming, shape.is_large) = (8, 1, true);
    })
}

fn lag(world: &mut World, these: &[Host], those: &[Host], each_way_ms: u64) {
    let pairs = these.iter().flat_map(|&a| those.iter().flat_map(move |&b| [(a, b), (b, a)]));
    let paths = pairs.filter(|(from, to)| from != to);
    world.env.network.lags.extend(paths.map(|path| (path, Duration::from_millis(each_way_ms))));
}

#[test]
fn a_machine_too_slow_for_a_lease_loses_its_shards_in_a_cluster_with_relays() {
    // Nodes 0 and 2 of four run a relay.
    for (seed, slow, each_way_ms) in
        [(0, 3, 300), (1, 3, 400), (2, 2, 300), (3, 0, 300), (4, 1, 280)]
    {
        let world = &mut with_relays(seed, NODES);
        allow_rollbacks(world);
        slow_down(world, slow, each_way_ms);
        play(world, 30_000);
        for _ in 0..5 {
            assert!(!owners(world).contains(&NodeId(slow as u16)), "seed {seed}");
            assert!(does_all_commit(world), "seed {seed}: {:?}", problems(world));
        }
        assert!(status(world).worldline <= WorldLine(2), "seed {seed}");
        heal_and_finish(world);
    }
}

fn leave_slow_relays(bug: Option<&'static str>, by_path: &str) {
    let mut reroutes = 0;
    for seed in 0..3 {
        let world = &mut with_relays(seed, 7);
        let relays = world.env.relays();
        let others: Vec<_> = (3..7).filter(|host| !relays.contains(host)).collect();
        for &sound in &relays {
            let slow: Vec<_> = relays.iter().copied().filter(|&relay| relay != sound).collect();
            lag(world, &slow, &others, 250);
            let (_, reached) = probe::observe(bug, || play(world, 12_000));
            reroutes += reached.get(by_path).unwrap_or(&0);
            world.env.network.lags.clear();
        }
        heal_and_finish(world);
    }
    assert!(reroutes > 0);
}

#[test]
fn a_worker_leaves_a_relay_to_which_its_path_is_slow_with_no_rollback() {
    leave_slow_relays(None, "worker: leaves a mute relay");
}

/// Relays are checked only once while grants stay slow.
#[test]
#[cfg(debug_assertions)]
fn it_also_does_so_by_its_echoes_if_no_check_has_moved_it() {
    let path = "worker: leaves a slow link for another relay";
    leave_slow_relays(Some("a late grant checks no relay"), path);
}

#[test]
fn with_relays_a_slow_store_or_a_link_that_is_slow_in_fits_costs_no_rollback() {
    for seed in 0..3 {
        let world = &mut with_relays(seed, NODES);
        for _ in 0..20 {
            world.env.store.stalled_until = world.env.now + Duration::from_millis(550);
            play(world, 560);
        }
        for _ in 0..5 {
            slow_down(world, 3, 250);
            play(world, 3000);
            world.env.network.lags.clear();
            play(world, 1000);
        }
        heal_and_finish(world);
    }
}

#[test]
fn machines_that_are_slow_together_cost_one_rollback_in_a_cluster_with_relays() {
    for seed in [300, 301] {
        let world = &mut with_relays(seed, 7);
        allow_rollbacks(world);
        lag(world, &[5, 6], &[0, 1, 2, 3, 4], 300);
        assert_eq!(takeovers(|| play(world, 60_000)), 0, "seed {seed}");
        assert!(owners(world).iter().all(|owner| owner.0 < 5), "seed {seed}");
        assert!(status(world).worldline <= WorldLine(2), "seed {seed}");
    }
}

#[test]
fn with_relays_there_is_no_rollback_or_storm_of_takeovers_while_every_link_is_slow() {
    for (seed, each_way_ms) in [(0, 100), (1, 250)] {
        let world = &mut with_relays(seed, NODES);
        (0..NODES).for_each(|host| slow_down(world, host, each_way_ms));
        assert!(takeovers(|| play(world, 60_000)) <= 6, "seed {seed}");
        heal_and_finish(world);
    }
}

fn five_nodes(seed: u64) -> World {
    let mut world = cluster_with(seed, 5, 2, 3, |shape| {
        (shape.settings.shards, shape.roaming) = (10, 1);
        shape.evict_stalled_after = Some(Duration::from_secs(4));
    });
    allow_rollbacks(&mut world);
    world
}

/// Of the coordinators, only node 2's is left with no whole copy of a shard when it is cut from nodes 3 and 4.
fn five_nodes_led_by_the_third(seed: u64) -> World {
    let mut world = five_nodes(seed);
    if leader(&world) != 2 {
        let rivals = world.processes().filter(|it| it.role == Role::Coordinator && it.me.host != 2);
        for pid in rivals.map(|it| it.me.pid).collect::<Vec<_>>() {
            world.kill(pid, true, Duration::from_secs(2));
        }
        play(&mut world, 4000);
        add_players(&mut world);
    }
    assert_eq!(leader(&world), 2);
    world
}

fn takeovers(story: impl FnOnce()) -> u64 {
    probe::observe(None, story).1.get("coordinator: takes the lead").copied().unwrap_or(0)
}

/// Nodes 0 to 2 run the coordinators, so some of these cuts part the leader from every standby.
#[test]
fn a_leader_that_hears_three_nodes_of_five_strands_no_shard() {
    for (seed, far) in (0..).zip([[2, 3], [0, 1], [0, 2], [0, 3], [1, 2], [1, 3]]) {
        let world = &mut five_nodes(seed);
        let old = leader(world);
        let others: Vec<_> = (0..5).filter(|&host| host != old).collect();
        cut(world, old, far.map(|nth| others[nth]));
        assert!(takeovers(|| play(world, 30_000)) <= 1, "seed {seed}");
        let later = takeovers(|| {
            for _ in 0..5 {
                assert!(does_all_commit(world), "seed {seed}: {:?}", problems(world));
            }
        });
        assert_eq!(later, 0, "seed {seed}");
        assert!(status(world).worldline <= WorldLine(3), "seed {seed}: over two rollbacks");
        heal_and_finish(world);
    }
}

#[test]
fn the_lead_goes_to_the_standby_that_hears_more_and_not_to_the_next_in_rank() {
    let world = &mut five_nodes_led_by_the_third(0);
    let best = (0..3).rfind(|&host| host != leader(world)).unwrap();
    (0..3).filter(|&host| host != best).for_each(|host| cut(world, host, [3, 4]));
    assert_eq!(takeovers(|| play(world, 20_000)), 1);
    assert_eq!(leader(world), best);
    heal_and_finish(world);
}

#[test]
fn a_leader_keeps_the_lead_while_no_standby_hears_more() {
    let world = &mut five_nodes(0);
    let count = takeovers(|| {
        // Two nodes are cut from every coordinator: for long, and then on and off.
        for cut_ms in [15_000, 10_000, 3000, 1500, 700, 700] {
            (0..3).for_each(|host| cut(world, host, [3, 4]));
            play(world, cut_ms);
            world.env.network.cuts.clear();
            play(world, 2500);
        }
    });
    assert_eq!(count, 0);
    heal_and_finish(world);
}

#[test]
fn leaders_do_not_keep_giving_way_to_a_cut_that_follows_the_lead() {
    let world = &mut five_nodes_led_by_the_third(0);
    let count = takeovers(|| {
        for _ in 0..7 {
            cut(world, leader(world), [3, 4]);
            play(world, 11_000);
            world.env.network.cuts.clear();
            play(world, 2000);
        }
    });
    // Each of the three coordinators may give way twice.
    assert!((1..=6).contains(&count), "{count}");
    heal_and_finish(world);
}

#[test]
fn the_last_of_many_slow_links_to_recover_costs_no_rollback() {
    for seed in 0..8 {
        let world = &mut four_nodes(seed);
        allow_rollbacks(world);
        (0..NODES).for_each(|host| slow_down(world, host, 140));
        play(world, 90_000);
        world.env.network.lags.clear();
        await_health(world).unwrap();
        assert_eq!(status(world).worldline, WorldLine(1), "seed {seed}");
    }
}

/// A lease can be had at 200 ms each way, and not at 300.
#[test]
fn a_machine_whose_link_brings_a_lease_only_at_times_loses_its_shards_once() {
    for seed in 0..3 {
        let world = &mut four_nodes(seed);
        allow_rollbacks(world);
        for _ in 0..5 {
            slow_down(world, 3, 300);
            play(world, 12_000);
            slow_down(world, 3, 200);
            play(world, 12_000);
        }
        let rollbacks = status(world).worldline.0 - 1;
        assert!(rollbacks <= 1, "{rollbacks} rollbacks with seed {seed}");
        assert!(!owners(world).contains(&NodeId(3)) && does_all_commit(world), "seed {seed}");
        world.env.network.lags.clear();
        play(world, 60_000);
        assert!(owners(world).contains(&NodeId(3)), "seed {seed}");
        heal_and_finish(world);
    }
}
