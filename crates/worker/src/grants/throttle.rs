//! Limits the bytes of each link while the worker's own traffic fills its network.
//!
//! Every link gets the same *share*, of requests and replies together, so the busiest are slowed first.
//! The share falls while the *standing* delay is over its target, and rises while it is under. That is the
//! least of the last few readings: a full link's queue never empties, whereas a crowded host is prompt at times.
//!
//! A fault or a crowded host also causes delay, and no share cures that. So the throttle gives up if half the
//! traffic is still late though the queue is not long, and the leader is left to find the machine sick.

use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_dpr::probe::{planted, reached};

/// Both are below the wait that a heartbeat counts as a lapse.
const LATE: Duration = Duration::from_millis(60);
const TARGET: Duration = Duration::from_millis(25);
const STANDING_ROUNDS: usize = 4;
/// A queue of large bursts may empty between them, so the standing delay is at least the average less this.
const USUAL_SWING: Duration = Duration::from_millis(35);
const LATE_ROUNDS_TO_BEGIN: u32 = 4;
/// The share is halved while the delay is this long, which damps its swings.
const HALVED_AT: Duration = Duration::from_millis(120);
/// A delay that is a second over the target would shrink the level by this many factors of e in a second.
const GAIN: f64 = 14.0;
/// One reading changes the level by no more than this factor.
const MAX_STEP: f64 = 1.5;
/// It grows faster by this much for each round in a row that has been under the target, up to the most.
const HASTE_A_ROUND: f64 = 0.001;
const MAX_HASTE: f64 = 0.1;
const PROMPT_ROUNDS_TO_END: u32 = 20;
/// It ends once no link uses this part of its share.
const UNUSED: f64 = 0.25;
/// The least level, as a part of what the busiest link had at the start, and how long that is tried for.
const LEAST_LEVEL: f64 = 1.0 / 64.0;
const LEAST_TRIED_FOR: Duration = Duration::from_secs(3);
/// Traffic of twice what a link carries soon makes a queue this long. Without one, it need not halve.
const LONG_QUEUE: Duration = Duration::from_millis(250);
/// A shorter queue has emptied by then.
const HALF_TRIED_FOR: Duration = Duration::from_millis(600);
/// A log that waits this much longer than an echo has a backlog, which fills the link under any share.
const BACKLOG: Duration = Duration::from_millis(200);
/// A vain attempt costs about a second's work.
const RETRY_AFTER: Duration = Duration::from_secs(30);

/// What a round has shown.
#[derive(Clone, Copy)]
pub struct Reading {
    pub delay: Duration,
    /// Otherwise the delay is only how long an echo has been awaited, and the other ends may be dead.
    pub is_answered: bool,
    pub log_wait: Duration,
    pub busiest_per_s: f64,
    pub is_loaded: bool,
}

/// The delay is not of this worker's making.
pub struct InVain;

#[derive(Default)]
pub struct Throttle {
    limit: Option<Limit>,
    late_rounds: u32,
    retry_at: Time,
}

/// Rates are in bytes a second.
struct Limit {
    first: f64,
    /// The share that there would be with no delay.
    level: f64,
    /// The last that was answered, and when.
    delay: (Duration, Time),
    recent: [Duration; STANDING_ROUNDS],
    /// Whether a late echo has come. Until then the other ends may only be down.
    is_confirmed: bool,
    prompt_rounds: u32,
    /// What the busiest link had at the start, or when the queue was last long or short.
    needed: f64,
    /// Since when half of that has been late.
    halved_at: Time,
    /// When the level was last above the least, or the log had a backlog.
    hopeful_at: Time,
}

impl Limit {
    fn share(&self) -> f64 {
        self.level / (1.0 + self.delay.0.div_duration_f64(HALVED_AT))
    }

