//! Finding a standby that hears more nodes than the leader does.
//!
//! A leader that hears most nodes may still be cut from those that hold a shard's copies, or from the
//! witnesses. While that keeps a shard from committing, it asks the standbys whether they hear more.
//! So it does if it loses most nodes' large packets, or cannot reach its store, since a standby may have the same fault.
//! If it commits, but its own zone's fault idles too many nodes, it asks whether a standby hears all outside that zone.
//! The question and the answer go by way of workers, since the cut may be between the coordinators.
//! The lead only ever passes this way to one that does better, so it cannot go round in a circle.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, Time};
use tidemark_proto::{CoordinatorToNode, Links, RollCall, Survey};

use super::context::Context;
use super::marks::Marks;
use super::roster::{SignsOfLife, nodes_heard};
use super::stops::can_commit;
use crate::timing::{GIVE_WAY_AFTER, GIVE_WAY_WHEN_CUT_OFF_AFTER, GIVE_WAY_WITHOUT_COMMITS_AFTER};

const ASK_EVERY: Duration = Duration::from_millis(250);
/// A standby that hears none of this many nodes is unlikely to do better.
const MAX_NODES_ASKED_THROUGH: usize = 16;
/// A roll call needs one node outside the leader's zone.
const MAX_NODES_CALLED_THROUGH: usize = 6;
/// A standby that has not answered for this long no longer hears more.
const ANSWER_LASTS: Duration = Duration::from_millis(700);
/// The leader goes on blaming its zone through a gap this long, as when a node that it does not hear gets one word through.
const BLAME_LASTS: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Surveys {
    /// Whether the leader goes on with a store that it cannot even read.
    pub lacks_store: bool,
    /// Whether commits wait for a store that has stopped answering it. That may be so for every coordinator.
    pub awaits_write: bool,
    ask_at: Time,
    /// The nodes outside the leader's zone, with when it last blamed that zone.
    better_core: Option<(Vec<NodeId>, Time)>,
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
        let mut heard = nodes_heard(signs, now, settings.grace());
        heard.retain(|node| layout.nodes.contains_key(node));
        // The loss of fewer nodes than there are copies is mended by a failover. But one that a standby hears is not
        // lost, and the same fault may keep the other copies apart.
        let is_any_unheard = nodes.iter().any(|&it| cx.health.absences.is_heard_elsewhere(now, it))
            && !planted("a failover mends any one silence");
        let hears_enough = (nodes.len() - heard.len() < settings.copies && !is_any_unheard)
            || (cx.in_service().count() == settings.shards && can_commit(cx, marks, now));
        let is_cut_off = cx.health.probes.is_leader_cut_off()
            && !planted("a leader that can commit asks no standby");
        let minds_store = !planted("a leader keeps the lead without its store");
        let (lacks_store, awaits_write) =
            (self.lacks_store && minds_store, self.awaits_write && minds_store);
        let (cluster, mut surveys) = (cx.view.cluster, Vec::new());
        if !hears_enough || is_cut_off || lacks_store || awaits_write {
            let is_whole =
                |&&node: &&NodeId| !(is_cut_off && cx.health.probes.has_lost_probe(node));
            let heard = heard.iter().filter(is_whole).count();
            surveys.push(Survey { cluster, nodes, heard, lacks_store, awaits_write });
        }
        if let Some(nodes) = self.better_core(cx, now)
            && let Some(all_but_one) = nodes.len().checked_sub(1)
            && !(lacks_store || awaits_write)
        {
            reached("coordinator: blames its own zone");
            surveys.push(Survey { cluster, nodes, heard: all_but_one, lacks_store, awaits_write });
        }
        if surveys.is_empty() {
            self.answers.clear();
        }
        for survey in surveys.into_iter().map(CoordinatorToNode::Survey) {
            let through = heard.iter().filter_map(|&node| cx.roster.links_to(node).pop());
            links.broadcast(through.take(MAX_NODES_ASKED_THROUGH), &survey);
        }
    }

    fn better_core(&mut self, cx: &Context, now: Time) -> Option<Vec<NodeId>> {
        let fresh = cx.verdicts(now).better_core(cx.config.node).map(|nodes| (nodes, now));
        let last = self.better_core.take().filter(|&(_, at)| now - at < BLAME_LASTS);
        self.better_core = fresh.or(last);
        self.better_core.as_ref().map(|(nodes, _)| nodes.clone())
    }

    pub fn handle_hears_more(&mut self, now: Time, standby: NodeId) {
        self.answers.entry(standby).or_insert((now, now)).1 = now;
    }

    /// Whether one standby has heard more for long enough that it should lead.
    pub fn is_outdone(&self, cx: &Context) -> bool {
        let after = if cx.awaits_store && (self.lacks_store || self.awaits_write) {
            GIVE_WAY_WITHOUT_COMMITS_AFTER
        } else if cx.health.probes.is_leader_cut_off() {
            GIVE_WAY_WHEN_CUT_OFF_AFTER
        } else {
            GIVE_WAY_AFTER
        };
        self.answers.values().any(|&(first, last)| last - first >= after)
    }
}

/// Asks the standbys whether they hear the nodes that are silent, if it is time to.
pub(super) fn call_roll(cx: &mut Context, now: Time, links: &mut Links) {
    let (health, facts) = cx.health_and_facts(now);
    let Some(nodes) = health.absences.poll_roll_call(facts) else { return };
    let heard = cx.view.layout.nodes.keys().copied().filter(|&it| !cx.roster.is_missing(now, it));
    let turns = cx.view.zones.in_turns(heard).into_iter();
    let through = turns.filter_map(|(_, node)| cx.roster.links_to(node).pop());
    let call = CoordinatorToNode::RollCall(RollCall { cluster: cx.view.cluster, nodes });
    links.broadcast(through.take(MAX_NODES_CALLED_THROUGH), &call);
}
