//! A small hash or set, laid out inside its key's entry in the order that fields were added:
//! a count, then for each field a length byte, the name, and an encoded [`Scalar`].

use std::ops::Range;

use super::scalar::encode_int;
use super::table::same;
use super::{EntryMut, Scalar, Value};

const MAX_FIELDS: usize = if cfg!(test) { 4 } else { 128 };
const MAX_BYTES: usize = 2048;
const MAX_NAME_BYTES: usize = 64;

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
        let (&count, mut rest) = bytes.split_first()?;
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
        self.0[0].into()
    }

    #[inline]
    pub fn iter(self) -> impl Iterator<Item = (&'a [u8], Scalar<'a>)> {
        let mut rest = &self.0[1..];
        std::iter::from_fn(move || take_field(&mut rest))
    }

    #[inline]
    pub fn find(self, name: &[u8]) -> Option<Found<'a>> {
        let mut rest = &self.0[1..];
        loop {
            let start = self.0.len() - rest.len();
            let (found, value) = take_field(&mut rest)?;
            if same(found, name) {
                let value_bytes = start + 1 + name.len()..self.0.len() - rest.len();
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
        let Value::Packed(_, packed) = entry.value() else { return false };
        let (found, count, end) = (packed.find(name), packed.len(), packed.0.len());
        if let Some(value) = value {
            let most = if let Scalar::Bytes(bytes) = value { bytes.len() + 3 } else { 9 };
            let full = found.is_none() && count >= MAX_FIELDS;
            if full || name.len() > MAX_NAME_BYTES || end + 1 + name.len() + most > MAX_BYTES {
                return false;
            }
        }
        replacing(found.as_ref().map(|found| found.value));
        match (found, value) {
            (Some(Found { value_bytes, .. }), Some(value)) => put(entry, value_bytes, value),
            (Some(Found { start, value_bytes, .. }), None) => {
                entry.splice(start..value_bytes.end, &[]);
                entry.splice(0..1, &[count as u8 - 1]);
            }
            (None, Some(value)) => {
                let value_at = end + 1 + name.len();
                entry.resize(value_at + 1);
                entry.splice(end..end + 1, &[name.len() as u8]);
                entry.splice(end + 1..value_at, name);
                put(entry, value_at..value_at + 1, value);
                entry.splice(0..1, &[count as u8 + 1]);
            }
            (None, None) => {}
        }
        true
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

#[inline(always)]
fn take_field<'a>(input: &mut &'a [u8]) -> Option<(&'a [u8], Scalar<'a>)> {
    let (&len, rest) = input.split_first()?;
    let (name, rest) = rest.split_at_checked(len.into())?;
    *input = rest;
    Some((name, Scalar::decode(input)?))
}
