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
//! Each part of a name but the last follows its length. A number in a name is a count of bytes and
//! then those bytes, big-endian, and an id is two numbers. So the cells of one kind and owner lie
//! together and in order. Numbers in a value are varints, and any that are missing read as zero.

use std::ops::{Bound, RangeInclusive};

use tidemark_command::args::Fail;
use tidemark_command::varint;

use super::gather;
use super::id::Id;
use crate::commands::WRONG_TYPE;
use crate::data::{CellName, Cells, Collection, Entry, Key};
use crate::db::Db;
use crate::effect::Effect;
use crate::limits::{Refusal, cost};

/// Removing a range of cells costs this much, and more for each block of them.
const RANGE_WORK: usize = 1500;
const BLOCK_WORK: usize = 300;
/// Passing a cell in a walk that keeps nothing.
pub const STEP_WORK: usize = 20;

const CACHED_CELLS: usize = 32;
const SHORT_NAME_BYTES: usize = 256;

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
        put_number(&mut name, owner.len() as u64);
        name.extend_from_slice(owner);
    }
    name.extend_from_slice(last);
    name
}

fn put_number(name: &mut CellName, number: u64) {
    let bytes = &number.to_be_bytes()[number.leading_zeros() as usize / 8..];
    name.push(bytes.len() as u8);
    name.extend_from_slice(bytes);
}

fn name_with_id(kind: u8, owners: &[&[u8]], id: Id) -> CellName {
    let mut name = name(kind, owners, &[]);
    [id.ms(), id.sequence()].into_iter().for_each(|number| put_number(&mut name, number));
    name
}

