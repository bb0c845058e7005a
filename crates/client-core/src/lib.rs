//! The client as a state machine: sessions go in with a request, and come out with its result.
//!
//! A session that has been handed in is always in one of three places:
//!
//! - *in flight* on a link, in one of its shard's slots;
//! - *in a lane*, waiting for its shard to have room, a route, a grant, or an end to being busy;
//! - *parked* until the view changes, a mirror answers, its client is seen or its turn comes, with all that wait for the same thing.
//!
//! `advance` is the one function that chooses among them. Every event that could change its choice
//! takes the sessions concerned out of their places and calls it again.
//!
//! Sessions enter in `admission`, and `requests` has `advance`. What workers send is read in
//! `incoming`, and `routing` keeps each lane pointed at its worker.

mod admission;
mod call;
mod chains;
mod direct;
mod entries;
mod incoming;
mod lane;
mod late_answers;
mod lateness;
mod listener;
mod lists;
mod meter;
mod mirrors;
mod own_hops;
mod pacing;
mod path_checks;
mod peers;
mod postings;
mod probes;
mod requests;
mod routing;
mod send_rule;
mod subscription;
mod suspensions;
mod table;
mod token_age;
mod waiters;
mod withdrawal;
mod worker_clock;

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::time::Duration;

pub use admission::NO_DEADLINE_YET;
pub use call::{Answer, Call, Completion, Failure, Lent, Mode, OnDeferral, Replies, Returned};
use lane::Lane;
use late_answers::LateAnswers;
use lateness::Sightings;
pub use lateness::{Origin, Sighting};
pub use listener::{Heard, Listener};
use lists::{Groups, Nodes};
use meter::Meter;
pub use meter::{SPIKE, Spikes};
use mirrors::Mirrors;
use own_hops::OwnHops;
use pacing::Pacing;
use path_checks::PathChecks;
use peers::Peers;
pub use postings::CLIENTS_SHARD;
use postings::Posted;
use probes::Probes;
use siphasher::sip128::SipHasher24;
pub use subscription::Lineage;
use subscription::Subscription;
use suspensions::Suspensions;
use table::{Key, Table, Until};
use tidemark_dpr::{
    ClientId, NodeId, Now, RanAt, Rollback, Session, SessionId, ShardId, Stamp, Time,
};
use tidemark_proto::channels::{Channels, HopLimits, Role};
use tidemark_proto::{
    BadToken, Figures, Links, NameDigest, Point, Release, RestoreId, Token, TrustedToWorker, View,
};
pub use token_age::TokenAge;
use waiters::Waiters;

/// How many replies or completions ahead their entries are prefetched.
const LOOKAHEAD: usize = 8;

/// `T` is the caller's tag, handed back with each result. The core holds one entry for each session
/// handed in and not yet polled out, so the caller's number of sessions bounds every queue here.
pub struct Core<T> {
    client_id: ClientId,
    sessions_made: u128,
    chains_sent: NonZeroU32,
    links: Links,
    channels: Channels,
    subscription: Subscription,
    peers: Peers,
    pacing: Pacing,
    own_hops: OwnHops,
    probes: Probes,
    path_checks: Option<PathChecks>,
    table: Table<T>,
    /// By shard. Empty until there is a view.
    lanes: Vec<Lane>,
    lane_nodes: Nodes,
    mirrors: Mirrors,
    pauses: BTreeSet<(Time, ShardId)>,
    parked: Groups<Until>,
    /// When the oldest deferred request of each shard is next sent again.
    turn_at: Option<Time>,
    /// When shards are next told to drop the replies in idle slots.
    tidy_at: Option<Time>,
    deadlines: Groups<Time>,
    /// A session stays in the table until it is polled, which spares it one move.
    completions: VecDeque<(Key, Result<Answer, Failure>)>,
    /// `None` unless requests in doubt outlast their deadlines.
    overdue: Option<VecDeque<Key>>,
    late_answers: LateAnswers,
    /// How old a session's oldest uncommitted reply may be when it sends again.
    max_exposure: Duration,
    /// When a shard last deferred a request.
    deferred_at: Option<Time>,
    suspensions: Suspensions,
    sightings: Sightings,
    latest: Time,
    refusal: Option<String>,
    meter: Meter,
    figures: Option<(Time, Figures)>,
    waiters: Waiters,
    listener: Listener,
    posted: Posted,
}

