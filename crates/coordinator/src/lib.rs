//! The coordinator finds the cut, notices failures, orders rollbacks and places shards.
//!
//! [`Coordinator`] is a state machine, and is either a standby or the leader. It becomes the leader
//! by a swap in the store, and stays so until a swap fails or a witness has promised a higher term. Nothing
//! is announced before both have it, so a leader can be dropped at any moment: workers resend whatever the next one lacks.
//! [`run()`] drives it with real sockets and a real store.
//!
//! `standby` and `leader` are the two roles, `store` is where they write, and `record` is what.
//! `witnesses` keep the record too, in case the store goes back, and `members` says which nodes count.
//! `disputes` stops a history that lacks another's commits. `site` and `wrong_disk` keep out clones and other nodes' disks.
//! `fallback` does without a shared store that has stopped working, or is late, and `store_timing` judges when to go back.
//! `timing` has the timeouts of a change of leader.

mod abdications;
mod colleagues;
mod config;
mod disputes;
mod domains;
mod fallback;
mod founding;
mod leader;
mod leaderless;
mod leadership;
mod log_checks;
mod lost;
mod members;
mod messages;
mod record;
mod report_exchange;
mod rewind;
mod sealing;
mod site;
mod standby;
mod store;
mod store_access;
mod store_timing;
mod succession;
mod timing;
mod trial_write;
mod witnesses;
mod write_failure;
mod wrong_disk;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{ClusterId, NodeId, Now, Time};
use tidemark_proto::channels::{self, Arrival, Channels};
use tidemark_proto::{
    Answer, Ask, Class, CoordinatorToNode, CoordinatorToOperator, DiskState, DisputeNote, Event,
    Frame, Frames, Holder, Join, LastReports, Link, Links, Risk, Show, Term, Trust, Verdict,
    WorkerId,
};

use self::abdications::Abdications;
use self::colleagues::Colleagues;
pub use self::config::{CoordinatorConfig, ETCD_BYTES_PER_SWAP, FOLLOW_ABOVE_BYTES};
use self::fallback::Fallback;
pub use self::leader::ALREADY_RUNNING;
use self::leader::{Admission, Leader, SignsOfLife};
use self::leaderless::Leaderless;
pub use self::leadership::{Leadership, STANDSTILL};
use self::log_checks::LogChecks;
pub use self::log_checks::advise_doing_without;
pub use self::record::copies_on_record;
use self::report_exchange::ReportExchange;
pub use self::rewind::Rewind;
pub use self::sealing::SealingKey;
pub use self::site::Site;
use self::standby::{Setbacks, Standby};
pub use self::store::{Contents, CoordinatorStore, StoreReply, StoreRequest, Swap};
use self::store_timing::StoreTiming;
pub use self::timing::FALL_BACK_AFTER;
use self::trial_write::TrialWrite;
pub use self::witnesses::MAX_WITNESSES;
use self::write_failure::WriteFailure;

/// Long enough for a short message to reach the kernel, through any relay.
const TIME_TO_NOTE: Duration = Duration::from_millis(50);

enum Role {
    Standby(Box<Standby>),
    Leader(Box<Leader>),
}

pub struct Coordinator {
    config: CoordinatorConfig,
    started: Time,
    links: Links,
    /// Every accepted link, with its `Join` if it is a worker's.
    visitors: BTreeMap<Link, Option<Join>>,
    /// The one on which each worker last joined. Its earlier ones may have died with a relay, unnoticed.
    newest_links: BTreeMap<WorkerId, Link>,
    /// Those that the leader will admit once they have reported their records.
    questioned: BTreeSet<Link>,
    /// Those that wait to see whether another run of their node is still going, and since when.
    held_back: BTreeMap<Link, Time>,
    /// Those that have been sent a dispute's note, and when they are closed.
    parting: Vec<Link>,
    part_at: Time,
    /// Those of them that relays carry.
    channels: Channels,
    signs: SignsOfLife,
    /// When each node last told it, as a standby, that its probes are lost.
    lost_probes: BTreeMap<NodeId, Time>,
    /// When, as a standby, it may next tell stopping workers to wait for a leader.
    ask_to_stay_at: Time,
    /// The latest from each worker that has stopped with no leader at work, for whenever this one leads.
    last_reports: BTreeMap<WorkerId, LastReports>,
    exchange: ReportExchange,
    colleagues: Colleagues,
    /// When, as the leader, it next tells them that it lives, and whether a swap has succeeded since it last did.
    heartbeat_at: Time,
    has_swapped: bool,
    role: Role,
    request: Option<StoreRequest>,
    /// Whether the store has a request of ours. It is given one at a time.
    is_store_busy: bool,
    abdications: Abdications,
    setbacks: Setbacks,
    log_checks: LogChecks,
    write_failure: WriteFailure,
    store_timing: StoreTiming,
    trial_write: TrialWrite,
    fallback: Fallback,
    leaderless: Leaderless,
    refusal: Option<String>,
    is_stopping: bool,
    /// Set once it is stopping and does not lead.
    exit_at: Option<Time>,
    /// Set once it has resigned with shards in service. It stays until then, or until another leads.
    awaits_successor_until: Option<Time>,
}

