//! The one count of a worker's memory, which `max_memory` limits.
//!
//! It has the shards' data, scripts and receipts, and the subscriptions. Watches take only what those
//! leave free, and give way as they grow, so a watch that was abandoned never costs a write.

use crate::context::Context;

/// Each may take one part in this many of the limit.
const WATCH_DIVISOR: usize = 2;
const SUBSCRIPTION_DIVISOR: usize = 4;
/// Each may take this much however full the worker is, since a queue's consumers may need them.
const RESERVE_BYTES: usize = 256 << 10;
/// With any limit or none.
const MAX_WATCH_BYTES: usize = 128 << 20;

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

/// How much all subscriptions may take: with a new one, and with one that other workers have accepted.
pub(super) fn subscription_bounds(cx: &Context) -> (usize, usize) {
    let limit = cx.config.tuning.max_memory_bytes.unwrap_or(usize::MAX);
    let own_bytes = cx.audience.get().memory_bytes();
    let room = |used_bytes| room(limit, used_bytes, SUBSCRIPTION_DIVISOR);
    (room(Usage::of(cx).bytes - own_bytes), room(0))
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

    #[test]
    fn only_the_shards_with_most_watches_lose_any() {
        assert_eq!(level(vec![50, 0, 10, 90], 150), None);
        assert_eq!(level(vec![50, 0, 10, 90], 120), Some(60));
        assert_eq!(level(vec![50, 0, 10, 90], 50), Some(20));
    }
}
