//! What is left of a token session's released receipt: the number that the session has moved past.
//!
//! A stock client sends `SESSION DO` again by itself when its connection breaks. Nothing marks that
//! attempt as a repeat, so if it is the first to arrive, nothing pins its receipt. The tombstone
//! then refuses the other attempt, however far the session has gone on since.
//!
//! Keeping one for every session and shard until the session expires would take far more memory
//! than the data (journal 75). So they are kept in *generations*, small tables that are filled one
//! after another and dropped whole, the oldest first. From then on a token that is no newer may be a
//! late attempt, and its write is doubted.

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};
use std::time::Duration;

use postcard::fixint;
use serde::{Deserialize, Serialize};

use super::stamps::Uptime;
use super::tombstone_table::{MAX_TOMBSTONES, TombstoneTable};
use super::{Entry, Journal, Stamp, Sweep, spread};
use crate::SessionId;
use crate::probe::reached;

/// A tombstone is kept at least this long, unless its token has expired.
pub const MIN_TOMBSTONE_LIFE: Duration = Duration::from_secs(30);
const NUMBER_BITS: u32 = 48;
/// A snapshot writes so many at a time. A whole generation would hold up this worker and its copies' too.
const PIECE_TOMBSTONES: usize = 4096;

/// How long tombstones are kept. Any limits are safe, and lower ones only put more writes in doubt.
#[derive(Clone, Copy, Debug)]
pub struct TombstoneLimits {
    pub min_life: Duration,
    /// They are kept longer while a shard's take no more than this, and memory is not short.
    pub spare_bytes: usize,
}

impl Default for TombstoneLimits {
    fn default() -> TombstoneLimits {
        TombstoneLimits { min_life: MIN_TOMBSTONE_LIFE, spare_bytes: 4 << 20 }
    }
}

/// The low 80 bits of a session's random id, and then the number of its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) struct Tombstone(#[serde(with = "fixint::le")] u128);

impl Tombstone {
    #[inline]
    pub fn new(session: SessionId, number: u64) -> Tombstone {
        Tombstone(session.0 << NUMBER_BITS | u128::from(number.min((1 << NUMBER_BITS) - 1)))
    }

    #[inline]
    pub fn session(&self) -> u128 {
        self.0 >> NUMBER_BITS
    }

    #[inline]
    pub fn hash(&self) -> u64 {
        spread(self.session())
    }
}

#[derive(Clone, Debug, Default)]
struct Generation {
    table: TombstoneTable,
    /// No request that these tombstones stand for had a higher stamp.
    newest: Stamp,
    /// The highest such stamp of any older generation.
    newest_before: Stamp,
    added_at: Uptime,
    is_closed: bool,
}

/// A tombstone that was added, and the one that it replaced.
pub(super) type Added = (Tombstone, Option<Tombstone>);

#[derive(Clone, Debug, Default)]
pub(super) struct Tombstones {
    /// Oldest first.
    generations: VecDeque<Generation>,
    /// How many generations have been dropped, so that a snapshot can keep its place.
    dropped: usize,
    bytes: usize,
}

impl Tombstones {
    pub fn is_empty(&self) -> bool {
        self.generations.is_empty()
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.bytes
    }

    /// Whether the session is known to have moved past this request. A busy session's stamp is
    /// recent, so it looks in only a generation or two.
    #[inline]
    pub fn covers(&self, request: Tombstone, stamp: Stamp) -> bool {
        self.candidates(stamp).any(|table| table.get(request).is_some_and(|it| it >= request))
    }

    /// Those that may have a tombstone for a request with this stamp.
    #[inline]
    pub fn candidates(&self, stamp: Stamp) -> impl Iterator<Item = &TombstoneTable> {
        let newest_first = self.generations.iter().rev();
        let recent = newest_first.take_while(move |it| it.newest.max(it.newest_before) >= stamp);
        recent.filter(move |it| it.newest >= stamp).map(|it| &it.table)
    }

    /// The one that the next tombstone is likely to join.
    #[inline]
    pub fn newest(&self) -> Option<&TombstoneTable> {
        self.generations.back().map(|it| &it.table)
    }

    #[inline]
    pub fn add(&mut self, new: Tombstone, stamp: Stamp, now: Uptime) -> Added {
        let last = self.generations.back();
        let is_full = last.is_some_and(|last| last.table.entries().len() >= MAX_TOMBSTONES);
        if is_full || last.is_none_or(|last| last.is_closed) {
            self.begin_generation(is_full);
        }
        let open = self.generations.back_mut().expect("there is one now");
        (open.newest, open.added_at) = (open.newest.max(stamp), now);
        self.bytes -= open.table.memory_bytes();
        let replaced = open.table.add(new);
        self.bytes += open.table.memory_bytes();
        (new, replaced)
    }

    #[cold]
    fn begin_generation(&mut self, is_busy: bool) {
        let table = if is_busy { TombstoneTable::at_full_size() } else { Default::default() };
        self.bytes += table.memory_bytes();
        let last = self.generations.back();
        let newest_before = last.map(|it| it.newest.max(it.newest_before)).unwrap_or_default();
        self.generations.push_back(Generation { table, newest_before, ..Generation::default() });
    }

    /// The newest must be undone first. One whose generation has been dropped is gone already.
    pub fn undo(&mut self, (added, replaced): Added) {
        let mut tables = self.generations.iter_mut().rev().map(|it| &mut it.table);
        if let Some(table) = tables.find(|table| !table.entries().is_empty()) {
            table.undo(added, replaced);
        }
    }

