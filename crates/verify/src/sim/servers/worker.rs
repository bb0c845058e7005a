//! A [`Worker`], its [`Lifeline`], and a disk thread for each of its shards.

use std::collections::BTreeMap;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{Incarnation, ShardId, Time};
use tidemark_server::worker::{
    DiskDone, DiskTask, Exit, Lifeline, ShardDisk, Worker, WorkerConfig,
};
use tidemark_wire::{Member, WorkerId};

use crate::sim::env::{Env, worker_address};
use crate::sim::network::{Arrival, Me, Socket};
use crate::sim::process::{Inbox, Program, Wires};
use crate::sim::shape::draw_tuning;

pub struct WorkerProcess {
    worker: Worker,
    wires: Wires,
    /// What has arrived for the event loop, which is held up until then.
    unread: Vec<(Socket, Arrival)>,
    held_until: Time,
    lifeline: Lifeline,
    lifeline_wires: Wires,
    threads: BTreeMap<ShardId, DiskThread>,
}

/// A batch takes effect at one instant, and its results come back at a later one.
struct DiskThread {
    disk: ShardDisk,
    tasks: Vec<DiskTask>,
    done: Option<Vec<DiskDone>>,
    due: Option<Time>,
}

fn directory(shard: ShardId) -> String {
    format!("shard-{shard}")
}

impl WorkerProcess {
    pub fn new(env: &mut Env, me: Me, worker: WorkerId, incarnation: Incarnation) -> WorkerProcess {
        let (machine, address) = (&env.machines[me.host], worker_address(worker));
        let has_files = |shard: &ShardId| {
            machine.disk.fs(&directory(*shard)).list().is_ok_and(|files| !files.is_empty())
        };
        let dead = machine.dead.iter().filter(|(id, _)| *id == worker);
        let config = WorkerConfig {
            worker,
            member: Member { address, incarnation },
            node_workers: machine.workers,
            dead: dead.map(|&(_, incarnation)| incarnation).collect(),
            coordinators: env.coordinators(),
            on_disk: ShardId::all(env.shape.settings.shards).filter(has_files).collect(),
            tuning: draw_tuning(&mut env.dice),
        };
        env.network.listen(address, me.pid);
        WorkerProcess {
            lifeline: Lifeline::new(worker, &config.coordinators, env.shape.settings.lease),
            lifeline_wires: Wires::default(),
            worker: Worker::new(config, env.clock(me)),
            wires: Wires::default(),
            unread: Vec::new(),
            held_until: env.now,
            threads: BTreeMap::new(),
        }
    }

    fn run_lifeline(&mut self, env: &mut Env, me: Me) -> Option<Time> {
        let (lifeline, wires) = (&mut self.lifeline, &mut self.lifeline_wires);
        let own: Vec<_> = self.unread.extract_if(.., |(socket, _)| wires.has(*socket)).collect();
        let events = wires.events(lifeline.links(), own.into_iter());
        events.iter().for_each(|event| lifeline.handle_event(event));
        lifeline.tick(env.clock(me).time);
        wires.flush(lifeline.links(), env, me);
        env.true_time(me, Some(lifeline.next_deadline()))
    }

    fn run_disks(&mut self, env: &mut Env, me: Me) {
        let stalled_until = env.machines[me.host].disk_stalled_until;
        for (&shard, thread) in &mut self.threads {
            if thread.due.take_if(|due| *due <= env.now).is_none() {
                continue;
            }
            if env.now < stalled_until {
                thread.due = Some(stalled_until);
            } else if let Some(done) = thread.done.take() {
                done.into_iter().for_each(|it| self.worker.handle_disk(env.clock(me), shard, it));
            } else {
                thread.done = Some(thread.disk.run(std::mem::take(&mut thread.tasks)));
            }
        }
    }

    fn feed_disks(&mut self, env: &mut Env, me: Me) {
        while let Some((shard, task)) = self.worker.poll_disk() {
            let thread = self.threads.entry(shard).or_insert_with(|| {
                let disk = ShardDisk::new(env.machines[me.host].disk.fs(&directory(shard)));
                DiskThread { disk, tasks: Vec::new(), done: None, due: None }
            });
            thread.tasks.push(task);
        }
        for thread in self.threads.values_mut() {
            if thread.due.is_none() && (thread.done.is_some() || !thread.tasks.is_empty()) {
                thread.due = Some(env.now + env.disk_time());
            }
        }
    }
}

impl Program for WorkerProcess {
    fn run(&mut self, env: &mut Env, me: Me, inbox: Inbox) -> Option<Time> {
        self.unread.extend(inbox);
        let sign_at = self.run_lifeline(env, me);
        if env.now < self.held_until {
            return sign_at.min(Some(self.held_until));
        }
        let now = env.clock(me);
        let events = self.wires.events(self.worker.links(), self.unread.drain(..));
        self.worker.handle_events(now, &events);
        self.wires.flush(self.worker.links(), env, me);
        self.run_disks(env, me);
        self.worker.tick(now);
        self.feed_disks(env, me);
        while self.worker.take_garbage().is_some() {}
        match self.worker.exit() {
            None => self.wires.flush(self.worker.links(), env, me),
            Some(Exit::Refused(reason)) => panic!("a worker was refused: {reason}"),
            Some(Exit::Stopped) => {}
        }
        let disks = self.threads.values().filter_map(|thread| thread.due);
        disks.chain(sign_at).chain(env.true_time(me, self.worker.next_deadline())).min()
    }

    fn is_done(&self) -> bool {
        self.worker.exit().is_some()
    }

    fn stop(&mut self, env: &mut Env, me: Me) {
        self.worker.stop(env.clock(me));
    }

    fn hold(&mut self, until: Time) {
        self.held_until = self.held_until.max(until);
    }

    fn die(&mut self, env: &mut Env, me: Me) {
        let disk = &env.machines[me.host].disk;
        for thread in self.threads.values_mut().filter(|thread| !thread.tasks.is_empty()) {
            reached("disk: killed inside a batch of writes");
            disk.fail_after(env.dice.within(0..6) as u64);
            thread.disk.run(std::mem::take(&mut thread.tasks));
            disk.fail_after(u64::MAX);
        }
    }
}
