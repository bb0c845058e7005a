//! Which shards each version depends on. It is a pure function, so the stand-ins and the analysis
//! agree without telling each other.

use std::ops::Range;

use serde::Serialize;
use tidemark_dpr::{Deps, ShardId, Version};

use crate::random::{below, nth};

const REALMS: usize = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Pattern {
    /// Every version depends on every shard
    #[default]
    Dense,
    // This and `Realms` test the coordinator on other dependencies, with no gain to measure: at
    // 8,192 shards their p99 was 26 to 30 ms, against 21 to 28
    // (journal/33-coordinator-at-8192-shards.md). No reason for the default is recorded. Choose
    // them after changing how cuts are found or sent.
    /// Each version depends on up to two shards, drawn at random
    Sparse,
    /// Dense within each of 16 realms, and nothing between them
    Realms,
}

impl Pattern {
    /// The shards that all depend on each other, if `shard` is in such a group.
    pub fn group(self, shards: usize, shard: ShardId) -> Option<Range<usize>> {
        let size = match self {
            Pattern::Dense => shards,
            Pattern::Realms => shards.div_ceil(REALMS),
            Pattern::Sparse => return None,
        };
        let first = shard.index() / size * size;
        Some(first..shards.min(first + size))
    }

    pub fn deps(self, shards: usize, shard: ShardId, version: Version) -> Deps {
        if let Some(group) = self.group(shards, shard) {
            return Deps::span(ShardId(group.start as u16), ShardId(group.end as u16 - 1));
        }
        let draw = |index, bound| below(nth(version.0 << 16 | u64::from(shard.0), index), bound);
        let [a, b] = [1, 2].map(|index| ShardId(draw(index, shards as u32) as u16));
        let count = (draw(0, 3) as usize).min(if a == b { 1 } else { 2 });
        let mut picks = [a, b];
        picks[..count].sort_unstable();
        picks.into_iter().take(count).collect()
    }
}
