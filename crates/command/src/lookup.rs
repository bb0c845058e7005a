//! Finds a command by name, in a hash table built at compile time.

use crate::{SPECS, Spec};

const BUCKETS: usize = 1024;
/// The two ends of a longer name leave some of it out.
const FOLDED_BYTES: usize = 16;

/// With what a look-up compares, so that it follows no pointer.
#[derive(Clone, Copy)]
struct Row {
    folded: (u64, u64),
    name_len: u8,
    /// Whether no other name of that length is folded as this one is.
    is_exact: bool,
    /// Its place among all the commands.
    number: u8,
    spec: &'static Spec,
}

static BY_NAME: [Option<Row>; BUCKETS] = {
    let mut table = [None; BUCKETS];
    assert!(SPECS.len() <= 1 << u8::BITS);
    let mut number = 0;
    while number < SPECS.len() {
        let spec = &SPECS[number];
        let folded = fold(spec.name.as_bytes());
        let mut at = bucket(folded);
        while table[at].is_some() {
            at = (at + 1) % BUCKETS;
        }
        let (name_len, is_exact) = (spec.name.len() as u8, is_exact(spec.name.as_bytes()));
        table[at] = Some(Row { folded, name_len, is_exact, number: number as u8, spec });
        number += 1;
    }
    table
};

/// Also gives the command's place among all of them.
#[inline(always)]
pub fn find(name: &[u8]) -> Option<(&'static Spec, u8)> {
    let folded = fold(name);
    let mut at = bucket(folded);
    loop {
        let row = BY_NAME[at].as_ref()?;
        if usize::from(row.name_len) == name.len() && row.folded == folded {
            let is_same = row.is_exact || is_named(row.spec, name);
            return is_same.then_some((row.spec, row.number));
        }
        at = (at + 1) % BUCKETS;
    }
}

#[cold]
fn is_named(spec: &Spec, name: &[u8]) -> bool {
    name.eq_ignore_ascii_case(spec.name.as_bytes())
}

/// Folding is right only for letters: it takes byte 0x7F for an underscore.
const fn is_exact(name: &[u8]) -> bool {
    let mut letters = 0;
    while letters < name.len() && name[letters].is_ascii_alphabetic() {
        letters += 1;
    }
    letters == name.len() && letters <= FOLDED_BYTES
}

/// The two ends of a name in lower case.
#[inline]
const fn fold(name: &[u8]) -> (u64, u64) {
    const LOWER: u64 = u64::from_le_bytes([0x20; 8]);
    let (head, tail) = if let (Some(head), Some(tail)) = (name.first_chunk(), name.last_chunk()) {
        (u64::from_le_bytes(*head), u64::from_le_bytes(*tail))
    } else if let (Some(head), Some(tail)) = (name.first_chunk(), name.last_chunk()) {
        (u32::from_le_bytes(*head) as u64, u32::from_le_bytes(*tail) as u64)
    } else if let (Some(head), Some(tail)) = (name.first_chunk(), name.last_chunk()) {
        (u16::from_le_bytes(*head) as u64, u16::from_le_bytes(*tail) as u64)
    } else {
        (0, 0)
    };
    (head | LOWER, tail | LOWER)
}

#[inline]
const fn bucket((head, tail): (u64, u64)) -> usize {
    ((head ^ tail.rotate_left(29)).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 54) as usize % BUCKETS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_command_is_found_only_by_its_own_letters() {
        for name in SPECS.iter().map(|spec| spec.name.as_bytes()) {
            for (at, byte) in (0..name.len()).flat_map(|at| (0..=u8::MAX).map(move |it| (at, it))) {
                let mut spelling = name.to_vec();
                spelling[at] = byte;
                assert!(find(&spelling).is_none_or(|it| is_named(it.0, &spelling)), "{spelling:?}");
            }
        }
    }
}
