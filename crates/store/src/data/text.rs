//! A byte string in 16 bytes: the whole of a short one, or the start of a long one and a pointer.
//! Leaderboards are full of tied scores, and ties are broken here without a cache miss.

use std::cmp::Ordering;

use super::{Entry, Key, Scalar, Value};

const SHORT_BYTES: usize = 14;
const PREFIX_BYTES: usize = 7;
/// A sorted set's member keeps its hash if it is longer than this. Otherwise a change to a short
/// member could take any time, by moving long neighbours, which must then be found in the table.
const REHASHED_BYTES: usize = if cfg!(test) { 32 } else { 256 };

pub enum Text {
    /// Padded with zeros and followed by the length, so that these sort as their strings do.
    Short([u8; SHORT_BYTES + 1]),
    Long([u8; PREFIX_BYTES], Entry),
}

const _: () = assert!(size_of::<Text>() == 16);

impl Text {
    pub const EMPTY: Text = Text::Short([0; SHORT_BYTES + 1]);

    #[inline]
    pub fn new(bytes: &[u8]) -> Self {
        match bytes.first_chunk() {
            Some(&prefix) if bytes.len() > SHORT_BYTES => Text::Long(prefix, Entry::new(0, bytes)),
            _ => {
                let [short @ .., _] = (padded(bytes) | (bytes.len() as u128) << 8).to_be_bytes();
                Text::Short(short)
            }
        }
    }

    /// A text that will be asked for its [`hash`](Self::hash).
    #[inline]
    pub fn hashed(key: Key) -> Self {
        match key.name.first_chunk() {
            Some(&prefix) if key.name.len() > REHASHED_BYTES => {
                let hash = Value::String(Scalar::Int(key.hash as i64));
                Text::Long(prefix, Entry::holding(0, key.name, None, hash))
            }
            _ => Text::new(key.name),
        }
    }

    /// The same from one that may not be, with its hash.
    #[inline]
    pub fn into_hashed(self, seed: u64) -> (Self, u64) {
        let key @ Key { name, hash, .. } = Key::new(self.as_bytes(), seed);
        (if name.len() > REHASHED_BYTES { Text::hashed(key) } else { self }, hash)
    }

    #[inline]
    pub fn hash(&self, seed: u64) -> u64 {
        if let Text::Long(_, whole) = self
            && let Value::String(Scalar::Int(hash)) = whole.value()
        {
            return hash as u64;
        }
        Key::new(self.as_bytes(), seed).hash
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Text::Short(short) => &short[..short[SHORT_BYTES].into()],
            Text::Long(_, whole) => whole.key(),
        }
    }

    #[inline]
    pub fn heap_bytes(&self) -> usize {
        if let Text::Long(_, whole) = self { whole.memory_bytes() } else { 0 }
    }

    /// The first seven bytes and then a zero, padded with zeros, as a number that sorts as they do.
    #[inline(always)]
    pub fn prefix(&self) -> u64 {
        match self {
            Text::Short(short) => Self::prefix_of(short),
            Text::Long(prefix, _) => Self::prefix_of(prefix),
        }
    }

    /// The [`prefix`](Self::prefix) that a text of these bytes would have.
    #[inline(always)]
    pub fn prefix_of(bytes: &[u8]) -> u64 {
        match (bytes.first_chunk(), bytes.first_chunk(), bytes.last_chunk()) {
            (Some(&eight), ..) => u64::from_be_bytes(eight) & !0xff,
            (_, Some(&head), Some(&tail)) => {
                u64::from(u32::from_be_bytes(head)) << 32
                    | u64::from(u32::from_be_bytes(tail)) << (64 - 8 * bytes.len())
            }
            _ => bytes.iter().rfold(0, |rest, &byte| rest >> 8 | u64::from(byte) << 56),
        }
    }

    #[inline]
    pub fn precedes(&self, other: &Text) -> bool {
        self.compare(other).is_lt()
    }

    #[inline(always)]
    pub fn compare(&self, other: &Text) -> Ordering {
        match (self, other) {
            (Text::Short(mine), Text::Short(theirs)) => padded(mine).cmp(&padded(theirs)),
            _ => self.compare_whole(other),
        }
    }

    #[inline(never)]
    fn compare_whole(&self, other: &Text) -> Ordering {
        self.as_bytes().cmp(other.as_bytes())
    }
}

/// Up to 16 bytes and then zeros, read as one big-endian number, with no call to `memcpy`.
#[inline(always)]
fn padded(bytes: &[u8]) -> u128 {
    match (bytes.first_chunk(), bytes.last_chunk()) {
        (Some(&head), Some(&tail)) => {
            u128::from(u64::from_be_bytes(head)) << 64
                | u128::from(u64::from_be_bytes(tail)) << (128 - 8 * bytes.len())
        }
        _ => u128::from(Text::prefix_of(bytes)) << 64,
    }
}

impl AsRef<[u8]> for Text {
    fn as_ref(&self) -> &[u8] {
        self.as_bytes()
    }
}

impl Clone for Text {
    #[inline]
    fn clone(&self) -> Self {
        match self {
            Text::Short(short) => Text::Short(*short),
            Text::Long(prefix, whole) => Text::Long(*prefix, Entry::new(0, whole.key())),
        }
    }
}
