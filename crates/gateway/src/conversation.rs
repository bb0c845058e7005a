//! What one connection has said so far, and who handles the next thing that it says.
//!
//! The handlers are in `data`, `sweep`, `session`, `plain`, `local` and `catalog`. Each writes a
//! reply, or returns a [`Refusal`], or hands a request to the client and notes what is [`Pending`].

use std::fmt::Display;
use std::net::SocketAddr;
use std::time::Duration;

use tidemark_client_core::{Answer, Call, Core, Failure, Lent, Mode, Returned};
use tidemark_command::Database;
use tidemark_command::reply::{Malformed, Reader};
use tidemark_dpr::{Now, Session, ShardId, Time};
use tidemark_proto::View;

use super::blocking::Blocked;
use super::buffer::Buffer;
use super::catalog::Verb;
use super::cluster::{Home, Redirections};
use super::data::{Run, SentRun, Transaction};
use super::deadlines::with_grace;
use super::limits::{Demand, Grant, Holdings, MAX_SHARED_REPLY_BYTES, Room};
use super::outbox::{Deferred, Outbox, PlaceId, Running, SpareBuffers};
use super::plain::{BatchId, Pipeline};
use super::refusal::{Halt, Refusal};
use super::resp::{Limits, Protocol, Writer};
use super::scripts::{Sources, is_about_scripts};
use super::session::{Confirming, Inquiry, TokenCall};
use super::setup::{RefusedSetups, Setup};
use super::shared::Shared;
use super::silence::Silence;
use super::stopping::Stopping;
use super::sweep::Sweep;
use super::topics::{Subscriber, Topics};
use super::users::{Edit, Login, Outcome};
use super::watch::Watched;
use super::withheld::Withheld;
use super::{ConnectionId, GatewayConfig, Port, Ports};

/// How long a connection may hold its place without giving the password.
const AUTH_TIMEOUT: Duration = Duration::from_secs(30);

/// What the gateway's client hands back with each result.
#[derive(Clone, Copy, Debug)]
pub struct Tag {
    pub(super) connection: ConnectionId,
    pub(super) purpose: Purpose,
}

#[derive(Clone, Copy, Debug)]
pub enum Purpose {
    /// A session's command.
    Place(PlaceId),
    /// Plain commands.
    Batch(BatchId),
    /// A commit that a plain command waits for.
    Watch,
}

/// What a connection borrows from the gateway while it runs.
pub struct Turn<'a> {
    pub now: Now,
    /// When the current command's time is up.
    pub deadline: Time,
    /// Whether that command has already waited for the whole timeout.
    pub is_overdue: bool,
    /// Whether its client may have stopped waiting for it, and sent it again elsewhere.
    pub may_be_given_up: bool,
    pub id: ConnectionId,
    pub core: &'a mut Core<Tag>,
    pub config: &'a GatewayConfig,
    pub shared: &'a Shared,
    /// Set if a worker hosts the gateway.
    pub home: Option<&'a Home>,
    pub topics: &'a mut Topics,
    /// Where the next request's commands are encoded.
    pub scratch: &'a mut Vec<u8>,
    pub spare: &'a mut SpareBuffers,
    pub sources: &'a mut Sources,
    /// Those of the whole thread.
    pub holdings: Holdings,
    pub room: Room,
    /// Set if the connection's next step waits for other connections to free memory.
    pub lacks_room: bool,
    /// How many commands it has started, with more for each that may have taken long.
    pub work: usize,
}

impl Turn<'_> {
    #[inline]
    pub fn tag(&self, purpose: Purpose) -> Tag {
        Tag { connection: self.id, purpose }
    }

    /// The time, if the current command is overdue.
    #[inline]
    pub fn overdue_at(&self) -> Option<Time> {
        self.is_overdue.then_some(self.now.time)
    }

    #[inline]
    pub fn view(&self) -> &View {
        self.core.view().expect("a command that needs a view waits for one")
    }

    /// What becomes of a command that needs a view, if the gateway has never had one.
    #[inline]
    pub fn without_view(&self, too_late: Refusal) -> Option<Result<Step, Refusal>> {
        let outcome =
            || if self.now.time < self.deadline { Ok(Step::NeedsView) } else { Err(too_late) };
        self.core.view().is_none().then(outcome)
    }

    /// The same for a command without a token, which must not write if it may have been sent again.
    #[inline]
    pub fn hold(&self, may_write: bool, too_late: Refusal) -> Option<Result<Step, Refusal>> {
        let is_refused = may_write && self.may_be_given_up;
        if is_refused { Some(Err(Refusal::TooLate)) } else { self.without_view(too_late) }
    }
}

