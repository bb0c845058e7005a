//! Keeps a command that has killed two of a worker's processes from killing a third.
//!
//! Gateways and clients send an unanswered command again, and cannot tell which of theirs was fatal.
//! So a worker notes the hash of the command that it is running, in memory that outlives it. A successor
//! that finds a note makes that command a *suspect*. One that then runs to its end is cleared, since it
//! was only there by chance. One that is found a second time is refused for a while.

use std::cell::Cell;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, compiler_fence};

use tidemark_command::{Command, split_annex};
use tidemark_dpr::WallTime;
use xxhash_rust::xxh3::xxh3_64;

const MAX_SUSPECTS: usize = 16;
const MAX_DEATHS: u64 = 2;
/// What made it fatal may have been the data, so it is tried again after this long.
const SUSPICION_MS: u64 = 10 * 60 * 1000;
/// No command has this hash.
const NONE: u64 = 0;

thread_local! {
    static KEPT: Cell<Option<&'static Suspects>> = const { Cell::new(None) };
}

/// Zeroed memory is an empty one, and any bytes are a valid one.
#[derive(Default)]
#[repr(C)]
pub struct Suspects {
    /// It comes first, so that a supervisor can zero it after a death that no command caused.
    running: AtomicU64,
    /// How many of `all` are in use, from the first.
    count: AtomicU64,
    all: [Suspect; MAX_SUSPECTS],
}

#[derive(Default)]
#[repr(C)]
struct Suspect {
    hash: AtomicU64,
    deaths: AtomicU64,
    last_death_ms: AtomicU64,
}

impl Suspects {
    /// Has this thread's stores use them. Returns whether the last process died in a command.
    pub fn inherit(&'static self, now: WallTime) -> bool {
        KEPT.set(Some(self));
        let hash = self.running.swap(NONE, Relaxed);
        if hash == NONE {
            return false;
        }
        let suspect = self.find(hash, now).unwrap_or_else(|| {
            let oldest = self.all.iter().min_by_key(|it| it.last_death_ms.load(Relaxed));
            let place = self.all.get(self.in_use().len()).or(oldest).expect("there are places");
            self.count.store(MAX_SUSPECTS.min(self.in_use().len() + 1) as u64, Relaxed);
            place.set([hash, 0, 0]);
            place
        });
        suspect.set([hash, suspect.deaths.load(Relaxed) + 1, now.0]);
        true
    }

    #[inline(always)]
    fn in_use(&self) -> &[Suspect] {
        &self.all[..MAX_SUSPECTS.min(self.count.load(Relaxed) as usize)]
    }

    #[cold]
    fn find(&self, hash: u64, now: WallTime) -> Option<&Suspect> {
        self.clear_if(|it| it.last_death_ms.load(Relaxed).abs_diff(now.0) >= SUSPICION_MS);
        self.in_use().iter().find(|it| it.hash.load(Relaxed) == hash)
    }

    #[cold]
    fn clear_if(&self, is_cleared: impl Fn(&Suspect) -> bool) {
        while let Some((cleared, last)) =
            self.in_use().iter().find(|it| is_cleared(it)).zip(self.in_use().last())
        {
            cleared.set(last.words().map(|word| word.load(Relaxed)));
            self.count.store(self.in_use().len() as u64 - 1, Relaxed);
        }
    }
}

impl Suspect {
    fn words(&self) -> [&AtomicU64; 3] {
        [&self.hash, &self.deaths, &self.last_death_ms]
    }

    fn set(&self, values: [u64; 3]) {
        self.words().into_iter().zip(values).for_each(|(word, value)| word.store(value, Relaxed));
    }
}

/// Notes that a command is about to run, unless it may not. Returns whether it may.
#[inline(always)]
pub(crate) fn enter(command: Command, now: WallTime) -> bool {
    let Some(suspects) = KEPT.get() else { return true };
    let hash = xxh3_64(split_annex(command.as_bytes()).0) | 1;
    let is_fatal = !suspects.in_use().is_empty()
        && suspects.find(hash, now).is_some_and(|it| it.deaths.load(Relaxed) >= MAX_DEATHS);
    suspects.running.store(if is_fatal { NONE } else { hash }, Relaxed);
    compiler_fence(SeqCst);
    !is_fatal
}

/// One that was stopped at a limit has not shown that the rest of it is harmless.
#[inline(always)]
pub(crate) fn leave(has_run_whole: bool) {
    let Some(suspects) = KEPT.get() else { return };
    compiler_fence(SeqCst);
    if has_run_whole && !suspects.in_use().is_empty() {
        suspects.clear_if(|it| it.hash.load(Relaxed) == suspects.running.load(Relaxed));
    }
    suspects.running.store(NONE, Relaxed);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_command_that_was_running_at_two_deaths_and_never_ended_is_refused() {
        let suspects: &Suspects = Box::leak(Box::default());
        let [fatal, busy] = [b"\x02\x03get\x01a", b"\x02\x03get\x01b"];
        let may_run = |bytes, ms| enter(Command::parse(bytes).unwrap().0, WallTime(ms));
        assert!(!suspects.inherit(WallTime(0)));
        for _ in 0..3 {
            assert!(may_run(busy, 0) && suspects.inherit(WallTime(0)) && may_run(busy, 0));
            leave(true);
        }
        for _ in 0..2 {
            assert!(may_run(fatal, 0));
            leave(false);
            assert!(may_run(fatal, 0) && suspects.inherit(WallTime(0)));
        }
        assert!(!may_run(fatal, SUSPICION_MS - 1) && may_run(busy, 0));
        assert!(may_run(fatal, SUSPICION_MS));
    }
}
