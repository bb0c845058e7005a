//! From the workers' reports to the next cut.
//!
//! A *level* cut has one version for every shard, and travels as one number. A *ragged* one grows
//! with the cluster and is soon overtaken, so it is sent less readily. A large cluster gets one only
//! while some shard is stalling.

mod delays;
mod demand;

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{CutFinder, Time, Version};
use tidemark_proto::{Links, ProgressReport, ShardReport, WorkerId};

use self::delays::Delays;
use self::demand::Demand;
use super::context::{Context, Timer};

const MIN_SEARCH_GAP: Duration = Duration::from_millis(1);
const LARGE_CLUSTER_SEARCH_GAP: Duration = Duration::from_millis(2);
/// Spaces out cuts, so that workers are sent at most 40,000 a second in all. A thousand workers'
/// gap must be well under a version's time, or level cuts would queue.
const CUT_GAP_PER_WORKER: Duration = Duration::from_micros(25);
/// Also spaces out cuts so that no machine sends over 20 MB a second, at about two bytes for each
/// run of shards.
const CUT_GAP_PER_RUN_SENT: Duration = Duration::from_nanos(100);
/// How long a version may wait for the slowest shard before the others commit without it.
const LEVEL_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Commits {
    pub delays: Delays,
    demand: Demand,
    /// No search begins before this.
    search_at: Time,
    /// When a large cluster may next be sent a ragged cut.
    ragged_at: Time,
    /// A version that the level has yet to reach, and since when it has been waited for.
    awaited_level: Option<(Version, Time)>,
    /// How many connections carry the workers' links, as of the last review. With relays they are
    /// few.
    connections: usize,
    /// The workers that have reached the highest version. Busy ones do so by themselves within
    /// moments, by their timers or their requests, so the leader waits to see who must be told.
    at_highest: BTreeSet<WorkerId>,
}

impl Commits {
    pub fn note_progress_report(&mut self, cx: &mut Context, from: WorkerId, it: ProgressReport) {
        let is_news = |it: &&ShardReport| {
            it.shard.index() < cx.heard.len() && it.report.through > cx.finder.persisted(it.shard)
        };
        if let Some(oldest) = it.reports.iter().filter(is_news).map(|it| it.report.through).min() {
            self.delays.note_report(cx.now, from, (cx.view.frontier.worldline, oldest));
        }
        it.reports.into_iter().for_each(|report| note_report(cx, report));
        if it.highest > cx.highest {
            cx.highest = it.highest;
            self.at_highest.clear();
            cx.timers.set_by(Timer::Stragglers, cx.now + cx.gathering_time());
        }
        if it.highest == cx.highest && cx.timers.get(Timer::Stragglers).is_some() {
            self.at_highest.insert(from);
        }
        self.demand.note_highest(cx.now, cx.highest);
        self.demand.note_worker(it.highest, it.awaited, it.load_per_s);
        if it.is_copy_behind {
            self.demand.note_copy_behind();
        }
    }

    pub fn handle_rollback(&mut self) {
        self.demand = Demand::default();
    }

    pub fn count_connections(&mut self, cx: &Context, links: &Links) {
        let connections = cx.roster.links().map(|link| links.connection_of(link));
        self.connections = connections.collect::<BTreeSet<_>>().len();
    }

    /// Tells workers of the highest version. A large cluster never ends one for a waiting session.
    pub fn tick(&mut self, cx: &mut Context, is_steady: bool, links: &mut Links) {
        if cx.timers.take(Timer::Stragglers, cx.now) {
            let late = cx.roster.workers.keys().filter(|it| !self.at_highest.contains(it));
            links.broadcast(late.flat_map(|&it| cx.roster.links_of(it)), &cx.highest_message());
        }
        if cx.is_large() {
            return;
        }
        self.demand.note_highest(cx.now, cx.highest);
        if self.demand.note_level(cx.now, || cx.finder.level()) {
            self.search_at = cx.now;
        }
        if self.demand_due(cx, is_steady).is_some_and(|due| due <= cx.now) {
            reached("coordinator: ends a version for a waiter");
            cx.highest = self.demand.end_version(cx.now);
            cx.broadcast(&cx.highest_message(), links);
        }
    }

    fn demand_due(&self, cx: &Context, is_steady: bool) -> Option<Time> {
        let due = self.demand.due(cx.roster.workers.len(), cx.config.min_checkpoint);
        due.filter(|_| is_steady && !cx.is_large())
    }

    pub fn set_timers(&self, cx: &mut Context, may_change: bool, is_steady: bool) {
        let is_worth_searching = may_change && cx.unsearched_since.is_some();
        cx.timers.set(Timer::Search, is_worth_searching.then_some(self.search_at));
        cx.timers.set(Timer::Demand, self.demand_due(cx, is_steady));
    }

    /// Looks for a later cut, if that is due.
    pub fn search(&mut self, cx: &mut Context) {
        let now = cx.now;
        let Some(since) = cx.unsearched_since.filter(|_| now >= self.search_at) else { return };
        if cx.is_large() {
            return self.search_large_cluster(cx);
        }
        self.search_at = now + MIN_SEARCH_GAP;
        let has_waited = now - since >= cx.gathering_time() && !self.demand.holds_cut(now);
        if has_waited || cx.finder.is_level() {
            cx.advance_cut();
        }
    }

    /// A large cluster's reports are too spread out ever to be level, so each realm commits up to
    /// its slowest shard.
    fn search_large_cluster(&mut self, cx: &mut Context) {
        let (now, sealed, level) = (cx.now, Version(cx.highest.0 - 1), cx.finder.level());
        self.awaited_level.take_if(|(version, _)| level >= sealed.min(*version));
        let is_stalled = level < sealed
            && now - self.awaited_level.get_or_insert((sealed, now)).1 >= LEVEL_TIMEOUT;
        let has_advanced = if now < self.ragged_at {
            // A level cut is short, so it need not wait for the gap after a ragged one.
            level >= cx.finder.cut().highest() && cx.advance_cut_by(CutFinder::advance_to_level)
        } else if is_stalled || cx.finder.is_level() {
            cx.advance_cut()
        } else {
            cx.advance_cut_by(|finder| finder.advance_to_levels(&finder.realms()))
        };
        self.search_at = now + LARGE_CLUSTER_SEARCH_GAP;
        if has_advanced {
            // The leader sends a copy on each connection, and a relay one to each of its workers.
            let workers = cx.roster.workers.len();
            let copies = self.connections.max(workers / self.connections.max(1));
            self.search_at = now + CUT_GAP_PER_WORKER * workers as u32;
            self.ragged_at = now + CUT_GAP_PER_RUN_SENT * (cx.finder.cut().runs() * copies) as u32;
        }
    }
}

/// An epoch is given to one process, so a report with the current one is the owner's.
fn note_report(cx: &mut Context, ShardReport { shard, epoch, report }: ShardReport) {
    if cx.view.layout.shards.get(shard.index()).is_some_and(|at| at.epoch == epoch) {
        let heard = &mut cx.heard[shard.index()];
        if report.needs > report.after {
            heard.deps.clone_from(&report.deps);
        }
        if report.position != heard.persisted.0 {
            heard.persisted = (report.position, cx.now);
        }
        if cx.finder.report(shard, report) {
            cx.unsearched_since.get_or_insert(cx.now);
        }
    }
}
