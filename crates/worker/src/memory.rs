//! The one count of a worker's memory, which `max_memory` limits.
//!
//! It has the shards' data, scripts and receipts, and the subscriptions. Watches take only what those
//! leave free, and give way as they grow, so a watch that was abandoned never costs a write.
//! Followers give way in the same manner, and also when the machine is short of memory.
//!
//! A worker is *full* from when it refuses writes for want of memory until there is room again.

use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_proto::WorkerMemory;

use crate::context::Context;

/// Each may take one part in this many of the limit.
const WATCH_DIVISOR: usize = 2;
const SUBSCRIPTION_DIVISOR: usize = 4;
/// Each may take this much however full the worker is, since a queue's consumers may need them.
const RESERVE_BYTES: usize = 256 << 10;
/// With any limit or none.
const MAX_WATCH_BYTES: usize = 128 << 20;
/// A worker has clear room if one part in this many of its limit is free.
const CLEAR_ROOM_DIVISOR: usize = 16;
/// With less room it stays full until it has refused nothing for this long. Keys that expire or are
/// consumed keep a full worker crossing its limit.
const FULL_LASTS: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Default)]
pub(super) struct Usage {
    pub bytes: usize,
    /// The parts of that which native clients' slots take, and loaded scripts and functions.
    pub slot_bytes: usize,
    pub script_bytes: usize,
    pub shards: usize,
}

impl Usage {
    pub fn of(cx: &Context) -> Usage {
        let mut usage = Usage { bytes: cx.audience.get().memory_bytes(), ..Usage::default() };
        for shard in cx.shards.iter() {
            usage.bytes += shard.memory_bytes();
            usage.slot_bytes += shard.receipts.slot_bytes();
            usage.script_bytes += shard.store.script_bytes();
            usage.shards += 1;
        }
        usage
    }
}

/// Whether the worker is full.
#[derive(Default)]
pub(super) struct Fullness {
    until: Time,
}

impl Fullness {
    /// `has_lacked` is whether it has been past the limit, or a write has not fitted, since the last
    /// review. A write that does not fit into clear room is too large, and says nothing of the worker.
    pub fn review(
        &mut self,
        now: Time,
        used_bytes: usize,
        limit_bytes: Option<usize>,
        has_lacked: bool,
    ) -> WorkerMemory {
        match limit_bytes.filter(|limit| used_bytes > limit - limit / CLEAR_ROOM_DIVISOR) {
            Some(limit) if has_lacked || used_bytes > limit => self.until = now + FULL_LASTS,
            Some(_) => {}
            None => self.until = now,
        }
        WorkerMemory {
            used_bytes: used_bytes as u64,
            limit_bytes: limit_bytes.map(|it| it as u64),
            is_full: now < self.until,
            ..WorkerMemory::default()
        }
    }
}

/// How much all subscriptions may take: with a new one, and with one that other workers have accepted.
pub(super) fn subscription_bounds(cx: &Context) -> (usize, usize) {
    let limit = cx.config.tuning.max_memory_bytes.unwrap_or(usize::MAX);
    let own_bytes = cx.audience.get().memory_bytes();
    let room = |used_bytes| room(limit, used_bytes, SUBSCRIPTION_DIVISOR);
    (room(Usage::of(cx).bytes - own_bytes), room(0))
}

/// How much more than `followed_bytes` the followers may take. It is negative if they must give some back.
/// They leave clear room under the limit, and take no more than the machine can spare.
pub(super) fn free_for_followers(
    cx: &Context,
    followed_bytes: usize,
    machine_spare_bytes: Option<i64>,
) -> i64 {
    let under_limit = cx.config.tuning.max_memory_bytes.map(|limit| {
        let watch_bytes: usize = cx.shards.iter().map(|shard| shard.store.watch_bytes()).sum();
        let taken_bytes = Usage::of(cx).bytes + watch_bytes + followed_bytes;
        i64::try_from(limit - limit / CLEAR_ROOM_DIVISOR).unwrap_or(i64::MAX) - taken_bytes as i64
    });
    under_limit.into_iter().chain(machine_spare_bytes).min().unwrap_or(i64::MAX)
}

/// Drops the watches that there is no room for, from the shards that have most.
pub(super) fn trim_watches(cx: &mut Context) {
    let sizes = || cx.shards.iter().map(|shard| shard.store.watch_bytes());
    if sizes().sum::<usize>() <= RESERVE_BYTES {
        return;
    }
    let limit = cx.config.tuning.max_memory_bytes.unwrap_or(usize::MAX);
    let room_bytes = room(limit, Usage::of(cx).bytes, WATCH_DIVISOR).min(MAX_WATCH_BYTES);
    if let Some(level) = level(sizes().collect(), room_bytes) {
        cx.shards.for_each_untouched(|shard| shard.store.trim_watches(level));
    }
}

fn room(limit: usize, used_bytes: usize, divisor: usize) -> usize {
    limit.saturating_sub(used_bytes).min(limit / divisor).max(RESERVE_BYTES)
}

/// What the largest sizes must be cut to for all to fit, unless they fit already.
fn level(mut sizes: Vec<usize>, mut room: usize) -> Option<usize> {
    sizes.sort_unstable();
    for (size, left) in sizes.iter().zip((1..=sizes.len()).rev()) {
        if size * left > room {
            return Some(room / left);
        }
        room -= size;
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a worker with a limit of 1,600 says each second, given its use and whether it has lacked room.
    fn fullness(seconds: &[(usize, bool)]) -> Vec<u8> {
        let (mut fullness, mut now) = (Fullness::default(), Time::default());
        let review = |&(used_bytes, has_lacked): &(usize, bool)| {
            now = now + Duration::from_secs(1);
            u8::from(fullness.review(now, used_bytes, Some(1600), has_lacked).is_full)
        };
        seconds.iter().map(review).collect()
    }

    #[test]
    fn a_worker_is_full_only_once_it_refuses_writes_near_its_limit() {
        assert_eq!(fullness(&[(1600, false), (100, true), (1601, false)]), [0, 0, 1]);
        assert_eq!(fullness(&[(1550, false), (1550, true)]), [0, 1]);
    }

    #[test]
    fn a_worker_that_hovers_at_its_limit_stays_full() {
        let hovering = [(1601, true), (1590, false), (1580, false), (1599, true)].repeat(5);
        assert_eq!(fullness(&hovering), [1; 20]);
    }

    #[test]
    fn clear_room_ends_that_at_once_and_a_little_room_does_once_it_has_lasted() {
        assert_eq!(fullness(&[(1601, true), (1500, true), (1599, false)]), [1, 0, 0]);
        let mut seconds = [(1599, false); 6];
        seconds[0] = (1601, true);
        assert_eq!(fullness(&seconds), [1, 1, 1, 1, 1, 0]);
    }

    #[test]
    fn only_the_shards_with_most_watches_lose_any() {
        assert_eq!(level(vec![50, 0, 10, 90], 150), None);
        assert_eq!(level(vec![50, 0, 10, 90], 120), Some(60));
        assert_eq!(level(vec![50, 0, 10, 90], 50), Some(20));
    }
}
