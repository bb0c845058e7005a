//! What the leader's components share: the two views, and what the workers have said.
//!
//! A component owns its own state and is lent the [`Context`] for each call.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidemark_dpr::probe::planted;
use tidemark_dpr::{CutFinder, NodeId, Position, ShardId, Time, Timers, Version, WorldLine};
use tidemark_proto::{
    Change, CopyQuorum, Edition, Followed, Following, Join, Member, Phase, Placement, Revision,
    ShardState, Step, View, WorkerId, WorkerMemory,
};

use super::disks::Disks;
use super::health::{Facts, Health, Verdicts};
use super::heard::Heard;
use super::large_cluster::Allowance;
use super::roster::{Roster, Vigil};
use super::saved_reports::Saved;
use super::vouching::Doubts;
use crate::CoordinatorConfig;
use crate::domains::Domains;
use crate::timing::Timing;

/// However much is happening, decisions are batched this long.
const MIN_REVIEW_GAP: Duration = Duration::from_millis(1);
/// About twice what it costs to send one worker one message. Whatever all must hear is gathered
/// for this long a worker, so that broadcasts leave time for reports and leases at any size.
const GATHER_PER_WORKER: Duration = Duration::from_micros(20);
const GATHERINGS_PER_PLACEMENT: u32 = 5;
const MAX_GATHER: Duration = Duration::from_millis(25);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Timer {
    /// Look for failures, and take the next steps of placement.
    Review,
    /// Write to the store. It waits for the store to be free.
    Write,
    /// Send the leases that have been waiting to share a packet with a change.
    Grants,
    /// Tell the highest version to the workers that have not reached it.
    Stragglers,
    /// Look for owners that are late with a version, and so for mirrors to stop.
    Mirrors,
}

/// A change that has been offered to the witnesses, and not announced.
pub(super) struct Held {
    pub since: Time,
    pub edition: Edition,
    pub step: Step,
    /// Whether it is a commit that did not wait for the store.
    pub is_ahead: bool,
}

/// The shards that each worker last said that it keeps in memory while they are out of service.
#[derive(Default)]
pub(super) struct Kept(BTreeMap<WorkerId, Vec<(ShardId, Position)>>);

impl Kept {
    pub fn note(&mut self, worker: WorkerId, shards: Vec<(ShardId, Position)>) {
        self.0.insert(worker, shards);
    }

    /// The workers that last said that they have `shard` in memory at `position`.
    pub fn holding(&self, shard: ShardId, position: Position) -> impl Iterator<Item = WorkerId> {
        let all = self.0.iter();
        all.filter(move |(_, it)| it.contains(&(shard, position))).map(|(&worker, _)| worker)
    }
}

pub(super) struct Context {
    pub config: CoordinatorConfig,
    /// When this leader began to lead.
    pub since: Time,
    pub timers: Timers<Timer>,
    pub reviewed_at: Time,
    /// When a review next has to go over placement and the witnesses.
    place_at: Time,
    /// The view with every decision so far, announced or not.
    pub view: View,
    /// The view with only the decisions that the store and the witnesses hold.
    pub announced: View,
    /// The decisions that no swap has carried yet.
    pub changes: Vec<Change>,
    /// The revision that they will have, at the earliest. No view has it without them.
    pub next_revision: Revision,
    /// The changes that wait for the witnesses, oldest first. Only commits are ever held together, so that
    /// a change of witnesses is never passed over.
    pub held: VecDeque<Held>,
    /// Whether they also wait for a store that is [late](crate::fallback).
    pub awaits_store: bool,
    pub allowance: Allowance,
    /// For operators: why this leader ended each of the latest world-lines.
    pub rollback_causes: BTreeMap<WorldLine, String>,
    pub roster: Roster,
    pub health: Health,
    /// Of the nodes in `view`.
    pub domains: Domains,
    pub disks: Disks,
    /// By shard.
    pub heard: Vec<Heard>,
    pub kept: Kept,
    /// What each worker last said of its followers, and which process said it.
    pub followed: BTreeMap<WorkerId, (Member, Followed)>,
    pub saved: Saved,
    pub doubts: Doubts,
    pub finder: CutFinder,
    /// When the oldest report that no search has seen arrived.
    pub unsearched_since: Option<Time>,
    /// The highest version open in `view`'s world-line.
    pub highest: Version,
}

