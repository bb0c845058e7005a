//! Which shards a version depends on.
//!
//! Only the shards are recorded, not their versions. No version depends on a higher one, so each
//! dependency is rounded up to the version's own number: that can delay a commit, never permit one.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::ShardId;

/// More runs than this are reported as the one run that spans them all.
const MAX_RUNS: usize = 32;

/// A set of shards as runs of consecutive ids. It may hold more than the true dependencies.
///
/// Sparse traffic gives a short exact list, and dense traffic one run, whatever the cluster's size.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Deps(SmallVec<[(ShardId, ShardId); 4]>);

impl Deps {
    /// Every shard from `first` to `last`.
    pub fn span(first: ShardId, last: ShardId) -> Deps {
        Deps(smallvec::smallvec![(first, last)])
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The runs, as ranges of shard indexes.
    pub fn runs(&self) -> impl Iterator<Item = Range<usize>> + '_ {
        self.0.iter().map(|(first, last)| first.index()..last.index() + 1)
    }

    pub(crate) fn extend(&mut self, other: &Deps) {
        self.0.extend_from_slice(&other.0);
    }
}

/// Collects shards given in ascending order.
impl FromIterator<ShardId> for Deps {
    fn from_iter<I: IntoIterator<Item = ShardId>>(ascending: I) -> Deps {
        let mut runs = SmallVec::<[(ShardId, ShardId); 4]>::new();
        let mut shards = ascending.into_iter();
        while let Some(shard) = shards.next() {
            let is_full = runs.len() == MAX_RUNS;
            match runs.last_mut() {
                Some((_, last)) if last.0 + 1 == shard.0 => *last = shard,
                _ if is_full => return Deps::span(runs[0].0, shards.last().unwrap_or(shard)),
                _ => runs.push((shard, shard)),
            }
        }
        Deps(runs)
    }
}

/// The open version's dependencies: one bit a shard, so that recording one is a single `or`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct DepBits(Box<[u64]>);

impl DepBits {
    pub fn new(shards: usize) -> DepBits {
        DepBits(vec![0; shards.div_ceil(64)].into())
    }

    #[inline]
    pub fn insert(&mut self, shard: ShardId) {
        self.0[shard.index() / 64] |= 1 << (shard.index() % 64);
    }

    pub fn take(&mut self) -> Deps {
        let shards = self.0.iter().enumerate().flat_map(|(index, &word)| {
            let mut bits = word;
            std::iter::from_fn(move || {
                let bit = (bits != 0).then(|| bits.trailing_zeros() as usize)?;
                bits &= bits - 1;
                Some(ShardId((index * 64 + bit) as u16))
            })
        });
        let deps = shards.collect();
        self.0.fill(0);
        deps
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn no_dependency_is_dropped_and_short_lists_are_exact(
            shards in prop::collection::btree_set(0u16..300, 0..120),
        ) {
            let mut bits = DepBits::new(300);
            shards.iter().for_each(|&shard| bits.insert(ShardId(shard)));
            let deps = bits.take();
            let is_kept = |&shard: &u16| deps.runs().any(|run| run.contains(&shard.into()));
            prop_assert!(shards.iter().all(is_kept));
            prop_assert!(deps.runs().count() <= MAX_RUNS);
            if shards.len() <= MAX_RUNS {
                prop_assert_eq!(deps.runs().flatten().count(), shards.len());
            }
            prop_assert!(bits.take().is_empty());
        }
    }
}
