//! The two kinds of node, each laid out so that the usual visit touches few cache lines.

use std::mem::{offset_of, replace};

use crate::data::{Scored, prefetch};

pub const LEAF_ITEMS: usize = if cfg!(test) { 6 } else { 20 };
pub const BRANCHES: usize = if cfg!(test) { 8 } else { 32 };
const DIGESTS_IN_A_LINE: usize = 4;

/// The parent of the root.
pub const NO_PARENT: u32 = u32::MAX;
/// The child of a branch that is not in use.
const NO_CHILD: u32 = u32::MAX;

/// Items stay where they are put, and a permutation in the first cache line gives their order.
/// So ranking or removing an item whose place is known compares nothing and moves nothing.
#[repr(C, align(64))]
pub struct Leaf {
    pub parent: u32,
    len: u8,
    /// The places in use, in order of their items, and then the vacant ones.
    order: [u8; LEAF_ITEMS],
    pub items: [Scored; LEAF_ITEMS],
}

impl Leaf {
    pub fn new() -> Leaf {
        let order = std::array::from_fn(|place| place as u8);
        Leaf { parent: NO_PARENT, len: 0, order, items: [Scored::VACANT; LEAF_ITEMS] }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.len.into()
    }

    #[inline]
    pub fn place_at(&self, rank: usize) -> u8 {
        self.order[rank]
    }

    #[inline]
    pub fn item_at(&self, rank: usize) -> &Scored {
        &self.items[usize::from(self.order[rank])]
    }

    #[inline]
    pub fn rank_of(&self, place: u8) -> usize {
        // A sum and not a search, which would end in a mispredicted branch.
        let ranks = self.order.iter().zip(0u8..);
        ranks.map(|(&other, rank)| if other == place { rank } else { 0 }).sum::<u8>().into()
    }

    #[inline(always)]
    pub fn count_while(&self, before: impl Fn(&Scored) -> bool) -> usize {
        self.order[..self.len()].partition_point(|&place| before(&self.items[usize::from(place)]))
    }

    /// Returns the place that the item was put in.
    #[inline]
    pub fn insert(&mut self, rank: usize, item: Scored) -> u8 {
        let (len, place) = (self.len(), self.order[self.len()]);
        self.order.copy_within(rank..len, rank + 1);
        self.order[rank] = place;
        self.len += 1;
        self.items[usize::from(place)] = item;
        place
    }

    #[inline]
    pub fn remove(&mut self, place: u8) -> Scored {
        let rank = self.rank_of(place);
        self.order.copy_within(rank + 1.., rank);
        self.order[LEAF_ITEMS - 1] = place;
        self.len -= 1;
        replace(&mut self.items[usize::from(place)], Scored::VACANT)
    }
}

pub struct Branch {
    /// Above everything in earlier branches, and no higher than anything in this one. A node's
    /// first floor is never searched.
    pub floor: Scored,
    pub child: u32,
    /// The number of items under it.
    pub count: u32,
}

/// [`Branch`]es, a column for each field. A search reads `floors` only when digests are equal.
#[repr(C, align(64))]
pub struct Inner {
    digests: [u128; BRANCHES],
    pub children: [u32; BRANCHES],
    pub counts: [u32; BRANCHES],
    pub parent: u32,
    pub len: usize,
    floors: [Scored; BRANCHES],
}

impl Inner {
    pub fn new() -> Inner {
        Inner {
            digests: [u128::MAX; BRANCHES],
            children: [NO_CHILD; BRANCHES],
            counts: [0; BRANCHES],
            parent: NO_PARENT,
            len: 0,
            floors: [Scored::VACANT; BRANCHES],
        }
    }

    /// The branch where `item` belongs. Two rounds of independent comparisons wait for memory
    /// once, where a binary search would wait five times.
    #[inline(always)]
    pub fn branch_for(&self, item: &Scored) -> usize {
        let digest = item.digest();
        let reached = |branch: usize| usize::from(self.digests[branch % BRANCHES] <= digest);
        let line: usize =
            (1..BRANCHES / DIGESTS_IN_A_LINE).map(|n| reached(n * DIGESTS_IN_A_LINE)).sum();
        let first = line * DIGESTS_IN_A_LINE;
        let branch = first + (1..DIGESTS_IN_A_LINE).map(|n| reached(first + n)).sum::<usize>();
        if self.digests[branch % BRANCHES] == digest { self.break_tie(item) } else { branch }
    }

    #[inline(never)]
    fn break_tie(&self, item: &Scored) -> usize {
        self.last_branch_while(|floor| !item.precedes(floor))
    }

    /// The last branch whose floor is `before`, or else the first.
    pub fn last_branch_while(&self, before: impl Fn(&Scored) -> bool) -> usize {
        self.floors[1..self.len].partition_point(before)
    }

    /// A child does not store this, or adding a branch would have to visit all the later ones.
    #[inline(always)]
    pub fn branch_of(&self, child: u32) -> usize {
        let branches = self.children.iter().zip(0u32..);
        branches.fold(0, |found, (&other, at)| found | if other == child { at } else { 0 }) as usize
    }

    /// The number of items under earlier branches.
    #[inline]
    pub fn count_before(&self, branch: usize) -> usize {
        let counts = self.counts.iter().zip(0i32..);
        counts.map(|(&count, at)| if at < branch as i32 { count } else { 0 }).sum::<u32>() as usize
    }

    pub fn insert(&mut self, at: usize, branch: Branch) {
        fn put<T>(column: &mut [T], value: T) {
            column.rotate_right(1);
            column[0] = value;
        }
        self.len += 1;
        put(&mut self.digests[at..self.len], branch.floor.digest());
        put(&mut self.children[at..self.len], branch.child);
        put(&mut self.counts[at..self.len], branch.count);
        put(&mut self.floors[at..self.len], branch.floor);
    }

    pub fn remove(&mut self, at: usize) -> Branch {
        fn take<T>(column: &mut [T], vacant: T) -> T {
            let value = replace(&mut column[0], vacant);
            column.rotate_left(1);
            value
        }
        let rest = at..self.len;
        self.len -= 1;
        take(&mut self.digests[rest.clone()], u128::MAX);
        Branch {
            child: take(&mut self.children[rest.clone()], NO_CHILD),
            count: take(&mut self.counts[rest.clone()], 0),
            floor: take(&mut self.floors[rest], Scored::VACANT),
        }
    }

    /// Prefetches what a descent reads.
    #[inline]
    pub fn prefetch_for_search(&self) {
        prefetch(self, offset_of!(Inner, floors));
    }

    /// Prefetches what a climb reads.
    #[inline]
    pub fn prefetch_for_climb(&self) {
        prefetch(&self.children, offset_of!(Inner, floors) - offset_of!(Inner, children));
    }
}
