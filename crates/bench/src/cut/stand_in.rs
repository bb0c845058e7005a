//! A worker with no data. It keeps real [`Versions`], and talks to the coordinator when and as a
//! real worker does: compare the `uplink` of the membership crate.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{bail, ensure};
use tidemark_dpr::{
    Checkpoint, Cut, Incarnation, NodeId, Position, ShardId, Time, Version, Versions, WorldLine,
};
use tidemark_proto::{
    Change, CoordinatorToNode, CopyState, CopyStatus, DiskOrigin, Feed, Join, Member,
    NodeToCoordinator, Phase, Placement, ProgressReport, RenewalRequest, Revision, ShardReport,
    ShardState, Stage, Verdict, WorkerId,
};

use super::Plan;
use super::lag::Sent;
use crate::random::{below, nth};

const CHECKPOINT: Duration = Duration::from_millis(50);
const MAX_LOSS: Duration = Duration::from_secs(1);
const LEASE: Duration = Duration::from_millis(600);
const RENEWAL_EVERY: Duration = Duration::from_millis(100);
const STATES_EVERY: Duration = Duration::from_millis(200);
const EARLY_RENEWAL: Duration = Duration::from_millis(60);
const HIGHEST_TIMEOUT_PER_NODE: Duration = Duration::from_micros(20);
const MAX_HIGHEST_TIMEOUT: Duration = Duration::from_millis(15);
const REPORT_TIMEOUT: Duration = Duration::from_millis(3);
/// A version takes this long to persist, and up to `DISK_SPREAD_US` more.
const DISK_US: u32 = 1_000;
const DISK_SPREAD_US: u32 = 4_000;
const BLOCK_BYTES: u64 = 200_000;

struct Shard {
    id: ShardId,
    placement: Placement,
    versions: Versions<()>,
    /// The offset at which each block on its way to the disks ends, and when it will be there.
    writing: VecDeque<(u64, Time)>,
    persisted: u64,
    sent: Sent,
}

#[derive(Default)]
pub struct StandIn {
    node: NodeId,
    shards: Vec<Shard>,
    /// Until the whole view has come, it says nothing.
    revision: Option<Revision>,
    is_admitted: bool,
    highest: Version,
    said_highest: Version,
    highest_by: Option<Time>,
    next_renewal: u64,
    renewal_at: Time,
    states_at: Time,
    reports: Vec<ShardReport>,
    reports_by: Option<Time>,
    lease_until: Option<Time>,
    /// How often a real worker's lease would have run out.
    pub lapses: u64,
    pub tend_at: Time,
}

impl StandIn {
    pub fn new(node: NodeId) -> StandIn {
        StandIn { node, highest: Version(1), ..StandIn::default() }
    }

    pub fn join(&self) -> Join {
        let incarnation = Incarnation(nth(0, self.node.0.into()));
        Join {
            worker: WorkerId { node: self.node, index: 0 },
            // Nothing ever connects to a stand-in.
            member: Member { address: ([127, 0, 0, 1], 1).into(), incarnation },
            node_workers: 1,
            zone: None,
            supervisor: Incarnation(0),
            dead: Vec::new(),
            is_blank: true,
            disk: DiskOrigin {
                cluster_name: tidemark_node::Config::default().name,
                ..Default::default()
            },
            seen: None,
            mark: None,
            tails: Vec::new(),
            saved: Vec::new(),
        }
    }

    pub fn is_serving(&self) -> bool {
        self.is_admitted && self.shards.iter().all(Shard::is_serving)
    }

    pub fn into_sent(self) -> impl Iterator<Item = Sent> {
        self.shards.into_iter().map(|shard| shard.sent)
    }