impl Context {
    pub fn new(
        config: CoordinatorConfig,
        view: View,
        positions: Vec<Position>,
        vigil: Vigil,
        now: Time,
    ) -> Context {
        let mut finder = CutFinder::new(view.frontier.cut.clone(), positions);
        for (shard, placement) in ShardId::all(view.settings.shards).zip(&view.layout.shards) {
            finder.set_in_service(shard, !matches!(placement.phase, Phase::Loading(_)));
        }
        for (&shard, &stream) in
            view.streams.iter().filter(|&(&it, &stream)| view.is_current(it, stream))
        {
            finder.record_stream(shard, stream, Version(0));
        }
        Context {
            since: now,
            timers: Timers::default(),
            reviewed_at: Time::default(),
            place_at: Time::default(),
            announced: view.clone(),
            changes: Vec::new(),
            next_revision: Revision(view.revision.0 + 1),
            held: VecDeque::new(),
            awaits_store: false,
            rollback_causes: BTreeMap::new(),
            allowance: Allowance::default(),
            roster: Roster::new(&view, vigil, now),
            health: Health::new(&config, view.settings.grace(), now),
            domains: Domains::of(view.layout.nodes.keys().copied(), &view.zones),
            disks: Disks::new(config.mark_seed()),
            heard: vec![Heard::default(); view.settings.shards],
            kept: Kept::default(),
            followed: BTreeMap::new(),
            saved: Saved::default(),
            doubts: Doubts::new(now),
            finder,
            unsearched_since: None,
            highest: view.frontier.cut.highest().next(),
            view,
            config,
        }
    }

    pub fn timing(&self) -> Timing {
        Timing::of(self.view.settings.lease)
    }

    pub fn is_holding(&self) -> bool {
        !self.held.is_empty()
    }

    pub fn is_large(&self) -> bool {
        self.roster.workers.len() > self.config.large_above
    }

    /// Makes a change, to be announced once it is durable.
    pub fn decide(&mut self, change: Change) {
        self.allowance.spend_on(&change, self.roster.workers.len());
        let nodes = self.view.layout.nodes.len();
        self.view.apply(&change);
        if matches!(change, Change::Zone(..)) || self.view.layout.nodes.len() != nodes {
            self.domains = Domains::of(self.view.layout.nodes.keys().copied(), &self.view.zones);
        }
        self.changes.push(change);
        if !self.is_holding() {
            self.timers.set(Timer::Write, Time::default());
        }
    }

    pub fn update(&mut self, shard: ShardId, change: impl FnOnce(&mut Placement)) {
        let mut placement = self.placement(shard).clone();
        change(&mut placement);
        self.decide(Change::Shard(shard, placement));
    }

    /// Moves the cut as far as the reports allow.
    pub fn find_cut(&mut self) {
        self.unsearched_since = None;
        if self.finder.advance() {
            self.decide_cut();
        }
    }

    pub fn decide_cut(&mut self) {
        self.changes.retain(|change| !matches!(change, Change::Cut(_)));
        self.decide(Change::Cut(self.finder.cut().clone()));
    }

    pub fn review_soon(&mut self) {
        let gap = MIN_REVIEW_GAP.max(self.gathering_time());
        self.timers.set_by(Timer::Review, self.reviewed_at + gap);
        self.place_at = Time::default();
    }

    /// Whether this review is to go over placement and the witnesses. That takes most of its time, and every commit waits
    /// meanwhile. So a large cluster does it less often, unless there is news.
    pub fn poll_placement(&mut self, now: Time) -> bool {
        let is_due = now >= self.place_at;
        if is_due {
            self.place_at = now + self.gathering_time() * GATHERINGS_PER_PLACEMENT;
        }
        is_due
    }

    pub fn gathering_time(&self) -> Duration {
        (GATHER_PER_WORKER * self.roster.workers.len() as u32).min(MAX_GATHER)
    }

    pub fn write_within(&mut self, now: Time, timeout: Duration) {
        self.timers.set_by(Timer::Write, now + timeout);
    }

    pub fn placement(&self, shard: ShardId) -> &Placement {
        &self.view.layout.shards[shard.index()]
    }

    pub fn copy_quorum(&self, shard: ShardId) -> CopyQuorum {
        CopyQuorum::of(&self.view, shard)
    }

