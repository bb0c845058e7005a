//! Writes short text without calls to `memcpy`, whose branches on length are seldom predicted.
//!
//! Each piece is stored at a fixed width, and the next piece overwrites its padding. So a buffer
//! needs [`PADDING_BYTES`] more than its text.

pub const PADDING_BYTES: usize = 16;

/// Up to sixteen bytes, in registers.
#[derive(Clone, Copy)]
pub struct Piece {
    bytes: u128,
    length: usize,
}

impl Piece {
    pub const fn new(text: &[u8]) -> Piece {
        let mut padded = [0; PADDING_BYTES];
        padded.split_at_mut(text.len()).0.copy_from_slice(text);
        Piece { bytes: u128::from_le_bytes(padded), length: text.len() }
    }

    #[inline(always)]
    pub fn decimal(number: u32) -> Piece {
        if number >= 100_000_000 {
            return Piece::long_decimal(number);
        }
        // Splits the number in two, then each half, and then each quarter, within one word.
        let halves = u64::from(number / 10_000) | u64::from(number % 10_000) << 32;
        let high = ((halves * 10_486) >> 20) & 0x7f_0000_007f;
        let quarters = high | (halves - 100 * high) << 16;
        let high = ((quarters * 103) >> 10) & 0x000f_000f_000f_000f;
        let digits = high | (quarters - 10 * high) << 8;
        let zeros = (digits | 1 << 56).trailing_zeros() as usize / 8;
        let text = (digits | u64::from_le_bytes([b'0'; 8])) >> (8 * zeros);
        Piece { bytes: text.into(), length: 8 - zeros }
    }

    #[cold]
    fn long_decimal(number: u32) -> Piece {
        Piece::new(itoa::Buffer::new().format(number).as_bytes())
    }

    /// The text after enough zero bytes to make it this long, if it is no longer.
    #[inline(always)]
    pub fn right_aligned(self) -> Option<[u8; 8]> {
        let zeros = 8usize.checked_sub(self.length)?;
        Some((self.bytes as u64).wrapping_shl(8 * zeros as u32).to_le_bytes())
    }

    /// Orders as the bytes do, if none of them is zero.
    #[inline(always)]
    pub fn sort_key(self) -> u128 {
        self.bytes.swap_bytes()
    }

    pub fn to_vec(self) -> Vec<u8> {
        self.bytes.to_le_bytes()[..self.length].to_vec()
    }
}

pub struct Writer<'a> {
    buffer: &'a mut [u8],
    length: usize,
}

impl<'a> Writer<'a> {
    #[inline(always)]
    pub fn new(buffer: &'a mut [u8]) -> Writer<'a> {
        Writer { buffer, length: 0 }
    }

    #[inline(always)]
    pub fn put(&mut self, Piece { bytes, length }: Piece) {
        self.buffer[self.length..][..PADDING_BYTES].copy_from_slice(&bytes.to_le_bytes());
        self.length += length;
    }

    /// Writes one byte for the length of what `write` then adds, which must be under 128 bytes.
    #[inline(always)]
    pub fn put_counted<R>(&mut self, write: impl FnOnce(&mut Self) -> R) -> R {
        let at = self.length;
        self.length += 1;
        let result = write(self);
        self.buffer[at] = (self.length - at - 1) as u8;
        result
    }

    /// Writes `length` in LEB128, and gives the room for that many bytes, with all that follows it.
    #[inline(always)]
    pub fn reserve_counted(&mut self, length: usize) -> &mut [u8] {
        let mut rest = length;
        while rest >= 0x80 {
            self.buffer[self.length] = rest as u8 | 0x80;
            (self.length, rest) = (self.length + 1, rest >> 7);
        }
        self.buffer[self.length] = rest as u8;
        self.length += 1 + length;
        &mut self.buffer[self.length - length..]
    }

    #[inline(always)]
    pub fn finish(self) -> &'a [u8] {
        &self.buffer[..self.length]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_of_any_length_is_written_as_usual() {
        let edges = (0..10).flat_map(|power| [10u32.pow(power) - 1, 10u32.pow(power)]);
        let quarters = (0..10_000).map(|quarter| quarter * 10_001);
        for number in edges.chain(quarters).chain([u32::MAX]) {
            assert_eq!(Piece::decimal(number).to_vec(), number.to_string().as_bytes());
        }
    }
}
