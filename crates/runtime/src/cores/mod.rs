//! Pins busy event loops to cores, and keeps background threads off those cores.
//!
//! On a busy machine Linux often queues a thread that wakes behind a running one, although other
//! cores are idle. That wait can take milliseconds, and a reply should take under one. A loop that
//! moves also leaves its caches behind. So one thread, the [`Pinner`], measures every loop of a
//! node ten times a second and sets their affinities. It also tells a worker when to poll and not
//! sleep, which is safe only on a core of its own.
//!
//! `placement` decides, `usage` reads the kernel's accounts, `claim` keeps two pinners on one machine
//! from choosing the same core, and `permit` reaches the worker.

mod claim;
mod permit;
mod placement;
mod slice;
mod usage;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::num::NonZero;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};
use std::{io, thread};

use rand::seq::SliceRandom;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use self::claim::Claim;
pub use self::permit::PollingPermit;
use self::placement::{CORES_PER_FREE_CORE, Core, CoreId, Loop, Placement};
pub use self::slice::{mark_as_background, mark_as_brief, set_slice, become_idle, shorten_time_slice};
use self::usage::{CoreTimes, Thread, ThreadTimes};

/// A smaller machine, or a smaller CPU quota, has no cores to set apart.
const MIN_CORES: usize = 16;
const REVIEW_EVERY: Duration = Duration::from_millis(100);
const IDLE_REVIEW_EVERY: Duration = Duration::from_millis(300);
/// How often to look for threads that have started.
const LIST_EVERY: Duration = Duration::from_secs(1);

/// Which of a process's threads are event loops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loops {
    /// A worker's, which polls only with a permit.
    MainThread,
    /// Those whose names begin in one of these ways.
    Named(&'static [&'static str]),
}

/// It unpins everything when it is dropped.
pub struct Pinner {
    _stop: Sender<()>,
}

impl Pinner {
    /// `processes` gives the pids to look after, as they are at that moment.
    pub fn start(processes: impl Fn() -> Vec<(u32, Loops)> + Send + 'static) -> io::Result<Pinner> {
        let (_stop, stopped) = channel();
        // This counts a container's quota as well as its cores.
        let quota = thread::available_parallelism().map_or(1, NonZero::get);
        if quota >= MIN_CORES {
            let mut state = State::new(sched_getaffinity(None)?, quota);
            thread::Builder::new().name("pinner".to_owned()).spawn(move || {
                while stopped.recv_timeout(state.pause()) == Err(RecvTimeoutError::Timeout) {
                    state.review(processes());
                }
                state.review(Vec::new());
            })?;
        }
        Ok(Pinner { _stop })
    }
}

struct State {
    allowed: CpuSet,
    /// In an order of its own, so that pinners which cannot see each other's claims choose differently.
    cores: Vec<CoreId>,
    processes: Vec<(u32, Loops)>,
    listed_at: Instant,
    /// Whether `processes` had changed then.
    had_changed: bool,
    reviewed_at: Instant,
    threads: Vec<(Thread, ThreadTimes)>,
    /// One for each of `threads`.
    loops: Vec<Loop>,
    /// As of the last review, if any loop was active then.
    core_times: Option<CoreTimes>,
    process_times: Duration,
    placement: Placement,
    claims: BTreeMap<CoreId, Claim>,
    background: CpuSet,
}

impl State {
    fn new(allowed: CpuSet, quota: usize) -> State {
        let mut cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
        cores.shuffle(&mut rand::rng());
        State {
            allowed,
            cores,
            processes: Vec::new(),
            listed_at: Instant::now(),
            had_changed: false,
            reviewed_at: Instant::now(),
            threads: Vec::new(),
            loops: Vec::new(),
            core_times: None,
            process_times: Duration::ZERO,
            placement: Placement::within(quota),
            claims: BTreeMap::new(),
            background: allowed,
        }
    }

    fn pause(&self) -> Duration {
        if self.core_times.is_some() { REVIEW_EVERY } else { IDLE_REVIEW_EVERY }
    }

    fn review(&mut self, processes: Vec<(u32, Loops)>) {
        let now = Instant::now();
        let window = now - std::mem::replace(&mut self.reviewed_at, now);
        self.measure_loops(window);
        let has_changed = processes != self.processes;
        let mut has_new_threads = has_changed;
        if has_changed || now - self.listed_at >= LIST_EVERY {
            // A process that was new at the last listing may have started its threads since.
            has_new_threads |= std::mem::replace(&mut self.had_changed, has_changed);
            (self.processes, self.listed_at) = (processes, now);
            self.list_loops();
        }
        let cores = self.measure_cores(window);
        let before: Vec<_> = self.loops.iter().map(|it| it.core).collect();
        let load = self.measure_background(window);
        let background = self.placement.review(window, &cores, &mut self.loops, load);
        self.pin(&before);
        let polling = self.threads.iter().zip(&self.loops).filter(|(_, it)| it.may_poll);
        polling.filter_map(|((thread, _), _)| thread.as_main()).for_each(permit::grant);
        let all = tidemark_dpr::live::live(1);
        static WAS: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(0);
        has_new_threads |= WAS.swap(all, std::sync::atomic::Ordering::Relaxed) != all;
        let background = background.map_or(self.allowed, set_of);
        if std::mem::replace(&mut self.background, background) != background || has_new_threads {
            let threads = self.processes.iter().flat_map(|&(pid, _)| Thread::all_of(pid));
            let is_loop = |thread: &Thread| self.threads.iter().any(|(it, _)| it == thread);
            // On the fewest free cores, brief threads would wait so long that commits were late.
            let fewest = self.cores.len().div_ceil(CORES_PER_FREE_CORE);
            let brief =
                if background.count() as usize > fewest { background } else { self.allowed };
            for thread in threads.filter(|it| !is_loop(it)) {
                if thread.is_background() {
                    thread.set_affinity(&background);
                } else if thread.is_brief() {
                    thread.set_affinity(&brief);
                } else if thread.read("comm").is_none_or(|it| !it.starts_with("disk-idle")) {
                    thread.set_affinity(if all == 1 { &brief } else { &self.allowed });
                }
            }
            for ((thread, _), it) in self.threads.iter().zip(&self.loops).filter(|(_, it)| it.core.is_none()) {
                thread.set_affinity(if all == 1 && it.running < 0.1 { &brief } else { &self.allowed });
            }
            // This thread is brief too. A refusal only costs time.
            let _ = sched_setaffinity(None, &brief);
        }
    }

