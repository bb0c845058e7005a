//! The coordinator finds the cut, notices failures, orders rollbacks and places shards.
//!
//! [`Coordinator`] is a state machine, and is either a standby or the leader. It becomes the leader
//! by a swap in the store, and stays so until a swap fails or a witness has promised a higher term. Nothing
//! is announced before both have it, so a leader can be dropped at any moment: workers resend whatever the next one lacks.
//! [`run()`] drives it with real sockets and a real store.
//!
//! `standby` and `leader` are the two roles, `store` is where they write, and `record` is what.
//! `witnesses` keep the record too, in case the store goes back, and `alone` limits the one that shares its
//! disk. `site` and `wrong_disk` keep out clones and other nodes' disks.
//! `fallback` does without a shared store that has stopped working.

mod abdications;
mod alone;
mod colleagues;
mod domains;
mod fallback;
mod leader;
mod log_checks;
mod lost;
mod messages;
mod record;
mod rewind;
mod sealing;
mod site;
mod standby;
mod store;
mod witnesses;
mod write_failure;
mod wrong_disk;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{ClusterId, NodeId, Now, Time};
use tidemark_proto::{
    Answer, CoordinatorToCoordinator, CoordinatorToNode, CoordinatorToOperator, Event, Frame,
    Frames, Join, LastReports, Link, Links, RelayChannels, Risk, Settings, Survey, Term, Trust,
    Verdict, WorkerId,
};

use self::abdications::{Abdications, Cause};
use self::colleagues::Colleagues;
pub use self::fallback::FALL_BACK_AFTER;
use self::fallback::Fallback;
pub use self::leader::ALREADY_RUNNING;
use self::leader::{Admission, Leader, SignsOfLife, nodes_heard};
use self::log_checks::{LogChecks, Obstacle};
pub use self::rewind::Rewind;
pub use self::sealing::SealingKey;
pub use self::site::Site;
use self::standby::{Setbacks, Standby};
pub use self::store::{Contents, CoordinatorStore, StoreReply, StoreRequest, Swap};
use self::write_failure::WriteFailure;

/// How long a leader that has resigned stays, for its last messages to leave.
const RESIGNED_LINGER: Duration = Duration::from_millis(50);

/// At its defaults etcd keeps 100,000 writes in memory, and takes about twice their size for that.
pub const ETCD_BYTES_PER_SWAP: usize = 3000;

#[derive(Clone, Debug)]
pub struct CoordinatorConfig {
    pub node: NodeId,
    /// Its place among the coordinators. Standbys take over in this order.
    pub rank: usize,
    /// Where the other coordinators listen.
    pub colleagues: Vec<SocketAddr>,
    pub site: Site,
    pub settings: Settings,
    /// How many workers each founding node runs, from node 0.
    pub founders: Vec<u16>,
    /// Every node in the config, which may no longer have every founder.
    pub nodes: Vec<NodeId>,
    /// Whether other coordinators can reach the store.
    pub is_store_shared: bool,
    // This keeps a cluster with two copies serving while etcd is broken, after an outage of ten
    // seconds (journal/bug-D33-old-member-breaks-etcd.md). No other gain was measured. `tidemark
    // node` turns it on. Leave it off under `up`, whose witnesses share a disk, so that only the
    // store shows if that has gone back (journal/bug-A26-old-disk-while-etcd-is-down.md).
    /// How long there must have been no leader before it does without a shared store that fails.
    /// If `None`, it never does.
    pub fall_back_after: Option<Duration>,
    /// How long a shard's disks may stall before it is taken out of service, at the price of a
    /// rollback. Until then, and for ever if `None`, requests wait at the bounds.
    pub evict_stalled_after: Option<Duration>,
    /// The load a second above which a worker's shards may be migrated to others on its node.
    pub balance_above: Option<u64>,
    // The limit is off unless `max_memory` is set. `Knobs` in node/config.rs says what it gains,
    // why it is off and when to set it (journal/bug-E14a-uncommitted-work-is-not-counted.md).
    /// The limit on each node's data, if there is one.
    pub max_memory_bytes: Option<u64>,
    /// A waiting session ends no version that has been open for less than this.
    pub min_checkpoint: Duration,
    /// With more workers than this, cuts are rationed, and a standby learns from a needless takeover.
    pub large_above: usize,
    /// How much of the commits' positions a swap may bring a shared store, on average.
    pub store_bytes_per_swap: usize,
    /// Encrypts the record's key for tokens.
    pub sealing_key: SealingKey,
    /// From the peer secrets that this node had before.
    pub former_sealing_keys: Vec<SealingKey>,
    /// Secret and random. It names this process, and any cluster that it founds.
    pub entropy: [u8; 32],
}

