//! Shares out a worker's disk work, so that neither syncs nor threads grow with its shards.
//!
//! [`Disks`] is a state machine. It queues each shard's tasks and hands out [`Errand`]s, which block
//! and may run on any thread. An errand takes with it the state that it works on and brings it back,
//! so a shard's tasks are done in order with no lock. All the small blocks that are waiting go in
//! one errand, through the spool. Anything else is an errand for one shard, and so is every block
//! from when the spool fails a write until it takes a trial one.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::sync::Arc;

use tidemark_dpr::ShardId;
use tidemark_dpr::probe::reached;
use tidemark_log::{DiskProgress, ReadMeter, Shelf, Spool, SpoolId, SpoolLimits, Tidying, Volume};

use super::{DiskDone, DiskTask, ShardDisk, Work, run_spooled};
use crate::WorkerConfig;

/// Errands out at once in each [`Lane`]. With the spool's, a tidying and a few preloads, this bounds the threads.
const MAX_ERRANDS: usize = 32;

pub struct Disks {
    volume: Arc<dyn Volume>,
    config: WorkerConfig,
    meter: ReadMeter,
    progress: DiskProgress,
    /// Made when the first task says whose cluster this is.
    shelf: Option<Shelf>,
    /// `None` while it is out on an errand.
    spool: Option<Box<Spool>>,
    slots: BTreeMap<ShardId, Slot>,
    /// The shards that are at home and have something to do, by the lane that they wait in.
    waiting: [VecDeque<ShardId>; 3],
    out: [usize; 3],
    /// Each has a replica of its own, which only reads, so that no job waits for it.
    preloads: VecDeque<(Box<ShardDisk>, DiskTask)>,
    tidy: Option<Tidy>,
    is_tidying: bool,
    is_spool_damaged: bool,
    is_spool_failing: bool,
    /// A spool that is failing is tried once for each periodic tidying.
    is_trial_due: bool,
    /// The spool's size when it last came home.
    spool_bytes: u64,
}

/// A load may take seconds, and no block waits for one.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Lane {
    Spool,
    Write,
    Read,
}

/// Its queue is bounded by the log's windows.
struct Slot {
    /// `None` while it is out on an errand.
    disk: Option<Box<ShardDisk>>,
    tasks: Vec<DiskTask>,
    /// The oldest spool file that it needed when it last came home.
    pin: Option<u64>,
    must_file: bool,
    is_waiting: bool,
}

impl Slot {
    /// An errand's jobs are acknowledged together, and a commit waits for its blocks. So whatever
    /// follows the last block, such as the sync that ends a snapshot, is left for the next errand.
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
    /// How many shards there are, if dead workers' spools may be collected.
    collect: Option<usize>,
}

/// Blocking work. Give what it returns to [`Disks::handle_finished`].
pub struct Errand(Task);

enum Task {
    Shard {
        lane: Lane,
        shard: ShardId,
        disk: Box<ShardDisk>,
        tasks: Vec<DiskTask>,
        must_file: bool,
    },
    Spool {
        spool: Box<Spool>,
        batches: Vec<(ShardId, Box<ShardDisk>, Vec<DiskTask>)>,
    },
    SpoolTrial(Box<Spool>),
    Tidy {
        tidying: Tidying,
        tidy: Tidy,
        node_workers: u16,
    },
    Preload(Box<ShardDisk>, DiskTask),
}

pub struct Finished(Outcome);

enum Outcome {
    Shard { lane: Lane, home: Homecoming },
    Spool { spool: Box<Spool>, homes: Vec<Homecoming> },
    Tidy { is_whole: bool },
    Preload(ShardId, Vec<DiskDone>),
}

type Homecoming = (ShardId, Box<ShardDisk>, Vec<DiskDone>);

