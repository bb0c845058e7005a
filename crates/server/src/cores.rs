//! Keeps background work off the cores of event loops that never sleep.
//!
//! On a nearly full machine Linux stops looking for an idle core, and queues a thread that wakes
//! behind a running one. The disk's threads then hold an event loop up for a millisecond at a time,
//! which is the whole budget for a reply. So the last tenth of a large machine's cores is the
//! *background*, by a rule that every process follows without asking the others.

use std::num::NonZero;
use std::sync::mpsc::{Sender, channel};
use std::time::Duration;
use std::{fs, io, thread};

use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_setaffinity};
use tidemark_dpr::Time;

/// A smaller machine has no cores to set apart.
const MIN_CORES: usize = 16;
const CORES_PER_BACKGROUND_CORE: usize = 10;
const REVIEW_EVERY: Duration = Duration::from_millis(20);
/// How long dividing the cores must have been a good idea before it is done. It is undone at once.
const DIVIDE_AFTER: Duration = Duration::from_millis(200);
/// It shows that the worker lives, so it must never wait behind the disk's threads.
const FREE_THREAD: &str = "lifeline";

/// The cores that this process may use, divided.
#[derive(Clone, Copy)]
pub struct Cores {
    all: CpuSet,
    foreground: CpuSet,
    background: CpuSet,
}

impl Cores {
    /// `None` unless the foreground would have a core for each of `loops`.
    pub fn divided_for(loops: usize) -> Option<Cores> {
        Cores::divide(sched_getaffinity(None).ok()?, loops)
    }

    fn divide(all: CpuSet, loops: usize) -> Option<Cores> {
        let count = all.count() as usize;
        let set_apart = (count + CORES_PER_BACKGROUND_CORE / 2) / CORES_PER_BACKGROUND_CORE;
        let (mut foreground, mut background) = (all, CpuSet::new());
        for core in (0..CpuSet::MAX_CPU).rev().filter(|&core| all.is_set(core)).take(set_apart) {
            foreground.unset(core);
            background.set(core);
        }
        (count >= MIN_CORES && loops <= count - set_apart).then_some(Cores {
            all,
            foreground,
            background,
        })
    }

    /// For this thread, and those that it starts. A refusal only costs time.
    pub fn keep_to_foreground(&self) {
        let _ = sched_setaffinity(None, &self.foreground);
    }

    /// Places every thread of this process.
    fn place(&self, event_loop: Pid, is_divided: bool) -> io::Result<()> {
        for task in fs::read_dir("/proc/self/task")?.flatten() {
            let id = task.file_name().to_str().and_then(|id| Pid::from_raw(id.parse().ok()?));
            let name = fs::read_to_string(task.path().join("comm")).unwrap_or_default();
            let cores = match id {
                _ if !is_divided || name.trim_end() == FREE_THREAD => &self.all,
                Some(id) if id == event_loop => &self.foreground,
                _ => &self.background,
            };
            // The thread may have ended.
            let _ = id.map(|id| sched_setaffinity(Some(id), cores));
        }
        Ok(())
    }
}

/// How many workers suit a machine that also runs their clients: half its cores, or on a large
/// machine, half of those that the background and the clients' couriers leave.
pub fn usual_workers() -> usize {
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    if cores < MIN_CORES { cores / 2 } else { cores * 7 / 16 }
}

/// An event loop's say in where its process's threads run.
pub(crate) struct Seating {
    /// To the thread that moves them, since that reads files. It gets at most one message a review.
    usher: Option<Sender<bool>>,
    review_at: Time,
    unwise_at: Time,
    is_divided: bool,
}

impl Seating {
    /// Call it on the event loop's thread, which is one of `loops` on this machine.
    pub fn new(now: Time, loops: usize) -> io::Result<Seating> {
        let mut seating =
            Seating { usher: None, review_at: now, unwise_at: now, is_divided: false };
        if let Some(cores) = Cores::divided_for(loops) {
            let ((usher, orders), event_loop) = (channel(), gettid());
            let obey = move || orders.into_iter().try_for_each(|it| cores.place(event_loop, it));
            thread::Builder::new().name("usher".to_owned()).spawn(obey)?;
            seating.usher = Some(usher);
        }
        Ok(seating)
    }

    /// Divides the cores while `is_wise` has held for a while.
    #[inline]
    pub fn review(&mut self, now: Time, is_wise: impl FnOnce() -> bool) {
        let Some(usher) = self.usher.as_ref().filter(|_| now >= self.review_at) else { return };
        self.review_at = now + REVIEW_EVERY;
        if !is_wise() {
            self.unwise_at = now;
        }
        let is_divided = now - self.unwise_at >= DIVIDE_AFTER;
        if std::mem::replace(&mut self.is_divided, is_divided) != is_divided {
            // Without /proc the usher has given up, and threads run wherever they are put.
            let _ = usher.send(is_divided);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn background(cores: impl Iterator<Item = usize>, loops: usize) -> Option<Vec<usize>> {
        let mut all = CpuSet::new();
        cores.for_each(|core| all.set(core));
        let Cores { foreground, background, .. } = Cores::divide(all, loops)?;
        assert_eq!(foreground.count() + background.count(), all.count());
        Some((0..CpuSet::MAX_CPU).filter(|&core| background.is_set(core)).collect())
    }

    #[test]
    fn the_background_is_the_last_tenth_of_the_cores_allowed() {
        assert_eq!(background(0..32, 29), Some(vec![29, 30, 31]));
        assert_eq!(background((0..32).step_by(2), 7), Some(vec![28, 30]));
    }

    #[test]
    fn a_small_or_crowded_machine_is_not_divided() {
        assert_eq!(background(0..8, 1), None);
        assert_eq!(background(0..32, 30), None);
    }
}
