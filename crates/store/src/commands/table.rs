//! Finds a command by name, in a hash table built at compile time from the families.

use super::FAMILIES;
use crate::command::Spec;

const BUCKETS: usize = 1024;
const LONGEST_NAME: usize = 16;

static BY_NAME: [Option<&Spec>; BUCKETS] = {
    let mut table = [None; BUCKETS];
    let mut family = 0;
    while family < FAMILIES.len() {
        let mut commands = FAMILIES[family].commands;
        while let [spec, rest @ ..] = commands {
            assert!(spec.name.len() <= LONGEST_NAME);
            let mut at = bucket(fold(spec.name.as_bytes()));
            while table[at].is_some() {
                at = (at + 1) % BUCKETS;
            }
            table[at] = Some(spec);
            commands = rest;
        }
        family += 1;
    }
    table
};

#[inline]
pub fn find(name: &[u8]) -> Option<&'static Spec> {
    let folded = fold(name);
    let mut at = bucket(folded);
    loop {
        let spec = BY_NAME[at]?;
        if spec.name.len() == name.len() && fold(spec.name.as_bytes()) == folded {
            return Some(spec);
        }
        at = (at + 1) % BUCKETS;
    }
}

/// The two ends of a name in lower case, which between them hold all of a real name.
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
