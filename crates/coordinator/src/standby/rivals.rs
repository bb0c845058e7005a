//! The other coordinators' claims, as the witnesses' promises and their own notices show them.

use tidemark_dpr::Time;
use tidemark_proto::Term;

use super::setbacks::MAX_SETBACKS;
use crate::CoordinatorConfig;
use crate::timing::{CLAIM_NOTICE_EVERY, CLAIM_NOTICES_LAST, quiet_store_for};

#[derive(Default)]
pub(super) struct Rivals {
    /// The highest term that a witness has promised.
    promised: Term,
    /// The highest that is no claim under way: it is on a record, or this coordinator's own, or has
    /// been waited for.
    settled: Term,
    /// How many it has waited for. Each gets twice as long, so that one finishes on slow disks too.
    count: u32,
    until: Time,
    /// When this coordinator last took a term, and when it is next to tell the others of that.
    claimed_at: Time,
    notice_at: Time,
}

impl Rivals {
    pub fn note_promise(&mut self, term: Term) {
        self.promised = self.promised.max(term);
    }

    pub fn note_record(&mut self, term: Term) {
        self.settled = self.settled.max(term);
    }

    pub fn outrank(&self, term: Term) -> bool {
        self.promised > term
    }

    pub fn are_awaited(&self, now: Time) -> bool {
        now < self.until
    }

    /// Waits for a claim that is newer than the `stored` term, or that has outranked this coordinator's.
    pub fn review(
        &mut self,
        now: Time,
        config: &CoordinatorConfig,
        stored: Term,
        is_outranked: bool,
    ) {
        if config.is_store_shared && (is_outranked || self.promised > self.settled.max(stored)) {
            self.until = now + quiet_store_for(config.rank) * (1 << self.count.min(MAX_SETBACKS));
            (self.count, self.settled) = (self.count + 1, self.promised);
        }
    }

    pub fn take_term(&mut self, now: Time, config: &CoordinatorConfig, stored: Term) -> Term {
        let term = Term { number: self.promised.max(stored).number + 1, id: config.term_id(now) };
        (self.promised, self.settled) = (term, term);
        (self.claimed_at, self.notice_at) = (now, now + CLAIM_NOTICE_EVERY);
        term
    }

    /// Whether it is time to tell the others of that term. While the witnesses sync, the store shows
    /// them nothing, and each would depose it with a claim that is just as slow.
    pub fn poll_notice(&mut self, now: Time) -> bool {
        let is_due = now >= self.notice_at && now - self.claimed_at < CLAIM_NOTICES_LAST;
        if is_due {
            self.notice_at = now + CLAIM_NOTICE_EVERY;
        }
        is_due
    }

    /// It waits for that claim, and gives up its own if that is of a lower term.
    pub fn handle_notice(&mut self, now: Time, config: &CoordinatorConfig, term: Term) {
        if term >= self.promised {
            (self.promised, self.settled) = (term, term);
            self.until = self.until.max(now + quiet_store_for(config.rank));
        }
    }
}
