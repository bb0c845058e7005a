//! The file `tail.WORKER`, in which a worker that must stop before all that it ran is committed
//! leaves its tail, for whenever it is next started.
//!
//! ```text
//! file = checksum u64 | format u8 | the point of its last view, if it had one | records
//! ```
//!
//! A worker runs nothing more once it has written this, and no other process runs anything in those
//! tenures. So the file stays true however often it is read, and one that is left over does no harm.
//! But another history may have tenures with the same numbers, which is what the point is for.

use std::io;
use std::sync::Arc;

use tidemark_dpr::{ClusterId, Time, WorldLine};
use tidemark_log::Volume;
use tidemark_wire::{Point, View};
use xxhash_rust::xxh3::xxh3_64;

use super::records::{self, Base, Manifest};
use super::{Inheritance, ShardTail};
use crate::worker::shard::Shard;

/// Raised by any change to this or to the [`records`]. A file of another format costs a rollback.
const FORMAT: u8 = 1;
const CHECKSUM_BYTES: usize = 8;
/// So much is synced at a time, so that a slow disk shows progress.
const STEP_BYTES: usize = 1 << 20;

/// One worker's handle to its file. Its methods block.
#[derive(Clone)]
pub struct TailFile {
    volume: Arc<dyn Volume>,
    name: String,
}

impl TailFile {
    pub fn new(volume: Arc<dyn Volume>, worker_index: u16) -> TailFile {
        TailFile { volume, name: format!("tail.{worker_index}") }
    }

    /// It is empty if there is none.
    pub fn read(&self) -> io::Result<Vec<u8>> {
        self.volume.read_file(&self.name)
    }

    /// The file that was there stays until this one is whole.
    pub fn write(&self, bytes: &[u8], mut note_progress: impl FnMut()) -> io::Result<()> {
        let draft = format!("{}.new", self.name);
        self.volume.dir("").remove(&draft)?;
        let written = bytes.chunks(STEP_BYTES).enumerate().try_for_each(|(step, part)| {
            note_progress();
            self.volume.overwrite(&draft, step * STEP_BYTES, part)
        });
        written.inspect_err(|_| _ = self.volume.dir("").remove(&draft))?;
        self.volume.rename(&draft, &self.name)
    }

    pub fn remove(&self) -> io::Result<()> {
        self.volume.dir("").remove(&self.name)
    }
}

/// Whose shards a tail has.
#[derive(Clone, Copy)]
pub(in crate::worker) struct Origin {
    pub cluster: ClusterId,
    pub worldline: WorldLine,
    pub cluster_shards: usize,
    pub copies: usize,
    /// Only a file has it.
    pub point: Option<Point>,
}

impl Origin {
    pub fn of(view: &View) -> Origin {
        Origin {
            cluster: view.cluster,
            worldline: view.frontier.worldline,
            cluster_shards: view.settings.shards,
            copies: view.settings.copies,
            point: Some(view.point()),
        }
    }

    /// Whether `view` goes on from here, with no rollback in between.
    pub fn leads_to(&self, view: &View) -> bool {
        (self.cluster, self.worldline) == (view.cluster, view.frontier.worldline)
            && self.point.is_none_or(|point| view.eras.include(point))
    }
}

/// Their open versions must have been sealed.
pub(in crate::worker) fn encode<'a>(
    origin: Origin,
    generation: u32,
    shards: impl Iterator<Item = &'a Shard>,
) -> Vec<u8> {
    let Origin { cluster, worldline, cluster_shards, copies, point } = origin;
    let mut out = postcard::to_extend(&(FORMAT, point), vec![0; CHECKSUM_BYTES])
        .expect("a vector takes any write");
    let mut bases = Vec::new();
    for shard in shards {
        assert!(!shard.versions.is_used(), "an open version would be left out");
        let (version, mut position) = shard.versions.committed();
        bases.push(Base { shard: shard.id, tenure: shard.tenure, version, position });
        for (version, end) in shard.versions.uncommitted() {
            let block = shard.writer.block_after(position).filter(|_| end != position);
            records::put_seal(&mut out, shard.id, version, end, block.unwrap_or_default());
            position = end;
        }
    }
    let manifest =
        Manifest { cluster, worldline, cluster_shards, copies, generation, shards: bases };
    records::put_manifest(&mut out, &manifest);
    let (checksum, rest) = out.split_at_mut(CHECKSUM_BYTES);
    checksum.copy_from_slice(&xxh3_64(rest).to_le_bytes());
    out
}

/// `successors` is how many processes are known to have read it already.
pub(in crate::worker) fn decode(bytes: &[u8], successors: u32, now: Time) -> Option<Inheritance> {
    let (checksum, rest) = bytes.split_first_chunk()?;
    (xxh3_64(rest).to_le_bytes() == *checksum).then_some(())?;
    let (point, rest) = postcard::take_from_bytes(rest.strip_prefix(&[FORMAT])?).ok()?;
    let (mut manifest, saved) = records::read(rest)?;
    manifest.generation += successors;
    let mut inheritance = Inheritance::new(&manifest, saved, |_| ShardTail::default(), now);
    inheritance.origin.point = point;
    // The tail in memory lacks their versions, so it must not name them.
    inheritance.shards.iter_mut().for_each(|shard| shard.tail = None);
    Some(inheritance)
}
