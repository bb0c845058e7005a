//! Receipts of token sessions.
//!
//! A receipt is *released* when the session's next request shows that the reply arrived, and leaves
//! only a tombstone. But if a request is known to have been sent twice, its receipt is *pinned*
//! until the session expires, because the other attempt may arrive at any time, even after a
//! rollback. So unlike a slot, it is undone exactly.
//!
//! A version changes thousands of receipts, and no request is answered while it is sealed. So each
//! change is written out as it is made, while the receipt is in the cache.

use serde::{Deserialize, Serialize};

use super::replies::Replies;
use super::short_entries::Short;
use super::slots::Slot;
use super::stamps::{Ages, Uptime};
use super::table::SessionTable;
use super::tombstones::{Added, Tombstone, Tombstones};
use super::{Attempt, Caller, Claim, Entry, Journal, Stamp, Verdict};
use crate::cache::prefetch_end;
use crate::probe::{planted, reached};
use crate::{SessionId, Version};

/// A version's lists start as long as the last one's, up to this.
const MAX_RESERVED_CHANGES: usize = 4096;
/// About what a change takes in the log.
const ENTRY_BYTES: usize = 16;
/// The variant indexes of these entries in [`Entry`].
const SESSION_ENTRY: u8 = 1;
const RELEASED_ENTRY: u8 = 5;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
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

impl Receipt {
    /// What a load would give, once the version that pinned it is committed.
    pub fn as_logged(&self) -> Receipt {
        Receipt { pinned_in: Version::default(), ..self.clone() }
    }
}

/// Appends `Entry::Session(id, Some(receipt))`. Every write of a token makes two of these and a
/// release, and postcard took longer over them than the write itself did.
pub(super) fn write_receipt(id: SessionId, receipt: &Receipt, out: &mut Vec<u8>) {
    let Receipt { number, fingerprint, stamp, version, is_pinned, .. } = *receipt;
    let (replies, is_some) = (receipt.replies.get().unwrap_or_default(), 1);
    let (fingerprint, length) = (fingerprint.into(), replies.len() as u64);
    let numbers = [is_some, number, fingerprint, stamp.0, version.0, is_pinned.into(), length];
    write_entry(SESSION_ENTRY, id, numbers, out);
    out.extend_from_slice(replies);
}

/// The same for `Entry::Released`.
#[inline]
pub(super) fn write_release(id: SessionId, number: u64, stamp: Stamp, out: &mut Vec<u8>) {
    write_entry(RELEASED_ENTRY, id, [number, stamp.0], out);
}

#[inline(always)]
fn write_entry<const N: usize>(kind: u8, id: SessionId, numbers: [u64; N], out: &mut Vec<u8>) {
    let (start, mut at) = (out.len(), 17);
    out.resize(start + at + 10 * N, 0);
    let room = &mut out[start..];
    room[0] = kind;
    room[1..at].copy_from_slice(&id.0.to_le_bytes());
    for mut number in numbers {
        while number >= 0x80 {
            room[at] = number as u8 | 0x80;
            (at, number) = (at + 1, number >> 7);
        }
        room[at] = number as u8;
        at += 1;
    }
    out.truncate(start + at);
}

