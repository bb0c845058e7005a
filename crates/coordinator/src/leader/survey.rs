//! Finding a standby that hears more nodes than the leader does.
//!
//! A leader that hears most nodes may still be cut from those that hold a shard's copies, or from the
//! witnesses. While that keeps a shard from committing, it asks the standbys whether they hear more.
//! So it does if it loses most nodes' large packets, or cannot reach its store, since a standby may have the same fault.
//! The question and the answer go by way of workers, since the cut may be between the coordinators.
//! The lead only ever passes this way to one that does better, so it cannot go round in a circle.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::planted;
use tidemark_dpr::{NodeId, Time};
use tidemark_proto::{CoordinatorToNode, Links, Survey};

use super::context::Context;
use super::failures::CutOffs;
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
/// The same, while commits wait for the store. A standby's word for its own store lasts a second.
const GIVE_WAY_WITHOUT_COMMITS_AFTER: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(super) struct Surveys {
    /// Whether the leader may be cut off from its store.
    pub lacks_store: bool,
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
        (signs, cut_offs): (&SignsOfLife, &CutOffs),
        links: &mut Links,
    ) {
        if !cx.config.is_store_shared || now < self.ask_at {
            return;
        }
        self.ask_at = now + ASK_EVERY;
        self.answers.retain(|_, (_, last)| now - *last < ANSWER_LASTS);
        let (layout, settings) = (&cx.view.layout, &cx.view.settings);
        let nodes: Vec<NodeId> = layout.nodes.keys().copied().collect();
        let mut heard = nodes_heard(signs, now, settings.grace());
        heard.retain(|node| layout.nodes.contains_key(node));
        // The loss of fewer nodes than there are copies is mended by a failover.
        let hears_enough = nodes.len() - heard.len() < settings.copies
            || (cx.in_service().count() == settings.shards && can_commit(cx, marks, now));
        let is_cut_off =
            cut_offs.is_leader_cut_off() && !planted("a leader that can commit asks no standby");
        let lacks_store = self.lacks_store && !planted("a leader keeps the lead without its store");
        if hears_enough && !is_cut_off && !lacks_store {
            return self.answers.clear();
        }
        let whole = heard.iter().filter(|&&node| !(is_cut_off && cut_offs.has_lost_probe(node)));
        let survey = Survey { cluster: cx.view.cluster, nodes, heard: whole.count(), lacks_store };
        let through = heard.iter().filter_map(|&node| cx.roster.links_to(node).pop());
        links.broadcast(through.take(MAX_NODES_ASKED_THROUGH), &CoordinatorToNode::Survey(survey));
    }

    pub fn handle_hears_more(&mut self, now: Time, standby: NodeId) {
        self.answers.entry(standby).or_insert((now, now)).1 = now;
    }

    /// Whether one standby has heard more for long enough that it should lead.
    pub fn is_outdone(&self, cx: &Context) -> bool {
        let after = if cx.awaits_store && self.lacks_store {
            GIVE_WAY_WITHOUT_COMMITS_AFTER
        } else {
            GIVE_WAY_AFTER
        };
        self.answers.values().any(|&(first, last)| last - first >= after)
    }
}
