//! LEB128 integers and length-prefixed bytes, shared by every encoding in this crate.
//! Readers advance the slice they are given, and return `None` on bytes that are cut short.

#[inline]
pub fn put(out: &mut Vec<u8>, mut n: u64) {
    while n >= 0x80 {
        out.push(n as u8 | 0x80);
        n >>= 7;
    }
    out.push(n as u8);
}

#[inline]
pub fn put_signed(out: &mut Vec<u8>, n: i64) {
    put(out, ((n << 1) ^ (n >> 63)) as u64);
}

#[inline]
pub fn put_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    put(out, bytes.len() as u64);
    out.extend_from_slice(bytes);
}

/// A tag and then [`put_bytes`]. The shortest strings cost no call to `memcpy`.
#[inline(always)]
pub fn put_tagged_bytes(out: &mut Vec<u8>, tag: u8, bytes: &[u8]) {
    match *bytes {
        [first] | [first, _] => {
            let end = out.len() + 2 + bytes.len();
            out.extend_from_slice(&[tag, bytes.len() as u8, first, bytes[bytes.len() - 1]]);
            out.truncate(end);
        }
        _ if bytes.len() < 0x80 => {
            out.extend_from_slice(&[tag, bytes.len() as u8]);
            out.extend_from_slice(bytes);
        }
        _ => {
            out.push(tag);
            put_bytes(out, bytes);
        }
    }
}

#[inline]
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
    let len = usize::try_from(take(input)?).ok()?;
    input.split_off(..len)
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
