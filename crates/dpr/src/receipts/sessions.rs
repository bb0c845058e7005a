//! Receipts of token sessions.
//!
//! A receipt is *released* when the session's next request shows that the reply arrived, and leaves
//! only a tombstone. But if a request is known to have been sent twice, its receipt is *pinned*
//! until the session expires, because the other attempt may arrive at any time, even after a
//! rollback. So unlike a slot, it is undone exactly.

use indexmap::map::Entry as Place;
use serde::{Deserialize, Serialize};

use super::replies::Replies;
use super::stamps::Uptime;
use super::tombstones::{Added, Tombstone, Tombstones};
use super::{Attempt, Claim, Entry, Journal, Stamp, Table, Verdict, shrink, table_bytes};
use crate::probe::{planted, reached};
use crate::{SessionId, Version};

/// A version's lists start as long as the last one's, up to this.
const MAX_RESERVED_CHANGES: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Receipt {
    number: u64,
    fingerprint: u32,
    pub stamp: Stamp,
    version: Version,
    is_pinned: bool,
    replies: Replies,
    /// Whether the open version has saved the receipt as it was before.
    #[serde(skip)]
    is_dirty: bool,
}

/// A released receipt's number and stamp, and how to take its tombstone back.
type Left = (u64, Stamp, Added);

/// What one version changed, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Changes {
    /// Receipts as they were before.
    saved: Vec<(SessionId, Option<Receipt>)>,
    /// The receipts that it dropped, each with its tombstone if it left one.
    dropped: Vec<(SessionId, Option<Left>)>,
    /// The replies that `saved` keeps alive.
    heap_bytes: usize,
}

impl Changes {
    pub fn is_empty(&self) -> bool {
        self.saved.is_empty()
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.saved[..]) + size_of_val(&self.dropped[..]) + self.heap_bytes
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
            (receipt.is_pinned, receipt.is_dirty) = (true, true);
        }
        let version = if claim.attempt == Attempt::Retry { open } else { receipt.version };
        Some(Verdict::Repeat { version, replies: receipt.replies.get()? })
    }

    pub fn record(&mut self, id: SessionId, claim: &Claim, open: Version, replies: &[u8]) {
        let mut new = Receipt {
            number: claim.number,
            fingerprint: claim.fingerprint,
            stamp: claim.stamp,
            version: open,
            is_pinned: claim.attempt != Attempt::First,
            replies: Replies::new(replies),
            is_dirty: true,
        };
        self.heap_bytes += new.replies.heap_bytes();
        match self.receipts.entry(id) {
            Place::Occupied(mut place) => {
                new.is_pinned |= place.get().is_pinned;
                new.stamp = new.stamp.max(place.get().stamp);
                let old = place.insert(new);
                self.heap_bytes -= old.replies.heap_bytes();
                self.changes.save(id, old);
            }
            Place::Vacant(place) => {
                self.changes.saved.push((id, None));
                place.insert(new);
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
            let tombstone = (!planted("leave no tombstone"))
                .then(|| self.tombstones.add(Tombstone::new(id, number), stamp, now));
            self.changes.dropped.push((id, tombstone.map(|added| (number, stamp, added))));
            place.swap_remove()
        } else if planted("release a pinned receipt") {
            self.changes.dropped.push((id, None));
            place.swap_remove()
        } else if replies.heap_bytes() > 0 {
            place.insert(Receipt { replies: Replies::default(), is_dirty: true, ..*place.get() })
        } else {
            return;
        };
        self.heap_bytes -= old.replies.heap_bytes();
        self.changes.save(id, old);
    }

    pub fn expire(&mut self, index: usize) {
        let (id, old) = self.receipts.swap_remove_index(index).expect("in the table");
        self.heap_bytes -= old.replies.heap_bytes();
        self.changes.dropped.push((id, None));
        self.changes.save(id, old);
    }

    /// Logs what was dropped, and then what is there now, which may have come after it.
    pub fn seal(&mut self, journal: &mut Journal) -> Changes {
        let Changes { saved, dropped, .. } = &self.changes;
        for &(id, tombstone) in dropped {
            journal.write(match tombstone {
                Some((number, stamp, _)) => Entry::Released(id, number, stamp),
                None => Entry::Session(id, None),
            });
        }
        for (id, _) in saved {
            if let Some(receipt) = self.receipts.get_mut(id).filter(|receipt| receipt.is_dirty) {
                receipt.is_dirty = false;
                journal.write(Entry::Session(*id, Some(receipt)));
            }
        }
        shrink(&mut self.receipts);
        let next = Changes {
            saved: Vec::with_capacity(saved.len().min(MAX_RESERVED_CHANGES)),
            dropped: Vec::with_capacity(dropped.len().min(MAX_RESERVED_CHANGES)),
            heap_bytes: 0,
        };
        std::mem::replace(&mut self.changes, next)
    }

    pub fn undo(&mut self, Changes { saved, dropped, .. }: Changes) {
        saved.into_iter().rev().for_each(|(id, before)| self.put(id, before));
        if !planted("keep a tombstone through a rollback") {
            let tombstones = dropped.into_iter().rev().filter_map(|(_, tombstone)| tombstone);
            tombstones.for_each(|(.., added)| self.tombstones.undo(added));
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
