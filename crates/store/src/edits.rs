//! Effects as a reader outside the cluster sees them: in terms of Redis's types, and not of how they
//! are laid out here.

use bumpalo::Bump;
use tidemark_command::Database;

use crate::changes::Forgotten;
use crate::data::{Deadline, Kind};
use crate::effect::{Corrupt, Effect, Reader};
use crate::keyspace::Keyspace;
use crate::snapshot::describe;
use crate::store::Store;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Edit<'a> {
    /// The key holds this string and this deadline, whatever it held.
    Set {
        value: &'a [u8],
        deadline: Option<Deadline>,
    },
    Delete,
    /// The key, or one field of its hash, has this deadline or none.
    Expire {
        field: Option<&'a [u8]>,
        deadline: Option<Deadline>,
    },
    SetField {
        field: &'a [u8],
        value: &'a [u8],
    },
    DeleteField(&'a [u8]),
    AddMember(&'a [u8]),
    RemoveMember(&'a [u8]),
    SetScore {
        member: &'a [u8],
        score: f64,
    },
    RemoveScore(&'a [u8]),
    /// A list, a stream or part of a string is different.
    Changed,
    /// This shard has no keys of the database. It comes with an empty key.
    Flush,
}

/// Reads one shard's redo. A rename does not log its value, so unless this [follows](Self::following)
/// the shard's data, the new name is only [`Edit::Changed`].
#[derive(Default)]
pub struct Edits {
    data: Option<Keyspace>,
}

impl Edits {
    /// For the redo that comes after this state.
    pub fn following(store: Store) -> Edits {
        Edits { data: Some(store.into_keyspace()) }
    }

    /// Whether these effects rename a key to a name that is wanted.
    pub fn renames_to(effects: &[u8], is_wanted: impl Fn(&[u8]) -> bool) -> bool {
        let (names, mut database) = (Bump::new(), Database::SHARDED);
        Reader::with_names(effects, &names).flatten().any(|(_, effect)| {
            if let Effect::Select(selected) = effect {
                database = selected;
            }
            matches!(effect, Effect::Rename(to) if !database.is_internal() && is_wanted(to))
        })
    }

    /// A run of changes to one list, stream or string is given once.
    pub fn read(
        &mut self,
        effects: &[u8],
        mut emit: impl FnMut(Database, &[u8], Edit),
    ) -> Result<(), Corrupt> {
        let (names, mut database) = (Bump::new(), Database::SHARDED);
        let (mut reader, mut last_changed) = (Reader::with_names(effects, &names), None);
        loop {
            let offset = reader.offset();
            let Some((name, effect)) = reader.next().transpose()? else { return Ok(()) };
            let mut emit = |key, edit: Edit| {
                let changed = (edit == Edit::Changed).then_some((database, key));
                if std::mem::replace(&mut last_changed, changed) != changed || changed.is_none() {
                    emit(database, key, edit);
                }
            };
            match effect {
                Effect::Restore => return Err(Corrupt { offset }),
                Effect::Select(selected) => database = selected,
                Effect::Rename(to) => {
                    emit(name, Edit::Delete);
                    self.describe_key(name, |edit| emit(to, edit));
                }
                _ => translate(effect, &mut |edit| emit(name, edit)),
            }
            if let Some(data) = &mut self.data {
                data.apply(data.locate(data.table().key(name)), effect, &mut Forgotten);
            }
        }
    }

    fn describe_key(&self, name: &[u8], mut emit: impl FnMut(Edit)) {
        let table = self.data.as_ref().map(Keyspace::table);
        let Some((_, entry)) = table.and_then(|it| it.find(it.key(name))) else {
            return emit(Edit::Changed);
        };
        describe(entry, |effect| translate(effect, &mut emit));
        if entry.collection().is_some() && entry.deadline().is_some() {
            emit(Edit::Expire { field: None, deadline: entry.deadline() });
        }
    }
}

fn translate(effect: Effect, emit: &mut dyn FnMut(Edit)) {
    match effect {
        Effect::Put(value, deadline) => {
            value.with_bytes(|value| emit(Edit::Set { value, deadline }))
        }
        Effect::PutPacked(kind, packed, deadline) => {
            emit(Edit::Delete);
            packed
                .iter()
                .for_each(|(name, it)| translate(Effect::Field(kind, name, Some(it)), emit));
            if deadline.is_some() {
                emit(Edit::Expire { field: None, deadline });
            }
        }
        Effect::Delete => emit(Edit::Delete),
        Effect::Expire(deadline) => emit(Edit::Expire { field: None, deadline }),
        Effect::Field(Kind::Set, member, Some(_)) => emit(Edit::AddMember(member)),
        Effect::Field(Kind::Set, member, None) => emit(Edit::RemoveMember(member)),
        Effect::Field(_, field, Some(value)) => {
            value.with_bytes(|value| emit(Edit::SetField { field, value }));
        }
        Effect::Field(_, field, None) => emit(Edit::DeleteField(field)),
        Effect::FieldDeadline(field, deadline) => {
            emit(Edit::Expire { field: Some(field), deadline })
        }
        Effect::Score(member, Some(score)) => emit(Edit::SetScore { member, score: score.get() }),
        Effect::Score(member, None) => emit(Edit::RemoveScore(member)),
        Effect::Open(Kind::List | Kind::Stream)
        | Effect::Splice { .. }
        | Effect::Element(..)
        | Effect::Cell(..)
        | Effect::NoCells(..) => emit(Edit::Changed),
        Effect::Clear => emit(Edit::Flush),
        Effect::Open(_) | Effect::WasLarge(_) => {}
        Effect::Rename(_) | Effect::Select(_) | Effect::Restore => {
            unreachable!("`read` takes these")
        }
    }
}
