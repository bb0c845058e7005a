//! Player states: random bytes that say who wrote them.
//!
//! A value's first eight bytes are its [`Write`] under a pad. Its length and all its other bytes
//! are drawn from the seed, the key and that write. So a reader on any machine can tell which write
//! it has seen, and that not a byte of it has changed, with no copy of what was written.

use crate::random::{Rng, below, nth};
use crate::text::{PADDING_BYTES, Writer};

/// One `SET` of one player's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Write {
    pub author: u32,
    /// Counts the author's writes, and is never used again, even if lost. 0 is the loaded value.
    pub serial: u32,
    pub is_poke: bool,
}

impl Write {
    pub fn own(player: u32, serial: u32) -> Write {
        Write { author: player, serial, is_poke: false }
    }

    #[inline]
    fn pack(self) -> u64 {
        u64::from(self.is_poke) << 63 | u64::from(self.author) << 32 | u64::from(self.serial)
    }

    #[inline]
    fn unpack(bits: u64) -> Write {
        Write { author: (bits << 1 >> 33) as u32, serial: bits as u32, is_poke: bits >> 63 == 1 }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Origin {
    Written(Write),
    /// Of a length that the workload allows, but too short to name its write.
    Unnamed,
    Garbage,
}

pub struct States {
    key: u64,
    least_bytes: usize,
    most_bytes: usize,
}

impl States {
    pub fn new(key: u64, [least_bytes, most_bytes]: [usize; 2]) -> States {
        States { key, least_bytes, most_bytes }
    }

    /// The value's length, its first word, and the source of its other words.
    #[inline]
    fn recipe(&self, player: u32, write: Write) -> (usize, u64, Rng) {
        let pad = nth(self.key, player.into());
        let bits = nth(pad, write.pack());
        let extra = below(bits, (self.most_bytes - self.least_bytes) as u32 + 1);
        (self.least_bytes + extra as usize, write.pack() ^ pad, Rng(bits))
    }

    /// The value that `write` gives to `player`'s state, built in `scratch`.
    pub fn value<'a>(&self, player: u32, write: Write, scratch: &'a mut Vec<u8>) -> &'a [u8] {
        scratch.resize(scratch.len().max(self.most_bytes + 2 * PADDING_BYTES), 0);
        let mut writer = Writer::new(scratch);
        let length = self.put(player, write, &mut writer);
        let counted = writer.finish();
        &counted[counted.len() - length..]
    }

    /// Appends the same value after its length, and gives that length.
    #[inline(always)]
    pub fn put(&self, player: u32, write: Write, out: &mut Writer) -> usize {
        let (length, mut word, mut rng) = self.recipe(player, write);
        for bytes in out.reserve_counted(length)[..length.next_multiple_of(8)].as_chunks_mut().0 {
            *bytes = std::mem::replace(&mut word, rng.bits()).to_le_bytes();
        }
        length
    }

    /// Whether `value` is exactly what `write` gave to `player`'s state.
    #[inline]
    pub fn is(&self, value: &[u8], player: u32, write: Write) -> bool {
        let (length, mut word, mut rng) = self.recipe(player, write);
        let (words, tail) = value.as_chunks();
        let mut difference = 0;
        for &bytes in words {
            difference |= u64::from_le_bytes(bytes) ^ std::mem::replace(&mut word, rng.bits());
        }
        let has_tail = match value.last_chunk() {
            Some(&last) => {
                let spare_bits = 64 - 8 * tail.len() as u32;
                let expected = word.unbounded_shl(spare_bits);
                (u64::from_le_bytes(last) ^ expected).unbounded_shr(spare_bits) == 0
            }
            None => word.to_le_bytes().starts_with(tail),
        };
        value.len() == length && difference == 0 && has_tail
    }

    #[inline]
    pub fn origin(&self, value: &[u8], player: u32) -> Origin {
        let Some(&first) = value.first_chunk() else {
            let fits = (self.least_bytes..=self.most_bytes).contains(&value.len());
            return if fits { Origin::Unnamed } else { Origin::Garbage };
        };
        let write = Write::unpack(u64::from_le_bytes(first) ^ nth(self.key, player.into()));
        if self.is(value, player, write) { Origin::Written(write) } else { Origin::Garbage }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_names_its_write_and_no_bit_of_it_can_change_unseen() {
        let states = States::new(1, [64, 256]);
        let write = Write { author: 70_000, serial: 9, is_poke: true };
        let mut value = states.value(3, write, &mut Vec::new()).to_vec();
        assert_eq!(states.origin(&value, 3), Origin::Written(write));
        assert_eq!(states.origin(&value, 4), Origin::Garbage);
        assert_eq!(states.origin(&value[..value.len() - 1], 3), Origin::Garbage);
        for bit in 0..value.len() * 8 {
            value[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(states.origin(&value, 3), Origin::Garbage, "bit {bit}");
            value[bit / 8] ^= 1 << (bit % 8);
        }
    }

    #[test]
    fn values_take_every_length_from_least_to_most() {
        let (states, mut scratch) = (States::new(2, [0, 20]), Vec::new());
        let length = |serial| {
            let value = states.value(1, Write::own(1, serial), &mut scratch);
            assert!(states.is(value, 1, Write::own(1, serial)));
            value.len()
        };
        assert!(
            (0..500).map(length).collect::<std::collections::BTreeSet<_>>().into_iter().eq(0..=20)
        );
    }
}
