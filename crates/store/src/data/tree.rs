//! The order of a sorted set: a B+tree whose branches count what lies under them, so that a rank
//! costs one descent.
//!
//! A parent holds each child's pointer and length, and items hold their members inline. So a
//! descent prefetches a whole node before searching it, and waits for memory once on each level.

use std::ops::Range;

use super::prefetch;
use super::text::Text;

const LEAF_ITEMS: usize = if cfg!(test) { 4 } else { 32 };
const INNER_BRANCHES: usize = if cfg!(test) { 8 } else { 24 };
/// A full node's allocation grows by this many places, which keeps nodes tighter than doubling.
const GROWTH: usize = 5;

/// A double that is not NaN, as an integer that sorts the same way. There is one zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Score(u64);

impl Score {
    #[inline]
    pub fn new(x: f64) -> Option<Self> {
        let bits = (x + 0.0).to_bits();
        (!x.is_nan()).then_some(Score(if bits >> 63 == 0 { bits | 1 << 63 } else { !bits }))
    }

    #[inline]
    pub fn get(self) -> f64 {
        f64::from_bits(if self.0 >> 63 == 1 { self.0 & !(1 << 63) } else { !self.0 })
    }
}

#[derive(Clone)]
pub struct Scored {
    pub score: Score,
    pub member: Text,
}

impl Scored {
    /// Whether this sorts strictly before `other`. For short members it has no branch that
    /// depends on the data.
    #[inline(always)]
    pub fn precedes(&self, other: &Scored) -> bool {
        let (Some(mine), Some(theirs)) = (self.member.words(), other.member.words()) else {
            return self.precedes_long(other);
        };
        let wide = |score: Score, word: u64| u128::from(score.0) << 64 | u128::from(word);
        wide(self.score, mine.0) < wide(other.score, theirs.0) + u128::from(mine.1 < theirs.1)
    }

    #[inline(never)]
    fn precedes_long(&self, other: &Scored) -> bool {
        self.score.cmp(&other.score).then_with(|| self.member.compare(&other.member)).is_lt()
    }
}

enum Node {
    Leaf(Vec<Scored>),
    Inner(Vec<Branch>),
}

struct Branch {
    /// Above everything in earlier branches, and no higher than anything in this one. The floors
    /// down the tree's left edge are never read.
    floor: Scored,
    count: usize,
    node: Node,
}

pub struct Tree(Node);

impl Tree {
    pub const EMPTY: Tree = Tree(Node::Leaf(Vec::new()));

    pub fn insert(&mut self, item: Scored) {
        self.0.insert(item);
        if self.0.is_overfull() {
            let node = std::mem::replace(&mut self.0, Self::EMPTY.0);
            let mut branches = vec![Branch::over(node)];
            split(&mut branches, 0);
            self.0 = Node::Inner(branches);
        }
    }

    /// Takes out an item that is in the tree.
    pub fn remove(&mut self, item: &Scored) -> Scored {
        let removed = self.0.remove(item);
        if let Node::Inner(branches) = &mut self.0
            && branches.len() == 1
        {
            self.0 = branches.remove(0).node;
        }
        removed
    }

    /// How many items are `before`, which must hold of a prefix of the order.
    #[inline]
    pub fn count_while(&self, before: impl Fn(&Scored) -> bool) -> usize {
        let (mut node, mut count) = (&self.0, 0);
        loop {
            match node {
                Node::Leaf(items) => return count + items.partition_point(&before),
                Node::Inner(branches) => {
                    let at = branches[1..].partition_point(|branch| before(&branch.floor));
                    node = branches[at].node.prefetched();
                    count += branches[..at].iter().map(|branch| branch.count).sum::<usize>();
                }
            }
        }
    }

    /// Prefetches the leaf where `item` belongs.
    #[inline]
    pub fn prefetch_leaf(&self, item: &Scored) {
        let mut node = &self.0;
        while let Node::Inner(branches) = node {
            node = branches[branch_for(branches, item)].node.prefetched();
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
            self.0.visit(ranks, down, visit);
        }
    }
}

impl Node {
    #[inline(always)]
    fn prefetched(&self) -> &Node {
        match self {
            Node::Leaf(items) => prefetch(items.as_ptr(), size_of_val(&items[..]) + 63),
            Node::Inner(branches) => prefetch(branches.as_ptr(), size_of_val(&branches[..])),
        }
        self
    }

