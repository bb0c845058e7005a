//! A small hash or set, laid out inside its key's entry in the order that fields were added:
//! a count, then for each field its name and an encoded [`Scalar`]. The count is a byte, or [`WIDE`]
//! and two more. A name is a length byte and that many bytes or, if it is how a small number prints,
//! that number in one byte or two.

use std::borrow::Cow;
use std::ops::Range;

use tidemark_command::{parse_int, varint};

use super::scalar::{NUMBERS, SHORT, encode_int, numeral};
use super::table::same;
use super::{EntryMut, Kind, Scalar, Value};

/// A table takes ten times the memory for a counter, and a cache miss for each when it is read whole.
const MAX_FIELDS: usize = if cfg!(test) { 4 } else { 512 };
/// A set is mostly asked for one member, which a table finds sooner.
const MAX_MEMBERS: usize = if cfg!(test) { 4 } else { 128 };
/// A count of this or more follows it, in two bytes.
const WIDE: u8 = u8::MAX;
const MAX_BYTES: usize = 2048;
const MAX_NAME_BYTES: usize = 64;
/// A name's first byte is a length below this, and from here on a number.
const ONE_BYTE: u8 = MAX_NAME_BYTES as u8 + 1;
/// From here on it is the high part of a number, whose low byte follows.
const TWO_BYTES: u8 = u8::MAX - (NUMBERS >> 8) as u8;

#[derive(Clone, Copy, Debug)]
pub struct Packed<'a>(&'a [u8]);

/// Where one field lies in a packed value.
pub struct Found<'a> {
    pub value: Scalar<'a>,
    start: usize,
    value_bytes: Range<usize>,
}

impl<'a> Packed<'a> {
    pub const EMPTY: Packed<'static> = Packed(&[0]);

    /// Bytes that this module wrote.
    #[inline]
    pub fn trusted(bytes: &'a [u8]) -> Self {
        Packed(bytes)
    }

    /// Bytes from outside.
    #[inline]
    pub fn checked(bytes: &'a [u8]) -> Option<Self> {
        let (count, mut rest) = split_count(bytes)?;
        for _ in 0..count {
            take_field(&mut rest)?;
        }
        (rest.is_empty() && bytes.len() <= MAX_BYTES).then_some(Packed(bytes))
    }

    #[inline]
    pub fn as_bytes(self) -> &'a [u8] {
        self.0
    }

    #[inline]
    pub fn len(self) -> usize {
        split_count(self.0).map_or(0, |(count, _)| count)
    }

    #[inline(always)]
    fn fields(self) -> &'a [u8] {
        split_count(self.0).map_or(&[], |(_, fields)| fields)
    }

    #[inline]
    pub fn iter(self) -> impl Iterator<Item = (&'a [u8], Scalar<'a>)> {
        Iter(self.fields())
    }

    /// Visits each name and each value. A name that is kept as a number is given as one.
    #[inline(always)]
    pub fn for_each_scalar(self, mut visit: impl FnMut(Scalar<'a>)) {
        let mut rest = self.fields();
        loop {
            // The commonest field is a byte of name and a byte of value.
            while let [name @ ONE_BYTE..TWO_BYTES, value @ ..SHORT, ref after @ ..] = *rest {
                visit(Scalar::Int((name - ONE_BYTE).into()));
                visit(Scalar::Int(value.into()));
                rest = after;
            }
            let Some((name, value)) = take_name(&mut rest).zip(Scalar::decode(&mut rest)) else {
                return;
            };
            visit(match name {
                Name::Number(n) => Scalar::Int(n.into()),
                Name::Bytes(bytes) => Scalar::Bytes(bytes),
            });
            visit(value);
        }
    }

    #[inline]
    pub fn find(self, name: &[u8]) -> Option<Found<'a>> {
        let (mut rest, number) = (self.fields(), number_of(name));
        let mark = number.and_then(one_byte_for).unwrap_or(0);
        loop {
            // The commonest field is a byte of name and a byte of value.
            while let [name @ ONE_BYTE..TWO_BYTES, ..SHORT, after @ ..] = rest
                && *name != mark
            {
                rest = after;
            }
            while let [high @ TWO_BYTES..=u8::MAX, low, ..SHORT, ref after @ ..] = *rest
                && number != Some(u16::from_be_bytes([high - TWO_BYTES, low]))
            {
                rest = after;
            }
            let start = self.0.len() - rest.len();
            let is_found = match take_name(&mut rest)? {
                Name::Number(found) => Some(found) == number,
                Name::Bytes(found) => same(found, name),
            };
            let value_at = self.0.len() - rest.len();
            let value = Scalar::decode(&mut rest)?;
            if is_found {
                let value_bytes = value_at..self.0.len() - rest.len();
                return Some(Found { value, start, value_bytes });
            }
        }
    }

    /// Sets or removes a field of the packed value in `entry`, first showing `replacing` what it
    /// was. Returns false, having done neither, if the result would be too large to stay packed.
    #[inline(always)]
    pub fn assign(
        entry: &mut EntryMut,
        name: &[u8],
        value: Option<Scalar>,
        replacing: impl FnOnce(Option<Scalar>),
    ) -> bool {
        let Value::Packed(kind, packed) = entry.value() else { return false };
        let (found, count, end) = (packed.find(name), packed.len(), packed.0.len());
        let count_bytes = 0..end - packed.fields().len();
        if let Some(value) = value {
            let most = if let Scalar::Bytes(bytes) = value { bytes.len() + 3 } else { 9 };
            let max_count = if kind == Kind::Set { MAX_MEMBERS } else { MAX_FIELDS };
            let widening = if count + 1 == usize::from(WIDE) { 2 } else { 0 };
            if (found.is_none() && count >= max_count)
                || name.len() > MAX_NAME_BYTES
                || end + widening + 1 + name.len() + most > MAX_BYTES
            {
                return false;
            }
        }
        replacing(found.as_ref().map(|found| found.value));
        match (found, value) {
            (Some(Found { value_bytes, .. }), Some(value)) => put(entry, value_bytes, value),
            (Some(Found { start, value_bytes, .. }), None) => {
                entry.splice(start..value_bytes.end, &[]);
                put_count(entry, count_bytes, count - 1);
            }
            (None, Some(value)) => {
                let (first, rest) = encode_name(name);
                let value_at = end + 1 + rest.len();
                entry.resize(value_at + 1);
                entry.splice(end..end + 1, &[first]);
                entry.splice(end + 1..value_at, &rest);
                put(entry, value_at..value_at + 1, value);
                put_count(entry, count_bytes, count + 1);
            }
            (None, None) => {}
        }
        true
    }
}

