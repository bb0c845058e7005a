//! Rebuilds a store from a snapshot and its redo, with a short cut for large sorted sets.
//!
//! A busy leaderboard's redo is millions of moves to random places in a tree, of which only each
//! member's last matters. So its scores are held back, and put in once each and in order. Scores
//! of different members commute, and any other effect on the key first releases what is held.

use crate::Store;
use crate::data::{Score, Scored, Text, same};
use crate::effect::{Corrupt, Effect, Reader};

/// A smaller set stays in the cache, and gains nothing.
const LARGE_SET_MEMBERS: usize = if cfg!(test) { 2 } else { 1 << 16 };
/// Each effect's key is compared with this many.
const MAX_HELD_SETS: usize = 4;
/// 32 bytes each, over all sets.
const MAX_HELD_SCORES: usize = if cfg!(test) { 40 } else { 1 << 23 };

pub struct Loader {
    store: Store,
    held: Vec<HeldSet>,
}

struct HeldSet {
    key: Box<[u8]>,
    scores: Vec<HeldScore>,
}

struct HeldScore {
    item: Scored,
    member_hash: u32,
    arrival: u32,
}

impl Loader {
    /// The seed is that of [`Store::new`].
    pub fn new(seed: u64) -> Self {
        Loader { store: Store::new(seed), held: Vec::new() }
    }

    /// As [`Store::apply`].
    pub fn apply(&mut self, bytes: &[u8]) -> Result<(), Corrupt> {
        let (mut reader, mut last_scored) = (Reader::new(bytes), None);
        loop {
            let (held, mut barrier) = (&mut self.held, None);
            self.store.apply_each(|| {
                while barrier.is_none() {
                    let Some((key, effect)) = reader.next_redo()? else { break };
                    match (held.iter_mut().find(|set| same(&set.key, key)), effect) {
                        (Some(set), Effect::Score(member, Some(score))) => set.hold(member, score),
                        (Some(_), _) | (_, Effect::Clear) => barrier = Some((key, effect)),
                        (None, Effect::Score(..)) => {
                            last_scored = Some(key);
                            return Ok(Some((key, effect)));
                        }
                        (None, _) => return Ok(Some((key, effect))),
                    }
                }
                Ok(None)
            })?;
            let Some((key, effect)) = barrier else { break };
            self.release(|set| same(&set.key, key) || matches!(effect, Effect::Clear));
            self.store.apply_each(|| Ok(barrier.take()))?;
        }
        if self.held.iter().map(|set| set.scores.len()).sum::<usize>() >= MAX_HELD_SCORES {
            self.release(|_| true);
        }
        // One sample from each block soon finds the busiest sets.
        if let Some(key) = last_scored
            && self.held.len() < MAX_HELD_SETS
            && self.store.zset_len(key) >= LARGE_SET_MEMBERS
        {
            self.held.push(HeldSet { key: key.into(), scores: Vec::new() });
        }
        while self.store.take_garbage().is_some() {}
        Ok(())
    }

    pub fn finish(mut self) -> Store {
        self.release(|_| true);
        self.store
    }

    fn release(&mut self, is_due: impl Fn(&HeldSet) -> bool) {
        for HeldSet { key, scores } in self.held.extract_if(.., |set| is_due(set)) {
            let scores = latest_in_order(scores);
            let mut effects = scores.iter().map(|HeldScore { item, .. }| {
                (&*key, Effect::Score(item.member.as_bytes(), Some(item.score)))
            });
            self.store.apply_each(|| Ok(effects.next())).expect("the source cannot fail");
        }
    }
}

impl HeldSet {
    fn hold(&mut self, member: &[u8], score: Score) {
        self.scores.push(HeldScore {
            item: Scored { score, member: Text::new(member) },
            member_hash: xxhash_rust::xxh3::xxh3_64(member) as u32,
            arrival: u32::try_from(self.scores.len()).expect("a block holds fewer effects"),
        });
    }
}

/// Each member's last score, in nearly the set's order. The hash only makes the sort cheaper.
fn latest_in_order(mut scores: Vec<HeldScore>) -> Vec<HeldScore> {
    scores.sort_unstable_by_key(|held| held.member_hash);
    for alike in scores.chunk_by_mut(|a, b| a.member_hash == b.member_hash) {
        alike.sort_unstable_by(|a, b| {
            a.item.member.as_bytes().cmp(b.item.member.as_bytes()).then(b.arrival.cmp(&a.arrival))
        });
    }
    scores.dedup_by(|a, b| same(a.item.member.as_bytes(), b.item.member.as_bytes()));
    scores.sort_unstable_by_key(|held| held.item.digest());
    scores
}
