//! The keys of a shard, and the one function that applies an effect to them.
//!
//! Applying is total: any effect is good on any state. While redo is replayed over a newer
//! snapshot, a key may be missing or of another kind. Then setting a cell starts the key afresh,
//! and removing one does nothing. Nor does removing a collection's last cell delete the key, for
//! the collection may only look empty; a command that really empties one says `Delete` as well.
//!
//! Effects and reads go to the *selected* database, which is database 0 between two requests. The
//! shard's numbered databases are set aside meanwhile, so they cost the others' commands nothing.

mod parts;
mod renames;

use std::mem::swap;

use tidemark_command::Database;
use tidemark_dpr::probe::planted;

pub use self::renames::{Rename, Renames};
use crate::activity::Activity;
use crate::changes::Forgotten;
use crate::data::{
    Cells, Collection, Deadline, Entries, Entry, EntryMut, FieldTable, Key, Kind, MemberKey,
    NODE_BYTES, Packed, Place, ROOT_BYTES, Region, Scalar, Score, Scored, Table, Timers, Value,
};
use crate::effect::Effect;
use crate::limits::cost;
use crate::observers::{KeyId, Observers, Takers};
use crate::wants::length_as;

/// An entry up to this size is copied into the undo and freed at once, so that dropping an undo is
/// nearly always one `free`. A larger one is moved there.
const COPIED_ENTRY_BYTES: usize = if cfg!(test) { 96 } else { 4096 };

/// Hears what each effect overwrites.
pub trait Past {
    /// Applying `inverse` to `key` would reverse the change.
    fn record(&mut self, key: &[u8], inverse: Effect);
    /// Something too large to copy has left the keyspace.
    fn keep(&mut self, displaced: Displaced);
}

pub enum Displaced {
    Entry(Entry),
    /// A key's old name, which is at this place among the renames.
    Name(Renames),
    /// A part of the stream at this key.
    Cells(Box<[u8]>, Box<Cells>),
    Everything(Box<Keyspace>),
}

impl Displaced {
    pub fn memory_bytes(&self) -> usize {
        match self {
            Displaced::Entry(entry) => entry.memory_bytes(),
            Displaced::Name(it) => size_of::<Rename>() + it.get().from.len() + it.get().to.len(),
            Displaced::Cells(key, cells) => key.len() + cells.memory_bytes(),
            Displaced::Everything(keyspace) => keyspace.memory_bytes(),
        }
    }
}

/// A key, and where its entry is if it has one. It is good until the next effect.
#[derive(Clone, Copy)]
pub struct Located<'k> {
    pub key: Key<'k>,
    pub place: Option<Place>,
    /// The member that an [`Effect::Score`] is likely to name.
    pub member: &'k MemberKey<'k>,
}

/// A member, and its score unless it goes.
pub type NewScore<'a> = (&'a [u8], Option<Score>);

pub struct Keyspace {
    selected: Database,
    entries: Entries,
    timers: Timers,
    /// The other databases that have been used, and the memory that they take.
    unselected: Vec<(Database, Entries, Timers)>,
    unselected_bytes: usize,
    /// While it is one of several [`parts`], the region that all their databases share.
    shared_region: Option<Region>,
    renames: Renames,
    pub observers: Observers,
    pub activity: Activity,
    /// What sorted sets, fields' deadlines and flushes have spent on changes, beyond the usual price.
    pub unpaid_work: usize,
    /// How many effects it has been given from logs and snapshots.
    pub replayed_effects: u64,
    /// Some effects are short to log and slow to apply. All so far are as slow as this many plain ones.
    pub extra_weight: u64,
}

impl Keyspace {
    pub fn new(seed: u64) -> Self {
        Keyspace::sharing(seed, None)
    }

    fn sharing(seed: u64, shared_region: Option<Region>) -> Self {
        Keyspace {
            selected: Database::SHARDED,
            entries: Entries::new(seed, shared_region.clone().unwrap_or_default()),
            timers: Timers::default(),
            unselected: Vec::new(),
            unselected_bytes: 0,
            shared_region,
            renames: Renames::default(),
            observers: Observers::default(),
            activity: Activity::default(),
            unpaid_work: 0,
            replayed_effects: 0,
            extra_weight: 0,
        }
    }

