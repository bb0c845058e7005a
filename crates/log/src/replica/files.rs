//! One file at a time: writing records to it, and finding out what it holds.

use std::io;

use tidemark_dpr::{Epoch, Position};
use tidemark_proto::copy::Payload;

use super::index::{Contents, Span};
use crate::format::{
    FileHeader, FileName, HEADER_BYTES, Header, Identity, Kind, Record, Records, Salt, chain,
    digest,
};
use crate::fs::{SECTOR_BYTES, Stamp, Stat, WriteFile};

static PADDING: [u8; SECTOR_BYTES] = [0; SECTOR_BYTES];

/// A file that this process created and may append to. No other file is ever written.
pub(crate) struct Appender {
    pub name: FileName,
    pub size: u64,
    file: Box<dyn WriteFile>,
    identity: Identity,
}

impl Appender {
    pub fn new(file: Box<dyn WriteFile>, identity: Identity, name: FileName) -> Self {
        Self { name, size: 0, file, identity }
    }

    /// Appends `records` in one padded write, and returns where each went.
    pub fn append(&mut self, records: &[(Record, Payload)]) -> io::Result<Vec<(u64, Record)>> {
        let salt = Salt::new(self.identity, self.name);
        let file_header = FileHeader::encode(self.identity, self.name);
        let mut parts: Vec<&[u8]> = Vec::with_capacity(2 * records.len() + 2);
        let mut at = self.size;
        if at == 0 {
            parts.push(&file_header);
            at = HEADER_BYTES as u64;
        }

        let mut placed = Vec::with_capacity(records.len());
        for &(record, _) in records {
            placed.push((at, record));
            at += HEADER_BYTES as u64 + record.len;
        }
        let headers: Vec<Header> =
            placed.iter().map(|(at, record)| record.encode(salt, *at)).collect();
        for (header, (_, payload)) in headers.iter().zip(records) {
            parts.extend([&header[..], &payload.bytes[..]]);
        }

        let size = at.next_multiple_of(SECTOR_BYTES as u64);
        parts.push(&PADDING[..(size - at) as usize]);
        self.file.append(&parts)?;
        self.size = size;
        Ok(placed)
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.file.sync()
    }

    pub fn stamp(&self) -> Option<Stamp> {
        self.file.stamp()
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
