//! How the coordinators agree on who leads next: word of a leader or a claim, surveys, and giving way.

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{ClusterId, NodeId, Time};
use tidemark_proto::{
    CoordinatorToCoordinator, CoordinatorToNode, Link, Probe, RollAnswer, RollCall, Survey, Term,
    WorkerId,
};

use crate::abdications::Cause;
use crate::leader::nodes_heard;
use crate::timing::{AWAIT_SUCCESSOR, RESIGNED_LINGER, Timing};
use crate::{Coordinator, CoordinatorConfig, Role};

impl Coordinator {
    /// A standby that has offered to follow may die before it leads, and the workers may stop next. So a
    /// leader that leaves shards in service stays as a standby. If it comes to lead again, it releases them.
    pub(super) fn review_stop(&mut self, now: Time) {
        let Role::Leader(leader) = &mut self.role else {
            return self.exit_at = (Some(now) >= self.awaits_successor_until).then_some(now);
        };
        let is_first_try = self.awaits_successor_until.is_none();
        if let Some(revision) =
            leader.has_resigned(now).filter(|_| !self.fallback.awaits_last_write(now))
        {
            reached("coordinator: resigns");
            self.colleagues.tell(
                now,
                &CoordinatorToCoordinator::Resigned(revision),
                &mut self.links,
            );
            // Without the store, no claim could be made in time.
            if is_first_try
                && leader.leaves_work_to_successor(now)
                && !self.fallback.is_active()
                && !planted("a leader exits before its successor leads")
            {
                self.awaits_successor_until = Some(now + AWAIT_SUCCESSOR);
                self.become_standby(now);
                self.stand_aside();
            } else {
                self.exit_at = Some(now + RESIGNED_LINGER);
            }
        } else if is_first_try && leader.poll_ask_for_successor(now) {
            self.colleagues.tell(
                now,
                &CoordinatorToCoordinator::Resigning(leader.cluster()),
                &mut self.links,
            );
        }
    }

    pub(super) fn offer_to_follow(&mut self, now: Time, cluster: ClusterId) {
        if self.may_fall_back() && !self.is_stopping {
            let offer = CoordinatorToCoordinator::MayFollow(cluster, self.config.node);
            self.colleagues.tell(now, &offer, &mut self.links);
        }
    }

    pub(super) fn review_abdication(&mut self, now: Time) {
        let (Role::Leader(leader), None) = (&self.role, self.exit_at) else { return };
        let isolation = if leader.is_slowed() { Cause::Slowed } else { Cause::CutOff };
        let isolation = leader.is_isolated(now).then_some(isolation);
        let (outdone, sick) = (
            leader.is_outdone().then_some(Cause::Outdone),
            leader.is_sick(now).then_some(Cause::Sick),
        );
        let mut causes = [isolation, outdone, sick].into_iter().flatten();
        let Some(cause) = causes.find(|&cause| self.abdications.allow(now, cause)) else { return };
        self.abdicate(now, cause);
    }

    /// Only a leader whose config lacks a drained node can [do without it](crate::members) as a witness.
    pub(super) fn note_colleagues_config(&mut self, now: Time, is_alone: bool) {
        let Role::Leader(leader) = &mut self.role else { return };
        leader.note_whether_left(is_alone);
        if is_alone
            && leader.is_last_drained_witness()
            && !self.is_stopping
            && self.abdications.allow(now, Cause::Drained)
        {
            self.abdicate(now, Cause::Drained);
        }
    }

    fn abdicate(&mut self, now: Time, cause: Cause) {
        reached("coordinator: abdicates");
        self.abdications.record(now, cause);
        self.step_down(now, cause.reason());
        self.stand_aside();
    }

    fn stand_aside(&mut self) {
        if let Role::Standby(standby) = &mut self.role {
            standby.stand_aside();
        }
    }

    /// Swaps in memory always succeed, so a leader that makes those must also hear from its witnesses.
    pub(super) fn send_heartbeat(&mut self, now: Time) {
        let is_due = now >= self.heartbeat_at && self.may_fall_back();
        let (true, Role::Leader(leader)) = (is_due, &self.role) else { return };
        let is_working = std::mem::take(&mut self.has_swapped)
            && (!self.fallback.is_active() || leader.is_confirmed(now));
        let (cluster, lease) = (leader.cluster(), leader.lease());
        self.heartbeat_at = now + Timing::of(lease).heartbeat_every;
        let is_store_waived = self.fallback.is_waived();
        let heartbeat =
            CoordinatorToCoordinator::Leading { cluster, lease, is_working, is_store_waived };
        self.colleagues.tell(now, &heartbeat, &mut self.links);
    }

    pub(super) fn handle_heartbeat(
        &mut self,
        now: Time,
        lease: Duration,
        is_working: bool,
        is_store_waived: bool,
    ) {
        let Role::Standby(standby) = &mut self.role else { return };
        if !self.fallback.is_active() {
            self.fallback.follow_waiver(is_store_waived);
        }
        if !planted("only the store shows a leader") {
            let (rank, timing) = (standby.watch.rank(now, &self.config), Timing::of(lease));
            let for_setbacks = timing.setback * ((1 << self.setbacks.at(now)) - 1);
            let timeout = timing.silence(rank, self.newest_links.len()) + for_setbacks;
            standby.handle_heartbeat(now, timing, timeout);
        }
        if is_working {
            standby.watch.defer_to_leader(now);
            self.fallback.note_leader(now);
            self.awaits_successor_until = None;
        }
    }

