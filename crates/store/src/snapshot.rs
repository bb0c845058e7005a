//! Fuzzy snapshots: a cursor writes out the live store as effects, a little at a time, while
//! commands run in between. No moment's state is captured, yet the snapshot followed by all redo
//! from where it began to any point after its last is exactly the state at that point:
//!
//! - If that redo puts or deletes a key, or clears the store, then from there on replay repeats
//!   the key's history from the same start, whatever the snapshot said.
//! - Otherwise the key kept its kind throughout. Each of its cells, the deadline among them, is
//!   either assigned by the redo, whose last word is right, or never changed, and the walks here
//!   cannot miss a cell that stays put.
//!
//! A rename gives its new key what its old key holds at that point of the replay. So from a rename on, the
//! walk leaves out both names, whose later history the redo has. If it has not yet written the value, it
//! follows that from name to name, and writes it last of all under the name that it had at first.
//!
//! A snapshot ends, because every walk is in an order that no write can change: keys, fields and
//! members by the hash of their name, and a list or a stream in order, up to what was its end when
//! the walk reached it. So no name is written twice. A new name lands at a random place, and the walk meets its
//! share of whatever the store holds as it passes.
//!
//! An undo is not in the redo, so a snapshot that was under way during one must be abandoned, or go
//! back to a copy of its cursor from before any step that saw what was undone. An undo puts back the
//! very tables that were displaced, so that cursor is still good.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range};

use tidemark_command::{Database, slot_of};
use tidemark_dpr::probe::{planted, reached};

use crate::data::{Bucket, CellName, Collection, Entry, Index, Key, Kind, Table, Walk};
use crate::effect::{Effect, Writer};
use crate::keyspace::{Keyspace, Rename, Renames};

/// How far a snapshot has come.
#[derive(Clone)]
pub struct SnapshotCursor {
    /// Databases are walked in the order of their numbers.
    database: Database,
    keys: Walk,
    /// Collections that the walk over keys has reached. It goes no further until they are written.
    reached: Vec<Reached>,
    /// The first rename that it has not allowed for.
    renames: Renames,
    renamed: BTreeMap<Database, Renamed>,
}

#[derive(Clone)]
struct Reached {
    /// The name that it is written under.
    name: Box<[u8]>,
    hash: u64,
    /// `None` until it is first looked at.
    progress: Option<Progress>,
}

/// What renames have done to one database since the snapshot began.
#[derive(Clone, Default)]
struct Renamed {
    /// Their old names and their new ones.
    left_out: BTreeSet<Box<[u8]>>,
    /// The values that are still to be written, by their present names.
    owed: BTreeMap<Box<[u8]>, Reached>,
}

impl SnapshotCursor {
    pub(crate) fn new(renames: Renames) -> SnapshotCursor {
        let (database, keys, reached, renamed) = Default::default();
        SnapshotCursor { database, keys, reached, renames, renamed }
    }

    pub(crate) fn step(&mut self, keyspace: &Keyspace, out: &mut Vec<u8>, budget: usize) -> bool {
        let (end, mut renames) = (out.len().saturating_add(budget), self.renames.clone());
        renames.catch_up(|rename| self.allow_for(keyspace.table().key(&rename.from), rename));
        self.renames = renames;
        loop {
            let from = |first| keyspace.databases().filter(move |(other, ..)| *other >= first);
            let (_, table, _) = from(self.database).min_by_key(|it| it.0).expect("none goes");
            let is_done = in_database(self.database, out, |out| self.walk(table, out, end));
            let next = from(self.database).map(|it| it.0).filter(|&it| it != self.database).min();
            match next.filter(|_| is_done) {
                Some(database) => (self.database, self.keys) = (database, Walk::default()),
                None => return is_done && self.write_owed(keyspace, out, end),
            }
        }
    }

    fn allow_for(&mut self, key: Key, &Rename { database, ref from, ref to, .. }: &Rename) {
        let Renamed { left_out, owed } = self.renamed.entry(database).or_default();
        let is_here = database == self.database;
        let is_passed = database < self.database || (is_here && self.keys.has_passed(key));
        let mut take_reached =
            |name: &[u8]| self.reached.extract_if(.., |it| is_here && *it.name == *name).last();
        take_reached(to);
        let is_missed = left_out.insert(from.clone()) && !is_passed;
        let missed = is_missed.then(|| Reached { name: from.clone(), hash: 0, progress: None });
        let unwritten = take_reached(from).or(owed.remove(from)).or(missed);
        left_out.insert(to.clone());
        owed.remove(to);
        if let Some(unwritten) = unwritten.filter(|_| !planted("snapshot no renamed key")) {
            reached("store: a snapshot follows a renamed key");
            owed.insert(to.clone(), unwritten);
        }
    }

