//! Shares out a worker's disk work, so that neither syncs nor threads grow with its shards.
//!
//! [`Disks`] is a state machine. It queues each shard's tasks and hands out [`DiskJob`]s, which
//! block and may run on any thread. A disk job owns the state that it works on until it finishes,
//! so a shard's tasks are done in order with no lock. All the small blocks that are waiting go in
//! one disk job, through the shared log. Anything else is a disk job for one shard, and so is every block
//! from when the shared log fails a write until it takes a trial one.

mod queue;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use tidemark_dpr::ShardId;
use tidemark_dpr::probe::reached;
use tidemark_log::{
    DiskProgress, ReadMeter, SharedLog, SharedLogDir, SharedLogId, SharedLogLimits, Tidying, Volume,
};

use self::queue::ShardQueue;
use super::{Advance, DiskDone, DiskTask, Done, ShardDisk, Work, run_staged};
use crate::WorkerConfig;

/// Disk jobs out at once in each [`Lane`]. With the shared log's, a tidying and followers' steps, this bounds the threads.
const MAX_DISK_JOBS: usize = 32;
/// No more writes start while a node's workers have this much under way. More would gain no speed,
/// and each sync of the coordinator's store and of a witness's mark would queue behind it all.
const MAX_NODE_WRITING_BYTES: usize = 16 << 20;
/// On a slow disk that is a long queue, so the limit falls towards this while writes take longer than
/// [`SLOW_WRITE`].
const MIN_NODE_WRITING_BYTES: usize = 6 << 20;
const SLOW_WRITE: Duration = Duration::from_millis(20);

pub struct Disks {
    volume: Arc<dyn Volume>,
    config: WorkerConfig,
    meter: ReadMeter,
    progress: DiskProgress,
    /// Made when the first task says whose cluster this is.
    shared_log_dir: Option<SharedLogDir>,
    /// `None` while it is out on a disk job.
    shared_log: Option<Box<SharedLog>>,
    shard_queues: BTreeMap<ShardId, ShardQueue>,
    /// The shards that have tasks and no disk job running, by the lane that they wait in. The one
    /// with the oldest task goes first, since the oldest version is what a commit waits for.
    waiting: [BTreeSet<(u64, ShardId)>; 3],
    /// How many tasks there have been.
    arrivals: u64,
    out: [usize; 3],
    /// The sum of the shards' `writing_bytes`.
    writing_bytes: usize,
    node_limit_bytes: usize,
    /// Followers' steps.
    advances: Vec<(ShardId, Advance)>,
    tidy: Option<Tidy>,
    is_tidying: bool,
    is_shared_log_damaged: bool,
    is_shared_log_failing: bool,
    /// A shared log that is failing is tried once for each periodic tidying.
    is_trial_due: bool,
    /// The shared log's size when its last disk job finished.
    shared_log_bytes: u64,
}

/// Disk jobs wait in separate queues, because a load may take seconds and no block should wait for
/// one.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Lane {
    SharedLog,
    Write,
    Read,
}

#[derive(Clone, Copy, Default)]
struct Tidy {
    is_periodic: bool,
    /// How many shards there are, if dead workers' shared logs may be collected.
    collect: Option<usize>,
}

/// Blocking work. Give what it returns to [`Disks::handle_finished`].
pub struct DiskJob(Kind);

enum Kind {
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
    Advances(Vec<(ShardId, Advance)>),
}

pub struct Finished(Outcome);

enum Outcome {
    Shard { lane: Lane, returned: Returned },
    SharedLog { shared_log: Box<SharedLog>, disks: Vec<Returned> },
    Tidy { is_whole: bool },
    Advances(Vec<(ShardId, DiskDone)>),
}

/// A shard's disk state, which a disk job gives back with its results.
type Returned = (ShardId, Box<ShardDisk>, Vec<DiskDone>);

impl DiskJob {
    /// Whether it may take seconds of a core, and should leave that to any other work.
    pub fn can_wait(&self) -> bool {
        match &self.0 {
            Kind::Advances(advances) => advances.iter().all(|(_, it)| it.can_wait),
            Kind::Shard { tasks, .. } => {
                tasks.iter().any(|it| matches!(it.work, Work::Read { can_wait: true }))
            }
            _ => false,
        }
    }

    pub fn follows(&self) -> bool { matches!(self.0, Kind::Advances(_)) }

