//! Choosing the witnesses for the next start, as the last nodes of a cluster stop.
//!
//! Nodes that stop in turn are dropped as witnesses, so that the rest go on serving. The next start would
//! then need the last two, and so their zones. So once a stop has ended all service, the leader *hands
//! over* to a group that can start without any one zone, though most of its nodes have stopped.
//!
//! As in any change of witnesses, one record names both groups, and the next only the new one. Here the
//! first needs only the old group's acceptance, so it must change nothing else. From then on the old
//! group can do nothing without the new. The second waits for a majority, like any other.
//!
//! A node that has failed may be gone for good, so only those that run or have stopped cleanly are chosen.

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, Time};
use tidemark_proto::Zones;

use super::context::Context;
use super::stops::{REROUTED_WITHIN, is_all_released};
use crate::witnesses::{Marking, Nodes, Witnesses, are_enough_to_start, in_turn};

#[derive(Default)]
pub(super) struct Handover {
    /// For the next record.
    pub stopped: Nodes,
    /// During the final stop, the witnesses for the next start.
    group: Option<Nodes>,
    final_stop_since: Option<Time>,
    /// No shard is in service, and the old group answers.
    may_begin: bool,
    /// The count of the record that named both groups.
    began_at: Option<u64>,
    /// Whether the nodes that are stopping, and the leader, should stay for it.
    pub is_under_way: bool,
}

impl Handover {
    pub fn new(stored: &Marking) -> Handover {
        Handover { stopped: stored.stopped.clone(), ..Handover::default() }
    }

    pub fn review(
        &mut self,
        cx: &Context,
        now: Time,
        is_final_stop: bool,
        stored: &Marking,
        witnesses: &Witnesses,
    ) {
        self.stopped = stopped_nodes(cx, stored);
        let works = |node| !cx.roster.links_to(node).is_empty() && !witnesses.is_overdue(now, node);
        self.final_stop_since = is_final_stop.then(|| self.final_stop_since.unwrap_or(now));
        (self.group, self.may_begin) = (None, false);
        if let Some(since) = self.final_stop_since {
            let has_time = now - since < REROUTED_WITHIN;
            let may_be_rerouting = |node: &NodeId| {
                has_time
                    && stored.witnesses.contains(node)
                    && !self.stopped.contains(node)
                    && !(works(*node) && witnesses.has_a_record(*node))
            };
            // On a busy machine, the witnesses or this leader may only be late.
            let are_prompt = witnesses.are_prompt(now, &stored.witnesses);
            let may_be_late =
                has_time && !are_prompt && !planted("no handover awaits a late witness");
            let must_wait = may_be_late || stored.witnesses.iter().any(may_be_rerouting);
            if must_wait || are_prompt {
                let may_work = |node| works(node) || may_be_rerouting(&node);
                self.group =
                    witnesses_for_next_start(cx, &stored.witnesses, &self.stopped, may_work);
                self.may_begin = !must_wait && is_all_released(cx);
            }
        }
        // The store may not be there at the next start, so every witness that is left gets the second record.
        let is_second = self.began_at.is_some_and(|count| count + 1 == stored.mark.count);
        let lacks_it = |node| works(node) && !witnesses.has_accepted(node, stored);
        self.is_under_way = self.is_due(stored)
            || self.begins_with(stored)
            || (is_second && stored.audience().any(lacks_it));
    }

    /// Whether the witnesses must change in no other way.
    pub fn keeps_witnesses(&self) -> bool {
        self.group.is_some()
    }

    pub fn is_ready(&self, stored: &Marking) -> bool {
        self.may_begin && self.is_due(stored)
    }

    fn is_due(&self, stored: &Marking) -> bool {
        self.group.as_ref().is_some_and(|group| *group != stored.witnesses)
    }

    /// Makes a record that changes nothing into the first of a handover, if one is due.
    pub fn begin(&mut self, next: Marking) -> Marking {
        let Some(witnesses) = self.group.clone().filter(|_| self.is_ready(&next)) else {
            return next;
        };
        reached("coordinator: hands over to the witnesses for the next start");
        self.began_at = Some(next.mark.count);
        Marking { since: next.edition(), witnesses, former: next.witnesses.clone(), ..next }
    }

    pub fn begins_with(&self, marking: &Marking) -> bool {
        self.began_at == Some(marking.mark.count)
    }
}

/// The nodes that are stopping, or have stopped cleanly and not come back. Only zones need them.
fn stopped_nodes(cx: &Context, stored: &Marking) -> Nodes {
    if cx.view.zones.is_empty() || cx.view.settings.copies == 1 {
        return Nodes::new();
    }
    let has_stopped = |&node: &NodeId| {
        cx.roster.is_stopping(node)
            || (stored.stopped.contains(&node) && cx.roster.links_to(node).is_empty())
    };
    cx.view.layout.nodes.keys().copied().filter(has_stopped).collect()
}

/// Witnesses that can start without any one zone, if there are such. They may be the present ones.
fn witnesses_for_next_start(
    cx: &Context,
    present: &Nodes,
    stopped: &Nodes,
    works: impl Fn(NodeId) -> bool,
) -> Option<Nodes> {
    if stopped.is_empty() || planted("the last to stop stay the witnesses") {
        return None;
    }
    let (nodes, zones) = (&cx.view.layout.nodes, &cx.view.zones);
    let is_fit = |node: &NodeId| {
        nodes.get(node).is_some_and(|it| !it.is_draining)
            && cx.config.nodes.contains(node)
            && zones.of(*node).is_some()
            && (stopped.contains(node) || works(*node))
    };
    if present.iter().all(is_fit) && can_start_without_a_zone(zones, present) {
        return Some(present.clone());
    }
    let mut fit = in_turn(nodes.keys().copied().filter(is_fit));
    let runs = |node: &NodeId| *node == cx.config.node || works(*node);
    fit.sort_by_key(|node| (!runs(node), !present.contains(node)));
    // The last coordinator may only be restarting, and the nodes that stay must then serve again.
    let may_go_on = nodes.keys().filter(|&&it| works(it) && !stopped.contains(&it)).count() > 1;
    let is_good = |group: &Nodes| {
        let running = group.iter().copied().filter(runs).count();
        can_start_without_a_zone(zones, group)
            && (!may_go_on || are_enough_to_start(running, group.len()))
    };
    let group_of = |most| Nodes::from_iter(zones.choose_voters(fit.iter().copied(), most));
    (1..=cx.config.max_witnesses).rev().map(group_of).find(is_good)
}

fn can_start_without_a_zone(zones: &Zones, group: &Nodes) -> bool {
    // The last node's turn counts the others of the largest zone.
    let turns = zones.in_turns(group.iter().copied());
    turns.last().is_some_and(|&(turn, _)| are_enough_to_start(group.len() - turn - 1, group.len()))
}
