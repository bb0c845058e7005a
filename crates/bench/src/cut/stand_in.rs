//! A node with one worker and no data. It keeps real [`Versions`], and talks to the coordinator by
//! the [`Uplink`] and [`Heartbeats`] that a real worker and supervisor use.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::bail;
use tidemark_dpr::{
    Checkpoint, Cut, Frontier, Incarnation, NodeId, Position, ShardId, Time, Version, Versions,
};
use tidemark_membership::{Heartbeats, Progress, Topology, Uplink};
use tidemark_proto::{
    Change, CoordinatorToNode, CopyState, CopyStatus, Event, Feed, Format, Join, Layout, Link,
    Links, Member, NodeToCoordinator, Phase, Placement, Settings, ShardReport, ShardState, Stage,
    Step, Timing, Verdict, View, WorkerId,
};

use super::Plan;
use super::lag::Sent;
use crate::random::{below, nth};

const CHECKPOINT: Duration = Duration::from_millis(50);
const MAX_LOSS: Duration = Duration::from_secs(1);
const TEND_EVERY: Duration = Duration::from_millis(100);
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

pub struct StandIn {
    node: NodeId,
    uplink: Uplink,
    heartbeats: Heartbeats,
    shards: Vec<Shard>,
    /// Without its layout and its cut, since a thousand whole views would fill the memory.
    view: Option<View>,
    is_admitted: bool,
    highest: Version,
    has_had_lease: bool,
    /// How often a real worker's lease would have run out.
    pub lapses: u64,
    pub tend_at: Time,
}

/// What the uplink needs to see of an item of the feed. The coordinator's lease is a long one, but
/// a stand-in keeps to the usual.
fn without_layout(feed: &Feed) -> Feed {
    match feed {
        Feed::Step(step) => Feed::Step(Step { changes: Vec::new(), ..*step }),
        Feed::Whole(view) => Feed::Whole(Box::new(View {
            token_key: view.token_key.clone(),
            settings: Settings { lease: Timing::default().lease(), ..view.settings },
            layout: Layout { founders: 0, nodes: Default::default(), shards: Vec::new() },
            frontier: Frontier::new(0),
            ..**view
        })),
    }
}

impl StandIn {
    pub fn new(node: NodeId, topology: &Topology) -> StandIn {
        let routes = |index| topology.routes_from(WorkerId { node, index });
        StandIn {
            node,
            uplink: Uplink::new(routes(0), Timing::default()),
            heartbeats: Heartbeats::new(node, routes(u16::MAX), Timing::default()),
            shards: Vec::new(),
            view: None,
            is_admitted: false,
            highest: Version(1),
            has_had_lease: false,
            lapses: 0,
            tend_at: Time::default(),
        }
    }

    pub fn has(&self, link: Link) -> bool {
        self.uplink.has(link) || self.heartbeats.has(link)
    }

    fn join(&self) -> Join {
        let incarnation = Incarnation(nth(0, self.node.0.into()));
        Join {
            worker: WorkerId { node: self.node, index: 0 },
            // Nothing ever connects to a stand-in.
            member: Member { address: ([127, 0, 0, 1], 1).into(), incarnation },
            node_workers: 1,
            zone: None,
            dead: Vec::new(),
            is_blank: true,
            disk: Default::default(),
            seen: None,
            mark: None,
            tails: Vec::new(),
            format: Format::NEWEST,
        }
    }

    pub fn is_serving(&self) -> bool {
        self.is_admitted && self.shards.iter().all(Shard::is_serving)
    }

    pub fn into_sent(self) -> impl Iterator<Item = Sent> {
        self.shards.into_iter().map(|shard| shard.sent)
    }

    /// Takes whatever the uplink's messages do not show.
    pub fn handle_event(&mut self, now: Time, event: &Event, links: &mut Links) {
        self.heartbeats.handle_event(now, event, links);
        if let Event::Closed(link) = *event {
            self.uplink.handle_closed(now, link);
        }
        self.tend_at = now;
    }

    /// Returns whether it was news.
    pub fn handle_message(
        &mut self,
        now: Time,
        link: Link,
        message: &CoordinatorToNode,
        links: &mut Links,
    ) -> anyhow::Result<bool> {
        let had_lease = self.uplink.has_lease(now);
        let seen = match message {
            CoordinatorToNode::Feed(feed) => CoordinatorToNode::Feed(without_layout(feed)),
            other => other.clone(),
        };
        let news = self.uplink.handle_message(now, link, seen, self.view.as_ref(), links);
        match (&news, message) {
            (Some(CoordinatorToNode::Refused(reason)), _) => {
                bail!("the coordinator refused a stand-in: {reason}")
            }
            // A real witness would take a sync's time over it.
            (&Some(CoordinatorToNode::Show(show)), _) => {
                links.send(link, &NodeToCoordinator::Verdict(show, Verdict::Accepted));
            }
            (&Some(CoordinatorToNode::Highest(_, version)), _) => {
                self.highest = self.highest.max(version)
            }
            (Some(CoordinatorToNode::Grant(_)), _) => {
                self.lapses +=
                    u64::from(std::mem::replace(&mut self.has_had_lease, true) && !had_lease);
            }
            (
                Some(CoordinatorToNode::Feed(Feed::Whole(slim))),
                CoordinatorToNode::Feed(Feed::Whole(view)),
            ) => {
                self.follow_whole(view)?;
                self.view = Some(View::clone(slim));
            }
            (Some(CoordinatorToNode::Feed(slim)), CoordinatorToNode::Feed(Feed::Step(step))) => {
                self.view.iter_mut().for_each(|view| view.follow(slim));
                step.changes.iter().try_for_each(|change| self.follow(change))?;
                if step.changes_layout() {
                    self.uplink.send_states_soon();
                }
            }
            _ => {}
        }
        Ok(news.is_some())
    }

