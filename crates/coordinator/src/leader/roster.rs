//! Who is alive, who may still be answering, and who has been failing too often.
//!
//! Whether a worker may still be answering is a question of safety, and its lease settles it. Whether to
//! give up on it is one of policy, which goes by the [`Evidence`] that is gathered here.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_dpr::probe::planted;
use tidemark_dpr::{Incarnation, NodeId, Time, WorldLine};
use tidemark_proto::{
    Join, Layout, Link, Member, ProgressReport, Revision, Settings, View, WorkerId, WorkerMemory,
    Zones,
};

use super::health::evidence::{Evidence, Excuse};

/// A leader that goes this long between two looks at its workers was itself held up.
const OWN_PAUSE: Duration = Duration::from_millis(150);
/// How long a leader that hears from under half the nodes assumes that the fault is its own.
const ISOLATION_TIMEOUT: Duration = Duration::from_secs(10);
/// How long workers get to reconnect once that ends.
const RECONNECT_GRACE: Duration = Duration::from_secs(1);
/// However long a worker has been silent, it gets this part of a lease to answer a new leader.
const WELCOME_SHARE_OF_LEASE: u32 = 4;
/// A worker that has not failed for this long starts with a clean sheet.
const STRIKES_LAST: Duration = Duration::from_secs(30);
/// Failures that cost a worker nothing. Each after them doubles its wait, up to the most.
const FREE_STRIKES: u32 = 2;
const FIRST_PENALTY: Duration = Duration::from_millis(250);
const MAX_PENALTY: Duration = Duration::from_secs(4);

/// When a coordinator, leading or not, last heard from each worker by any link.
pub type SignsOfLife = BTreeMap<WorkerId, Time>;

/// The nodes that have given a sign of life `within` this long.
pub fn nodes_heard(signs: &SignsOfLife, now: Time, within: Duration) -> BTreeSet<NodeId> {
    signs.iter().filter(|&(_, &at)| now - at < within).map(|(worker, _)| worker.node).collect()
}

/// What a new leader learned as a standby, and need not wait to learn again.
#[derive(Clone, Copy)]
pub struct Vigil {
    /// Since when it has listened for signs of life.
    pub began: Time,
    /// Every lease of an earlier leader's was asked for by then. It is when the witnesses
    /// [were last asked](crate::witnesses::Lull) for one, or else when they had accepted the claim.
    pub leases_asked_by: Time,
}

#[derive(Default)]
pub(super) struct Presence {
    pub link: Option<Link>,
    /// From the newest process to join as this worker.
    pub join: Option<Join>,
    /// Whether that process has answered its welcome. A join alone may be a dead one's, come late.
    pub has_answered: bool,
    /// When its event loop last spoke.
    pub heard: Time,
    /// Its latest sign of life, as of the last look.
    alive: Time,
    /// When it was last heard of by way of a standby.
    pub detoured: Option<Time>,
    /// When its supervisor last said that freeing a dead process's memory has made progress lately.
    pub freeing_at: Option<Time>,
    pub is_stopping: bool,
    /// Whether a session has waited through it for one of the last few versions.
    has_waiters: bool,
    /// Since when it has said that its link is too slow to bring a lease.
    pub slow_since: Option<Time>,
    /// Whether it is still trying other relays for a better one.
    pub is_rerouting: bool,
    /// Whether its grants come too late to be of use, through whoever's fault.
    lacks_lease: bool,
    pub disk_failing_for: Duration,
    pub is_disk_stalled: bool,
    pub memory: Option<WorkerMemory>,
    /// Its count of the work done on loads, and when that last changed.
    pub work_done: (u64, Time),
    /// The first revision that records that process.
    pub admitted: Revision,
    strikes: u32,
    struck_at: Time,
}

impl Presence {
    pub fn note_link(&mut self, now: Time, is_slow: bool) {
        self.slow_since = is_slow.then(|| self.slow_since.unwrap_or(now));
    }
}

/// Until `until`, some process may be answering in `worldline` or a later one.
#[derive(Clone, Copy)]
struct Lease {
    until: Time,
    worldline: WorldLine,
}