enum Role {
    Standby(Box<Standby>),
    Leader(Box<Leader>),
}

pub struct Coordinator {
    config: CoordinatorConfig,
    links: Links,
    /// Every accepted link, with its `Join` if it is a worker's.
    visitors: BTreeMap<Link, Option<Join>>,
    /// Those that the leader will admit once they have reported their records.
    questioned: BTreeSet<Link>,
    /// Those that wait to see whether another run of their node is still going, and since when.
    held_back: BTreeMap<Link, Time>,
    /// Those of them that relays carry.
    channels: RelayChannels,
    signs: SignsOfLife,
    /// When, as a standby, it may next tell stopping workers to wait for a leader.
    ask_to_stay_at: Time,
    /// The latest from each worker that has stopped with no leader at work, for whenever this one leads.
    last_reports: BTreeMap<WorkerId, LastReports>,
    colleagues: Colleagues,
    role: Role,
    request: Option<StoreRequest>,
    /// Whether the store has a request of ours. It is given one at a time.
    is_store_busy: bool,
    abdications: Abdications,
    setbacks: Setbacks,
    log_checks: LogChecks,
    write_failure: WriteFailure,
    fallback: Fallback,
    refusal: Option<String>,
    is_stopping: bool,
    /// Set once it is stopping and does not lead.
    exit_at: Option<Time>,
}

impl Coordinator {
    pub fn new(config: CoordinatorConfig, now: Now) -> Coordinator {
        Coordinator {
            colleagues: Colleagues::new(&config.colleagues),
            fallback: Fallback::new(now.time, &config),
            config,
            links: Links::default(),
            visitors: BTreeMap::new(),
            questioned: BTreeSet::new(),
            held_back: BTreeMap::new(),
            channels: RelayChannels::default(),
            signs: SignsOfLife::new(),
            ask_to_stay_at: Time::default(),
            last_reports: BTreeMap::new(),
            role: Role::Standby(Box::new(Standby::new(now.time, None))),
            request: None,
            is_store_busy: false,
            abdications: Abdications::default(),
            setbacks: Setbacks::default(),
            log_checks: LogChecks::default(),
            write_failure: WriteFailure::default(),
            refusal: None,
            is_stopping: false,
            exit_at: None,
        }
    }

    pub fn links(&mut self) -> &mut Links {
        &mut self.links
    }

    /// Why it will never lead, if it has found that it must not.
    pub fn refusal(&self) -> Option<&str> {
        self.refusal.as_deref()
    }

    /// A leader first commits all that has been answered.
    pub fn stop(&mut self, now: Now) {
        self.is_stopping = true;
        if let Role::Leader(leader) = &mut self.role {
            leader.resign(now.time);
        }
    }

    pub fn has_stopped(&self, now: Now) -> bool {
        self.exit_at.is_some_and(|at| now.time >= at)
    }

    /// Known once it has read its store.
    fn cluster(&self) -> Option<ClusterId> {
        match &self.role {
            Role::Leader(leader) => Some(leader.cluster()),
            Role::Standby(standby) => standby.cluster(),
        }
    }

