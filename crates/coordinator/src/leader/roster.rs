//! The processes that have joined the leader, and who among them has been failing too often.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::{NodeId, Position, ShardId, Time};
use tidemark_membership::{FailureDetector, Leases};
use tidemark_proto::{Join, Layout, Link, Member, ProgressReport, Revision, View, WorkerId};

/// A worker uses up to three links, and the leader may not have heard that it has left others.
const MAX_LINKS: usize = 4;
/// A worker's failures are forgotten once it has not failed for this long.
const STRIKES_LAST: Duration = Duration::from_secs(30);
/// This many failures cause no wait. Each further one doubles the worker's wait, up to a limit.
const FREE_STRIKES: u32 = 2;
const FIRST_PENALTY: Duration = Duration::from_millis(250);
const MAX_PENALTY: Duration = Duration::from_secs(4);

/// What a new leader learned as a standby, and need not wait to learn again.
pub struct Handover {
    pub detector: FailureDetector,
    /// When it first saw the revision that it claimed. Every lease of an earlier leader's was asked
    /// for before some swap began, and each swap moves the revision, so all were asked for by then.
    pub leases_asked_by: Time,
}

#[derive(Default)]
pub(super) struct Presence {
    /// From the newest process to join as this worker.
    pub join: Option<Join>,
    /// To that process, oldest first.
    pub links: Vec<Link>,
    /// Whether that process has answered its welcome. A join alone may be a dead one's, come late.
    pub has_answered: bool,
    /// The number of the newest progress report that has come from it.
    pub last_progress_report: u64,
    pub is_stopping: bool,
    /// Its count of the work done on loads, and when that last changed.
    work_done: (u64, Time),
    /// Its preloads that are over, each with the position that it loaded unless it failed.
    pub preloaded: Vec<(ShardId, Option<Position>)>,
    /// The first revision that records that process.
    pub admitted: Revision,
    strikes: u32,
    struck_at: Time,
    barred_until: Time,
}

pub(super) struct Roster {
    pub workers: BTreeMap<WorkerId, Presence>,
    pub detector: FailureDetector,
    pub leases: Leases,
}

impl Roster {
    pub fn new(
        view: &View,
        Handover { mut detector, leases_asked_by }: Handover,
        now: Time,
    ) -> Roster {
        detector.begin_leading(now, view.settings.timing());
        Roster {
            workers: BTreeMap::new(),
            detector,
            leases: Leases::inherit(view, leases_asked_by),
        }
    }

