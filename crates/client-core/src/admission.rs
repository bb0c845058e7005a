//! The ways to hand a session in: with a request, to wait for its commit, or to confirm the view.
//!
//! Each gives the session an entry in the table, and ends in exactly one completion.

use tidemark_command::chain;
use tidemark_dpr::{Now, Session, Stamp, Time};
use tidemark_proto::{MAX_REQUEST_BYTES, Moment, ReplyLimit};

use super::meter::Delivery;
use super::table::{Goal, Key, Kind, Lateness, Run, Until};
use super::{Call, Core, Failure, Lent, Mode, OnDeferral, Origin, Returned};

/// Deadlines are rounded up to this, so that a stream of requests shares a few timers.
const DEADLINE_GRAIN_NS: u64 = 1_000_000;
/// A deadline that never comes, unless [`Core::set_deadline`] replaces it.
pub const NO_DEADLINE_YET: Time = Time((u64::MAX / 2).next_multiple_of(DEADLINE_GRAIN_NS));

impl<T> Core<T> {
    /// Runs `call` as the session's next operations, once, however often it has to be sent. A
    /// [chain] completes only once it is closed and committed.
    #[inline(always)]
    pub fn submit(&mut self, now: Now, session: impl Into<Lent>, call: Call<'_>, tag: T) {
        self.submit_for(now, session, call, ReplyLimit::NONE, Origin::default(), tag);
    }

    /// The same, on behalf of `origin`. If its replies would pass `limit`, it fails with [`Failure::TooLong`].
    #[inline(always)]
    pub fn submit_for(
        &mut self,
        now: Now,
        session: impl Into<Lent>,
        call: Call<'_>,
        limit: ReplyLimit,
        origin: Origin,
        tag: T,
    ) {
        self.start(now, session.into(), call, (limit, OnDeferral::Wait, origin), None, tag);
    }

    /// The same, for commands that could also be sent apart, in case the shard defers only some.
    #[inline]
    pub fn submit_batch(
        &mut self,
        now: Now,
        session: Session,
        call: Call<'_>,
        (limit, on_deferral): (ReplyLimit, OnDeferral),
        origin: Origin,
        tag: T,
    ) {
        self.start(now, session.into(), call, (limit, on_deferral, origin), None, tag);
    }

    /// For the metrics: the caller will keep the reply to the request that it has just submitted until
    /// that is committed.
    #[inline]
    pub fn note_withheld(&mut self) {
        self.meter.note_withheld();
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
            (limit, OnDeferral::Wait, request.origin),
            Some(request),
            tag,
        );
    }

    /// Gives a deadline to the chosen ones among the requests that have [`NO_DEADLINE_YET`].
    #[cold]
    pub fn set_deadline(&mut self, due: Time, is_chosen: impl Fn(&T) -> bool) {
        for key in self.deadlines.take_from(NO_DEADLINE_YET, |at| at == NO_DEADLINE_YET) {
            let pending = &mut self.table[key];
            let deadline = if is_chosen(pending.tag()) { due } else { NO_DEADLINE_YET };
            pending.deadline = Some(deadline);
            self.deadlines.insert(deadline, key);
        }
    }

    #[inline(always)]
    fn start(
        &mut self,
        now: Now,
        lent: Lent,
        call: Call<'_>,
        (reply_limit, on_deferral, origin): (ReplyLimit, OnDeferral, Origin),
        earlier: Option<&Returned>,
        tag: T,
    ) {
        self.suspensions.watch(now, self.subscription.stamp, self.max_exposure);
        self.sightings.clock.watch(now);
        let Call { shard, commands, operations, mode, deadline } = call;
        if commands.len() > MAX_REQUEST_BYTES {
            return self.refuse_oversized(now.time, lent, tag);
        }
        let session = &lent.session;
        let (unanswered_in, is_chain) =
            (earlier.and_then(|it| it.unanswered_in), commands.starts_with(&chain::PREFIX));
        let chain = earlier.map_or_else(|| is_chain.then(|| self.count_chain()), |it| it.chain);
        let begin_by = match earlier {
            Some(earlier) => earlier.begin_by,
            None if is_chain => self.sightings.limit_of_chain(now.time, commands, origin.age),
            None => Moment::NEVER,
        };
        let (kind, stamp, made_in) = match mode {
            Mode::Native | Mode::Plain if is_chain => {
                (Kind::OneChain, Stamp::default(), session.worldline())
            }
            Mode::Native | Mode::Plain | Mode::Read => {
                (Kind::Native, Stamp::default(), session.worldline())
            }
            Mode::Token { stamp, made_in } => (Kind::Token, stamp, made_in),
            Mode::Retry { stamp } => (Kind::Retry, stamp, session.worldline()),
        };
        let is_timed = self.meter.picks();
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
            is_behind_name: false,
            is_withdrawn: false,
            may_be_undone: false,
            is_plain: mode == Mode::Plain,
            on_deferral,
            client: origin.client,
            is_cancelled: false,
            begin_by,
            lateness: Lateness::None,
            reply_limit,
            stamp,
            made_in,
            ticket,
            unanswered_in,
            held,
        };
        let key = self.admit(now.time, lent, Goal::Run(run), commands, deadline, tag);
        if is_timed {
            let awaits_commit = kind == Kind::Retry || is_chain;
            let delivery = if awaits_commit { Delivery::WithCommit } else { Delivery::AtOnce };
            self.meter.start(now.time, key, delivery);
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
}
