//! How much the next request may take of the worker's thread and of its memory.
//!
//! The store bounds one request. But a turn of the event loop may bring any number of them, and
//! until it ends the worker renews no lease, seals nothing and sends no reply. So once a turn has
//! spent a while on *long* requests, any other long one is undone and `Deferred`, while short
//! ones still run. That goes on for a quarter as long as the long ones took, which leaves time for
//! the round trips of a commit. Long writes are also deferred while much is uncommitted.
//!
//! Uncommitted work may take only a part of the memory that is free. Past that the worker is
//! *throttled*: writes wait for a commit, which frees it. Each shard keeps a small share that only
//! its own commits renew, so no shard waits for another to delete, or to make a short write.
//! Others may take all the room that each commit makes, so writes that have waited for long have an
//! allowance of their own.

use std::mem::replace;
use std::time::Duration;

use tidemark_dpr::{LARGE_REPLIES_BYTES, SlotCost, Time, long_turn};
use tidemark_proto::MAX_FRAME_BYTES;
use tidemark_store::{Limits, MAX_WORK, Trial};

use super::backpressure::Backpressure;
use super::copies::Removals;
use super::memory::Usage;

/// A request that takes more work than this is long. A unit of work is about a nanosecond.
const SHORT_WORK: usize = 200_000;
/// No long request starts in a turn that has spent this much on them.
const LONG_WORK_PER_TURN: usize = 80_000_000;
/// Nothing at all starts in a turn that has spent this much on short ones.
const SHORT_WORK_PER_TURN: usize = 50_000_000;
/// For one request. They must fit in a frame, and are kept as a receipt.
pub(super) const MAX_REPLY_BYTES: usize = MAX_FRAME_BYTES / 4;
/// As in Redis, the write that crosses the memory limit is taken, but only if it ends this near.
pub(super) const MEMORY_SLACK_BYTES: usize = 2 << 20;
const MIN_RESERVE_BYTES: usize = 512 << 10;
/// Long writes may leave as much uncommitted as this many full shards, however many there are.
const BACKLOG_SHARDS: usize = 4;
/// Slots may take one part in this many of the memory limit, however far past it the data is.
const SLOT_SHARE_DIVISOR: usize = 16;
/// Past their room, slots may take this much more for deletions and for clients that have some already.
const SLOT_RESERVE_BYTES: isize = 8 << 20;
/// Uncommitted work may take one part in this many of the free memory. The tail and the buffers on
/// the way to the disks hold it a few times more.
const UNCOMMITTED_SHARE_DIVISOR: usize = 8;
/// However little is free, it may take this fraction of one shard's bound, which is 2 MiB by default.
const MIN_UNCOMMITTED_DIVISOR: usize = 16;
/// A throttled write is overdue once it has waited this many versions, which a fair queue seldom takes.
const OVERDUE_VERSIONS: u8 = 8;

#[derive(Default)]
pub(super) struct Budget {
    /// In this turn.
    long_work: usize,
    short_work: usize,
    /// No long request starts before this.
    long_from: Time,
    allows_long: bool,
    /// How far below its memory limit the worker was when last weighed, if it has one.
    free_bytes: Option<isize>,
    /// Its limit then, and how many shards it had.
    holding: (Option<usize>, usize),
    /// How far past the limit a takeover or a lower limit has left it. Its slack begins there, or its
    /// queues could not be worked off.
    inherited_bytes: usize,
    /// What scripts and functions may take of each shard, if there is a limit.
    script_bytes: Option<usize>,
    /// How far past the limit the receipts of refusals may take it.
    reserve_bytes: isize,
    /// How much more the slots may take, if there is a limit.
    slot_room_bytes: Option<isize>,
    /// Work since then. It is also about the most that memory can have grown.
    unweighed_work: usize,
    /// Whether the shards together have too much uncommitted to take a long write.
    is_backlogged: bool,
    /// Whether that is so, or any shard's bound is raised. It must then be looked at every turn.
    is_watching: bool,
    /// While the worker is throttled, what each shard may add to its uncommitted work.
    pub shard_share_bytes: Option<usize>,
    /// While it is throttled, whether overdue writes have any of their own allowance left.
    pub has_overdue_room: bool,
    /// What requests have written beyond their own size, since the disks were last looked at.
    pub excess_bytes: u64,
    /// Whether a removal has found its disks' reserve nearly spent since then.
    pub is_pressed_for_disk: bool,
    /// Whether a request has been undone for want of room since then.
    pub has_lacked_disk: bool,
    /// Whether it has been past its memory limit, or a write has not fitted, since it last reported.
    pub has_lacked_memory: bool,
    /// No chain can end during a restore, so the restore's own requests must not wait for one.
    pub is_restoring: bool,
    pub removals: Removals,
    pub disks: Backpressure,
}

