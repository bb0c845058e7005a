//! How long ago a request's stamp was current, as far as this worker has seen.
//!
//! An attempt at a `CHAIN ONCE` that a pause or the network has held up could find that the outcome of a
//! later one has expired. So an old one opens no chain. A sender that still wants it sends it again.

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_dpr::{Stamp, Time};

/// An attempt is old after this, or after half of its name's seconds if that is less.
const MAX_AGE: Duration = Duration::from_secs(10);

/// When each stamp was first seen, oldest first.
#[derive(Default)]
pub(super) struct Stamps(VecDeque<(Time, Stamp)>);

impl Stamps {
    pub fn note(&mut self, now: Time, current: Stamp) {
        if self.0.back().is_none_or(|&(_, last)| last < current) {
            self.0.push_back((now, current));
        }
        while self.0.get(1).is_some_and(|&(seen, _)| now - seen >= MAX_AGE) {
            self.0.pop_front();
        }
    }

    pub fn is_old(&self, now: Time, stamp: Stamp, lifetime: Duration) -> bool {
        let next = self.0.get(self.0.partition_point(|&(_, it)| it <= stamp));
        next.is_some_and(|&(seen, _)| now - seen >= MAX_AGE.min(lifetime / 2))
    }
}
