//! Replies as they travel: a tag byte, then varints and bytes. An aggregate is a header followed
//! by its elements. The tags keep every distinction that RESP2 or RESP3 makes, so a gateway can
//! render either exactly, and a native client need parse no text.
//!
//! [`Reader`] pulls [`Item`]s without copying, [`Item::encode`] writes them, and [`Reply`] is the
//! owned tree.

use std::io::{Cursor, Write};

use thiserror::Error;
use tidemark_dpr::append::append_first;

use crate::parse_int;
use crate::varint;

/// How deep [`Reply::decode`] lets aggregates nest. A script's may come close.
const MAX_DEPTH: usize = 32;

mod tag {
    pub const NIL: u8 = 0;
    pub const NIL_ARRAY: u8 = 1;
    pub const OK: u8 = 2;
    pub const STATUS: u8 = 3;
    pub const ERROR: u8 = 4;
    pub const INT: u8 = 5;
    pub const BULK: u8 = 6;
    pub const DOUBLE: u8 = 7;
    pub const WHOLE_DOUBLE: u8 = 8;
    pub const ARRAY: u8 = 9;
    pub const MAP: u8 = 10;
    pub const SET: u8 = 11;
    pub const PAIRS: u8 = 12;
    pub const KEYED: u8 = 13;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
#[error("a reply is cut short or badly encoded")]
pub struct Malformed;

/// A scalar, or the header of an aggregate.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Item<'a> {
    /// `$-1` in RESP2, `_` in RESP3.
    Nil,
    /// `*-1` in RESP2, `_` in RESP3.
    NilArray,
    Status(&'a str),
    /// The whole text, code first: `WRONGTYPE Operation against…`.
    Error(&'a str),
    Int(i64),
    Bulk(&'a [u8]),
    /// A bulk string in RESP2; see [`format_double`].
    Double(f64),
    /// Followed by this many values.
    Array(usize),
    /// Followed by this many keys, each with its value. A flat array in RESP2.
    Map(usize),
    /// Followed by this many values. An array in RESP2.
    Set(usize),
    /// Followed by this many pairs of values, such as member and score. RESP2 has one flat array,
    /// and RESP3 an array of two-element arrays.
    Pairs(usize),
    /// Followed by this many keys, each with its value. A map in RESP3, and in RESP2 an array of
    /// two-element arrays. A [`Reply`] holds it as a map.
    Keyed(usize),
}

impl Item<'_> {
    /// How many values follow as this item's elements.
    #[inline]
    pub fn children(self) -> usize {
        match self {
            Item::Array(n) | Item::Set(n) => n,
            Item::Map(n) | Item::Pairs(n) | Item::Keyed(n) => 2 * n,
            _ => 0,
        }
    }

    #[inline(always)]
    pub fn encode(self, out: &mut Vec<u8>) {
        match self {
            Item::Nil => out.push(tag::NIL),
            Item::NilArray => out.push(tag::NIL_ARRAY),
            Item::Status("OK") => out.push(tag::OK),
            Item::Status(status) => varint::put_tagged_bytes(out, tag::STATUS, status.as_bytes()),
            Item::Error(error) => varint::put_tagged_bytes(out, tag::ERROR, error.as_bytes()),
            Item::Int(n) => varint::put_tagged(out, tag::INT, varint::zigzag(n)),
            Item::Bulk(bytes) => varint::put_tagged_bytes(out, tag::BULK, bytes),
            Item::Double(x) => match varint::whole(x) {
                Some(n) => varint::put_tagged(out, tag::WHOLE_DOUBLE, varint::zigzag(n)),
                None => {
                    out.push(tag::DOUBLE);
                    out.extend_from_slice(&x.to_le_bytes());
                }
            },
            Item::Array(n) => varint::put_tagged(out, tag::ARRAY, n as u64),
            Item::Map(n) => varint::put_tagged(out, tag::MAP, n as u64),
            Item::Set(n) => varint::put_tagged(out, tag::SET, n as u64),
            Item::Keyed(n) => varint::put_tagged(out, tag::KEYED, n as u64),
            Item::Pairs(n) => varint::put_tagged(out, tag::PAIRS, n as u64),
        }
    }
}

/// Appends a bulk string of up to four bytes, which are the low ones of `text`.
#[inline(always)]
pub fn put_short_bulk(out: &mut Vec<u8>, text: u32, len: usize) {
    let all = u64::from(text) << 16 | (len as u64) << 8 | u64::from(tag::BULK);
    append_first(out, all.to_le_bytes(), 2 + len);
}

/// Pulls items from encoded replies.
#[derive(Clone, Debug)]
pub struct Reader<'a> {
    bytes: &'a [u8],
}

impl<'a> Reader<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Reader { bytes }
    }

    /// The next item. An aggregate never claims more elements than there are bytes left.
    #[inline(always)]
    #[expect(clippy::should_implement_trait, reason = "running out is an error, not an end")]
    pub fn next(&mut self) -> Result<Item<'a>, Malformed> {
        self.item().ok_or(Malformed)
    }

    /// Passes over one whole value, and returns its encoding.
    #[inline]
    pub fn skip_value(&mut self) -> Result<&'a [u8], Malformed> {
        let start = self.bytes;
        let mut owed = 1usize;
        while owed > 0 {
            owed = (owed - 1).checked_add(self.next()?.children()).ok_or(Malformed)?;
        }
        Ok(&start[..start.len() - self.bytes.len()])
    }

    /// What has not been read.
    #[inline]
    pub fn rest(&self) -> &'a [u8] {
        self.bytes
    }

    #[inline(always)]
    fn item(&mut self) -> Option<Item<'a>> {
        let input = &mut self.bytes;
        let count = |input: &mut &[u8]| {
            varint::take(input).filter(|&n| n <= input.len() as u64).map(|n| n as usize)
        };
        Some(match varint::take_byte(input)? {
            tag::NIL => Item::Nil,
            tag::NIL_ARRAY => Item::NilArray,
            tag::OK => Item::Status("OK"),
            tag::STATUS => Item::Status(str::from_utf8(varint::take_bytes(input)?).ok()?),
            tag::ERROR => Item::Error(str::from_utf8(varint::take_bytes(input)?).ok()?),
            tag::INT => Item::Int(varint::take_signed(input)?),
            tag::BULK => Item::Bulk(varint::take_bytes(input)?),
            tag::DOUBLE => Item::Double(varint::take_f64(input)?),
            tag::WHOLE_DOUBLE => Item::Double(varint::take_signed(input)? as f64),
            tag::ARRAY => Item::Array(count(input)?),
            tag::MAP => Item::Map(count(input)?),
            tag::SET => Item::Set(count(input)?),
            tag::KEYED => Item::Keyed(count(input)?),
            tag::PAIRS => Item::Pairs(count(input)?),
            _ => return None,
        })
    }
}

