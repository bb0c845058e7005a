//! Whether the gateway is in touch with its cluster, and what a *gap* in that means for its clients.
//!
//! A gap begins when the view has gone unconfirmed for a lease, or the gateway has not run for that
//! long. By then a client may have given up, sent its write elsewhere, and followed it with others.
//! So each connection that was open during a gap is *suspect*:
//!
//! - It starts nothing until it has been read to its end, where a hang-up would be.
//! - If its client hangs up, no write of its that has no token is started or sent again.
//! - Its *backlog*, the input that may have waited through the gap, counts as sent when the gap began.
//!
//! It stays suspect for as long again as the gap lasted, since TCP may take that long to resend.
//! If a gap goes on, the gateway is *out of touch*, and cluster clients are sent away.

use std::time::Duration;

use tidemark_client_core::Core;
use tidemark_dpr::{Now, Time};

use super::tag::Tag;

/// From when a gap is noticed until the gateway is out of touch. A standby leads well within that.
const LEASES_TO_CONFIRM: u32 = 4;
/// TCP's longest pause between two attempts.
const MAX_RESEND_DELAY: Duration = Duration::from_secs(120);

/// Counts the driver's polls of its sockets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Poll(u64);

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
    /// Every socket that had input at this one has been read since.
    pub read_through: Poll,
    /// The driver may take several polls to read each such socket once. This is the first of those.
    pass_began: Option<Poll>,
    pub is_mid_pass: bool,
    /// The one after which the latest gap was noticed. It may itself have come before that gap.
    pub noticed_in: Poll,
    /// For how long the gateway had then not run.
    pub absence: Duration,
    /// Its client holds all requests until the next poll.
    is_waking: bool,
    /// When the present gap was first noticed.
    since: Option<Time>,
    /// The last moment of the latest gap, and how long that had then lasted, with any that it followed closely.
    pub seen_at: Time,
    length: Duration,
    opened_before: Time,
    suspect_until: Time,
}

impl Gaps {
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
        let Some(lease) = lease(core) else { return false };
        let (lag, absence) = (core.view_lag(now), core.absence(now).filter(|_| !self.is_waking));
        self.is_waking = absence.is_some();
        if lag <= lease && !self.is_waking {
            (self.touch, self.since) = (Touch::In, None);
            return false;
        }
        let earlier = (now.time < self.suspect_until).then(|| self.age(now.time));
        (self.seen_at, self.length) = (now.time, lag.max(absence.max(earlier).unwrap_or_default()));
        core.note_gap(now.time);
        // The kernel may have accepted a connection that the driver has yet to.
        self.opened_before = now.time + lease;
        self.suspect_until = self.suspect_until.max(now.time + lease + lag.min(MAX_RESEND_DELAY));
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

    /// Call it once the requests of clients that have hung up have been given up.
    #[inline]
    pub fn attend(&self, now: Now, core: &mut Core<Tag>) {
        if let Some(lease) = lease(core).filter(|_| !self.is_waking) {
            core.attend(now, lease);
        }
    }

    #[inline]
    pub fn needs_poll(&self) -> bool {
        self.is_waking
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

#[inline]
/// A view is confirmed only a few times a second, however short the lease.
fn lease(core: &Core<Tag>) -> Option<Duration> {
    Some(core.view()?.settings.grace())
}
