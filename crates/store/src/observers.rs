//! The keys whose changes somebody wants to know of, because of `WATCH` or a blocked command.
//!
//! None of this is logged. A shard that is loaded again has no watches, so a transaction that relied
//! on one fails, and blocked clients ask again. While nothing is observed, a write pays one comparison.

use std::collections::BTreeMap;

use hashbrown::HashMap;
use tidemark_command::Database;

/// A client that gives up a watch tells nobody. So the oldest go once there are this many, or at
/// this age, and their transactions fail as if the key had changed.
const MAX_WATCHES: usize = if cfg!(test) { 8 } else { 1 << 16 };
const MAX_WATCH_MS: i64 = 600_000;

/// Stands for one key of one database. Two keys with one id only cause a needless wake-up or abort.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct KeyId {
    pub(crate) database: Database,
    pub(crate) hash: u64,
}

/// Drawn by the gateway for each `WATCH`.
pub type WatchId = u64;

#[derive(Default)]
struct Observed {
    is_awaited: bool,
    /// Whether it is in `changed`.
    is_reported: bool,
    /// Each with its place in `by_age`.
    watches: BTreeMap<WatchId, u64>,
}

#[derive(Default)]
pub struct Observers {
    keys: HashMap<KeyId, Observed>,
    /// The awaited keys that have changed.
    changed: Vec<KeyId>,
    /// Every watch, with when it began.
    by_age: BTreeMap<u64, (KeyId, WatchId, i64)>,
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
        self.update(key, |observed, by_age, changed| {
            std::mem::take(&mut observed.watches).values().for_each(|at| _ = by_age.remove(at));
            if observed.is_awaited && !std::mem::replace(&mut observed.is_reported, true) {
                changed.push(key);
            }
        });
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
        if let Some(earlier) =
            self.keys.entry(key).or_default().watches.insert(id, self.watches_made)
        {
            self.by_age.remove(&earlier);
        }
        self.by_age.insert(self.watches_made, (key, id, now_ms));
        self.drop_old_watches(now_ms);
    }

    /// Whether the key has stayed as it was since this watch began.
    pub fn is_watched(&self, key: KeyId, id: WatchId) -> bool {
        self.keys.get(&key).is_some_and(|observed| observed.watches.contains_key(&id))
    }

    pub fn unwatch(&mut self, key: KeyId, id: WatchId) {
        self.update(key, |observed, by_age, _| {
            observed.watches.remove(&id).inspect(|at| _ = by_age.remove(at));
        });
    }

    pub fn drop_old_watches(&mut self, now_ms: i64) {
        while let Some((_, &(key, id, began_ms))) = self.by_age.first_key_value()
            && (self.by_age.len() > MAX_WATCHES || now_ms.saturating_sub(began_ms) > MAX_WATCH_MS)
        {
            self.unwatch(key, id);
        }
    }

    pub fn set_awaited(&mut self, key: KeyId, is_awaited: bool) {
        self.keys.entry(key).or_default();
        self.update(key, |observed, _, _| observed.is_awaited = is_awaited);
    }

    pub fn has_changed(&self) -> bool {
        !self.changed.is_empty()
    }

    pub fn take_changed(&mut self) -> Vec<KeyId> {
        let changed = std::mem::take(&mut self.changed);
        changed.iter().for_each(|&key| self.update(key, |it, _, _| it.is_reported = false));
        changed
    }

    /// Changes a key that is observed, and forgets it if it no longer is.
    fn update(
        &mut self,
        key: KeyId,
        change: impl FnOnce(&mut Observed, &mut BTreeMap<u64, (KeyId, WatchId, i64)>, &mut Vec<KeyId>),
    ) {
        let Some(observed) = self.keys.get_mut(&key) else { return };
        change(observed, &mut self.by_age, &mut self.changed);
        if !observed.is_awaited && observed.watches.is_empty() {
            self.keys.remove(&key);
        }
    }
}
