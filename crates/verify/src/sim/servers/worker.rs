//! A [`Worker`], its [`Heartbeats`], and the threads that run its disk disk jobs.

use std::sync::Arc;
use std::time::Duration;

use tidemark_dpr::probe::{reached, with_dependencies, with_starts};
use tidemark_dpr::{Frontier, Incarnation, ShardId, Time};
use tidemark_log::Volume;
use tidemark_membership::Heartbeats;
use tidemark_node::OnCrash;
use tidemark_proto::{DiskOrigin, Link, Member, Verdict, WorkerId};
use tidemark_worker::{
    DiskJob, Disks, Exit, Finished, MarkFile, Question, ReportFile, Worker, WorkerConfig,
};

use super::GatewayProcess;
use crate::sim::env::{Env, worker_address};
use crate::sim::network::{Arrival, Me, Socket};
use crate::sim::orphans::OpenDependencies;
use crate::sim::process::{Inbox, Program, Wires};
use crate::sim::shape::{Weather, draw_tuning, tune_for_chains};
use crate::sim::tail::{Countdown, MappedTail, TailBytes};

/// A tail that never overflows, and one that often does.
const TAIL_BYTES: [usize; 2] = [256 << 10, 2 << 10];
/// A countdown that has not run out by then ends all the same.
const LONGEST_COUNTDOWN: Duration = Duration::from_millis(150);
/// How often a long write makes progress.
const WRITE_STEP: Duration = Duration::from_millis(100);

pub struct WorkerProcess {
    worker: Worker,
    index: u16,
    gateway: Option<Box<GatewayProcess>>,
    wires: Wires,
    /// What has arrived for the event loop, which is held up until then.
    unread: Vec<(Socket, Arrival)>,
    held_until: Time,
    countdown: Countdown,
    dies_by: Option<Time>,
    heartbeats: Heartbeats,
    heartbeat_wires: Wires,
    disks: Disks,
    /// The part of the disks' count of bytes read that has had its time.
    bytes_read: u64,
    /// The steps that long reads and writes have taken.
    progress: u64,
    hung_since: Option<Time>,
    marks: MarkFile,
    /// Each with the time of its next step.
    threads: Vec<(Time, DiskThread)>,
    dependencies: OpenDependencies,
}

/// A disk job takes effect at one instant, and its results come back at a later one.
enum DiskThread {
    Starting(DiskJob),
    /// It has this many bytes of a load still to read, as far as anyone else can tell.
    Reading(Finished, u64),
    /// It is in a long write until then.
    Writing(Finished, Time),
    Returning(Finished),
    Judging(Question),
    Judged(Option<Link>, Box<Verdict>),
}

