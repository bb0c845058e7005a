//! Whether a serving thread reaches the workers through the multiplexer, or by its own links.
//!
//! The multiplexer saves packets when several threads each have several commands running. Otherwise
//! it only delays them.
//!
//! A thread keeps both kinds of link. Order never depends on which it uses, since a session has one
//! request in flight. It reaches its own node's workers through shared memory, unless the node has
//! more workers than cores or few files to spare.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidemark_dpr::Time;

/// How long a thread counts as busy after it last had several commands at once.
const STAY_BUSY: Duration = Duration::from_millis(2);
/// How many threads must be busy for the multiplexer to save more than it costs.
const MIN_BUSY_THREADS: usize = 3;

pub struct LinkSharing {
    /// Until when each of the gateway's threads is busy, and which of them this is.
    threads: Arc<[AtomicU64]>,
    index: usize,
    /// When it next tells the others that it is busy, and looks whether they are.
    compare_at: Time,
    shares_until: Time,
}

impl LinkSharing {
    /// One for each of a gateway's threads.
    pub fn for_threads(count: usize) -> impl Iterator<Item = LinkSharing> {
        let threads: Arc<[_]> = (0..count).map(|_| AtomicU64::new(0)).collect();
        let (compare_at, shares_until) = Default::default();
        (0..count).map(move |index| LinkSharing {
            threads: threads.clone(),
            index,
            compare_at,
            shares_until,
        })
    }

    /// Says whether to use the multiplexer, now that `commands` are running or about to.
    #[inline]
    pub fn review(&mut self, now: Time, commands: usize) -> bool {
        if commands > 1 && now >= self.compare_at {
            self.compare_at = now + STAY_BUSY / 2;
            self.threads[self.index].store((now + STAY_BUSY).0, Relaxed);
            let busy = self.threads.iter().filter(|until| now.0 < until.load(Relaxed));
            if busy.count() >= MIN_BUSY_THREADS {
                self.shares_until = now + STAY_BUSY;
            }
        }
        now < self.shares_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn links_are_shared_only_for_a_while_after_several_threads_had_several_commands() {
        let mut threads: Vec<_> = LinkSharing::for_threads(4).collect();
        let shares = [(0, 2), (1, 1), (2, 2), (3, 2)]
            .map(|(index, commands)| threads[index].review(Time(0), commands));
        assert_eq!(shares, [false, false, false, true]);
        assert!(!threads[3].review(Time(0) + STAY_BUSY, 2));
    }
}
