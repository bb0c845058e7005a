//! Decides what counts: the measured window, cut into ticks.
//!
//! The rate counts answers that arrive inside the window. Reply times count every answer from its
//! start on, however late, so the slowest operations cannot fall off the end.

use std::time::{Duration, Instant};

use tidemark_dpr::Time;

use crate::report::{RealmTally, Recorder, Tally, Tick};

/// A run's times. Warm-up begins at zero.
#[derive(Clone, Copy, Debug)]
pub struct Window {
    pub zero: Instant,
    pub start: Time,
    pub end: Time,
    pub tick: Duration,
}

impl Window {
    #[inline]
    pub fn now(&self) -> Time {
        Time(self.zero.elapsed().as_nanos() as u64)
    }

    /// The share of the rate that is offered. It climbs through the first half of the warm-up, as
    /// an evening's does, so that the cluster has met the load before it is measured under it.
    pub fn ramp(&self, time: Time) -> f64 {
        if 2 * time.0 >= self.start.0 { 1.0 } else { 0.5 + time.0 as f64 / self.start.0 as f64 }
    }

    #[inline]
    pub fn holds(&self, time: Time) -> bool {
        self.start <= time && time < self.end
    }
}

pub struct Meter {
    pub tally: Tally,
    pub window: Window,
    /// When the warm-up or the open tick ends.
    closes: Time,
    reply_us: Recorder,
    commit_us: Recorder,
    realm_commit_us: Vec<Recorder>,
    purchase_wait_us: Recorder,
    small_reply_us: Recorder,
    /// The last answer, or the last moment at which none was owed.
    quiet_since: Time,
    longest_gap_us: u64,
}

#[inline]
fn microseconds(from: Time, to: Time) -> u64 {
    to.0.saturating_sub(from.0).div_ceil(1_000)
}

impl Meter {
    pub fn new(window: Window, realms: usize) -> Meter {
        Meter {
            tally: Tally { realms: vec![RealmTally::default(); realms], ..Tally::default() },
            window,
            closes: window.start,
            reply_us: Recorder::default(),
            commit_us: Recorder::default(),
            realm_commit_us: vec![Recorder::default(); if realms > 1 { realms } else { 0 }],
            purchase_wait_us: Recorder::default(),
            small_reply_us: Recorder::default(),
            quiet_since: Time(0),
            longest_gap_us: 0,
        }
    }

    /// Reads the clock. What is recorded next belongs to the tick of this time.
    #[inline]
    pub fn now(&mut self) -> Time {
        let now = self.window.now();
        while now >= self.closes {
            let tick = self.take_tick();
            if self.closes > self.window.start {
                self.tally.ticks.push(tick);
            }
            self.closes = match self.closes < self.window.end {
                true => self.window.end.min(self.closes + self.window.tick),
                false => crate::schedule::NEVER,
            };
        }
        now
    }

    fn take_tick(&mut self) -> Tick {
        let longest_gap_us = std::mem::take(&mut self.longest_gap_us);
        Tick { reply_us: self.reply_us.take(), commit_us: self.commit_us.take(), longest_gap_us }
    }

    /// An operation is sent while no other is in flight.
    #[inline]
    pub fn start_waiting(&mut self, now: Time) {
        self.quiet_since = now;
    }

    #[inline]
    pub fn reply(&mut self, due: Time, now: Time) {
        self.reply_us.record(microseconds(due, now), 1);
        if now > self.quiet_since {
            self.longest_gap_us = self.longest_gap_us.max(microseconds(self.quiet_since, now));
            self.quiet_since = now;
        }
    }

    pub fn small_reply(&mut self, due: Time, now: Time) {
        if now >= self.window.start {
            self.small_reply_us.record(microseconds(due, now), 1);
        }
    }

    /// Operations that the run ended without sending. Their replies would have come after `now`.
    pub fn unsent(&mut self, due: Time, now: Time, operations: u64) {
        self.tally.unsent_ops += operations;
        self.reply_us.record(microseconds(due, now), operations);
    }

    #[inline]
    pub fn offer(&mut self, due: Time, operations: f64) {
        if self.window.holds(due) {
            self.tally.offered_ops += operations;
        }
    }

    #[inline]
    pub fn commit(&mut self, replied: Time, now: Time, realm: u32, operations: u32) {
        if replied >= self.window.start {
            self.commit_us.record(microseconds(replied, now), operations.into());
            if let Some(recorder) = self.realm_commit_us.get_mut(realm as usize) {
                recorder.record(microseconds(replied, now), operations.into());
            }
        }
    }

    pub fn purchase(&mut self, replied: Time, now: Time) {
        if replied >= self.window.start {
            self.purchase_wait_us.record(microseconds(replied, now), 1);
        }
    }

    /// Call it once the window has ended.
    pub fn finish(mut self) -> Tally {
        self.tally.overtime = self.take_tick();
        self.tally.purchase_wait_us = self.purchase_wait_us.take();
        self.tally.small_reply_us = self.small_reply_us.take();
        for (realm, recorder) in self.tally.realms.iter_mut().zip(&mut self.realm_commit_us) {
            realm.commit_us = recorder.take();
        }
        self.tally
    }
}
