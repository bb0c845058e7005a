//! Clean stops, in any order and at any interval, with no answered operation lost.
//!
//! To commit, a shard needs its owner, enough of its copies, the witnesses and a leader. A worker
//! that is told to stop says so, and goes on keeping its copies and its marks. The leader then keeps
//! four rules:
//!
//! 1. A shard that could not commit with only the processes that stay is released. It commits all
//!    that it ran while the others are still there, and leaves service with no rollback.
//! 2. A shard enters service only if it can commit with the processes that stay.
//! 3. A stopping worker may exit once no shard in service needs it, nor a change that drops a lost witness.
//! 4. That is never taken back. So while a shard is in service, the witnesses are changed only to a
//!    group of which enough stay.
//!
//! So a cluster that has stopped has no shard in service, and its next start needs no new world-line.
//! The rules look only at how things stand, so a new leader carries on where the last one left off.
//!
//! While nothing can commit, as when the store is down, a stopping worker gives up waiting. It leaves its
//! last reports with the coordinators, in case one of them comes to lead.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, ShardId, Time, Version};
use tidemark_proto::{
    Change, CoordinatorToNode, CopyState, CopyStatus, LastReports, Links, Phase, Placement,
    ShardState, Stage, View, WorkerId,
};

use super::Leader;
use super::status::NOTABLE_LAG_BYTES;
use crate::witnesses::Nodes;

/// A shard that has persisted nothing for this long has a failed disk, and nobody stays for it.
const STALLED_AFTER: Duration = Duration::from_secs(3);
/// A worker that exits may take a relay with it. Those that used it have found another way by then.
const REROUTED_WITHIN: Duration = Duration::from_secs(3);

fn is_in_service(placement: &Placement) -> bool {
    !matches!(placement.phase, Phase::Loading(_))
}

/// How long a stopped worker's successor waits for its last versions to commit.
const SUCCESSOR_WAIT: Duration = Duration::from_secs(5);

impl Leader {
    /// A copy of a record with no shard in service would use the same versions again, with no rollback.
    /// So the swap that ends that state also begins an era, and has it last, so that it has no progress.
    pub(super) fn begin_era_of_service(&mut self, now: Time) -> Option<Change> {
        let serves = |view: &View| view.layout.shards.iter().any(is_in_service);
        if serves(&self.announced) || !serves(&self.view) {
            return None;
        }
        let end = self.view.point();
        let change = Change::Era(end, self.config.era_after(end.era, now));
        self.view.apply(&change);
        Some(change)
    }

    pub(super) fn review_stops(&mut self, now: Time, links: &mut Links) {
        let stopping: BTreeMap<_, _> = self.roster.stopping().collect();
        // After a lease, those that a partition has cut off no longer seem to be up.
        let leads_few = self.roster.isolated_for(now) > self.view.settings.lease;
        if !stopping.is_empty() || (leads_few && self.can_commit(now)) {
            self.stop_seen_at = Some(now);
        }
        let is_last = self.is_last_leader(now);
        if stopping.is_empty() && !is_last {
            return;
        }
        let layout = &self.view.layout;
        let lacks_witnesses = !stopping.is_empty() && !self.do_witnesses_stay(now);
        let (mut needed, mut releases) = (BTreeSet::new(), BTreeMap::<_, Vec<_>>::new());
        let mut is_any_in_service = false;
        for (shard, placement) in ShardId::all(layout.shards.len()).zip(&layout.shards) {
            // A release is not final until it has been announced.
            if !is_in_service(placement)
                && !is_in_service(&self.announced.layout.shards[shard.index()])
            {
                continue;
            }
            is_any_in_service = true;
            let owner = layout.owner(shard);
            let replica_hosts = placement.copies.iter().map(|&node| layout.worker_on(node, shard));
            let leaving = replica_hosts.filter(|replica_host| stopping.contains_key(replica_host));
            let is_left = leaving.clone().next().is_some();
            let state = self.heard[shard.index()].state.as_ref();
            let state = state.filter(|it| it.stage == Stage::Serving && is_in_service(placement));
            let lacks_copies = is_left && state.is_some_and(|it| !self.do_copies_stay(now, it));
            if is_left && (lacks_copies || state.is_none() || !self.stays(now, owner)) {
                needed.extend(leaving);
            }
            if is_in_service(placement) && (lacks_copies || lacks_witnesses || is_last) {
                releases.entry(owner).or_default().push((shard, placement.epoch));
            }
        }
        for (owner, shards) in releases {
            if let Some(link) = self.roster.admitted(layout, owner).and_then(|it| it.link) {
                reached("coordinator: asks for a release before a stop");
                links.send(link, &CoordinatorToNode::ReleaseShards(shards));
            }
        }
        let is_worth_staying = self.are_disks_at_work() || self.roster.is_any_being_freed(now);
        let are_all_needed =
            lacks_witnesses && (is_any_in_service || self.is_dropping_a_lost_witness(now));
        for (worker, link) in stopping {
            if !(needed.contains(&worker) || are_all_needed) {
                links.send(link, &CoordinatorToNode::MayExit);
            } else if is_worth_staying {
                links.send(link, &CoordinatorToNode::StillNeeded);
            }
        }
    }

