//! Numbered databases, as commands name them.
//!
//! Database 0 is spread over all shards. Each of the others lives whole on the shard that owns one
//! fixed slot, beside that shard's part of database 0. So to a router it is just a slot.

use std::fmt;

use crate::SLOTS;

/// Begins the prefix of a command that is not for database 0. No command has 0 arguments.
const PREFIX_MARK: u8 = 0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Database(u8);

impl Database {
    pub const COUNT: u8 = 16;
    pub const SHARDED: Database = Database(0);

    /// Where every shard keeps Lua scripts. No command can name it.
    pub const SCRIPTS: Database = Database(Database::COUNT);
    /// Where a shard records the watches of some cluster clients. No command can name this one either.
    pub const WATCHES: Database = Database(Database::COUNT + 1);
    /// Where it records what blocking pops have taken, until their clients have it. Nor can any name this.
    pub const LOANS: Database = Database(Database::COUNT + 2);

    #[inline]
    pub fn new(number: u8) -> Option<Database> {
        (number < Database::COUNT).then_some(Database(number))
    }

    /// One that an effect may name.
    pub fn stored(number: u8) -> Option<Database> {
        (number <= Database::LOANS.0).then_some(Database(number))
    }

    /// Whether its keys are the cluster's own, and not the clients'.
    pub fn is_internal(self) -> bool {
        self.0 >= Database::COUNT
    }

    pub fn all() -> impl Iterator<Item = Database> {
        (0..Database::COUNT).map(Database)
    }

    #[inline]
    pub fn number(self) -> u8 {
        self.0
    }

    #[inline]
    pub fn is_sharded(self) -> bool {
        self == Database::SHARDED
    }

    /// The slot whose shard holds all of it. Data on disk depends on this, so it must never change.
    ///
    /// The bits are reversed so that the low numbers, which are used most, lie far apart.
    #[inline]
    pub fn slot(self) -> Option<u16> {
        let slot = usize::from(self.0.reverse_bits()) * SLOTS / 256;
        (!self.is_sharded()).then_some(slot as u16)
    }

    /// Appends what must come before an encoded command for it to run in this database.
    #[inline]
    pub fn write_prefix(self, out: &mut Vec<u8>) {
        if !self.is_sharded() {
            out.extend_from_slice(&[PREFIX_MARK, self.0]);
        }
    }

    /// The database of the command that `bytes` begin with, and the bytes after its prefix.
    #[inline]
    pub(crate) fn split_prefix(bytes: &[u8]) -> (Database, &[u8]) {
        match *bytes {
            [PREFIX_MARK, number @ 1..Database::COUNT, ref rest @ ..] => (Database(number), rest),
            _ => (Database::SHARDED, bytes),
        }
    }
}

impl fmt::Display for Database {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn databases_keep_the_slots_that_data_on_disk_relies_on() {
        let slots: Vec<_> =
            Database::all().filter_map(Database::slot).map(|it| it / 1024).collect();
        assert_eq!(slots, [8, 4, 12, 2, 10, 6, 14, 1, 9, 5, 13, 3, 11, 7, 15]);
    }
}
