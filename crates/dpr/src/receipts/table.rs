//! A map from sessions to their receipts, for a load in which nearly every insertion is soon removed.
//!
//! Entries lie in one list, and a removal moves the last one down, as in an `IndexMap`. The index is
//! our own, for two reasons. A removal leaves no marker in it, so it never has to be rebuilt at the
//! same size, which stopped a worker for milliseconds. And its memory can be prefetched.

use super::spread;
use crate::SessionId;
use crate::cache::{prefetch, prefetch_end};

const MIN_PLACES: usize = 8;

/// A place in the index: the high half of a session's hash, and one more than its entry's position.
#[derive(Clone, Copy, Debug, Default)]
struct Place {
    hash: u32,
    entry: u32,
}

#[derive(Clone, Debug)]
pub(super) struct SessionTable<T> {
    entries: Vec<(SessionId, T)>,
    /// Probed linearly. It is empty, or a power of two long and at most five eighths full.
    places: Vec<Place>,
}

impl<T> Default for SessionTable<T> {
    fn default() -> Self {
        SessionTable { entries: Vec::new(), places: Vec::new() }
    }
}

/// Equality ignores the order of the entries.
impl<T: PartialEq> PartialEq for SessionTable<T> {
    fn eq(&self, other: &Self) -> bool {
        self.len() == other.len() && self.entries.iter().all(|(id, it)| other.get(id) == Some(it))
    }
}

impl<T: Eq> Eq for SessionTable<T> {}

#[inline]
fn hash_of(id: SessionId) -> u32 {
    (spread(id.0) >> 32) as u32
}

impl<T> SessionTable<T> {
    #[inline]
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    #[inline]
    pub fn entries(&self) -> &[(SessionId, T)] {
        &self.entries
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.entries[..]) + size_of_val(&self.places[..])
    }

    /// Starts to fetch where a session would be in the index.
    #[inline]
    pub fn prefetch_place(&self, id: SessionId) {
        self.places.get(self.wrap(hash_of(id) as usize)).map(prefetch);
    }

    /// Starts to fetch its entry, and returns whether it seems to have one. This reads the index.
    #[inline]
    pub fn prefetch_entry(&self, id: SessionId) -> bool {
        let hash = hash_of(id);
        let found = self.probe(hash, |place| place.hash == hash);
        found.map(|at| prefetch(&self.entries[self.places[at].entry as usize - 1])).is_some()
    }

    /// Where a session is among the entries.
    #[inline]
    pub fn position(&self, id: SessionId) -> Option<usize> {
        let hash = hash_of(id);
        let is_it = |it: Place| it.hash == hash && self.entries[it.entry as usize - 1].0 == id;
        self.probe(hash, is_it).map(|at| self.places[at].entry as usize - 1)
    }

    #[inline]
    pub fn get(&self, id: &SessionId) -> Option<&T> {
        self.position(*id).map(|position| &self.entries[position].1)
    }

    #[inline]
    pub fn get_mut(&mut self, id: &SessionId) -> Option<&mut T> {
        self.position(*id).map(|position| self.at_mut(position))
    }

    #[inline]
    pub fn at_mut(&mut self, position: usize) -> &mut T {
        &mut self.entries[position].1
    }

    /// Adds a session that is not in the table.
    #[inline]
    pub fn push(&mut self, id: SessionId, value: T) -> &mut T {
        if self.len() >= self.places.len() / 8 * 5 {
            self.resize(MIN_PLACES.max(2 * self.places.len()));
        }
        self.entries.push((id, value));
        prefetch_end(&self.entries);
        let entry = u32::try_from(self.len()).expect("a shard has under four billion receipts");
        self.index(Place { hash: hash_of(id), entry });
        self.at_mut(entry as usize - 1)
    }

    #[inline]
    pub fn swap_remove(&mut self, position: usize) -> (SessionId, T) {
        let last = self.len() - 1;
        let (mut hole, moved) = (self.place_of(position), self.place_of(last));
        self.places[moved].entry = position as u32 + 1;
        // Whatever follows moves back into the hole, unless that would put it before its own start.
        let mut at = self.wrap(hole + 1);
        while self.places[at].entry != 0 {
            let distance_from = |start: usize| self.wrap(at.wrapping_sub(start));
            if distance_from(self.places[at].hash as usize) >= distance_from(hole) {
                self.places[hole] = self.places[at];
                hole = at;
            }
            at = self.wrap(at + 1);
        }
        self.places[hole] = Place::default();
        // Removals come in runs, and each moves the last entry.
        if let [.., after_next, next, _] = &self.entries[..] {
            prefetch(after_next);
            self.prefetch_place(next.0);
        }
        self.entries.swap_remove(position)
    }

    /// Gives back the memory of a table that is mostly empty.
    pub fn shrink(&mut self) {
        let places = if self.len() == 0 { 0 } else { (4 * self.len()).next_power_of_two() };
        if places < self.places.len() / 2 {
            self.resize(if places == 0 { 0 } else { places.max(MIN_PLACES) });
            self.entries.shrink_to(2 * self.len());
        }
    }

    #[inline]
    fn wrap(&self, at: usize) -> usize {
        at & self.places.len().wrapping_sub(1)
    }

    /// The first place that `is_it`, among those where this hash could be.
    #[inline]
    fn probe(&self, hash: u32, is_it: impl Fn(Place) -> bool) -> Option<usize> {
        let mut at = self.wrap(hash as usize);
        while !is_it(*self.places.get(at).filter(|place| place.entry != 0)?) {
            at = self.wrap(at + 1);
        }
        Some(at)
    }

    #[inline]
    fn place_of(&self, position: usize) -> usize {
        let is_it = |place: Place| place.entry as usize == position + 1;
        self.probe(hash_of(self.entries[position].0), is_it).expect("every entry is in the index")
    }

    #[inline]
    fn index(&mut self, place: Place) {
        let mut at = self.wrap(place.hash as usize);
        while self.places[at].entry != 0 {
            at = self.wrap(at + 1);
        }
        self.places[at] = place;
    }

    /// Rebuilds the index at a new size. It reads no entry, and goes through both indexes in order.
    #[cold]
    fn resize(&mut self, places: usize) {
        let old = std::mem::replace(&mut self.places, vec![Place::default(); places]);
        old.into_iter().filter(|place| place.entry != 0).for_each(|place| self.index(place));
    }
}

#[cfg(test)]
mod tests {
    use indexmap::IndexMap;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_keeps_what_an_index_map_would_in_the_same_order(
            toggled in prop::collection::vec(0..60u128, 0..400),
        ) {
            let (mut table, mut model) = (SessionTable::default(), IndexMap::new());
            let ids = toggled.into_iter().map(SessionId).enumerate();
            let all_at_last = (0..60).map(|id| (0, SessionId(id), false));
            for (value, id, may_add) in ids.map(|(n, id)| (n, id, true)).chain(all_at_last) {
                match table.position(id) {
                    Some(at) => {
                        prop_assert_eq!(Some(table.swap_remove(at)), model.swap_remove_entry(&id));
                    }
                    None if may_add => prop_assert_eq!(model.insert(id, *table.push(id, value)), None),
                    None => {}
                }
                table.shrink();
                prop_assert!(table.entries().iter().map(|(id, it)| (id, it)).eq(&model));
                prop_assert!(model.iter().all(|(id, it)| table.get(id) == Some(it)));
            }
            prop_assert_eq!(table.memory_bytes(), 0);
        }
    }
}
