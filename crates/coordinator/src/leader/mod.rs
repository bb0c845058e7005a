//! The leader's loop: take reports, decide, write the store, show the witnesses, and only then announce.
//!
//! [`Leader`] only routes messages and timers to its components, which share a [`Context`].
//!
//! | Component | Its part |
//! | --- | --- |
//! | [`health`] | Says which nodes may take work, which are gone, and which copies work |
//! | [`Commits`] | Turns reports into cuts, and ends versions that sessions wait for |
//! | [`Rollbacks`] | Decides who has failed, and begins a new world-line |
//! | [`Mirrors`] | Records streams, and gets their offers when an owner holds up commits |
//! | [`Placer`] | Admits workers, and places shards and their copies |
//! | [`Stops`] | Lets workers, and the leader itself, stop with nothing lost |
//! | [`Publisher`] | Makes decisions durable, and then announces them and grants leases |
//! | [`Feeds`] | Sends the view to those who lack it |
//! | [`Relays`] | Has workers leave a relay that would delay commits |
//! | [`Space`] | Tells workers how much room to keep on their disks |
//! | [`Surveys`] | Looks for a standby that hears more nodes |
//! | [`History`] | Notices a node from a history that went further |

mod admission;
mod backlog;
mod bystanders;
mod census;
mod close_calls;
mod commits;
mod context;
mod deletion;
mod disks;
mod failures;
mod feeds;
mod handover;
mod health;
mod heard;
mod histories;
mod large_cluster;
mod marks;
mod mirrors;
mod operator;
mod placement;
mod publisher;
mod readiness;
mod relays;
mod resignation;
mod retention;
mod rollback;
mod roster;
mod saved_reports;
mod space;
mod status;
mod stops;
mod survey;
#[cfg(test)]
mod tests;
mod vouching;

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_dpr::probe::planted;
use tidemark_dpr::{ClusterId, NodeId, Now, Time};
use tidemark_proto::{
    ArchiveId, ArchiveStatus, CloseCall, ClusterStatus, CoordinatorToNode, CoordinatorToOperator,
    Deletions, Detour, DiskState, DisputeNote, Join, KeptOffer, LastReports, Lateness, Link, Links,
    NewStream, OperatorToCoordinator, ProgressReport, Revision, Risk, RollAnswer, SavedReports,
    Show, Term, Verdict, WorkerId,
};

pub use self::admission::ALREADY_RUNNING;
pub(super) use self::admission::Admission;
use self::commits::Commits;
use self::context::{Context, Timer};
use self::feeds::Feeds;
use self::histories::History;
use self::marks::Marks;
use self::mirrors::Mirrors;
use self::operator::RestartTurn;
use self::placement::Placer;
pub(super) use self::publisher::MAX_HELD_COMMITS;
use self::publisher::{LeaseRequest, Publisher, announce_fence};
use self::relays::Relays;
use self::resignation::Resignation;
use self::rollback::Rollbacks;
pub(super) use self::roster::{SignsOfLife, Vigil, nodes_heard};
use self::space::Space;
use self::status::{Notes, Reporter};
use self::stops::Stops;
use self::survey::Surveys;
use crate::fallback::Fallback;
use crate::members::nodes_at_work;
use crate::record::Record;
use crate::timing::{ABDICATE_AFTER, QUIET_STORE};
use crate::witnesses::Witnesses;
use crate::{CoordinatorConfig, Leadership, Swap};

pub(super) struct Leader {
    cx: Context,
    commits: Commits,
    rollbacks: Rollbacks,
    mirrors: Mirrors,
    placer: Placer,
    stops: Stops,
    publisher: Publisher,
    feeds: Feeds,
    relays: Relays,
    space: Space,
    surveys: Surveys,
    history: History,
    restart_turn: RestartTurn,
    notes: Notes,
}

