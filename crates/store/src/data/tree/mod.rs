//! The order of a sorted set: a B+tree whose branches count the items under them.
//!
//! Searching is what costs, so the tree hardly searches. Its owner keeps each item's [`Handle`],
//! and every node knows where it hangs: a rank or a removal starts at the item and climbs. So does
//! an insertion, if it is told the leaf, which prefetching has usually found already.

mod inner;
mod leaves;
mod prefetching;
mod reshape;

use std::collections::BTreeSet;
use std::ops::Range;

use self::inner::{BRANCHES, Columns, Inner, Link};
use self::leaves::Leaves;
pub use self::leaves::{Handle, Pay};
use super::{Region, Scored};

/// Items that changed places: the handle that each had, and the one that it has.
pub type Moved = Vec<(Handle, Handle)>;

/// A node and its height. Leaves are at height 0.
#[derive(Clone, Copy, Debug, Default)]
pub struct Node {
    id: u32,
    height: u32,
}

/// A guess at the leaf where an item belongs. It is checked, so any guess is safe.
#[derive(Clone, Copy, Debug)]
pub struct Lead(u32);

impl Lead {
    pub const NONE: Lead = Lead(u32::MAX);
}

pub struct Tree {
    root: Node,
    leaves: Leaves,
    inners: Vec<Inner>,
    free_inners: BTreeSet<u32>,
    /// What the floors' names take. Each is a copy, and may outlive its member.
    floor_bytes: usize,
}

impl Tree {
    pub fn new(region: &Region) -> Tree {
        let (inners, free_inners) = (Vec::new(), BTreeSet::new());
        let leaves = Leaves::new(region);
        Tree { root: Node::default(), leaves, inners, free_inners, floor_bytes: 0 }
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        let inner_bytes = self.inners.len() * (size_of::<Inner>() + size_of::<Columns>());
        self.leaves.memory_bytes() + inner_bytes + self.floor_bytes
    }

    #[inline(always)]
    pub fn get(&self, handle: Handle) -> &Scored {
        self.leaves.item(handle)
    }

    /// How many items come before this one.
    #[inline]
    pub fn rank(&self, handle: Handle) -> usize {
        let above = self.climb(self.leaves.heads[handle.leaf()].link);
        let before = above.map(|(inner, branch)| inner.count_before(branch));
        before.sum::<usize>() + self.leaves.rank(handle)
    }

    /// Each node above this link, with the branch that leads down to it.
    #[inline(always)]
    fn climb(&self, mut link: Link) -> impl Iterator<Item = (&Inner, usize)> {
        std::iter::from_fn(move || {
            let (parent, branch) = link.get()?;
            let inner = &self.inners[parent as usize];
            link = inner.link;
            Some((inner, branch))
        })
    }

    /// How many items are `before`, which must hold of a prefix of the order.
    pub fn count_while(&self, before: impl Fn(&Scored) -> bool) -> usize {
        let (mut id, mut count) = (self.root.id, 0);
        for _ in 0..self.root.height {
            let inner = &self.inners[id as usize];
            let branch = inner.last_branch_while(&before);
            count += inner.count_before(branch);
            id = inner.columns.children[branch];
        }
        count + self.leaves.count(id, before)
    }

    /// Adds an item. Others may have to make way.
    #[inline(always)]
    pub fn insert(&mut self, item: Scored, Lead(guess): Lead, moved: &mut Moved) -> Handle {
        let mut leaf = if self.belongs_in(guess, &item) { guess } else { self.leaf_for(&item) };
        if self.leaves.heads[leaf].is_full() {
            leaf = self.make_room(leaf, &item, moved);
        }
        self.recount(leaf, 1);
        self.leaves.put(leaf, item)
    }

    /// Takes an item out. Others may move, if that leaves their leaf sparse.
    #[inline(always)]
    pub fn remove(&mut self, handle: Handle, moved: &mut Moved) -> Scored {
        let item = self.leaves.take(handle);
        self.recount(handle.leaf(), -1);
        self.mend_if_sparse(handle.leaf(), moved);
        item
    }