pub(super) struct Roster {
    pub workers: BTreeMap<WorkerId, Presence>,
    /// Which worker each of their newest processes is.
    processes: BTreeMap<Incarnation, WorkerId>,
    /// The supervisor that was last found running a node at the same time as another.
    pub turned_away: BTreeMap<NodeId, Incarnation>,
    /// When each supervisor that replaces workers without loss was last heard, as of the last look.
    supervisors: BTreeMap<NodeId, Time>,
    /// `None` stands for processes that were taken off the record before their leases ran out.
    leases: BTreeMap<Option<Incarnation>, Lease>,
    /// A lease as the coordinator counts it, with room for clocks that run at different rates.
    lease: Duration,
    /// Silence before this is not held against anyone.
    amnesty: Time,
    began: Time,
    /// When the leader last came back from being held up.
    resumed_at: Time,
    looked_at: Time,
    isolated_since: Option<Time>,
    /// When it last heard too few. Until then a slow link said nothing about the worker at its end.
    isolated_at: Time,
    /// Whether most nodes would be heard if slow links counted.
    are_most_linked: bool,
    /// Whether another node can take a lost one's shards.
    has_copies: bool,
}

impl Roster {
    pub fn new(view: &View, vigil: Vigil, now: Time) -> Roster {
        let lease = view.settings.lease + view.settings.lease / 8;
        let inherited =
            Lease { until: vigil.leases_asked_by + lease, worldline: view.frontier.fenced };
        let members = view.layout.members().map(|(_, member)| Some(member.incarnation));
        let has_unknown = view.frontier.fenced < view.frontier.worldline
            || view.layout.forgotten_owners().next().is_some();
        let unknown = has_unknown.then_some(None);
        let leases = members.chain(unknown).map(|holder| (holder, inherited)).collect();
        Roster {
            workers: BTreeMap::new(),
            processes: BTreeMap::new(),
            turned_away: BTreeMap::new(),
            supervisors: BTreeMap::new(),
            leases,
            lease,
            amnesty: vigil.began,
            began: now,
            resumed_at: now,
            looked_at: now,
            isolated_since: None,
            isolated_at: Time::default(),
            are_most_linked: false,
            has_copies: view.settings.copies > 1,
        }
    }