    fn follow_whole(&mut self, view: &View) -> anyhow::Result<()> {
        let placements = ShardId::all(view.settings.shards).zip(&view.layout.shards);
        for (id, placement) in
            placements.filter(|(_, placement)| placement.owner == self.node).collect::<Vec<_>>()
        {
            if self.view.is_none() {
                self.shards.push(Shard::new(id, placement));
            }
            self.follow(&Change::Shard(id, placement.clone()))?;
        }
        self.is_admitted = view.layout.member(self.join().worker).is_some();
        self.commit(&view.frontier.cut);
        Ok(())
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
            Change::Shard(..) | Change::Forget(_) | Change::Restore(_) | Change::Format(_) => {}
        }
        Ok(())
    }

    fn commit(&mut self, cut: &Cut) {
        self.shards.iter_mut().for_each(|shard| shard.versions.commit(cut[shard.id], drop));
    }

    /// Seals what is due, takes more operations, and says whatever there is to say.
    pub fn tend(&mut self, now: Time, plan: &Plan, links: &mut Links) {
        self.tend_at = now + TEND_EVERY;
        self.heartbeats.tick(now, vec![0], links);
        for link in self.uplink.tick(now, links) {
            links.send(link, &NodeToCoordinator::Join(self.join()));
        }
        if self.uplink.poll_report_again() {
            self.shards.iter_mut().for_each(|shard| shard.versions.report_again());
        }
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
            let due = shard.collect_reports(now, plan, &mut self.uplink);
            self.tend_at = due.into_iter().fold(self.tend_at, Time::min);
        }
        self.send_progress_report(now, plan, links);
        let deadlines = [self.uplink.next_deadline(), self.heartbeats.next_deadline()];
        self.tend_at = deadlines.into_iter().flatten().fold(self.tend_at, Time::min);
    }

    fn send_progress_report(&mut self, now: Time, plan: &Plan, links: &mut Links) -> Option<()> {
        let is_all_reported = self.shards.iter().all(|shard| shard.writing.is_empty());
        let (highest, nodes) = (self.highest, plan.workers);
        let progress = Progress { highest, is_all_reported, is_urgent: false, nodes };
        let (mut progress_report, needs_states) =
            self.uplink.poll_progress_report(now, self.view.as_ref()?, progress)?;
        if needs_states && self.is_admitted {
            progress_report.states = self.shards.iter().map(|shard| shard.state(now)).collect();
        }
        for ShardReport { shard, report, .. } in &progress_report.reports {
            let shard = self.shards.iter_mut().find(|it| it.id == *shard).expect("it is its own");
            shard.sent.times.reach(report.through, plan.micros(now));
            if report.needs > report.after && shard.sent.used.last() < Some(&report.needs) {
                shard.sent.used.push(report.needs);
            }
        }
        self.uplink.send_progress_report(now, progress_report, links);
        Some(())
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
    fn collect_reports(&mut self, now: Time, plan: &Plan, uplink: &mut Uplink) -> Option<Time> {
        let is_stalled = plan.is_stalled(self.id);
        while let Some(&(offset, _)) = self.writing.front().filter(|w| !is_stalled && w.1 <= now) {
            self.persisted = offset;
            self.writing.pop_front();
        }
        while let Some(mut report) = self.versions.poll_report(|at| at.offset <= self.persisted) {
            if report.needs > report.after {
                report.deps = plan.pattern.deps(plan.shards, self.id, report.needs);
            }
            uplink.add_report(
                now,
                ShardReport { shard: self.id, epoch: self.placement.epoch, report },
            );
        }
        let written_at = self.writing.front().filter(|_| !is_stalled).map(|&(_, at)| at);
        written_at.into_iter().chain(self.versions.seal_due(CHECKPOINT)).min()
    }

    /// Its numbers are about as long as those of a real shard at full load.
    fn state(&self, now: Time) -> ShardState {
        let nodes = self.placement.copies.iter().copied();
        let copy = |node| CopyStatus { node, state: CopyState::Current, lag_bytes: BLOCK_BYTES };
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
