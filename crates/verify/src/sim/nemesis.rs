//! The faults. Each run draws its own few kinds, since a rare bug is often hidden by a common fault.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidemark_coordinator::Contents;
use tidemark_dpr::probe::{reached, times_reached};
use tidemark_dpr::{Incarnation, NodeId, Time};
use tidemark_log::DiskImage;
use tidemark_node::OnCrash;
use tidemark_worker::MarkFile;

use super::env::{
    COORDINATOR_PORT, Env, FIRST_WORKER_PORT, MAX_NODES, OPERATOR_HOST, PLAYER_HOSTS,
    REFUSED_WRITE_HANGS, RELAY_PORT, STORE_HOST,
};
use super::network::{Host, Pid};
use super::shape::Weather;
use super::world::{Role, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    CrashWorker,
    CrashCoordinator,
    CrashGateway,
    StopWorker,
    StopAllWorkers,
    Pause,
    PauseNode,
    PowerLoss,
    Blackout,
    BadDisk,
    /// Files are deleted, cut short or replaced under a running node.
    Meddle,
    Isolate,
    /// A rollback that one node does not hear of, while its lease still runs.
    Ambush,
    Cut,
    Delay,
    Sever,
    BlackHole,
    /// One connection to a coordinator stalls, one way or both.
    StallLink,
    /// A worker's event loop is held up, by a long command or for want of a processor.
    Starve,
    DiskStall,
    DiskFull,
    FailSyncs,
    StoreStall,
    StoreFailure,
    /// The store is emptied or put back to an older copy, perhaps while every node is off.
    OldStore,
    /// A shared store is out of reach, takes no writes or is split in two, for longer than other faults last.
    BreakStore,
    ClockJump,
    /// Of any server but a coordinator, whose clock must not end a lease early.
    MonotonicJump,
    /// One node or all are paused, and their monotonic clocks stand still.
    Suspend,
    Drain,
    AddNode,
    MemoryFull,
    CrashRelay,
    PauseRelay,
    /// One connection to a relay stalls.
    StallRelayLink,
    /// A worker dies in the middle of a turn, and its supervisor replaces it.
    KillWorker,
    /// So does its successor, or that of another worker of the node.
    KillWorkerTwice,
    KillManyWorkers,
    PauseWorker,
    DamageTail,
    /// Every node of a zone loses power, or is cut off from the other zones.
    LoseZone,
    LosePackets,
    /// A node is paused again and again.
    Stutter,
}

const GENTLE: [Fault; 10] = {
    use Fault::*;
    [
        CrashCoordinator,
        CrashGateway,
        StopWorker,
        StopAllWorkers,
        Sever,
        BlackHole,
        StallLink,
        Starve,
        Drain,
        AddNode,
    ]
};
/// Gentle too, in a cluster that has relays.
const OF_RELAYS: [Fault; 3] = [Fault::CrashRelay, Fault::PauseRelay, Fault::StallRelayLink];
/// And with `--on-crash recover`.
const OF_SUPERVISORS: [Fault; 4] =
    [Fault::KillWorker, Fault::KillWorkerTwice, Fault::KillManyWorkers, Fault::PauseWorker];
const HARSH: [Fault; 20] = {
    use Fault::*;
    [
        CrashWorker,
        CrashWorker,
        Pause,
        PauseNode,
        PowerLoss,
        Blackout,
        BadDisk,
        BadDisk,
        Meddle,
        Isolate,
        Ambush,
        Cut,
        Delay,
        DiskStall,
        DiskFull,
        FailSyncs,
        StoreStall,
        StoreFailure,
        OldStore,
        ClockJump,
    ]
};

/// Moments at which the cluster is in the middle of something.
const DELICATE: [&str; 9] = [
    "coordinator: asks for a flush",
    "coordinator: a flush closes a shard",
    "coordinator: takes the lead",
    "coordinator: retires a copy",
    "coordinator: tries a shard on another copy",
    "worker: releases a shard that is moving",
    "worker: discards a copy",
    "log: a copy is refilled",
    "log: old files are pruned",
];

const DELICATE_WITH_TAILS: [&str; 3] = [
    "coordinator: admits a worker with its predecessor's tail",
    "tail: a shard is adopted",
    "tail: overflows",
];

/// With no other fault in the way, the status shows meddling after this long.
const NOTICED_WITHIN: Duration = Duration::from_secs(3);

