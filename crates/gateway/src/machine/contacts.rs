//! Asking the driver, a few times a second, whether the [untimed](crate::client::TimeoutPolicy) clients are still there.

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_client_core::Core;
use tidemark_dpr::{Now, Time};

use super::Gateway;
use crate::connection::Contact;
use crate::thread::{ConnectionId, Tag};

const REVIEW_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Contacts {
    pub untimed: BTreeSet<ConnectionId>,
    review_at: Time,
    is_due: bool,
    /// After a pause: some client is neither seen nor given up yet.
    is_undecided: bool,
}

impl Contacts {
    #[inline]
    pub fn tick(&mut self, now: Time) {
        if self.alarm().is_some_and(|at| at <= now) {
            (self.is_due, self.review_at) = (true, now + REVIEW_EVERY);
        }
    }

    #[inline]
    pub fn alarm(&self) -> Option<Time> {
        if self.is_undecided {
            return Some(Time(0));
        }
        (!self.untimed.is_empty()).then_some(self.review_at)
    }
}

impl Gateway {
    /// Times out the commands of untimed clients that may have gone. Call it after each
    /// [`advance`](Self::advance).
    #[inline]
    pub fn review_contacts(
        &mut self,
        now: Now,
        core: &mut Core<Tag>,
        mut ask: impl FnMut(ConnectionId) -> Contact,
    ) {
        if !std::mem::take(&mut self.contacts.is_due) {
            return;
        }
        self.contacts.is_undecided = false;
        for id in self.contacts.untimed.clone() {
            let (slot, mut turn) = self.slot_and_turn(now, core, id);
            let is_decided = slot.connection.review_contact(&mut turn, || ask(id));
            if !slot.connection.conversation.client.is_untimed() {
                self.wake(id);
            }
            self.contacts.is_undecided |= !is_decided;
        }
        core.tick(now);
    }
}
