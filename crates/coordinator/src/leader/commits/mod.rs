//! Turns the workers' reports into cuts, and keeps every shard at the highest version.

mod delays;
mod demand;

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{Time, Version};
use tidemark_proto::{
    CoordinatorToNode, Detour, LastReports, Link, Links, Placement, ProgressReport, Revision,
    ShardReport,
};

use self::delays::Delays;
use self::demand::Demand;
use super::context::{Context, Timer};
use super::large_cluster::{LevelWatch, gaps_after};
use super::stops::is_in_service;

const MIN_SEARCH_GAP: Duration = Duration::from_millis(1);
const LARGE_CLUSTER_SEARCH_GAP: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(super) struct Commits {
    demand: Demand,
    delays: Delays,
    /// How many carry the workers' links, as of the last review. With relays they are few.
    connections: usize,
    /// The workers that need not be told of a new highest version. Busy ones reach it by themselves
    /// within moments, by their timers or their requests, so the leader waits to see who has not.
    caught_up: BTreeSet<Link>,
    level_watch: LevelWatch,
    search_at: Time,
    /// When a large cluster may next be sent a ragged cut.
    ragged_at: Time,
    /// As of the last tick. A permit leaves only in the same packet as an announcement.
    announced: Revision,
}

impl Commits {
    pub fn new(now: Time) -> Commits {
        Commits { search_at: now, ragged_at: now, ..Commits::default() }
    }

    /// `is_steady` is whether neither a rollback nor a resignation is under way.
    pub fn tick(&mut self, cx: &mut Context, now: Time, is_steady: bool, links: &mut Links) {
        if cx.timers.take(Timer::Stragglers, now) {
            let late = cx.roster.links().filter(|link| !self.caught_up.contains(link));
            links.broadcast(
                late,
                &CoordinatorToNode::Highest(cx.view.frontier.worldline, cx.highest),
            );
        }
        self.review_demand(cx, now, is_steady, links);
        self.delays.review(cx, now);
    }

    pub fn count_connections(&mut self, cx: &Context, links: &Links) {
        let connections = cx.roster.links().map(|link| links.connection_of(link));
        self.connections = connections.collect::<BTreeSet<_>>().len();
    }

    pub fn search_due(&self, cx: &Context) -> Option<Time> {
        cx.unsearched_since.map(|_| self.search_at)
    }

    /// Looks for a later cut, if that is due.
    pub fn search(&mut self, cx: &mut Context, now: Time) {
        let is_due = now >= self.search_at;
        let Some(since) = cx.unsearched_since.filter(|_| is_due) else { return };
        self.search_at = now + MIN_SEARCH_GAP;
        // A level cut travels as one number. A ragged one is long, and soon overtaken.
        if cx.is_large() {
            self.find_cut_for_large_cluster(cx, now);
        } else if (now - since >= cx.gathering_time() && !self.demand.holds_cut(now))
            || cx.finder.is_level()
        {
            cx.find_cut();
        }
    }

    pub fn handle_rollback(&mut self) {
        self.demand = Demand::default();
    }

    /// `report` must be from the current world-line.
    pub fn handle_progress_report(
        &mut self,
        cx: &mut Context,
        now: Time,
        link: Link,
        report: ProgressReport,
    ) {
        self.handle_reports(cx, now, report.highest, report.reports);
        if self.demand.is_ended_by(report.highest, report.awaited) {
            self.demand.end_version(now);
            cx.timers.set(Timer::Stragglers, now);
        }
        self.demand.note_highest(now, cx.highest);
        self.demand.note_worker(report.highest, report.awaited, report.load_per_s);
        if report.is_copy_behind {
            self.demand.note_copy_behind();
        }
        if report.highest == cx.highest && cx.timers.get(Timer::Stragglers).is_some() {
            self.caught_up.insert(link);
        }
    }

    pub fn handle_reports(
        &mut self,
        cx: &mut Context,
        now: Time,
        highest: Version,
        reports: Vec<ShardReport>,
    ) {
        reports.into_iter().for_each(|report| handle_report(cx, now, report));
        if highest > cx.highest {
            cx.highest = highest;
            self.caught_up.clear();
            let due = cx.timers.get(Timer::Stragglers).unwrap_or(now + cx.gathering_time());
            cx.timers.set(Timer::Stragglers, due);
        }
    }