impl Budget {
    pub fn begin_turn(&mut self, now: Time) {
        if self.long_work >= LONG_WORK_PER_TURN {
            self.long_from = now + Duration::from_nanos(self.long_work as u64 / 4);
        }
        (self.long_work, self.short_work, self.allows_long) = (0, 0, now >= self.long_from);
    }

    pub fn weigh(
        &mut self,
        max_bytes: Option<usize>,
        reserve_bytes: usize,
        usage: impl FnOnce() -> Usage,
    ) {
        long_turn::expect(self.unweighed_work.min(2 * SHORT_WORK));
        let signed = |bytes| isize::try_from(bytes).unwrap_or(isize::MAX);
        let usage = max_bytes.map_or(Usage::default(), |_| usage());
        self.free_bytes = max_bytes.map(|most| signed(most) - signed(usage.bytes));
        self.has_lacked_memory |= self.is_out_of_memory();
        let excess = usage.bytes.saturating_sub(max_bytes.unwrap_or(0));
        let is_new = replace(&mut self.holding, (max_bytes, usage.shards)) != self.holding;
        self.inherited_bytes = if is_new && excess > MEMORY_SLACK_BYTES {
            excess
        } else {
            self.inherited_bytes.min(excess)
        };
        self.script_bytes = max_bytes.map(|most| script_share(most, usage));
        // These receipts outlast the shortage, so they must not fill a small limit by themselves.
        let share = (max_bytes.unwrap_or(0) / 4).max(MIN_RESERVE_BYTES);
        (self.reserve_bytes, self.unweighed_work) = (signed(reserve_bytes.min(share)), 0);
        // Neither data nor tokens' refusals take a worker further than this.
        let margin = self.reserve_bytes + signed(MEMORY_SLACK_BYTES);
        self.slot_room_bytes = max_bytes.zip(self.free_bytes).map(|(most, free)| {
            let share = signed(most / SLOT_SHARE_DIVISOR);
            free.saturating_add(margin).max(share - signed(usage.slot_bytes))
        });
    }

    /// How much all shards together may have uncommitted, if memory is limited.
    #[inline]
    pub fn uncommitted_allowance(&self, shard_bound: usize) -> Option<usize> {
        let part = |free: isize| free.max(0) as usize / UNCOMMITTED_SHARE_DIVISOR;
        self.free_bytes.map(|free| part(free).max(shard_bound.div_ceil(MIN_UNCOMMITTED_DIVISOR)))
    }

    /// Whether the worker is throttled, and yet takes a write that has waited this many versions.
    #[inline]
    pub fn spares(&self, versions_waited: u8) -> bool {
        self.shard_share_bytes.is_some()
            && self.has_overdue_room
            && versions_waited >= OVERDUE_VERSIONS
    }

    #[inline]
    pub fn needs_weighing(&self) -> bool {
        self.unweighed_work > SHORT_WORK
    }

    #[inline]
    pub fn needs_backlog(&self) -> bool {
        self.is_watching || self.needs_weighing()
    }