    fn walk(&mut self, table: &Table<Entry>, out: &mut Vec<u8>, end: usize) -> bool {
        let left_out = self.renamed.get(&self.database).map(|it| &it.left_out);
        loop {
            if let Some(Reached { name, hash, progress }) = self.reached.last_mut() {
                if write_more(name, progress, table.get(Key::hashed(name, *hash)), out, end) {
                    self.reached.pop();
                }
            } else {
                table.walk(&mut self.keys, Bucket::prefetch, |entry| {
                    if left_out.is_some_and(|names| names.contains(entry.key())) {
                        return self.reached.is_empty();
                    }
                    if let Some(whole) = Effect::recreating(entry) {
                        Writer::default().write(out, entry.key(), whole);
                    } else {
                        let Key { name, hash, .. } = table.key(entry.key());
                        self.reached.push(Reached { name: name.into(), hash, progress: None });
                    }
                    out.len() < end && self.reached.is_empty()
                });
            }
            let is_done = self.keys.is_done() && self.reached.is_empty();
            if is_done || out.len() >= end {
                return is_done;
            }
        }
    }

    /// The walk is over by now, so no more become owed. Returns whether none are left.
    fn write_owed(&mut self, keyspace: &Keyspace, out: &mut Vec<u8>, end: usize) -> bool {
        for (database, table, _) in keyspace.databases() {
            let Some(Renamed { owed, .. }) = self.renamed.get_mut(&database) else { continue };
            while let Some(mut first) = owed.first_entry() {
                let entry = table.get(table.key(first.key()));
                let Reached { name, progress, .. } = first.get_mut();
                if in_database(database, out, |out| write_more(name, progress, entry, out, end)) {
                    first.remove();
                }
                if out.len() >= end {
                    return false;
                }
            }
        }
        true
    }
}

/// Writes more of a value that has been reached, if it is still there. Returns whether that was all.
fn write_more(
    name: &[u8],
    progress: &mut Option<Progress>,
    entry: Option<&Entry>,
    out: &mut Vec<u8>,
    end: usize,
) -> bool {
    entry.is_none_or(|it| progress.get_or_insert_with(|| start(it)).write(name, it, out, end))
}

/// Marks what `write` appends as being for `database`. It must start by naming a key.
fn in_database<R>(
    database: Database,
    out: &mut Vec<u8>,
    write: impl FnOnce(&mut Vec<u8>) -> R,
) -> R {
    if database.is_sharded() {
        return write(out);
    }
    Writer::default().write(out, &[], Effect::Select(database));
    let result = write(out);
    Writer::default().write(out, &[], Effect::Select(Database::SHARDED));
    result
}

/// One key of a store that nobody changes, to be written as effects for another store.
pub struct ExportedKey<'a> {
    database: Database,
    entry: &'a Entry,
    progress: Progress,
}

impl<'a> ExportedKey<'a> {
    pub(crate) fn new(database: Database, entry: &'a Entry) -> Self {
        ExportedKey { database, entry, progress: start(entry) }
    }

    /// The same key, to be written from its start.
    pub fn again(&self) -> Self {
        ExportedKey::new(self.database, self.entry)
    }

    /// The slot whose shard is to hold it.
    pub fn slot(&self) -> u16 {
        self.database.slot().unwrap_or_else(|| slot_of(self.name()))
    }

    pub fn database(&self) -> Database {
        self.database
    }

    pub fn name(&self) -> &'a [u8] {
        self.entry.key()
    }

    /// Appends whole effects until the key is complete, and returns true, or until `out` holds at
    /// least `full_bytes`.
    pub fn write(&mut self, out: &mut Vec<u8>, full_bytes: usize) -> bool {
        let (entry, progress) = (self.entry, &mut self.progress);
        in_database(self.database, out, |out| progress.write(entry.key(), entry, out, full_bytes))
    }
}

