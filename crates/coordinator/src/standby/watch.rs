//! What a standby has seen of the store's revision, and when it may give up on the leader.
//!
//! Safety does not depend on this timing. If two coordinators claim the store at once, only one
//! swap succeeds.

use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_proto::{Revision, Timing};

use crate::StoreReply;

/// No store can be stopped, put back and started again between two reads as close as this.
const MAX_WATCH_GAP: Duration = Duration::from_millis(300);
/// For how long a lost lead lengthens a coordinator's takeover timeout, and how many times that
/// timeout can double.
const SETBACKS_LAST: Duration = Duration::from_secs(60);
const MAX_SETBACKS: u32 = 3;

/// The times that this coordinator has lately lost the lead of a large cluster, though it lived.
///
/// Losing the lead while alive is a sign of overload, and a takeover adds to the load, because
/// every worker joins again and repeats its reports. So each such loss doubles how long this
/// coordinator waits for the next leader. A crash does not count.
#[derive(Clone, Copy, Default)]
pub struct Setbacks {
    count: u32,
    until: Time,
}

impl Setbacks {
    pub fn note(&mut self, now: Time) {
        *self =
            Setbacks { count: (self.at(now) + 1).min(MAX_SETBACKS), until: now + SETBACKS_LAST };
    }

    fn at(self, now: Time) -> u32 {
        if now < self.until { self.count } else { 0 }
    }
}

#[derive(Default)]
pub(super) struct StoreWatch {
    /// The last revision of a leader that said it was leaving.
    pub resigned_at: Option<Revision>,
    /// Whether it has seen another coordinator write.
    pub has_seen_leader: bool,
    pub has_seen_a_record: bool,
    /// The revision that the store last showed, and when it first did.
    shown: Option<(Revision, Time)>,
    /// No leader is given up on before this, since the store itself was slow.
    excused_until: Time,
    /// When the last request was made, if it was answered.
    watched_at: Option<Time>,
    has_watched: bool,
}

impl StoreWatch {
    /// Whether this standby has seen a leader write to the store, and has read it without a gap
    /// since. Such a store cannot be an old copy, since every leader checks it first.
    pub fn is_unbroken(&self, now: Time) -> bool {
        self.has_watched && self.watched_at.is_some_and(|at| now - at <= MAX_WATCH_GAP)
    }

    /// Returns when the store first showed this revision.
    pub fn note_revision(&mut self, now: Time, revision: Revision) -> Time {
        self.has_seen_a_record |= revision > Revision::default();
        self.has_seen_leader |= self.shown.take_if(|(shown, _)| *shown != revision).is_some();
        self.shown.get_or_insert((revision, now)).1
    }

    pub fn note_reply(&mut self, now: Time, asked_at: Time, reply: &StoreReply) {
        let revision = match reply {
            StoreReply::Revision(revision) => Some(*revision),
            StoreReply::Contents(contents) => Some(contents.revision),
            _ => None,
        };
        let before = std::mem::replace(&mut self.watched_at, revision.map(|_| asked_at));
        let is_unbroken = before.is_some_and(|before| now - before <= MAX_WATCH_GAP);
        self.has_watched = match revision.zip(self.shown) {
            Some((revision, (shown, _))) if is_unbroken && revision >= shown => {
                self.has_watched || revision > shown
            }
            _ => false,
        };
    }

    /// When to claim the store if it stays at `revision`, which it has just shown.
    pub fn takeover_at(
        &mut self,
        now: Time,
        revision: Revision,
        rank: usize,
        setbacks: Setbacks,
    ) -> Time {
        let timeout = match self.resigned_at == Some(revision) {
            true => Duration::ZERO,
            false => {
                Timing::TAKEOVER_TIMEOUT * (1 << setbacks.at(now))
                    + Timing::TAKEOVER_STAGGER * rank as u32
            }
        };
        let shown_at = self.note_revision(now, revision);
        let was_slow = self.watched_at.is_some_and(|asked_at| now - asked_at > Timing::SLOW_READ);
        // Only once for each revision, or a store that is always slow would never see a takeover.
        if was_slow && self.excused_until <= shown_at + Timing::SLOW_READ {
            self.excused_until = now + Timing::SLOW_READ;
        }
        self.excused_until.max(shown_at + timeout)
    }
}
