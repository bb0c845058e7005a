//! The table of broken paths between nodes that are both up.
//!
//! A worker names the replica hosts that it cannot reach, and a gateway the owners. A path is *suspect* while either
//! does, and *broken* once that has gone on for some seconds. It is then *remembered* for a time that doubles with each
//! relapse, so that a path which flaps moves shards once.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::planted;
use tidemark_dpr::{Incarnation, NodeId, Time};
use tidemark_proto::WorkerId;

use super::facts::Facts;
use super::timeouts::{
    AVOID_AFTER, COMPLAINT_LASTS, FIRST_STAY, MAX_DOUBLINGS, REMEMBERED, TUNNEL_WITHIN,
    broken_after,
};

/// A cut between two large zones shows in far fewer.
const MAX_PATHS: usize = 1 << 14;

/// The node that calls, and the one that it cannot reach.
pub(super) type Ends = (NodeId, NodeId);

/// Reports with no long gap between them.
#[derive(Clone, Copy, Default)]
struct Run {
    since: Time,
    until: Time,
}

impl Run {
    /// Gives how long it has lasted.
    fn extend(&mut self, now: Time, by: Duration) -> Duration {
        if now >= self.until {
            self.since = now;
        }
        self.until = now + by;
        now - self.since
    }
}

#[derive(Default)]
pub(super) struct Path {
    of_workers: Run,
    of_gateways: Run,
    /// `None` if it has never been broken.
    remembered_until: Option<Time>,
    doublings: u32,
    /// Whether requests have long needed it, since it broke.
    pub is_missed: bool,
    /// Whether they have found no tunnel either.
    pub lacks_tunnel: bool,
}

impl Path {
    pub fn is_remembered(&self, now: Time) -> bool {
        self.remembered_until > Some(now)
    }

    fn is_suspect(&self, now: Time) -> bool {
        now < self.of_workers.until.max(self.of_gateways.until)
    }

    fn note_failure(&mut self, now: Time, grace: Duration, lasted: Duration) {
        if !self.is_remembered(now) {
            if lasted < broken_after(grace) {
                return;
            }
            let is_relapse = self.remembered_until.is_some();
            self.doublings = MAX_DOUBLINGS.min(self.doublings + u32::from(is_relapse));
            (self.is_missed, self.lacks_tunnel) = (false, false);
        }
        self.remembered_until = Some(now + grace * (FIRST_STAY << self.doublings));
    }
}

#[derive(Default)]
pub(in crate::leader) struct Paths {
    table: BTreeMap<Ends, Path>,
    /// The replica hosts that each worker last said that it cannot reach.
    unreached: BTreeMap<WorkerId, Vec<WorkerId>>,
    /// When each node's gateway last failed to reach a process, even through a tunnel.
    failed_at: BTreeMap<(Incarnation, NodeId), Time>,
}

impl Paths {
    pub fn handle_unreached_hosts(&mut self, worker: WorkerId, hosts: Vec<WorkerId>) {
        if hosts.is_empty() || planted("overlook a one-way cut") {
            self.unreached.remove(&worker);
        } else {
            self.unreached.insert(worker, hosts);
        }
    }

    /// The gateway of node `from` cannot reach the process directly. If that is down, it is no news.
    pub fn handle_complaint(
        &mut self,
        facts: Facts,
        (from, process): (NodeId, Incarnation),
        has_tunnel: bool,
    ) {
        let Facts { now, roster, .. } = facts;
        let Some(to) = roster.worker_of(process).filter(|&it| facts.is_up(it)) else { return };
        if !has_tunnel {
            self.failed_at.insert((process, from), now);
        }
        let Some(path) = path_of(&mut self.table, (from, to.node)) else { return };
        if !planted("overlook a one-way cut") {
            let lasted = path.of_gateways.extend(now, COMPLAINT_LASTS);
            path.note_failure(now, facts.grace(), lasted);
            path.is_missed |= lasted >= AVOID_AFTER;
            path.lacks_tunnel |= !has_tunnel && lasted >= TUNNEL_WITHIN;
        }
    }

    pub(super) fn review(&mut self, facts: Facts) {
        let (now, grace) = (facts.now, facts.grace());
        self.failed_at.retain(|_, at| now - *at < COMPLAINT_LASTS);
        self.table.retain(|_, path| {
            let may_relapse = path.remembered_until.is_some_and(|it| now < it + grace * REMEMBERED);
            may_relapse || path.is_suspect(now)
        });
        for (worker, hosts) in self.unreached.iter().filter(|it| facts.is_up(*it.0)) {
            for host in hosts.iter().filter(|&&it| facts.is_up(it)) {
                if let Some(path) = path_of(&mut self.table, (worker.node, host.node)) {
                    let lasted = path.of_workers.extend(now, grace / 2);
                    path.note_failure(now, grace, lasted);
                }
            }
        }
    }

    /// Those that are suspect or remembered.
    pub(super) fn all(&self, now: Time) -> impl Iterator<Item = (Ends, &Path)> {
        let all = self.table.iter().map(|(&ends, path)| (ends, path));
        all.filter(move |(_, path)| path.is_suspect(now) || path.is_remembered(now))
    }

    /// Whether a log cannot be sent that way just now, if only for a moment.
    pub(super) fn is_suspect(&self, now: Time, ends: Ends) -> bool {
        self.table.get(&ends).is_some_and(|it| now < it.of_workers.until)
    }

    /// The same, and not for a moment.
    pub(super) fn is_broken(&self, now: Time, ends: Ends) -> bool {
        self.table.get(&ends).is_some_and(|it| now < it.of_workers.until && it.is_remembered(now))
    }

    /// For each end of one that is remembered, until when.
    pub(super) fn remembered_ends(&self, now: Time) -> BTreeMap<NodeId, Time> {
        let mut ends = BTreeMap::<NodeId, Time>::new();
        for (&(from, to), path) in self.table.iter().filter(|it| it.1.is_remembered(now)) {
            for node in [from, to] {
                let until = ends.entry(node).or_default();
                *until = path.remembered_until.unwrap_or_default().max(*until);
            }
        }
        ends
    }

    /// A node whose gateway has lately failed to reach the process.
    pub(super) fn complainer(&self, process: Incarnation) -> Option<NodeId> {
        let mut all = self.failed_at.range((process, NodeId(0))..=(process, NodeId(u16::MAX)));
        all.next().map(|(&(_, node), _)| node)
    }
}

fn path_of(table: &mut BTreeMap<Ends, Path>, ends: Ends) -> Option<&mut Path> {
    let has_room = table.len() < MAX_PATHS || table.contains_key(&ends);
    (ends.0 != ends.1 && has_room).then(|| table.entry(ends).or_default())
}
