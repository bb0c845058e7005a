//! How a stream is laid out in [`Cells`]. This is on disk: add to it, and never change it.
//!
//! | Name | Value |
//! | --- | --- |
//! | 0 | [`Header`] |
//! | 1, group | [`Group`] |
//! | 2, group, consumer | [`Consumer`] |
//! | 3, group, id | [`Pending`] |
//! | 4, group, consumer, id | Nothing: an index of what each consumer has pending |
//! | 5, id | An entry's fields and values, encoded as a command's arguments are |
//!
//! Each part of a name but the last follows its length, and ids are big-endian, so that the cells
//! of one kind and owner lie together and in order. Numbers in a value are varints, and any that are
//! missing read as zero.

use std::ops::{Bound, RangeInclusive};

use tidemark_command::args::Fail;
use tidemark_command::varint;

use super::id::Id;
use crate::commands::WRONG_TYPE;
use crate::data::{CellName, Cells, Collection, Entry, Key};
use crate::db::Db;
use crate::effect::Effect;
use crate::limits::{Refusal, cost};

const HEADER: u8 = 0;
const GROUP: u8 = 1;
const CONSUMER: u8 = 2;
const PENDING: u8 = 3;
const OWNED: u8 = 4;
const ENTRY: u8 = 5;

#[derive(Clone, Copy, Default)]
pub struct Header {
    pub len: u64,
    /// The highest id that there has ever been.
    pub last: Id,
    /// The highest id that `XDEL` has removed.
    pub last_deleted: Id,
    /// How many entries there have ever been.
    pub added: u64,
}

#[derive(Clone, Copy, Default)]
pub struct Group {
    pub last_delivered: Id,
    /// How many of all the entries ever added lie up to there, if that is known.
    pub entries_read: Option<u64>,
    pub pending: u64,
}

#[derive(Clone, Copy, Default)]
pub struct Consumer {
    pub seen_ms: i64,
    pub pending: u64,
}

/// An entry that was delivered and has not been acknowledged.
#[derive(Clone)]
pub struct Pending {
    pub delivered_ms: i64,
    pub deliveries: u64,
    pub consumer: CellName,
}

fn numbers<const N: usize>(value: &mut &[u8]) -> [u64; N] {
    [(); N].map(|()| varint::take(value).unwrap_or(0))
}

fn encoded(numbers: &[u64]) -> Vec<u8> {
    let mut value = Vec::with_capacity(32);
    numbers.iter().for_each(|&number| varint::put(&mut value, number));
    value
}

impl Group {
    fn decode(mut value: &[u8]) -> Group {
        let [ms, sequence, read, pending] = numbers(&mut value);
        Group { last_delivered: Id::new(ms, sequence), entries_read: read.checked_sub(1), pending }
    }
}

impl Consumer {
    fn decode(mut value: &[u8]) -> Consumer {
        let [seen_ms, pending] = numbers(&mut value);
        Consumer { seen_ms: seen_ms as i64, pending }
    }
}

impl Pending {
    fn decode(mut value: &[u8]) -> Pending {
        let [delivered_ms, deliveries] = numbers(&mut value);
        Pending { delivered_ms: delivered_ms as i64, deliveries, consumer: value.into() }
    }
}

fn name(kind: u8, owners: &[&[u8]], last: &[u8]) -> CellName {
    let mut name = CellName::from_slice(&[kind]);
    for owner in owners {
        name.extend_from_slice(&(owner.len() as u32).to_be_bytes());
        name.extend_from_slice(owner);
    }
    name.extend_from_slice(last);
    name
}

/// The stream at a key, to be read. Look-ups count their own work, and callers pay for each step
/// of a walk.
#[derive(Clone, Copy)]
pub struct Stream<'a> {
    /// Who pays, if anyone does.
    db: Option<&'a Db<'a>>,
    cells: &'a Cells,
}

impl<'a> Stream<'a> {
    pub fn at(db: &'a Db, key: Key) -> Result<Option<Self>, Fail> {
        match db.entry(key).map(Entry::collection) {
            None => Ok(None),
            Some(Some(Collection::Stream(cells))) => Ok(Some(Stream { db: Some(db), cells })),
            Some(_) => Err(WRONG_TYPE),
        }
    }

