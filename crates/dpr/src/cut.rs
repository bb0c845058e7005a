//! The commit point, and the history of rollbacks that sessions are judged by.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, IndexMut};
use std::sync::Arc;

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::probe::planted;
use crate::{ShardId, Version, WallTime, WorldLine};

/// One version for each shard. Everything at or below it is committed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Cut(Vec<Version>);

impl Cut {
    /// The most shards that a cluster can have: one for each Redis Cluster slot.
    pub const MAX_SHARDS: usize = 16_384;

    /// The cut of a new cluster.
    pub fn zero(shards: usize) -> Cut {
        Cut(vec![Version(0); shards])
    }

    pub fn shards(&self) -> usize {
        self.0.len()
    }

    #[inline]
    pub fn covers(&self, shard: ShardId, version: Version) -> bool {
        self.0.get(shard.index()).is_some_and(|&committed| version <= committed)
    }

    pub fn highest(&self) -> Version {
        self.0.iter().copied().max().unwrap_or_default()
    }

    /// The number of runs of consecutive shards at one version. The encoded size grows with it.
    pub fn runs(&self) -> usize {
        self.0.chunk_by(Version::eq).count()
    }

    pub fn versions(&self) -> &[Version] {
        &self.0
    }
}

impl FromIterator<Version> for Cut {
    fn from_iter<I: IntoIterator<Item = Version>>(versions: I) -> Cut {
        Cut(versions.into_iter().collect())
    }
}

impl Index<ShardId> for Cut {
    type Output = Version;

    fn index(&self, shard: ShardId) -> &Version {
        &self.0[shard.index()]
    }
}

impl IndexMut<ShardId> for Cut {
    fn index_mut(&mut self, shard: ShardId) -> &mut Version {
        &mut self.0[shard.index()]
    }
}

/// Shards keep in step, so a cut travels as its highest version and runs of `(shards, lag)`.
impl Serialize for Cut {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let highest = self.highest();
        let runs = self.0.chunk_by(Version::eq).map(|run| (run.len(), highest.0 - run[0].0));
        (highest, runs.collect::<Vec<_>>()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Cut {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Cut, D::Error> {
        let (highest, runs) = <(Version, Vec<(usize, u64)>)>::deserialize(deserializer)?;
        let mut versions = Vec::new();
        for (shards, lag) in runs {
            if shards > Cut::MAX_SHARDS - versions.len() || lag > highest.0 {
                return Err(D::Error::custom("not a cut"));
            }
            versions.resize(versions.len() + shards, Version(highest.0 - lag));
        }
        Ok(Cut(versions))
    }
}

/// How a world-line ended.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Recovery {
    /// What survived of it.
    pub cut: Cut,
    /// When it ended. The record is deleted once every session that could need it has expired.
    pub at: WallTime,
    /// The shards that were taken out of service for it, as ascending runs from a first to a last.
    failed: Vec<(ShardId, ShardId)>,
}

impl Recovery {
    /// One in which no shard is known to have failed.
    pub fn new(cut: Cut, at: WallTime) -> Recovery {
        Recovery { cut, at, failed: Vec::new() }
    }

    pub fn with_failed(self, shards: &BTreeSet<ShardId>) -> Recovery {
        let mut failed: Vec<(ShardId, ShardId)> = Vec::new();
        for &shard in shards {
            match failed.last_mut() {
                Some((_, last)) if last.0 + 1 == shard.0 => *last = shard,
                _ => failed.push((shard, shard)),
            }
        }
        Recovery { failed, ..self }
    }

    pub fn has_failed(&self, shard: ShardId) -> bool {
        let run = self.failed.partition_point(|&(_, last)| last < shard);
        self.failed.get(run).is_some_and(|&(first, _)| first <= shard)
    }
}

/// What is known to be committed, and what is known to be lost. Any copy of it may be stale.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Frontier {
    pub worldline: WorldLine,
    pub cut: Cut,
    /// Keyed by the world-line that ended.
    pub recoveries: BTreeMap<WorldLine, Arc<Recovery>>,
    /// No worker can still answer in a world-line below this: each has rolled back, or is known to
    /// be dead, or its lease has lapsed. A loss is told only then.
    pub fenced: WorldLine,
}

impl Frontier {
    pub fn new(shards: usize) -> Frontier {
        let first = WorldLine(1);
        let cut = Cut::zero(shards);
        Frontier { worldline: first, cut, recoveries: BTreeMap::new(), fenced: first }
    }

    /// The cut that decides the fate of versions of `worldline`, if it is known.
    #[inline]
    pub fn cut_of(&self, worldline: WorldLine) -> Option<&Cut> {
        if worldline == self.worldline || planted("judge a session by the current cut") {
            return Some(&self.cut);
        }
        self.recoveries.get(&worldline).map(|recovery| &recovery.cut)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cut_travels_as_one_number_and_its_exceptions() {
        let mut cut: Cut = std::iter::repeat_n(Version(1_000_000), 8192).collect();
        cut[ShardId(77)] = Version(999_990);
        let bytes = postcard::to_stdvec(&cut).unwrap();
        assert!(bytes.len() < 16, "{} bytes", bytes.len());
        assert_eq!(postcard::from_bytes::<Cut>(&bytes).unwrap(), cut);
    }

    #[test]
    fn a_few_hostile_bytes_cannot_claim_a_huge_cut() {
        let bytes = postcard::to_stdvec(&(Version(1), vec![(usize::MAX, 0u64)])).unwrap();
        assert!(postcard::from_bytes::<Cut>(&bytes).is_err());
    }
}
