//! The client as a state machine: sessions go in with a request, and come out with its result.
//!
//! A session that has been handed in is always in one of three places:
//!
//! - *in flight* on a link, in one of its shard's slots;
//! - *in a lane*, waiting for its shard to have room, a route, or an end to being busy;
//! - *parked* until the view changes or its turn comes, with all that wait for the same thing.
//!
//! `advance` is the one function that chooses among them. Every event that could change its choice
//! takes the sessions concerned out of their places and calls it again.
//!
//! This file is what a caller asks for, `events` is what the network brings, and `requests` has
//! `advance`.

mod blocking;
mod call;
mod chains;
mod events;
mod lane;
mod listener;
mod lists;
mod meter;
mod peers;
mod requests;
mod subscription;
mod table;

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use tidemark_command::chain;
use tidemark_dpr::{ClientId, Edge, Now, Session, SessionId, ShardId, Stamp, Time};
use tidemark_proto::{Links, MAX_REQUEST_BYTES, Release, RestoreId, View};

pub use blocking::Blocking;
use blocking::Waiters;
pub use call::{Answer, Call, Completion, Failure, Mode, Replies};
use lane::Lane;
pub use listener::{Heard, Listener};
use lists::{Groups, Nodes};
use meter::Meter;
use peers::Peers;
use subscription::Subscription;
use table::{Goal, Key, Kind, Run, Table, Until};

/// Deadlines are rounded up to this, so that a stream of requests shares a few timers.
const DEADLINE_GRAIN_NS: u64 = 1_000_000;
/// How many replies or completions ahead their entries are prefetched.
const LOOKAHEAD: usize = 8;

/// `T` is the caller's tag, handed back with each result. The core holds one entry for each session
/// handed in and not yet polled out, so the caller's number of sessions bounds every queue here.
pub struct Core<T> {
    client_id: ClientId,
    sessions_made: u128,
    links: Links,
    subscription: Subscription,
    peers: Peers,
    table: Table<T>,
    /// By shard. Empty until there is a view.
    lanes: Vec<Lane>,
    lane_nodes: Nodes,
    pauses: BTreeSet<(Time, ShardId)>,
    parked: Groups<Until>,
    /// When the oldest deferred request of each shard is next sent again.
    turn_at: Option<Time>,
    deadlines: Groups<Time>,
    /// A session stays in the table until it is polled, which spares it one move.
    completions: VecDeque<(Key, Result<Answer, Failure>)>,
    /// `None` unless requests in doubt outlast their deadlines.
    overdue: Option<VecDeque<Key>>,
    /// How old a session's oldest uncommitted reply may be when it sends again.
    max_exposure: Duration,
    latest: Time,
    refusal: Option<String>,
    meter: Meter,
    waiters: Waiters,
    listener: Listener,
}

impl<T> Core<T> {
    /// `client_id` must be random, and never used again: it names this client's receipts.
    /// `seeds` are workers to learn the view from, in order of preference.
    pub fn new(client_id: ClientId, seeds: Vec<SocketAddr>) -> Core<T> {
        Core {
            client_id,
            sessions_made: 0,
            links: Links::default(),
            subscription: Subscription::new(seeds),
            peers: Peers::new(client_id),
            table: Table::new(),
            lanes: Vec::new(),
            lane_nodes: Nodes::default(),
            pauses: BTreeSet::new(),
            parked: Groups::new(),
            turn_at: None,
            deadlines: Groups::new(),
            completions: VecDeque::new(),
            overdue: None,
            max_exposure: Duration::ZERO,
            latest: Time(0),
            refusal: None,
            meter: Meter::default(),
            waiters: Waiters::default(),
            listener: Listener::default(),
        }
    }

