//! Clean stops, in any order and at any interval, with no answered operation lost.
//!
//! To commit, a shard needs its owner, enough of its copies, the witnesses and a leader. A worker
//! that is told to stop says so, and goes on keeping its copies and its marks. The leader then keeps
//! four rules:
//!
//! 1. A shard that could not commit with only the processes that stay is released. It commits all
//!    that it ran while the others are still there, and leaves service with no rollback.
//! 2. A shard enters service only if it can commit with the processes that stay.
//! 3. A stopping worker may exit once no shard in service needs it, nor a change that drops a lost witness,
//!    nor a [handover](super::handover).
//! 4. That is never taken back. So while a shard is in service, the witnesses are changed only to a
//!    group of which enough stay.
//!
//! So a cluster that has stopped has no shard in service, and its next start needs no new world-line.
//! The rules look only at how things stand, so a new leader carries on where the last one left off.
//!
//! While nothing can commit, a stopping worker leaves its last reports with the coordinators, in case one
//! of them comes to lead. It gives up waiting, unless one may soon [do without the store](crate::fallback).
//! It then [saves them on its disk](super::saved_reports), since the coordinators may be stopped too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, ShardId, Time, Version};
use tidemark_proto::{
    CoordinatorToNode, CopyState, CopyStatus, Links, Phase, Placement, ShardState, Stage,
};

use super::context::Context;
use super::health::NOTABLE_LAG_BYTES;
use super::marks::Marks;
use super::placement::Placer;
use super::resignation::Resignation;
use crate::witnesses::Nodes;

/// A shard that has persisted nothing for this long has a failed disk, and nobody stays for it.
const STALLED_AFTER: Duration = Duration::from_secs(3);
/// A worker that exits may take a relay with it. Those that used it have found another way by then.
pub(super) const REROUTED_WITHIN: Duration = Duration::from_secs(3);

pub(super) fn is_in_service(placement: &Placement) -> bool {
    !matches!(placement.phase, Phase::Loading(_))
}

/// How long a stopped worker's successor waits for its last versions to commit.
const SUCCESSOR_WAIT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Stops {
    /// The leader's own stop.
    pub resignation: Option<Resignation>,
    /// When a worker was last seen stopping, or this leader last led the few nodes that stops have left.
    stop_seen_at: Option<Time>,
}

impl Stops {
    pub fn is_resigning(&self) -> bool {
        self.resignation.is_some()
    }

    /// Whether the witnesses and a leader stay, so that shards may enter service.
    pub fn allow_service(&self, cx: &Context, marks: &Marks, now: Time) -> bool {
        do_witnesses_stay(cx, marks, now) && !self.is_last_leader(cx, marks, now)
    }

    /// Whether a stop is under way after which nothing could serve, whoever the witnesses were.
    pub fn is_final(&self, cx: &Context, marks: &Marks, now: Time) -> bool {
        let remains = |&&node: &&NodeId| {
            // A witness that has no link may only be looking for another relay.
            let has_stopped =
                marks.stored().stopped.contains(&node) && cx.roster.links_to(node).is_empty();
            marks.is_present(cx, node) && !cx.roster.is_stopping(node) && !has_stopped
        };
        let leaves_one = || cx.view.layout.nodes.keys().filter(remains).nth(1).is_none();
        self.is_last_leader(cx, marks, now)
            || (cx.roster.stopping().next().is_some() && leaves_one())
    }

    pub fn review(&mut self, cx: &Context, marks: &Marks, now: Time, links: &mut Links) {
        let stopping: BTreeMap<_, _> = cx.roster.stopping().collect();
        // After a lease, those that a partition has cut off no longer seem to be up.
        let leads_few = cx.roster.isolated_for(now) > cx.view.settings.grace();
        if !stopping.is_empty() || (leads_few && can_commit(cx, marks, now)) {
            self.stop_seen_at = Some(now);
        }
        let is_last = self.is_last_leader(cx, marks, now);
        if stopping.is_empty() && !is_last {
            return;
        }
        let layout = &cx.view.layout;
        let lacks_witnesses = !stopping.is_empty() && !do_witnesses_stay(cx, marks, now);
        let (mut needed, mut releases) = (BTreeSet::new(), BTreeMap::<_, Vec<_>>::new());
        let mut is_any_in_service = false;
        for (shard, placement) in ShardId::all(layout.shards.len()).zip(&layout.shards) {
            // A release is not final until it has been announced.
            if !is_in_service(placement)
                && !is_in_service(&cx.announced.layout.shards[shard.index()])
            {
                continue;
            }
            is_any_in_service = true;
            let owner = layout.owner(shard);
            let replica_hosts = placement.copies.iter().map(|&node| layout.worker_on(node, shard));
            let leaving = replica_hosts.filter(|replica_host| stopping.contains_key(replica_host));
            let is_left = leaving.clone().next().is_some();
            let state = cx.heard[shard.index()].state.as_ref();
            let state = state.filter(|it| it.stage == Stage::Serving && is_in_service(placement));
            let lacks_copies = is_left && state.is_some_and(|it| !do_copies_stay(cx, now, it));
            if is_left && (lacks_copies || state.is_none() || !cx.stays(now, owner)) {
                needed.extend(leaving);
            }
            if is_in_service(placement) && (lacks_copies || lacks_witnesses || is_last) {
                releases.entry(owner).or_default().push((shard, placement.epoch));
            }
        }
        for (owner, shards) in releases {
            if let Some(link) = cx.roster.admitted(layout, owner).and_then(|it| it.link) {
                reached("coordinator: asks for a release before a stop");
                links.send(link, &CoordinatorToNode::ReleaseShards(shards));
            }
        }
        let is_worth_staying = are_disks_at_work(cx) || cx.roster.is_any_being_freed(now);
        let are_all_needed = marks.is_handing_over()
            || (lacks_witnesses
                && (is_any_in_service || is_dropping_a_lost_witness(cx, marks, now)));
        for (worker, link) in stopping {
            if !(needed.contains(&worker) || are_all_needed) {
                links.send(link, &CoordinatorToNode::MayExit);
            } else if is_worth_staying {
                links.send(link, &CoordinatorToNode::StillNeeded);
            }
        }
    }

