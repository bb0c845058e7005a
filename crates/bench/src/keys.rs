//! The names of keys, and the shards that they fall on.
//!
//! With one realm a key is `gold:{42}`. With more it is `gold:{tag}42`, where the tag is one of
//! those whose slots lie on the realm's own shards.

use std::ops::Range;

use tidemark_command::{SLOTS, shard_of, slot_of};
use tidemark_dpr::ShardId;

use crate::random::{below, nth};

/// Which shard, or which Redis master, owns each slot.
#[derive(Clone, Debug)]
pub struct Topology {
    shards: usize,
    /// `None` for equal runs, where arithmetic is cheaper than a table that falls out of cache.
    owners: Option<Vec<ShardId>>,
}

impl Topology {
    /// Tidemark's: equal runs of slots.
    pub fn even(shards: usize) -> Topology {
        Topology { shards, owners: None }
    }

    pub fn new(owners: Vec<ShardId>) -> Topology {
        Topology {
            shards: owners.iter().max().map_or(0, |last| last.index() + 1),
            owners: Some(owners),
        }
    }

    pub fn shards(&self) -> usize {
        self.shards
    }

    #[inline]
    pub fn shard_of(&self, key: &[u8]) -> ShardId {
        self.owner(slot_of(key))
    }

    #[inline]
    fn owner(&self, slot: u16) -> ShardId {
        match &self.owners {
            None => shard_of(slot, self.shards),
            Some(owners) => owners[usize::from(slot)],
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Kind {
    Gold,
    Inventory,
    State,
    Board,
    Queue,
}

impl Kind {
    /// Padded to one size, so that copying it is one instruction.
    #[inline]
    fn prefix(self) -> (&'static [u8; 8], usize) {
        match self {
            Kind::Gold => (b"gold:{  ", 6),
            Kind::Inventory => (b"inv:{   ", 5),
            Kind::State => (b"state:{ ", 7),
            Kind::Board => (b"board:{ ", 7),
            Kind::Queue => (b"queue:{ ", 7),
        }
    }
}

/// Whether some workload has a key of this name.
pub fn is_generated(key: &[u8]) -> bool {
    let is_number = |text: &[u8]| text.iter().all(u8::is_ascii_digit);
    let kinds = [Kind::Gold, Kind::Inventory, Kind::State, Kind::Board, Kind::Queue];
    let mut rests = kinds
        .map(Kind::prefix)
        .into_iter()
        .filter_map(|(prefix, length)| key.strip_prefix(&prefix[..length]));
    rests.any(|rest| {
        rest.splitn(2, |&byte| byte == b'}').filter(|part| is_number(part)).count() == 2
    })
}

pub struct Key {
    pub shard: ShardId,
    text: [u8; 32],
    length: usize,
}

impl Key {
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.text[..self.length]
    }

    #[inline]
    fn push(&mut self, bytes: &[u8]) {
        self.text[self.length..][..bytes.len()].copy_from_slice(bytes);
        self.length += bytes.len();
    }
}

pub struct Keys {
    topology: Topology,
    /// For each realm, one tag for each of its slots. Empty if there is only one realm.
    tags: Vec<Vec<u32>>,
}

impl Keys {
    pub fn new(topology: Topology, realms: u32) -> Keys {
        let mut tags = Vec::new();
        if realms > 1 {
            let mut by_shard = vec![Vec::new(); topology.shards];
            for (slot, tag) in (0..).zip(a_tag_for_each_slot()) {
                by_shard[topology.owner(slot).index()].push(tag);
            }
            let tags_of = |realm| by_shard[shards_of(realm, realms, topology.shards)].concat();
            tags = (0..realms).map(tags_of).collect();
        }
        Keys { topology, tags }
    }

    pub fn topology(&self) -> &Topology {
        &self.topology
    }

    #[inline]
    pub fn key(&self, kind: Kind, number: u32, realm: u32) -> Key {
        let tags = self.tags.get(realm as usize);
        let spread =
            |tags: &Vec<u32>| tags[below(nth(0, number.into()), tags.len() as u32) as usize];
        let mut digits = itoa::Buffer::new();
        let tag = digits.format(tags.map_or(number, spread)).as_bytes();
        let (prefix, length) = kind.prefix();
        let mut key = Key { shard: self.topology.shard_of(tag), text: [0; 32], length };
        key.text[..prefix.len()].copy_from_slice(prefix);
        key.push(tag);
        key.push(b"}");
        if tags.is_some() {
            key.push(digits.format(number).as_bytes());
        }
        key
    }
}

/// Realms share a shard only if there are more of them than shards.
fn shards_of(realm: u32, realms: u32, shards: usize) -> Range<usize> {
    let start = |realm: u32| realm as usize * shards / realms as usize;
    start(realm)..start(realm + 1).max(start(realm) + 1)
}

fn a_tag_for_each_slot() -> impl Iterator<Item = u32> {
    let (mut tags, mut missing) = (vec![None; SLOTS], SLOTS);
    let mut candidates = 0u32..;
    while missing > 0 {
        let tag = candidates.next().expect("numbers of six digits reach every slot");
        let slot = usize::from(slot_of(itoa::Buffer::new().format(tag).as_bytes()));
        missing -= usize::from(tags[slot].is_none());
        tags[slot].get_or_insert(tag);
    }
    tags.into_iter().flatten()
}
