//! What the leader's components share: the two views, and what the workers have said.
//!
//! A component owns its own state and is lent the [`Context`] for each call.

use std::time::Duration;

use tidemark_dpr::{CutFinder, Deps, NodeId, Position, ShardId, Time, Timers, Version};
use tidemark_proto::{
    Change, CoordinatorToNode, Links, Phase, Placement, Revision, ShardState, Stage, View, WorkerId,
};

use super::allowance::Allowance;
use super::roster::{Handover, Presence, Roster};
use crate::CoordinatorConfig;

/// However much is happening, decisions are batched this long.
const MIN_REVIEW_GAP: Duration = Duration::from_millis(1);
/// About twice what it costs to send one worker one message. Whatever all must hear is gathered
/// for this long a worker, so that broadcasts leave time for reports and leases at any size.
const GATHER_PER_WORKER: Duration = Duration::from_micros(20);
const MAX_GATHER: Duration = Duration::from_millis(25);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Timer {
    /// Look for failures, and take the next steps of placement.
    Review,
    /// Search the reports for a later cut. It waits for the store to be free.
    Search,
    /// Write to the store, even with no change. It waits for the store to be free.
    Write,
    /// Send the leases that have been waiting to share a packet with a change.
    Grants,
    /// Tell the highest version to the workers that have not reached it.
    Stragglers,
    /// End the open version for a session that waits.
    Demand,
}

/// What a shard's owner has said lately.
#[derive(Clone, Default)]
pub(super) struct Heard {
    pub state: Option<ShardState>,
    /// The revision of the owner's view when it gave that state.
    pub revision: Revision,
    /// The dependencies of its newest version that held operations.
    pub deps: Deps,
    /// The end of its log as last reported, and when that last moved.
    pub persisted: (Position, Time),
}

pub(super) struct Context {
    pub config: CoordinatorConfig,
    pub now: Time,
    pub timers: Timers<Timer>,
    pub reviewed_at: Time,
    /// The view with every decision so far, announced or not.
    pub view: View,
    /// The view with only the decisions that the store holds and the witnesses have synced.
    pub announced: View,
    /// The decisions that no swap has carried yet.
    pub changes: Vec<Change>,
    /// The revision that they will have, at the earliest. No view has it without them.
    pub next_revision: Revision,
    pub allowance: Allowance,
    pub roster: Roster,
    /// By shard.
    pub heard: Vec<Heard>,
    pub finder: CutFinder,
    /// When the oldest news that no search of `finder` has seen arrived.
    pub unsearched_since: Option<Time>,
    /// The highest version open in `view`'s world-line.
    pub highest: Version,
}

impl Context {
    pub fn new(
        config: CoordinatorConfig,
        view: View,
        positions: Vec<Position>,
        handover: Handover,
        now: Time,
    ) -> Context {
        let mut finder = CutFinder::new(view.frontier.cut.clone(), positions);
        for (shard, placement) in ShardId::all(view.settings.shards).zip(&view.layout.shards) {
            finder.set_in_service(shard, !matches!(placement.phase, Phase::Loading(_)));
        }
        Context {
            config,
            now,
            timers: Timers::default(),
            reviewed_at: Time::default(),
            announced: view.clone(),
            changes: Vec::new(),
            next_revision: Revision(view.revision.0 + 1),
            allowance: Allowance::default(),
            roster: Roster::new(&view, handover, now),
            heard: vec![Heard::default(); view.settings.shards],
            finder,
            unsearched_since: None,
            highest: view.frontier.cut.highest().next(),
            view,
        }
    }

    pub fn at(&mut self, now: Time) -> &mut Context {
        self.now = now;
        self
    }

    /// Makes a change, to be announced once it is durable.
    pub fn decide(&mut self, change: Change) {
        self.allowance.spend_on(&change, self.roster.workers.len());
        self.view.apply(&change);
        self.changes.push(change);
    }

    pub fn update(&mut self, shard: ShardId, change: impl FnOnce(&mut Placement)) {
        let mut placement = self.placement(shard).clone();
        change(&mut placement);
        self.decide(Change::Shard(shard, placement));
    }

    /// Moves the cut as far as the reports allow. Returns whether it moved.
    pub fn advance_cut(&mut self) -> bool {
        self.unsearched_since = None;
        self.advance_cut_by(CutFinder::advance)
    }