    #[inline]
    pub fn selected(&self) -> Database {
        self.selected
    }

    /// Returns the database that was selected.
    #[inline(never)]
    pub fn select(&mut self, database: Database) -> Database {
        let previous = self.selected;
        if database == previous {
            return previous;
        }
        let (total_bytes, seed) = (self.memory_bytes(), self.table().seed());
        let known = self.unselected.iter().position(|(other, ..)| *other == database);
        let place = known.unwrap_or_else(|| {
            let region = self.shared_region.clone().unwrap_or_default();
            self.unselected.push((database, Entries::new(seed, region), Timers::default()));
            self.unselected.len() - 1
        });
        let (other, entries, timers) = &mut self.unselected[place];
        let new_bytes = known.map_or(counted_bytes(database, entries, timers), |_| 0);
        swap(other, &mut self.selected);
        swap(entries, &mut self.entries);
        swap(timers, &mut self.timers);
        self.unselected_bytes = total_bytes + new_bytes - self.selected_bytes();
        previous
    }

    /// Every database that has been used, in no particular order.
    #[inline]
    pub fn databases(&self) -> impl Iterator<Item = (Database, &Table<Entry>, &Timers)> {
        let others =
            self.unselected.iter().map(|(id, entries, timers)| (*id, entries.table(), timers));
        std::iter::once((self.selected, self.table(), &self.timers)).chain(others)
    }

    #[inline]
    pub fn table(&self) -> &Table<Entry> {
        self.entries.table()
    }

    #[inline]
    pub fn timers(&self) -> &Timers {
        &self.timers
    }

    /// Of all its databases.
    pub fn memory_bytes(&self) -> usize {
        self.selected_bytes() + self.unselected_bytes
    }

    pub fn once_uncounted_bytes(&self) -> usize {
        let others = self.unselected.iter().map(|(_, entries, _)| entries.once_uncounted_bytes);
        self.entries.once_uncounted_bytes + others.sum::<usize>()
    }

    /// What [`Database::SCRIPTS`] takes, while it is not selected.
    pub fn script_bytes(&self) -> usize {
        let scripts = self.unselected.iter().find(|it| it.0 == Database::SCRIPTS);
        scripts.map_or(0, |(_, entries, _)| entries.memory_bytes())
    }

    /// The entries of [`Database::LOANS`], if it has been used and is not selected.
    #[inline(always)]
    pub fn loans(&self) -> Option<&Table<Entry>> {
        self.unselected.iter().find(|it| it.0 == Database::LOANS).map(|it| it.1.table())
    }

    #[inline(always)]
    pub fn has_loans(&self) -> bool {
        self.loans().is_some_and(|table| table.len() > 0)
    }

    /// One for each database that has been used.
    pub fn regions(&self) -> impl Iterator<Item = &Region> {
        let others = self.unselected.iter().map(|(_, entries, _)| entries.region());
        others.chain([self.entries.region()])
    }

    fn selected_bytes(&self) -> usize {
        counted_bytes(self.selected, &self.entries, &self.timers)
    }

    #[inline(always)]
    pub fn id_of(&self, key: Key) -> KeyId {
        KeyId { database: self.selected, hash: key.hash }
    }

