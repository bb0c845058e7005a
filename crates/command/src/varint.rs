//! LEB128 integers and length-prefixed bytes, shared by every encoding in this crate.
//! Readers advance the slice they are given, and return `None` on bytes that are cut short.

use tidemark_dpr::append::{append, append_array, append_first};

/// Numbers below this take four bytes at most, and are encoded without a loop.
const SHORT_BELOW: u64 = 1 << 28;

/// The encoding of a short number, and how many bytes it takes.
#[inline(always)]
fn encode_short(n: u64) -> (u64, usize) {
    let n = n as u32;
    let spread = n & 0x7f | (n & 0x3f80) << 1 | (n & 0x1f_c000) << 2 | (n & 0xfe0_0000) << 3;
    let more = (spread | 1).ilog2() / 8;
    (u64::from(spread | 0x80_8080 >> (24 - 8 * more)), more as usize + 1)
}

#[inline(always)]
pub fn put(out: &mut Vec<u8>, n: u64) {
    if n < 0x80 {
        out.push(n as u8);
    } else if n < SHORT_BELOW {
        let (bytes, len) = encode_short(n);
        append_first(out, bytes.to_le_bytes(), len);
    } else {
        put_long(out, n);
    }
}

fn put_long(out: &mut Vec<u8>, mut n: u64) {
    while n >= 0x80 {
        out.push(n as u8 | 0x80);
        n >>= 7;
    }
    out.push(n as u8);
}

/// A tag and then [`put`], with no branch on a short number's length.
#[inline(always)]
pub fn put_tagged(out: &mut Vec<u8>, tag: u8, n: u64) {
    if n < SHORT_BELOW {
        let (bytes, len) = encode_short(n);
        append_first(out, (bytes << 8 | u64::from(tag)).to_le_bytes(), 1 + len);
    } else {
        out.push(tag);
        put_long(out, n);
    }
}

/// Signed numbers are written as these, so that small ones of either sign are short.
#[inline(always)]
pub fn zigzag(n: i64) -> u64 {
    ((n << 1) ^ (n >> 63)) as u64
}

#[inline(always)]
pub fn put_signed(out: &mut Vec<u8>, n: i64) {
    put(out, zigzag(n));
}

#[inline(always)]
pub fn put_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    put(out, bytes.len() as u64);
    append(out, bytes);
}

/// A tag and then [`put_bytes`].
#[inline(always)]
pub fn put_tagged_bytes(out: &mut Vec<u8>, tag: u8, bytes: &[u8]) {
    match *bytes {
        [first] | [first, _] => {
            let all = [tag, bytes.len() as u8, first, bytes[bytes.len() - 1]];
            return append_first(out, all, 2 + bytes.len());
        }
        _ if bytes.len() <= 32 => append_array(out, [tag, bytes.len() as u8]),
        _ => put_tagged(out, tag, bytes.len() as u64),
    }
    append(out, bytes);
}

#[inline(always)]
pub fn take_byte(input: &mut &[u8]) -> Option<u8> {
    let (&byte, rest) = input.split_first()?;
    *input = rest;
    Some(byte)
}

#[inline(always)]
pub fn take(input: &mut &[u8]) -> Option<u64> {
    match take_byte(input)? {
        first @ ..0x80 => Some(first.into()),
        first if input.first().is_some_and(|&second| second < 0x80) => {
            Some(u64::from(first & 0x7f) | u64::from(take_byte(input)?) << 7)
        }
        first => {
            // A copy, so that the caller's slice need not leave its registers.
            let mut rest = *input;
            let n = take_more(first, &mut rest);
            *input = rest;
            n
        }
    }
}

#[inline]
fn take_more(first: u8, input: &mut &[u8]) -> Option<u64> {
    let mut n = u64::from(first & 0x7f);
    let mut shift = 7;
    while shift < 64 {
        let byte = take_byte(input)?;
        n |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(n);
        }
        shift += 7;
    }
    None
}

#[inline]
pub fn take_signed(input: &mut &[u8]) -> Option<i64> {
    take(input).map(|n| (n >> 1) as i64 ^ -((n & 1) as i64))
}

#[inline(always)]
pub fn take_bytes<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (len, rest) = match **input {
        [len @ ..0x80, ref rest @ ..] => (usize::from(len), rest),
        _ => {
            let (len, len_bytes) = long_length(input);
            (len, input.get(len_bytes..)?)
        }
    };
    let (bytes, rest) = rest.split_at_checked(len)?;
    *input = rest;
    Some(bytes)
}

/// The length that `input` starts with, and how many bytes that takes. If there is none, no slice is
/// as long. It returns two plain numbers so that its callers keep everything in registers.
#[inline(never)]
fn long_length(input: &[u8]) -> (usize, usize) {
    let mut rest = input;
    let len = take(&mut rest).and_then(|len| usize::try_from(len).ok());
    (len.unwrap_or(usize::MAX), input.len() - rest.len())
}

#[inline]
pub fn take_f64(input: &mut &[u8]) -> Option<f64> {
    let (bytes, rest) = input.split_first_chunk()?;
    *input = rest;
    Some(f64::from_le_bytes(*bytes))
}

/// The integer that stands for exactly this double, if any. Scores are mostly small whole
/// numbers, which take two or three bytes this way instead of eight.
#[inline]
pub fn whole(x: f64) -> Option<i64> {
    let n = x as i64;
    ((n as f64).to_bits() == x.to_bits() && n.unsigned_abs() < 1 << 53).then_some(n)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_on_each_side_of_every_length_are_written_as_the_loop_writes_them() {
        for n in (0..64).flat_map(|bits| [(1 << bits) - 1, 1 << bits, (1 << bits) + 1]) {
            let (mut quick, mut tagged, mut slow) = (vec![7], vec![], vec![7]);
            put(&mut quick, n);
            put_tagged(&mut tagged, 7, n);
            put_long(&mut slow, n);
            assert_eq!((&quick, &tagged, take(&mut &slow[1..])), (&slow, &slow, Some(n)));
        }
    }
}
