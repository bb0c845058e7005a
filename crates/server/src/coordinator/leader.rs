//! The leader's loop: take reports, decide, write the store, and only then announce.
//!
//! It keeps two views. `view` has every decision so far, and `announced` has those that the store
//! holds. One swap at a time carries the difference, along with the lease requests that came before
//! it began: its success is the proof that this coordinator still led after they were made.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{CutFinder, Deps, Incarnation, NodeId, Now, ShardId, Time, Version, WallWatch};
use tidemark_wire::{
    Beat, Change, Detour, Feed, Join, Link, Links, Message, Node, Phase, Pulse, Readings, Restore,
    RestoreId, RestoreStep, Revision, ShardReport, ShardState, Step, View, WorkerId,
};

use super::ailing::Ailments;
use super::balance::Balance;
use super::crowd::{Allowance, Greetings, HealthAskers, Stragglers};
use super::delays::Delays;
use super::placement::Plans;
use super::record::{self, Record};
use super::rollback::Failure;
use super::roster::{Roster, SignsOfLife, Vigil};
use super::{CoordinatorConfig, Swap};

const REVIEW_EVERY: Duration = Duration::from_millis(25);
/// However much is happening, decisions are batched this long.
const MIN_REVIEW_GAP: Duration = Duration::from_millis(1);
const MIN_SEARCH_GAP: Duration = Duration::from_millis(1);
/// About twice what it costs to send one worker one message. Whatever all must hear is gathered
/// for this long a worker, so that broadcasts leave time for reports and leases at any size.
const GATHER_PER_WORKER: Duration = Duration::from_micros(20);
const MAX_GATHER: Duration = Duration::from_millis(25);
/// A lease request that nobody is waiting for can wait this long to share a write with others.
const BEAT_PATIENCE: Duration = Duration::from_millis(20);
/// How often a leader writes to a shared store just to show the standbys that it lives.
const WRITE_EVERY: Duration = Duration::from_millis(100);
/// A swap that has taken this long may hold up grants for long enough to worry workers.
const SLOW_WRITE: Duration = Duration::from_millis(20);
const ABDICATE_AFTER: Duration = Duration::from_secs(1);
/// Recovery cuts age by the wall clock, but only by one that has not jumped for this long.
const TRUST_CLOCK_AFTER: Duration = Duration::from_secs(600);

struct LeaseRequest {
    link: Link,
    holder: Incarnation,
    beat: Beat,
    arrived: Time,
}

/// What one swap will allow to be announced.
#[derive(Default)]
struct Batch {
    changes: Vec<Change>,
    leases: BTreeMap<WorkerId, LeaseRequest>,
    /// Operators who have asked for the status.
    askers: BTreeSet<Link>,
    health_askers: BTreeMap<Link, NodeId>,
}

/// What a shard's owner has said lately.
#[derive(Clone, Default)]
pub(super) struct Heard {
    pub state: Option<ShardState>,
    /// The revision of the owner's view when it gave that state.
    pub revision: Revision,
    /// The dependencies of its newest version that held operations.
    pub deps: Deps,
}

pub(super) struct Leader {
    pub config: CoordinatorConfig,
    pub view: View,
    pub announced: View,
    pub finder: CutFinder,
    pub roster: Roster,
    pub heard: Vec<Heard>,
    pub ailments: Ailments,
    pub failure: Option<Failure>,
    pub plans: Plans,
    pub balance: Balance,
    pub readings: Readings,
    /// The highest version open in `view`'s world-line.
    pub highest: Version,
    pub since: Time,
    wall_clock: WallWatch,
    term: Revision,
    next: Batch,
    writing: Option<(Revision, Batch)>,
    /// When the latest swap began.
    wrote_at: Time,
    /// When the oldest report that no search has seen arrived.
    unsearched_since: Option<Time>,
    delays: Delays,
    stragglers: Stragglers,
    greetings: Greetings,
    /// Links that have asked for the whole view, and wait for the allowance.
    awaiting_view: BTreeSet<Link>,
    health_askers: HealthAskers,
    pub allowance: Allowance,
    reviewed_at: Time,
    review_at: Time,
    search_at: Time,
    write_by: Option<Time>,
}

