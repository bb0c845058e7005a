//! Machines that are alive but *sick*: they keep pausing, lose packets, or answer slowly.
//!
//! Each worker's heartbeat adds up how long it has waited for answers in the last sixteen leases. A
//! machine is sick once that *lateness* is over two leases, and four times the median machine's. So a
//! cluster that is slow everywhere blames nobody. It is also sick once it has twice cost a rollback by
//! its silence and come back, or once by a link too slow for a lease, and while its
//! [probes](super::probes) of the leader are lost.
//!
//! A full network makes a machine late too. Its workers then throttle their clients, which cures most of that,
//! and they stop if it does not. So what a machine is late by in the first seconds of a throttle is forgiven.
//! But one that goes on throttling, where others do as much work without, is *weak*. That is a sickness too,
//! since sessions that use every shard would all wait for it.
//!
//! A worker that has only one hearer cannot tell whose fault its lateness is. So that does not count if a
//! worker that has several finds the same hearer slow.
//!
//! Its shards then move to their other copies, a few machines at a time. That becomes a rollback only if it
//! takes too long, and the machine is cut off or an owner is silent for a lease. It *stays
//! out* until it has been well for a time that doubles with each relapse. It keeps any shard or copy that
//! no other node can take.
//!
//! With the default lease, the limit is 1.2 s of lateness in ten seconds, a lost packet counts as 150 ms,
//! and the two silences must fall within ten minutes.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Incarnation, NodeId, Time};
use tidemark_proto::{Lateness, View, WorkerId};

use super::evidence::{Excuse, Lapse};
use super::timeouts::{
    FIRST_STAY, HURRY_FOR, LAPSE_LASTS, MAX_DOUBLINGS, REMEMBERED, REPORT_LASTS, SICK_ABOVE,
    THROTTLE_SETTLES, THROTTLED_SICK_ABOVE, THROTTLING_SICK_ABOVE, UNHEARD_SICK_ABOVE,
};
use crate::leader::heard::Heard;
use crate::leader::roster::Roster;

const TIMES_THE_MEDIAN: u32 = 4;
/// The rest must carry the load of those that are out.
const NODES_FOR_EACH_OUT: usize = 3;
/// Moves add load, which could make more machines late. So only this share are emptied at once, or a few.
const NODES_FOR_EACH_LEAVING: usize = 50;
const FEW_LEAVING: usize = 3;
/// If more machines than this share throttle, the cluster is full, and none is weak.
const NODES_FOR_EACH_WEAK: usize = 8;
/// A machine that does more than this much of the median's work has a busy shard, which would fill any other.
const WEAK_WORK_PERCENT: u64 = 150;

struct Stay {
    began: Time,
    until: Time,
    doublings: u32,
    /// Whether it has cost a rollback. No stay evicts twice.
    has_failed: bool,
}

struct Report {
    at: Time,
    total: Duration,
    only_hearer: Option<SocketAddr>,
}

/// A machine's latest spell of throttling.
struct Throttle {
    began: Time,
    seen_at: Time,
    forgiven: Duration,
}

pub struct Sickness {
    lease: Duration,
    /// When this leader began.
    since: Time,
    /// Of the workers that have any to speak of.
    lateness: BTreeMap<WorkerId, Report>,
    /// With when a worker last found each slow.
    slow_hearers: BTreeMap<SocketAddr, Time>,
    /// The nodes that were sick at the last review.
    sick: Vec<NodeId>,
    /// Those of them that were cut off.
    cut_off: Vec<NodeId>,
    stays: BTreeMap<NodeId, Stay>,
    /// When each node last cost a rollback by its silence, and the run of its supervisor.
    silences: BTreeMap<NodeId, (Time, Incarnation)>,
    throttles: BTreeMap<NodeId, Throttle>,
}

impl Sickness {
    pub fn new(lease: Duration, since: Time) -> Sickness {
        let (lateness, slow_hearers, sick, cut_off, stays, silences, throttles) =
            Default::default();
        Sickness { lease, since, lateness, slow_hearers, sick, cut_off, stays, silences, throttles }
    }

    pub fn handle_lateness(&mut self, now: Time, worker: WorkerId, lateness: Lateness) {
        let Lateness { total, only_hearer, slow_hearers } = lateness;
        for hearer in slow_hearers {
            // A new leader gets the reports of a fault that is under way in any order.
            let is_news = self.slow_hearers.insert(hearer, now).is_none();
            if is_news && !planted("excuse only later reports") {
                self.lateness.retain(|_, report| report.only_hearer != Some(hearer));
            }
        }
        let is_hearers_fault = only_hearer.is_some_and(|it| self.slow_hearers.contains_key(&it))
            && !planted("blame a worker for its only hearer");
        if !is_hearers_fault && !total.is_zero() {
            self.lateness.insert(worker, Report { at: now, total, only_hearer });
        }
    }

