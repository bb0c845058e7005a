//! Exactly once: a shard remembers each caller's last write request, and what it replied.
//!
//! Receipts are logged and undone with the data, so after any failure one exists exactly if its
//! write survived. There are two kinds of [`Caller`]. A native client sends each request in one of
//! a few numbered *slots*, and reuses a slot only when its request is over, so a handful of
//! receipts serve millions of sessions. A token can turn up at any gateway, so there the receipt
//! must be in the session's own name.
//!
//! A receipt that nothing has replaced or released expires by its [`Stamp`], a while after its
//! token would have. No wall clock is involved.
//!
//! A token's write that has no receipt is not always new. Its tombstone may have been dropped, or it
//! may have been undone by a rollback ([`Losses`]). Such a write is *doubted*: it runs only as a
//! retry, which nobody but a live caller sends. And a write that is refused needs a receipt too, or
//! its stamp must be [closed](Receipts::close), so that no other attempt at it runs later.
//!
//! What a shard knows of [`Chains`] is kept here too, since it must be logged and undone in the
//! same way.

mod chain_callers;
mod chains;
mod losses;
mod notes;
mod replies;
mod sessions;
mod short_entries;
mod slots;
mod stamps;
mod table;
mod tombstone_table;
mod tombstones;

use std::collections::BTreeMap;
use std::hash::{BuildHasherDefault, Hash, Hasher};
use std::time::Duration;

use indexmap::IndexMap;
use postcard::fixint;
use serde::{Deserialize, Serialize};

use self::chains::ChainsUndo;
pub use self::chains::{ChainRecord, Chains, ChainsCursor, StepId, StepVerdict};
pub use self::losses::Losses;
pub use self::replies::{INLINE_REPLIES_BYTES, LARGE_REPLIES_BYTES};
use self::sessions::{Changes, Receipt, Sessions};
use self::short_entries::Short;
use self::slots::{Filled, Slot, Slots};
pub use self::slots::{MAX_SLOTS, SlotCost};
pub use self::stamps::Stamp;
use self::stamps::{Ages, Uptime};
use self::tombstone_table::TombstoneTable;
use self::tombstones::Tombstone;
pub use self::tombstones::{MIN_TOMBSTONE_LIFE, TombstoneLimits};
use crate::probe::{planted, reached};
use crate::{ClientId, SessionId, Time, Version};

/// A table with no more places than this is not worth shrinking.
const SMALL_TABLE: usize = 64;

type Table<Id, T> = IndexMap<Id, T, BuildHasherDefault<FoldHasher>>;

/// An entry holds its hash too. The index has nine bytes a place, and an eighth of them are spare.
#[inline]
fn table_bytes<Id, T>(table: &Table<Id, T>) -> usize {
    table.len() * size_of::<(u64, Id, T)>() + table.capacity() * 9 * 8 / 7
}