    /// Returns its answer, if the message needs one.
    pub fn handle(
        &mut self,
        now: Time,
        message: &CoordinatorToNode,
    ) -> anyhow::Result<Option<NodeToCoordinator>> {
        match message {
            CoordinatorToNode::Refused(reason) => {
                bail!("the coordinator refused a stand-in: {reason}")
            }
            CoordinatorToNode::Lead(_) => {
                ensure!(self.revision.is_none(), "the coordinator began again")
            }
            CoordinatorToNode::Outline(_) => return Ok(Some(NodeToCoordinator::GetView)),
            // A real witness would take a sync's time over it.
            CoordinatorToNode::Show(show) => {
                let incarnation = self.join().member.incarnation;
                return Ok(Some(NodeToCoordinator::Verdict(Verdict::agreeing(show, incarnation))));
            }
            CoordinatorToNode::Feed(Feed::Step(_)) if self.revision.is_none() => {}
            CoordinatorToNode::Highest(_, version) => {
                self.highest = self.highest.max(*version);
                self.said_highest = self.said_highest.max(*version);
            }
            CoordinatorToNode::Noted
            | CoordinatorToNode::Survey(_)
            | CoordinatorToNode::RollCall(_)
            | CoordinatorToNode::Scrub(..)
            | CoordinatorToNode::Census(_)
            | CoordinatorToNode::KeepRoomFor(_)
            | CoordinatorToNode::OthersMayLog(_)
            | CoordinatorToNode::ProbeLost(_)
            | CoordinatorToNode::MayEnd(..) => {}
            CoordinatorToNode::Grant(renewal) => {
                let last = self.lease_until.replace(renewal.sent + LEASE);
                self.lapses += u64::from(last.is_some_and(|until| until < now));
            }
            CoordinatorToNode::Feed(Feed::Whole(view)) => {
                let placements = ShardId::all(view.settings.shards).zip(&view.layout.shards);
                let mine = placements.filter(|(_, placement)| placement.owner == self.node);
                self.shards = mine.map(|(id, placement)| Shard::new(id, placement)).collect();
                self.revision = Some(view.revision);
            }
            CoordinatorToNode::Feed(Feed::Step(step)) => {
                self.revision = Some(step.revision);
                step.changes.iter().try_for_each(|change| self.follow(change))?;
                if step.changes_layout() {
                    self.states_at = Time::default();
                }
            }
            other => bail!("a stand-in was sent {other:?}; is the machine overloaded?"),
        }
        self.tend_at = now;
        Ok(None)
    }

    fn follow(&mut self, change: &Change) -> anyhow::Result<()> {
        match change {
            Change::Cut(cut) => self.commit(cut),
            Change::Node(node, _) => self.is_admitted |= *node == self.node,
            Change::Shard(id, placement) if placement.owner == self.node => {
                let Some(shard) = self.shards.iter_mut().find(|shard| shard.id == *id) else {
                    bail!("the coordinator moved shard {id}; is the machine overloaded?");
                };
                shard.placement.clone_from(placement);
            }
            Change::RolledBack(..) => bail!("the coordinator rolled back, with no fault"),
            Change::Shard(..)
            | Change::Forget(_)
            | Change::Uptime(_)
            | Change::Streams(_)
            | Change::Restore(_)
            | Change::Restored(_)
            | Change::Zone(..)
            | Change::Masters
            | Change::InOneZone(..)
            | Change::Archive(_)
            | Change::Reopened
            | Change::Era(..) => {}
        }
        Ok(())
    }

    fn commit(&mut self, cut: &Cut) {
        self.shards.iter_mut().for_each(|shard| shard.versions.commit(cut[shard.id], drop));
    }

    /// Seals what is due, takes more operations, and returns whatever there is to say.
    pub fn tend(&mut self, now: Time, plan: &Plan) -> Option<ProgressReport> {
        self.tend_at = now + RENEWAL_EVERY;
        let revision = self.revision?;
        let is_due = |shard: &Shard| {
            shard.versions.open() == self.highest
                && shard.versions.seal_due(CHECKPOINT).is_some_and(|due| due <= now)
        };
        if self.shards.iter().any(is_due) {
            self.highest = self.highest.next();
        }
        for shard in self.shards.iter_mut().filter(|shard| shard.is_serving()) {
            shard.advance_to(self.highest, now);
            // No real session can depend on a shard that has never served.
            if plan.is_all_serving() {
                shard.take_operation(now);
            }
            let due = shard.collect_reports(now, plan, &mut self.reports);
            self.tend_at = due.into_iter().fold(self.tend_at, Time::min);
        }
        if !self.reports.is_empty() {
            self.reports_by.get_or_insert(now + REPORT_TIMEOUT);
        }
        let timeout = (HIGHEST_TIMEOUT_PER_NODE * plan.workers as u32).min(MAX_HIGHEST_TIMEOUT);
        self.highest_by =
            (self.highest > self.said_highest).then(|| self.highest_by.unwrap_or(now + timeout));
        let progress_report = self.poll_progress_report(now, revision);
        for ShardReport { shard, report, .. } in
            progress_report.iter().flat_map(|progress_report| &progress_report.reports)
        {
            let first = self.shards[0].id.index();
            let sent = &mut self.shards[shard.index() - first].sent;
            sent.times.reach(report.through, plan.micros(now));
            sent.used.extend((report.needs > report.after).then_some(report.needs));
        }
        let deadlines = self.reports_by.into_iter().chain(self.highest_by);
        self.tend_at = deadlines.fold(self.tend_at.min(self.renewal_at), Time::min);
        progress_report
    }