/// How far a command got.
pub enum Step {
    /// It is answered or pending.
    Taken,
    /// It begins a run, which the commands behind it may join.
    Run(Run),
    /// Nothing was done. Offer it again when there is a view, or a newer one, or its time is up.
    NeedsView,
    /// It waits for another thread. Offer it again in a few milliseconds.
    Soon,
    /// Nothing was done. Offer it again when an earlier command has been answered.
    Later,
}

/// A [`Call`] without its commands.
pub struct Dispatch {
    pub shard: ShardId,
    pub operations: u32,
    pub mode: Mode,
    pub deadline: Time,
}

/// What to do when a session's request completes.
pub enum Pending {
    Run(SentRun),
    Sweep(Box<Sweep>),
    TokenCall(TokenCall),
    Inquiry(Inquiry),
    /// A chain that has no token.
    Chain {
        bytes: usize,
    },
    /// The commit that withheld replies wait for.
    Commit,
    /// That of a script's or library's load on a plain port, with its reply.
    PlainLoad(Vec<u8>),
}

impl Pending {
    #[inline]
    pub fn holdings(&self) -> Holdings {
        let (running, replies) = match self {
            Pending::Run(run) => (run.held_bytes(), 0),
            Pending::Sweep(sweep) => (0, sweep.held_bytes()),
            Pending::TokenCall(token_call) => (token_call.held_bytes(), 0),
            Pending::PlainLoad(reply) => (0, reply.len()),
            Pending::Chain { bytes } => (*bytes, 0),
            Pending::Inquiry(_) | Pending::Commit => (0, 0),
        };
        Holdings { running, replies, ..Holdings::default() }
    }
}

pub struct Conversation {
    pub port: Port,
    pub ports: Ports,
    /// Set on the ports for cluster clients.
    pub redirections: Option<Redirections>,
    pub output: Buffer,
    pub protocol: Protocol,
    pub database: Database,
    /// The connection's own session, unless the client has it.
    pub session: Option<Session>,
    /// Set once one of that session's data commands has failed, until `SESSION RESET`.
    pub halt: Option<Halt>,
    /// Its client may replace a broken connection unseen, and send commands again on the new one.
    /// Any client may, until it denies that with `SESSION BEGIN`.
    pub may_resend: bool,
    /// That session's replies that wait for their commit. No token's command starts behind them.
    pub withheld: Withheld,
    pub silence: Silence,
    /// That library repeats commands in ways that the others do not.
    pub is_go_redis: bool,
    /// What is unanswered. One or the other is empty.
    pub outbox: Outbox,
    pub plain: Pipeline,
    /// The place of the command whose request has just completed. Otherwise, it is a new command.
    resumed: Option<PlaceId>,
    /// The current command's reply, if it must wait for earlier ones.
    draft: Vec<u8>,
    pub transaction: Option<Box<Transaction>>,
    /// Until the next `MULTI`, which takes them.
    pub watched: Option<Box<Watched>>,
    /// Set while its one unanswered command may wait for data.
    pub blocked: Option<Box<Blocked>>,
    /// Set while it has subscriptions, or is about to be told that it has none.
    pub subscriber: Option<Box<Subscriber>>,
    pub refused_setups: RefusedSetups,
    pub confirming: Option<Confirming>,
    /// A chain that held up the commands behind it has just been answered.
    pub has_finished_chain: bool,
    /// How many commands the next run may hold.
    pub run_limit: u32,
    /// The rest of a run whose commands are being sent singly. They start as any others do.
    pub unsent_run: Option<Box<SentRun>>,
    /// Set until the password is given.
    pub stranger_until: Option<Time>,
    /// It stays set when `RESET` asks for the password again.
    pub has_given_password: bool,
    /// Set if it has logged in by name. Every command must then pass `access`.
    pub login: Option<Box<Login>>,
    /// The change to the users that its next command has asked for.
    pub editing: Option<Box<(Edit, Outcome)>>,
    /// It is then never dropped for room. A reply may be the only copy of what was popped, and even
    /// if that has left, a stock client would run its whole pipeline again.
    pub has_written_without_token: bool,
    /// With a token or without, whatever became of it. An unknown command is neither, since
    /// a library's handshake may hold one.
    pub has_sent_data: bool,
    /// No later `EXEC` can then belong to a `MULTI` that went on another connection.
    pub has_sent_multi_or_exec: bool,
    /// Set from when the gateway begins to stop until this connection is over.
    pub stopping: Option<Box<Stopping>>,
    /// No further command will run.
    pub is_over: bool,
    /// Nothing more may be sent either, so the connection must be abandoned.
    pub is_broken: bool,
    pub client_id: u64,
    pub client_name: Option<String>,
    pub peer: SocketAddr,
}

