//! Reading the records of one file, for a replica or a shared log.

use std::io;

use tidemark_proto::copy::Payload;
use xxhash_rust::xxh3::xxh3_64;

use crate::format::{FileHeader, HEADER_BYTES, Kind, Record, Salt};
use crate::fs::{ReadFile, ReadMeter, SECTOR_BYTES};
use crate::parity::SPACER_BYTES;
use crate::salvage::Salvage;

/// A large record is read and counted in steps of this size.
const STEP_BYTES: usize = 256 << 10;

/// Gives the records that verify, and steps over everything else.
pub(crate) struct Records {
    file: Box<dyn ReadFile>,
    salt: Salt,
    at: u64,
    limit: u64,
    payload: Vec<u8>,
    salvage: Option<Salvage>,
    first_flaw: Option<u64>,
    flawless_bytes: u64,
    meter: ReadMeter,
}

impl Records {
    /// For checking a file: it mends nothing, and a bad sector is an error. Nothing from `limit` on
    /// is read.
    pub fn strict(file: Box<dyn ReadFile>, salt: Salt, limit: u64) -> Self {
        let limit = limit.min(file.size());
        let (payload, meter, salvage, first_flaw) = Default::default();
        Self { file, salt, at: 0, limit, payload, salvage, first_flaw, flawless_bytes: 0, meter }
    }

    /// For loading a file: it gives all that can be [salvaged](crate::salvage).
    pub fn salvaging(file: Box<dyn ReadFile>, salt: Salt, limit: u64) -> Self {
        Self { salvage: Some(Salvage::default()), ..Self::strict(file, salt, limit) }
    }

    pub fn with_meter(self, meter: ReadMeter) -> Self {
        Self { meter, ..self }
    }

    /// `None` if the header is torn or damaged, which does not condemn the file's records.
    pub fn file_header(&mut self) -> io::Result<Option<FileHeader>> {
        let mut header = [0; HEADER_BYTES];
        if self.file.size() >= HEADER_BYTES as u64 {
            self.read(0, &mut header)?;
            self.meter.add(HEADER_BYTES);
        }
        Ok(FileHeader::decode(header))
    }

    /// Where the next record will be looked for.
    pub fn offset(&self) -> u64 {
        self.at
    }

    pub fn skip_to(&mut self, offset: u64) {
        self.at = self.at.max(offset);
    }

    /// The next record and its offset.
    pub fn next(&mut self) -> io::Result<Option<(u64, Record)>> {
        self.next_before(u64::MAX)
    }

    /// The same, if it starts before `until`.
    pub fn next_before(&mut self, until: u64) -> io::Result<Option<(u64, Record)>> {
        if self.at == 0 {
            self.first_flaw = self.file_header()?.is_none().then_some(0);
            self.at = HEADER_BYTES as u64;
        }
        let (mut follows_parity, mut follows_padding) = (false, false);
        while self.at < self.limit.min(until) {
            let at = self.at;
            let next_sector = (at + 1).next_multiple_of(SECTOR_BYTES as u64);
            let mut found = self.record_at(at)?;
            if found.is_none() && self.is_padding(at, next_sector)? {
                (self.at, follows_padding) = (next_sector, true);
                continue;
            }
            // Earlier releases ended a write with padding alone.
            let is_data = found.is_some_and(|record| record.kind != Kind::Parity);
            let begins_write = at.is_multiple_of(SECTOR_BYTES as u64)
                && (follows_parity || (follows_padding && is_data));
            if begins_write && self.first_flaw.is_none() {
                self.flawless_bytes = at;
            }
            if found.is_none() {
                self.first_flaw.get_or_insert(at);
                self.meter.add(HEADER_BYTES);
                found = self.mended_record_at(at)?;
            }
            let header = if found.is_some() { found } else { self.header_at(at)? };
            self.at = header.map_or(next_sector, |header| header.end_in_file(at));
            if let Some(record) = found.filter(|record| record.kind != Kind::Parity) {
                return Ok(Some((at, record)));
            }
            follows_parity = found.is_some_and(|record| record.len != SPACER_BYTES as u64);
        }
        Ok(None)
    }

    /// Reads a record that was seen before, and says whether it still verifies.
    pub fn revisit(&mut self, at: u64, record: &Record) -> io::Result<bool> {
        Ok(self.record_at(at)? == Some(*record) || self.mended_record_at(at)? == Some(*record))
    }

    /// The payload of the record last given.
    pub fn payload(&self) -> &[u8] {
        &self.payload
    }

    /// The same with no copy, for `record`, which was the last given.
    pub fn take_payload(&mut self, record: &Record) -> Payload {
        Payload { hash: record.hash, bytes: std::mem::take(&mut self.payload).into() }
    }

    /// The first place met so far that holds neither an intact header or record, nor padding.
    pub fn first_flaw(&self) -> Option<u64> {
        self.first_flaw
    }

    /// Where the write that holds the first flaw begins.
    pub fn first_flawed_write(&self) -> Option<u64> {
        self.first_flaw.map(|_| self.flawless_bytes)
    }

    /// Why a sector was stepped over, if one was.
    pub fn take_media_error(&mut self) -> Option<io::Error> {
        self.salvage.as_mut()?.media_error.take()
    }

    fn read(&mut self, at: u64, buffer: &mut [u8]) -> io::Result<()> {
        match &mut self.salvage {
            Some(salvage) => salvage.read(&mut *self.file, at, buffer),
            None => self.file.read_at(at, buffer),
        }
    }

    /// Padding never fills a sector, so a sector of zeros is damage.
    fn is_padding(&mut self, at: u64, next_sector: u64) -> io::Result<bool> {
        let follows_bad_header = at == HEADER_BYTES as u64 && self.first_flaw.is_some();
        if at.is_multiple_of(SECTOR_BYTES as u64) || follows_bad_header || next_sector > self.limit
        {
            return Ok(false);
        }
        let bytes = &mut [0; SECTOR_BYTES][..(next_sector - at) as usize];
        self.read(at, bytes)?;
        Ok([0; SECTOR_BYTES].starts_with(bytes))
    }

    fn header_at(&mut self, at: u64) -> io::Result<Option<Record>> {
        let Some(room) = self.limit.checked_sub(at + HEADER_BYTES as u64) else { return Ok(None) };
        let mut header = [0; HEADER_BYTES];
        self.read(at, &mut header)?;
        Ok(Record::decode(&header, self.salt, at).filter(|record| record.len <= room))
    }

    fn record_at(&mut self, at: u64) -> io::Result<Option<Record>> {
        let Some(record) = self.header_at(at)? else { return Ok(None) };
        let mut payload = std::mem::take(&mut self.payload);
        payload.resize(record.len as usize, 0);
        let starts = (at + HEADER_BYTES as u64..).step_by(STEP_BYTES);
        for (start, step) in starts.zip(payload.chunks_mut(STEP_BYTES)) {
            self.read(start, step)?;
            if record.kind != Kind::Parity {
                self.meter.add(HEADER_BYTES + step.len());
            }
        }
        self.payload = payload;
        Ok((xxh3_64(&self.payload) == record.hash).then_some(record))
    }

    fn mended_record_at(&mut self, at: u64) -> io::Result<Option<Record>> {
        let Some(salvage) = &mut self.salvage else { return Ok(None) };
        match salvage.mend(&mut *self.file, self.salt, at, self.limit)? {
            true => self.record_at(at),
            false => Ok(None),
        }
    }
}
