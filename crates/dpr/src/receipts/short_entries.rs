//! The log's short forms for a token's usual receipt and release, which come with nearly every write.
//!
//! ```text
//! receipt = 0x80 + the replies' length | id | fingerprint u32 | number | stamp's age | replies
//! release = 0x40 + stamp's age, up to 63 | id | number | the rest of that age, if it is 63 or more
//! ```
//!
//! An id takes ten bytes, so only a [short](SessionId::shortened) one fits. Both follow an
//! [`Entry::Version`](super::Entry::Version), which is the receipt's own. A stamp's age is counted back
//! from that, in versions. Numbers are LEB128. No [`Entry`](super::Entry) begins with these bytes.

use super::Stamp;
use super::replies::INLINE_REPLIES_BYTES;
use crate::append::{append, append_array, append_first, read_fresh};
use crate::{SessionId, Version};

const RECEIPT: u8 = 0x80;
const RELEASE: u8 = 0x40;
const MAX_INLINE_AGE: u64 = 63;
const ID_BYTES: usize = 10;

#[derive(Debug, PartialEq, Eq)]
pub(super) struct Short<'a> {
    pub id: SessionId,
    pub number: u64,
    pub stamp: Stamp,
    /// The fingerprint and the replies, unless it is a release.
    pub receipt: Option<(u32, &'a [u8])>,
}

impl<'a> Short<'a> {
    /// Appends it and returns true, if it fits.
    #[inline(always)]
    pub fn write(&self, version: Version, out: &mut Vec<u8>) -> bool {
        let Some(age) = Stamp::of_version(version).0.checked_sub(self.stamp.0) else {
            return false;
        };
        let replies = self.receipt.map_or(&[][..], |(_, replies)| replies);
        if self.id != self.id.shortened() || replies.len() > INLINE_REPLIES_BYTES {
            return false;
        }
        let begin = |first: u8, out: &mut Vec<u8>| {
            append_first(out, (self.id.0 << 8 | u128::from(first)).to_le_bytes(), 1 + ID_BYTES);
        };
        if let Some((fingerprint, _)) = self.receipt {
            begin(RECEIPT + replies.len() as u8, out);
            append_array(out, fingerprint.to_le_bytes());
            put(self.number, out);
            put(age, out);
            match read_fresh(replies) {
                Some(short) => append_first(out, short, replies.len()),
                None => append(out, replies),
            }
        } else {
            begin(RELEASE + age.min(MAX_INLINE_AGE) as u8, out);
            put(self.number, out);
            age.checked_sub(MAX_INLINE_AGE).into_iter().for_each(|rest| put(rest, out));
        }
        true
    }

    #[inline]
    pub fn begins(bytes: &[u8]) -> bool {
        bytes.first().is_some_and(|&first| first >= RELEASE)
    }

    /// Takes the one that [`begins`](Self::begins) these bytes.
    pub fn read(version: Version, bytes: &mut &'a [u8]) -> Option<Short<'a>> {
        let take = |bytes: &mut &'a [u8]| {
            let number: u64;
            (number, *bytes) = postcard::take_from_bytes(bytes).ok()?;
            Some(number)
        };
        let (first, mut id) = (*bytes.split_off_first()?, [0; 16]);
        id[..ID_BYTES].copy_from_slice(bytes.split_off(..ID_BYTES)?);
        let (number, age, receipt) = if let Some(length) = first.checked_sub(RECEIPT) {
            let fingerprint = u32::from_le_bytes(bytes.split_off(..4)?.try_into().ok()?);
            (take(bytes)?, take(bytes)?, Some((fingerprint, bytes.split_off(..length.into())?)))
        } else {
            let (number, age) = (take(bytes)?, u64::from(first - RELEASE));
            let rest = if age == MAX_INLINE_AGE { take(bytes)? } else { 0 };
            (number, age.checked_add(rest)?, None)
        };
        let stamp = Stamp(Stamp::of_version(version).0.checked_sub(age)?);
        Some(Short { id: SessionId(u128::from_le_bytes(id)), number, stamp, receipt })
    }
}

#[inline(always)]
fn put(mut number: u64, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn what_is_written_is_read_back(
            id: u128, number: u64, shift in 0..64, version in 0..1u64 << 40, age in 0..200u64,
            receipt: bool, fingerprint: u32, replies in prop::collection::vec(any::<u8>(), 0..=16),
        ) {
            let (version, id) = (Version(version), SessionId(id).shortened());
            let stamp = Stamp(Stamp::of_version(version).0 - age);
            let receipt = receipt.then_some((fingerprint, &replies[..]));
            let (short, mut out) = (Short { id, number: number >> shift, stamp, receipt }, Vec::new());
            prop_assert!(short.write(version, &mut out) && Short::begins(&out));
            out.push(7);
            let mut bytes = &out[..];
            prop_assert_eq!((Short::read(version, &mut bytes), bytes), (Some(short), &[7][..]));
        }
    }
}
