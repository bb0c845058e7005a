//! How a coordinator learns patience from takeovers that were not needed.

use tidemark_dpr::Time;

use crate::timing::SETBACKS_LAST;

/// How many times a coordinator's timeouts can double.
pub(super) const MAX_SETBACKS: u32 = 3;

/// The times that this coordinator has lately lost the lead of a large cluster, though it lived.
///
/// That is the mark of an overload, which a takeover only adds to: every worker joins again and
/// repeats its reports. So each one doubles how long it gives the next leader. A crash leaves no mark.
#[derive(Clone, Copy, Default)]
pub(crate) struct Setbacks {
    count: u32,
    until: Time,
}

impl Setbacks {
    pub fn note(&mut self, now: Time) {
        *self =
            Setbacks { count: (self.at(now) + 1).min(MAX_SETBACKS), until: now + SETBACKS_LAST };
    }

    pub fn at(self, now: Time) -> u32 {
        if now < self.until { self.count } else { 0 }
    }
}