/// The id that is the last part of a name.
fn id_in(mut part: &[u8]) -> Id {
    let [ms, sequence] = [(); 2].map(|()| {
        let bytes = varint::take_bytes(&mut part).unwrap_or_default();
        bytes.iter().fold(0, |number, &byte| number << 8 | u64::from(byte))
    });
    Id::new(ms, sequence)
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
        // Headers, groups and consumers are few and lie first, so the way to them stays in the cache.
        let cells =
            if name[0] < PENDING { self.cells.len().min(CACHED_CELLS) } else { self.cells.len() };
        self.count(cost::descent(cells) + 2 * name.len());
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
        let bound = |id: &Id| self.search(name_with_id(kind, owners, *id));
        let (first, last) = (bound(ids.start()), bound(ids.end()));
        let last = if ids.is_empty() { Bound::Excluded(&*first) } else { Bound::Included(&*last) };
        let id_at = name(kind, owners, &[]).len();
        self.cells.range(&first, last).map(move |(name, value)| (id_in(&name[id_at..]), value))
    }

    /// The cells of this kind and owner, each with the last part of its name.
    fn by_name(
        self,
        kind: u8,
        owners: &[&[u8]],
    ) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + use<'a> {
        let prefix = self.search(name(kind, owners, &[]));
        self.cells.range(&prefix, Bound::Unbounded).map_while(move |(name, value)| {
            self.count(cost::reading(name.len()));
            Some((name.strip_prefix(&*prefix)?, value))
        })
    }

    pub fn header(self) -> Header {
        let mut value = self.get(name(HEADER, &[], &[])).unwrap_or_default();
        let [len, ms, sequence, deleted_ms, deleted_sequence, added] = numbers(&mut value);
        let (last, last_deleted) = (Id::new(ms, sequence), Id::new(deleted_ms, deleted_sequence));
        Header { len, last, last_deleted, added }
    }

    pub fn entry(self, id: Id) -> Option<&'a [u8]> {
        self.cells.get(&self.search(name_with_id(ENTRY, &[], id)))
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
        self.get(name_with_id(PENDING, &[group], id)).map(Pending::decode)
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

    /// Removes at most `count` cells with one effect.
    fn remove_range(&mut self, first: &[u8], end: &[u8], count: u64) -> Result<(), Refusal> {
        let blocks = self.read().cells.blocks().min(count as usize);
        self.db.charge(RANGE_WORK + blocks * BLOCK_WORK)?;
        self.db.write(self.key, Effect::NoCells(first, end))
    }

    /// Removes every cell of this kind and owner, of which there are at most `count`.
    fn remove_all(&mut self, kind: u8, owners: &[&[u8]], count: u64) -> Result<(), Refusal> {
        let prefix = name(kind, owners, &[]);
        let last = prefix.iter().rposition(|&byte| byte < u8::MAX).expect("a kind is small");
        let mut end = CellName::from_slice(&prefix[..=last]);
        end[last] += 1;
        self.remove_range(&prefix, &end, count)
    }

    /// Removes the `count` entries up to and with this one.
    pub fn remove_entries_to(&mut self, last: Id, count: usize) -> Result<(), Refusal> {
        if count == 1 {
            return self.set_entry(last, None);
        }
        let mut end = name_with_id(ENTRY, &[], last);
        end.push(0);
        self.remove_range(&[ENTRY], &end, count as u64)
    }

    pub fn remove_group(&mut self, group: &[u8]) -> Result<(), Refusal> {
        let pending = self.read().group(group).unwrap_or_default().pending;
        let mut consumers = self.read().consumers(group);
        let count = consumers.try_fold(0, |count, _| self.db.charge(STEP_WORK).map(|()| count + 1));
        drop(consumers);
        self.remove_all(CONSUMER, &[group], count?)?;
        self.remove_all(PENDING, &[group], pending)?;
        self.remove_all(OWNED, &[group], pending)?;
        self.set_group(group, None)
    }

    /// Returns how many entries it had pending.
    pub fn remove_consumer(&mut self, group: &[u8], consumer: &[u8]) -> Result<u64, Refusal> {
        let state = self.read().group(group).unwrap_or_default();
        let owned = self.read().consumer(group, consumer).unwrap_or_default().pending;
        if owned == state.pending {
            self.remove_all(PENDING, &[group], owned)?;
        } else {
            let ids = self.read().pending_ids(group, Some(consumer), Id::MIN..=Id::MAX);
            for id in gather(self.db, ids)? {
                self.set(name_with_id(PENDING, &[group], id), None)?;
            }
        }
        self.remove_all(OWNED, &[group, consumer], owned)?;
        self.set_consumer(group, consumer, None)?;
        self.set_group(
            group,
            Some(Group { pending: state.pending.saturating_sub(owned), ..state }),
        )?;
        Ok(owned)
    }

    pub fn set_header(&mut self, header: Header) -> Result<(), Refusal> {
        let Header { len, last, last_deleted: deleted, added } = header;
        let all = [len, last.ms(), last.sequence(), deleted.ms(), deleted.sequence(), added];
        self.set(name(HEADER, &[], &[]), Some(&encoded(&all)))
    }

    pub fn set_entry(&mut self, id: Id, fields: Option<&[u8]>) -> Result<(), Refusal> {
        self.set(name_with_id(ENTRY, &[], id), fields)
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
        self.replace_pending(group, id, self.read().pending(group, id), new)
    }

    /// The same, for a caller that has looked up what is pending.
    pub fn replace_pending(
        &mut self,
        group: &[u8],
        id: Id,
        old: Option<Pending>,
        new: Option<&Pending>,
    ) -> Result<bool, Refusal> {
        if old.is_none() && new.is_none() {
            return Ok(false);
        }
        let value = new.map(|it| {
            [&encoded(&[it.delivered_ms as u64, it.deliveries])[..], &it.consumer].concat()
        });
        self.set(name_with_id(PENDING, &[group], id), value.as_deref())?;
        let (from, to) = (old.as_ref().map(|it| &*it.consumer), new.map(|it| &*it.consumer));
        for (consumer, change) in [(from, -1), (to, 1)].into_iter().filter(|_| from != to) {
            let Some(consumer) = consumer else { continue };
            let owned = name_with_id(OWNED, &[group, consumer], id);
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
        let known = self.read().consumer(group, consumer);
        // A new consumer may be what drains a full shard, but its name must not be a way to add data.
        if known.is_none() && consumer.len() > SHORT_NAME_BYTES {
            self.db.begin_growth()?;
        }
        let pending = known.map_or(0, |state| state.pending);
        self.set_consumer(group, consumer, Some(Consumer { seen_ms: self.db.now_ms, pending }))
    }
}
