//! A request's life: whether it may be sent, what its reply means, and what silence means.
//!
//! A request is *doubtful* once any attempt at it has gone unanswered. From then on only a reply
//! that says it ran, a refusal that the shard has recorded, or a rollback that says it is lost,
//! settles it.

use std::time::Duration;

use tidemark_command::chain::lacked_memory;
use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{
    Attempt, ChainNumber, Edge, INLINE_REPLIES_BYTES, LARGE_REPLIES_BYTES, Part, RanAt, SessionId,
    ShardId, Standing, Time, Version,
};
use tidemark_proto::{
    Busy, ClientToWorker, Link, Outcome, Reply, ReplyLimit, Request, StartBy, TokenClaim,
};

use super::chains::one_chain_claim;
use super::send_rule::{Obstacle, SendRule};
use super::table::{Goal, Held, Key, Kind, Lateness, Pending, Place, Run, Ticket, Until};
use super::{Answer, Core, Failure, Mode, NO_DEADLINE_YET, OnDeferral, Origin, Replies, Returned};

/// A refused request is not sent again this close to its deadline. It is known not to have run, and
/// one more attempt, still in flight at the deadline, would only put it in doubt.
const RESEND_MARGIN: Duration = Duration::from_millis(20);
/// A deferred write is near its deadline once it has only this long left, however short `max_loss` is. The rest
/// of its pipeline must run in that time too, and a short `max_loss` makes shards pause more often.
const MIN_TIME_TO_RUN: Duration = Duration::from_millis(400);
/// How often a shard is offered one of the requests that it has deferred.
const TURN_EVERY: Duration = Duration::from_millis(10);
/// A slot's replies are dropped once it has been idle for between one and two of these.
const TIDY_EVERY: Duration = Duration::from_secs(1);

impl<T> Core<T> {
    /// Takes an entry that is in no queue as far as it can go: out, into flight, or to wait.
    #[inline]
    pub(super) fn advance(&mut self, now: Time, key: Key) {
        let Some(view) = &self.subscription.view else { return self.park(key, Until::Decided) };
        let Pending { session, seen, goal, deadline, .. } = &mut self.table[key];
        if seen.is_some_and(|seen| view.eras.lack(seen)) {
            let failure = goal.unless_it_may_have_run(Failure::OtherHistory);
            return self.complete(key, Err(failure));
        }
        if matches!(goal, Goal::Run(run) if run.held.is_some()) {
            return self.advance_held(now, key);
        }
        match session.catch_up(&view.frontier) {
            Standing::Current => {}
            Standing::Undecided => {
                reached("client: a session waits for a newer view or the fence");
                return self.park(key, Until::Decided);
            }
            Standing::Lost(rollback) => {
                if rollback.worldline < view.frontier.worldline {
                    reached("client: a session sleeps through several rollbacks");
                }
                self.meter.count_told(rollback.worldline, session.id());
                return self.complete(key, Err(Failure::Lost(rollback)));
            }
            Standing::Expired => {
                let failure = goal.unless_it_may_have_run(Failure::Expired);
                return self.complete(key, Err(failure));
            }
        }
        let run = match (goal, session.after()) {
            (Goal::Run(run), _) => run,
            (Goal::Commit, Some(newest)) => return self.await_commit(now, key, newest),
            (Goal::Commit | Goal::Decide, _) => return self.complete(key, Ok(Answer::default())),
        };
        let Some(lane) = self.lanes.get_mut(run.shard.index()) else {
            let why = format!("ERR the cluster has no shard {}", run.shard);
            return self.complete(key, Err(Failure::Invalid(why)));
        };
        if run.is_withdrawn {
            return self.give_up(now, key);
        }
        let margin = self.sightings.margin_left(now, run.client);
        if let Some(client) = run.client.filter(|_| margin.is_zero()) {
            return self.hold_unseen(now, key, client);
        }
        if run.kind.is_ours() && !run.is_doubtful() {
            run.stamp = self.subscription.stamp;
        }
        let is_at_risk = run.unanswered_in == Some(session.worldline());
        let (mirrors, suspensions, max_exposure) =
            (&self.mirrors, &self.suspensions, self.max_exposure);
        match (SendRule { mirrors, suspensions, max_exposure })
            .check(now, session, run.shard, is_at_risk)
        {
            Ok(()) => {}
            Err(Obstacle::Unmirrored(shard, seq)) => return self.await_mirror(key, shard, seq),
            Err(Obstacle::TooFarAhead) => {
                reached("client: holds a session back");
                let (_, oldest, _) = session.spans(now).next().expect("something holds it back");
                // If only the wall clock has aged the reply, its version may be far from its seal.
                if session.may_send(now, self.max_exposure) {
                    return self.await_commit(now, key, oldest);
                }
                return self.park(key, committed(oldest));
            }
        }
        let has_ticket = run.ticket.is_some();
        let was_refused = (has_ticket && run.lateness == Lateness::None) || run.was_deferred;
        if was_refused
            && !run.is_doubtful()
            && deadline.is_some_and(|due| due - now < RESEND_MARGIN)
        {
            return self.park(key, Until::Decided);
        }
        if lane.admits(has_ticket)
            && self.pacing.allows(now, &mut self.peers, (run.shard, lane), || *deadline)
        {
            return self.send(now, key, margin);
        }
        run.waits_since.get_or_insert(self.subscription.cut_bits(run.shard));
        lane.push(&mut self.lane_nodes, key, run.ticket);
        self.table[key].place = Place::InLane;
    }