/// The longest that a player pauses in a rush, and how long that goes on before its fault.
const RUSH_THINK_US: u64 = 4000;
const RUSH_LEAD: Duration = Duration::from_millis(120);

/// What ends a fault.
#[derive(Debug)]
enum Cure {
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

#[derive(Default)]
pub struct Nemesis {
    faults: Vec<Fault>,
    /// In the order that they are due.
    cures: Vec<(Time, Cure)>,
    /// The node whose disk was last harmed, until the cluster has been seen healthy with it since.
    harmed: Option<Host>,
    /// Whether that node was left running, so that no restart shows when the harm has been seen.
    is_harm_silent: bool,
    /// When the last of the faults so far ends.
    calm_at: Time,
    store_broken_until: Time,
    /// Disks as they once were, each with the store of that moment.
    backups: BTreeMap<Host, (DiskImage, Contents)>,
    /// That of the node which is running on a wrong one.
    own_disk: Option<DiskImage>,
}

impl Nemesis {
    pub fn new(world: &mut World) -> Nemesis {
        let env = &mut world.env;
        let mut faults = match env.shape.weather {
            Weather::Calm => Vec::new(),
            Weather::Gentle => GENTLE.to_vec(),
            Weather::Storm => [&GENTLE[..], &HARSH].concat(),
        };
        if !faults.is_empty() && !env.relays().is_empty() {
            faults.extend([OF_RELAYS; 2].as_flattened());
        }
        if !faults.is_empty() && env.shape.on_crash == OnCrash::Recover {
            faults.extend([OF_SUPERVISORS; 3].as_flattened());
            faults.extend((env.shape.weather == Weather::Storm).then_some(Fault::DamageTail));
        }
        if env.shape.weather == Weather::Storm && !env.shape.zones.is_empty() {
            faults
                .extend([[Fault::LoseZone, Fault::LosePackets, Fault::Stutter]; 3].as_flattened());
        }
        let (always, share) = (env.dice.any(faults.clone()), env.dice.pick(&[0.15, 0.4, 1.0]));
        faults.retain(|&fault| Some(fault) == always || env.dice.chance(share));
        if env.shape.has_wild_clocks {
            faults.extend([Fault::ClockJump, Fault::MonotonicJump]);
        } else if faults.contains(&Fault::ClockJump) {
            // A lease outlasts a suspension that the wall clock hides, so the two are not mixed.
            faults.push(Fault::Suspend);
        }
        Nemesis { faults, harmed: env.lost, ..Nemesis::default() }
    }

    pub fn is_over(&self) -> bool {
        self.cures.is_empty()
    }

    /// Runs the world, and ends each fault on time.
    pub fn run_for(&mut self, world: &mut World, span: Duration) {
        let end = world.env.now + span;
        while self.cures.first().is_some_and(|(at, _)| *at <= end) {
            let (at, cure) = self.cures.remove(0);
            world.run_for(at - world.env.now);
            apply(world, cure, &mut self.own_disk);
        }
        world.run_for(end - world.env.now);
    }

    /// Waits before the next fault. In a storm, it may pounce early on a delicate moment.
    pub fn lurk(&mut self, world: &mut World, span: Duration) {
        let env = &mut world.env;
        if env.shape.weather != Weather::Storm || env.dice.chance(0.5) {
            return self.run_for(world, span);
        }
        let (end, mut moments) = (env.now + span, [(); 2].map(|()| env.dice.pick(&DELICATE)));
        if env.shape.on_crash == OnCrash::Recover {
            moments[0] = env.dice.pick(&DELICATE_WITH_TAILS);
        }
        let before = moments.map(times_reached);
        while world.env.now < end && moments.map(times_reached) == before {
            let step = world.env.dice.micros(500..8000);
            self.run_for(world, step);
        }
    }

    /// Begins one fault, if the one that it draws is possible now.
    pub fn strike(&mut self, world: &mut World) {
        // The best moment to harm a disk is as soon as the last is said to be made good.
        let is_recovered = self.note_recovery(world);
        let env = &mut world.env;
        let Some(fault) = env.dice.any(self.faults.iter().copied()) else { return };
        let fault = if is_recovered && env.dice.chance(0.5) { Fault::BadDisk } else { fault };
        if env.shape.has_memory_limits && env.dice.chance(0.5) {
            self.inflict(world, Fault::MemoryFull);
            // `OOM` is hardest to get right for a request whose first attempt may yet arrive.
            self.inflict(world, Fault::Sever);
        }
        if world.env.shape.has_brittle_store && world.env.now > self.store_broken_until {
            self.inflict(world, Fault::BreakStore);
        }
        let env = &mut world.env;
        if env.shape.has_mirrors && env.shape.weather == Weather::Storm && env.dice.chance(0.25) {
            self.outrun_mirror(world);
        }
        self.inflict(world, fault);
    }

