//! Fuzzy snapshots: a cursor writes out the live store as effects, a little at a time, while
//! commands run in between. No moment's state is captured, yet the snapshot followed by all redo
//! from before its first step to any point after its last is exactly the state at that point:
//!
//! - If that redo puts or deletes a key, or clears the store, then from there on replay repeats
//!   the key's history from the same start, whatever the snapshot said.
//! - Otherwise the key kept its kind throughout. Each of its cells, the deadline among them, is
//!   either assigned by the redo, whose last word is right, or never changed, and the walks here
//!   cannot miss a cell that stays put.
//!
//! An undo is not in the redo, so a snapshot that was under way during one must be abandoned.

use std::ops::Range;

use crate::data::{Collection, Entry, Fields, Scored};
use crate::effect::{Effect, Writer};
use crate::keyspace::Keyspace;

/// How many members of a sorted set are written between looks at the budget.
const MEMBERS_AT_ONCE: usize = if cfg!(test) { 2 } else { 256 };

/// How far a snapshot has come. The default is the start.
#[derive(Default)]
pub struct SnapshotCursor {
    keys: u64,
    keys_done: bool,
    /// Collections that the walk over keys has opened. It goes no further until they are written.
    opened: Vec<(Box<[u8]>, Progress)>,
}

/// How far the walk inside one collection has come.
enum Progress {
    Fields(u64),
    /// What is left of the indexes that the list had at first. Later pushes are in the redo.
    List(Range<i64>),
    /// The last member written. Walking in order makes loading a run of appends.
    Zset(Option<Scored>),
}

impl SnapshotCursor {
    pub(crate) fn step(&mut self, keyspace: &Keyspace, out: &mut Vec<u8>, budget: usize) -> bool {
        let (table, end) = (keyspace.table(), out.len().saturating_add(budget));
        let mut writer = Writer::default();
        let mut emit = |key: &[u8], effect: Effect| {
            writer.write(out, key, effect);
            out.len() < end
        };
        let mut room = true;
        while room {
            if let Some((key, progress)) = self.opened.last_mut() {
                let collection = table.get(table.key(key)).and_then(Entry::collection);
                let emit = |effect: Effect| {
                    room = emit(key, effect);
                    room
                };
                if collection.is_none_or(|collection| progress.advance(collection, emit)) {
                    self.opened.pop();
                }
            } else if self.keys_done {
                break;
            } else {
                let next = table.scan(self.keys, |entry| {
                    let progress = begin(entry, |effect| room = emit(entry.key(), effect));
                    self.opened.extend(progress.map(|progress| (entry.key().into(), progress)));
                    room && self.opened.is_empty()
                });
                (self.keys, self.keys_done) = (next.unwrap_or(0), next.is_none());
            }
        }
        self.keys_done && self.opened.is_empty()
    }
}

/// Emits all the effects that make an absent key hold what `entry` does.
pub(crate) fn describe(entry: &Entry, mut emit: impl FnMut(Effect)) {
    if let (Some(mut progress), Some(collection)) = (begin(entry, &mut emit), entry.collection()) {
        progress.advance(collection, |effect| {
            emit(effect);
            true
        });
    }
}

/// Emits all of a small entry, or all but the cells of a collection.
#[inline(always)]
fn begin(entry: &Entry, mut emit: impl FnMut(Effect)) -> Option<Progress> {
    if let Some(whole) = Effect::recreating(entry) {
        emit(whole);
    }
    let collection = entry.collection()?;
    emit(Effect::Open(collection.kind()));
    if let Some(deadline) = entry.deadline() {
        emit(Effect::Expire(Some(deadline)));
    }
    Some(match collection {
        Collection::Fields(..) => Progress::Fields(0),
        Collection::List(list) => Progress::List(list.span()),
        Collection::Zset(_) => Progress::Zset(None),
    })
}

impl Progress {
    /// Emits cells until soon after `emit` returns false. Returns whether none are left.
    fn advance(&mut self, collection: &Collection, mut emit: impl FnMut(Effect) -> bool) -> bool {
        match (self, collection) {
            (Progress::Fields(cursor), Collection::Fields(kind, fields)) => Fields::Large(fields)
                .scan(*cursor, |(name, value)| emit(Effect::Field(*kind, name, Some(value))))
                .map(|next| *cursor = next)
                .is_none(),
            (Progress::List(left), Collection::List(list)) => {
                list.range(left.clone()).all(|(index, element)| {
                    left.start = index + 1;
                    emit(Effect::Element(index, Some(element)))
                })
            }
            (Progress::Zset(last), Collection::Zset(zset)) => {
                let written = |last: &Scored| zset.count_while(|item| !last.precedes(item));
                let (mut rank, mut room) = (last.as_ref().map_or(0, written), true);
                let mut newest = None;
                while room && rank < zset.len() {
                    let ranks = rank..zset.len().min(rank + MEMBERS_AT_ONCE);
                    rank = ranks.end;
                    zset.visit(ranks, false, |item| {
                        room = emit(Effect::Score(item.member.as_bytes(), Some(item.score)));
                        newest = Some(item);
                    });
                }
                *last = newest.cloned();
                rank == zset.len()
            }
            // The key was deleted and made again, so the redo has all of it.
            _ => true,
        }
    }
}