    pub fn review_resignation(
        &mut self,
        cx: &Context,
        marks: &Marks,
        now: Time,
        links: &mut Links,
    ) {
        // If another leader can follow, that one waits for the successor.
        let awaits_successor =
            self.is_last_leader(cx, marks, now) && cx.roster.is_any_being_freed(now);
        if let Some(resignation) = &mut self.resignation {
            resignation.review(cx, now, are_disks_at_work(cx) || awaits_successor, links);
        }
    }

    /// Whether it has been told to stop, and no other coordinator could follow it.
    fn is_last_leader(&self, cx: &Context, marks: &Marks, now: Time) -> bool {
        let resignation = self.resignation.as_ref();
        resignation.is_some_and(|it| {
            !has_successor(cx, marks, now, |node| it.may_be_followed_by(now, node))
        })
    }

    /// Clean stops may leave under half of the nodes, and perhaps no standby. So that is no reason to
    /// give up the lead while a stop is under way, or while the nodes that are left can commit, if only
    /// on an operator's word.
    pub fn must_lead(&self, cx: &Context, marks: &Marks, now: Time) -> bool {
        // A large cluster's last leader may have stopped together with its relays.
        let seen_at = self.stop_seen_at.or(cx.is_large().then_some(cx.since));
        let may_go_on_alone = |group: &Nodes| group.len() <= 2 && group.contains(&cx.config.node);
        self.resignation.is_some()
            || seen_at.is_some_and(|at| now - at < REROUTED_WITHIN)
            || can_commit(cx, marks, now)
            || (cx.view.settings.copies == 1 && marks.groups().all(may_go_on_alone))
    }
}

/// Does for such a shard what its owner would have: keeps up with the versions, and releases it.
pub fn finish_for_stopped_owners(
    cx: &mut Context,
    placer: &mut Placer,
    now: Time,
    is_rolling_back: bool,
) {
    let ended = cx.in_service().filter_map(|it| Some((it, cx.last_version(it)?)));
    for (shard, last) in ended.collect::<Vec<_>>() {
        if !is_rolling_back && cx.announced.frontier.cut[shard] >= last {
            reached("coordinator: releases a shard for an owner that has stopped");
            placer.assign(cx, now, shard, cx.placement(shard).owner);
        } else if has_kept_successor_out(cx, now, shard) {
            cx.heard[shard.index()].end = None;
        } else {
            cx.finder.close(shard, Version(cx.highest.0 - 1));
            cx.unsearched_since.get_or_insert(now);
        }
    }
}

/// The last version may depend on one that needs the successor's disk, and the successor takes no
/// blocks until the shard has been released. Only a rollback ends that. If the node has come back
/// with another number of workers, all of them wait for the shard.
fn has_kept_successor_out(cx: &mut Context, now: Time, shard: ShardId) -> bool {
    let owner = cx.view.layout.owner(shard);
    let size = cx.view.layout.nodes.get(&owner.node).map_or(0, |node| node.workers.len());
    let successor = cx.roster.workers.get(&owner).and_then(|it| it.join.as_ref());
    let is_waiting = successor.is_some_and(|it| !cx.is_on_record(it))
        || (cx.unadmitted())
            .any(|it| it.worker.node == owner.node && usize::from(it.node_workers) != size);
    is_waiting
        && now - *cx.heard[shard.index()].end_awaited_since.get_or_insert(now) > SUCCESSOR_WAIT
}

/// Whether versions are being persisted, and none has stalled. Any shard may depend on any other,
/// so all count. A wait for the store has an end of its own.
fn are_disks_at_work(cx: &Context) -> bool {
    let layout = &cx.view.layout;
    let is_connected = |shard: &ShardId| {
        cx.roster.admitted(layout, layout.owner(*shard)).is_some_and(|it| it.link.is_some())
    };
    let shards = || cx.in_service().filter(is_connected);
    let states = || shards().filter_map(|shard| cx.heard[shard.index()].state.as_ref());
    let is_reading = |copy: &CopyStatus| copy.state == CopyState::Reading;
    let is_at_work = |state: &ShardState| {
        state.is_persisting
            || (state.stage == Stage::Adopted && state.copies.iter().any(is_reading))
    };
    cx.awaits_store
        || (states().any(is_at_work) && states().all(|state| state.stalled_for < STALLED_AFTER))
}

