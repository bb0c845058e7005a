//! How many keys there are and how much memory they take, as the leader adds that up for `INFO`.

use serde::{Deserialize, Serialize};

/// What the leader tells each worker twice a second. Both parts are of one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Census {
    pub cluster: Figures,
    pub worker: Figures,
}

/// A sum is `None` if one of its parts is unknown.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Figures {
    /// Of the databases that have keys, in order.
    pub keys: Option<Vec<KeyCount>>,
    pub memory: Option<Memory>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyCount {
    pub database: u8,
    pub keys: u64,
    /// Those of them that have a deadline.
    pub expiring: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memory {
    pub used_bytes: u64,
    /// `None` if there is no limit.
    pub limit_bytes: Option<u64>,
    pub resident_bytes: Option<u64>,
}

impl Figures {
    /// Those of no shard and no worker.
    pub const EMPTY: Figures = Figures {
        keys: Some(Vec::new()),
        memory: Some(Memory { used_bytes: 0, limit_bytes: Some(0), resident_bytes: Some(0) }),
    };

    pub fn add_keys(&mut self, counts: Option<&[KeyCount]>) {
        let (Some(sums), Some(counts)) = (&mut self.keys, counts) else { return self.keys = None };
        for count in counts {
            match sums.binary_search_by_key(&count.database, |sum| sum.database) {
                Ok(index) => {
                    sums[index].keys += count.keys;
                    sums[index].expiring += count.expiring;
                }
                Err(index) => sums.insert(index, *count),
            }
        }
    }

    pub fn add_memory(&mut self, more: Option<Memory>) {
        self.memory = self.memory.zip(more).map(|(sum, more)| Memory {
            used_bytes: sum.used_bytes + more.used_bytes,
            limit_bytes: sum.limit_bytes.zip(more.limit_bytes).map(|(a, b)| a.saturating_add(b)),
            resident_bytes: sum.resident_bytes.zip(more.resident_bytes).map(|(a, b)| a + b),
        });
    }
}