    /// Returns whether it is in vain.
    fn follow(
        &mut self,
        now: Time,
        Reading { delay, log_wait, busiest_per_s, .. }: Reading,
    ) -> bool {
        let (last, last_at) = std::mem::replace(&mut self.delay, (delay, now));
        if delay > LATE && !std::mem::replace(&mut self.is_confirmed, true) {
            reached("worker: throttles its clients");
            tracing::warn!("the log is late on the network, so this worker is slowing its clients");
        }
        self.recent.rotate_right(1);
        self.recent[0] = delay;
        let average = self.recent.iter().sum::<Duration>() / STANDING_ROUNDS as u32;
        let least = self.recent.into_iter().fold(delay, Duration::min);
        let standing = least.max(average.saturating_sub(USUAL_SWING));
        self.prompt_rounds = if standing < TARGET { self.prompt_rounds + 1 } else { 0 };
        let excess_s = standing.as_secs_f64() - TARGET.as_secs_f64();
        let haste = MAX_HASTE.min(HASTE_A_ROUND * f64::from(self.prompt_rounds));
        let step = (haste - GAIN * excess_s * (now - last_at).as_secs_f64()).exp();
        let is_emptying = standing >= TARGET && delay + TARGET / 2 < last;
        self.level *= if is_emptying { 1.0 } else { step.clamp(1.0 / MAX_STEP, MAX_STEP) };
        let used = self.first.max(busiest_per_s);
        if standing > LATE {
            // It may have grown far past what any link asks for.
            self.level = self.level.min(used * MAX_STEP);
        }
        self.level = self.level.max(self.first * LEAST_LEVEL);
        let is_short = self.recent.iter().all(|&it| it < TARGET / 2);
        let has_backlog = standing > LATE && log_wait > delay + BACKLOG;
        if has_backlog || (standing > LATE && delay > LONG_QUEUE) || is_short {
            self.needed = busiest_per_s;
        }
        if has_backlog || self.level > self.first * LEAST_LEVEL {
            self.hopeful_at = now;
        }
        if standing < TARGET || delay > LONG_QUEUE || busiest_per_s >= self.needed / 2.0 {
            self.halved_at = now;
        }
        now - self.halved_at > HALF_TRIED_FOR || now - self.hopeful_at > LEAST_TRIED_FOR
    }
}

impl Throttle {
    /// In bytes a second, if it is on.
    pub fn share(&self) -> Option<f64> {
        self.limit.as_ref().map(Limit::share)
    }

    pub fn is_confirmed(&self) -> bool {
        self.limit.as_ref().is_some_and(|limit| limit.is_confirmed)
    }

