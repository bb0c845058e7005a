//! Takes the role's requests to the store, or to the [fallback](crate::fallback), and brings the replies.

use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Now, Time};
use tidemark_proto::{CoordinatorToCoordinator, Term};

use crate::fallback::{Fallback, Next};
use crate::log_checks::{self, Obstacle};
use crate::standby::Standby;
use crate::timing::Timing;
use crate::{Coordinator, CoordinatorConfig, Role, StoreReply, StoreRequest};

impl Coordinator {
    /// The next request for the store. There is no other until its reply has been handled.
    pub fn poll_store(&mut self) -> Option<StoreRequest> {
        let request = self.request.take()?;
        self.write_failure.note_request(&request);
        Some(request)
    }

    pub(super) fn ask_store(&mut self, now: Time, request: StoreRequest) {
        let has_leader = matches!(&self.role, Role::Standby(it) if it.suspects_from().is_some());
        let request = self.fallback.note_request(now, request, has_leader);
        self.store_timing.note_request(now, &request, self.config.settings.lease);
        (self.request, self.is_store_busy) = (Some(request), true);
    }

    pub fn handle_store(&mut self, now: Now, reply: StoreReply) {
        self.is_store_busy = false;
        if self.trial_write.handle_reply(now.time, &reply) {
            return self.store_timing.forget_request();
        }
        self.store_timing.note_reply(now.time, &reply);
        self.write_failure.handle_reply(now.time, &reply);
        if !self.fallback.is_active() {
            match self.fallback.handle_reply(now.time, reply) {
                StoreReply::Failed(_) if self.may_leave_store(now.time) => {
                    self.go_on_without_store(now)
                }
                reply => self.handle_reply(now, reply),
            }
        } else if self.watches_for_store() && matches!(reply, StoreReply::Contents(_)) {
            self.fallback.leave(now.time);
            self.role = Role::Standby(Box::new(Standby::new(now.time, self.cluster())));
        } else if !matches!(reply, StoreReply::Revision(_)) {
            let slowness = self.store_timing.slowness(now.time);
            match (self.fallback.handle_probe(now.time, reply, slowness), &mut self.role) {
                (Next::SkipTo(revision), Role::Leader(leader)) => leader.skip_to(revision),
                (Next::StepDown(note), _) => {
                    self.step_down_over(
                        now.time,
                        &note,
                        "its store has a record that it must not replace",
                    );
                }
                _ => {}
            }
        }
    }

    pub(super) fn poll_trial_write(&mut self, now: Time) -> Option<StoreRequest> {
        let is_watching = matches!(&self.role, Role::Standby(it) if it.hears_leader(now));
        let is_idle = !self.is_store_busy && !self.fallback.is_active() && self.may_fall_back();
        (is_watching && is_idle && self.trial_write.poll(now)).then_some(StoreRequest::TryWrite)
    }

    /// From when the role may do without the store, and how long a request must have taken.
    fn store_timeout(&self) -> Option<(Time, Duration)> {
        let may = self.may_fall_back() && self.fallback.may_leave_late_store();
        match &self.role {
            _ if !may || planted("keep to a slow store") => None,
            Role::Leader(leader) => {
                Some((Time::default(), Timing::of(leader.lease()).swap_awaits_store))
            }
            Role::Standby(_) if planted("never lead without the store") => None,
            // It would announce the witnesses' record, which may be ahead of the store.
            Role::Standby(_)
                if !self.fallback.is_waived() && !planted("a claim passes a late store") =>
            {
                None
            }
            Role::Standby(standby) => {
                standby.suspects_from().map(|(from, timing)| (from, timing.claim_awaits_store))
            }
        }
    }

    fn may_leave_store(&self, now: Time) -> bool {
        self.store_timeout().is_some_and(|(from, _)| now >= from)
    }

    /// When the request that is out will be answered from memory instead.
    pub(super) fn store_deadline(&self) -> Option<Time> {
        let (from, timeout) = self.store_timeout()?;
        Some(self.store_timing.late_at(timeout)?.max(from))
    }

    pub(super) fn go_on_without_store(&mut self, now: Now) {
        reached("coordinator: leaves a late store");
        let reply = self.fallback.leave_late_store(now.time);
        if let Role::Standby(standby) = &mut self.role {
            standby.leave_late_store();
        }
        self.handle_reply(now, reply);
    }

    fn handle_reply(&mut self, now: Now, reply: StoreReply) {
        let (reply, is_unchecked) = self.hold_back_unchecked(reply);
        match (&mut self.role, reply) {
            (Role::Leader(_), StoreReply::Swapped) if planted("announce before it is durable") => {}
            (Role::Leader(leader), StoreReply::Swapped) => {
                leader.note_fallback(now.time, &self.fallback, &mut self.links);
                leader.handle_swapped(now.time, &mut self.links);
                self.fallback.note_leader(now.time);
                self.has_swapped = true;
            }
            (Role::Leader(_), StoreReply::Failed(reason)) => self.step_down(now.time, &reason),
            (Role::Leader(_), _) => {
                reached("coordinator: two lead at once");
                self.step_down(
                    now.time,
                    "another coordinator has taken over, or the store has gone back",
                );
            }
            (Role::Standby(standby), reply) => {
                standby.watch.store_delay =
                    self.store_timing.delay(now.time).filter(|_| !self.fallback.is_active());
                let outcome = standby.handle_store(now, &self.config, self.setbacks, reply);
                self.refusal = self.refusal.take().or(outcome.err());
                if is_unchecked {
                    standby.await_newer_record();
                }
                if let Some(copies) = standby.other_copies {
                    self.config.settings.copies = copies;
                    self.fallback = Fallback::new(now.time, &self.config);
                    self.role = Role::Standby(Box::new(Standby::new(now.time, self.cluster())));
                }
            }
        }
    }

