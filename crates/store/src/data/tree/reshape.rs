//! Keeping nodes well filled. A full leaf spills into a neighbour or splits, and a sparse one merges.
//! Inner nodes are never merged: one is freed when its last branch goes. Free nodes are
//! filled from the end, so that a tree that shrinks gives its memory back.

use super::inner::{BRANCHES, Branch, Inner, Link};
use super::leaves::LEAF_ITEMS;
use super::{Handle, Moved, Node, Scored, Tree};

/// A leaf with no more items than this looks for a neighbour to join.
const SPARSE_ITEMS: u32 = LEAF_ITEMS as u32 * 7 / 16;
/// How full a merge may make a leaf, and how full items that arrive in order leave one.
const ROOMY_ITEMS: usize = LEAF_ITEMS * 7 / 8;
/// A leaf with no more items than this takes some from a full neighbour, which then need not split.
const TAKER_ITEMS: u32 = LEAF_ITEMS as u32 - 4;

impl Tree {
    /// Fills a new tree with items that are in order. `placed` is told each one's label and handle.
    pub fn fill<T>(&mut self, items: Vec<(Scored, T)>, mut placed: impl FnMut(T, Handle)) {
        let (mut items, mut leaf) = (items.into_iter(), self.root.id);
        loop {
            for (item, label) in items.by_ref().take(ROOMY_ITEMS) {
                placed(label, self.leaves.put(leaf, item));
            }
            let Some((floor, _)) = items.as_slice().first() else { return };
            let (child, count) = (self.leaves.add(), items.len().min(ROOMY_ITEMS) as u32);
            // As if the last leaf had been given them too, and had then split.
            self.recount(leaf, count as i32);
            let branch = Branch { floor: floor.clone(), child, count };
            self.add_sibling(Node { id: leaf, height: 0 }, ROOMY_ITEMS as u32, branch);
            leaf = child;
        }
    }

    /// Takes items out of a full leaf, and returns the leaf where `item` then belongs.
    #[cold]
    pub(super) fn make_room(&mut self, leaf: u32, item: &Scored, moved: &mut Moved) -> u32 {
        self.spill(leaf, item, moved).unwrap_or_else(|| self.split_leaf(leaf, item, moved))
    }

    /// Evens a full leaf out with its smaller neighbour, if that has room enough.
    fn spill(&mut self, leaf: u32, item: &Scored, moved: &mut Moved) -> Option<u32> {
        let (parent, branch) = self.leaves.heads[leaf].link.get()?;
        let inner = &mut self.inners[parent as usize];
        let (count, other) = inner.smaller_neighbour(branch).filter(|it| it.0 <= TAKER_ITEMS)?;
        let (neighbour, given) = (inner.columns.children[other], (LEAF_ITEMS - count as usize) / 2);
        self.leaves.prefetch_items(neighbour);
        let (at, kept) = (self.leaves.sorted_for_change(leaf), LEAF_ITEMS - given);
        let (ranks, floor, lower, upper) = match other < branch {
            true => (0..given, given, neighbour, leaf),
            false => (kept..LEAF_ITEMS, kept, leaf, neighbour),
        };
        let floor = self.leaves.copy_for_change(at(floor));
        let home = if item.precedes(&floor) { lower } else { upper };
        self.floor_bytes += floor.member.heap_bytes();
        self.floor_bytes -= inner.set_floor(branch.max(other), floor).member.heap_bytes();
        inner.columns.counts[branch] -= given as u32;
        inner.columns.counts[other] += given as u32;
        moved.extend(ranks.map(|rank| self.leaves.transfer(at(rank), neighbour)));
        Some(home)
    }

    /// Splits a full leaf, and returns the half where `item` belongs.
    fn split_leaf(&mut self, leaf: u32, item: &Scored, moved: &mut Moved) -> u32 {
        if let Some((parent, _)) = self.leaves.heads[leaf].link.get() {
            self.inners[parent as usize].prefetch_all();
        }
        let upper = self.leaves.add();
        self.leaves.prefetch_items(upper);
        let (at, len) = (self.leaves.sorted_for_change(leaf), LEAF_ITEMS);
        let is_append = self.get(at(len - 1)).precedes(item);
        let kept = if is_append { ROOMY_ITEMS } else { len / 2 };
        let floor = self.leaves.copy_for_change(at(kept));
        let half = if item.precedes(&floor) { leaf } else { upper };
        moved.extend((kept..len).map(|rank| self.leaves.transfer(at(rank), upper)));
        let branch = Branch { floor, child: upper, count: (len - kept) as u32 };
        self.add_sibling(Node { id: leaf, height: 0 }, kept as u32, branch);
        half
    }

    /// Links in `upper`, which was split off `node` and left it with `kept` items.
    fn add_sibling(&mut self, node: Node, kept: u32, upper: Branch) {
        let height = node.height + 1;
        let (id, branch) = self.link(node).get().unwrap_or_else(|| {
            let mut root = Inner::new(self.leaves.region());
            root.insert(0, Branch { floor: Scored::VACANT, child: node.id, count: kept });
            self.root = Node { id: self.add_inner(root), height };
            self.relink(self.root, 0);
            (self.root.id, 0)
        });
        let inner = &mut self.inners[id as usize];
        inner.columns.counts[branch] = kept;
        self.floor_bytes += upper.floor.member.heap_bytes();
        inner.insert(branch + 1, upper);
        let is_full = inner.len() == BRANCHES;
        self.relink(Node { id, height }, branch + 1);
        if is_full {
            let is_append = branch + 2 == BRANCHES;
            self.split_inner(Node { id, height }, BRANCHES * if is_append { 3 } else { 2 } / 4);
        }
    }

