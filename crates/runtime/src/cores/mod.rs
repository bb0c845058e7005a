//! Gives each event loop that never sleeps a core of its own, and keeps background work off it.
//!
//! On a nearly full machine Linux stops looking for an idle core, and queues a thread that wakes
//! behind a running one. The disk's threads then hold an event loop up for a millisecond at a time,
//! which is the whole budget for a reply. And a loop that has been pushed off its core lands on
//! another's, which is pushed off in turn. So the last sixteenth of a large machine's cores is the
//! *background*, by a rule that every process follows without asking the others, and a busy loop
//! takes a [`PinnedCore`] on one of the rest.

mod pinned_core;
mod pinner;
mod pinning;
mod slice;

use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;
use std::{fs, io, thread};

use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity};

pub use self::pinned_core::PinnedCore;
pub use self::pinner::Affinity;
pub use self::pinning::Pinning;
pub use self::slice::Slice;

/// A smaller machine has no cores to set apart.
const MIN_CORES: usize = 16;
const CORES_PER_BACKGROUND_CORE: usize = 16;
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// The cores that this process may use, divided.
#[derive(Clone, Copy, Debug)]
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

    pub fn pin_this_thread(&self) -> PinnedCore {
        PinnedCore::take(*self, gettid())
    }

    /// Seats those of this process's threads whose names begin so, and looks after their seats until
    /// the result is dropped.
    pub fn pin_threads(&self, prefix: &str) -> io::Result<impl Sized + use<>> {
        let named = threads().filter(|(_, name)| name.starts_with(prefix));
        let mut seats: Vec<_> = named.map(|(thread, _)| PinnedCore::take(*self, thread)).collect();
        let (wanted, dropped) = channel::<()>();
        thread::Builder::new().name("pinner".to_owned()).spawn(move || {
            while dropped.recv_timeout(LOOK_EVERY) == Err(RecvTimeoutError::Timeout) {
                seats.iter_mut().for_each(PinnedCore::review);
            }
        })?;
        Ok(wanted)
    }
}

fn members(set: &CpuSet) -> impl DoubleEndedIterator<Item = usize> {
    (0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core))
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
    fn the_background_is_the_last_sixteenth_of_the_cores_allowed() {
        assert_eq!(background(0..32, 30), Some(vec![30, 31]));
        assert_eq!(background((0..32).step_by(2), 7), Some(vec![30]));
    }

    #[test]
    fn a_small_or_crowded_machine_is_not_divided() {
        assert_eq!(background(0..8, 1), None);
        assert_eq!(background(0..32, 31), None);
    }
}
