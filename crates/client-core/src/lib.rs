//! The client as a state machine: sessions go in with a request, and come out with its result.
//!
//! A session that has been handed in is always in one of three places:
//!
//! - *in flight* on a link, in one of its shard's slots;
//! - *in a lane*, waiting for its shard to have room, a route, or an end to being busy;
//! - *parked* until the view changes, a mirror answers or its turn comes, with all that wait for the same thing.
//!
//! `advance` is the one function that chooses among them. Every event that could change its choice
//! takes the sessions concerned out of their places and calls it again.

mod call;
mod chains;
mod direct;
mod lane;
mod late_answers;
mod listener;
mod lists;
mod meter;
mod mirrors;
mod peers;
mod probes;
mod requests;
mod subscription;
mod suspensions;
mod table;
mod token_age;
mod waiters;

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::time::Duration;

pub use call::{Answer, Call, Completion, Failure, Lent, Mode, OnDeferral, Replies, Returned};
use lane::{Lane, Route};
use late_answers::LateAnswers;
pub use listener::{Heard, Listener};
use lists::{Groups, Nodes};
use meter::Meter;
use mirrors::Mirrors;
use peers::Peers;
use probes::Probes;
use siphasher::sip128::SipHasher24;
pub use subscription::Lineage;
use subscription::{News, Subscription};
use suspensions::Suspensions;
use table::{Goal, Key, Kind, Run, Table, Until};
use tidemark_command::chain;
use tidemark_dpr::cache::prefetch_bytes;
use tidemark_dpr::{
    ClientId, Now, Part, RanAt, Rollback, Seq, Session, SessionId, ShardId, Stamp, Time,
};
use tidemark_proto::{
    ClientToWorker, Encoded, Event, Frame, FrameError, Frames, Link, Links, MAX_REQUEST_BYTES,
    Mirrored, Point, Release, ReplyLimit, RestoreId, View, WorkerToClient,
};
pub use token_age::TokenAge;
use waiters::Waiters;

/// Deadlines are rounded up to this, so that a stream of requests shares a few timers.
const DEADLINE_GRAIN_NS: u64 = 1_000_000;
/// How many replies or completions ahead their entries are prefetched.
const LOOKAHEAD: usize = 8;

/// `T` is the caller's tag, handed back with each result. The core holds one entry for each session
/// handed in and not yet polled out, so the caller's number of sessions bounds every queue here.
pub struct Core<T> {
    client_id: ClientId,
    sessions_made: u128,
    chains_sent: NonZeroU32,
    links: Links,
    subscription: Subscription,
    peers: Peers,
    probes: Probes,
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
    suspensions: Suspensions,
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
            chains_sent: NonZeroU32::MIN,
            links: Links::default(),
            subscription: Subscription::new(seeds),
            peers: Peers::new(client_id),
            probes: Probes::default(),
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
            suspensions: Suspensions::default(),
            latest: Time(0),
            refusal: None,
            meter: Meter::default(),
            waiters: Waiters::default(),
            listener: Listener::default(),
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

