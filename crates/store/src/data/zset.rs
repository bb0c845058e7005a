//! A sorted set: a [`Tree`] of members in order of score, then name, and a table that finds a
//! member's place in the tree from its name.

use std::ops::Range;

use super::table::Slot;
use super::tree::{Handle, Tree};
use super::{Key, Place, Score, Scored, Table, Text, same};

/// The name is in the tree, so the slot keeps all of the hash that the table uses.
struct Member {
    handle: Handle,
    top: u32,
    tag: u16,
}

impl Slot for Member {
    #[inline]
    fn tag(&self) -> u16 {
        self.tag
    }

    #[inline]
    fn top_of_hash(&self, _: u64) -> u32 {
        self.top
    }
}

pub struct Zset {
    members: Table<Member>,
    order: Tree,
    heap_bytes: usize,
}

impl Zset {
    pub fn new(seed: u64) -> Self {
        Zset { members: Table::new(seed), order: Tree::new(), heap_bytes: 0 }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.members.len()
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.members.memory_bytes() + self.order.memory_bytes() + self.heap_bytes
    }

    #[inline(always)]
    fn find(&self, key: Key) -> Option<(Place, Handle)> {
        let named = |member: &Member| {
            member.top == key.top()
                && same(self.order.get(member.handle).member.as_bytes(), key.name)
        };
        self.members.find_by(key.hash, named).map(|(place, member)| (place, member.handle))
    }

    #[inline]
    pub fn score(&self, member: &[u8]) -> Option<Score> {
        self.find(self.members.key(member)).map(|(_, handle)| self.order.get(handle).score)
    }

    /// How many members come before this one.
    #[inline]
    pub fn rank(&self, member: &[u8]) -> Option<usize> {
        self.find(self.members.key(member)).map(|(_, handle)| self.order.rank(handle))
    }

    /// How many members are `before`, which must hold of a prefix of the order.
    pub fn count_while(&self, before: impl Fn(&Scored) -> bool) -> usize {
        self.order.count_while(before)
    }

    pub fn visit<'a>(&'a self, ranks: Range<usize>, down: bool, mut visit: impl FnMut(&'a Scored)) {
        self.order.visit(ranks, down, &mut visit);
    }

    /// See [`Table::scan`].
    pub fn scan<'a>(
        &'a self,
        cursor: u64,
        mut visit: impl FnMut(&'a Scored) -> bool,
    ) -> Option<u64> {
        self.members.scan(cursor, |member| visit(self.order.get(member.handle)))
    }

    /// Sets a member's score or removes the member, and returns the score that it had.
    pub fn assign(&mut self, name: &[u8], score: Option<Score>) -> Option<Score> {
        let key = self.members.key(name);
        let Some((place, handle)) = self.find(key) else {
            let item = Scored { score: score?, member: Text::new(name) };
            self.heap_bytes += item.member.heap_bytes();
            let handle = self.plant(item);
            self.members.insert(key.hash, Member { handle, top: key.top(), tag: key.tag() });
            return None;
        };
        let old = self.order.get(handle).score;
        if score == Some(old) {
            return score;
        }
        let stragglers = self.order.stragglers(handle);
        let member = self.uproot(place).member;
        if !stragglers.is_empty() {
            self.rehome(&stragglers);
        }
        if let Some(score) = score {
            self.members.at(place).handle = self.plant(Scored { score, member });
        } else {
            self.heap_bytes -= member.heap_bytes();
            self.members.remove(place);
        }
        Some(old)
    }

    /// Takes a member out of the tree, and leaves its slot pointing nowhere.
    #[inline]
    fn uproot(&mut self, place: Place) -> Scored {
        self.order.remove(std::mem::replace(&mut self.members.at(place).handle, Handle::NOWHERE))
    }

    /// Puts an item in the tree, and corrects the slots of any that it displaces.
    #[inline]
    fn plant(&mut self, item: Scored) -> Handle {
        let mut moved = Vec::new();
        let handle = self.order.insert(item, &mut moved);
        if !moved.is_empty() {
            for (place, (_, to)) in self.places(&moved).into_iter().zip(moved) {
                self.members.at(place).handle = to;
            }
        }
        handle
    }

    /// Empties a sparse leaf into its neighbours.
    #[cold]
    fn rehome(&mut self, stragglers: &[Handle]) {
        let places = self.places(&stragglers.iter().map(|&at| (at, at)).collect::<Vec<_>>());
        let items: Vec<_> = places.iter().map(|&place| self.uproot(place)).collect();
        for (place, item) in places.into_iter().zip(items) {
            self.members.at(place).handle = self.plant(item);
        }
    }

    /// The slots of members, given the handle that each slot has and the one that it should have.
    #[cold]
    fn places(&self, members: &[(Handle, Handle)]) -> Vec<Place> {
        let hash =
            |&(_, at): &(_, Handle)| self.members.key(self.order.get(at).member.as_bytes()).hash;
        let hashes: Vec<_> = members.iter().map(hash).collect();
        hashes.iter().for_each(|&hash| self.members.prefetch_slot(hash));
        let find = |(hash, &(held, _))| self.members.find_by(hash, |member| member.handle == held);
        let found = hashes.into_iter().zip(members).map(find);
        found.map(|slot| slot.expect("every item has a slot").0).collect()
    }

    #[inline]
    pub fn prefetch_slot(&self, hash: u64) {
        self.members.prefetch_slot(hash);
    }

    /// Where the member that most likely has this hash is.
    #[inline]
    pub fn likely(&self, hash: u64) -> Option<Handle> {
        self.members
            .find_by(hash, |member| member.top == (hash >> 32) as u32)
            .map(|(_, m)| m.handle)
    }

    #[inline]
    pub fn tree(&self) -> &Tree {
        &self.order
    }
}
