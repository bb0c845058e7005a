//! Parity, by which one copy can mend small damage by itself.
//!
//! A **stripe** is a run of a file's bytes, cut into rows of one width. Its parity is the XOR of the
//! rows, and the sum of their hashes. If one row is damaged, the XOR tells how. It does not tell
//! which, so the correction is tried on each row in turn, until the sum comes right.

use std::iter::zip;
use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::format::HEADER_BYTES;
use crate::fs::SECTOR_BYTES;

/// The width of a row when the stripe is one write. Its parity then nearly always fits in the padding.
pub(crate) const NARROW_BYTES: usize = 128;
/// The payload of a blank record that comes before each parity. With its header it takes half a narrow
/// row, so no run of that length spoils both a block and the parity that could mend it.
pub(crate) const SPACER_BYTES: usize = NARROW_BYTES / 2 - HEADER_BYTES;
/// The width that mends a lost sector. Such parity takes two sectors.
pub(crate) const WIDE_BYTES: usize = SECTOR_BYTES;
/// Wide parity is written once this much lacks it, so it costs at most 3% of a file.
pub(crate) const WIDE_STRIPE_BYTES: u64 = 256 << 10;

pub(crate) struct Parity {
    pub xor: Vec<u8>,
    pub sum: u64,
    rows: usize,
}

impl Parity {
    pub fn new(width: usize) -> Self {
        Self { xor: vec![0; width], sum: 0, rows: 0 }
    }

    /// Adds the next bytes of the stripe. Only its last row may be short.
    pub fn add(&mut self, parts: &[&[u8]]) {
        let width = self.xor.len();
        let mut row = Vec::with_capacity(width);
        for part in parts {
            let (head, rest) = part.split_at(part.len().min(width - row.len()));
            row.extend_from_slice(head);
            if row.len() == width {
                self.add_row(&row);
                let mut rows = rest.chunks_exact(width);
                rows.by_ref().for_each(|row| self.add_row(row));
                rows.remainder().clone_into(&mut row);
            }
        }
        if !row.is_empty() {
            self.add_row(&row);
        }
    }

    fn add_row(&mut self, row: &[u8]) {
        xor_into(&mut self.xor, row);
        self.sum = self.sum.wrapping_add(hash_row(self.rows, row));
        self.rows += 1;
    }
}

fn hash_row(index: usize, row: &[u8]) -> u64 {
    xxh3_64_with_seed(row, index as u64)
}

/// It takes whole words itself, since a profile-guided build has left the plain loop at a byte a time (journal 920).
fn xor_into(bytes: &mut [u8], other: &[u8]) {
    let length = bytes.len().min(other.len());
    let (words, rest) = bytes[..length].as_chunks_mut::<16>();
    let (other_words, other_rest) = other[..length].as_chunks::<16>();
    for (word, other) in zip(words, other_words) {
        *word = (u128::from_ne_bytes(*word) ^ u128::from_ne_bytes(*other)).to_ne_bytes();
    }
    zip(rest, other_rest).for_each(|(byte, other)| *byte ^= other);
}

/// Makes `stripe` agree with the parity that it was written with, and returns the part that changed.
///
/// The damage must lie in one row, or in the halves of two that touch. So any run of half a row is mended.
pub(crate) fn mend(stripe: &mut [u8], xor: &[u8], sum: u64) -> Option<Range<usize>> {
    let (width, half) = (xor.len(), xor.len() / 2);
    let mut found = Parity::new(width);
    found.add(&[stripe]);
    if found.sum == sum {
        return Some(0..0);
    }
    let mut error = found.xor;
    xor_into(&mut error, xor);

    let toggle = |stripe: &mut [u8], window: &Range<usize>| {
        for at in window.clone().step_by(half) {
            xor_into(&mut stripe[at..], &error[at % width..][..half]);
        }
    };
    let sum_around = |stripe: &[u8], window: &Range<usize>| {
        let rows = window.start / width..window.end.div_ceil(width);
        let rows = zip(rows.clone(), stripe[rows.start * width..].chunks(width));
        rows.fold(0, |sum: u64, (index, row)| sum.wrapping_add(hash_row(index, row)))
    };
    for start in (0..stripe.len()).step_by(half) {
        let window = start..stripe.len().min(start + width);
        let others = found.sum.wrapping_sub(sum_around(stripe, &window));
        toggle(stripe, &window);
        if others.wrapping_add(sum_around(stripe, &window)) == sum {
            return Some(window);
        }
        toggle(stripe, &window);
    }
    None
}