/// Emits a collection's cells, or else the one effect that recreates the entry.
pub(crate) fn describe(entry: &Entry, mut emit: impl FnMut(Effect)) {
    let Some(collection) = entry.collection() else {
        return emit(Effect::recreating(entry).expect("it is not a collection"));
    };
    start(entry).advance(collection, |effect| {
        emit(effect);
        true
    });
}

/// What a collection remembers besides its cells.
fn history(collection: &Collection) -> Option<Effect<'static>> {
    matches!(collection, Collection::Zset(zset) if zset.was_large).then_some(Effect::WasLarge(true))
}

/// How far the walk inside one collection has come.
#[derive(Clone)]
enum Progress {
    /// Of a hash, a set or a sorted set.
    Names(Walk),
    /// What is left of the indexes that a list had at first. Later pushes are in the redo.
    Indexes(Range<Index>),
    /// A stream's next cell, and the one that was its last at first. Later entries are in the redo.
    Cells(CellName, CellName),
}

fn start(entry: &Entry) -> Progress {
    match entry.collection() {
        Some(Collection::List(list)) => Progress::Indexes(list.span()),
        Some(Collection::Stream(cells)) => {
            let last = cells.iter().next_back().map(|(name, _)| name.into());
            Progress::Cells(CellName::new(), last.unwrap_or_default())
        }
        _ => Progress::Names(Walk::default()),
    }
}

/// Each run of a collection's cells begins with the key's name, so a longer name has longer runs.
/// Repeats of a name then add an eighth to a snapshot, and at worst double it if the name is huge.
fn min_run_bytes(name: &[u8]) -> usize {
    (name.len() * 8).min(name.len() + (1 << 20))
}

impl Progress {
    /// Writes a run of cells under this name, until `out` reaches `end`. Returns whether none are left.
    fn write(&mut self, name: &[u8], entry: &Entry, out: &mut Vec<u8>, end: usize) -> bool {
        let Some(collection) = entry.collection() else {
            describe(entry, |whole| Writer::default().write(out, name, whole));
            return true;
        };
        let (mut writer, start) = (Writer::default(), out.len());
        writer.write(out, name, Effect::Open(collection.kind()));
        let opened = out.len();
        let end = end.max(opened + min_run_bytes(name));
        let is_done = self.advance(collection, |effect| {
            writer.write_for_same_key(out, effect);
            out.len() < end
        });
        // In a store that imports the hash, all its fields may have expired, and it must stay gone.
        if out.len() == opened && collection.kind() == Kind::Hash {
            out.truncate(start);
            writer = Writer::default();
        }
        if let Some(effect) = history(collection).filter(|_| is_done) {
            writer.write_for_same_key(out, effect);
        }
        // It comes last, or a store that imports the key might expire it when it is half written.
        if let Some(deadline) = entry.deadline().filter(|_| is_done) {
            writer.write(out, name, Effect::Expire(Some(deadline)));
        }
        is_done
    }

    /// Emits cells until soon after `emit` returns false. Returns whether none are left.
    fn advance(&mut self, collection: &Collection, mut emit: impl FnMut(Effect) -> bool) -> bool {
        match (self, collection) {
            (Progress::Names(walk), Collection::Fields(kind, fields)) => {
                fields.walk(walk, |(name, value), deadline| {
                    let has_room = emit(Effect::Field(*kind, name, Some(value)));
                    deadline.map_or(has_room, |_| emit(Effect::FieldDeadline(name, deadline)))
                });
                walk.is_done()
            }
            (Progress::Names(walk), Collection::Zset(zset)) => {
                zset.walk(walk, |it| emit(Effect::Score(it.member.as_bytes(), Some(it.score))));
                walk.is_done()
            }
            (Progress::Indexes(left), Collection::List(list)) => {
                let has_room = list.range(left.clone()).all(|(index, element)| {
                    left.start = index.next();
                    emit(Effect::Element(index, Some(element)))
                });
                has_room || left.is_empty()
            }
            (Progress::Cells(next, last), Collection::Stream(cells)) => {
                let mut left = cells.range(next, Bound::Included(last));
                left.all(|(name, value)| emit(Effect::Cell(name, Some(value))));
                left.next().map(|(name, _)| *next = name.into()).is_none()
            }
            // The key was deleted and made again, so the redo has all of it.
            _ => true,
        }
    }
}
