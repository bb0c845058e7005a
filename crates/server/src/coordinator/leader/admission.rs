//! Which processes may not join. One that is turned away changes nothing: it replaces no link,
//! causes no rollback, and what it has heard is not held against the store.

use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_dpr::probe::reached;
use tidemark_wire::{Join, Member, WorkerId};

use super::Leader;
use crate::coordinator::wrong_disk;

/// How long a node must have been silent before one at another address may take its id.
const REPLACE_AFTER: Duration = Duration::from_secs(5);

impl Leader {
    /// Why this process must not join, for its operator.
    pub fn refusal(&self, now: Time, join: &Join) -> Option<String> {
        if join.worker.index >= join.node_workers {
            return Some("its index is out of range".to_owned());
        }
        wrong_disk::refusal(&self.view, self.finder.positions(), join).or_else(|| {
            let (worker, member) = wrong_disk::rivals(&self.view.layout, join)
                .find(|&(worker, member)| self.may_be_running(now, worker, member))?;
            reached("coordinator: turns away a second node with one id");
            Some(format!(
                "{worker} is already running, at {}. Give this node an id of its own, or stop that \
                 one, and this one will replace it after {REPLACE_AFTER:?}",
                member.address
            ))
        })
    }

    fn may_be_running(&self, now: Time, worker: WorkerId, member: Member) -> bool {
        let latest = self.roster.workers.get(&worker).and_then(|presence| presence.join.as_ref());
        // Once a successor has been let in, what is heard from this worker is the successor's word.
        // Hearing few nodes is no excuse here, since the rest may be those that are turned away.
        latest.is_none_or(|join| join.member.address == member.address)
            && self.roster.unheard_for(now, worker)
                < REPLACE_AFTER.max(self.view.settings.lease * 2)
    }
}
