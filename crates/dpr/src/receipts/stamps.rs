//! How old a receipt is, without a wall clock.
//!
//! A request is stamped with how far the cut had got when it, or its token, was made. The cut never
//! goes back, so a new request's stamp is above every stamp that has expired, whatever any clock
//! has said. To turn a stamp into an age, a shard notes now and then which stamp is current, and
//! for how long the cluster has served.
//!
//! A receipt expires once its stamp has been out of date for the session TTL and a margin, so a
//! token is always refused before its receipt can go. A shard remembers the newest stamp that it
//! has dropped, and refuses unknown requests that are no newer. So expiry never runs a request
//! twice.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Sweep;
use crate::{Frontier, Time, Version, WallTime};

/// The first release stamped requests with 32 bits of wall-clock seconds. Starting above those makes
/// them older than any other, even if their clock was ahead.
const FIRST: u64 = 1 << 32;
/// With this many notes, a receipt outlives its retention by an eighth at most.
const NOTES_PER_RETENTION: u64 = 16;

/// Every attempt at one request carries the same stamp.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Stamp(pub u64);

impl Stamp {
    /// The stamp of a token from the first release, which was made at this wall-clock time.
    pub fn of_first_release(made: WallTime) -> Stamp {
        Stamp((made.0 / 1000).min(FIRST - 1))
    }

    /// The one that is current once this is the highest committed version.
    #[inline]
    pub fn of_version(version: Version) -> Stamp {
        Stamp(FIRST.saturating_add(version.0))
    }

    /// The version that some shard had committed when this stamp was current.
    #[inline]
    pub fn version(self) -> Version {
        Version(self.0.saturating_sub(FIRST))
    }
}

impl Frontier {
    /// The stamp for a request or a token that is made now. It goes by the highest version in
    /// the cut, which moves on while any shard commits. Finding that takes a pass over the cut.
    pub fn stamp(&self) -> Stamp {
        Stamp::of_version(self.cut.highest())
    }
}

/// Milliseconds for which a shard has served, under all of its owners, or the cluster has.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(super) struct Uptime(u64);

impl Uptime {
    pub fn since(self, earlier: Uptime) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }
}

/// Which stamps were current when. That stays true through a rollback, so it is never undone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Ages {
    /// The shard's.
    pub uptime: Uptime,
    /// Every stamp below this is older than the retention.
    pub expired_below: Stamp,
    /// By the cluster's uptime, oldest first.
    notes: VecDeque<(Uptime, Stamp)>,
    /// The moment up to which this process has counted.
    #[serde(skip)]
    counted_to: Option<Time>,
    #[serde(skip)]
    pub is_changed: bool,
}

impl Ages {
    /// Counts the time up to `now`, and returns whether it made a note. A shard that `is_empty` of
    /// receipts makes none, so it has nothing to log.
    pub fn advance(&mut self, by: Sweep, is_empty: bool) -> bool {
        let Sweep { now, stamp, retention, .. } = by;
        let counted_to = self.counted_to.get_or_insert(now);
        let elapsed_ms = (now - *counted_to).as_millis() as u64;
        *counted_to = *counted_to + Duration::from_millis(elapsed_ms);
        self.uptime.0 = self.uptime.0.saturating_add(elapsed_ms);
        if is_empty {
            return false;
        }
        let today = Uptime(by.cluster_uptime.0 / 1_000_000);
        // An earlier release dated its notes by the shard's uptime, before the cluster's count began.
        for (at, _) in self.notes.iter_mut().rev().take_while(|(at, _)| *at > today) {
            (*at, self.is_changed) = (today, true);
        }
        let gap = retention / NOTES_PER_RETENTION as u32;
        let is_due = self.notes.back().is_none_or(|&(at, _)| today.since(at) >= gap);
        if is_due {
            self.notes.push_back((today, stamp));
            self.is_changed = true;
            while let Some(&(at, stamp)) = self.notes.front()
                && today.since(at) >= retention
            {
                self.expired_below = self.expired_below.max(stamp);
                self.notes.pop_front();
            }
        }
        is_due
    }
}
