//! The watches that stand on a shard's keys.
//!
//! A client that gives up a watch tells nobody. So the oldest go once there are too many, or at an age
//! of ten minutes, and their transactions fail as if the key had changed.

use std::collections::BTreeMap;

use hashbrown::HashMap;
use tidemark_dpr::long_turn;

use crate::observers::KeyId;

const MAX_WATCHES: usize = if cfg!(test) { 8 } else { 1 << 16 };
pub const MAX_WATCH_MS: i64 = 600_000;
/// What one takes in the three maps together. Removing it is about twice as much work.
const WATCH_BYTES: usize = 192;
/// Is added to the place of a watch that no transaction has used yet.
const UNUSED: u64 = 1 << 63;

/// Drawn by the gateway for each `WATCH`.
pub type WatchId = u64;

#[derive(Clone, Copy)]
struct Watch {
    key: KeyId,
    id: WatchId,
    began_ms: i64,
}

#[derive(Default)]
pub struct Watches {
    /// How many each key has. Every write asks this.
    counts: HashMap<KeyId, usize>,
    /// Each one's place in `by_age`.
    places: BTreeMap<(KeyId, WatchId), u64>,
    by_age: BTreeMap<u64, Watch>,
    /// Those that the current request has ended, with their places.
    ended: Vec<(u64, Watch)>,
    made: u64,
}

impl Watches {
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.counts.is_empty()
    }

    pub fn len(&self) -> usize {
        self.by_age.len()
    }

    pub fn memory_bytes(&self) -> usize {
        self.len() * WATCH_BYTES
    }

    pub fn keys(&self) -> impl Iterator<Item = KeyId> {
        self.counts.keys().copied()
    }

    pub fn add(&mut self, key: KeyId, id: WatchId, now_ms: i64) {
        self.made += 1;
        self.insert(UNUSED + self.made, Watch { key, id, began_ms: now_ms });
        self.trim(MAX_WATCHES * WATCH_BYTES);
        self.drop_old(now_ms);
    }

    /// Whether the key has stayed as it was since this watch began.
    pub fn contains(&self, key: KeyId, id: WatchId) -> bool {
        self.places.contains_key(&(key, id))
    }

    /// Its transaction has run. It still stands, in case a rollback has that run again, but is the
    /// first to go for room.
    pub fn mark_used(&mut self, key: KeyId, id: WatchId) {
        if let Some((place, watch)) = self.remove(key, id) {
            self.insert(place % UNUSED, watch);
        }
    }

    pub fn end_all_on(&mut self, key: KeyId) {
        while self.counts.contains_key(&key) {
            let (&(_, id), _) = self.places.range((key, 0)..).next().expect("it has been counted");
            let ended = self.remove(key, id);
            self.ended.extend(ended);
        }
    }

    #[inline(always)]
    pub fn begin_request(&mut self) {
        if self.ended.capacity() > 0 {
            self.ended = Vec::new();
        }
    }

    /// The current request has been taken back. Nobody saw its changes, so they end no watch.
    pub fn revert_request(&mut self) {
        while let Some((place, watch)) = self.ended.pop() {
            self.insert(place, watch);
        }
    }

    pub fn trim(&mut self, bytes: usize) {
        long_turn::expect(2 * self.memory_bytes().saturating_sub(bytes));
        while self.memory_bytes() > bytes
            && let Some((_, &Watch { key, id, .. })) = self.by_age.first_key_value()
        {
            self.remove(key, id);
        }
    }

    pub fn drop_old(&mut self, now_ms: i64) {
        for from in [0, UNUSED] {
            while let Some((_, &Watch { key, id, began_ms })) = self.by_age.range(from..).next()
                && now_ms.saturating_sub(began_ms) > MAX_WATCH_MS
            {
                self.remove(key, id);
            }
        }
    }

    fn insert(&mut self, place: u64, watch: Watch) {
        match self.places.insert((watch.key, watch.id), place) {
            Some(earlier) => _ = self.by_age.remove(&earlier),
            None => *self.counts.entry(watch.key).or_default() += 1,
        }
        self.by_age.insert(place, watch);
    }

    fn remove(&mut self, key: KeyId, id: WatchId) -> Option<(u64, Watch)> {
        let place = self.places.remove(&(key, id))?;
        self.counts.entry(key).and_replace_entry_with(|_, count| (count > 1).then(|| count - 1));
        if self.counts.len() < self.counts.capacity() / 4 {
            self.counts.shrink_to_fit();
        }
        self.by_age.remove_entry(&place)
    }
}
