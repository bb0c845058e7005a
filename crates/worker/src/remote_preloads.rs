//! Loading a shard that is about to move here from another node, while its owner still serves it.
//!
//! It is a [preload](super::preloads) from the copy that this worker keeps, and which goes on taking
//! blocks meanwhile. The leader asks again and again, so a preload that it no longer asks for is dropped.
//! Nothing depends on one: a load that cannot continue from it starts from the beginning.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{Position, ShardId, Time};

use super::context::Context;
use super::disk::{Recovered, Work};

/// Longer than a handover, or a change of leader, takes.
const KEEP_UNASKED_FOR: Duration = Duration::from_secs(5);
/// An attempt fails if the copy is refilled, or has never held the position.
const MAX_ATTEMPTS: u32 = 3;

type Loaded = (Position, Box<Recovered>);

#[derive(Default)]
pub(super) struct RemotePreloads(BTreeMap<ShardId, RemotePreload>);

struct RemotePreload {
    asked_at: Time,
    failures: u32,
    step: Step,
}

enum Step {
    /// It begins when it is next asked for, with this position if the copy has yet to reach one.
    Due(Option<Position>),
    Sharing(Position),
    Reading,
    Loaded(Loaded),
    Failed,
}

impl RemotePreloads {
    /// Those that are over, each with the position that it loaded unless it failed.
    pub fn outcomes(&self) -> impl Iterator<Item = (ShardId, Option<Position>)> {
        self.0.iter().filter_map(|(&shard, remote_preload)| match remote_preload.step {
            Step::Loaded((position, _)) => Some((shard, Some(position))),
            Step::Failed => Some((shard, None)),
            _ => None,
        })
    }

    /// For the load that follows the handover.
    pub fn take(&mut self, shard: ShardId) -> Option<Loaded> {
        self.0.get(&shard).filter(|remote_preload| !remote_preload.is_on_disk())?;
        if let Step::Loaded(loaded) = self.0.remove(&shard)?.step { Some(loaded) } else { None }
    }

    pub fn handle_ask(&mut self, cx: &mut Context, now: Time, shard: ShardId, committed: Position) {
        let me = cx.config.worker;
        let Some(view) = cx.view.as_ref().filter(|_| cx.is_admitted()) else { return };
        let is_replica_host = view.layout.shards.get(shard.index()).is_some_and(|placement| {
            placement.owner != me.node
                && placement.copies.contains(&me.node)
                && view.layout.worker_on(me.node, shard) == me
        });
        if !is_replica_host || cx.is_stopping {
            return;
        }
        let new = RemotePreload { asked_at: now, failures: 0, step: Step::Due(None) };
        let remote_preload = self.0.entry(shard).or_insert(new);
        remote_preload.asked_at = now;
        if let Step::Due(position) = remote_preload.step {
            let position = position.unwrap_or(committed);
            remote_preload.step = Step::Sharing(position);
            cx.disk.push(view, shard, Work::Share(position));
        }
    }

    pub fn drop_unasked(&mut self, cx: &mut Context, now: Time) {
        let Some(view) = &cx.view else { return };
        for (shard, remote_preload) in std::mem::take(&mut self.0) {
            if now - remote_preload.asked_at <= KEEP_UNASKED_FOR || remote_preload.is_on_disk() {
                self.0.insert(shard, remote_preload);
            } else {
                reached("worker: drops a preload");
                cx.garbage.push(Box::new(remote_preload));
                cx.disk.push(view, shard, Work::EndSharing);
            }
        }
    }

    pub fn finish_sharing(&mut self, cx: &mut Context, shard: ShardId, has_position: bool) {
        let Some((view, remote_preload)) = cx.view.as_ref().zip(self.0.get_mut(&shard)) else {
            return;
        };
        let Step::Sharing(position) = remote_preload.step else { return };
        remote_preload.step = if has_position { Step::Reading } else { Step::Due(Some(position)) };
        if has_position {
            let work = Work::RemotePreload { position, seed: view.token_key.hash_seed(shard) };
            cx.disk.push(view, shard, work);
        }
    }

    pub fn finish(&mut self, cx: &mut Context, shard: ShardId, loaded: Option<Loaded>) {
        let Some(remote_preload) = self.0.get_mut(&shard) else { return };
        remote_preload.failures += u32::from(loaded.is_none());
        remote_preload.step = match loaded {
            Some(loaded) => {
                reached("worker: preloads a shard that is moving here");
                Step::Loaded(loaded)
            }
            None if remote_preload.failures < MAX_ATTEMPTS => Step::Due(None),
            None => Step::Failed,
        };
        cx.uplink.send_states_soon();
    }
}

impl RemotePreload {
    /// Whether a disk task is out for it. It is kept until that returns, so a shard has one at a time.
    fn is_on_disk(&self) -> bool {
        matches!(self.step, Step::Sharing(_) | Step::Reading)
    }
}
