//! Which keys a version changed, for a read that waits only if what it saw is uncommitted.
//!
//! The undo already names them. So writes keep no other record, and the first read that asks
//! indexes as much of the undo as is new. A shard that is never asked pays nothing.

use std::hash::{BuildHasher, RandomState};

use hashbrown::HashTable;
use tidemark_command::{Command, Keys};
use tidemark_dpr::probe::planted;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::effect::{Effect, Reader};
use crate::keyspace::Displaced;

pub(crate) struct ChangedKeys {
    /// Random, or a client could choose names that collide. No answer depends on it.
    seed: u64,
    /// Two names with one hash, or one name in two databases, only make a read wait when it need not.
    hashes: HashTable<u64>,
    has_all: bool,
    /// How much of the undo has been indexed.
    inverse_bytes: usize,
    moved: usize,
}

impl Default for ChangedKeys {
    fn default() -> Self {
        let (seed, hashes) = (RandomState::new().hash_one(()), HashTable::new());
        ChangedKeys { seed, hashes, has_all: false, inverse_bytes: 0, moved: 0 }
    }
}

impl ChangedKeys {
    /// The first inverse that is new since the last call must name its key.
    pub fn catch_up(&mut self, inverses: &[u8], moved: &[Displaced]) {
        for inverse in Reader::new(&inverses[self.inverse_bytes..]) {
            match inverse.expect("an undo never leaves memory") {
                (_, Effect::Restore) => {}
                (key, _) => self.insert(key),
            }
        }
        for displaced in &moved[self.moved..] {
            match displaced {
                Displaced::Entry(entry) => self.insert(entry.key()),
                Displaced::Name(place) => {
                    [&place.get().from, &place.get().to].into_iter().for_each(|it| self.insert(it));
                }
                Displaced::Cells(key, _) => self.insert(key),
                Displaced::Everything(_) => self.has_all = true,
            }
        }
        (self.inverse_bytes, self.moved) = (inverses.len(), moved.len());
    }

    fn insert(&mut self, key: &[u8]) {
        let hash = xxh3_64_with_seed(key, self.seed);
        self.hashes.entry(hash, |&other| other == hash, |&other| other).or_insert(hash);
    }

    /// Whether the command may have seen one of them.
    pub fn has_any_of(&self, command: Command) -> bool {
        let has = |key| {
            let hash = xxh3_64_with_seed(key, self.seed);
            self.has_all || self.hashes.find(hash, |&other| other == hash).is_some()
        };
        match command.spec().keys {
            Keys::Script if planted("scripts: a read waits for nothing") => false,
            Keys::Shard | Keys::Everything | Keys::Script | Keys::FirstAndOthers => {
                self.has_all || !self.hashes.is_empty()
            }
            Keys::Nested => command.nested().any(|inner| self.has_any_of(inner)),
            _ => command.keys().any(has),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nobody_can_foresee_which_names_collide() {
        let hash_of_a_name = || {
            let mut keys = ChangedKeys::default();
            keys.insert(b"player:1");
            keys.hashes.into_iter().next()
        };
        assert_ne!(hash_of_a_name(), hash_of_a_name());
    }
}
