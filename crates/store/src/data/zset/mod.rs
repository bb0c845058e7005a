//! A sorted set: a [`Tree`] of members in order of score, then name, and a table that finds a
//! member's place in the tree from its name.

mod pile;

use std::ops::Range;

use self::pile::Pile;
pub use self::pile::{Union, sort_scored};
use super::table::Bucket;
use super::tree::{Handle, Lead, Moved, Pay, Tree};
use super::{Key, Place, Region, Score, Scored, Table, Text, Walk, prefetch, same};

/// The name is in the tree, so the bucket keeps all of the hash that the table uses.
struct Member {
    handle: Handle,
    top: u16,
    tag: u16,
}

impl Member {
    #[inline(always)]
    fn new(hash: u64, handle: Handle) -> Member {
        Member { handle, top: top_of(hash), tag: hash as u16 }
    }
}

impl Bucket for Member {
    const MAX_DEPTH: u8 = 16;

    #[inline]
    fn tag(&self) -> u16 {
        self.tag
    }

    #[inline]
    fn top_of_hash(&self, _: u64) -> u32 {
        u32::from(self.top) << 16
    }
}

#[inline(always)]
fn top_of(hash: u64) -> u16 {
    (hash >> 48) as u16
}

/// A member's name and hash, and where prefetching found that it is going.
#[derive(Clone, Copy)]
pub struct MemberKey<'a> {
    pub key: Key<'a>,
    pub lead: Lead,
}

impl<'a> MemberKey<'a> {
    pub const NONE: MemberKey<'static> = MemberKey::new(Key::NONE);

    #[inline(always)]
    pub const fn new(key: Key<'a>) -> Self {
        MemberKey { key, lead: Lead::NONE }
    }

    /// Itself if `name` is its very bytes, and otherwise one made afresh.
    #[inline(always)]
    pub fn or_hashing(&self, name: &'a [u8], seed: u64) -> Self {
        if std::ptr::eq(self.key.name, name) { *self } else { Self::new(Key::new(name, seed)) }
    }
}

pub struct Zset {
    members: Table<Member>,
    order: Tree,
    heap_bytes: usize,
    pile: Option<Box<Pile>>,
    /// See [`Effect::WasLarge`](crate::effect::Effect::WasLarge).
    pub was_large: bool,
}

impl Zset {
    pub fn new(seed: u64, region: &Region) -> Self {
        Zset {
            members: Table::new(seed, region),
            order: Tree::new(region),
            heap_bytes: 0,
            pile: None,
            was_large: false,
        }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.members.len()
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.members.memory_bytes() + self.order.memory_bytes() + self.heap_bytes
    }

    #[inline(always)]
    fn find(&self, key: Key) -> Option<(Place, Handle)> {
        let found = self.members.find_key(
            key,
            #[inline(always)]
            move |member| {
                member.top == top_of(key.hash)
                    && same(self.order.get(member.handle).member.as_bytes(), key.name)
            },
        );
        found.map(|(place, member)| (place, member.handle))
    }

    #[inline]
    pub fn score(&self, member: &[u8]) -> Option<Score> {
        self.score_of(self.members.key(member))
    }

    #[inline(always)]
    pub fn score_of(&self, member: Key) -> Option<Score> {
        self.find(member).map(|(_, handle)| self.order.get(handle).score)
    }

    /// How many members come before this one.
    #[inline]
    pub fn rank(&self, member: Key) -> Option<usize> {
        self.find(member).map(|(_, handle)| self.order.rank(handle))
    }

    /// How many members are `before`, which must hold of a prefix of the order.
    pub fn count_while(&self, before: impl Fn(&Scored) -> bool) -> usize {
        self.order.count_while(before)
    }

    pub fn visit<'a>(
        &'a self,
        ranks: Range<usize>,
        down: bool,
        pay: Pay,
        mut visit: impl FnMut(&'a Scored),
    ) {
        self.order.visit(ranks, down, pay, &mut visit);
    }

    /// Visits members upward, until `visit` fails.
    pub fn try_visit<'a, E>(
        &'a self,
        ranks: Range<usize>,
        pay: Pay,
        mut visit: impl FnMut(&'a Scored) -> Result<(), E>,
    ) -> Result<(), E> {
        const MOST_AT_ONCE: usize = if cfg!(test) { 5 } else { 1024 };
        // A visit cannot be cut short, so the first ones are small.
        let (mut start, mut result) = (ranks.start, Ok(()));
        while start < ranks.end && result.is_ok() {
            let end = ranks.end.min(start + (start - ranks.start + 16).min(MOST_AT_ONCE));
            self.visit(std::mem::replace(&mut start, end)..end, false, pay, |item| {
                if result.is_ok() {
                    result = visit(item);
                }
            });
        }
        result
    }

