//! The bottom of the tree. A leaf is a bucket: its items are in no order, and stay where they are
//! put. So adding or removing one flips a bit and touches one item, and compares nothing. Order
//! within a leaf is worked out by whoever asks for it, from a few adjacent cache lines.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::mem::replace;
use std::num::NonZero;

use super::{Link, Moved};
use crate::data::arena::Arena;
use crate::data::{Region, Scored, prefetch};
use crate::limits::cost;

pub const LEAF_ITEMS: usize = if cfg!(test) { 8 } else { 32 };
const PLACES: u32 = LEAF_ITEMS as u32;
const CHUNK_LEAVES: usize = if cfg!(test) { 4 } else { 32 };

/// Is asked for the work of ordering tied members, which may be long, before that is done. If it
/// refuses, they are left in no order.
pub type Pay<'a> = &'a dyn Fn(usize) -> bool;

/// Where an item is: a leaf, and a place in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Handle(NonZero<u32>);

impl Handle {
    /// The handle of no item.
    pub const NOWHERE: Handle = Handle(NonZero::<u32>::MAX);

    #[inline(always)]
    fn new(leaf: u32, place: u32) -> Handle {
        Handle(NonZero::<u32>::MIN.saturating_add(leaf * PLACES + place))
    }

    /// The handle with this [index](Self::index).
    #[inline(always)]
    pub fn at(index: usize) -> Handle {
        assert!(index < u32::MAX as usize - 1, "a sorted set has under four billion places");
        Handle(NonZero::<u32>::MIN.saturating_add(index as u32))
    }

    /// Its number among the places of all leaves.
    #[inline(always)]
    pub fn index(self) -> u32 {
        self.0.get() - 1
    }

    #[inline(always)]
    pub fn leaf(self) -> u32 {
        self.index() / PLACES
    }
}

/// Kept apart from the items, where those of many leaves share a cache line.
#[derive(Clone, Copy)]
pub struct Head {
    pub link: Link,
    /// A bit for each place that holds an item.
    used: u32,
}

impl Head {
    #[inline(always)]
    pub fn is_empty(self) -> bool {
        self.used == 0
    }

    #[inline(always)]
    pub fn is_full(self) -> bool {
        self.used == u32::MAX >> (32 - PLACES)
    }

    #[inline(always)]
    fn places(self) -> impl Iterator<Item = u32> {
        let mut left = self.used;
        std::iter::from_fn(move || {
            let place = NonZero::new(left)?.trailing_zeros();
            left &= left - 1;
            Some(place)
        })
    }
}

/// A freed leaf is used again. Memory goes back only from the end, so the tree moves its last leaves
/// into free ones when it has too many of those.
pub struct Leaves {
    pub heads: Arena<Head, { 32 * CHUNK_LEAVES }>,
    /// While there is only one leaf, it has no more places than it has needed.
    items: Arena<Scored, { LEAF_ITEMS * CHUNK_LEAVES }>,
    free: BTreeSet<u32>,
    /// The two leaves that were sorted last and have not changed since, newest first, and their
    /// orders. The top of a leaderboard is read far more often than it changes.
    known: Cell<[u32; 2]>,
    orders: Box<[Cell<Order>; 2]>,
    /// What changes have spent on the members that they did not name.
    pub unpaid_work: usize,
}

/// A leaf's places in the order of their items, and then anything.
type Order = [u8; LEAF_ITEMS];
const NO_LEAF: u32 = u32::MAX;

impl Leaves {
    /// With one empty leaf, number 0.
    pub fn new(region: &Region) -> Leaves {
        let mut heads = Arena::new(region);
        heads.push(Head { link: Link::ROOT, used: 0 });
        let (known, orders) = (Cell::new([NO_LEAF; 2]), Default::default());
        Leaves {
            heads,
            items: Arena::new(region),
            free: BTreeSet::new(),
            known,
            orders,
            unpaid_work: 0,
        }
    }

    pub fn region(&self) -> &Region {
        self.items.region()
    }

