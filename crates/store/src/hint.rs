//! Prefetching. A shard is far larger than any cache, so a command's time goes in waiting for two
//! dependent loads: its key's bucket, then the entry. A batch asks for every bucket, then every entry,
//! and only then executes, so that the waits overlap. Even the directory and the segments that lead
//! to a bucket leave the cache, so they have stages too.
//!
//! Each stage is a short loop of its own. A prefetch holds up the processor until its address has
//! been translated, and only those that are a few hundred instructions apart are translated
//! together.
//!
//! A command on one member of a sorted set goes deeper: to the set, the member's bucket, the member,
//! and then level by level to the leaf that it will move to. What each stage finds is left in the
//! [`Hint`], so that the command checks a place instead of searching for it.

use arrayvec::ArrayVec;
use tidemark_command::{Command, parse_int};

use crate::data::{
    Collection, Entry, Handle, Key, MemberKey, Node, Score, Scored, Table, Text, Zset, prefetch,
};

/// The most commands that are prefetched together.
pub const MAX_BATCH: usize = 64;

/// How a command uses one member of a sorted set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reach {
    Key,
    /// `key member`
    Member,
    /// `key member`, and all its neighbours.
    Rank,
    /// `key score member`
    NewScore,
    /// `key amount member`
    AddedScore,
}

/// What a command is going to touch. One that is stale, or is another command's or another store's,
/// saves nothing and does no harm.
#[derive(Clone, Copy)]
pub struct Hint<'a> {
    /// Of the hashes.
    seed: u64,
    key: Key<'a>,
    member: MemberKey<'a>,
    /// The score or the amount, if it is a whole number.
    number: i64,
    reach: Reach,
    stages: u8,
}

impl<'a> Hint<'a> {
    pub const NONE: Hint<'static> = Hint::of_key(0, Key::NONE);

    #[inline(always)]
    pub(crate) fn of_command(seed: u64, command: Command<'a>) -> Self {
        let (mut args, reach) = (command.args(), crate::commands::definition(command).reach);
        let key = Key::new(args.next().unwrap_or_default(), seed);
        let number = match reach {
            Reach::Key => return Self::of_key(seed, key),
            Reach::Member | Reach::Rank => None,
            Reach::NewScore | Reach::AddedScore => args.next().and_then(parse_int),
        };
        Self::of_member(seed, key, args.next().unwrap_or_default(), reach, number.unwrap_or(0))
    }

    #[inline(always)]
    pub(crate) const fn of_key(seed: u64, key: Key<'a>) -> Self {
        let member = MemberKey::new(Key::NONE);
        Hint { seed, key, member, number: 0, reach: Reach::Key, stages: 1 }
    }

    #[inline(always)]
    pub(crate) fn of_member(
        seed: u64,
        key: Key<'a>,
        member: &'a [u8],
        reach: Reach,
        number: i64,
    ) -> Self {
        Hint { seed, key, member: MemberKey::new(Key::new(member, seed)), number, reach, stages: 3 }
    }

    #[inline(always)]
    pub(crate) fn hash(&self) -> u64 {
        self.key.hash
    }

    /// How many rounds of prefetching the command took after the first, as a measure of its cost.
    #[inline]
    pub fn stages(&self) -> u8 {
        self.stages
    }

    /// The hint, if its hashes are good for a store with this seed.
    #[inline(always)]
    pub(crate) fn for_seed(&self, seed: u64) -> &Self {
        if self.seed == seed { self } else { &Hint::NONE }
    }

    /// The key that was hashed, if `name` is those very bytes.
    #[inline(always)]
    pub(crate) fn key(&self, name: &[u8]) -> Option<Key<'a>> {
        std::ptr::eq(self.key.name, name).then_some(self.key)
    }

    #[inline(always)]
    pub(crate) fn own_key(&self) -> Key<'a> {
        self.key
    }

    #[inline(always)]
    pub(crate) fn member(&self) -> &MemberKey<'a> {
        &self.member
    }
}