    /// A node answers a rush of requests that its mirrors do not hear of, and then it fails. Players
    /// are otherwise too slow for a failure to find much that is not mirrored.
    fn outrun_mirror(&mut self, world: &mut World) {
        use Fault::*;
        let usual_us = std::mem::replace(&mut world.env.shape.max_think_us, RUSH_THINK_US);
        self.run_for(world, RUSH_LEAD);
        let env = &mut world.env;
        let (host, lag) = (env.dice.within(0..env.nodes), env.dice.millis(2..45));
        env.network.muffle(host, FIRST_WORKER_PORT..FIRST_WORKER_PORT + 2, env.now, &mut env.dice);
        let (what, began) = ("a mirror is outrun".into(), env.now);
        let ended = began + Duration::from_millis(300);
        env.history.faults.push(crate::history::Fault { what, began, ended, may_roll_back: true });
        self.run_for(world, lag);
        let fault =
            world.env.dice.pick(&[PowerLoss, PowerLoss, PauseNode, Isolate, Ambush, Blackout]);
        self.inflict_on(world, fault, host);
        self.run_for(world, lag);
        world.env.shape.max_think_us = usual_us;
    }

    fn inflict(&mut self, world: &mut World, fault: Fault) {
        let host = world.env.dice.within(0..world.env.nodes);
        self.inflict_on(world, fault, host);
    }

    fn inflict_on(&mut self, world: &mut World, fault: Fault, host: Host) {
        let env = &mut world.env;
        let until = env.now + env.dice.millis(8..4000);
        let until = if fault == Fault::BreakStore { until + Duration::from_secs(2) } else { until };
        if env.dice.chance(0.3) {
            self.backups.insert(host, (env.machines[host].disk.image(), env.store.copy()));
        }
        let Some(cure) = self.begin(world, fault, host, until) else { return };
        let env = &mut world.env;
        tracing::info!("FAULT {fault:?} (node {host}) for {:?}, then {cure:?}", until - env.now);
        // It is not over while a write that was sent during it still hangs.
        let hangs = fault == Fault::BreakStore && env.store.is_read_only;
        let ended = if hangs { until + REFUSED_WRITE_HANGS } else { until };
        env.history.faults.push(crate::history::Fault {
            what: format!("{fault:?}"),
            began: env.now,
            ended,
            may_roll_back: env.shape.weather == Weather::Storm,
        });
        env.is_storming = env.shape.weather == Weather::Storm;
        self.calm_at = until.max(self.calm_at);
        self.schedule(until, cure);
        if hangs {
            self.schedule(ended, Cure::Nothing);
        }
    }

    fn schedule(&mut self, due: Time, cure: Cure) {
        self.cures.insert(self.cures.partition_point(|(at, _)| *at <= due), (due, cure));
    }

