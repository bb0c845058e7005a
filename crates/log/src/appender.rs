//! Writing records to one file, for a replica or a shared log.

use std::io;

use crate::format::{FileHeader, FileName, HEADER_BYTES, Header, Identity, Record, Salt};
use crate::fs::{SECTOR_BYTES, Stamp, WriteFile};
use tidemark_proto::copy::Payload;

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
