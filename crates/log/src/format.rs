//! The bytes on disk. Integers are little-endian.
//!
//! ```text
//! file    = file header, then writes
//! write   = records | narrow parity | padding, or records | padding | wide parity | padding
//! header  = "TIDEMARK" | format u32 | shard u32 | cluster u128 | file number u64 | check u64
//! record  = kind u32 | epoch u32 | length u64 | position 2×u64 | payload hash u64 | check u64
//!           | payload
//! ```
//!
//! A record's check is salted with its cluster, shard, file and offset, so it is valid in one place
//! only. A reader that meets padding or damage can therefore try again at the next sector.
//! Padding is zeros, up to a whole sector. [Parity](crate::parity) is a record too. Releases before
//! 0.3.0 wrote none, and step over it.

use std::fmt;

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};
use tidemark_dpr::{ClusterId, Epoch, Position, ShardId};
use tidemark_proto::copy::Payload;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::fs::SECTOR_BYTES;

/// Raise it whenever an earlier release would misread a file or its payloads. Format 2 has the layout of
/// format 1, but its lists may have gaps, which 0.3.0 takes for elements.
pub(crate) const FORMAT_VERSION: u32 = 2;
/// The size of a file's header, and of a record's.
pub(crate) const HEADER_BYTES: usize = 48;
const CHECKED_BYTES: usize = HEADER_BYTES - 8;
const MAGIC: &[u8; 8] = b"TIDEMARK";

pub(crate) type Header = [u8; HEADER_BYTES];

/// What a copy takes on disk, padding included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Footprint {
    pub snapshot_bytes: u64,
    /// Counted from the newest snapshot's begin.
    pub log_bytes: u64,
    /// What that log leaves out by its short forms, and a snapshot would not. Only the owner knows.
    pub omitted_bytes: u64,
}

/// The space that a record takes when it is written alone.
pub(crate) fn padded(payload_bytes: u64) -> u64 {
    (payload_bytes + HEADER_BYTES as u64).next_multiple_of(SECTOR_BYTES as u64)
}

/// The position after a payload of this length and hash.
pub fn chain(prev: Position, len: u64, hash: u64) -> Position {
    Position {
        offset: prev.offset.saturating_add(len),
        checksum: hash_words([prev.offset, prev.checksum, len, hash]),
    }
}

/// Where a log ends with one more block, which is not empty.
pub fn end_with(prev: Position, block: &Payload) -> Position {
    chain(prev, block.len(), block.hash)
}

fn hash_words(words: [u64; 4]) -> u64 {
    xxh3_64(words.map(u64::to_le_bytes).as_flattened())
}

/// Whose files these are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Identity {
    pub cluster: ClusterId,
    pub shard: ShardId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FileKind {
    Segment,
    Snapshot,
}

/// Segments and snapshots share one counter, so names sort by age.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct FileName {
    pub number: u64,
    pub kind: FileKind,
}

impl FileName {
    /// `None` for a file that is not ours, such as `lost+found`.
    pub fn parse(text: &str) -> Option<Self> {
        let (digits, kind) = match text.split_once('.')? {
            (digits, "log") => (digits, FileKind::Segment),
            (digits, "snap") => (digits, FileKind::Snapshot),
            _ => return None,
        };
        let name = Self { number: digits.parse().ok()?, kind };
        (digits.len() == 12 && name.to_string() == text).then_some(name)
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let extension = match self.kind {
            FileKind::Segment => "log",
            FileKind::Snapshot => "snap",
        };
        write!(f, "{:012}.{extension}", self.number)
    }
}

/// What a file's intact header says.
pub(crate) struct FileHeader {
    pub format: u32,
    pub identity: Identity,
}

impl FileHeader {
    pub fn encode(identity: Identity, name: FileName) -> Header {
        let mut header = [0; HEADER_BYTES];
        let mut out = &mut header[..];
        out.put_slice(MAGIC);
        out.put_u32_le(FORMAT_VERSION);
        out.put_u32_le(identity.shard.0.into());
        out.put_u128_le(identity.cluster.0);
        out.put_u64_le(name.number);
        seal(header, 0)
    }