    /// A leader that cannot do without its store may grant leases and commit nothing. So then only a claim that does not
    /// go by the store is called off.
    pub(super) fn handle_grant_by_another(&mut self, now: Time, ago: Duration) {
        let needs_no_store = self.may_fall_back() && self.fallback.is_open();
        if let Role::Standby(standby) = &mut self.role
            && (needs_no_store || standby.suspects(now))
            && !planted("a claim overlooks a leader's grants")
        {
            standby.handle_grant(now, ago);
        }
    }

    /// Only while its store answers, since a claim that waits for that should be overtaken. So should one
    /// whose machine loses large packets, and the record with them, so the notice follows a probe.
    pub(super) fn send_claim_notice(&mut self, now: Time) {
        let (true, Role::Standby(standby)) = (self.may_fall_back(), &mut self.role) else { return };
        if let Some((cluster, term)) = standby.poll_notice(now) {
            let notice =
                CoordinatorToCoordinator::Claiming(cluster, term, self.nodes_in_touch(now).len());
            self.colleagues.tell(now, &Probe::default(), &mut self.links);
            self.colleagues.tell(now, &notice, &mut self.links);
        }
    }

    /// A claimant that hears fewer nodes may be waiting for a witness that it cannot reach.
    pub(super) fn handle_claim_notice(&mut self, now: Time, term: Term, heard: usize) {
        let is_as_good = heard >= self.nodes_in_touch(now).len();
        if let (true, Role::Standby(standby)) = (is_as_good, &mut self.role) {
            standby.handle_notice(now, &self.config, term);
        }
    }

    /// A standby is stricter about whom it hears than the leader, so that a tie is no reason to move.
    pub(super) fn handle_survey(&mut self, now: Time, link: Link, survey: &Survey) {
        let (mut in_touch, grace) = (self.nodes_in_touch(now), self.config.settings.grace());
        in_touch.retain(|node| self.lost_probes.get(node).is_none_or(|&at| now - at > grace * 2));
        let Role::Standby(standby) = &mut self.role else { return };
        let has_leader = standby.watch.sees_leader(now)
            || (self.fallback.is_open() && standby.hears_leader(now));
        let may_lead = self.refusal.is_none() && !self.is_stopping;
        if !may_lead || standby.cluster() != Some(survey.cluster) || !has_leader {
            return;
        }
        let heard = survey.nodes.iter().filter(|node| in_touch.contains(node)).count();
        let takes_reads = survey.awaits_write && planted("give way while a write hangs");
        if survey.awaits_write && !takes_reads {
            self.trial_write.ask(now);
        }
        let has_store = ((survey.lacks_store || takes_reads)
            && self.fallback.has_answered_lately(now))
            || (survey.awaits_write && self.trial_write.was_quick(now));
        if heard + usize::from(has_store) > survey.heard {
            standby.watch.note_hearing_more(now);
            self.links.send(link, &CoordinatorToNode::HearsMore(self.config.node));
        }
    }

    /// One that has just started has yet to hear anybody, and says nothing.
    pub(super) fn handle_roll_call(&mut self, now: Time, link: Link, call: &RollCall) {
        let grace = self.config.settings.grace();
        if self.likely_cluster() != Some(call.cluster) || now - self.started < grace {
            return;
        }
        let is_heard = |node| {
            let workers = WorkerId { node, index: 0 }..WorkerId::supervisor(node);
            self.signs.range(workers).any(|(_, &at)| now - at < grace)
        };
        let nodes = call.nodes.iter().map(|&node| (node, is_heard(node))).collect();
        let answer = RollAnswer { standby: self.config.node, nodes };
        self.links.send(link, &CoordinatorToNode::RollAnswer(answer));
    }

    /// A copy of a cluster has the original's id, and may still name its nodes, so it keeps quiet.
    pub(super) fn introduce(&mut self, now: Time) {
        let CoordinatorConfig { site, is_store_shared, .. } = &self.config;
        let may = *is_store_shared && !site.is_copy && self.refusal.is_none() && !self.is_stopping;
        if let Some((cluster, address)) = self.cluster().zip(site.address).filter(|_| may) {
            if let Role::Standby(standby) = &mut self.role
                && let Some(leader) = standby.take_leader_address().filter(|&it| it != address)
            {
                self.colleagues.handle_introduction(now, cluster, leader, &mut self.links);
            }
            let is_alone = self.config.nodes == [self.config.node];
            let word = CoordinatorToCoordinator::Colleague { cluster, address, is_alone };
            self.colleagues.introduce(now, &word, &mut self.links);
        }
    }

    /// The nodes that have joined it, and have spoken within half a lease.
    pub(super) fn nodes_in_touch(&self, now: Time) -> BTreeSet<NodeId> {
        let alive = nodes_heard(&self.signs, now, self.config.settings.lease / 2);
        let joined = self.visitors.values().flatten().map(|it| it.worker.node);
        joined.filter(|node| alive.contains(node)).collect()
    }
}
