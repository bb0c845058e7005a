//! The leader's account of who may still be answering, and in which world-line.
//!
//! A worker counts its lease from when it asked, and the leader from when the request arrived. So
//! the leader's count always ends later, whatever path the request took.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::{Incarnation, Time, WorldLine};
use tidemark_proto::View;

/// Until `until`, some process may be answering in `worldline` or a later one.
#[derive(Clone, Copy)]
struct Lease {
    until: Time,
    worldline: WorldLine,
}

pub struct Leases {
    /// `None` stands for processes that were taken off the record before their leases ran out.
    held: BTreeMap<Option<Incarnation>, Lease>,
    length: Duration,
}

impl Leases {
    /// For a new leader. Every lease of an earlier leader's was asked for by `asked_by`.
    pub fn inherit(view: &View, asked_by: Time) -> Leases {
        let length = view.settings.timing().failure_timeout();
        let inherited = Lease { until: asked_by + length, worldline: view.frontier.fenced };
        let members = view.layout.members().map(|(_, member)| Some(member.incarnation));
        let has_unknown = view.frontier.fenced < view.frontier.worldline
            || view.layout.forgotten_owners().next().is_some();
        let holders = members.chain(has_unknown.then_some(None));
        Leases { held: holders.map(|holder| (holder, inherited)).collect(), length }
    }

    /// Records a lease. On each link the grant is sent after the view, so the worker cannot use it
    /// in a world-line before `worldline`.
    pub fn grant(&mut self, holder: Incarnation, asked_at: Time, worldline: WorldLine) {
        let until = asked_at + self.length;
        let lease = self.held.entry(Some(holder)).or_insert(Lease { until, worldline });
        lease.until = lease.until.max(until);
    }

    /// Its supervisor has seen the process end.
    pub fn note_dead(&mut self, holder: Incarnation) {
        self.held.remove(&Some(holder));
    }

    /// The process has left every earlier world-line.
    pub fn note_worldline(&mut self, holder: Incarnation, worldline: WorldLine) {
        if let Some(lease) = self.held.get_mut(&Some(holder)) {
            lease.worldline = lease.worldline.max(worldline);
        }
    }

    /// The oldest world-line in which any process could still answer.
    pub fn fenced(&mut self, now: Time, announced: WorldLine) -> WorldLine {
        self.held.retain(|_, lease| now < lease.until);
        self.held.values().map(|lease| lease.worldline).fold(announced, WorldLine::min)
    }
}
