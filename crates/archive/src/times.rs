//! How times and cuts are named to an operator.

use std::fmt;
use std::str::FromStr;

use chrono::{DateTime, SecondsFormat};
use tidemark_dpr::WallTime;

use crate::Entry;

/// A time in the form of RFC 3339. It prints in UTC, to the millisecond.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timestamp(pub WallTime);

impl FromStr for Timestamp {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Timestamp, Self::Err> {
        const HOW: &str =
            "give a time with its zone, such as 2027-01-31T13:20:00Z or 2027-01-31T14:20:00+01:00";
        let time = DateTime::parse_from_rfc3339(text).map_err(|_| HOW)?;
        Ok(Timestamp(WallTime(time.timestamp_millis().max(0) as u64)))
    }
}

impl fmt::Display for Timestamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = DateTime::from_timestamp_millis(self.0.0 as i64).unwrap_or_default();
        f.write_str(&time.to_rfc3339_opts(SecondsFormat::Millis, true))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CutLabel {
    pub number: u64,
    pub time: WallTime,
}

impl fmt::Display for CutLabel {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} (cut {})", Timestamp(self.time), self.number)
    }
}

impl Entry {
    pub fn label(&self) -> CutLabel {
        CutLabel { number: self.number, time: self.time }
    }
}
