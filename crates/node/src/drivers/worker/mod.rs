//! The worker as a process: one thread for the event loop, a few for its disk, one that frees large
//! things, and one that syncs marks while its node is a witness.

mod disk_threads;
pub mod node_memory;
mod spare_memory;

use std::fs::File;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;
use std::{io, thread};

use mio::Waker;
use tidemark_dpr::Incarnation;
use tidemark_log::SharedMemory;
use tidemark_membership::Routes;
use tidemark_proto::trunk::Trunks;
use tidemark_proto::{Member, Show, Timing, Trust, Verdict, WorkerId, Zone};
use tidemark_runtime::cores::{PollingPermit, Saturation, mark_as_background, shorten_time_slice};
use tidemark_runtime::signals::StopSignal;
use tidemark_runtime::{Clock, Hub, Security};
use tidemark_worker::{Disks, Exit, MarkFile, NodeMemory, Tuning, Worker, WorkerConfig};

use self::disk_threads::DiskThreads;
use self::spare_memory::SpareMemory;
use crate::data_dir::{DataDir, DataDirError};
use crate::watchdog::WatchdogFeeder;

pub struct WorkerOptions {
    pub worker: WorkerId,
    pub node_workers: u16,
    pub zone: Option<Zone>,
    pub incarnation: Incarnation,
    pub dead: Vec<Incarnation>,
    pub listen: SocketAddr,
    /// Whether processes of this machine may also reach it through shared memory.
    pub shares_memory: bool,
    pub advertise: SocketAddr,
    pub source_ip: Option<IpAddr>,
    pub routes: Vec<Routes>,
    pub timing: Timing,
    pub dir: DataDir,
    pub security: Security,
    pub tuning: Tuning,
    /// Where it keeps its tail, and where its predecessor kept one.
    pub tail: Option<File>,
    /// Set if the node has a memory limit.
    pub node_memory: Option<NodeMemory>,
}

#[derive(Debug, thiserror::Error)]
pub enum WorkerError {
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    #[error(transparent)]
    Directory(#[from] DataDirError),
    #[error("the coordinator refused this worker: {0}")]
    Refused(String),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Serves until SIGTERM or SIGINT, and then releases its shards.
pub fn run(options: WorkerOptions) -> Result<(), WorkerError> {
    let WorkerOptions { worker, node_workers, dead, routes, timing, dir, tuning, .. } = options;
    let mut hub = Hub::new(options.source_ip, &options.security, Trust::Peer)?;
    hub.listen(options.listen).map_err(|error| WorkerError::Listen(options.listen, error))?;
    if options.shares_memory
        && let Err(error) = hub.listen_locally(options.listen)
    {
        tracing::warn!(
            "this machine's processes will use TCP, since shared memory failed: {error}"
        );
    }
    let stop = StopSignal::watch(hub.waker())?;
    let volume = Arc::new(dir.clone());
    let (disk, on_disk) = dir.survey()?;
    let marks = MarkFile::new(volume.clone(), worker.index);
    let member = Member { address: options.advertise, incarnation: options.incarnation };
    let config = WorkerConfig {
        worker,
        member,
        node_workers,
        zone: options.zone,
        dead,
        routes,
        timing,
        on_disk,
        disk,
        mark: marks.newest(),
        tuning,
    };

    let clock = Clock::new();
    let disks = Disks::new(volume, &config);
    let (meter, disks) = (disks.meter(), DiskThreads::start(disks, hub.waker())?);
    let (shows, verdicts) = judge_marks(marks, hub.waker())?;
    let mut is_judging = false;
    let mut worker = Worker::new(config, clock.now());
    options.node_memory.into_iter().for_each(|node| worker.share_memory_limit(node));
    match options.tail.map(SharedMemory::map) {
        Some(Ok(memory)) => worker = worker.with_tail(Box::new(memory), clock.now()),
        Some(Err(error)) => tracing::warn!(
            "cannot map shared memory, so this worker's death would cost a rollback. Check the \
             limits on file size and address space: {error}"
        ),
        None => {}
    }
    let (to_free, garbage) = channel::<Box<dyn Send>>();
    thread::Builder::new().name("free".to_owned()).spawn(|| {
        mark_as_background();
        garbage.into_iter().for_each(drop);
    })?;
    let mut events = Vec::new();
    let mut trunks = Trunks::default();
    shorten_time_slice(node_workers.into());
    let mut polling = PollingPermit::listen()?;
    let mut saturation = Saturation::new(node_workers);
    let mut watchdog = WatchdogFeeder::new();
    let mut spare_memory = SpareMemory::default();
    loop {
        let now = clock.now();
        watchdog.tick(now.time, || (worker.only_in_memory().is_some(), worker.work_in_hand()));
        for (shard, done) in disks.finished() {
            worker.handle_disk(now, shard, done);
        }
        worker.handle_bytes_read(meter.bytes());
        if stop.take() {
            worker.stop(now);
        }
        worker.note_processor_time(now.time, thread_time);
        if saturation.poll(now.time) == Some(true) {
            worker.note_saturation(now.time);
        }
        worker.tick(now);
        spare_memory.tick(now.time, &worker);
        disks.submit(std::iter::from_fn(|| worker.poll_disk()).collect())?;
        while let Some(thing) = worker.take_garbage() {
            to_free.send(thing).expect("the freeing thread lives as long as the process");
        }
        if is_judging && let Ok(verdict) = verdicts.try_recv() {
            worker.handle_verdict(verdict);
            is_judging = false;
        }
        if let Some(show) = worker.poll_show() {
            shows.send(show).expect("the witness's thread lives as long as the process");
            is_judging = true;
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
        trunks.send(worker.links());
        hub.flush(worker.links());
        let polls = polling.should_poll(now.time, hub.has_coalescing_writers());
        let timeout = match !polls && disks.may_sleep() {
            true => worker.next_deadline().map(|deadline| deadline - now.time),
            false => Some(Duration::ZERO),
        };
        hub.poll(worker.links(), timeout, &mut events)?;
        trunks.receive(worker.links(), &mut events);
        let now = clock.now();
        worker.handle_events(now, &events);
        // Replies leave before any checkpoint or snapshot step is made.
        trunks.send(worker.links());
        hub.flush(worker.links());
        if !events.is_empty() {
            polling.note_work(now.time, clock.now().time);
        }
        events.clear();
    }
}

fn thread_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.try_into().unwrap_or_default()
}

/// Starts the thread that waits on the file of marks. Every commit waits for it, so it queues
/// behind no other disk work.
fn judge_marks(
    mut marks: MarkFile,
    waker: Arc<Waker>,
) -> io::Result<(Sender<Show>, Receiver<Verdict>)> {
    let ((ask, shows), (answer, verdicts)) = (channel(), channel());
    thread::Builder::new().name("witness".to_owned()).spawn(move || {
        for show in shows {
            // Neither fails unless the event loop has ended.
            let _ = answer.send(marks.judge(show));
            let _ = waker.wake();
        }
    })?;
    Ok((ask, verdicts))
}
