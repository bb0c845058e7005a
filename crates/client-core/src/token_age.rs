//! Dating tokens, and judging their age, by a view that may lag.
//!
//! The horizon never goes back, so any view can show that a token has expired. To show that it has
//! not, the view must be recent enough. This process's clocks say only how far the view may lag. So a
//! clock that jumps can make a token wait for a confirmation, but cannot end it.
//!
//! A native client hands a session over without waiting for that. Time in which it has not heard
//! from the cluster counts as idle instead, and once that is the whole TTL it gives no token.

use std::time::Duration;

use tidemark_dpr::Now;
use tidemark_dpr::probe::planted;
use tidemark_proto::{Date, Made, View};

use super::Core;
use super::subscription::MAX_SILENCE;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TokenAge {
    Good,
    Expired,
    /// A newer view may show that it has expired.
    InDoubt,
}

/// All of these need a view.
impl<T> Core<T> {
    /// A token has not been idle for the time that a session has `held` it.
    #[inline]
    pub fn token_age(&self, now: Now, made: Made, held: Duration) -> TokenAge {
        let View { uptime, settings, .. } = self.dating_view();
        let (date, lag) = (uptime.date_of(made, now.wall) + held, self.subscription.lag(now));
        let may_have_missed_it =
            || lag > MAX_SILENCE && date < uptime.horizon + lag + settings.uptime_lead();
        if date < uptime.horizon {
            TokenAge::Expired
        } else if (!self.subscription.was_confirmed || may_have_missed_it())
            && !planted("judge a token by an old view")
        {
            TokenAge::InDoubt
        } else {
            TokenAge::Good
        }
    }

    /// The date for a token that is made now.
    #[inline]
    pub fn token_date(&self, now: Now) -> Date {
        let View { uptime, settings, .. } = self.dating_view();
        uptime.now + self.subscription.lag(now).min(settings.max_view_lag())
    }

    /// Whether a token that is made now would live for the session TTL.
    #[inline]
    pub fn may_make_token(&self, now: Now) -> bool {
        self.subscription.was_confirmed
            && self.subscription.lag(now) <= self.dating_view().settings.max_view_lag()
    }

    /// Whether a token that is made now may have expired already.
    pub fn is_too_far_behind_for_a_token(&self, now: Now) -> bool {
        let settings = &self.dating_view().settings;
        self.subscription.lag(now) >= settings.session_ttl + settings.max_view_lag()
    }

    #[inline]
    fn dating_view(&self) -> &View {
        self.view().expect("tokens are read and written with a view's key")
    }
}