impl<T> Core<T> {
    /// `client_id` must be random, and never used again: it names this client's receipts.
    /// `seeds` are workers to learn the view from, in order of preference.
    pub fn new(client_id: ClientId, seeds: Vec<SocketAddr>) -> Core<T> {
        Core {
            client_id,
            sessions_made: 0,
            chains_sent: NonZeroU32::MIN,
            links: Links::default(),
            channels: Channels::new(Role::Client),
            subscription: Subscription::new(seeds),
            peers: Peers::new(client_id),
            pacing: Pacing::default(),
            own_hops: OwnHops::new(HopLimits::default()),
            probes: Probes::default(),
            path_checks: None,
            table: Table::new(),
            lanes: Vec::new(),
            lane_nodes: Nodes::default(),
            mirrors: Mirrors::default(),
            pauses: BTreeSet::new(),
            parked: Groups::new(),
            turn_at: None,
            tidy_at: None,
            deadlines: Groups::new(),
            completions: VecDeque::new(),
            overdue: None,
            late_answers: LateAnswers::default(),
            max_exposure: Duration::ZERO,
            deferred_at: None,
            suspensions: Suspensions::default(),
            sightings: Sightings::new(),
            latest: Time(0),
            refusal: None,
            meter: Meter::default(),
            figures: None,
            waiters: Waiters::default(),
            listener: Listener::default(),
            posted: Posted::default(),
        }
    }

    /// Makes it refuse the view of any other cluster. Otherwise it joins the first that it meets.
    /// Cores that pass sessions to each other must all belong to one cluster.
    pub fn bind_to(&mut self, lineage: Lineage) {
        self.peers.join(lineage.cluster);
        self.subscription.lineage = Some(lineage);
    }

    /// How long it is since any worker of its cluster gave it news.
    pub fn silence(&self, now: Now) -> Duration {
        self.subscription.heard_at.map_or(Duration::ZERO, |at| now.time - at)
    }

    /// Replaces the workers that it turns to first for its view.
    pub fn reseed(&mut self, seeds: Vec<SocketAddr>) {
        self.subscription.seeds = seeds;
    }

    /// A seed's address may have passed to another cluster.
    pub fn require_name(&mut self, name: &str) {
        self.subscription.name = Some(NameDigest::of(name));
    }

    /// For a gateway, whose first seed is a worker of its own node. It then tells the leader of the workers
    /// that it cannot reach. Any other client's links say nothing about the cluster's network.
    pub fn report_broken_links(&mut self) {
        self.subscription.is_on_a_node = true;
    }

    /// A distant client needs longer to set up a feed.
    #[inline]
    pub fn set_round_trip(&mut self, round_trip: Duration) {
        self.subscription.round_trip = round_trip;
    }

    /// For one thread of each node's gateway. The cluster is healthy only while that reaches every owner.
    pub fn check_paths_from(&mut self, node: NodeId) {
        self.path_checks = Some(PathChecks::new(node));
    }

    /// Makes this the client of one restore. It must not have sent a request yet.
    pub fn restore_as(&mut self, id: RestoreId) {
        self.peers.restore = Some(id);
    }

    // This lets a session outlive a slow command (journal/88-futures-that-do-their-own-io.md). No
    // gain was measured. It is off because the driver must then poll for overdue requests. Turn it
    // on in a driver that does, as the async client's does.
    /// From now on a request that may have run does not fail at its deadline, which would end a
    /// native session. It goes on, and [`poll_overdue`](Self::poll_overdue) says that it is late.
    pub fn outlast_deadlines_when_in_doubt(&mut self) {
        self.overdue.get_or_insert_default();
    }

    pub fn has_overdue(&self) -> bool {
        self.overdue.as_ref().is_some_and(|overdue| !overdue.is_empty())
    }

    /// All of these must be taken before any completion is.
    pub fn poll_overdue(&mut self) -> Option<&T> {
        self.overdue.as_mut()?.pop_front().map(|key| self.table[key].tag())
    }

    pub fn links(&mut self) -> &mut Links {
        self.channels.send(&mut self.links);
        &mut self.links
    }

    // This is off because it needs a switchboard. `Reactor::sharing` turns it on, and says what
    // that gains and when to use it (journal/09-sharing-connections.md).
    /// Whether requests go on carried links from now on, or on links of this client's own.
    #[inline]
    pub fn carry_requests(&mut self, is_so: bool) {
        self.peers.carry(is_so, &mut self.links);
    }

