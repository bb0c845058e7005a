//! The leader's loop: take reports, decide, write the store, show the witnesses, and only then
//! announce.
//!
//! [`Leader`] only routes messages and timers to its components, which share a [`Context`].
//!
//! | Component | Its part |
//! | --- | --- |
//! | [`Commits`] | Turns reports into cuts, and ends versions that sessions wait for |
//! | [`Recovery`] | Decides who has failed, and rolls back |
//! | [`Placer`] | Admits workers, and places shards and their copies |
//! | [`Publisher`] | Makes decisions durable, and then announces them and grants leases |
//! | [`Feeds`] | Sends the view to those who lack it |
//! | [`FullShards`] | Tells the workers which shards are out of memory |
//! | [`Inquiries`] | Answers operators and supervisors |

mod admission;
mod allowance;
mod commits;
mod context;
mod deletion;
mod feeds;
mod full_shards;
mod marks;
mod operator;
mod placement;
mod publisher;
mod recovery;
mod roster;
mod status;
#[cfg(test)]
mod tests;

use tidemark_dpr::probe::planted;
use tidemark_dpr::{NodeId, Now, Time};
use tidemark_membership::FailureDetector;
use tidemark_proto::{
    CoordinatorToNode, CoordinatorToOperator, Deletions, Join, Link, Links, Mark,
    OperatorToCoordinator, ProgressReport, Revision, ShardState, Show, Timing, Verdict, WorkerId,
};

use self::commits::Commits;
use self::context::{Context, Timer};
use self::feeds::Feeds;
use self::full_shards::FullShards;
use self::marks::Marks;
use self::placement::Placer;
use self::publisher::Publisher;
use self::recovery::Recovery;
pub(super) use self::roster::Handover;
use self::status::{Inquiries, Reporter};
use super::record::Record;
use super::{CoordinatorConfig, Swap};

pub(super) struct Leader {
    cx: Context,
    commits: Commits,
    recovery: Recovery,
    placer: Placer,
    publisher: Publisher,
    feeds: Feeds,
    full_shards: FullShards,
    inquiries: Inquiries,
}

impl Leader {
    pub fn new(config: CoordinatorConfig, record: Record, handover: Handover, now: Now) -> Leader {
        let marks = Marks::new(record.marking, config.mark_seed(), now);
        let mut cx = Context::new(config, record.view, record.positions, handover, now.time);
        cx.timers.set(Timer::Review, now.time);
        Leader {
            commits: Commits::default(),
            recovery: Recovery::new(now.time),
            placer: Placer::new(&cx),
            publisher: Publisher::new(&mut cx, marks),
            feeds: Feeds::default(),
            full_shards: FullShards::default(),
            inquiries: Inquiries::default(),
            cx,
        }
    }

    pub fn detector(&mut self) -> &mut FailureDetector {
        &mut self.cx.roster.detector
    }

    pub fn is_large(&self) -> bool {
        self.cx.is_large()
    }

    pub fn stored_revision(&self) -> Revision {
        self.publisher.stored
    }

    /// Whether this leader hears from so few nodes that a standby should take over.
    pub fn is_isolated(&self, now: Time) -> bool {
        self.cx.config.is_store_shared
            && self.cx.roster.detector.isolated_for(now) > Timing::ABDICATE_AFTER
    }

    /// Whether the store says that this machine is slow, and a standby's may not be. Every commit
    /// passes through the leader.
    pub fn is_on_slow_node(&self) -> bool {
        let Context { config, announced, .. } = &self.cx;
        announced.layout.nodes.get(&config.node).is_some_and(|node| node.is_slow)
            && !config.colleagues.is_empty()
            && self.recovery.is_steady()
    }

    /// Whether a worker has heard of a revision or a change that this leader never wrote.
    pub fn is_behind(&self, join: &Join) -> bool {
        join.seen.is_some_and(|(cluster, revision)| {
            cluster == self.cx.view.cluster && revision > self.publisher.stored
        }) || join.mark.is_some_and(|mark| self.is_refuted_by(&mark))
    }

    pub fn is_refuted_by(&self, mark: &Mark) -> bool {
        self.publisher.marks.is_refuted_by(mark)
    }

