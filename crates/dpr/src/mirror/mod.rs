//! Mirrors, which let the cut pass a silent machine.
//!
//! A shard's owner divides each version into numbered [`Part`]s, and *streams* them to a [`Mirror`]
//! on another machine. A reply names the [`Seq`] of the part that holds the operation. A session sends
//! its next request only once the mirror has acknowledged that, or it is committed. So nothing on any
//! other shard depends on what the mirror lacks. The owner usually holds the reply until then.
//!
//! When the owner falls silent, the leader stops the mirror, which persists all that it has and makes
//! an [`Offer`]. That meets every dependency on the shard, so the other shards go on committing.

mod receiver;
mod source;

use serde::{Deserialize, Serialize};

pub use self::receiver::Mirror;
pub use self::source::Source;
use crate::{Cut, Edge, Epoch, Incarnation, Position, ShardId, Version, WorldLine};

/// Numbers what an owner publishes of one version, from 1.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Part(pub u32);

impl Part {
    /// Of an operation that is in every cut which has any of its version, so that nobody need wait
    /// for it. Either the mirror has acknowledged it, or its version is in no stream.
    pub const ANY: Part = Part(0);
    /// The end of a version, which its seal marks.
    pub const WHOLE: Part = Part(u32::MAX);
}

/// A *sequence number*: a place in the order of one shard's operations. Like a [`Version`], it means
/// something only in one world-line. The default comes before every operation.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Seq {
    pub version: Version,
    pub part: Part,
}

impl Seq {
    #[inline]
    pub fn whole(version: Version) -> Seq {
        Seq { version, part: Part::WHOLE }
    }
}

/// Where an operation ran, as exactly as its fate depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RanAt {
    pub shard: ShardId,
    pub version: Version,
    pub part: Part,
}

impl RanAt {
    #[inline]
    pub fn new(shard: ShardId, Seq { version, part }: Seq) -> RanAt {
        RanAt { shard, version, part }
    }

    #[inline]
    pub fn edge(self) -> Edge {
        Edge { shard: self.shard, version: self.version }
    }

    #[inline]
    pub fn seq(self) -> Seq {
        Seq { version: self.version, part: self.part }
    }

    #[inline]
    pub fn is_in(self, cut: &Cut) -> bool {
        cut.reaches(self.shard, self.seq())
    }
}

/// For an operation that nobody need wait for.
impl From<Edge> for RanAt {
    #[inline]
    fn from(Edge { shard, version }: Edge) -> RanAt {
        RanAt { shard, version, part: Part::ANY }
    }
}

/// Names one of a shard's streams. Later ones compare greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MirrorStream {
    pub worldline: WorldLine,
    pub epoch: Epoch,
    pub number: u64,
    /// The one process that may acknowledge or offer it.
    pub mirror: Incarnation,
}

/// A mirror's statement that it has stopped for good, and that all it acknowledged is persisted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Offer {
    pub stream: MirrorStream,
    pub through: Seq,
    /// Where the log ends with that. Inside a version, this is the end of a *partial block*.
    pub position: Position,
}
