//! A string that is kept as a number when it is exactly how that number prints.
//!
//! Encoded, a scalar's first byte is a small integer itself, or the length of a short string, or
//! says that a long string or an integer of one to eight bytes follows.

use crate::varint;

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
                let end = out.len() + width;
                out.extend_from_slice(&bytes);
                out.truncate(end);
            }
            Scalar::Bytes(bytes) if bytes.len() < usize::from(LONG - SHORT) => {
                out.push(SHORT + bytes.len() as u8);
                out.extend_from_slice(bytes);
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

/// The encoding of an integer, and how many of the bytes it takes.
#[inline]
pub fn encode_int(n: i64) -> ([u8; 9], usize) {
    let mut bytes = [n as u8; 9];
    if (0..i64::from(SHORT)).contains(&n) {
        return (bytes, 1);
    }
    let width = (64 - (n ^ (n >> 63)).leading_zeros() as usize) / 8 + 1;
    bytes[0] = LONG + width as u8;
    bytes[1..].copy_from_slice(&n.to_le_bytes());
    (bytes, 1 + width)
}

/// Redis's strict integers: no `+`, no spaces, no leading zeros, no `-0`.
#[inline]
pub fn parse_int(bytes: &[u8]) -> Option<i64> {
    let (negative, digits) = match bytes {
        _ if bytes.len() > 20 => return None,
        [b'0'] => return Some(0),
        [b'1'..=b'9', ..] => (false, bytes),
        [b'-', b'1'..=b'9', ..] => (true, &bytes[1..]),
        _ => return None,
    };
    let size = digits.iter().try_fold(0u64, |n, &byte| {
        let digit = byte.wrapping_sub(b'0');
        n.checked_mul(10)?.checked_add((digit < 10).then_some(digit.into())?)
    })?;
    if negative { 0i64.checked_sub_unsigned(size) } else { i64::try_from(size).ok() }
}