    pub fn links(&self) -> impl Iterator<Item = Link> + '_ {
        self.workers.values().filter_map(|presence| presence.link)
    }

    /// The same links. Each write takes tens of microseconds, so the last worker hears much later.
    pub fn links_of_waiters_first(&self) -> impl Iterator<Item = Link> + '_ {
        let those = |is_so| self.workers.values().filter(move |it| it.has_waiters == is_so);
        those(true).chain(those(false)).filter_map(|presence| presence.link)
    }

    pub fn workers_of(&self, node: NodeId) -> impl Iterator<Item = &Presence> {
        let workers = WorkerId { node, index: 0 }..=WorkerId { node, index: u16::MAX };
        self.workers.range(workers).map(|(_, presence)| presence)
    }

    pub fn links_to(&self, node: NodeId) -> Vec<Link> {
        self.workers_of(node).filter_map(|presence| presence.link).collect()
    }

    /// Whether every worker of the node has been told to stop.
    pub fn is_stopping(&self, node: NodeId) -> bool {
        self.workers_of(node).map(|presence| presence.is_stopping).min().unwrap_or(false)
    }

    /// Whether any worker of the node has said that it is stopping, and has not been replaced.
    pub fn is_any_stopping(&self, node: NodeId) -> bool {
        self.workers_of(node).any(|presence| presence.is_stopping)
    }

    /// The workers that are stopping and still connected.
    pub fn stopping(&self) -> impl Iterator<Item = (WorkerId, Link)> + '_ {
        let stopping = self.workers.iter().filter(|(_, presence)| presence.is_stopping);
        stopping.filter_map(|(&worker, presence)| Some((worker, presence.link?)))
    }

    /// Returns the link that this one replaces.
    pub fn join(&mut self, now: Time, link: Link, join: Join) -> Option<Link> {
        for &dead in &join.dead {
            self.leases.remove(&Some(dead));
        }
        let presence = self.workers.entry(join.worker).or_default();
        presence.join.iter().for_each(|old| _ = self.processes.remove(&old.member.incarnation));
        self.processes.insert(join.member.incarnation, join.worker);
        // A process that is stopping may join again, as when its relay has stopped first.
        let is_same = presence.join.as_ref().is_some_and(|it| it.member == join.member);
        presence.is_stopping &= is_same;
        presence.slow_since.take_if(|_| !is_same);
        presence.disk_failing_for *= u32::from(is_same);
        // A process whose reports never arrive joins over and over, and that is no work done.
        if !is_same || presence.has_answered || planted("every join is a sign of work") {
            presence.heard = now;
        }
        (presence.join, presence.has_answered) = (Some(join), false);
        presence.link.replace(link).filter(|&replaced| replaced != link)
    }

    pub fn handle_closed(&mut self, link: Link, worker: WorkerId) {
        if let Some(presence) = self.workers.get_mut(&worker) {
            presence.link.take_if(|open| *open == link);
        }
    }

    /// Returns the process and whether this is its first report, unless the link has been replaced.
    pub fn note_progress_report(
        &mut self,
        now: Time,
        link: Link,
        worker: WorkerId,
        report: &ProgressReport,
    ) -> Option<(Member, bool)> {
        let presence = self.workers.get_mut(&worker).filter(|it| it.link == Some(link))?;
        (presence.heard, presence.is_stopping) = (now, report.is_stopping);
        presence.note_link(now, report.is_link_slow);
        (presence.is_rerouting, presence.lacks_lease) = (report.is_rerouting, report.lacks_lease);
        presence.is_disk_stalled = report.is_disk_stalled;
        presence.memory = report.memory.or(presence.memory);
        presence.disk_failing_for = report.disk_failing_for.unwrap_or(presence.disk_failing_for);
        presence.has_waiters = report.awaited.next().next() >= report.highest;
        if let Some(count) = report.work_done.filter(|&count| count != presence.work_done.0) {
            presence.work_done = (count, now);
        }
        let member = presence.join.as_ref().expect("a link comes with a join").member;
        let is_first = !std::mem::replace(&mut presence.has_answered, true);
        self.note_worldline(member.incarnation, report.worldline);
        Some((member, is_first))
    }

    /// The grant follows the view on the worker's link, so it is good only from `worldline` on.
    pub fn grant(&mut self, holder: Incarnation, asked_at: Time, worldline: WorldLine) {
        let until = asked_at + self.lease;
        let lease = self.leases.entry(Some(holder)).or_insert(Lease { until, worldline });
        lease.until = lease.until.max(until);
    }

    fn note_worldline(&mut self, holder: Incarnation, worldline: WorldLine) {
        if let Some(lease) = self.leases.get_mut(&Some(holder)) {
            lease.worldline = lease.worldline.max(worldline);
        }
    }

    /// The oldest world-line in which any process could still answer.
    pub fn fenced(&mut self, now: Time, announced: WorldLine) -> WorldLine {
        self.leases.retain(|_, lease| now < lease.until);
        self.leases.values().map(|lease| lease.worldline).fold(announced, WorldLine::min)
    }

    /// Works out whether silence is the workers' fault or the leader's. Call it often.
    ///
    /// It is the leader's if under half the nodes are heard, or just half and `is_half_enough` denies that
    /// those will do. The same goes if one large zone is missing. A worker is not heard if its link is too slow for a lease, or it cannot make one.
    pub fn look(
        &mut self,
        now: Time,
        at_work: &BTreeSet<NodeId>,
        zones: &Zones,
        signs: &SignsOfLife,
        is_half_enough: impl FnOnce(&BTreeSet<NodeId>) -> bool,
    ) {
        for (&worker, &at) in signs {
            if worker == WorkerId::supervisor(worker.node) {
                self.supervisors.insert(worker.node, at);
            } else {
                self.workers.entry(worker).or_default().alive = at;
            }
        }
        if now - std::mem::replace(&mut self.looked_at, now) > OWN_PAUSE.min(self.lease / 2) {
            (self.amnesty, self.resumed_at) = (self.amnesty.max(now), now);
        }
        let recent =
            self.workers.iter().filter(|(_, p)| p.join.is_some() && now - p.alive < self.lease / 2);
        let linked = recent.filter(|(_, p)| {
            p.link.is_some() || now - p.heard < Excuse::MachineIsUp.lasts(self.lease)
        });
        let prompt = linked.clone().filter(|(_, p)| p.slow_since.is_none());
        let heard: BTreeSet<NodeId> = prompt.map(|(worker, _)| worker.node).collect();
        let nodes = at_work.len();
        let linked: BTreeSet<NodeId> = linked.map(|(worker, _)| worker.node).collect();
        self.are_most_linked = linked.len() * 2 > nodes;
        let may_be_enough =
            || heard.len() * 2 == nodes || is_all_but_a_zone(at_work, zones, &heard);
        if heard.len() * 2 > nodes || (may_be_enough() && is_half_enough(&heard)) {
            self.isolated_since = None;
        } else if now - *self.isolated_since.get_or_insert(now) < ISOLATION_TIMEOUT {
            self.amnesty = now + RECONNECT_GRACE;
        }
        if !self.hears_enough() {
            self.isolated_at = now;
        }
    }

    pub fn hears_enough(&self) -> bool {
        self.isolated_since.is_none()
    }

    /// Whether it hears too few only because their links are slow.
    pub fn is_slowed(&self) -> bool {
        !self.hears_enough() && self.are_most_linked
    }

    pub fn is_link_slow(&self, worker: WorkerId) -> bool {
        self.workers.get(&worker).is_some_and(|presence| presence.slow_since.is_some())
    }

    pub fn lacks_lease(&self, worker: WorkerId) -> bool {
        self.workers.get(&worker).is_some_and(|presence| presence.lacks_lease)
    }

    /// Whether its link has been too slow for so long that another node should have its shards.
    pub fn is_out_of_reach(&self, now: Time, worker: WorkerId) -> bool {
        self.evidence(now, worker).slowness().is_overdue(self.lease)
    }

    pub fn isolated_for(&self, now: Time) -> Duration {
        now - self.isolated_since.unwrap_or(now)
    }

    pub fn silent_for(&self, now: Time, worker: WorkerId) -> Duration {
        let heard = self.workers.get(&worker).map_or(Time::default(), |presence| presence.heard);
        now - heard.max(self.amnesty).max(self.began)
    }

    /// How long the leader has listened for it in vain, whether or not it has heard other nodes.
    pub fn unheard_for(&self, now: Time, worker: WorkerId) -> Duration {
        let heard = self.workers.get(&worker).map_or(Time::default(), |presence| presence.heard);
        now - heard.max(self.resumed_at)
    }

    /// How long the leader has listened in vain for any process of the node.
    pub fn machine_silent_for(&self, now: Time, node: NodeId) -> Duration {
        let signs = self.workers_of(node).map(|presence| presence.alive);
        now - signs.chain(self.supervisors.get(&node).copied()).fold(self.resumed_at, Time::max)
    }

    /// The same for its workers alone. A supervisor that can start none is of no use.
    pub fn workers_silent_for(&self, now: Time, node: NodeId) -> Duration {
        now - self.workers_of(node).map(|presence| presence.alive).fold(self.resumed_at, Time::max)
    }

    /// When its loads were last seen to make progress.
    pub fn worked_at(&self, worker: WorkerId) -> Time {
        self.workers.get(&worker).map_or(Time::default(), |presence| presence.work_done.1)
    }

    fn evidence(&self, now: Time, worker: WorkerId) -> Evidence {
        let presence = self.workers.get(&worker);
        let alive = presence.map_or(Time::default(), |presence| presence.alive);
        let may_be_replaced =
            |it: &&Presence| !it.is_rerouting && self.has_copies && self.hears_enough();
        let slow_since = presence.filter(may_be_replaced).and_then(|it| it.slow_since);
        Evidence {
            loop_silent_for: self.silent_for(now, worker),
            process_silent_for: now - alive.max(self.amnesty),
            link_slow_for: now - slow_since.unwrap_or(now).max(self.amnesty).max(self.isolated_at),
            is_being_freed: self.is_being_freed(now, worker),
            is_supervised: self.is_supervised(now, worker.node),
            is_machine_heard: !self.is_fading(now, worker),
        }
    }

    /// Whether it is not worth waiting for.
    pub fn is_lost(&self, now: Time, worker: WorkerId) -> bool {
        now - self.began >= self.lease / WELCOME_SHARE_OF_LEASE
            && self.evidence(now, worker).is_lost(self.lease)
    }

    /// Whether it has died, and freeing its memory has made progress lately enough to wait for a successor.
    pub fn is_being_freed(&self, now: Time, worker: WorkerId) -> bool {
        let freeing_at = self.workers.get(&worker).and_then(|presence| presence.freeing_at);
        freeing_at.is_some_and(|at| now - at <= Excuse::MachineIsUp.lasts(self.lease))
    }

    /// Any shard may depend on what such a worker ran, which only its successor can commit.
    pub fn is_any_being_freed(&self, now: Time) -> bool {
        self.workers.keys().any(|&worker| self.is_being_freed(now, worker))
    }

    /// Whether nothing at all has come from its machine for half a lease.
    pub fn is_fading(&self, now: Time, worker: WorkerId) -> bool {
        !self.is_node_talking(now, worker.node) && !self.is_detouring(now, worker)
    }

    /// Whether every worker of the node has lost its link, or missed a heartbeat. It may not be fading yet.
    /// One that has only joined counts as missing, since its first report may show that it has restarted.
    pub fn is_missing(&self, now: Time, node: NodeId) -> bool {
        let mut linked = self.workers_of(node).filter(|it| it.link.is_some() && it.has_answered);
        !linked.any(|it| now - it.alive.max(it.heard) < self.lease / 3)
    }

    pub fn is_node_talking(&self, now: Time, node: NodeId) -> bool {
        self.workers_of(node).any(|presence| now - presence.alive < self.lease / 2)
            || self.is_supervised(now, node)
    }

    fn is_supervised(&self, now: Time, node: NodeId) -> bool {
        self.supervisors.get(&node).is_some_and(|&at| now - at < self.lease / 2)
    }

    /// Only the path from its machine to the leader's is down, and such a stall seldom lasts.
    fn is_detouring(&self, now: Time, worker: WorkerId) -> bool {
        let detoured = self.workers.get(&worker).and_then(|presence| presence.detoured);
        detoured.is_some_and(|at| now - at < self.lease / 2)
    }

    /// The presence of the process that `layout` records as this worker, if that one has joined.
    pub fn admitted(&self, layout: &Layout, worker: WorkerId) -> Option<&Presence> {
        let presence = self.workers.get(&worker)?;
        (layout.member(worker) == Some(presence.join.as_ref()?.member)).then_some(presence)
    }

    /// The worker that this process has joined as, unless another has since.
    pub fn worker_of(&self, process: Incarnation) -> Option<WorkerId> {
        self.processes.get(&process).copied()
    }

    /// Whether it is connected, talking, and willing to take shards.
    pub fn is_up(&self, now: Time, layout: &Layout, worker: WorkerId) -> bool {
        self.admitted(layout, worker).is_some_and(|presence| {
            // A join that a standby kept counts as heard when it takes over, however old it is.
            let is_talking = now - presence.alive < self.lease
                && now - presence.heard < Settings::grace_of(self.lease);
            let is_prompt = presence.slow_since.is_none();
            presence.link.is_some() && !presence.is_stopping && is_talking && is_prompt
        })
    }

    /// Whether any worker is not up, apart from those of nodes that are being drained.
    pub fn is_any_away(&self, now: Time, layout: &Layout) -> bool {
        layout.members().any(|(worker, _)| {
            !layout.nodes[&worker.node].is_draining && !self.is_up(now, layout, worker)
        })
    }

    /// Notes that a worker has cost the cluster a rollback.
    pub fn strike(&mut self, now: Time, worker: WorkerId) {
        let presence = self.workers.entry(worker).or_default();
        let earlier = if now - presence.struck_at < STRIKES_LAST { presence.strikes } else { 0 };
        (presence.strikes, presence.struck_at) = (earlier + 1, now);
    }

    /// Whether a worker that keeps failing has sat out `times` its penalty.
    pub fn has_sat_out(&self, now: Time, worker: WorkerId, times: u32) -> bool {
        self.workers.get(&worker).is_none_or(|presence| {
            presence.strikes.checked_sub(FREE_STRIKES + 1).is_none_or(|doublings| {
                let penalty = (FIRST_PENALTY * (1 << doublings.min(16))).min(MAX_PENALTY);
                now - presence.struck_at >= penalty * times
            })
        })
    }
}

/// Whether there are enough zones, and every node that is not `heard` is in the same one.
fn is_all_but_a_zone(at_work: &BTreeSet<NodeId>, zones: &Zones, heard: &BTreeSet<NodeId>) -> bool {
    let missing: BTreeSet<_> = at_work.difference(heard).map(|&it| zones.of(it)).collect();
    let others: BTreeSet<_> = heard.iter().map(|&it| zones.of(it)).collect();
    missing.len() == 1 && others.difference(&missing).flatten().count() + 1 >= Zones::ENOUGH
}
