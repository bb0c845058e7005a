//! The leader's loop: take reports, decide, write the store, show the witnesses, and only then announce.
//!
//! It keeps two views. `view` has every decision so far, and `announced` has those that the store
//! and the witnesses hold. One swap at a time carries the difference, along with the lease requests that
//! came before it began. A round of the witnesses begins with it, and proves that this coordinator still
//! led after they were made. While a change waits for them (`marks`), swaps carry only such requests.
//!
//! This file is that loop. What comes in is handled in `admission`, `progress_reports`, `deletion` and
//! `operator`. Each *review* then asks the `roster` who is alive, and decides on a `rollback` or
//! on the shards' `placement`, and on what `stops` need.

mod admission;
mod delays;
mod deletion;
mod demand;
mod disks;
mod histories;
mod large_cluster;
mod marks;
mod operator;
mod placement;
mod progress_reports;
mod reach;
mod resignation;
mod retention;
mod rollback;
mod roster;
mod space;
mod status;
mod stops;
mod survey;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{
    ClusterId, CutFinder, Deps, Epoch, NodeId, Now, Position, ShardId, Time, Version, WorldLine,
};
use tidemark_proto::{
    Change, CoordinatorToNode, CoordinatorToOperator, Edition, Feed, Link, Links, Phase, Readings,
    Revision, ShardState, Step, View, WorkerId,
};

pub use self::admission::ALREADY_RUNNING;
pub(super) use self::admission::Admission;
use self::delays::Delays;
use self::demand::Demand;
use self::disks::Disks;
use self::large_cluster::{Allowance, Greetings, HealthAskers, LevelWatch, Stragglers};
use self::marks::Marks;
use self::placement::{Ailments, Balance, Plans};
use self::progress_reports::LeaseRequest;
use self::reach::Complaints;
use self::resignation::Resignation;
use self::retention::Retention;
use self::rollback::Failure;
use self::roster::Roster;
pub(super) use self::roster::{SignsOfLife, Vigil, nodes_heard};
use self::survey::Surveys;
use super::lost::LostOperations;
use super::record::{self, Lineage, Record};
use super::rewind::{GivenUp, Rewound};
use super::witnesses::{Marking, Witnesses};
use super::{CoordinatorConfig, Swap};

const REVIEW_EVERY: Duration = Duration::from_millis(25);
/// However much is happening, decisions are batched this long.
const MIN_REVIEW_GAP: Duration = Duration::from_millis(1);
const MIN_SEARCH_GAP: Duration = Duration::from_millis(1);
const LARGE_CLUSTER_SEARCH_GAP: Duration = Duration::from_millis(2);
/// About twice what it costs to send one worker one message. Whatever all must hear is gathered
/// for this long a worker, so that broadcasts leave time for reports and leases at any size.
const GATHER_PER_WORKER: Duration = Duration::from_micros(20);
const MAX_GATHER: Duration = Duration::from_millis(25);
/// A lease request that nobody is waiting for can wait this long to share a write with others.
const RENEWAL_TIMEOUT: Duration = Duration::from_millis(20);
/// How often a leader writes to a shared store just to show the standbys that it lives.
const WRITE_EVERY: Duration = Duration::from_millis(100);
/// Every worker tells of lost operations after a rollback, each at its own moment.
const SAVE_LOST_EVERY: Duration = Duration::from_secs(1);
const ABDICATE_AFTER: Duration = Duration::from_secs(1);

/// What one swap will allow to be announced.
#[derive(Default)]
struct Batch {
    changes: Vec<Change>,
    /// If it changes the record.
    marking: Option<(Marking, Swap)>,
    requests: Requests,
}

/// What only the current leader may answer.
#[derive(Default)]
struct Requests {
    leases: BTreeMap<WorkerId, LeaseRequest>,
    /// Operators who have asked for the status.
    askers: BTreeSet<Link>,
    health_askers: BTreeMap<Link, NodeId>,
    /// The round of the witnesses that began after they were made.
    round: u64,
}

impl Requests {
    fn is_empty(&self) -> bool {
        self.leases.is_empty() && self.askers.is_empty() && self.health_askers.is_empty()
    }
}

/// What a shard's owner has said lately.
#[derive(Clone, Default)]
struct Heard {
    state: Option<ShardState>,
    /// The revision of the owner's view when it gave that state.
    revision: Revision,
    /// The dependencies of its newest version that held operations.
    deps: Deps,
    /// The end of its log as last reported, and when that last moved.
    persisted: (Position, Time),
    /// If the owner has stopped with all its versions persisted: its epoch, the world-line, and the
    /// last version that holds an operation.
    end: Option<(Epoch, WorldLine, Version)>,
    /// Since when that owner's successor has been kept out, because the end is not committed.
    end_awaited_since: Option<Time>,
}

