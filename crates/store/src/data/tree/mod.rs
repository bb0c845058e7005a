//! The order of a sorted set: a B+tree whose branches count the items under them.
//!
//! Searching is what costs, so the tree searches only to insert. Its owner keeps each item's
//! [`Handle`], and every node knows its parent: a rank or a removal starts at the item and climbs.
//! Nodes are never merged. The owner empties a sparse leaf by inserting its items again, and a
//! node is freed when it is empty.

mod arena;
mod node;

use std::num::NonZero;
use std::ops::Range;

use self::arena::Arena;
use self::node::{BRANCHES, Branch, Inner, LEAF_ITEMS, Leaf, NO_PARENT};
use super::{Scored, prefetch};

/// A leaf with no more items than this is sparse.
const SPARSE_ITEMS: usize = LEAF_ITEMS / 6;
/// A node with fewer items than this under it is visited too seldom to stay cached.
const COLD_BELOW_ITEMS: u32 = if cfg!(test) { 20 } else { 20_000 };

/// Where an item is: a leaf, and a place in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Handle(NonZero<u32>);

impl Handle {
    /// The handle of no item.
    pub const NOWHERE: Handle = Handle(NonZero::<u32>::MAX);

    #[inline]
    fn new(leaf: u32, place: u8) -> Handle {
        let bits = leaf.checked_mul(32).expect("a sorted set has under 2^27 leaves");
        Handle(NonZero::<u32>::MIN.saturating_add(bits + u32::from(place)))
    }

    #[inline]
    fn split(self) -> (u32, u8) {
        ((self.0.get() - 1) / 32, ((self.0.get() - 1) % 32) as u8)
    }
}

/// A node and its height. Leaves are at height 0.
#[derive(Clone, Copy, Debug, Default)]
pub struct Node {
    id: u32,
    height: u32,
}

pub struct Tree {
    root: Node,
    leaves: Arena<Leaf>,
    inners: Arena<Inner>,
}

impl Tree {
    pub fn new() -> Tree {
        let mut leaves = Arena::EMPTY;
        Tree { root: Node { id: leaves.add(Leaf::new()), height: 0 }, leaves, inners: Arena::EMPTY }
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.leaves.memory_bytes() + self.inners.memory_bytes()
    }

    #[inline(always)]
    pub fn get(&self, handle: Handle) -> &Scored {
        let (leaf, place) = handle.split();
        &self.leaves[leaf].items[usize::from(place)]
    }

    /// How many items come before this one.
    #[inline]
    pub fn rank(&self, handle: Handle) -> usize {
        let (leaf, place) = handle.split();
        let mut rank = self.leaves[leaf].rank_of(place);
        let (mut child, mut parent) = (leaf, self.leaves[leaf].parent);
        while parent != NO_PARENT {
            let inner = &self.inners[parent];
            rank += inner.count_before(inner.branch_of(child));
            (child, parent) = (parent, inner.parent);
        }
        rank
    }

    /// How many items are `before`, which must hold of a prefix of the order.
    pub fn count_while(&self, before: impl Fn(&Scored) -> bool) -> usize {
        let (mut id, mut count) = (self.root.id, 0);
        for _ in 0..self.root.height {
            let inner = &self.inners[id];
            let branch = inner.last_branch_while(&before);
            count += inner.count_before(branch);
            id = inner.children[branch];
        }
        count + self.leaves[id].count_while(before)
    }

    /// Adds an item. If others must make way, `moved` gets their old handles and their new ones.
    #[inline]
    pub fn insert(&mut self, item: Scored, moved: &mut Vec<(Handle, Handle)>) -> Handle {
        loop {
            let mut id = self.root.id;
            for _ in 0..self.root.height {
                let inner = &mut self.inners[id];
                let branch = inner.branch_for(&item);
                inner.counts[branch] += 1;
                id = inner.children[branch];
            }
            let leaf = &mut self.leaves[id];
            let rank = leaf.count_while(|other| other.precedes(&item));
            if leaf.len() < LEAF_ITEMS {
                return Handle::new(id, leaf.insert(rank, item));
            }
            self.uncount(id);
            // Items that arrive in order, as from a snapshot, should leave fuller leaves behind.
            let kept =
                if rank == LEAF_ITEMS { LEAF_ITEMS - SPARSE_ITEMS - 1 } else { LEAF_ITEMS / 2 };
            self.split_leaf(id, kept, moved);
        }
    }