    /// For a key that is known to hold one.
    pub fn known(db: &'a Db, key: Key) -> Self {
        Self::at(db, key).ok().flatten().expect("the command has checked")
    }

    /// For a glance outside any request.
    pub fn of(entry: &'a Entry) -> Option<Self> {
        let Collection::Stream(cells) = entry.collection()? else { return None };
        Some(Stream { db: None, cells })
    }

    fn count(self, work: usize) {
        self.db.inspect(|db| db.count(work));
    }

    fn search(self, name: CellName) -> CellName {
        self.count(cost::descent(self.cells.len()) + 2 * name.len());
        name
    }

    fn get(self, name: CellName) -> Option<&'a [u8]> {
        let value = self.cells.get(&self.search(name));
        self.count(cost::reading(value.map_or(0, <[u8]>::len)));
        value
    }

    /// The cells that are named by one of these ids.
    fn by_id(
        self,
        kind: u8,
        owners: &[&[u8]],
        ids: RangeInclusive<Id>,
    ) -> impl DoubleEndedIterator<Item = (Id, &'a [u8])> + use<'a> {
        let bound = |id: &Id| self.search(name(kind, owners, &id.0.to_be_bytes()));
        let (first, last) = (bound(ids.start()), bound(ids.end()));
        let last = if ids.is_empty() { Bound::Excluded(&*first) } else { Bound::Included(&*last) };
        let id_of = |name: &[u8]| Id(name.last_chunk().map_or(0, |&id| u128::from_be_bytes(id)));
        self.cells.range(Bound::Included(&first), last).map(move |(name, it)| (id_of(name), it))
    }

    /// The cells of this kind and owner, each with the last part of its name.
    fn by_name(
        self,
        kind: u8,
        owners: &[&[u8]],
    ) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + use<'a> {
        let prefix = self.search(name(kind, owners, &[]));
        self.cells.range(Bound::Included(&prefix), Bound::Unbounded).map_while(
            move |(name, value)| {
                self.count(cost::reading(name.len()));
                Some((name.strip_prefix(&*prefix)?, value))
            },
        )
    }

    pub fn header(self) -> Header {
        let mut value = self.get(name(HEADER, &[], &[])).unwrap_or_default();
        let [len, ms, sequence, deleted_ms, deleted_sequence, added] = numbers(&mut value);
        let (last, last_deleted) = (Id::new(ms, sequence), Id::new(deleted_ms, deleted_sequence));
        Header { len, last, last_deleted, added }
    }

    pub fn entry(self, id: Id) -> Option<&'a [u8]> {
        self.cells.get(&self.search(name(ENTRY, &[], &id.0.to_be_bytes())))
    }

    pub fn entries(
        self,
        ids: RangeInclusive<Id>,
    ) -> impl DoubleEndedIterator<Item = (Id, &'a [u8])> {
        self.by_id(ENTRY, &[], ids)
    }

    pub fn first_id(self) -> Option<Id> {
        self.entries(Id::MIN..=Id::MAX).next().map(|(id, _)| id)
    }

    pub fn group(self, group: &[u8]) -> Option<Group> {
        self.get(name(GROUP, &[], group)).map(Group::decode)
    }

    pub fn groups(self) -> impl Iterator<Item = (&'a [u8], Group)> {
        self.by_name(GROUP, &[]).map(|(name, value)| (name, Group::decode(value)))
    }

    pub fn consumer(self, group: &[u8], consumer: &[u8]) -> Option<Consumer> {
        self.get(name(CONSUMER, &[group], consumer)).map(Consumer::decode)
    }

    pub fn consumers(self, group: &[u8]) -> impl Iterator<Item = (&'a [u8], Consumer)> + use<'a> {
        self.by_name(CONSUMER, &[group]).map(|(name, value)| (name, Consumer::decode(value)))
    }

    pub fn pending(self, group: &[u8], id: Id) -> Option<Pending> {
        self.get(name(PENDING, &[group], &id.0.to_be_bytes())).map(Pending::decode)
    }

    /// Those of these ids that a group has pending, or one of its consumers.
    pub fn pending_ids(
        self,
        group: &[u8],
        consumer: Option<&[u8]>,
        ids: RangeInclusive<Id>,
    ) -> impl DoubleEndedIterator<Item = Id> + use<'a> {
        let cells = match consumer {
            Some(consumer) => self.by_id(OWNED, &[group, consumer], ids),
            None => self.by_id(PENDING, &[group], ids),
        };
        cells.map(|(id, _)| id)
    }
}