    pub fn links(&self) -> impl Iterator<Item = Link> + '_ {
        self.workers.values().flat_map(|presence| &presence.links).copied()
    }

    pub fn links_of(&self, worker: WorkerId) -> impl Iterator<Item = Link> + '_ {
        self.workers.get(&worker).into_iter().flat_map(|presence| &presence.links).copied()
    }

    fn workers_of(&self, node: NodeId) -> impl Iterator<Item = &Presence> {
        let workers = WorkerId { node, index: 0 }..=WorkerId { node, index: u16::MAX };
        self.workers.range(workers).map(|(_, presence)| presence)
    }

    pub fn links_to(&self, node: NodeId) -> Vec<Link> {
        self.workers_of(node).flat_map(|presence| &presence.links).copied().collect()
    }

    /// Whether every worker of the node has been told to stop.
    pub fn is_stopping(&self, node: NodeId) -> bool {
        self.workers_of(node).map(|presence| presence.is_stopping).min().unwrap_or(false)
    }

    /// Whether the process that is joining has another link already.
    pub fn is_connected(&self, join: &Join) -> bool {
        self.workers.get(&join.worker).is_some_and(|presence| {
            !presence.links.is_empty()
                && presence.join.as_ref().is_some_and(|earlier| earlier.member == join.member)
        })
    }

    /// Returns the links that this one replaces.
    pub fn join(&mut self, link: Link, join: Join) -> Vec<Link> {
        join.dead.iter().for_each(|&dead| self.leases.note_dead(dead));
        let is_connected = self.is_connected(&join);
        let presence = self.workers.entry(join.worker).or_default();
        if !is_connected {
            (presence.has_answered, presence.last_progress_report, presence.is_stopping) =
                (false, 0, false);
        }
        presence.join = Some(join);
        presence.links.retain(|&other| other != link);
        let kept = if is_connected { MAX_LINKS - 1 } else { 0 };
        let replaced = presence.links.drain(..presence.links.len().saturating_sub(kept)).collect();
        presence.links.push(link);
        replaced
    }

    pub fn handle_closed(&mut self, link: Link, worker: WorkerId) {
        self.workers.entry(worker).and_modify(|it| it.links.retain(|&open| open != link));
    }

    /// Returns the process that sent it, and whether it is the first from that process.
    pub fn note_progress_report(
        &mut self,
        now: Time,
        worker: WorkerId,
        it: &ProgressReport,
    ) -> (Member, bool) {
        self.detector.note_worker(now, worker);
        let presence = self.workers.get_mut(&worker).expect("it has joined");
        (presence.last_progress_report, presence.is_stopping) = (it.number, it.is_stopping);
        if let Some(count) = it.work_done.filter(|&count| count != presence.work_done.0) {
            presence.work_done = (count, now);
        }
        let member = presence.join.as_ref().expect("a link comes with a join").member;
        self.leases.note_worldline(member.incarnation, it.worldline);
        (member, !std::mem::replace(&mut presence.has_answered, true))
    }

    pub fn review(&mut self, now: Time, layout: &Layout) {
        self.detector.review(now, layout.nodes.values().filter(|node| !node.is_draining).count());
    }

    /// What came of its preload of the shard, if that is over.
    pub fn preloaded(&self, worker: WorkerId, shard: ShardId) -> Option<Option<Position>> {
        self.workers.get(&worker)?.preloaded.iter().find(|(it, _)| *it == shard).map(|it| it.1)
    }

    /// When its loads were last seen to make progress.
    pub fn worked_at(&self, worker: WorkerId) -> Time {
        self.workers.get(&worker).map_or(Time::default(), |presence| presence.work_done.1)
    }

    /// The presence of the process that `layout` records as this worker, if that one has joined.
    pub fn admitted(&self, layout: &Layout, worker: WorkerId) -> Option<&Presence> {
        let presence = self.workers.get(&worker)?;
        (layout.member(worker) == Some(presence.join.as_ref()?.member)).then_some(presence)
    }

    /// Whether it is connected, talking, and willing to take shards.
    pub fn is_up(&self, now: Time, layout: &Layout, worker: WorkerId) -> bool {
        self.admitted(layout, worker).is_some_and(|presence| {
            !presence.links.is_empty()
                && !presence.is_stopping
                && self.detector.is_talking(now, worker)
        })
    }

    /// Notes that a worker has cost the cluster a rollback.
    pub fn strike(&mut self, now: Time, worker: WorkerId) {
        let presence = self.workers.entry(worker).or_default();
        let earlier = if now - presence.struck_at < STRIKES_LAST { presence.strikes } else { 0 };
        (presence.strikes, presence.struck_at) = (earlier + 1, now);
    }

    /// Gives a worker no shard for a while, because it is expected to fail.
    pub fn bar(&mut self, worker: WorkerId, until: Time) {
        self.workers.entry(worker).or_default().barred_until = until;
    }

    /// Whether a worker is not barred and, if it keeps failing, has waited for `times` its penalty.
    pub fn has_sat_out(&self, now: Time, worker: WorkerId, times: u32) -> bool {
        self.workers.get(&worker).is_none_or(|presence| {
            now >= presence.barred_until
                && presence.strikes.checked_sub(FREE_STRIKES + 1).is_none_or(|doublings| {
                    let penalty = (FIRST_PENALTY * (1 << doublings.min(16))).min(MAX_PENALTY);
                    now - presence.struck_at >= penalty * times
                })
        })
    }
}
