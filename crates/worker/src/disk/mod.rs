//! The part of a worker that may block.
//!
//! The worker asks for [`DiskTask`]s, and a [`ShardDisk`] does them on one shard's directory.
//! [`disk_jobs`] decides which are done together, and [`threads`] runs them.

mod disk_jobs;
mod following;
mod inventory;
mod recovered;

use std::mem;

use tidemark_dpr::{ClusterId, Epoch, MirrorStream, Position, ShardId};
use tidemark_log::{Fs, LoadError, ReadMeter, Replay, Replica, SharedLog, SharedLogDir};
use tidemark_proto::{Ack, Job, Keep, Link, Revision};

pub use self::disk_jobs::{DiskJob, Disks, Finished};
pub(super) use self::following::{Advance, Source, Warm};
pub(super) use self::inventory::Inventory;
pub(super) use self::recovered::Recovered;
use self::recovered::load;

pub struct DiskTask {
    pub(super) cluster: ClusterId,
    pub shard: ShardId,
    pub(super) work: Work,
    /// Its number among all of a worker's tasks, once [`Disks`] has queued it.
    pub(super) arrival: u64,
}

pub(super) enum Work {
    /// `origin` is the link that the job came on, unless this worker owns the shard.
    Job {
        origin: Option<Link>,
        job: Job,
    },
    /// From the mirror at the other end of `origin`.
    Keep {
        origin: Link,
        keep: Keep,
    },
    Load {
        epoch: Epoch,
        position: Position,
        seed: u64,
        /// How much of the end of the log to hand over as well.
        recent_bytes: u64,
        /// What a follower has of the shard.
        warm: Option<Warm>,
    },
    /// Opens the files that lead a follower from `base` to a committed position.
    OpenReplay {
        base: Option<Position>,
        committed: Position,
        /// Whether another worker of this node owns the files.
        is_beside_writer: bool,
    },
    /// It does not wait its turn among the shard's tasks.
    Advance(Advance),
    /// Reads a copy's files, so that a stream can open at once.
    Read {
        /// Whether the shard is in service without this copy.
        can_wait: bool,
    },
    /// Drops what a follower has learnt of another worker's files. So does any task but a `Load`.
    Forget,
    /// Leaves the files to another process.
    LetGo(Revision),
    Discard,
    /// Like `LetGo`, for a worker that is stopping.
    Close,
    /// Not about its shard, but about the shared logs. `collect` is the number of shards, if those of dead
    /// workers may go.
    Tidy {
        collect: Option<usize>,
    },
}

impl DiskTask {
    fn bytes(&self) -> usize {
        self.job().map_or(0, |(_, job)| job.bytes())
    }

    fn job(&self) -> Option<(Option<Link>, &Job)> {
        if let Work::Job { origin, job } = &self.work { Some((*origin, job)) } else { None }
    }

    fn into_job(self) -> Option<Job> {
        if let Work::Job { job, .. } = self.work { Some(job) } else { None }
    }
}

pub struct DiskDone(pub(super) Done);

pub(super) enum Done {
    Acks { origin: Option<Link>, acks: Vec<Ack> },
    Kept { origin: Link, stream: MirrorStream, end: Option<Position> },
    Load { epoch: Epoch, result: Result<Box<Recovered>, LoadError> },
    Opened(Option<Replay>),
    Advanced(Option<Warm>),
    LetGo(Revision),
    Close,
}

pub struct ShardDisk {
    /// Until the first task says whose directory this is.
    fs: Option<Box<dyn Fs>>,
    shared_log_dir: Option<SharedLogDir>,
    meter: ReadMeter,
    replica: Option<Replica>,
    /// Whether the replica has indexed files that another worker was writing to.
    is_beside_writer: bool,
}

impl ShardDisk {
    pub fn new(fs: Box<dyn Fs>) -> ShardDisk {
        let meter = ReadMeter::default();
        ShardDisk {
            fs: Some(fs),
            shared_log_dir: None,
            meter,
            replica: None,
            is_beside_writer: false,
        }
    }

    /// Gives it what all of a worker's shards share.
    fn sharing(self, shared_log_dir: SharedLogDir, meter: ReadMeter) -> ShardDisk {
        ShardDisk { shared_log_dir: Some(shared_log_dir), meter, ..self }
    }

    /// Whether the task may have to read all of the shard's files.
    fn may_read(&self, task: &DiskTask) -> bool {
        let Some((_, job)) = task.job() else { return true };
        self.replica.as_ref().map_or(job.is_open(), |replica| replica.may_read_for(job))
    }