    pub fn resign(&mut self, now: Time) {
        self.recovery.resign(self.cx.at(now));
    }

    /// The last revision that it wrote, once it may go.
    pub fn has_resigned(&mut self, now: Time) -> Option<Revision> {
        let is_idle = self.publisher.is_idle(&self.cx);
        self.recovery.has_resigned(self.cx.at(now), is_idle).then_some(self.publisher.stored)
    }

    /// Why this process must not join, for its operator.
    pub fn refusal(&mut self, now: Time, join: &Join) -> Option<String> {
        admission::refusal(self.cx.at(now), join)
    }

    pub fn allow_deletions(&mut self, now: Time, asker: &Join, asked: Deletions) -> Deletions {
        deletion::allow(self.cx.at(now), asker, asked)
    }

    /// Returns the links that this one replaces.
    pub fn handle_join(&mut self, link: Link, join: Join, links: &mut Links) -> Vec<Link> {
        links.send(link, &CoordinatorToNode::Lead(self.publisher.term));
        self.feeds.greet(&self.cx, link, self.recovery.is_flushing(), links);
        self.cx.review_soon();
        if !self.cx.roster.is_connected(&join) {
            self.publisher.marks.witnesses.handle_join(join.worker.node);
        }
        self.cx.roster.join(link, join)
    }

    pub fn handle_get_view(&mut self, link: Link, links: &mut Links) {
        self.feeds.handle_get_view(&mut self.cx, link, self.recovery.is_flushing(), links);
    }

    pub fn handle_closed(&mut self, link: Link, worker: WorkerId) {
        self.feeds.handle_closed(link);
        self.cx.roster.handle_closed(link, worker);
    }

    /// Whether a progress report is from the worker's newest process, and has not come by another
    /// link already.
    pub fn is_new_progress_report(&self, link: Link, worker: WorkerId, number: u64) -> bool {
        let presence = self.cx.roster.workers.get(&worker);
        presence.is_some_and(|it| it.links.contains(&link) && number > it.last_progress_report)
    }

    pub fn handle_progress_report(&mut self, now: Time, worker: WorkerId, mut it: ProgressReport) {
        let cx = self.cx.at(now);
        let (member, is_first) = cx.roster.note_progress_report(now, worker, &it);
        if is_first {
            cx.review_soon();
        }
        if cx.view.layout.member(worker) != Some(member) {
            return;
        }
        if let Some(renewal) = it.renewal {
            self.publisher.ask_for_lease(cx, worker, member.incarnation, renewal, it.revision);
        }
        if let Some(readings) = &it.readings {
            self.inquiries.readings.add(readings);
            self.recovery.note_lost(readings.lost_operations);
        }
        self.inquiries.usage.add_slow_commands(&it.slow_commands);
        it.states.drain(..).for_each(|state| note_state(cx, it.revision, state));
        if let Some(round_trips) = it.round_trips.take() {
            self.placer.faults.note_round_trips(now, worker, round_trips);
        }
        if let Some(preloaded) = it.preloaded.take() {
            cx.roster.workers.entry(worker).or_default().preloaded = preloaded;
        }
        // Version numbers from before a rollback have been given out again.
        if it.worldline == cx.view.frontier.worldline || planted("take old reports") {
            if it.is_flushed {
                self.recovery.note_flushed(cx, worker);
            }
            self.commits.note_progress_report(cx, worker, it);
        }
    }

    pub fn handle_verdict(
        &mut self,
        now: Time,
        from: (NodeId, Link),
        show: Show,
        verdict: Verdict,
        links: &mut Links,
    ) {
        self.publisher.marks.witnesses.handle_verdict(now, from, show, verdict);
        self.publisher.announce_witnessed(self.cx.at(now), links);
    }

