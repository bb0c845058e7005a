//! Prefetching. A shard is far larger than any cache, so a command's time goes in waiting for two
//! dependent loads: its key's slot, then the entry. A caller with a batch asks for every slot,
//! then every entry, and only then executes, so that the waits overlap.
//!
//! A command on one member of a sorted set goes deeper. Sorted sets are few and their keys stay
//! cached, so its stages fetch the member's slot, the member, its leaf's parent, and then level by
//! level the way to the place that it will move to.

use crate::command::Command;
use crate::data::{Collection, Entry, Handle, Node, Score, Scored, Table, Zset, parse_int};

/// How a command uses one member of a sorted set.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) enum Reach {
    #[default]
    Key,
    /// `key member`
    Member,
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
    /// The score or the amount, if it is a whole number.
    number: f64,
}

#[derive(Clone, Copy, Debug, Default)]
enum Stage {
    #[default]
    Entry,
    /// The member that has this hash.
    Member(u64),
    /// The way to the member's new place, from a node or from the root.
    Descent(Handle, Option<Node>),
}

impl Hint {
    #[inline]
    pub(crate) fn of_command(table: &Table<Entry>, command: Command) -> Hint {
        let (mut args, reach) = (command.args(), command.spec().reach);
        let key = table.key(args.next().unwrap_or_default()).hash;
        let number = match reach {
            Reach::Key => return Self::of_key(table, key),
            Reach::Member => None,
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
        let member = table.key(member).hash;
        zset.prefetch_slot(member);
        Hint { key, next: Stage::Member(member), reach, number }
    }

    /// Prefetches the next stage, and returns whether there is another.
    #[inline]
    pub(crate) fn advance(&mut self, table: &Table<Entry>) -> bool {
        if let Stage::Entry = self.next {
            table.prefetch_item(self.key);
            return false;
        }
        self.advance_in_zset(table).map(|next| self.next = next).is_some()
    }

    fn advance_in_zset(&self, table: &Table<Entry>) -> Option<Stage> {
        let zset = likely_zset(table, self.key)?;
        match self.next {
            Stage::Entry => None,
            Stage::Member(hash) => {
                let handle = zset.likely(hash)?;
                zset.tree().prefetch_item(handle);
                Some(Stage::Descent(handle, None))
            }
            Stage::Descent(handle, from) => {
                let item = zset.tree().prefetch_climb(handle)?;
                let score = Score::new(match self.reach {
                    Reach::NewScore => self.number,
                    Reach::AddedScore => self.number + item.score.get(),
                    Reach::Key | Reach::Member => return None,
                })?;
                let node =
                    zset.tree().scout(from, &Scored { score, member: item.member.clone() })?;
                Some(Stage::Descent(handle, Some(node)))
            }
        }
    }
}

#[inline]
fn likely_zset(table: &Table<Entry>, hash: u64) -> Option<&Zset> {
    match table.find_by(hash, |_| true)?.1.collection()? {
        Collection::Zset(zset) => Some(zset),
        _ => None,
    }
}