    fn begin(&mut self, world: &mut World, fault: Fault, host: Host, until: Time) -> Option<Cure> {
        let env = &mut world.env;
        let (span, machine) = (until - env.now, &mut env.machines[host]);
        match fault {
            Fault::CrashWorker => crash(world, is_worker, span)?,
            Fault::KillWorker | Fault::KillWorkerTwice => {
                let pid = victim(world, is_worker)?;
                let (host, dice) = (world.process(pid).me.host, &mut world.env.dice);
                let [steps, later_steps] = [40, 120].map(|most| dice.within(1..most) as u64);
                world.env.machines[host].next_worker_steps =
                    (fault == Fault::KillWorkerTwice).then_some(later_steps);
                world.kill_after_steps(pid, steps);
            }
            Fault::KillManyWorkers => kill_many_workers(world),
            Fault::PauseWorker => victim(world, is_worker).map(|pid| world.pause(pid, until))?,
            Fault::DamageTail => {
                let pid = victim(world, is_worker)?;
                let (host, bits) = (world.process(pid).me.host, world.env.dice.bits());
                let Role::Worker(index) = world.process(pid).role else { return None };
                world.kill(pid, true, span / 50);
                world.env.machines[host].tails[&index].damage(bits);
            }
            Fault::CrashCoordinator => crash(world, |role| role == Role::Coordinator, span)?,
            Fault::CrashGateway => crash(world, |role| role == Role::Gateway, span)?,
            Fault::StopWorker => victim(world, is_worker).map(|pid| world.stop(pid))?,
            Fault::StopAllWorkers => stop_all_workers(world),
            Fault::Pause => victim(world, |_| true).map(|pid| world.pause(pid, until))?,
            Fault::MonotonicJump => {
                let span = env.dice.pick(&[span, 2 * env.shape.settings.retention()]);
                victim(world, |role| role != Role::Coordinator)
                    .map(|pid| world.jump_clock(pid, span))?;
            }
            Fault::Suspend => {
                let hosts = if env.dice.chance(0.3) { 0..env.nodes } else { host..host + 1 };
                let asleep = world.processes().filter(|it| hosts.contains(&it.me.host));
                for pid in asleep.map(|it| it.me.pid).collect::<Vec<_>>() {
                    world.suspend(pid, until);
                }
            }
            Fault::PauseNode => pause_node(world, host, until),
            Fault::PowerLoss => return Some(lose_power(world, host)),
            Fault::Blackout => return Some(power_off(world, 0..world.env.nodes)),
            Fault::LosePackets => {
                env.network.losses.insert(host, env.dice.pick(&[0.1, 0.4]));
                return Some(Cure::StopLosses(host));
            }
            Fault::Stutter => {
                let pause = env.dice.millis(100..1000);
                let starts = (0..).map(|nth| env.now + 2 * pause * nth);
                for at in starts.take_while(|&at| at < until) {
                    self.schedule(at, Cure::Pause(host, until.min(at + pause)));
                }
            }
            Fault::LoseZone if env.dice.chance(0.5) => {
                return Some(Cure::Mend(cut_off_zone(env, host)));
            }
            Fault::LoseZone => {
                let hosts = env.zone_around(host);
                return Some(power_off(world, hosts));
            }
            Fault::BadDisk if env.shape.settings.copies == 1 => {
                return self.lend_wrong_disk(world, host);
            }
            Fault::BadDisk => return self.harm_disk(world, host),
            Fault::Meddle => {
                (env.shape.settings.copies > 1 && self.harmed.is_none()).then_some(())?;
                (self.harmed, self.is_harm_silent) = (Some(host), true);
                (0..env.dice.within(1..6)).for_each(|_| machine.disk.meddle(env.dice.bits()));
            }
            Fault::Isolate | Fault::Cut => return Some(cut(world, host, fault == Fault::Isolate)),
            Fault::Ambush => {
                crash(world, is_worker, span / 50)?;
                return Some(cut(world, host, true));
            }
            Fault::Delay => {
                env.network.delays.insert(host, env.dice.millis(4..500));
                return Some(Cure::Hasten(host));
            }
            Fault::Sever => (0..4).for_each(|_| env.network.sever(env.now, &mut env.dice)),
            Fault::BlackHole => env.network.black_hole(host, until),
            Fault::StallLink => stall_link(env, COORDINATOR_PORT, until)?,
            Fault::StallRelayLink => stall_link(env, RELAY_PORT, until)?,
            Fault::CrashRelay => crash(world, is_relay, span)?,
            Fault::PauseRelay => victim(world, is_relay).map(|pid| world.pause(pid, until))?,
            Fault::Starve => victim(world, is_worker).map(|pid| world.hold(pid, until))?,
            Fault::DiskStall => machine.disk_stalled_until = until.max(machine.disk_stalled_until),
            Fault::DiskFull => {
                let room = env.dice.within(0..20_000) as u64;
                machine.disk.set_capacity(Some(machine.disk.bytes_used() + room));
                return Some(Cure::HealDisk(host));
            }
            Fault::FailSyncs => {
                machine.disk.fail_syncs(true);
                return Some(Cure::HealDisk(host));
            }
            Fault::MemoryFull => machine.memory_full_until = until.max(machine.memory_full_until),
            Fault::StoreStall => env.store.stalled_until = until.max(env.store.stalled_until),
            Fault::StoreFailure => env.store.failing_until = until.max(env.store.failing_until),
            Fault::OldStore => return self.put_old_store(world),
            Fault::BreakStore => {
                self.store_broken_until = until;
                return Some(break_store(env));
            }
            Fault::ClockJump => return jump_clock(world, host),
            Fault::Drain => return Some(drain(env, host)),
            Fault::AddNode => add_node(world)?,
        }
        Some(Cure::Nothing)
    }

