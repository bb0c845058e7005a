//! What one file holds: finding that out, and checking it again later.

use std::io;

use tidemark_dpr::{Epoch, Position};

use crate::format::{Kind, Record, Records, chain, digest};
use crate::fs::{Stamp, Stat};

#[derive(Default)]
pub(super) struct Contents {
    pub size: u64,
    /// As it was when last read or written. `None` for a snapshot that is being written.
    pub stamp: Option<Stamp>,
    /// A segment's blocks, each with its offset in the file.
    pub blocks: Vec<(u64, Record)>,
    /// Set for a snapshot that is whole.
    pub span: Option<Span>,
    /// It could not be read back, so nothing is recovered from it.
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
        let ends = self.blocks.iter().map(|(_, block)| block.position.offset + block.len);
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

    /// Verifies the rest of the file. A record that is passed over as damaged breaks the chain, so it
    /// shows at the next one, or else because the snapshot does not end as `whole`.
    pub fn follow(&mut self, mut records: Records, whole: Option<Span>) -> io::Result<()> {
        records.skip_to(self.at);
        let mut is_intact = true;
        while is_intact && let Some((_, record)) = records.next()? {
            is_intact = self.check.accept(&record, records.payload());
        }
        self.at = records.offset();
        if is_intact && self.check.span == whole {
            return Ok(());
        }
        Err(io::Error::other("what was read back is not what was written"))
    }
}

/// Verifies a whole file, and raises `epoch` to the highest that wrote to it. Each intact record
/// is shown to `see`.
pub(super) fn survey(
    mut records: Records,
    Stat { size, stamp }: Stat,
    epoch: &mut Epoch,
    mut see: impl FnMut(&Record, &[u8]),
) -> io::Result<Contents> {
    let mut blocks = Vec::new();
    let mut snapshot = SnapshotCheck::default();
    while let Some((at, record)) = records.next()? {
        *epoch = record.epoch.max(*epoch);
        see(&record, records.payload());
        if record.kind != Kind::Block {
            snapshot.accept(&record, records.payload());
        } else if record.position.offset.checked_add(record.len) > Some(record.position.offset) {
            blocks.push((at, record));
        }
    }
    Ok(Contents { size, stamp: Some(stamp), blocks, span: snapshot.span, ..Contents::default() })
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

    /// Checks records until one ends past `until`. Says whether they were as indexed.
    pub fn advance(
        &mut self,
        mut records: Records,
        file: &Contents,
        until: u64,
    ) -> io::Result<bool> {
        records.skip_to(self.at);
        while file.span.is_some() && self.snapshot.span != file.span {
            if self.at >= until {
                return Ok(true);
            }
            match records.next()? {
                Some((_, record)) if self.snapshot.accept(&record, records.payload()) => {}
                _ => return Ok(false),
            }
            self.at = records.offset();
        }
        for (at, block) in &file.blocks[file.blocks.partition_point(|(at, _)| *at < self.at)..] {
            self.at = *at;
            if *at >= until {
                return Ok(true);
            }
            if !records.revisit(*at, block)? {
                return Ok(false);
            }
        }
        self.at = file.size;
        Ok(true)
    }
}
