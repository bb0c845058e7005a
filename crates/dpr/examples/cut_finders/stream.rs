//! The reports that a cluster would send, with exact dependencies.

use std::time::Duration;

use tidemark_dpr::ShardId;

const CHECKPOINT: Duration = Duration::from_millis(50);
const REALMS: usize = 16;
/// One write in this many takes `SLOW_DISK`. The rest take from 1 to 5 ms.
const SLOW_ONE_IN: usize = 2_000;
const SLOW_DISK: Duration = Duration::from_millis(40);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Pattern {
    /// Each operation follows one on any shard.
    Dense,
    /// Each follows one in its own realm.
    Realms,
    /// A version has at most two such operations.
    Sparse,
}

/// One persisted version.
pub struct Persisted {
    pub at: Duration,
    pub shard: ShardId,
    pub version: u64,
    /// In order. Each is a dependency on that shard's version of the same number.
    pub deps: Vec<ShardId>,
}

/// A linear congruential generator, so that every finder gets the same stream.
struct Dice(u64);

impl Dice {
    fn below(&mut self, bound: usize) -> usize {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (((self.0 >> 32) * bound as u64) >> 32) as usize
    }
}

/// In order of arrival.
pub fn stream(pattern: Pattern, shards: usize, versions: u64) -> Vec<Persisted> {
    // 6M operations a second on 128 shards, or the load for each shard of 60M on 8,192.
    let operations = (6_000_000 / 20 / shards).max(366);
    let (mut dice, mut stream) = (Dice(1), Vec::new());
    for version in 1..=versions {
        for shard in ShardId::all(shards) {
            let realm = shards / REALMS;
            let (count, first, width) = match pattern {
                Pattern::Dense => (operations, 0, shards),
                Pattern::Realms => (operations, shard.index() / realm * realm, realm),
                Pattern::Sparse => (dice.below(3), 0, shards),
            };
            let mut deps: Vec<_> =
                (0..count).map(|_| ShardId((first + dice.below(width)) as u16)).collect();
            deps.sort_unstable();
            deps.dedup();
            deps.retain(|&other| other != shard);
            let usual = Duration::from_micros(1_000 + dice.below(4_000) as u64);
            let disk = if dice.below(SLOW_ONE_IN) == 0 { SLOW_DISK } else { usual };
            stream.push(Persisted { at: CHECKPOINT * version as u32 + disk, shard, version, deps });
        }
    }
    stream.sort_by_key(|persisted| persisted.at);
    stream
}