impl Errand {
    pub fn run(self) -> Finished {
        Finished(match self.0 {
            Task::Shard { lane, shard, mut disk, tasks, must_file } => {
                let done = disk.run(tasks);
                if must_file {
                    disk.file_spooled();
                }
                Outcome::Shard { lane, home: (shard, disk, done) }
            }
            Task::Spool { mut spool, mut batches } => {
                let work =
                    batches.iter_mut().map(|(_, disk, tasks)| (&mut **disk, mem::take(tasks)));
                let done = run_spooled(&mut spool, work);
                let homes = batches.into_iter().zip(done);
                let homes =
                    homes.map(|((shard, disk, _), done)| (shard, disk, vec![done])).collect();
                Outcome::Spool { spool, homes }
            }
            Task::SpoolTrial(mut spool) => {
                spool.try_write();
                Outcome::Spool { spool, homes: Vec::new() }
            }
            Task::Preload(mut disk, task) => Outcome::Preload(task.shard, disk.run(vec![task])),
            Task::Tidy { tidying, tidy, node_workers } => {
                if tidy.is_periodic {
                    tidying.drop_cache();
                }
                let collected = tidy.collect.map(|shards| tidying.collect(node_workers, shards));
                let own = tidying.tidy_own();
                let is_whole = !matches!(own, Ok(false));
                if let Some(error) = own.err().or(collected.and_then(Result::err)) {
                    tracing::warn!(%error, "could not delete old spool files; will try again");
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
            shelf: None,
            spool: None,
            slots: BTreeMap::new(),
            waiting: Default::default(),
            out: [0; 3],
            preloads: VecDeque::new(),
            tidy: None,
            is_tidying: false,
            is_spool_damaged: false,
            is_spool_failing: false,
            is_trial_due: false,
            spool_bytes: 0,
        }
    }

    /// Counts what errands read in order to load shards or open copies, while they run.
    pub fn meter(&self) -> ReadMeter {
        self.meter.clone()
    }

    /// Follows all errands while they run.
    pub fn progress(&self) -> DiskProgress {
        self.progress.clone()
    }

    pub fn handle_task(&mut self, task: DiskTask) {
        let shard = task.shard;
        let shelf = self.shelf.get_or_insert_with(|| {
            let WorkerConfig { worker, member, ref tuning, .. } = self.config;
            let (cluster, incarnation) = (task.cluster, member.incarnation);
            let id = SpoolId { cluster, worker: worker.index, incarnation };
            self.volume.join(cluster);
            let shelf = Shelf::new(self.volume.clone(), id, tuning.spool);
            self.spool = Some(Box::new(Spool::new(shelf.clone())));
            shelf
        });
        if let Work::Tidy { collect } = task.work {
            if collect.is_some() {
                self.volume.confirm();
            }
            self.is_trial_due = self.is_spool_failing;
            return self.tidy = Some(Tidy { is_periodic: true, collect });
        }
        let new_disk = || {
            let disk = ShardDisk::new(self.volume.shard(shard));
            Box::new(disk.sharing(shelf.clone(), self.meter.clone()))
        };
        if let Work::Preload { .. } = task.work {
            return self.preloads.push_back((new_disk(), task));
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

    /// The next errand that may start now.
    pub fn poll_errand(&mut self) -> Option<Errand> {
        let task = self.poll_tidy().or_else(|| self.poll_spool());
        task.or_else(|| self.poll_lane(Lane::Write))
            .or_else(|| self.poll_lane(Lane::Read))
            .or_else(|| self.preloads.pop_front().map(|(disk, task)| Task::Preload(disk, task)))
            .map(Errand)
    }

    /// Returns what the worker is to be told.
    pub fn handle_finished(&mut self, finished: Finished) -> Vec<(ShardId, DiskDone)> {
        let mut results = Vec::new();
        match finished.0 {
            Outcome::Shard { lane, home } => {
                self.out[lane as usize] -= 1;
                self.welcome(home, &mut results);
            }
            Outcome::Spool { spool, homes } => {
                self.is_spool_failing = spool.is_failing();
                homes.into_iter().for_each(|home| self.welcome(home, &mut results));
                let grown_bytes = spool.bytes().saturating_sub(self.spool_bytes);
                self.spool = Some(spool);
                self.release_spool();
                if grown_bytes > 0 && self.spool_bytes > self.spool_budget_bytes() {
                    // A shard holds a share on average, so this frees twice what was just written.
                    self.file_oldest(1 + (2 * grown_bytes / self.limits().share_bytes) as usize);
                }
            }
            Outcome::Preload(shard, done) => results.extend(done.into_iter().map(|it| (shard, it))),
            Outcome::Tidy { is_whole } => {
                self.is_tidying = false;
                if !is_whole {
                    tracing::warn!("spool files have been deleted or changed; saving from memory");
                    self.is_spool_damaged = true;
                    self.file_oldest(usize::MAX);
                } else if self.spool_bytes > self.spool_budget_bytes() {
                    // A full spool takes no writes, and idle shards may be what keeps it full.
                    self.file_oldest(MAX_ERRANDS);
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
            && !self.is_spool_failing
            && self.spool_bytes < 2 * self.spool_budget_bytes();
        Some(match &slot.tasks {
            tasks if is_worthwhile && !slot.must_file && disk.can_spool(tasks) => Lane::Spool,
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
                Lane::Spool => self.lane_for(shard) != Some(Lane::Spool),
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

    fn poll_spool(&mut self) -> Option<Task> {
        self.spool.as_ref()?;
        let batches: Vec<_> = std::iter::from_fn(|| self.next_in(Lane::Spool)).collect();
        if mem::take(&mut self.is_trial_due) && self.is_spool_failing {
            return self.spool.take().map(Task::SpoolTrial);
        }
        let spool = self.spool.take_if(|_| !batches.is_empty())?;
        Some(Task::Spool { spool, batches })
    }

    fn poll_lane(&mut self, lane: Lane) -> Option<Task> {
        if self.out[lane as usize] == MAX_ERRANDS {
            return None;
        }
        let (shard, disk, tasks) = self.next_in(lane)?;
        self.out[lane as usize] += 1;
        let must_file = mem::take(&mut self.slot(shard).must_file);
        Some(Task::Shard { lane, shard, disk, tasks, must_file })
    }

    fn poll_tidy(&mut self) -> Option<Task> {
        if self.is_tidying || self.tidy.is_none() || self.spool.is_none() {
            return None;
        }
        self.release_spool();
        self.is_tidying = true;
        let (tidying, tidy) = (self.spool.as_ref()?.tidying(), self.tidy.take()?);
        Some(Task::Tidy { tidying, tidy, node_workers: self.config.node_workers })
    }

    /// Only the spool's own errand can add a pin, so while it is at home none is missed.
    fn release_spool(&mut self) {
        let spool = self.spool.as_mut().expect("it is at home");
        if mem::take(&mut self.is_spool_damaged) {
            spool.end_file();
        }
        if spool.release(self.slots.values().filter_map(|slot| slot.pin).min()) {
            self.tidy.get_or_insert_default();
        }
        self.spool_bytes = spool.bytes();
    }

    /// Has `count` more of the shards with the oldest spooled blocks file them.
    fn file_oldest(&mut self, count: usize) {
        let is_wanted =
            |slot: &Slot| !slot.must_file && (slot.disk.is_some() || count == usize::MAX);
        let slots = self.slots.iter().filter(|(_, slot)| is_wanted(slot));
        let mut pins: Vec<_> =
            slots.filter_map(|(&shard, slot)| Some((slot.pin?, shard))).collect();
        pins.sort_unstable();
        for (_, shard) in pins.into_iter().take(count) {
            reached("spool: a shard is made to file its blocks");
            self.slot(shard).must_file = true;
            self.enqueue(shard);
        }
    }

    fn spool_budget_bytes(&self) -> u64 {
        self.limits().allowance_bytes(self.slots.len() as u64)
    }

    fn limits(&self) -> SpoolLimits {
        self.config.tuning.spool
    }

    fn slot(&mut self, shard: ShardId) -> &mut Slot {
        self.slots.get_mut(&shard).expect("a shard's slot is made with its first task")
    }
}

#[cfg(test)]
mod tests;