    /// A copy of a cluster has the original's id, and may still name its nodes, so it keeps quiet.
    fn introduce(&mut self, now: Time) {
        let CoordinatorConfig { site, is_store_shared, .. } = &self.config;
        let may = *is_store_shared && !site.is_copy && self.refusal.is_none() && !self.is_stopping;
        if let Some((cluster, address)) = self.cluster().zip(site.address).filter(|_| may) {
            if let Role::Standby(standby) = &mut self.role
                && let Some(leader) = standby.take_leader_address().filter(|&it| it != address)
            {
                self.colleagues.handle_introduction(now, cluster, leader, &mut self.links);
            }
            self.colleagues.introduce(now, cluster, address, &mut self.links);
        }
    }

    /// With no store to read, a worker's mark shows which cluster this is.
    fn likely_cluster(&self) -> Option<ClusterId> {
        let mut joins = self.visitors.values().flatten();
        self.cluster().or_else(|| joins.find_map(|join| Some(join.mark?.mark.cluster)))
    }

    fn may_fall_back(&self) -> bool {
        let CoordinatorConfig { site, is_store_shared, .. } = &self.config;
        *is_store_shared && !site.is_copy && self.refusal.is_none() && self.exit_at.is_none()
    }

    /// Whether only the shared store, which does not answer, could show that the witnesses are not old.
    fn awaits_etcd(&self) -> bool {
        self.fallback.is_unreadable()
            && matches!(&self.role, Role::Standby(standby) if standby.lacks_sound_witness())
    }

    /// Has a standby take the store in memory, or give it up.
    fn review_fallback(&mut self, now: Time) {
        let is_due = self.fallback.is_review_due(now) && self.may_fall_back();
        let (true, Role::Standby(_)) = (is_due, &self.role) else { return };
        if let Some(cluster) = self.likely_cluster().filter(|_| self.fallback.is_leaderless(now)) {
            let word = CoordinatorToCoordinator::Leaderless(cluster, self.config.node);
            self.colleagues.tell(now, &word, &mut self.links);
        }
        if self.awaits_etcd() {
            reached("coordinator: waits for its store, since every witness has restarted");
            self.fallback.note_waiting(now);
        }
        // No cluster is founded without its store, and an earlier release's witnesses have no record.
        let mut marks = self.visitors.values().flatten().filter_map(|join| join.mark);
        let mut has_record =
            || self.fallback.has_record() || marks.any(|it| it.term != Term::default());
        if self.fallback.is_active() {
            if !self.fallback.has_expired(now) {
                return;
            }
            self.fallback.leave(now);
        } else if self.fallback.is_needed(now, self.config.site.coordinators.len())
            && has_record()
            && !planted("never lead without the store")
        {
            reached("coordinator: does without its store");
            tracing::warn!("the coordinator's store is not working; trying the witnesses alone");
            self.fallback.enter(now);
        } else {
            return;
        }
        self.role = Role::Standby(Box::new(Standby::new(now, self.cluster())));
    }

    /// Tells the other coordinators that its swaps succeed.
    fn send_heartbeat(&mut self, now: Time) {
        self.fallback.note_leader(now);
        let may = self.may_fall_back() && self.fallback.is_heartbeat_due(now);
        if let Some(cluster) = self.cluster().filter(|_| may) {
            self.colleagues.tell(now, &CoordinatorToCoordinator::Leading(cluster), &mut self.links);
        }
    }

    /// Only while its store answers, since a claim that waits for that should be overtaken.
    fn send_claim_notice(&mut self, now: Time) {
        let (true, Role::Standby(standby)) = (self.may_fall_back(), &mut self.role) else { return };
        if let Some((cluster, term)) = standby.poll_notice(now) {
            let notice =
                CoordinatorToCoordinator::Claiming(cluster, term, self.nodes_in_touch(now).len());
            self.colleagues.tell(now, &notice, &mut self.links);
        }
    }

