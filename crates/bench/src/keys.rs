//! The names of keys, and the shards that they fall on.
//!
//! With one realm a key is `gold:{42}`. With more it is `gold:{tag}42`, where the tag is one of
//! those whose slots lie on the realm's own shards.

use std::ops::Range;

use tidemark_command::{SLOTS, shard_of, slot_of};
use tidemark_dpr::ShardId;

use crate::random::{below, nth};
use crate::text::{PADDING_BYTES, Piece, Writer};

const MAX_KEY_BYTES: usize = 32;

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

    #[inline(always)]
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
    Stall,
}

impl Kind {
    #[inline(always)]
    fn prefix(self) -> Piece {
        match self {
            Kind::Gold => const { Piece::new(b"gold:{") },
            Kind::Inventory => const { Piece::new(b"inv:{") },
            Kind::State => const { Piece::new(b"state:{") },
            Kind::Board => const { Piece::new(b"board:{") },
            Kind::Queue => const { Piece::new(b"queue:{") },
            Kind::Stall => const { Piece::new(b"stall:{") },
        }
    }
}

/// Whether some workload has a key of this name.
pub fn is_generated(key: &[u8]) -> bool {
    let is_number = |text: &[u8]| text.iter().all(u8::is_ascii_digit);
    let kinds = [Kind::Gold, Kind::Inventory, Kind::State, Kind::Board, Kind::Queue, Kind::Stall];
    let mut rests =
        kinds.into_iter().filter_map(|kind| key.strip_prefix(&kind.prefix().to_vec()[..]));
    rests.any(|rest| {
        rest.splitn(2, |&byte| byte == b'}').filter(|part| is_number(part)).count() == 2
    })
}

pub struct Key {
    pub shard: ShardId,
    text: [u8; MAX_KEY_BYTES + PADDING_BYTES],
    length: usize,
}

impl Key {
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.text[..self.length]
    }
}

pub struct Keys {
    pub topology: Topology,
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
        let mut text = [0; _];
        let mut writer = Writer::new(&mut text);
        let shard = self.write(kind, number, realm, &mut writer);
        Key { shard, length: writer.finish().len(), text }
    }

    /// Appends a key's name, and gives its shard.
    #[inline(always)]
    pub fn write(&self, kind: Kind, number: u32, realm: u32, out: &mut Writer) -> ShardId {
        let tags = self.tags.get(realm as usize);
        let spread =
            |tags: &Vec<u32>| tags[below(nth(0, number.into()), tags.len() as u32) as usize];
        let tag = Piece::decimal(tags.map_or(number, spread));
        out.put(kind.prefix());
        out.put(tag);
        out.put(const { Piece::new(b"}") });
        if tags.is_some() {
            out.put(Piece::decimal(number));
        }
        // Leading zero bytes do not change a slot's checksum, and a fixed length needs no branches.
        match tag.right_aligned() {
            Some(padded) => self.topology.shard_of(&padded),
            None => self.topology.shard_of(&tag.to_vec()),
        }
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