    /// It may be stale, but never goes back.
    #[inline]
    pub fn view(&self) -> Option<&View> {
        self.subscription.view.as_ref()
    }

    /// How far the view may be behind.
    #[inline]
    pub fn view_lag(&self, now: Now) -> Duration {
        self.subscription.lag(now)
    }

    /// The cluster's keys and memory, and when it heard of them. Only a peer is told.
    pub fn figures(&self) -> Option<&(Time, Figures)> {
        self.figures.as_ref()
    }

    /// The worker that serves a shard in that view, if any does.
    #[inline]
    pub fn server_of(&self, shard: ShardId) -> Option<SocketAddr> {
        Some(self.peers.address(self.lanes.get(shard.index())?.route?.peer))
    }

    /// The stamp for a token that is made under that view.
    #[inline]
    pub fn stamp(&self) -> Stamp {
        self.subscription.stamp
    }

    /// Of the view.
    #[inline]
    pub fn point(&self) -> Point {
        self.subscription.point
    }

    /// Whether the view's history lacks a point. It may only be behind, unless it once included it.
    #[inline]
    pub fn lacks(&self, point: Point) -> bool {
        self.view().is_some_and(|view| view.eras.lack(point))
    }

    /// How far a session has seen, once it has also seen the view. That may lag. A point that the
    /// view lacks stays as it is, for the next holder to judge.
    #[inline]
    pub fn furthest(&self, seen: Option<Point>) -> Point {
        match (seen, self.point()) {
            (None, own) => own,
            (Some(seen), _) if self.view().is_none_or(|view| view.eras.lack(seen)) => seen,
            (Some(seen), own) => Point { progress: own.progress.max(seen.progress), ..own },
        }
    }

    /// Its age is for the caller to judge. There must be a view.
    #[inline]
    pub fn read_token(&self, now: Now, text: &[u8]) -> Result<Token, BadToken> {
        let key = &self.view().expect("a token is read by a view").token_key;
        let (mut token, mut suspensions) = (Token::decode(text, key, now)?, self.suspensions);
        suspensions.watch(now, self.subscription.stamp, self.max_exposure);
        suspensions.age_from_token(&mut token.session, token.stamp, now.time);
        Ok(token)
    }

    /// Makes a session's replies older by the time for which the machine may since have been
    /// suspended. The next holder of its token would not know of that.
    #[inline]
    pub fn age_for_token(&self, now: Now, session: &mut Session) {
        let mut suspensions = self.suspensions;
        suspensions.watch(now, self.subscription.stamp, self.max_exposure);
        suspensions.age(session, now.time);
    }

    /// Like [`confirm`](Self::confirm), with no session. Returns a number for
    /// [`is_confirmed`](Self::is_confirmed).
    pub fn ask_to_confirm(&mut self) -> u64 {
        self.subscription.ask(&mut self.links)
    }

    pub fn is_confirmed(&self, number: u64) -> bool {
        self.subscription.has_answered(number)
    }

    /// Why a worker last refused this client, or was not believed.
    pub fn refusal(&self) -> Option<&str> {
        self.refusal.as_deref()
    }

    /// How many sessions have been handed in and have no result yet.
    pub fn pending(&self) -> usize {
        self.table.len() - self.completions.len()
    }

    /// How many of those wait for a worker's reply, rather than for a commit or other news.
    pub fn awaiting_replies(&self) -> usize {
        self.pending() - self.parked.members()
    }

    /// The size of all the commands that have been handed in and not yet polled out.
    #[inline]
    pub fn request_bytes(&self) -> usize {
        self.table.command_bytes()
    }

    /// Sets memory aside for this many sessions to be handed in at once. Otherwise it is found as a
    /// backlog grows, which is when the thread can least afford to wait for it.
    pub fn reserve(&mut self, sessions: usize) {
        self.table.reserve(sessions);
        self.lane_nodes.reserve(sessions);
    }

    pub fn new_session(&mut self) -> Session {
        // Anyone may see a session's id, and must not learn the client's from it.
        self.sessions_made += 1;
        let hasher = SipHasher24::new_with_key(&self.client_id.0.to_le_bytes());
        Session::new(SessionId(hasher.hash(&self.sessions_made.to_le_bytes()).as_u128()))
    }

    /// For the metrics, if the caller has found a session's loss by itself.
    pub fn count_told(&mut self, loss: Rollback, session: &Session) {
        self.meter.count_told(loss.worldline, session.id());
    }

