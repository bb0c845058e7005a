//! A leader that is told to stop leaves no answered operation uncommitted.
//!
//! It cannot know whether another will follow, since the whole cluster may be stopping, one machine
//! after another. So it asks every worker to flush, as before a rollback, and commits what they
//! report. They then hold requests back until the next leader calls the flush off.

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_dpr::{Time, WorldLine};
use tidemark_wire::{Links, Message, Revision, WorkerId};

use super::Leader;

/// A disk or a worker that takes longer than this has failed, which the next leader will deal with.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(3);
/// The only coordinator stays this long for nodes that are stopping with it. If it sees them
/// release their shards, the next start needs no new world-line.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct Resignation {
    since: Time,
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
        let begun = Resignation { since: now, asked_in: None, flushed: BTreeSet::new() };
        self.resignation.get_or_insert(begun);
        self.review_soon();
    }

    pub(super) fn review_resignation(&mut self, links: &mut Links) {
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
        let Resignation { since, flushed, .. } = self.resignation.as_ref()?;
        let is_committed = self.in_service().all(|shard| {
            flushed.contains(&self.view.layout.owner(shard))
                && self.announced.frontier.cut[shard] >= self.finder.persisted(shard)
        });
        let is_awaited = !self.config.is_store_shared
            && self.in_service().next().is_some()
            && now - *since < RELEASE_TIMEOUT;
        let is_idle = self.writing.is_none() && self.next.changes.is_empty();
        ((is_committed && is_idle && !is_awaited) || now - *since >= FLUSH_TIMEOUT)
            .then_some(self.stored)
    }
}
