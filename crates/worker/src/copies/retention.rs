//! One budget for the committed blocks that a worker's shards keep for copies that lag or are away.
//!
//! Those blocks only save a refill. So they may take a part of what a refill would send, and a
//! smaller part of the memory limit. A copy that needs more is refilled.

use std::cmp::Reverse;

use tidemark_dpr::probe::reached;

use crate::Tuning;
use crate::context::Context;
use crate::shard::Shard;

const DATA_SHARE_DIVISOR: u64 = 4;
const LIMIT_SHARE_DIVISOR: u64 = 8;
/// However little data there is, this many shards may keep all that one may.
const MIN_FULL_SHARDS: u64 = 2;

/// Call it after each commit. The shards that keep the most give way, so that few copies need a refill.
pub(crate) fn trim_retained(cx: &mut Context) {
    let counted = || cx.shards.iter().filter(|shard| is_counted(shard));
    let retained_bytes: u64 = counted().map(|shard| shard.writer.retained_bytes()).sum();
    if retained_bytes <= cx.config.tuning.min_retained_bytes {
        return;
    }
    let data_bytes = counted().map(|shard| shard.memory_bytes() as u64).sum();
    let mut excess = retained_bytes.saturating_sub(budget_bytes(&cx.config.tuning, data_bytes));
    let mut sizes: Vec<_> = counted().map(|it| (it.writer.retained_bytes(), it.id)).collect();
    sizes.sort_unstable_by_key(|&it| Reverse(it));
    for (bytes, id) in sizes {
        if excess == 0 {
            return;
        }
        reached("worker: drops blocks that a copy lacks");
        let writer = &mut cx.shards.get_untouched(id).expect("it was just listed").writer;
        writer.trim_to(bytes.saturating_sub(excess));
        excess = excess.saturating_sub(bytes - writer.retained_bytes());
    }
}

/// The others add no blocks, and may need those that they have in order to serve at all.
fn is_counted(shard: &Shard) -> bool {
    !shard.is_loaded_only() && shard.adoption.is_none()
}

fn budget_bytes(tuning: &Tuning, data_bytes: u64) -> u64 {
    let useful = (data_bytes / DATA_SHARE_DIVISOR).max(MIN_FULL_SHARDS * tuning.log.retained_bytes);
    let most = tuning.max_memory_bytes.map_or(u64::MAX, |it| it as u64 / LIMIT_SHARE_DIVISOR);
    useful.min(most).max(tuning.min_retained_bytes)
}
