//! The faults. Each run draws its own few kinds, since a rare bug is often hidden by a common fault.

mod actions;
mod kinds;
mod storage;

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_coordinator::Contents;
use tidemark_dpr::Time;
use tidemark_dpr::probe::times_reached;
use tidemark_log::DiskImage;
use tidemark_node::OnCrash;

use self::actions::{
    Cure, add_node, apply, break_store, crash, cut, drain, is_relay, is_worker, jump_clock,
    kill_many_workers, lose_power, power_off, stall_link, stop_all_workers, victim,
};
pub use self::actions::{cut_off_zone, pause_node};
use self::kinds::{Fault, GENTLE, HARSH, OF_RELAYS, OF_SUPERVISORS};
use super::env::{COORDINATOR_PORT, FIRST_WORKER_PORT, REFUSED_WRITE_HANGS, RELAY_PORT};
use super::network::Host;
use super::shape::Weather;
use super::world::{Role, World};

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

/// The longest that a player pauses in a rush, and how long that goes on before its fault.
const RUSH_THINK_US: u64 = 4000;
const RUSH_LEAD: Duration = Duration::from_millis(120);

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
}
