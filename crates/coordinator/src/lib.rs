//! The coordinator finds the cut, notices failures, orders rollbacks and places shards.
//!
//! [`Coordinator`] is a state machine, and is either a standby or the leader. It becomes the leader
//! by a swap in the store, and stays so until a swap fails. Nothing is announced before the store
//! has it, so a leader can be dropped at any moment: workers resend whatever the next one lacks. A
//! driver in `tidemark-node` gives it real sockets and a real store.
//!
//! `standby` and `leader` are the two roles, `store` is where they write, and `record` is what they
//! write. `witnesses` keep an old copy of the store from being used, and `site` and `wrong_disk`
//! keep out clones and other nodes' disks. `domains` says which nodes belong together.

mod domains;
mod leader;
mod record;
mod rewind;
mod site;
mod standby;
mod store;
mod witnesses;
mod wrong_disk;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, Now, Time, Timers};
use tidemark_membership::FailureDetector;
use tidemark_proto::{
    Bundle, CoordinatorToCoordinator, CoordinatorToNode, CoordinatorToOperator, Encoded, Event,
    Frame, Frames, Join, Link, Links, NodeToCoordinator, OperatorToCoordinator, RelayChannels,
    Revision, Settings, Show, Timing, Trust, Verdict,
};

use self::leader::Leader;
pub use self::rewind::Rewind;
pub use self::site::Site;
use self::standby::{Progress, Setbacks, Standby};
pub use self::store::{Contents, CoordinatorStore, StoreReply, StoreRequest, Swap};

/// How long a leader that has resigned stays, for its last messages to leave.
const RESIGNED_LINGER: Duration = Duration::from_millis(50);
/// Echoes that go through relays are gathered for this long, so that they add few packets.
const ECHO_DELAY: Duration = Duration::from_millis(15);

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
    /// The other nodes in the config. Any of them might hold the data of an earlier cluster.
    pub latecomers: Vec<NodeId>,
    /// Whether other coordinators can reach the store.
    pub is_store_shared: bool,
    /// How long a shard's disks may stall before it is taken out of service, at the price of a
    /// rollback. Until then, and for ever if `None`, requests wait at the bounds.
    pub evict_stalled_after: Option<Duration>,
    /// The load a second above which a worker's shards may be migrated to others on its node.
    pub balance_above: Option<u64>,
    /// A machine is slow if its round trip passes twice the usual one by this much. With `None`,
    /// no machine is emptied for being slow.
    pub slow_above: Option<Duration>,
    /// A waiting session ends no version that has been open for less than this.
    pub min_checkpoint: Duration,
    /// With more workers than this, cuts are sent less often, and a coordinator that loses the lead
    /// while alive waits longer before it takes over again.
    pub large_above: usize,
    /// Secret and random. It names this process, and any cluster that it founds.
    pub entropy: [u8; 32],
}

/// A leader has [timers of its own](leader), which end with its lead.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Timer {
    Echo,
    /// Set once it is stopping and does not lead.
    Exit,
}

enum Role {
    Standby(Box<Standby>),
    Leader(Box<Leader>),
}

impl Role {
    fn detector(&mut self) -> &mut FailureDetector {
        match self {
            Role::Standby(standby) => &mut standby.detector,
            Role::Leader(leader) => leader.detector(),
        }
    }
}

pub struct Coordinator {
    config: CoordinatorConfig,
    links: Links,
    /// Every accepted link, with its `Join` if it is a worker's.
    visitors: BTreeMap<Link, Option<Join>>,
    /// The accepted links that relays carry.
    channels: RelayChannels,
    /// Those of the carried links that are owed an echo.
    echoes: BTreeSet<Link>,
    timers: Timers<Timer>,
    /// The links by which it last told the other coordinators that it had resigned.
    resignation_links: Vec<Link>,
    role: Role,
    request: Option<StoreRequest>,
    /// Whether the store has a request of ours. It is given one at a time.
    is_store_busy: bool,
    /// What the store holds, while this coordinator leads. A store that loses it is written again.
    written: Option<Contents>,
    /// The leader's swap that is on its way there.
    writing: Option<Swap>,
    may_abdicate_at: Time,
    setbacks: Setbacks,
    refusal: Option<String>,
    is_stopping: bool,
}

