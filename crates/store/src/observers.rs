//! The keys whose changes somebody wants to know of, because of `WATCH` or a blocked command.
//!
//! None of this is logged. A shard that is loaded again has no watches, so a transaction that relied
//! on one fails, and blocked clients ask again. While nothing is observed, a write pays one comparison.

use std::mem::replace;
use std::time::Duration;

use hashbrown::HashMap;
use tidemark_command::Database;

use crate::commands::stray_watches::Strays;
use crate::holds::Holds;
use crate::loan::PopId;
use crate::watches::Watches;

/// Stands for one key of one database. Two keys with one id only cause a needless wake-up or abort.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct KeyId {
    pub(crate) database: Database,
    pub(crate) hash: u64,
}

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
}

#[derive(Default)]
pub struct Observers {
    pub holds: Holds,
    pub last_pop: PopId,
    /// How long the cluster has served, once the worker has said so.
    pub uptime: Option<Duration>,
    pub watches: Watches,
    pub strays: Strays,
    keys: HashMap<KeyId, Observed>,
    /// The awaited keys that have changed.
    changed: Vec<KeyId>,
    /// Those whose promises must be counted again.
    unreviewed: Vec<KeyId>,
}

impl Observers {
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty() && self.watches.is_empty()
    }

    /// Ends the key's watches, and reports it if it is awaited.
    #[cold]
    pub fn note_change(&mut self, key: KeyId) {
        self.watches.end_all_on(key);
        let Some(observed) = self.keys.get_mut(&key) else { return };
        if observed.takers.is_some() {
            self.changed.extend((!replace(&mut observed.is_reported, true)).then_some(key));
            self.unreviewed.extend((!replace(&mut observed.is_unreviewed, true)).then_some(key));
        }
        self.forget_if_unobserved(key);
    }

    #[inline(always)]
    pub fn begin_request(&mut self) {
        self.watches.begin_request();
    }

    /// The current request has been taken back.
    #[cold]
    pub fn revert_request(&mut self) {
        self.watches.revert_request();
    }

    /// About how many slots [`keys_in`](Self::keys_in) passes.
    pub fn capacity(&self) -> usize {
        self.keys.capacity() + 2 * self.watches.len()
    }

    /// In order, so that a simulation repeats exactly.
    pub fn keys_in(&self, database: Database) -> Vec<KeyId> {
        let all = self.keys.keys().copied().chain(self.watches.keys());
        let mut keys: Vec<_> = all.filter(|it| it.database == database).collect();
        keys.sort_unstable();
        keys.dedup();
        keys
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
        if self.keys.get(&key).is_some_and(|it| it.takers.is_none()) {
            self.keys.remove(&key);
        }
    }
}