    pub fn advance_cut_by(&mut self, search: impl FnOnce(&mut CutFinder) -> bool) -> bool {
        let has_advanced = search(&mut self.finder);
        if has_advanced {
            self.changes.retain(|change| !matches!(change, Change::Cut(_)));
            self.decide(Change::Cut(self.finder.cut().clone()));
        }
        has_advanced
    }

    pub fn review_soon(&mut self) {
        let gap = MIN_REVIEW_GAP.max(self.gathering_time());
        self.timers.set_by(Timer::Review, self.reviewed_at + gap);
    }

    pub fn write_within(&mut self, timeout: Duration) {
        self.timers.set_by(Timer::Write, self.now + timeout);
    }

    pub fn gathering_time(&self) -> Duration {
        (GATHER_PER_WORKER * self.roster.workers.len() as u32).min(MAX_GATHER)
    }

    pub fn is_large(&self) -> bool {
        self.roster.workers.len() > self.config.large_above
    }

    /// Sends it to every worker.
    pub fn broadcast(&self, message: &CoordinatorToNode, links: &mut Links) {
        links.broadcast(self.roster.links(), message);
    }

    pub fn highest_message(&self) -> CoordinatorToNode {
        CoordinatorToNode::Highest(self.view.frontier.worldline, self.highest)
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        ShardId::all(self.view.settings.shards)
    }

    pub fn placement(&self, shard: ShardId) -> &Placement {
        &self.view.layout.shards[shard.index()]
    }

    pub fn owner(&self, shard: ShardId) -> WorkerId {
        self.view.layout.owner(shard)
    }

    pub fn is_in_service(&self, shard: ShardId) -> bool {
        !matches!(self.placement(shard).phase, Phase::Loading(_))
    }

    pub fn in_service(&self) -> impl Iterator<Item = ShardId> + '_ {
        self.shards().filter(|&shard| self.is_in_service(shard))
    }

    /// The state that the shard's owner last reported.
    pub fn state(&self, shard: ShardId) -> Option<&ShardState> {
        self.heard[shard.index()].state.as_ref()
    }

    pub fn stage(&self, shard: ShardId) -> Option<&Stage> {
        self.state(shard).map(|state| &state.stage)
    }

    /// The same, unless it was given before the owner knew of the process that now keeps the copy
    /// on `node`. That process may have another disk.
    pub fn vouched_state(&self, shard: ShardId, node: NodeId) -> Option<&ShardState> {
        let host = self.admitted(self.view.layout.worker_on(node, shard))?;
        self.state(shard).filter(|_| self.heard[shard.index()].revision >= host.admitted)
    }

    /// Whether the copy on `node` is known to hold all that is committed.
    pub fn is_holder(&self, shard: ShardId, node: NodeId) -> bool {
        self.vouched_state(shard, node).is_some_and(|state| state.holders.contains(&node))
    }

    /// Whether two shards are in one realm, judged by what `shard` has lately depended on.
    pub fn share_a_realm(&self, shard: ShardId, other: ShardId) -> bool {
        self.heard[shard.index()].deps.extent().contains(&other.index())
    }

    /// The process that the view records as this worker, if that one has joined.
    pub fn admitted(&self, worker: WorkerId) -> Option<&Presence> {
        self.roster.admitted(&self.view.layout, worker)
    }

    pub fn is_up(&self, worker: WorkerId) -> bool {
        self.roster.is_up(self.now, &self.view.layout, worker)
    }

    /// Whether the worker that has the shard's files on `node` is up.
    pub fn is_up_on(&self, node: NodeId, shard: ShardId) -> bool {
        self.is_up(self.view.layout.worker_on(node, shard))
    }

    /// Whether it is up, and is not waiting out a penalty for its failures.
    pub fn is_fit(&self, worker: WorkerId) -> bool {
        self.is_up(worker) && self.roster.has_sat_out(self.now, worker, 1)
    }

    /// Whether any worker is not up, apart from those of nodes that are being drained.
    pub fn is_any_away(&self) -> bool {
        let layout = &self.view.layout;
        layout.members().any(|(it, _)| !layout.nodes[&it.node].is_draining && !self.is_up(it))
    }
}
