//! When a worker's loop has a seat, and when its other threads keep to the background. The loop
//! only says how it is doing. A thread of its own moves them, since that reads files.

use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use rustix::thread::{Pid, gettid, sched_setaffinity};
use tidemark_dpr::Time;
use tidemark_proto::DiskBacklog;

use super::{Cores, LOOK_EVERY, PinnedCore, members, threads};

const REVIEW_EVERY: Duration = Duration::from_millis(20);
/// A loop must have been rushed for this long to be seated, and calm for this long to get up.
const SETTLE: Duration = Duration::from_millis(200);
/// The background is full if less than this share of it is idle.
const MIN_IDLE_SHARE: f64 = 0.15;
/// They show that this worker and others live, so they must never wait behind the disk's threads.
const FREE_THREADS: [&str; 2] = ["heartbeat", "relay"];

/// An event loop's say in where its process's threads run.
pub struct Affinity {
    /// It gets at most one message a review: the backlog, or `None` once the loop is calm.
    pinner: Option<Sender<Option<DiskBacklog>>>,
    review_at: Time,
    rushed_at: Time,
    calm_at: Time,
    /// The worst backlog of late, and when it was last seen.
    worst: (DiskBacklog, Time),
    told: Option<DiskBacklog>,
}

impl Affinity {
    /// Call it on the event loop's thread, which is one of `loops` on this machine.
    pub fn new(now: Time, loops: usize) -> io::Result<Affinity> {
        let mut pinner = None;
        if let Some(cores) = Cores::divided_for(loops) {
            let ((sender, news), event_loop) = (channel(), gettid());
            let body = move || Pinner { cores, event_loop, pinned_core: None }.run(&news);
            thread::Builder::new().name("pinner".to_owned()).spawn(body)?;
            pinner = Some(sender);
        }
        let worst = (DiskBacklog::None, now);
        Ok(Affinity { pinner, review_at: now, rushed_at: now, calm_at: now, worst, told: None })
    }

    #[inline]
    pub fn review(&mut self, now: Time, is_rushed: bool, backlog: impl FnOnce() -> DiskBacklog) {
        let Some(pinner) = self.pinner.as_ref().filter(|_| now >= self.review_at) else { return };
        self.review_at = now + REVIEW_EVERY;
        *(if is_rushed { &mut self.rushed_at } else { &mut self.calm_at }) = now;
        let backlog = backlog();
        if backlog >= self.worst.0 || now - self.worst.1 >= SETTLE {
            self.worst = (backlog, now);
        }
        let is_pinned = match self.told {
            Some(_) => now - self.rushed_at < SETTLE,
            None => now - self.calm_at >= SETTLE,
        };
        let news = is_pinned.then_some(self.worst.0);
        if std::mem::replace(&mut self.told, news) != news {
            pinner.send(news).expect("the pinner lives as long as the loop");
        }
    }
}

struct Pinner {
    cores: Cores,
    event_loop: Pid,
    pinned_core: Option<PinnedCore>,
}

/// Running totals, as the kernel keeps them.
struct Sample {
    at: Instant,
    background_ticks: u64,
    idle_ticks: u64,
}

impl Pinner {
    fn run(mut self, news: &Receiver<Option<DiskBacklog>>) {
        let (mut backlog, mut last) = (None, self.sample());
        let (mut is_confined, mut is_background_full) = (false, false);
        loop {
            let timeout = if backlog.is_some() { LOOK_EVERY } else { Duration::MAX };
            match news.recv_timeout(timeout) {
                Ok(news) => backlog = news,
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            if last.at.elapsed() >= LOOK_EVERY {
                let before = std::mem::replace(&mut last, self.sample());
                self.pinned_core.iter_mut().for_each(PinnedCore::review);
                let ticks = last.background_ticks.saturating_sub(before.background_ticks) as f64;
                let idle = last.idle_ticks.saturating_sub(before.idle_ticks) as f64;
                is_background_full = idle <= ticks * MIN_IDLE_SHARE;
            }
            if backlog.is_none() {
                self.pinned_core = None;
            } else if self.pinned_core.is_none() {
                self.pinned_core = Some(PinnedCore::take(self.cores, self.event_loop));
            }
            let is_wise = backlog.is_some_and(|backlog| match backlog {
                DiskBacklog::None => true,
                DiskBacklog::Writes => is_confined && !is_background_full,
                DiskBacklog::Loads => false,
            });
            if std::mem::replace(&mut is_confined, is_wise) != is_wise {
                self.place_others(is_confined);
            }
        }
    }

    fn place_others(&self, is_confined: bool) {
        let cores = if is_confined { &self.cores.background } else { &self.cores.all };
        for thread in movable_threads().filter(|&thread| thread != self.event_loop) {
            // The thread may have ended.
            let _ = sched_setaffinity(Some(thread), cores);
        }
    }

    fn sample(&self) -> Sample {
        const IDLE_AND_IOWAIT: std::ops::Range<usize> = 3..5;
        let mut sample = Sample { at: Instant::now(), background_ticks: 0, idle_ticks: 0 };
        let times = fs::read_to_string("/proc/stat").unwrap_or_default();
        for name in members(&self.cores.background).map(|core| format!("cpu{core} ")) {
            let line = times.lines().find_map(|line| line.strip_prefix(&name)).unwrap_or_default();
            let ticks: Vec<u64> = line.split(' ').filter_map(|it| it.parse().ok()).collect();
            sample.background_ticks += ticks.iter().sum::<u64>();
            sample.idle_ticks += ticks.get(IDLE_AND_IOWAIT).map_or(0, |it| it.iter().sum());
        }
        sample
    }
}

fn movable_threads() -> impl Iterator<Item = Pid> {
    threads().filter(|(_, name)| !FREE_THREADS.contains(&name.as_str())).map(|(thread, _)| thread)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_that_carry_signs_of_life_are_never_confined_with_the_disks() {
        let is_movable = |name: &str| {
            let look = || movable_threads().any(|thread| thread == gettid());
            thread::Builder::new().name(name.to_owned()).spawn(look).unwrap().join().unwrap()
        };
        assert_eq!(["disk", "heartbeat", "relay"].map(is_movable), [true, false, false]);
    }
}
