//! Telling a shard that is lost from one whose right copy has yet to be tried.
//!
//! An operator may give up only the first. Every copy must have failed to load the committed position,
//! each in a process that still runs, since a node that restarts may have been given its files back.

use std::collections::BTreeMap;

use tidemark_dpr::probe::planted;
use tidemark_dpr::{NodeId, Position, ShardId, Time};
use tidemark_proto::{Member, Phase, Stage};

use crate::leader::context::Context;

#[derive(Default)]
pub(in crate::leader) struct LoadFailures(BTreeMap<ShardId, BTreeMap<NodeId, (Member, Position)>>);

impl LoadFailures {
    pub fn review(&mut self, cx: &Context, shard: ShardId) {
        let (placement, layout) = (cx.placement(shard), &cx.view.layout);
        let state = cx.heard[shard.index()].state.as_ref();
        match (placement.phase, state.map(|it| (&it.stage, it.copies.is_empty()))) {
            (Phase::Loading(position), Some((Stage::Unloadable(_), _))) => {
                let failure = layout.member(layout.owner(shard)).map(|member| (member, position));
                self.0.entry(shard).or_default().extend(failure.map(|it| (placement.owner, it)));
            }
            // One that lists its copies has loaded.
            (Phase::Loading(_), None | Some((Stage::Loading, true))) => {}
            _ => drop(self.0.remove(&shard)),
        }
    }

    pub fn is_lost(&self, cx: &Context, now: Time, shard: ShardId) -> bool {
        let Some(failures) = self.0.get(&shard) else { return false };
        let (placement, layout) = (cx.placement(shard), &cx.view.layout);
        let Phase::Loading(position) = placement.phase else { return false };
        let has_failed = |node: &NodeId| {
            let worker = layout.worker_on(*node, shard);
            cx.roster.is_up(now, layout, worker)
                && cx.disks.may_serve(*node)
                && failures.get(node).copied() == layout.member(worker).map(|it| (it, position))
        };
        let is_in_memory = cx.kept.holding(shard, position).next().is_some();
        (placement.copies.iter().all(has_failed) && !is_in_memory)
            || planted("give up a shard that one copy lacks")
    }
}