    /// A held answer counts if its own world-line commits it. Otherwise the request starts again,
    /// from a session that never heard of that answer.
    #[cold]
    fn advance_held(&mut self, now: Time, key: Key) {
        let frontier = &self.subscription.view.as_ref().expect("it has been sent").frontier;
        let pending = &mut self.table[key];
        let held = pending.run().held.take().expect("the caller checked");
        let at = held.at;
        if held.is_committed(frontier)
            || planted("answer a retry before it commits")
            || (planted("chains: the answer does not wait") && pending.run().chain.is_some())
        {
            self.late_answers.forget(pending.session.id());
            // With no token that takes no number, just as when the home is short of memory.
            if pending.run().kind == Kind::OneChain && lacked_memory(&held.replies) {
                return self.fail_for_good(key, Failure::OutOfMemory);
            }
            let operations = pending.run().operations.into();
            pending.session.record(at, operations, now);
            pending.session.catch_up(frontier);
            self.complete(key, Ok(Answer { at: Some(at.into()), replies: held.replies }));
        } else if held.worldline == frontier.worldline {
            pending.run().held = Some(held);
            self.await_commit(now, key, at);
        } else {
            reached("client: a retry's answer is rolled back, and it starts again");
            self.advance(now, key);
        }
    }

    /// Parks an entry whose caller waits for `edge` to commit, and asks the cluster to hurry.
    fn await_commit(&mut self, now: Time, key: Key, edge: Edge) {
        if self.table[key].deadline.is_none_or(|due| due > now) {
            self.hasten(edge);
        }
        self.park(key, committed(edge));
    }

    /// Says that the request which has just been submitted for `shard` will wait for its commit. On a
    /// quiet cluster it runs in the version after the cut, so that word need not wait for its reply.
    pub fn expect_wait(&mut self, shard: ShardId) {
        if let Some(view) = &self.subscription.view {
            self.hasten(Edge { shard, version: view.frontier.cut[shard].next() });
        }
    }

    pub fn was_any_deferred_since(&self, time: Time) -> bool {
        self.deferred_at >= Some(time)
    }

    pub(super) fn hasten(&mut self, Edge { shard, version }: Edge) {
        let route = self.lanes.get(shard.index()).and_then(|lane| lane.route);
        let owner = route.and_then(|route| self.peers.open_link(route.peer));
        self.subscription.await_version(version, owner, &mut self.links);
    }