    pub fn review(&mut self, now: Time, reading: Reading) -> Result<(), InVain> {
        let Reading { delay, busiest_per_s, .. } = reading;
        self.late_rounds = if delay > LATE { self.late_rounds + 1 } else { 0 };
        match &mut self.limit {
            None if self.late_rounds >= LATE_ROUNDS_TO_BEGIN
                && reading.is_loaded
                && now >= self.retry_at
                && !planted("never throttle") =>
            {
                self.limit = Some(Limit {
                    first: busiest_per_s,
                    level: busiest_per_s,
                    delay: (Duration::ZERO, now),
                    recent: [delay; _],
                    is_confirmed: false,
                    prompt_rounds: 0,
                    needed: busiest_per_s,
                    halved_at: now,
                    hopeful_at: now,
                });
            }
            Some(limit) if reading.is_answered => {
                let is_in_vain = limit.follow(now, reading);
                tracing::debug!(?delay, ?reading.log_wait, busiest_per_s, share = limit.share());
                if is_in_vain && !planted("throttle in vain") {
                    reached("worker: finds that its load is not what makes it late");
                    tracing::warn!(
                        "slowing the clients has not helped; check this machine's network"
                    );
                    (self.limit, self.retry_at) = (None, now + RETRY_AFTER);
                    return Err(InVain);
                }
                let is_unused = limit.prompt_rounds >= PROMPT_ROUNDS_TO_END
                    && busiest_per_s < limit.share() * UNUSED;
                if is_unused || (delay < TARGET && !limit.is_confirmed) {
                    self.limit = None;
                }
            }
            _ => {}
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Over the last twenty of thirty seconds, in percent.
    #[derive(Debug)]
    struct Outcome {
        /// Of what the link could carry, or of the offer if that is less.
        served: f64,
        /// Of the time, that the queue was long enough to make a heartbeat late.
        late: f64,
    }

    /// Clients offer `times` what a link with one queue carries, and stop while that holds a second's worth.
    /// Echoes are held up by `fault_ms` besides.
    fn offer(times: f64, do_replies_queue: bool, fault_ms: impl Fn(u32) -> u32) -> Outcome {
        let (mut throttle, mut granted, mut empty_at) = (Throttle::default(), None, Time(0));
        let (mut grants, mut echoes) = (VecDeque::new(), VecDeque::new());
        let (mut average, mut base, mut served, mut late) = (0.0, Duration::ZERO, 0.0, 0.0);
        for ms in 0..30_000 {
            let now = Time(0) + MS * ms;
            while let Some((_, share)) = grants.pop_front_if(|(at, _)| *at <= now) {
                granted = share;
            }
            let trips = (empty_at - now).div_duration_f64(MS * 60) * f64::from(do_replies_queue);
            let rate = granted.map_or(times, |share: f64| times.min(share / trips.max(1.0)));
            let sent = if empty_at - now < MS * 1000 { rate } else { 0.0 };
            empty_at = empty_at.max(now) + MS.mul_f64(sent);
            average += (sent - average) / 200.0;
            if ms >= 10_000 {
                served += sent / times.min(1.0) / 200.0;
                late += f64::from(empty_at - now > MS * 75) / 200.0;
            }
            if ms % 50 == 0 {
                let arrived = std::iter::from_fn(|| echoes.pop_front_if(|(_, at)| *at <= now));
                let echo = arrived.map(|(sent, at): (Time, Time)| at - sent).min();
                let waited = echo.unwrap_or(now - echoes.front().map_or(now, |it| it.0));
                base = base.min(waited);
                let (delay, is_answered) = (waited - base, echo.is_some());
                let (log_wait, busiest_per_s) = (waited, average);
                let reading =
                    Reading { delay, is_answered, log_wait, busiest_per_s, is_loaded: true };
                base = throttle.review(now, reading).map_or(waited, |()| base);
                grants.push_back((empty_at, throttle.share()));
                echoes.push_back((now, empty_at + MS * fault_ms(ms / 50)));
            }
        }
        Outcome { served, late }
    }

    #[test]
    fn any_overload_keeps_the_link_busy_and_its_queue_short() {
        for times in [1.1, 1.3, 1.5, 1.7, 2.0, 2.5, 3.0, 5.0, 10.0, 30.0] {
            for do_replies_queue in [false, true] {
                let outcome = offer(times, do_replies_queue, |_| 0);
                assert!(outcome.served > 93.0 && outcome.late < 5.0, "{times}: {outcome:?}");
            }
        }
    }

    #[test]
    fn a_late_second_at_a_rate_that_has_been_prompt_is_no_reason_to_give_up() {
        let mut throttle = Throttle::default();
        let spells = [(8, 150, 2500.0), (20, 1, 800.0), (20, 70, 750.0)];
        let rounds = spells.into_iter().flat_map(|(count, ms, rate)| vec![(MS * ms, rate); count]);
        for ((delay, busiest_per_s), round) in rounds.zip(0..) {
            let reading = Reading {
                delay,
                is_answered: true,
                log_wait: delay,
                busiest_per_s,
                is_loaded: true,
            };
            assert!(throttle.review(Time(0) + MS * 50 * round, reading).is_ok(), "{round}");
        }
        assert!(throttle.is_confirmed());
    }

    #[test]
    fn a_delay_that_is_not_from_load_costs_little_of_it() {
        let noise = |round: u32, most: u32| (round.pow(3).wrapping_mul(2_654_435_761) >> 16) % most;
        let after_a_spike = |round, most| if round % 100 < 6 { 80 } else { noise(round, most) };
        let faults: [&dyn Fn(u32) -> u32; 10] = [
            &|round| if round > 220 { 400 } else { 0 },
            &|round| if round > 220 { 140 } else { 0 },
            &|round| if round % 40 < 6 { 300 - round % 40 * 50 } else { 0 },
            &|round| after_a_spike(round, 40),
            &|round| after_a_spike(round, 70),
            &|round| after_a_spike(round, 80),
            &|round| if round % 20 == 0 { 300 } else { after_a_spike(round, 60) },
            &|round| after_a_spike(round, 110),
            &|round| after_a_spike(round, 150),
            &|round| after_a_spike(round, 200),
        ];
        for (number, fault) in faults.into_iter().enumerate() {
            let outcome = offer(0.5, true, fault);
            assert!(outcome.served > 80.0, "{number}: {outcome:?}");
        }
    }
}
