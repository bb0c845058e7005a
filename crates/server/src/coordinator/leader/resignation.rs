//! A leader that is told to stop leaves no answered operation uncommitted.
//!
//! It asks every worker to flush, as before a rollback, and commits what they report. They then hold
//! requests back until the next leader calls the flush off. If no other coordinator is there to
//! follow it, it also has every shard [released](super::stops), since their workers may stop next.

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_dpr::{Time, WorldLine};
use tidemark_wire::{Links, Message, Phase, Revision, WorkerId};

use super::Leader;

/// A disk or a worker that makes no progress for this long has failed, which the next leader will deal with.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct Resignation {
    give_up_at: Time,
    /// The world-line whose flush has been asked for. A rollback ends that flush.
    asked_in: Option<WorldLine>,
    flushed: BTreeSet<WorkerId>,
}

impl Resignation {
    pub fn note_flushed(&mut self, worker: WorkerId) {
        self.flushed.insert(worker);
    }
}

impl Leader {
    pub fn resign(&mut self, now: Time) {
        let begun = Resignation {
            give_up_at: now + FLUSH_TIMEOUT,
            asked_in: None,
            flushed: BTreeSet::new(),
        };
        self.resignation.get_or_insert(begun);
        self.review_soon();
    }

    pub(super) fn review_resignation(&mut self, now: Time, links: &mut Links) {
        if self.resignation.is_some() && self.are_disks_at_work() {
            self.resignation.iter_mut().for_each(|it| it.give_up_at = now + FLUSH_TIMEOUT);
        }
        let worldline = self.announced.frontier.worldline;
        if let Some(resignation) = &mut self.resignation
            && resignation.asked_in.replace(worldline) != Some(worldline)
        {
            resignation.flushed.clear();
            links.broadcast(self.roster.links(), &Message::Flush(worldline));
        }
    }

    /// The last revision that it wrote, once it may go.
    pub fn has_resigned(&self, now: Time) -> Option<Revision> {
        let Resignation { give_up_at, flushed, .. } = self.resignation.as_ref()?;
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
        let is_done = is_all_released || (is_committed && !self.is_last_leader(now));
        ((is_done && is_idle) || now >= *give_up_at).then_some(self.stored)
    }
}
