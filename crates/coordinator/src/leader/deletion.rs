//! The proof that a worker needs before it deletes files.
//!
//! The view cannot be that proof. It says where shards *should* be, and after a crash it still
//! says `Serving` of shards whose owners are dead and whose disks may since have been mixed up.
//! So the leader answers only from what owners have told it since they saw the revision at which
//! the worker began to ask.

use tidemark_dpr::{NodeId, ShardId, Time};
use tidemark_proto::{Deletions, Join, Phase, Revision, ShardState, Stage};

use super::Leader;

impl Leader {
    /// The part of `asked` that a worker may go ahead with.
    pub fn allow_deletions(&self, now: Time, asker: &Join, mut asked: Deletions) -> Deletions {
        // Its disk may be that of a node which is away, or was turned away for having this one's.
        if !asker.disk.unlabelled.is_empty() && self.roster.is_any_away(now, &self.view.layout) {
            return Deletions::default();
        }
        let (shards, node) = (self.view.settings.shards, asker.worker.node);
        asked.copies.retain(|&(shard, since)| {
            shard.index() < shards && self.is_held_without(now, shard, node, since)
        });
        let is_all_served =
            |&since: &_| ShardId::all(shards).all(|it| self.served_since(it, since).is_some());
        Deletions { copies: asked.copies, shared_logs: asked.shared_logs.filter(is_all_served) }
    }

    fn served_since(&self, shard: ShardId, since: Revision) -> Option<&ShardState> {
        let heard = &self.heard[shard.index()];
        heard.state.as_ref().filter(|state| {
            heard.revision >= since
                && state.stage == Stage::Serving
                && self.placement(shard).phase == Phase::Serving
        })
    }

    /// Whether the shard's full number of copies, all on live nodes, can recover what is committed.
    fn is_held_without(&self, now: Time, shard: ShardId, node: NodeId, since: Revision) -> bool {
        let layout = &self.view.layout;
        let is_up = |node| self.roster.is_up(now, layout, layout.worker_on(node, shard));
        let is_sound =
            |&&holder: &&NodeId| is_up(holder) && self.vouched_state(shard, holder).is_some();
        !self.placement(shard).copies.contains(&node)
            && is_up(self.placement(shard).owner)
            && self.served_since(shard, since).is_some_and(|state| {
                let others = state.holders.iter().filter(|&&holder| holder != node);
                others.filter(is_sound).count() >= self.view.settings.full_copies()
            })
    }
}