    pub fn handle_operator(
        &mut self,
        now: Time,
        link: Link,
        message: OperatorToCoordinator,
        links: &mut Links,
    ) {
        let cx = self.cx.at(now);
        let outcome = match message {
            OperatorToCoordinator::GetHealth(node) => {
                return self.inquiries.ask_for_health(cx, link, node);
            }
            OperatorToCoordinator::GetStatus => Ok(()),
            OperatorToCoordinator::SetDraining(node, is) => operator::set_draining(cx, node, is),
            OperatorToCoordinator::Restore(id, step) => operator::restore(cx, id, step),
        };
        match outcome {
            Err(error) => links.send(link, &CoordinatorToOperator::Refused(error.to_string())),
            // A deposed leader would show an old cut, so one that could be answers after a swap.
            Ok(()) if cx.config.is_store_shared => self.inquiries.ask_for_status(cx, link),
            Ok(()) => self.reporter().tell_status([link], links),
        }
    }

    pub fn tick(&mut self, now: Now, links: &mut Links) {
        let cx = self.cx.at(now.time);
        if cx.timers.take(Timer::Grants, now.time) {
            self.publisher.send_grants(cx, links);
        }
        self.commits.tick(cx, self.recovery.is_steady(), links);
        if cx.timers.take(Timer::Review, now.time) {
            self.review(now, links);
        }
        self.publisher.announce_fence(&mut self.cx, links);
        self.set_timers();
    }

    fn review(&mut self, now: Now, links: &mut Links) {
        let cx = &mut self.cx;
        cx.reviewed_at = now.time;
        cx.timers.set(Timer::Review, now.time + Timing::REVIEW_INTERVAL);
        cx.roster.review(now.time, &cx.view.layout);
        self.commits.count_connections(cx, links);
        cx.allowance.renew(now.time);
        self.feeds.send_views(cx, self.recovery.is_flushing(), links);
        if !self.recovery.is_rolling_back() {
            self.placer.hand_over_released(cx);
        }
        if let Some(failed) = self.recovery.review(cx, now.wall, links) {
            self.commits.handle_rollback();
            for shard in failed {
                self.placer.assign(cx, shard, cx.placement(shard).owner);
            }
        }
        if !self.recovery.is_rolling_back() {
            self.recovery.suspicion.review(cx, links);
            self.placer.review(cx, &mut self.recovery.suspicion);
        }
        self.full_shards.review(cx, links);
        self.recovery.forget_old_cuts(cx, now);
        self.publisher.marks.review(cx, now.wall, links);
    }

    fn set_timers(&mut self) {
        let may_change = !self.publisher.marks.is_holding();
        self.commits.set_timers(&mut self.cx, may_change, self.recovery.is_steady());
    }

    pub fn next_deadline(&self, is_store_busy: bool) -> Option<Time> {
        self.cx.timers.next_of(|it| !(is_store_busy && matches!(it, Timer::Search | Timer::Write)))
    }

    /// The next swap, if one is due. The previous one must have succeeded.
    pub fn poll_swap(&mut self, now: Time) -> Option<Swap> {
        let cx = self.cx.at(now);
        if !self.publisher.marks.is_holding() {
            self.commits.search(cx);
        }
        let swap = self.publisher.poll_swap(cx).inspect(|_| self.inquiries.begin_swap(cx));
        self.set_timers();
        swap
    }

    pub fn handle_swapped(&mut self, now: Time, links: &mut Links) {
        let took = self.publisher.handle_swapped(self.cx.at(now), links);
        self.commits.delays.note_swap(now, took);
        let askers = self.inquiries.end_swap();
        self.reporter().answer(askers, links);
        self.publisher.announce_fence(&mut self.cx, links);
    }

    fn reporter(&self) -> Reporter<'_> {
        Reporter {
            cx: &self.cx,
            placer: &self.placer,
            marks: &self.publisher.marks,
            readings: &self.inquiries.readings,
            usage: &self.inquiries.usage,
            recovery: &self.recovery,
        }
    }
}

/// An epoch is given to one process, so a state with the current one is the owner's.
fn note_state(cx: &mut Context, revision: Revision, state: ShardState) {
    let index = state.shard.index();
    if cx.view.layout.shards.get(index).is_some_and(|at| at.epoch == state.epoch) {
        if cx.stage(state.shard) != Some(&state.stage) {
            cx.review_soon();
        }
        (cx.heard[index].state, cx.heard[index].revision) = (Some(state), revision);
    }
}