    /// Whether shards are in service, and no process on record for one has joined. If this record is a
    /// copy, the rollback must come before any other shard uses its next versions again.
    pub(super) fn may_be_a_copy(&self) -> bool {
        reached("coordinator: looks through every shard for a recorded owner");
        let layout = &self.view.layout;
        let mut owners = self.in_service().map(|shard| layout.owner(shard)).peekable();
        owners.peek().is_some()
            && owners.all(|owner| self.roster.admitted(layout, owner).is_none())
            && !planted("serve before a copy's rollback")
    }

    pub fn handle_last_reports(&mut self, now: Time, LastReports { detour, ends }: &LastReports) {
        let (member, worldline) = (self.view.layout.member(detour.worker), detour.worldline);
        if member.is_none_or(|it| it.incarnation != detour.incarnation)
            || worldline != self.view.frontier.worldline
        {
            return;
        }
        self.handle_reports(now, detour.worker, detour.highest, detour.reports.clone());
        for &(shard, epoch, last) in ends {
            let is_current = |at: &Placement| at.epoch == epoch && is_in_service(at);
            if self.view.layout.shards.get(shard.index()).is_some_and(is_current)
                && self.finder.persisted(shard) >= last
            {
                let heard = &mut self.heard[shard.index()];
                (heard.end, heard.end_awaited_since) = (Some((epoch, worldline, last)), None);
            }
        }
    }

    /// The last version that holds an operation, if the shard's owner has stopped and reported them all.
    pub(super) fn last_version(&self, shard: ShardId) -> Option<Version> {
        let (epoch, worldline, last) = self.heard[shard.index()].end?;
        let is_current = epoch == self.placement(shard).epoch;
        (is_current && worldline == self.view.frontier.worldline).then_some(last)
    }

    /// Does for such a shard what its owner would have: keeps up with the versions, and releases it.
    pub(super) fn finish_for_stopped_owners(&mut self, now: Time) {
        let ended = self.in_service().filter_map(|it| Some((it, self.last_version(it)?)));
        for (shard, last) in ended.collect::<Vec<_>>() {
            if self.failure.is_none() && self.announced.frontier.cut[shard] >= last {
                reached("coordinator: releases a shard for an owner that has stopped");
                self.assign(now, shard, self.placement(shard).owner);
            } else if self.has_kept_successor_out(now, shard) {
                self.heard[shard.index()].end = None;
            } else {
                self.finder.close(shard, Version(self.highest.0 - 1));
                self.unsearched_since.get_or_insert(now);
            }
        }
    }

