//! Prefetching. A shard is far larger than any cache, so a command's time goes in waiting for two
//! dependent loads: its key's slot, then the entry. A caller with a batch asks for every slot,
//! then every entry, and only then executes, so that the waits overlap.
//!
//! A command on one member of a sorted set does the same a level down. Sorted sets are few and
//! their keys stay cached, so its two stages fetch the member's slot, then its leaf.

use crate::command::Command;
use crate::data::{Collection, Entry, Table, Zset};

/// What a command is going to touch. A stale or default hint wastes a prefetch and does no harm.
#[derive(Clone, Copy, Debug, Default)]
pub struct Hint {
    key: u64,
    /// The hash of a sorted set's member, or zero.
    member: u64,
}

impl Hint {
    #[inline]
    pub(crate) fn of_command(table: &Table<Entry>, command: Command) -> Hint {
        let mut args = command.args();
        let Some(key) = args.next() else { return Hint::default() };
        let member = command.spec().member_at.and_then(|at| args.nth(usize::from(at) - 2));
        Self::first_stage(table, table.key(key).hash, member)
    }

    #[inline]
    pub(crate) fn first_stage(table: &Table<Entry>, key: u64, member: Option<&[u8]>) -> Hint {
        if let Some(member) = member
            && let Some(zset) = likely_zset(table, key)
        {
            let member = table.key(member).hash;
            zset.prefetch_member(member);
            return Hint { key, member };
        }
        table.prefetch_slot(key);
        Hint { key, member: 0 }
    }

    #[inline]
    pub(crate) fn second_stage(self, table: &Table<Entry>) {
        if self.member == 0 {
            table.prefetch_item(self.key);
        } else if let Some(zset) = likely_zset(table, self.key) {
            zset.prefetch_leaf(self.member);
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
