//! What an archive stores. Every later release must open it, so add to these types only at the end
//! of an enum, or under a new [`FORMAT`].
//!
//! ```text
//! index/000000012/000000012345    entry  = "TMARKIDX" | format u32 | postcard | xxh3 of all that, u64
//! setbacks/000000012345           empty: that entry's time may be earlier than the last one's
//! data/1799568660/7-9f3c…         object = "TMARKOBJ" | format u32 | records
//!                                 record = length u64 | xxh3 of the payload, u64 | payload
//! ```
//!
//! Integers are little-endian. A payload is a block or a snapshot's chunk, as in the log. An object
//! says nothing about itself: the index names each [`Extent`] of it, with a checksum.
//!
//! A shard is read back as a copy is: backward from its position in a cut, through the [`Run`]s of
//! that entry and earlier ones, to a [`Snapshot`] or an empty log. So runs may overlap, or go past
//! the cut, and anything may be listed again in a later entry.

use std::fmt;

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};
use tidemark_dpr::{ClusterId, NodeId, Position, ShardId, WallTime};
use tidemark_log::end_with;
use tidemark_proto::copy::Payload;
use tidemark_proto::{Point, RestoreId};
use xxhash_rust::xxh3::xxh3_64;

/// Format 2 has the layout of format 1, but 0.4.0 would misread its payloads.
const FORMAT: u32 = 2;
/// For an entry that lists no payload. A cluster of 0.4.0 must still see the mark that closes it.
const FIRST_FORMAT: u32 = 1;
const ENTRY_MAGIC: &[u8; 8] = b"TMARKIDX";
const OBJECT_MAGIC: &[u8; 8] = b"TMARKOBJ";

/// One place in the index. It is written once, and only after the one before it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// From 1, with none left out.
    pub number: u64,
    pub cluster: ClusterId,
    /// No earlier than that of the entry before, unless the index notes a setback at this number.
    pub time: WallTime,
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    Cut(ArchivedCut),
    /// Some changes between the cut before and the cut after are not stored.
    Gap {
        why: String,
    },
    /// Another cluster has taken over from the cut before. No entry follows.
    Promoted {
        by: ClusterId,
    },
}

/// A committed cut, all of whose data is stored.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchivedCut {
    /// Of every shard.
    pub positions: Vec<Position>,
    /// The entries from this number on list all that a restore of this cut needs. It never goes back.
    pub since: u64,
    /// If the entry before is a cut, these include every run that leads from there to here.
    pub runs: Vec<Run>,
    /// None is after this cut.
    pub snapshots: Vec<Snapshot>,
    pub resume: Resume,
}

/// What the next leader needs in order to go on from a cut. Readers do without it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resume {
    /// A place in the cluster's history that has the cut.
    pub point: Point,
    /// The last restore before it.
    pub restore: Option<RestoreId>,
    /// Neither this entry nor a later one names an object of an earlier period.
    pub oldest_period: u32,
    /// Of every shard.
    pub bases: Vec<Base>,
}

/// Where a restore of one shard begins: at its newest snapshot, or an empty log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Base {
    /// The entries from this number on list that, and the runs after it.
    pub since: u64,
    /// In the shard's log.
    pub offset: u64,
}

/// Consecutive blocks of one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub shard: ShardId,
    pub from: Position,
    pub to: Position,
    pub extent: Extent,
}

/// Its payloads take an empty shard to its state at `position`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub shard: ShardId,
    pub position: Position,
    pub chunks: Vec<Extent>,
}

/// Consecutive records of one object. A reader holds it in memory whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub object: ObjectId,
    pub offset: u64,
    pub bytes: u64,
    /// Of the payloads, chained like blocks from the default position.
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u64,
}

/// Names an object. They are grouped by period, so that old ones can be listed without the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectId {
    /// In seconds since 1970. The leader gives it, and it lasts a minute at most.
    pub period: u32,
    pub node: NodeId,
    #[serde(with = "postcard::fixint::le")]
    pub random: u64,
}

impl ObjectId {
    pub const FOLDER: &str = "data";

    pub fn new(node: NodeId, period: u32) -> ObjectId {
        ObjectId { period, node, random: rand::random() }
    }

    pub fn folder(&self) -> String {
        format!("{}/{:010}", Self::FOLDER, self.period)
    }

    /// The reverse of `to_string`.
    pub fn parse(name: &str) -> Option<ObjectId> {
        let (period, rest) = name.strip_prefix(Self::FOLDER)?.strip_prefix('/')?.split_once('/')?;
        let (node, random) = rest.split_once('-')?;
        let random = u64::from_str_radix(random, 16).ok()?;
        let id =
            ObjectId { period: period.parse().ok()?, node: NodeId(node.parse().ok()?), random };
        (id.to_string() == name).then_some(id)
    }
}

