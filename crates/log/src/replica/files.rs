//! What one file holds: finding that out, and checking it again later.

use std::io;

use tidemark_dpr::{Epoch, Position};

use crate::format::{Kind, Record, chain, digest};
use crate::fs::{SECTOR_BYTES, Stamp, Stat};
use crate::records::Records;

#[derive(Default)]
pub(super) struct Contents {
    pub size: u64,
    /// As it was when last read or written. `None` for a snapshot that is being written.
    pub stamp: Option<Stamp>,
    /// A segment's intact blocks, each with its offset in the file.
    pub blocks: Vec<(u64, Record)>,
    /// Those in or after the first write with a flaw, whose parity may be spent. They can be loaded, but
    /// the copy claims nothing by them. So rot is repaired, and a torn write, which never counted, is not.
    pub unprotected: Vec<(u64, Record)>,
    /// Where a survey first met what may be a torn write. From there on only the records are scrubbed.
    pub first_flaw: Option<u64>,
    /// Set for a snapshot that is whole.
    pub span: Option<Span>,
    /// It could not be read back, so the copy claims nothing by it, and loads it only as a last resort.
    pub is_suspect: bool,
    /// It was written here and never surveyed, so no misread can have hidden any of it.
    pub is_own: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Span {
    pub begin: Position,
    pub end: Position,
}

impl Contents {
    pub fn suspect(Stat { size, stamp }: Stat) -> Contents {
        Contents { size, stamp: Some(stamp), is_suspect: true, ..Contents::default() }
    }

    /// Whether the file listed as `stat` is the one described here. A failed write may leave more.
    pub fn is_in(&self, stat: &Stat) -> bool {
        stat.size >= self.size && self.stamp.is_none_or(|stamp| stamp == stat.stamp)
    }

    /// The highest offset that the file says anything about, or `None` if it is of no use.
    pub fn extent(&self) -> Option<u64> {
        let blocks = self.blocks.iter().chain(&self.unprotected);
        let ends = blocks.map(|(_, block)| block.position.offset + block.len);
        ends.chain(self.span.map(|span| span.end.offset)).max()
    }
}

/// Follows a snapshot's records, to tell whether it is whole.
#[derive(Default)]
pub(super) struct SnapshotCheck {
    begin: Option<Position>,
    chunks: Position,
    /// Set once the end has vouched for exactly the chunks that came before it.
    pub span: Option<Span>,
}

impl SnapshotCheck {
    /// Says whether `record` is the one that should come next.
    pub fn accept(&mut self, record: &Record, payload: &[u8]) -> bool {
        match (self.begin, record.kind) {
            _ if self.span.is_some() => return false,
            (None, Kind::Begin) => self.begin = Some(record.position),
            (Some(_), Kind::Chunk) if record.position == self.chunks => {
                self.chunks = chain(self.chunks, record.len, record.hash);
            }
            (Some(begin), Kind::End) if payload == digest(self.chunks) => {
                self.span = Some(Span { begin, end: record.position });
            }
            _ => return false,
        }
        true
    }
}

/// How much of a snapshot that is being written has been read back from the disk.
#[derive(Default)]
pub(super) struct ReadBack {
    at: u64,
    check: SnapshotCheck,
}

impl ReadBack {
    /// Each step costs a sync.
    const STEP_BYTES: u64 = 2 << 20;

    pub fn is_due(&self, size: u64) -> bool {
        size >= self.at + Self::STEP_BYTES
    }

    /// Verifies the rest of the file.
    pub fn follow(&mut self, mut records: Records, whole: Option<Span>) -> io::Result<()> {
        records.skip_to(self.at);
        let mut is_intact = true;
        while is_intact && let Some((_, record)) = records.next()? {
            is_intact = self.check.accept(&record, records.payload());
        }
        self.at = records.offset();
        if is_intact && records.first_flaw().is_none() && self.check.span == whole {
            return Ok(());
        }
        Err(io::Error::other("what was read back is not what was written"))
    }
}

/// Verifies a whole file, and raises `epoch` to the highest that wrote to it. Each record that
/// verifies is shown to `see`.
pub(super) fn survey(
    records: &mut Records,
    Stat { size, stamp }: Stat,
    epoch: &mut Epoch,
    mut see: impl FnMut(&Record, &[u8]),
) -> io::Result<Contents> {
    let mut file = Contents { size, stamp: Some(stamp), ..Contents::default() };
    let mut snapshot = SnapshotCheck::default();
    while let Some((at, record)) = records.next()? {
        *epoch = record.epoch.max(*epoch);
        see(&record, records.payload());
        if record.kind != Kind::Block {
            snapshot.accept(&record, records.payload());
        } else if record.position.offset.checked_add(record.len) > Some(record.position.offset) {
            file.blocks.push((at, record));
        }
    }
    if let Some(flawed) = records.first_flawed_write() {
        let sound = file.blocks.partition_point(|(at, _)| *at < flawed);
        file.unprotected = file.blocks.split_off(sound);
        // A torn snapshot is of no use, however much of it was mended.
        file.is_suspect = snapshot.span.is_some();
    }
    Ok(Contents { span: snapshot.span, first_flaw: records.first_flaw(), ..file })
}

/// How far the [scrub](super::scrub) has come. Files are taken in the order of their numbers.
#[derive(Default)]
pub(super) struct Scrub {
    pub number: u64,
    pub at: u64,
    snapshot: SnapshotCheck,
}

impl Scrub {
    pub fn start_of(number: u64) -> Self {
        Self { number, ..Self::default() }
    }

    /// Goes back to the start of its file, which may have changed.
    pub fn restart_file(&mut self) {
        *self = Self::start_of(self.number);
    }

    /// Checks whole sectors and records, as far as `until`. Says whether every byte is as indexed.
    pub fn advance(
        &mut self,
        mut records: Records,
        file: &Contents,
        until: u64,
    ) -> io::Result<bool> {
        records.skip_to(self.at);
        let mut blocks = &file.blocks[file.blocks.partition_point(|(at, _)| *at < self.at)..];
        let until = until.min(file.size).next_multiple_of(SECTOR_BYTES as u64);
        while let Some((at, record)) = records.next_before(until)? {
            if file.span.is_some() && !self.snapshot.accept(&record, records.payload()) {
                return Ok(false);
            }
            blocks = blocks.strip_prefix(&[(at, record)]).unwrap_or(blocks);
        }
        self.at = records.offset();
        let is_cut_short = self.at < until.min(file.size);
        let lacks_block = blocks.first().is_some_and(|(at, _)| *at < self.at);
        let lacks_end = self.at >= file.size && self.snapshot.span != file.span;
        let is_new = |flaw| file.first_flaw.is_none_or(|known| flaw < known);
        Ok(!(is_cut_short || lacks_block || lacks_end || records.first_flaw().is_some_and(is_new)))
    }
}
