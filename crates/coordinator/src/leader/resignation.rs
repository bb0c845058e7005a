//! A leader that is told to stop leaves no answered operation uncommitted.
//!
//! It asks every worker to flush, as before a rollback, and commits what they report. They then hold
//! requests back until the next leader calls the flush off. If no other coordinator is there to
//! follow it, it also has every shard [released](super::stops), since their workers may stop next.
//! Its config may name a coordinator that does not run, so it counts only on those that answer it.

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_dpr::{NodeId, Time, WorldLine};
use tidemark_proto::{CoordinatorToNode, Links, Phase, Revision, WorkerId};

use super::Leader;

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
    pub fn note_flushed(&mut self, worker: WorkerId) {
        self.flushed.insert(worker);
    }

    /// Whether the node's standby has answered, or still has time to.
    pub fn may_be_followed_by(&self, now: Time, node: NodeId) -> bool {
        self.successors.contains(&node) || now - self.began < ANSWER_TIMEOUT
    }
}

impl Leader {
    pub fn resign(&mut self, now: Time) {
        let begun = Resignation {
            give_up_at: now + FLUSH_TIMEOUT,
            asked_in: None,
            flushed: BTreeSet::new(),
            began: now,
            ask_at: now,
            successors: BTreeSet::new(),
        };
        self.resignation.get_or_insert(begun);
        self.review_soon();
    }

    /// Whether it is time to ask the other coordinators who could follow it.
    pub fn poll_ask_for_successor(&mut self, now: Time) -> bool {
        let due = self.resignation.as_mut().filter(|it| now >= it.ask_at);
        due.map(|it| it.ask_at = now + ASK_EVERY).is_some()
    }

    pub fn handle_may_follow(&mut self, node: NodeId) {
        if let Some(resignation) = &mut self.resignation {
            resignation.successors.insert(node);
        }
    }

    pub(super) fn review_resignation(&mut self, now: Time, links: &mut Links) {
        // If another leader can follow, that one waits for the successor.
        let awaits_successor = self.is_last_leader(now) && self.roster.is_any_being_freed(now);
        if self.resignation.is_some() && (self.are_disks_at_work() || awaits_successor) {
            self.resignation.iter_mut().for_each(|it| it.give_up_at = now + FLUSH_TIMEOUT);
        }
        let worldline = self.announced.frontier.worldline;
        if let Some(resignation) = &mut self.resignation
            && resignation.asked_in.replace(worldline) != Some(worldline)
        {
            resignation.flushed.clear();
            links.broadcast(self.roster.links(), &CoordinatorToNode::Flush(worldline));
        }
    }

    /// The last revision that it wrote, once it may go.
    pub fn has_resigned(&self, now: Time) -> Option<Revision> {
        let Resignation { give_up_at, flushed, successors, .. } = self.resignation.as_ref()?;
        let is_committed = self.in_service().all(|shard| {
            flushed.contains(&self.view.layout.owner(shard))
                && self.announced.frontier.cut[shard] >= self.finder.persisted(shard)
        });
        let mut announced = self.announced.layout.shards.iter();
        let is_all_released = self.in_service().next().is_none()
            && announced.all(|placement| matches!(placement.phase, Phase::Loading(_)));
        // With no shard in service, it need not wait for witnesses that have stopped.
        let is_idle = self.writing.is_none()
            && (self.next.changes.is_empty() || (is_all_released && self.marks.is_holding()));
        let is_followed = self.has_successor(now, |node| successors.contains(&node));
        let is_done = is_all_released || (is_committed && is_followed);
        ((is_done && is_idle) || now >= *give_up_at).then_some(self.stored)
    }
}