    /// Whether the tasks are all jobs from one owner that may go through the shared log.
    fn can_stage(&self, tasks: &[DiskTask]) -> bool {
        let origin = |task: &DiskTask| task.job().map(|(origin, _)| origin);
        let jobs = tasks.iter().filter_map(|task| Some(task.job()?.1));
        tasks.iter().all(|task| origin(task).is_some() && origin(task) == origin(&tasks[0]))
            && !self.is_beside_writer
            && self.replica.as_ref().is_some_and(|replica| replica.can_stage(jobs))
    }

    fn pin(&self) -> Option<u64> {
        self.replica.as_ref()?.pin()
    }

    fn file_staged(&mut self) {
        // It stays pinned and is asked again. If the shared log fills meanwhile, its owner hears why.
        let _ = self.replica.as_mut().map(Replica::file_staged);
    }

    /// Does the tasks in order. Neighbouring jobs share one sync.
    pub fn run(&mut self, tasks: Vec<DiskTask>) -> Vec<DiskDone> {
        let mut done = Vec::new();
        let mut tasks = tasks.into_iter().peekable();
        while let Some(DiskTask { cluster, shard, work, .. }) = tasks.next() {
            let replica = self.replica.get_or_insert_with(|| {
                let replica = Replica::new(self.fs.take().expect("taken once"), cluster, shard)
                    .with_meter(self.meter.clone());
                self.shared_log_dir.take().into_iter().fold(replica, Replica::with_shared_log_dir)
            });
            let stays_beside_writer =
                matches!(work, Work::OpenReplay { is_beside_writer: true, .. });
            let was_beside_writer = mem::replace(&mut self.is_beside_writer, stays_beside_writer);
            let takes_over = was_beside_writer && matches!(work, Work::Load { warm: Some(_), .. });
            if was_beside_writer != stays_beside_writer && !takes_over {
                replica.let_go();
            }
            match work {
                Work::Job { origin, job } => {
                    let is_alike = |next: &DiskTask| next.job().is_some_and(|it| it.0 == origin);
                    let mut jobs = vec![job];
                    jobs.extend(std::iter::from_fn(|| tasks.next_if(is_alike)?.into_job()));
                    done.push(DiskDone(Done::Acks { origin, acks: replica.run(jobs) }));
                }
                Work::Keep { origin, keep: Keep { stream, positions, blocks, .. } } => {
                    let end = replica.keep(stream.epoch, positions, blocks);
                    done.push(DiskDone(Done::Kept { origin, stream, end }));
                }
                Work::Load { epoch, position, seed, recent_bytes, warm } => {
                    let warm =
                        warm.filter(|_| !takes_over || replica.survey_beside_writer().is_ok());
                    let finished = warm.and_then(|it| it.finish(replica, position, seed));
                    if takes_over && finished.is_none() {
                        replica.let_go();
                    }
                    let result = load(replica, finished, position, seed, recent_bytes);
                    done.push(DiskDone(Done::Load { epoch, result }));
                }
                Work::OpenReplay { base, committed, is_beside_writer } => {
                    match is_beside_writer {
                        // If this fails, the index is empty.
                        true => drop(replica.survey_beside_writer()),
                        false => replica.read_files(),
                    }
                    done.push(DiskDone(Done::Opened(replica.open_replay(base, committed))));
                }
                Work::Advance(advance) => done.push(DiskDone(Done::Advanced(advance.run()))),
                Work::Read { .. } => replica.read_files(),
                Work::Forget => {}
                Work::LetGo(revision) => {
                    replica.let_go();
                    done.push(DiskDone(Done::LetGo(revision)));
                }
                Work::Close => {
                    replica.let_go();
                    done.push(DiskDone(Done::Close));
                }
                Work::Tidy { .. } => {}
                Work::Discard => {
                    if let Err(error) = replica.discard() {
                        tracing::warn!(%shard, %error, "could not delete a copy that has moved away");
                    }
                }
            }
        }
        done
    }
}

/// Does the tasks of shards that [can shared log](ShardDisk::can_spool) them. Each gets one result.
fn run_staged<'a>(
    shared_log: &mut SharedLog,
    work: impl Iterator<Item = (&'a mut ShardDisk, Vec<DiskTask>)>,
) -> Vec<DiskDone> {
    let (mut origins, mut batches) = (Vec::new(), Vec::new());
    for (disk, tasks) in work {
        origins.push(tasks[0].job().and_then(|(origin, _)| origin));

        let replica = disk.replica.as_mut().expect("it has an open stream");
        batches.push((replica, tasks.into_iter().filter_map(DiskTask::into_job).collect()));
    }
    let acks = origins.into_iter().zip(Replica::run_staged(shared_log, batches));
    acks.map(|(origin, acks)| DiskDone(Done::Acks { origin, acks })).collect()
}
