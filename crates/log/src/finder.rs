//! Finds committed blocks in a node's files, for the archive, while workers write to those.
//!
//! It walks backward from a committed position, as a recovery does, so it never gives a block that
//! was undone or is a sibling of the right one. It writes nothing and syncs nothing, and reads only
//! what has been added to a file since it last looked.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use tidemark_dpr::{ClusterId, Position, ShardId};
use tidemark_proto::copy::Payload;

use crate::format::{FileKind, FileName, Footprint, Identity, Kind, Record, Salt};
use crate::fs::{ReadMeter, Volume};
use crate::records::Records;
use crate::replica::Replay;
use crate::shared_log::{SHARED_LOG_DIR, SharedLogId};
use crate::unarchived::{Listed, view_of_copy};

/// Blocks that a search comes across are kept up to this much, so that they are read only once.
const MAX_KEPT_BYTES: u64 = 64 << 20;
/// A shard that has not been asked for in so many rounds is forgotten.
const MAX_IDLE_ROUNDS: u64 = 30;

pub struct BlockFinder {
    volume: Arc<dyn Volume>,
    cluster: ClusterId,
    meter: ReadMeter,
    round: u64,
    shards: BTreeMap<ShardId, Segments>,
    /// The node's [unarchived](crate::unarchived) files, as last listed.
    moved: BTreeMap<ShardId, Vec<Listed>>,
    /// Their blocks are small and soon filed, so they are kept in memory, by shard and end.
    shared_logs: BTreeMap<String, (Cursor, StagedBlocks)>,
}

type StagedBlocks = BTreeMap<(ShardId, Position), (Position, Payload)>;
/// A segment's name and inode, which stay when it is moved.
type SegmentId = (FileName, u64);

#[derive(Default)]
struct Segments {
    files: BTreeMap<SegmentId, Segment>,
    used_in_round: u64,
}

struct Segment {
    file: Listed,
    cursor: Cursor,
    /// Where its first block begins in the log.
    first_offset: Option<u64>,
    /// By their ends, each with its offset in the file.
    blocks: BTreeMap<Position, (u64, Record)>,
}

/// How far a file has been read.
#[derive(Clone, Copy, Default)]
struct Cursor {
    /// The end of its last block. What follows may have been partly written.
    at: u64,
    size: u64,
}

enum Place {
    InMemory(Payload),
    InSegment(SegmentId, u64, Record),
}

/// One walk backward through a shard's log.
struct Search {
    shard: ShardId,
    from: Position,
    /// The oldest position that is known to be an ancestor.
    at: Position,
    /// Newest first, each with the position before it.
    path: Vec<(Position, Place)>,
    kept: BTreeMap<Position, Payload>,
    kept_bytes: u64,
}

impl Search {
    fn is_over(&self) -> bool {
        self.at.offset <= self.from.offset
    }
}

impl BlockFinder {
    /// Does no I/O.
    pub fn new(volume: Arc<dyn Volume>, cluster: ClusterId, meter: ReadMeter) -> BlockFinder {
        let (shards, moved, shared_logs) = Default::default();
        BlockFinder { volume, cluster, meter, round: 0, shards, moved, shared_logs }
    }

    pub fn cluster(&self) -> ClusterId {
        self.cluster
    }

    /// Call it before reading positions that were committed since the last call. A block leaves a
    /// shared log only once it is in a segment, so reading those first misses none.
    pub fn begin_round(&mut self) {
        self.round += 1;
        self.shards.retain(|_, it| it.used_in_round + MAX_IDLE_ROUNDS > self.round);
        self.moved = Listed::moved(&*self.volume).unwrap_or_default();
        let mut fs = self.volume.dir(SHARED_LOG_DIR);
        let mut known = std::mem::take(&mut self.shared_logs);
        for (name, stat) in fs.list().unwrap_or_default() {
            let Some((id, number)) = SharedLogId::parse_file(&name) else { continue };
            let (mut cursor, mut blocks) = known.remove(&name).unwrap_or_default();
            if id.cluster == self.cluster && cursor.size != stat.size {
                let (identity, file) = id.salted(number);
                // It may have been filed and deleted since it was listed.
                let _ = fs.peek(&name).and_then(|opened| {
                    let records = Records::salvaging(opened, Salt::new(identity, file), stat.size);
                    cursor.read_on(records, stat.size, |_, record, records| {
                        if let Kind::StagedBlock(shard) = record.kind {
                            let block = (record.position, records.take_payload(&record));
                            blocks.insert((shard, record.end()), block);
                        }
                    })
                });
            }
            self.shared_logs.insert(name, (cursor, blocks));
        }
    }

