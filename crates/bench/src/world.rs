//! The game as it is loaded: who is in which realm, on which leaderboard, and with what.
//!
//! All of it is a function of the workload and the seed, and none of it changes during a run.

use std::ops::Range;

use tidemark_dpr::{ShardId, Time};

use crate::keys::{Key, Keys, Kind, Topology};
use crate::random::{Zipf, below, nth};
use crate::state::States;
use crate::text::Writer;
use crate::workload::{Action, Workload};

pub const STARTING_GOLD: i64 = 1_000_000;
/// More than any run can sell.
pub const STARTING_STOCK: i64 = 1_000_000_000;
/// The fields of a stall.
pub const GOODS: [&str; 4] = ["bow", "gem", "helm", "sword"];
pub const MAX_STARTING_COUNT: u32 = 9;
pub const SCORE_BANDS: usize = 16;
pub const SCORE_BAND: u32 = 64;
const RATINGS: u32 = 3_000;

/// The independent random streams that one seed names.
#[derive(Clone, Copy)]
pub enum Stream {
    Gold,
    Items,
    Board,
    Score,
    Rating,
    State,
    Drift,
    GoldMark,
    QueueMark,
    Lane,
    Stall,
    GoodsMark,
}

pub struct World {
    pub workload: Workload,
    pub states: States,
    pub players: Population,
    pub boards: Population,
    pub queues: Population,
    keys: Keys,
    streams: [u64; Stream::GoodsMark as usize + 1],
}

impl World {
    pub fn new(workload: Workload, seed: u64, topology: Topology) -> World {
        let (shape, skew) = (&workload.world, &workload.skew);
        let streams = std::array::from_fn(|stream| nth(seed, stream as u64));
        World {
            states: States::new(streams[Stream::State as usize], shape.state_bytes),
            players: Population::new(workload.players, shape.realms, skew.other),
            boards: Population::new(shape.boards, shape.realms, skew.board),
            queues: Population::new(shape.queues, shape.realms, skew.queue),
            keys: Keys::new(topology, shape.realms),
            streams,
            workload,
        }
    }

    #[inline]
    pub fn draw(&self, stream: Stream, index: u64) -> u64 {
        nth(self.streams[stream as usize], index)
    }

    /// One player in each hundred, drawn from the seed, has none.
    #[inline]
    pub fn starting_gold(&self, player: u32) -> i64 {
        let pauper = below(self.draw(Stream::Gold, u64::from(player / 100)), 100);
        if player % 100 == pauper { 0 } else { STARTING_GOLD }
    }

    /// Of each kind of goods. One stall in a hundred is empty.
    pub fn starting_stock(&self, player: u32) -> i64 {
        let empty = below(self.draw(Stream::Stall, u64::from(player / 100)), 100);
        if player % 100 == empty { 0 } else { STARTING_STOCK }
    }

    pub fn has_stalls(&self) -> bool {
        self.workload.share(Action::Sale) > 0.0
    }

    pub fn starting_count(&self, player: u32, item: u32) -> u32 {
        below(
            self.draw(Stream::Items, u64::from(player) << 32 | u64::from(item)),
            MAX_STARTING_COUNT + 1,
        )
    }

    #[inline]
    pub fn starting_score(&self, player: u32) -> i64 {
        below(self.draw(Stream::Score, player.into()), SCORE_BANDS as u32 * SCORE_BAND).into()
    }

    #[inline]
    pub fn rating(&self, player: u32) -> i64 {
        below(self.draw(Stream::Rating, player.into()), RATINGS).into()
    }

    #[inline]
    pub fn board_of(&self, player: u32) -> u32 {
        self.boards.pick(self.players.realm_of(player), self.draw(Stream::Board, player.into()), 0)
    }

    /// Decides which players and queues are the busy ones at `time`.
    #[inline]
    pub fn fashion_at(&self, time: Time) -> u32 {
        let drift_s = self.workload.skew.drift_s;
        let era = if drift_s > 0.0 { (time.0 as f64 / 1e9 / drift_s) as u64 } else { 0 };
        self.draw(Stream::Drift, era) as u32
    }

    #[inline]
    pub fn key(&self, kind: Kind, number: u32) -> Key {
        self.keys.key(kind, number, self.realm_of(kind, number))
    }

    pub fn shard_of(&self, key: &[u8]) -> ShardId {
        self.keys.topology.shard_of(key)
    }

    /// Appends a key's name, and gives its shard.
    #[inline(always)]
    pub fn write_key(&self, kind: Kind, number: u32, out: &mut Writer) -> ShardId {
        self.keys.write(kind, number, self.realm_of(kind, number), out)
    }

    #[inline(always)]
    fn realm_of(&self, kind: Kind, number: u32) -> u32 {
        match kind {
            Kind::Gold | Kind::Inventory | Kind::State | Kind::Stall => {
                self.players.realm_of(number)
            }
            Kind::Board => self.boards.realm_of(number),
            Kind::Queue => self.queues.realm_of(number),
        }
    }