    /// The last change may never have been announced, and then need not be missed. So two go at least.
    fn put_old_store(&mut self, world: &mut World) -> Option<Cure> {
        let env = &mut world.env;
        let changes = env.dice.pick(&[Some(2), Some(2), Some(3), Some(8), None]);
        // With neither a store nor a disk, nothing shows that there was a cluster, and another is founded.
        if changes.is_none() && self.own_disk.is_some() && env.shape.founders.len() == 1 {
            return None;
        }
        env.store.go_back(env.now, changes)?;
        if env.dice.chance(0.6)
            && let Cure::Boot(hosts) = power_off(world, 0..world.env.nodes)
        {
            hosts.into_iter().for_each(|host| world.boot(host));
        }
        Some(Cure::Nothing)
    }

    /// With one copy, a node that has data runs for a while on an empty disk, or one from an earlier start.
    fn lend_wrong_disk(&mut self, world: &mut World, host: Host) -> Option<Cure> {
        let env = &world.env;
        let (_, status) =
            env.status.as_ref().filter(|(asked, it)| it.healthy && *asked > self.calm_at)?;
        let its = status.shards.iter().filter(|it| usize::from(it.worker.node.0) == host);
        its.flat_map(|it| &it.state)
            .find(|state| state.keys > 0 && state.uncommitted_bytes == 0)?;
        (env.draining.is_none() && !env.network.powered_off.contains(&host)).then_some(())?;
        reached("disk: is the wrong one for a while");
        world.power_off(host);
        let disk = &world.env.machines[host].disk;
        let stamp = || MarkFile::new(Arc::new(disk.clone()), 0, Incarnation(0)).disk().stamp;
        let own = stamp();
        self.own_disk = Some(disk.image());
        self.backups.get(&host).inspect(|(old, _)| disk.restore(old.clone()));
        if stamp() == own || stamp().is_none() {
            disk.wipe();
        }
        world.boot(host);
        Some(Cure::ReturnDisk(host))
    }

    /// The node loses power, and comes back with an empty, old or damaged disk. An embedded store is on
    /// that disk. A shared one may go back with it, as when a member of etcd votes with an old disk.
    fn harm_disk(&mut self, world: &mut World, host: Host) -> Option<Cure> {
        let env = &world.env;
        let is_off = env.network.powered_off.contains(&host);
        if env.shape.settings.copies < 2 || self.harmed.is_some() || is_off {
            return None;
        }
        self.harmed = Some(host);
        let cure = power_off(world, host..host + 1);
        let env = &mut world.env;
        let has_only_store = host == 0 && env.shape.coordinators == 1;
        let is_founded = env.status.is_some();
        if is_founded && env.has_spare_node() && !has_only_store && env.dice.chance(0.25) {
            reached("node: never comes back");
            env.lost = Some(host);
        }
        let has_store = has_only_store || (env.shape.coordinators > 1 && env.dice.chance(0.5));
        let (disk, dice) = (&world.env.machines[host].disk, &mut world.env.dice);
        let mut store = Contents::default();
        match (dice.within(0..3), self.backups.get(&host)) {
            (0, Some((backup, then))) => {
                store = then.clone();
                reached("disk: comes back old");
                disk.restore(backup.clone());
                disk.power_loss(dice.bits());
            }
            (1, _) => {
                reached("disk: comes back damaged");
                for _ in 0..dice.within(1..6) {
                    let bits = dice.bits();
                    disk.damage(bits);
                    // Half the time a sector also becomes unreadable.
                    disk.break_sector(bits >> 1, |_, _| bits % 2 == 1);
                }
            }
            _ => {
                reached("disk: comes back empty");
                // It may only have been taken out, and come back in the place of its replacement.
                self.backups.insert(host, (disk.image(), world.env.store.copy()));
                disk.wipe();
            }
        }
        if has_store && is_founded {
            reached("store: goes back with a node's disk");
            world.env.store.put(world.env.now, store);
        }
        Some(cure)
    }

