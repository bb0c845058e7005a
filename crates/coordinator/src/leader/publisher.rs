//! Makes the leader's decisions durable, announces them, and grants leases.
//!
//! The leader writes its decisions to the store by compare-and-swap, one *swap* at a time. A swap
//! that succeeds proves that this coordinator still led when it began, so the lease requests that
//! arrived before it may be granted. A change is announced only once the witnesses have synced its
//! mark (`marks`). While it waits, swaps carry no changes and serve only to grant leases.

use std::collections::BTreeMap;
use std::mem::take;
use std::time::Duration;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{Incarnation, Time};
use tidemark_proto::{
    Change, CoordinatorToNode, Feed, Join, Links, RenewalRequest, Revision, Step, Timing, WorkerId,
};

use super::context::{Context, Timer};
use super::marks::Marks;
use crate::witnesses::Marking;
use crate::{Swap, record};

/// A request that nobody is waiting for can wait this long to share a write with others.
pub(super) const WRITE_DELAY: Duration = Duration::from_millis(20);

struct LeaseRequest {
    holder: Incarnation,
    renewal: RenewalRequest,
    arrived: Time,
}

type LeaseRequests = BTreeMap<WorkerId, LeaseRequest>;

/// A swap that is on its way, and what it will allow to be announced.
struct Writing {
    since: Time,
    revision: Revision,
    change: Option<(Marking, Vec<Change>)>,
    leases: LeaseRequests,
}

pub(super) struct Publisher {
    /// The revision with which this coordinator claimed the store.
    pub term: Revision,
    /// The store's revision, which moves on without the announced view while nothing changes.
    pub stored: Revision,
    pub marks: Marks,
    asked: LeaseRequests,
    writing: Option<Writing>,
    /// Leases that a swap has earned, and that wait to share a packet with its change.
    earned: LeaseRequests,
}

impl Publisher {
    pub fn new(cx: &mut Context, marks: Marks) -> Publisher {
        if cx.config.is_store_shared {
            cx.write_within(Timing::WRITE_INTERVAL);
        }
        let (term, asked, earned) = (cx.view.revision, BTreeMap::new(), BTreeMap::new());
        Publisher { term, stored: term, marks, asked, writing: None, earned }
    }

    pub fn is_idle(&self, cx: &Context) -> bool {
        self.writing.is_none() && cx.changes.is_empty()
    }

    #[cfg(test)]
    pub fn marking_being_written(&self) -> Option<Marking> {
        Some(self.writing.as_ref()?.change.as_ref()?.0.clone())
    }

    /// The grant follows the next swap. `seen` is the revision of the worker's view.
    pub fn ask_for_lease(
        &mut self,
        cx: &mut Context,
        worker: WorkerId,
        holder: Incarnation,
        renewal: RenewalRequest,
        seen: Revision,
    ) {
        self.asked.insert(worker, LeaseRequest { holder, renewal, arrived: cx.now });
        // Renewals come with reports. A grant that waits for their cut leaves in the same packet.
        let for_store = if cx.config.is_store_shared { WRITE_DELAY } else { Duration::ZERO };
        let is_urgent = renewal.is_urgent || seen <= self.term;
        cx.write_within(if is_urgent {
            Duration::ZERO
        } else {
            for_store + cx.gathering_time() * 2
        });
    }

    pub fn poll_swap(&mut self, cx: &mut Context) -> Option<Swap> {
        let may_change = !self.marks.is_holding();
        let has_changes = may_change && !cx.changes.is_empty();
        if !has_changes && !cx.timers.take(Timer::Write, cx.now) {
            return None;
        }
        cx.timers
            .set(Timer::Write, cx.config.is_store_shared.then(|| cx.now + Timing::WRITE_INTERVAL));
        let expected = self.stored;
        let mut swap = Swap { expected, next: expected, puts: Vec::new(), deletes: Vec::new() };
        let change = (has_changes || (may_change && self.marks.needs_change())).then(|| {
            let marking = self.marks.next(cx.now, cx.view.frontier.cut.highest());
            let (positions, leader) = (cx.finder.positions(), cx.config.process_id());
            record::write(&mut swap, &cx.view, positions, leader, &marking, &cx.changes);
            (marking, take(&mut cx.changes))
        });
        if cx.config.is_store_shared || change.is_some() {
            swap.next = Revision(expected.0 + 1);
        }
        cx.next_revision = Revision(swap.next.0 + 1);
        let leases = take(&mut self.asked);
        self.writing = Some(Writing { since: cx.now, revision: swap.next, change, leases });
        Some(swap)
    }

    /// Returns how long the swap took.
    pub fn handle_swapped(&mut self, cx: &mut Context, links: &mut Links) -> Duration {
        let Writing { since, revision, change, leases } =
            self.writing.take().expect("a swap was out");
        self.stored = revision;
        self.send_grants(cx, links);
        // A leader's cost is in packets, so grants wait a moment for the change, but never for a
        // disk.
        let may_wait = change.is_some() && leases.values().all(|it| !it.renewal.is_urgent);
        self.earned = leases;
        cx.timers.set(Timer::Grants, cx.now + cx.gathering_time());
        if let Some((marking, changes)) = change {
            let fenced = cx.announced.frontier.fenced;
            self.marks.hold(cx, marking, Step { revision, changes, fenced }, links);
            self.announce_witnessed(cx, links);
        }
        if !may_wait {
            self.send_grants(cx, links);
        }
        cx.now - since
    }

    pub fn announce_witnessed(&mut self, cx: &mut Context, links: &mut Links) {
        let Some(step) = self.marks.release() else { return };
        if !step.changes.is_empty() {
            cx.view.revision = step.revision;
            announce(cx, step, links);
        }
        self.send_grants(cx, links);
        self.announce_fence(cx, links);
    }

    pub fn send_grants(&mut self, cx: &mut Context, links: &mut Links) {
        cx.timers.set(Timer::Grants, None);
        for (worker, LeaseRequest { holder, renewal, arrived }) in take(&mut self.earned) {
            cx.roster.leases.grant(holder, arrived, cx.announced.frontier.worldline);
            // Links to a later process must not bring it a grant that is timed by another's clock.
            let is_holder = |join: &Join| join.member.incarnation == holder;
            if cx.roster.workers[&worker].join.as_ref().is_some_and(is_holder) {
                let grant = CoordinatorToNode::Grant(renewal);
                cx.roster.links_of(worker).for_each(|link| links.send(link, &grant));
            }
        }
    }

    /// Announces the fence, once no process can still be answering in a world-line that has ended.
    pub fn announce_fence(&self, cx: &mut Context, links: &mut Links) {
        let (revision, frontier) = (cx.announced.revision, &cx.announced.frontier);
        if frontier.fenced < frontier.worldline {
            let fenced = cx.roster.leases.fenced(cx.now, frontier.worldline);
            if fenced > frontier.fenced {
                reached("coordinator: fences a world-line");
                cx.view.frontier.fenced = fenced;
                announce(cx, Step { revision, changes: Vec::new(), fenced }, links);
            }
        }
    }
}

fn announce(cx: &mut Context, step: Step, links: &mut Links) {
    let feed = Feed::Step(step);
    cx.announced.follow(&feed);
    cx.broadcast(&CoordinatorToNode::Feed(feed), links);
}
