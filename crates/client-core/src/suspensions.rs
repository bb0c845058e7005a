//! How much older a session's replies may be than the monotonic clock says.
//!
//! That clock stands still while a virtual machine is suspended. The only sign is that the wall
//! clock gains on it, and a wall clock that is set forward looks the same. Both are counted, but
//! only against replies from before the gain. So a step can only hold a session until those are
//! committed, as it would be within the bound on loss anyway.
//!
//! A token's replies age by the wall clock, so they miss whatever that is set back by. Their times cannot say
//! which tokens are from before such a step, since it makes times repeat. Their stamps can.

use std::time::Duration;

use tidemark_dpr::{Now, Session, Stamp, Time};

/// A smaller gain may come from rounding, or from reading the clocks a moment apart.
const MIN_GAIN_MS: u64 = 10;

#[derive(Clone, Copy, Default)]
pub struct Suspensions {
    watched: Option<Now>,
    /// The last reading from before the latest gain.
    began: Time,
    /// That gain, with any earlier ones that still matter.
    length: Duration,
    /// How far the wall clock was set back, all in all, under the last stamp that saw a step.
    set_back: Option<(Stamp, Duration)>,
    /// The stamp of the steps before those, whose size is forgotten.
    set_back_before: Option<Stamp>,
}

impl Suspensions {
    /// A reply that is `max_age` old holds its session back whatever it has missed, so a gain is
    /// forgotten after that long. `stamp` is what a token would get now.
    #[inline]
    pub fn watch(&mut self, now: Now, stamp: Stamp, max_age: Duration) {
        let before = *self.watched.get_or_insert(now);
        if now.time < before.time {
            return;
        }
        self.watched = Some(now);
        if !self.length.is_zero() && self.since(now.time) >= max_age {
            self.length = Duration::ZERO;
        }
        let steady_ms = before.wall.0.saturating_add(ms(now.time) - ms(before.time));
        let (gain_ms, loss_ms) =
            (now.wall.0.saturating_sub(steady_ms), steady_ms.saturating_sub(now.wall.0));
        if gain_ms >= MIN_GAIN_MS {
            let length = self.length.saturating_add(Duration::from_millis(gain_ms));
            (self.began, self.length) = (before.time, length);
        } else if loss_ms >= MIN_GAIN_MS {
            self.note_set_back(stamp, Duration::from_millis(loss_ms));
        }
    }

    #[cold]
    fn note_set_back(&mut self, stamp: Stamp, step: Duration) {
        if let Some((earlier, _)) = self.set_back.take_if(|(earlier, _)| *earlier < stamp) {
            self.set_back_before = Some(earlier);
        }
        let (_, total) = self.set_back.get_or_insert((stamp, Duration::ZERO));
        *total = total.saturating_add(step);
    }

    /// Adds to the ages of the replies in a token what the wall clock may have lost since it was made.
    #[inline]
    pub fn age_from_token(&self, session: &mut Session, stamp: Stamp, now: Time) {
        if let Some((_, lost)) = self.set_back.filter(|&(until, _)| stamp <= until) {
            let is_known = self.set_back_before < Some(stamp);
            add_to_ages(session, now, |_| if is_known { lost } else { Duration::MAX });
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
        let missed = |age| if age >= self.since(now) { self.length } else { Duration::ZERO };
        add_to_ages(session, now, missed);
    }

    /// It is rounded as a reply's age is, so no reply from before the gain is younger than this.
    fn since(&self, now: Time) -> Duration {
        Duration::from_millis(ms(now).saturating_sub(ms(self.began)))
    }
}

#[cold]
fn add_to_ages(session: &mut Session, now: Time, missed: impl Fn(Duration) -> Duration) {
    let spans =
        session.spans(now).map(|(first, edge, age)| (first, edge, age.saturating_add(missed(age))));
    let mut aged =
        Session::restore(session.id(), session.worldline(), session.issued(), spans, now);
    aged.restore_last_part(session.last_part());
    *session = aged;
}

#[inline]
fn ms(time: Time) -> u64 {
    time.0 / 1_000_000
}
