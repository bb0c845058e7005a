//! Exactly once: a shard remembers each caller's last write request, and what it replied.
//!
//! Receipts are logged and undone with the data, so after any failure one exists exactly if its
//! write survived. There are two kinds of [`Caller`]. A native client sends each request in one of
//! a few numbered *slots*, and reuses a slot only when its request is over, so a handful of
//! receipts serve millions of sessions. A token can turn up at any gateway, so there the receipt
//! must be in the session's own name.

mod sessions;
mod slots;

use std::collections::BTreeMap;
use std::hash::{BuildHasherDefault, Hash, Hasher};
use std::time::Duration;

use indexmap::IndexMap;
use postcard::fixint;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use self::sessions::{Receipt, Saved, Sessions};
pub use self::slots::MAX_SLOTS;
use self::slots::{Filled, Slot, Slots};
use crate::probe::reached;
use crate::{ClientId, SessionId, Version, WallTime};

/// Walking one client's slots counts for this many sessions' receipts.
const CLIENT_WEIGHT: usize = 64;

type Table<Id, T> = IndexMap<Id, T, BuildHasherDefault<FoldHasher>>;
type Replies = SmallVec<[u8; 16]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Caller {
    /// One slot, below [`MAX_SLOTS`], of a native client.
    Slot(ClientId, u16),
    Session(SessionId),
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

/// Takes back one version's changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ReceiptsUndo(Saved, Filled);

/// How far a snapshot or a sweep has got in each table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ReceiptsCursor {
    sessions: Walk,
    clients: Walk,
}

impl ReceiptsCursor {
    fn is_done(self) -> bool {
        [self.sessions, self.clients] == [Walk(Some(0)); 2]
    }
}

/// How many entries remain. A walk goes from the end of a table to its start, because a removal
/// moves the last entry down, and so never hides one from it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Walk(Option<usize>);

impl Walk {
    /// The next `count` indexes of a table of `len`, highest first.
    fn take(&mut self, count: usize, len: usize) -> impl Iterator<Item = usize> + use<> {
        let end = self.0.map_or(len, |remaining| remaining.min(len));
        let start = end.saturating_sub(count);
        self.0 = Some(start);
        (start..end).rev()
    }
}

/// What logs and snapshots hold.
#[derive(Serialize, Deserialize)]
enum Entry<S = Slot> {
    Horizon(Stamp),
    Session(SessionId, Option<Receipt>),
    /// The slots that follow are this client's.
    Client(#[serde(with = "fixint::le")] u128, Stamp),
    Slot(u16, S),
    NoClient(#[serde(with = "fixint::le")] u128),
}

struct Journal<'a>(&'a mut Vec<u8>);

impl Journal<'_> {
    fn write(&mut self, entry: Entry<&Slot>) {
        *self.0 = postcard::to_extend(&entry, std::mem::take(self.0)).expect("a vector can grow");
    }
}

#[derive(Debug, thiserror::Error)]
#[error("unreadable retry receipts")]
pub struct CorruptReceipts;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Receipts {
    slots: Slots,
    sessions: Sessions,
    /// The newest stamp of any receipt that has expired. Refusing unknown requests up to it makes
    /// expiry safe whatever the clocks say.
    horizon: Stamp,
    newest: Stamp,
    sweep: ReceiptsCursor,
}

impl Receipts {
    /// How many sessions and native clients are remembered.
    pub fn len(&self) -> usize {
        self.sessions.receipts.len() + self.slots.clients.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Whether anything has changed since the last [`seal`](Self::seal).
    pub fn is_changed(&self) -> bool {
        !self.sessions.saved.is_empty() || !self.slots.changed.is_empty()
    }

    /// Starts to fetch what checking a write in this slot will touch.
    #[inline]
    pub fn prefetch(&self, client: ClientId, slot: u16) {
        self.slots.prefetch(client, slot);
    }

    /// Says whether a write request may run. It may change a receipt, by pinning it.
    #[inline]
    pub fn check(&mut self, claim: &Claim, open: Version) -> Verdict<'_> {
        let known = match claim.caller {
            Caller::Slot(client, slot) => self.slots.check(client, slot, claim.number),
            Caller::Session(id) => self.sessions.check(id, claim, open),
        };
        known.unwrap_or(if claim.stamp <= self.horizon { Verdict::Stale } else { Verdict::New })
    }