impl fmt::Display for ObjectId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}-{:016x}", self.folder(), self.node.0, self.random)
    }
}

/// Why stored bytes are refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    #[error("its checksum is wrong")]
    Checksum,
    #[error("its format is {0}, and this release reads up to {FORMAT}")]
    Format(u32),
    #[error("it does not agree with the rest of the index")]
    Inconsistent,
}

impl Entry {
    pub fn cut(&self) -> Option<&ArchivedCut> {
        match &self.body {
            Body::Cut(cut) => Some(cut),
            Body::Gap { .. } | Body::Promoted { .. } => None,
        }
    }

    pub fn encode(&self) -> Bytes {
        let format = if self.cut().is_some() { FORMAT } else { FIRST_FORMAT };
        let mut out = postcard::to_extend(self, header(ENTRY_MAGIC, format)).expect("plain data");
        out.put_u64_le(xxh3_64(&out));
        out.into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Entry, Flaw> {
        let (checked, checksum) = bytes.split_last_chunk().ok_or(Flaw::Checksum)?;
        let is_whole = xxh3_64(checked) == u64::from_le_bytes(*checksum);
        let mut rest =
            checked.strip_prefix(ENTRY_MAGIC).filter(|_| is_whole).ok_or(Flaw::Checksum)?;
        match rest.try_get_u32_le().map_err(|_| Flaw::Checksum)? {
            FIRST_FORMAT..=FORMAT => postcard::from_bytes(rest).map_err(|_| Flaw::Inconsistent),
            other => Err(Flaw::Format(other)),
        }
    }
}

impl ArchivedCut {
    pub fn extents(&self) -> impl Iterator<Item = &Extent> {
        let chunks = self.snapshots.iter().flat_map(|snapshot| &snapshot.chunks);
        self.runs.iter().map(|run| &run.extent).chain(chunks)
    }
}

fn header(magic: &[u8; 8], format: u32) -> Vec<u8> {
    [&magic[..], &format.to_le_bytes()].concat()
}

/// An object that is being put together in memory.
pub struct Object {
    id: ObjectId,
    bytes: Vec<u8>,
}

impl Object {
    pub fn new(id: ObjectId) -> Object {
        Object { id, bytes: header(OBJECT_MAGIC, FORMAT) }
    }

    /// Makes room for so much more, so that it is not copied as it grows.
    pub fn reserve(&mut self, bytes: usize) {
        self.bytes.reserve(bytes);
    }

    pub fn id(&self) -> ObjectId {
        self.id
    }

    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    /// Adds some chunks of a snapshot.
    pub fn add<'a>(&mut self, payloads: impl IntoIterator<Item = &'a Payload>) -> Extent {
        let (offset, mut chained) = (self.bytes.len(), Position::default());
        for payload in payloads {
            self.bytes.put_u64_le(payload.len());
            self.bytes.put_u64_le(payload.hash);
            self.bytes.put_slice(&payload.bytes);
            chained = end_with(chained, payload);
        }
        let (offset, bytes) = (offset as u64, (self.bytes.len() - offset) as u64);
        Extent { object: self.id, offset, bytes, checksum: chained.checksum }
    }

    /// Adds the blocks that follow `from` in a shard's log.
    pub fn add_run(&mut self, shard: ShardId, from: Position, blocks: &[Payload]) -> Run {
        Run { shard, from, to: blocks.iter().fold(from, end_with), extent: self.add(blocks) }
    }

    pub fn into_bytes(self) -> Bytes {
        self.bytes.into()
    }
}

impl Extent {
    /// The payloads in its `bytes`, each of them checked.
    pub fn decode(&self, mut bytes: Bytes) -> Result<Vec<Payload>, Flaw> {
        let mut payloads = Vec::new();
        while !bytes.is_empty() {
            payloads.push(take_record(&mut bytes).ok_or(Flaw::Checksum)?);
        }
        let chained = payloads.iter().fold(Position::default(), end_with);
        if chained.checksum == self.checksum { Ok(payloads) } else { Err(Flaw::Checksum) }
    }
}

fn take_record(rest: &mut Bytes) -> Option<Payload> {
    let (length, hash) = (rest.try_get_u64_le().ok()?, rest.try_get_u64_le().ok()?);
    let bytes = rest.split_to(usize::try_from(length).ok().filter(|&it| it <= rest.len())?);
    (xxh3_64(&bytes) == hash).then_some(Payload { hash, bytes })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_release_with_an_archive_refuses_a_cut_and_reads_a_mark() {
        let format_of = |body| {
            let entry = Entry { number: 1, cluster: ClusterId(7), time: WallTime(0), body };
            entry.encode()[ENTRY_MAGIC.len()]
        };
        let bodies = [Body::Cut(ArchivedCut::default()), Body::Promoted { by: ClusterId(8) }];
        assert_eq!(bodies.map(format_of), [2, 1]);
    }
}