    #[inline(always)]
    fn send(&mut self, now: Time, key: Key, margin: Duration) {
        let (pending, commands) = self.table.with_commands(key);
        let Pending { session, goal: Goal::Run(run), place, deadline, .. } = pending else {
            unreachable!("only requests are sent")
        };
        let lane = &mut self.lanes[run.shard.index()];
        let attempt = match run.kind {
            _ if run.kind == Kind::Retry || run.was_doubted => Attempt::Retry,
            _ if run.is_doubtful() => Attempt::Again,
            _ => Attempt::First,
        };
        run.may_be_undone |= run.unanswered_in.is_some_and(|it| it < session.worldline());
        let lateness = std::mem::replace(&mut run.lateness, Lateness::None);
        let is_kept = lateness == Lateness::Kept && run.ticket.is_some();
        let is_native = run.kind == Kind::Native;
        let Ticket { slot, serial } = match run.ticket {
            Some(ticket) => ticket,
            None => {
                assert!(!is_native || attempt == Attempt::First, "a new serial would run it twice");
                *run.ticket.insert(lane.take_ticket(key))
            }
        };
        let claim = TokenClaim {
            session: session.id(),
            number: session.issued() + 1,
            made_in: run.made_in,
        };
        let waited = |since| self.subscription.cut_bits(run.shard).wrapping_sub(since);
        let waited = run.waits_since.map_or(0, waited).min(Request::MAX_VERSIONS_WAITED.into());
        let route = lane.route.expect("the lane admitted it");
        let link = self.peers.link(now, route.peer, &mut self.links);
        let clock = self.peers.clock(route.peer);
        if clock.poll_question(now, link) {
            self.links.send(link, &ClientToWorker::ReadClock);
        }
        let start_by = match run.is_cancelled {
            true => StartBy::CANCELLED,
            false => clock.start_by(now, margin, run.begin_by - self.sightings.clock.at(now)),
        };
        let request = Request {
            worldline: session.worldline(),
            shard: run.shard,
            slot,
            serial,
            after: session.after(),
            stamp: run.stamp,
            attempt,
            start_by,
            asks_last_change: run.asks_last_change,
            versions_waited: waited as u8,
            is_near_deadline: run.was_deferred
                && deadline.is_some_and(|due| match due {
                    // Otherwise writes that have deadlines could pass it without end.
                    NO_DEADLINE_YET => waited == u16::from(Request::MAX_VERSIONS_WAITED),
                    _ => due - now < self.max_exposure.max(MIN_TIME_TO_RUN),
                }),
            is_plain: session.id() == SessionId::NONE,
            reply_limit: run.reply_limit,
            token: match run.kind {
                Kind::Native => None,
                Kind::OneChain => Some(one_chain_claim(self.client_id, session, run)),
                Kind::Token | Kind::Retry => Some(claim),
            },
            commands: if is_kept { &[] } else { commands },
        };
        let out = self.links.request(link);
        let start = out.len();
        request.encode(out);
        if let Some(Some(allowance)) = self.peers.allowance(route.peer) {
            allowance.spend(now, self.pacing.turn, link, out.len() - start);
        }
        lane.in_flight += 1;
        *place = Place::InFlight(link, request.worldline);
    }

