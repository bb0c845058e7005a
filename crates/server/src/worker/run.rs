//! The worker as a process: one thread for the event loop, one for each shard's directory, one
//! that frees large things, and the lifeline.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;
use std::{fs, io, thread};

use mio::Waker;
use tidemark_dpr::{Incarnation, ShardId, Time};
use tidemark_log::DiskFs;
use tidemark_wire::net::{Clock, Hub, Security};
use tidemark_wire::{Member, Trust, WorkerId};

use super::{DiskDone, DiskTask, Exit, Lifeline, ShardDisk, Tuning, Worker, WorkerConfig};
use crate::signals::StopSignal;

const SHARD_DIR_PREFIX: &str = "shard-";

#[derive(Clone, Debug)]
pub struct WorkerOptions {
    pub worker: WorkerId,
    pub node_workers: u16,
    pub incarnation: Incarnation,
    pub dead: Vec<Incarnation>,
    pub listen: SocketAddr,
    pub advertise: SocketAddr,
    pub source_ip: Option<IpAddr>,
    pub coordinators: Vec<SocketAddr>,
    pub lease: Duration,
    /// The node's directory.
    pub dir: PathBuf,
    pub security: Security,
    pub tuning: Tuning,
}

#[derive(Debug, thiserror::Error)]
pub enum WorkerError {
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    #[error("cannot read {0}: {1}")]
    Directory(PathBuf, io::Error),
    #[error("the coordinator refused this worker: {0}")]
    Refused(String),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Serves until SIGTERM or SIGINT, and then releases its shards.
pub fn run(options: WorkerOptions) -> Result<(), WorkerError> {
    let WorkerOptions { worker, node_workers, dead, coordinators, dir, tuning, .. } = options;
    let mut hub = Hub::new(options.source_ip, &options.security, Trust::Peer)?;
    hub.listen(options.listen).map_err(|error| WorkerError::Listen(options.listen, error))?;
    let stop = StopSignal::watch(hub.waker())?;
    let on_disk = shards_in(&dir).map_err(|error| WorkerError::Directory(dir.clone(), error))?;
    Lifeline::new(worker, &coordinators, options.lease)
        .spawn(options.source_ip, &options.security)?;
    let member = Member { address: options.advertise, incarnation: options.incarnation };
    let config = WorkerConfig { worker, member, node_workers, dead, coordinators, on_disk, tuning };

    let clock = Clock::new();
    let mut worker = Worker::new(config, clock.now());
    let (disks, disks_done) = Disks::start(dir, hub.waker())?;
    let (dustbin, garbage) = channel::<Box<dyn Send>>();
    thread::Builder::new().name("free".to_owned()).spawn(|| garbage.into_iter().for_each(drop))?;
    let (mut events, mut pace) = (Vec::new(), Pace::default());
    loop {
        let now = clock.now();
        for (shard, done) in disks_done.try_iter() {
            worker.handle_disk(now, shard, done);
        }
        if stop.take() {
            worker.stop(now);
        }
        worker.tick(now);
        let tasks: Tasks = std::iter::from_fn(|| worker.poll_disk()).collect();
        if !tasks.is_empty() {
            disks.send(tasks).map_err(|_| io::Error::other("cannot run a thread for a disk"))?;
        }
        while let Some(thing) = worker.take_garbage() {
            dustbin.send(thing).expect("the freeing thread lives as long as the process");
        }
        match worker.exit() {
            None => {}
            Some(Exit::Refused(reason)) => return Err(WorkerError::Refused(reason)),
            Some(Exit::Stopped) => {
                // The process is about to end, which frees gigabytes faster than we could.
                std::mem::forget(worker);
                return Ok(());
            }
        }
        hub.flush(worker.links());
        let timeout = match pace.is_rushed(now.time, worker.requests()) {
            true => Some(Duration::ZERO),
            false => worker.next_deadline().map(|deadline| deadline - now.time),
        };
        hub.poll(worker.links(), timeout, &mut events)?;
        worker.handle_events(clock.now(), &events);
        // Replies leave before any checkpoint or snapshot step is made.
        hub.flush(worker.links());
        events.clear();
    }
}

/// Chooses between sleeping and spinning. When requests come microseconds apart, a sleep saves
/// nothing, and costs the client a wake-up and the next request a delay. At any lower rate the core
/// is better left to others, and an idle worker uses none of it.
#[derive(Default)]
struct Pace {
    since: Time,
    requests_then: u64,
    is_rushed: bool,
}

impl Pace {
    const WINDOW: Duration = Duration::from_millis(2);
    const RUSHED_GAP: Duration = Duration::from_micros(6);

