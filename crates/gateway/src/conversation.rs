//! What one connection has said so far, and who handles the next thing that it says.
//!
//! The handlers are in `data`, `sweep`, `session`, `plain`, `local` and `catalog`. Each writes a
//! reply, or returns a [`Refusal`], or hands a request to the client and notes what is [`Pending`].

mod pending;

use std::fmt::Display;
use std::net::SocketAddr;
use std::time::Duration;

use tidemark_command::Database;
use tidemark_command::reply::{Malformed, Reader};
use tidemark_dpr::{Session, Time};

pub use self::pending::{Dispatch, Pending};
use super::blocking::{Blocked, Leftovers};
use super::buffer::Buffer;
use super::catalog::Verb;
use super::clients::Listing;
use super::cluster::{ClusterClient, HeldTokens, UnmarkedToken};
use super::data::{SentRun, Transaction};
use super::libraries::Library;
use super::limits::Holdings;
use super::outbox::{Outbox, PlaceId};
use super::patience::Patience;
use super::plain::Pipeline;
use super::refusal::{Halt, Refusal};
use super::resp::{Limits, Protocol, Writer};
use super::scripts::is_about_scripts;
use super::session::Confirming;
use super::setup::{RefusedSetups, Setup, is_exec};
use super::silence::Silence;
use super::stopping::Stopping;
use super::topics::Subscriber;
use super::turn::{Step, Turn};
use super::users::{Edit, Login, Outcome};
use super::watch::Watched;
use super::withheld::Withheld;
use super::{GatewayConfig, Port, Ports};