impl Coordinator {
    pub fn new(config: CoordinatorConfig, now: Now) -> Coordinator {
        Coordinator {
            config,
            links: Links::default(),
            visitors: BTreeMap::new(),
            channels: RelayChannels::default(),
            echoes: BTreeSet::new(),
            timers: Timers::default(),
            role: Role::Standby(Box::new(Standby::new(now.time, None))),
            resignation_links: Vec::new(),
            request: None,
            is_store_busy: false,
            written: None,
            writing: None,
            may_abdicate_at: now.time,
            setbacks: Setbacks::default(),
            refusal: None,
            is_stopping: false,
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
        self.timers.get(Timer::Exit).is_some_and(|at| now.time >= at)
    }

    fn review_stop(&mut self, now: Time) {
        let Role::Leader(leader) = &mut self.role else { return self.timers.set(Timer::Exit, now) };
        if let Some(revision) = leader.has_resigned(now) {
            reached("coordinator: resigns");
            self.tell_of_resignation(revision);
            self.timers.set(Timer::Exit, now + RESIGNED_LINGER);
        }
    }

    fn tell_of_resignation(&mut self, last: Revision) {
        self.resignation_links.drain(..).for_each(|link| self.links.close(link));
        self.resignation_links
            .extend(self.config.colleagues.iter().map(|&to| self.links.connect(to)));
        self.links.broadcast(
            self.resignation_links.iter().copied(),
            &CoordinatorToCoordinator::Resigned(last),
        );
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

    fn handle_bundle(&mut self, now: Now, relay: Link, bundle: &Bundle) {
        if self.links.is_carried(relay) {
            return self.close(relay);
        }
        for event in self.channels.receive(relay, bundle, &mut self.links) {
            self.handle_event(now, event);
        }
    }

    pub fn handle_store(&mut self, now: Now, reply: StoreReply) {
        self.is_store_busy = false;
        if let (Some(swap), Some(written), StoreReply::Swapped) =
            (self.writing.take(), &mut self.written, &reply)
        {
            written.call(StoreRequest::Swap(swap));
        }
        match (&mut self.role, reply) {
            (Role::Leader(_), StoreReply::Swapped)
                if planted("announce before the store has it") => {}
            (Role::Leader(leader), StoreReply::Swapped) => {
                leader.handle_swapped(now.time, &mut self.links);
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
                match standby.handle_store(now, &self.config, self.setbacks, reply) {
                    Progress::None => {}
                    Progress::Refuse(reason) => self.refusal = Some(reason),
                    Progress::Lead(record, written, handover) => {
                        self.written = Some(written);
                        reached("coordinator: takes the lead");
                        tracing::info!(revision = record.view.revision.0, "leading");
                        let leader = Leader::new(self.config.clone(), *record, *handover, now);
                        self.role = Role::Leader(Box::new(leader));
                        for (link, join) in self.visitors.clone() {
                            join.into_iter().for_each(|join| self.welcome(now.time, link, join));
                        }
                    }
                }
            }
        }
    }

    /// Does whatever is due. Call it after each batch of events.
    pub fn tick(&mut self, now: Now) {
        if self.is_stopping && self.timers.get(Timer::Exit).is_none() {
            self.review_stop(now.time);
        }
        let may_ask = !self.is_store_busy && self.refusal.is_none();
        let request = match &mut self.role {
            _ if self.timers.get(Timer::Exit).is_some() => None,
            Role::Standby(standby) if may_ask => {
                standby.poll_store(now.time, self.visitors.values().flatten())
            }
            Role::Standby(_) => None,
            Role::Leader(leader)
                if leader.is_isolated(now.time) && now.time >= self.may_abdicate_at =>
            {
                reached("coordinator: abdicates");
                self.abdicate(now.time, "it hears from under half the nodes");
                None
            }
            Role::Leader(leader)
                if may_ask && leader.is_on_slow_node() && now.time >= self.may_abdicate_at =>
            {
                reached("coordinator: gives up the lead of a slow machine");
                let last = leader.stored_revision();
                self.tell_of_resignation(last);
                self.abdicate(now.time, "its machine is slow");
                None
            }
            Role::Leader(leader) => {
                leader.tick(now, &mut self.links);
                let swap = may_ask.then(|| leader.poll_swap(now.time)).flatten();
                if swap.is_some() && planted("announce before the store has it") {
                    leader.handle_swapped(now.time, &mut self.links);
                }
                self.writing = swap.clone().or(self.writing.take());
                swap.map(StoreRequest::Swap)
            }
        };
        if let Role::Standby(standby) = &mut self.role {
            standby.show_mark(now.time, &mut self.visitors, &mut self.links);
        }
        if request.is_some() {
            (self.request, self.is_store_busy) = (request, true);
        }
        if self.timers.take(Timer::Echo, now.time) {
            self.links.broadcast(std::mem::take(&mut self.echoes), &CoordinatorToNode::Echo);
        }
        self.channels.send(&mut self.links);
    }

    pub fn next_deadline(&self) -> Option<Time> {
        let of_role = match &self.role {
            _ if self.timers.get(Timer::Exit).is_some() => None,
            Role::Standby(_) if self.is_store_busy || self.refusal.is_some() => None,
            Role::Standby(standby) => Some(standby.next_deadline()),
            Role::Leader(leader) => leader.next_deadline(self.is_store_busy),
        };
        of_role.into_iter().chain(self.timers.next()).min()
    }

    /// The next request for the store. There is no other until its reply has been handled.
    pub fn poll_store(&mut self) -> Option<StoreRequest> {
        self.request.take()
    }

    fn handle_message(&mut self, now: Now, link: Link, message: Encoded) {
        if let Some(message) = message.decode() {
            match message {
                NodeToCoordinator::Bundle(bundle) => self.handle_bundle(now, link, &bundle),
                message => self.handle_node(now.time, link, message),
            }
        } else if let Some(message) = message.decode() {
            self.handle_operator(now.time, link, message);
        } else if let Some(CoordinatorToCoordinator::Resigned(last)) = message.decode() {
            if let Role::Standby(standby) = &mut self.role {
                standby.handle_resigned(now.time, last);
            }
        } else {
            self.close(link);
        }
    }

    fn handle_operator(&mut self, now: Time, link: Link, message: OperatorToCoordinator) {
        match &mut self.role {
            Role::Leader(leader) => leader.handle_operator(now, link, message, &mut self.links),
            Role::Standby(standby) => {
                self.links.send(link, &CoordinatorToOperator::Refused(standby.excuse().to_owned()))
            }
        }
    }

    fn handle_node(&mut self, now: Time, link: Link, message: NodeToCoordinator) {
        match (message, &mut self.role) {
            (NodeToCoordinator::Heartbeat(node, vouched), role) => {
                role.detector().note_heartbeat(now, node, &vouched);
                self.echo(now, link);
            }
            (NodeToCoordinator::Probe, role) => {
                // A leader goes by progress reports, since a worker that only probes holds up every
                // commit.
                if let (Role::Standby(standby), Some(Some(join))) = (role, self.visitors.get(&link))
                {
                    standby.detector.note_worker(now, join.worker);
                }
                self.echo(now, link);
            }
            (NodeToCoordinator::Join(join), _) => {
                let worker = join.worker;
                self.visitors.insert(link, Some(join.clone()));
                self.welcome(now, link, join);
                if self.visitors.get(&link).is_some_and(Option::is_some) {
                    self.role.detector().note_worker(now, worker);
                }
            }
            (NodeToCoordinator::ProgressReport(progress_report), Role::Leader(leader)) => {
                if let Some(Some(join)) = self.visitors.get(&link)
                    && leader.is_new_progress_report(link, join.worker, progress_report.number)
                {
                    leader.handle_progress_report(now, join.worker, progress_report);
                }
            }
            (NodeToCoordinator::AskToDelete(asked), Role::Leader(leader)) => {
                if let Some(Some(join)) = self.visitors.get(&link) {
                    let allowed = leader.allow_deletions(now, join, asked);
                    self.links.send(link, &CoordinatorToNode::MayDelete(allowed));
                }
            }
            (NodeToCoordinator::Verdict(show, verdict), _) => {
                self.handle_verdict(now, link, show, verdict)
            }
            (NodeToCoordinator::GetView, Role::Leader(leader)) => {
                leader.handle_get_view(link, &mut self.links);
            }
            _ => self.close(link),
        }
    }

    fn echo(&mut self, now: Time, link: Link) {
        if self.links.is_carried(link) {
            self.echoes.insert(link);
            self.timers.set_by(Timer::Echo, now + ECHO_DELAY);
        } else {
            self.links.send(link, &CoordinatorToNode::Echo);
        }
    }

    fn handle_verdict(&mut self, now: Time, link: Link, show: Show, verdict: Verdict) {
        let Some(Some(join)) = self.visitors.get(&link) else { return };
        let from = (join.worker.node, link);
        if let (Role::Leader(leader), Verdict::Holds(mark)) = (&self.role, &verdict)
            && leader.is_refuted_by(mark)
        {
            self.step_down(now, "a witness has a mark that this coordinator never wrote");
        }
        match &mut self.role {
            Role::Leader(leader) => {
                leader.handle_verdict(now, from, show, verdict, &mut self.links)
            }
            Role::Standby(standby) => standby.handle_verdict(now, from, show, verdict),
        }
    }

    fn welcome(&mut self, now: Time, link: Link, join: Join) {
        let leader = match &mut self.role {
            Role::Leader(leader) => leader,
            Role::Standby(standby) => return standby.handle_join(join.worker.node),
        };
        if let Some(reason) = leader.refusal(now, &join) {
            self.visitors.insert(link, None);
            self.links.send(link, &CoordinatorToNode::Refused(reason));
        } else if leader.is_behind(&join) {
            self.step_down(now, "a worker has heard from a newer coordinator");
            // Kept as evidence, in case it is the store that has gone back.
            if let Role::Standby(standby) = &mut self.role {
                standby.note(&join);
            }
        } else {
            let replaced = leader.handle_join(link, join, &mut self.links);
            replaced.into_iter().for_each(|link| self.close(link));
        }
    }

    fn abdicate(&mut self, now: Time, reason: &str) {
        self.may_abdicate_at = now + Timing::ABDICATION_INTERVAL;
        self.step_down(now, reason);
        if let Role::Standby(standby) = &mut self.role {
            standby.stand_aside();
        }
    }

    fn step_down(&mut self, now: Time, reason: &str) {
        tracing::warn!("no longer leading: {reason}");
        if matches!(&self.role, Role::Leader(leader) if leader.is_large()) {
            self.setbacks.note(now);
        }
        self.role = Role::Standby(Box::new(Standby::new(now, self.written.take())));
        // Workers join again, and so start afresh with whoever leads next.
        std::mem::take(&mut self.visitors).into_keys().for_each(|link| self.links.close(link));
    }

    fn close(&mut self, link: Link) {
        self.links.close(link);
        if let (Some(Some(join)), Role::Leader(leader)) =
            (self.visitors.remove(&link), &mut self.role)
        {
            leader.handle_closed(link, join.worker);
        }
        let carried: Vec<Link> = self.channels.of(link).collect();
        carried.into_iter().for_each(|link| self.close(link));
    }
}