    /// Remembers that a request ran in the open version. Failed commands count too: a retried
    /// debit must not succeed because money has arrived since.
    #[inline]
    pub fn record(&mut self, claim: &Claim, open: Version, replies: &[u8]) {
        self.newest = self.newest.max(claim.stamp);
        match claim.caller {
            Caller::Slot(client, slot) => self.slots.record(client, slot, claim, open, replies),
            Caller::Session(id) => self.sessions.record(id, claim, open, replies),
        }
    }

    /// Drops the receipt for a session's request `number`, whose reply is known to have arrived.
    /// Numbers are reused after a rollback, so the news must be from this world-line.
    pub fn release(&mut self, session: SessionId, number: u64) {
        self.sessions.release(session, number);
    }

    /// Looks at the next `count` callers, and drops those older than `keep`. Both this machine's
    /// clock and some client's must say so, so that one wild clock expires nothing.
    pub fn sweep(&mut self, now: WallTime, keep: Duration, count: usize) {
        let now = Stamp::from(now).min(self.newest);
        let mut expires = |stamp: Stamp| {
            let is_old = u64::from(stamp.0) + keep.as_secs() < u64::from(now.0);
            if is_old {
                reached("receipts: one expires");
                self.horizon = self.horizon.max(stamp);
            }
            is_old
        };
        for index in self.sweep.sessions.take(count, self.sessions.receipts.len()) {
            if expires(self.sessions.receipts[index].stamp) {
                self.sessions.remove(index);
            }
        }
        for index in self.sweep.clients.take(count, self.slots.clients.len()) {
            if expires(self.slots.clients[index].stamp) {
                self.slots.expire(index);
            }
        }
        if self.sweep.is_done() {
            self.sweep = ReceiptsCursor::default();
        }
    }

    /// Ends the open version: appends its changes to `log`, and returns their undo.
    pub fn seal(&mut self, log: &mut Vec<u8>) -> ReceiptsUndo {
        let mut journal = Journal(log);
        if self.is_changed() {
            journal.write(Entry::Horizon(self.horizon));
        }
        ReceiptsUndo(self.sessions.seal(&mut journal), self.slots.seal(&mut journal))
    }

    pub fn undo(&mut self, ReceiptsUndo(saved, filled): ReceiptsUndo) {
        self.sessions.undo(saved);
        self.slots.undo(filled);
    }

    /// Appends about `count` more receipts of a snapshot to `out`. Returns whether that was the end.
    pub fn snapshot_step(
        &self,
        cursor: &mut ReceiptsCursor,
        out: &mut Vec<u8>,
        count: usize,
    ) -> bool {
        let mut journal = Journal(out);
        journal.write(Entry::Horizon(self.horizon));
        for index in cursor.sessions.take(count, self.sessions.receipts.len()) {
            let (id, receipt) = self.sessions.receipts.get_index(index).expect("in the table");
            journal.write(Entry::Session(*id, Some(receipt.clone())));
        }
        for index in cursor.clients.take(count.div_ceil(CLIENT_WEIGHT), self.slots.clients.len()) {
            let (id, client) = self.slots.clients.get_index(index).expect("in the table");
            client.write(*id, None, &mut journal);
        }
        cursor.is_done()
    }

    /// Replays what [`seal`](Self::seal) or [`snapshot_step`](Self::snapshot_step) wrote.
    pub fn apply(&mut self, mut bytes: &[u8]) -> Result<(), CorruptReceipts> {
        let mut client = None;
        while !bytes.is_empty() {
            let entry: Entry;
            (entry, bytes) = postcard::take_from_bytes(bytes).map_err(|_| CorruptReceipts)?;
            match entry {
                Entry::Horizon(horizon) => self.horizon = self.horizon.max(horizon),
                Entry::Session(id, receipt) => self.sessions.put(id, receipt),
                Entry::Client(id, stamp) => {
                    client = Some(self.slots.put_client(ClientId(id), stamp))
                }
                Entry::NoClient(id) => drop(self.slots.clients.swap_remove(&ClientId(id))),
                Entry::Slot(slot, held) => {
                    if !client.is_some_and(|client| self.slots.put_slot(client, slot, held)) {
                        return Err(CorruptReceipts);
                    }
                }
            }
        }
        Ok(())
    }
}

/// For the model checker. Like equality, it ignores the tables' order.
impl Hash for Receipts {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.sessions.receipts.iter().collect::<BTreeMap<_, _>>().hash(state);
        self.slots.clients.iter().collect::<BTreeMap<_, _>>().hash(state);
        (self.horizon, self.newest, self.sweep, &self.sessions.saved, &self.slots.changed)
            .hash(state);
    }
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
