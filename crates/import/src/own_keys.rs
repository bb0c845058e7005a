//! What this run has written, which is all that it may replace or delete without `--overwrite`.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};

use crate::contents::Contents;

/// It keeps only a hash of each name and of each value, since there may be millions.
#[derive(Default)]
pub struct OwnKeys {
    hasher: RandomState,
    values: HashMap<u64, u64>,
}

impl OwnKeys {
    /// Notes that `new` is to be written, unless the target's `copy` is another writer's. Says which.
    pub fn replace(&mut self, key: (u32, &[u8]), copy: &Contents, new: &Contents) -> bool {
        let key = self.hasher.hash_one(key);
        let [found, new] =
            [copy, new].map(|it| self.hasher.hash_one((&it.commands, it.deadline_ms)));
        let is_own = copy.is_empty() || self.values.get(&key) == Some(&found);
        if is_own {
            self.values.insert(key, new);
        }
        is_own
    }
}
