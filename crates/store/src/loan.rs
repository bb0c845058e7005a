//! A *loan* is a shard's record of what a blocking pop has taken, until its client has the reply.
//!
//! If the client leaves first, the gateway [puts the elements back](crate::commands::put_back). Only those
//! that are still on loan return. So a command that would have removed them removes them from the loan.
//!
//! Loans are keys of [`Database::LOANS`], so they are logged, moved and rolled back with the data.
//!
//! | Key | Holds |
//! | --- | --- |
//! | A database's number, and a key's name | That key's *ledger*: a hash of [`Loan`]s, with the deadline that the key would have |
//! | [`RENAMED`], and a [`PopId`] | The name that the pop's key now has |
//! | [`WITHHELD`], and a [`PopId`] | A [`Withheld`] pop |

use std::time::Duration;

use tidemark_command::Database;
use tidemark_dpr::{Version, WorldLine};
use xxhash_rust::xxh3::xxh3_64;

const RENAMED: u8 = u8::MAX;
const WITHHELD: u8 = u8::MAX - 1;
/// A loan ends by itself after this time, in case its gateway has died.
pub const LIFE_MS: i64 = 24 * 3600 * 1000;

/// Stands for an element or a member.
pub fn hash_of(element: &[u8]) -> u64 {
    xxh3_64(element)
}

pub fn ledger_name(database: Database, key: &[u8]) -> Vec<u8> {
    [&[database.number()], key].concat()
}

pub fn to_bytes(words: impl IntoIterator<Item = u64>) -> Vec<u8> {
    words.into_iter().flat_map(u64::to_le_bytes).collect()
}

pub fn to_words(bytes: &[u8]) -> Vec<u64> {
    bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect()
}

/// A pop's version, its number since the shard was loaded, and its time. Later pops have greater ones.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct PopId(pub [u64; 3]);

impl PopId {
    pub fn begin_version(&mut self, version: Version) {
        self.0[0] = version.0;
    }

    pub fn advance(&mut self, now_ms: i64) -> PopId {
        (self.0[1], self.0[2]) = (self.0[1] + 1, now_ms as u64);
        *self
    }

    /// The key that says where a `RENAME` has taken its loan.
    pub fn forwarding_name(self) -> Vec<u8> {
        [&[RENAMED], &to_bytes(self.0)[..]].concat()
    }

    pub fn withheld_name(self) -> Vec<u8> {
        [&[WITHHELD], &to_bytes(self.0)[..]].concat()
    }

    pub fn of_withheld_name(name: &[u8]) -> Option<PopId> {
        to_words(name.strip_prefix(&[WITHHELD])?).try_into().ok().map(PopId)
    }

    pub fn version(self) -> Version {
        Version(self.0[0])
    }
}

/// A pop whose reply waits in a gateway for its commit, and leaves only if this is still there when the gateway
/// claims it. So it has no deadline, and outlasts a flush.
pub struct Withheld<'a> {
    /// No later than the one in which it ran.
    pub worldline: WorldLine,
    pub uptime: Duration,
    /// For how long after that its shard leaves it to be claimed, at least.
    pub extra_time: Duration,
    /// The command that undoes it. It is empty once the pop is claimed, or if there is no room for it.
    pub push: &'a [u8],
}

impl<'a> Withheld<'a> {
    pub fn encode(&self) -> Vec<u8> {
        let head = [self.worldline.0.into(), self.uptime.as_secs(), self.extra_time.as_secs()];
        [&to_bytes(head), self.push].concat()
    }

    pub fn decode(value: &'a [u8]) -> Option<Withheld<'a>> {
        let (head, push) = value.split_at_checked(24)?;
        let [worldline, seconds, extra_seconds] = to_words(head).try_into().ok()?;
        let (worldline, uptime) =
            (WorldLine(worldline.try_into().ok()?), Duration::from_secs(seconds));
        Some(Withheld { worldline, uptime, extra_time: Duration::from_secs(extra_seconds), push })
    }
}

/// One field of a ledger.
pub struct Loan {
    pub pop: PopId,
    pub lent: Lent,
}

pub enum Lent {
    /// All that a pop took from a list, in no order.
    Elements(Vec<u64>),
    /// Those are back at an end of their list, and what later pops took belongs behind them.
    Returned { outermost: u64, count: u64 },
    /// Each member has a field of its own, so that a `ZADD` or a `ZREM` finds it at once.
    Member { hash: u64, score: f64 },
}

const ELEMENTS: u64 = 0;
const RETURNED: u64 = 1;

impl Loan {
    pub fn field(&self) -> Vec<u8> {
        match self.lent {
            Lent::Member { hash, .. } => to_bytes([hash]),
            _ => to_bytes(self.pop.0),
        }
    }

    pub fn value(&self) -> Vec<u8> {
        match self.lent {
            Lent::Elements(ref all) => to_bytes([ELEMENTS].iter().chain(all).copied()),
            Lent::Returned { outermost, count } => to_bytes([RETURNED, outermost, count]),
            Lent::Member { score, .. } => to_bytes(self.pop.0.into_iter().chain([score.to_bits()])),
        }
    }

    pub fn decode(field: &[u8], value: &[u8]) -> Option<Loan> {
        let (field, value) = (to_words(field), to_words(value));
        let (pop, lent) = match (&field[..], &value[..]) {
            (&[hash], [pop @ .., score]) => {
                (pop, Lent::Member { hash, score: f64::from_bits(*score) })
            }
            (pop, [ELEMENTS, all @ ..]) => (pop, Lent::Elements(all.to_vec())),
            (pop, &[RETURNED, outermost, count]) => (pop, Lent::Returned { outermost, count }),
            _ => return None,
        };
        Some(Loan { pop: PopId(pop.try_into().ok()?), lent })
    }
}
