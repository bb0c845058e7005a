//! A leader that is told to stop leaves no answered operation uncommitted.
//!
//! It cannot know whether another will follow, since the whole cluster may be stopping, one machine
//! after another. So it asks every worker to flush, as before a rollback, and commits what they
//! report. They then hold requests back until the next leader calls the flush off.

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_dpr::{Time, WorldLine};
use tidemark_proto::{CoordinatorToNode, Links, Timing, WorkerId};

use crate::leader::context::Context;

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
    pub fn new(now: Time) -> Resignation {
        Resignation { since: now, asked_in: None, flushed: BTreeSet::new() }
    }

    pub fn note_flushed(&mut self, worker: WorkerId) {
        self.flushed.insert(worker);
    }

    pub fn ask_for_flush(&mut self, cx: &Context, links: &mut Links) {
        let worldline = cx.announced.frontier.worldline;
        if self.asked_in.replace(worldline) != Some(worldline) {
            self.flushed.clear();
            cx.broadcast(&CoordinatorToNode::Flush(worldline), links);
        }
    }

    pub fn is_over(&self, cx: &Context, is_idle: bool) -> bool {
        let is_committed = cx.in_service().all(|shard| {
            self.flushed.contains(&cx.owner(shard))
                && cx.announced.frontier.cut[shard] >= cx.finder.persisted(shard)
        });
        let waited = cx.now - self.since;
        let is_awaited = !cx.config.is_store_shared
            && cx.in_service().next().is_some()
            && waited < RELEASE_TIMEOUT;
        (is_committed && is_idle && !is_awaited) || waited >= Timing::RESIGNATION_TIMEOUT
    }
}
