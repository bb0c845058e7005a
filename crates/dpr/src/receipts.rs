//! Exactly once: a shard remembers each caller's last write request, and what it replied.
//!
//! Receipts are logged and undone with the data, so after any failure one exists exactly if its
//! write survived. There are two kinds of [`Caller`].
//!
//! A native client sends each request in one of a few numbered *slots*, and reuses a slot only
//! when its request is over. The slot is the caller. Its receipt is overwritten by the next
//! write, so a handful serve millions of sessions, and each is logged once a version, not once a
//! write.
//!
//! A token can turn up at any gateway, so there the session is the caller. Its receipt is
//! *released* when its next request shows that the reply arrived, unless the request was ever sent
//! twice. Then it is *pinned*, because the other attempt may arrive at any time.

use std::hash::{BuildHasherDefault, Hash, Hasher};
use std::time::Duration;

use indexmap::IndexMap;
use indexmap::map::Entry;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::probe::{planted, reached};
use crate::{SessionId, Version, WallTime};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Caller(#[serde(with = "postcard::fixint::le")] u128);

impl Caller {
    /// One slot of the native client whose random id is `client`.
    #[inline]
    pub fn slot(client: u128, slot: u16) -> Caller {
        Caller(client ^ u128::from(slot))
    }

    pub fn session(id: SessionId) -> Caller {
        Caller(id.0)
    }
}

/// Seconds since the Unix epoch. Every attempt at one request carries the same stamp.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Stamp(pub u32);

impl From<WallTime> for Stamp {
    #[inline]
    fn from(wall: WallTime) -> Stamp {
        Stamp((wall.0 / 1000) as u32)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Attempt {
    First,
    /// The same sender again, after a broken connection or a rollback.
    Again,
    /// `SESSION RETRY`: another sender may hold an attempt that outlives any rollback, so the
    /// answer names the pin's own version, and counts only once that is committed.
    Retry,
}

/// A write request's identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Claim {
    pub caller: Caller,
    /// Grows with each of the caller's requests.
    pub number: u64,
    /// Tells a repeat from an old token used for a different command.
    pub fingerprint: u32,
    pub stamp: Stamp,
    pub attempt: Attempt,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict<'a> {
    /// It has not run. Run it, then [`record`](Receipts::record) it.
    New,
    /// It has run. Answer with this.
    Repeat { version: Version, replies: &'a [u8] },
    /// The caller has moved on, or so long has passed that its receipt may be gone. Do not run it.
    Stale,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Receipt {
    number: u64,
    fingerprint: u32,
    stamp: Stamp,
    version: Version,
    is_pinned: bool,
    replies: SmallVec<[u8; 16]>,
    /// Whether the open version has saved the receipt as it was before.
    #[serde(skip)]
    is_dirty: bool,
}

/// Takes back one version's changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ReceiptsUndo(Vec<(Caller, Option<Receipt>)>);

/// How far a snapshot or a sweep has got. It walks from the end of the table to its start, because
/// a removal moves the last entry down, and so never hides one from it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReceiptsCursor {
    remaining: Option<usize>,
}

impl ReceiptsCursor {
    /// The next `count` indexes of a table of `len`, highest first.
    fn take(&mut self, count: usize, len: usize) -> impl Iterator<Item = usize> + use<> {
        let end = self.remaining.map_or(len, |remaining| remaining.min(len));
        let start = end.saturating_sub(count);
        self.remaining = Some(start);
        (start..end).rev()
    }

    fn is_done(self) -> bool {
        self.remaining == Some(0)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("unreadable retry receipts: {0}")]
pub struct CorruptReceipts(#[from] postcard::Error);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Receipts {
    by_caller: IndexMap<Caller, Receipt, BuildHasherDefault<FoldHasher>>,
    /// The newest stamp of any receipt that has expired. Refusing unknown requests up to it makes
    /// expiry safe whatever the clocks say.
    horizon: Stamp,
    newest: Stamp,
    sweep: ReceiptsCursor,
    open: ReceiptsUndo,
}

impl Receipts {
    pub fn len(&self) -> usize {
        self.by_caller.len()
    }

    pub fn is_empty(&self) -> bool {
        self.by_caller.is_empty()
    }

    /// Whether anything has changed since the last [`seal`](Self::seal).
    pub fn is_changed(&self) -> bool {
        !self.open.0.is_empty()
    }

    /// Says whether a write request may run, and pins its receipt if it is a repeat.
    #[inline]
    pub fn check(&mut self, claim: &Claim, open: Version) -> Verdict<'_> {
        let Some(receipt) = self.by_caller.get_mut(&claim.caller) else {
            return if claim.stamp <= self.horizon { Verdict::Stale } else { Verdict::New };
        };
        if claim.number > receipt.number || planted("apply a retry twice") {
            return Verdict::New;
        }
        if claim.number < receipt.number || claim.fingerprint != receipt.fingerprint {
            reached("receipts: an attempt arrives after its caller has moved on");
            return Verdict::Stale;
        }
        if !receipt.is_pinned {
            reached("receipts: a repeat pins one");
            save(&mut self.open, claim.caller, receipt);
            receipt.is_pinned = true;
        }
        let version = if claim.attempt == Attempt::Retry { open } else { receipt.version };
        Verdict::Repeat { version, replies: &receipt.replies }
    }

    /// Remembers that a request ran in the open version. Failed commands count too: a retried
    /// debit must not succeed because money has arrived since.
    #[inline]
    pub fn record(&mut self, claim: &Claim, open: Version, replies: &[u8]) {
        self.newest = self.newest.max(claim.stamp);
        let mut new = Receipt {
            number: claim.number,
            fingerprint: claim.fingerprint,
            stamp: claim.stamp,
            version: open,
            is_pinned: claim.attempt != Attempt::First,
            replies: SmallVec::from_slice(replies),
            is_dirty: true,
        };
        match self.by_caller.entry(claim.caller) {
            Entry::Occupied(mut entry) => {
                let old = entry.get_mut();
                save(&mut self.open, claim.caller, old);
                new.is_pinned |= old.is_pinned;
                new.stamp = new.stamp.max(old.stamp);
                *old = new;
            }
            Entry::Vacant(entry) => {
                self.open.0.push((claim.caller, None));
                entry.insert(new);
            }
        }
    }

    /// Drops the receipt for request `number`, whose reply is known to have arrived.
    /// Numbers are reused after a rollback, so the news must be from this world-line.
    pub fn release(&mut self, caller: Caller, number: u64) {
        if let Some((index, _, receipt)) = self.by_caller.get_full(&caller)
            && receipt.number == number
            && (!receipt.is_pinned || planted("release a pinned receipt"))
        {
            self.remove(index);
        }
    }

    /// Looks at the next `count` receipts, and drops those older than `keep`. Both this machine's
    /// clock and some client's must say so, so that one wild clock expires nothing.
    pub fn sweep(&mut self, now: WallTime, keep: Duration, count: usize) {
        let now = Stamp::from(now).min(self.newest);
        for index in self.sweep.take(count, self.by_caller.len()) {
            let stamp = self.by_caller[index].stamp;
            if u64::from(stamp.0) + keep.as_secs() < u64::from(now.0) {
                reached("receipts: one expires");
                self.horizon = self.horizon.max(stamp);
                self.remove(index);
            }
        }
        if self.sweep.is_done() {
            self.sweep = ReceiptsCursor::default();
        }
    }

    /// Ends the open version: appends its changes to `log`, and returns their undo.
    pub fn seal(&mut self, log: &mut Vec<u8>) -> ReceiptsUndo {
        for (caller, _) in &self.open.0 {
            let receipt = self.by_caller.get_mut(caller).map(|receipt| {
                receipt.is_dirty = false;
                &*receipt
            });
            write(log, self.horizon, *caller, receipt);
        }
        let next = ReceiptsUndo(Vec::with_capacity(self.open.0.len()));
        std::mem::replace(&mut self.open, next)
    }

    pub fn undo(&mut self, undo: ReceiptsUndo) {
        undo.0.into_iter().rev().for_each(|(caller, before)| self.put(caller, before));
    }

    /// Appends the next `count` receipts of a snapshot to `out`. Returns whether that was the end.
    pub fn snapshot_step(
        &self,
        cursor: &mut ReceiptsCursor,
        out: &mut Vec<u8>,
        count: usize,
    ) -> bool {
        if cursor.remaining.is_none() {
            // The horizon must be saved even when no receipt is left to carry it.
            write(out, self.horizon, Caller(0), None);
        }
        for index in cursor.take(count, self.by_caller.len()) {
            let (caller, receipt) = self.by_caller.get_index(index).expect("within the table");
            write(out, self.horizon, *caller, Some(receipt));
        }
        cursor.is_done()
    }

    /// Replays what [`seal`](Self::seal) or [`snapshot_step`](Self::snapshot_step) wrote.
    pub fn apply(&mut self, mut bytes: &[u8]) -> Result<(), CorruptReceipts> {
        while !bytes.is_empty() {
            let ((horizon, caller, receipt), rest) = postcard::take_from_bytes(bytes)?;
            self.horizon = self.horizon.max(horizon);
            self.put(caller, receipt);
            bytes = rest;
        }
        Ok(())
    }

    fn put(&mut self, caller: Caller, receipt: Option<Receipt>) {
        match receipt {
            Some(receipt) => self.by_caller.insert(caller, receipt),
            None => self.by_caller.swap_remove(&caller),
        };
    }

    fn remove(&mut self, index: usize) {
        let (caller, mut receipt) = self.by_caller.swap_remove_index(index).expect("in the table");
        save(&mut self.open, caller, &mut receipt);
    }
}

/// For the model checker. Like equality, it ignores the table's order.
impl Hash for Receipts {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let sorted: std::collections::BTreeMap<_, _> = self.by_caller.iter().collect();
        (sorted, self.horizon, self.newest, self.sweep.remaining, &self.open).hash(state);
    }
}

/// Keeps a receipt as it was before the open version first changed it.
#[inline]
fn save(undo: &mut ReceiptsUndo, caller: Caller, receipt: &mut Receipt) {
    if !receipt.is_dirty {
        undo.0.push((caller, Some(receipt.clone())));
        receipt.is_dirty = true;
    }
}

fn write(out: &mut Vec<u8>, horizon: Stamp, caller: Caller, receipt: Option<&Receipt>) {
    postcard::to_io(&(horizon, caller, receipt), out).expect("a vector takes any write");
}

/// Callers are random already, so one multiplication spreads them, the same way in every run.
#[derive(Default)]
struct FoldHasher(u64);

impl Hasher for FoldHasher {
    fn write(&mut self, _: &[u8]) {
        unreachable!("only callers are hashed");
    }

    #[inline]
    fn write_u128(&mut self, id: u128) {
        let product = u128::from(id as u64 ^ (id >> 64) as u64) * 0x9E37_79B9_7F4A_7C15;
        self.0 = product as u64 ^ (product >> 64) as u64;
    }

    #[inline]
    fn finish(&self) -> u64 {
        self.0
    }
}
