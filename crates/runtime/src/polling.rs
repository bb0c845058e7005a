//! When an event loop that has run out of work polls for more, and when it sleeps.
//!
//! A sleep and a wake-up cost the two threads some tens of microseconds, and delay the work by as
//! much. Polling avoids that, but costs the whole wait. So a loop polls for a short while after its
//! last work, and only if it has reason to expect more: it is owed a reply, or its last wait was short.
//!
//! Clients and gateways always follow this policy. A worker does only while its supervisor permits it,
//! and otherwise sleeps at once: whatever arrives while it wakes only makes its batch fuller.

use std::num::NonZero;
use std::sync::LazyLock;
use std::time::Duration;

use tidemark_dpr::Time;

/// About two round trips to a sleeping worker on the same machine.
const LIMIT: Duration = Duration::from_micros(150);
/// With fewer cores, or a smaller CPU quota, polling would take the time that the reply needs.
const MIN_CORES: usize = 4;

#[derive(Clone, Debug)]
pub struct PollingPolicy {
    limit: Duration,
    polls_until: Time,
    /// When it was last left with no reply owed.
    idle_since: Option<Time>,
    was_idle_briefly: bool,
}

impl Default for PollingPolicy {
    fn default() -> PollingPolicy {
        static CORES: LazyLock<usize> =
            LazyLock::new(|| std::thread::available_parallelism().map_or(1, NonZero::get));
        PollingPolicy::with_limit(if *CORES >= MIN_CORES { LIMIT } else { Duration::ZERO })
    }
}

impl PollingPolicy {
    pub(crate) fn with_limit(limit: Duration) -> PollingPolicy {
        PollingPolicy { limit, polls_until: Time(0), idle_since: None, was_idle_briefly: false }
    }

    /// The loop has done some work, after which it `is_owed` a reply or not.
    #[inline]
    pub fn note_work(&mut self, now: Time, is_owed: bool) {
        if let Some(since) = self.idle_since {
            self.was_idle_briefly = now - since < self.limit;
        }
        self.idle_since = (!is_owed).then_some(now);
        self.polls_until = if is_owed || self.was_idle_briefly { now + self.limit } else { now };
    }

    #[inline]
    pub fn should_poll(&self, now: Time) -> bool {
        now < self.polls_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(us: u64) -> Time {
        Time(0) + Duration::from_micros(us)
    }

    /// Runs one request, which takes 50 µs. Returns whether the loop polls during and after it.
    fn lone_request(policy: &mut PollingPolicy, us: u64) -> [bool; 2] {
        [(us, true), (us + 50, false)].map(|(us, is_owed)| {
            policy.note_work(at(us), is_owed);
            policy.should_poll(at(us + 1))
        })
    }

    #[test]
    fn a_loop_polls_between_requests_only_if_they_have_come_quickly() {
        let policy = &mut PollingPolicy::with_limit(LIMIT);
        assert_eq!(lone_request(policy, 1_000), [true, false]);
        assert_eq!(lone_request(policy, 1_100), [true, true]);
        assert_eq!(lone_request(policy, 5_000), [true, false]);
    }

    #[test]
    fn a_loop_sleeps_soon_even_if_it_is_never_answered() {
        let mut policy = PollingPolicy::with_limit(LIMIT);
        policy.note_work(at(0), true);
        assert!(!policy.should_poll(at(0) + LIMIT));
    }
}
