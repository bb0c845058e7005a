//! Whether the gateway is in touch with its cluster, and what a *gap* in that means for its clients.
//!
//! A gap begins when the view has gone unconfirmed for a lease, or the gateway has not run for that long.
//! A socket that is empty and open then proves little, since a hang-up may lie behind input that is still on its way.
//! So each connection that was open during a gap is *suspect*:
//!
//! - Its client is not [seen](tidemark_client_core::Sighting) until it has been read to its end.
//! - If its client hangs up, it may have done so at any time.
//! - Its *backlog*, the input that may have waited through the gap, counts as sent when the gap began.
//!
//! It stays suspect for as long again as the gap lasted, since TCP may take that long to resend.
//! If a gap goes on, the gateway is *out of touch*, and cluster clients are sent away.

use std::time::Duration;

use tidemark_client_core::Core;
use tidemark_dpr::{Now, Time};
use tidemark_proto::Moment;

use super::tag::Tag;

/// From when a gap is noticed until the gateway is out of touch. A standby leads well within that.
const LEASES_TO_CONFIRM: u32 = 4;
/// TCP's longest pause between two attempts.
const MAX_RESEND_DELAY: Duration = Duration::from_secs(120);

/// Counts the driver's polls of its sockets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Poll(u64);

impl Poll {
    pub fn next(self) -> Poll {
        Poll(self.0 + 1)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Touch {
    #[default]
    In,
    /// Its view is old enough, but it was not running, and has yet to ask.
    Unsure,
    Out,
}

#[derive(Default)]
pub struct Gaps {
    pub touch: Touch,
    pub poll: Poll,
    /// A reading of the clock from before that poll. A socket of which the poll said nothing was unchanged until then.
    pub looked_at: Moment,
    /// The reading that followed it.
    turn_at: Option<Moment>,
    /// The longest time between two turns, since there was last a lease to judge it by.
    longest_absence: Duration,
    /// Every socket that had input at this one has been read since.
    pub read_through: Poll,
    /// The driver may take several polls to read each such socket once. This is the first of those.
    pass_began: Option<Poll>,
    pub is_mid_pass: bool,
    /// The one after which the latest gap was noticed. It may itself have come before that gap.
    pub noticed_in: Poll,
    /// For how long the gateway had then not run.
    pub absence: Duration,
    /// It had not run for a lease before the latest poll, so it needs another at once.
    pub is_waking: bool,
    /// When the present gap was first noticed.
    since: Option<Time>,
    /// The last moment of the latest gap, and how long that had then lasted, with any that it followed closely.
    pub seen_at: Time,
    length: Duration,
    opened_before: Time,
    suspect_until: Time,
}

impl Gaps {
    /// A gateway may be made only when its first client comes. It was absent while that one waited.
    pub fn begin(&mut self, at: Moment) {
        self.turn_at.get_or_insert(at);
    }

    /// Call it once after each poll. Returns whether it has noticed a gap.
    #[inline]
    pub fn review(&mut self, now: Now, core: &mut Core<Tag>) -> bool {
        self.poll.0 += 1;
        let began = self.pass_began.take().unwrap_or(self.poll);
        if self.is_mid_pass {
            self.pass_began = Some(began);
        } else {
            self.read_through = began;
        }
        let moment = core.moment(now);
        let before = self.turn_at.replace(moment);
        self.looked_at = before.unwrap_or(Moment::LONG_AGO);
        self.longest_absence = self.longest_absence.max(moment - before.unwrap_or(moment));
        let Some(lease) = lease(core) else { return false };
        let lag = core.view_lag(now);
        let absence = Some(std::mem::take(&mut self.longest_absence)).filter(|&it| it > lease);
        self.is_waking = absence.is_some();
        if lag <= lease && !self.is_waking {
            (self.touch, self.since) = (Touch::In, None);
            return false;
        }
        let earlier = (now.time < self.suspect_until).then(|| self.age(now.time));
        (self.seen_at, self.length) = (now.time, lag.max(absence.max(earlier).unwrap_or_default()));
        // The kernel may have accepted a connection that the driver has yet to.
        self.opened_before = now.time + lease;
        self.suspect_until = self
            .suspect_until
            .max(now.time + lease + lag.max(absence.unwrap_or_default()).min(MAX_RESEND_DELAY));
        let is_new = self.is_waking || self.since.is_none();
        if is_new {
            (self.noticed_in, self.absence) = (self.poll, absence.unwrap_or_default());
        }
        let timeout = lease * LEASES_TO_CONFIRM;
        self.touch = match *self.since.get_or_insert(now.time) {
            since if now.time >= since + timeout => Touch::Out,
            _ if lag > lease + timeout => Touch::Unsure,
            _ => Touch::In,
        };
        is_new
    }

    /// How long ago the latest gap began.
    pub fn age(&self, now: Time) -> Duration {
        self.length + (now - self.seen_at)
    }

    #[inline]
    pub fn suspects(&self, opened_at: Time, now: Time) -> bool {
        now < self.suspect_until && opened_at < self.opened_before
    }
}

/// A view is confirmed only a few times a second, however short the lease.
#[inline]
fn lease(core: &Core<Tag>) -> Option<Duration> {
    Some(core.view()?.settings.grace())
}