#[inline(always)]
fn split_count(bytes: &[u8]) -> Option<(usize, &[u8])> {
    match *bytes {
        [count, ref fields @ ..] if count < WIDE => Some((count.into(), fields)),
        [WIDE, low, high, ref fields @ ..] => {
            Some((u16::from_le_bytes([low, high]).into(), fields))
        }
        _ => None,
    }
}

fn put_count(entry: &mut EntryMut, part: Range<usize>, count: usize) {
    match (count as u16).to_le_bytes() {
        [low, 0] if low < WIDE => entry.splice(part, &[low]),
        [low, high] => entry.splice(part, &[WIDE, low, high]),
    }
}

#[inline]
fn put(entry: &mut EntryMut, part: Range<usize>, value: Scalar) {
    if let Scalar::Int(n) = value {
        let (bytes, width) = encode_int(n);
        return entry.splice(part, &bytes[..width]);
    }
    let mut bytes = Vec::with_capacity(value.len() + 3);
    value.encode(&mut bytes);
    entry.splice(part, &bytes);
}

struct Iter<'a>(&'a [u8]);

impl<'a> Iterator for Iter<'a> {
    type Item = (&'a [u8], Scalar<'a>);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        take_field(&mut self.0)
    }
}

enum Name<'a> {
    Number(u16),
    Bytes(&'a [u8]),
}

#[inline(always)]
fn number_of(name: &[u8]) -> Option<u16> {
    u16::try_from(parse_int(name)?).ok().filter(|&n| usize::from(n) < NUMBERS)
}

/// A name's first byte, and the rest.
fn encode_name(name: &[u8]) -> (u8, Cow<'_, [u8]>) {
    let Some(number) = number_of(name) else { return (name.len() as u8, name.into()) };
    match (one_byte_for(number), number.to_be_bytes()) {
        (Some(byte), _) => (byte, Cow::Borrowed(&[])),
        (None, [high, low]) => (TWO_BYTES + high, vec![low].into()),
    }
}

#[inline(always)]
fn one_byte_for(number: u16) -> Option<u8> {
    u8::try_from(number).ok()?.checked_add(ONE_BYTE).filter(|&byte| byte < TWO_BYTES)
}

#[inline(always)]
fn take_name<'a>(input: &mut &'a [u8]) -> Option<Name<'a>> {
    Some(match varint::take_byte(input)? {
        len @ ..ONE_BYTE => Name::Bytes(input.split_off(..usize::from(len))?),
        first @ ONE_BYTE..TWO_BYTES => Name::Number((first - ONE_BYTE).into()),
        first => Name::Number(u16::from_be_bytes([first - TWO_BYTES, varint::take_byte(input)?])),
    })
}

#[inline(always)]
fn take_field<'a>(input: &mut &'a [u8]) -> Option<(&'a [u8], Scalar<'a>)> {
    let name = match take_name(input)? {
        Name::Bytes(bytes) => bytes,
        Name::Number(n) => numeral(n.into())?,
    };
    Some((name, Scalar::decode(input)?))
}