    /// `body_onward` is the reply's body, with whatever follows it in the buffer.
    #[inline(always)]
    pub(super) fn handle_reply(&mut self, now: Time, link: Link, reply: Reply, body_onward: &[u8]) {
        let Reply { worldline, shard, slot, serial, mut outcome, mut body } = reply;
        if outcome == Outcome::Held {
            return;
        }
        let mut part = Part::ANY;
        if let Outcome::Streamed(version) = outcome {
            let Some(split) = self.take_parts(now, (worldline, shard, version), body) else {
                return;
            };
            (outcome, (body, part)) = (Outcome::Ran(version), split);
        }
        let Some(lane) = self.lanes.get_mut(shard.index()) else { return };
        let Some(key) = lane.holder(slot) else { return };
        let Pending { session, goal: Goal::Run(run), place, .. } = &mut self.table[key] else {
            unreachable!("only requests hold slots")
        };
        if *place != Place::InFlight(link, worldline) || run.ticket != Some(Ticket { slot, serial })
        {
            return;
        }
        lane.in_flight -= 1;
        // This answers the first attempt, and says nothing of a later one on the same link.
        let is_unsure = match outcome {
            Outcome::OutOfMemory => run.is_doubtful(),
            Outcome::Blocked { was_first: true } => run.is_doubtful() && run.kind == Kind::Native,
            _ => false,
        };
        // A client that has slept for long stamps a request by an old view, until it has a new one.
        let is_behind = matches!(outcome, Outcome::Stale | Outcome::Doubted)
            && run.kind.is_ours()
            && !run.is_doubtful();
        let waits_alone = outcome == Outcome::Deferred || is_unsure;
        // A receipt in a slot's name can be found only through that slot.
        if waits_alone && !(run.kind == Kind::Native && run.is_doubtful()) {
            return match run.chain.and(ChainNumber::in_receipt(body)) {
                Some(other) => self.await_name(now, key, (worldline, other)),
                None => self.defer(now, shard, key),
            };
        }
        let busy = if let Outcome::Busy(why) = outcome { Some(why) } else { None };
        if let Some(why) = busy.or((waits_alone || is_behind).then_some(Busy::NotServing)) {
            *place = Place::InLane;
            run.waits_since.get_or_insert(self.subscription.cut_bits(shard));
            lane.push(&mut self.lane_nodes, key, run.ticket);
            if let Some(pause) = lane.refused(why) {
                self.pause(shard, now + pause);
            }
            return;
        }
        lane.served();
        let queue = run.was_deferred.then_some(Until::Turn(shard, run.reply_limit));
        match outcome {
            Outcome::Ran(version) if run.chain.is_some() => {
                self.handle_chain_reply(now, key, (worldline, Edge { shard, version }), body);
            }
            Outcome::Ran(version) if run.kind == Kind::Retry => {
                let (at, replies) = (Edge { shard, version }, Replies::from_slice(body));
                run.held = Some(Box::new(Held { worldline, at, replies }));
                self.advance_held(now, key);
            }
            Outcome::Ran(version) if run.asks_last_change => {
                let at = (version != Version(0)).then_some(RanAt { shard, version, part });
                self.answer(key, at, body.len(), body_onward);
            }
            Outcome::Ran(version) => {
                let (at, &mut Run { operations, kind, .. }) = (RanAt { shard, version, part }, run);
                session.record_in(at.edge(), part, operations.into(), now);
                self.meter.count(at.edge(), operations);
                if part != Part::ANY {
                    self.count_in_part(at, operations);
                }
                if body.len() > INLINE_REPLIES_BYTES && kind == Kind::Native {
                    self.note_kept(now, shard, slot);
                    if body.len() >= LARGE_REPLIES_BYTES {
                        self.links.send(link, &ClientToWorker::Received { shard, slot, serial });
                    }
                }
                self.answer(key, Some(at), body.len(), body_onward);
            }
            Outcome::Stale if run.kind.is_ours() => self.complete(key, Err(Failure::InDoubt)),
            Outcome::Stale => self.complete(key, Err(Failure::Stale)),
            Outcome::Late { now: reading, is_kept } => self.handle_late(now, key, reading, is_kept),
            Outcome::Cancelled => self.fail_for_good(key, Failure::NotRun),
            // Only this client could have released its receipt, so it has not run.
            Outcome::Doubted if run.kind == Kind::OneChain && !run.was_doubted => {
                reached("client: a doubted chain is sent as a retry");
                run.was_doubted = true;
                self.advance(now, key);
            }
            Outcome::Doubted => self.complete(key, Err(Failure::InDoubt)),
            Outcome::OutOfMemory | Outcome::Refused => {
                self.fail_for_good(key, Failure::OutOfMemory)
            }
            Outcome::Blocked { .. } => {
                let failure = self.note_blocked(key, shard, body);
                self.complete(key, Err(failure));
            }
            Outcome::TooLong(bytes) => self.hand_back(key, bytes as usize),
            Outcome::Invalid => {
                self.complete(key, Err(Failure::Invalid(String::from_utf8_lossy(body).into())));
            }
            Outcome::Busy(_) | Outcome::Deferred => unreachable!("it waits to be sent again"),
            Outcome::Streamed(_) | Outcome::Held => unreachable!("they are dealt with above"),
        }
        self.pump(now, shard);
        if let Some(queue) = queue {
            // Two for one, so that a queue drains quickly once the worker has time.
            (0..2).for_each(|_| self.give_turn(now, queue));
        }
    }

    /// A final refusal tells a session that nobody saw its request run, which a shard cannot know of an
    /// attempt before a rollback. A token's, or a plain command's, says only that none survives.
    #[cold]
    fn fail_for_good(&mut self, key: Key, failure: Failure) {
        let run = self.table[key].run();
        if run.may_be_undone && run.kind.is_ours() && !run.is_plain {
            return self.complete(key, Err(Failure::InDoubt));
        }
        self.complete(key, Err(failure));
    }