impl Coordinator {
    pub fn new(config: CoordinatorConfig, now: Now) -> Coordinator {
        Coordinator {
            colleagues: Colleagues::new(&config.colleagues),
            fallback: Fallback::new(now.time, &config),
            config,
            started: now.time,
            links: Links::of_class(Class::Control),
            visitors: BTreeMap::new(),
            newest_links: BTreeMap::new(),
            questioned: BTreeSet::new(),
            held_back: BTreeMap::new(),
            parting: Vec::new(),
            part_at: Time::default(),
            channels: Channels::new(channels::Role::Coordinator),
            signs: SignsOfLife::new(),
            lost_probes: BTreeMap::new(),
            ask_to_stay_at: Time::default(),
            last_reports: BTreeMap::new(),
            exchange: ReportExchange::default(),
            heartbeat_at: Time::default(),
            has_swapped: false,
            role: Role::Standby(Box::new(Standby::new(now.time, None))),
            request: None,
            is_store_busy: false,
            abdications: Abdications::default(),
            setbacks: Setbacks::default(),
            log_checks: LogChecks::default(),
            write_failure: WriteFailure::default(),
            store_timing: StoreTiming::default(),
            trial_write: TrialWrite::default(),
            leaderless: Leaderless::default(),
            refusal: None,
            is_stopping: false,
            exit_at: None,
            awaits_successor_until: None,
        }
    }

    pub fn links(&mut self) -> &mut Links {
        &mut self.links
    }

