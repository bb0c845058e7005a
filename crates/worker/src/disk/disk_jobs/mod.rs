//! Shares out a worker's disk work, so that neither syncs nor threads grow with its shards.
//!
//! [`Disks`] is a state machine. It queues each shard's tasks and hands out [`DiskJob`]s, which block
//! and may run on any thread. A disk job takes with it the state that it works on and brings it back,
//! so a shard's tasks are done in order with no lock. All the small blocks that are waiting go in
//! one disk job, through the shared log. Anything else is a disk job for one shard, and so is every block
//! from when the shared log fails a write until it takes a trial one.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::sync::Arc;

use tidemark_dpr::ShardId;
use tidemark_dpr::probe::reached;
use tidemark_log::{
    DiskProgress, ReadMeter, SharedLog, SharedLogDir, SharedLogId, SharedLogLimits, Tidying, Volume,
};

use super::{DiskDone, DiskTask, ShardDisk, Work, run_staged};
use crate::WorkerConfig;

/// Disk jobs out at once in each [`Lane`]. With the shared log's, a tidying and a few preloads, this bounds the threads.
const MAX_DISK_JOBS: usize = 32;

pub struct Disks {
    volume: Arc<dyn Volume>,
    config: WorkerConfig,
    meter: ReadMeter,
    progress: DiskProgress,
    /// Made when the first task says whose cluster this is.
    shared_log_dir: Option<SharedLogDir>,
    /// `None` while it is out on a disk job.
    shared_log: Option<Box<SharedLog>>,
    slots: BTreeMap<ShardId, Slot>,
    /// The shards that are at home and have something to do, by the lane that they wait in.
    waiting: [VecDeque<ShardId>; 3],
    out: [usize; 3],
    /// Each has a replica of its own, which only reads, so that no job waits for it.
    remote_preloads: VecDeque<(Box<ShardDisk>, DiskTask)>,
    tidy: Option<Tidy>,
    is_tidying: bool,
    is_shared_log_damaged: bool,
    is_shared_log_failing: bool,
    /// A shared log that is failing is tried once for each periodic tidying.
    is_trial_due: bool,
    /// The shared log's size when it last came home.
    shared_log_bytes: u64,
}

/// A load may take seconds, and no block waits for one.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Lane {
    SharedLog,
    Write,
    Read,
}

/// Its queue is bounded by the log's windows.
struct Slot {
    /// `None` while it is out on a disk job.
    disk: Option<Box<ShardDisk>>,
    tasks: Vec<DiskTask>,
    /// The oldest shared log file that it needed when it last came home.
    pin: Option<u64>,
    must_file: bool,
    is_waiting: bool,
}

impl Slot {
    /// A disk job's jobs are acknowledged together, and a commit waits for its blocks. So whatever
    /// follows the last block, such as the sync that ends a snapshot, is left for the next disk job.
    fn take_tasks(&mut self, lane: Lane) -> Vec<DiskTask> {
        let is_block = |task: &DiskTask| task.job().is_some_and(|(_, job)| job.is_block());
        let later = match self.tasks.iter().rposition(is_block) {
            Some(last) if lane == Lane::Write => self.tasks.split_off(last + 1),
            _ => Vec::new(),
        };
        mem::replace(&mut self.tasks, later)
    }
}

#[derive(Clone, Copy, Default)]
struct Tidy {
    is_periodic: bool,
    /// How many shards there are, if dead workers' shared logs may be collected.
    collect: Option<usize>,
}

/// Blocking work. Give what it returns to [`Disks::handle_finished`].
pub struct DiskJob(Task);

enum Task {
    Shard {
        lane: Lane,
        shard: ShardId,
        disk: Box<ShardDisk>,
        tasks: Vec<DiskTask>,
        must_file: bool,
    },
    SharedLog {
        shared_log: Box<SharedLog>,
        batches: Vec<(ShardId, Box<ShardDisk>, Vec<DiskTask>)>,
    },
    SharedLogTrial(Box<SharedLog>),
    Tidy {
        tidying: Tidying,
        tidy: Tidy,
        node_workers: u16,
    },
    RemotePreload(Box<ShardDisk>, DiskTask),
}