/// Gives back the memory of a table that is mostly empty.
fn shrink<Id, T>(table: &mut Table<Id, T>) {
    if table.capacity() > SMALL_TABLE.max(4 * table.len()) {
        table.shrink_to(2 * table.len());
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Caller {
    /// One slot, below [`MAX_SLOTS`], of a native client.
    Slot(ClientId, u16),
    Session(SessionId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Attempt {
    /// As far as its sender knows. A stock client may have sent a token's request elsewhere too.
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
pub struct ReceiptsUndo(Changes, Filled, ChainsUndo);

impl ReceiptsUndo {
    /// The chains that its version has closed.
    pub fn closings(&self) -> impl Iterator<Item = crate::ChainNumber> {
        self.2.closings()
    }

    pub fn bytes(&self) -> usize {
        self.0.memory_bytes() + self.2.bytes
    }
}

/// How far a snapshot has got. It skips receipts that are added after it began, so it always ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ReceiptsCursor {
    sessions: Walk,
    clients: Walk,
    /// A client that has been written up to this slot.
    unfinished: Option<(ClientId, u16)>,
    /// The generations of tombstones that are still to be written, from and to.
    generations: Option<(usize, usize)>,
    /// The next one to write, in the first of those.
    tombstone: usize,
    chains: ChainsCursor,
}

/// The inputs to one step of the search for expired receipts.
#[derive(Clone, Copy, Debug)]
pub struct Sweep {
    /// The least life of tombstones goes by this.
    pub now: Time,
    /// For how long the cluster has served. Stamps age by this, as tokens do.
    pub cluster_uptime: Time,
    /// The stamp that a request made now would have.
    pub stamp: Stamp,
    /// How long after its stamp was current a receipt is kept.
    pub retention: Duration,
    /// Whether to keep no tombstone for longer than its least life.
    pub is_short_of_memory: bool,
    pub tombstones: TombstoneLimits,
}

/// How many entries remain. A walk goes from the end of a table to its start, because a removal
/// moves the last entry down, and so never hides one from it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Walk(Option<usize>);

impl Walk {
    /// The next index of a table of `len`.
    fn next(&mut self, len: usize) -> Option<usize> {
        let next = self.0.map_or(len, |remaining| remaining.min(len)).checked_sub(1);
        self.0 = Some(next.unwrap_or(0));
        next
    }
}

/// What logs and snapshots hold. Variants are stored by index, so add new ones last.
#[derive(Serialize, Deserialize)]
enum Entry<S = Slot, R = Receipt, A = Ages> {
    Horizon(Stamp),
    Session(SessionId, Option<R>),
    /// The slots that follow are this client's.
    Client(#[serde(with = "fixint::le")] u128, Stamp),
    Slot(u16, S),
    NoClient(#[serde(with = "fixint::le")] u128),
    /// The session's receipt, which had this number and stamp, has become a tombstone.
    Released(SessionId, u64, Stamp),
    /// Tombstones, with the highest of their stamps and when the last was added.
    Generation(Stamp, Uptime, Vec<Tombstone>),
    Ages(A),
    /// When the releases that follow were made.
    Uptime(Uptime),
    Forgotten(Stamp),
    Closed([Stamp; 2]),
    /// An entry about chains follows.
    Chain,
    /// The [`Short`] entries that follow go by this one.
    Version(Version),
}

struct Journal<'a>(&'a mut Vec<u8>);

impl Journal<'_> {
    #[inline(always)]
    fn write(&mut self, entry: Entry<&Slot, &Receipt, &Ages>) {
        match entry {
            Entry::Session(id, Some(receipt)) => sessions::write_receipt(id, receipt, self.0),
            Entry::Released(id, number, stamp) => {
                sessions::write_release(id, number, stamp, self.0)
            }
            _ => self.put(&entry),
        }
    }

    fn put(&mut self, value: &impl Serialize) {
        postcard::serialize_with_flavor(value, Journal(self.0)).expect("a vector takes any write");
    }
}

impl postcard::ser_flavors::Flavor for Journal<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    /// Most pieces are numbers of a byte or two, which are not worth a call to copy.
    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes.len() {
            ..=4 => bytes.iter().for_each(|&byte| self.0.push(byte)),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

#[derive(Debug, thiserror::Error)]
#[error("unreadable retry receipts")]
pub struct CorruptReceipts;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Receipts {
    slots: Slots,
    sessions: Sessions,
    chains: Chains,
    /// The newest stamp of any receipt that has expired. Refusing unknown requests up to it makes
    /// expiry safe, however early it comes.
    horizon: Stamp,
    /// The newest stamp of any tombstone that has been dropped before it expired. It is never undone.
    forgotten: Stamp,
    /// Every new write by a token with this stamp or an older one is refused. It is never undone.
    /// Writes that may grow the data have their own, the second, so that they keep out no deletion.
    closed: [Stamp; 2],
    /// Whether the open version must log those two.
    logs_stamps: bool,
    ages: Ages,
    /// How far the search for expired receipts has got, among sessions and among clients.
    sweep: (Walk, Walk),
}

impl Receipts {
    /// How many sessions and native clients have receipts.
    pub fn len(&self) -> usize {
        self.sessions.receipts.len() + self.slots.clients.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The memory that receipts take, with their replies and tombstones, but not their undo.
    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.sessions.memory_bytes() + self.slots.memory_bytes() + self.chains.memory_bytes()
    }

    /// The part of that which is in slots.
    #[inline]
    pub fn slot_bytes(&self) -> usize {
        self.slots.memory_bytes()
    }

    pub fn slot_cost(&self, client: ClientId, slot: u16) -> SlotCost {
        self.slots.cost(client, slot)
    }

    /// The memory that the open version's undo takes.
    #[inline]
    pub fn undo_bytes(&self) -> usize {
        self.sessions.changes.memory_bytes() + self.chains.undo_bytes()
    }

    /// Whether anything has changed since the last [`seal`](Self::seal).
    pub fn is_changed(&self) -> bool {
        !self.sessions.changes.is_empty()
            || !self.slots.changed.is_empty()
            || self.ages.is_changed
            || self.logs_stamps
            || self.chains.is_changed()
    }

    /// Starts to fetch what checking a write in this slot will touch.
    #[inline]
    pub fn prefetch(&self, client: ClientId, slot: u16) {
        self.slots.prefetch(client, slot);
    }

    /// Starts to fetch the indexes that a token's write with this stamp will look in, or with no stamp
    /// those that a release will.
    #[inline]
    pub fn prefetch_places(&self, session: SessionId, stamp: Option<Stamp>) {
        self.sessions.receipts.prefetch_place(session);
        self.for_tombstones(stamp, |table| table.prefetch_place(Tombstone::new(session, 0)));
    }

    /// Follows that, and fetches what those indexes lead to.
    #[inline]
    pub fn prefetch_entries(&self, session: SessionId, stamp: Option<Stamp>) {
        if !(self.sessions.receipts.prefetch_entry(session) && stamp.is_some()) {
            self.for_tombstones(stamp, |table| table.prefetch_entry(Tombstone::new(session, 0)));
        }
    }

    #[inline(always)]
    fn for_tombstones(&self, stamp: Option<Stamp>, visit: impl FnMut(&TombstoneTable)) {
        let tombstones = &self.sessions.tombstones;
        match stamp {
            Some(stamp) => tombstones.candidates(stamp).for_each(visit),
            None => tombstones.newest().into_iter().for_each(visit),
        }
    }

    /// Says whether a write request may run. It may change a receipt, by pinning it.
    #[inline(always)]
    pub fn check(&mut self, claim: &Claim, open: Version) -> Verdict<'_> {
        let known = match claim.caller {
            Caller::Slot(client, slot) => self.slots.check(client, slot, claim.number),
            Caller::Session(id) => self.sessions.check(id, claim, open),
        };
        known.unwrap_or(if claim.stamp <= self.horizon { Verdict::Stale } else { Verdict::New })
    }

    /// Whether a token's write that [`check`](Self::check) calls new may have run all the same, and
    /// left a tombstone that has been dropped since.
    #[inline]
    pub fn may_have_forgotten(&self, session: SessionId, stamp: Stamp) -> bool {
        stamp <= self.forgotten
            && self.sessions.receipts.position(session).is_none()
            && !planted("trust a token from before a dropped tombstone")
    }

    /// Whether a token's new write must be refused, since another attempt at it may have been.
    #[inline]
    pub fn is_closed(&self, stamp: Stamp, may_grow: bool) -> bool {
        stamp <= self.closed[usize::from(may_grow)] && !planted("run a write whose stamp is closed")
    }

    /// Makes a token's refusal final without a receipt. The open version logs that even if the stamp
    /// was closed already, since the version that closed it may have been rolled back.
    pub fn close(&mut self, stamp: Stamp, may_grow: bool) {
        let closed = &mut self.closed[usize::from(may_grow)];
        (*closed, self.logs_stamps) = (stamp.max(*closed), true);
    }

    /// Remembers that a request ran in the open version. Failed commands count too: a retried
    /// debit must not succeed because money has arrived since.
    #[inline(always)]
    pub fn record(&mut self, claim: &Claim, open: Version, replies: &[u8]) {
        match claim.caller {
            Caller::Slot(client, slot) => self.slots.record(client, slot, claim, open, replies),
            Caller::Session(id) => self.sessions.record(id, claim, open, replies),
        }
    }

    /// Releases the receipt for the caller's request `number`, whose reply is known to have arrived.
    /// A session's numbers are reused after a rollback, so the news must be from this world-line.
    pub fn release(&mut self, caller: Caller, number: u64, open: Version) {
        match caller {
            Caller::Slot(client, slot) => self.slots.release(client, slot, number, open),
            Caller::Session(id) => {
                self.sessions.release(id, |it| it == number, Some(open), self.ages.uptime);
            }
        }
    }

    /// Releases the session's earlier receipt when a new request was not run. That request still
    /// shows that the earlier replies arrived. Without this, a session at the memory limit could be
    /// refused because of its own receipt, until that expired.
    pub fn release_before(&mut self, claim: &Claim) {
        if let Caller::Session(id) = claim.caller {
            self.sessions.release(id, |number| number < claim.number, None, self.ages.uptime);
        }
    }

    /// Lets time pass, and drops what has expired among the next `count` sessions and clients.
    /// Returns whether there are more to look at.
    pub fn sweep(&mut self, by: Sweep, count: usize) -> bool {
        let is_empty = self.is_empty() && self.sessions.tombstones.is_empty();
        if self.ages.advance(by, is_empty) {
            self.sessions.tombstones.close_generation();
            if self.is_swept() {
                self.sweep = Default::default();
            }
        }
        let Ages { uptime, expired_below, .. } = self.ages;
        let mut expires = |stamp: Stamp| {
            let is_old = stamp < expired_below;
            if is_old {
                reached("receipts: one expires");
                self.horizon = self.horizon.max(stamp);
                self.ages.is_changed = true;
            }
            is_old
        };
        let (sessions, slots) = (&mut self.sessions, &mut self.slots);
        for _ in 0..count {
            let Some(index) = self.sweep.0.next(sessions.receipts.len()) else { break };
            if expires(sessions.receipts.entries()[index].1.stamp) {
                sessions.expire(index);
            }
        }
        for _ in 0..count {
            let Some(index) = self.sweep.1.next(slots.clients.len()) else { break };
            if expires(slots.clients[index].stamp) {
                slots.expire(index);
            }
        }
        if let Some(newest) = sessions.tombstones.trim(uptime, by, expires) {
            (self.forgotten, self.logs_stamps) = (self.forgotten.max(newest), true);
        }
        !self.is_swept()
    }

    /// For a follower, which never sweeps. Drops the tombstones that the log shows its owner to have dropped.
    pub fn drop_forgotten_tombstones(&mut self) {
        self.sessions.tombstones.drop_before(self.forgotten.max(self.horizon));
    }

    /// Whether it has the receipts and chains of another that has been loaded from a later snapshot.
    /// Tombstones are left out, since any load may bring back some that were dropped.
    pub fn has_answers_of(&self, other: &Receipts) -> bool {
        fn sessions(of: &Receipts) -> BTreeMap<SessionId, impl PartialEq> {
            of.sessions.receipts.entries().iter().map(|(id, it)| (*id, it.as_logged())).collect()
        }
        let has_expired_any = |it: &Receipts| it.horizon > Stamp::default();
        // A client that it lacks would have its writes run again, unless the horizon refuses them.
        let may_lack =
            |stamp: Option<Stamp>| stamp.map_or(has_expired_any(self), |it| it <= self.horizon);
        sessions(self) == sessions(other)
            && self.slots.has_receipts_of(&other.slots, may_lack)
            && other.slots.has_receipts_of(&self.slots, |_| has_expired_any(other))
            && self.chains.has_answers_of(&other.chains)
    }

    fn is_swept(&self) -> bool {
        self.sweep == (Walk(Some(0)), Walk(Some(0)))
    }

    /// Ends the open version: appends its changes to `log`, and returns their undo.
    pub fn seal(&mut self, log: &mut Vec<u8>) -> ReceiptsUndo {
        let mut journal = Journal(log);
        if self.is_changed() {
            journal.write(Entry::Horizon(self.horizon));
            journal.write(match std::mem::take(&mut self.ages.is_changed) {
                true => Entry::Ages(&self.ages),
                false => Entry::Uptime(self.ages.uptime),
            });
        }
        if std::mem::take(&mut self.logs_stamps) {
            self.write_stamps(&mut journal);
        }
        let (sessions, slots) = (self.sessions.seal(&mut journal), self.slots.seal(&mut journal));
        ReceiptsUndo(sessions, slots, self.chains.seal(log))
    }

    /// Learns that the version with this undo is committed.
    pub fn commit(&mut self, sealed: &ReceiptsUndo) {
        self.chains.commit(&sealed.2);
    }

    fn write_stamps(&self, journal: &mut Journal) {
        journal.write(Entry::Forgotten(self.forgotten));
        journal.write(Entry::Closed(self.closed));
    }

    pub fn undo(&mut self, ReceiptsUndo(changes, filled, chains): ReceiptsUndo) {
        self.chains.undo(chains);
        self.sessions.undo(changes);
        self.slots.undo(filled);
    }

    /// Appends about `bytes` more of a snapshot to `out`, and at least one receipt or generation of
    /// tombstones. Returns whether that was the end.
    pub fn snapshot_step(
        &self,
        cursor: &mut ReceiptsCursor,
        out: &mut Vec<u8>,
        bytes: usize,
    ) -> bool {
        let (limit, mut journal) = (out.len() + bytes, Journal(out));
        journal.write(Entry::Horizon(self.horizon));
        // In every step, since a generation may be dropped before its turn comes.
        self.write_stamps(&mut journal);
        let Sessions { receipts, tombstones, .. } = &self.sessions;
        let (generation, end) = cursor.generations.get_or_insert(tombstones.generations());
        let clients = &self.slots.clients;
        loop {
            if generation < end {
                let next = tombstones.write(*generation, cursor.tombstone, &mut journal);
                *generation += usize::from(next.is_none());
                cursor.tombstone = next.unwrap_or(0);
            } else if let Some(index) = cursor.sessions.next(receipts.len()) {
                let (id, receipt) = &receipts.entries()[index];
                journal.write(Entry::Session(*id, Some(receipt)));
            } else if let Some((id, first)) = cursor
                .unfinished
                .take()
                .or_else(|| Some((*clients.get_index(cursor.clients.next(clients.len())?)?.0, 0)))
            {
                let next = clients.get(&id).and_then(|it| it.write(id, first, limit, &mut journal));
                cursor.unfinished = next.map(|slot| (id, slot));
            } else {
                let room = limit.saturating_sub(journal.0.len());
                if !self.chains.snapshot_step(&mut cursor.chains, journal.0, room) {
                    return false;
                }
                journal.write(Entry::Ages(&self.ages));
                return true;
            }
            if journal.0.len() >= limit {
                return false;
            }
        }
    }

    /// Replays what [`seal`](Self::seal) or [`snapshot_step`](Self::snapshot_step) wrote.
    pub fn apply(&mut self, mut bytes: &[u8]) -> Result<(), CorruptReceipts> {
        let (mut client, mut version) = (None, None);
        while !bytes.is_empty() {
            if Short::begins(bytes) {
                let version = version.ok_or(CorruptReceipts)?;
                let short = Short::read(version, &mut bytes).ok_or(CorruptReceipts)?;
                self.sessions.apply(short, version, self.ages.uptime);
                continue;
            }
            let entry: Entry;
            (entry, bytes) = postcard::take_from_bytes(bytes).map_err(|_| CorruptReceipts)?;
            match entry {
                Entry::Horizon(horizon) => self.horizon = self.horizon.max(horizon),
                Entry::Forgotten(stamp) => self.forgotten = self.forgotten.max(stamp),
                Entry::Closed(stamps) => {
                    self.closed = [0, 1].map(|n| self.closed[n].max(stamps[n]))
                }
                Entry::Session(id, receipt) => self.sessions.put(id, receipt),
                Entry::Client(id, stamp) => {
                    client = Some(self.slots.put_client(ClientId(id), stamp))
                }
                Entry::NoClient(id) => self.slots.remove(ClientId(id)),
                Entry::Released(id, number, stamp) => {
                    let release = Short { id, number, stamp, receipt: None };
                    self.sessions.apply(release, Version(0), self.ages.uptime);
                }
                Entry::Version(base) => version = Some(base),
                Entry::Generation(newest, added_at, tombstones) => {
                    self.sessions.tombstones.load(newest, added_at, tombstones);
                }
                Entry::Chain => bytes = self.chains.apply(bytes)?,
                Entry::Ages(ages) => self.ages = ages,
                Entry::Uptime(uptime) => self.ages.uptime = uptime,
                Entry::Slot(slot, held) => {
                    if !client.is_some_and(|client| self.slots.put_slot(client, slot, held)) {
                        return Err(CorruptReceipts);
                    }
                }
            }
        }
        self.sessions.receipts.shrink();
        shrink(&mut self.slots.clients);
        Ok(())
    }
}

/// For the model checker. Like equality, it ignores the tables' order.
impl Hash for Receipts {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let sessions = self.sessions.receipts.entries().iter().map(|(id, receipt)| (id, receipt));
        sessions.collect::<BTreeMap<_, _>>().hash(state);
        self.slots.clients.iter().collect::<BTreeMap<_, _>>().hash(state);
        (&self.sessions.tombstones, &self.sessions.changes, &self.slots.changed).hash(state);
        (self.horizon, &self.ages, self.sweep, &self.chains).hash(state);
        (self.forgotten, self.closed, self.logs_stamps).hash(state);
    }
}

/// Callers are random already, so one multiplication spreads them, the same way in every run.
#[inline]
fn spread(id: u128) -> u64 {
    let product = u128::from(id as u64 ^ (id >> 64) as u64) * 0x9E37_79B9_7F4A_7C15;
    product as u64 ^ (product >> 64) as u64
}

#[derive(Default)]
struct FoldHasher(u64);

impl Hasher for FoldHasher {
    fn write(&mut self, _: &[u8]) {
        unreachable!("only callers are hashed");
    }

    #[inline]
    fn write_u128(&mut self, id: u128) {
        self.0 = spread(id);
    }

    #[inline]
    fn finish(&self) -> u64 {
        self.0
    }
}
