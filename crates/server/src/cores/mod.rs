//! Gives each event loop that never sleeps a core of its own, and keeps background work off it.
//!
//! On a nearly full machine Linux stops looking for an idle core, and queues a thread that wakes
//! behind a running one. The disk's threads then hold an event loop up for a millisecond at a time,
//! which is the whole budget for a reply. And a loop that has been pushed off its core lands on
//! another's, which is pushed off in turn. So the last tenth of a large machine's cores is the
//! *background*, by a rule that every process follows without asking the others, and a busy loop
//! takes a [`Seat`] on one of the rest.

mod usher;

use std::num::NonZero;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::{fs, thread};

use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_setaffinity};

pub(crate) use self::usher::{Backlog, Seating};

/// A smaller machine has no cores to set apart.
const MIN_CORES: usize = 16;
const CORES_PER_BACKGROUND_CORE: usize = 10;

/// The cores that this process may use, divided.
#[derive(Clone, Copy, Debug)]
pub struct Cores {
    all: CpuSet,
    foreground: CpuSet,
    background: CpuSet,
}

/// Holds a thread to a core that no other seat on this machine has.
pub struct Seat {
    thread: Pid,
    all: CpuSet,
    /// A name that only one socket can have, and that the kernel frees if this process dies.
    _claim: UnixDatagram,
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
        for core in members(&all).rev().take(set_apart) {
            foreground.unset(core);
            background.set(core);
        }
        (count >= MIN_CORES && loops <= count - set_apart).then_some(Cores {
            all,
            foreground,
            background,
        })
    }

    /// `None` if every seat is taken.
    pub fn seat_this_thread(&self) -> Option<Seat> {
        self.seat(gettid())
    }

    /// Seats those of this process's threads whose names begin so.
    pub fn seat_threads(&self, prefix: &str) -> Vec<Seat> {
        let named = threads().filter(|(_, name)| name.starts_with(prefix));
        named.filter_map(|(thread, _)| self.seat(thread)).collect()
    }

    /// Where the thread is now if that is free, since the scheduler knows of other programs too.
    fn seat(&self, thread: Pid) -> Option<Seat> {
        let here = core_of(thread).filter(|&core| self.foreground.is_set(core));
        let mut choices = here.into_iter().chain(members(&self.foreground));
        let (core, _claim) = choices.find_map(|core| Some((core, claim("tidemark", core)?)))?;
        let mut only = CpuSet::new();
        only.set(core);
        sched_setaffinity(Some(thread), &only).ok()?;
        Some(Seat { thread, all: self.all, _claim })
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        // The thread may have ended.
        let _ = sched_setaffinity(Some(self.thread), &self.all);
    }
}

/// How many workers suit a machine that also runs their clients: half its cores, or on a large
/// machine, half of those that the background and the clients' couriers leave.
pub fn usual_workers() -> usize {
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    if cores < MIN_CORES { cores / 2 } else { cores * 7 / 16 }
}

fn members(set: &CpuSet) -> impl DoubleEndedIterator<Item = usize> {
    (0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core))
}

fn claim(space: &str, core: usize) -> Option<UnixDatagram> {
    let name = SocketAddr::from_abstract_name(format!("{space}/core/{core}")).ok()?;
    UnixDatagram::bind_addr(&name).ok()
}

/// This process's threads and their names. Without `/proc` there are none, and nothing is moved.
fn threads() -> impl Iterator<Item = (Pid, String)> {
    fs::read_dir("/proc/self/task").into_iter().flatten().flatten().filter_map(|task| {
        let thread = Pid::from_raw(task.file_name().to_str()?.parse().ok()?)?;
        Some((thread, about(thread, "comm")?.trim_end().to_owned()))
    })
}

fn about(thread: Pid, file: &str) -> Option<String> {
    fs::read_to_string(format!("/proc/self/task/{}/{file}", thread.as_raw_nonzero())).ok()
}

fn core_of(thread: Pid) -> Option<usize> {
    const PLACE_AFTER_THE_NAME: usize = 36;
    about(thread, "stat")?.rsplit_once(") ")?.1.split(' ').nth(PLACE_AFTER_THE_NAME)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn background(cores: impl Iterator<Item = usize>, loops: usize) -> Option<Vec<usize>> {
        let mut all = CpuSet::new();
        cores.for_each(|core| all.set(core));
        let Cores { foreground, background, .. } = Cores::divide(all, loops)?;
        assert_eq!(foreground.count() + background.count(), all.count());
        Some(members(&background).collect())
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

    #[test]
    fn a_core_has_one_claim_at_a_time() {
        let space = format!("test-{}", std::process::id());
        let first = claim(&space, 3).unwrap();
        assert!(claim(&space, 3).is_none() && claim(&space, 4).is_some());
        drop(first);
        assert!(claim(&space, 3).is_some());
    }

    #[test]
    fn a_thread_is_found_on_the_core_that_it_is_held_to() {
        let last = members(&sched_getaffinity(None).unwrap()).next_back().unwrap();
        let mut only = CpuSet::new();
        only.set(last);
        let found = thread::spawn(move || {
            sched_setaffinity(None, &only).unwrap();
            core_of(gettid())
        });
        assert_eq!(found.join().unwrap(), Some(last));
    }
}