    pub fn add(&mut self) -> u32 {
        self.free.pop_first().unwrap_or_else(|| {
            self.heads.push(Head { link: Link::ROOT, used: 0 });
            let places = self.heads.len() * LEAF_ITEMS;
            assert!(places < u32::MAX as usize, "a sorted set has under four billion places");
            (self.items.len()..places).for_each(|_| self.items.push(Scored::VACANT));
            self.heads.len() as u32 - 1
        })
    }

    pub fn release(&mut self, leaf: u32) {
        self.free.insert(leaf);
    }

    /// A few are kept, so that a set whose size is steady seldom moves one.
    #[inline(always)]
    pub fn has_too_many_free(&self) -> bool {
        self.free.len() > self.heads.len() / 32
    }

    /// Gives back the memory of the last leaf. If it was in use, a free one takes its link and its
    /// items, and is returned.
    pub fn drop_last(&mut self, moved: &mut Moved) -> Option<u32> {
        let last = self.heads.len() as u32 - 1;
        let successor = (!self.free.remove(&last)).then(|| {
            let leaf = self.free.pop_first().expect("some leaf is free");
            self.heads[leaf].link = self.heads[last].link;
            moved.extend(self.handles(last).map(|from| self.transfer(from, leaf)));
            leaf
        });
        self.heads.truncate(last as usize);
        self.items.truncate(last as usize * LEAF_ITEMS);
        successor
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.heads.memory_bytes() + self.items.memory_bytes() + size_of::<[Order; 2]>()
    }

    #[inline(always)]
    pub fn item(&self, handle: Handle) -> &Scored {
        &self.items[handle.index()]
    }

    /// The leaf must not be full.
    #[inline(always)]
    pub fn put(&mut self, leaf: u32, item: Scored) -> Handle {
        self.forget_order(leaf);
        let head = &mut self.heads[leaf];
        let handle = Handle::new(leaf, head.used.trailing_ones());
        head.used |= head.used + 1;
        if handle.index() as usize == self.items.len() {
            self.items.push(item);
        } else {
            // What is there owns nothing, and to drop it would be to wait for its cache line.
            std::mem::forget(replace(&mut self.items[handle.index()], item));
        }
        handle
    }

    #[inline(always)]
    pub fn take(&mut self, handle: Handle) -> Scored {
        self.forget_order(handle.leaf());
        self.heads[handle.leaf()].used &= !(1 << (handle.index() % PLACES));
        replace(&mut self.items[handle.index()], Scored::VACANT)
    }

    #[inline(always)]
    fn forget_order(&mut self, leaf: u32) {
        if self.known.get().contains(&leaf) {
            self.known.set([NO_LEAF; 2]);
        }
    }

    /// Moves an item to another leaf, and returns its old handle and its new one.
    pub fn transfer(&mut self, from: Handle, to: u32) -> (Handle, Handle) {
        let item = self.take(from);
        (from, self.put(to, item))
    }

    pub fn handles(&self, leaf: u32) -> impl Iterator<Item = Handle> + use<> {
        self.heads[leaf].places().map(move |place| Handle::new(leaf, place))
    }

    #[inline(always)]
    fn items_of(&self, leaf: u32) -> impl Iterator<Item = (u32, &Scored)> {
        let items = self.items.run_from(leaf * PLACES);
        self.heads[leaf].places().map(|place| (place, &items[place as usize]))
    }

    #[inline]
    pub fn count(&self, leaf: u32, counts: impl Fn(&Scored) -> bool) -> usize {
        self.items_of(leaf).filter(|(_, item)| counts(item)).count()
    }

    /// How many items of its leaf come before this one.
    #[inline]
    pub fn rank(&self, handle: Handle) -> usize {
        let item = self.item(handle);
        let (digest, mut below, mut tied) = (item.digest(), 0, 0);
        for (_, other) in self.items_of(handle.leaf()) {
            below += usize::from(other.signed_digest() < digest);
            tied += usize::from(other.signed_digest() == digest);
        }
        if tied == 1 && item.score.get() != 0.0 {
            return below;
        }
        self.count(handle.leaf(), |other| other.precedes(item))
    }

