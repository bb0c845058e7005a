//! Writing records to one file, for a replica or a shared log.

use std::{io, mem};

use tidemark_dpr::{Epoch, Position};
use tidemark_proto::copy::Payload;

use crate::format::{FileHeader, FileName, HEADER_BYTES, Header, Identity, Kind, Record, Salt};
use crate::fs::{SECTOR_BYTES, Stamp, WriteFile};
use crate::parity::{NARROW_BYTES, Parity, SPACER_BYTES, WIDE_BYTES, WIDE_STRIPE_BYTES};

static PADDING: [u8; SECTOR_BYTES] = [0; SECTOR_BYTES];

/// A file that this process created and may append to. No other file is ever written.
pub(crate) struct Appender {
    pub name: FileName,
    pub size: u64,
    file: Box<dyn WriteFile>,
    identity: Identity,
    /// The parity of all that has been written from `stripe_start` on.
    stripe: Parity,
    stripe_start: u64,
}

impl Appender {
    pub fn new(file: Box<dyn WriteFile>, identity: Identity, name: FileName) -> Self {
        Self { name, size: 0, file, identity, stripe: Parity::new(WIDE_BYTES), stripe_start: 0 }
    }

    /// Appends `records` and their parity in one padded write, and returns where each went.
    pub fn append(&mut self, records: &[(Record, Payload)]) -> io::Result<Vec<(u64, Record)>> {
        let salt = Salt::new(self.identity, self.name);
        let file_header = FileHeader::encode(self.identity, self.name);
        let mut parts: Vec<&[u8]> = Vec::with_capacity(2 * records.len() + 5);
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

        let spacer = encode_parity(Parity::new(SPACER_BYTES), at, salt, at);
        parts.push(&spacer);
        at += spacer.len() as u64;

        let ends_stripe = at - self.stripe_start >= WIDE_STRIPE_BYTES;
        let parity = if ends_stripe {
            // It shares no sector with what it protects.
            parts.push(padding(at));
            at += padding(at).len() as u64;
            let mut stripe = mem::replace(&mut self.stripe, Parity::new(WIDE_BYTES));
            stripe.add(&parts);
            encode_parity(stripe, self.stripe_start, salt, at)
        } else {
            let mut write = Parity::new(NARROW_BYTES);
            write.add(&parts);
            encode_parity(write, self.size, salt, at)
        };
        at += parity.len() as u64;
        parts.extend([&parity[..], padding(at)]);
        self.file.append(&parts)?;
        self.size = at + padding(at).len() as u64;
        match ends_stripe {
            true => self.stripe_start = self.size,
            false => self.stripe.add(&parts),
        }
        Ok(placed)
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.file.sync()
    }

    pub fn stamp(&self) -> Option<Stamp> {
        self.file.stamp()
    }
}

fn padding(at: u64) -> &'static [u8] {
    &PADDING[..(at.next_multiple_of(SECTOR_BYTES as u64) - at) as usize]
}

/// The whole record for the stripe from `start` to `at`.
fn encode_parity(parity: Parity, start: u64, salt: Salt, at: u64) -> Vec<u8> {
    let position = Position { offset: start, checksum: parity.sum };
    let payload = Payload::new(parity.xor);
    let header = Record::new(Kind::Parity, Epoch::default(), position, &payload).encode(salt, at);
    [&header[..], &payload.bytes].concat()
}
