//! A shard's entries together with their pool, and every way of changing one. A pooled entry is
//! lent out and never handed over, so it cannot outlive its block.

use std::alloc;
use std::mem::replace;
use std::ops::{Deref, Range};
use std::ptr::NonNull;

use super::pool::{Block, Pool};
use super::{BOXED, Entry, Header, INT, Value, flatten, handle};
use crate::data::table::Bucket;
use crate::data::timers::Timer;
use crate::data::{Collection, Key, Place, Region, Table, Zset};

pub struct Entries {
    table: Table<Entry>,
    pool: Pool,
    /// Of the entries that are not pooled.
    owned_bytes: usize,
    /// See [`Store::once_uncounted_bytes`](crate::Store::once_uncounted_bytes). The keyspace counts them.
    pub once_uncounted_bytes: usize,
}

impl Entries {
    pub fn new(seed: u64, region: Region) -> Entries {
        Entries {
            table: Table::new(seed, &region),
            pool: Pool::new(region),
            owned_bytes: 0,
            once_uncounted_bytes: 0,
        }
    }

    /// The `parts` are as for [`Table::join`].
    pub fn join(parts: Vec<Entries>) -> Entries {
        let mut whole = Entries::new(parts[0].table.seed(), parts[0].region().clone());
        let mut tables = Vec::new();
        for Entries { table, pool, owned_bytes, once_uncounted_bytes } in parts {
            whole.pool.absorb(pool);
            whole.owned_bytes += owned_bytes;
            whole.once_uncounted_bytes += once_uncounted_bytes;
            tables.push(table);
        }
        whole.table = Table::join(tables);
        whole.tighten();
        whole
    }

    pub fn region(&self) -> &Region {
        self.pool.region()
    }

    #[inline(always)]
    pub fn table(&self) -> &Table<Entry> {
        &self.table
    }

    pub fn memory_bytes(&self) -> usize {
        self.pool.used_bytes() + self.owned_bytes + self.table.memory_bytes()
    }

    /// Adds a key that is absent, with a copy of a string or of a packed value.
    pub fn insert(&mut self, key: Key, timer: Option<Timer>, value: Value) -> Place {
        let mut int = [0; 8];
        let (form, bytes) = flatten(value, &mut int);
        let header = Header::of(key.name.len(), timer, form, bytes).pooled_if_small();
        // SAFETY: the entry is filled at once, with the parts that its header is for.
        let entry = unsafe {
            let mut entry = self.pool.start_entry(key.tag(), header);
            entry.fill(header, key.name, timer, bytes);
            entry
        };
        self.adopt(key.hash, entry)
    }

    /// Adds an entry whose key is absent.
    pub fn adopt(&mut self, hash: u64, entry: Entry) -> Place {
        self.owned_bytes += entry.owned_bytes();
        self.table.insert(hash, entry)
    }

    /// Returns the entry, unless it was pooled.
    pub fn remove(&mut self, place: Place) -> Option<Entry> {
        let entry = self.table.remove(place);
        self.owned_bytes -= entry.owned_bytes();
        let entry = self.pool.retire(entry);
        self.tighten();
        entry
    }

    #[inline(always)]
    pub fn edit(&mut self, place: Place, change: impl FnOnce(&mut EntryMut)) {
        let mut entry = EntryMut { entry: self.table.at(place), pool: &mut self.pool };
        self.owned_bytes -= entry.owned_bytes();
        change(&mut entry);
        self.owned_bytes += entry.owned_bytes();
        self.tighten();
    }

    /// Like [`edit`](Self::edit), for an entry that is known to hold a sorted set.
    #[inline(always)]
    pub fn edit_zset<T>(&mut self, place: Place, change: impl FnOnce(&mut Zset) -> T) -> T {
        let mut entry = EntryMut { entry: self.table.at(place), pool: &mut self.pool };
        let Some(Collection::Zset(zset)) = entry.collection_mut() else { panic!("no sorted set") };
        self.owned_bytes -= zset.memory_bytes();
        let result = change(zset);
        self.owned_bytes += zset.memory_bytes();
        result
    }

    pub fn sort_zsets(&mut self) {
        for entry in self.table.iter_mut() {
            let mut entry = EntryMut { entry, pool: &mut self.pool };
            if let Some(Collection::Zset(zset)) = entry.collection_mut() {
                self.owned_bytes -= zset.memory_bytes();
                zset.sort();
                self.owned_bytes += zset.memory_bytes();
            }
        }
    }

