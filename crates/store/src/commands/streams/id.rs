//! The id of a stream's entry.

use tidemark_command::args::{Fail, fail};

use crate::commands::{Done, Out};

const INVALID: Fail = fail("ERR Invalid stream ID specified as stream command argument");

/// Milliseconds in the upper half, and a sequence number in the lower.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Id(pub u128);

impl Id {
    pub const MIN: Id = Id(0);
    pub const MAX: Id = Id(u128::MAX);

    pub fn new(ms: u64, sequence: u64) -> Id {
        Id(u128::from(ms) << 64 | u128::from(sequence))
    }

    pub fn ms(self) -> u64 {
        (self.0 >> 64) as u64
    }

    pub fn sequence(self) -> u64 {
        self.0 as u64
    }

    pub fn next(self) -> Option<Id> {
        self.0.checked_add(1).map(Id)
    }

    /// `ms` or `ms-sequence`.
    pub fn parse(text: &[u8]) -> Result<Id, Fail> {
        Self::parse_or(text, 0)
    }

    fn parse_or(text: &[u8], missing_sequence: u64) -> Result<Id, Fail> {
        const MAX_BYTES: usize = 127;
        let text = Some(text).filter(|text| text.len() <= MAX_BYTES);
        let text = text.and_then(|text| str::from_utf8(text).ok()).ok_or(INVALID)?;
        let (ms, sequence) = match text.split_once('-') {
            Some((ms, sequence)) => (ms, sequence.parse()),
            None => (text, Ok(missing_sequence)),
        };
        Ok(Id::new(ms.parse().map_err(|_| INVALID)?, sequence.map_err(|_| INVALID)?))
    }

    /// Also `-` and `+`.
    pub fn parse_loose(text: &[u8], missing_sequence: u64) -> Result<Id, Fail> {
        match text {
            b"-" => Ok(Id::MIN),
            b"+" => Ok(Id::MAX),
            _ => Self::parse_or(text, missing_sequence),
        }
    }

    /// The first id of a range. After `(`, the one given is left out.
    pub fn parse_start(text: &[u8]) -> Result<Id, Fail> {
        let Some(text) = text.strip_prefix(b"(") else { return Self::parse_loose(text, 0) };
        Self::parse(text)?.next().ok_or(fail("ERR invalid start ID for the interval"))
    }

    /// The last id of a range.
    pub fn parse_end(text: &[u8]) -> Result<Id, Fail> {
        let Some(text) = text.strip_prefix(b"(") else { return Self::parse_loose(text, u64::MAX) };
        let previous = Self::parse_or(text, u64::MAX)?.0.checked_sub(1);
        previous.map(Id).ok_or(fail("ERR invalid end ID for the interval"))
    }

    pub fn reply(self, out: &mut Out) -> Done {
        let mut text = arrayvec::ArrayString::<41>::new();
        text.push_str(itoa::Buffer::new().format(self.ms()));
        text.push('-');
        text.push_str(itoa::Buffer::new().format(self.sequence()));
        out.bulk(text.as_bytes())
    }
}