impl WorkerProcess {
    pub fn new(env: &mut Env, me: Me, worker: WorkerId, incarnation: Incarnation) -> WorkerProcess {
        let (machine, address) = (&env.machines[me.host], worker_address(worker));
        let has_files = |shard: &ShardId| {
            machine.disk.shard(*shard).list().is_ok_and(|files| !files.is_empty())
        };
        let dead = machine.dead.iter().filter(|(id, _)| *id == worker);
        let marks = MarkFile::new(Arc::new(machine.disk.clone()), worker.index, incarnation);
        let saved = ReportFile::read(&machine.disk);
        let mut config = WorkerConfig {
            cluster_name: String::new(),
            worker,
            member: Member { address, incarnation },
            node_workers: machine.workers,
            zone: env.zone_of(me.host),
            supervisor: Incarnation(machine.power_losses),
            dead: dead.map(|&(_, incarnation)| incarnation).collect(),
            coordinators: env.coordinators_for(me.host),
            relays: env.relays_for(worker),
            on_disk: ShardId::all(env.shape.settings.shards).filter(has_files).collect(),
            disk: DiskOrigin { state: marks.disk(), ..DiskOrigin::default() },
            mark: marks.newest(),
            tuning: (env.shape.retune)(
                env.shape.tighten(draw_tuning(&mut env.dice), &mut env.dice),
            ),
        };
        config.tuning.min_order_lifetime = Duration::ZERO;
        if env.shape.extras.has_chains {
            tune_for_chains(&mut config.tuning, env.shape.op_timeout, &mut env.dice);
        }
        env.network.listen(address, me.pid);
        let mut process = WorkerProcess {
            heartbeats: Heartbeats::new(
                worker,
                &config.coordinators,
                &config.relays,
                env.shape.settings.lease,
            )
            .timing_from(address.ip()),
            heartbeat_wires: Wires::default(),
            disks: Disks::new(Arc::new(machine.disk.clone()), &config),
            bytes_read: 0,
            progress: 0,
            hung_since: None,
            marks,
            index: worker.index,
            worker: Worker::new(config, env.clock(me)).with_saved_reports(saved),
            gateway: None,
            wires: Wires::default(),
            unread: Vec::new(),
            held_until: env.now,
            countdown: Countdown::default(),
            dies_by: None,
            threads: Vec::new(),
            dependencies: OpenDependencies::default(),
        };
        if env.shape.on_crash == OnCrash::Recover {
            let is_small = env.shape.weather == Weather::Storm && env.dice.chance(0.15);
            let tail = env.machines[me.host].tails.entry(worker.index);
            let bytes = tail.or_insert_with(|| TailBytes::new(TAIL_BYTES[usize::from(is_small)]));
            let memory = Box::new(MappedTail(bytes.clone(), process.countdown.clone()));
            process.worker = process.worker.with_tail(memory, env.clock(me));
        }
        if env.shape.has_cluster_clients {
            process.gateway = Some(Box::new(GatewayProcess::hosted(env, me, worker)));
        }
        if let Some(steps) = env.machines[me.host].next_worker_steps.take() {
            process.kill_after_steps(env, steps);
        }
        process
    }

    /// Returns whether it lived to do so.
    fn send(&mut self, env: &mut Env, me: Me) -> bool {
        let links = self.worker.links();
        self.countdown.step().then(|| self.wires.flush(links, env, me)).is_some()
    }

    /// Takes what has come for the gateway out of what is unread.
    fn feed_gateway(&mut self, env: &mut Env, me: Me) {
        let Some(gateway) = &mut self.gateway else { return };
        for (socket, arrival) in std::mem::take(&mut self.unread) {
            match gateway.takes(env, socket, &arrival) {
                true => gateway.receive(env, me, vec![(socket, arrival)].drain(..)),
                false => self.unread.push((socket, arrival)),
            }
        }
        gateway.receive(env, me, Vec::new().drain(..));
    }

    /// Returns when the gateway wants its next turn.
    fn run_gateway(&mut self, env: &mut Env, me: Me) -> Option<Time> {
        let gateway = self.gateway.as_mut()?;
        gateway.advance_in(env.clock(me), &mut self.worker);
        self.countdown.step().then(|| gateway.send(env, me))?
    }

    fn run_heartbeat(&mut self, env: &mut Env, me: Me) -> Option<Time> {
        let (heartbeats, wires) = (&mut self.heartbeats, &mut self.heartbeat_wires);
        let own: Vec<_> = self.unread.extract_if(.., |(socket, _)| wires.has(*socket)).collect();
        let events = wires.events(heartbeats.links(), own.into_iter());
        events.iter().for_each(|event| heartbeats.handle_event(env.clock(me).time, event));
        heartbeats.tick(env.clock(me).time);
        wires.flush(heartbeats.links(), env, me);
        env.true_time(me, Some(heartbeats.next_deadline()))
    }