/// What one version changed, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Changes {
    /// Receipts as they were before.
    saved: Vec<(SessionId, Option<Receipt>)>,
    tombstones: Vec<Added>,
    /// Its entries so far, until it is sealed.
    log: Vec<u8>,
    /// The one that the short entries among them go by.
    version: Option<Version>,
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

    #[inline(always)]
    fn write(&mut self, entry: Entry<&Slot, &Receipt, &Ages>) {
        Journal(&mut self.log).write(entry);
    }

    /// Returns whether it fitted.
    #[inline(always)]
    fn write_short(&mut self, short: Short, version: Version) -> bool {
        if self.version.replace(version) != Some(version) {
            self.write(Entry::Version(version));
        }
        prefetch_end(&self.log);
        short.write(version, &mut self.log)
    }

    /// Logs a receipt's present state, or marks it to be logged when the version is sealed.
    #[inline]
    fn note(&mut self, id: SessionId, receipt: &mut Receipt) {
        receipt.is_dirty = receipt.replies.heap_bytes() > 0;
        if receipt.is_dirty {
            self.unlogged.push(id);
        } else {
            self.write(Entry::Session(id, Some(receipt)));
        }
    }

    #[inline]
    fn save(&mut self, id: SessionId, receipt: Receipt) {
        if !receipt.is_dirty {
            self.heap_bytes += receipt.replies.heap_bytes();
            self.saved.push((id, Some(receipt)));
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Sessions {
    pub receipts: SessionTable<Receipt>,
    pub tombstones: Tombstones,
    /// What the open version has changed.
    pub changes: Changes,
    /// The replies in `receipts`.
    heap_bytes: usize,
}

impl Sessions {
    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.receipts.memory_bytes() + self.heap_bytes + self.tombstones.memory_bytes()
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
        let Claim { number, fingerprint, mut stamp, .. } = *claim;
        let (position, mut is_pinned) =
            (self.receipts.position(id), claim.attempt != Attempt::First);
        match position.map(|at| self.receipts.at_mut(at)) {
            Some(held) => {
                (is_pinned, stamp) = (is_pinned | held.is_pinned, stamp.max(held.stamp));
                self.heap_bytes -= held.replies.heap_bytes();
                self.changes
                    .save(id, Receipt { replies: std::mem::take(&mut held.replies), ..*held });
            }
            None => self.changes.saved.push((id, None)),
        }
        prefetch_end(&self.changes.saved);
        let short = Short { id, number, stamp, receipt: Some((fingerprint, replies)) };
        let is_logged = !is_pinned && self.changes.write_short(short, open);
        // It is filled in where it lies. A copy would wait for every store before it.
        let new = match position {
            Some(at) => self.receipts.at_mut(at),
            None => self.receipts.push(id, Receipt::default()),
        };
        (new.number, new.fingerprint, new.stamp, new.version) = (number, fingerprint, stamp, open);
        (new.is_pinned, new.pinned_in, new.is_dirty) = (is_pinned, Version::default(), false);
        new.replies.set(replies);
        self.heap_bytes += Replies::heap_bytes_for(replies.len());
        if !is_logged {
            self.changes.note(id, new);
        }
    }

    /// Gives a receipt that holds `old` other replies, as of the open version.
    pub fn amend(&mut self, id: SessionId, old: &[u8], open: Version, replies: &[u8]) {
        let Some(held) = self.receipts.get(&id).filter(|it| it.replies.get() == Some(old)) else {
            return;
        };
        let Receipt { number, fingerprint, stamp, version, .. } = *held;
        let (caller, attempt) = (Caller::Session(id), Attempt::First);
        let version =
            if planted("chains: the stored reply keeps its old version") { version } else { open };
        self.record(id, &Claim { caller, number, fingerprint, stamp, attempt }, version, replies);
    }

    /// Releases the session's receipt if its number `has_arrived`. A pinned one stays, without its
    /// replies if they take any room.
    #[inline]
    pub fn release(
        &mut self,
        id: SessionId,
        has_arrived: impl Fn(u64) -> bool,
        open: Option<Version>,
        now: Uptime,
    ) {
        let Some(position) = self.receipts.position(id) else { return };
        let held = self.receipts.at_mut(position);
        let Receipt { number, stamp, is_pinned, ref replies, .. } = *held;
        if !has_arrived(number) {
            return;
        }
        let old = if !is_pinned {
            if planted("leave no tombstone") {
                self.changes.write(Entry::Session(id, None));
            } else {
                let added = self.tombstones.add(Tombstone::new(id, number), stamp, now);
                self.changes.tombstones.push(added);
                prefetch_end(&self.changes.tombstones);
                prefetch_end(&self.changes.saved);
                let short = Short { id, number, stamp, receipt: None };
                if !open.is_some_and(|open| self.changes.write_short(short, open)) {
                    self.changes.write(Entry::Released(id, number, stamp));
                }
            }
            self.receipts.swap_remove(position).1
        } else if planted("release a pinned receipt") {
            self.changes.write(Entry::Session(id, None));
            self.receipts.swap_remove(position).1
        } else if replies.heap_bytes() > 0 {
            let mut bare = Receipt { replies: Replies::default(), ..*held };
            self.changes.note(id, &mut bare);
            std::mem::replace(held, bare)
        } else {
            return;
        };
        self.heap_bytes -= old.replies.heap_bytes();
        self.changes.save(id, old);
    }

    pub fn expire(&mut self, index: usize) {
        let (id, old) = self.receipts.swap_remove(index);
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
        self.receipts.shrink();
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

    /// Replays a receipt that was made in `version`, or a release.
    pub fn apply(
        &mut self,
        Short { id, number, stamp, receipt }: Short,
        version: Version,
        now: Uptime,
    ) {
        let receipt = receipt.map(|(fingerprint, replies)| {
            let (replies, (is_pinned, pinned_in, is_dirty)) =
                (Replies::new(replies), Default::default());
            Receipt { number, fingerprint, stamp, version, is_pinned, pinned_in, replies, is_dirty }
        });
        if receipt.is_none() {
            self.tombstones.add(Tombstone::new(id, number), stamp, now);
        }
        self.put(id, receipt);
    }

    pub fn put(&mut self, id: SessionId, receipt: Option<Receipt>) {
        self.heap_bytes += receipt.as_ref().map_or(0, |new| new.replies.heap_bytes());
        let old = match (self.receipts.position(id), receipt) {
            (Some(at), Some(new)) => Some(std::mem::replace(self.receipts.at_mut(at), new)),
            (Some(at), None) => Some(self.receipts.swap_remove(at).1),
            (None, new) => {
                new.map(|new| self.receipts.push(id, new));
                None
            }
        };
        self.heap_bytes -= old.map_or(0, |old| old.replies.heap_bytes());
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn entries_are_written_as_postcard_would(
            id: u128, numbers: [u64; 3], shift in 0..64, fingerprint: u32, is_pinned: bool,
            replies in prop::collection::vec(any::<u8>(), 0..200),
        ) {
            let (id, [number, stamp, version]) = (SessionId(id), numbers.map(|it| it >> shift));
            let (stamp, version, replies) = (Stamp(stamp), Version(version), Replies::new(&replies));
            let (pinned_in, is_dirty) = (version, false);
            let receipt = Receipt {
                number, fingerprint, stamp, version, is_pinned, pinned_in, replies, is_dirty,
            };
            for entry in [Entry::Session(id, Some(&receipt)), Entry::Released(id, number, stamp)] {
                let (mut ours, mut theirs) = (vec![7], vec![7]);
                Journal(&mut theirs).put(&entry);
                Journal(&mut ours).write(entry);
                prop_assert_eq!(ours, theirs);
            }
        }
    }
}
