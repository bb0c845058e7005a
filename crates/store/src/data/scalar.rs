//! A string that is kept as a number when it is exactly how that number prints.
//!
//! Encoded, a scalar's first byte is a small integer itself, or the length of a short string, or
//! says that a long string or an integer of one to eight bytes follows.

use tidemark_command::{parse_int, varint};
use tidemark_dpr::append::{append, append_first};

/// The first byte that is not a small integer itself.
pub const SHORT: u8 = 128;
const LONG: u8 = 247;

/// How many numbers, from 0, have a [`numeral`].
pub const NUMBERS: usize = 10_000;
/// Numbers as they print, padded on the left.
static NUMERALS: [[u8; 4]; NUMBERS] = {
    let (mut numerals, mut n) = ([[0; 4]; _], 0);
    while n < numerals.len() {
        let digits = [n / 1000, n / 100 % 10, n / 10 % 10, n % 10];
        let digits = digits[0] << 24 | digits[1] << 16 | digits[2] << 8 | digits[3];
        numerals[n] = (digits as u32 | u32::from_be_bytes(*b"0000")).to_be_bytes();
        n += 1;
    }
    numerals
};

#[derive(Clone, Copy, Debug)]
pub enum Scalar<'a> {
    Int(i64),
    Bytes(&'a [u8]),
}

impl<'a> Scalar<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        parse_int(bytes).map_or(Scalar::Bytes(bytes), Scalar::Int)
    }

    #[inline]
    pub fn to_int(self) -> Option<i64> {
        match self {
            Scalar::Int(n) => Some(n),
            Scalar::Bytes(bytes) => parse_int(bytes),
        }
    }

    #[inline(always)]
    pub fn with_bytes<T>(self, f: impl FnOnce(&[u8]) -> T) -> T {
        let mut digits = itoa::Buffer::new();
        f(match self {
            Scalar::Int(n) => numeral(n).unwrap_or_else(|| digits.format(n).as_bytes()),
            Scalar::Bytes(bytes) => bytes,
        })
    }

    pub fn len(self) -> usize {
        self.with_bytes(<[u8]>::len)
    }

    #[inline(always)]
    pub fn encode(self, out: &mut Vec<u8>) {
        match self {
            Scalar::Int(n) => {
                let (bytes, width) = encode_int(n);
                append_first(out, bytes, width);
            }
            Scalar::Bytes(bytes) if bytes.len() < usize::from(LONG - SHORT) => {
                out.push(SHORT + bytes.len() as u8);
                append(out, bytes);
            }
            Scalar::Bytes(bytes) => {
                out.push(LONG);
                varint::put_bytes(out, bytes);
            }
        }
    }

    #[inline(always)]
    pub fn decode(input: &mut &'a [u8]) -> Option<Self> {
        Some(match varint::take_byte(input)? {
            n @ ..SHORT => Scalar::Int(n.into()),
            n @ SHORT..LONG => Scalar::Bytes(input.split_off(..usize::from(n - SHORT))?),
            LONG => Scalar::Bytes(varint::take_bytes(input)?),
            n => {
                let (&top, low) = input.split_off(..usize::from(n - LONG))?.split_last()?;
                Scalar::Int(low.iter().rfold(i64::from(top as i8), |n, &b| n << 8 | i64::from(b)))
            }
        })
    }
}

/// How a small number prints.
#[inline(always)]
pub fn numeral(n: i64) -> Option<&'static [u8]> {
    let padded = NUMERALS.get(usize::try_from(n).ok()?)?;
    let zeros = (u32::from_le_bytes(*padded) ^ u32::from_le_bytes(*b"000\0")).trailing_zeros() / 8;
    padded.get(zeros as usize..)
}

/// The same as the low bytes of a word, and how many they are.
#[inline(always)]
pub fn numeral_word(n: i64) -> Option<(u32, usize)> {
    let padded = u32::from_le_bytes(*NUMERALS.get(usize::try_from(n).ok()?)?);
    let zero_bits = (padded ^ u32::from_le_bytes(*b"000\0")).trailing_zeros() & 0x18;
    Some((padded >> zero_bits, 4 - zero_bits as usize / 8))
}

/// The encoding of an integer, and how many of the bytes it takes.
#[inline(always)]
pub fn encode_int(n: i64) -> ([u8; 16], usize) {
    if (0..i64::from(SHORT)).contains(&n) {
        return ((n as u128).to_le_bytes(), 1);
    }
    let width = (64 - (n ^ (n >> 63)).leading_zeros() as usize) / 8 + 1;
    ((u128::from(n as u64) << 8 | u128::from(LONG + width as u8)).to_le_bytes(), 1 + width)
}