    /// To the standby, a rewound store whose logs have yet to be checked does not work. If a witness may
    /// replace it, the standby is shown it all the same, and this gives `true`.
    fn hold_back_unchecked(&mut self, reply: StoreReply) -> (StoreReply, bool) {
        let StoreReply::Contents(contents) = &reply else { return (reply, false) };
        match self.log_checks.review(contents, &self.config, &self.visitors, &mut self.links) {
            None => (reply, false),
            Some(_) if log_checks::is_overtaken(contents, &self.visitors) => (reply, true),
            Some(Obstacle::Wait(reason)) => (StoreReply::Failed(reason), false),
            Some(Obstacle::Refuse(reason)) => {
                (StoreReply::Failed(self.refusal.insert(reason).clone()), false)
            }
        }
    }

    pub(super) fn may_fall_back(&self) -> bool {
        let CoordinatorConfig { site, is_store_shared, .. } = &self.config;
        *is_store_shared && !site.is_copy && self.refusal.is_none() && self.exit_at.is_none()
    }

    /// Whether only the shared store, which does not answer, could show that the witnesses are not old.
    pub(super) fn awaits_etcd(&self) -> bool {
        self.fallback.is_unreadable()
            && matches!(&self.role, Role::Standby(standby) if standby.lacks_sound_witness())
    }

    /// Whether a standby with the store in memory waits for the real one, or else for an operator.
    fn watches_for_store(&self) -> bool {
        let is_in_dispute = matches!(&self.role, Role::Standby(it) if it.is_in_dispute());
        self.awaits_etcd() || (is_in_dispute && self.fallback.is_unreadable())
    }

    pub(super) fn do_others_lack_a_leader(&self, now: Time) -> bool {
        self.leaderless.do_colleagues_agree(now, self.config.site.coordinators.len())
            || (self.leaderless.do_nodes_agree(now, &self.nodes_in_touch(now))
                && !planted("only coordinators can say that there is no leader"))
    }

    /// Has a standby take the store in memory, or give it up.
    pub(super) fn review_fallback(&mut self, now: Time) {
        let is_due = self.fallback.is_review_due(now) && self.may_fall_back();
        let (true, Role::Standby(standby)) = (is_due, &mut self.role) else { return };
        if let Some(late_for) = self.fallback.late_for(now) {
            if !standby.suspects(now) || self.fallback.is_long(late_for) {
                standby.return_to_store(now);
                self.fallback.leave(now);
            }
            return;
        }
        if let Some(cluster) = self.likely_cluster().filter(|_| self.fallback.is_leaderless(now)) {
            let word = CoordinatorToCoordinator::Leaderless(cluster, self.config.node);
            self.colleagues.tell(now, &word, &mut self.links);
        }
        if self.awaits_etcd() {
            reached("coordinator: waits for its store, since every witness has restarted");
        }
        if self.watches_for_store() {
            self.fallback.note_waiting(now);
        }
        // No cluster is founded without its store, and an earlier release's witnesses have no record.
        let mut marks = self.visitors.values().flatten().filter_map(|join| join.mark);
        let mut has_record =
            || self.fallback.has_record() || marks.any(|it| it.term != Term::default());
        if self.fallback.is_active() {
            if !self.fallback.has_expired(now) && self.do_others_lack_a_leader(now) {
                return;
            }
            self.fallback.leave(now);
        } else if self.fallback.is_needed(now, self.do_others_lack_a_leader(now))
            && has_record()
            && !planted("never lead without the store")
        {
            reached("coordinator: does without its store");
            tracing::warn!("the coordinator's store is not working; trying the witnesses alone");
            self.fallback.enter(now);
        } else {
            return;
        }
        let mut standby = Standby::new(now, self.cluster());
        if self.fallback.is_active() {
            standby.do_without_store();
        }
        self.role = Role::Standby(Box::new(standby));
    }

    pub(super) fn may_ask_store(&self) -> bool {
        !self.must_await_store() && self.refusal.is_none()
    }

    pub(super) fn must_await_store(&self) -> bool {
        self.is_store_busy && !self.fallback.is_active()
    }

    /// Has the store in memory answer the role's request, if that is in use. Gives the real store's.
    pub(super) fn route(
        &mut self,
        now: Now,
        request: Option<StoreRequest>,
    ) -> Option<StoreRequest> {
        if !self.fallback.is_active() {
            return request;
        }
        if let Some(request) = request {
            let reply = self.fallback.call(request);
            let is_idle = !self.is_store_busy;
            if let Some(swap) = is_idle.then(|| self.fallback.poll_return(now.time)).flatten() {
                return Some(swap);
            }
            self.handle_reply(now, reply);
        }
        match self.role {
            _ if self.is_store_busy || !self.may_fall_back() => None,
            Role::Leader(_) => self
                .fallback
                .poll_probe(now.time)
                .or_else(|| self.store_timing.poll_sample(now.time)),
            Role::Standby(_) => {
                self.fallback.poll_read(now.time).filter(|_| self.watches_for_store())
            }
        }
    }
}
