//! Finding a standby that hears more nodes than the leader does.
//!
//! A leader that hears most nodes may still be cut from those that hold a shard's copies, or from the
//! witnesses. While that keeps a shard from committing, it asks the standbys whether they hear more.
//! The question and the answer go by way of workers, since the cut may be between the coordinators.
//! The lead only ever passes this way to one that hears more, so it cannot go round in a circle.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::{NodeId, Time};
use tidemark_proto::{CoordinatorToNode, Links, Survey};

use super::context::Context;
use super::marks::Marks;
use super::roster::{SignsOfLife, nodes_heard};
use super::stops::can_commit;

const ASK_EVERY: Duration = Duration::from_millis(250);
/// A standby that hears none of this many nodes is unlikely to do better.
const MAX_NODES_ASKED_THROUGH: usize = 16;
/// A standby that has not answered for this long no longer hears more.
const ANSWER_LASTS: Duration = Duration::from_millis(700);
/// Nodes that come back reach one coordinator a little before another, and short cuts end by themselves.
/// It is also longer than the leader waits before it rebuilds lost copies, which may be cure enough.
const GIVE_WAY_AFTER: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct Surveys {
    ask_at: Time,
    /// By standby, when the first and the last of a run of answers arrived.
    answers: BTreeMap<NodeId, (Time, Time)>,
}

impl Surveys {
    pub fn review(
        &mut self,
        cx: &Context,
        marks: &Marks,
        now: Time,
        signs: &SignsOfLife,
        links: &mut Links,
    ) {
        if !cx.config.is_store_shared || now < self.ask_at {
            return;
        }
        self.ask_at = now + ASK_EVERY;
        self.answers.retain(|_, (_, last)| now - *last < ANSWER_LASTS);
        let (layout, settings) = (&cx.view.layout, &cx.view.settings);
        let nodes: Vec<NodeId> = layout.nodes.keys().copied().collect();
        let mut heard = nodes_heard(signs, now, settings.lease);
        heard.retain(|node| layout.nodes.contains_key(node));
        // The loss of fewer nodes than there are copies is mended by a failover.
        if nodes.len() - heard.len() < settings.copies
            || (cx.in_service().count() == settings.shards && can_commit(cx, marks, now))
        {
            return self.answers.clear();
        }
        let survey = Survey { cluster: cx.view.cluster, nodes, heard: heard.len() };
        let through = heard.iter().filter_map(|&node| cx.roster.links_to(node).pop());
        links.broadcast(through.take(MAX_NODES_ASKED_THROUGH), &CoordinatorToNode::Survey(survey));
    }

    pub fn handle_hears_more(&mut self, now: Time, standby: NodeId) {
        self.answers.entry(standby).or_insert((now, now)).1 = now;
    }

    /// Whether one standby has heard more for long enough that it should lead.
    pub fn is_outdone(&self) -> bool {
        self.answers.values().any(|&(first, last)| last - first >= GIVE_WAY_AFTER)
    }
}