    /// Gives the blocks that lead to the committed position `to`, in order, each with the position
    /// before it. They begin at `from`, or as near to it as this node's files reach. After an error,
    /// those that were given do not lead there.
    pub fn read(
        &mut self,
        shard: ShardId,
        from: Position,
        to: Position,
        give: &mut dyn FnMut(Position, Payload) -> io::Result<()>,
    ) -> io::Result<()> {
        let (path, kept) = Default::default();
        let mut search = Search { shard, from, at: to, path, kept, kept_bytes: 0 };
        self.shards.entry(shard).or_default().used_in_round = self.round;
        // A shard that logs little has it all in a shared log.
        self.walk(&mut search, false);
        if !search.is_over() {
            let in_copy = Vec::from_iter(Listed::in_copy(&self.volume.shard(shard).list()?));
            self.search_segments(&mut search, &in_copy);
            if !search.is_over() {
                self.moved = Listed::moved(&*self.volume)?;
                self.search_segments(&mut search, &in_copy);
            }
        }
        let mut open: Option<(SegmentId, Records)> = None;
        for (prev, place) in search.path.into_iter().rev() {
            let payload = match place {
                Place::InMemory(payload) => payload,
                Place::InSegment(id, at, record) => {
                    let records = match open.take().filter(|(it, _)| *it == id) {
                        Some((_, records)) => records,
                        None => self.open(shard, id)?,
                    };
                    let (_, records) = open.insert((id, records));
                    if !records.revisit(at, &record)? {
                        self.shards.remove(&shard);
                        return Err(io::Error::other(format!("{} is damaged", id.0)));
                    }
                    records.take_payload(&record)
                }
            };
            give(prev, payload)?;
        }
        Ok(())
    }

    /// Opens all that leads from an empty shard to a committed position: what is in files, and the
    /// blocks after that. A busy shard's log may have been cut several times since the position.
    pub fn open_whole(&self, shard: ShardId, to: Position) -> Option<(Replay, Vec<Payload>)> {
        let (mut positions, mut blocks) = (vec![to], Vec::new());
        while let Some((prev, block)) = self.staged(shard, positions[blocks.len()]) {
            positions.push(*prev);
            blocks.push(block.clone());
        }
        let (replay, staged) = [false, true].into_iter().find_map(|has_moved| {
            let copy = view_of_copy(&self.volume, self.cluster, shard, has_moved);
            let mut copy = copy.with_meter(self.meter.clone());
            copy.survey_beside_writer().ok()?;
            // The files nearly always reach the oldest of them. But they may begin after it.
            let mut counts = [blocks.len()].into_iter().chain(0..blocks.len());
            counts.find_map(|count| Some((copy.open_replay(None, positions[count])?, count)))
        })?;
        Some((replay, blocks.drain(..staged).rev().collect()))
    }

    fn staged(&self, shard: ShardId, end: Position) -> Option<&(Position, Payload)> {
        self.shared_logs.values().find_map(|(_, it)| it.get(&(shard, end)))
    }

    /// What the shard's copy takes on disk. It counts a snapshot that is being written as log.
    pub fn footprint(&self, shard: ShardId) -> Footprint {
        let files = self.volume.shard(shard).list().unwrap_or_default();
        let sizes = files.iter().filter_map(|(name, it)| Some((FileName::parse(name)?, it.size)));
        let snapshots = sizes.clone().filter(|(name, _)| name.kind == FileKind::Snapshot);
        let snapshot_bytes = snapshots.map(|(_, size)| size).max().unwrap_or(0);
        let log_bytes = sizes.map(|(_, size)| size).sum::<u64>() - snapshot_bytes;
        Footprint { snapshot_bytes, log_bytes, omitted_bytes: 0 }
    }

    fn note_segments(&mut self, shard: ShardId, in_copy: &[Listed]) {
        let files = &mut self.shards.entry(shard).or_default().files;
        let mut known = std::mem::take(files);
        let listed = in_copy.iter().chain(self.moved.get(&shard).into_iter().flatten());
        for &file in listed.filter(|it| it.name.kind == FileKind::Segment) {
            let id = (file.name, file.inode);
            let old = known.remove(&id).or_else(|| files.remove(&id));
            let (cursor, first_offset, blocks) = Default::default();
            let old = old.filter(|it| it.file.stat.size <= file.stat.size);
            let segment = old.unwrap_or(Segment { file, cursor, first_offset, blocks });
            files.insert(id, Segment { file, ..segment });
        }
    }