impl Leader {
    pub fn new(
        config: CoordinatorConfig,
        Record { view, positions, .. }: Record,
        vigil: Vigil,
        now: Now,
    ) -> Leader {
        let (wall_clock, now) = (WallWatch::new(now), now.time);
        let mut finder = CutFinder::new(view.frontier.cut.clone(), positions);
        for (shard, placement) in ShardId::all(view.settings.shards).zip(&view.layout.shards) {
            finder.set_in_service(shard, !matches!(placement.phase, Phase::Loading(_)));
        }
        Leader {
            finder,
            roster: Roster::new(&view, vigil, now),
            ailments: Ailments::default(),
            heard: vec![Heard::default(); view.settings.shards],
            failure: None,
            balance: Balance::default(),
            plans: Plans::default(),
            readings: Readings::default(),
            highest: view.frontier.cut.highest().next(),
            since: now,
            wall_clock,
            term: view.revision,
            next: Batch::default(),
            writing: None,
            wrote_at: now,
            unsearched_since: None,
            delays: Delays::default(),
            stragglers: Stragglers::default(),
            greetings: Greetings::default(),
            awaiting_view: BTreeSet::new(),
            health_askers: HealthAskers::default(),
            allowance: Allowance::default(),
            reviewed_at: Time::default(),
            review_at: now,
            search_at: now,
            write_by: config.is_store_shared.then_some(now + WRITE_EVERY),
            announced: view.clone(),
            view,
            config,
        }
    }

    /// Whether a worker has heard of a revision that this leader never wrote.
    pub fn is_behind(&self, join: &Join) -> bool {
        join.seen.is_some_and(|(cluster, revision)| {
            cluster == self.view.cluster && revision > self.announced.revision
        })
    }

    /// Whether a standby might do better.
    pub fn is_isolated(&self, now: Time) -> bool {
        self.config.is_store_shared && self.roster.isolated_for(now) > ABDICATE_AFTER
    }

    /// Returns a link that this one replaces.
    pub fn handle_join(
        &mut self,
        now: Time,
        link: Link,
        join: Join,
        links: &mut Links,
    ) -> Option<Link> {
        let refusal = match join.seen {
            Some((cluster, _)) if cluster != self.view.cluster => {
                Some("it belongs to another cluster")
            }
            _ => (join.worker.index >= join.node_workers).then_some("its index is out of range"),
        };
        if let Some(reason) = refusal {
            links.send(link, &Message::Refused(reason.to_owned()));
            return None;
        }
        links.send(link, &Message::Lead(self.term));
        links.out(link).extend_from_slice(self.greetings.outline(&self.announced));
        self.repeat_orders(link, links);
        self.review_soon();
        self.roster.join(now, link, join)
    }

    pub fn handle_get_view(&mut self, link: Link, links: &mut Links) {
        self.awaiting_view.insert(link);
        self.send_views(links);
    }

    fn send_views(&mut self, links: &mut Links) {
        while !self.allowance.is_spent()
            && let Some(link) = self.awaiting_view.pop_first()
        {
            let frame = self.greetings.whole(&self.announced);
            self.allowance.spend(frame.len());
            links.out(link).extend_from_slice(frame);
            self.repeat_orders(link, links);
        }
    }

    /// These mean nothing to a worker until it has the view.
    fn repeat_orders(&self, link: Link, links: &mut Links) {
        links.send(link, &Message::Highest(self.view.frontier.worldline, self.highest));
        if self.failure.as_ref().is_some_and(Failure::is_flushing) {
            links.send(link, &Message::Flush(self.view.frontier.worldline));
        }
    }

    pub fn handle_closed(&mut self, link: Link, worker: WorkerId) {
        self.awaiting_view.remove(&link);
        if let Some(presence) = self.roster.workers.get_mut(&worker) {
            presence.link.take_if(|open| *open == link);
        }
    }