    /// See [`Table::spread`].
    pub fn spread(&self) -> usize {
        self.members.spread()
    }

    /// See [`Table::scan`].
    pub fn scan<'a>(
        &'a self,
        cursor: u64,
        pass_empty: impl Fn(),
        mut visit: impl FnMut(&'a Scored) -> bool,
    ) -> Option<u64> {
        self.members.scan(cursor, pass_empty, |member| visit(self.order.get(member.handle)))
    }

    /// See [`Table::walk`].
    pub fn walk<'a>(&'a self, walk: &mut Walk, mut visit: impl FnMut(&'a Scored) -> bool) {
        let item = |member: &Member| self.order.get(member.handle);
        let ahead = |member: &Member| prefetch(item(member), size_of::<Scored>());
        self.members.walk(walk, ahead, |member| visit(item(member)));
    }

    /// Sets a member's score or removes the member, and returns the score that it had.
    #[inline(always)]
    pub fn assign(&mut self, member: MemberKey, score: Option<Score>) -> Option<Score> {
        let MemberKey { key, lead } = member;
        let Some((place, handle)) = self.find(key) else {
            self.add(key, score?, lead);
            return None;
        };
        let old = self.order.get(handle).score;
        if score == Some(old) {
            return score;
        }
        let mut moved = Moved::new();
        self.members.at(place).handle = Handle::NOWHERE;
        let member = self.order.remove(handle, &mut moved).member;
        self.follow(&mut moved);
        if let Some(score) = score {
            let handle = self.order.insert(Scored { score, member }, lead, &mut moved);
            self.follow(&mut moved);
            self.members.at(place).handle = handle;
        } else {
            self.heap_bytes -= member.heap_bytes();
            self.members.remove(place);
            // More than a removal can free, so that it keeps up.
            for _ in 0..2 {
                if self.order.is_fragmented() {
                    self.order.compact(&mut moved);
                    self.follow(&mut moved);
                }
            }
        }
        Some(old)
    }

    /// See [`Tree::take_unpaid_work`].
    #[inline(always)]
    pub fn take_unpaid_work(&mut self) -> usize {
        self.order.take_unpaid_work()
    }

    #[inline(never)]
    fn add(&mut self, key: Key, score: Score, lead: Lead) {
        let (item, mut moved) = (Scored { score, member: Text::hashed(key) }, Moved::new());
        self.heap_bytes += item.member.heap_bytes();
        let handle = self.order.insert(item, lead, &mut moved);
        self.follow(&mut moved);
        self.members.insert(key.hash, Member::new(key.hash, handle));
    }

    /// Corrects the buckets of items that the tree has moved.
    #[inline(always)]
    fn follow(&mut self, moved: &mut Moved) {
        if !moved.is_empty() {
            self.follow_all(std::mem::take(moved));
        }
    }

    #[cold]
    fn follow_all(&mut self, moved: Moved) {
        let hash = |&(_, to): &(_, Handle)| self.order.get(to).member.hash(self.members.seed());
        let hashes: Vec<_> = moved.iter().map(hash).collect();
        hashes.iter().for_each(|&hash| self.members.prefetch_bucket(hash));
        for (hash, (from, to)) in hashes.into_iter().zip(moved) {
            let bucket = self.members.find_by(hash, |member| member.handle == from);
            let place = bucket.expect("every item has a bucket").0;
            self.members.at(place).handle = to;
        }
    }

    #[inline]
    pub fn prefetch_segment(&self, hash: u64) {
        self.members.prefetch_segment(hash);
    }

    #[inline(always)]
    pub fn prefetch_bucket(&self, hash: u64) {
        self.members.prefetch_bucket(hash);
    }

    /// Where the member that most likely has this hash is.
    #[inline]
    pub fn likely(&self, hash: u64) -> Option<(Place, Handle)> {
        let found = self.members.find_by(hash, |member| member.top == top_of(hash));
        found.map(|(place, member)| (place, member.handle))
    }

    #[inline]
    pub fn tree(&self) -> &Tree {
        &self.order
    }
}