    /// Reads segments, the newest first, until the search is over. One that begins too late in the log
    /// is left to the last, since only a rollback would have put an earlier block in it.
    fn search_segments(&mut self, search: &mut Search, in_copy: &[Listed]) {
        self.note_segments(search.shard, in_copy);
        let ids = Vec::from_iter(self.shards[&search.shard].files.keys().rev().copied());
        for is_thorough in [false, true] {
            for &id in &ids {
                self.walk(search, true);
                if search.is_over() {
                    return;
                }
                if let Err(error) = self.read_on(search, id, is_thorough) {
                    tracing::debug!(shard = %search.shard, "cannot read {}: {error}", id.0);
                }
            }
        }
        self.walk(search, true);
    }

    fn read_on(&mut self, search: &mut Search, id: SegmentId, is_thorough: bool) -> io::Result<()> {
        let is_too_late = |it: &Segment| !is_thorough && it.first_offset >= Some(search.at.offset);
        let segment = self.segment(search.shard, id)?;
        if segment.cursor.size == segment.file.stat.size || is_too_late(segment) {
            return Ok(());
        }
        if segment.first_offset.is_none() {
            let first = self.open(search.shard, id)?.next()?;
            self.segment(search.shard, id)?.first_offset = first.map(|it| it.1.position.offset);
            if is_too_late(self.segment(search.shard, id)?) {
                return Ok(());
            }
        }
        let records = self.open(search.shard, id)?;
        let Segment { file, cursor, blocks, .. } = self.segment(search.shard, id)?;
        cursor.read_on(records, file.stat.size, |at, record, records| {
            blocks.insert(record.end(), (at, record));
            if (search.from.offset..search.at.offset).contains(&record.position.offset)
                && search.kept_bytes < MAX_KEPT_BYTES
            {
                search.kept_bytes += record.len;
                search.kept.insert(record.end(), records.take_payload(&record));
            }
        })
    }

    /// Goes as far back as the blocks that are known.
    fn walk(&self, search: &mut Search, uses_segments: bool) {
        let files = &self.shards[&search.shard].files;
        while !search.is_over() {
            let (shard, end) = (search.shard, search.at);
            let staged = self.staged(shard, end);
            let staged = staged.map(|(prev, payload)| (*prev, Place::InMemory(payload.clone())));
            let filed = || {
                let mut newest_first = files.iter().rev().take_while(|_| uses_segments);
                let (id, &(at, record)) =
                    newest_first.find_map(|(id, it)| Some((*id, it.blocks.get(&end)?)))?;
                let kept = search.kept.remove(&end).map(Place::InMemory);
                Some((record.position, kept.unwrap_or(Place::InSegment(id, at, record))))
            };
            let Some((prev, place)) = staged.or_else(filed) else { return };
            // A block that spans `from` shows that this log does not pass through it.
            if prev.offset <= search.from.offset && prev != search.from {
                return;
            }
            search.at = prev;
            search.path.push((prev, place));
        }
    }

    fn segment(&mut self, shard: ShardId, id: SegmentId) -> io::Result<&mut Segment> {
        let segment = self.shards.get_mut(&shard).and_then(|it| it.files.get_mut(&id));
        // A later listing of the same search drops one that has been deleted.
        segment.ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn open(&mut self, shard: ShardId, id: SegmentId) -> io::Result<Records> {
        let listed = self.segment(shard, id)?.file;
        let (file, size) = (listed.peek(&*self.volume, shard)?, listed.stat.size);
        let salt = Salt::new(Identity { cluster: self.cluster, shard }, id.0);
        Ok(Records::salvaging(file, salt, size).with_meter(self.meter.clone()))
    }
}

impl Cursor {
    /// Shows `see` the blocks that have been added to a file, which now has `size`.
    fn read_on(
        &mut self,
        mut records: Records,
        size: u64,
        mut see: impl FnMut(u64, Record, &mut Records),
    ) -> io::Result<()> {
        records.skip_to(self.at);
        while let Some((at, record)) = records.next()? {
            self.at = record.end_in_file(at);
            if record.len > 0 {
                see(at, record, &mut records);
            }
        }
        self.size = size;
        Ok(())
    }
}
