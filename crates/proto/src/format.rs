//! How builds of different ages work together.
//!
//! A [`Format`] numbers all that processes say to each other and write down. Each build understands
//! a range of them, and two processes talk if their ranges meet. The cluster's own format is in its
//! [`View`](crate::View), and the leader raises it once every node has joined with a build that
//! understands the next. From then on an older build is turned away before it touches a file.
//!
//! So there are two ways to change the protocol.
//!
//! - **Add a field** at the end of a struct that is `extensible!`. An older build skips it, and
//!   drops it if it passes the struct on. A newer build reads it as zero, false, `None` or empty
//!   when it is missing, so that must mean "as before".
//! - **Anything else**, such as a new message, enum variant, effect or kind of file, needs a new
//!   format, and must wait until the view has that format. Variants go at the end. A client may stay
//!   old for ever, so it is sent nothing new that it did not ask for.

use std::fmt;

use postcard::ser_flavors::{self, StdVec};
use postcard::{Deserializer, Serializer, de_flavors};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Format(pub u16);

impl Format {
    /// The oldest that this build speaks. Files and tokens from before it still open.
    pub const OLDEST: Format = Format(6);
    /// Format 7 added scripts, streams, blocking commands, messages and chains.
    pub const NEWEST: Format = Format(7);
    /// The first with chains.
    pub const CHAINS: Format = Format(7);
    /// The first with scripts and libraries of functions.
    pub const SCRIPTS: Format = Format(7);
    /// The first with subscriptions to messages.
    pub const MESSAGES: Format = Format(7);
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Lets structs gain fields. Each must derive its serde traits with `#[serde(remote = "Self")]`.
///
/// Postcard writes fields one after another with no names, so such a struct is written after its
/// length. Its plain encoding stays available as `Type::deserialize`, for records from before.
macro_rules! extensible {
    ($($name:ident),*) => {$(
        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                if to.is_human_readable() {
                    return $name::serialize(self, to);
                }
                let mut fields = $crate::format::encoder();
                $name::serialize(self, &mut fields).map_err(serde::ser::Error::custom)?;
                to.serialize_bytes(&$crate::format::encoded(fields))
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                if from.is_human_readable() {
                    return $name::deserialize(from);
                }
                let mut fields = $crate::format::decoder(serde::Deserialize::deserialize(from)?);
                $name::deserialize(&mut fields).map_err(serde::de::Error::custom)
            }
        }
    )*};
}
pub(crate) use extensible;

pub(crate) fn encoder() -> Serializer<StdVec> {
    Serializer { output: StdVec::new() }
}

pub(crate) fn encoded(encoder: Serializer<StdVec>) -> Vec<u8> {
    ser_flavors::Flavor::finalize(encoder.output).expect("a vector takes any write")
}

pub(crate) fn decoder(bytes: &[u8]) -> Deserializer<'_, ZeroPadded<'_>> {
    Deserializer::from_flavor(ZeroPadded { bytes, zeros: &[0; MAX_MISSING_BYTES] })
}

/// Bounded, so that a false length cannot make a decoder run on.
const MAX_MISSING_BYTES: usize = 64;

/// Some bytes, and then the zeros that stand for the fields which their writer did not have.
pub(crate) struct ZeroPadded<'de> {
    bytes: &'de [u8],
    zeros: &'de [u8],
}

impl<'de> de_flavors::Flavor<'de> for ZeroPadded<'de> {
    type Remainder = ();
    type Source = ();

    fn pop(&mut self) -> postcard::Result<u8> {
        self.try_take_n(1).map(|byte| byte[0])
    }

    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'de [u8]> {
        let source = if self.bytes.is_empty() { &mut self.zeros } else { &mut self.bytes };
        source.split_off(..count).ok_or(postcard::Error::DeserializeUnexpectedEnd)
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.bytes.len() + self.zeros.len())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(remote = "Self")]
    struct Old {
        id: u32,
    }

    #[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
    #[serde(remote = "Self")]
    struct New {
        id: u32,
        name: String,
        limit: Option<u64>,
        share: f64,
    }

    extensible!(Old, New);

    fn read_as<T: serde::de::DeserializeOwned>(written: impl Serialize) -> postcard::Result<T> {
        postcard::from_bytes(&postcard::to_stdvec(&written).unwrap())
    }

    #[test]
    fn an_older_build_skips_added_fields_wherever_the_struct_lies() {
        let new = |id| New { id, name: "ann".into(), limit: Some(9), share: 0.5 };
        let read = read_as((vec![new(1), new(2)], 7u8));
        assert_eq!(read, Ok((vec![Old { id: 1 }, Old { id: 2 }], 7u8)));
    }

    #[test]
    fn a_newer_build_reads_missing_fields_as_zero() {
        let new = |id| New { id, ..New::default() };
        let read = read_as((vec![Old { id: 1 }, Old { id: 2 }], 7u8));
        assert_eq!(read, Ok((vec![new(1), new(2)], 7u8)));
    }

    #[test]
    fn a_false_length_is_not_made_up_with_zeros() {
        let claim = postcard::to_stdvec(&u32::MAX).unwrap();
        assert!(Vec::<u8>::deserialize(&mut decoder(&claim)).is_err());
    }
}