pub struct Finished(Outcome);

enum Outcome {
    Shard { lane: Lane, home: Homecoming },
    SharedLog { shared_log: Box<SharedLog>, homes: Vec<Homecoming> },
    Tidy { is_whole: bool },
    RemotePreload(ShardId, Vec<DiskDone>),
}

type Homecoming = (ShardId, Box<ShardDisk>, Vec<DiskDone>);

impl DiskJob {
    pub fn run(self) -> Finished {
        Finished(match self.0 {
            Task::Shard { lane, shard, mut disk, tasks, must_file } => {
                let done = disk.run(tasks);
                if must_file {
                    disk.file_staged();
                }
                Outcome::Shard { lane, home: (shard, disk, done) }
            }
            Task::SharedLog { mut shared_log, mut batches } => {
                let work =
                    batches.iter_mut().map(|(_, disk, tasks)| (&mut **disk, mem::take(tasks)));
                let done = run_staged(&mut shared_log, work);
                let homes = batches.into_iter().zip(done);
                let homes =
                    homes.map(|((shard, disk, _), done)| (shard, disk, vec![done])).collect();
                Outcome::SharedLog { shared_log, homes }
            }
            Task::SharedLogTrial(mut shared_log) => {
                shared_log.try_write();
                Outcome::SharedLog { shared_log, homes: Vec::new() }
            }
            Task::RemotePreload(mut disk, task) => {
                Outcome::RemotePreload(task.shard, disk.run(vec![task]))
            }
            Task::Tidy { tidying, tidy, node_workers } => {
                if tidy.is_periodic {
                    tidying.drop_cache();
                }
                let collected = tidy.collect.map(|shards| tidying.collect(node_workers, shards));
                let own = tidying.tidy_own();
                let is_whole = !matches!(own, Ok(false));
                if let Some(error) = own.err().or(collected.and_then(Result::err)) {
                    tracing::warn!(%error, "could not delete old shared log files; will try again");
                }
                Outcome::Tidy { is_whole }
            }
        })
    }
}

impl Disks {
    pub fn new(volume: Arc<dyn Volume>, config: &WorkerConfig) -> Disks {
        let progress = DiskProgress::default();
        Disks {
            volume: progress.watch(volume),
            progress,
            config: config.clone(),
            meter: ReadMeter::default(),
            shared_log_dir: None,
            shared_log: None,
            slots: BTreeMap::new(),
            waiting: Default::default(),
            out: [0; 3],
            remote_preloads: VecDeque::new(),
            tidy: None,
            is_tidying: false,
            is_shared_log_damaged: false,
            is_shared_log_failing: false,
            is_trial_due: false,
            shared_log_bytes: 0,
        }
    }

    /// Counts what disk jobs read in order to load shards or open copies, while they run.
    pub fn meter(&self) -> ReadMeter {
        self.meter.clone()
    }

    /// Follows all disk jobs while they run.
    pub fn progress(&self) -> DiskProgress {
        self.progress.clone()
    }

    pub fn handle_task(&mut self, task: DiskTask) {
        let shard = task.shard;
        let shared_log_dir = self.shared_log_dir.get_or_insert_with(|| {
            let WorkerConfig { worker, member, ref tuning, .. } = self.config;
            let (cluster, incarnation) = (task.cluster, member.incarnation);
            let id = SharedLogId { cluster, worker: worker.index, incarnation };
            self.volume.join(cluster);
            let shared_log_dir = SharedLogDir::new(self.volume.clone(), id, tuning.shared_log);
            self.shared_log = Some(Box::new(SharedLog::new(shared_log_dir.clone())));
            shared_log_dir
        });
        if let Work::Tidy { collect } = task.work {
            if collect.is_some() {
                self.volume.confirm();
            }
            self.is_trial_due = self.is_shared_log_failing;
            return self.tidy = Some(Tidy { is_periodic: true, collect });
        }
        let new_disk = || {
            let disk = ShardDisk::new(self.volume.shard(shard));
            Box::new(disk.sharing(shared_log_dir.clone(), self.meter.clone()))
        };
        if let Work::RemotePreload { .. } = task.work {
            return self.remote_preloads.push_back((new_disk(), task));
        }
        let slot = self.slots.entry(shard).or_insert_with(|| Slot {
            disk: Some(new_disk()),
            tasks: Vec::new(),
            pin: None,
            must_file: false,
            is_waiting: false,
        });
        slot.tasks.push(task);
        self.enqueue(shard);
    }

