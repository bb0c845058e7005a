//! Prefetching in a tree. Handles and nodes given here may be out of date, or another tree's.

use super::{Handle, Lead, Node, Scored, Tree};

/// A node with fewer items than this under it is visited too seldom to stay cached.
const COLD_BELOW_ITEMS: u32 = if cfg!(test) { 20 } else { 3_000 };

impl Node {
    /// Where a scout has come to, if that is a leaf.
    #[inline(always)]
    pub fn lead(self) -> Option<Lead> {
        (self.height == 0).then_some(Lead(self.id))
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
    pub fn peek(&self, handle: Handle) -> Option<&Scored> {
        self.leaves.peek(handle).map(|(_, item)| item)
    }

    /// Descends towards a digest, from a node or the root, to the next node that is unlikely to be
    /// cached, and prefetches that. If floors share the digest, `item` is asked for the whole item.
    #[inline(always)]
    pub fn scout(
        &self,
        from: Option<Node>,
        digest: u128,
        item: impl Fn() -> Option<Scored>,
    ) -> Option<Node> {
        let mut node = from.unwrap_or(self.root);
        while node.height > 0 {
            let inner = self.inners.get(node.id as usize)?;
            let mut branch = inner.branch_near(digest);
            if inner.columns.digests[branch] == digest {
                branch = inner.branch_for(&item()?, digest);
            }
            node = Node { id: inner.columns.children[branch], height: node.height - 1 };
            if node.height > 0 && inner.columns.counts[branch] < COLD_BELOW_ITEMS {
                self.inners.get(node.id as usize)?.prefetch_for_search();
                return Some(node);
            }
        }
        self.leaves.prefetch_head(node.id);
        Some(node)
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
