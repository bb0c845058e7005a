//! Finds a node that can load a shard that is out of service, and puts the shard back in.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, ShardId, Time};
use tidemark_proto::{Copies, Phase, Stage};

use super::census::Census;
use crate::leader::context::Context;
use crate::leader::recovery::Suspicion;

/// How long a load may make no progress before another copy is tried. It doubles with each attempt,
/// since some steps show none, such as sorting a large set.
const LOAD_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_LOAD_DOUBLINGS: u32 = 6;
/// Among a thousand workers, it takes seconds just to tell everyone what to load.
const LOAD_TIMEOUT_GATHERINGS: u32 = 1000;
/// How long to wait when every copy has been tried and none could be loaded.
const ROUND_PAUSE: Duration = Duration::from_secs(1);

/// The search for a node that can load a shard.
#[derive(Default)]
struct Attempt {
    since: Time,
    count: u32,
    /// The nodes that have been given up on in this round.
    tried: Copies,
    /// The nodes that have said that they cannot load it, in any round.
    failed: Copies,
    /// Who held the committed position when the shard was last in service.
    holders: Vec<NodeId>,
}

impl Attempt {
    /// The node that is likeliest to load the shard, and then to keep it.
    fn best_of(&self, nodes: impl Iterator<Item = NodeId>, census: &Census) -> Option<NodeId> {
        nodes.min_by_key(|node| {
            let tally = census.get(*node);
            let (is_tried, is_behind) = (self.tried.contains(node), !self.holders.contains(node));
            (is_tried, tally.is_going, is_behind, tally.is_slow, tally.owned)
        })
    }
}

#[derive(Default)]
pub(super) struct Loads(BTreeMap<ShardId, Attempt>);

impl Loads {
    pub fn has_every_copy_failed(&self, shard: ShardId, copies: &Copies) -> bool {
        self.0.get(&shard).is_some_and(|it| copies.iter().all(|node| it.failed.contains(node)))
    }

    /// Takes a shard out of service, if it is in, and gives it to `owner` under a new epoch.
    pub fn assign(&mut self, cx: &mut Context, shard: ShardId, owner: NodeId) {
        cx.finder.set_in_service(shard, false);
        // Whatever waited for it can now commit, and no other report may come to prompt a search.
        cx.unsearched_since.get_or_insert(cx.now);
        let attempt = self.0.entry(shard).or_default();
        attempt.since = cx.now;
        if let Some(state) =
            cx.heard[shard.index()].state.take().filter(|it| !it.holders.is_empty())
        {
            attempt.holders = state.holders;
        }
        let phase = Phase::Loading(cx.finder.positions()[shard.index()]);
        cx.update(shard, |it| {
            (it.owner, it.epoch, it.phase) = (owner, it.epoch.next(), phase);
            it.retiring.take_if(|retiring| *retiring == owner);
            it.migration_target = None;
        });
    }

    /// Puts a loaded shard in service, or tries another copy.
    pub fn review(
        &mut self,
        cx: &mut Context,
        shard: ShardId,
        census: &mut Census,
        suspicion: &mut Suspicion,
    ) {
        let (now, worker, roster) = (cx.now, cx.owner(shard), &cx.roster);
        if cx.stage(shard) == Some(&Stage::Loaded) && cx.is_fit(worker) {
            self.0.remove(&shard);
            suspicion.take_preloader(shard);
            cx.finder.set_in_service(shard, true);
            return cx.update(shard, super::serve);
        }
        let attempt = self.0.entry(shard).or_insert(Attempt { since: now, ..Attempt::default() });
        let has_failed = matches!(cx.stage(shard), Some(Stage::Unloadable(_)));
        if has_failed && !attempt.failed.contains(&worker.node) {
            attempt.failed.push(worker.node);
        }
        let timeout = LOAD_TIMEOUT.max(cx.gathering_time() * LOAD_TIMEOUT_GATHERINGS);
        let worked_at =
            roster.worked_at(worker).min(if planted("time a load") { Time(0) } else { now });
        let is_slow = now - attempt.since.max(worked_at)
            > timeout * (1 << attempt.count.min(MAX_LOAD_DOUBLINGS));
        let is_unfit = roster.detector.is_lost(now, worker)
            || cx.admitted(worker).is_some_and(|presence| presence.is_stopping)
            || !roster.has_sat_out(now, worker, 1);
        if !(has_failed || is_slow || is_unfit) {
            return;
        }
        let is_candidate = |&node: &NodeId| {
            node != worker.node && cx.is_fit(cx.view.layout.worker_on(node, shard))
        };
        let candidates = cx.placement(shard).copies.iter().copied().filter(is_candidate);
        let preloader = suspicion.take_preloader(shard);
        let preloader = candidates.clone().find(|&node| Some(node) == preloader);
        let Some(next) = preloader.or_else(|| attempt.best_of(candidates, census)) else { return };
        if attempt.tried.contains(&next) {
            if now - attempt.since < ROUND_PAUSE {
                return;
            }
            attempt.tried.clear();
        }
        reached("coordinator: tries a shard on another copy");
        attempt.tried.push(worker.node);
        attempt.count += u32::from(is_slow);
        census.transfer(worker.node, next);
        self.assign(cx, shard, next);
    }
}