    #[inline(always)]
    fn tighten(&mut self) {
        if self.pool.is_loose() {
            self.close_gaps();
        }
    }

    #[cold]
    fn close_gaps(&mut self) {
        while self.pool.is_loose() {
            // SAFETY: the table has the only handle to each pooled block, and is given the new one.
            unsafe { self.pool.tighten(|moves| repoint(&mut self.table, moves)) };
        }
    }
}

/// # Safety
/// Each pair must be a pooled block of this table's, and a copy of it.
unsafe fn repoint(table: &mut Table<Entry>, moves: &[(Block, Block)]) {
    // Any number of lines makes a handle a pooled one, and that is enough to read the key by.
    let hash =
        |&(from, _): &(Block, Block)| table.key(Entry(from.map_addr(|at| at | 1)).key()).hash;
    let hashes: Vec<_> = moves.iter().map(hash).collect();
    hashes.iter().for_each(|&hash| table.prefetch_bucket(hash));
    for (hash, (from, to)) in hashes.into_iter().zip(moves) {
        let found = table.find_by(hash, |entry| entry.start() == from.as_ptr());
        let entry = table.at(found.expect("a block in use has a bucket").0);
        entry.0 = handle(entry.tag(), to.as_ptr(), entry.header());
    }
}

impl Pool {
    /// An entry in a block of the kind that its header says.
    ///
    /// # Safety
    /// The caller must initialise the body before anything reads it.
    #[inline(always)]
    unsafe fn start_entry(&mut self, tag: u16, header: Header) -> Entry {
        // SAFETY: no layout is empty, and either block is of the header's capacity.
        unsafe {
            let block = match header.pooled {
                true => self.take(header.capacity()).as_ptr(),
                false => alloc::alloc(header.layout()),
            };
            Entry::over(block, tag, header)
        }
    }

    /// Takes back the block of one of its entries. An entry that owns its block is returned.
    #[inline(always)]
    fn retire(&mut self, entry: Entry) -> Option<Entry> {
        if !entry.is_pooled() {
            return Some(entry);
        }
        // SAFETY: a pooled entry never leaves its `Entries`, so the block is this pool's; no block
        // is null; and the only handle to it ends here.
        unsafe { self.give(NonNull::new_unchecked(entry.start()), entry.header().capacity()) };
        None
    }
}

pub struct EntryMut<'a> {
    entry: &'a mut Entry,
    pool: &'a mut Pool,
}

impl Deref for EntryMut<'_> {
    type Target = Entry;

    #[inline(always)]
    fn deref(&self) -> &Entry {
        self.entry
    }
}