/// A whole reply. The variants are those of [`Item`].
#[derive(Clone, Debug, PartialEq)]
pub enum Reply {
    Nil,
    NilArray,
    Status(String),
    Error(String),
    Int(i64),
    Bulk(Vec<u8>),
    Double(f64),
    Array(Vec<Reply>),
    Map(Vec<(Reply, Reply)>),
    Set(Vec<Reply>),
    Pairs(Vec<(Reply, Reply)>),
}

impl Reply {
    /// Reads one reply from the front of `bytes`, and returns it with what follows it.
    pub fn decode(bytes: &[u8]) -> Result<(Reply, &[u8]), Malformed> {
        let mut reader = Reader::new(bytes);
        Ok((Self::read(&mut reader, MAX_DEPTH)?, reader.rest()))
    }

    fn read(reader: &mut Reader, depth_left: usize) -> Result<Reply, Malformed> {
        let item = reader.next()?;
        let mut one = || Self::read(reader, depth_left.checked_sub(1).ok_or(Malformed)?);
        Ok(match item {
            Item::Nil => Reply::Nil,
            Item::NilArray => Reply::NilArray,
            Item::Status(status) => Reply::Status(status.into()),
            Item::Error(error) => Reply::Error(error.into()),
            Item::Int(n) => Reply::Int(n),
            Item::Bulk(bytes) => Reply::Bulk(bytes.into()),
            Item::Double(x) => Reply::Double(x),
            Item::Array(n) => Reply::Array(repeat(n, one)?),
            Item::Set(n) => Reply::Set(repeat(n, one)?),
            Item::Map(n) | Item::Keyed(n) => Reply::Map(repeat(n, || Ok((one()?, one()?)))?),
            Item::Pairs(n) => Reply::Pairs(repeat(n, || Ok((one()?, one()?)))?),
        })
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        self.head().encode(out);
        match self {
            Reply::Array(values) | Reply::Set(values) => values.iter().for_each(|v| v.encode(out)),
            Reply::Map(pairs) | Reply::Pairs(pairs) => {
                pairs.iter().flat_map(|(a, b)| [a, b]).for_each(|v| v.encode(out));
            }
            _ => {}
        }
    }

