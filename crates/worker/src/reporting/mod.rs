//! What a worker tells the leader: the versions that it has persisted, and how its shards are
//! doing. The [`Uplink`](tidemark_membership::Uplink) keeps the links and the lease, and decides
//! when to speak.

mod demand;
mod detour;
mod saved;

use std::collections::BTreeMap;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Now, Time, Version, WorldLine};
use tidemark_membership::{LARGE_CLUSTER_WORKERS, Progress};
use tidemark_proto::{
    Lost, LostCounts, NodeToCoordinator, ProgressReport, SavedReports, ShardReport, ShardState,
    View, WorkerMemory,
};

use self::demand::{Demand, Load};
use self::detour::{Detoured, last_reports};
pub(super) use self::detour::{is_leader_at_work, send_last_reports};
pub use self::saved::ReportFile;
use super::backlog::Backlog;
use super::context::Context;
use super::copies::{Compactor, DISK_STALLED_AFTER, UnreachedHosts};
use super::ownership::Ownership;
use super::shard::{Duty, Shard};
use super::subscribers::Subscribers;
use crate::inspection::Inspector;
use crate::load_meter::TurnMeter;
use crate::memory::{Fullness, Usage};

/// The other components that a report describes.
pub(super) struct Sources<'a> {
    pub ownership: &'a Ownership,
    pub subscribers: &'a mut Subscribers,
    pub unreached: &'a UnreachedHosts,
    pub requests: u64,
    pub compactor: &'a Compactor,
    pub has_lacked_memory: &'a mut bool,
}

#[derive(Default)]
pub(super) struct Reporter {
    backlog: Backlog,
    demand: Demand,
    pub turns: TurnMeter,
    fullness: Fullness,
    pub resident_bytes: Option<u64>,
    pub inspector: Inspector,
    load: Load,
    detoured: Detoured,
    pub saved: ReportFile,
    /// A coordinator has asked for its reports, since another worker is stopping with no leader.
    is_asked: bool,
    was_disk_stalled: bool,
    /// What the worker's shards and the clients that it feeds have lost, by the world-line that ended.
    lost: BTreeMap<WorldLine, LostCounts>,
}

impl Reporter {
    pub fn handle_new_worldline(&mut self) {
        (self.demand, self.detoured) = Default::default();
    }