    /// Fails a request whose replies are too long, with all that it takes to send it again.
    #[cold]
    fn hand_back(&mut self, key: Key, reply_bytes: usize) {
        let (pending, commands) = self.table.with_commands(key);
        let (deadline, seen, run) = (pending.deadline, pending.seen, pending.run());
        let mode = match run.kind {
            Kind::Native if run.asks_last_change => Mode::Read,
            Kind::Native | Kind::OneChain if run.is_plain => Mode::Plain,
            Kind::Native | Kind::OneChain => Mode::Native,
            Kind::Token => Mode::Token { stamp: run.stamp, made_in: run.made_in },
            Kind::Retry => Mode::Retry { stamp: run.stamp },
        };
        let request = Returned {
            shard: run.shard,
            commands: commands.to_vec(),
            operations: run.operations,
            mode,
            deadline,
            unanswered_in: run.unanswered_in.filter(|_| run.kind != Kind::Native),
            seen,
            chain: run.chain,
            origin: Origin { client: run.client, ..Origin::default() },
            begin_by: run.begin_by,
            reply_bytes: reply_bytes.max(run.reply_limit.bytes() + 1),
        };
        self.complete(key, Err(Failure::TooLong(Box::new(request))));
    }

    /// A request that the shard cannot take, though it serves others, waits outside its lane. So no
    /// crowd of long requests holds up the rest.
    #[cold]
    fn defer(&mut self, now: Time, shard: ShardId, key: Key) {
        self.deferred_at = Some(now);
        let run = self.table[key].run();
        if run.on_deferral == OnDeferral::Fail && !run.is_doubtful() {
            self.complete(key, Err(Failure::Deferred));
        } else {
            run.was_deferred = true;
            run.waits_since.get_or_insert(self.subscription.cut_bits(shard));
            let queue = Until::Turn(shard, run.reply_limit);
            self.park(key, queue);
            self.turn_at.get_or_insert(now + TURN_EVERY);
        }
        self.lanes[shard.index()].served();
        self.pump(now, shard);
    }

    #[cold]
    pub(super) fn give_turns(&mut self, now: Time) {
        let first = Until::Turn(ShardId(0), ReplyLimit::at_least(0));
        let mut queues: Vec<_> = self.parked.groups_from(first).collect();
        // The first request to arrive may take all the time that a worker has, so each queue leads in turn.
        let round = (u128::from(now.0) / TURN_EVERY.as_nanos()) as usize;
        let share_a_shard = |a: &Until, b: &Until| matches!((a, b), (Until::Turn(a, _), Until::Turn(b, _)) if a == b);
        queues.chunk_by_mut(share_a_shard).for_each(|it| it.rotate_left(round % it.len()));
        // So does each shard, since a worker's shards share its time and its memory.
        let leader = queues.get(round % queues.len().max(1));
        let lead = queues.iter().position(|it| leader.is_some_and(|to| share_a_shard(it, to)));
        queues.rotate_left(lead.unwrap_or(0));
        self.turn_at = (!queues.is_empty()).then(|| now + TURN_EVERY);
        queues.into_iter().for_each(|queue| self.give_turn(now, queue));
    }

    #[cold]
    fn give_turn(&mut self, now: Time, queue: Until) {
        if let Some(key) = self.parked.pop(queue) {
            self.advance(now, key);
        }
    }

    #[inline]
    pub(super) fn note_kept(&mut self, now: Time, shard: ShardId, slot: u16) {
        self.lanes[shard.index()].note_kept(slot);
        self.tidy_at.get_or_insert(now + TIDY_EVERY);
    }

    /// Slots are used again newest first, so those that one burst took may never be. A shard would
    /// keep their replies for as long as this client writes to it.
    #[cold]
    pub(super) fn tidy_slots(&mut self, now: Time) {
        for (shard, lane) in ShardId::all(self.lanes.len()).zip(&mut self.lanes) {
            let has_more = lane.tidy(|route, Ticket { slot, serial }| {
                let link = self.peers.link(now, route.peer, &mut self.links);
                self.links.send(link, &ClientToWorker::Received { shard, slot, serial });
            });
            if has_more {
                self.tidy_at = Some(now + TIDY_EVERY);
            }
        }
    }