impl Conversation {
    pub fn new(
        session: Session,
        client_id: u64,
        peer: SocketAddr,
        port: Port,
        ports: Ports,
    ) -> Self {
        Conversation {
            port,
            ports,
            redirections: None,
            output: Buffer::default(),
            protocol: Protocol::Resp2,
            database: Database::SHARDED,
            session: Some(session),
            halt: None,
            may_resend: true,
            withheld: Withheld::default(),
            silence: Silence::default(),
            is_go_redis: false,
            outbox: Outbox::default(),
            plain: Pipeline::new(port == Port::Durable),
            resumed: None,
            draft: Vec::new(),
            transaction: None,
            watched: None,
            subscriber: None,
            blocked: None,
            refused_setups: RefusedSetups::default(),
            confirming: None,
            has_finished_chain: false,
            run_limit: 1,
            unsent_run: None,
            stranger_until: None,
            has_given_password: false,
            login: None,
            editing: None,
            has_written_without_token: false,
            has_sent_data: false,
            has_sent_multi_or_exec: false,
            stopping: None,
            is_over: false,
            is_broken: false,
            client_id,
            client_name: None,
            peer,
        }
    }

    pub fn require_password(&mut self, config: &GatewayConfig, now: Time) {
        self.stranger_until = config.password.is_some().then(|| now + AUTH_TIMEOUT);
    }

    #[inline]
    pub fn is_stranger(&self) -> bool {
        self.stranger_until.is_some()
    }

    /// Nothing starts while the connection's own session has a request in flight.
    #[inline]
    pub fn takes_commands(&self, turn: &Turn) -> bool {
        let has_room = self.outbox.has_room(turn.room) && self.plain.has_room(turn.room);
        has_room
            && self.blocked.is_none()
            && self.session.is_some()
            && !self.is_over
            && !self.must_await_commit(turn)
    }

    #[inline]
    pub fn is_idle(&self) -> bool {
        self.outbox.is_empty() && self.plain.is_empty() && self.withheld.is_empty()
    }

    /// How many completions the client still owes it.
    #[inline]
    pub fn requests(&self) -> usize {
        self.outbox.running() + self.plain.requests()
    }

    /// Call [`file_reply`](Self::file_reply) after this, or after any other way to a new reply.
    #[inline]
    pub fn execute(&mut self, turn: &mut Turn, args: &[&[u8]]) -> Step {
        let outcome = match self.login {
            None => self.dispatch(turn, args),
            Some(_) => self.dispatch_named(turn, args),
        };
        outcome.unwrap_or_else(|refusal| self.refuse_command(args, refusal))
    }

    #[inline]
    pub fn dispatch(&mut self, turn: &mut Turn, args: &[&[u8]]) -> Result<Step, Refusal> {
        let Some((name, rest)) = args.split_first() else { return Ok(Step::Taken) };
        let verb = Verb::named(name);
        if self.is_stranger() && !verb.is_some_and(Verb::admits_strangers) {
            return Err(Refusal::NoAuth);
        }
        if self.subscriber.is_some()
            && let Some(outcome) = self.as_subscriber(verb, args)
        {
            return outcome;
        }
        if !self.refused_setups.is_empty() {
            self.check_setups(verb, args)?;
        }
        match verb {
            verb if self.transaction.is_some() => self.in_transaction(turn, verb, args),
            None if is_about_scripts(name) => self.start_script_command(turn, args),
            None => self.data_command(turn, args),
            Some(Verb::Blocking) => self.start_blocking(turn, args),
            Some(Verb::Publish) => self.publish(turn, args),
            Some(Verb::Subscribe(kind)) if !rest.is_empty() => self.subscribe(turn, kind, rest),
            Some(Verb::Unsubscribe(kind)) => Ok(self.unsubscribe(turn, kind, rest)),
            Some(Verb::Watch) if !rest.is_empty() => self.watch(turn, rest),
            Some(Verb::Session) => self.session_command(turn, rest),
            Some(verb) => self.local_command(turn, verb, args),
        }
    }

