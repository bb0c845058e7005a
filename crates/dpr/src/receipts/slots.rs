//! Receipts of native clients: for each client, a short array indexed by slot.
//!
//! This is on the path of every write, so it does the least that is safe. A slot is logged once a
//! version however often it was used, and its undo only empties it. The request that it held
//! before was already over, and after a rollback no late attempt at that one can get in.

use serde::{Deserialize, Serialize};

use super::{Claim, Entry, Journal, Replies, Stamp, Table, Verdict};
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

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Client {
    /// The newest of all its requests' stamps. Its slots expire together.
    pub stamp: Stamp,
    slots: Vec<Slot>,
    /// The slots that the open version has filled.
    filled: Vec<u16>,
}

/// The slots that one version filled, by client.
pub(super) type Filled = Vec<(ClientId, Vec<u16>)>;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Slots {
    pub clients: Table<ClientId, Client>,
    /// The clients that the open version has changed or dropped.
    pub changed: Vec<ClientId>,
    guesses: Guesses,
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

/// They are no part of the state.
impl PartialEq for Guesses {
    fn eq(&self, _: &Guesses) -> bool {
        true
    }
}

impl Eq for Guesses {}

impl Client {
    #[inline]
    fn slot_mut(&mut self, slot: u16) -> &mut Slot {
        let index = usize::from(slot);
        if index >= self.slots.len() {
            self.slots.resize_with(index + 1, Slot::default);
        }
        &mut self.slots[index]
    }

    /// Writes the given slots, or with `None` all of them.
    pub fn write(&self, id: ClientId, slots: Option<&[u16]>, journal: &mut Journal) {
        journal.write(Entry::Client(id.0, self.stamp));
        let mut write =
            |slot: u16| journal.write(Entry::Slot(slot, &self.slots[usize::from(slot)]));
        match slots {
            Some(slots) => slots.iter().copied().for_each(&mut write),
            None => (0..self.slots.len() as u16).for_each(&mut write),
        }
    }
}

impl Slots {
    #[inline]
    fn guess(&self, id: ClientId) -> Option<usize> {
        let index = usize::from(self.guesses.0[usize::from(id.0 as u8)]);
        (*self.clients.get_index(index)?.0 == id).then_some(index)
    }

    #[inline]
    fn get(&self, client: ClientId, slot: u16) -> Option<&Slot> {
        let index = self.guess(client).or_else(|| self.clients.get_index_of(&client))?;
        self.clients[index].slots.get(usize::from(slot))
    }

    #[inline]
    pub fn prefetch(&self, client: ClientId, slot: u16) {
        if let Some(held) = self.get(client, slot) {
            prefetch(held);
        }
    }

    /// `None` if nothing is remembered of the slot.
    #[inline]
    pub fn check(&self, client: ClientId, slot: u16, serial: u64) -> Option<Verdict<'_>> {
        let held = self.get(client, slot)?;
        (held.serial > 0).then(|| match serial.cmp(&held.serial) {
            std::cmp::Ordering::Greater => Verdict::New,
            std::cmp::Ordering::Equal => {
                Verdict::Repeat { version: held.version, replies: &held.replies }
            }
            std::cmp::Ordering::Less => Verdict::Stale,
        })
    }

    #[inline]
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
        let held = client.slot_mut(slot);
        held.serial = claim.number;
        held.replies = Replies::from_slice(replies);
        if std::mem::replace(&mut held.version, open) != open {
            if client.filled.is_empty() {
                self.changed.push(id);
            }
            client.filled.push(slot);
        }
    }

    pub fn expire(&mut self, index: usize) {
        self.changed.extend(self.clients.swap_remove_index(index).map(|(id, _)| id));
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
            client.write(id, Some(&filled), journal);
            undo.push((id, filled));
        }
        undo
    }

    pub fn undo(&mut self, undo: Filled) {
        for (id, filled) in undo {
            if let Some(client) = self.clients.get_mut(&id) {
                filled.into_iter().for_each(|slot| *client.slot_mut(slot) = Slot::default());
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
        client.map(|(_, client)| *client.slot_mut(slot) = held).is_some()
    }
}
