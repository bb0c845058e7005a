//! Integers, as commands and stored strings spell them.

/// Redis's strict integers: no `+`, no spaces, no leading zeros, no `-0`.
#[inline(always)]
pub fn parse_int(bytes: &[u8]) -> Option<i64> {
    match *bytes {
        // Amounts and fields are mostly of one digit or two, and which cannot be predicted.
        [first] | [first, _] => {
            let (high, low) = (first.wrapping_sub(b'0'), bytes[bytes.len() - 1].wrapping_sub(b'0'));
            let tens = (bytes.len() as i64 - 1) * 10;
            let is_plain = (high < 10) & (low < 10) & ((high > 0) | (tens == 0));
            if is_plain { Some(tens * i64::from(high) + i64::from(low)) } else { parse_any(bytes) }
        }
        _ if bytes.len() > 20 => None,
        _ => parse_any(bytes),
    }
}

fn parse_any(bytes: &[u8]) -> Option<i64> {
    let (negative, digits) = match bytes {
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
