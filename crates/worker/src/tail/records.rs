//! What a tail holds, and how it is read back. Integers are little-endian.
//!
//! ```text
//! manifest = 0 u8 | length u32 | a `Manifest`
//! work     = 1 u8 | shard u16 | version u64 | lengths 2×u32 | more effects | more receipts
//! seal     = 2 u8 | shard u16 | version u64 | position 2×u64 | length u32 | the rest of the block
//! ```
//!
//! A block starts with its version's effects, so each of those is written here once. Only the last
//! manifest counts, and only the versions above what it says is committed. No other release ever
//! reads these bytes, since a supervisor starts only its own binary, and a [mirror](crate::mirrors) speaks the same protocol.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};
use tidemark_dpr::{ClusterId, Epoch, Position, Receipts, ShardId, Version, WorldLine};

use crate::payload::pack;

const MANIFEST: u8 = 0;
const WORK: u8 = 1;
const SEAL: u8 = 2;

#[derive(Serialize, Deserialize)]
pub(super) struct Manifest {
    pub cluster: ClusterId,
    pub worldline: WorldLine,
    pub cluster_shards: usize,
    pub copies: usize,
    /// How many processes had this tail before the one that wrote this.
    pub generation: u32,
    /// The shards whose uncommitted versions are all in the tail.
    pub shards: Vec<Base>,
}

/// How far a shard is known to be committed.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Base {
    pub shard: ShardId,
    pub epoch: Epoch,
    pub version: Version,
    pub position: Position,
}

/// A version that holds operations.
pub(crate) struct SavedVersion {
    pub version: Version,
    pub block: Vec<u8>,
    /// Where the log ended with it, if it was sealed.
    pub end: Option<Position>,
}

pub(super) fn put_manifest(out: &mut Vec<u8>, manifest: &Manifest) {
    let bytes = postcard::to_stdvec(manifest).expect("a vector takes any write");
    out.put_u8(MANIFEST);
    out.put_u32_le(bytes.len() as u32);
    out.extend_from_slice(&bytes);
}

/// The effects and the receipts must follow. With neither, it says that the version holds a read.
#[inline]
pub(crate) fn put_work(out: &mut Vec<u8>, shard: ShardId, version: Version, lengths: [usize; 2]) {
    let mut head = [WORK; 19];
    head[1..3].copy_from_slice(&shard.0.to_le_bytes());
    head[3..11].copy_from_slice(&version.0.to_le_bytes());
    head[11..15].copy_from_slice(&(lengths[0] as u32).to_le_bytes());
    head[15..].copy_from_slice(&(lengths[1] as u32).to_le_bytes());
    out.extend_from_slice(&head);
}

pub(super) fn put_seal(
    out: &mut Vec<u8>,
    shard: ShardId,
    version: Version,
    end: Position,
    rest: &[u8],
) {
    out.put_u8(SEAL);
    out.put_u16_le(shard.0);
    [version.0, end.offset, end.checksum].into_iter().for_each(|word| out.put_u64_le(word));
    out.put_u32_le(rest.len() as u32);
    out.extend_from_slice(rest);
}

#[derive(Default)]
struct Gathered<'a> {
    effects: Vec<&'a [u8]>,
    receipts: Vec<&'a [u8]>,
    seal: Option<(Position, &'a [u8])>,
}

impl Gathered<'_> {
    /// A version that was still open is sealed here, the same way by every process.
    fn finish(self, version: Version) -> Option<SavedVersion> {
        let mut block = self.effects.concat();
        if let Some((end, rest)) = self.seal {
            block.extend_from_slice(rest);
            return Some(SavedVersion { version, block, end: Some(end) });
        }
        let block = seal_open_version(block, &self.receipts.concat(), version)?;
        Some(SavedVersion { version, block, end: None })
    }
}

/// The block of a version that its owner never sealed. `None` if the notes are unreadable.
pub(crate) fn seal_open_version(effects: Vec<u8>, notes: &[u8], open: Version) -> Option<Vec<u8>> {
    let (block, result) = pack(effects, |out| Receipts::log_notes(notes, open, out));
    result.ok().map(|()| block)
}

#[derive(Clone, Copy)]
pub(crate) enum Record<'a> {
    Manifest(&'a [u8]),
    Work { of: (ShardId, Version), effects: &'a [u8], receipts: &'a [u8] },
    Seal { of: (ShardId, Version), end: Position, rest: &'a [u8] },
}

#[inline]
pub(crate) fn take_record<'a>(bytes: &mut &'a [u8]) -> Option<Record<'a>> {
    let kind = bytes.try_get_u8().ok()?;
    if kind == MANIFEST {
        let len = bytes.try_get_u32_le().ok()? as usize;
        return Some(Record::Manifest(bytes.split_off(..len)?));
    }
    let of = (ShardId(bytes.try_get_u16_le().ok()?), Version(bytes.try_get_u64_le().ok()?));
    if kind == WORK {
        let (effects, receipts) = (bytes.try_get_u32_le().ok()?, bytes.try_get_u32_le().ok()?);
        let effects = bytes.split_off(..effects as usize)?;
        return Some(Record::Work { of, effects, receipts: bytes.split_off(..receipts as usize)? });
    }
    let (offset, checksum) = (bytes.try_get_u64_le().ok()?, bytes.try_get_u64_le().ok()?);
    let len = bytes.try_get_u32_le().ok()? as usize;
    Some(Record::Seal { of, end: Position { offset, checksum }, rest: bytes.split_off(..len)? })
}

/// The records of the versions that are `needed`, and then the last manifest.
pub(super) fn retain(
    mut bytes: &[u8],
    needed: impl Fn(ShardId, Version) -> bool,
) -> Option<Vec<u8>> {
    let (mut kept, mut manifest) = (Vec::new(), None);
    while !bytes.is_empty() {
        let (from, record) = (bytes, take_record(&mut bytes)?);
        let encoded = &from[..from.len() - bytes.len()];
        match record {
            Record::Manifest(_) => manifest = Some(encoded),
            Record::Work { of, .. } | Record::Seal { of, .. } if needed(of.0, of.1) => {
                kept.extend_from_slice(encoded);
            }
            _ => {}
        }
    }
    kept.extend_from_slice(manifest?);
    Some(kept)
}

/// The last manifest, and for each of its shards the uncommitted versions in order.
pub(super) fn read(mut bytes: &[u8]) -> Option<(Manifest, Vec<Vec<SavedVersion>>)> {
    let (mut manifest, mut versions) = (None, BTreeMap::<_, Gathered>::new());
    while !bytes.is_empty() {
        match take_record(&mut bytes)? {
            Record::Manifest(encoded) => manifest = Some(encoded),
            Record::Work { of, effects, receipts } => {
                let gathered = versions.entry(of).or_default();
                gathered.effects.push(effects);
                gathered.receipts.push(receipts);
            }
            Record::Seal { of, end, rest } => {
                versions.entry(of).or_default().seal = Some((end, rest));
            }
        }
    }
    let manifest: Manifest = postcard::from_bytes(manifest?).ok()?;
    let uncommitted = |base: &Base| {
        let above = (base.shard, base.version.next())..=(base.shard, Version(u64::MAX));
        versions.range_mut(above).map(|(key, it)| std::mem::take(it).finish(key.1)).collect()
    };
    let saved = manifest.shards.iter().map(uncommitted).collect::<Option<_>>()?;
    Some((manifest, saved))
}
