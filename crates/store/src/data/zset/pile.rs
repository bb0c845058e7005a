//! A sorted set while it is being loaded. Nobody asks for its order yet, so its items lie in a
//! pile, where a new score overwrites the old one, and they are sorted once at the end.

use std::mem::replace;

use super::{Member, Zset, top_of};
use crate::data::arena::Arena;
use crate::data::{Handle, Score, Scored, Text, prefetch, same};

/// As many as in a chunk of a tree's leaves, so that those can use the memory again.
const CHUNK_ITEMS: usize = if cfg!(test) { 4 } else { 1024 };

/// The set's tree is empty meanwhile, and its members' handles are places here.
pub struct Pile {
    items: Arena<Scored, CHUNK_ITEMS>,
    vacant: Vec<Handle>,
}

impl Pile {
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
        sorted.sort_unstable_by(|(a, _), (b, _)| {
            a.score.cmp(&b.score).then_with(|| a.member.compare(&b.member))
        });
        sorted
    }
}

impl Zset {
    /// Like [`assign`](Self::assign), for a set that has never been changed in any other way.
    /// Nothing may read it until it is [sorted](Self::sort).
    #[inline(always)]
    pub fn assign_unsorted(&mut self, name: &[u8], score: Option<Score>) {
        let empty =
            || Box::new(Pile { items: Arena::new(self.members.region()), vacant: Vec::new() });
        let (key, pile) = (self.members.key(name), self.pile.get_or_insert_with(empty));
        let found = self.members.find_by(key.hash, |member| {
            member.top == top_of(key.hash)
                && same(pile.items[member.handle.index()].member.as_bytes(), name)
        });
        match (found.map(|(place, member)| (place, member.handle)), score) {
            (Some((_, handle)), Some(score)) => pile.items[handle.index()].score = score,
            (Some((place, handle)), None) => {
                self.heap_bytes -= pile.take(handle).member.heap_bytes();
                self.members.remove(place);
            }
            (None, Some(score)) => {
                let member = Text::new(name);
                self.heap_bytes += member.heap_bytes();
                self.members.insert(key.hash, Member::new(key, pile.put(Scored { score, member })));
            }
            (None, None) => {}
        }
    }

    /// Builds the tree from the pile, if there is one.
    pub fn sort(&mut self) {
        let Some(pile) = self.pile.take() else { return };
        let mut handles = vec![Handle::NOWHERE; pile.items.len()];
        self.order.fill(pile.into_sorted(), |old, new| handles[old.index() as usize] = new);
        for member in self.members.iter_mut() {
            member.handle = handles[member.handle.index() as usize];
        }
    }

    /// Prefetches the piled item that most likely has this hash.
    #[inline]
    pub fn prefetch_unsorted(&self, hash: u64) {
        let item = || self.pile.as_ref()?.items.get(self.likely(hash)?.index());
        item().inspect(|&item| prefetch(item, size_of::<Scored>()));
    }
}