    fn poll_progress_report(&mut self, now: Time, revision: Revision) -> Option<ProgressReport> {
        let is_all_reported = self.shards.iter().all(|shard| shard.writing.is_empty());
        let has_news = self.highest_by.is_some_and(|by| now >= by)
            || self.reports_by.is_some_and(|by| is_all_reported || now >= by)
            || (self.is_admitted && self.states_at == Time::default());
        if !has_news && now < self.renewal_at {
            return None;
        }
        let (worldline, highest) = (WorldLine(1), self.highest);
        let mut progress_report =
            ProgressReport { worldline, revision, highest, ..ProgressReport::default() };
        if now + EARLY_RENEWAL >= self.renewal_at {
            progress_report.renewal =
                Some(RenewalRequest { number: self.next_renewal, sent: now, is_urgent: false });
            (self.next_renewal, self.renewal_at) = (self.next_renewal + 1, now + RENEWAL_EVERY);
        }
        if now >= self.states_at && self.is_admitted {
            progress_report.states = self.shards.iter().map(|shard| shard.state(now)).collect();
            self.states_at = now + STATES_EVERY;
        }
        (self.said_highest, self.reports_by, self.highest_by) = (highest, None, None);
        Some(ProgressReport { reports: std::mem::take(&mut self.reports), ..progress_report })
    }
}

impl Shard {
    fn new(id: ShardId, placement: &Placement) -> Shard {
        // Dependencies come from the pattern, so `Versions` needs no room to track them.
        let versions = Versions::new(id, 0, Version(0), Position::default());
        let (placement, writing, sent) = (placement.clone(), VecDeque::new(), Sent::default());
        Shard { id, placement, versions, writing, persisted: 0, sent }
    }

    fn is_serving(&self) -> bool {
        self.placement.phase == Phase::Serving
    }

    fn advance_to(&mut self, highest: Version, now: Time) {
        let open = self.versions.open().0;
        self.versions.advance_to(highest, now, || {
            let checksum = nth(self.id.0.into(), open);
            let position = Position { offset: open * BLOCK_BYTES, checksum };
            let delay = Duration::from_micros((DISK_US + below(checksum, DISK_SPREAD_US)).into());
            self.writing.push_back((position.offset, now + delay));
            Checkpoint { position, bytes: BLOCK_BYTES as usize, undo: () }
        });
    }

    /// A shard under load always has one waiting, but refuses it at the bound on loss.
    fn take_operation(&mut self, now: Time) {
        if self.versions.oldest_uncommitted().is_none_or(|oldest| now < oldest + MAX_LOSS) {
            self.versions.record(None, now);
        }
    }

    /// Returns when it next has something to do.
    fn collect_reports(
        &mut self,
        now: Time,
        plan: &Plan,
        reports: &mut Vec<ShardReport>,
    ) -> Option<Time> {
        let is_stalled = plan.is_stalled(self.id);
        while let Some(&(offset, _)) = self.writing.front().filter(|w| !is_stalled && w.1 <= now) {
            self.persisted = offset;
            self.writing.pop_front();
        }
        while let Some(mut report) = self.versions.poll_report(|at| at.offset <= self.persisted) {
            if report.needs > report.after {
                report.deps = plan.pattern.deps(plan.shards, self.id, report.needs);
            }
            reports.push(ShardReport { shard: self.id, epoch: self.placement.epoch, report });
        }
        let written_at = self.writing.front().filter(|_| !is_stalled).map(|&(_, at)| at);
        written_at.into_iter().chain(self.versions.seal_due(CHECKPOINT)).min()
    }

    /// Its numbers are about as long as those of a real shard at full load.
    fn state(&self, now: Time) -> ShardState {
        let nodes = self.placement.copies.iter().copied();
        let copy = |node| CopyStatus {
            node,
            state: CopyState::Current,
            lag_bytes: BLOCK_BYTES,
            late_bytes: 0,
            is_unwritable: false,
            fence: None,
        };
        ShardState {
            shard: self.id,
            epoch: self.placement.epoch,
            stage: if self.is_serving() { Stage::Serving } else { Stage::Loaded },
            version: self.versions.open(),
            uncommitted_bytes: self.versions.sealed_bytes() as u64,
            stalled_for: now - self.versions.oldest_unpersisted().unwrap_or(now),
            copies: nodes.clone().map(copy).collect(),
            holders: nodes.collect(),
            keys: 100_000,
            memory_bytes: 50 << 20,
            receipt_bytes: 1 << 20,
            disk_bytes: 100 << 20,
            operations: self.persisted / 100,
            ..ShardState::default()
        }
    }
}