    /// Makes a session's replies older by the time for which the machine may since have been
    /// suspended. The next holder of its token would not know of that.
    #[inline]
    pub fn age_for_token(&self, now: Now, session: &mut Session) {
        let mut suspensions = self.suspensions;
        suspensions.watch(now, self.max_exposure);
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

    /// Runs `call` as the session's next operations, once, however often it has to be sent. A
    /// [chain] completes only once it is closed and committed.
    #[inline(always)]
    pub fn submit(&mut self, now: Now, session: impl Into<Lent>, call: Call<'_>, tag: T) {
        self.submit_within(now, session, call, ReplyLimit::NONE, tag);
    }

    /// The same, unless its replies would pass `limit`. It then fails with [`Failure::TooLong`].
    #[inline(always)]
    pub fn submit_within(
        &mut self,
        now: Now,
        session: impl Into<Lent>,
        call: Call<'_>,
        limit: ReplyLimit,
        tag: T,
    ) {
        self.start(now, session.into(), call, (limit, OnDeferral::Wait), None, tag);
    }

    /// The same, for commands that could also be sent apart, in case the shard defers only some.
    #[inline]
    pub fn submit_batch(
        &mut self,
        now: Now,
        session: Session,
        call: Call<'_>,
        limit: ReplyLimit,
        on_deferral: OnDeferral,
        tag: T,
    ) {
        self.start(now, session.into(), call, (limit, on_deferral), None, tag);
    }

    /// Sends a request again, with a new limit and deadline.
    #[cold]
    pub fn resubmit(
        &mut self,
        now: Now,
        session: Session,
        request: &Returned,
        limit: ReplyLimit,
        deadline: Option<Time>,
        tag: T,
    ) {
        let Returned { shard, ref commands, operations, mode, seen, .. } = *request;
        let call = Call { shard, commands, operations, mode, deadline };
        self.start(
            now,
            Lent { session, seen },
            call,
            (limit, OnDeferral::Wait),
            Some(request),
            tag,
        );
    }

    #[inline(always)]
    fn start(
        &mut self,
        now: Now,
        lent: Lent,
        call: Call<'_>,
        (reply_limit, on_deferral): (ReplyLimit, OnDeferral),
        earlier: Option<&Returned>,
        tag: T,
    ) {
        self.suspensions.watch(now, self.max_exposure);
        let Call { shard, commands, operations, mode, deadline } = call;
        if commands.len() > MAX_REQUEST_BYTES {
            return self.refuse_oversized(now.time, lent, tag);
        }
        let session = &lent.session;
        let (unanswered_in, is_chain) =
            (earlier.and_then(|it| it.unanswered_in), commands.starts_with(&chain::PREFIX));
        let chain = earlier.map_or_else(|| is_chain.then(|| self.count_chain()), |it| it.chain);
        let (kind, stamp, made_in) = match mode {
            Mode::Native if is_chain => (Kind::OneChain, Stamp::default(), session.worldline()),
            Mode::Native | Mode::Read => (Kind::Native, Stamp::default(), session.worldline()),
            Mode::Token { stamp, made_in } => (Kind::Token, stamp, made_in),
            Mode::Retry { stamp } => (Kind::Retry, stamp, session.worldline()),
        };
        // A retry's or a chain's reply waits for its commit, so it would say nothing about replies.
        let is_timed = kind != Kind::Retry && !is_chain && self.meter.picks();
        let (ticket, held) = (None, None);
        let asks_last_change = mode == Mode::Read;
        let run = Run {
            shard,
            operations,
            kind,
            asks_last_change,
            chain,
            is_timed,
            waits_since: None,
            was_deferred: false,
            was_doubted: false,
            on_deferral,
            reply_limit,
            stamp,
            made_in,
            ticket,
            unanswered_in,
            held,
        };
        let key = self.admit(now.time, lent, Goal::Run(run), commands, deadline, tag);
        if is_timed {
            self.meter.start(now.time, key);
        }
        self.begin(now.time, key);
    }

    #[cold]
    fn refuse_oversized(&mut self, now: Time, lent: Lent, tag: T) {
        let why = format!("ERR a request may take at most {MAX_REQUEST_BYTES} bytes");
        let key = self.admit(now, lent, Goal::Decide, &[], None, tag);
        self.completions.push_back((key, Err(Failure::Invalid(why))));
    }

    /// Completes once every operation of the session is committed, or it has lost some.
    pub fn wait_committed(
        &mut self,
        now: Now,
        session: impl Into<Lent>,
        deadline: Option<Time>,
        tag: T,
    ) {
        let key = self.admit(now.time, session.into(), Goal::Commit, &[], deadline, tag);
        self.begin(now.time, key);
    }

    /// Completes once the view has all that anyone had been told when this was called, and the
    /// session has caught up with it. A session that has lost operations fails with `Lost`.
    pub fn confirm(&mut self, now: Now, session: impl Into<Lent>, deadline: Option<Time>, tag: T) {
        let key = self.admit(now.time, session.into(), Goal::Decide, &[], deadline, tag);
        self.await_confirmation(key);
    }

    /// A view that lacks what a new entry has seen may only be behind, so it is confirmed first.
    #[inline]
    fn begin(&mut self, now: Time, key: Key) {
        if self.table[key].seen.is_some_and(|seen| self.lacks(seen)) {
            return self.await_confirmation(key);
        }
        self.advance(now, key);
    }

    fn await_confirmation(&mut self, key: Key) {
        let number = self.subscription.ask(&mut self.links);
        self.park(key, Until::Confirmed(number));
    }

    /// For the metrics, if the caller has found a session's loss by itself.
    pub fn count_told(&mut self, loss: Rollback, session: &Session) {
        self.meter.count_told(loss.worldline, session.id());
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
            self.probes.next_deadline(),
            self.listener.next_deadline(),
        ];
        [deadline, pause, self.turn_at, self.tidy_at].into_iter().chain(links).flatten().min()
    }

    pub fn tick(&mut self, now: Now) {
        self.suspensions.watch(now, self.max_exposure);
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
        freed.into_iter().for_each(|shard| self.pump(now, shard));
        if self.turn_at.take_if(|at| *at <= now).is_some() {
            self.give_turns(now);
        }
        if self.tidy_at.take_if(|at| *at <= now).is_some() {
            self.tidy_slots(now);
        }
        if self.subscription.is_due(now) {
            self.subscription.tick(now, &self.peers.hello(), &mut self.links);
        }
        self.peers.tick(now, &mut self.links);
        self.tick_listener(now);
        if self.probes.next_deadline().is_some_and(|due| due <= now) {
            self.probes.call_again(now, &self.peers.hello(), &self.subscription, &mut self.links);
        }
    }