    /// An operator would go by `healthy`, once the status shows that the node has come back.
    fn note_recovery(&mut self, world: &World) -> bool {
        let Some((host, (asked, status))) = self.harmed.zip(world.env.status.as_ref()) else {
            return false;
        };
        if self.is_harm_silent && *asked < self.calm_at + NOTICED_WITHIN {
            return false;
        }
        let on_host = world.processes().filter(|process| process.me.host == host);
        let known = on_host.filter(|process| {
            status.workers.iter().any(|worker| worker.member.incarnation == process.incarnation)
        });
        if status.healthy && known.count() == usize::from(world.env.machines[host].workers) {
            reached("disk: healthy again after a bad one, while faults go on");
            (self.harmed, self.is_harm_silent) = (None, false);
        }
        self.harmed.is_none()
    }
}

fn is_worker(role: Role) -> bool {
    matches!(role, Role::Worker(_))
}

fn is_relay(role: Role) -> bool {
    role == Role::Relay
}

fn stop_all_workers(world: &mut World) {
    let workers = world.processes().filter(|it| is_worker(it.role));
    let pids: Vec<_> = workers.map(|process| process.me.pid).collect();
    pids.into_iter().for_each(|pid| world.stop(pid));
}

fn kill_many_workers(world: &mut World) {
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

fn lose_power(world: &mut World, host: Host) -> Cure {
    let (dice, machine) = (&mut world.env.dice, &mut world.env.machines[host]);
    if dice.chance(0.15) {
        reached("node: comes back with another number of workers");
        machine.workers = machine.workers % 2 + 1;
    }
    power_off(world, host..host + 1)
}

fn stall_link(env: &mut Env, port: u16, until: Time) -> Option<()> {
    let near = env.dice.any(env.network.dialled(port))?;
    let far = near.peer();
    let ends = env.dice.pick(&[[near, near], [far, far], [near, far]]);
    ends.into_iter().for_each(|end| env.network.hold(end, until));
    Some(())
}

fn drain(env: &mut Env, host: Host) -> Cure {
    env.draining = None;
    let mut known = env.status.iter().flat_map(|(_, status)| &status.workers);
    let node = known.find(|it| it.worker.node == NodeId(host as u16));
    env.draining = node.map(|it| it.worker.node).filter(|_| env.has_spare_node());
    if env.dice.chance(0.5) { Cure::Undrain } else { Cure::Nothing }
}

fn add_node(world: &mut World) -> Option<()> {
    let added = Some(world.env.nodes).filter(|&added| added < MAX_NODES)?;
    world.env.nodes += 1;
    world.boot(added);
    Some(())
}

fn victim(world: &mut World, suits: impl Fn(Role) -> bool) -> Option<Pid> {
    let suitable = world.processes().filter(|it| suits(it.role) && it.me.host != OPERATOR_HOST);
    let pids: Vec<_> = suitable.map(|process| process.me.pid).collect();
    let pid = world.env.dice.any(pids)?;
    tracing::info!("the victim is {}", world.process(pid));
    Some(pid)
}

fn crash(world: &mut World, suits: impl Fn(Role) -> bool, at_most: Duration) -> Option<()> {
    let (pid, dice) = (victim(world, suits)?, &mut world.env.dice);
    let (is_seen, down_for) = (dice.chance(0.6), dice.pick(&[at_most, at_most / 50]));
    world.kill(pid, is_seen, down_for);
    Some(())
}

fn power_off(world: &mut World, hosts: impl IntoIterator<Item = Host>) -> Cure {
    let on: Vec<_> =
        hosts.into_iter().filter(|host| !world.env.network.powered_off.contains(host)).collect();
    on.iter().for_each(|&host| world.power_off(host));
    Cure::Boot(on)
}

/// Cuts a host off, one way or both, from some others. Players can often still reach it.
fn cut(world: &mut World, host: Host, from_all_nodes: bool) -> Cure {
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

fn break_store(env: &mut Env) -> Cure {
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

fn jump_clock(world: &mut World, node: Host) -> Option<Cure> {
    let env = &mut world.env;
    let host = env.dice.pick(&[node, node, PLAYER_HOSTS[0]]);
    let far_ms = 2 * env.shape.settings.retention().as_millis() as i64;
    let offset_ms = &mut env.machines[host].wall_offset_ms;
    (env.shape.has_wild_clocks && offset_ms.abs() < 100).then_some(())?;
    let wrong_ms = env.dice.pick(&[-far_ms, -5000, -300, 300, 5000, far_ms, far_ms]);
    Some(Cure::SetClock(host, std::mem::replace(offset_ms, wrong_ms)))
}

fn apply(world: &mut World, cure: Cure, own_disk: &mut Option<DiskImage>) {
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
