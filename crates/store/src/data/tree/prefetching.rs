//! Prefetching in a tree, one step at a time.

use super::{Handle, Lead, Node, Scored, Tree};

impl Node {
    #[inline(always)]
    pub fn is_leaf(self) -> bool {
        self.height == 0
    }

    /// For a leaf.
    #[inline(always)]
    pub fn lead(self) -> Lead {
        Lead(self.id)
    }
}

impl Tree {
    /// Prefetches an item and the head of its leaf.
    #[inline(always)]
    pub fn prefetch_item(&self, handle: Handle) {
        self.leaves.prefetch_head(handle.leaf());
        self.leaves.prefetch_item(handle);
    }

    /// Prefetches all of an item's leaf, as a rank needs.
    #[inline(always)]
    pub fn prefetch_leaf(&self, handle: Handle) {
        self.prefetch_for_visit(Node { id: handle.leaf(), height: 0 });
    }

    /// Prefetches the first step of a climb from an item, and returns the item.
    #[inline(always)]
    pub fn prefetch_climb(&self, handle: Handle) -> Option<&Scored> {
        let (head, item) = self.leaves.peek(handle)?;
        if let Some((parent, _)) = head.link.get() {
            self.inners.get(parent as usize)?.prefetch_counts();
        }
        Some(item)
    }

    #[inline(always)]
    pub fn root(&self) -> Node {
        self.root
    }

    /// The child of an inner node that a digest belongs under. If floors share the digest, `item`
    /// is asked for the whole item.
    #[inline(always)]
    pub fn step_towards(
        &self,
        node: Node,
        digest: u128,
        item: impl FnOnce() -> Option<Scored>,
    ) -> Node {
        let inner = &self.inners[node.id as usize];
        let mut branch = inner.branch_near(digest);
        if inner.columns.digests[branch] == digest {
            branch = item().map_or(branch, |item| inner.branch_for(&item, digest));
        }
        self.child(node, branch)
    }

    /// Prefetches what a step from this inner node reads.
    #[inline(always)]
    pub fn prefetch_for_search(&self, node: Node) {
        self.inners[node.id as usize].prefetch_for_search();
    }

    #[inline(always)]
    pub fn prefetch_head(&self, Lead(leaf): Lead) {
        self.leaves.prefetch_head(leaf);
    }

    /// Prefetches the place that an item would be put in.
    #[inline(always)]
    pub fn prefetch_vacancy(&self, Lead(leaf): Lead) {
        self.leaves.prefetch_vacancy(leaf);
    }

    #[inline(always)]
    pub(super) fn prefetch_for_visit(&self, node: Node) {
        if node.height == 0 {
            self.leaves.prefetch_head(node.id);
            self.leaves.prefetch_items(node.id);
        } else if let Some(inner) = self.inners.get(node.id as usize) {
            inner.prefetch_counts();
        }
    }
}