    /// Sends what the lane now has room for.
    #[inline(always)]
    pub(super) fn pump(&mut self, now: Time, shard: ShardId) {
        if self.lanes[shard.index()].has_queue() {
            self.send_queued(now, shard);
        }
    }

    #[inline(never)]
    fn send_queued(&mut self, now: Time, shard: ShardId) {
        while let lane = &mut self.lanes[shard.index()]
            && lane.has_queue()
            && self
                .pacing
                .allows(now, &mut self.peers, (shard, lane), || self.table[lane.oldest()?].deadline)
            && let Some(key) = lane.pop_ready(&mut self.lane_nodes)
        {
            self.advance(now, key);
        }
    }

    /// Gives up on the replies to all that is in flight to a shard.
    pub(super) fn recall(&mut self, now: Time, shard: ShardId) {
        self.waiters.wake_all(shard);
        let lane = &mut self.lanes[shard.index()];
        for slot in lane.slots() {
            let Some(key) = lane.holder(slot) else { continue };
            let pending = &mut self.table[key];
            if let Place::InFlight(_, worldline) = pending.place {
                pending.run().unanswered_in = Some(worldline);
                pending.place = Place::InLane;
                lane.push(&mut self.lane_nodes, key, pending.run().ticket);
            }
        }
        lane.in_flight = 0;
        if lane.doubt_releases() {
            self.tidy_at.get_or_insert(now + TIDY_EVERY);
        }
        self.recall_chains(shard);
    }

    /// Looks again at all that waits in a lane, so that a session hears of its loss even while
    /// the shard that it wants is down.
    pub(super) fn reconsider(&mut self, now: Time, shard: ShardId) {
        for key in self.lanes[shard.index()].take_all(&mut self.lane_nodes) {
            self.advance(now, key);
        }
    }

    /// A parked request gives up its slot, so that it holds nobody else back. It has no more use
    /// for it: either no attempt has run, or its receipt is in its session's name, or its session
    /// has lost operations and only waits to be told.
    #[inline(never)]
    pub(super) fn park(&mut self, key: Key, until: Until) {
        self.set_aside(key, Place::Parked(until));
        self.parked.insert(until, key);
    }

    #[inline]
    pub(super) fn set_aside(&mut self, key: Key, place: Place) {
        let pending = &mut self.table[key];
        if let Goal::Run(run) = &mut pending.goal
            && let Some(ticket) = run.ticket.take()
        {
            self.lanes[run.shard.index()].give_back(ticket);
        }
        pending.place = place;
    }

    /// Fails the waits that nobody wants any more. It looks at every wait that there is.
    pub fn end_waits(&mut self, now: Time, is_unwanted: impl Fn(&T) -> bool) {
        let may_hold_waits =
            |until| !matches!(until, Until::Turn(..) | Until::Closed(..) | Until::Seen(_));
        for key in self.parked.take_from(Until::Decided, may_hold_waits) {
            match &self.table[key] {
                wait @ Pending { goal: Goal::Commit | Goal::Decide, .. }
                    if is_unwanted(wait.tag()) =>
                {
                    self.complete(key, Err(Failure::NotRun));
                }
                // To advance it would be to take its confirmation as given.
                &Pending { place: Place::Parked(until @ Until::Confirmed(_)), .. } => {
                    self.park(key, until);
                }
                _ => self.advance(now, key),
            }
        }
    }