pub(super) struct Leader {
    config: CoordinatorConfig,
    view: View,
    announced: View,
    finder: CutFinder,
    roster: Roster,
    heard: Vec<Heard>,
    ailments: Ailments,
    complaints: Complaints,
    surveys: Surveys,
    failure: Option<Failure>,
    resignation: Option<Resignation>,
    /// When a worker was last seen stopping, or this leader last led the few nodes that stops have left.
    stop_seen_at: Option<Time>,
    plans: Plans,
    balance: Balance,
    readings: Readings,
    lost: LostOperations,
    /// When they may next be stored.
    save_lost_at: Time,
    /// The highest version open in `view`'s world-line.
    highest: Version,
    demand: Demand,
    since: Time,
    retention: Retention,
    term: Revision,
    /// The store's revision, which moves on without `announced` while nothing changes.
    stored: Revision,
    marks: Marks,
    disks: Disks,
    lineage: Lineage,
    rewound: Option<Rewound>,
    given_up: Option<GivenUp>,
    alone_since: Option<Edition>,
    next: Batch,
    writing: Option<(Revision, Batch)>,
    /// Leases that have been confirmed, and when they stop waiting to share a packet with a change.
    grants: Option<(Time, Vec<LeaseRequest>)>,
    /// When the latest swap began.
    wrote_at: Time,
    /// When the oldest report that no search has seen arrived.
    unsearched_since: Option<Time>,
    delays: Delays,
    /// How many carry the workers' links, as of the last review. With relays they are few.
    connections: usize,
    stragglers: Stragglers,
    greetings: Greetings,
    /// Links that have asked for the whole view, and wait for the allowance.
    awaiting_view: BTreeSet<Link>,
    health_askers: HealthAskers,
    allowance: Allowance,
    level_watch: LevelWatch,
    reviewed_at: Time,
    review_at: Time,
    review_space_at: Time,
    search_at: Time,
    /// When a large cluster may next be sent a ragged cut.
    ragged_at: Time,
    write_by: Option<Time>,
    /// What is wrong with the store, if it leads without that.
    pub store_problem: Option<String>,
}

impl Leader {
    pub fn new(
        config: CoordinatorConfig,
        record: Record,
        witnesses: Witnesses,
        vigil: Vigil,
        now: Now,
    ) -> Leader {
        let Record {
            view,
            positions,
            marking,
            lineage,
            rewound,
            given_up,
            alone_since,
            watched,
            lost,
            ..
        } = record;
        let marks = Marks::new(marking, witnesses, config.mark_seed(), now);
        let now = now.time;
        let mut finder = CutFinder::new(view.frontier.cut.clone(), positions);
        for (shard, placement) in ShardId::all(view.settings.shards).zip(&view.layout.shards) {
            finder.set_in_service(shard, !matches!(placement.phase, Phase::Loading(_)));
        }
        let mut leader = Leader {
            finder,
            lineage,
            rewound,
            given_up,
            alone_since,
            roster: Roster::new(&view, vigil, now),
            ailments: Ailments::default(),
            complaints: Complaints::default(),
            surveys: Surveys::default(),
            heard: vec![Heard::default(); view.settings.shards],
            failure: None,
            resignation: None,
            stop_seen_at: None,
            balance: Balance::default(),
            plans: Plans::default(),
            readings: Readings::default(),
            lost,
            save_lost_at: now,
            highest: view.frontier.cut.highest().next(),
            demand: Demand::default(),
            since: now,
            retention: Retention::new(watched, now),
            term: view.revision,
            stored: view.revision,
            marks,
            disks: Disks::new(config.mark_seed()),
            next: Batch::default(),
            writing: None,
            grants: None,
            wrote_at: now,
            unsearched_since: None,
            delays: Delays::default(),
            connections: 0,
            stragglers: Stragglers::default(),
            greetings: Greetings::default(),
            awaiting_view: BTreeSet::new(),
            health_askers: HealthAskers::default(),
            allowance: Allowance::default(),
            level_watch: LevelWatch::default(),
            reviewed_at: Time::default(),
            review_at: now,
            review_space_at: now,
            search_at: now,
            ragged_at: now,
            write_by: config.is_store_shared.then_some(now + WRITE_EVERY),
            store_problem: None,
            announced: view.clone(),
            view,
            config,
        };
        leader.review_barred_node();
        leader
    }

    /// Whether a standby might do better.
    pub fn is_isolated(&self, now: Time) -> bool {
        self.config.is_store_shared
            && self.roster.isolated_for(now) > ABDICATE_AFTER
            && !self.must_lead_through_stops(now)
    }