    fn split_inner(&mut self, node: Node, kept_branches: usize) {
        let (lower, mut upper) =
            (&mut self.inners[node.id as usize], Inner::new(self.leaves.region()));
        let mut taken: Vec<_> =
            (kept_branches..BRANCHES).rev().map(|at| lower.remove(at)).collect();
        let floor = taken[taken.len() - 1].floor.clone();
        while let Some(branch) = taken.pop() {
            upper.insert(upper.len(), branch);
        }
        let [kept, count] = [&*lower, &upper].map(|half| half.count_before(BRANCHES) as u32);
        let child = self.add_inner(upper);
        self.relink(Node { id: child, ..node }, 0);
        self.add_sibling(node, kept, Branch { floor, child, count });
    }

    fn add_inner(&mut self, inner: Inner) -> u32 {
        if let Some(id) = self.free_inners.pop_first() {
            self.inners[id as usize] = inner;
            return id;
        }
        self.inners.push(inner);
        self.inners.len() as u32 - 1
    }

    #[inline(always)]
    pub(super) fn mend_if_sparse(&mut self, leaf: u32, moved: &mut Moved) {
        if let Some((parent, branch)) = self.leaves.heads[leaf].link.get()
            && self.inners[parent as usize].columns.counts[branch] <= SPARSE_ITEMS
        {
            self.mend(leaf, parent, branch, moved);
        }
    }

    /// Frees a sparse leaf if it is empty, or if its smaller neighbour has room for its items.
    #[inline(never)]
    fn mend(&mut self, leaf: u32, parent: u32, branch: usize, moved: &mut Moved) {
        let inner = &mut self.inners[parent as usize];
        let (own, mut dropped) = (inner.columns.counts[branch], branch);
        if own > 0 {
            let best = inner.smaller_neighbour(branch).map(|(count, other)| (own + count, other));
            let Some((count, other)) = best.filter(|&(count, _)| count as usize <= ROOMY_ITEMS)
            else {
                return;
            };
            inner.prefetch_all();
            self.leaves.prefetch_items(leaf);
            let survivor = inner.columns.children[other];
            self.leaves.prefetch_items(survivor);
            // The lower of the two branches has the right floor for both.
            let lower = branch.min(other);
            (inner.columns.children[lower], inner.columns.counts[lower]) = (survivor, count);
            self.leaves.heads[survivor].link = Link::new(parent, lower);
            let handles = self.leaves.handles(leaf);
            moved.extend(handles.map(|from| self.leaves.transfer(from, survivor)));
            dropped = lower + 1;
        }
        self.leaves.release(leaf);
        self.drop_branch(Node { id: parent, height: 1 }, dropped);
    }

    fn drop_branch(&mut self, node: Node, branch: usize) {
        let inner = &mut self.inners[node.id as usize];
        self.floor_bytes -= inner.remove(branch).floor.member.heap_bytes();
        if inner.len() == 0 {
            let (id, branch) = inner.link.get().expect("the root has two branches or more");
            self.free_inners.insert(node.id);
            return self.drop_branch(Node { id, height: node.height + 1 }, branch);
        }
        self.relink(node, branch);
        while self.root.height > 0 && self.inners[self.root.id as usize].len() == 1 {
            self.free_inners.insert(self.root.id);
            let Branch { floor, child, .. } = self.inners[self.root.id as usize].remove(0);
            self.floor_bytes -= floor.member.heap_bytes();
            self.root = Node { id: child, height: self.root.height - 1 };
            *self.link(self.root) = Link::ROOT;
        }
    }

    /// Whether [`compact`](Self::compact) has anything to do.
    #[inline(always)]
    pub fn is_fragmented(&self) -> bool {
        self.leaves.has_too_many_free() || !self.free_inners.is_empty()
    }

    /// Gives back the memory of one leaf and one inner node at most.
    #[cold]
    pub fn compact(&mut self, moved: &mut Moved) {
        if self.leaves.has_too_many_free()
            && let Some(id) = self.leaves.drop_last(moved)
        {
            self.rehang(Node { id, height: 0 });
        }
        let Some(id) = self.free_inners.pop_last() else { return };
        self.inners.swap_remove(id as usize);
        if self.inners.len() <= self.inners.capacity() / 4 {
            self.inners.shrink_to(2 * self.inners.len());
        }
        // It was the last free one, so a node that has taken its place is in use.
        if let Some(&Inner { link, .. }) = self.inners.get(id as usize) {
            let node = Node { id, height: self.root.height - self.climb(link).count() as u32 };
            self.rehang(node);
            self.relink(node, 0);
        }
    }

    /// Tells a node's parent the id that the node now has.
    fn rehang(&mut self, node: Node) {
        match self.link(node).get() {
            Some((parent, branch)) => {
                self.inners[parent as usize].columns.children[branch] = node.id
            }
            None => self.root = node,
        }
    }

    /// Tells a node's children, from this branch on, where they hang.
    fn relink(&mut self, node: Node, from: usize) {
        let branches = from..self.inners[node.id as usize].len();
        if node.height == 1 {
            branches.clone().for_each(|at| self.leaves.prefetch_head(self.child(node, at).id));
        }
        for branch in branches {
            *self.link(self.child(node, branch)) = Link::new(node.id, branch);
        }
    }

    #[inline]
    fn link(&mut self, node: Node) -> &mut Link {
        match node.height {
            0 => &mut self.leaves.heads[node.id].link,
            _ => &mut self.inners[node.id as usize].link,
        }
    }
}