    /// The handle of the item at each rank of a leaf.
    #[inline]
    pub fn sorted(&self, leaf: u32, pay: Pay) -> impl Fn(usize) -> Handle + use<> {
        let order = match self.known.get() {
            [newest, _] if newest == leaf => self.orders[0].get(),
            [_, older] if older == leaf => self.orders[1].get(),
            [newest, _] => {
                let (order, is_exact) = self.sort(leaf, pay);
                if is_exact {
                    self.known.set([leaf, newest]);
                    self.orders[1].set(self.orders[0].replace(order));
                }
                order
            }
        };
        move |rank| Handle::new(leaf, order[rank].into())
    }

    /// The same, for a change that cannot stop half way, and so is paid for afterwards.
    pub fn sorted_for_change(&mut self, leaf: u32) -> impl Fn(usize) -> Handle + use<> {
        let unpaid = Cell::new(self.unpaid_work);
        let at = self.sorted(leaf, &|work| {
            unpaid.update(|sum| sum + work);
            true
        });
        self.unpaid_work = unpaid.get();
        at
    }

    /// A copy of an item, to be a branch's floor.
    pub fn copy_for_change(&mut self, handle: Handle) -> Scored {
        self.unpaid_work += self.item(handle).member.heap_bytes();
        self.item(handle).clone()
    }

    /// Also returns whether all ties were paid for, and so broken.
    fn sort(&self, leaf: u32, pay: Pay) -> (Order, bool) {
        // A digest leaves its lowest byte free, and numbers sort much faster than items.
        let (mut keys, mut len) = ([0; LEAF_ITEMS], 0);
        for (place, item) in self.items_of(leaf) {
            keys[len] = item.digest() | u128::from(place);
            len += 1;
        }
        let name = |key: u128| self.item(Handle::new(leaf, (key as u8).into())).member.as_bytes();
        keys[..len].sort_unstable();
        let mut is_exact = true;
        if !keys[..len].is_sorted_by(|a, b| a >> 8 != b >> 8) {
            let ties = keys[..len].chunk_by_mut(|a, b| a >> 8 == b >> 8);
            for tied in ties.filter(|tied| tied.len() > 1) {
                let bytes = tied.iter().map(|&key| name(key).len()).sum();
                is_exact = is_exact && pay(cost::breaking_ties(tied.len(), bytes));
                if is_exact {
                    tied.sort_unstable_by_key(|&key| name(key));
                }
            }
        }
        (keys.map(|key| key as u8), is_exact)
    }
}

/// Prefetching. Handles and leaves given here may be out of date, or another tree's.
impl Leaves {
    #[inline(always)]
    pub fn peek(&self, handle: Handle) -> Option<(Head, &Scored)> {
        Some((*self.heads.get(handle.leaf())?, self.items.get(handle.index())?))
    }

    #[inline(always)]
    pub fn prefetch_head(&self, leaf: u32) {
        self.heads.get(leaf).inspect(|&head| prefetch(head, 1));
    }

    #[inline(always)]
    pub fn prefetch_item(&self, handle: Handle) {
        if let Some(item) = self.items.get(handle.index()) {
            prefetch(item, 1);
            prefetch(std::ptr::from_ref(item).wrapping_byte_add(size_of::<Scored>() - 1), 1);
        }
    }

    #[inline(always)]
    pub fn prefetch_items(&self, leaf: u32) {
        prefetch(self.items.run_from(leaf * PLACES).as_ptr(), LEAF_ITEMS * size_of::<Scored>());
    }

    /// Prefetches what adding an item will touch: one place, or all if the leaf must split.
    #[inline(always)]
    pub fn prefetch_vacancy(&self, leaf: u32) {
        match self.heads.get(leaf) {
            Some(head) if head.is_full() => self.prefetch_items(leaf),
            Some(head) => self.prefetch_item(Handle::new(leaf, head.used.trailing_ones())),
            None => {}
        }
    }
}