    fn measure_loops(&mut self, window: Duration) {
        for ((thread, times), event_loop) in self.threads.iter_mut().zip(&mut self.loops) {
            let before = std::mem::replace(times, thread.times().unwrap_or(*times));
            event_loop.running = times.ran.saturating_sub(before.ran).div_duration_f32(window);
            event_loop.waiting =
                times.waited.saturating_sub(before.waited).div_duration_f32(window);
            event_loop.last_core = event_loop.wants_a_core().then(|| thread.last_core()).flatten();
        }
    }

    /// Keeps what is known of the loops that are still there, and unpins those that are not ours now.
    fn list_loops(&mut self) {
        let known = self.threads.drain(..).zip(self.loops.drain(..));
        let mut known: BTreeMap<_, _> = known.map(|((id, times), it)| (id, (times, it))).collect();
        for thread in self.processes.iter().flat_map(|&(pid, loops)| Thread::loops_of(pid, loops)) {
            let new = || (thread.times().unwrap_or_default(), Loop::default());
            let (times, event_loop) = known.remove(&thread).unwrap_or_else(new);
            self.threads.push((thread, times));
            self.loops.push(event_loop);
        }
        let gone = known.iter().filter(|(thread, (_, it))| it.core.is_some() && thread.exists());
        gone.for_each(|(thread, _)| thread.set_affinity(&self.allowed));
    }

    /// Gives none while no loop is active, so that an idle node reads as little as it can.
    fn measure_cores(&mut self, window: Duration) -> Vec<Core> {
        let times = self.loops.iter().any(Loop::is_active).then(CoreTimes::read);
        let before = std::mem::replace(&mut self.core_times, times);
        let Some((before, times)) = before.as_ref().zip(self.core_times.as_ref()) else {
            return Vec::new();
        };
        let others =
            claim::held_among(self.cores.iter().filter(|it| !self.claims.contains_key(it)));
        let core = |&id| {
            let idle = times.idle(id).saturating_sub(before.idle(id)).div_duration_f32(window);
            Core { id, busy: 1.0 - idle.min(1.0), is_anothers: others.contains(&id) }
        };
        self.cores.iter().map(core).collect()
    }

    /// The load of every thread but the loops.
    fn measure_background(&mut self, window: Duration) -> f32 {
        let total = self.processes.iter().filter_map(|&(pid, _)| usage::process_time(pid)).sum();
        let used =
            Duration::saturating_sub(total, std::mem::replace(&mut self.process_times, total));
        (used.div_duration_f32(window) - self.loops.iter().map(|it| it.running).sum::<f32>())
            .max(0.0)
    }

    /// Carries out the placement. A loop whose new core has just been claimed by another is unpinned.
    fn pin(&mut self, before: &[Option<CoreId>]) {
        for ((event_loop, (thread, _)), before) in
            self.loops.iter_mut().zip(&self.threads).zip(before)
        {
            event_loop.core = event_loop.core.filter(|&core| match self.claims.entry(core) {
                Entry::Occupied(_) => true,
                Entry::Vacant(entry) => {
                    Claim::make(core).map(|claim| entry.insert(claim)).is_some()
                }
            });
            if event_loop.core != *before {
                tracing::debug!(?thread, ?event_loop, "changing a thread's affinity");
                thread.set_affinity(&event_loop.core.map_or(self.allowed, |core| set_of([core])));
            }
        }
        self.claims.retain(|&core, _| self.loops.iter().any(|it| it.core == Some(core)));
    }
}

fn set_of(cores: impl IntoIterator<Item = CoreId>) -> CpuSet {
    let mut set = CpuSet::new();
    cores.into_iter().for_each(|core| set.set(core));
    set
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pinners_that_cannot_see_each_others_claims_do_not_choose_in_step() {
        let [first, second] = [(); 2].map(|()| {
            let mut state = State::new(set_of(0..32), 32);
            let idle = |&id| Core { id, busy: 0.0, is_anothers: false };
            let cores: Vec<_> = state.cores.iter().map(idle).collect();
            let mut loops = [Loop::default(); 16];
            loops.iter_mut().for_each(|it| it.running = 0.5);
            state.placement.review(REVIEW_EVERY, &cores, &mut loops, 0.0);
            loops.map(|it| it.core.expect("there is room"))
        });
        assert_ne!(first, second);
    }
}
