//! Receipts of native clients: for each client, a short array indexed by slot.
//!
//! This is on the path of every write, so it does the least that is safe. A slot is logged once a
//! version however often it was used, and its undo only empties it. The request that it held
//! before was already over, and after a rollback no late attempt at that one can get in.

use serde::{Deserialize, Serialize};

use super::replies::Replies;
use super::{Claim, Entry, Journal, Stamp, Table, Verdict, shrink, table_bytes};
use crate::cache::prefetch;
use crate::{ClientId, Version};

/// The most requests that one client may have in flight to one shard.
pub const MAX_SLOTS: usize = 1024;

/// Serial numbers start at 1, so the default is a slot that holds nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Slot {
    serial: u64,
    version: Version,
    replies: Replies,
}

impl Slot {
    #[inline]
    pub fn new(serial: u64, version: Version, replies: &[u8]) -> Slot {
        Slot { serial, version, replies: Replies::new(replies) }
    }

    /// It holds nothing too, but can be told from a slot that has lost its receipt in any other way.
    fn undone() -> Slot {
        Slot::new(0, Version::default(), &[0])
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Client {
    /// The newest of all its requests' stamps. Its slots expire together.
    pub stamp: Stamp,
    slots: Vec<Slot>,
    /// The slots that the open version has filled.
    filled: Vec<u16>,
}

/// About how much memory a new receipt in one slot would add.
#[derive(Clone, Copy, Debug)]
pub struct SlotCost {
    pub is_new_client: bool,
    /// For the client and the slot themselves, if they are new.
    pub table_bytes: usize,
    /// The replies that it would replace.
    held_bytes: usize,
}

impl SlotCost {
    /// What replies of this length would add besides.
    pub fn reply_bytes(self, len: usize) -> usize {
        Replies::heap_bytes_for(len).saturating_sub(self.held_bytes)
    }
}

/// The slots that one version filled, by client.
pub(super) type Filled = Vec<(ClientId, Vec<u16>)>;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Slots {
    pub clients: Table<ClientId, Client>,
    /// The clients that the open version has changed or dropped.
    pub changed: Vec<ClientId>,
    guesses: Guesses,
    /// What the clients take outside the table: their slots, and the replies in those.
    heap_bytes: usize,
}

/// Where clients last were in the table, by a byte of their ids. A write looks its client up three
/// times, and a right guess saves two cache misses on each.
#[derive(Clone, Debug)]
struct Guesses([u16; 256]);

impl Default for Guesses {
    fn default() -> Guesses {
        Guesses([0; _])
    }
}

/// Guesses are only a cache, so they never make two states unequal.
impl PartialEq for Guesses {
    fn eq(&self, _: &Guesses) -> bool {
        true
    }
}

impl Eq for Guesses {}

impl Client {
    /// Changes a slot, and keeps `heap_bytes` right. Returns the version that it had.
    #[inline(always)]
    fn edit(
        &mut self,
        slot: u16,
        heap_bytes: &mut usize,
        change: impl FnOnce(&mut Slot),
    ) -> Version {
        let index = usize::from(slot);
        if index >= self.slots.len() {
            *heap_bytes += self.grow(index + 1);
        }
        let held = &mut self.slots[index];
        let (version, before) = (held.version, held.replies.heap_bytes());
        change(held);
        *heap_bytes = *heap_bytes + held.replies.heap_bytes() - before;
        version
    }

    /// Returns how much more memory that takes.
    #[cold]
    fn grow(&mut self, slots: usize) -> usize {
        let before = self.slots.capacity();
        self.slots.resize_with(slots, Slot::default);
        (self.slots.capacity() - before) * size_of::<Slot>()
    }

    fn heap_bytes(&self) -> usize {
        let replies: usize = self.slots.iter().map(|slot| slot.replies.heap_bytes()).sum();
        self.slots.capacity() * size_of::<Slot>() + replies
    }

    /// Writes slots from `first` on, until the journal has reached `limit` bytes. Returns the slot
    /// to go on from, unless that was all.
    pub fn write(
        &self,
        id: ClientId,
        first: u16,
        limit: usize,
        journal: &mut Journal,
    ) -> Option<u16> {
        journal.write(Entry::Client(id.0, self.stamp));
        let end = self.slots.len() as u16;
        for slot in first..end {
            journal.write(Entry::Slot(slot, &self.slots[usize::from(slot)]));
            if journal.0.len() >= limit && slot + 1 < end {
                return Some(slot + 1);
            }
        }
        None
    }
}

impl Slots {
    #[inline]
    pub fn memory_bytes(&self) -> usize {
        table_bytes(&self.clients) + self.heap_bytes
    }

    #[inline(always)]
    fn guess(&self, id: ClientId) -> Option<usize> {
        let index = usize::from(self.guesses.0[usize::from(id.0 as u8)]);
        (*self.clients.get_index(index)?.0 == id).then_some(index)
    }

    #[inline(always)]
    fn get(&self, client: ClientId, slot: u16) -> Option<&Slot> {
        let index = self.guess(client).or_else(|| self.clients.get_index_of(&client))?;
        self.clients[index].slots.get(usize::from(slot))
    }

    #[inline(always)]
    pub fn prefetch(&self, client: ClientId, slot: u16) {
        if let Some(held) = self.get(client, slot) {
            prefetch(held);
        }
    }

    /// Whether each receipt of `other` is here too. Neither an undo nor an expiry that was undone is
    /// logged, so one may be missing where an undo has emptied its slot, or if `may_have_expired`,
    /// which is given the client's stamp unless the client is known here.
    pub fn has_receipts_of(
        &self,
        other: &Slots,
        may_have_expired: impl Fn(Option<Stamp>) -> bool,
    ) -> bool {
        other.clients.iter().all(|(&id, client)| {
            let stamp = (!self.clients.contains_key(&id)).then_some(client.stamp);
            let mut receipts = (0..).zip(&client.slots).filter(|(_, held)| held.serial > 0);
            receipts.all(|(slot, held)| match self.get(id, slot) {
                Some(own) if *own != Slot::default() => own == held || *own == Slot::undone(),
                _ => may_have_expired(stamp),
            })
        })
    }

    pub fn cost(&self, client: ClientId, slot: u16) -> SlotCost {
        let index = self.guess(client).or_else(|| self.clients.get_index_of(&client));
        let slots = index.map_or(&[][..], |index| &self.clients[index].slots);
        let (slot, is_new_client) = (usize::from(slot), index.is_none());
        SlotCost {
            is_new_client,
            table_bytes: (slot + 1).saturating_sub(slots.len()) * size_of::<Slot>()
                + if is_new_client { size_of::<(u64, ClientId, Client)>() } else { 0 },
            held_bytes: slots.get(slot).map_or(0, |held| held.replies.heap_bytes()),
        }
    }

    /// `None` if nothing is remembered of the slot.
    #[inline(always)]
    pub fn check(&self, client: ClientId, slot: u16, serial: u64) -> Option<Verdict<'_>> {
        let held = self.get(client, slot)?;
        (held.serial > 0).then(|| match held.replies.get() {
            _ if serial > held.serial => Verdict::New,
            Some(replies) if serial == held.serial => {
                Verdict::Repeat { version: held.version, replies }
            }
            _ => Verdict::Stale,
        })
    }

    #[inline(always)]
    pub fn record(
        &mut self,
        id: ClientId,
        slot: u16,
        claim: &Claim,
        open: Version,
        replies: &[u8],
    ) {
        let index = self.guess(id).unwrap_or_else(|| self.put_client(id, claim.stamp));
        self.guesses.0[usize::from(id.0 as u8)] = index as u16;
        let client = &mut self.clients[index];
        client.stamp = client.stamp.max(claim.stamp);
        self.fill(id, index, slot, (claim.number, open), replies);
    }

    /// Drops the replies to a slot's requests up to `serial`, which are over. The slot still refuses
    /// a late attempt at them.
    pub fn release(&mut self, id: ClientId, slot: u16, serial: u64, open: Version) {
        let is_held = |held: &Slot| held.serial <= serial && held.replies.heap_bytes() > 0;
        if let Some(&Slot { serial, .. }) = self.get(id, slot).filter(|held| is_held(held)) {
            let index = self.clients.get_index_of(&id).expect("it has a slot");
            self.fill(id, index, slot, (serial, open), &[]);
        }
    }

    #[inline(always)]
    fn fill(
        &mut self,
        id: ClientId,
        index: usize,
        slot: u16,
        (serial, open): (u64, Version),
        replies: &[u8],
    ) {
        let client = &mut self.clients[index];
        let earlier = client.edit(
            slot,
            &mut self.heap_bytes,
            #[inline(always)]
            |held| {
                (held.serial, held.version) = (serial, open);
                held.replies.set(replies);
            },
        );
        if earlier != open {
            if client.filled.is_empty() {
                self.changed.push(id);
            }
            client.filled.push(slot);
        }
    }

    pub fn expire(&mut self, index: usize) {
        let id = *self.clients.get_index(index).expect("in the table").0;
        self.remove(id);
        self.changed.push(id);
    }

    pub fn remove(&mut self, id: ClientId) {
        self.heap_bytes -= self.clients.swap_remove(&id).map_or(0, |client| client.heap_bytes());
    }

    pub fn seal(&mut self, journal: &mut Journal) -> Filled {
        let mut undo = Filled::with_capacity(self.changed.len());
        for id in self.changed.drain(..) {
            let Some(client) = self.clients.get_mut(&id) else {
                journal.write(Entry::NoClient(id.0));
                continue;
            };
            let next = Vec::with_capacity(client.filled.len());
            let filled = std::mem::replace(&mut client.filled, next);
            filled.iter().for_each(|&slot| prefetch(&client.slots[usize::from(slot)]));
            journal.write(Entry::Client(id.0, client.stamp));
            for &slot in &filled {
                journal.write(Entry::Slot(slot, &client.slots[usize::from(slot)]));
            }
            undo.push((id, filled));
        }
        shrink(&mut self.clients);
        undo
    }

    pub fn undo(&mut self, undo: Filled) {
        for (id, filled) in undo {
            if let Some(client) = self.clients.get_mut(&id) {
                for slot in filled {
                    client.edit(slot, &mut self.heap_bytes, |held| *held = Slot::undone());
                }
            }
        }
    }

    /// Makes sure that a client is known, and returns its index.
    pub fn put_client(&mut self, id: ClientId, stamp: Stamp) -> usize {
        let entry = self.clients.entry(id);
        let index = entry.index();
        let client = entry.or_default();
        client.stamp = client.stamp.max(stamp);
        index
    }

    /// Returns whether the client and the slot are possible.
    pub fn put_slot(&mut self, client: usize, slot: u16, held: Slot) -> bool {
        let client = self.clients.get_index_mut(client).filter(|_| usize::from(slot) < MAX_SLOTS);
        client.map(|(_, client)| client.edit(slot, &mut self.heap_bytes, |it| *it = held)).is_some()
    }
}
