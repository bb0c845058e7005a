//! A keyspace in *parts*, each for an equal range of the keys' hashes, so that several threads can fill it.

use std::collections::BTreeSet;
use std::mem::{replace, take};

use tidemark_command::Database;

use super::Keyspace;
use crate::data::{Entries, Region};

impl Keyspace {
    pub fn parts(seed: u64, count: usize) -> impl Iterator<Item = Keyspace> {
        let region = Some(Region::default());
        (0..count).map(move |_| Keyspace::sharing(seed, region.clone()))
    }

    /// Takes all that one call of [`parts`](Self::parts) gave, in order.
    pub fn join(mut parts: Vec<Keyspace>) -> Keyspace {
        let mut whole = Keyspace::new(parts[0].table().seed());
        whole.replayed_effects = parts.iter().map(|it| it.replayed_effects).sum();
        whole.extra_weight = parts.iter().map(|it| it.extra_weight).sum();
        let used: BTreeSet<_> = parts.iter().flat_map(Keyspace::databases).map(|it| it.0).collect();
        for database in used {
            whole.select(database);
            let entries = parts.iter_mut().map(|part| {
                part.select(database);
                whole.timers.absorb(take(&mut part.timers));
                let empty = Entries::new(part.table().seed(), Region::default());
                replace(&mut part.entries, empty)
            });
            whole.entries = Entries::join(entries.collect());
        }
        whole.select(Database::SHARDED);
        whole
    }
}
