//! One generation's tombstones, at most one for each session.
//!
//! They lie in a list in the order in which they came, behind a small index. So adding one, or finding
//! that a session has none, touches one place in memory that was not just used, and that can be prefetched.

use super::tombstones::Tombstone;
use crate::cache::{prefetch, prefetch_end};

/// Fills an index of 65,536 places as far as it may be.
pub const MAX_TOMBSTONES: usize = 40_960;
const MIN_PLACES: usize = 8;

/// A place in the index: some more bits of a hash, and one more than its tombstone's position.
#[derive(Clone, Copy, Debug, Default)]
struct Place {
    hash: u16,
    entry: u16,
}

#[derive(Clone, Debug, Default)]
pub(super) struct TombstoneTable {
    entries: Vec<Tombstone>,
    /// Probed linearly. It is empty, or a power of two long and at most five eighths full.
    places: Vec<Place>,
}

impl TombstoneTable {
    pub fn at_full_size() -> TombstoneTable {
        let mut table = TombstoneTable::default();
        table.resize(MAX_TOMBSTONES / 5 * 8);
        table
    }

    pub fn entries(&self) -> &[Tombstone] {
        &self.entries
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.entries.capacity() * size_of::<Tombstone>() + size_of_val(&self.places[..])
    }

    /// Starts to fetch where its session would be in the index.
    #[inline]
    pub fn prefetch_place(&self, like: Tombstone) {
        self.places.get(self.start(like).0).map(prefetch);
    }

    /// Starts to fetch that session's tombstone, if it seems to have one. This reads the index.
    #[inline]
    pub fn prefetch_entry(&self, like: Tombstone) {
        if let Ok(at) = self.probe(like, |_| true) {
            prefetch(&self.entries[usize::from(self.places[at].entry) - 1]);
        }
    }

    /// The one with the same session.
    #[inline]
    pub fn get(&self, like: Tombstone) -> Option<Tombstone> {
        let at = self.find(like).ok()?;
        Some(self.entries[usize::from(self.places[at].entry) - 1])
    }

    /// Keeps the later of this one and its session's, and returns the one that was there.
    #[inline]
    pub fn add(&mut self, new: Tombstone) -> Option<Tombstone> {
        if self.entries.len() >= self.places.len() / 8 * 5 {
            self.resize(MIN_PLACES.max(2 * self.places.len()));
        }
        match self.find(new) {
            Ok(at) => {
                let old = &mut self.entries[usize::from(self.places[at].entry) - 1];
                Some(std::mem::replace(old, new.max(*old)))
            }
            Err(free) => {
                self.entries.push(new);
                prefetch_end(&self.entries);
                self.places[free] =
                    Place { hash: self.start(new).1, entry: self.entries.len() as u16 };
                None
            }
        }
    }

    /// Takes back the last [`add`](Self::add) that is not yet undone.
    pub fn undo(&mut self, added: Tombstone, replaced: Option<Tombstone>) {
        let Ok(at) = self.find(added) else { return };
        let position = usize::from(self.places[at].entry) - 1;
        match replaced {
            Some(replaced) => self.entries[position] = replaced,
            // No probe has passed its place, since every later one has gone.
            None if position + 1 == self.entries.len() => {
                self.places[at] = Place::default();
                self.entries.pop();
            }
            None => {}
        }
    }

    /// Where a probe begins, and the bits that it looks for.
    #[inline]
    fn start(&self, like: Tombstone) -> (usize, u16) {
        let hash = like.hash();
        (hash as usize & self.places.len().wrapping_sub(1), (hash >> 48) as u16)
    }

    #[inline]
    fn find(&self, like: Tombstone) -> Result<usize, usize> {
        self.probe(like, |position| self.entries[position].session() == like.session())
    }

    /// The first place that could be the session's and `is_it`, or else the free one that follows them.
    #[inline]
    fn probe(&self, like: Tombstone, is_it: impl Fn(usize) -> bool) -> Result<usize, usize> {
        let (mut at, hash) = self.start(like);
        while let Some(place) = self.places.get(at).filter(|place| place.entry != 0) {
            if place.hash == hash && is_it(usize::from(place.entry) - 1) {
                return Ok(at);
            }
            at = (at + 1) & (self.places.len() - 1);
        }
        Err(at)
    }

    #[cold]
    fn resize(&mut self, places: usize) {
        self.places = vec![Place::default(); places];
        self.entries.reserve_exact(places / 8 * 5 - self.entries.len());
        for (entry, &it) in (1..).zip(&self.entries) {
            let free = self.probe(it, |_| false).expect_err("nothing is it");
            self.places[free] = Place { hash: self.start(it).1, entry };
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;
    use crate::SessionId;

    proptest! {
        #[test]
        fn it_keeps_each_sessions_latest_and_undoes_exactly(
            added in prop::collection::vec((0..80u128, 1..9u64), 0..300),
        ) {
            let (mut table, mut model) = (TombstoneTable::default(), BTreeMap::new());
            let mut history = Vec::new();
            for (id, number) in added {
                let (new, before) = (Tombstone::new(SessionId(id), number), model.clone());
                let replaced = table.add(new);
                prop_assert_eq!(replaced, model.insert(id, replaced.map_or(new, |it| it.max(new))));
                history.push((new, replaced, before));
            }
            for (new, replaced, before) in history.into_iter().rev() {
                table.undo(new, replaced);
                for id in 0..80 {
                    let found = table.get(Tombstone::new(SessionId(id), 0));
                    prop_assert_eq!(found, before.get(&id).copied());
                }
            }
        }
    }
}