    pub fn handle_pulse(
        &mut self,
        now: Time,
        link: Link,
        worker: WorkerId,
        pulse: Pulse,
        links: &mut Links,
    ) {
        let presence = self.roster.workers.get_mut(&worker).filter(|p| p.link == Some(link));
        let Some(presence) = presence else { return };
        (presence.heard, presence.is_stopping) = (now, pulse.is_stopping);
        let member = presence.join.as_ref().expect("a link comes with a join").member;
        if !std::mem::replace(&mut presence.has_answered, true) {
            self.review_soon();
        }
        self.roster.note_worldline(member.incarnation, pulse.worldline);
        if self.view.layout.member(worker) != Some(member) {
            return pulse.beat.into_iter().for_each(|_| links.send(link, &Message::Noted));
        }
        if let Some(beat) = pulse.beat {
            let request = LeaseRequest { link, holder: member.incarnation, beat, arrived: now };
            self.next.leases.insert(worker, request);
            if self.writing.is_some() && now - self.wrote_at > SLOW_WRITE {
                // The store may be slow. The worker must not conclude that its link is dead.
                links.send(link, &Message::Noted);
            }
            let is_urgent = beat.is_urgent || pulse.revision <= self.term;
            self.write_within(now, if is_urgent { Duration::ZERO } else { self.beat_patience() });
        }
        pulse.readings.iter().for_each(|readings| self.readings.add(readings));
        pulse.states.into_iter().for_each(|state| self.handle_state(pulse.revision, state));
        if let Some(shards) = pulse.rehearsed {
            self.balance.note_rehearsed(worker, shards);
        }
        // Version numbers from before a rollback have been given out again.
        if pulse.worldline != self.view.frontier.worldline && !planted("take old reports") {
            return;
        }
        self.handle_reports(now, worker, pulse.highest, pulse.reports);
        if pulse.highest == self.highest {
            self.stragglers.excuse(link);
        }
        if let Some(failure) = self.failure.as_mut().filter(|_| pulse.is_flushed) {
            failure.note_flushed(worker);
            self.review_soon();
        }
    }

    pub fn handle_detour(&mut self, now: Time, detour: Detour) {
        let Detour { worker, incarnation, worldline, highest, reports } = detour;
        if self.view.layout.member(worker).is_some_and(|it| it.incarnation == incarnation) {
            self.roster.workers.entry(worker).or_default().detoured = Some(now);
            if worldline == self.view.frontier.worldline {
                self.handle_reports(now, worker, highest, reports);
            }
        }
    }

    fn handle_reports(
        &mut self,
        now: Time,
        from: WorkerId,
        highest: Version,
        reports: Vec<ShardReport>,
    ) {
        let is_news = |it: &&ShardReport| {
            it.shard.index() < self.heard.len()
                && it.report.through > self.finder.persisted(it.shard)
        };
        if let Some(oldest) = reports.iter().filter(is_news).map(|it| it.report.through).min() {
            self.delays.note_report(now, from, (self.view.frontier.worldline, oldest));
        }
        reports.into_iter().for_each(|report| self.handle_report(now, report));
        if highest > self.highest {
            self.highest = highest;
            self.stragglers.begin(now + self.gathering_time());
        }
    }

    /// A tenure is given to one process, so a report or a state with the current one is the owner's.
    fn handle_report(&mut self, now: Time, ShardReport { shard, tenure, report }: ShardReport) {
        if self.view.layout.shards.get(shard.index()).is_some_and(|at| at.tenure == tenure) {
            if report.needs > report.after {
                self.heard[shard.index()].deps.clone_from(&report.deps);
            }
            if self.finder.report(shard, report) {
                self.unsearched_since.get_or_insert(now);
            }
        }
    }

    fn handle_state(&mut self, revision: Revision, state: ShardState) {
        let index = state.shard.index();
        if self.view.layout.shards.get(index).is_some_and(|at| at.tenure == state.tenure) {
            let heard = &mut self.heard[index];
            let is_news = heard.state.as_ref().is_none_or(|old| old.stage != state.stage);
            (heard.state, heard.revision) = (Some(state), revision);
            if is_news {
                self.review_soon();
            }
        }
    }