    /// For another coordinator whose name has only now resolved, or has moved.
    pub fn add_colleague(&mut self, address: SocketAddr) {
        self.colleagues.add(address);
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

    /// With no store to read, a worker's mark shows which cluster this is.
    fn likely_cluster(&self) -> Option<ClusterId> {
        let mut joins = self.visitors.values().flatten();
        self.cluster().or_else(|| joins.find_map(|join| Some(join.mark?.mark.cluster)))
    }

    pub fn handle_event(&mut self, now: Now, event: Event) {
        match event {
            Event::Accepted(link, Trust::Peer) => drop(self.visitors.insert(link, None)),
            Event::Accepted(link, Trust::Client) | Event::Closed(link) => self.close(link),
            Event::Received(link, bytes) => {
                let trust = || self.visitors.contains_key(&link).then_some(Trust::Peer);
                match self.channels.claims(link, &bytes, &mut self.links, trust) {
                    true => self.read_trunk(now, link, &bytes),
                    false => self.handle_frames(now, link, &bytes),
                }
            }
        }
    }

    /// A relay's link.
    fn read_trunk(&mut self, now: Now, trunk: Link, mut unread: &[u8]) {
        while let Some(arrival) = self.channels.read(trunk, &mut unread, &mut self.links) {
            // A worker's old link must be gone before its new one joins.
            self.close_broken_channels();
            match arrival {
                Arrival::Opened { link, trust } => {
                    self.handle_event(now, Event::Accepted(link, trust));
                }
                Arrival::Frames(link, frames) => self.handle_frames(now, link, frames),
                Arrival::Shared(..) | Arrival::Forward(_) => self.close(trunk),
            }
        }
        self.close_broken_channels();
        if !self.links.is_open(trunk) {
            self.close(trunk);
        }
    }

    fn handle_frames(&mut self, now: Now, link: Link, frames: &[u8]) {
        for frame in Frames(frames) {
            match frame {
                _ if !self.visitors.contains_key(&link) => return,
                Ok(Frame::Message(message)) => self.handle_message(now, link, message),
                _ => self.close(link),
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
        self.exchange.all().for_each(|saved| leader.handle_saved_reports(saved));
        leader.doubt_silent_disks(now.time);
        if self.is_stopping {
            reached("coordinator: leads again, since no successor has");
            leader.resign(now.time);
        }
        // Of two machines with one id, the one on record must come first, so that the other is held back.
        let visitors = self.visitors.iter();
        let mut joins: Vec<_> =
            visitors.filter_map(|(&link, it)| Some((link, it.clone()?))).collect();
        let on_record = joins.iter().map(|(_, it)| it).filter(|it| leader.is_on_record(it));
        let runs: BTreeSet<_> = on_record.map(|it| (it.worker.node, it.supervisor)).collect();
        // Of one worker's links the newest must come last, since each replaces the one before.
        joins.sort_by_key(|(link, it)| {
            let is_newest = self.newest_links.get(&it.worker) == Some(link);
            let is_newest = is_newest != planted("keep a worker's older link");
            (!runs.contains(&(it.worker.node, it.supervisor)), is_newest)
        });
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

    /// Does whatever is due. Call it after each batch of events.
    pub fn tick(&mut self, now: Now) {
        if self.is_stopping && self.exit_at.is_none() {
            self.review_stop(now.time);
        }
        if now.time >= self.part_at {
            std::mem::take(&mut self.parting).into_iter().for_each(|link| self.close(link));
        }
        self.introduce(now.time);
        self.review_fallback(now.time);
        if self.store_deadline().is_some_and(|deadline| now.time >= deadline) {
            self.go_on_without_store(now);
        }
        if self.may_ask_store() && self.exit_at.is_none() {
            self.lead_if_accepted(now);
            self.send_claim_notice(now.time);
        }
        self.review_abdication(now.time);
        self.review_held_back(now.time);
        // A leader that has just stepped down has left the store in memory, and its request may still be out.
        let may_ask = self.may_ask_store();
        let request = match &mut self.role {
            _ if self.exit_at.is_some() => None,
            Role::Standby(standby) if may_ask => {
                standby.needs_sound_witness = self.fallback.needs_sound_witness(now.time);
                standby.fewest_witnesses = self.fallback.fewest_witnesses();
                standby.poll_store(now.time, &self.config, self.visitors.values().flatten())
            }
            Role::Standby(_) => None,
            Role::Leader(leader) => {
                self.fallback.review_waiver(now.time, self.store_timing.is_too_slow(now.time));
                leader.note_fallback(now.time, &self.fallback, &mut self.links);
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
        let request = self.route(now, request).or_else(|| self.poll_trial_write(now.time));
        self.send_heartbeat(now.time);
        if let Role::Standby(standby) = &mut self.role {
            standby.turn_away_wrong_disks(&mut self.visitors, &mut self.links);
            standby.ask_witnesses(now.time, &self.visitors, &mut self.links);
        }
        if let Some(request) = request {
            self.ask_store(now.time, request);
        } else if self.must_await_store() {
            self.store_timing.log_hang(now.time);
        }
        self.channels.send(&mut self.links);
        self.close_broken_channels();
    }

    pub fn next_deadline(&self) -> Option<Time> {
        let review_at = self.may_fall_back().then(|| self.fallback.next_deadline());
        let of_role = match &self.role {
            _ if self.exit_at.is_some() => self.exit_at,
            Role::Standby(_) if self.must_await_store() || self.refusal.is_some() => review_at,
            Role::Standby(standby) => review_at.into_iter().chain([standby.next_deadline()]).min(),
            Role::Leader(leader) => leader.next_deadline(self.must_await_store()),
        };
        let part_at = (!self.parting.is_empty()).then_some(self.part_at);
        of_role.into_iter().chain(self.store_deadline()).chain(part_at).min()
    }

    /// Tells an operator why this standby does not lead.
    fn send_excuse(&mut self, now: Time, link: Link) {
        let Role::Standby(standby) = &self.role else { return };
        let excuse = self.excuse(now, standby);
        self.links.send(link, &CoordinatorToOperator::Refused(excuse));
    }

    fn excuse(&self, now: Time, standby: &Standby) -> String {
        match self.fallback.problem(now) {
            Some(problem) if self.awaits_etcd() => {
                format!("{problem}. {}", Risk::NoEtcd.advice())
            }
            Some(problem) => format!("{problem}. Without it, {}", standby.excuse()),
            None => (self.write_failure.excuse(now))
                .or_else(|| self.excuse_for_absent_founder(now))
                .unwrap_or(standby.excuse().into()),
        }
    }

    fn handle_verdict(&mut self, now: Time, link: Link, verdict: Verdict) {
        let Some(Some(join)) = self.visitors.get(&link) else { return };
        let note = match &verdict.answer {
            Answer::Report { dispute, .. } if !planted("a leader reads no notes") => {
                dispute.as_deref()
            }
            _ => None,
        };
        match &mut self.role {
            Role::Leader(leader) if leader.is_disputed_by(&verdict.disk, note) => {
                self.open_dispute(now, join.worker, verdict.disk, note);
            }
            Role::Leader(leader) if leader.is_contested_by_record(join.worker.node, &verdict) => {
                self.refuse_to_lead(now, wrong_disk::two_histories(join.worker.node));
            }
            Role::Leader(leader) if verdict.promised > leader.witnessed_term() => {
                reached("coordinator: a witness has promised a higher term");
                self.step_down(now, "a witness has made a promise to another coordinator");
                if let Role::Standby(standby) = &mut self.role {
                    standby.note_promise(verdict.promised);
                    standby.watch.await_successor(now, &self.config);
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
            Role::Standby(standby) => return standby.handle_join(now, &join, link),
        };
        let admission = leader.admission(now, &join, asked_at);
        if admission == Admission::Hold {
            self.held_back.insert(link, asked_at);
        } else if let Admission::Refuse(reason) = admission {
            self.visitors.insert(link, None);
            self.links.send(link, &wrong_disk::answer(leader.cluster(), &join, reason));
        } else if leader.is_disputed_by(&join.disk.state, None) {
            self.open_dispute(now, join.worker, join.disk.state, None);
        } else if leader.is_contested_by_mark(&join) {
            self.refuse_to_lead(now, wrong_disk::two_histories(join.worker.node));
        } else if leader.is_behind(&join) {
            self.step_down(now, "a worker has heard from a newer coordinator");
            // Kept as evidence, in case it is the store that has gone back.
            if let Role::Standby(standby) = &mut self.role {
                standby.note(&join);
                standby.note_promise(join.mark.map(|it| it.term).unwrap_or_default());
                standby.watch.await_successor(now, &self.config);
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

    fn open_dispute(
        &mut self,
        now: Time,
        worker: WorkerId,
        disk: DiskState,
        note: Option<&DisputeNote>,
    ) {
        let mut note = note.cloned().unwrap_or_default();
        note.add(disk.announced.map(|it| (Holder::Node(worker.node), it)));
        let reason =
            format!("node {} has later commits than its own, as after a takeover", worker.node);
        self.step_down_over(now, &note, &reason);
        if let Role::Standby(standby) = &mut self.role {
            standby.note_disk(now, worker, disk);
        }
    }

    /// Has every node keep the `note` first, since a standby that is shown none of it would lead on.
    fn step_down_over(&mut self, now: Time, note: &DisputeNote, reason: &str) {
        if note.commits().next().is_some() && crate::disputes::are_noted_on_nodes() {
            let ask = Ask::NoteDispute(Box::new(note.clone()));
            let show = Show { cluster: self.cluster(), term: Term::default(), round: 0, ask };
            let workers = self.visitors.iter().filter(|(_, join)| join.is_some());
            self.links.broadcast(workers.map(|(&link, _)| link), &CoordinatorToNode::Show(show));
            // Closing a link would drop what it has not sent.
            self.parting.extend(std::mem::take(&mut self.visitors).into_keys());
            self.part_at = now + TIME_TO_NOTE;
        }
        self.step_down(now, reason);
        if let Role::Standby(standby) = &mut self.role {
            standby.note_dispute(note);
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
        self.become_standby(now);
    }

    fn become_standby(&mut self, now: Time) {
        let led = match &self.role {
            Role::Leader(leader) => Some(leader.cluster()),
            Role::Standby(_) => None,
        };
        let mut standby = Standby::new(now, led);
        standby.handle_vacancy(now);
        self.role = Role::Standby(Box::new(standby));
        self.fallback.leave(now);
        self.questioned.clear();
        self.held_back.clear();
        // Workers join again, and so start afresh with whoever leads next.
        for link in std::mem::take(&mut self.visitors).into_keys() {
            self.links.close(link);
            self.channels.end(link, &mut self.links);
            self.colleagues.remove_listener(link);
        }
    }

    pub fn close(&mut self, link: Link) {
        self.held_back.remove(&link);
        self.questioned.remove(&link);
        self.links.close(link);
        self.colleagues.remove_listener(link);
        if let (Some(Some(join)), Role::Leader(leader)) =
            (self.visitors.remove(&link), &mut self.role)
        {
            leader.handle_closed(link, join.worker);
        }
        self.channels.end(link, &mut self.links);
        self.close_broken_channels();
    }

    fn close_broken_channels(&mut self) {
        while let Some((link, _)) = self.channels.poll_broken(&mut self.links) {
            self.close(link);
        }
    }
}
