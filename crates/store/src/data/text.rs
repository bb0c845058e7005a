//! A byte string in 16 bytes: the whole of a short one, or the start of a long one and a pointer.
//! Leaderboards are full of tied scores, and ties are broken here without a cache miss.

use std::cmp::Ordering;

use super::Entry;

const SHORT_BYTES: usize = 14;
const PREFIX_BYTES: usize = 7;

pub enum Text {
    /// Padded with zeros and followed by the length, so that these sort as their strings do.
    Short([u8; SHORT_BYTES + 1]),
    Long([u8; PREFIX_BYTES], Entry),
}

const _: () = assert!(size_of::<Text>() == 16);

impl Text {
    #[inline]
    pub fn new(bytes: &[u8]) -> Self {
        match bytes.first_chunk() {
            Some(&prefix) if bytes.len() > SHORT_BYTES => Text::Long(prefix, Entry::new(0, bytes)),
            _ => {
                let mut short = [0; SHORT_BYTES + 1];
                short[..bytes.len()].copy_from_slice(bytes);
                short[SHORT_BYTES] = bytes.len() as u8;
                Text::Short(short)
            }
        }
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

    /// Two numbers that sort as a short string does.
    #[inline(always)]
    pub fn words(&self) -> Option<(u64, u64)> {
        let Text::Short(short) = self else { return None };
        Some((u64::from_be_bytes(*short.first_chunk()?), u64::from_be_bytes(*short.last_chunk()?)))
    }

    pub fn compare(&self, other: &Text) -> Ordering {
        self.prefix().cmp(other.prefix()).then_with(|| self.as_bytes().cmp(other.as_bytes()))
    }

    fn prefix(&self) -> &[u8] {
        match self {
            Text::Short(short) => &short[..PREFIX_BYTES],
            Text::Long(prefix, _) => prefix,
        }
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
