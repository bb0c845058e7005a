//! What is said about [mirrors](tidemark_dpr::Mirror), by owners, mirrors, copies and the leader.
//!
//! A stream's bytes are not among these. They travel as [`Pieces`](crate::Pieces), which are read in place.

use serde::{Deserialize, Serialize};
use tidemark_dpr::{
    Incarnation, MirrorStream, NodeId, Offer, Part, Position, Seq, ShardId, Version, WorldLine,
};
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::copy::Payload;
use crate::frame::message_head;
use crate::{Frames, Revision};

/// On a link that has begun with `JobsFor`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToMirror {
    /// The shard's pieces on this link are of this stream from now on. Its log ends at the position.
    Begin(ShardId, MirrorStream, Position),
    /// Each shard's log is committed up to this offset, and no copy will want it again.
    Trim(Vec<(ShardId, u64)>),
    /// A mirror to a replica host.
    Keep(Keep),
}

/// The answers, on the same link.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FromMirror {
    /// Answers one [`Pieces`](crate::Pieces). Each stream is named by its number.
    Received(Vec<(ShardId, u64, Seq)>),
    /// The stream of this number will be acknowledged no further.
    Ended(ShardId, u64),
    /// The leader has missed the owner. Any pieces will do as a sign of life.
    Ping,
    /// A replica host to a mirror: the highest position of a [`Keep`] that its copy can now recover, if any.
    Kept(ShardId, MirrorStream, Option<Position>),
}

/// Blocks for a copy to sync beside whatever its owner sends. The last may be a partial block.
/// One with no blocks only asks how much the copy has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Keep {
    pub shard: ShardId,
    pub stream: MirrorStream,
    /// That of the view in which the mirror saw that the replica host has a copy.
    pub revision: Revision,
    /// Places in the log, in order. The blocks follow the last.
    pub positions: Vec<Position>,
    pub blocks: Vec<Payload>,
}

/// A stream that its owner would have recorded, as soon as the version before it is committed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NewStream {
    pub shard: ShardId,
    pub stream: MirrorStream,
    pub begins_after: Version,
}

/// The leader to a mirror, for the shards of one owner that holds up commits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StopMirror {
    pub streams: Vec<(ShardId, MirrorStream)>,
    /// If not, the mirror carries on provided that the owner answers it.
    pub insists: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeptOffer {
    pub shard: ShardId,
    pub offer: Offer,
    /// The replica hosts that have synced its position so far.
    pub holders: Vec<(NodeId, Incarnation)>,
}

/// Tells a client how far a shard is mirrored, after a reply that left unmarked. It is read in place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mirrored {
    pub worldline: WorldLine,
    pub shard: ShardId,
    pub through: Seq,
}

#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
struct MirroredFrame {
    head: [u8; 5],
    worldline: U32,
    shard: U16,
    version: U64,
    part: U32,
}

impl Mirrored {
    /// No [`Message`](crate::Message) has its kind.
    const HEAD: [u8; 5] = message_head(23, size_of::<MirroredFrame>() - 5);

    #[inline]
    pub fn encode(self, out: &mut Vec<u8>) {
        let frame = MirroredFrame {
            head: Self::HEAD,
            worldline: self.worldline.0.into(),
            shard: self.shard.0.into(),
            version: self.through.version.0.into(),
            part: self.through.part.0.into(),
        };
        out.extend_from_slice(frame.as_bytes());
    }

    /// Takes the next frame only if it is one of these.
    #[inline(always)]
    pub fn take(frames: &mut Frames) -> Option<Mirrored> {
        let split = MirroredFrame::ref_from_prefix(frames.0).ok();
        let (frame, rest) = split.filter(|(it, _)| it.head == Self::HEAD)?;
        frames.0 = rest;
        Some(Mirrored {
            worldline: WorldLine(frame.worldline.get()),
            shard: ShardId(frame.shard.get()),
            through: Seq { version: Version(frame.version.get()), part: Part(frame.part.get()) },
        })
    }
}

/// What an owner makes of a session's reply that names a part.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hold {
    /// The mirror should have the part in a moment.
    Stays,
    /// It leaves, and names no part. That is mirrored or committed, in the world-line in which it ran.
    Marked,
    /// It leaves as it is, and its session must wait.
    Unmarked,
}

/// What ends the body of a [`Streamed`](crate::Outcome::Streamed) reply. Both are of its version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Parts {
    pub ran: Part,
    /// How far that version is mirrored, or else `ANY`.
    pub mirrored: Part,
}

impl Parts {
    #[inline]
    pub fn append_to(self, out: &mut Vec<u8>) {
        out.extend_from_slice(
            &(u64::from(self.mirrored.0) << 32 | u64::from(self.ran.0)).to_le_bytes(),
        );
    }

    /// The replies, and their parts.
    #[inline]
    pub fn split(body: &[u8]) -> Option<(&[u8], Parts)> {
        let (replies, &parts) = body.split_last_chunk()?;
        let parts = u64::from_le_bytes(parts);
        Some((replies, Parts { ran: Part(parts as u32), mirrored: Part((parts >> 32) as u32) }))
    }
}