    pub fn note_backlog(&mut self, bytes: usize, shard_bound: usize, is_any_raised: bool) {
        self.is_backlogged = bytes / BACKLOG_SHARDS >= shard_bound;
        self.is_watching = self.is_backlogged || is_any_raised;
    }

    #[inline]
    pub fn is_backlogged(&self) -> bool {
        self.is_backlogged
    }

    /// Whether a request with this many bytes of commands is long even to check.
    #[inline]
    pub fn is_long_to_read(bytes: usize) -> bool {
        bytes > SHORT_WORK
    }

    #[inline]
    pub fn allows_long(&self) -> bool {
        self.allows_long
    }

    #[inline]
    pub fn allows_any(&self) -> bool {
        self.short_work < SHORT_WORK_PER_TURN
    }

    #[cfg(test)]
    pub fn work_in_turn(&self) -> usize {
        self.long_work + self.short_work
    }

    /// Whether commands that may grow the data are refused outright.
    #[inline]
    pub fn is_out_of_memory(&self) -> bool {
        self.free_bytes.is_some_and(|free| free < 0)
    }

    /// Whether there is room for the receipt of a write that is refused.
    pub fn has_reserve(&self) -> bool {
        self.free_bytes.is_none_or(|free| free >= -self.reserve_bytes)
    }

    #[inline]
    pub fn limits_slots(&self) -> bool {
        self.slot_room_bytes.is_some()
    }

    /// Whether a native client's slot may keep the receipt of this write, or else of a refusal.
    /// Slots are reused, but a client can take a new id, and with it new slots, without end.
    pub fn allows_receipt(&self, cost: SlotCost, write: Option<Trial>) -> bool {
        let Some(room) = self.slot_room_bytes else { return true };
        let reply_bytes = cost.reply_bytes(write.map_or(0, |it| it.reply_bytes));
        let freed_bytes = write.map_or(0, |it| it.freed_bytes);
        let may_use_reserve = match write.is_some_and(|it| it.has_changed_data) {
            true => reply_bytes < freed_bytes + LARGE_REPLIES_BYTES,
            false => reply_bytes == 0 && !cost.is_new_client,
        };
        let room = room.saturating_add(if may_use_reserve { SLOT_RESERVE_BYTES } else { 0 });
        cost.table_bytes + reply_bytes <= freed_bytes + room.max(0) as usize
    }

    /// For a request to a store that holds `store_bytes`.
    #[inline]
    pub fn limits(&self, may_be_long: bool, store_bytes: impl FnOnce() -> usize) -> Limits {
        let ceiling = |free| {
            (store_bytes() + self.inherited_bytes + MEMORY_SLACK_BYTES).saturating_add_signed(free)
        };
        Limits {
            work: if may_be_long { MAX_WORK } else { SHORT_WORK },
            memory_bytes: self.free_bytes.map_or(usize::MAX, ceiling),
            script_bytes: self.script_bytes.unwrap_or(usize::MAX),
            // A reply is paid for only once it is written.
            reply_bytes: if may_be_long { MAX_REPLY_BYTES } else { SHORT_WORK },
            keeps_holds: !self.is_restoring,
            ..Limits::NONE
        }
    }

    #[inline]
    pub fn spend(&mut self, work: usize) {
        self.unweighed_work += work;
        if work <= SHORT_WORK || !self.allows_long {
            self.short_work += work;
        } else {
            self.long_work += work;
            self.allows_long = self.long_work < LONG_WORK_PER_TURN;
        }
    }
}

/// Every shard keeps its own copy of scripts and functions. Together they may take half of what the data
/// leaves free, and most of the slack. That stays the same while a load goes from shard to shard.
fn script_share(max_bytes: usize, usage: Usage) -> usize {
    let data_bytes = usage.bytes - usage.script_bytes;
    let slack = (MEMORY_SLACK_BYTES / 4 * 3).saturating_sub(data_bytes.saturating_sub(max_bytes));
    (max_bytes.saturating_sub(data_bytes) / 2 + slack) / usage.shards.max(1)
}