/// Whether another coordinator `runs` on a node that stays, and enough witnesses stay for its claim.
/// A node stops its workers first, so they give warning.
pub fn has_successor(
    cx: &Context,
    marks: &Marks,
    now: Time,
    runs: impl Fn(NodeId) -> bool,
) -> bool {
    let mut others = cx.config.site.coordinators.iter().filter(|&&it| it != cx.config.node);
    let may_claim = |group: &Nodes| 2 * staying(cx, now, group) > group.len();
    others.any(|&node| runs(node) && cx.does_node_stay(now, node)) && marks.groups().all(may_claim)
}

/// A copy counts if it follows the log closely. One that is empty could commit nothing.
fn do_copies_stay(cx: &Context, now: Time, state: &ShardState) -> bool {
    let (layout, shard) = (&cx.view.layout, state.shard);
    let counts = |copy: &&CopyStatus| {
        let is_close = copy.lag_bytes < NOTABLE_LAG_BYTES || state.holders.contains(&copy.node);
        cx.verdicts(now).is_current(shard, copy.node)
            && is_close
            && Some(copy.node) != cx.placement(shard).retiring
            && cx.stays(now, layout.worker_on(copy.node, shard))
            && cx.vouched_state(shard, copy.node).is_some()
    };
    cx.copy_quorum(shard).is_met_by(state.copies.iter().filter(counts).map(|it| it.node))
}

/// False if some witness has been stopped, and too few stay for a change to be announced.
fn do_witnesses_stay(cx: &Context, marks: &Marks, now: Time) -> bool {
    marks.groups().all(|group| outlasts_stops(cx, marks, now, group))
}

/// Whether a witness is lost, and those that are left can drop it. One of them that restarted
/// before they had would be suspect, with too few others to vouch for it.
fn is_dropping_a_lost_witness(cx: &Context, marks: &Marks, now: Time) -> bool {
    let is_stopping = |node| cx.roster.is_any_stopping(node);
    let is_lost = |&node: &NodeId| !is_stopping(node) && !cx.does_node_stay(now, node);
    let answers = |node: &&NodeId| !is_lost(node) && !cx.roster.links_to(**node).is_empty();
    let can_change = |group: &Nodes| {
        staying(cx, now, group) > 0 && 2 * group.iter().filter(answers).count() > group.len()
    };
    marks.groups().flatten().any(is_lost)
        && marks.groups().all(can_change)
        && !planted("stop before a lost witness is dropped")
}

fn outlasts_stops(cx: &Context, marks: &Marks, now: Time, witnesses: &Nodes) -> bool {
    !witnesses.iter().any(|&node| cx.roster.is_any_stopping(node))
        || do_enough_stay(cx, marks, now, witnesses)
}

pub fn is_all_released(cx: &Context) -> bool {
    let layouts = [&cx.view.layout, &cx.announced.layout];
    !layouts.iter().flat_map(|layout| &layout.shards).any(is_in_service)
}

/// Whether the witnesses may be changed to these. One that is stopping may have been let go already.
pub fn may_count_on(cx: &Context, marks: &Marks, now: Time, witnesses: &Nodes) -> bool {
    outlasts_stops(cx, marks, now, witnesses)
        || is_all_released(cx)
        || planted("count on witnesses that are stopping")
}

fn do_enough_stay(cx: &Context, marks: &Marks, now: Time, witnesses: &Nodes) -> bool {
    let is_pair = witnesses.len() == 2 && cx.view.settings.copies == 1;
    let goes_on_alone = |&node: &NodeId| {
        cx.does_node_stay(now, node)
            && (marks.witnesses.may_accept_alone(node)
                || planted("count on a node that may not accept alone"))
    };
    2 * staying(cx, now, witnesses) > witnesses.len()
        || (is_pair && witnesses.iter().any(goes_on_alone))
}

fn staying(cx: &Context, now: Time, nodes: &Nodes) -> usize {
    nodes.iter().filter(|&&node| cx.does_node_stay(now, node)).count()
}

/// Whether some shard is in service, and it hears all their owners and enough of the witnesses.
pub fn can_commit(cx: &Context, marks: &Marks, now: Time) -> bool {
    let layout = &cx.announced.layout;
    let placements = ShardId::all(layout.shards.len()).zip(&layout.shards);
    let in_service = placements.filter(|(_, placement)| is_in_service(placement));
    let mut owners = in_service.map(|(shard, _)| layout.owner(shard)).peekable();
    owners.peek().is_some()
        && owners.all(|owner| cx.stays(now, owner))
        && marks.groups().all(|group| do_enough_stay(cx, marks, now, group))
}