    /// Makes this the client of one restore. It must not have sent a request yet.
    pub fn restore_as(&mut self, id: RestoreId) {
        self.peers.restore = Some(id);
    }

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
        &mut self.links
    }

    #[inline]
    pub fn listener(&mut self) -> &mut Listener {
        &mut self.listener
    }

    /// Does the listener's part of [`tick`](Self::tick), so that new subscriptions leave at once.
    #[inline]
    pub fn tick_listener(&mut self, now: Time) {
        let is_due = self.listener.next_deadline().is_some_and(|due| due <= now);
        if let Some(view) = self.subscription.view.as_ref().filter(|_| is_due) {
            self.listener.tick(now, view, &self.peers.hello(), &mut self.links);
        }
    }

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

    /// Why a worker last refused this client, or was not believed.
    pub fn refusal(&self) -> Option<&str> {
        self.refusal.as_deref()
    }

    /// Whether another cluster now answers at most of this one's addresses, as after a restore. What
    /// is pending will then never complete, so the caller should give up this core and make another.
    #[inline]
    pub fn is_replaced(&self) -> bool {
        self.subscription.is_replaced()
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
        // The client's id is random, and a large odd stride from it never repeats.
        const STRIDE: u128 = 0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835;
        self.sessions_made += 1;
        let offset = self.sessions_made.wrapping_mul(STRIDE);
        Session::new(SessionId(self.client_id.0.wrapping_add(offset)))
    }

    /// Runs `call` as the session's next operations, once, however often it has to be sent. A
    /// [chain] completes only once it is closed and committed.
    #[inline(always)]
    pub fn submit(&mut self, now: Now, session: Session, call: Call<'_>, tag: T) {
        if let Some(key) = self.admit_call(now.time, session, call, false, tag) {
            self.advance(now.time, key);
        }
    }

    /// Gives the call an entry that is in no queue, unless it is refused.
    #[inline(always)]
    fn admit_call(
        &mut self,
        now: Time,
        session: Session,
        call: Call<'_>,
        is_blocking: bool,
        tag: T,
    ) -> Option<Key> {
        let Call { shard, commands, operations, mode, deadline } = call;
        if commands.len() > MAX_REQUEST_BYTES {
            self.refuse_oversized(now, session, tag);
            return None;
        }
        let is_chain = commands.starts_with(&chain::PREFIX);
        let (kind, stamp) = match mode {
            Mode::Native if is_chain => (Kind::OneChain, Stamp::default()),
            Mode::Native | Mode::Read => (Kind::Native, Stamp::default()),
            Mode::Token { stamp } => (Kind::Token, stamp),
            Mode::Retry { stamp } => (Kind::Retry, stamp),
        };
        // A retry's or a chain's reply waits for its commit, so it would say nothing about replies.
        let is_timed = kind != Kind::Retry && !is_chain && !is_blocking && self.meter.picks();
        let (ticket, unanswered_in, held) = (None, None, None);
        let asks_last_change = mode == Mode::Read;
        let run = Run {
            shard,
            operations,
            kind,
            asks_last_change,
            is_chain,
            is_timed,
            waits_since: None,
            was_deferred: false,
            is_blocking,
            is_cancelled: false,
            stamp,
            ticket,
            unanswered_in,
            held,
        };
        let key = self.admit(now, session, Goal::Run(run), commands, deadline, tag);
        if is_timed {
            self.meter.start(now, key);
        }
        Some(key)
    }

    #[cold]
    fn refuse_oversized(&mut self, now: Time, session: Session, tag: T) {
        let why = format!("ERR a request may take at most {MAX_REQUEST_BYTES} bytes");
        let key = self.admit(now, session, Goal::Decide, &[], None, tag);
        self.completions.push_back((key, Err(Failure::Invalid(why))));
    }

    /// Completes once every operation of the session is committed, or it has lost some.
    pub fn wait_committed(&mut self, now: Now, session: Session, deadline: Option<Time>, tag: T) {
        let key = self.admit(now.time, session, Goal::Commit, &[], deadline, tag);
        self.advance(now.time, key);
    }

    /// Completes once the view has all that anyone had been told when this was called, and the
    /// session has caught up with it. A session that has lost operations fails with `Lost`.
    pub fn confirm(&mut self, now: Now, session: Session, deadline: Option<Time>, tag: T) {
        let key = self.admit(now.time, session, Goal::Decide, &[], deadline, tag);
        let number = self.subscription.ask(&mut self.links);
        self.park(key, Until::Confirmed(number));
    }

    /// Tells a shard that it may drop a token session's receipt. It is only a hint, and may be
    /// lost.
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
    pub fn peek_executed(&mut self) -> Option<(&T, &Session, &[u8], Edge)> {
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
            self.listener.next_deadline(),
        ];
        [deadline, pause, self.turn_at, self.waiters.next_deadline()]
            .into_iter()
            .chain(links)
            .flatten()
            .min()
    }

    pub fn tick(&mut self, now: Now) {
        let now = now.time;
        self.latest = now;
        // Lanes move only once all that is overdue has gone, so none of that is sent.
        let mut freed = Vec::new();
        while let Some((_, key)) = self.deadlines.first().filter(|&(due, _)| due <= now) {
            if !self.wake_if_blocked(key) {
                freed.extend(self.expire(now, key));
            }
        }
        while let Some(&(_, shard)) = self.pauses.first().filter(|&&(until, _)| until <= now) {
            self.end_pause(shard);
            freed.push(shard);
        }
        freed.into_iter().for_each(|shard| self.pump(now, shard));
        if self.turn_at.take_if(|at| *at <= now).is_some() {
            self.give_turns(now);
        }
        if self.subscription.is_due(now) {
            self.subscription.switch(now, &self.peers.hello(), &mut self.links);
        }
        self.peers.tick(now, &mut self.links);
        self.tick_listener(now);
    }

    #[inline(always)]
    fn admit(
        &mut self,
        now: Time,
        session: Session,
        goal: Goal,
        commands: &[u8],
        deadline: Option<Time>,
        tag: T,
    ) -> Key {
        let deadline = deadline.and_then(|due| round_up(due, now));
        let key = self.table.insert(session, tag, deadline, goal, commands);
        if let Some(deadline) = deadline {
            self.deadlines.insert(deadline, key);
        }
        key
    }

    fn pause(&mut self, shard: ShardId, until: Time) {
        self.end_pause(shard);
        self.lanes[shard.index()].pause(until);
        self.pauses.insert((until, shard));
    }

    fn end_pause(&mut self, shard: ShardId) {
        if let Some(until) = self.lanes[shard.index()].paused_until.take() {
            self.pauses.remove(&(until, shard));
        }
    }
}

#[inline(always)]
fn round_up(due: Time, now: Time) -> Option<Time> {
    if due <= now { Some(due) } else { due.0.checked_next_multiple_of(DEADLINE_GRAIN_NS).map(Time) }
}