impl Leader {
    pub fn new(
        config: CoordinatorConfig,
        record: Record,
        witnesses: Witnesses,
        vigil: Vigil,
        now: Now,
    ) -> Leader {
        let Record { lineage, rewound, disputes, .. } = record;
        let mut marks =
            Marks::new(record.marking, witnesses, lineage.id(), config.mark_seed(), now);
        let mut cx = Context::new(config, record.view, record.positions, vigil, now.time);
        cx.timers.set(Timer::Review, now.time);
        marks.review_members(&cx);
        Leader {
            commits: Commits::new(now.time),
            rollbacks: Rollbacks::default(),
            mirrors: Mirrors::default(),
            placer: Placer::default(),
            stops: Stops::default(),
            publisher: Publisher::new(&mut cx, marks, record.watched, record.lost),
            feeds: Feeds::default(),
            relays: Relays::default(),
            space: Space::default(),
            surveys: Surveys::default(),
            history: History { lineage, rewound, disputes },
            restart_turn: RestartTurn::default(),
            notes: Notes::new(now.time),
            cx,
        }
    }

    /// For one that [does without its store](crate::fallback).
    pub fn note_fallback(&mut self, now: Time, fallback: &Fallback, links: &mut Links) {
        let problem = fallback.problem(now).map(|it| (it, fallback.is_waived()));
        if let Some((problem, is_waived)) = &problem
            && self.notes.store_problem.as_ref().is_none_or(|old| old.1 != *is_waived)
        {
            let next = if *is_waived {
                "going on with the witnesses alone"
            } else {
                "commits wait for it"
            };
            tracing::warn!("{problem}; {next}");
        }
        self.notes.store_problem = problem;
        self.publisher.marks.fewest = fallback.fewest_witnesses();
        self.surveys.lacks_store = fallback.do_reads_fail();
        self.surveys.awaits_write = fallback.withholds()
            && (fallback.is_silent(now) || planted("give way while a write hangs"));
        if std::mem::replace(&mut self.cx.awaits_store, fallback.withholds())
            && !fallback.withholds()
        {
            self.release_witnessed(now, links);
        }
    }