    /// The next disk job that may start now.
    pub fn poll_disk_job(&mut self) -> Option<DiskJob> {
        let task = self.poll_tidy().or_else(|| self.poll_shared_log());
        task.or_else(|| self.poll_lane(Lane::Write))
            .or_else(|| self.poll_lane(Lane::Read))
            .or_else(|| {
                self.remote_preloads.pop_front().map(|(disk, task)| Task::RemotePreload(disk, task))
            })
            .map(DiskJob)
    }

    /// Returns what the worker is to be told.
    pub fn handle_finished(&mut self, finished: Finished) -> Vec<(ShardId, DiskDone)> {
        let mut results = Vec::new();
        match finished.0 {
            Outcome::Shard { lane, home } => {
                self.out[lane as usize] -= 1;
                self.welcome(home, &mut results);
            }
            Outcome::SharedLog { shared_log, homes } => {
                self.is_shared_log_failing = shared_log.is_failing();
                homes.into_iter().for_each(|home| self.welcome(home, &mut results));
                let grown_bytes = shared_log.bytes().saturating_sub(self.shared_log_bytes);
                self.shared_log = Some(shared_log);
                self.release_shared_log();
                if grown_bytes > 0 && self.shared_log_bytes > self.shared_log_budget_bytes() {
                    // A shard holds a share on average, so this frees twice what was just written.
                    self.file_oldest(1 + (2 * grown_bytes / self.limits().share_bytes) as usize);
                }
            }
            Outcome::RemotePreload(shard, done) => {
                results.extend(done.into_iter().map(|it| (shard, it)))
            }
            Outcome::Tidy { is_whole } => {
                self.is_tidying = false;
                if !is_whole {
                    tracing::warn!(
                        "shared log files have been deleted or changed; saving from memory"
                    );
                    self.is_shared_log_damaged = true;
                    self.file_oldest(usize::MAX);
                } else if self.shared_log_bytes > self.shared_log_budget_bytes() {
                    // A full shared log takes no writes, and idle shards may be what keeps it full.
                    self.file_oldest(MAX_DISK_JOBS);
                }
            }
        }
        results
    }

    fn welcome(&mut self, (shard, disk, done): Homecoming, results: &mut Vec<(ShardId, DiskDone)>) {
        let slot = self.slot(shard);
        (slot.pin, slot.disk) = (disk.pin(), Some(disk));
        results.extend(done.into_iter().map(|done| (shard, done)));
        self.enqueue(shard);
    }

    fn enqueue(&mut self, shard: ShardId) {
        if let Some(lane) = self.lane_for(shard)
            && !mem::replace(&mut self.slot(shard).is_waiting, true)
        {
            self.waiting[lane as usize].push_back(shard);
        }
    }

    fn lane_for(&self, shard: ShardId) -> Option<Lane> {
        let slot = &self.slots[&shard];
        let disk = slot.disk.as_ref().filter(|_| slot.must_file || !slot.tasks.is_empty())?;
        // A lone shard has nobody to share a sync with.
        let is_worthwhile = self.slots.len() > 1
            && !self.is_shared_log_failing
            && self.shared_log_bytes < 2 * self.shared_log_budget_bytes();
        Some(match &slot.tasks {
            tasks if is_worthwhile && !slot.must_file && disk.can_stage(tasks) => Lane::SharedLog,
            tasks if tasks.iter().any(|task| disk.may_read(task)) => Lane::Read,
            _ => Lane::Write,
        })
    }

