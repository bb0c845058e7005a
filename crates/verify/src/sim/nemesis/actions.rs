//! What faults do to the world, and the cures that end them.

use std::time::Duration;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{NodeId, Time};
use tidemark_log::DiskImage;

use crate::sim::env::{Env, MAX_NODES, OPERATOR_HOST, PLAYER_HOSTS, STORE_HOST};
use crate::sim::network::{Host, Pid};
use crate::sim::world::{Role, World};

/// What ends a fault.
#[derive(Debug)]
pub(super) enum Cure {
    Nothing,
    Boot(Vec<Host>),
    Mend(Vec<(Host, Host)>),
    Hasten(Host),
    StopLosses(Host),
    /// The next pause of a stutter, until then.
    Pause(Host, Time),
    HealDisk(Host),
    ReturnDisk(Host),
    HealStore,
    SetClock(Host, i64),
    Undrain,
}

pub(super) fn is_worker(role: Role) -> bool {
    matches!(role, Role::Worker(_))
}

pub(super) fn is_relay(role: Role) -> bool {
    role == Role::Relay
}

pub(super) fn stop_all_workers(world: &mut World) {
    let workers = world.processes().filter(|it| is_worker(it.role));
    let pids: Vec<_> = workers.map(|process| process.me.pid).collect();
    pids.into_iter().for_each(|pid| world.stop(pid));
}

pub(super) fn kill_many_workers(world: &mut World) {
    let workers = world.processes().filter(|it| is_worker(it.role));
    let pids: Vec<_> = workers.map(|process| process.me.pid).collect();
    let share = world.env.dice.pick(&[0.5, 1.0]);
    for pid in pids {
        let down_for = world.env.dice.millis(1..200);
        world.env.dice.chance(share).then(|| world.kill(pid, true, down_for));
    }
}

pub fn pause_node(world: &mut World, host: Host, until: Time) {
    let on_host = world.processes().filter(|process| process.me.host == host);
    let pids: Vec<_> = on_host.map(|process| process.me.pid).collect();
    pids.into_iter().for_each(|pid| world.pause(pid, until));
}

pub(super) fn lose_power(world: &mut World, host: Host) -> Cure {
    let (dice, machine) = (&mut world.env.dice, &mut world.env.machines[host]);
    if dice.chance(0.15) {
        reached("node: comes back with another number of workers");
        machine.workers = machine.workers % 2 + 1;
    }
    power_off(world, host..host + 1)
}

pub(super) fn stall_link(env: &mut Env, port: u16, until: Time) -> Option<()> {
    let near = env.dice.any(env.network.dialled(port))?;
    let far = near.peer();
    let ends = env.dice.pick(&[[near, near], [far, far], [near, far]]);
    ends.into_iter().for_each(|end| env.network.hold(end, until));
    Some(())
}

pub(super) fn drain(env: &mut Env, host: Host) -> Cure {
    env.draining = None;
    let mut known = env.status.iter().flat_map(|(_, status)| &status.workers);
    let node = known.find(|it| it.worker.node == NodeId(host as u16));
    env.draining = node.map(|it| it.worker.node).filter(|_| env.has_spare_node());
    if env.dice.chance(0.5) { Cure::Undrain } else { Cure::Nothing }
}

pub(super) fn add_node(world: &mut World) -> Option<()> {
    let added = Some(world.env.nodes).filter(|&added| added < MAX_NODES)?;
    world.env.nodes += 1;
    world.boot(added);
    Some(())
}

pub(super) fn victim(world: &mut World, suits: impl Fn(Role) -> bool) -> Option<Pid> {
    let suitable = world.processes().filter(|it| suits(it.role) && it.me.host != OPERATOR_HOST);
    let pids: Vec<_> = suitable.map(|process| process.me.pid).collect();
    let pid = world.env.dice.any(pids)?;
    tracing::info!("the victim is {}", world.process(pid));
    Some(pid)
}

pub(super) fn crash(
    world: &mut World,
    suits: impl Fn(Role) -> bool,
    at_most: Duration,
) -> Option<()> {
    let (pid, dice) = (victim(world, suits)?, &mut world.env.dice);
    let (is_seen, down_for) = (dice.chance(0.6), dice.pick(&[at_most, at_most / 50]));
    world.kill(pid, is_seen, down_for);
    Some(())
}

