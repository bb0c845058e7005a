//! The threads that run a worker's disk disk jobs. They start when there is work and end when there
//! has been none, and the event loop never waits for a lock that they hold.

use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};
use std::{io, process};

use mio::Waker;
use tidemark_dpr::ShardId;
use tidemark_worker::{DiskDone, DiskJob, DiskTask, Disks};

const IDLE_FOR: Duration = Duration::from_secs(10);
/// A busy thread ends too, after this long. The allocator keeps a page for each size of block that
/// a thread has ever asked for, and those come to megabytes.
const LIFETIME: Duration = Duration::from_secs(15);

/// What the event loop is doing, so that it is woken only if it sleeps, and then only once.
const AWAKE: u8 = 0;
const ASLEEP: u8 = 1;
const HAS_NEWS: u8 = 2;

type Tasks = Vec<DiskTask>;
type Results = Vec<(ShardId, DiskDone)>;

/// The event loop's end. Both channels are bounded by the log's windows.
pub(super) struct DiskThreads {
    tasks: Sender<Tasks>,
    results: Receiver<Results>,
    shared: Arc<Shared>,
}

struct Shared {
    pool: Mutex<Pool>,
    results: Sender<Results>,
    event_loop: AtomicU8,
    waker: Arc<Waker>,
}

struct Pool {
    disks: Disks,
    /// The last to finish is the first to be used again, so that the spare ones can end.
    idle: Vec<(ThreadId, Sender<DiskJob>)>,
}

impl DiskThreads {
    /// All of a worker's shards seal together, and waking a thread takes tens of microseconds. So
    /// the event loop wakes one, which wakes the rest.
    pub fn start(disks: Disks, waker: Arc<Waker>) -> io::Result<DiskThreads> {
        let ((report, results), (tasks, batches)) = (channel(), channel::<Tasks>());
        let pool = Mutex::new(Pool { disks, idle: Vec::new() });
        let shared = Arc::new(Shared { pool, results: report, event_loop: AWAKE.into(), waker });
        let threads = DiskThreads { tasks, results, shared: shared.clone() };
        thread::Builder::new().name("disks".to_owned()).spawn(move || {
            tidemark_runtime::cores::mark_as_background();
            while let Ok(first) = batches.recv() {
                let mut pool = shared.pool();
                for task in first.into_iter().chain(batches.try_iter().flatten()) {
                    pool.disks.handle_task(task);
                }
                shared.dispatch(pool);
            }
        })?;
        Ok(threads)
    }

    pub fn submit(&self, tasks: Tasks) -> io::Result<()> {
        match tasks.is_empty() {
            true => Ok(()),
            false => self.tasks.send(tasks).map_err(|_| io::Error::other("a disk thread has died")),
        }
    }

    pub fn finished(&self) -> impl Iterator<Item = (ShardId, DiskDone)> {
        let state = &self.shared.event_loop;
        let has_news = state.load(Ordering::Relaxed) != AWAKE
            && state.swap(AWAKE, Ordering::AcqRel) == HAS_NEWS;
        has_news.then(|| self.results.try_iter()).into_iter().flatten().flatten()
    }

    /// Whether the event loop may sleep. If so, the next result wakes it.
    pub fn may_sleep(&self) -> bool {
        let state = &self.shared.event_loop;
        state.compare_exchange(AWAKE, ASLEEP, Ordering::AcqRel, Ordering::Acquire) != Err(HAS_NEWS)
    }
}

impl Shared {
    fn pool(&self) -> MutexGuard<'_, Pool> {
        self.pool.lock().expect("no thread panics while it holds the pool")
    }

    /// Starts every disk job that may start. Threads are woken after the lock is released.
    fn dispatch(self: &Arc<Self>, mut pool: MutexGuard<'_, Pool>) {
        let next = || Some((pool.disks.poll_disk_job()?, pool.idle.pop()));
        let disk_jobs: Vec<_> = std::iter::from_fn(next).collect();
        drop(pool);
        for (disk_job, idle) in disk_jobs {
            if let Some((_, thread)) = idle {
                thread.send(disk_job).unwrap_or_else(|_| unreachable!("a claimed thread waits"));
                continue;
            }
            let (shared, builder) = (self.clone(), thread::Builder::new().name("disk".to_owned()));
            if let Err(error) = builder.spawn(move || shared.serve(disk_job)) {
                tracing::error!("cannot start a disk thread: {error}; raise the limit on threads");
                process::exit(1);
            }
        }
    }

    fn serve(self: Arc<Self>, mut disk_job: DiskJob) {
        let (me, (sender, disk_jobs)) = (thread::current().id(), channel());
        let retire_at = Instant::now() + LIFETIME;
        loop {
            let began = Instant::now();
            let finished = disk_job.run();
            let took = began.elapsed();
            let mut pool = self.pool();
            let results = pool.disks.handle_finished(finished, took);
            // Sent under the lock, so that a shard's results keep their order. It cannot fail unless
            // the event loop has ended.
            let has_news = !results.is_empty() && self.results.send(results).is_ok();
            let stays = Instant::now() < retire_at;
            pool.idle.extend(stays.then(|| (me, sender.clone())));
            self.dispatch(pool);
            if has_news && self.event_loop.swap(HAS_NEWS, Ordering::AcqRel) == ASLEEP {
                let _ = self.waker.wake();
            }
            if !stays {
                return;
            }
            disk_job = loop {
                if let Ok(next) = disk_jobs.recv_timeout(IDLE_FOR) {
                    break next;
                }
                if self.pool().idle.extract_if(.., |(id, _)| *id == me).next().is_some() {
                    return;
                }
            };
        }
    }
}
