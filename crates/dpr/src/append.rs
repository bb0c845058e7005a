//! Appending a few bytes to a buffer, as a request does some twenty times. `extend_from_slice` makes
//! each a call to `memcpy`, at times even when the length is a constant, and that was a tenth of a
//! worker's instructions (journal 130).

/// Appends the first `len` of these bytes.
#[inline(always)]
pub fn append_first<const N: usize>(out: &mut Vec<u8>, bytes: [u8; N], len: usize) {
    out.reserve(N);
    let start = out.len();
    // SAFETY: there is room for all of them, and no more than were written become part of `out`.
    unsafe {
        out.as_mut_ptr().add(start).cast::<[u8; N]>().write(bytes);
        out.set_len(start + len.min(N));
    }
}

#[inline(always)]
pub fn append_array<const N: usize>(out: &mut Vec<u8>, bytes: [u8; N]) {
    append_first(out, bytes, N);
}

/// For bytes that are already in memory. Passed by value they would go by the stack, and reading them
/// back from there waits for all earlier stores.
#[inline(always)]
pub fn append_from<const N: usize>(out: &mut Vec<u8>, bytes: &[u8; N]) {
    out.reserve(N);
    let start = out.len();
    // SAFETY: as in `append`.
    unsafe {
        out.as_mut_ptr().add(start).copy_from_nonoverlapping(bytes.as_ptr(), N);
        out.set_len(start + N);
    }
}

/// `out.extend_from_slice(bytes)`.
#[inline(always)]
pub fn append(out: &mut Vec<u8>, bytes: &[u8]) {
    out.reserve(bytes.len());
    let start = out.len();
    // SAFETY: there is room for them, they cannot lie in a buffer that is borrowed exclusively, and
    // they are all written.
    unsafe {
        copy(bytes, out.as_mut_ptr().add(start));
        out.set_len(start + bytes.len());
    }
}

/// A short string is copied as two pieces that overlap.
///
/// # Safety
/// `to` must be good for writing as many bytes, none of which are those of `from`.
#[inline(always)]
pub unsafe fn copy(from: &[u8], to: *mut u8) {
    let (len, from) = (from.len(), from.as_ptr());
    // SAFETY: each arm keeps within the first `len` bytes of both.
    unsafe {
        if (9..=16).contains(&len) {
            to.copy_from_nonoverlapping(from, 8);
            to.add(len - 8).copy_from_nonoverlapping(from.add(len - 8), 8);
        } else if (4..=8).contains(&len) {
            to.copy_from_nonoverlapping(from, 4);
            to.add(len - 4).copy_from_nonoverlapping(from.add(len - 4), 4);
        } else {
            to.copy_from_nonoverlapping(from, len);
        }
    }
}

/// Up to eight bytes that have only just been written, padded with zeros.
///
/// They are read one by one. A wider load would wait for every earlier store to reach the cache, and
/// some of those stores have missed it.
#[inline(always)]
pub fn read_fresh(bytes: &[u8]) -> Option<[u8; 8]> {
    if bytes.len() > 8 {
        return None;
    }
    Some(bytes.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)).to_le_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn strings_of_every_length_are_appended_whole() {
        let all: Vec<u8> = (1..40).collect();
        for bytes in (0..all.len()).map(|len| &all[..len]) {
            let mut out = vec![0];
            append(&mut out, bytes);
            match read_fresh(bytes) {
                Some(padded) => append_first(&mut out, padded, bytes.len()),
                None => out.extend(bytes),
            }
            assert_eq!(out, [&[0], bytes, bytes].concat());
        }
    }
}
