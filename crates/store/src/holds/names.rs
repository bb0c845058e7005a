//! The names of the open `CHAIN ONCE`s. Each is a key that its closing will write, whatever is there by then.
//! So no other command may read it as absent meanwhile, or take it.

use hashbrown::HashMap;
use tidemark_command::chain::Name;
use tidemark_command::{Command, Database};
use tidemark_dpr::ChainNumber;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Two names with one hash only wait for each other.
#[derive(Default)]
pub struct Names(HashMap<u64, ChainNumber>);

impl Names {
    #[inline(always)]
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn chain_with(&self, name: Name) -> Option<ChainNumber> {
        self.0.get(&hash_of_name(name)).copied()
    }

    pub fn insert(&mut self, name: Name, number: ChainNumber) {
        self.0.insert(hash_of_name(name), number);
    }

    pub fn remove(&mut self, name: Name) {
        self.0.remove(&hash_of_name(name));
        if self.0.is_empty() {
            self.0.shrink_to(1 << 10);
        }
    }

    #[cold]
    pub(crate) fn has_key_of(&self, command: Command, database: Database) -> bool {
        let mut keys = command.keys().chain(command.destination());
        keys.any(|key| self.0.contains_key(&hash_of(database, key)))
    }
}

fn hash_of_name(name: Name) -> u64 {
    hash_of(name.as_step().command.database(), name.key())
}

fn hash_of(database: Database, key: &[u8]) -> u64 {
    xxh3_64_with_seed(key, database.number().into())
}
