//! Prefetching. A shard is far larger than any cache, so a command's time goes in waiting for two
//! dependent loads: its key's slot, then the entry. A caller with a batch asks for every slot,
//! then every entry, and only then executes, so that the waits overlap.
//!
//! A command on one member of a sorted set goes deeper. Sorted sets are few and their keys stay
//! cached, so its stages fetch the member's slot, the member, its leaf's parent, and then level by
//! level the way to the place that it will move to. The last stage leaves a note of that place, and
//! the command need not search for it again.

use crate::command::Command;
use crate::data::{Collection, Entry, Handle, Node, Score, Scored, Table, Text, Zset, parse_int};
use crate::keyspace::Keyspace;

/// How a command uses one member of a sorted set.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) enum Reach {
    #[default]
    Key,
    /// `key member`
    Member,
    /// `key member`, and all its neighbours.
    Rank,
    /// `key score member`
    NewScore,
    /// `key amount member`
    AddedScore,
}

/// What a command is going to touch. A stale or default hint wastes a prefetch and does no harm.
#[derive(Clone, Copy, Debug, Default)]
pub struct Hint {
    key: u64,
    next: Stage,
    reach: Reach,
    /// The member's hash, its [prefix](Text::prefix), and where it is once that is known.
    member: u64,
    prefix: u64,
    handle: Option<Handle>,
    /// The score or the amount, if it is a whole number.
    number: f64,
}

/// What to prefetch next.
#[derive(Clone, Copy, Debug, Default)]
enum Stage {
    #[default]
    Entry,
    Member,
    Parent,
    /// The way on from this node to the member's new place.
    Descent(Node),
}

impl Hint {
    #[inline]
    pub(crate) fn of_command(table: &Table<Entry>, command: Command) -> Hint {
        let (mut args, reach) = (command.args(), command.spec().reach);
        let key = table.key(args.next().unwrap_or_default()).hash;
        let number = match reach {
            Reach::Key => return Self::of_key(table, key),
            Reach::Member | Reach::Rank => None,
            Reach::NewScore | Reach::AddedScore => args.next().and_then(parse_int),
        };
        let member = args.next().unwrap_or_default();
        Self::of_member(table, key, member, reach, number.unwrap_or(0) as f64)
    }

    #[inline]
    pub(crate) fn of_key(table: &Table<Entry>, key: u64) -> Hint {
        table.prefetch_slot(key);
        Hint { key, ..Hint::default() }
    }

    #[inline]
    pub(crate) fn of_member(
        table: &Table<Entry>,
        key: u64,
        member: &[u8],
        reach: Reach,
        number: f64,
    ) -> Hint {
        let Some(zset) = likely_zset(table, key) else { return Hint::default() };
        let (prefix, member) = (Text::prefix_of(member), table.key(member).hash);
        zset.prefetch_slot(member);
        Hint { key, next: Stage::Member, reach, member, prefix, handle: None, number }
    }

    /// Prefetches the next stage, and returns whether there is another.
    #[inline]
    pub(crate) fn advance(&mut self, keyspace: &Keyspace) -> bool {
        if let Stage::Entry = self.next {
            keyspace.table().prefetch_item(self.key);
            return false;
        }
        self.advance_in_zset(keyspace).map(|next| self.next = next).is_some()
    }

    fn advance_in_zset(&mut self, keyspace: &Keyspace) -> Option<Stage> {
        let zset = likely_zset(keyspace.table(), self.key)?;
        let tree = zset.tree();
        let from = match self.next {
            Stage::Entry => return None,
            Stage::Member => {
                self.handle = zset.likely(self.member);
                if let Some(handle) = self.handle {
                    match self.reach {
                        Reach::Rank => tree.prefetch_leaf(handle),
                        _ => tree.prefetch_item(handle),
                    }
                    return Some(Stage::Parent);
                }
                None
            }
            Stage::Parent => {
                let item = tree.prefetch_climb(self.handle?)?;
                if let Reach::AddedScore = self.reach {
                    self.number += item.score.get();
                }
                None
            }
            Stage::Descent(node) => {
                if let Some(lead) = node.lead() {
                    tree.prefetch_vacancy(lead);
                    keyspace.leads().of(self.member).set(lead);
                    return None;
                }
                Some(node)
            }
        };
        let (Reach::NewScore | Reach::AddedScore) = self.reach else { return None };
        let score = Score::new(self.number)?;
        let whole = || Some(Scored { score, member: tree.peek(self.handle?)?.member.clone() });
        tree.scout(from, score.digest(self.prefix), whole).map(Stage::Descent)
    }
}

#[inline(always)]
fn likely_zset(table: &Table<Entry>, hash: u64) -> Option<&Zset> {
    match table.find_by(hash, |_| true)?.1.collection()? {
        Collection::Zset(zset) => Some(zset),
        _ => None,
    }
}