    pub fn shards(&self) -> usize {
        self.keys.topology().shards()
    }
}

/// Players, boards or queues: numbered from 0, and split among the realms in equal runs.
pub struct Population {
    pub total: u32,
    realms: u32,
    /// Realms differ in size by one at most, so they come in two kinds, told apart by parity.
    laws: [Law; 2],
}

struct Law {
    zipf: Zipf,
    /// Prime to the realm's size, so that it spreads the busy ranks without merging any.
    spread: u64,
}

impl Population {
    /// Every realm gets at least one, even if that takes more than `total`.
    fn new(total: u32, realms: u32, exponent: f64) -> Population {
        let total = total.max(realms);
        let law = |parity: u32| {
            let size = total / realms + (total / realms + parity) % 2;
            let near_golden = (f64::from(size) * 0.618) as u64;
            let spread = (near_golden..).find(|&spread| gcd(spread, size.into()) == 1);
            Law { zipf: Zipf::new(size, exponent), spread: spread.expect("size + 1 would do") }
        };
        Population { total, realms, laws: [law(0), law(1)] }
    }

    #[inline]
    pub fn realm_of(&self, number: u32) -> u32 {
        if self.realms == 1 {
            return 0;
        }
        (((u64::from(number) + 1) * u64::from(self.realms) - 1) / u64::from(self.total)) as u32
    }

    #[inline]
    pub fn of_realm(&self, realm: u32) -> Range<u32> {
        if self.realms == 1 {
            return 0..self.total;
        }
        let start = |realm| u64::from(realm) * u64::from(self.total) / u64::from(self.realms);
        start(realm) as u32..start(realm + 1) as u32
    }

    /// One of the realm's, by Zipf's law. Another `fashion` makes others the busy ones.
    #[inline]
    pub fn pick(&self, realm: u32, bits: u64, fashion: u32) -> u32 {
        let Range { start, end } = self.of_realm(realm);
        let law = &self.laws[(end - start) as usize % 2];
        let place = u64::from(law.zipf.pick(bits)) * law.spread + u64::from(fashion);
        start + (place % u64::from(end - start)) as u32
    }
}

fn gcd(a: u64, b: u64) -> u64 {
    if b == 0 { a } else { gcd(b, a % b) }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::random::Rng;

    fn world(text: &str) -> World {
        let workload = Workload::parse(&format!("sessions = 100\nplayers = 10_000\n{text}"));
        World::new(workload.unwrap(), 5, Topology::even(32))
    }

    #[test]
    fn one_player_in_a_hundred_starts_with_no_gold() {
        let world = world("");
        assert_eq!((0..10_000).filter(|&player| world.starting_gold(player) == 0).count(), 100);
    }

    #[test]
    fn a_realm_draws_all_of_its_own_and_no_others() {
        let (population, mut rng) = (Population::new(103, 7, 0.5), Rng(3));
        for realm in 0..7 {
            let drawn: BTreeSet<_> =
                (0..2_000).map(|_| population.pick(realm, rng.bits(), 77)).collect();
            assert!(drawn.iter().all(|&number| population.realm_of(number) == realm));
            assert!(drawn.into_iter().eq(population.of_realm(realm)));
        }
    }

    #[test]
    fn a_realm_keeps_to_its_own_shards_and_uses_them_all() {
        let world = world("[world]\nrealms = 5");
        for realm in 0..5 {
            let keys = world.players.of_realm(realm).flat_map(|player| {
                [world.key(Kind::Gold, player), world.key(Kind::Board, world.board_of(player))]
            });
            let queues = world.queues.of_realm(realm).map(|queue| world.key(Kind::Queue, queue));
            let shard = |key: Key| {
                assert_eq!(key.shard, Topology::even(32).shard_of(key.bytes()));
                u32::from(key.shard.0)
            };
            let shards: BTreeSet<_> = keys.chain(queues).map(shard).collect();
            assert!(shards.into_iter().eq(realm * 32 / 5..(realm + 1) * 32 / 5));
        }
    }

    #[test]
    fn with_one_realm_keys_are_as_the_readme_names_them() {
        let key = world("").key(Kind::Inventory, 4_207);
        assert_eq!(key.bytes(), b"inv:{4207}");
        assert_eq!(key.shard, Topology::even(32).shard_of(b"4207"));
    }

    #[test]
    fn the_busy_players_change_only_when_a_drift_period_ends() {
        let world = world("[skew]\nother = 50\ndrift_s = 2");
        let busiest = |ms: u64| world.players.pick(0, 99, world.fashion_at(Time(ms * 1_000_000)));
        assert_eq!(busiest(0), busiest(1_999));
        assert_ne!(busiest(1_999), busiest(2_001));
    }
}