    #[inline]
    fn is_overfull(&self) -> bool {
        match self {
            Node::Leaf(items) => items.len() > LEAF_ITEMS,
            Node::Inner(branches) => branches.len() > INNER_BRANCHES,
        }
    }

    #[inline]
    fn is_underfull(&self) -> bool {
        match self {
            Node::Leaf(items) => items.len() <= LEAF_ITEMS / 4,
            Node::Inner(branches) => branches.len() <= INNER_BRANCHES / 4,
        }
    }

    fn insert(&mut self, item: Scored) {
        match self {
            Node::Leaf(items) => {
                let at = items.partition_point(|other| other.precedes(&item));
                insert_tightly(items, at, item);
            }
            Node::Inner(branches) => {
                let at = branch_for(branches, &item);
                let branch = &mut branches[at];
                branch.node.prefetched();
                branch.count += 1;
                branch.node.insert(item);
                if branch.node.is_overfull() {
                    split(branches, at);
                }
            }
        }
    }

    fn remove(&mut self, item: &Scored) -> Scored {
        match self {
            Node::Leaf(items) => items.remove(items.partition_point(|other| other.precedes(item))),
            Node::Inner(branches) => {
                let at = branch_for(branches, item);
                let branch = &mut branches[at];
                branch.node.prefetched();
                branch.count -= 1;
                let removed = branch.node.remove(item);
                if branch.node.is_underfull() {
                    merge(branches, at.saturating_sub(1));
                }
                removed
            }
        }
    }

    fn visit<'a>(&'a self, ranks: Range<usize>, down: bool, visit: &mut impl FnMut(&'a Scored)) {
        let branches = match self {
            Node::Leaf(items) if down => return items[ranks].iter().rev().for_each(visit),
            Node::Leaf(items) => return items[ranks].iter().for_each(visit),
            Node::Inner(branches) => branches,
        };
        let mut edge = if down { branches.iter().map(|branch| branch.count).sum() } else { 0 };
        for step in 0..branches.len() {
            let branch = &branches[if down { branches.len() - 1 - step } else { step }];
            let start = if down { edge - branch.count } else { edge };
            let end = start + branch.count;
            if start < ranks.end && ranks.start < end {
                let inside = ranks.start.saturating_sub(start)..ranks.end.min(end) - start;
                branch.node.prefetched().visit(inside, down, visit);
            }
            edge = if down { start } else { end };
            if (down && edge <= ranks.start) || (!down && edge >= ranks.end) {
                break;
            }
        }
    }
}

impl Branch {
    fn over(node: Node) -> Branch {
        let (floor, count) = match &node {
            Node::Leaf(items) => (&items[0], items.len()),
            Node::Inner(branches) => (&branches[0].floor, branches.iter().map(|b| b.count).sum()),
        };
        Branch { floor: floor.clone(), count, node }
    }
}

#[inline(always)]
fn branch_for(branches: &[Branch], item: &Scored) -> usize {
    branches[1..].partition_point(|branch| !item.precedes(&branch.floor))
}

#[inline]
fn insert_tightly<T>(items: &mut Vec<T>, at: usize, item: T) {
    if items.len() == items.capacity() {
        items.reserve_exact(GROWTH);
    }
    items.insert(at, item);
}

/// Halves the branch at `at`.
#[cold]
fn split(branches: &mut Vec<Branch>, at: usize) {
    fn upper_half<T>(items: &mut Vec<T>) -> Vec<T> {
        let upper = items.split_off(items.len() / 2);
        items.shrink_to(items.len() + GROWTH);
        upper
    }
    let upper = Branch::over(match &mut branches[at].node {
        Node::Leaf(items) => Node::Leaf(upper_half(items)),
        Node::Inner(inner) => Node::Inner(upper_half(inner)),
    });
    branches[at].count -= upper.count;
    insert_tightly(branches, at + 1, upper);
}

/// Joins the branch at `at` with the next, and halves the result if it is too large.
#[cold]
fn merge(branches: &mut Vec<Branch>, at: usize) {
    fn join<T>(lower: &mut Vec<T>, upper: Vec<T>) {
        lower.reserve_exact(upper.len());
        lower.extend(upper);
    }
    let upper = branches.remove(at + 1);
    branches[at].count += upper.count;
    match (&mut branches[at].node, upper.node) {
        (Node::Leaf(lower), Node::Leaf(upper)) => join(lower, upper),
        (Node::Inner(lower), Node::Inner(upper)) => join(lower, upper),
        _ => panic!("all leaves are at one depth"),
    }
    if branches[at].node.is_overfull() {
        split(branches, at);
    }
}
