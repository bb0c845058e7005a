//! What a blocked command waits for, worked out once so that a look at one key costs the same however
//! many it has.

use tidemark_command::{Command, Database, Keys};

use crate::commands::waiting;
use crate::data::{Collection, Entry, Kind};

/// What a blocked command would take from one of its keys.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Want {
    pub wanted: Wanted,
    pub(crate) database: Database,
    pub(crate) name: Box<[u8]>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Wanted {
    Element,
    Member,
    /// Entries that this group has not been given. Once the group is gone, its reader gets an error.
    NewTo(Box<[u8]>),
    /// Entries after this id. Reading them takes nothing from anyone else.
    After(u128),
}

impl Want {
    /// One for each key. A command that turns out never to wait has none.
    pub fn all_of(command: Command) -> Vec<Want> {
        let database = command.database();
        let want = |(name, wanted): (&[u8], _)| Want { wanted, database, name: name.into() };
        if command.spec().keys == Keys::Streams {
            return command.awaited_keys().zip(waiting::wanted(command)).map(want).collect();
        }
        let is_of_zset = command.spec().name.starts_with("bz");
        let wanted = if is_of_zset { Wanted::Member } else { Wanted::Element };
        command.awaited_keys().map(|name| want((name, wanted.clone()))).collect()
    }

    /// See [`Store::supply`](crate::Store::supply). A key of another type ends no pop's wait.
    pub(crate) fn supply(&self, entry: Option<&Entry>, most: usize) -> usize {
        match &self.wanted {
            Wanted::Element => length_as(Kind::List, entry),
            Wanted::Member => length_as(Kind::Zset, entry),
            Wanted::NewTo(group) => waiting::count_new_to(group, entry, most),
            Wanted::After(id) => waiting::count_after(*id, entry, most),
        }
    }
}

pub(crate) fn length_as(kind: Kind, entry: Option<&Entry>) -> usize {
    entry.and_then(Entry::collection).filter(|it| it.kind() == kind).map_or(0, Collection::len)
}