    /// A deposed leader would show an old cut, so one that could be deposed answers after a swap.
    pub fn handle_get_status(&mut self, now: Time, link: Link, links: &mut Links) {
        if self.config.is_store_shared {
            self.next.askers.insert(link);
            self.write_within(now, BEAT_PATIENCE);
        } else {
            links.send(link, &Message::Status(Box::new(self.status(now))));
        }
    }

    pub fn handle_get_health(&mut self, now: Time, link: Link, node: NodeId) {
        self.health_askers.add(link, node);
        self.write_for_health_askers(now);
    }

    fn write_for_health_askers(&mut self, now: Time) {
        if let Some(turn) = self.health_askers.next_turn() {
            self.write_within(now, turn - now);
        }
    }

    pub fn set_draining(&mut self, id: NodeId, is_draining: bool) -> Result<(), String> {
        let nodes = &self.view.layout.nodes;
        let node = nodes.get(&id).ok_or_else(|| format!("there is no node {id}"))?;
        if is_draining && nodes.iter().all(|(&other, node)| other == id || node.is_draining) {
            return Err(format!("node {id} is the last that could take shards; add another first"));
        }
        if node.is_draining != is_draining {
            self.decide(Change::Node(id, Node { is_draining, ..node.clone() }));
        }
        Ok(())
    }

    /// Any step may be repeated. The newest restore to close the cluster has it.
    pub fn restore(&mut self, id: RestoreId, step: RestoreStep) -> Result<(), String> {
        let current = self.view.restore;
        let next = match step {
            RestoreStep::Close => {
                Some(Restore { id, is_filling: current.is_some_and(|it| it.is_filling) })
            }
            RestoreStep::Open if current.is_none() => None,
            _ if current.is_none_or(|it| it.id != id) => {
                return Err("another restore has taken this one's place".to_owned());
            }
            RestoreStep::Fill => Some(Restore { id, is_filling: true }),
            RestoreStep::Open => None,
        };
        if next != current {
            self.decide(Change::Restore(next));
        }
        Ok(())
    }

    /// Makes a change, to be announced once it is durable.
    pub fn decide(&mut self, change: Change) {
        self.allowance.spend_on(&change, self.roster.workers.len());
        self.view.apply(&change);
        self.next.changes.push(change);
        self.write_by = Some(Time::default());
    }

    /// Moves the cut as far as the reports allow.
    pub fn find_cut(&mut self) {
        self.unsearched_since = None;
        if self.finder.advance() {
            self.next.changes.retain(|change| !matches!(change, Change::Cut(_)));
            self.decide(Change::Cut(self.finder.cut().clone()));
        }
    }

    /// The revision that decisions made now will have, at the latest.
    pub fn next_revision(&self) -> Revision {
        Revision(self.writing.as_ref().map_or(self.announced.revision, |(next, _)| *next).0 + 1)
    }

    pub fn tick(&mut self, now: Now, signs: &SignsOfLife, links: &mut Links) {
        if let Some(late) = self.stragglers.take_due(now.time, self.roster.links()) {
            links.broadcast(late, &Message::Highest(self.view.frontier.worldline, self.highest));
        }
        if now.time >= self.review_at {
            (self.reviewed_at, self.review_at) = (now.time, now.time + REVIEW_EVERY);
            self.roster.look(now.time, &self.view.layout, signs);
            self.allowance.renew(now.time);
            self.send_views(links);
            self.review_failures(now, links);
            if self.failure.is_none() {
                self.review_placement(now.time);
                self.review_balance(now.time);
            }
            self.forget_old_recoveries(now);
            self.announce_fence(now.time, links);
        } else if self.announced.frontier.fenced < self.announced.frontier.worldline {
            self.announce_fence(now.time, links);
        }
    }

    pub fn next_deadline(&self, is_store_busy: bool) -> Time {
        let search_at = self.unsearched_since.map(|_| self.search_at);
        let store_work = self.write_by.into_iter().chain(search_at).filter(|_| !is_store_busy);
        store_work.chain(self.stragglers.due).fold(self.review_at, Time::min)
    }