    pub fn hears_enough(&self) -> bool {
        self.roster.hears_enough()
    }

    pub fn is_slowed(&self) -> bool {
        self.roster.is_slowed()
    }

    /// Half the nodes are too few if nothing can commit with them, and a standby might hear more.
    fn look(&mut self, now: Time, signs: &SignsOfLife) {
        let is_half_enough = |heard: &BTreeSet<NodeId>| {
            let has_majority = |group: &BTreeSet<NodeId>| {
                let is_pair = group.len() == 2 && self.view.settings.copies == 1;
                is_pair || 2 * group.intersection(heard).count() > group.len()
            };
            !self.config.is_store_shared || self.marks.groups().all(has_majority)
        };
        self.roster.look(now, &self.view.layout, signs, is_half_enough);
    }

    pub fn cluster(&self) -> ClusterId {
        self.view.cluster
    }

    pub fn is_large(&self) -> bool {
        self.roster.workers.len() > self.config.large_above
    }

    /// Makes a change, to be announced once it is durable.
    fn decide(&mut self, change: Change) {
        self.allowance.spend_on(&change, self.roster.workers.len());
        self.view.apply(&change);
        self.next.changes.push(change);
        if !self.marks.is_holding() {
            self.write_by = Some(Time::default());
        }
    }

    /// Moves the cut as far as the reports allow.
    fn find_cut(&mut self) {
        self.unsearched_since = None;
        if self.finder.advance() {
            self.decide_cut();
        }
    }

    /// A large cluster's reports are too spread out ever to be level, so its cut follows the slowest shard.
    fn find_cut_for_large_cluster(&mut self, now: Time) {
        let (sealed, level) = (Version(self.highest.0 - 1), self.finder.level());
        let is_stalled = self.level_watch.is_stalled(now, level, sealed);
        let has_advanced = if now < self.ragged_at {
            // A stall that is over must not wait for the ration that it used up.
            level >= self.finder.cut().highest() && self.finder.advance_to_level()
        } else if is_stalled || self.finder.is_level() {
            self.unsearched_since = None;
            self.finder.advance()
        } else {
            self.finder.advance_to_level()
        };
        self.search_at = now + LARGE_CLUSTER_SEARCH_GAP;
        if has_advanced {
            self.decide_cut();
            let gaps = large_cluster::gaps_after(
                self.finder.cut(),
                self.roster.workers.len(),
                self.connections,
            );
            [self.search_at, self.ragged_at] = gaps.map(|gap| now + gap);
        }
    }

    fn decide_cut(&mut self) {
        self.next.changes.retain(|change| !matches!(change, Change::Cut(_)));
        self.decide(Change::Cut(self.finder.cut().clone()));
    }

    /// The revision that decisions made now will have, at the earliest. No view has it without them.
    fn next_revision(&self) -> Revision {
        Revision(self.writing.as_ref().map_or(self.stored, |(next, _)| *next).0 + 1)
    }

    pub fn tick(&mut self, now: Now, signs: &SignsOfLife, links: &mut Links) {
        if self.grants.as_ref().is_some_and(|(by, _)| *by <= now.time) {
            self.send_grants(links);
        }
        if let Some(late) = self.stragglers.take_due(now.time, self.roster.links()) {
            links.broadcast(
                late,
                &CoordinatorToNode::Highest(self.view.frontier.worldline, self.highest),
            );
        }
        self.review_demand(now.time, links);
        if now.time >= self.review_at {
            (self.reviewed_at, self.review_at) = (now.time, now.time + REVIEW_EVERY);
            self.look(now.time, signs);
            self.review_complaints(now.time);
            let connections = self.roster.links().map(|link| links.connection_of(link));
            self.connections = connections.collect::<BTreeSet<_>>().len();
            self.allowance.renew(now.time);
            self.send_views(links);
            self.finish_for_stopped_owners(now.time);
            self.review_failures(now, links);
            self.review_resignation(now.time, links);
            self.review_disks(now.time, links);
            if self.failure.is_none() {
                self.review_placement(now.time);
                self.ask_for_remote_preloads(links);
                self.review_balance(now.time);
            }
            self.review_space(now.time, links);
            self.review_retention(now.time);
            if self.must_save(now.time) && !self.marks.is_holding() {
                self.write_within(now.time, Duration::ZERO);
            }
            self.review_witnesses(now);
            self.review_stops(now.time, links);
            self.review_survey(now.time, signs, links);
            self.answer_confirmed(now.time, links);
            self.ask_witnesses(now.time, links);
            self.announce_fence(now.time, links);
        } else if self.announced.frontier.fenced < self.announced.frontier.worldline {
            self.announce_fence(now.time, links);
        }
    }