pub(super) fn power_off(world: &mut World, hosts: impl IntoIterator<Item = Host>) -> Cure {
    let on: Vec<_> =
        hosts.into_iter().filter(|host| !world.env.network.powered_off.contains(host)).collect();
    on.iter().for_each(|&host| world.power_off(host));
    Cure::Boot(on)
}

/// Cuts a host off, one way or both, from some others. Players can often still reach it.
pub(super) fn cut(world: &mut World, host: Host, from_all_nodes: bool) -> Cure {
    let env = &mut world.env;
    let (outward, inward) = env.dice.pick(&[(true, true), (true, false), (false, true)]);
    let mut cuts = Vec::new();
    for other in (0..env.nodes).chain(PLAYER_HOSTS).chain([STORE_HOST]) {
        if other != host && ((from_all_nodes && other < env.nodes) || env.dice.chance(0.35)) {
            cuts.extend(outward.then_some((host, other)));
            cuts.extend(inward.then_some((other, host)));
        }
    }
    env.network.cuts.extend(&cuts);
    Cure::Mend(cuts)
}

/// Players still reach it, so it may go on answering for shards that it has lost.
pub fn cut_off_zone(env: &mut Env, host: Host) -> Vec<(Host, Host)> {
    let inside = env.zone_around(host);
    let outside = (0..env.nodes).filter(|it| !inside.contains(it)).chain([STORE_HOST]);
    let pairs = outside.flat_map(|far| inside.iter().map(move |&near| (near, far)));
    let cuts: Vec<_> = pairs.flat_map(|(near, far)| [(near, far), (far, near)]).collect();
    env.network.cuts.extend(&cuts);
    cuts
}

pub(super) fn break_store(env: &mut Env) -> Cure {
    let (hosts, is_founded) = (0..env.shape.coordinators, env.status.is_some());
    match env.dice.within(0..5) {
        0 => env.store.is_read_only = true,
        // Before that, each half might found a cluster, and only an operator could choose.
        1 if is_founded => env.store.split = Some((env.dice.within(hosts), env.store.copy())),
        _ => {
            let cuts: Vec<_> =
                hosts.filter(|_| env.dice.chance(0.9)).map(|host| (host, STORE_HOST)).collect();
            env.network.cuts.extend(&cuts);
            return Cure::Mend(cuts);
        }
    }
    Cure::HealStore
}

pub(super) fn jump_clock(world: &mut World, node: Host) -> Option<Cure> {
    let env = &mut world.env;
    let host = env.dice.pick(&[node, node, PLAYER_HOSTS[0]]);
    let far_ms = 2 * env.shape.settings.retention().as_millis() as i64;
    let offset_ms = &mut env.machines[host].wall_offset_ms;
    (env.shape.has_wild_clocks && offset_ms.abs() < 100).then_some(())?;
    let wrong_ms = env.dice.pick(&[-far_ms, -5000, -300, 300, 5000, far_ms, far_ms]);
    Some(Cure::SetClock(host, std::mem::replace(offset_ms, wrong_ms)))
}

pub(super) fn apply(world: &mut World, cure: Cure, own_disk: &mut Option<DiskImage>) {
    let env = &mut world.env;
    match cure {
        Cure::Nothing => {}
        Cure::Boot(hosts) => hosts.into_iter().for_each(|host| world.boot(host)),
        Cure::Mend(cuts) => {
            for cut in cuts {
                let index = env.network.cuts.iter().position(|&made| made == cut);
                env.network.cuts.swap_remove(index.expect("each cut is mended once"));
            }
        }
        Cure::Hasten(host) => drop(env.network.delays.remove(&host)),
        Cure::StopLosses(host) => drop(env.network.losses.remove(&host)),
        Cure::Pause(host, until) => pause_node(world, host, until),
        Cure::HealDisk(host) => env.machines[host].disk.heal(),
        Cure::ReturnDisk(host) => {
            world.env.has_blank_lone_node = false;
            let cure = power_off(world, host..host + 1);
            world.env.machines[host].disk.restore(own_disk.take().expect("it was set aside"));
            apply(world, cure, own_disk);
        }
        Cure::HealStore => {
            env.store.is_read_only = false;
            // Either half of a split store may be the one that is kept.
            if let Some((_, half)) = env.store.split.take() {
                let kept = if env.dice.chance(0.5) { half } else { env.store.copy() };
                env.store.put(env.now, kept);
            }
        }
        Cure::SetClock(host, offset_ms) => env.machines[host].wall_offset_ms = offset_ms,
        Cure::Undrain => env.draining = None,
    }
}