    #[inline(always)]
    pub fn data_command(&mut self, turn: &mut Turn, args: &[&[u8]]) -> Result<Step, Refusal> {
        match self.port {
            Port::Session => self.start_data(turn, args),
            Port::Fast | Port::Durable => self.start_plain(turn, args),
        }
    }

    /// What a data command without a token is told, if this attempt at it was refused.
    #[cold]
    pub fn of_attempt(&self, refusal: Refusal, is_write: bool) -> Refusal {
        refusal.doubted_if(is_write && self.may_resend)
    }

    pub fn refuse_large(&mut self, first_args: &[&[u8]]) -> Step {
        let (mib, args) = (Limits::TRUSTED.bytes >> 20, Limits::TRUSTED.args);
        let why = format!("a command may have at most {mib} MiB and {args} arguments; split it");
        self.refuse_command(first_args, Refusal::Other(why))
    }

    #[cold]
    fn refuse_command(&mut self, args: &[&[u8]], refusal: Refusal) -> Step {
        // What rests on a redirected `WATCH` has the same slot, and is redirected too.
        let is_redirected = matches!(refusal, Refusal::Moved(..));
        if let Some(setup) = Setup::of(args).filter(|_| !is_redirected) {
            self.note_refused(setup);
        }
        self.refuse(refusal)
    }

    pub fn refuse(&mut self, refusal: Refusal) -> Step {
        if let Some(transaction) = &mut self.transaction {
            transaction.spoil();
        }
        self.reply().error(refusal);
        Step::Taken
    }

    #[inline]
    pub fn complete(
        &mut self,
        turn: &mut Turn,
        purpose: Purpose,
        session: Session,
        result: Result<Answer, Failure>,
    ) {
        if let (Err(Failure::Blocked(command)), Some(blocked)) = (&result, &mut self.blocked) {
            blocked.wait(turn.now.time, command);
        }
        match purpose {
            Purpose::Place(place) => self.resume(turn, place, session, result),
            Purpose::Batch(batch) => self.plain.complete(turn, batch, session.worldline(), result),
            Purpose::Watch => self.plain.end_watch(),
        }
    }

    #[inline]
    fn resume(
        &mut self,
        turn: &mut Turn,
        place: PlaceId,
        session: Session,
        result: Result<Answer, Failure>,
    ) {
        let reply_bytes = result.as_ref().map_or(0, |answer| answer.replies.len());
        let running = self.outbox.resume(place, reply_bytes);
        match result {
            // A longer run is sent singly instead.
            Err(Failure::TooLong(request))
                if running.operations == 1 || request.reply_bytes() <= MAX_SHARED_REPLY_BYTES =>
            {
                self.outbox.forecast.note(request.reply_bytes(), running.operations);
                let due = request.deadline().filter(|_| self.outbox.is_first(place));
                let due = due.map(|due| with_grace(due, turn.now.time, turn.config.op_timeout));
                self.outbox.defer(place, running, Deferred { session, request, due });
            }
            result => self.finish(turn, place, running, session, result),
        }
    }

