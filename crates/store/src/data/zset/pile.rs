//! A sorted set while it is being loaded. Nobody asks for its order yet, so its items lie in a
//! pile, where a new score overwrites the old one, and they are sorted once at the end.

use std::mem::replace;

use super::{Member, Zset, top_of};
use crate::data::arena::Arena;
use crate::data::{Handle, Region, Score, Scored, Table, Text, prefetch};

/// As many as in a chunk of a tree's leaves, so that those can use the memory again.
const CHUNK_ITEMS: usize = if cfg!(test) { 4 } else { 1024 };
/// Changes are made this many together, and each is prefetched in two stages, this far apart.
const MAX_WAITING: usize = if cfg!(test) { 5 } else { 512 };
const AHEAD: usize = if cfg!(test) { 1 } else { 12 };

/// The set's tree is empty meanwhile, and its members' handles are places here.
pub struct Pile {
    items: Arena<Scored, CHUNK_ITEMS>,
    vacant: Vec<Handle>,
    /// Members' hashes, names and new scores, oldest first.
    waiting: Vec<(u64, Text, Option<Score>)>,
    /// What a member's score becomes when it is given another, if not simply that.
    combine: Option<fn(Score, f64) -> Score>,
}

impl Pile {
    fn new(region: &Region) -> Box<Pile> {
        let (vacant, waiting) = Default::default();
        Box::new(Pile { items: Arena::new(region), vacant, waiting, combine: None })
    }

    /// Makes the changes that wait. Takes and returns the bytes of names that are kept apart.
    #[inline(never)]
    fn catch_up(&mut self, members: &mut Table<Member>, mut heap_bytes: usize) -> usize {
        let mut waiting = std::mem::take(&mut self.waiting);
        waiting.iter().take(2 * AHEAD).for_each(|&(hash, ..)| members.prefetch_bucket(hash));
        let mut rest = waiting.drain(..);
        while let Some((hash, name, score)) = rest.next() {
            if let Some(&(hash, ..)) = rest.as_slice().get(2 * AHEAD) {
                members.prefetch_bucket(hash);
            }
            if let Some(&(hash, ..)) = rest.as_slice().get(AHEAD)
                && let Some((_, member)) = members.find_by(hash, |it| it.top == top_of(hash))
            {
                prefetch(&self.items[member.handle.index()], size_of::<Scored>());
            }
            let found = members.find_by(hash, |it| {
                it.top == top_of(hash)
                    && self.items[it.handle.index()].member.compare(&name).is_eq()
            });
            match (found.map(|(place, member)| (place, member.handle)), score) {
                (Some((_, handle)), Some(new)) => {
                    let score = &mut self.items[handle.index()].score;
                    *score = self.combine.map_or(new, |combine| combine(*score, new.get()));
                }
                (Some((place, handle)), None) => {
                    heap_bytes -= self.take(handle).member.heap_bytes();
                    members.remove(place);
                }
                (None, Some(score)) => {
                    heap_bytes += name.heap_bytes();
                    members
                        .insert(hash, Member::new(hash, self.put(Scored { score, member: name })));
                }
                (None, None) => {}
            }
        }
        drop(rest);
        self.waiting = waiting;
        heap_bytes
    }

    fn put(&mut self, item: Scored) -> Handle {
        let handle = self.vacant.pop().unwrap_or_else(|| {
            self.items.push(Scored::VACANT);
            Handle::at(self.items.len() - 1)
        });
        self.items[handle.index()] = item;
        handle
    }

    fn take(&mut self, handle: Handle) -> Scored {
        self.vacant.push(handle);
        replace(&mut self.items[handle.index()], Scored::VACANT)
    }

    /// The items in order, each with the handle that it had.
    fn into_sorted(self) -> Vec<(Scored, Handle)> {
        let mut sorted = Vec::with_capacity(self.items.len() - self.vacant.len());
        let items = self.items.into_values().zip((0..).map(Handle::at));
        sorted.extend(items.filter(|(item, _)| item.score != Scored::VACANT.score));
        sort_scored(&mut sorted, |(item, _)| item);
        sorted
    }
}

/// Puts things in the order that their items have in a sorted set.
#[inline]
pub fn sort_scored<T>(things: &mut [T], item: impl Fn(&T) -> &Scored) {
    // Comparing numbers alone takes no branches.
    let order = |thing: &T| item(thing).score.order();
    things.sort_unstable_by_key(order);
    for tied in things.chunk_by_mut(|a, b| order(a) == order(b)) {
        tied.sort_unstable_by(|a, b| item(a).member.compare(&item(b).member));
    }
}

/// Distinct members, each with the scores that it has been given combined.
pub struct Union(Zset);

impl Union {
    pub fn new(seed: u64, region: &Region, combine: fn(Score, f64) -> Score) -> Union {
        let mut zset = Zset::new(seed, region);
        zset.pile.insert(Pile::new(region)).combine = Some(combine);
        Union(zset)
    }

    #[inline]
    pub fn add(&mut self, member: &[u8], score: Score) {
        self.0.assign_unsorted(member, Some(score));
    }

    /// In no order.
    pub fn into_items(mut self) -> Vec<Scored> {
        let mut pile = self.0.pile.take().expect("it is never sorted");
        pile.catch_up(&mut self.0.members, self.0.heap_bytes);
        pile.items.into_values().collect()
    }
}

impl Zset {
    /// Like [`assign`](Self::assign), for a set that has never been changed in any other way.
    /// Nothing may read it until it is [sorted](Self::sort).
    #[inline(always)]
    pub fn assign_unsorted(&mut self, name: &[u8], score: Option<Score>) {
        let key = self.members.key(name);
        let pile = self.pile.get_or_insert_with(|| Pile::new(self.members.region()));
        pile.waiting.push((key.hash, Text::hashed(key), score));
        if pile.waiting.len() == MAX_WAITING {
            self.heap_bytes = pile.catch_up(&mut self.members, self.heap_bytes);
        }
    }

    /// Gives a new set these members, which are distinct and in order.
    pub fn fill(&mut self, items: Vec<Scored>) {
        let mut placed = Vec::with_capacity(items.len());
        let hashed = items.into_iter().map(|Scored { score, member }| {
            let (member, hash) = member.into_hashed(self.members.seed());
            self.heap_bytes += member.heap_bytes();
            (Scored { score, member }, hash)
        });
        self.order.fill(hashed.collect(), |hash, handle| placed.push((hash, handle)));
        for (at, &(hash, handle)) in placed.iter().enumerate() {
            if let Some(&(ahead, _)) = placed.get(at + AHEAD) {
                self.members.prefetch_bucket(ahead);
            }
            self.members.insert(hash, Member::new(hash, handle));
        }
    }

    /// Builds the tree from the pile, if there is one.
    pub fn sort(&mut self) {
        let Some(mut pile) = self.pile.take() else { return };
        self.heap_bytes = pile.catch_up(&mut self.members, self.heap_bytes);
        let mut handles = vec![Handle::NOWHERE; pile.items.len()];
        self.order.fill(pile.into_sorted(), |old, new| handles[old.index() as usize] = new);
        for member in self.members.iter_mut() {
            member.handle = handles[member.handle.index() as usize];
        }
    }
}