    pub fn decode(header: Header) -> Option<Self> {
        let mut fields = header.strip_prefix(MAGIC).filter(|_| seal(header, 0) == header)?;
        let format = fields.get_u32_le();
        let shard = ShardId(fields.get_u32_le() as u16);
        let identity = Identity { shard, cluster: ClusterId(fields.get_u128_le()) };
        Some(Self { format, identity })
    }
}

fn seal(mut header: Header, salt: u64) -> Header {
    let check = xxh3_64_with_seed(&header[..CHECKED_BYTES], salt);
    header[CHECKED_BYTES..].copy_from_slice(&check.to_le_bytes());
    header
}

/// Ties records to one file of one shard of one cluster.
#[derive(Clone, Copy)]
pub(crate) struct Salt(u64);

impl Salt {
    pub fn new(Identity { cluster, shard }: Identity, name: FileName) -> Self {
        Self(hash_words([cluster.0 as u64, (cluster.0 >> 64) as u64, shard.0.into(), name.number]))
    }
}

/// A record's kind, which gives its position a meaning.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// The position is the block's `prev`.
    Block,
    /// The position is the snapshot's begin.
    Begin,
    Chunk,
    /// The position is the snapshot's end, and the payload is the [`digest`] of its chunks.
    End,
    /// A block of this shard, in a shared log.
    StagedBlock(ShardId),
    /// Of the stripe that ends here. The position holds its start in the file, and its sum.
    Parity,
}

impl Kind {
    pub fn code(self) -> u32 {
        match self {
            Kind::Block => 1,
            Kind::Begin => 2,
            Kind::Chunk => 3,
            Kind::End => 4,
            Kind::StagedBlock(shard) => u32::from(shard.0) << 16 | 5,
            Kind::Parity => 6,
        }
    }
}

/// Names the chunks of a snapshot, which are chained like blocks from the default position.
pub(crate) fn digest(chunks: Position) -> Vec<u8> {
    [chunks.offset, chunks.checksum].map(u64::to_le_bytes).concat()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Record {
    pub kind: Kind,
    pub epoch: Epoch,
    pub position: Position,
    pub len: u64,
    pub hash: u64,
}

impl Record {
    pub fn new(kind: Kind, epoch: Epoch, position: Position, payload: &Payload) -> Self {
        Self { kind, epoch, position, len: payload.len(), hash: payload.hash }
    }

    /// Where a block ends.
    pub fn end(&self) -> Position {
        chain(self.position, self.len, self.hash)
    }

    /// Where it ends in its file, if it starts at `at`.
    pub fn end_in_file(&self, at: u64) -> u64 {
        at + HEADER_BYTES as u64 + self.len
    }

    pub fn encode(&self, salt: Salt, at: u64) -> Header {
        let mut header = [0; HEADER_BYTES];
        let mut out = &mut header[..];
        out.put_u32_le(self.kind.code());
        out.put_u32_le(self.epoch.0);
        out.put_u64_le(self.len);
        out.put_u64_le(self.position.offset);
        out.put_u64_le(self.position.checksum);
        out.put_u64_le(self.hash);
        seal(header, salt.0 ^ at)
    }

    pub fn decode(header: &[u8], salt: Salt, at: u64) -> Option<Self> {
        let header = Header::try_from(header).ok()?;
        let mut fields = &header[..];
        let kind = fields.get_u32_le();
        let staged = Kind::StagedBlock(ShardId((kind >> 16) as u16));
        let kinds = [Kind::Block, Kind::Begin, Kind::Chunk, Kind::End, staged, Kind::Parity];
        let record = Self {
            kind: kinds.into_iter().find(|&known| known.code() == kind)?,
            epoch: Epoch(fields.get_u32_le()),
            len: fields.get_u64_le(),
            position: Position { offset: fields.get_u64_le(), checksum: fields.get_u64_le() },
            hash: fields.get_u64_le(),
        };
        (seal(header, salt.0 ^ at) == header).then_some(record)
    }
}
