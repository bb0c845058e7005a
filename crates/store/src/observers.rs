//! The keys whose changes somebody wants to know of, because of `WATCH` or a blocked command.
//!
//! None of this is logged. A shard that is loaded again has no watches, so a transaction that relied
//! on one fails, and blocked clients ask again. While nothing is observed, a write pays one comparison.

use std::collections::BTreeMap;
use std::mem::replace;

use hashbrown::HashMap;
use tidemark_command::Database;

use crate::holds::Holds;

/// A client that gives up a watch tells nobody. So the oldest go once there are this many, or at
/// this age, and their transactions fail as if the key had changed.
const MAX_WATCHES: usize = if cfg!(test) { 8 } else { 1 << 16 };
const MAX_WATCH_MS: i64 = 600_000;
/// Is added to the place of a watch that no transaction has used yet.
const UNUSED: u64 = 1 << 63;

/// Stands for one key of one database. Two keys with one id only cause a needless wake-up or abort.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct KeyId {
    pub(crate) database: Database,
    pub(crate) hash: u64,
}

/// Drawn by the gateway for each `WATCH`.
pub type WatchId = u64;

/// How many blocked commands would take an element from a key.
///
/// Redis hands over an element right after the command that pushed it. Here its taker must come back
/// for it, so as many elements as there are takers are *promised*, and no other command may remove them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Takers {
    pub of_list: usize,
    pub of_zset: usize,
}

impl Takers {
    fn at_most(self, most: Takers) -> Takers {
        Takers { of_list: self.of_list.min(most.of_list), of_zset: self.of_zset.min(most.of_zset) }
    }
}

#[derive(Clone, Copy)]
struct Watch {
    key: KeyId,
    id: WatchId,
    began_ms: i64,
}

#[derive(Default)]
struct Observed {
    /// Set while it is awaited.
    takers: Option<Takers>,
    /// Those of them for whom there was an element at the last review.
    promised: Takers,
    /// Whether it is in `unreviewed`.
    is_unreviewed: bool,
    /// Whether it is in `changed`.
    is_reported: bool,
    /// Each with its place in `by_age`.
    watches: BTreeMap<WatchId, u64>,
}

#[derive(Default)]
pub struct Observers {
    pub holds: Holds,
    keys: HashMap<KeyId, Observed>,
    /// The awaited keys that have changed.
    changed: Vec<KeyId>,
    /// Those whose promises must be counted again.
    unreviewed: Vec<KeyId>,
    by_age: BTreeMap<u64, Watch>,
    /// The watches that the current request has ended, with their places in `by_age`.
    ended: Vec<(u64, Watch)>,
    watches_made: u64,
}

impl Observers {
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    /// Ends the key's watches, and reports it if it is awaited.
    #[cold]
    pub fn note_change(&mut self, key: KeyId) {
        let Some(observed) = self.keys.get_mut(&key) else { return };
        let places = std::mem::take(&mut observed.watches).into_values();
        self.ended.extend(places.filter_map(|place| self.by_age.remove_entry(&place)));
        if observed.takers.is_some() {
            self.changed.extend((!replace(&mut observed.is_reported, true)).then_some(key));
            self.unreviewed.extend((!replace(&mut observed.is_unreviewed, true)).then_some(key));
        }
        self.forget_if_unobserved(key);
    }

    #[inline(always)]
    pub fn begin_request(&mut self) {
        self.ended.clear();
    }

    /// The current request has been taken back. Nobody saw its changes, so they end no watch.
    #[cold]
    pub fn revert_request(&mut self) {
        while let Some((place, watch)) = self.ended.pop() {
            self.insert(place, watch);
        }
    }

    /// In order, so that a simulation repeats exactly.
    pub fn keys_in(&self, database: Database) -> Vec<KeyId> {
        let mut keys: Vec<_> =
            self.keys.keys().filter(|it| it.database == database).copied().collect();
        keys.sort_unstable();
        keys
    }

    pub fn watch(&mut self, key: KeyId, id: WatchId, now_ms: i64) {
        self.watches_made += 1;
        self.insert(UNUSED + self.watches_made, Watch { key, id, began_ms: now_ms });
        self.drop_old_watches(now_ms);
    }

    /// Whether the key has stayed as it was since this watch began.
    pub fn is_watched(&self, key: KeyId, id: WatchId) -> bool {
        self.keys.get(&key).is_some_and(|observed| observed.watches.contains_key(&id))
    }

    /// Its transaction has run. It still stands, in case a rollback has that run again, but is the
    /// first to go for room.
    pub fn mark_used(&mut self, key: KeyId, id: WatchId) {
        if let Some((place, watch)) = self.remove(key, id) {
            self.insert(place % UNUSED, watch);
        }
    }

    pub fn drop_old_watches(&mut self, now_ms: i64) {
        for from in [0, UNUSED] {
            while let Some((_, &Watch { key, id, began_ms })) = self.by_age.range(from..).next()
                && (self.by_age.len() > MAX_WATCHES
                    || now_ms.saturating_sub(began_ms) > MAX_WATCH_MS)
            {
                self.remove(key, id);
            }
        }
    }

    fn insert(&mut self, place: u64, watch: Watch) {
        let earlier = self.keys.entry(watch.key).or_default().watches.insert(watch.id, place);
        earlier.inspect(|earlier| _ = self.by_age.remove(earlier));
        self.by_age.insert(place, watch);
    }

    fn remove(&mut self, key: KeyId, id: WatchId) -> Option<(u64, Watch)> {
        let place = self.keys.get_mut(&key)?.watches.remove(&id)?;
        self.forget_if_unobserved(key);
        self.by_age.remove_entry(&place)
    }

    pub fn set_awaited(&mut self, key: KeyId, takers: Option<Takers>) {
        let observed = self.keys.entry(key).or_default();
        observed.takers = takers;
        self.unreviewed.extend((!replace(&mut observed.is_unreviewed, true)).then_some(key));
        self.forget_if_unobserved(key);
    }

    #[inline(always)]
    pub fn has_unreviewed(&self) -> bool {
        !self.unreviewed.is_empty()
    }

    pub fn pop_unreviewed(&mut self) -> Option<KeyId> {
        self.unreviewed.pop()
    }

    /// The key now has elements for so many. Returns whether all that were promised are among them.
    pub fn promise(&mut self, key: KeyId, supplied: Takers) -> bool {
        let Some(observed) = self.keys.get_mut(&key) else { return true };
        let takers = observed.takers.unwrap_or_default();
        let owed = replace(&mut observed.promised, takers.at_most(supplied)).at_most(takers);
        observed.is_unreviewed = false;
        owed.at_most(supplied) == owed
    }

    pub fn has_changed(&self) -> bool {
        !self.changed.is_empty()
    }

    pub fn take_changed(&mut self) -> Vec<KeyId> {
        for key in &self.changed {
            self.keys.get_mut(key).into_iter().for_each(|it| it.is_reported = false);
        }
        std::mem::take(&mut self.changed)
    }

    fn forget_if_unobserved(&mut self, key: KeyId) {
        if self.keys.get(&key).is_some_and(|it| it.takers.is_none() && it.watches.is_empty()) {
            self.keys.remove(&key);
        }
    }
}