    /// Sends a request again whose replies were too long, if its turn has come and there is room for
    /// them. Returns whether there was one, and it waits no longer. Time that it has spent behind
    /// other commands, or behind replies that the client had not read, is not counted.
    #[inline]
    pub fn repeat_deferred(&mut self, turn: &mut Turn, is_backlogged: bool) -> bool {
        let last_moment = self.last_moment(turn, true);
        let Some(deferred) = self.outbox.first_deferred() else { return false };
        if is_backlogged {
            deferred.due = None;
            return false;
        }
        let (now, timeout) = (turn.now.time, turn.config.op_timeout);
        let due = last_moment.min(*deferred.due.get_or_insert(now + timeout));
        let known_bytes = deferred.request.reply_bytes();
        let grant = turn.grant(Demand {
            known_bytes,
            expected_bytes: 0,
            ahead_of_turn: None,
            is_part: false,
        });
        if grant.is_none() && now < due {
            return false;
        }
        let (place, running, Deferred { session, request, .. }) = self.outbox.take_deferred();
        match grant.filter(|_| now < last_moment) {
            Some(grant) => self.resubmit(turn, place, running, (session, request), grant, due),
            None => {
                self.plain.timeouts.note(turn, None);
                self.finish(turn, place, running, session, Err(Failure::TooLong(request)));
            }
        }
        true
    }

    #[cold]
    fn resubmit(
        &mut self,
        turn: &mut Turn,
        place: PlaceId,
        running: Running,
        (session, request): (Session, Box<Returned>),
        grant: Grant,
        due: Time,
    ) {
        turn.reserve(grant);
        self.outbox.suspend(place, Running { reserved_bytes: grant.reserved_bytes, ..running });
        let due = self.step_end(turn, due, true);
        let tag = turn.tag(Purpose::Place(place));
        turn.core.resubmit(turn.now, session, &request, grant.limit, Some(due), tag);
    }

    /// Takes a command that has a place one step further.
    #[inline]
    fn finish(
        &mut self,
        turn: &mut Turn,
        place: PlaceId,
        Running { pending, protocol, .. }: Running,
        session: Session,
        result: Result<Answer, Failure>,
    ) {
        let latest_protocol = std::mem::replace(&mut self.protocol, protocol);
        self.resumed = Some(place);
        match pending {
            Pending::Run(run) => self.finish_run(turn, session, run, result),
            Pending::Sweep(sweep) => self.continue_sweep(turn, session, sweep, result),
            Pending::TokenCall(token_call) => {
                self.finish_token_call(turn, session, token_call, result)
            }
            Pending::Inquiry(inquiry) => self.resume_inquiry(turn, session, inquiry, result),
            Pending::PlainLoad(reply) => {
                self.finish_plain_load(turn, session, result.is_ok().then_some(reply))
            }
            Pending::Chain { .. } => self.finish_chain(turn, session, result),
            Pending::Commit => self.finish_commit(turn, session, result),
        }
        self.file_reply(turn);
        (self.protocol, self.resumed) = (latest_protocol, None);
        self.outbox.drain(self.output.tail(), turn.spare);
    }

    /// Whether no reply in the outbox is owed before the current command's.
    #[inline]
    pub fn is_first(&self) -> bool {
        self.outbox.is_first(self.place())
    }

    #[inline]
    fn place(&self) -> PlaceId {
        self.resumed.unwrap_or_else(|| self.outbox.back())
    }

    /// Notes that the current command waits for a request of `session`, and gives that its tag.
    #[inline]
    pub fn suspend(&mut self, turn: &Turn, session: &Session, pending: Pending) -> Tag {
        self.suspend_for(turn, session, pending, 0, 0)
    }

    #[inline]
    fn suspend_for(
        &mut self,
        turn: &Turn,
        session: &Session,
        pending: Pending,
        operations: u32,
        reserved_bytes: usize,
    ) -> Tag {
        let (place, protocol, session) = (self.place(), self.protocol, session.id());
        self.outbox
            .suspend(place, Running { pending, session, protocol, operations, reserved_bytes });
        turn.tag(Purpose::Place(place))
    }

    /// Sends the commands in the turn's scratch, with a limit on their replies, and has the current
    /// command wait for them.
    #[inline]
    pub fn submit(&mut self, turn: &mut Turn, session: Session, to: Dispatch, pending: Pending) {
        let Dispatch { shard, operations, mode, deadline } = to;
        let is_first = self.is_first();
        let deadline = self.step_end(turn, deadline, is_first);
        let demand = Demand {
            known_bytes: 0,
            expected_bytes: self.outbox.forecast.bytes() * operations as usize,
            ahead_of_turn: (!is_first).then_some(self.outbox.holdings().replies),
            is_part: false,
        };
        let grant = turn.grant(demand).unwrap_or_else(|| turn.free_grant(is_first));
        turn.reserve(grant);
        let seen = match &pending {
            Pending::TokenCall(token_call) => Some(token_call.basis.point),
            _ => None,
        };
        let tag = self.suspend_for(turn, &session, pending, operations, grant.reserved_bytes);
        if let Some(blocked) = &self.blocked {
            turn.scratch.splice(..0, blocked.head.to_bytes());
        }
        let call =
            Call { shard, commands: turn.scratch, operations, mode, deadline: Some(deadline) };
        turn.core.submit_within(turn.now, Lent { session, seen }, call, grant.limit, tag);
    }