    #[inline(always)]
    pub fn locate<'k>(&self, key: Key<'k>) -> Located<'k> {
        Located { key, place: self.table().place(key), member: &MemberKey::NONE }
    }

    /// Inlined, so that a command, whose effect is known, goes straight to the right arm.
    #[inline(always)]
    pub fn apply(&mut self, at: Located, effect: Effect, past: &mut impl Past) {
        if !self.observers.is_empty() && !matches!(effect, Effect::Clear | Effect::Select(_)) {
            self.observers.note_change(self.id_of(at.key));
        }
        self.weigh(cost::reading(2 * at.key.name.len()));
        match effect {
            Effect::Put(value, deadline) => self.put(at, Value::String(value), deadline, past),
            Effect::PutPacked(kind, packed, deadline) => {
                self.put(at, Value::Packed(kind, packed), deadline, past);
            }
            Effect::Splice { len, offset, bytes } => self.splice(at, len, offset, bytes, past),
            Effect::Delete => self.delete(at, past),
            Effect::Rename(to) => self.rename(at, to, past),
            Effect::Open(kind) => _ = self.open(at, kind, true, past),
            Effect::Expire(deadline) => self.expire(at, deadline, past),
            Effect::Field(kind, name, value) => self.field(at, kind, name, value, past),
            Effect::FieldDeadline(name, deadline) => self.field_deadline(at, name, deadline, past),
            Effect::Score(member, score) => self.score(at, member, score, past),
            Effect::WasLarge(was_large) => self.edit(at, Kind::Zset, false, past, |entry, past| {
                if let Some(Collection::Zset(zset)) = entry.collection_mut() {
                    let old = std::mem::replace(&mut zset.was_large, was_large);
                    past.record(at.key.name, Effect::WasLarge(old));
                }
            }),
            Effect::Element(index, element) => {
                self.edit(at, Kind::List, element.is_some(), past, |entry, past| {
                    if let Some(Collection::List(list)) = entry.collection_mut() {
                        let old = list.assign(index, element);
                        let old = old.as_ref().map(|text| text.as_bytes());
                        past.record(at.key.name, Effect::Element(index, old));
                    }
                });
            }
            Effect::Cell(name, value) => self.cell(at, name, value, past),
            Effect::NoCells(first, end) => self.remove_cells(at, first, end, past),
            Effect::Clear => self.clear(past),
            Effect::Select(database) => past.record(&[], Effect::Select(self.select(database))),
            Effect::Restore => panic!("only an undo restores, and it does so itself"),
        }
    }

    #[inline(always)]
    fn weigh(&mut self, work: usize) {
        if work >= cost::EFFECT {
            self.extra_weight += (work / cost::EFFECT) as u64;
        }
    }

    /// Puts back what a [`Past`] was given to keep.
    pub fn restore(&mut self, displaced: Displaced, past: &mut impl Past) {
        match displaced {
            Displaced::Everything(keyspace) => self.restore_all(*keyspace, past),
            Displaced::Cells(key, removed) => {
                let at = self.locate(self.table().key(&key));
                self.observers.note_change(self.id_of(at.key));
                self.edit_cells(at, false, past, |cells, _| cells.restore(*removed));
            }
            Displaced::Entry(entry) => {
                let key = self.table().key(entry.key());
                self.observers.note_change(self.id_of(key));
                self.delete(self.locate(key), past);
                self.adopt(key.hash, entry);
            }
            Displaced::Name(place) => self.undo_rename(place.get()),
        }
    }

    /// Adds a whole entry whose key is absent, and lists its deadlines.
    fn adopt(&mut self, hash: u64, entry: Entry) -> Place {
        let timer = self.timers.change(hash, None, entry.deadline());
        if let alarm @ Some(_) = entry.field_alarm() {
            self.timers.move_hash(hash, None, alarm);
        }
        self.entries.once_uncounted_bytes += once_uncounted_bytes(&entry);
        let place = self.entries.adopt(hash, entry);
        if timer.is_some() {
            self.entries.edit(place, |entry| entry.set_timer(timer));
        }
        place
    }

    /// Every entry that leaves with a collection passes through here.
    #[inline(never)]
    fn note_departure(&mut self, hash: u64, entry: &Entry) {
        if let alarm @ Some(_) = entry.field_alarm() {
            self.timers.move_hash(hash, alarm, None);
        }
        self.entries.once_uncounted_bytes -= once_uncounted_bytes(entry);
    }

    /// Returns whether every element that was promised at the last call is still there.
    #[inline(always)]
    pub fn review_promises(&mut self) -> bool {
        !self.observers.has_unreviewed() || self.count_promised()
    }

    #[cold]
    fn count_promised(&mut self) -> bool {
        let mut are_kept = true;
        while let Some(id) = self.observers.pop_unreviewed() {
            let table = self.databases().find(|it| it.0 == id.database).map(|it| it.1);
            let entry = table.and_then(|table| {
                let found = table.find_by(id.hash, |entry| table.key(entry.key()).hash == id.hash);
                found.map(|(_, entry)| entry)
            });
            let [of_list, of_zset] = [Kind::List, Kind::Zset].map(|kind| length_as(kind, entry));
            are_kept &= self.observers.promise(id, Takers { of_list, of_zset });
        }
        are_kept
    }

    #[cold]
    fn clear(&mut self, past: &mut impl Past) {
        self.restore_all(Keyspace::sharing(self.table().seed(), self.shared_region.clone()), past);
    }

    /// Replaces the keys of the selected database.
    fn restore_all(&mut self, mut keyspace: Keyspace, past: &mut impl Past) {
        let mut observed = Vec::new();
        if self.table().len() + keyspace.table().len() > 0 {
            observed = self.observers.keys_in(self.selected);
            self.unpaid_work += self.observers.capacity() * cost::SLOT
                + observed.len() * (cost::SORT + cost::LOOKUP);
        }
        for id in observed {
            let is_it = |entry: &Entry| self.table().key(entry.key()).hash == id.hash;
            if [self.table(), keyspace.table()]
                .iter()
                .any(|it| it.find_by(id.hash, is_it).is_some())
            {
                self.observers.note_change(id);
            }
        }
        swap(&mut self.entries, &mut keyspace.entries);
        swap(&mut self.timers, &mut keyspace.timers);
        past.keep(Displaced::Everything(Box::new(keyspace)));
    }

    /// Moves an alarm that rang early to its key's deadline. The data does not change.
    pub fn reset_alarm(&mut self, hash: u64, place: Place) {
        self.entries.edit(place, |entry| {
            entry.set_timer(self.timers.reset(hash, entry.timer(), entry.deadline()));
        });
    }

    #[inline(always)]
    fn put(&mut self, at: Located, value: Value, deadline: Option<Deadline>, past: &mut impl Past) {
        let key = at.key;
        let Some(place) = at.place else {
            past.record(key.name, Effect::Delete);
            self.entries.insert(key, self.timers.change(key.hash, None, deadline), value);
            return;
        };
        let mut displaced = None;
        self.entries.edit(
            place,
            #[inline(always)]
            |entry| {
                let timer = self.timers.change(key.hash, entry.timer(), deadline);
                let is_copied = copy_to_past(entry, past);
                displaced = entry.overwrite(timer, value).filter(|_| !is_copied);
            },
        );
        if let Some(old) = displaced {
            self.note_departure(key.hash, &old);
            past.keep(Displaced::Entry(old));
        }
    }

    fn delete(&mut self, at: Located, past: &mut impl Past) {
        let Located { key, place: Some(place), .. } = at else { return };
        let entry = self.entries.table().item(place);
        self.timers.change(key.hash, entry.timer(), None);
        let is_copied = copy_to_past(entry, past);
        if let Some(entry) = self.entries.remove(place).filter(|_| !is_copied) {
            self.note_departure(key.hash, &entry);
            past.keep(Displaced::Entry(entry));
        }
    }

    fn expire(&mut self, at: Located, deadline: Option<Deadline>, past: &mut impl Past) {
        let Located { key, place: Some(place), .. } = at else { return };
        self.weigh(cost::reading(self.table().item(place).bytes_moved_for(deadline)));
        self.entries.edit(place, |entry| {
            past.record(key.name, Effect::Expire(entry.deadline()));
            entry.set_timer(self.timers.change(key.hash, entry.timer(), deadline));
        });
    }

    /// Changes the key's entry if it is of this kind, or else if `create`, a new and empty one.
    #[inline(always)]
    fn edit<P: Past>(
        &mut self,
        at: Located,
        kind: Kind,
        create: bool,
        past: &mut P,
        change: impl FnOnce(&mut EntryMut, &mut P),
    ) {
        let Some(place) = self.open(at, kind, create, past) else { return };
        self.entries.edit(place, |entry| change(entry, past));
    }

    #[inline(always)]
    fn open(
        &mut self,
        at: Located,
        kind: Kind,
        create: bool,
        past: &mut impl Past,
    ) -> Option<Place> {
        match at.place {
            Some(place) if self.table().item(place).kind() == kind => Some(place),
            _ => create.then(|| self.create(at, kind, past)),
        }
    }

    #[inline(always)]
    fn score(&mut self, at: Located, member: &[u8], score: Option<Score>, past: &mut impl Past) {
        let Some(place) = self.open(at, Kind::Zset, score.is_some(), past) else { return };
        let old = self.assign_score(place, at.member, member, score);
        past.record(at.key.name, Effect::Score(member, old));
    }

    #[inline(never)]
    fn assign_score(
        &mut self,
        place: Place,
        likely: &MemberKey,
        member: &[u8],
        score: Option<Score>,
    ) -> Option<Score> {
        let member = likely.or_hashing(member, self.table().seed());
        let (old, work) = self.entries.edit_zset(
            place,
            #[inline(always)]
            |zset| (zset.assign(member, score), zset.take_unpaid_work()),
        );
        self.unpaid_work += work;
        old
    }

    /// A run of [`Effect::Score`]s during a load, which must end with a [`sort`](Self::sort).
    #[inline(always)]
    pub fn score_unsorted(&mut self, at: Located, run: &[NewScore]) {
        self.replayed_effects += run.len() as u64;
        let create = run.iter().any(|(_, score)| score.is_some());
        let Some(place) = self.open(at, Kind::Zset, create, &mut Forgotten) else { return };
        self.entries.edit_zset(place, |zset| {
            run.iter().for_each(|&(member, score)| zset.assign_unsorted(member, score));
        });
    }

    /// Does for an absent key what an [`Effect::Score`] for each of these would. They are in order.
    pub fn fill_zset(&mut self, at: Located, items: Vec<Scored>, past: &mut impl Past) {
        self.apply(at, Effect::Open(Kind::Zset), past);
        let place = self.table().place(at.key).expect("it has just been made");
        self.entries.edit_zset(place, |zset| zset.fill(items));
    }

    pub fn sort(&mut self) {
        self.entries.sort_zsets();
        self.unselected_bytes = 0;
        for (database, entries, timers) in &mut self.unselected {
            entries.sort_zsets();
            self.unselected_bytes += counted_bytes(*database, entries, timers);
        }
    }

    #[inline(never)]
    fn create(&mut self, at: Located, kind: Kind, past: &mut impl Past) -> Place {
        let key = at.key;
        self.delete(at, past);
        past.record(key.name, Effect::Delete);
        let empty = match kind {
            Kind::String => Value::String(Scalar::Bytes(&[])),
            Kind::Hash | Kind::Set => Value::Packed(kind, Packed::EMPTY),
            Kind::List | Kind::Zset | Kind::Stream => {
                let collection = Collection::new(kind, self.table().seed(), self.table().region());
                return self.adopt(key.hash, Entry::boxed(key.tag(), key.name, None, collection));
            }
        };
        self.entries.insert(key, None, empty)
    }

    fn edit_cells<P: Past>(
        &mut self,
        at: Located,
        create: bool,
        past: &mut P,
        change: impl FnOnce(&mut Cells, &mut P),
    ) {
        self.edit(at, Kind::Stream, create, past, |entry, past| {
            if let Some(Collection::Stream(cells)) = entry.collection_mut() {
                change(cells, past);
            }
        });
    }

    fn cell(&mut self, at: Located, name: &[u8], value: Option<&[u8]>, past: &mut impl Past) {
        self.edit_cells(at, value.is_some(), past, |cells, past| {
            cells.assign(name, value, |old| {
                if !planted("streams: record no inverse") {
                    past.record(at.key.name, Effect::Cell(name, old));
                }
            });
        });
    }

    fn remove_cells(&mut self, at: Located, first: &[u8], end: &[u8], past: &mut impl Past) {
        self.edit_cells(at, false, past, |cells, past| {
            let removed = Box::new(cells.remove_range(first, end));
            if !planted("streams: keep no removed range") {
                past.keep(Displaced::Cells(at.key.name.into(), removed));
            }
        });
    }

    fn splice(
        &mut self,
        at: Located,
        len: usize,
        offset: usize,
        bytes: &[u8],
        past: &mut impl Past,
    ) {
        let mut padded_bytes = 0;
        self.edit(at, Kind::String, true, past, |entry, past| {
            if let Value::String(Scalar::Int(n)) = entry.value() {
                Scalar::Int(n).with_bytes(|digits| {
                    let text = Value::String(Scalar::Bytes(digits));
                    entry.overwrite(entry.timer(), text);
                });
            }
            if let Value::String(Scalar::Bytes(old)) = entry.value() {
                let end = if len < old.len() { old.len() } else { offset + bytes.len() };
                let lost = offset.min(old.len())..end.min(old.len());
                let inverse =
                    Effect::Splice { len: old.len(), offset: lost.start, bytes: &old[lost] };
                past.record(at.key.name, inverse);
                padded_bytes = len.saturating_sub(old.len() + bytes.len());
            }
            entry.resize(len);
            entry.splice(offset..offset + bytes.len(), bytes);
        });
        self.weigh(padded_bytes);
    }

    fn field(
        &mut self,
        at: Located,
        kind: Kind,
        name: &[u8],
        new: Option<Scalar>,
        past: &mut impl Past,
    ) {
        if new.is_none() && self.timers.first().is_some() {
            self.field_deadline(at, name, None, past);
        }
        let (key, seed) = (at.key, self.table().seed());
        self.edit(at, kind, new.is_some(), past, |entry, past| {
            let mut replacing =
                |old: Option<Scalar>| past.record(key.name, Effect::Field(kind, name, old));
            if Packed::assign(entry, name, new, &mut replacing) {
                return;
            }
            unpacked(entry, key, seed).assign(name, new, replacing);
        });
    }

    /// Only a table of fields can hold deadlines, so a packed hash becomes one.
    #[inline(never)]
    fn field_deadline(
        &mut self,
        at: Located,
        name: &[u8],
        new: Option<Deadline>,
        past: &mut impl Past,
    ) {
        let Located { key, place: Some(place), .. } = at else { return };
        let (entry, seed) = (self.table().item(place), self.table().seed());
        let old = entry.field_table().and_then(|fields| fields.deadline(name));
        if entry.kind() != Kind::Hash || old == new {
            return;
        }
        let mut copied_bytes = 0;
        self.entries.edit(place, |entry| {
            let fields = unpacked(entry, key, seed);
            let alarm = fields.first_alarm();
            let Some(moved_bytes) = fields.set_deadline(name, new) else { return };
            if !planted("record no inverse of a field's deadline") {
                past.record(key.name, Effect::FieldDeadline(name, old));
            }
            self.timers.move_hash(key.hash, alarm, fields.first_alarm());
            self.unpaid_work += cost::REORDER + cost::reading(moved_bytes);
            copied_bytes = moved_bytes;
        });
        self.weigh(copied_bytes);
    }
}