/// Prefetches for each hint, in the table beside it. There are at most [`MAX_BATCH`].
pub(crate) fn prefetch_batch(tables: &[&Table<Entry>], hints: &mut [Hint]) {
    for (table, hint) in tables.iter().zip(&*hints) {
        table.prefetch_segment(hint.key.hash);
    }
    for (table, hint) in tables.iter().zip(&*hints) {
        table.prefetch_bucket(hint.key.hash);
    }
    let (mut entries, mut members) = (ArrayVec::<_, MAX_BATCH>::new(), 0u64);
    for (index, (table, hint)) in tables.iter().zip(&mut *hints).enumerate() {
        if let Some((place, entry)) = table.find_by(hint.key.hash, |_| true) {
            hint.key.guess = place;
            members |= u64::from(hint.reach != Reach::Key) << index;
            entries.push(entry);
        }
    }
    entries.iter().for_each(|entry| entry.prefetch_evenly());
    if members != 0 {
        prefetch_members(tables, hints, members);
    }
}

/// A command's way through a sorted set.
#[derive(Clone, Copy)]
struct Path<'s> {
    /// Of its hint.
    index: usize,
    zset: &'s Zset,
    handle: Option<Handle>,
}

/// The way down to the leaf that a member will move to.
struct Descent<'s> {
    path: Path<'s>,
    score: Score,
    digest: u128,
    node: Node,
}

/// `members` has a bit for each hint that names a member, and whose key has likely been found.
fn prefetch_members(tables: &[&Table<Entry>], hints: &mut [Hint], members: u64) {
    let mut paths = ArrayVec::<_, MAX_BATCH>::new();
    for index in set_bits(members) {
        if let Some(Collection::Zset(zset)) =
            tables[index].item(hints[index].key.guess).collection()
        {
            prefetch(zset, size_of::<Zset>());
            paths.push(Path { index, zset, handle: None });
        }
    }
    for path in &paths {
        path.zset.prefetch_segment(hints[path.index].member.key.hash);
    }
    for path in &paths {
        path.zset.prefetch_bucket(hints[path.index].member.key.hash);
    }
    for path in &mut paths {
        let key = &mut hints[path.index].member.key;
        if let Some((place, handle)) = path.zset.likely(key.hash) {
            (key.guess, path.handle) = (place, Some(handle));
        }
    }
    for path in &paths {
        let (tree, reach) = (path.zset.tree(), hints[path.index].reach);
        if matches!(reach, Reach::NewScore | Reach::AddedScore) && !tree.root().is_leaf() {
            tree.prefetch_for_search(tree.root());
        }
        match path.handle {
            Some(it) if reach == Reach::Rank => tree.prefetch_leaf(it),
            Some(it) => tree.prefetch_item(it),
            None => {}
        }
    }
    let mut descents = ArrayVec::<_, MAX_BATCH>::new();
    for &path in &paths {
        let (hint, tree) = (&hints[path.index], path.zset.tree());
        let old = path.handle.and_then(|handle| tree.prefetch_climb(handle));
        let base = match hint.reach {
            Reach::NewScore => 0.0,
            Reach::AddedScore => old.map_or(0.0, |item| item.score.get()),
            _ => continue,
        };
        if let Some(score) = Score::new(base + hint.number as f64) {
            let digest = score.digest(Text::prefix_of(hint.member.key.name));
            descents.push(Descent { path, score, digest, node: tree.root() });
        }
    }
    descend(&mut descents, hints);
}

/// Takes all the descents down a level at a time, and leaves each one's leaf in its hint.
fn descend(descents: &mut [Descent], hints: &mut [Hint]) {
    let above_leaves =
        descents.iter().enumerate().map(|(n, it)| u64::from(!it.node.is_leaf()) << n);
    let mut unfinished: u64 = above_leaves.sum();
    while unfinished != 0 {
        let round = unfinished;
        for n in set_bits(round) {
            let Descent { path, score, digest, node } = &mut descents[n];
            let tree = path.zset.tree();
            let whole =
                || Some(Scored { score: *score, member: tree.get(path.handle?).member.clone() });
            *node = tree.step_towards(*node, *digest, whole);
            unfinished ^= u64::from(node.is_leaf()) << n;
        }
        for n in set_bits(unfinished) {
            descents[n].path.zset.tree().prefetch_for_search(descents[n].node);
        }
    }
    for Descent { path, node, .. } in &*descents {
        let hint = &mut hints[path.index];
        (hint.member.lead, hint.stages) = (node.lead(), hint.stages + 2);
        path.zset.tree().prefetch_head(node.lead());
    }
    for Descent { path, node, .. } in &*descents {
        path.zset.tree().prefetch_vacancy(node.lead());
    }
}

/// The positions of the bits that are set, lowest first.
#[inline(always)]
pub fn set_bits(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let position = (bits != 0).then(|| bits.trailing_zeros() as usize)?;
        bits &= bits - 1;
        Some(position)
    })
}
