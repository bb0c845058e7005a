//! The commit point, and the history of rollbacks that sessions are judged by.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};
use std::ops::{Index, IndexMut};
use std::sync::Arc;

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::probe::planted;
use crate::{Part, Seq, ShardId, Version, WallTime, WorldLine};

/// One version for each shard. Everything at or below it is committed.
///
/// A shard is *held* if a mirror's offer has committed the first parts of its next version too.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cut {
    versions: Vec<Version>,
    held: BTreeMap<ShardId, Part>,
    /// How often a shard has ever come to be held. That is a commit, though it raises no version.
    partial_commits: u64,
}

/// Stands for a shard in the run that gives [`Cut::partial_commits`].
const NO_SHARD: u16 = u16::MAX;

/// The count decides no operation's fate, so a model check need not tell states apart by it.
impl Hash for Cut {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (&self.versions, &self.held).hash(state);
    }
}

impl Cut {
    /// The most shards that a cluster can have: one for each Redis Cluster slot.
    pub const MAX_SHARDS: usize = 16_384;

    /// The cut of a new cluster.
    pub fn zero(shards: usize) -> Cut {
        std::iter::repeat_n(Version(0), shards).collect()
    }

    pub fn shards(&self) -> usize {
        self.versions.len()
    }

    /// Whether the whole of a version is committed.
    #[inline]
    pub fn covers(&self, shard: ShardId, version: Version) -> bool {
        self.versions.get(shard.index()).is_some_and(|&committed| version <= committed)
    }

    /// Whether an operation is committed. Only this can show that one is lost.
    #[inline]
    pub fn reaches(&self, shard: ShardId, seq: Seq) -> bool {
        self.covers(shard, seq.version) || (!self.held.is_empty() && self.holds(shard, seq))
    }

    #[cold]
    fn holds(&self, shard: ShardId, seq: Seq) -> bool {
        self.is_held(shard) && seq <= self.end_of(shard)
    }

    /// How far a shard is committed.
    pub fn end_of(&self, shard: ShardId) -> Seq {
        let partly = |&part| Seq { version: self[shard].next(), part };
        self.held.get(&shard).map_or(Seq::whole(self[shard]), partly)
    }

    pub fn set_end(&mut self, shard: ShardId, Seq { version, part }: Seq) {
        if part == Part::WHOLE {
            self[shard] = version;
            self.held.remove(&shard);
        } else {
            self[shard] = Version(version.0 - 1);
            self.held.insert(shard, part);
            self.partial_commits += 1;
        }
    }

    pub fn is_held(&self, shard: ShardId) -> bool {
        self.held.contains_key(&shard)
    }

    pub fn held(&self) -> impl ExactSizeIterator<Item = ShardId> {
        self.held.keys().copied()
    }

    /// With each held shard's version counted as whole, as it is once a rollback has undone the rest.
    #[must_use]
    pub fn rounded_up(&self) -> Cut {
        let whole = ShardId::all(self.shards()).map(|shard| self.end_of(shard).version);
        Cut { partial_commits: self.partial_commits, ..whole.collect() }
    }

    /// A number that every commit raises.
    pub fn progress(&self) -> u64 {
        self.versions.iter().map(|it| it.0).fold(self.partial_commits, u64::saturating_add)
    }

    pub fn highest(&self) -> Version {
        self.versions.iter().copied().max().unwrap_or_default()
    }

    /// The number of runs of consecutive shards at one version. The encoded size grows with it.
    pub fn runs(&self) -> usize {
        self.versions.chunk_by(Version::eq).count()
    }

    pub fn versions(&self) -> &[Version] {
        &self.versions
    }
}

impl FromIterator<Version> for Cut {
    fn from_iter<I: IntoIterator<Item = Version>>(versions: I) -> Cut {
        Cut { versions: versions.into_iter().collect(), ..Cut::default() }
    }
}

impl Index<ShardId> for Cut {
    type Output = Version;

    fn index(&self, shard: ShardId) -> &Version {
        &self.versions[shard.index()]
    }
}

impl IndexMut<ShardId> for Cut {
    fn index_mut(&mut self, shard: ShardId) -> &mut Version {
        &mut self.versions[shard.index()]
    }
}

/// Shards keep in step, so a cut travels as its highest version and runs of `(shards, lag)`.
/// Each held shard then takes a run of no shards, with its id and its part in place of the lag.
/// So does the count of partial commits, if there have been any.
impl Serialize for Cut {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let highest = self.highest();
        let runs = self.versions.chunk_by(Version::eq).map(|run| (run.len(), highest.0 - run[0].0));
        let held =
            self.held.iter().map(|(shard, part)| (0, u64::from(part.0) << 16 | u64::from(shard.0)));
        let count = (self.partial_commits > 0)
            .then_some((0, self.partial_commits << 16 | u64::from(NO_SHARD)));
        (highest, runs.chain(held).chain(count).collect::<Vec<_>>()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Cut {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Cut, D::Error> {
        let (highest, runs) = <(Version, Vec<(usize, u64)>)>::deserialize(deserializer)?;
        let (mut versions, mut held, mut partial_commits) = (Vec::new(), BTreeMap::new(), 0);
        for (shards, lag) in runs {
            if shards == 0 && lag as u16 == NO_SHARD {
                partial_commits = lag >> 16;
                continue;
            }
            if shards == 0 && usize::from(lag as u16) < versions.len() {
                held.insert(ShardId(lag as u16), Part((lag >> 16) as u32));
                continue;
            }
            if shards == 0 || shards > Cut::MAX_SHARDS - versions.len() || lag > highest.0 {
                return Err(D::Error::custom("not a cut"));
            }
            versions.resize(versions.len() + shards, Version(highest.0 - lag));
        }
        Ok(Cut { versions, held, partial_commits })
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
    fn a_held_shard_travels_with_its_cut_and_costs_other_cuts_nothing() {
        let mut cut: Cut = [7, 7, 9].map(Version).into_iter().collect();
        assert_eq!(postcard::to_stdvec(&cut).unwrap(), [9, 2, 2, 2, 1, 0]);
        let [before, end, after] = [2, 3, 4].map(|it| Seq { version: Version(9), part: Part(it) });
        cut.set_end(ShardId(1), end);
        let cut: Cut = postcard::from_bytes(&postcard::to_stdvec(&cut).unwrap()).unwrap();
        assert_eq!([before, end, after].map(|it| cut.reaches(ShardId(1), it)), [true, true, false]);
        assert!(!cut.covers(ShardId(1), Version(9)) && !cut.reaches(ShardId(0), before));
        assert_eq!(cut.rounded_up().versions(), [7, 9, 9].map(Version));
        assert_eq!(cut.rounded_up().held().len(), 0);
    }

    #[test]
    fn a_partial_commit_is_progress_and_so_is_the_rest_of_its_version() {
        let mut cut: Cut = [7, 7].map(Version).into_iter().collect();
        let before = cut.progress();
        cut.set_end(ShardId(1), Seq { version: Version(8), part: Part(1) });
        let held: Cut = postcard::from_bytes(&postcard::to_stdvec(&cut).unwrap()).unwrap();
        cut.set_end(ShardId(1), Seq::whole(Version(8)));
        assert!(before < held.progress() && held.progress() < cut.progress());
        assert_eq!(held.rounded_up(), cut);
    }

    #[test]
    fn a_few_hostile_bytes_cannot_claim_a_huge_cut() {
        let bytes = postcard::to_stdvec(&(Version(1), vec![(usize::MAX, 0u64)])).unwrap();
        assert!(postcard::from_bytes::<Cut>(&bytes).is_err());
    }
}