    pub fn handle_event(&mut self, now: Now, event: Event) {
        self.latest = now.time;
        match event {
            Event::Received(link, bytes) => self.handle_received(now, link, &bytes),
            Event::Closed(link) => self.lose(now.time, link),
            Event::Accepted(link, _) => self.links.close(link),
        }
    }

    /// [`Event::Received`], for a driver that only lends the bytes.
    pub fn handle_received(&mut self, now: Now, link: Link, bytes: &[u8]) {
        self.latest = now.time;
        self.suspensions.watch(now, self.max_exposure);
        let handled = if self.subscription.hears(now.time, link, &mut self.links) {
            self.handle_feed(now, bytes)
        } else if self.listener.is_on(link) {
            self.handle_messages(now.time, link, bytes)
        } else {
            self.handle_replies(now.time, link, bytes)
        };
        if let Err(why) = handled {
            if self.refusal.as_ref() != Some(&why) {
                tracing::warn!("leaving a worker: {why}");
            }
            self.refusal = Some(why);
            self.lose(now.time, link);
        }
    }

    #[inline(always)]
    fn admit(
        &mut self,
        now: Time,
        lent: Lent,
        goal: Goal,
        commands: &[u8],
        deadline: Option<Time>,
        tag: T,
    ) -> Key {
        let round_up = |due: Time| due.0.checked_next_multiple_of(DEADLINE_GRAIN_NS).map(Time);
        let deadline = deadline.and_then(|due| if due <= now { Some(due) } else { round_up(due) });
        let key = self.table.insert(lent, tag, deadline, goal, commands);
        if let Some(deadline) = deadline {
            self.deadlines.insert(deadline, key);
        }
        key
    }

    fn handle_replies(&mut self, now: Time, link: Link, bytes: &[u8]) -> Result<(), String> {
        let Some(peer) = self.peers.at(link) else {
            self.probes.handle_answer(link, &mut self.links);
            return Ok(());
        };
        let (mut unread, mut ahead, mut replies) = (Frames(bytes), Frames(bytes), 0);
        (0..LOOKAHEAD).for_each(|_| self.prefetch_next(&mut ahead));
        while !unread.0.is_empty() {
            let from = unread.0;
            if let Some(reply) = unread.next_reply() {
                self.prefetch_next(&mut ahead);
                let body_onward = &from[from.len() - unread.0.len() - reply.body.len()..];
                self.handle_reply(now, link, reply, body_onward);
                replies += 1;
            } else if let Some(news) = Mirrored::take(&mut unread) {
                self.handle_mirrored(now, news);
            } else if let Some(frame) = unread.next()
                && let Frame::Message(message) = frame.map_err(|error| error.to_string())?
            {
                match decode(message)? {
                    WorkerToClient::ChainClosed(closed) => self.handle_chain_closed(now, closed),
                    WorkerToClient::Wake(waiter) => self.handle_wake(link, waiter),
                    other => check_not_refused(other)?,
                }
            }
        }
        self.links.note_replies(link, replies);
        self.peers.answered(peer);
        Ok(())
    }

    /// In a backlog, entries leave the cache before their replies come. Without looking ahead,
    /// falling behind would make each reply dearer, and the client would never catch up.
    #[inline(always)]
    fn prefetch_next(&self, ahead: &mut Frames) {
        let reply = loop {
            match ahead.next_reply() {
                Some(reply) => break reply,
                None if Mirrored::take(ahead).is_some() => {}
                None => return,
            }
        };
        // Another core may have written these bytes, and each frame leads to the next.
        prefetch_bytes(reply.body.as_ptr().wrapping_add(512), 128);
        let lane = self.lanes.get(reply.shard.index());
        if let Some(key) = lane.and_then(|lane| lane.holder(reply.slot)) {
            self.table.prefetch(key);
        }
    }

    fn handle_feed(&mut self, clocks: Now, bytes: &[u8]) -> Result<(), String> {
        let now = clocks.time;
        for frame in Frames(bytes) {
            let Frame::Message(message) = frame.map_err(|error| error.to_string())? else {
                continue;
            };
            match decode(message)? {
                WorkerToClient::Feed(feed) => {
                    let news = self.subscription.follow(clocks, feed, &mut self.links)?;
                    self.handle_news(now, news);
                }
                WorkerToClient::Confirmed(number) => {
                    // The worker has just heard from a coordinator, so it can pass these on.
                    if let Some(readings) = self.meter.poll_report(now) {
                        self.subscription
                            .send(&ClientToWorker::Readings(readings), &mut self.links);
                    }
                    for (ended, lost) in self.meter.lost.drain(..) {
                        self.subscription.send(&ClientToWorker::Lost(ended, lost), &mut self.links);
                    }
                    if self.subscription.confirm(clocks, number, &mut self.links) {
                        let answered = self.parked.take_from(Until::Confirmed(0), |until| {
                            until <= Until::Confirmed(number)
                        });
                        answered.into_iter().for_each(|key| self.advance(now, key));
                    }
                }
                other => check_not_refused(other)?,
            }
        }
        Ok(())
    }

