//! The threads that run a worker's disk disk jobs. They start when there is work and end when there
//! has been none, and the event loop never waits for a lock that they hold.
//!
//! A seal makes dozens of jobs at once. Only one thread is woken at a time, and it wakes the next once it
//! runs. So threads join in as fast as those before them block on the disk, or cores come free. Hundreds
//! that only waited for a core would leave the coordinator and the witnesses too small a share of it.

use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle, ThreadId};
use std::time::{Duration, Instant};
use std::{io, process};

use mio::Waker;
use tidemark_dpr::ShardId;
use tidemark_worker::{DiskDone, DiskJob, DiskTask, Disks, Finished};

const IDLE_FOR: Duration = Duration::from_secs(10);
/// A busy thread ends too, after this long. The allocator keeps a page for each size of block that
/// a thread has ever asked for, and those come to megabytes.
const LIFETIME: Duration = Duration::from_secs(15);
/// A thread this much nicer gets a tenth of a core that it has to share.
const NICENESS_OF_WAITING_WORK: i32 = 10;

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
    idle: Vec<(ThreadId, Sender<()>)>,
    /// For whichever thread asks first.
    next: Option<DiskJob>,
    /// Whether a thread has been woken or started, and has not run yet.
    is_waking: bool,
}

impl DiskThreads {
    /// The event loop wakes only a thread that queues the tasks, and so never takes the pool's lock.
    pub fn start(disks: Disks, waker: Arc<Waker>) -> io::Result<DiskThreads> {
        let ((report, results), (tasks, batches)) = (channel(), channel::<Tasks>());
        let pool = Mutex::new(Pool { disks, idle: Vec::new(), next: None, is_waking: false });
        let shared = Arc::new(Shared { pool, results: report, event_loop: AWAKE.into(), waker });
        let threads = DiskThreads { tasks, results, shared: shared.clone() };
        thread::Builder::new().name("disks".to_owned()).spawn(move || {
            tidemark_runtime::cores::mark_as_background();
            while let Ok(first) = batches.recv() {
                let mut pool = shared.pool();
                for task in first.into_iter().chain(batches.try_iter().flatten()) {
                    pool.disks.handle_task(task);
                }
                shared.wake_one(pool);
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

    /// Has a thread come for the next job, unless one is on its way. It is woken after the lock is released.
    fn wake_one(self: &Arc<Self>, mut pool: MutexGuard<'_, Pool>) {
        if pool.is_waking {
            return;
        }
        pool.next = pool.take_job();
        if pool.next.is_none() {
            return;
        }
        pool.is_waking = true;
        let idle = pool.idle.pop();
        drop(pool);
        if let Some((_, thread)) = idle {
            return thread.send(()).unwrap_or_else(|_| unreachable!("a claimed thread waits"));
        }
        let shared = self.clone();
        start("disk", move || shared.serve());
    }

    fn serve(self: Arc<Self>) {
        let (me, (sender, calls)) = (thread::current().id(), channel());
        let retire_at = Instant::now() + LIFETIME;
        let mut finished: Option<(Finished, Duration)> = None;
        loop {
            let mut pool = self.pool();
            let results = finished.take().map(|(it, took)| pool.disks.handle_finished(it, took));
            pool.is_waking &= results.is_some();
            let stays = results.is_none() || Instant::now() < retire_at;
            // Sent under the lock, so that a shard's results keep their order. It cannot fail unless
            // the event loop has ended.
            let has_news =
                results.is_some_and(|it| !it.is_empty() && self.results.send(it).is_ok());
            let disk_job = stays.then(|| pool.take_job()).flatten();
            pool.idle.extend((stays && disk_job.is_none()).then(|| (me, sender.clone())));
            self.wake_one(pool);
            if has_news && self.event_loop.swap(HAS_NEWS, Ordering::AcqRel) == ASLEEP {
                let _ = self.waker.wake();
            }
            match disk_job {
                Some(disk_job) => {
                    let began = Instant::now();
                    finished = Some((run(disk_job), began.elapsed()));
                }
                None if stays && self.await_call(me, &calls) => {}
                None => return,
            }
        }
    }

    /// Returns false once it has been idle for long, and nobody can call it any more.
    fn await_call(&self, me: ThreadId, calls: &Receiver<()>) -> bool {
        while calls.recv_timeout(IDLE_FOR).is_err() {
            if self.pool().idle.extract_if(.., |(id, _)| *id == me).next().is_some() {
                return false;
            }
        }
        true
    }
}

impl Pool {
    fn take_job(&mut self) -> Option<DiskJob> {
        self.next.take().or_else(|| self.disks.poll_disk_job())
    }
}

/// A job that can wait gets a thread of its own, since a priority that is given up cannot be had back.
fn run(disk_job: DiskJob) -> Finished {
    tidemark_runtime::cores::set_slice(tidemark_dpr::live::live(3) * 1000);
    if !disk_job.can_wait() && disk_job.follows() {
        use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
        static IDLE: std::sync::LazyLock<Sender<(DiskJob, CpuSet, Sender<Finished>)>> = std::sync::LazyLock::new(|| {
            let (ask, jobs) = channel::<(DiskJob, CpuSet, Sender<Finished>)>();
            start("disk-idle", move || {
                tidemark_runtime::cores::become_idle();
                for (job, cores, answer) in jobs {
                    let _ = sched_setaffinity(None, &cores);
                    let _ = answer.send(job.run());
                }
            });
            ask
        });
        let began = Instant::now();
        let finished = match tidemark_dpr::live::live(4) {
            0 => disk_job.run(),
            mode => {
                let mut cores = sched_getaffinity(None).unwrap();
                if mode == 2 { (0..32).for_each(|it| cores.set(it)); }
                let (answer, answers) = channel();
                IDLE.send((disk_job, cores, answer)).unwrap();
                answers.recv().unwrap()
            }
        };
        tidemark_dpr::live::cell(32).fetch_max(began.elapsed().as_millis() as u64, Ordering::Relaxed);
        return finished;
    }
    if !disk_job.can_wait() {
        return disk_job.run();
    }
    let nicely = move || {
        // If this is refused, it only takes its usual share.
        let _ = rustix::process::nice(NICENESS_OF_WAITING_WORK);
        disk_job.run()
    };
    start("disk-nice", nicely).join().expect("a panic ends the process")
}

fn start<T: Send + 'static>(
    name: &str,
    work: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    thread::Builder::new().name(name.to_owned()).spawn(work).unwrap_or_else(|error| {
        tracing::error!("cannot start a disk thread: {error}; raise the limit on threads");
        process::exit(1)
    })
}