    pub fn in_service(&self) -> impl Iterator<Item = ShardId> + '_ {
        let placements = ShardId::all(self.view.settings.shards).zip(&self.view.layout.shards);
        placements.filter(|(_, at)| !matches!(at.phase, Phase::Loading(_))).map(|(shard, _)| shard)
    }

    /// The owner's last word, unless it was given before the owner knew of the process that now
    /// keeps the copy on `node`. That process may have another disk.
    pub fn vouched_state(&self, shard: ShardId, node: NodeId) -> Option<&ShardState> {
        let (layout, heard) = (&self.view.layout, &self.heard[shard.index()]);
        let replica_host = self.roster.admitted(layout, layout.worker_on(node, shard))?;
        heard.state.as_ref().filter(|_| heard.revision >= replica_host.admitted)
    }

    /// The last version that holds an operation, if the shard's owner has stopped and reported them all.
    pub fn last_version(&self, shard: ShardId) -> Option<Version> {
        let (epoch, worldline, last) = self.heard[shard.index()].end?;
        let is_current = epoch == self.placement(shard).epoch;
        (is_current && worldline == self.view.frontier.worldline).then_some(last)
    }

    pub fn is_on_record(&self, join: &Join) -> bool {
        self.view.layout.member(join.worker) == Some(join.member)
    }

    /// The processes that have joined and are not the ones on record.
    pub fn unadmitted(&self) -> impl Iterator<Item = &Join> {
        let connected = self.roster.workers.values().filter(|presence| presence.link.is_some());
        let joins = connected
            .filter(|presence| presence.has_answered)
            .filter_map(|presence| presence.join.as_ref());
        joins.filter(|join| self.view.layout.member(join.worker) != Some(join.member))
    }

    /// Whether a new process can carry on every shard that is in service in its worker's name.
    pub fn has_every_tail(&self, join: &Join) -> bool {
        let layout = &self.view.layout;
        let workers = layout.nodes.get(&join.worker.node).map_or(0, |node| node.workers.len());
        let has_tail = |shard: ShardId| {
            join.tails.contains(&(self.view.cluster, shard, self.placement(shard).epoch))
        };
        let has_tail = |shard| has_tail(shard) || planted("take no tail for an empty one");
        !join.tails.is_empty()
            && workers == usize::from(join.node_workers)
            && self.in_service().filter(|&shard| layout.owner(shard) == join.worker).all(has_tail)
    }

    pub fn verdicts(&self, now: Time) -> Verdicts<'_> {
        let Context { view, roster, heard, health, .. } = self;
        health.verdicts(Facts { now, view, roster, heard })
    }

    /// For telling it news, or having it review.
    pub fn health_and_facts(&mut self, now: Time) -> (&mut Health, Facts<'_>) {
        let Context { view, roster, heard, health, .. } = self;
        (health, Facts { now, view, roster, heard })
    }

    /// What a worker that is up has last said of its memory.
    pub fn memory_of(&self, now: Time, worker: WorkerId) -> Option<WorkerMemory> {
        let memory = self.roster.admitted(&self.view.layout, worker)?.memory;
        memory.filter(|_| self.roster.is_up(now, &self.view.layout, worker))
    }

    pub fn followed_by(&self, worker: WorkerId) -> Option<&Followed> {
        let (member, followed) = self.followed.get(&worker)?;
        (self.view.layout.member(worker) == Some(*member)).then_some(followed)
    }

    pub fn following(&self, worker: WorkerId, shard: ShardId) -> Option<Following> {
        let shards = &self.followed_by(worker)?.shards;
        Some(shards[shards.binary_search_by_key(&shard, |it| it.0).ok()?].1)
    }

    /// The shard's committed position, unless that is partway through a version.
    pub fn whole_position(&self, shard: ShardId) -> Option<Position> {
        (!self.finder.cut().is_held(shard)).then(|| self.finder.positions()[shard.index()])
    }

    pub fn is_fit(&self, now: Time, worker: WorkerId) -> bool {
        self.roster.is_up(now, &self.view.layout, worker) && self.roster.has_sat_out(now, worker, 1)
    }

    /// A join does not say whether the worker is stopping, so it counts only from its first progress report.
    pub fn stays(&self, now: Time, worker: WorkerId) -> bool {
        self.roster.is_up(now, &self.view.layout, worker)
            && self.roster.workers[&worker].has_answered
    }

    pub fn does_node_stay(&self, now: Time, node: NodeId) -> bool {
        let workers = self.view.layout.nodes.get(&node).map_or(0, |it| it.workers.len() as u16);
        (0..workers).any(|index| self.stays(now, WorkerId { node, index }))
    }

    pub fn note_state(&mut self, revision: Revision, state: ShardState) {
        let index = state.shard.index();
        if self.view.layout.shards.get(index).is_some_and(|at| at.epoch == state.epoch) {
            let heard = &mut self.heard[index];
            let is_news = heard.state.as_ref().is_none_or(|old| old.stage != state.stage);
            (heard.state, heard.revision) = (Some(state), revision);
            if is_news {
                self.review_soon();
            }
        }
    }
}
