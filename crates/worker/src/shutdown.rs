//! Stopping cleanly: the shards are released once all that they ran is committed.
//!
//! While a shard's committed data is only in this worker's memory, the worker keeps running,
//! however long it takes to refill a copy.

use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_dpr::probe::reached;
use tidemark_proto::Timing;

use super::context::{Context, Timer};
use super::copies::ReplicaHost;
use super::ownership::Ownership;

/// How long the worker then stays, as a replica host for workers that are stopping with it.
const LINGER: Duration = Duration::from_millis(150);

#[derive(Default)]
pub(super) enum Shutdown {
    #[default]
    NotAsked,
    /// The stop is delayed until the worker's shards are on disk.
    PutOff,
    /// The replicas are closed at this time.
    Releasing(Time),
}

impl Shutdown {
    pub fn begin(
        &mut self,
        cx: &mut Context,
        now: Time,
        ownership: &Ownership,
        host: &mut ReplicaHost,
    ) {
        if let Some(shard) = ownership.only_in_memory(cx) {
            reached("worker: puts off stopping");
            tracing::error!(
                %shard,
                "not stopping yet: no disk holds this shard, and it is being written again from \
                 memory. If its disk takes no writes, free some space or drain this node. Killing \
                 this process would lose the shard"
            );
            if !cx.is_stopping {
                *self = Shutdown::PutOff;
            }
            return;
        }
        if !std::mem::replace(&mut cx.is_stopping, true) {
            *self = Shutdown::Releasing(now + Timing::RELEASE_TIMEOUT);
        }
        cx.shards.iter_mut().for_each(|shard| shard.writer.probe(now));
        host.tell_owners_of_stop(cx);
        cx.uplink.send_states_soon();
        cx.timers.set_by(Timer::Chores, now);
    }

    /// Returns whether the worker may exit.
    pub fn review(
        &mut self,
        cx: &mut Context,
        now: Time,
        ownership: &Ownership,
        host: &mut ReplicaHost,
    ) -> bool {
        if matches!(self, Shutdown::NotAsked)
            || (!host.is_closing() && ownership.only_in_memory(cx).is_some())
        {
            return false;
        }
        if matches!(self, Shutdown::PutOff) {
            self.begin(cx, now, ownership, host);
        }
        let Shutdown::Releasing(close_at) = self else { return false };
        if cx.shards.iter().all(|shard| shard.is_loaded_only()) && !ownership.is_yet_to_adopt() {
            *close_at = (now + LINGER).min(*close_at);
        } else if !host.is_closing() {
            let deadlines =
                cx.shards.iter().map(|shard| shard.reported.1 + Timing::RELEASE_TIMEOUT);
            *close_at = deadlines.fold(*close_at, Time::max);
        }
        now >= *close_at && host.close_copies(cx, now)
    }
}
