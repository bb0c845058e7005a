//! The proof that a worker needs before it deletes files.
//!
//! The view cannot be that proof. It says where shards *should* be, and after a crash it still
//! says `Serving` of shards whose owners are dead and whose disks may since have been mixed up.
//! So the leader answers only from what owners have told it since they saw the revision at which
//! the worker began to ask.

use tidemark_dpr::{NodeId, ShardId, Time};
use tidemark_proto::{Deletions, Join, Phase, Revision, ShardState, Stage};

use super::context::Context;

/// The part of `asked` that a worker may go ahead with.
pub fn allow(cx: &Context, now: Time, asker: &Join, mut asked: Deletions) -> Deletions {
    // Its disk may be that of a node which is away, or was turned away for having this one's.
    if !asker.disk.unlabelled.is_empty() && cx.roster.is_any_away(now, &cx.view.layout) {
        return Deletions::default();
    }
    let (shards, node) = (cx.view.settings.shards, asker.worker.node);
    asked.copies.retain(|&(shard, since)| {
        shard.index() < shards && is_held_without(cx, now, shard, node, since)
    });
    let is_all_served =
        |&since: &_| ShardId::all(shards).all(|it| served_since(cx, it, since).is_some());
    Deletions { copies: asked.copies, shared_logs: asked.shared_logs.filter(is_all_served) }
}

fn served_since(cx: &Context, shard: ShardId, since: Revision) -> Option<&ShardState> {
    let heard = &cx.heard[shard.index()];
    heard.state.as_ref().filter(|state| {
        heard.revision >= since
            && state.stage == Stage::Serving
            && cx.placement(shard).phase == Phase::Serving
    })
}

/// Whether the shard's full number of copies, all on live nodes, can recover what is committed.
fn is_held_without(cx: &Context, now: Time, shard: ShardId, node: NodeId, since: Revision) -> bool {
    let layout = &cx.view.layout;
    let is_up = |node| cx.roster.is_up(now, layout, layout.worker_on(node, shard));
    let is_sound = |&&holder: &&NodeId| is_up(holder) && cx.vouched_state(shard, holder).is_some();
    !cx.placement(shard).copies.contains(&node)
        && is_up(cx.placement(shard).owner)
        && served_since(cx, shard, since).is_some_and(|state| {
            let others = state.holders.iter().filter(|&&holder| holder != node);
            others.filter(is_sound).count() >= cx.view.settings.full_copies()
        })
}