    fn review_stop(&mut self, now: Time) {
        let Role::Leader(leader) = &mut self.role else { return self.exit_at = Some(now) };
        if let Some(revision) = leader.has_resigned(now) {
            reached("coordinator: resigns");
            self.colleagues.tell(
                now,
                &CoordinatorToCoordinator::Resigned(revision),
                &mut self.links,
            );
            self.exit_at = Some(now + RESIGNED_LINGER);
        } else if leader.poll_ask_for_successor(now) {
            self.colleagues.tell(
                now,
                &CoordinatorToCoordinator::Resigning(leader.cluster()),
                &mut self.links,
            );
        }
    }

    fn offer_to_follow(&mut self, now: Time, cluster: ClusterId) {
        if self.may_fall_back() && !self.is_stopping {
            let offer = CoordinatorToCoordinator::MayFollow(cluster, self.config.node);
            self.colleagues.tell(now, &offer, &mut self.links);
        }
    }

    pub fn handle_event(&mut self, now: Now, event: Event) {
        match event {
            Event::Accepted(link, Trust::Peer) => drop(self.visitors.insert(link, None)),
            Event::Accepted(link, Trust::Client) | Event::Closed(link) => self.close(link),
            Event::Received(link, bytes) => {
                for frame in Frames(&bytes) {
                    match frame {
                        _ if !self.visitors.contains_key(&link) => return,
                        Ok(Frame::Message(message)) => self.handle_message(now, link, message),
                        _ => self.close(link),
                    }
                }
            }
        }
    }

    pub fn handle_store(&mut self, now: Now, reply: StoreReply) {
        self.is_store_busy = false;
        self.write_failure.handle_reply(now.time, &reply);
        if !self.fallback.is_active() {
            self.fallback.note_reply(now.time, &reply);
            self.handle_reply(now, reply);
        } else if self.awaits_etcd() && matches!(reply, StoreReply::Contents(_)) {
            self.fallback.leave(now.time);
            self.role = Role::Standby(Box::new(Standby::new(now.time, self.cluster())));
        } else if self.fallback.handle_probe(now.time, reply) {
            self.step_down(now.time, "its store works again, so it claims that");
        }
    }

    fn handle_reply(&mut self, now: Now, reply: StoreReply) {
        let (reply, is_unchecked) = self.hold_back_unchecked(reply);
        match (&mut self.role, reply) {
            (Role::Leader(_), StoreReply::Swapped) if planted("announce before it is durable") => {}
            (Role::Leader(leader), StoreReply::Swapped) => {
                leader.handle_swapped(now.time, &mut self.links);
                self.send_heartbeat(now.time);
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
                let outcome = standby.handle_store(now, &self.config, self.setbacks, reply);
                self.refusal = self.refusal.take().or(outcome.err());
                if is_unchecked {
                    standby.await_newer_record();
                }
            }
        }
    }

    /// To the standby, a rewound store whose logs have yet to be checked does not work. If a witness may
    /// replace it, the standby is shown it all the same, and this gives `true`.
    fn hold_back_unchecked(&mut self, reply: StoreReply) -> (StoreReply, bool) {
        let StoreReply::Contents(contents) = &reply else { return (reply, false) };
        match self.log_checks.review(contents, &self.config.site, &self.visitors, &mut self.links) {
            None => (reply, false),
            Some(_) if log_checks::is_overtaken(contents, &self.visitors) => (reply, true),
            Some(Obstacle::Wait(reason)) => (StoreReply::Failed(reason), false),
            Some(Obstacle::Refuse(reason)) => {
                (StoreReply::Failed(self.refusal.insert(reason).clone()), false)
            }
        }
    }