    pub fn note_throttle(&mut self, now: Time, node: NodeId) {
        if !planted("blame a machine that throttles") {
            let fresh = Throttle { began: now, seen_at: now, forgiven: Duration::ZERO };
            let throttle = self.throttles.entry(node).or_insert(fresh);
            if now - std::mem::replace(&mut throttle.seen_at, now) > self.lease * REPORT_LASTS {
                throttle.began = now;
            }
        }
    }

    /// How late the machine may be, now that it has been late for so long.
    fn limit(&mut self, now: Time, node: NodeId, lateness: Duration, are_heard: bool) -> Duration {
        let lease = self.lease;
        let Some(throttle) = self.throttles.get_mut(&node) else {
            return lease * if are_heard { SICK_ABOVE } else { UNHEARD_SICK_ABOVE };
        };
        let is_throttling = now - throttle.seen_at < lease;
        let is_settling = is_throttling && now - throttle.began < lease * THROTTLE_SETTLES;
        throttle.forgiven = if is_settling { lateness } else { throttle.forgiven.min(lateness) };
        // The heartbeat forgets those lapses in the end, and newer ones must not take their place.
        let remembered = (throttle.began + lease * (THROTTLE_SETTLES + LAPSE_LASTS)) - now;
        throttle.forgiven.min(remembered)
            + lease * if is_throttling { THROTTLING_SICK_ABOVE } else { THROTTLED_SICK_ABOVE }
    }

    fn review_throttles(&mut self, now: Time, view: &View, heard: &[Heard]) {
        let (lease, layout) = (self.lease, &view.layout);
        self.throttles.retain(|_, it| now - it.seen_at < lease * LAPSE_LASTS);
        let throttling = self.throttles.iter().filter(|(_, it)| now - it.seen_at < lease);
        let lasting =
            throttling.clone().filter(|(_, it)| now - it.began > lease * THROTTLE_SETTLES);
        let lasting: Vec<_> = lasting.map(|(&node, _)| node).collect();
        if lasting.is_empty() || throttling.count() > layout.nodes.len() / NODES_FOR_EACH_WEAK {
            return;
        }
        let mut work = BTreeMap::<NodeId, u64>::new();
        for (placement, heard) in layout.shards.iter().zip(heard) {
            let load = heard.state.as_ref().and_then(|state| state.load_per_s);
            *work.entry(placement.owner).or_default() += load.unwrap_or(0);
        }
        let most = median(work.values().copied()) * WEAK_WORK_PERCENT / 100;
        for node in lasting {
            let is_weak =
                work.get(&node).is_some_and(|&it| it <= most || planted("blame a busy shard"));
            if is_weak
                && !planted("keep a weak machine")
                && !self.is_out(now, node)
                && self.has_room(now, view)
                && self.may_leave(now, view)
            {
                self.keep_out(now, node);
            }
        }
    }

    pub(super) fn review(&mut self, now: Time, view: &View, heard: &[Heard], roster: &Roster) {
        let lease = self.lease;
        self.slow_hearers.retain(|_, at| now - *at < lease * LAPSE_LASTS);
        self.lateness.retain(|_, report| now - report.at < lease * REPORT_LASTS);
        self.stays.retain(|_, stay| now - stay.until < lease * REMEMBERED);
        self.sick.clear();
        self.cut_off.clear();
        self.review_throttles(now, view, heard);
        // A machine that has yet to reach a new leader would count as one that is never late.
        if self.lateness.is_empty() || now - self.since < lease {
            return;
        }
        let of_worker = |worker| self.lateness.get(&worker).map_or(Duration::ZERO, |it| it.total);
        let of_node = |node, workers: usize| {
            median((0..workers as u16).map(|index| of_worker(WorkerId { node, index })))
        };
        let nodes = view.layout.nodes.iter().filter(|(_, it)| !it.is_draining);
        let all: Vec<_> = nodes.map(|(&id, it)| (id, of_node(id, it.workers.len()))).collect();
        let usual = median(all.iter().map(|&(_, lateness)| lateness));
        let usual = if planted("judge a machine alone") { Duration::ZERO } else { usual };
        for (node, lateness) in all.into_iter().filter(|it| it.1 > usual * TIMES_THE_MEDIAN) {
            let is_out = self.is_out(now, node);
            let are_heard =
                roster.workers_of(node).any(|it| it.has_answered && now - it.heard < lease / 2);
            let limit = if is_out {
                lease * SICK_ABOVE
            } else {
                self.limit(now, node, lateness, are_heard)
            };
            let is_sick = lateness > limit && !planted("overlook a slow machine");
            self.sick.extend(is_sick.then_some(node));
            // Any lapse at all keeps it out.
            if is_out && !planted("let a sick machine back")
                || (is_sick && !is_out && self.has_room(now, view) && self.may_leave(now, view))
            {
                self.keep_out(now, node);
            }
        }
    }

