//! One shard's requests: the slots that they are sent in, and the queue for those slots.
//!
//! A lane is open until its shard says `Busy` or its link breaks. Then it pauses, and *probes* with
//! one request at a time until one is served, so a struggling shard is not buried in repeats. A
//! commit ends a pause that `Busy` caused. A refused request keeps its place in the queue.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::cache::prefetch_bytes;
use tidemark_dpr::{Epoch, MAX_SLOTS, Time};
use tidemark_proto::Busy;

use super::lists::{List, Nodes};
use super::peers::PeerId;
use super::table::{Key, Ticket};

const LONGEST_PAUSE: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    pub epoch: Epoch,
    pub peer: PeerId,
}

/// Whether the shard may be keeping a slot's replies in memory of their own.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Kept {
    Never,
    /// It has had such replies since the slots were last tidied.
    Fresh,
    Idle,
    /// The shard has been told to drop them, though that message may be lost.
    Released,
}

#[derive(Clone, Copy)]
struct ReceiptSlot {
    holder: Option<Key>,
    /// If it has no holder. The last free slot names the first that has not been made.
    next_free: u16,
}

#[derive(Default)]
#[repr(align(64))]
pub struct Lane {
    pub route: Option<Route>,
    pub in_flight: u16,
    pub paused_until: Option<Time>,
    is_probing: bool,
    /// How many pauses `Busy` has caused in a row.
    refusals: u32,
    serial: u64,
    slots: Vec<ReceiptSlot>,
    /// By slot.
    kept: Vec<Kept>,
    /// Slots are reused newest first, so that few of them, and so few receipts, are ever in use.
    first_free: u16,
    /// Requests that hold a slot and are to be sent again, by serial, which is to say oldest first.
    returned: BTreeMap<u64, Key>,
    /// Requests without a slot, oldest first.
    waiting: List,
    turns: Turns,
}

/// Which request probes next.
#[derive(Default)]
struct Turns {
    follows_commit: bool,
    was_oldest: bool,
    /// Requests with a slot and without one alternate.
    is_for_new: bool,
    /// Requests with a slot take turns by serial number, and this one went last.
    serial: u64,
}

impl Lane {
    #[inline(always)]
    fn is_open(&self) -> bool {
        self.route.is_some()
            && self.paused_until.is_none()
            && (!self.is_probing || self.in_flight == 0)
    }

    #[inline(always)]
    fn has_room(&self) -> bool {
        usize::from(self.first_free) < MAX_SLOTS
    }

    #[inline(always)]
    pub fn admits(&self, has_ticket: bool) -> bool {
        self.is_open() && (has_ticket || self.has_room())
    }

    #[inline]
    pub fn push(&mut self, nodes: &mut Nodes, key: Key, ticket: Option<Ticket>) {
        match ticket {
            Some(ticket) => _ = self.returned.insert(ticket.serial, key),
            None => nodes.push(&mut self.waiting, key),
        }
    }

    pub fn remove(&mut self, nodes: &mut Nodes, key: Key, ticket: Option<Ticket>) {
        match ticket {
            Some(ticket) => _ = self.returned.remove(&ticket.serial),
            None => nodes.remove(&mut self.waiting, key),
        }
    }

    /// Takes all that waits, oldest first.
    pub fn take_all(&mut self, nodes: &mut Nodes) -> Vec<Key> {
        let returned = std::mem::take(&mut self.returned).into_values();
        returned.chain(std::iter::from_fn(|| nodes.pop(&mut self.waiting))).collect()
    }

    #[inline]
    pub fn has_queue(&self) -> bool {
        !self.waiting.is_empty() || !self.returned.is_empty()
    }

    pub fn oldest(&self) -> Option<Key> {
        self.returned.first_key_value().map(|(_, &key)| key).or(self.waiting.first())
    }

    /// Takes the next request that the lane would admit.
    #[inline]
    pub fn pop_ready(&mut self, nodes: &mut Nodes) -> Option<Key> {
        let has_new = !self.waiting.is_empty() && self.has_room();
        if (!has_new && self.returned.is_empty()) || !self.is_open() {
            return None;
        }
        if self.is_probing && self.refusals > 0 {
            return self.pop_probe(nodes, has_new);
        }
        self.pop_oldest(nodes)
    }

