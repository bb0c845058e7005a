//! What workers say to the leader. One joins, and is greeted with the view. From then on it sends
//! *progress reports*, which carry its reports, its shards' states, and the *renewals* that ask for its lease.

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_dpr::probe::planted;
use tidemark_dpr::{Incarnation, Time, Version};
use tidemark_proto::{
    CoordinatorToNode, Detour, Join, Link, Links, ProgressReport, RenewalRequest, Revision,
    ShardReport, ShardState, WorkerId,
};

use super::rollback::Failure;
use super::{Leader, RENEWAL_TIMEOUT};

/// A swap or a round that has taken this long may hold up grants for long enough to worry workers.
const SLOW_WRITE: Duration = Duration::from_millis(20);

pub(super) struct LeaseRequest {
    pub link: Link,
    pub holder: Incarnation,
    pub renewal: RenewalRequest,
    pub arrived: Time,
}

impl Leader {
    /// Whether a worker has heard of a revision or a change that this leader never wrote.
    pub fn is_behind(&self, join: &Join) -> bool {
        join.seen.is_some_and(|(cluster, revision)| {
            cluster == self.view.cluster && revision > self.stored
        }) || join.mark.is_some_and(|mark| self.is_refuted_by(&mark))
    }

    /// Returns a link that this one replaces.
    pub fn handle_join(
        &mut self,
        now: Time,
        link: Link,
        join: Join,
        links: &mut Links,
    ) -> Option<Link> {
        links.send(link, &CoordinatorToNode::Lead(self.term));
        links.share(link, self.greetings.outline(&self.announced));
        self.repeat_orders(link, links);
        self.review_soon();
        self.marks.witnesses.handle_join(join.worker.node, link);
        self.disks.handle_join(&join);
        self.roster.join(now, link, join)
    }

    /// A worker behind a relay waits for the review, when one copy does for all who have asked.
    pub fn handle_get_view(&mut self, link: Link, links: &mut Links) {
        self.awaiting_view.insert(link);
        if !links.is_carried(link) {
            self.send_views(links);
        }
    }

    pub(super) fn send_views(&mut self, links: &mut Links) {
        if self.allowance.is_spent() {
            return;
        }
        let mut paid_for = BTreeSet::new();
        for link in std::mem::take(&mut self.awaiting_view) {
            let (frame, connection) =
                (self.greetings.whole(&self.announced), links.connection_of(link));
            if !self.allowance.is_spent() && paid_for.insert(connection) {
                self.allowance.spend(frame.len());
            }
            if paid_for.contains(&connection) {
                links.share(link, frame);
                self.repeat_orders(link, links);
            } else {
                self.awaiting_view.insert(link);
            }
        }
    }

    /// These mean nothing to a worker until it has the view.
    fn repeat_orders(&self, link: Link, links: &mut Links) {
        links.send(link, &CoordinatorToNode::Highest(self.view.frontier.worldline, self.highest));
        if self.failure.as_ref().is_some_and(Failure::is_flushing) || self.resignation.is_some() {
            links.send(link, &CoordinatorToNode::Flush(self.view.frontier.worldline));
        }
    }

    pub fn handle_closed(&mut self, link: Link, worker: WorkerId) {
        self.awaiting_view.remove(&link);
        if let Some(presence) = self.roster.workers.get_mut(&worker) {
            presence.link.take_if(|open| *open == link);
        }
    }

