//! A core for one thread, which no other seat has, in this process or any other. Claims are not
//! seen across network namespaces, so two containers' seats can meet. They then disturb each other.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::Duration;

use rand::seq::SliceRandom;
use rustix::thread::{CpuSet, Pid, sched_setaffinity};

use super::{Cores, about, members};

/// A thread that was kept off its core for this long between two reviews moves to a free one. The
/// kernel's own chores come back to the same core each time, and can take it for ten milliseconds.
const DISTURBED: Duration = Duration::from_millis(4);
/// For this long, and it is let go until the next review, for the scheduler to find it a place.
const CROWDED_OUT: Duration = Duration::from_millis(30);

/// While no core is free, its thread runs wherever it is put.
pub struct PinnedCore {
    cores: Cores,
    thread: Pid,
    claim: Option<Claim>,
    waited: Duration,
}

/// A name that only one socket can have, and that the kernel frees if this process dies.
struct Claim {
    _socket: UnixDatagram,
}

impl Claim {
    fn make(space: &str, core: usize) -> Option<Claim> {
        let name = SocketAddr::from_abstract_name(format!("{space}/core/{core}")).ok()?;
        UnixDatagram::bind_addr(&name).ok().map(|_socket| Claim { _socket })
    }
}

impl PinnedCore {
    pub(super) fn take(cores: Cores, thread: Pid) -> PinnedCore {
        let mut pinned_core =
            PinnedCore { cores, thread, claim: None, waited: time_waited(thread) };
        pinned_core.find_a_core();
        pinned_core
    }

    pub(super) fn review(&mut self) {
        let before = std::mem::replace(&mut self.waited, time_waited(self.thread));
        let waited = self.waited.saturating_sub(before);
        let has_moved = (self.claim.is_none() || waited >= DISTURBED) && self.find_a_core();
        if !has_moved && waited >= CROWDED_OUT {
            self.let_go();
        }
    }

    /// Where the thread is now comes first, since the scheduler knows of other programs too. Two
    /// seats that have met both move, so they must not try the rest in the same order.
    fn choices(&self) -> impl Iterator<Item = usize> + use<> {
        let here = core_of(self.thread).filter(|&core| self.cores.foreground.is_set(core));
        let mut rest: Vec<usize> = members(&self.cores.foreground).collect();
        if self.claim.is_some() {
            rest.shuffle(&mut rand::rng());
        }
        here.into_iter().chain(rest)
    }

    fn find_a_core(&mut self) -> bool {
        let mut choices = self.choices();
        let found = choices.find_map(|core| Some((core, Claim::make("tidemark", core)?)));
        let Some((core, claim)) = found else { return false };
        // A refusal only costs time.
        let _ = sched_setaffinity(Some(self.thread), &only(core));
        self.claim = Some(claim);
        true
    }

    fn let_go(&mut self) {
        if self.claim.take().is_some() {
            // The thread may have ended.
            let _ = sched_setaffinity(Some(self.thread), &self.cores.all);
        }
    }
}

impl Drop for PinnedCore {
    fn drop(&mut self) {
        self.let_go();
    }
}

fn only(core: usize) -> CpuSet {
    let mut set = CpuSet::new();
    set.set(core);
    set
}

fn core_of(thread: Pid) -> Option<usize> {
    const PLACE_AFTER_THE_NAME: usize = 36;
    about(thread, "stat")?.rsplit_once(") ")?.1.split(' ').nth(PLACE_AFTER_THE_NAME)?.parse().ok()
}

/// How long in all the thread has been ready to run, and had no core.
fn time_waited(thread: Pid) -> Duration {
    let nanoseconds = about(thread, "schedstat").and_then(|it| it.split(' ').nth(1)?.parse().ok());
    Duration::from_nanos(nanoseconds.unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use rustix::thread::{gettid, sched_getaffinity};

    use super::*;

    #[test]
    fn a_core_has_one_claim_at_a_time() {
        let space = format!("test-{}", std::process::id());
        let _first = Claim::make(&space, 3).unwrap();
        assert!(Claim::make(&space, 3).is_none());
        assert!(Claim::make(&space, 4).is_some());
    }

    #[test]
    fn disturbed_seats_that_cannot_see_each_others_claims_do_not_move_in_step() {
        let mut all = CpuSet::new();
        (0..32).for_each(|core| all.set(core));
        let (cores, nobody) = (Cores::divide(all, 1).unwrap(), Pid::from_raw(i32::MAX).unwrap());
        let [first, second] = ["first", "second"].map(|container| {
            let claim = Claim::make(&format!("{container}-{}", std::process::id()), 5);
            let pinned_core = PinnedCore { cores, thread: nobody, claim, waited: Duration::ZERO };
            pinned_core.choices().collect::<Vec<_>>()
        });
        assert_ne!(first, second);
    }

    #[test]
    fn a_thread_is_found_on_the_core_that_it_is_held_to() {
        let last = members(&sched_getaffinity(None).unwrap()).next_back().unwrap();
        let found = std::thread::spawn(move || {
            sched_setaffinity(None, &only(last)).unwrap();
            core_of(gettid())
        });
        assert_eq!(found.join().unwrap(), Some(last));
    }
}