/// The stream at a key, to be changed. The first change makes it if there is none.
pub struct StreamMut<'d, 's, 'k> {
    pub db: &'d mut Db<'s>,
    pub key: Key<'k>,
}

impl StreamMut<'_, '_, '_> {
    pub fn read(&self) -> Stream<'_> {
        Stream::known(self.db, self.key)
    }

    fn set(&mut self, name: CellName, value: Option<&[u8]>) -> Result<(), Refusal> {
        self.db.write(self.key, Effect::Cell(&name, value))
    }

    pub fn set_header(&mut self, header: Header) -> Result<(), Refusal> {
        let Header { len, last, last_deleted: deleted, added } = header;
        let all = [len, last.ms(), last.sequence(), deleted.ms(), deleted.sequence(), added];
        self.set(name(HEADER, &[], &[]), Some(&encoded(&all)))
    }

    pub fn set_entry(&mut self, id: Id, fields: Option<&[u8]>) -> Result<(), Refusal> {
        self.set(name(ENTRY, &[], &id.0.to_be_bytes()), fields)
    }

    pub fn set_group(&mut self, group: &[u8], state: Option<Group>) -> Result<(), Refusal> {
        let value = state.map(|Group { last_delivered: last, entries_read, pending }| {
            let read = entries_read.map_or(0, |read| read.saturating_add(1));
            encoded(&[last.ms(), last.sequence(), read, pending])
        });
        self.set(name(GROUP, &[], group), value.as_deref())
    }

    pub fn set_consumer(
        &mut self,
        group: &[u8],
        consumer: &[u8],
        state: Option<Consumer>,
    ) -> Result<(), Refusal> {
        let value = state.map(|state| encoded(&[state.seen_ms as u64, state.pending]));
        self.set(name(CONSUMER, &[group], consumer), value.as_deref())
    }

    /// Makes an entry pending, or not, and keeps the index and the counts in step. Returns whether
    /// it was pending.
    pub fn set_pending(
        &mut self,
        group: &[u8],
        id: Id,
        new: Option<&Pending>,
    ) -> Result<bool, Refusal> {
        let old = self.read().pending(group, id);
        if old.is_none() && new.is_none() {
            return Ok(false);
        }
        let value = new.map(|it| {
            [&encoded(&[it.delivered_ms as u64, it.deliveries])[..], &it.consumer].concat()
        });
        self.set(name(PENDING, &[group], &id.0.to_be_bytes()), value.as_deref())?;
        let (from, to) = (old.as_ref().map(|it| &*it.consumer), new.map(|it| &*it.consumer));
        for (consumer, change) in [(from, -1), (to, 1)].into_iter().filter(|_| from != to) {
            let Some(consumer) = consumer else { continue };
            let owned = name(OWNED, &[group, consumer], &id.0.to_be_bytes());
            self.set(owned, (change > 0).then_some(&[]))?;
            let mut state = self.read().consumer(group, consumer).unwrap_or_default();
            state.pending = state.pending.saturating_add_signed(change);
            self.set_consumer(group, consumer, Some(state))?;
        }
        if from.is_some() != to.is_some() {
            let mut state = self.read().group(group).unwrap_or_default();
            state.pending = state.pending.saturating_add_signed(if to.is_some() { 1 } else { -1 });
            self.set_group(group, Some(state))?;
        }
        Ok(old.is_some())
    }

    /// Notes that a consumer is active now, and makes it if it is new.
    pub fn touch_consumer(&mut self, group: &[u8], consumer: &[u8]) -> Result<(), Refusal> {
        let pending = self.read().consumer(group, consumer).map_or(0, |state| state.pending);
        self.set_consumer(group, consumer, Some(Consumer { seen_ms: self.db.now_ms, pending }))
    }
}