/// How long a connection may hold its place without giving the password.
const AUTH_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Conversation {
    pub port: Port,
    pub ports: Ports,
    /// Set on the ports for cluster clients.
    pub cluster_client: Option<ClusterClient>,
    pub output: Buffer,
    pub held_tokens: HeldTokens,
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
    pub patience: Patience,
    pub library: Library,
    /// It has named no library, and has sent only commands that set up a connection.
    pub is_opening: bool,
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
    pub leftovers: Leftovers,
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
    /// It was answered from memory, so a [wait](crate::wait) without a token is then refused.
    pub has_written_with_token: bool,
    /// No later `EXEC` can then belong to a `MULTI` that went on another connection.
    pub has_sent_multi_or_exec: bool,
    /// Its last command is the `EXEC` of a watched transaction, on the session port.
    pub is_at_watched_exec: bool,
    /// Set from when the gateway begins to stop until this connection is over.
    pub stopping: Option<Box<Stopping>>,
    /// In a stop: when its plain commands must have ended, even once it takes no more.
    pub stop_cutoff: Time,
    /// No further command will run.
    pub is_over: bool,
    /// Nothing more may be sent either, so the connection must be abandoned.
    pub is_broken: bool,
    pub client_id: u64,
    pub client_name: Option<String>,
    pub listing: Listing,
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
            cluster_client: None,
            output: Buffer::default(),
            held_tokens: HeldTokens::default(),
            protocol: Protocol::Resp2,
            database: Database::SHARDED,
            session: Some(session),
            halt: None,
            may_resend: true,
            withheld: Withheld::default(),
            silence: Silence::default(),
            patience: Patience::default(),
            library: Library::NAMELESS,
            is_opening: true,
            outbox: Outbox::default(),
            plain: Pipeline::new(port == Port::Durable),
            resumed: None,
            draft: Vec::new(),
            transaction: None,
            watched: None,
            subscriber: None,
            blocked: None,
            leftovers: Leftovers::default(),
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
            has_written_with_token: false,
            has_sent_multi_or_exec: false,
            is_at_watched_exec: false,
            stopping: None,
            stop_cutoff: Time(u64::MAX),
            is_over: false,
            is_broken: false,
            client_id,
            client_name: None,
            listing: Listing::default(),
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

    /// How many completions the client still owes it, apart from those of looks.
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
        self.is_at_watched_exec = false;
        if self.is_opening {
            self.note_opening(verb, args);
        }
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
        let is_script = verb.is_none() && is_about_scripts(name);
        if is_script || matches!(verb, Some(Verb::Publish | Verb::Subscribe(_))) {
            self.note_application(args);
        }
        match verb {
            verb if self.transaction.is_some() => self.in_transaction(turn, verb, args),
            None if is_script => self.start_script_command(turn, args),
            None => self.data_command(turn, args),
            Some(Verb::Blocking) => self.start_blocking(turn, args),
            Some(Verb::Chain) => self.start_chain(turn, args),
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
        self.refuse_as(Setup::of(args), is_exec(args), refusal)
    }

    /// What a refusal does to the connection depends on the command alone, and never on the reason.
    /// An `EXEC` ends its transaction, or the connection's next user would be inside that.
    pub fn refuse_as(&mut self, setup: Option<Setup>, is_exec: bool, refusal: Refusal) -> Step {
        setup.into_iter().for_each(|setup| self.note_refused(setup));
        if is_exec {
            self.transaction = None;
            self.plain.failed_reads += u64::from(refusal.to_string().starts_with("TRYAGAIN"));
            self.refused_setups.withdraw(Setup::Multi);
        }
        self.refuse(refusal)
    }

    pub fn refuse(&mut self, refusal: Refusal) -> Step {
        if let Some(transaction) = &mut self.transaction {
            transaction.spoil();
        }
        self.note_sent_away(&refusal);
        self.reply().error(refusal);
        Step::Taken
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

    /// Writes the current command's reply.
    #[inline]
    pub fn reply(&mut self) -> Writer<'_> {
        let is_first = self.is_first()
            && self.plain.is_empty()
            && self.withheld.is_empty()
            && self.held_replies().is_none();
        Writer::new(if is_first { self.output.tail() } else { &mut self.draft }, self.protocol)
            .for_go_redis(self.library.is_go_redis)
    }

    /// Puts the current command's reply in line, if it could not be sent at once.
    #[inline]
    pub fn file_reply(&mut self, turn: &mut Turn) {
        self.file_reply_with(turn, None);
    }

    /// Counts all its output so far, and the current command's reply.
    #[inline]
    pub fn written_bytes(&self) -> usize {
        self.output.end() + self.draft.len()
    }

    /// For a reply that began at that count, with a token that is to be held.
    #[inline]
    pub fn file_reply_with(&mut self, turn: &mut Turn, token: Option<(usize, UnmarkedToken)>) {
        if self.draft.is_empty() {
            // The connection may have been given up since.
            if let Some((start, token)) = token.filter(|_| !self.is_over) {
                self.held_tokens.hold(start, token);
            }
            return;
        }
        let reply = std::mem::replace(&mut self.draft, turn.spare.take());
        if let Some(held) = self.held_replies() {
            held.extend(reply);
        } else if !self.withheld.is_empty() {
            self.withheld.push(reply);
        } else if self.plain.is_empty() {
            self.outbox.answer(self.place(), reply, token.map(|(_, it)| it));
        } else {
            self.plain.push_answered(&reply);
            turn.spare.give(reply);
        }
    }

    /// Answers what plain commands it can, and returns whether there were any.
    #[inline]
    pub fn answer_plain(&mut self, turn: &mut Turn) -> bool {
        self.plain.is_for_go_redis = self.library.is_go_redis;
        self.plain.cutoff = self.plain_cutoff(turn);
        self.plain.answer(turn, &mut self.output).unwrap_or_else(|error| {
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
        self.held_tokens = HeldTokens::default();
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
                + self.blocked.as_ref().map_or(0, |it| it.held_bytes()),
            replies: self.output.bytes().len()
                + self.withheld.held_bytes()
                + self.blocked.as_ref().map_or(0, |it| it.reply_bytes())
                + self.leftovers.held_bytes()
                + self.subscriber.as_ref().map_or(0, |it| it.held_bytes()),
        };
        own + self.outbox.holdings() + self.plain.holdings()
    }
}
