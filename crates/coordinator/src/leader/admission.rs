//! Which processes may not join. One that is turned away changes nothing: it replaces no link,
//! causes no rollback, and what it has heard is not held against the store.
//!
//! A second machine with an id that is in use may give the same address as the first. It then looks
//! like a restart, until the first is heard again. So a worker from a new supervisor is held back while
//! one from the last is connected and has spoken within half a lease. After a real restart that ends
//! before the old lease does. If the other is still speaking a lease later, the newcomer is turned away.

use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_dpr::probe::reached;
use tidemark_proto::{Join, Member, WorkerId};

use super::Leader;
use crate::wrong_disk;

/// How long a node must have been silent before one at another address may take its id.
const REPLACE_AFTER: Duration = Duration::from_secs(5);
/// A supervisor knows by these words that another machine has its node's id.
pub const ALREADY_RUNNING: &str = "is already running";

/// What to do with a process that has asked to join.
#[derive(Debug, PartialEq, Eq)]
pub enum Admission {
    Admit,
    /// Ask again soon.
    Hold,
    /// With the reason, for its operator.
    Refuse(String),
}

impl Leader {
    /// `asked_at` is when the join arrived.
    pub fn admission(&mut self, now: Time, join: &Join, asked_at: Time) -> Admission {
        match self.refusal(now, join) {
            Some(reason) => Admission::Refuse(reason),
            None if self.is_on_record(join) => Admission::Admit,
            None if self.is_too_early(now, join) => Admission::Hold,
            None => self.admission_beside_another_run(now, join, asked_at),
        }
    }

    pub fn is_on_record(&self, join: &Join) -> bool {
        self.view.layout.member(join.worker) == Some(join.member)
    }

    /// A new leader does not know which machines the last one turned away, so they say it themselves.
    /// Such a one waits until the leader has listened for the other for as long as usual.
    fn is_too_early(&self, now: Time, join: &Join) -> bool {
        join.disk.was_turned_away
            && self.roster.unheard_for(now, join.worker) < self.replace_after()
            && self.roster.workers_of(join.worker.node).all(|it| it.join.is_none())
    }

    fn admission_beside_another_run(
        &mut self,
        now: Time,
        join: &Join,
        asked_at: Time,
    ) -> Admission {
        let (node, lease) = (join.worker.node, self.view.settings.lease);
        let is_known = self.roster.turned_away.get(&node) == Some(&join.supervisor);
        let others = self.roster.workers_of(node).filter(|it| is_known || it.link.is_some());
        let others = others.filter_map(|it| Some((it.heard, it.join.as_ref()?)));
        let others = others.filter(|(_, other)| other.supervisor != join.supervisor);
        let Some((heard, &Join { worker, .. })) = others.max_by_key(|&(heard, _)| heard) else {
            return Admission::Admit;
        };
        // One that is known to be a second machine waits as long as it would at another address, so that
        // it does not take the id whenever the first pauses or restarts.
        let is_second = match is_known {
            true => self.roster.unheard_for(now, worker) < self.replace_after(),
            // A join alone shows nothing, since a run that lost power may have left it on an open link.
            false => self.roster.workers[&worker].has_answered && heard > asked_at + lease,
        };
        if is_second {
            self.roster.turned_away.insert(node, join.supervisor);
            return Admission::Refuse(already_running(
                worker,
                "on another machine with this address",
            ));
        }
        if is_known {
            self.roster.turned_away.remove(&node);
        }
        if now - heard < lease / 2 { Admission::Hold } else { Admission::Admit }
    }

    fn replace_after(&self) -> Duration {
        REPLACE_AFTER.max(self.view.settings.lease * 2)
    }

    /// Why this process must not join, for its operator.
    pub fn refusal(&self, now: Time, join: &Join) -> Option<String> {
        if join.worker.index >= join.node_workers {
            return Some("its index is out of range".to_owned());
        }
        wrong_disk::refusal(&self.view, self.finder.positions(), join).or_else(|| {
            let (worker, member) = wrong_disk::rivals(&self.view.layout, join)
                .find(|&(worker, member)| self.may_be_running(now, worker, member))?;
            reached("coordinator: turns away a second node with one id");
            Some(already_running(worker, &format!("at {}", member.address)))
        })
    }

    fn may_be_running(&self, now: Time, worker: WorkerId, member: Member) -> bool {
        let latest = self.roster.workers.get(&worker).and_then(|presence| presence.join.as_ref());
        // Once a successor has been let in, what is heard from this worker is the successor's word.
        // Hearing few nodes is no excuse here, since the rest may be those that are turned away.
        latest.is_none_or(|join| join.member.address == member.address)
            && self.roster.unheard_for(now, worker) < self.replace_after()
    }
}

fn already_running(worker: WorkerId, place: &str) -> String {
    format!(
        "{worker} {ALREADY_RUNNING}, {place}. Give this node an id of its own, or stop that one, and \
         this one will replace it after {REPLACE_AFTER:?}"
    )
}
