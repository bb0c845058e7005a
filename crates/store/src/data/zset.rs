//! A sorted set: a table from member to score, and a [`Tree`] in order of score, then member.

use std::ops::Range;

use super::table::Slot;
use super::text::Text;
use super::tree::Tree;
use super::{Score, Scored, Table};

/// An item's share of the tree, with spare places and branches.
const TREE_ITEM_BYTES: usize = 36;

struct Member {
    item: Scored,
    tag: u16,
}

impl Slot for Member {
    #[inline]
    fn tag(&self) -> u16 {
        self.tag
    }

    #[inline]
    fn name(&self) -> &[u8] {
        self.item.member.as_bytes()
    }
}

pub struct Zset {
    members: Table<Member>,
    order: Tree,
    heap_bytes: usize,
}

impl Zset {
    pub fn new(seed: u64) -> Self {
        Zset { members: Table::new(seed), order: Tree::EMPTY, heap_bytes: 0 }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.members.len()
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.members.memory_bytes() + self.len() * TREE_ITEM_BYTES + self.heap_bytes
    }

    #[inline]
    pub fn get(&self, member: &[u8]) -> Option<&Scored> {
        self.members.get(self.members.key(member)).map(|member| &member.item)
    }

    #[inline]
    pub fn score(&self, member: &[u8]) -> Option<Score> {
        self.get(member).map(|item| item.score)
    }

    /// How many members come before `item`.
    #[inline]
    pub fn rank(&self, item: &Scored) -> usize {
        self.order.count_while(|other| other.precedes(item))
    }

    /// How many members are `before`, which must hold of a prefix of the order.
    pub fn count_while(&self, before: impl Fn(&Scored) -> bool) -> usize {
        self.order.count_while(before)
    }

    pub fn visit<'a>(&'a self, ranks: Range<usize>, down: bool, mut visit: impl FnMut(&'a Scored)) {
        self.order.visit(ranks, down, &mut visit);
    }

    /// See [`Table::scan`].
    pub fn scan<'a>(
        &'a self,
        cursor: u64,
        mut visit: impl FnMut(&'a Scored) -> bool,
    ) -> Option<u64> {
        self.members.scan(cursor, |member| visit(&member.item))
    }

    /// Sets a member's score or removes the member, and returns the score that it had.
    pub fn assign(&mut self, member: &[u8], score: Option<Score>) -> Option<Score> {
        let key = self.members.key(member);
        let Some(place) = self.members.place(key) else {
            let item = Scored { score: score?, member: Text::new(member) };
            self.heap_bytes += 2 * item.member.heap_bytes();
            self.order.insert(item.clone());
            self.members.insert(key.hash, Member { item, tag: key.tag() });
            return None;
        };
        let held = &mut self.members.at(place).item;
        let old = held.score;
        if score != Some(old) {
            let Scored { member, .. } = self.order.remove(held);
            if let Some(score) = score {
                held.score = score;
                self.order.insert(Scored { score, member });
            } else {
                self.heap_bytes -= 2 * member.heap_bytes();
                self.members.remove(place);
            }
        }
        Some(old)
    }

    #[inline]
    pub fn prefetch_member(&self, hash: u64) {
        self.members.prefetch_slot(hash);
    }

    /// Prefetches the leaf that most likely holds the member with this hash.
    #[inline]
    pub fn prefetch_leaf(&self, hash: u64) {
        if let Some((_, member)) = self.members.find_by(hash, |_| true) {
            self.order.prefetch_leaf(&member.item);
        }
    }
}