    pub fn handle_detour(&mut self, cx: &mut Context, now: Time, detour: Detour) {
        let Detour { worker, incarnation, worldline, highest, reports } = detour;
        if cx.view.layout.member(worker).is_some_and(|it| it.incarnation == incarnation) {
            cx.roster.workers.entry(worker).or_default().detoured = Some(now);
            if worldline == cx.view.frontier.worldline {
                self.handle_reports(cx, now, highest, reports);
            }
        }
    }

    pub fn handle_last_reports(
        &mut self,
        cx: &mut Context,
        now: Time,
        LastReports { detour, ends, .. }: &LastReports,
    ) {
        let (member, worldline) = (cx.view.layout.member(detour.worker), detour.worldline);
        if member.is_none_or(|it| it.incarnation != detour.incarnation)
            || worldline != cx.view.frontier.worldline
        {
            return;
        }
        self.handle_reports(cx, now, detour.highest, detour.reports.clone());
        for &(shard, epoch, last) in ends {
            let is_current = |at: &Placement| at.epoch == epoch && is_in_service(at);
            if cx.view.layout.shards.get(shard.index()).is_some_and(is_current)
                && cx.finder.persisted(shard) >= last
            {
                let heard = &mut cx.heard[shard.index()];
                (heard.end, heard.end_awaited_since) = (Some((epoch, worldline, last)), None);
            }
        }
    }

    /// A large cluster's reports are too spread out ever to be level, so its cut follows the slowest shard.
    fn find_cut_for_large_cluster(&mut self, cx: &mut Context, now: Time) {
        let (sealed, level) = (Version(cx.highest.0 - 1), cx.finder.level());
        let is_stalled = self.level_watch.is_stalled(now, level, sealed);
        let has_advanced = if now < self.ragged_at {
            // A stall that is over must not wait for the ration that it used up.
            level >= cx.finder.cut().highest() && cx.finder.advance_to_level()
        } else if is_stalled || cx.finder.is_level() {
            cx.unsearched_since = None;
            cx.finder.advance()
        } else {
            cx.finder.advance_to_level()
        };
        self.search_at = now + LARGE_CLUSTER_SEARCH_GAP;
        if has_advanced {
            cx.decide_cut();
            let gaps = gaps_after(cx.finder.cut(), cx.roster.workers.len(), self.connections);
            [self.search_at, self.ragged_at] = gaps.map(|gap| now + gap);
        }
    }

    /// Ends the open version early if a session waits for it. A large cluster keeps to its timers.
    fn review_demand(&mut self, cx: &mut Context, now: Time, is_steady: bool, links: &mut Links) {
        if cx.is_large() {
            return;
        }
        self.demand.note_highest(now, cx.highest);
        if self.demand.note_level(now, || cx.finder.level()) {
            self.search_at = now;
        }
        if self.demand_due(cx, is_steady).is_some_and(|due| due <= now) {
            reached("coordinator: ends a version for a waiter");
            cx.highest = self.demand.end_version(now);
            let order = CoordinatorToNode::Highest(cx.view.frontier.worldline, cx.highest);
            links.broadcast(cx.roster.links_of_waiters_first(), &order);
        }
        let revision = cx.announced.revision;
        if std::mem::replace(&mut self.announced, revision) != revision
            && is_steady
            && let Some((version, from)) =
                self.demand.poll_permit(cx.roster.workers.len(), cx.config.min_checkpoint)
        {
            let permit = CoordinatorToNode::MayEnd(cx.view.frontier.worldline, version, from - now);
            links.broadcast(cx.roster.links(), &permit);
        }
    }

    pub fn demand_due(&self, cx: &Context, is_steady: bool) -> Option<Time> {
        let is_steady = is_steady && !cx.is_large();
        self.demand.due(cx.roster.workers.len(), cx.config.min_checkpoint).filter(|_| is_steady)
    }
}

/// An epoch is given to one process, so a report or a state with the current one is the owner's.
fn handle_report(cx: &mut Context, now: Time, ShardReport { shard, epoch, report }: ShardReport) {
    if cx.view.layout.shards.get(shard.index()).is_some_and(|at| at.epoch == epoch) {
        let heard = &mut cx.heard[shard.index()];
        if report.needs > report.after {
            heard.deps.clone_from(&report.deps);
        }
        if report.position != heard.persisted.0 {
            heard.persisted = (report.position, now);
        }
        if cx.finder.report(shard, report) {
            cx.unsearched_since.get_or_insert(now);
        }
    }
}
