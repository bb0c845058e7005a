//! Reading a file that may be damaged: past its bad sectors, and with what [parity](crate::parity)
//! can put right. The file itself is never changed.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use crate::format::{HEADER_BYTES, Kind, Record, Salt};
use crate::fs::{ReadFile, SECTOR_BYTES, is_media_error};
use crate::parity::{self, NARROW_BYTES, WIDE_BYTES};

/// A disk may take seconds to fail a read. Whatever follows this many bad sectors counts as bad too.
const MAX_BAD_SECTORS: usize = 256;
const SEARCH_STEP_BYTES: usize = 16 << 10;
const SECTOR: u64 = SECTOR_BYTES as u64;

/// What has been learnt of one file's damage.
#[derive(Default)]
pub(crate) struct Salvage {
    /// Why a sector could not be read.
    pub media_error: Option<io::Error>,
    bad_sectors: BTreeSet<u64>,
    /// The right bytes for each place that has been mended.
    patches: Vec<(u64, Vec<u8>)>,
    /// The rest of the last write that could not be mended.
    beyond_repair: Range<u64>,
}

impl Salvage {
    /// Gives zeros for a bad sector that has not been mended, so only the records in it fail.
    pub fn read(&mut self, file: &mut dyn ReadFile, at: u64, buffer: &mut [u8]) -> io::Result<()> {
        let wanted = at..at + buffer.len() as u64;
        let sectors = at / SECTOR..wanted.end.div_ceil(SECTOR);
        if !self.try_read(file, at, buffer)? {
            for sector in sectors {
                let part = overlap(&wanted, sector * SECTOR, SECTOR_BYTES);
                let bytes = &mut buffer[relative(&part, at)];
                if !self.try_read(file, part.start, bytes)? {
                    bytes.fill(0);
                    if self.bad_sectors.len() < MAX_BAD_SECTORS {
                        self.bad_sectors.insert(sector);
                    }
                }
            }
        }
        for (start, patch) in &self.patches {
            let part = overlap(&wanted, *start, patch.len());
            if !part.is_empty() {
                buffer[relative(&part, at)].copy_from_slice(&patch[relative(&part, *start)]);
            }
        }
        Ok(())
    }

    /// Says whether every sector could be read. One that is known to be bad is not tried again.
    fn try_read(&mut self, file: &mut dyn ReadFile, at: u64, out: &mut [u8]) -> io::Result<bool> {
        let (bad, end) = (&self.bad_sectors, (at + out.len() as u64).div_ceil(SECTOR));
        let is_past_the_last = bad.len() == MAX_BAD_SECTORS && bad.last() < Some(&end);
        if is_past_the_last || bad.range(at / SECTOR..end).next().is_some() {
            return Ok(false);
        }
        match file.read_at(at, out) {
            Err(error) if is_media_error(&error) => {
                self.media_error = Some(error);
                Ok(false)
            }
            read => read.map(|()| true),
        }
    }

    /// Tries the parity of the write that holds `at`, and then the next wide parity. Says whether
    /// the record there is worth reading again.
    pub fn mend(
        &mut self,
        file: &mut dyn ReadFile,
        salt: Salt,
        at: u64,
        limit: u64,
    ) -> io::Result<bool> {
        if self.beyond_repair.contains(&at) {
            return Ok(false);
        }
        let (mut from, mut end_of_write) = (at + 1, None);
        while let Some((end, record)) = self.find_parity(file, salt, from..limit)? {
            // If `at` is in a write's parity or padding, this is the next write's, which may need it.
            let start = record.position.offset;
            end_of_write.get_or_insert(if start > at { start } else { end });
            if start <= at && self.mend_stripe(file, end, &record)? {
                return Ok(true);
            }
            if record.len == WIDE_BYTES as u64 {
                break;
            }
            from = end + 1;
        }
        self.beyond_repair = at..end_of_write.unwrap_or(limit);
        Ok(false)
    }

    /// Looks at every offset, since the damage may have taken the lengths that lead there.
    fn find_parity(
        &mut self,
        file: &mut dyn ReadFile,
        salt: Salt,
        within: Range<u64>,
    ) -> io::Result<Option<(u64, Record)>> {
        for start in within.clone().step_by(SEARCH_STEP_BYTES) {
            let step = overlap(&within, start, SEARCH_STEP_BYTES + HEADER_BYTES);
            let mut bytes = vec![0; (step.end - start) as usize];
            self.read(file, start, &mut bytes)?;
            for (at, header) in step.zip(bytes.windows(HEADER_BYTES)) {
                if header.starts_with(&Kind::Parity.code().to_le_bytes())
                    && let Some(record) = Record::decode(header, salt, at)
                    && [NARROW_BYTES as u64, WIDE_BYTES as u64].contains(&record.len)
                    && record.end_in_file(at) <= within.end
                {
                    return Ok(Some((at, record)));
                }
            }
        }
        Ok(None)
    }

    fn mend_stripe(
        &mut self,
        file: &mut dyn ReadFile,
        end: u64,
        record: &Record,
    ) -> io::Result<bool> {
        let start = record.position.offset;
        let mut bytes = vec![0; (record.end_in_file(end) - start) as usize];
        self.read(file, start, &mut bytes)?;
        let (stripe, rest) = bytes.split_at_mut((end - start) as usize);
        let Some(mended) = parity::mend(stripe, &rest[HEADER_BYTES..], record.position.checksum)
        else {
            return Ok(false);
        };
        self.patches.push((start + mended.start as u64, stripe[mended].to_vec()));
        Ok(true)
    }
}

fn overlap(range: &Range<u64>, start: u64, len: usize) -> Range<u64> {
    range.start.max(start)..range.end.min(start + len as u64)
}

fn relative(range: &Range<u64>, base: u64) -> Range<usize> {
    (range.start - base) as usize..(range.end - base) as usize
}