    /// The next shard in a lane. One that has since been given other work changes lanes.
    fn next_in(&mut self, lane: Lane) -> Option<(ShardId, Box<ShardDisk>, Vec<DiskTask>)> {
        loop {
            let shard = self.waiting[lane as usize].pop_front()?;
            self.slot(shard).is_waiting = false;
            let is_misplaced = match lane {
                Lane::SharedLog => self.lane_for(shard) != Some(Lane::SharedLog),
                Lane::Write => self.lane_for(shard) == Some(Lane::Read),
                Lane::Read => false,
            };
            if !is_misplaced {
                let slot = self.slot(shard);
                let disk = slot.disk.take().expect("only a shard that is at home waits");
                return Some((shard, disk, slot.take_tasks(lane)));
            }
            self.enqueue(shard);
        }
    }

    fn poll_shared_log(&mut self) -> Option<Task> {
        self.shared_log.as_ref()?;
        let batches: Vec<_> = std::iter::from_fn(|| self.next_in(Lane::SharedLog)).collect();
        if mem::take(&mut self.is_trial_due) && self.is_shared_log_failing {
            return self.shared_log.take().map(Task::SharedLogTrial);
        }
        let shared_log = self.shared_log.take_if(|_| !batches.is_empty())?;
        Some(Task::SharedLog { shared_log, batches })
    }

    fn poll_lane(&mut self, lane: Lane) -> Option<Task> {
        if self.out[lane as usize] == MAX_DISK_JOBS {
            return None;
        }
        let (shard, disk, tasks) = self.next_in(lane)?;
        self.out[lane as usize] += 1;
        let must_file = mem::take(&mut self.slot(shard).must_file);
        Some(Task::Shard { lane, shard, disk, tasks, must_file })
    }

    fn poll_tidy(&mut self) -> Option<Task> {
        if self.is_tidying || self.tidy.is_none() || self.shared_log.is_none() {
            return None;
        }
        self.release_shared_log();
        self.is_tidying = true;
        let (tidying, tidy) = (self.shared_log.as_ref()?.tidying(), self.tidy.take()?);
        Some(Task::Tidy { tidying, tidy, node_workers: self.config.node_workers })
    }

    /// Only the shared log's own disk job can add a pin, so while it is at home none is missed.
    fn release_shared_log(&mut self) {
        let shared_log = self.shared_log.as_mut().expect("it is at home");
        if mem::take(&mut self.is_shared_log_damaged) {
            shared_log.end_file();
        }
        if shared_log.release(self.slots.values().filter_map(|slot| slot.pin).min()) {
            self.tidy.get_or_insert_default();
        }
        self.shared_log_bytes = shared_log.bytes();
    }

    /// Has `count` more of the shards with the oldest staged blocks file them.
    fn file_oldest(&mut self, count: usize) {
        let is_wanted =
            |slot: &Slot| !slot.must_file && (slot.disk.is_some() || count == usize::MAX);
        let slots = self.slots.iter().filter(|(_, slot)| is_wanted(slot));
        let mut pins: Vec<_> =
            slots.filter_map(|(&shard, slot)| Some((slot.pin?, shard))).collect();
        pins.sort_unstable();
        for (_, shard) in pins.into_iter().take(count) {
            reached("shared log: a shard is made to file its blocks");
            self.slot(shard).must_file = true;
            self.enqueue(shard);
        }
    }

    fn shared_log_budget_bytes(&self) -> u64 {
        self.limits().allowance_bytes(self.slots.len() as u64)
    }

    fn limits(&self) -> SharedLogLimits {
        self.config.tuning.shared_log
    }

    fn slot(&mut self, shard: ShardId) -> &mut Slot {
        self.slots.get_mut(&shard).expect("a shard's slot is made with its first task")
    }
}

#[cfg(test)]
mod tests;
