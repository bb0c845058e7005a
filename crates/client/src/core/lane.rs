//! One shard's requests: the slots that they are sent in, and the queue for those slots.
//!
//! A lane is open until its shard says `Busy` or its link breaks. Then it pauses, and *probes* with
//! one request at a time until one is served, so a struggling shard is not buried in repeats. News
//! of a commit ends a pause that `Busy` caused.

use std::time::Duration;

use tidemark_dpr::{MAX_SLOTS, Tenure, Time};

use super::lists::{Chains, List};
use super::peers::PeerId;
use super::table::{Key, Ticket};

const FIRST_PAUSE: Duration = Duration::from_millis(2);
const LONGEST_PAUSE: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    pub tenure: Tenure,
    pub peer: PeerId,
}

#[derive(Default)]
pub struct Lane {
    pub route: Option<Route>,
    pub in_flight: u16,
    pub paused_until: Option<Time>,
    is_probing: bool,
    /// How many pauses `Busy` has caused in a row.
    refusals: u32,
    serial: u64,
    slots: Vec<Option<Key>>,
    /// Reused newest first, so that few slots, and so few receipts, are ever in use.
    free: Vec<u16>,
    /// Requests that hold a slot and are to be sent again.
    returned: List,
    /// Requests without a slot, oldest first.
    waiting: List,
}

impl Lane {
    #[inline]
    fn is_open(&self) -> bool {
        self.route.is_some()
            && self.paused_until.is_none()
            && (!self.is_probing || self.in_flight == 0)
    }

    #[inline]
    fn has_room(&self) -> bool {
        !self.free.is_empty() || self.slots.len() < MAX_SLOTS
    }

    #[inline]
    pub fn admits(&self, has_ticket: bool) -> bool {
        self.is_open() && (has_ticket || self.has_room())
    }

    #[inline]
    pub fn queue(&mut self, has_ticket: bool) -> &mut List {
        if has_ticket { &mut self.returned } else { &mut self.waiting }
    }

    /// Takes the next request that the lane would admit.
    #[inline]
    pub fn pop_ready(&mut self, chains: &mut Chains) -> Option<Key> {
        let has_new = !self.waiting.is_empty() && self.has_room();
        if (!has_new && self.returned.is_empty()) || !self.is_open() {
            return None;
        }
        // Old and new take turns to probe. A write that is refused for want of memory must not
        // keep out the delete that would make room for it.
        let is_turn_of_new =
            self.is_probing && self.refusals > 0 && self.refusals.is_multiple_of(2);
        let takes_new = has_new && (is_turn_of_new || self.returned.is_empty());
        chains.pop(self.queue(!takes_new))
    }

    #[inline]
    pub fn take_ticket(&mut self, key: Key) -> Ticket {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u16 - 1
        });
        self.slots[usize::from(slot)] = Some(key);
        self.serial += 1;
        Ticket { slot, serial: self.serial }
    }

    #[inline]
    pub fn give_back(&mut self, ticket: Ticket) {
        self.slots[usize::from(ticket.slot)] = None;
        self.free.push(ticket.slot);
    }

    #[inline]
    pub fn holder(&self, slot: u16) -> Option<Key> {
        *self.slots.get(usize::from(slot))?
    }

    pub fn slots(&self) -> std::ops::Range<u16> {
        0..self.slots.len() as u16
    }

    /// The shard said `Busy`. Returns how long to pause, unless the lane is paused already.
    pub fn refused(&mut self) -> Option<Duration> {
        self.paused_until.is_none().then(|| {
            let pause = FIRST_PAUSE * (1 << self.refusals.min(8));
            self.refusals = self.refusals.wrapping_add(1);
            pause.min(LONGEST_PAUSE)
        })
    }

    pub fn was_refused(&self) -> bool {
        self.refusals > 0
    }

    /// The shard answered. During a pause that is old news, from before the refusal.
    #[inline]
    pub fn served(&mut self) {
        if self.is_probing && self.paused_until.is_none() {
            self.reopen();
        }
    }

    pub fn pause(&mut self, until: Time) {
        (self.paused_until, self.is_probing) = (Some(until), true);
    }

    pub fn reopen(&mut self) {
        (self.paused_until, self.is_probing, self.refusals) = (None, false, 0);
    }
}