    /// Call it after each review, for as long as the node is cut off. Its shards have stalled, so they
    /// are worth a rollback only if the leader `may_evict` such shards.
    pub(super) fn note_cut_off(&mut self, now: Time, view: &View, node: NodeId, may_evict: bool) {
        self.sick.extend(may_evict.then_some(node));
        self.cut_off.extend(may_evict.then_some(node));
        if self.is_out(now, node) || self.has_room(now, view) {
            self.keep_out(now, node);
        }
    }

    /// Notes that the node has cost a rollback by its silence, in this `run` of its supervisor.
    pub fn note_silence(&mut self, now: Time, view: &View, node: NodeId, run: Incarnation) {
        let last = self.silences.insert(node, (now, run));
        let is_second = last.is_some_and(|(at, last_run)| {
            last_run == run && at < now && now - at < self.lease * REMEMBERED
        });
        if is_second && self.has_room(now, view) && !planted("forget a silence") {
            self.note_eviction(now, node);
        }
    }

    /// Notes that the node has cost a rollback by being slow.
    pub fn note_eviction(&mut self, now: Time, node: NodeId) {
        self.keep_out(now, node).has_failed = true;
    }

    fn has_room(&self, now: Time, view: &View) -> bool {
        let nodes = view.layout.nodes.values().filter(|it| !it.is_draining).count();
        self.stays.values().filter(|stay| now < stay.until).count() < nodes / NODES_FOR_EACH_OUT
    }

    /// Whether few machines are being emptied. One that has had its time for that holds up no other.
    fn may_leave(&self, now: Time, view: &View) -> bool {
        let handover = Excuse::HandingOver { is_inherited: false }.lasts(self.lease);
        let recent = self.stays.iter().filter(|(_, stay)| now - stay.began < handover);
        let leaving =
            recent.filter(|it| view.layout.shards.iter().any(|shard| shard.owner == *it.0));
        leaving.count() < FEW_LEAVING.max(view.layout.nodes.len() / NODES_FOR_EACH_LEAVING)
            || planted("empty every late machine at once")
    }

    fn keep_out(&mut self, now: Time, node: NodeId) -> &mut Stay {
        if !self.is_out(now, node) {
            reached("coordinator: finds a machine sick");
            tracing::warn!(
                "node {node} is slow or keeps pausing, so other nodes will take its shards"
            );
            let doublings =
                self.stays.get(&node).map_or(0, |it| MAX_DOUBLINGS.min(it.doublings + 1));
            self.stays.insert(node, Stay { began: now, until: now, doublings, has_failed: false });
        }
        let stay = self.stays.get_mut(&node).expect("it is out");
        stay.until = now + self.lease * (FIRST_STAY << stay.doublings);
        stay
    }

    pub fn is_out(&self, now: Time, node: NodeId) -> bool {
        self.out_for(now, node).is_some()
    }

    /// How much longer it stays out, if it is well from now on.
    pub fn out_for(&self, now: Time, node: NodeId) -> Option<Duration> {
        self.stays.get(&node).filter(|stay| now < stay.until).map(|stay| stay.until - now)
    }

    /// Whether it is out, and has been late just now.
    pub fn is_sick(&self, now: Time, node: NodeId) -> bool {
        self.sick.contains(&node) && self.is_out(now, node)
    }

    pub fn is_cut_off(&self, node: NodeId) -> bool {
        self.cut_off.contains(&node)
    }

    /// Whether it has had its time to hand its shards over.
    pub fn is_overdue(&self, now: Time, node: NodeId) -> bool {
        self.is_overdue_in(now, node, Duration::ZERO) && !planted("wait for a sick machine's moves")
    }

    /// Whether it soon will have. A shard then leaves without its preload, and is down while it loads.
    pub fn must_hurry(&self, now: Time, node: NodeId) -> bool {
        self.is_overdue_in(now, node, self.lease * HURRY_FOR)
            && !planted("wait for a sick machine's preloads")
    }

    fn is_overdue_in(&self, now: Time, node: NodeId, wait: Duration) -> bool {
        self.is_sick(now, node)
            && self.stays.get(&node).is_some_and(|stay| {
                let is_inherited = stay.began - self.since < self.lease * REPORT_LASTS;
                let lapse = Lapse(now + wait - stay.began, Excuse::HandingOver { is_inherited });
                !stay.has_failed && lapse.is_overdue(self.lease)
            })
    }
}

/// The higher, if two are in the middle.
pub fn median<T: Copy + Default + Ord>(values: impl Iterator<Item = T>) -> T {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values.get(values.len() / 2).copied().unwrap_or_default()
}
