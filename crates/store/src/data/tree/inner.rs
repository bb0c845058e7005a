//! A node above the leaves, laid out so that the usual visit touches few cache lines.

use std::mem::{offset_of, replace};

use allocator_api2::boxed::Box as BoxIn;

use crate::data::{Region, Scored, prefetch};

pub const BRANCHES: usize = if cfg!(test) { 8 } else { 32 };
const DIGESTS_IN_A_LINE: usize = 4;

/// Where a node hangs: its parent, and which branch of it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Link(u32);

impl Link {
    pub const ROOT: Link = Link(u32::MAX);

    #[inline(always)]
    pub fn new(parent: u32, branch: usize) -> Link {
        Link(parent * BRANCHES as u32 + branch as u32)
    }

    #[inline(always)]
    pub fn get(self) -> Option<(u32, usize)> {
        (self != Link::ROOT).then_some((self.0 / BRANCHES as u32, self.0 as usize % BRANCHES))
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

/// Small, so that those of a whole tree stay cached.
pub struct Inner {
    pub link: Link,
    len: u32,
    pub columns: BoxIn<Columns, Region>,
}

/// [`Branch`]es, a column for each field. A search reads `floors` only when digests are equal.
#[repr(C, align(64))]
pub struct Columns {
    pub digests: [u128; BRANCHES],
    pub children: [u32; BRANCHES],
    pub counts: [u32; BRANCHES],
    floors: [Scored; BRANCHES],
}

impl Inner {
    pub fn new(region: &Region) -> Inner {
        let columns = Columns {
            digests: [u128::MAX; BRANCHES],
            children: [0; BRANCHES],
            counts: [0; BRANCHES],
            floors: [Scored::VACANT; BRANCHES],
        };
        Inner { link: Link::ROOT, len: 0, columns: BoxIn::new_in(columns, region.clone()) }
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.len as usize
    }

    /// The last branch whose floor has no higher a digest, or else the first. Two rounds of
    /// independent comparisons wait for memory once, where a binary search would wait five times.
    #[inline(always)]
    pub fn branch_near(&self, digest: u128) -> usize {
        let digests = &self.columns.digests;
        let reached = |branch: usize| usize::from(digests[branch % BRANCHES] <= digest);
        let line: usize =
            (1..BRANCHES / DIGESTS_IN_A_LINE).map(|n| reached(n * DIGESTS_IN_A_LINE)).sum();
        let first = line * DIGESTS_IN_A_LINE;
        (first + (1..DIGESTS_IN_A_LINE).map(|n| reached(first + n)).sum::<usize>()) % BRANCHES
    }

    /// The branch where `item`, which has this digest, belongs.
    #[inline(always)]
    pub fn branch_for(&self, item: &Scored, digest: u128) -> usize {
        let branch = self.branch_near(digest);
        if self.columns.digests[branch] == digest { self.break_tie(item) } else { branch }
    }

    #[inline(never)]
    fn break_tie(&self, item: &Scored) -> usize {
        self.last_branch_while(|floor| !item.precedes(floor))
    }

    /// The last branch whose floor is `before`, or else the first.
    pub fn last_branch_while(&self, before: impl Fn(&Scored) -> bool) -> usize {
        self.columns.floors.get(1..self.len()).map_or(0, |floors| floors.partition_point(before))
    }

    /// Whether `item`, which has this digest, is at or above a branch's floor.
    #[inline(always)]
    pub fn reaches(&self, branch: usize, item: &Scored, digest: u128) -> bool {
        match self.columns.digests[branch] {
            floor if floor == digest => !item.precedes(&self.columns.floors[branch]),
            floor => floor < digest,
        }
    }

    /// The number of items under earlier branches.
    #[inline]
    pub fn count_before(&self, branch: usize) -> usize {
        let counts = self.columns.counts.iter().zip(0i32..);
        counts.map(|(&count, at)| if at < branch as i32 { count } else { 0 }).sum::<u32>() as usize
    }

    /// The caller mends the links of this child and the later ones.
    pub fn insert(&mut self, at: usize, branch: Branch) {
        fn put<T>(column: &mut [T], value: T) {
            column.rotate_right(1);
            column[0] = value;
        }
        self.len += 1;
        let (rest, columns) = (at..self.len(), &mut *self.columns);
        put(&mut columns.digests[rest.clone()], branch.floor.digest());
        put(&mut columns.children[rest.clone()], branch.child);
        put(&mut columns.counts[rest.clone()], branch.count);
        put(&mut columns.floors[rest], branch.floor);
    }

    /// The caller mends the links of the later children.
    pub fn remove(&mut self, at: usize) -> Branch {
        fn take<T>(column: &mut [T], vacant: T) -> T {
            let value = replace(&mut column[0], vacant);
            column.rotate_left(1);
            value
        }
        let (rest, columns) = (at..self.len(), &mut *self.columns);
        self.len -= 1;
        take(&mut columns.digests[rest.clone()], u128::MAX);
        Branch {
            child: take(&mut columns.children[rest.clone()], 0),
            count: take(&mut columns.counts[rest.clone()], 0),
            floor: take(&mut columns.floors[rest], Scored::VACANT),
        }
    }

    /// Its count, and which branch it is.
    #[inline]
    pub fn smaller_neighbour(&self, branch: usize) -> Option<(u32, usize)> {
        let counted = |other: usize| Some((*self.columns.counts[..self.len()].get(other)?, other));
        [branch.wrapping_sub(1), branch + 1].into_iter().filter_map(counted).min()
    }

    /// Returns the floor that it had.
    pub fn set_floor(&mut self, branch: usize, floor: Scored) -> Scored {
        self.columns.digests[branch] = floor.digest();
        replace(&mut self.columns.floors[branch], floor)
    }

    /// Prefetches what a descent reads.
    #[inline(always)]
    pub fn prefetch_for_search(&self) {
        prefetch(&*self.columns, offset_of!(Columns, floors));
    }

    #[inline(always)]
    pub fn prefetch_counts(&self) {
        prefetch(&self.columns.counts, size_of::<[u32; BRANCHES]>());
    }

    #[inline]
    pub fn prefetch_all(&self) {
        prefetch(&*self.columns, size_of::<Columns>());
    }
}