    /// The work of the changes since the last call, as far as it depends on other items' lengths.
    #[inline(always)]
    pub fn take_unpaid_work(&mut self) -> usize {
        std::mem::take(&mut self.leaves.unpaid_work)
    }

    /// Climbs until it has met the floor below the leaf and the one above.
    #[inline(always)]
    fn belongs_in(&self, leaf: u32, item: &Scored) -> bool {
        // Only a leaf with items in it is sure to be part of the tree.
        let Some(head) = self.leaves.heads.get(leaf).filter(|head| !head.is_empty()) else {
            return false;
        };
        let (digest, mut met_lower, mut met_upper) = (item.digest(), false, false);
        for (inner, branch) in self.climb(head.link) {
            let (has_lower, has_upper) = (branch > 0, branch + 1 < inner.len());
            if (has_lower && !inner.reaches(branch, item, digest))
                || (has_upper && inner.reaches(branch + 1, item, digest))
            {
                return false;
            }
            (met_lower, met_upper) = (met_lower | has_lower, met_upper | has_upper);
            if met_lower & met_upper {
                break;
            }
        }
        true
    }

    #[inline(never)]
    fn leaf_for(&self, item: &Scored) -> u32 {
        let digest = item.digest();
        (0..self.root.height).fold(self.root.id, |id, _| {
            let inner = &self.inners[id as usize];
            inner.columns.children[inner.branch_for(item, digest)]
        })
    }

    /// Changes every count above a leaf.
    #[inline(always)]
    fn recount(&mut self, leaf: u32, change: i32) {
        let mut link = self.leaves.heads[leaf].link;
        while let Some((parent, branch)) = link.get() {
            let inner = &mut self.inners[parent as usize];
            inner.columns.counts[branch] = inner.columns.counts[branch].wrapping_add_signed(change);
            link = inner.link;
        }
    }

    #[inline(always)]
    fn child(&self, node: Node, branch: usize) -> Node {
        let id = self.inners[node.id as usize].columns.children[branch];
        Node { id, height: node.height - 1 }
    }

    /// Visits the items with these ranks, upward or downward.
    pub fn visit<'a>(
        &'a self,
        ranks: Range<usize>,
        down: bool,
        pay: Pay,
        visit: &mut impl FnMut(&'a Scored),
    ) {
        if !ranks.is_empty() {
            self.visit_under(self.root, ranks, down, pay, visit);
        }
    }

    fn visit_under<'a>(
        &'a self,
        node: Node,
        ranks: Range<usize>,
        down: bool,
        pay: Pay,
        visit: &mut impl FnMut(&'a Scored),
    ) {
        if node.height == 0 {
            let items = ranks.map(self.leaves.sorted(node.id, pay)).map(|handle| self.get(handle));
            return if down { items.rev().for_each(visit) } else { items.for_each(visit) };
        }
        let inner = &self.inners[node.id as usize];
        let nth = |step: usize| if down { inner.len() - 1 - step } else { step };
        let mut edge = if down { inner.count_before(BRANCHES) } else { 0 };
        let mut is_first = true;
        for step in 0..inner.len() {
            let count = inner.columns.counts[nth(step)] as usize;
            let start = if down { edge - count } else { edge };
            let end = start + count;
            edge = if down { start } else { end };
            let is_last = if down { edge <= ranks.start } else { edge >= ranks.end };
            if start < ranks.end && ranks.start < end {
                let child = self.child(node, nth(step));
                if std::mem::take(&mut is_first) {
                    self.prefetch_for_visit(child);
                }
                if !is_last && step + 1 < inner.len() {
                    self.prefetch_for_visit(self.child(node, nth(step + 1)));
                }
                let inside = ranks.start.saturating_sub(start)..ranks.end.min(end) - start;
                self.visit_under(child, inside, down, pay, visit);
            }
            if is_last {
                break;
            }
        }
    }
}