    pub fn handle_progress_report(
        &mut self,
        now: Time,
        link: Link,
        worker: WorkerId,
        progress_report: ProgressReport,
        links: &mut Links,
    ) {
        let presence = self.roster.workers.get_mut(&worker).filter(|p| p.link == Some(link));
        let Some(presence) = presence else { return };
        (presence.heard, presence.is_stopping) = (now, progress_report.is_stopping);
        presence.note_link(now, progress_report.is_link_slow);
        presence.is_rerouting = progress_report.is_rerouting;
        if let Some(count) =
            progress_report.work_done.filter(|&count| count != presence.work_done.0)
        {
            presence.work_done = (count, now);
        }
        let member = presence.join.as_ref().expect("a link comes with a join").member;
        if !std::mem::replace(&mut presence.has_answered, true) {
            self.review_soon();
        }
        self.roster.note_worldline(member.incarnation, progress_report.worldline);
        if self.view.layout.member(worker) != Some(member) {
            return progress_report
                .renewal
                .into_iter()
                .for_each(|_| links.send(link, &CoordinatorToNode::Noted));
        }
        if let Some(renewal) = progress_report.renewal {
            let request = LeaseRequest { link, holder: member.incarnation, renewal, arrived: now };
            self.ask_for_lease(now, worker, request, progress_report.revision, links);
        }
        progress_report
            .unreachable
            .iter()
            .for_each(|&(from, it)| self.handle_unreachable(now, from, it));
        progress_report.readings.iter().for_each(|readings| self.readings.add(readings));
        for (ended, counts) in progress_report.lost {
            self.lost.note(member.incarnation, ended, counts, self.view.frontier.worldline);
        }
        progress_report
            .states
            .into_iter()
            .for_each(|state| self.handle_state(progress_report.revision, state));
        if let Some(shards) = progress_report.preloaded {
            self.balance.note_preloaded(worker, shards);
        }
        // Version numbers from before a rollback have been given out again.
        if progress_report.worldline != self.view.frontier.worldline && !planted("take old reports")
        {
            return;
        }
        self.handle_reports(now, worker, progress_report.highest, progress_report.reports);
        self.demand.note_highest(now, self.highest);
        self.demand.note_worker(
            progress_report.highest,
            progress_report.awaited,
            progress_report.load_per_s,
        );
        if progress_report.is_copy_behind {
            self.demand.note_copy_behind();
        }
        if progress_report.highest == self.highest {
            self.stragglers.excuse(link);
        }
        if let Some(resignation) = self.resignation.as_mut().filter(|_| progress_report.is_flushed)
        {
            resignation.note_flushed(worker);
        }
        if let Some(failure) = self.failure.as_mut().filter(|_| progress_report.is_flushed) {
            failure.note_flushed(worker);
            self.review_soon();
        }
    }

    /// The grant follows the next swap, and a round of the witnesses. `seen` is the revision of the worker's view.
    fn ask_for_lease(
        &mut self,
        now: Time,
        worker: WorkerId,
        request: LeaseRequest,
        seen: Revision,
        links: &mut Links,
    ) {
        let is_store_slow = self.writing.is_some() && now - self.wrote_at > SLOW_WRITE;
        if is_store_slow || self.marks.round_wait(now) > SLOW_WRITE {
            // The worker must not conclude that its link is dead.
            links.send(request.link, &CoordinatorToNode::Noted);
        }
        let is_urgent = request.renewal.is_urgent || seen <= self.term;
        self.next.requests.leases.insert(worker, request);
        self.write_within(now, if is_urgent { Duration::ZERO } else { self.renewal_timeout() });
    }

    pub fn handle_freeing(&mut self, now: Time, worker: WorkerId) {
        self.roster.workers.entry(worker).or_default().freeing_at = Some(now);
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

    pub(super) fn handle_reports(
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

    /// An epoch is given to one process, so a report or a state with the current one is the owner's.
    fn handle_report(&mut self, now: Time, ShardReport { shard, epoch, report }: ShardReport) {
        if self.view.layout.shards.get(shard.index()).is_some_and(|at| at.epoch == epoch) {
            let heard = &mut self.heard[shard.index()];
            if report.needs > report.after {
                heard.deps.clone_from(&report.deps);
            }
            if report.position != heard.persisted.0 {
                heard.persisted = (report.position, now);
            }
            if self.finder.report(shard, report) {
                self.unsearched_since.get_or_insert(now);
            }
        }
    }

    fn handle_state(&mut self, revision: Revision, state: ShardState) {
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

    /// Renewals come with reports. A grant that waits for their cut leaves in the same packet.
    fn renewal_timeout(&self) -> Duration {
        let for_store = if self.config.is_store_shared { RENEWAL_TIMEOUT } else { Duration::ZERO };
        for_store + self.gathering_time() * 2
    }
}
