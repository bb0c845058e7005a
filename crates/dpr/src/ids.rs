//! Identifiers and counters. Each is its own type, so that one is never passed for another.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
    ($(#[$doc:meta])* $name:ident($inner:ty), counts) => {
        id!($(#[$doc])* $name($inner));

        impl $name {
            #[must_use]
            pub fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }
    };
}

id!(
    /// The unit of versioning, logging, rollback and placement.
    ShardId(u16)
);
id!(
    /// A machine: one disk, and processes that lose power together.
    NodeId(u16)
);
id!(
    /// One run of one process, drawn at random when it starts.
    Incarnation(u64)
);
id!(
    /// One native client, drawn at random when it starts. Its receipts are kept under this name.
    ClientId(u128)
);
id!(
    /// A shard's checkpoint number. Numbers above a recovery cut are used again, so a version
    /// means something only beside the [`WorldLine`] of the message or session that holds it.
    Version(u64),
    counts
);
id!(
    /// The stretch of history between two rollbacks. The first is 1.
    WorldLine(u32),
    counts
);
id!(
    /// Counts a shard's owners. It grows whenever the shard is given to a worker to load.
    Epoch(u32),
    counts
);

id!(
    /// Counts the chains that have begun on one shard. The counter is undone with the data, so a
    /// number is used again only if nothing of its first chain has survived.
    ChainNumber(u64),
    counts
);

/// Drawn at random when a cluster is founded, so that another's disks and processes are refused.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ClusterId(pub u128);

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

impl ClientId {
    /// The threads of one process share their top bits, so that a worker can tell which are one gateway's.
    pub fn in_process(process: u32, random: u128) -> ClientId {
        ClientId(u128::from(process) << 96 | random >> 32)
    }

    #[inline]
    pub fn process(self) -> u32 {
        (self.0 >> 96) as u32
    }
}

impl ShardId {
    pub fn index(self) -> usize {
        usize::from(self.0)
    }

    /// Every shard of a cluster that has `count`.
    pub fn all(count: usize) -> impl Iterator<Item = ShardId> + Clone {
        (0..count as u16).map(ShardId)
    }
}

/// A point in a shard's log. The checksum is chained over everything before it, so two equal
/// positions name the same history. The default is the empty log.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    /// Bytes logged since the shard was created.
    pub offset: u64,
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u64,
}

impl Position {
    const FRESH_START: u64 = u64::from_le_bytes(*b"no data!");

    /// Where a log goes on whose data an operator has given up. No block leads to it, and the shard
    /// is empty there. It is later than `self`, so every rule about offsets still holds.
    pub fn fresh_start(self) -> Position {
        Position { offset: self.offset + 1, checksum: Position::FRESH_START }
    }

    pub fn is_fresh_start(self) -> bool {
        self.checksum == Position::FRESH_START
    }
}