    /// Writes the current command's reply.
    #[inline]
    pub fn reply(&mut self) -> Writer<'_> {
        let is_first = self.is_first()
            && self.plain.is_empty()
            && self.withheld.is_empty()
            && self.held_replies().is_none();
        Writer::new(if is_first { self.output.tail() } else { &mut self.draft }, self.protocol)
            .for_go_redis(self.is_go_redis)
    }

    /// Puts the current command's reply in line, if it could not be sent at once.
    #[inline]
    pub fn file_reply(&mut self, turn: &mut Turn) {
        if self.draft.is_empty() {
            return;
        }
        let reply = std::mem::replace(&mut self.draft, turn.spare.take());
        if let Some(held) = self.held_replies() {
            held.extend(reply);
        } else if !self.withheld.is_empty() {
            self.withheld.push(reply);
        } else if self.plain.is_empty() {
            self.outbox.answer(self.place(), reply);
        } else {
            self.plain.push_answered(&reply);
            turn.spare.give(reply);
        }
    }

    /// Answers what plain commands it can, and returns whether there were any.
    #[inline]
    pub fn answer_plain(&mut self, turn: &mut Turn) -> bool {
        let last_moment = self.last_moment(turn, true);
        self.plain.is_for_go_redis = self.is_go_redis;
        self.plain.cutoff = self.plain_cutoff(turn);
        self.plain.answer(turn, &mut self.output, last_moment).unwrap_or_else(|error| {
            self.break_off(error);
            false
        })
    }

    /// Passes on `count` replies from a shard.
    #[inline]
    pub fn relay(&mut self, replies: &[u8], count: u32) {
        let (mut replies, mut writer) = (Reader::new(replies), self.reply());
        if let Err(error) = (0..count).try_for_each(|_| writer.value(&mut replies)) {
            self.break_off(error);
        }
    }

    /// Half a reply may have been written, and no error can follow that. Only a broken worker does
    /// this.
    #[cold]
    fn break_off(&mut self, error: Malformed) {
        tracing::error!(%error, "dropped a client; is a worker another version of Tidemark?");
        (self.is_over, self.is_broken) = (true, true);
    }

    #[inline]
    pub fn take_session(&mut self) -> Session {
        self.session.take().expect("a command starts only when no request is in flight")
    }

    /// Makes `error` the last thing that the connection hears.
    pub fn end_with(&mut self, error: impl Display) {
        self.reply().error(error);
        self.is_over = true;
    }

    /// Ends without a word, and frees all that it holds. Its requests must not be completed.
    pub fn abandon(&mut self) {
        (self.output, self.draft, self.transaction, self.stranger_until) = Default::default();
        (self.outbox, self.plain) = (Outbox::default(), Pipeline::new(false));
        (self.withheld, self.watched, self.subscriber) = Default::default();
        (self.unsent_run, self.is_over) = (None, true);
    }

    #[inline]
    pub fn transaction_bytes(&self) -> usize {
        self.transaction.as_ref().map_or(0, |transaction| transaction.held_bytes())
    }

    #[inline]
    pub fn holdings(&self) -> Holdings {
        let own = Holdings {
            early_input: 0,
            input: self.transaction_bytes() + self.watched.as_ref().map_or(0, |it| it.held_bytes()),
            running: self.outbox.table_bytes()
                + self.redirections.as_ref().map_or(0, Redirections::held_bytes)
                + self.blocked.as_ref().map_or(0, |it| it.held_bytes()),
            replies: self.output.bytes().len()
                + self.withheld.held_bytes()
                + self.subscriber.as_ref().map_or(0, |it| it.held_bytes()),
        };
        own + self.outbox.holdings() + self.plain.holdings()
    }
}
