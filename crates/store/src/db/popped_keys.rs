//! How commands tell [`RecentPops`] what they would have done to an element that has been popped.

use tidemark_command::Database;

use super::Db;
use crate::data::Key;
use crate::observers::KeyId;
use crate::recent_pops::{Change, RecentPops};

/// An element does not follow its key to a longer name, but returns under the old one.
const MAX_NOTED_NAME_BYTES: usize = 1024;

impl Db<'_> {
    pub fn recent_pops(&self) -> &RecentPops {
        &self.keyspace.observers.pops
    }

    /// Of a key, or of an element.
    pub fn id_of(&self, name: &[u8]) -> KeyId {
        self.keyspace.id_of(self.hash(name))
    }

    #[inline]
    pub fn note_if_popped(&mut self, key: Key, change: impl FnOnce(&Self) -> Change) {
        let id = self.keyspace.id_of(key);
        if self.recent_pops().follows(id) {
            let change = change(self);
            self.keyspace.observers.pops.note(id, change);
        }
    }

    /// So many more of this element would have been removed.
    #[inline]
    pub fn note_unwanted(&mut self, key: Key, element: &[u8], count: usize) {
        if count > 0 {
            self.note_if_popped(key, |db| Change::Without {
                element: db.id_of(element).hash,
                count,
            });
        }
    }

    /// Of one database, or of all.
    pub fn note_flush(&mut self, only: Option<Database>) {
        let id = self.id_of(&[]);
        self.keyspace.observers.pops.note(id, Change::Flushed(only));
    }

    pub(super) fn note_rename(&mut self, from: Key, to: Key) {
        let (old, new) = (self.keyspace.id_of(from), self.keyspace.id_of(to));
        let pops = &mut self.keyspace.observers.pops;
        if pops.follows(old) && to.name.len() <= MAX_NOTED_NAME_BYTES {
            pops.note(old, Change::RenamedTo(to.name.into()));
            pops.follow(new);
        }
    }
}