    /// Takes an item out. The handles of the others stay good.
    #[inline]
    pub fn remove(&mut self, handle: Handle) -> Scored {
        let (id, place) = handle.split();
        let leaf = &mut self.leaves[id];
        let (item, emptied) = (leaf.remove(place), leaf.len() == 0);
        self.uncount(id);
        if emptied && self.root.height > 0 {
            self.leaves.release(id);
            self.unlink(Node { id, height: 0 });
        }
        item
    }

    /// The other items in this one's leaf, if without it they would be too few to deserve a leaf.
    #[inline]
    pub fn stragglers(&self, handle: Handle) -> Vec<Handle> {
        let (id, leaf) = (handle.split().0, &self.leaves[handle.split().0]);
        if leaf.len() > SPARSE_ITEMS + 1 || self.root.height == 0 {
            return Vec::new();
        }
        let all = (0..leaf.len()).map(|rank| Handle::new(id, leaf.place_at(rank)));
        all.filter(|&other| other != handle).collect()
    }

    /// Takes one from every count above a leaf.
    #[inline(always)]
    fn uncount(&mut self, leaf: u32) {
        let (mut child, mut parent) = (leaf, self.leaves[leaf].parent);
        while parent != NO_PARENT {
            let inner = &mut self.inners[parent];
            inner.counts[inner.branch_of(child)] -= 1;
            (child, parent) = (parent, inner.parent);
        }
    }

    #[cold]
    fn split_leaf(&mut self, id: u32, kept: usize, moved: &mut Vec<(Handle, Handle)>) {
        let upper = self.leaves.add(Leaf::new());
        moved.reserve(LEAF_ITEMS - kept);
        for rank in 0..LEAF_ITEMS - kept {
            let from = self.leaves[id].place_at(kept);
            let item = self.leaves[id].remove(from);
            let to = self.leaves[upper].insert(rank, item);
            moved.push((Handle::new(id, from), Handle::new(upper, to)));
        }
        let floor = self.leaves[upper].item_at(0).clone();
        let branch = Branch { floor, child: upper, count: (LEAF_ITEMS - kept) as u32 };
        self.add_sibling(Node { id, height: 0 }, kept as u32, branch);
    }

    /// Links in `upper`, which was split off `node` and left it with `kept` items.
    fn add_sibling(&mut self, node: Node, kept: u32, upper: Branch) {
        let height = node.height + 1;
        if node.height == self.root.height {
            let mut root = Inner::new();
            root.insert(0, Branch { floor: Scored::VACANT, child: node.id, count: kept });
            self.root = Node { id: self.inners.add(root), height };
            *self.parent(node) = self.root.id;
        }
        let parent = *self.parent(node);
        *self.parent(Node { id: upper.child, ..node }) = parent;
        let inner = &mut self.inners[parent];
        let branch = inner.branch_of(node.id);
        inner.counts[branch] = kept;
        inner.insert(branch + 1, upper);
        if inner.len == BRANCHES {
            self.split_inner(Node { id: parent, height });
        }
    }

    fn split_inner(&mut self, node: Node) {
        let (lower, mut upper) = (&mut self.inners[node.id], Inner::new());
        let mut taken: Vec<_> = (BRANCHES / 2..BRANCHES).rev().map(|at| lower.remove(at)).collect();
        let floor = taken[taken.len() - 1].floor.clone();
        while let Some(branch) = taken.pop() {
            upper.insert(upper.len, branch);
        }
        let (kept, count) = (lower.counts.iter().sum(), upper.counts.iter().sum());
        let child = self.inners.add(upper);
        for branch in 0..BRANCHES / 2 {
            *self.parent(self.child(Node { id: child, ..node }, branch)) = child;
        }
        self.add_sibling(node, kept, Branch { floor, child, count });
    }

