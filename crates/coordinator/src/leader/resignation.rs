//! A leader that is told to stop leaves no answered operation uncommitted.
//!
//! It asks every worker to flush, as before a rollback, and commits what they report. They then hold
//! requests back until the next leader calls the flush off. If no other coordinator is there to
//! follow it, it also has every shard [released](super::stops), since their workers may stop next.
//! Its config may name a coordinator that does not run, so it counts only on those that answer it.

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_dpr::{NodeId, Time, WorldLine};
use tidemark_proto::{CoordinatorToNode, Links, WorkerId};

use super::context::Context;
use super::marks::Marks;
use super::stops::{has_successor, is_all_released};

/// A disk or a worker that makes no progress for this long has failed, which the next leader will deal with.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(3);
/// How long the standbys get to answer. If one is later, the shards are only loaded again needlessly.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(500);
const ASK_EVERY: Duration = Duration::from_millis(100);

pub(super) struct Resignation {
    give_up_at: Time,
    /// The world-line whose flush has been asked for. A rollback ends that flush.
    asked_in: Option<WorldLine>,
    flushed: BTreeSet<WorkerId>,
    began: Time,
    ask_at: Time,
    /// The nodes whose standbys have said that they could follow.
    successors: BTreeSet<NodeId>,
}

impl Resignation {
    pub fn new(now: Time) -> Resignation {
        Resignation {
            give_up_at: now + FLUSH_TIMEOUT,
            asked_in: None,
            flushed: BTreeSet::new(),
            began: now,
            ask_at: now,
            successors: BTreeSet::new(),
        }
    }

    pub fn note_flushed(&mut self, worker: WorkerId) {
        self.flushed.insert(worker);
    }

    /// Whether the node's standby has answered, or still has time to.
    pub fn may_be_followed_by(&self, now: Time, node: NodeId) -> bool {
        self.successors.contains(&node) || now - self.began < ANSWER_TIMEOUT
    }

    /// Whether it is time to ask the other coordinators who could follow.
    pub fn poll_ask(&mut self, now: Time) -> bool {
        let is_due = now >= self.ask_at;
        if is_due {
            self.ask_at = now + ASK_EVERY;
        }
        is_due
    }

    pub fn handle_may_follow(&mut self, node: NodeId) {
        self.successors.insert(node);
    }

    pub fn review(&mut self, cx: &Context, now: Time, is_worth_waiting: bool, links: &mut Links) {
        if is_worth_waiting {
            self.give_up_at = now + FLUSH_TIMEOUT;
        }
        let worldline = cx.announced.frontier.worldline;
        if self.asked_in.replace(worldline) != Some(worldline) {
            self.flushed.clear();
            links.broadcast(cx.roster.links(), &CoordinatorToNode::Flush(worldline));
        }
    }

    /// Whether the leader may go. `is_writing` is whether a swap is out.
    pub fn is_over(&self, cx: &Context, marks: &Marks, now: Time, is_writing: bool) -> bool {
        let Resignation { give_up_at, flushed, successors, .. } = self;
        let is_committed = cx.in_service().all(|shard| {
            flushed.contains(&cx.view.layout.owner(shard))
                && cx.announced.frontier.cut[shard] >= cx.finder.persisted(shard)
        });
        let is_all_released = is_all_released(cx);
        // With no shard in service, it need not wait for witnesses that have stopped.
        let is_idle =
            !is_writing && (cx.changes.is_empty() || (is_all_released && cx.is_holding()));
        let is_followed = has_successor(cx, marks, now, |node| successors.contains(&node));
        let is_done = is_all_released || (is_committed && is_followed);
        // Only a review finds out whether a handover is due.
        let may_hand_over = self.asked_in.is_none() || marks.is_handing_over();
        (is_done && is_idle && !may_hand_over) || now >= *give_up_at
    }
}
