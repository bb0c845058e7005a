//! What is done between suspecting a worker and giving up on it.
//!
//! No session may be told of a rollback before the suspect's lease has run out, and a machine that
//! is only stalled needs that long to recover. But if it is dead, nearly all that the other shards
//! answer meanwhile will be lost, and its own shards have yet to be loaded. So the leader warns the
//! workers early. Shards whose commits have stalled then hold requests back, and one copy of each
//! of the suspect's shards begins to load it. If that copy lacks the last commit, another copy
//! loads it. A false alarm needs no cancelling: requests resume when commits do, and an unneeded
//! load is dropped.
//!
//! A false alarm delays replies, so after one the leader sends no warnings for a while.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{NodeId, ShardId, Time};
use tidemark_proto::{CoordinatorToNode, Links, WorkerId};

use crate::leader::context::Context;

/// After a false alarm, warnings stop for this many times its length. That bounds the share of time
/// that false alarms can take.
const QUIET_PER_FALSE_ALARM: u32 = 200;
/// Warnings stop for at least this long, since even a short false alarm wastes some loads.
const MIN_QUIET: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Suspicion {
    /// The workers that have been named since the alarm began, and when that was.
    alarm: Option<(Time, BTreeSet<WorkerId>)>,
    quiet_until: Time,
    /// Who was told to preload each shard, until it is given out.
    preloads: BTreeMap<ShardId, NodeId>,
}

impl Suspicion {
    pub fn take_preloader(&mut self, shard: ShardId) -> Option<NodeId> {
        self.preloads.remove(&shard)
    }

    pub fn handle_rollback(&mut self) {
        self.alarm = None;
    }

    /// Returns those of `suspects` that the workers should now be told of.
    fn newly_suspected(
        &mut self,
        now: Time,
        mut suspects: BTreeSet<WorkerId>,
    ) -> BTreeSet<WorkerId> {
        if let Some((since, _)) = self.alarm.take_if(|_| suspects.is_empty()) {
            reached("coordinator: a suspect is heard again");
            self.quiet_until = now + ((now - since) * QUIET_PER_FALSE_ALARM).max(MIN_QUIET);
            self.preloads.clear();
        }
        if suspects.is_empty() || now < self.quiet_until {
            return BTreeSet::new();
        }
        let (_, named) = self.alarm.get_or_insert((now, BTreeSet::new()));
        suspects.retain(|&worker| named.insert(worker));
        suspects
    }

    pub fn review(&mut self, cx: &Context, links: &mut Links) {
        let (now, layout, detector) = (cx.now, &cx.view.layout, &cx.roster.detector);
        let members = layout.members().map(|(worker, _)| worker);
        let silent: BTreeSet<_> = members.filter(|&it| detector.is_suspected(now, it)).collect();
        // A worker that serves nothing costs no rollback.
        let in_service = cx.in_service().take_while(|_| !silent.is_empty());
        let shards: Vec<_> = in_service.filter(|&it| silent.contains(&layout.owner(it))).collect();
        let suspects =
            self.newly_suspected(now, shards.iter().map(|&it| layout.owner(it)).collect());
        if let Some(first) = suspects.first() {
            reached("coordinator: suspects a worker");
            let workers = suspects.len();
            tracing::info!(workers, "preparing for a rollback, since {first} is silent");
        }
        if self.alarm.is_none() {
            return;
        }
        let mut preloads = BTreeMap::<WorkerId, Vec<_>>::new();
        for shard in shards {
            if let Some(worker) = self.next_preloader(cx, shard, &silent) {
                let position = cx.finder.positions()[shard.index()];
                preloads.entry(worker).or_default().push((shard, position));
            }
        }
        for &worker in cx.roster.workers.keys() {
            if let Some(shards) = preloads.remove(&worker).or(suspects.first().map(|_| Vec::new()))
            {
                let message = CoordinatorToNode::Suspicion(cx.view.frontier.worldline, shards);
                cx.roster.links_of(worker).for_each(|link| links.send(link, &message));
            }
        }
    }

    /// Chooses a worker to preload the shard, unless one has been asked and has not failed. The
    /// first choice may fail, because the owner's last report of its copies predates the last
    /// commit.
    fn next_preloader(
        &mut self,
        cx: &Context,
        shard: ShardId,
        silent: &BTreeSet<WorkerId>,
    ) -> Option<WorkerId> {
        let on = |node: NodeId| cx.view.layout.worker_on(node, shard);
        let has_failed = |it: WorkerId| cx.roster.preloaded(it, shard) == Some(None);
        if let Some(&node) = self.preloads.get(&shard) {
            has_failed(on(node)).then_some(())?;
            reached("coordinator: a preload fails");
            self.preloads.remove(&shard);
        }
        let is_fit = |&it: &WorkerId| !silent.contains(&it) && cx.is_up(it) && !has_failed(it);
        let cost = |it: &WorkerId| {
            let loads = self.preloads.values().filter(|&&node| node == it.node).count();
            (!cx.is_holder(shard, it.node), cx.view.layout.nodes[&it.node].is_draining, loads)
        };
        let copies = cx.placement(shard).copies.iter().map(|&node| on(node));
        let worker = copies.filter(is_fit).min_by_key(cost)?;
        self.preloads.insert(shard, worker.node);
        Some(worker)
    }
}