    /// A leader that sends a whole view may have had none of the reports so far.
    pub fn handle_whole_view(&mut self, cx: &mut Context) {
        self.detoured = Detoured::default();
        if !planted("never resend reports") {
            cx.shards.iter_mut().for_each(|shard| shard.versions.report_again());
        }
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
            if self.demand.may_end(now, cx.highest) {
                reached("worker: ends a version for a waiter");
                (cx.highest, self.demand.is_news) = (cx.highest.next(), true);
            }
            if self.demand.is_news {
                cx.tend_by(now);
            }
        }
    }

    pub fn handle_may_end(&mut self, version: Version, from: Time) {
        self.demand.permit = Some((version, from));
    }

    /// If the view has ended this world-line, counts what is about to be undone or given up.
    pub fn count_undone(&mut self, cx: &mut Context, worldline: WorldLine) {
        let Some(View { frontier, .. }) = &cx.view else { return };
        let Some(recovery) = frontier.recoveries.get(&worldline) else { return };
        let mut lost = Lost::default();
        for shard in cx.shards.iter_mut() {
            // Only clients can count what is lost inside a held version.
            let kept = recovery.cut.end_of(shard.id).version;
            lost.count(recovery.has_failed(shard.id), shard.answered_after(kept));
        }
        self.lost.retain(|&ended, _| LostCounts::is_recent(ended, frontier.worldline));
        if lost != Lost::default() {
            self.lost.entry(worldline).or_default().by_shards = lost;
            cx.uplink.send_states_soon();
        }
    }

    /// The client may have heard of the rollback before this worker.
    pub fn handle_lost(&mut self, cx: &Context, ended: WorldLine, lost: Lost) {
        if cx.view.as_ref().is_some_and(|it| LostCounts::is_recent(ended, it.frontier.worldline)) {
            self.lost.entry(ended).or_default().by_clients.add(lost);
        }
    }

    /// Tells the leader whatever is new or due, and by a detour too if it does not answer.
    pub fn report(&mut self, cx: &mut Context, now: Now, sources: Sources) {
        if cx.uplink.leader().is_some() {
            self.report_directly(cx, now, sources);
        }
        self.detoured.send(cx, now.time);
        if !is_leader_at_work(cx, now.time) {
            // The nodes with their other copies may be stopped before this one.
            let waiting =
                cx.shards.iter_mut().filter(|it| it.versions.oldest_uncommitted().is_some());
            waiting.for_each(|shard| drop(shard.lasting_reports()));
        }
        if std::mem::take(&mut self.is_asked)
            && let Some(last) = last_reports(cx, now.time)
        {
            let saved = NodeToCoordinator::SavedReports(SavedReports { last, is_final: false });
            cx.links.broadcast(cx.uplink.links(), &saved);
        }
    }

    /// It answers once its shards have opened that version. One that is stopping needs no asking.
    pub fn handle_ask(&mut self, cx: &mut Context, now: Time, highest: Version) {
        if !cx.is_stopping && !is_leader_at_work(cx, now) {
            (cx.highest, self.is_asked) = (cx.highest.max(highest), true);
        }
    }

    /// What to leave on the disk. A worker that `has_given_up` adds its own reports.
    pub fn finish(&mut self, cx: &mut Context, now: Time, has_given_up: bool) -> &ReportFile {
        if has_given_up && let Some(last) = last_reports(cx, now) {
            self.saved.add(SavedReports { last, is_final: true });
        }
        self.saved.drop_spent(cx.view.as_ref());
        &self.saved
    }

    fn report_directly(&mut self, cx: &mut Context, now: Now, sources: Sources) {
        // A tail that has yet to be adopted holds unreported versions. The leader may have admitted
        // this process already, and must not be told that everything has been reported.
        let is_all_reported = collect_reports(cx, now.time)
            && (!sources.ownership.is_yet_to_adopt() || planted("flush without the tail"));
        let Some(view) = &cx.view else { return };
        let logged_bytes = || cx.shards.iter().map(|shard| shard.counts.logged_bytes).sum();
        self.load.follow(now.time, cx.highest, || (sources.requests, logged_bytes()));
        let is_disk_stalled = is_disk_stalled(cx, now.time);
        let is_urgent = std::mem::take(&mut self.demand.is_news)
            | (std::mem::replace(&mut self.was_disk_stalled, is_disk_stalled) != is_disk_stalled);
        let progress = Progress { highest: cx.highest, is_all_reported, is_urgent };
        if let Some((message, needs_states)) = cx.uplink.poll_progress_report(now, view, progress) {
            let mut message = ProgressReport {
                // It cannot go while a shard is only in its memory, and may have to be given that shard back.
                is_stopping: cx.is_stopping && sources.ownership.only_in_memory(cx).is_none(),
                awaited: self.demand.awaited,
                load_per_s: self.load.per_s,
                is_disk_stalled,
                is_throttling: cx.grants.is_throttling(),
                is_copy_behind: is_all_reported
                    && cx.shards.iter().any(|shard| shard.writer.is_copy_behind()),
                ..message
            };
            if needs_states {
                let full_copies = view.settings.full_copies();
                self.add_states(cx, now.time, full_copies, sources, &mut message);
            }
            cx.uplink.send_progress_report(now.time, message, &mut cx.links);
        }
        cx.tend_by(cx.uplink.next_report_at());
    }

    fn add_states(
        &mut self,
        cx: &mut Context,
        now: Time,
        full_copies: usize,
        Sources { ownership, subscribers, unreached, compactor, has_lacked_memory, .. }: Sources,
        message: &mut ProgressReport,
    ) {
        cx.shards.iter_mut().for_each(|shard| shard.load_meter.review(now, shard.is_serving()));
        let worker_turns = self.turns.review(now);
        let kept = ownership.loads.in_memory().map(|(shard, position, _)| (shard, position));
        message.kept = Some(kept.collect());
        message.followed = Some(ownership.followers.report(cx));
        let wants_mirrors = cx.config.tuning.mirrors && full_copies > 1;
        message.states.extend(cx.shards.iter().map(|shard| ShardState {
            worker_turns,
            mirroring: shard.mirroring(wants_mirrors),
            ..shard.state(now, full_copies)
        }));
        message.states.extend(ownership.loads.states());
        message.work_done = Some(work_done(cx, compactor));
        message.lost.extend(self.lost.iter().map(|(&ended, &counts)| (ended, counts)));
        message.readings = subscribers.readings.take();
        message.unreachable.extend(std::mem::take(&mut subscribers.unreachable));
        message.tunnelled.extend(std::mem::take(&mut subscribers.tunnelled));
        message.gateways = subscribers.poll_gateways(now);
        let excused_until = cx.disk.progress.1.unwrap_or_default().max(cx.uplink.resumed_at());
        message.disk_failing_for =
            Some(now - cx.disk.failing_since.unwrap_or(now).max(excused_until));
        let (used_bytes, limit_bytes) = (Usage::of(cx).bytes, cx.config.tuning.max_memory_bytes);
        let has_lacked = std::mem::take(has_lacked_memory);
        message.memory = Some(WorkerMemory {
            followed_bytes: ownership.followers.bytes() as u64,
            resident_bytes: self.resident_bytes,
            ..self.fullness.review(now, used_bytes, limit_bytes, has_lacked)
        });
        message.unreached_hosts = Some(unreached.all());
        let unpersisted_bytes = cx.shards.iter().map(|shard| shard.unpersisted_bytes()).sum();
        let longest = message.states.iter().map(|state| state.stalled_for).max();
        let allowance = self.backlog.allowance(unpersisted_bytes, longest.unwrap_or_default());
        for state in &mut message.states {
            let waited = state.stalled_for.min(now - cx.uplink.resumed_at());
            state.stalled_for = waited.saturating_sub(allowance);
        }
    }
}

/// A pause of this worker is not held against its disk.
fn is_disk_stalled(cx: &Context, now: Time) -> bool {
    let is_silent = |it: &Shard| it.writer.silent_for(cx.config.worker.node) > DISK_STALLED_AFTER;
    now - cx.uplink.resumed_at() > DISK_STALLED_AFTER && cx.shards.iter().any(is_silent)
}

/// A number that changes while this worker brings shards closer to service: it reads their
/// files, their copies read theirs or are refilled, or it ends a refill that theirs waits for.
fn work_done(cx: &Context, compactor: &Compactor) -> u64 {
    let waiting = cx.shards.iter().filter(|shard| shard.duty == Duty::AwaitingCopies);
    let is_refill_queued = waiting.clone().any(|shard| shard.writer.needs_refill());
    let ahead = compactor.refilling().filter(|_| is_refill_queued);
    let shards = waiting.chain(ahead.filter_map(|id| cx.shards.get(id)));
    cx.disk.bytes_read + shards.map(|shard| shard.writer.work_done()).sum::<u64>()
}

/// Returns whether every sealed version has now been reported. During a flush, all are sealed.
fn collect_reports(cx: &mut Context, now: Time) -> bool {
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