    fn lead_if_accepted(&mut self, now: Now) {
        let Role::Standby(standby) = &mut self.role else { return };
        let Some((record, witnesses, vigil)) = standby.poll_lead(now.time) else {
            return;
        };
        reached("coordinator: takes the lead");
        tracing::info!(revision = record.view.revision.0, "leading");
        let mut leader = Leader::new(self.config.clone(), record, witnesses, vigil, now);
        self.last_reports.values().for_each(|last| leader.handle_last_reports(now.time, last));
        leader.set_store_problem(self.fallback.problem(), self.fallback.fewest_witnesses());
        // Of two machines with one id, the one on record must come first, so that the other is held back.
        let visitors = self.visitors.iter();
        let mut joins: Vec<_> =
            visitors.filter_map(|(&link, it)| Some((link, it.clone()?))).collect();
        let on_record = joins.iter().map(|(_, it)| it).filter(|it| leader.is_on_record(it));
        let runs: BTreeSet<_> = on_record.map(|it| (it.worker.node, it.supervisor)).collect();
        joins.sort_by_key(|(_, it)| !runs.contains(&(it.worker.node, it.supervisor)));
        self.role = Role::Leader(Box::new(leader));
        for (link, join) in joins {
            self.welcome(now.time, link, join);
        }
    }

    fn review_held_back(&mut self, now: Time) {
        for link in self.held_back.keys().copied().collect::<Vec<_>>() {
            if let Some(Some(join)) = self.visitors.get(&link) {
                self.welcome(now, link, join.clone());
            }
        }
    }

    fn review_abdication(&mut self, now: Time) {
        let (Role::Leader(leader), None) = (&self.role, self.exit_at) else { return };
        let isolation = if leader.is_slowed() { Cause::Slowed } else { Cause::CutOff };
        let isolation = leader.is_isolated(now).then_some(isolation);
        let (outdone, sick) = (
            leader.is_outdone().then_some(Cause::Outdone),
            leader.is_sick(now).then_some(Cause::Sick),
        );
        let mut causes = [isolation, outdone, sick].into_iter().flatten();
        let Some(cause) = causes.find(|&cause| self.abdications.allow(now, cause)) else { return };
        reached("coordinator: abdicates");
        self.abdications.record(now, cause);
        self.step_down(now, cause.reason());
        if let Role::Standby(standby) = &mut self.role {
            standby.stand_aside();
        }
    }

    /// Does whatever is due. Call it after each batch of events.
    pub fn tick(&mut self, now: Now) {
        if self.is_stopping && self.exit_at.is_none() {
            self.review_stop(now.time);
        }
        self.introduce(now.time);
        self.review_fallback(now.time);
        let may_ask = !self.must_await_store() && self.refusal.is_none();
        if may_ask && self.exit_at.is_none() {
            self.lead_if_accepted(now);
            self.send_claim_notice(now.time);
        }
        self.review_abdication(now.time);
        self.review_held_back(now.time);
        let request = match &mut self.role {
            _ if self.exit_at.is_some() => None,
            Role::Standby(standby) if may_ask => {
                standby.needs_sound_witness = self.fallback.needs_sound_witness(now.time);
                standby.fewest_witnesses = self.fallback.fewest_witnesses();
                standby.poll_store(now.time, &self.config, self.visitors.values().flatten())
            }
            Role::Standby(_) => None,
            Role::Leader(leader) => {
                leader.tick(now, &self.signs, &mut self.links);
                if leader.hears_enough() {
                    self.abdications.note_hearing_enough(now.time);
                }
                let swap = may_ask.then(|| leader.poll_swap(now.time)).flatten();
                if swap.is_some() && planted("announce before it is durable") {
                    leader.handle_swapped(now.time, &mut self.links);
                }
                if swap.is_some() {
                    leader.ask_witnesses(now.time, &mut self.links);
                }
                swap.map(StoreRequest::Swap)
            }
        };
        let request = self.route(now, request);
        if let Role::Standby(standby) = &mut self.role {
            standby.turn_away_wrong_disks(&mut self.visitors, &mut self.links);
            standby.ask_witnesses(now.time, &self.visitors, &mut self.links);
        }
        if request.is_some() {
            (self.request, self.is_store_busy) = (request, true);
        }
        self.channels.send(&mut self.links);
    }

    fn must_await_store(&self) -> bool {
        self.is_store_busy && !self.fallback.is_active()
    }

