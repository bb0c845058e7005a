//! Telling a node that is *gone* from one that only the leader cannot hear.
//!
//! The leader asks the standbys about each silent node, in a *roll call*. That goes by way of workers, so it gets through
//! if the leader hears any node outside its own zone. A node is gone once a standby in another zone does not hear it
//! either, and no standby does.
//!
//! It is also gone if no standby answers for long, while most witnesses still do. Then the standbys are gone too, or a zone
//! was gone before. A leader that has no such majority decides nothing, since a successor might inherit it from the store.

use std::collections::BTreeMap;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, Time};
use tidemark_proto::{RollAnswer, Zones};

use super::facts::Facts;
use super::timeouts::{ANSWER_WITHIN, ROLL_CALL_EVERY, SILENT_SHARE_OF_GRACE};

struct Silence {
    since: Time,
    /// The standbys that hear the node, with when each last said so.
    hearers: BTreeMap<NodeId, Time>,
    is_confirmed: bool,
}

pub(in crate::leader) struct Absences {
    /// The leader's node.
    own: NodeId,
    has_standbys: bool,
    pub are_witnesses_prompt: bool,
    silences: BTreeMap<NodeId, Silence>,
    call_at: Time,
}

impl Absences {
    pub(super) fn new(own: NodeId, has_standbys: bool) -> Absences {
        let (are_witnesses_prompt, silences, call_at) = Default::default();
        Absences { own, has_standbys, are_witnesses_prompt, silences, call_at }
    }

    pub(super) fn review(&mut self, facts: Facts) {
        let (now, timeout) = (facts.now, facts.grace() / SILENT_SHARE_OF_GRACE);
        for &node in facts.view.layout.nodes.keys() {
            if facts.roster.workers_silent_for(now, node) > timeout {
                let fresh = Silence { since: now, hearers: BTreeMap::new(), is_confirmed: false };
                self.silences.entry(node).or_insert(fresh);
            } else {
                self.silences.remove(&node);
            }
        }
    }

    /// The nodes to ask the standbys about, if it is time. Nothing counts on one that is draining.
    pub fn poll_roll_call(&mut self, facts: Facts) -> Option<Vec<NodeId>> {
        if !self.has_standbys || facts.now < self.call_at {
            return None;
        }
        let silent =
            Vec::from_iter(self.silences.keys().copied().filter(|&it| !facts.is_draining(it)));
        (!silent.is_empty()).then(|| {
            self.call_at = facts.now + ROLL_CALL_EVERY;
            silent
        })
    }

    pub fn handle_answer(&mut self, now: Time, zones: &Zones, answer: &RollAnswer) {
        let RollAnswer { standby, nodes } = answer;
        for &(node, is_heard) in nodes {
            let Some(silence) = self.silences.get_mut(&node) else { continue };
            if is_heard {
                reached("coordinator: a standby hears a node that the leader does not");
                silence.hearers.insert(*standby, now);
                silence.is_confirmed = false;
            } else {
                silence.hearers.remove(standby);
                silence.is_confirmed |= !zones.are_shared(*standby, self.own);
            }
        }
    }

    pub(super) fn is_silent(&self, node: NodeId) -> bool {
        self.silences.contains_key(&node)
    }

    /// Whether it is silent, and a standby has just heard it.
    pub fn is_heard_elsewhere(&self, now: Time, node: NodeId) -> bool {
        let is_fresh = |&at: &Time| now - at <= ANSWER_WITHIN;
        self.silences.get(&node).is_some_and(|it| it.hearers.values().any(is_fresh))
    }

    pub(super) fn is_gone(&self, now: Time, node: NodeId) -> bool {
        let is_old = |&at: &Time| now - at > ANSWER_WITHIN;
        self.silences.get(&node).is_some_and(|it| {
            !self.has_standbys
                || (it.hearers.values().all(is_old)
                    && (it.is_confirmed || (is_old(&it.since) && self.are_witnesses_prompt)))
                || planted("take the leader's word that a node is gone")
        })
    }
}