    fn handle_news(&mut self, now: Time, news: News) {
        let view = self.subscription.view.as_ref().expect("news is of it");
        self.meter.follow(now, &view.frontier, &self.mirrors.shards);
        let released = self.mirrors.follow(view, news.has_worldline || news.has_era);
        if news.has_worldline || news.has_era {
            self.late_answers = LateAnswers::default();
        }
        self.late_answers.sweep(now, &view.frontier);
        if news.has_layout || news.has_worldline {
            self.reroute(now, news.has_worldline);
            self.listener.note_new_layout();
        }
        self.probe_refused_lanes(now);
        let cut = &self.subscription.view.as_ref().expect("news is of a view").frontier.cut;
        let woken = self.parked.take_from(Until::Decided, |until| match until {
            Until::Decided => news.has_worldline || news.has_fence || news.has_era,
            Until::Committed(shard, version) => {
                news.has_worldline
                    || news.has_era
                    || cut.reaches(shard, Seq { version, part: Part::ANY })
            }
            Until::Confirmed(_) | Until::Closed(..) => false,
            Until::Turn(..) => news.has_worldline,
        });
        woken.into_iter().chain(released).for_each(|key| self.advance(now, key));
    }

    /// A commit is what makes room in a shard. A lane that sat out its pause instead would find,
    /// commit after commit, that other clients had already filled it.
    fn probe_refused_lanes(&mut self, now: Time) {
        let paused = self.pauses.iter().map(|&(_, shard)| shard);
        let refused: Vec<_> = paused.filter(|it| self.lanes[it.index()].was_refused()).collect();
        for shard in refused {
            self.lanes[shard.index()].note_commit();
            self.end_pause(shard);
            self.pump(now, shard);
        }
    }

    /// Points every lane at its shard's worker, and ends every pause.
    fn reroute(&mut self, now: Time, is_new_worldline: bool) {
        let view = self.subscription.view.as_ref().expect("routes come from a view");
        self.peers.join(view.cluster);
        self.max_exposure = view.settings.max_loss * 9 / 10;
        let mut route_of = |shard: ShardId| {
            let peer = self.peers.meet(view.layout.route(shard)?);
            Some(Route { epoch: view.layout.shards[shard.index()].epoch, peer })
        };
        let shards = ShardId::all(view.layout.shards.len());
        let routes: Vec<_> = shards.map(|shard| (shard, route_of(shard))).collect();
        let peers = routes.iter().filter_map(|(_, route)| route.map(|route| route.peer));
        let unreachable = self.peers.keep_only(&peers.collect(), &mut self.links);
        // After a rollback it is the leader that has given up on them, and it knows when they are back.
        for member in unreachable.into_iter().filter(|_| !is_new_worldline) {
            self.probes.begin(now, member);
        }
        self.probes.follow(&view.layout, |member| self.peers.knows(member), &mut self.links);
        self.lanes.resize_with(routes.len(), Lane::default);
        self.pauses.clear();
        for (shard, route) in routes {
            let lane = &mut self.lanes[shard.index()];
            lane.reopen();
            if std::mem::replace(&mut lane.route, route) != route || is_new_worldline {
                self.recall(now, shard);
            }
            if is_new_worldline {
                self.reconsider(now, shard);
            }
            self.pump(now, shard);
        }
    }

    fn lose(&mut self, now: Time, link: Link) {
        if self.subscription.is_on(link) {
            return self.subscription.abandon(now, &mut self.links);
        }
        if self.listener.is_on(link) {
            return self.listener.lose(now, link, &mut self.links);
        }
        let Some(peer) = self.peers.at(link) else { return };
        if let Some(process) = self.peers.note_failure(now, peer) {
            self.subscription.report_unreachable(process, &mut self.links);
        }
        let until = now + self.peers.disconnect(peer, &mut self.links);
        for shard in ShardId::all(self.lanes.len()) {
            if self.lanes[shard.index()].route.is_some_and(|route| route.peer == peer) {
                self.recall(now, shard);
                self.pause(shard, until);
            }
        }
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

fn decode(message: Encoded<'_>) -> Result<WorkerToClient, String> {
    message.decode().ok_or_else(|| FrameError::Malformed.to_string())
}

fn check_not_refused(message: WorkerToClient) -> Result<(), String> {
    match message {
        WorkerToClient::Refused(why) => Err(format!("it refused this client: {why}")),
        _ => Ok(()),
    }
}