    /// The last version may depend on one that needs the successor's disk, and the successor takes no
    /// blocks until the shard has been released. Only a rollback ends that. If the node has come back
    /// with another number of workers, all of them wait for the shard.
    fn has_kept_successor_out(&mut self, now: Time, shard: ShardId) -> bool {
        let owner = self.view.layout.owner(shard);
        let size = self.view.layout.nodes.get(&owner.node).map_or(0, |node| node.workers.len());
        let successor = self.roster.workers.get(&owner).and_then(|it| it.join.as_ref());
        let is_waiting = successor.is_some_and(|it| !self.is_on_record(it))
            || (self.unadmitted())
                .any(|it| it.worker.node == owner.node && usize::from(it.node_workers) != size);
        is_waiting
            && now - *self.heard[shard.index()].end_awaited_since.get_or_insert(now)
                > SUCCESSOR_WAIT
    }

    /// Whether a shard that is loaded could commit with only the processes that stay.
    pub(super) fn may_enter_service(&self, now: Time, shard: ShardId) -> bool {
        let (layout, state) = (&self.view.layout, self.heard[shard.index()].state.as_ref());
        let stays = |node: &&NodeId| self.stays(now, layout.worker_on(**node, shard));
        let holders = state.map_or(0, |state| state.holders.iter().filter(stays).count());
        let has_copies = holders >= self.view.settings.copies
            || self.placement(shard).copies.iter().all(|node| stays(&node));
        (has_copies && self.do_witnesses_stay(now) && !self.is_last_leader(now))
            || planted("serve on copies that are stopping")
    }

    /// Whether versions are being persisted, and none has stalled. Any shard may depend on any other,
    /// so all count.
    pub(super) fn are_disks_at_work(&self) -> bool {
        let layout = &self.view.layout;
        let is_connected = |shard: &ShardId| {
            self.roster.admitted(layout, layout.owner(*shard)).is_some_and(|it| it.link.is_some())
        };
        let shards = || self.in_service().filter(is_connected);
        let states = || shards().filter_map(|shard| self.heard[shard.index()].state.as_ref());
        let is_reading = |copy: &CopyStatus| copy.state == CopyState::Reading;
        let is_at_work = |state: &ShardState| {
            state.is_persisting
                || (state.stage == Stage::Adopted && state.copies.iter().any(is_reading))
        };
        states().any(is_at_work) && states().all(|state| state.stalled_for < STALLED_AFTER)
    }

    /// Whether it has been told to stop, and no other coordinator could follow it.
    pub(super) fn is_last_leader(&self, now: Time) -> bool {
        let resignation = self.resignation.as_ref();
        resignation
            .is_some_and(|it| !self.has_successor(now, |node| it.may_be_followed_by(now, node)))
    }

    /// Whether another coordinator `runs` on a node that stays, and enough witnesses stay for its claim.
    /// A node stops its workers first, so they give warning.
    pub(super) fn has_successor(&self, now: Time, runs: impl Fn(NodeId) -> bool) -> bool {
        let mut others = self.config.site.coordinators.iter().filter(|&&it| it != self.config.node);
        let may_claim = |group: &Nodes| 2 * self.staying(now, group) > group.len();
        others.any(|&node| runs(node) && self.does_node_stay(now, node))
            && self.marks.groups().all(may_claim)
    }

    /// A join does not say whether the worker is stopping, so it counts only from its first progress report.
    pub(super) fn stays(&self, now: Time, worker: WorkerId) -> bool {
        self.roster.is_up(now, &self.view.layout, worker)
            && self.roster.workers[&worker].has_answered
    }

    pub(super) fn does_node_stay(&self, now: Time, node: NodeId) -> bool {
        let workers = self.view.layout.nodes.get(&node).map_or(0, |it| it.workers.len() as u16);
        (0..workers).any(|index| self.stays(now, WorkerId { node, index }))
    }