    /// The next swap, if one is due. The previous one must have succeeded.
    pub fn poll_swap(&mut self, now: Time) -> Option<Swap> {
        if let Some(since) = self.unsearched_since.filter(|_| now >= self.search_at) {
            self.search_at = now + MIN_SEARCH_GAP;
            // A level cut travels as one number. A ragged one is long, and soon overtaken.
            if now - since >= self.gathering_time() || self.finder.is_level() {
                self.find_cut();
            }
        }
        self.write_by.take_if(|by| *by <= now)?;
        self.next.health_askers = self.health_askers.take_due(now, self.gathering_time());
        self.write_for_health_askers(now);
        let batch = std::mem::take(&mut self.next);
        let expected = self.announced.revision;
        let mut swap = Swap { expected, next: expected, puts: Vec::new(), deletes: Vec::new() };
        if !batch.changes.is_empty() {
            let (positions, leader) = (self.finder.positions(), self.config.process_id());
            record::write(&mut swap, &self.view, positions, leader, &batch.changes);
        }
        if self.config.is_store_shared {
            self.write_within(now, WRITE_EVERY);
        }
        if self.config.is_store_shared || !batch.changes.is_empty() {
            swap.next = Revision(expected.0 + 1);
        }
        (self.writing, self.wrote_at) = (Some((swap.next, batch)), now);
        Some(swap)
    }

    pub fn handle_swapped(&mut self, now: Time, links: &mut Links) {
        let (revision, Batch { changes, leases, askers, health_askers }) =
            self.writing.take().expect("a swap was out");
        self.delays.note_swap(now, now - self.wrote_at);
        if !changes.is_empty() {
            self.announce(
                Step { revision, changes, fenced: self.announced.frontier.fenced },
                links,
            );
        }
        (self.announced.revision, self.view.revision) = (revision, revision);
        for LeaseRequest { link, holder, beat, arrived } in leases.into_values() {
            self.roster.grant(holder, arrived, self.announced.frontier.worldline);
            links.send(link, &Message::Grant(beat));
        }
        if !askers.is_empty() {
            links.broadcast(askers, &Message::Status(Box::new(self.status(now))));
        }
        self.tell_health(now, health_askers, links);
        self.announce_fence(now, links);
    }

    fn announce(&mut self, step: Step, links: &mut Links) {
        let feed = Feed::Step(step);
        self.announced.follow(&feed);
        links.broadcast(self.roster.links(), &Message::Feed(feed));
    }

    fn announce_fence(&mut self, now: Time, links: &mut Links) {
        let (revision, frontier) = (self.announced.revision, &self.announced.frontier);
        if frontier.fenced < frontier.worldline {
            let fenced = self.roster.fenced(now, frontier.worldline);
            if fenced > frontier.fenced {
                reached("coordinator: fences a world-line");
                self.view.frontier.fenced = fenced;
                self.announce(Step { revision, changes: Vec::new(), fenced }, links);
            }
        }
    }

    fn forget_old_recoveries(&mut self, now: Now) {
        let is_steady = self.wall_clock.steady_for(now) > TRUST_CLOCK_AFTER;
        let Some((&ended, oldest)) = self.view.frontier.recoveries.first_key_value() else {
            return;
        };
        let age = Duration::from_millis(now.wall.0.saturating_sub(oldest.at.0));
        if age > self.view.settings.retention() && is_steady {
            reached("coordinator: forgets a recovery cut");
            self.decide(Change::Forget(ended));
        }
    }

    fn review_soon(&mut self) {
        let gap = MIN_REVIEW_GAP.max(self.gathering_time());
        self.review_at = self.review_at.min(self.reviewed_at + gap);
    }

    pub fn gathering_time(&self) -> Duration {
        (GATHER_PER_WORKER * self.roster.workers.len() as u32).min(MAX_GATHER)
    }

    /// Beats come with reports. A grant that waits for their cut leaves in the same packet.
    fn beat_patience(&self) -> Duration {
        let for_store = if self.config.is_store_shared { BEAT_PATIENCE } else { Duration::ZERO };
        for_store + self.gathering_time() * 2
    }

    fn write_within(&mut self, now: Time, patience: Duration) {
        self.write_by = Some(self.write_by.map_or(now + patience, |by| by.min(now + patience)));
    }
}
