//! Receipts of token sessions.
//!
//! A receipt is *released* when the session's next request shows that the reply arrived, and leaves
//! only a tombstone. But if a request is known to have been sent twice, its receipt is *pinned*
//! until the session expires, because the other attempt may arrive at any time, even after a
//! rollback. So unlike a slot, it is undone exactly.
//!
//! A version changes thousands of receipts, and no request is answered while it is sealed. So each
//! change is written out as it is made, while the receipt is in the cache.

use indexmap::map::Entry as Place;
use serde::{Deserialize, Serialize};

use super::replies::Replies;
use super::slots::Slot;
use super::stamps::{Ages, Uptime};
use super::tombstones::{Added, Tombstone, Tombstones};
use super::{Attempt, Claim, Entry, Journal, Stamp, Table, Verdict, shrink, table_bytes};
use crate::probe::{planted, reached};
use crate::{SessionId, Version};

/// A version's lists start as long as the last one's, up to this.
const MAX_RESERVED_CHANGES: usize = 4096;
/// About what a change takes in the log.
const ENTRY_BYTES: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Receipt {
    number: u64,
    fingerprint: u32,
    pub stamp: Stamp,
    version: Version,
    is_pinned: bool,
    /// The version in which a repeat pinned it, if one did. It is not logged, since whatever is
    /// loaded from a log is committed.
    #[serde(skip)]
    pinned_in: Version,
    replies: Replies,
    /// Whether it is among the open version's `unlogged`, which has saved it as it was before.
    #[serde(skip)]
    is_dirty: bool,
}

/// What one version changed, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Changes {
    /// Receipts as they were before.
    saved: Vec<(SessionId, Option<Receipt>)>,
    tombstones: Vec<Added>,
    /// Its entries so far, until it is sealed.
    log: Vec<u8>,
    /// Receipts with long replies. Most are soon released, so only those that last are logged.
    unlogged: Vec<SessionId>,
    /// The replies that `saved` keeps alive.
    heap_bytes: usize,
}

impl Changes {
    pub fn is_empty(&self) -> bool {
        self.saved.is_empty()
    }

    /// Those whose receipts were changed, some of them more than once.
    pub fn sessions(&self) -> impl Iterator<Item = SessionId> {
        self.saved.iter().map(|&(id, _)| id)
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        let lists = size_of_val(&self.saved[..]) + size_of_val(&self.tombstones[..]);
        lists + self.log.len() + self.heap_bytes
    }

    fn write(&mut self, entry: Entry<&Slot, &Receipt, &Ages>) {
        Journal(&mut self.log).write(entry);
    }

    /// Logs a receipt as it now is, or sees that the seal does.
    #[inline]
    fn note(&mut self, id: SessionId, receipt: &mut Receipt) {
        receipt.is_dirty = receipt.replies.heap_bytes() > 0;
        if receipt.is_dirty {
            self.unlogged.push(id);
        } else {
            self.write(Entry::Session(id, Some(receipt)));
        }
    }