    #[inline]
    fn pop_oldest(&mut self, nodes: &mut Nodes) -> Option<Key> {
        self.returned.pop_first().map(|(_, key)| key).or_else(|| nodes.pop(&mut self.waiting))
    }

    /// Chooses the request that probes a paused lane. Every second probe is the oldest request, so
    /// that it gets the room that a commit makes. The other requests take turns in between, since a
    /// refusal may concern one request alone: a write that is refused for lack of memory must not
    /// block the delete that would make room for it.
    #[cold]
    fn pop_probe(&mut self, nodes: &mut Nodes, has_new: bool) -> Option<Key> {
        let Turns { follows_commit, was_oldest, is_for_new, serial } = &mut self.turns;
        *was_oldest = std::mem::take(follows_commit) && !*was_oldest;
        if *was_oldest {
            return self.pop_oldest(nodes);
        }
        let is_for_new = std::mem::replace(is_for_new, !*is_for_new);
        let next = self.returned.range(*serial + 1..).chain(&self.returned).next();
        match next.filter(|_| !(has_new && is_for_new)) {
            Some((&next, _)) => {
                *serial = next;
                self.returned.remove(&next)
            }
            None => nodes.pop(&mut self.waiting),
        }
    }

    /// A commit may have made room.
    pub fn note_commit(&mut self) {
        self.turns.follows_commit = true;
    }

    #[inline(always)]
    pub fn take_ticket(&mut self, key: Key) -> Ticket {
        let slot = self.first_free;
        if usize::from(slot) == self.slots.len() {
            self.slots.push(ReceiptSlot { holder: None, next_free: slot + 1 });
            self.kept.push(Kept::Never);
        }
        let ReceiptSlot { holder, next_free } = &mut self.slots[usize::from(slot)];
        assert!(holder.replace(key).is_none(), "a slot is given back once");
        self.first_free = *next_free;
        prefetch_bytes(self.slots.as_ptr().wrapping_add(self.first_free.into()), 1);
        self.serial += 1;
        Ticket { slot, serial: self.serial }
    }

    #[inline(always)]
    pub fn give_back(&mut self, Ticket { slot, .. }: Ticket) {
        let next_free = std::mem::replace(&mut self.first_free, slot);
        self.slots[usize::from(slot)] = ReceiptSlot { holder: None, next_free };
    }

    #[inline(always)]
    pub fn holder(&self, slot: u16) -> Option<Key> {
        self.slots.get(usize::from(slot))?.holder
    }

    pub fn slots(&self) -> std::ops::Range<u16> {
        0..self.slots.len() as u16
    }

    #[inline]
    pub fn note_kept(&mut self, slot: u16) {
        self.kept[usize::from(slot)] = Kept::Fresh;
    }

    /// What was sent to the shard may not have arrived. Returns whether a slot is to be released.
    pub fn doubt_releases(&mut self) -> bool {
        let used = self.kept.iter_mut().filter(|kept| **kept != Kept::Never);
        used.map(|kept| *kept = Kept::Fresh).count() > 0
    }

    /// Releases each free slot that has had no such replies since the last call, giving it with a
    /// serial that none of its requests so far exceeds. Returns whether any slot is left to release.
    pub fn tidy(&mut self, mut release: impl FnMut(Route, Ticket)) -> bool {
        for ((slot, kept), holder) in (0..).zip(&mut self.kept).zip(&self.slots) {
            match (*kept, holder, self.route) {
                (Kept::Fresh, ..) => *kept = Kept::Idle,
                (Kept::Idle, ReceiptSlot { holder: None, .. }, Some(route)) => {
                    *kept = Kept::Released;
                    release(route, Ticket { slot, serial: self.serial });
                }
                _ => {}
            }
        }
        self.kept.contains(&Kept::Idle)
    }

    /// The shard said `Busy`. Returns how long to pause, unless the lane is paused already.
    pub fn refused(&mut self, why: Busy) -> Option<Duration> {
        self.paused_until.is_none().then(|| {
            let pause = why.wait() * (1 << self.refusals.min(8));
            self.refusals = self.refusals.wrapping_add(1);
            pause.min(LONGEST_PAUSE)
        })
    }

    pub fn was_refused(&self) -> bool {
        self.refusals > 0
    }

    /// The shard ran a request. During a pause this is ignored, since the request came before the
    /// refusal.
    #[inline(always)]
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
        self.turns = Turns::default();
    }
}