    /// Has the store in memory answer the role's request, if that is in use. Gives the real store's.
    fn route(&mut self, now: Now, request: Option<StoreRequest>) -> Option<StoreRequest> {
        if !self.fallback.is_active() {
            return request;
        }
        if let Some(request) = request {
            let reply = self.fallback.call(request);
            self.handle_reply(now, reply);
        }
        match self.role {
            _ if self.is_store_busy || !self.may_fall_back() => None,
            Role::Leader(_) => self.fallback.poll_probe(now.time),
            Role::Standby(_) => self.fallback.poll_read(now.time).filter(|_| self.awaits_etcd()),
        }
    }

    pub fn next_deadline(&self) -> Option<Time> {
        let review_at = self.may_fall_back().then(|| self.fallback.next_deadline());
        match &self.role {
            _ if self.exit_at.is_some() => self.exit_at,
            Role::Standby(_) if self.must_await_store() || self.refusal.is_some() => review_at,
            Role::Standby(standby) => review_at.into_iter().chain([standby.next_deadline()]).min(),
            Role::Leader(leader) => leader.next_deadline(self.must_await_store()),
        }
    }

    /// The next request for the store. There is no other until its reply has been handled.
    pub fn poll_store(&mut self) -> Option<StoreRequest> {
        let request = self.request.take()?;
        self.write_failure.note_request(&request);
        self.fallback.note_request(&request);
        Some(request)
    }

    /// Tells an operator why this standby does not lead.
    fn send_excuse(&mut self, now: Time, link: Link) {
        let Role::Standby(standby) = &self.role else { return };
        let excuse = match self.fallback.problem() {
            Some(problem) if self.awaits_etcd() => {
                format!("{problem}. {}", Risk::NoEtcd.advice())
            }
            Some(problem) => format!("{problem}. Without it, {}", standby.excuse()),
            None => self.write_failure.excuse(now).unwrap_or(standby.excuse().into()),
        };
        self.links.send(link, &CoordinatorToOperator::Refused(excuse));
    }

    /// The nodes that have joined it, and have spoken within half a lease.
    fn nodes_in_touch(&self, now: Time) -> BTreeSet<NodeId> {
        let alive = nodes_heard(&self.signs, now, self.config.settings.lease / 2);
        let joined = self.visitors.values().flatten().map(|it| it.worker.node);
        joined.filter(|node| alive.contains(node)).collect()
    }

    /// A claimant that hears fewer nodes may be waiting for a witness that it cannot reach.
    fn handle_claim_notice(&mut self, now: Time, term: Term, heard: usize) {
        let is_as_good = heard >= self.nodes_in_touch(now).len();
        if let (true, Role::Standby(standby)) = (is_as_good, &mut self.role) {
            standby.handle_notice(now, &self.config, term);
        }
    }

    /// A standby is stricter about whom it hears than the leader, so that a tie is no reason to move.
    fn handle_survey(&mut self, now: Time, link: Link, survey: &Survey) {
        let in_touch = self.nodes_in_touch(now);
        let Role::Standby(standby) = &mut self.role else { return };
        let may_lead = self.refusal.is_none() && !self.is_stopping;
        if !may_lead || standby.cluster() != Some(survey.cluster) || !standby.sees_leader(now) {
            return;
        }
        if survey.nodes.iter().filter(|node| in_touch.contains(node)).count() > survey.heard {
            standby.note_hearing_more(now);
            self.links.send(link, &CoordinatorToNode::HearsMore(self.config.node));
        }
    }

    fn handle_verdict(&mut self, now: Time, link: Link, verdict: Verdict) {
        let Some(Some(join)) = self.visitors.get(&link) else { return };
        match &mut self.role {
            Role::Leader(leader) if leader.is_contested_by_record(join.worker.node, &verdict) => {
                self.refuse_to_lead(now, wrong_disk::two_histories(join.worker.node));
            }
            Role::Leader(leader) if verdict.promised > leader.witnessed_term() => {
                reached("coordinator: a witness has promised a higher term");
                self.step_down(now, "a witness has made a promise to another coordinator");
                if let Role::Standby(standby) = &mut self.role {
                    standby.note_promise(verdict.promised);
                    standby.await_successor(now, &self.config);
                }
            }
            Role::Leader(_) if self.held_back.contains_key(&link) => {}
            Role::Leader(_) if self.questioned.contains(&link) => {
                if matches!(verdict.answer, Answer::Report { .. } | Answer::Failed(_)) {
                    self.welcome(now, link, join.clone());
                }
            }
            Role::Leader(leader) => {
                leader.handle_verdict(now, (join.worker.node, link), &verdict, &mut self.links);
            }
            Role::Standby(standby) => {
                standby.handle_verdict(now, &self.config, (join, link), verdict)
            }
        }
    }