    fn is_rushed(&mut self, now: Time, requests: u64) -> bool {
        let window = now - self.since;
        if window >= Self::WINDOW {
            let count = u32::try_from(requests - self.requests_then).unwrap_or(u32::MAX);
            let is_rushed = window < Self::RUSHED_GAP * count;
            *self = Pace { since: now, requests_then: requests, is_rushed };
        }
        self.is_rushed
    }
}

fn shards_in(dir: &Path) -> io::Result<Vec<ShardId>> {
    let entries = match fs::read_dir(dir) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?.collect::<io::Result<Vec<_>>>()?,
    };
    let shard_of = |entry: fs::DirEntry| {
        entry.file_name().to_str()?.strip_prefix(SHARD_DIR_PREFIX)?.parse().ok().map(ShardId)
    };
    Ok(entries.into_iter().filter_map(shard_of).collect())
}

type Tasks = Vec<(ShardId, DiskTask)>;
type Finished = Receiver<(ShardId, DiskDone)>;

/// The threads that do disk work. Their queues are bounded by the log's windows.
struct Disks {
    dir: PathBuf,
    waker: Arc<Waker>,
    threads: BTreeMap<ShardId, Sender<DiskTask>>,
    report: Sender<(ShardId, DiskDone)>,
}

impl Disks {
    /// All of a worker's shards seal together, and waking a thread takes tens of microseconds. So
    /// the event loop wakes one, which wakes the rest.
    fn start(dir: PathBuf, waker: Arc<Waker>) -> io::Result<(Sender<Tasks>, Finished)> {
        let ((report, done), (submit, batches)) = (channel(), channel::<Tasks>());
        let mut disks = Disks { dir, waker, threads: BTreeMap::new(), report };
        thread::Builder::new().name("disks".to_owned()).spawn(move || {
            yield_to_requests();
            let mut tasks = batches.into_iter().flatten();
            if let Err(error) = tasks.try_for_each(|(shard, task)| disks.submit(shard, task)) {
                tracing::error!("cannot hand work to a disk: {error}");
            }
        })?;
        Ok((submit, done))
    }

    fn submit(&mut self, shard: ShardId, task: DiskTask) -> io::Result<()> {
        if !self.threads.contains_key(&shard) {
            let thread = self.spawn(shard)?;
            self.threads.insert(shard, thread);
        }
        self.threads[&shard].send(task).map_err(|_| io::Error::other("a disk thread has died"))
    }

    fn spawn(&self, shard: ShardId) -> io::Result<Sender<DiskTask>> {
        let (submit, tasks) = channel();
        let (report, waker) = (self.report.clone(), self.waker.clone());
        let dir = self.dir.join(format!("{SHARD_DIR_PREFIX}{shard}"));
        thread::Builder::new().name(format!("disk-{shard}")).spawn(move || {
            let mut disk = ShardDisk::new(Box::new(DiskFs::new(dir)));
            while let Ok(first) = tasks.recv() {
                let batch = std::iter::once(first).chain(tasks.try_iter()).collect();
                // Neither fails unless the event loop has ended.
                let _ = disk.run(batch).into_iter().try_for_each(|done| report.send((shard, done)));
                let _ = waker.wake();
            }
        })?;
        Ok(submit)
    }
}

/// This thread, and those that it starts, keep their share of the processor but do not push an
/// event loop off its core when they wake.
fn yield_to_requests() {
    let priority = libc::sched_param { sched_priority: 0 };
    // SAFETY: `priority` outlives the call. If it fails, scheduling is as it was.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &priority) };
}