    pub fn run(self) -> Finished {
        Finished(match self.0 {
            Kind::Shard { lane, shard, mut disk, tasks, must_file } => {
                let done = disk.run(tasks);
                if must_file {
                    disk.file_staged();
                }
                Outcome::Shard { lane, returned: (shard, disk, done) }
            }
            Kind::SharedLog { mut shared_log, mut batches } => {
                let work =
                    batches.iter_mut().map(|(_, disk, tasks)| (&mut **disk, mem::take(tasks)));
                let done = run_staged(&mut shared_log, work);
                let disks = batches.into_iter().zip(done);
                let disks =
                    disks.map(|((shard, disk, _), done)| (shard, disk, vec![done])).collect();
                Outcome::SharedLog { shared_log, disks }
            }
            Kind::SharedLogTrial(mut shared_log) => {
                shared_log.try_write();
                Outcome::SharedLog { shared_log, disks: Vec::new() }
            }
            Kind::Advances(advances) => {
                let run = |(shard, it): (_, Advance)| (shard, DiskDone(Done::Advanced(it.run())));
                Outcome::Advances(advances.into_iter().map(run).collect())
            }
            Kind::Tidy { tidying, tidy, node_workers } => {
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
            shard_queues: BTreeMap::new(),
            waiting: Default::default(),
            arrivals: 0,
            out: [0; 3],
            advances: Vec::new(),
            writing_bytes: 0,
            node_limit_bytes: MAX_NODE_WRITING_BYTES,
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
        if let Work::Advance(advance) = task.work {
            return self.advances.push((shard, advance));
        }
        let queue = self.shard_queues.entry(shard).or_insert_with(|| ShardQueue {
            disk: Some(new_disk()),
            tasks: Vec::new(),
            pin: None,
            must_file: false,
            is_waiting: false,
            writing_bytes: 0,
        });
        self.arrivals += 1;
        queue.push(DiskTask { arrival: self.arrivals, ..task });
        self.enqueue(shard);
    }

    /// The next disk job that may start now.
    pub fn poll_disk_job(&mut self) -> Option<DiskJob> {
        let task = self.poll_tidy().or_else(|| self.poll_shared_log());
        task.or_else(|| self.poll_lane(Lane::Write))
            .or_else(|| self.poll_lane(Lane::Read))
            .or_else(|| self.poll_advances())
            .map(DiskJob)
    }

    /// `took` is how long the disk job ran. Returns what the worker is to be told.
    pub fn handle_finished(
        &mut self,
        finished: Finished,
        took: Duration,
    ) -> Vec<(ShardId, DiskDone)> {
        let mut results = Vec::new();
        match finished.0 {
            Outcome::Shard { lane, returned } => {
                self.out[lane as usize] -= 1;
                let written_bytes = mem::take(&mut self.shard_queue(returned.0).writing_bytes);
                self.writing_bytes -= written_bytes;
                if written_bytes > 0 {
                    self.adjust_limit(took);
                }
                self.take_back(returned, &mut results);
            }
            Outcome::SharedLog { shared_log, disks } => {
                self.is_shared_log_failing = shared_log.is_failing();
                disks.into_iter().for_each(|returned| self.take_back(returned, &mut results));
                let grown_bytes = shared_log.bytes().saturating_sub(self.shared_log_bytes);
                self.shared_log = Some(shared_log);
                self.release_shared_log();
                if grown_bytes > 0 && self.shared_log_bytes > self.shared_log_budget_bytes() {
                    // A shard holds a share on average, so this frees twice what was just written.
                    self.file_oldest(1 + (2 * grown_bytes / self.limits().share_bytes) as usize);
                }
            }
            Outcome::Advances(done) => results = done,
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

    fn take_back(&mut self, (shard, disk, done): Returned, results: &mut Vec<(ShardId, DiskDone)>) {
        let queue = self.shard_queue(shard);
        (queue.pin, queue.disk) = (disk.pin(), Some(disk));
        results.extend(done.into_iter().map(|done| (shard, done)));
        self.enqueue(shard);
    }

    fn enqueue(&mut self, shard: ShardId) {
        if let Some(lane) = self.lane_for(shard)
            && !mem::replace(&mut self.shard_queue(shard).is_waiting, true)
        {
            let number =
                self.shard_queues[&shard].tasks.first().map_or(self.arrivals, |it| it.arrival);
            self.waiting[lane as usize].insert((number, shard));
        }
    }

    fn lane_for(&self, shard: ShardId) -> Option<Lane> {
        let queue = &self.shard_queues[&shard];
        let disk = queue.disk.as_ref().filter(|_| queue.must_file || !queue.tasks.is_empty())?;
        // A lone shard has nobody to share a sync with.
        let is_worthwhile = self.shard_queues.len() > 1
            && !self.is_shared_log_failing
            && self.shared_log_bytes < 2 * self.shared_log_budget_bytes();
        Some(match &queue.tasks {
            tasks if is_worthwhile && !queue.must_file && disk.can_stage(tasks) => Lane::SharedLog,
            tasks if tasks.iter().any(|task| disk.may_read(task)) => Lane::Read,
            _ => Lane::Write,
        })
    }

    /// The next shard in a lane. One that has since been given other work changes lanes.
    fn next_in(&mut self, lane: Lane) -> Option<(ShardId, Box<ShardDisk>, Vec<DiskTask>)> {
        loop {
            let (_, shard) = self.waiting[lane as usize].pop_first()?;
            self.shard_queue(shard).is_waiting = false;
            let is_misplaced = match lane {
                Lane::SharedLog => self.lane_for(shard) != Some(Lane::SharedLog),
                Lane::Write => self.lane_for(shard) == Some(Lane::Read),
                Lane::Read => false,
            };
            if !is_misplaced {
                let most_bytes = self.max_writing_bytes() / 2;
                let queue = self.shard_queue(shard);
                let disk = queue.disk.take().expect("only a shard with no disk job running waits");
                return Some((shard, disk, queue.take_tasks(lane, most_bytes)));
            }
            self.enqueue(shard);
        }
    }

    fn poll_shared_log(&mut self) -> Option<Kind> {
        self.shared_log.as_ref()?;
        let batches: Vec<_> = std::iter::from_fn(|| self.next_in(Lane::SharedLog)).collect();
        if mem::take(&mut self.is_trial_due) && self.is_shared_log_failing {
            return self.shared_log.take().map(Kind::SharedLogTrial);
        }
        let shared_log = self.shared_log.take_if(|_| !batches.is_empty())?;
        Some(Kind::SharedLog { shared_log, batches })
    }

    fn poll_lane(&mut self, lane: Lane) -> Option<Kind> {
        let is_queue_full = lane == Lane::Write && self.writing_bytes >= self.max_writing_bytes();
        if self.out[lane as usize] == MAX_DISK_JOBS || is_queue_full {
            return None;
        }
        let (shard, disk, tasks) = self.next_in(lane)?;
        self.out[lane as usize] += 1;
        if lane == Lane::Write {
            let bytes = tasks.iter().map(DiskTask::bytes).sum();
            self.shard_queue(shard).writing_bytes = bytes;
            self.writing_bytes += bytes;
        }
        let must_file = mem::take(&mut self.shard_queue(shard).must_file);
        Some(Kind::Shard { lane, shard, disk, tasks, must_file })
    }

    /// A step that reads files may take seconds, so it goes alone. The rest share one thread.
    fn poll_advances(&mut self) -> Option<Kind> {
        let batch = match self.advances.iter().position(|(_, it)| it.reads_files()) {
            Some(index) => vec![self.advances.remove(index)],
            None => mem::take(&mut self.advances),
        };
        (!batch.is_empty()).then_some(Kind::Advances(batch))
    }

    fn max_writing_bytes(&self) -> usize {
        self.node_limit_bytes / usize::from(self.config.node_workers.max(1))
    }

    /// The limit falls faster than it rises, since a version's first writes always find the disk idle.
    fn adjust_limit(&mut self, took: Duration) {
        let limit = self.node_limit_bytes;
        let limit = if took > SLOW_WRITE { limit - limit / 8 } else { limit + limit / 32 };
        self.node_limit_bytes = limit.clamp(MIN_NODE_WRITING_BYTES, MAX_NODE_WRITING_BYTES);
    }

    fn poll_tidy(&mut self) -> Option<Kind> {
        if self.is_tidying || self.tidy.is_none() || self.shared_log.is_none() {
            return None;
        }
        self.release_shared_log();
        self.is_tidying = true;
        let (tidying, tidy) = (self.shared_log.as_ref()?.tidying(), self.tidy.take()?);
        Some(Kind::Tidy { tidying, tidy, node_workers: self.config.node_workers })
    }

    /// Releases the shared log's files that no shard pins. Only the shared log's own disk job can
    /// add a pin, so none is missed while that job is not running.
    fn release_shared_log(&mut self) {
        let shared_log = self.shared_log.as_mut().expect("it has no disk job running");
        if mem::take(&mut self.is_shared_log_damaged) {
            shared_log.end_file();
        }
        if shared_log.release(self.shard_queues.values().filter_map(|queue| queue.pin).min()) {
            self.tidy.get_or_insert_default();
        }
        self.shared_log_bytes = shared_log.bytes();
    }

    /// Has `count` more of the shards with the oldest staged blocks file them.
    fn file_oldest(&mut self, count: usize) {
        let is_wanted =
            |queue: &ShardQueue| !queue.must_file && (queue.disk.is_some() || count == usize::MAX);
        let queues = self.shard_queues.iter().filter(|(_, queue)| is_wanted(queue));
        let mut pins: Vec<_> =
            queues.filter_map(|(&shard, queue)| Some((queue.pin?, shard))).collect();
        pins.sort_unstable();
        for (_, shard) in pins.into_iter().take(count) {
            reached("shared log: a shard is made to file its blocks");
            self.shard_queue(shard).must_file = true;
            self.enqueue(shard);
        }
    }

    fn shared_log_budget_bytes(&self) -> u64 {
        self.limits().allowance_bytes(self.shard_queues.len() as u64)
    }

    fn limits(&self) -> SharedLogLimits {
        self.config.tuning.shared_log
    }

    fn shard_queue(&mut self, shard: ShardId) -> &mut ShardQueue {
        self.shard_queues.get_mut(&shard).expect("a shard's queue is made with its first task")
    }
}

#[cfg(test)]
mod tests;