    fn review_disks(&mut self, now: Time, links: &mut Links) {
        let Leader { disks, view, finder, roster, heard, marks, .. } = self;
        disks.judge(now, view, finder, roster, heard, &marks.wanted_stamps);
        if self.resignation.is_none() {
            disks.stamp(now, marks, roster, links);
        }
    }

    /// Ends the open version early if a session waits for it. A large cluster keeps to its timers.
    fn review_demand(&mut self, now: Time, links: &mut Links) {
        if self.is_large() {
            return;
        }
        self.demand.note_highest(now, self.highest);
        if self.demand.note_level(now, || self.finder.level()) {
            self.search_at = now;
        }
        if self.demand_due().is_some_and(|due| due <= now) {
            reached("coordinator: ends a version for a waiter");
            self.highest = self.demand.end_version(now);
            let order = CoordinatorToNode::Highest(self.view.frontier.worldline, self.highest);
            links.broadcast(self.roster.links(), &order);
        }
    }

    fn demand_due(&self) -> Option<Time> {
        let is_steady = !self.is_large() && self.failure.is_none() && self.resignation.is_none();
        self.demand.due(self.roster.workers.len(), self.config.min_checkpoint).filter(|_| is_steady)
    }

    pub fn next_deadline(&self, is_store_busy: bool) -> Time {
        let search_at =
            self.unsearched_since.filter(|_| !self.marks.is_holding()).map(|_| self.search_at);
        let store_work = self.write_by.into_iter().chain(search_at).filter(|_| !is_store_busy);
        let grants_by = self.grants.as_ref().map(|(by, _)| *by);
        let orders = self.stragglers.due.into_iter().chain(self.demand_due());
        store_work.chain(orders).chain(grants_by).fold(self.review_at, Time::min)
    }

    /// The next swap, if one is due. The previous one must have succeeded.
    pub fn poll_swap(&mut self, now: Time) -> Option<Swap> {
        let may_change = !self.marks.is_holding();
        if let Some(since) = self.unsearched_since.filter(|_| may_change && now >= self.search_at) {
            self.search_at = now + MIN_SEARCH_GAP;
            // A level cut travels as one number. A ragged one is long, and soon overtaken.
            if self.is_large() {
                self.find_cut_for_large_cluster(now);
            } else if (now - since >= self.gathering_time() && !self.demand.holds_cut(now))
                || self.finder.is_level()
            {
                self.find_cut();
            }
        }
        self.write_by.take_if(|by| *by <= now)?;
        self.next.requests.health_askers = self.health_askers.take_due(now, self.gathering_time());
        self.write_for_health_askers(now);
        let mut batch = std::mem::take(&mut self.next);
        let expected = self.stored;
        let mut swap = Swap { expected, next: expected, puts: Vec::new(), deletes: Vec::new() };
        if !may_change {
            self.next.changes = std::mem::take(&mut batch.changes);
        } else if !batch.changes.is_empty() || self.marks.needs_change() || self.must_save(now) {
            batch.changes.extend(self.begin_era_of_service(now));
            let uptime = self.retention.poll_uptime(&self.view).map(Change::Uptime);
            batch.changes.extend(uptime.inspect(|change| self.view.apply(change)));
            let marking = self.marks.next(now, self.view.frontier.cut.highest());
            let (positions, leader) = (self.finder.positions(), self.config.process_id());
            record::write(&mut swap, &self.view, positions, leader, &marking, &batch.changes);
            self.save(now, &mut swap);
            if marking.disks != self.marks.stored().disks {
                record::write_disks(&mut swap, &marking.disks);
            }
            swap.next = Revision(expected.0 + 1);
            batch.marking = Some((marking, swap.clone()));
        }
        if !batch.requests.is_empty() {
            batch.requests.round = self.marks.witnesses.begin_lease_round();
        }
        if self.config.is_store_shared {
            self.write_within(now, WRITE_EVERY);
            swap.next = Revision(expected.0 + 1);
        }
        (self.writing, self.wrote_at) = (Some((swap.next, batch)), now);
        Some(swap)
    }