    #[inline]
    pub fn take_spikes(&mut self) -> Option<Spikes> {
        self.meter.spikes.take()
    }

    /// Tells a shard that it may drop a token session's receipt. It is only a hint, and may be lost.
    pub fn release(&mut self, release: Release) {
        let is_current = self.view().is_some_and(|v| v.frontier.worldline <= release.worldline);
        let route = self.lanes.get(release.shard.index()).and_then(|lane| lane.route);
        if let Some(route) = route.filter(|_| is_current) {
            self.peers.release(self.latest, route.peer, release, &mut self.links);
        }
    }

    #[inline(always)]
    pub fn poll_completion(&mut self) -> Option<Completion<T>> {
        let (key, result) = self.completions.pop_front()?;
        if let Some(&(ahead, _)) = self.completions.get(LOOKAHEAD) {
            self.table.prefetch(ahead);
        }
        let (session, tag) = self.table.remove(key);
        Some(Completion { session, tag, result })
    }

    /// The tag of the completion that is `ahead` places from the front, so that a caller with more
    /// state than fits in cache can start to fetch it.
    #[inline]
    pub fn peek_tag(&self, ahead: usize) -> Option<&T> {
        self.completions.get(ahead).map(|&(key, _)| self.table[key].tag())
    }

    /// The tag, session and commands of the completion at the front, and where they ran, if they
    /// did.
    #[inline]
    pub fn peek_executed(&mut self) -> Option<(&T, &Session, &[u8], RanAt)> {
        let (key, result) = self.completions.front()?;
        let at = result.as_ref().ok()?.at?;
        let (pending, commands) = self.table.with_commands(*key);
        Some((pending.tag(), &pending.session, commands, at))
    }

    pub fn has_completions(&self) -> bool {
        !self.completions.is_empty()
    }

    /// When [`tick`](Self::tick) next has work. It may have passed already.
    pub fn next_deadline(&self) -> Option<Time> {
        let deadline = self.deadlines.first().map(|(deadline, _)| deadline);
        let pause = self.pauses.first().map(|&(until, _)| until);
        let links = [
            self.subscription.next_deadline(),
            self.peers.next_deadline(),
            self.pacing.next_deadline(),
            self.probes.next_deadline(),
            self.peers.tunnels.next_deadline(),
            self.channels.next_deadline(),
            self.peers.entries.review_at,
            self.listener.next_deadline(),
            self.view().and(self.path_checks.as_ref()).map(PathChecks::next_deadline),
        ];
        [deadline, pause, self.turn_at, self.tidy_at].into_iter().chain(links).flatten().min()
    }

    pub fn tick(&mut self, now: Now) {
        self.suspensions.watch(now, self.subscription.stamp, self.max_exposure);
        self.sightings.clock.watch(now);
        let now = now.time;
        self.latest = now;
        // Lanes move only once all that is overdue has gone, so none of that is sent.
        let mut freed = Vec::new();
        while let Some((_, key)) = self.deadlines.first().filter(|&(due, _)| due <= now) {
            freed.extend(self.expire(now, key));
        }
        while let Some(&(_, shard)) = self.pauses.first().filter(|&&(until, _)| until <= now) {
            self.end_pause(shard);
            freed.push(shard);
        }
        self.tick_pacing(now);
        freed.into_iter().for_each(|shard| self.pump(now, shard));
        if self.turn_at.take_if(|at| *at <= now).is_some() {
            self.give_turns(now);
        }
        if self.tidy_at.take_if(|at| *at <= now).is_some() {
            self.tidy_slots(now);
        }
        if let (Some(checks), Some(view)) = (&mut self.path_checks, &self.subscription.view)
            && let Some(report) = checks.tick(now, &view.layout, &mut self.links)
        {
            self.subscription.report(&TrustedToWorker::GatewayReport(report), &mut self.links);
        }
        if self.subscription.is_due(now) {
            self.subscription.tick(now, &self.peers.hello(), &mut self.links);
        }
        self.peers.tick(now, &mut self.links);
        if self.peers.tunnels.next_deadline().is_some_and(|due| due <= now) {
            self.review_tunnels(now);
        }
        self.tick_listener(now);
        if self.probes.next_deadline().is_some_and(|due| due <= now) {
            self.probes.call_again(now, &self.peers.hello(), &self.subscription, &mut self.links);
        }
        self.tick_own_hops(now);
        self.tick_trunks(now);
    }
}