    fn run_disks(&mut self, env: &mut Env, me: Me) {
        let stalled_until = env.machines[me.host].disk_stalled_until;
        let due: Vec<_> = self.threads.extract_if(.., |(due, _)| *due <= env.now).collect();
        for (_, thread) in due {
            match thread {
                // What the witness reads is in the page cache.
                DiskThread::Judging(question) if !question.writes() => {
                    let (link, verdict) = self.marks.answer(question);
                    self.threads.push((
                        env.now + env.dice.micros(5..50),
                        DiskThread::Judged(link, Box::new(verdict)),
                    ));
                }
                DiskThread::Judged(link, verdict) if !verdict.writes => {
                    self.worker.handle_verdict(link, *verdict);
                }
                _ if env.now < stalled_until => self.threads.push((stalled_until, thread)),
                DiskThread::Starting(disk_job) => {
                    let (meter, before) = (self.disks.meter(), self.disks.meter().bytes());
                    let machine = &env.machines[me.host];
                    let (syncs, finished) = (machine.disk.syncs(), disk_job.run());
                    if machine.write_time.is_zero() || machine.disk.syncs() == syncs {
                        self.read_on(env, me, finished, meter.bytes() - before);
                    } else {
                        let thread = DiskThread::Writing(finished, env.now + machine.write_time);
                        self.threads.push((env.now + WRITE_STEP, thread));
                    }
                }
                DiskThread::Writing(finished, until) if env.now >= until => {
                    self.read_on(env, me, finished, 0);
                }
                DiskThread::Writing(..) => {
                    self.progress += 1;
                    self.threads.push((env.now + WRITE_STEP, thread));
                }
                DiskThread::Reading(finished, bytes) => self.read_on(env, me, finished, bytes),
                DiskThread::Judging(question) => {
                    let (link, verdict) = self.marks.answer(question);
                    let thread = DiskThread::Judged(link, Box::new(verdict));
                    self.threads.push((env.now + env.disk_time() / 2, thread));
                }
                DiskThread::Judged(link, verdict) => self.worker.handle_verdict(link, *verdict),
                DiskThread::Returning(finished) => {
                    let took = env.machines[me.host].disk_delay;
                    for (shard, done) in self.disks.handle_finished(finished, took) {
                        self.worker.handle_disk(env.clock(me), shard, done);
                    }
                }
            }
        }
        // The real one tries a write each second. This one is as quick to notice as that ever is.
        let is_hung = env.now < stalled_until;
        self.hung_since = is_hung.then(|| self.hung_since.unwrap_or(env.clock(me).time));
        self.worker.handle_disk_check(self.hung_since);
        self.worker.handle_bytes_read(self.bytes_read);
        self.worker.handle_disk_progress(env.clock(me), self.progress);
    }

    /// Lets a disk job read the next KiB of the `bytes` that it has left, or all if reads are quick.
    fn read_on(&mut self, env: &mut Env, me: Me, finished: Finished, bytes: u64) {
        let time = env.machines[me.host].read_time_per_kib;
        let step = if time.is_zero() { bytes } else { bytes.min(1024) };
        self.bytes_read += step;
        self.progress += u64::from(step > 0 && !time.is_zero());
        self.threads.push(match bytes - step {
            0 => (env.now + env.disk_time(), DiskThread::Returning(finished)),
            left => (env.now + time, DiskThread::Reading(finished, left)),
        });
    }

    fn feed_disks(&mut self, env: &mut Env, me: Me) {
        while let Some(task) = self.worker.poll_disk() {
            self.disks.handle_task(task);
        }
        if self.countdown.is_over() {
            return;
        }
        while let Some(question) = self.worker.poll_question() {
            // It is one write and one sync, where a disk job may be many.
            let time = match question.writes() {
                true => env.disk_time() / 2 + env.machines[me.host].disk_delay,
                false => env.dice.micros(5..50),
            };
            self.threads.push((env.now + time, DiskThread::Judging(question)));
        }
        while let Some(disk_job) = self.disks.poll_disk_job() {
            let due = env.now + env.disk_time() + env.machines[me.host].disk_delay;
            self.threads.push((due, DiskThread::Starting(disk_job)));
        }
    }

