//! The commands that `MONITOR` shows, which a process's threads share.
//!
//! While nobody watches, a command pays one load and one test. A watcher cannot slow a busy process
//! by much either: once a period has had its share of lines, the rest of it is as if nobody watched.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tidemark_command::Database;
use tidemark_dpr::Time;

const PERIOD: Duration = Duration::from_millis(100);
const MAX_LINES_PER_PERIOD: usize = 1000;
const MAX_KEPT_LINES: usize = 2 * MAX_LINES_PER_PERIOD;
pub const MAX_WATCHERS: usize = 8;

pub enum MonitorEvent {
    /// `keys` are all that it names. With none, it may be about any key or channel.
    Command { line: String, database: Database, keys: Vec<Box<[u8]>> },
    /// Commands may be missing here.
    Gap,
}

/// It has its cache line to itself, since every thread reads it for every command.
#[repr(align(128))]
struct WantedFrom(AtomicU64);

pub struct Monitors {
    wanted_from_ns: WantedFrom,
    recent: Mutex<Recent>,
}

#[derive(Default)]
struct Recent {
    watchers: usize,
    events: VecDeque<Arc<MonitorEvent>>,
    /// The number that the next will have.
    end: u64,
    period_ends_at: Time,
    lines_left: usize,
}

impl Default for Monitors {
    fn default() -> Monitors {
        Monitors { wanted_from_ns: WantedFrom(u64::MAX.into()), recent: Mutex::default() }
    }
}

impl Monitors {
    #[inline(always)]
    pub fn want_commands(&self, now: Time) -> bool {
        now.0 >= self.wanted_from_ns.0.load(Relaxed)
    }

    pub fn add(&self, now: Time, event: MonitorEvent) {
        let mut recent = self.lock();
        // Another thread may have used up the period, or let the last watcher go.
        if !self.want_commands(now) {
            return;
        }
        if now >= recent.period_ends_at {
            (recent.period_ends_at, recent.lines_left) = (now + PERIOD, MAX_LINES_PER_PERIOD);
        }
        if recent.lines_left == 0 {
            self.wanted_from_ns.0.store(recent.period_ends_at.0, Relaxed);
            return recent.push(MonitorEvent::Gap);
        }
        recent.lines_left -= 1;
        recent.push(event);
    }

    /// `None` if there are too many watchers.
    pub fn watch(self: &Arc<Self>) -> Option<Watcher> {
        let mut recent = self.lock();
        if recent.watchers == MAX_WATCHERS {
            return None;
        }
        recent.watchers += 1;
        self.wanted_from_ns.0.store(0, Relaxed);
        Some(Watcher { monitors: self.clone(), next: recent.end })
    }

    fn lock(&self) -> MutexGuard<'_, Recent> {
        self.recent.lock().expect("no thread panics while it holds the lines")
    }
}

impl Recent {
    fn push(&mut self, event: MonitorEvent) {
        if self.events.len() == MAX_KEPT_LINES {
            self.events.pop_front();
        }
        self.events.push_back(Arc::new(event));
        self.end += 1;
    }
}

pub struct Watcher {
    monitors: Arc<Monitors>,
    next: u64,
}

impl Watcher {
    /// Up to `most` of those that it has not had, after a gap if it has fallen too far behind.
    pub fn take(&mut self, most: usize) -> Vec<Arc<MonitorEvent>> {
        let recent = self.monitors.lock();
        let first = recent.end - recent.events.len() as u64;
        let mut taken = Vec::from_iter((self.next < first).then(|| Arc::new(MonitorEvent::Gap)));
        let from = self.next.max(first);
        taken.extend(recent.events.range((from - first) as usize..).take(most).cloned());
        self.next = recent.end.min(from + most as u64);
        taken
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        let mut recent = self.monitors.lock();
        recent.watchers -= 1;
        if recent.watchers == 0 {
            self.monitors.wanted_from_ns.0.store(u64::MAX, Relaxed);
            recent.events = VecDeque::new();
        }
    }
}
