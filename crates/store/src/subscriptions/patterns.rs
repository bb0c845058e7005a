//! Keeps what subscribers' patterns cost a publisher small.
//!
//! A channel is tried only against the patterns whose literal prefix it begins with. So any number like
//! `player:7:*` cost nothing. Those that share a prefix all have to be tried, and their weight is bounded.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};

use tidemark_command::glob::{SPECIAL, literal_prefix, weight};

use crate::limits::{Refusal, cost};

/// What the patterns with one prefix may always weigh.
const FREE_WEIGHT: usize = 24;
/// What all may weigh beyond that.
const MAX_EXCESS_WEIGHT: usize = 8192;

#[derive(Default)]
pub struct Weights {
    by_prefix: BTreeMap<Box<[u8]>, usize>,
    excess: usize,
}

impl Weights {
    /// Counts a new pattern, or returns false if that would be too much.
    pub fn add(&mut self, pattern: &[u8]) -> bool {
        self.change(pattern, |old| old + weight(pattern))
    }

    pub fn remove(&mut self, pattern: &[u8]) {
        self.change(pattern, |old| old - weight(pattern));
    }

    fn change(&mut self, pattern: &[u8], change: impl FnOnce(usize) -> usize) -> bool {
        let prefix = literal_prefix(pattern);
        let old = self.by_prefix.get(prefix).copied().unwrap_or(0);
        let new = change(old);
        let excess =
            self.excess + new.saturating_sub(FREE_WEIGHT) - old.saturating_sub(FREE_WEIGHT);
        if excess > MAX_EXCESS_WEIGHT {
            return false;
        }
        self.excess = excess;
        match new {
            0 => self.by_prefix.remove(prefix),
            _ => self.by_prefix.insert(prefix.into(), new),
        };
        true
    }
}

/// Visits, in order, the patterns whose literal prefix the channel begins with.
pub fn visit_candidates<'p, T>(
    patterns: &'p BTreeMap<Box<[u8]>, T>,
    channel: &[u8],
    charge: impl Fn(usize) -> Result<(), Refusal>,
    mut visit: impl FnMut(&'p [u8], &'p T) -> Result<(), Refusal>,
) -> Result<(), Refusal> {
    /// So many are passed one by one before it is worth a search to skip more.
    const MAX_PASSED: usize = 8;
    let (mut rest, mut passed) = (patterns.range::<[u8], _>(..), 0);
    while let Some((pattern, value)) = rest.next() {
        let is_same = |(a, b): &(&u8, &u8)| a == b && !SPECIAL.contains(a);
        let same = pattern.iter().zip(channel).take_while(is_same).count();
        charge(cost::VISIT + same)?;
        if pattern.get(same).is_none_or(|byte| SPECIAL.contains(byte)) {
            visit(pattern, value)?;
        } else if passed < MAX_PASSED {
            passed += 1;
        } else {
            charge(cost::descent(patterns.len()) + same * cost::MATCH_STEP)?;
            let Some(next) = next_candidate(&pattern[..=same], channel) else { break };
            (rest, passed) = (patterns.range::<[u8], _>((Included(&next[..]), Unbounded)), 0);
        }
    }
    Ok(())
}

/// The least start that a candidate can have after `start`, of which only the last byte is not the channel's.
fn next_candidate(start: &[u8], channel: &[u8]) -> Option<Vec<u8>> {
    (0..start.len()).rev().find_map(|at| {
        let later =
            SPECIAL.iter().chain(channel.get(at)).filter(|&&byte| byte > start[at]).min()?;
        Some([&start[..at], &[*later]].concat())
    })
}