impl EntryMut<'_> {
    pub fn region(&self) -> &Region {
        self.pool.region()
    }

    #[inline(always)]
    pub fn collection_mut(&mut self) -> Option<&mut Collection> {
        // SAFETY: the entry owns this box, and is borrowed exclusively for as long as the result.
        self.collection_ptr().map(|collection| unsafe { &mut *collection })
    }

    /// Puts another entry with the same key in its place. Returns the old one, unless it was
    /// pooled.
    #[inline(always)]
    pub fn replace(&mut self, new: Entry) -> Option<Entry> {
        self.pool.retire(replace(self.entry, new))
    }

    /// Replaces the timer and the value. Returns the old entry, unless it was pooled.
    #[inline(always)]
    pub fn overwrite(&mut self, timer: Option<Timer>, value: Value) -> Option<Entry> {
        let mut int = [0; 8];
        let (form, bytes) = flatten(value, &mut int);
        let old = self.header();
        if (old.pooled, old.form, form, old.timed, timer) == (true, INT, INT, false, None)
            && let (old @ [_, _, _, _], [_, _, _, _]) =
                (&mut self.entry.body_mut()[old.key_len..], bytes)
        {
            old.copy_from_slice(&bytes[..4]);
            return None;
        }
        let header = Header::of(old.key_len, timer, form, bytes).pooled_if_small();
        // SAFETY: the header is that of these parts, and either block is of its capacity.
        unsafe {
            if old.pooled && header.pooled && old.capacity() == header.capacity() {
                self.entry.set_header(header);
                self.entry.fill_after_key(header, timer, bytes);
                return None;
            }
            let mut new = self.pool.start_entry(self.tag(), header);
            new.fill(header, self.key(), timer, bytes);
            self.replace(new)
        }
    }

    /// Replaces part of a string's bytes or of a packed value.
    #[inline]
    pub fn splice(&mut self, part: Range<usize>, with: &[u8]) {
        let at = self.editable_value_at();
        self.splice_body(at + part.start..at + part.end, with);
    }

    /// Cuts a string's bytes to `len`, or pads them with zeros.
    pub fn resize(&mut self, len: usize) {
        self.resize_body(self.editable_value_at() + len);
    }

    #[inline]
    fn editable_value_at(&self) -> usize {
        let header = self.header();
        assert!(!matches!(header.form, INT | BOXED));
        header.value_at()
    }

    pub fn set_timer(&mut self, timer: Option<Timer>) {
        let (old, bytes) = (self.header(), timer.map(Timer::to_bytes));
        self.splice_body(old.key_len..old.value_at(), bytes.as_slice().as_flattened());
        // SAFETY: the body now has a timer exactly if the header is about to say so.
        unsafe { self.entry.set_header(Header { timed: timer.is_some(), ..self.header() }) };
    }

    /// Replaces part of the body, moving what follows it.
    #[inline]
    fn splice_body(&mut self, part: Range<usize>, with: &[u8]) {
        let (old_len, end) = (self.header().body_len, part.start + with.len());
        if end > part.end {
            self.resize_body(old_len + (end - part.end));
            self.entry.body_mut().copy_within(part.end..old_len, end);
        } else if end < part.end {
            self.entry.body_mut().copy_within(part.end..old_len, end);
            self.resize_body(old_len - (part.end - end));
        }
        self.entry.body_mut()[part.start..end].copy_from_slice(with);
    }

    /// Cuts the body to `body_len`, or pads it with zeros.
    fn resize_body(&mut self, body_len: usize) {
        let (old, tag) = (self.header(), self.tag());
        let new = Header { body_len, ..old }.pooled_if_small();
        let kept = old.body_len.min(body_len);
        // SAFETY: every arm leaves a block of the new capacity and kind, with the first `kept`
        // bytes of the body in it, and the rest is zeroed before anything reads it. A boxed entry
        // is never pooled, so its box never has two owners.
        unsafe {
            if old.pooled == new.pooled && old.capacity() == new.capacity() {
                self.entry.set_header(new);
            } else if !old.pooled && !new.pooled {
                let block = alloc::realloc(self.start(), old.layout(), new.capacity());
                self.entry.0 = handle(tag, block, new);
                self.entry.set_header(new);
            } else {
                let entry = self.pool.start_entry(tag, new);
                let body = entry.start().add(new.body_at());
                body.copy_from_nonoverlapping(self.body().as_ptr(), kept);
                self.replace(entry);
            }
            self.start().add(new.body_at() + kept).write_bytes(0, body_len - kept);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::data::Scalar;

    #[test]
    fn the_pool_stays_close_to_the_size_of_its_entries_as_they_change_size_and_go() {
        const SLACK_BYTES: usize = 6_000;
        let (mut entries, mut rng) = (Entries::new(1, Region::default()), StdRng::seed_from_u64(1));
        let mut values = vec![None; 5_000];
        for (lengths, deleted) in [(0..20, 0.0), (50..80, 0.1), (0..80, 0.5), (20..30, 0.99)] {
            for _ in 0..30_000 {
                let n = rng.random_range(0..values.len());
                let (name, bytes) =
                    (n.to_string(), vec![n as u8; rng.random_range(lengths.clone())]);
                let (key, value) = (entries.table.key(name.as_bytes()), Scalar::Bytes(&bytes));
                let (place, stays) = (entries.table.place(key), !rng.random_bool(deleted));
                match (place, stays) {
                    (Some(place), true) => {
                        entries
                            .edit(place, |entry| _ = entry.overwrite(None, Value::String(value)));
                    }
                    (Some(place), false) => _ = entries.remove(place),
                    (None, true) => _ = entries.insert(key, None, Value::String(value)),
                    (None, false) => {}
                }
                values[n] = stays.then_some(bytes);
            }
            assert!(entries.pool.page_bytes() <= entries.pool.used_bytes() * 5 / 4 + SLACK_BYTES);
            for (n, bytes) in values.iter().enumerate() {
                let held = entries.table.get(entries.table.key(n.to_string().as_bytes()));
                assert_eq!(held.map(|e| &e.body()[e.key().len()..]), bytes.as_deref());
            }
        }
    }
}
