//! What a client knows of one worker's clock, so that it can say [by when](StartBy) an attempt must start.
//!
//! It asks ahead of a request, a few times a second at most. The answers also show how long the way there takes.
//! A way that is slow *twice running* is slow and not broken, so attempts are given that much longer. One pause
//! or cut can hold up only one answer, since the next is asked for when that comes.
//!
//! A queue shows sooner, since replies keep coming while the question waits in it. A pause or a cut is silent.

use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_proto::{Link, Moment, StartBy};

const ASK_EVERY: Duration = Duration::from_millis(250);
/// An answer that took longer is followed up at once.
const SLOW_TRIP: Duration = Duration::from_millis(100);
/// A longer silence is taken for a pause, and the replies after it for its backlog.
const PAUSE: Duration = Duration::from_millis(400);
/// Two clocks may each be slewed by 500 parts in a million, so the estimate loses one in 1,024.
const DRIFT_SHIFT: u32 = 10;

/// How long the way takes, and until when that is believed.
#[derive(Clone, Copy, Default)]
struct Delay(Duration, Time);

impl Delay {
    #[inline(always)]
    fn at(self, now: Time) -> Duration {
        if now < self.1 { self.0 } else { Duration::ZERO }
    }
}

/// What has come on a link since a question was sent on it.
struct Queue {
    link: Link,
    heard_at: Time,
    /// For how long replies have come in quick succession.
    moved_for: Duration,
}

#[derive(Default)]
pub struct WorkerClock {
    /// The best reading, and when it had arrived.
    reading: Option<(Moment, Time)>,
    /// Never, while a question is out.
    ask_at: Time,
    asked_at: Option<Time>,
    answered_at: Time,
    last_trip: Duration,
    /// The one ahead of the question that is out.
    queue: Option<Queue>,
    latest: Delay,
    /// Refusals shorten a queue, but only until their requests have run.
    longest: Delay,
}

impl WorkerClock {
    /// It is never ahead of the worker.
    #[inline(always)]
    fn estimate(&self, now: Time) -> Option<Moment> {
        let (reading, at) = self.reading?;
        let passed_ns = now.0.saturating_sub(at.0);
        Some(Moment(reading.0.saturating_add((passed_ns - (passed_ns >> DRIFT_SHIFT)) / 1_000_000)))
    }

    /// For an attempt that has this `margin` left, which a slow way lengthens, but only up to `most`.
    /// Without a reading it is late, and its refusal brings one.
    #[inline(always)]
    pub fn start_by(&self, now: Time, margin: Duration, most: Duration) -> StartBy {
        let delay = self.latest.at(now).max(self.longest.at(now));
        match self.estimate(now) {
            Some(estimate) if !most.is_zero() => StartBy::at(estimate + most.min(margin + delay)),
            _ => StartBy::PASSED,
        }
    }

    /// Returns whether to ask now on this link, and then takes that as done.
    #[inline(always)]
    pub fn poll_question(&mut self, now: Time, link: Link) -> bool {
        let is_due = self.ask_at <= now;
        if is_due {
            (self.ask_at, self.asked_at) = (Time(u64::MAX), Some(now));
            self.queue = Some(Queue { link, heard_at: now, moved_for: Duration::ZERO });
        }
        is_due
    }

    #[inline]
    pub fn note_replies(&mut self, now: Time, link: Link) {
        let Some(queue) = self.queue.as_mut().filter(|it| it.link == link) else { return };
        let silence = now - std::mem::replace(&mut queue.heard_at, now);
        if silence >= PAUSE {
            self.queue = None;
        } else if silence < SLOW_TRIP {
            queue.moved_for += silence;
            let delay = queue.moved_for;
            self.note_delay(now, delay);
        }
    }

    /// The way takes at least this long, and not for one pause or cut.
    fn note_delay(&mut self, now: Time, delay: Duration) {
        if delay >= SLOW_TRIP {
            for known in [&mut self.latest, &mut self.longest] {
                if delay >= known.at(now) {
                    *known = Delay(delay, now + 2 * delay);
                }
            }
        }
    }

    pub fn note_reading(&mut self, now: Time, reading: Moment) {
        if self.estimate(now).is_none_or(|estimate| estimate <= reading) {
            self.reading = Some((reading, now));
        }
    }

    pub fn note_answer(&mut self, now: Time, reading: Moment) {
        let Some(trip) = self.asked_at.take().map(|at| now - at) else { return };
        // Only a clock that has lost time can be behind the estimate.
        self.reading = self.reading.filter(|_| self.estimate(now) <= Some(reading + trip));
        self.note_reading(now, reading);
        let is_next = now - self.answered_at <= trip + SLOW_TRIP;
        let before = std::mem::replace(&mut self.last_trip, trip);
        let shorter = if is_next { before.min(trip) } else { Duration::ZERO };
        self.answered_at = now;
        self.latest = Delay::default();
        let queued_for = self.queue.take().map_or(Duration::ZERO, |it| it.moved_for);
        self.note_delay(now, shorter.max(queued_for));
        if trip < SLOW_TRIP {
            self.longest = Delay::default();
        }
        self.ask_at = if trip >= SLOW_TRIP { now } else { now + ASK_EVERY };
    }

    /// Whether the last answer was slow, and nothing else shows that the way is.
    pub fn is_trip_unconfirmed(&self) -> bool {
        self.last_trip >= SLOW_TRIP && self.latest.0.is_zero()
    }

    /// A question on it will get no answer.
    pub fn note_lost_link(&mut self) {
        *self = WorkerClock { reading: self.reading, ..WorkerClock::default() };
    }
}

#[cfg(test)]
mod tests {
    use tidemark_proto::Links;

    use super::*;

    const MARGIN: Duration = Duration::from_millis(600);

    /// The worker's clock is 5 s ahead, and each answer is held up on its way there.
    fn margin_after(trips_ms: &[u64]) -> u64 {
        let (mut clock, mut ms, link) = (WorkerClock::default(), 0, Links::default().accept());
        for trip in trips_ms {
            while !clock.poll_question(Time(ms * 1_000_000), link) {
                ms += 1;
            }
            ms += trip;
            clock.note_answer(Time(ms * 1_000_000), Moment(5000 + ms));
        }
        let start_by = clock.start_by(Time(ms * 1_000_000), MARGIN, Duration::MAX);
        (0..).find(|later| start_by.has_passed(Moment(5001 + ms + later))).unwrap()
    }

    #[test]
    fn only_a_way_that_is_slow_twice_running_lengthens_the_margin() {
        assert_eq!(margin_after(&[1, 4000]), 600);
        assert_eq!(margin_after(&[4000, 1, 4000]), 600);
        assert_eq!(margin_after(&[4000, 900]), 1500);
        assert_eq!(margin_after(&[900, 900, 1]), 600);
    }

    #[test]
    fn a_queue_that_has_shrunk_is_believed_for_twice_its_length() {
        assert_eq!(margin_after(&[1500, 1500, 400]), 2100);
        assert_eq!(margin_after(&[1500, 1500, 1000, 1000, 1000]), 1600);
    }
}