    /// Drops an empty node from its parent.
    #[cold]
    fn unlink(&mut self, node: Node) {
        let parent = *self.parent(node);
        let inner = &mut self.inners[parent];
        inner.remove(inner.branch_of(node.id));
        if inner.len == 0 {
            // Not the root, which has two branches or more.
            self.inners.release(parent);
            return self.unlink(Node { id: parent, height: node.height + 1 });
        }
        while self.root.height > 0 && self.inners[self.root.id].len == 1 {
            self.inners.release(self.root.id);
            self.root = self.child(self.root, 0);
            *self.parent(self.root) = NO_PARENT;
        }
    }

    #[inline]
    fn child(&self, node: Node, branch: usize) -> Node {
        Node { id: self.inners[node.id].children[branch], height: node.height - 1 }
    }

    #[inline]
    fn parent(&mut self, node: Node) -> &mut u32 {
        match node.height {
            0 => &mut self.leaves[node.id].parent,
            _ => &mut self.inners[node.id].parent,
        }
    }

    /// Visits the items with these ranks, upward or downward.
    pub fn visit<'a>(
        &'a self,
        ranks: Range<usize>,
        down: bool,
        visit: &mut impl FnMut(&'a Scored),
    ) {
        if !ranks.is_empty() {
            self.visit_under(self.root, ranks, down, visit);
        }
    }

    fn visit_under<'a>(
        &'a self,
        node: Node,
        ranks: Range<usize>,
        down: bool,
        visit: &mut impl FnMut(&'a Scored),
    ) {
        if node.height == 0 {
            let items = ranks.map(|rank| self.leaves[node.id].item_at(rank));
            return if down { items.rev().for_each(visit) } else { items.for_each(visit) };
        }
        let inner = &self.inners[node.id];
        let mut edge = if down { inner.count_before(BRANCHES) } else { 0 };
        for step in 0..inner.len {
            let branch = if down { inner.len - 1 - step } else { step };
            let count = inner.counts[branch] as usize;
            let start = if down { edge - count } else { edge };
            let end = start + count;
            if start < ranks.end && ranks.start < end {
                let inside = ranks.start.saturating_sub(start)..ranks.end.min(end) - start;
                self.prefetch_node(self.child(node, branch));
                self.visit_under(self.child(node, branch), inside, down, visit);
            }
            edge = if down { start } else { end };
            if (down && edge <= ranks.start) || (!down && edge >= ranks.end) {
                break;
            }
        }
    }
}

/// Prefetching. Handles and nodes given here may be out of date, or another tree's.
impl Tree {
    /// Prefetches an item and the head of its leaf.
    #[inline]
    pub fn prefetch_item(&self, handle: Handle) {
        let (leaf, place) = handle.split();
        if let Some(leaf) = self.leaves.get(leaf) {
            let item = leaf.items.as_ptr().wrapping_add(place.into());
            prefetch(leaf, 1);
            prefetch(item, 1);
            prefetch(item.wrapping_byte_add(size_of::<Scored>() - 1), 1);
        }
    }

    /// Prefetches the first step of a climb from an item, and returns the item.
    #[inline]
    pub fn prefetch_climb(&self, handle: Handle) -> Option<&Scored> {
        let (leaf, place) = handle.split();
        let leaf = self.leaves.get(leaf)?;
        if let Some(parent) = self.inners.get(leaf.parent) {
            parent.prefetch_for_climb();
        }
        leaf.items.get(usize::from(place))
    }

    /// Descends towards `item`, from a node or the root, to the next node that is unlikely to be
    /// cached. Prefetches that, and returns it unless it is a leaf.
    #[inline]
    pub fn scout(&self, from: Option<Node>, item: &Scored) -> Option<Node> {
        let mut node = from.unwrap_or(self.root);
        while node.height > 0 {
            let inner = self.inners.get(node.id)?;
            let branch = inner.branch_for(item);
            node = Node { id: inner.children[branch], height: node.height - 1 };
            if inner.counts[branch] < COLD_BELOW_ITEMS {
                break;
            }
        }
        self.prefetch_node(node);
        (node.height > 0).then_some(node)
    }

    #[inline]
    fn prefetch_node(&self, node: Node) {
        if node.height > 0 {
            self.inners.get(node.id).inspect(|inner| inner.prefetch_for_search());
        } else if let Some(leaf) = self.leaves.get(node.id) {
            prefetch(leaf, size_of::<Leaf>());
        }
    }
}