    fn head(&self) -> Item<'_> {
        match self {
            Reply::Nil => Item::Nil,
            Reply::NilArray => Item::NilArray,
            Reply::Status(status) => Item::Status(status),
            Reply::Error(error) => Item::Error(error),
            Reply::Int(n) => Item::Int(*n),
            Reply::Bulk(bytes) => Item::Bulk(bytes),
            Reply::Double(x) => Item::Double(*x),
            Reply::Array(values) => Item::Array(values.len()),
            Reply::Set(values) => Item::Set(values.len()),
            Reply::Map(pairs) => Item::Map(pairs.len()),
            Reply::Pairs(pairs) => Item::Pairs(pairs.len()),
        }
    }
}

fn repeat<T>(n: usize, mut f: impl FnMut() -> Result<T, Malformed>) -> Result<Vec<T>, Malformed> {
    (0..n).map(|_| f()).collect()
}

/// Appends `x` as Valkey prints a score: with the fewest digits that read back as `x`.
pub fn format_double(out: &mut Vec<u8>, x: f64) {
    let whole = x as i64;
    if (whole as f64).to_bits() == x.to_bits() && whole.unsigned_abs() <= 1 << 62 {
        return out.extend_from_slice(itoa::Buffer::new().format(whole).as_bytes());
    }
    // A reply may hold millions of scores, so the digits are found once, and nothing is allocated.
    let mut buffer = Cursor::new([0; 32]);
    write!(buffer, "{:e}", x.abs()).expect("17 digits and an exponent fit");
    let text = &buffer.get_ref()[..buffer.position() as usize];
    out.extend(x.is_sign_negative().then_some(b'-'));
    let Some(e_at) = text.iter().rposition(|&byte| byte == b'e') else {
        return out.extend(text.iter().map(u8::to_ascii_lowercase));
    };
    let (first, rest) = (text[0], text.get(2..e_at).unwrap_or_default());
    let exponent = parse_int(&text[e_at + 1..]).expect("Rust printed it");
    let last_place = exponent - rest.len() as i64;
    if !(-6..8).contains(&last_place) && exponent.abs() >= 4 {
        out.extend_from_slice(&text[..e_at]);
        write!(out, "e{exponent:+}").expect("a Vec takes every write");
    } else if let Ok(whole_digits) = usize::try_from(exponent) {
        out.push(first);
        out.extend(rest.iter().copied().chain(std::iter::repeat(b'0')).take(whole_digits));
        if let Some(fraction @ [_, ..]) = rest.get(whole_digits..) {
            out.push(b'.');
            out.extend_from_slice(fraction);
        }
    } else {
        out.extend_from_slice(&b"0.00000"[..(1 - exponent) as usize]);
        out.push(first);
        out.extend_from_slice(rest);
    }
}

pub fn trim_fraction(number: &str) -> &str {
    if number.contains('.') { number.trim_end_matches('0').trim_end_matches('.') } else { number }
}