    fn welcome(&mut self, now: Time, link: Link, join: Join) {
        let has_answered = self.questioned.remove(&link);
        let asked_at = self.held_back.remove(&link).unwrap_or(now);
        let leader = match &mut self.role {
            Role::Leader(leader) => leader,
            Role::Standby(standby) => return standby.handle_join(join.worker.node, link),
        };
        let admission = leader.admission(now, &join, asked_at);
        if admission == Admission::Hold {
            self.held_back.insert(link, asked_at);
        } else if let Admission::Refuse(reason) = admission {
            self.visitors.insert(link, None);
            self.links.send(link, &wrong_disk::answer(leader.cluster(), &join, reason));
        } else if leader.is_contested_by_mark(&join) {
            self.refuse_to_lead(now, wrong_disk::two_histories(join.worker.node));
        } else if leader.is_behind(&join) {
            self.step_down(now, "a worker has heard from a newer coordinator");
            // Kept as evidence, in case it is the store that has gone back.
            if let Role::Standby(standby) = &mut self.role {
                standby.note(&join);
                standby.await_successor(now, &self.config);
            }
        } else if let Some(question) = leader.question_for(&join).filter(|_| !has_answered) {
            self.questioned.insert(link);
            self.links.send(link, &CoordinatorToNode::Show(question));
        } else if let Some(replaced) = leader.handle_join(now, link, join, &mut self.links) {
            self.close(replaced);
        }
    }

    /// Somebody may soon lead: without the store, or once a dead worker's successor is a witness again.
    fn ask_workers_to_stay(&mut self, now: Time) {
        const EVERY: Duration = Duration::from_secs(1);
        if now >= self.ask_to_stay_at {
            self.ask_to_stay_at = now + EVERY;
            let workers = self.visitors.iter().filter(|(_, join)| join.is_some());
            self.links.broadcast(workers.map(|(&link, _)| link), &CoordinatorToNode::StillNeeded);
        }
    }

    fn refuse_to_lead(&mut self, now: Time, reason: String) {
        self.step_down(now, &reason);
        self.refusal.get_or_insert(reason);
    }

    fn step_down(&mut self, now: Time, reason: &str) {
        tracing::warn!("no longer leading: {reason}");
        if matches!(&self.role, Role::Leader(leader) if leader.is_large()) {
            self.setbacks.note(now);
        }
        let led = match &self.role {
            Role::Leader(leader) => Some(leader.cluster()),
            Role::Standby(_) => None,
        };
        self.role = Role::Standby(Box::new(Standby::new(now, led)));
        self.fallback.leave(now);
        self.questioned.clear();
        self.held_back.clear();
        // Workers join again, and so start afresh with whoever leads next.
        for link in std::mem::take(&mut self.visitors).into_keys() {
            self.links.close(link);
            self.colleagues.remove_listener(link);
        }
    }

    fn close(&mut self, link: Link) {
        self.held_back.remove(&link);
        self.questioned.remove(&link);
        self.links.close(link);
        self.colleagues.remove_listener(link);
        if let (Some(Some(join)), Role::Leader(leader)) =
            (self.visitors.remove(&link), &mut self.role)
        {
            leader.handle_closed(link, join.worker);
        }
        let carried: Vec<Link> = self.channels.of(link).collect();
        carried.into_iter().for_each(|link| self.close(link));
    }
}
