//! What a worker tells the leader: the versions that it has persisted, and how its shards are
//! doing. The [`Uplink`](tidemark_membership::Uplink) keeps the links and the lease, and decides
//! when to speak.

mod demand;

use std::time::Duration;

use tidemark_dpr::probe::planted;
use tidemark_dpr::{ShardId, Time, Version, WorldLine};
use tidemark_membership::{LARGE_CLUSTER_WORKERS, Progress};
use tidemark_proto::{ProgressReport, Readings, ShardReport, ShardState};

use self::demand::{Demand, Load};
use super::backlog::Backlog;
use super::context::Context;
use super::ownership::Ownership;
use super::probes::Probes;
use super::shard::Duty;
use super::slow_log::SlowLog;

/// The event loop comes round at least every 100 ms, unless it is held up.
const HELD_UP_AFTER: Duration = Duration::from_millis(250);
/// A worker with less load than this, in a cluster of so few nodes, reports new keys at once.
const QUIET_PER_S: u64 = 2000;
const MAX_PROMPT_NODES: usize = 3;

/// The other components that a report describes.
pub(super) struct Sources<'a> {
    pub ownership: &'a Ownership,
    pub probes: &'a Probes,
    pub readings: &'a mut Readings,
    pub slow_log: &'a mut SlowLog,
    pub requests: u64,
    /// The shard whose snapshot is being taken.
    pub compacting: Option<ShardId>,
    pub is_out_of_memory: bool,
}

#[derive(Default)]
pub(super) struct Reporter {
    tended_at: Time,
    /// When the event loop last resumed after a stall. The stall is not counted as a wait for the
    /// disk.
    resumed_at: Time,
    backlog: Backlog,
    demand: Demand,
    load: Load,
    keys: usize,
}

impl Reporter {
    pub fn handle_new_worldline(&mut self) {
        self.demand = Demand::default();
    }

    pub fn handle_awaited(
        &mut self,
        cx: &mut Context,
        now: Time,
        worldline: WorldLine,
        version: Version,
    ) {
        if let Some(view) = cx.view.as_ref().filter(|it| it.frontier.worldline == worldline) {
            // A large cluster's leader could not carry one more message from every worker.
            let is_small = || view.layout.members().nth(LARGE_CLUSTER_WORKERS).is_none();
            self.demand.note(version, cx.highest, is_small);
            if self.demand.is_news {
                cx.tend_by(now);
            }
        }
    }

    /// Call it whenever the shards are tended, so that it can tell when the event loop was held up.
    pub fn note_tended(&mut self, now: Time) {
        if now - std::mem::replace(&mut self.tended_at, now) > HELD_UP_AFTER {
            self.resumed_at = now;
        }
    }

    /// Tells the leader whatever is new or due.
    pub fn report(&mut self, cx: &mut Context, now: Time, sources: Sources) {
        // A tail that has yet to be adopted holds unreported versions. The leader may have admitted
        // this process already, and must not be told that everything has been reported.
        let is_all_reported = collect_reports(cx, now)
            && (!sources.ownership.is_yet_to_adopt() || planted("flush without the tail"));
        let Some(view) = &cx.view else { return };
        let logged_bytes = || cx.shards.iter().map(|shard| shard.counts.logged_bytes).sum();
        self.load.follow(now, cx.highest, || (sources.requests, logged_bytes()));
        let is_urgent = std::mem::take(&mut self.demand.is_news);
        let progress = Progress {
            highest: cx.highest,
            is_all_reported,
            is_urgent,
            nodes: view.layout.nodes.len(),
        };
        let Some((message, needs_states)) = cx.uplink.poll_progress_report(now, view, progress)
        else {
            return;
        };
        let mut message = ProgressReport {
            is_stopping: cx.is_stopping,
            awaited: self.demand.awaited,
            load_per_s: self.load.per_s,
            is_copy_behind: is_all_reported
                && cx.shards.iter().any(|shard| shard.writer.is_copy_behind()),
            ..message
        };
        // So that someone who is trying a quiet cluster by hand sees each new key counted at once.
        let is_quiet = self.load.per_s < QUIET_PER_S && view.layout.nodes.len() <= MAX_PROMPT_NODES;
        let mut has_new_keys = || {
            let keys = cx.shards.iter().map(|shard| shard.store.len()).sum();
            std::mem::replace(&mut self.keys, keys) != keys
        };
        if needs_states || (is_quiet && !message.reports.is_empty() && has_new_keys()) {
            let full_copies = view.settings.full_copies();
            self.add_states(cx, now, full_copies, sources, &mut message);
        }
        cx.uplink.send_progress_report(now, message, &mut cx.links);
    }