    pub fn handle_swapped(&mut self, now: Time, links: &mut Links) {
        let (revision, Batch { changes, marking, mut requests }) =
            self.writing.take().expect("a swap was out");
        self.delays.note_swap(now, now - self.wrote_at);
        self.stored = revision;
        // The only coordinator cannot have been deposed, so its status is never out of date.
        let health_askers = match self.config.is_store_shared {
            true => BTreeMap::new(),
            false => std::mem::take(&mut requests.health_askers),
        };
        if !requests.is_empty() {
            self.marks.hold_requests(now, requests);
        }
        if let Some(marking) = marking {
            let fenced = self.announced.frontier.fenced;
            self.review_barred_node();
            self.marks.hold(now, marking, Step { revision, changes, fenced });
            self.ask_witnesses(now, links);
        }
        self.answer_confirmed(now, links);
        self.announce_witnessed(now, links);
        self.tell_health(now, health_askers, links);
        self.announce_fence(now, links);
    }

    fn announce_witnessed(&mut self, now: Time, links: &mut Links) {
        let Some(step) = self.marks.release() else { return };
        if !step.changes.is_empty() {
            self.view.revision = step.revision;
            self.announce(step, links);
        }
        self.send_grants(links);
        self.announce_fence(now, links);
        if !self.next.changes.is_empty() {
            self.write_within(now, Duration::ZERO);
        }
    }

    fn answer_confirmed(&mut self, now: Time, links: &mut Links) {
        let mut requests = Vec::new();
        while let Some(Requests { leases, askers, health_askers, .. }) =
            self.marks.release_requests()
        {
            requests.extend(leases.into_values());
            if !askers.is_empty() {
                links.broadcast(askers, &CoordinatorToOperator::Status(Box::new(self.status(now))));
            }
            self.tell_health(now, health_askers, links);
        }
        self.refuse_unconfirmed(now, links);
        if requests.is_empty() {
            return;
        }
        reached("coordinator: grants a lease");
        // A leader's cost is in packets, so grants wait a moment for a change, but never for a disk.
        let may_wait = self.marks.is_holding() && requests.iter().all(|it| !it.renewal.is_urgent);
        let by = now + self.gathering_time();
        self.grants.get_or_insert((by, Vec::new())).1.extend(requests);
        if !may_wait {
            self.send_grants(links);
        }
    }

    fn send_grants(&mut self, links: &mut Links) {
        let Some((_, requests)) = self.grants.take() else { return };
        for LeaseRequest { link, holder, renewal, arrived } in requests {
            self.roster.grant(holder, arrived, self.announced.frontier.worldline);
            links.send(link, &CoordinatorToNode::Grant(renewal));
        }
    }

    fn announce(&mut self, step: Step, links: &mut Links) {
        let feed = Feed::Step(step);
        self.announced.follow(&feed);
        links.broadcast(self.roster.links(), &CoordinatorToNode::Feed(feed));
    }

    fn announce_fence(&mut self, now: Time, links: &mut Links) {
        let (revision, frontier) = (self.announced.revision, &self.announced.frontier);
        if frontier.fenced < frontier.worldline {
            let fenced = self.roster.fenced(now, frontier.worldline);
            if fenced > frontier.fenced {
                reached("coordinator: fences a world-line");
                self.view.frontier.fenced = fenced;
                self.announce(Step { revision, changes: Vec::new(), fenced }, links);
                self.review_soon();
            }
        }
    }

    /// Whether what this leader has counted is worth a swap of its own.
    fn must_save(&self, now: Time) -> bool {
        self.resignation.is_none() && (self.is_lost_due(now) || self.retention.is_due(&self.view))
    }

    fn is_lost_due(&self, now: Time) -> bool {
        self.lost.is_unsaved && (now >= self.save_lost_at || self.resignation.is_some())
    }

    /// Adds to a swap what the next leader should go on counting from.
    fn save(&mut self, now: Time, swap: &mut Swap) {
        if let Some(watched) = self.retention.poll_save() {
            record::write_watched(swap, watched);
        }
        if self.is_lost_due(now) {
            (self.lost.is_unsaved, self.save_lost_at) = (false, now + SAVE_LOST_EVERY);
            record::write_lost(swap, &self.lost);
        }
    }

    fn review_retention(&mut self, now: Time) {
        self.retention.count(now, &self.view, self.announced.uptime.now);
        if let Some(ended) = self.retention.next_to_forget(&self.view) {
            self.decide(Change::Forget(ended));
        }
    }

    fn review_soon(&mut self) {
        let gap = MIN_REVIEW_GAP.max(self.gathering_time());
        self.review_at = self.review_at.min(self.reviewed_at + gap);
    }

    fn gathering_time(&self) -> Duration {
        (GATHER_PER_WORKER * self.roster.workers.len() as u32).min(MAX_GATHER)
    }

    fn write_within(&mut self, now: Time, timeout: Duration) {
        self.write_by = Some(self.write_by.map_or(now + timeout, |by| by.min(now + timeout)));
    }
}