    /// Starts a new generation with the next tombstone, so that the present one can grow old.
    pub fn close_generation(&mut self) {
        self.generations.back_mut().into_iter().for_each(|last| last.is_closed = true);
    }

    /// Drops the generations that `expires` by their stamps, and the old ones that there is no room
    /// for. That is not logged, since a load that brings some back drops them again. Returns the
    /// newest stamp of those that went for room.
    pub fn trim(
        &mut self,
        now: Uptime,
        by: Sweep,
        mut expires: impl FnMut(Stamp) -> bool,
    ) -> Option<Stamp> {
        let mut forgotten = None;
        while let Some(oldest) = self.generations.front() {
            if !expires(oldest.newest) {
                let has_room = !by.is_short_of_memory && self.bytes <= by.tombstones.spare_bytes;
                if has_room || now.since(oldest.added_at) < by.tombstones.min_life {
                    break;
                }
                forgotten = forgotten.max(Some(oldest.newest));
                reached("receipts: tombstones are dropped for room");
            }
            self.drop_oldest();
        }
        forgotten
    }

    /// Drops the oldest generations, for as long as all their stamps are below this one.
    pub fn drop_before(&mut self, stamp: Stamp) {
        while self.generations.front().is_some_and(|oldest| oldest.newest < stamp) {
            self.drop_oldest();
        }
    }

    fn drop_oldest(&mut self) {
        let oldest = self.generations.pop_front().expect("there is one to drop");
        self.bytes -= oldest.table.memory_bytes();
        self.dropped += 1;
    }

    /// The numbers of the generations that a snapshot must write. Later ones are in the log.
    pub fn generations(&self) -> (usize, usize) {
        (self.dropped, self.dropped + self.generations.len())
    }

    /// Writes a piece of a generation, from its `first` tombstone. Returns where the next begins, if any.
    pub fn write(&self, generation: usize, first: usize, journal: &mut Journal) -> Option<usize> {
        let it = self.generations.get(generation.checked_sub(self.dropped)?)?;
        let rest = it.table.entries().get(first..)?;
        let piece = &rest[..rest.len().min(PIECE_TOMBSTONES)];
        // Requests wait meanwhile, and postcard would write the list a byte at a time. So an
        // empty list's length is replaced with the true one, and the list follows it.
        journal.write(Entry::Generation(it.newest, it.added_at, Vec::new()));
        journal.0.pop();
        journal.put(&piece.len());
        journal.0.reserve(size_of_val(piece));
        piece.iter().for_each(|it| journal.0.extend_from_slice(&it.0.to_le_bytes()));
        (piece.len() < rest.len()).then_some(first + piece.len())
    }

    /// The inverse of [`write`](Self::write). Pieces that would be dropped together are joined.
    pub fn load(&mut self, newest: Stamp, added_at: Uptime, tombstones: Vec<Tombstone>) {
        if self.generations.back().is_some_and(|it| (it.newest, it.added_at) != (newest, added_at))
        {
            self.close_generation();
        }
        tombstones.into_iter().for_each(|it| _ = self.add(it, newest, added_at));
    }

    fn sorted(&self) -> Vec<(Tombstone, Stamp)> {
        let mut all = Vec::new();
        for generation in &self.generations {
            all.extend(generation.table.entries().iter().map(|it| (*it, generation.newest)));
        }
        all.sort_unstable();
        all
    }
}

/// For the model checker, as is `Hash`.
impl PartialEq for Tombstones {
    fn eq(&self, other: &Tombstones) -> bool {
        self.sorted() == other.sorted()
    }
}

impl Eq for Tombstones {}

impl Hash for Tombstones {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.sorted().hash(state);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Receipts, ReceiptsCursor};

    #[test]
    fn a_generation_that_changes_while_it_is_written_in_pieces_loses_no_tombstone() {
        let of = |id: usize| Tombstone::new(SessionId(id as u128), 1);
        let (mut written, mut loaded) = <(Receipts, Receipts)>::default();
        let count = MAX_TOMBSTONES + 2 * PIECE_TOMBSTONES + 1;
        let add = |to: &mut Receipts, id| {
            to.sessions.tombstones.add(of(id), Stamp(id as u64), Uptime::default());
        };
        (0..count).for_each(|id| add(&mut written, id));
        let mut cursor = ReceiptsCursor::default();
        for later in count.. {
            let mut piece = Vec::new();
            let is_last = written.snapshot_step(&mut cursor, &mut piece, 1);
            assert!(piece.len() < PIECE_TOMBSTONES * size_of::<Tombstone>() + 100);
            loaded.apply(&piece).unwrap();
            add(&mut written, later);
            if is_last {
                break;
            }
        }
        let loaded = loaded.sessions.tombstones;
        assert!((0..count).all(|id| loaded.covers(of(id), Stamp(id as u64))));
        assert_eq!(loaded.generations[0].table.entries().len(), MAX_TOMBSTONES);
    }

    #[test]
    fn a_tombstone_is_found_behind_generations_of_older_requests() {
        let (mut tombstones, of) = (Tombstones::default(), |id| Tombstone::new(SessionId(id), 1));
        for (id, stamp) in [(1, 9), (2, 3), (3, 4)] {
            tombstones.add(of(id), Stamp(stamp), Uptime::default());
            tombstones.close_generation();
        }
        assert!(tombstones.covers(of(1), Stamp(9)));
    }
}
