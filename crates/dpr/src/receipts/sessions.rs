//! Receipts of token sessions.
//!
//! A receipt is *released* when the session's next request shows that the reply arrived, unless a
//! request was ever sent twice. Then it is *pinned*, because the other attempt may arrive at any
//! time, even after a rollback. So unlike a slot, it is undone exactly.

use indexmap::map::Entry as Place;
use serde::{Deserialize, Serialize};

use super::{Attempt, Claim, Entry, Journal, Replies, Stamp, Table, Verdict};
use crate::probe::{planted, reached};
use crate::{SessionId, Version};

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

/// Receipts as they were before one version first changed them.
pub(super) type Saved = Vec<(SessionId, Option<Receipt>)>;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Sessions {
    pub receipts: Table<SessionId, Receipt>,
    pub saved: Saved,
}

impl Sessions {
    /// `None` if nothing is remembered of the session. A repeat pins its receipt.
    pub fn check(&mut self, id: SessionId, claim: &Claim, open: Version) -> Option<Verdict<'_>> {
        let receipt = self.receipts.get_mut(&id)?;
        if claim.number > receipt.number || planted("apply a retry twice") {
            return Some(Verdict::New);
        }
        if claim.number < receipt.number || claim.fingerprint != receipt.fingerprint {
            reached("receipts: an attempt arrives after its caller has moved on");
            return Some(Verdict::Stale);
        }
        if !receipt.is_pinned {
            reached("receipts: a repeat pins one");
            save(&mut self.saved, id, receipt);
            receipt.is_pinned = true;
        }
        let version = if claim.attempt == Attempt::Retry { open } else { receipt.version };
        Some(Verdict::Repeat { version, replies: &receipt.replies })
    }

    pub fn record(&mut self, id: SessionId, claim: &Claim, open: Version, replies: &[u8]) {
        let mut new = Receipt {
            number: claim.number,
            fingerprint: claim.fingerprint,
            stamp: claim.stamp,
            version: open,
            is_pinned: claim.attempt != Attempt::First,
            replies: Replies::from_slice(replies),
            is_dirty: true,
        };
        match self.receipts.entry(id) {
            Place::Occupied(mut place) => {
                let old = place.get_mut();
                save(&mut self.saved, id, old);
                new.is_pinned |= old.is_pinned;
                new.stamp = new.stamp.max(old.stamp);
                *old = new;
            }
            Place::Vacant(place) => {
                self.saved.push((id, None));
                place.insert(new);
            }
        }
    }

    pub fn release(&mut self, id: SessionId, number: u64) {
        if let Some((index, _, receipt)) = self.receipts.get_full(&id)
            && receipt.number == number
            && (!receipt.is_pinned || planted("release a pinned receipt"))
        {
            self.remove(index);
        }
    }

    pub fn remove(&mut self, index: usize) {
        let (id, mut receipt) = self.receipts.swap_remove_index(index).expect("in the table");
        save(&mut self.saved, id, &mut receipt);
    }

    pub fn seal(&mut self, journal: &mut Journal) -> Saved {
        for (id, _) in &self.saved {
            let receipt = self.receipts.get_mut(id).map(|receipt| {
                receipt.is_dirty = false;
                receipt.clone()
            });
            journal.write(Entry::Session(*id, receipt));
        }
        let next = Vec::with_capacity(self.saved.len());
        std::mem::replace(&mut self.saved, next)
    }

    pub fn undo(&mut self, saved: Saved) {
        saved.into_iter().rev().for_each(|(id, before)| self.put(id, before));
    }

    pub fn put(&mut self, id: SessionId, receipt: Option<Receipt>) {
        match receipt {
            Some(receipt) => self.receipts.insert(id, receipt),
            None => self.receipts.swap_remove(&id),
        };
    }
}

fn save(saved: &mut Saved, id: SessionId, receipt: &mut Receipt) {
    if !receipt.is_dirty {
        saved.push((id, Some(receipt.clone())));
        receipt.is_dirty = true;
    }
}