/// Loans are left out, so that a pop always frees memory. Gateways hold only so many replies.
#[inline]
fn counted_bytes(database: Database, entries: &Entries, timers: &Timers) -> usize {
    if database == Database::LOANS { 0 } else { entries.memory_bytes() + timers.memory_bytes() }
}

fn once_uncounted_bytes(entry: &Entry) -> usize {
    match entry.kind() {
        Kind::List | Kind::Zset => ROOT_BYTES,
        Kind::Stream => NODE_BYTES,
        _ => 0,
    }
}

/// Records the whole of an entry that is about to go, if it is small enough to copy.
#[inline(always)]
fn copy_to_past(entry: &Entry, past: &mut impl Past) -> bool {
    match Effect::recreating(entry) {
        Some(inverse) if entry.is_pooled() || entry.memory_bytes() <= COPIED_ENTRY_BYTES => {
            past.record(entry.key(), inverse)
        }
        _ => return false,
    }
    true
}

/// The table of an entry that holds a hash or a set.
#[inline(always)]
fn unpacked<'e>(entry: &'e mut EntryMut, key: Key, seed: u64) -> &'e mut FieldTable {
    if let Value::Packed(kind, packed) = entry.value() {
        let fields = unpack(kind, packed, seed, entry.region());
        entry.replace(Entry::boxed(key.tag(), key.name, entry.timer(), fields));
    }
    let Some(Collection::Fields(_, fields)) = entry.collection_mut() else { panic!("no fields") };
    fields
}

#[cold]
fn unpack(kind: Kind, packed: Packed, seed: u64, region: &Region) -> Collection {
    let mut fields = FieldTable::new(seed, region);
    packed.iter().for_each(|(name, value)| fields.assign(name, Some(value), |_| {}));
    Collection::Fields(kind, fields)
}