    fn add_states(
        &mut self,
        cx: &mut Context,
        now: Time,
        full_copies: usize,
        sources: Sources,
        message: &mut ProgressReport,
    ) {
        cx.shards.iter_mut().for_each(|shard| shard.load.review(now, shard.is_serving()));
        let Ownership { loads, preloads, .. } = sources.ownership;
        let kept = loads.in_memory().map(|(shard, position, _)| (shard, Some(position)));
        let failed = loads.failed_preloads().map(|shard| (shard, None));
        message.preloaded =
            Some(preloads.outcomes().into_iter().chain(kept).chain(failed).collect());
        let is_out_of_memory = sources.is_out_of_memory;
        let states = cx.shards.iter().map(|shard| shard.state(now, full_copies));
        message.states.extend(states.map(|state| ShardState { is_out_of_memory, ..state }));
        message.states.extend(loads.states());
        message.work_done = Some(work_done(cx, sources.compacting));
        message.round_trips = Some(sources.probes.round_trips(now));
        message.slow_commands = sources.slow_log.take();
        message.readings = sources.readings.take();
        let unpersisted_bytes = cx.shards.iter().map(|shard| shard.unpersisted_bytes()).sum();
        let longest = message.states.iter().map(|state| state.stalled_for).max();
        let allowance = self.backlog.allowance(unpersisted_bytes, longest.unwrap_or_default());
        for state in &mut message.states {
            let waited = state.stalled_for.min(now - self.resumed_at);
            state.stalled_for = waited.saturating_sub(allowance);
        }
    }
}

/// A number that changes while this worker brings shards closer to service: it reads their
/// files, their copies read theirs or are refilled, or it ends a snapshot that a refill waits for.
fn work_done(cx: &Context, compacting: Option<ShardId>) -> u64 {
    let waiting = cx.shards.iter().filter(|shard| shard.duty == Duty::AwaitingCopies);
    let is_refill_queued = waiting.clone().any(|shard| shard.writer.needs_refill());
    let ahead = compacting.filter(|_| is_refill_queued);
    let shards = waiting.chain(ahead.and_then(|id| cx.shards.get(id)));
    cx.disk.bytes_read + shards.map(|shard| shard.writer.work_done()).sum::<u64>()
}

/// Returns whether every sealed version has now been reported. During a flush, all are sealed.
fn collect_reports(cx: &mut Context, now: Time) -> bool {
    if cx.uplink.poll_report_again() {
        cx.shards.iter_mut().for_each(|shard| shard.versions.report_again());
    }
    let mut is_all_reported = true;
    for shard in cx.shards.iter_mut().filter(|shard| shard.is_in_service()) {
        while let Some(report) = shard.versions.poll_report(|at| shard.writer.may_commit(at)) {
            if report.position != shard.reported.0 {
                shard.reported = (report.position, now);
            }
            let report = ShardReport { shard: shard.id, epoch: shard.epoch, report };
            cx.uplink.add_report(now, report);
        }
        is_all_reported &= shard.versions.oldest_unpersisted().is_none()
            && !(cx.uplink.is_flushing() && shard.versions.is_used());
    }
    is_all_reported
}
