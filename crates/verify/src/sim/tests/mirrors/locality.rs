//! A machine is lost at an awkward moment, and the others still lose nothing.

use super::super::long_jobs::guards_against;
use super::super::zones::guards_in_some_seed;
use super::*;

/// There must be one rollback, which costs a session its last request at most.
fn stays_local(world: &mut World) -> Result<(), String> {
    time_to_rollback(world);
    play(world, 1000);
    if probe::times_reached("mirrors: a rollback lacks an offer") > 0 {
        return Err("a shard had no offer".to_owned());
    }
    world.env.network.firewalls.clear();
    world.env.network.powered_off.clone().into_iter().for_each(|host| world.boot(host));
    world.env.history.faults[0].ended = world.env.now;
    match (finish(world)?.rollbacks, most_requests_lost(world)) {
        (1, 0 | 1) => Ok(()),
        (rollbacks, lost) => Err(format!("{rollbacks} rollbacks took up to {lost} requests each")),
    }
}

#[test]
fn a_machine_that_is_lost_as_a_shard_enters_service_on_it_costs_only_its_own_work() {
    guards_against("serve before a stream is recorded", |seed| {
        let world = &mut busy_cluster(seed, true);
        let victim = NodeId(VICTIM as u16);
        world.env.draining = Some(victim);
        within(world, 10_000, "it is drained", |world| {
            status(world).shards.iter().all(|it| !it.placement.copies.contains(&victim))
        })?;
        world.env.draining = None;
        let entries = || probe::times_reached("coordinator: a shard enters service");
        let before = entries();
        for ms in (0..30_000).take_while(|_| entries() < before + 2) {
            if ms % 100 == 0 && ms < 2000 {
                add_players(world);
            }
            play(world, 1);
        }
        world.power_off(VICTIM);
        stays_local(world)
    });
}

#[test]
fn a_machine_that_is_lost_while_a_copy_lacks_a_large_write_costs_only_its_own_work() {
    guards_in_some_seed("record a stream whose base a copy lacks", |seed| {
        let world = &mut busy_cluster_with(seed, true, |shape| {
            shape.retune =
                |_| Tuning { mirrors: true, max_mirrored_piece_bytes: 100, ..Tuning::default() };
        });
        // The next node is its mirror.
        let copies = &status(world).shards[2 * NODES - 1].placement.copies;
        let slow = copies.iter().map(|it| Host::from(it.0)).find(|it| ![VICTIM, 0].contains(it));
        world.env.network.firewalls.push((VICTIM, slow.unwrap(), FIRST_WORKER_PORT));
        play(world, 200);
        add_players(world);
        play(world, 50);
        world.power_off(VICTIM);
        stays_local(world)
    });
}

/// Nothing that is sent 50 ms after the cut may be answered and then lost.
fn stops_answering(world: &mut World, cut_off: impl FnOnce(&mut World)) -> Result<(), String> {
    let last_answer = world.env.now + Duration::from_millis(50);
    cut_off(world);
    for _ in 0..3 {
        play(world, 100);
        add_players(world);
    }
    time_to_rollback(world);
    world.env.network.cuts.clear();
    world.env.history.faults[0].ended = world.env.now;
    finish(world)?;
    let late = losses(world).concat().into_iter().filter(|&sent| sent > last_answer).count();
    if late == 0 { Ok(()) } else { Err(format!("it answered and lost {late} operations")) }
}

#[test]
fn a_machine_that_only_its_clients_can_reach_stops_answering_them_at_once() {
    guards_against("answer while cut off", |seed| {
        stops_answering(&mut busy_cluster(seed, true), cut_off)
    });
}

#[test]
fn so_does_a_zone_whose_machines_still_reach_each_other() {
    guards_in_some_seed("a zone vouches for itself", |seed| {
        let world = &mut busy_cluster_with(seed, true, |shape| shape.zones = &[0, 1, 2, 2, 0]);
        let zone = if status(world).leader == NodeId(2) { [0, 4] } else { [2, 3] };
        stops_answering(world, |world| {
            for (one, other) in zone.into_iter().flat_map(|it| (0..NODES).map(move |to| (it, to))) {
                if !zone.contains(&other) {
                    world.env.network.cuts.extend([(one, other), (other, one)]);
                }
            }
        })
    });
}

#[test]
fn a_survivor_that_is_in_a_long_turn_is_waited_for() {
    guards_in_some_seed("give up on a survivor's flush", |seed| {
        let world = &mut busy_cluster(seed, true);
        let (survivor, since) = (worker_on(world, 3), world.env.now);
        world.power_off(VICTIM);
        play(world, 450);
        add_players(world);
        play(world, 50);
        world.hold(survivor, since + Duration::from_millis(1100));
        stays_local(world)
    });
}

#[test]
fn so_it_is_when_the_lost_machine_led() {
    guards_in_some_seed("a new leader expects no copy", |seed| {
        let world = &mut busy_cluster(seed, true);
        let (survivor, leader) = (worker_on(world, 3), status(world).leader);
        world.power_off(leader.0.into());
        play(world, 400 + 50 * (seed % 10));
        add_players(world);
        play(world, 50);
        world.hold(survivor, world.env.now + Duration::from_millis(450));
        stays_local(world)
    });
}

/// The victim's first worker is back at once. Its other one, and the `others`, take a moment longer.
fn restart(seed: u64, others: &[Host]) -> Result<(), String> {
    let world = &mut busy_cluster_with(seed, true, |shape| {
        (shape.founders, shape.zones) = (vec![2; NODES], &[0, 1, 2, 0, 1]);
        // A held shard fails in any rollback, so each worker needs some that are idle.
        (shape.settings.shards, shape.roaming) = (8 * NODES, 8 * NODES);
    });
    let doomed = world.processes().filter_map(|it| match (it.me.host, it.role) {
        (VICTIM, Role::Worker(index)) => Some((it.me.pid, 20 + 230 * u64::from(index))),
        (host, Role::Worker(_)) if others.contains(&host) => Some((it.me.pid, 400)),
        _ => None,
    });
    for (pid, after_ms) in doomed.collect::<Vec<_>>() {
        let host = world.process(pid).me.host;
        world.kill(pid, false, Duration::from_millis(after_ms));
        world.env.machines[host].power_losses += 1;
    }
    stays_local(world)
}

#[test]
fn machines_that_restart_within_the_lease_cost_one_rollback() {
    for others in [&[][..], &[1]] {
        guards_in_some_seed("fail each worker as it joins", |seed| restart(seed, others));
    }
}