    fn take_turn(&mut self, env: &mut Env, me: Me, inbox: Inbox) -> Option<Time> {
        self.unread.extend(inbox);
        if self.dies_by.is_some_and(|by| env.now >= by) {
            self.countdown.start(0);
            return None;
        }
        let sign_at = self.run_heartbeat(env, me);
        if env.now < self.held_until {
            return sign_at.min(Some(self.held_until));
        }
        let now = env.clock(me);
        // At the limit, deletions and expiries keep making a little room.
        let is_full = env.now < env.machines[me.host].memory_full_until && env.dice.chance(0.6);
        let limit = env.machines[me.host].memory_limits.get(&self.index).copied();
        self.worker.limit_memory(is_full.then_some(0).or(limit));
        self.feed_gateway(env, me);
        let events = self.wires.events(self.worker.links(), self.unread.drain(..));
        self.worker.handle_events(now, &events);
        if !self.send(env, me) {
            return None;
        }
        let mut gateway_due = self.run_gateway(env, me);
        if self.gateway.is_some() && self.countdown.is_over() {
            return None;
        }
        self.run_disks(env, me);
        self.worker.tick(now);
        self.feed_disks(env, me);
        while self.worker.take_garbage().is_some() {}
        match self.worker.exit() {
            None => drop(self.send(env, me)),
            Some(Exit::Refused(reason)) => panic!("a worker was refused: {reason}"),
            Some(Exit::Stopped) => {
                let machine = &mut env.machines[me.host];
                machine.has_worker_given_up |= self.worker.has_given_up();
                let _ = self.worker.reports_to_save(now).write(&machine.disk, self.index);
            }
        }
        if self.gateway.as_mut().is_some_and(|it| it.has_news(&mut self.worker)) {
            gateway_due = Some(env.now);
        }
        let disks = self.threads.iter().map(|&(due, _)| due);
        disks
            .chain(sign_at)
            .chain(gateway_due)
            .chain(self.dies_by)
            .chain(env.true_time(me, self.worker.next_deadline()))
            .min()
    }
}

impl Program for WorkerProcess {
    fn run(&mut self, env: &mut Env, me: Me, inbox: Inbox) -> Option<Time> {
        let began_in = self.worker.frontier().map(|it| it.worldline);
        let ((next, dependencies), starts) = with_starts(env.late_starts.is_on, || {
            with_dependencies(|| self.take_turn(env, me, inbox))
        });
        starts.iter().for_each(|commands| crate::sim::late_starts::check(env, commands));
        // What a worker ran in the turn of its death may have reached nobody, not even its tail.
        if let Some(frontier) = self.worker.frontier().filter(|_| !self.countdown.is_over()) {
            if began_in == Some(frontier.worldline) {
                self.dependencies.add(frontier.worldline, dependencies, env.frontier.as_ref());
            }
            let progress = |it: &Frontier| (it.worldline, it.cut.progress());
            if env.frontier.as_ref().map(progress) < Some(progress(frontier)) {
                env.frontier = Some(frontier.clone());
            }
            self.dependencies.check(frontier);
        }
        next
    }

    fn is_done(&self) -> bool {
        self.worker.exit().is_some() || self.countdown.is_over()
    }

    fn stop(&mut self, env: &mut Env, me: Me) {
        self.worker.stop(env.clock(me));
    }

    fn hold(&mut self, until: Time) {
        self.held_until = self.held_until.max(until);
    }

    fn kill_after_steps(&mut self, env: &mut Env, steps: u64) {
        self.countdown.start(steps);
        self.dies_by.get_or_insert(env.now + LONGEST_COUNTDOWN);
    }

    fn die(&mut self, env: &mut Env, me: Me) {
        let disk = &env.machines[me.host].disk;
        for (_, thread) in self.threads.drain(..) {
            let DiskThread::Starting(disk_job) = thread else { continue };
            reached("disk: killed inside a batch of writes");
            disk.fail_after(env.dice.within(0..10) as u64);
            disk_job.run();
            disk.fail_after(u64::MAX);
        }
    }
}
