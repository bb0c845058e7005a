//! Whether the store shows a leader at work, and how long it must be quiet before this coordinator claims.

use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_proto::Revision;

use super::Setbacks;
use crate::CoordinatorConfig;
use crate::timing::{PRECEDENCE_LASTS, QUIET_STORE, quiet_store_for};

#[derive(Default)]
pub(crate) struct Watch {
    /// The revision that the store last showed, and when it first did.
    shown: Option<(Revision, Time)>,
    /// Whether it has seen another coordinator write.
    pub(super) has_seen_leader: bool,
    /// The last revision of a leader that said it was leaving.
    resigned_at: Option<Revision>,
    /// Until when it defers to a leader that the store does not show.
    defers_until: Time,
    precedes_until: Time,
    /// How long the store took over its last request, if that was slow.
    pub store_delay: Option<Duration>,
}

impl Watch {
    /// Gives when the store first showed it, and whether another coordinator has written since the last.
    pub(super) fn note_revision(&mut self, now: Time, revision: Revision) -> (Time, bool) {
        let has_moved = self.shown.take_if(|(shown, _)| *shown != revision).is_some();
        self.has_seen_leader |= has_moved;
        (self.shown.get_or_insert((revision, now)).1, has_moved)
    }

    pub(super) fn note_own_write(&mut self, now: Time, revision: Revision) {
        self.shown = Some((revision, now));
    }

    /// The store must be quiet for its whole time again.
    pub(super) fn restart(&mut self, now: Time) {
        self.shown.iter_mut().for_each(|(_, since)| *since = now);
    }

    /// When it may claim, if the store shows nothing more. It must have shown a revision.
    pub(super) fn claim_at(
        &self,
        now: Time,
        config: &CoordinatorConfig,
        setbacks: Setbacks,
    ) -> Time {
        let (revision, since) = self.shown.expect("the store has answered");
        if self.resigned_at == Some(revision) {
            return since;
        }
        let usual = quiet_store_for(config.rank);
        if self.rank(now, config).is_none() {
            return since + usual / 2;
        }
        // The leader's writes take longer than this read, and so would a successor's.
        let for_store = self.store_delay.unwrap_or_default() * 2;
        since + usual + QUIET_STORE * ((1 << setbacks.at(now)) - 1) + for_store
    }

    pub(super) fn handle_resigned(&mut self, now: Time, last: Revision) {
        (self.resigned_at, self.defers_until) = (Some(last), now);
    }

    /// `None` while it takes over ahead of the rest.
    pub fn rank(&self, now: Time, config: &CoordinatorConfig) -> Option<usize> {
        (now >= self.precedes_until).then_some(config.rank)
    }

    pub fn note_hearing_more(&mut self, now: Time) {
        self.precedes_until = now + PRECEDENCE_LASTS;
    }

    /// A leader says that its swaps succeed. That is news only if this store has stopped showing them.
    pub fn defer_to_leader(&mut self, now: Time) {
        if self.shown.is_none_or(|(_, since)| now - since > QUIET_STORE / 2) {
            self.defers_until = now + 2 * QUIET_STORE;
        }
    }

    /// It has just been deposed. If the store has split, it may never show by whom.
    pub fn await_successor(&mut self, now: Time, config: &CoordinatorConfig) {
        if config.is_store_shared {
            self.defers_until = self.defers_until.max(now + QUIET_STORE);
        }
    }

    pub(super) fn defers(&self, now: Time) -> bool {
        now < self.defers_until
    }

    /// Whether its store works, and shows another coordinator at work.
    pub fn sees_leader(&self, now: Time) -> bool {
        self.has_seen_leader && self.shown.is_some_and(|(_, since)| now - since < QUIET_STORE)
    }
}