    /// Fails an entry whose deadline has passed. Returns the lane that may now have room.
    pub(super) fn expire(&mut self, now: Time, key: Key) -> Option<ShardId> {
        if self.extends_fetch(now, key) {
            return None;
        }
        let Pending { goal, place, deadline, .. } = &mut self.table[key];
        if let (Some(overdue), Goal::Run(run)) = (&mut self.overdue, goal)
            && (run.is_doubtful() || matches!(place, Place::InFlight(..)))
        {
            self.deadlines.remove(deadline.take().expect("it has just passed"), key);
            overdue.push_back(key);
            return None;
        }
        if let (&mut Pending { place: Place::InFlight(link, _), .. }, commands) =
            self.table.with_commands(key)
            && self.peers.abandon_request(link, commands.len())
        {
            self.lose(now, link);
        }
        let pending = &mut self.table[key];
        let place = pending.place;
        let mut shard = None;
        match place {
            Place::Parked(until) => self.parked.remove(until, key),
            Place::AwaitsMirror(shard) => self.mirrors.stop_waiting(shard, key),
            Place::InLane => {
                let run = pending.run();
                let lane = &mut self.lanes[shard.insert(run.shard).index()];
                lane.remove(&mut self.lane_nodes, key, run.ticket);
            }
            Place::InFlight(..) => {
                self.lanes[shard.insert(pending.run().shard).index()].in_flight -= 1;
            }
            Place::Nowhere => unreachable!("every entry is placed before control returns"),
        }
        if self.takes_late_answer(key) {
            reached("client: a retry gives the answer to an earlier one");
            self.advance_held(now, key);
            return shard;
        }
        let pending = &mut self.table[key];
        let failure = match (&pending.goal, &self.subscription.view) {
            (Goal::Run(run), _) if run.is_doubtful() || matches!(place, Place::InFlight(..)) => {
                Failure::InDoubt
            }
            (Goal::Run(run), _) if run.was_deferred && run.on_deferral != OnDeferral::Wait => {
                Failure::Deferred
            }
            (Goal::Commit, Some(view)) if !pending.seen.is_some_and(|it| view.eras.lack(it)) => {
                pending.session.catch_up(&view.frontier);
                Failure::NotRun
            }
            _ => Failure::NotRun,
        };
        self.fail_unanswered(now, key, failure);
        shard
    }

    pub(super) fn fail_unanswered(&mut self, now: Time, key: Key, failure: Failure) {
        // It may have run, and nobody will say how large its replies are.
        if let Goal::Run(Run { shard, kind: Kind::Native, ticket: Some(ticket), .. }) =
            self.table[key].goal
            && failure == Failure::InDoubt
        {
            self.note_kept(now, shard, ticket.slot);
        }
        self.complete(key, Err(failure));
    }

    /// For an entry that has timed out. Whether it is a retry that now holds a committed answer.
    fn takes_late_answer(&mut self, key: Key) -> bool {
        let (Pending { session, goal, .. }, commands) = self.table.with_commands(key);
        let (Goal::Run(run), Some(view)) = (goal, &self.subscription.view) else { return false };
        run.held = run.held.take().and_then(|held| {
            self.late_answers.exchange(session, (run.stamp, commands), held, &view.frontier)
        });
        run.held.is_some()
    }

    /// The replies are the first `length` of `bytes`.
    #[inline(always)]
    fn answer(&mut self, key: Key, at: Option<RanAt>, length: usize, bytes: &[u8]) {
        self.retire(key, at);
        // A copy of fixed size costs no call, and no branch on the length.
        let replies = match bytes.first_chunk() {
            Some(&chunk) if length <= size_of_val(&chunk) => {
                Replies::from_buf_and_len(chunk, length)
            }
            _ => Replies::from_slice(&bytes[..length]),
        };
        self.completions.push_back((key, Ok(Answer { at, replies })));
    }

    #[inline(never)]
    pub(super) fn complete(&mut self, key: Key, result: Result<Answer, Failure>) {
        self.retire(key, result.as_ref().ok().and_then(|answer| answer.at));
        if matches!(&self.table[key].goal, Goal::Run(run) if run.kind == Kind::OneChain && run.is_doubtful())
            && !matches!(result, Err(Failure::TooLong(_)))
        {
            self.release_chain(key);
        }
        self.completions.push_back((key, result));
    }

    /// Frees what an entry holds, now that it has a result. `at` is where it ran, if it did.
    #[inline(always)]
    fn retire(&mut self, key: Key, at: Option<RanAt>) {
        let Pending { deadline, goal, .. } = &self.table[key];
        if let Some(deadline) = *deadline {
            self.deadlines.remove(deadline, key);
        }
        if let Goal::Run(run) = goal {
            if let Some(ticket) = run.ticket {
                self.lanes[run.shard.index()].give_back(ticket);
            }
            if run.is_timed {
                self.meter.finish(self.latest, key, at, *deadline);
            }
        }
    }
}

fn committed(edge: Edge) -> Until {
    Until::Committed(edge.shard, edge.version)
}
