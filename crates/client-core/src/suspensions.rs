//! How much older a session's replies may be than the monotonic clock says.
//!
//! That clock stands still while a virtual machine is suspended. The only sign is that the wall
//! clock gains on it, and a wall clock that is set forward looks the same. Both are counted, but
//! only against replies from before the gain. So a step can only hold a session until those are
//! committed, as it would be within the bound on loss anyway.

use std::time::Duration;

use tidemark_dpr::{Now, Session, Time};

/// A smaller gain may come from rounding, or from reading the clocks a moment apart.
const MIN_GAIN_MS: u64 = 10;

#[derive(Clone, Copy, Default)]
pub struct Suspensions {
    watched: Option<Now>,
    /// The last reading from before the latest gain.
    began: Time,
    /// That gain, with any earlier ones that still matter.
    length: Duration,
}

impl Suspensions {
    /// A reply that is `max_age` old holds its session back whatever it has missed, so a gain is
    /// forgotten after that long.
    #[inline]
    pub fn watch(&mut self, now: Now, max_age: Duration) {
        let before = *self.watched.get_or_insert(now);
        if now.time < before.time {
            return;
        }
        self.watched = Some(now);
        if !self.length.is_zero() && self.since(now.time) >= max_age {
            self.length = Duration::ZERO;
        }
        let wall_ms = now.wall.0.saturating_sub(before.wall.0);
        let gain_ms = wall_ms.saturating_sub(ms(now.time) - ms(before.time));
        if gain_ms >= MIN_GAIN_MS {
            let length = self.length.saturating_add(Duration::from_millis(gain_ms));
            (self.began, self.length) = (before.time, length);
        }
    }

    /// From what age by the monotonic clock a reply may really be `max_age` old.
    #[inline]
    pub fn limit(&self, now: Time, max_age: Duration) -> Duration {
        if self.length.is_zero() {
            return max_age;
        }
        self.since(now).clamp(max_age.saturating_sub(self.length), max_age)
    }

    /// Adds to the ages of a session's replies what they have missed.
    #[inline]
    pub fn age(&self, session: &mut Session, now: Time) {
        if self.length.is_zero() {
            return;
        }
        let spans = session.spans(now).map(|(first, edge, age)| {
            let missed = if age >= self.since(now) { self.length } else { Duration::ZERO };
            (first, edge, age.saturating_add(missed))
        });
        let mut aged =
            Session::restore(session.id(), session.worldline(), session.issued(), spans, now);
        aged.restore_last_part(session.last_part());
        *session = aged;
    }

    /// It is rounded as a reply's age is, so no reply from before the gain is younger than this.
    fn since(&self, now: Time) -> Duration {
        Duration::from_millis(ms(now).saturating_sub(ms(self.began)))
    }
}

#[inline]
fn ms(time: Time) -> u64 {
    time.0 / 1_000_000
}
