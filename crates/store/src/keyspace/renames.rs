//! Renaming a key, which is the one effect that takes its value from the state that it meets.
//!
//! So a [snapshot](crate::snapshot) must know of each. They form a list, of which the keyspace holds only
//! the end. A snapshot's cursor holds its own place in it, and what no cursor can reach is freed.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use tidemark_command::Database;

use super::{Displaced, Keyspace, Located, Past};
use crate::changes::Forgotten;
use crate::data::{Entry, Key};
use crate::effect::Effect;
use crate::limits::cost;

/// Two threads of a load may have to meet for one.
const WEIGHT: usize = 16 * cost::EFFECT;

/// A place in the list, which the next rename fills if it is the end.
#[derive(Clone, Default)]
pub struct Renames(Arc<OnceLock<Rename>>);

pub struct Rename {
    pub database: Database,
    pub from: Box<[u8]>,
    pub to: Box<[u8]>,
    is_undone: AtomicBool,
    next: Option<Renames>,
}

impl Renames {
    /// The rename here, for a place that an undo holds.
    pub fn get(&self) -> &Rename {
        self.0.get().expect("it is not the end")
    }

    /// Goes to the end, and shows each rename on the way that has not been undone.
    pub fn catch_up(&mut self, mut visit: impl FnMut(&Rename)) {
        while let Some(rename) = self.0.get() {
            if !rename.is_undone.load(Ordering::Relaxed) {
                visit(rename);
            }
            *self = rename.next.clone().expect("it is not being dropped");
        }
    }
}

/// A long list would otherwise overflow the stack.
impl Drop for Rename {
    fn drop(&mut self) {
        let mut next = self.next.take();
        while let Some(mut rename) = next.and_then(|it| Arc::into_inner(it.0)?.into_inner()) {
            next = rename.next.take();
        }
    }
}

impl Keyspace {
    /// The end of the list.
    pub fn renames(&self) -> Renames {
        self.renames.clone()
    }

    /// Applies an [`Effect::Rename`].
    #[inline(never)]
    pub(super) fn rename(&mut self, from: Located, to: &[u8], past: &mut impl Past) {
        let (from, to) = (from.key, self.table().key(to));
        self.weigh(WEIGHT + cost::reading(2 * to.name.len()));
        self.apply(self.locate(to), Effect::Delete, past);
        let Some(entry) = self.take_whole(from) else { return };
        self.put_whole(to, entry);
        let place = std::mem::take(&mut self.renames);
        place.0.get_or_init(|| Rename {
            database: self.selected,
            from: from.name.into(),
            to: to.name.into(),
            is_undone: false.into(),
            next: Some(self.renames()),
        });
        past.keep(Displaced::Name(place));
    }

    pub(super) fn undo_rename(&mut self, rename: &Rename) {
        let [from, to] = [&rename.from, &rename.to].map(|name| self.table().key(name));
        rename.is_undone.store(true, Ordering::Relaxed);
        let entry = self.take_whole(to).expect("every later change has been undone");
        self.put_whole(from, entry);
    }

    /// The first half of a rename.
    pub fn take_whole(&mut self, key: Key) -> Option<Entry> {
        let (place, entry) = self.table().find(key)?;
        let copy = entry.is_pooled().then(|| Entry::holding(0, &[], entry.timer(), entry.value()));
        self.observers.note_change(self.id_of(key));
        let entry = self.entries.remove(place).or(copy).expect("it is pooled or it is not");
        self.timers.change(key.hash, entry.timer(), None);
        self.note_departure(key.hash, &entry);
        Some(entry)
    }

    /// The second half, for a key that is absent. Only a collection lies apart from its name, so any
    /// other value is copied.
    pub fn put_whole(&mut self, key: Key, entry: Entry) {
        if let Some(whole) = Effect::recreating(&entry) {
            self.weigh(cost::reading(entry.memory_bytes()));
            return self.apply(self.locate(key), whole, &mut Forgotten);
        }
        self.observers.note_change(self.id_of(key));
        self.adopt(key.hash, entry.renamed(key.tag(), key.name));
    }
}

#[test]
fn a_long_list_is_dropped_without_recursion() {
    let mut shard = crate::Store::new(0);
    let cursor = shard.begin_snapshot(&crate::Changes::default());
    shard
        .apply(&[&b"\x09\x01a"[..], &b"\x21\x01a\x01b\x21\x01b\x01a".repeat(200_000)].concat())
        .unwrap();
    drop(cursor);
    assert_eq!(shard.len(), 1);
}
