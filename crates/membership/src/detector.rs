//! The coordinator's failure detector.
//!
//! A worker is *lost* once the failure timeout has passed with no message from it, and no heartbeat
//! from its supervisor that vouches for it. The supervisor decides whether a silent worker is worth
//! waiting for. The rest of this file keeps a leader from declaring workers lost when the cause is
//! its own: it was paused, it is cut off, or it has only just begun to lead.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::planted;
use tidemark_dpr::{NodeId, Time};
use tidemark_proto::{Timing, WorkerId};

#[derive(Clone, Copy, Default)]
struct LastHeard {
    itself: Time,
    /// When the worker last spoke, or its supervisor last vouched for it.
    either: Time,
}

/// A standby only listens. A leader also reviews and judges.
#[derive(Clone)]
pub struct FailureDetector {
    timing: Timing,
    workers: BTreeMap<WorkerId, LastHeard>,
    nodes: BTreeMap<NodeId, Time>,
    /// Silence before this time does not count toward any timeout.
    excused_until: Time,
    leading_since: Time,
    reviewed_at: Time,
    isolated_since: Option<Time>,
    /// How many nodes it had lately heard from at that review, and how many it should have.
    reach: (usize, usize),
}

impl FailureDetector {
    pub fn new(now: Time) -> FailureDetector {
        FailureDetector {
            timing: Timing::default(),
            workers: BTreeMap::new(),
            nodes: BTreeMap::new(),
            excused_until: now,
            leading_since: now,
            reviewed_at: now,
            isolated_since: None,
            reach: (0, 0),
        }
    }

    /// What it heard as a standby still counts, so a takeover adds nothing to the wait.
    pub fn begin_leading(&mut self, now: Time, timing: Timing) {
        (self.timing, self.leading_since, self.reviewed_at) = (timing, now, now);
    }

    pub fn note_worker(&mut self, now: Time, worker: WorkerId) {
        self.workers.insert(worker, LastHeard { itself: now, either: now });
        self.nodes.insert(worker.node, now);
    }

    pub fn note_heartbeat(&mut self, now: Time, node: NodeId, vouched: &[u16]) {
        self.nodes.insert(node, now);
        for &index in vouched.iter().filter(|_| !planted("ignore heartbeats")) {
            self.workers.entry(WorkerId { node, index }).or_default().either = now;
        }
    }

    /// Works out whether silence is the leader's own fault. Call it often, and before judging.
    /// `nodes` is how many it should be hearing from.
    pub fn review(&mut self, now: Time, nodes: usize) {
        let recently = self.timing.failure_timeout() / 2;
        if now - std::mem::replace(&mut self.reviewed_at, now) > self.timing.own_pause() {
            self.excused_until = self.excused_until.max(now);
        }
        let heard = self.nodes.values().filter(|&&at| now - at < recently).count();
        self.reach = (heard, nodes);
        if 2 * heard >= nodes {
            self.isolated_since = None;
        } else if now - *self.isolated_since.get_or_insert(now) < Timing::ISOLATION_LIMIT {
            self.excused_until = now + Timing::RECONNECT_GRACE;
        }
    }

    /// For how long it has heard from under half the nodes.
    pub fn isolated_for(&self, now: Time) -> Duration {
        now - self.isolated_since.unwrap_or(now)
    }

    /// How many of how many nodes it hears from, if that is no more than half.
    pub fn isolation(&self) -> Option<(usize, usize)> {
        Some(self.reach).filter(|&(heard, nodes)| 2 * heard <= nodes && nodes - heard > 1)
    }

    /// Whether the worker itself has spoken within the failure timeout.
    pub fn is_talking(&self, now: Time, worker: WorkerId) -> bool {
        now - self.last_heard(worker).itself < self.timing.failure_timeout()
    }

    /// For how long the worker itself has said nothing to this leader, with no excuse.
    pub fn silent_for(&self, now: Time, worker: WorkerId) -> Duration {
        now - self.last_heard(worker).itself.max(self.excused_until).max(self.leading_since)
    }

    /// Whether the worker has been silent for the suspicion timeout.
    pub fn is_suspected(&self, now: Time, worker: WorkerId) -> bool {
        self.unaccounted_for(now, worker) > self.timing.suspicion_timeout()
    }

    /// Whether the leader should give up on the worker. A new leader first allows a moment for
    /// answers.
    pub fn is_lost(&self, now: Time, worker: WorkerId) -> bool {
        let timeout = self.timing.failure_timeout();
        now - self.leading_since >= timeout / 4
            && (self.unaccounted_for(now, worker) > timeout
                || self.silent_for(now, worker) > self.timing.vouching_limit())
    }

    fn unaccounted_for(&self, now: Time, worker: WorkerId) -> Duration {
        now - self.last_heard(worker).either.max(self.excused_until)
    }

    fn last_heard(&self, worker: WorkerId) -> LastHeard {
        self.workers.get(&worker).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORKER: WorkerId = WorkerId { node: NodeId(1), index: 0 };

    /// When a leader of three nodes, which reviews every 25 ms, first takes the worker for lost.
    fn lost_at_ms(hear: impl Fn(&mut FailureDetector, Time)) -> u64 {
        let mut detector = FailureDetector::new(Time(0));
        let is_lost = |ms: &u64| {
            let now = Time(ms * 1_000_000);
            hear(&mut detector, now);
            detector.review(now, 3);
            detector.is_lost(now, WORKER)
        };
        (0..).step_by(25).find(is_lost).unwrap()
    }

    fn hear_node_1_vouch_for(vouched: &[u16]) -> impl Fn(&mut FailureDetector, Time) {
        move |detector, now| {
            detector.note_heartbeat(now, NodeId(0), &[0]);
            detector.note_heartbeat(now, NodeId(1), vouched);
        }
    }

    #[test]
    fn a_worker_that_nobody_speaks_for_is_lost_after_a_lease_though_its_machine_lives() {
        assert_eq!(lost_at_ms(hear_node_1_vouch_for(&[1])), 700);
    }

    #[test]
    fn a_supervisors_word_keeps_a_silent_worker_for_ten_seconds() {
        assert_eq!(lost_at_ms(hear_node_1_vouch_for(&[0])), 10_150);
    }

    #[test]
    fn a_leader_that_hears_from_under_half_the_nodes_first_blames_itself() {
        assert!(lost_at_ms(|detector, now| detector.note_heartbeat(now, NodeId(0), &[0])) > 10_000);
    }
}
