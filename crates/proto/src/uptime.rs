//! How long the cluster has served. Tokens, receipts, recovery cuts and eras all age by this.
//!
//! Only the leader counts it, in capped steps of its monotonic clock, so a jump of a clock adds
//! one step at most, and a stop of the cluster nothing.
//! It is stored and announced like any other part of the view, so it
//! never goes back. With it comes the *horizon*: a token that is dated before that has expired.
//!
//! A token is good for at least the session TTL. It is dated by the announced uptime, and the leader
//! never counts more than [`Settings::uptime_lead`] past that. So when the uptime has passed the date by
//! the TTL and that lead, at least the TTL has been counted since the token was made.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_dpr::{Time, WallTime};

use crate::Settings;

/// Milliseconds of the cluster's uptime. It is negative for a moment before the count began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Date(pub i64);

impl std::ops::Add<Duration> for Date {
    type Output = Date;

    #[inline]
    fn add(self, span: Duration) -> Date {
        Date(self.0.saturating_add(millis(span)))
    }
}

#[inline]
fn millis(span: Duration) -> i64 {
    span.as_millis().try_into().unwrap_or(i64::MAX)
}

/// When a token was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Made {
    At(Date),
    /// By a release that did not count the uptime.
    Earlier(WallTime),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Uptime {
    pub now: Date,
    /// The oldest date that is still good.
    pub horizon: Date,
    /// When the count began, by the wall clock of the first coordinator to claim the store for it.
    pub began: Option<WallTime>,
    /// When a lower TTL last shortened the lead. Tokens from before may be dated a longer one early.
    lead_shortened: Option<Date>,
}

impl Uptime {
    /// Begins the count, unless it has begun.
    pub fn begin(&mut self, wall: WallTime, settings: &Settings) {
        if *self == Uptime::default() {
            (self.horizon, self.began) = (self.horizon_at(self.now, settings), Some(wall));
        }
    }

    pub fn note_new_settings(&mut self, old: &Settings, new: &Settings) {
        if self.began.is_some() && new.uptime_lead() < old.uptime_lead() {
            self.lead_shortened = Some(self.now);
        }
    }

    /// The horizon does not go back if the TTL has been raised, so a refusal is final.
    pub fn advanced_by(self, span: Duration, settings: &Settings) -> Uptime {
        let now = self.now + span;
        Uptime { now, horizon: self.horizon.max(self.horizon_at(now, settings)), ..self }
    }

    fn horizon_at(self, now: Date, settings: &Settings) -> Date {
        let lead = match self.lead_shortened {
            Some(then) if now <= then + settings.session_ttl => Settings::MAX_UPTIME_LEAD,
            _ => settings.uptime_lead(),
        };
        Date(now.0.saturating_sub(millis(settings.session_ttl + lead)))
    }

    /// As a reading of a monotonic clock.
    pub fn time(self) -> Time {
        Time(0) + Duration::from_millis(self.now.0.unsigned_abs())
    }

    /// An earlier release's token keeps the age that it had when the count began. Only wall clocks can
    /// tell that, so the earlier of two decides: the coordinator's then, and the reader's now.
    #[inline]
    pub fn date_of(self, made: Made, wall: WallTime) -> Date {
        match made {
            Made::At(date) => date,
            Made::Earlier(made) => {
                let age_ms = self.began.unwrap_or(made).min(wall).0.saturating_sub(made.0);
                Date(0i64.saturating_sub_unsigned(age_ms))
            }
        }
    }
}