    fn save(&mut self, id: SessionId, receipt: Receipt) {
        if !receipt.is_dirty {
            self.heap_bytes += receipt.replies.heap_bytes();
            self.saved.push((id, Some(receipt)));
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Sessions {
    pub receipts: Table<SessionId, Receipt>,
    pub tombstones: Tombstones,
    /// The open version's.
    pub changes: Changes,
    /// The replies in `receipts`.
    heap_bytes: usize,
}

impl Sessions {
    #[inline]
    pub fn memory_bytes(&self) -> usize {
        table_bytes(&self.receipts) + self.heap_bytes + self.tombstones.memory_bytes()
    }

    /// `None` if nothing is remembered of the request. A repeat pins its receipt.
    pub fn check(&mut self, id: SessionId, claim: &Claim, open: Version) -> Option<Verdict<'_>> {
        let Some(receipt) = self.receipts.get_mut(&id) else {
            if !self.tombstones.covers(Tombstone::new(id, claim.number), claim.stamp) {
                return None;
            }
            reached("receipts: a tombstone refuses a late attempt");
            return Some(Verdict::Stale);
        };
        if claim.number > receipt.number || planted("apply a retry twice") {
            return Some(Verdict::New);
        }
        if claim.number < receipt.number
            || claim.fingerprint != receipt.fingerprint
            || receipt.replies.get().is_none()
        {
            reached("receipts: an attempt arrives after its caller has moved on");
            return Some(Verdict::Stale);
        }
        if !receipt.is_pinned {
            reached("receipts: a repeat pins one");
            self.changes.save(id, receipt.clone());
            (receipt.is_pinned, receipt.pinned_in) = (true, open);
            self.changes.note(id, receipt);
        }
        // Not the open version: if each commit outlasts a timeout, no retry would ever be answered.
        let version = match claim.attempt {
            Attempt::Retry => receipt.version.max(receipt.pinned_in),
            Attempt::First | Attempt::Again => receipt.version,
        };
        Some(Verdict::Repeat { version, replies: receipt.replies.get()? })
    }

    pub fn record(&mut self, id: SessionId, claim: &Claim, open: Version, replies: &[u8]) {
        let mut new = Receipt {
            number: claim.number,
            fingerprint: claim.fingerprint,
            stamp: claim.stamp,
            version: open,
            is_pinned: claim.attempt != Attempt::First,
            pinned_in: Version::default(),
            replies: Replies::new(replies),
            is_dirty: false,
        };
        self.heap_bytes += new.replies.heap_bytes();
        match self.receipts.entry(id) {
            Place::Occupied(mut place) => {
                new.is_pinned |= place.get().is_pinned;
                new.stamp = new.stamp.max(place.get().stamp);
                self.changes.note(id, &mut new);
                let old = place.insert(new);
                self.heap_bytes -= old.replies.heap_bytes();
                self.changes.save(id, old);
            }
            Place::Vacant(place) => {
                self.changes.saved.push((id, None));
                self.changes.note(id, place.insert(new));
            }
        }
    }

    /// Releases the session's receipt if its number `has_arrived`. A pinned one stays, without its
    /// replies if they take any room.
    pub fn release(&mut self, id: SessionId, has_arrived: impl Fn(u64) -> bool, now: Uptime) {
        let Place::Occupied(mut place) = self.receipts.entry(id) else { return };
        let Receipt { number, stamp, is_pinned, ref replies, .. } = *place.get();
        if !has_arrived(number) {
            return;
        }
        let old = if !is_pinned {
            if planted("leave no tombstone") {
                self.changes.write(Entry::Session(id, None));
            } else {
                let added = self.tombstones.add(Tombstone::new(id, number), stamp, now);
                self.changes.tombstones.push(added);
                self.changes.write(Entry::Released(id, number, stamp));
            }
            place.swap_remove()
        } else if planted("release a pinned receipt") {
            self.changes.write(Entry::Session(id, None));
            place.swap_remove()
        } else if replies.heap_bytes() > 0 {
            let mut bare = Receipt { replies: Replies::default(), ..*place.get() };
            self.changes.note(id, &mut bare);
            place.insert(bare)
        } else {
            return;
        };
        self.heap_bytes -= old.replies.heap_bytes();
        self.changes.save(id, old);
    }

    pub fn expire(&mut self, index: usize) {
        let (id, old) = self.receipts.swap_remove_index(index).expect("in the table");
        self.heap_bytes -= old.replies.heap_bytes();
        self.changes.write(Entry::Session(id, None));
        self.changes.save(id, old);
    }

    pub fn seal(&mut self, journal: &mut Journal) -> Changes {
        let Changes { saved, tombstones, log, unlogged, .. } = &mut self.changes;
        journal.0.extend_from_slice(log);
        for id in std::mem::take(unlogged) {
            if let Some(receipt) = self.receipts.get_mut(&id).filter(|receipt| receipt.is_dirty) {
                receipt.is_dirty = false;
                journal.write(Entry::Session(id, Some(receipt)));
            }
        }
        shrink(&mut self.receipts);
        // A little to spare, since growing a list copies it.
        let room = |used: usize| (used + used / 4).min(MAX_RESERVED_CHANGES);
        let next = Changes {
            saved: Vec::with_capacity(room(saved.len())),
            tombstones: Vec::with_capacity(room(tombstones.len())),
            log: Vec::with_capacity(room(std::mem::take(log).len() / ENTRY_BYTES) * ENTRY_BYTES),
            ..Changes::default()
        };
        std::mem::replace(&mut self.changes, next)
    }

    pub fn undo(&mut self, Changes { saved, tombstones, .. }: Changes) {
        saved.into_iter().rev().for_each(|(id, before)| self.put(id, before));
        if !planted("keep a tombstone through a rollback") {
            tombstones.into_iter().rev().for_each(|added| self.tombstones.undo(added));
        }
    }

    pub fn put(&mut self, id: SessionId, receipt: Option<Receipt>) {
        let old = match receipt {
            Some(receipt) => {
                self.heap_bytes += receipt.replies.heap_bytes();
                self.receipts.insert(id, receipt)
            }
            None => self.receipts.swap_remove(&id),
        };
        self.heap_bytes -= old.map_or(0, |old| old.replies.heap_bytes());
    }
}