    pub fn leadership(&self, now: Time) -> Leadership<'_> {
        let Context { announced, view: decided, finder, .. } = &self.cx;
        let (term, is_confirmed) = (self.publisher.term, self.is_confirmed(now));
        let is_copy = self.history.lineage.copied_by.is_some();
        Leadership {
            term,
            is_confirmed,
            is_copy,
            announced,
            decided,
            positions: finder.positions(),
        }
    }

    pub fn record_archive(&mut self, id: ArchiveId) {
        operator::record_archive(&mut self.cx, id);
    }

    pub fn close_as_replaced(&mut self) {
        operator::close_as_replaced(&mut self.cx);
    }

    pub fn await_archive(&mut self) {
        operator::await_archive(&mut self.cx);
    }

    pub fn stop_awaiting_archive(&mut self) {
        operator::stop_awaiting_archive(&mut self.cx);
    }

    pub fn note_archive(&mut self, status: ArchiveStatus) {
        self.notes.archive = Some(status);
    }

    pub fn note_whether_left(&mut self, has_left: bool) {
        self.publisher.marks.may_have_left = has_left;
    }

    pub fn is_last_drained_witness(&self) -> bool {
        self.publisher.marks.is_leader_last_witness(&self.cx)
    }

    pub fn cluster(&self) -> ClusterId {
        self.cx.view.cluster
    }

    pub fn is_large(&self) -> bool {
        self.cx.is_large()
    }

    pub fn hears_enough(&self) -> bool {
        self.cx.roster.hears_enough()
    }

    pub fn is_slowed(&self) -> bool {
        self.cx.roster.is_slowed()
    }

    /// Whether a standby might do better.
    pub fn is_isolated(&self, now: Time) -> bool {
        self.cx.config.is_store_shared
            && self.cx.roster.isolated_for(now) > ABDICATE_AFTER
            && !self.stops.must_lead(&self.cx, &self.publisher.marks, now)
    }

    /// Whether its own machine is sick or loses most nodes' large packets, and another coordinator's is well.
    /// That one's reports may be among what a sick machine loses, so its heartbeats will do.
    pub fn is_sick(&self, now: Time) -> bool {
        let (cx, own) = (&self.cx, self.cx.config.node);
        let stays = |node| {
            cx.does_node_stay(now, node)
                || (cx.roster.is_node_talking(now, node) && !cx.roster.is_any_stopping(node))
        };
        let is_well = |&node: &NodeId| !cx.verdicts(now).is_sick(node) && stays(node);
        (cx.health.sickness.is_sick(now, own) || cx.health.probes.is_leader_cut_off())
            && cx.config.site.coordinators.iter().any(is_well)
            && !self.stops.must_lead(cx, &self.publisher.marks, now)
    }

    pub fn is_outdone(&self) -> bool {
        !self.stops.is_resigning() && self.surveys.is_outdone(&self.cx)
    }

    pub fn witnessed_term(&self) -> Term {
        self.publisher.marks.stored().term
    }

    pub fn lease(&self) -> Duration {
        self.cx.view.settings.lease
    }

    /// Whether the witnesses have lately confirmed its term, if it has asked them to.
    pub fn is_confirmed(&self, now: Time) -> bool {
        self.publisher.marks.round_wait(now) < QUIET_STORE
    }

    pub fn skip_to(&mut self, revision: Revision) {
        self.publisher.skip_to(&mut self.cx, revision);
    }

    /// Whether a worker has heard of a revision or a change that this leader never wrote.
    pub fn is_behind(&self, join: &Join) -> bool {
        join.seen.is_some_and(|(cluster, revision)| {
            cluster == self.cluster() && revision > self.publisher.stored
        }) || join.mark.is_some_and(|mark| self.publisher.marks.is_refuted_by(&mark))
    }

    pub fn is_disputed_by(&self, disk: &DiskState, note: Option<&DisputeNote>) -> bool {
        let noted = note.into_iter().flat_map(DisputeNote::commits).map(|(_, commit)| commit);
        let mut commits = disk.announced.into_iter().chain(noted);
        commits.any(|it| self.history.lacks(&self.cx, &self.publisher.marks, &it))
    }

    pub fn is_contested_by_mark(&self, join: &Join) -> bool {
        self.history.is_contested_by_mark(join)
    }

    pub fn is_contested_by_record(&self, node: NodeId, verdict: &Verdict) -> bool {
        self.history.is_contested_by_record(&self.cx, &self.publisher.marks, node, verdict)
    }

    pub fn question_for(&self, join: &Join) -> Option<Show> {
        histories::question_for(&self.cx, &self.publisher.marks, join)
    }

    pub fn is_on_record(&self, join: &Join) -> bool {
        self.cx.is_on_record(join)
    }

    pub fn admission(&mut self, now: Time, join: &Join, asked_at: Time) -> Admission {
        admission::judge(&mut self.cx, now, join, asked_at)
    }

    pub fn allow_deletions(&self, now: Time, asker: &Join, asked: Deletions) -> Deletions {
        deletion::allow(&self.cx, now, asker, asked)
    }

    pub fn resign(&mut self, now: Time) {
        self.stops.resignation.get_or_insert(Resignation::new(now));
        self.cx.review_soon();
    }

    pub fn poll_ask_for_successor(&mut self, now: Time) -> bool {
        self.stops.resignation.as_mut().is_some_and(|it| it.poll_ask(now))
    }

    pub fn handle_may_follow(&mut self, node: NodeId) {
        self.stops.resignation.iter_mut().for_each(|it| it.handle_may_follow(node));
    }

    pub fn leaves_work_to_successor(&self, now: Time) -> bool {
        !stops::is_all_released(&self.cx)
            && self.stops.allow_service(&self.cx, &self.publisher.marks, now)
    }

    /// The last revision that it wrote, once it may go.
    pub fn has_resigned(&self, now: Time) -> Option<Revision> {
        let (resignation, publisher) = (self.stops.resignation.as_ref()?, &self.publisher);
        resignation
            .is_over(&self.cx, &publisher.marks, now, publisher.is_writing())
            .then_some(publisher.stored)
    }

    /// Returns a link that this one replaces.
    pub fn handle_join(
        &mut self,
        now: Time,
        link: Link,
        join: Join,
        links: &mut Links,
    ) -> Option<Link> {
        links.send(link, &CoordinatorToNode::Lead(self.publisher.term));
        self.feeds.greet(&self.cx, link, self.is_flushing(), links);
        self.cx.review_soon();
        self.publisher.marks.handle_join(link, &join);
        self.cx.disks.handle_join(&join, &self.cx.finder);
        vouching::handle_join(&mut self.cx, now, &join);
        self.cx.roster.join(now, link, join)
    }

    pub fn handle_get_view(&mut self, link: Link, links: &mut Links) {
        let is_flushing = self.is_flushing();
        self.feeds.handle_get_view(&mut self.cx, link, is_flushing, links);
    }

    pub fn handle_closed(&mut self, link: Link, worker: WorkerId) {
        self.feeds.handle_closed(link);
        self.cx.roster.handle_closed(link, worker);
    }

    /// A *progress report* carries a worker's reports, its shards' states, and the *renewal* that asks for its lease.
    pub fn handle_progress_report(
        &mut self,
        now: Time,
        link: Link,
        worker: WorkerId,
        mut report: ProgressReport,
        links: &mut Links,
    ) {
        let cx = &mut self.cx;
        let Some((member, is_first)) = cx.roster.note_progress_report(now, link, worker, &report)
        else {
            return;
        };
        let call = CloseCall { renewal: report.renewal_took, ..CloseCall::default() };
        self.notes.close_calls.note(now, worker.node, call);
        if is_first {
            cx.review_soon();
        }
        if cx.view.layout.member(worker) != Some(member) {
            return report.renewal.iter().for_each(|_| links.send(link, &CoordinatorToNode::Noted));
        }
        vouching::trust(cx, now, worker);
        if let Some(renewal) = report.renewal {
            let request = LeaseRequest { link, holder: member.incarnation, renewal, arrived: now };
            self.publisher.ask_for_lease(cx, now, worker, request, report.revision, links);
        }
        if report.is_throttling {
            cx.health.sickness.note_throttle(now, worker.node);
        }
        let (health, facts) = cx.health_and_facts(now);
        report.unreachable.iter().for_each(|&it| health.paths.handle_complaint(facts, it, false));
        report.tunnelled.iter().for_each(|&it| health.paths.handle_complaint(facts, it, true));
        if let Some(hosts) = report.unreached_hosts.take() {
            health.paths.handle_unreached_hosts(worker, hosts);
        }
        for &(gateway, age) in &report.gateways {
            self.notes.gateways.handle_report(now, gateway, age);
        }
        report.readings.iter().for_each(|readings| self.notes.add_readings(readings));
        for (ended, counts) in std::mem::take(&mut report.lost) {
            self.publisher.lost.note(member.incarnation, ended, counts, cx.view.frontier.worldline);
        }
        report.states.iter().for_each(|state| self.notes.census.note_state(cx, state));
        report.states.drain(..).for_each(|state| cx.note_state(report.revision, state));
        if let Some(shards) = report.kept.take() {
            cx.kept.note(worker, shards);
        }
        for &shard in report.followed.iter().flat_map(|it| &it.unreadable) {
            let layout = &cx.view.layout;
            let owner = (shard.index() < layout.shards.len()).then(|| layout.owner(shard));
            let link = owner.and_then(|it| cx.roster.admitted(layout, it)?.link);
            links.broadcast(link, &CoordinatorToNode::Scrub(shard, worker.node));
        }
        cx.followed.extend(report.followed.take().map(|it| (worker, (member, it))));
        // Version numbers from before a rollback have been given out again.
        if report.worldline != cx.view.frontier.worldline && !planted("take old reports") {
            return;
        }
        if report.is_flushed {
            self.stops.resignation.iter_mut().for_each(|it| it.note_flushed(worker));
            self.rollbacks.note_flushed(cx, worker);
        }
        self.commits.handle_progress_report(cx, now, link, report);
    }

    pub fn handle_detour(&mut self, now: Time, detour: Detour) {
        self.commits.handle_detour(&mut self.cx, now, detour);
    }

    pub fn handle_new_streams(&mut self, streams: Vec<NewStream>) {
        self.mirrors.handle_new_streams(&mut self.cx, streams);
    }

    pub fn handle_offers(&mut self, now: Time, offers: Vec<KeptOffer>) {
        let highest = self.mirrors.handle_offers(&mut self.cx, now, offers);
        self.commits.handle_reports(&mut self.cx, now, highest, Vec::new());
    }

    pub fn handle_last_reports(&mut self, now: Time, last: &LastReports) {
        self.commits.handle_last_reports(&mut self.cx, now, last);
    }

    /// Call it before any worker joins.
    pub fn doubt_silent_disks(&mut self, now: Time) {
        vouching::doubt_the_silent(&mut self.cx, now);
    }

    pub fn handle_saved_reports(&mut self, saved: &SavedReports) {
        saved_reports::Saved::note(&mut self.cx, saved);
    }

    pub fn handle_freeing(&mut self, now: Time, worker: WorkerId) {
        self.cx.roster.workers.entry(worker).or_default().freeing_at = Some(now);
    }

    pub fn handle_lateness(&mut self, now: Time, worker: WorkerId, lateness: Lateness) {
        self.cx.health.sickness.handle_lateness(now, worker, lateness);
    }

    pub fn handle_round_trip(&mut self, now: Time, relay: Link, took: Duration, links: &mut Links) {
        self.relays.handle_round_trip(&self.cx, now, relay, took, links);
    }

    pub fn handle_probe_lost(&mut self, worker: WorkerId) {
        self.cx.health.probes.handle_probe_lost(worker.node);
    }

    pub fn handle_roll_answer(&mut self, now: Time, answer: &RollAnswer) {
        self.cx.health.absences.handle_answer(now, &self.cx.view.zones, answer);
    }

    pub fn handle_hears_more(&mut self, now: Time, standby: NodeId) {
        self.surveys.handle_hears_more(now, standby);
    }

    pub fn handle_verdict(
        &mut self,
        now: Time,
        from: (NodeId, Link),
        verdict: &Verdict,
        links: &mut Links,
    ) {
        let marks = &mut self.publisher.marks;
        if self.cx.disks.handle_verdict(from.0, verdict, &mut marks.wanted_stamps) {
            self.cx.review_soon();
        }
        marks.handle_verdict(now, from, verdict);
        self.release_witnessed(now, links);
        self.ask_witnesses(now, links);
    }

    pub fn ask_witnesses(&mut self, now: Time, links: &mut Links) {
        self.publisher.marks.ask(&self.cx, now, links);
    }

    /// An order is answered with the status.
    pub fn handle_operator(
        &mut self,
        now: Time,
        link: Link,
        message: OperatorToCoordinator,
        links: &mut Links,
    ) {
        let mut outcome = Ok(());
        match message {
            OperatorToCoordinator::GetHealth(node) => {
                return self.publisher.handle_get_health(&mut self.cx, now, link, node);
            }
            OperatorToCoordinator::GetStatus
            | OperatorToCoordinator::GetColleagues
            | OperatorToCoordinator::Found
            | OperatorToCoordinator::GetDispute
            | OperatorToCoordinator::GiveUp(_)
            | OperatorToCoordinator::Accept(Risk::NoEtcd | Risk::LostCommits) => {}
            OperatorToCoordinator::Accept(Risk::OneWitness) => {
                if self.publisher.marks.accept_one_witness(&self.cx, now) {
                    self.release_witnessed(now, links);
                }
            }
            OperatorToCoordinator::Accept(Risk::NoArchive) => self.stop_awaiting_archive(),
            OperatorToCoordinator::Accept(Risk::OldDisk(node)) => self.cx.disks.accept(node),
            OperatorToCoordinator::Accept(Risk::LostShard(shard)) => {
                self.placer.give_up(&mut self.cx, now, shard);
            }
            OperatorToCoordinator::SetDraining(node, is_draining) => {
                outcome = operator::set_draining(&mut self.cx, node, is_draining);
            }
            OperatorToCoordinator::TakeRestartTurn(id, node) => {
                outcome = self.restart_turn.take(now, id, node);
            }
            OperatorToCoordinator::EndRestartTurn(id) => self.restart_turn.end(id),
            OperatorToCoordinator::Restore(id, step) => {
                outcome = operator::restore(&mut self.cx, id, step);
                if outcome.is_ok() {
                    self.notes.restore_heard_at = now;
                }
            }
        }
        match outcome {
            Err(error) => links.send(link, &CoordinatorToOperator::Refused(error.to_string())),
            // A deposed leader would show an old cut, so one that could be deposed answers after a
            // swap and a round of the witnesses.
            Ok(()) if self.cx.config.is_store_shared => {
                self.publisher.ask_for_status(&mut self.cx, now, link);
            }
            Ok(()) => links.send(link, &CoordinatorToOperator::Status(Box::new(self.status(now)))),
        }
    }

    pub fn tick(&mut self, now: Now, signs: &SignsOfLife, links: &mut Links) {
        if self.cx.timers.take(Timer::Grants, now.time) {
            self.publisher.send_grants(&mut self.cx, links);
        }
        let is_steady = self.is_steady();
        self.commits.tick(&mut self.cx, now.time, is_steady, links);
        if self.cx.timers.take(Timer::Review, now.time) {
            self.review(now, signs, links);
        }
        self.mirrors.note_highest(&mut self.cx, now.time);
        if self.cx.timers.take(Timer::Mirrors, now.time) {
            self.mirrors.review(&mut self.cx, now.time, self.rollbacks.failed(), links);
        }
        announce_fence(&mut self.cx, now.time, links);
        if self.publisher.is_writing() && self.commit(now.time) {
            self.ask_witnesses(now.time, links);
        }
    }

    /// Looks for a cut if there is room for one. Says whether the witnesses have a new offer.
    fn commit(&mut self, now: Time) -> bool {
        let is_due = self.publisher.next_cut_at(&self.cx).is_some_and(|at| at <= now);
        if is_due {
            self.commits.search(&mut self.cx, now);
            self.mirrors.record_streams(&mut self.cx);
        }
        is_due && self.publisher.offer_commit(&mut self.cx, now, self.stops.is_resigning())
    }

    /// Asks who is alive, and decides on a rollback or on the shards' placement, and on what stops need.
    fn review(&mut self, both_clocks: Now, signs: &SignsOfLife, links: &mut Links) {
        let (now, is_flushing) = (both_clocks.time, self.is_flushing());
        self.look(now, signs);
        let Leader { cx, commits, rollbacks, placer, stops, publisher, .. } = self;
        cx.reviewed_at = now;
        cx.timers.set(Timer::Review, now + cx.timing().review_every.max(cx.gathering_time()));
        let (health, facts) = cx.health_and_facts(now);
        let marks = &publisher.marks;
        health.absences.are_witnesses_prompt =
            marks.witnesses.are_prompt(now, &marks.stored().witnesses)
                || planted("a leader with no majority finds nodes gone");
        health.review(facts);
        survey::call_roll(cx, now, links);
        commits.count_connections(cx, links);
        cx.allowance.renew(now);
        self.feeds.send_views(cx, is_flushing, links);
        vouching::review(cx, now);
        stops::finish_for_stopped_owners(cx, placer, now, rollbacks.is_under_way());
        if !rollbacks.is_under_way() {
            placer.hand_over_released(cx, now);
        }
        if rollbacks.review(cx, placer, both_clocks, links) {
            commits.handle_rollback();
            self.mirrors.handle_rollback();
        }
        self.mirrors.review(cx, now, rollbacks.failed(), links);
        let marks = &publisher.marks;
        stops.review_resignation(cx, marks, now, links);
        cx.disks.judge(now, &cx.view, &cx.finder, &cx.roster, &cx.heard, &marks.wanted_stamps);
        if !stops.is_resigning() {
            cx.disks.stamp(now, marks, &cx.roster, links);
        }
        let is_placement_due = cx.poll_placement(now);
        if is_placement_due && !rollbacks.is_under_way() {
            placer.admit(cx, now);
            placer.review(cx, now, stops.allow_service(cx, marks, now), links);
        }
        self.space.review(cx, now, links);
        self.notes.census.review(cx, now, links);
        publisher.review(cx, now, stops.is_resigning());
        publisher.overtake_late_swap(cx, now);
        if is_placement_due {
            let is_final_stop = stops.is_final(cx, &publisher.marks, now);
            publisher.marks.review(cx, both_clocks, is_final_stop);
        }
        stops.review(cx, &publisher.marks, now, links);
        self.relays.review(cx, &publisher.marks, now, links);
        self.surveys.review(cx, &publisher.marks, now, signs, links);
        self.answer_confirmed(now, links);
        self.ask_witnesses(now, links);
    }

    /// Half the nodes are too few if nothing can commit with them, and a standby might hear more.
    fn look(&mut self, now: Time, signs: &SignsOfLife) {
        let is_half_enough = |heard: &BTreeSet<NodeId>| {
            let has_majority = |group: &BTreeSet<NodeId>| {
                let is_pair = group.len() == 2 && self.cx.view.settings.copies == 1;
                is_pair || 2 * group.intersection(heard).count() > group.len()
            };
            !self.cx.config.is_store_shared || self.publisher.marks.groups().all(has_majority)
        };
        let is_present = |node| self.publisher.marks.is_present(&self.cx, node);
        let at_work = nodes_at_work(&self.cx.view.layout, is_present);
        self.cx.roster.look(now, &at_work, &self.cx.view.zones, signs, is_half_enough);
        for &node in self.cx.view.layout.nodes.keys() {
            let silence = self.cx.roster.machine_silent_for(now, node);
            self.notes.close_calls.note(now, node, CloseCall { silence, ..CloseCall::default() });
        }
    }

    pub fn next_deadline(&self, is_store_busy: bool) -> Option<Time> {
        let timer = self.cx.timers.next_of(|it| !(is_store_busy && it == Timer::Write));
        // A new leader's first swap may wait for a request that it made as a standby.
        let is_free = !is_store_busy || self.publisher.is_writing();
        let search = self.commits.search_due(&self.cx).filter(|_| is_free);
        let search = search.and_then(|due| Some(due.max(self.publisher.next_cut_at(&self.cx)?)));
        [timer, search, self.commits.demand_due(&self.cx, self.is_steady())]
            .into_iter()
            .flatten()
            .min()
    }

    /// The next swap, if one is due. The previous one must have succeeded.
    pub fn poll_swap(&mut self, now: Time) -> Option<Swap> {
        vouching::note_turn(&mut self.cx, now);
        self.commit(now);
        self.publisher.poll_swap(&mut self.cx, now, self.stops.is_resigning())
    }

    pub fn handle_swapped(&mut self, now: Time, links: &mut Links) {
        let health_askers = self.publisher.handle_swapped(&mut self.cx, now, links);
        self.release_witnessed(now, links);
        self.reporter(now).tell_health(now, health_askers, links);
        announce_fence(&mut self.cx, now, links);
    }

    /// Sends whatever no longer waits for the witnesses.
    fn release_witnessed(&mut self, now: Time, links: &mut Links) {
        self.answer_confirmed(now, links);
        self.publisher.announce_witnessed(&mut self.cx, now, links);
    }

    fn answer_confirmed(&mut self, now: Time, links: &mut Links) {
        let mut leases = Vec::new();
        while let Some(requests) = self.publisher.marks.release_requests() {
            leases.extend(requests.leases.into_values());
            if !requests.askers.is_empty() {
                let status = Box::new(self.status(now));
                links.broadcast(requests.askers, &CoordinatorToOperator::Status(status));
            }
            self.reporter(now).tell_health(now, requests.health_askers, links);
        }
        self.publisher.marks.refuse_unconfirmed(&self.cx, now, links);
        self.publisher.grant(&mut self.cx, now, leases, links);
    }

    fn is_steady(&self) -> bool {
        !self.rollbacks.is_under_way() && !self.stops.is_resigning()
    }

    fn is_flushing(&self) -> bool {
        self.rollbacks.is_flushing() || self.stops.is_resigning()
    }

    fn status(&self, now: Time) -> ClusterStatus {
        self.reporter(now).status(now)
    }

    fn reporter(&self, now: Time) -> Reporter<'_> {
        let (cx, Publisher { marks, lost, .. }) = (&self.cx, &self.publisher);
        Reporter {
            cx,
            problems: self.placer.problems(cx, self.stops.allow_service(cx, marks, now)),
            balance: &self.placer.balance,
            marks,
            lost,
            notes: &self.notes,
            rollbacks: &self.rollbacks,
        }
    }
}