    /// A copy counts if it follows the log closely. One that is empty could commit nothing.
    fn do_copies_stay(&self, now: Time, state: &ShardState) -> bool {
        let (layout, shard) = (&self.view.layout, state.shard);
        let counts = |copy: &&CopyStatus| {
            let is_close = copy.lag_bytes < NOTABLE_LAG_BYTES || state.holders.contains(&copy.node);
            copy.state == CopyState::Current
                && is_close
                && Some(copy.node) != self.placement(shard).retiring
                && self.stays(now, layout.worker_on(copy.node, shard))
                && self.vouched_state(shard, copy.node).is_some()
        };
        state.copies.iter().filter(counts).count() >= self.view.settings.copies
    }

    /// False if some witness has been stopped, and too few stay for a change to be announced.
    fn do_witnesses_stay(&self, now: Time) -> bool {
        self.marks.groups().all(|group| self.outlasts_stops(now, group))
    }

    /// Whether a witness is lost, and those that are left can drop it. One of them that restarted
    /// before they had would be suspect, with too few others to vouch for it.
    fn is_dropping_a_lost_witness(&self, now: Time) -> bool {
        let is_stopping = |node| self.roster.is_any_stopping(node);
        let is_lost = |&node: &NodeId| !is_stopping(node) && !self.does_node_stay(now, node);
        let answers = |node: &&NodeId| !is_lost(node) && !self.roster.links_to(**node).is_empty();
        let can_change = |group: &Nodes| {
            self.staying(now, group) > 0 && 2 * group.iter().filter(answers).count() > group.len()
        };
        self.marks.groups().flatten().any(is_lost)
            && self.marks.groups().all(can_change)
            && !planted("stop before a lost witness is dropped")
    }

    fn outlasts_stops(&self, now: Time, witnesses: &Nodes) -> bool {
        !witnesses.iter().any(|&node| self.roster.is_any_stopping(node))
            || self.do_enough_stay(now, witnesses)
    }

    /// Whether the witnesses may be changed to these. One that is stopping may have been let go already.
    pub(super) fn may_count_on(&self, now: Time, witnesses: &Nodes) -> bool {
        let layouts = [&self.view.layout, &self.announced.layout];
        self.outlasts_stops(now, witnesses)
            || !layouts.iter().flat_map(|layout| &layout.shards).any(is_in_service)
            || planted("count on witnesses that are stopping")
    }

    fn do_enough_stay(&self, now: Time, witnesses: &Nodes) -> bool {
        let is_pair = witnesses.len() == 2 && self.view.settings.copies == 1;
        let goes_on_alone = |&node: &NodeId| {
            self.does_node_stay(now, node)
                && (self.marks.witnesses.may_accept_alone(node)
                    || planted("count on a node that may not accept alone"))
        };
        2 * self.staying(now, witnesses) > witnesses.len()
            || (is_pair && witnesses.iter().any(goes_on_alone))
    }

    fn staying(&self, now: Time, nodes: &Nodes) -> usize {
        nodes.iter().filter(|&&node| self.does_node_stay(now, node)).count()
    }

    /// Clean stops may leave under half of the nodes, and perhaps no standby. So that is no reason to
    /// give up the lead while a stop is under way, or while the nodes that are left can commit.
    pub(super) fn must_lead_through_stops(&self, now: Time) -> bool {
        // A large cluster's last leader may have stopped together with its relays.
        let seen_at = self.stop_seen_at.or(self.is_large().then_some(self.since));
        self.resignation.is_some()
            || seen_at.is_some_and(|at| now - at < REROUTED_WITHIN)
            || self.can_commit(now)
    }

    /// Whether some shard is in service, and it hears all their owners and enough of the witnesses.
    pub(super) fn can_commit(&self, now: Time) -> bool {
        let layout = &self.announced.layout;
        let placements = ShardId::all(layout.shards.len()).zip(&layout.shards);
        let in_service = placements.filter(|(_, placement)| is_in_service(placement));
        let mut owners = in_service.map(|(shard, _)| layout.owner(shard)).peekable();
        owners.peek().is_some()
            && owners.all(|owner| self.stays(now, owner))
            && self.marks.groups().all(|group| self.do_enough_stay(now, group))
    }
}
