//! What one connection has said so far, and the replies that it is owed.

use std::fmt::Display;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tidemark_command::Database;

use tidemark_client_core::Blocking;
use tidemark_command::reply::{Malformed, Reader};
use tidemark_dpr::{Session, Time};

use super::buffer::Buffer;
use super::outbox::{Outbox, Running};
use super::pending::Pending;
use super::plain::Pipeline;
use super::port::{Port, Ports};
use super::refusal::{Halt, Refusal};
use super::request::{Run, Transaction, Watched};
use super::resp::{Protocol, Writer};
use super::tag::{PlaceId, Purpose, Tag};
use super::tools::clients::Listing;
use super::topics::Subscriber;
use super::turn::{GatewayConfig, Turn};
use super::users::Login;

/// How long a connection may hold its place without giving the password.
const AUTH_TIMEOUT: Duration = Duration::from_secs(30);

/// How far a command got.
pub enum Step {
    /// It is answered or pending.
    Taken,
    /// It begins a run, which the commands behind it may join.
    Run(Run),
    /// Nothing was done. Offer it again when there is a view, or its time is up.
    NeedsView,
    /// Nothing was done. Offer it again when an earlier command has been answered.
    Later,
    /// Nothing was done. Offer it again at this time.
    NotBefore(Time),
}

impl Step {
    /// What becomes of a command that needs a view, if the gateway has never had one.
    #[inline]
    pub fn without_view(turn: &Turn, too_late: Refusal) -> Option<Result<Step, Refusal>> {
        let outcome =
            || if turn.now.time < turn.deadline { Ok(Step::NeedsView) } else { Err(too_late) };
        turn.core.view().is_none().then(outcome)
    }
}

pub struct Conversation {
    pub port: Port,
    pub ports: Ports,
    pub output: Buffer,
    pub protocol: Protocol,
    pub database: Database,
    /// The connection's own session, unless the client has it.
    pub session: Option<Session>,
    /// Set once one of that session's data commands has failed, until `SESSION RESET`.
    pub halt: Option<Halt>,
    /// The unanswered commands. Either the outbox or the plain pipeline is empty.
    pub outbox: Outbox,
    pub plain: Pipeline,
    /// The place of the command whose request has just completed. Otherwise, it is a new command.
    pub resumed: Option<PlaceId>,
    /// The current command's reply, if it must wait for earlier ones.
    draft: Vec<u8>,
    pub transaction: Option<Box<Transaction>>,
    /// Until the next `MULTI`, which takes them.
    pub watched: Option<Box<Watched>>,
    /// Set while it has subscriptions, or is about to be told that it has none.
    pub subscriber: Option<Box<Subscriber>>,
    /// Set while its one unanswered command may wait for data.
    pub blocking: Option<Blocking>,
    /// A chain that held up the commands behind it has just been answered.
    pub has_finished_chain: bool,
    /// How many commands the next run may hold.
    pub run_limit: u32,
    /// Set until the password is given.
    pub auth_deadline: Option<Time>,
    /// No further command will run.
    pub is_over: bool,
    /// Nothing more may be sent either, so the connection must be abandoned.
    pub is_broken: bool,
    pub client_id: u64,
    pub client_name: Option<String>,
    pub peer: SocketAddr,
    pub listing: Arc<Listing>,
    /// `None` is the default user, who may do everything.
    pub login: Option<Box<Login>>,
}

impl Conversation {
    pub fn new(
        session: Session,
        client_id: u64,
        peer: SocketAddr,
        port: Port,
        ports: Ports,
        listing: Arc<Listing>,
    ) -> Self {
        Conversation {
            port,
            ports,
            output: Buffer::default(),
            protocol: Protocol::Resp2,
            database: Database::SHARDED,
            session: Some(session),
            halt: None,
            outbox: Outbox::default(),
            plain: Pipeline::new(port == Port::Durable),
            resumed: None,
            draft: Vec::new(),
            transaction: None,
            watched: None,
            subscriber: None,
            blocking: None,
            has_finished_chain: false,
            run_limit: 1,
            auth_deadline: None,
            is_over: false,
            is_broken: false,
            client_id,
            client_name: None,
            peer,
            listing,
            login: None,
        }
    }

    pub fn require_password(&mut self, config: &GatewayConfig, now: Time) {
        self.auth_deadline = config.password.is_some().then(|| now + AUTH_TIMEOUT);
    }

    #[inline]
    pub fn is_unauthenticated(&self) -> bool {
        self.auth_deadline.is_some()
    }

    /// Nothing starts while the connection's own session has a request in flight.
    #[inline]
    pub fn takes_commands(&self, turn: &Turn) -> bool {
        let has_room = self.outbox.has_room(turn.room) && self.plain.has_room(turn.room);
        has_room && self.session.is_some() && !self.is_over
    }

    #[inline]
    pub fn is_idle(&self) -> bool {
        self.outbox.is_empty() && self.plain.is_empty()
    }

    /// How many completions the client still owes it.
    #[inline]
    pub fn requests(&self) -> usize {
        self.outbox.running() + self.plain.requests()
    }

    #[inline]
    fn place(&self) -> PlaceId {
        self.resumed.unwrap_or_else(|| self.outbox.back())
    }

    /// Notes that the current command waits for a request of `session`, and gives that its tag.
    #[inline]
    pub fn suspend(&mut self, turn: &Turn, session: &Session, pending: Pending) -> Tag {
        let (place, protocol) = (self.place(), self.protocol);
        self.outbox.suspend(place, Running { pending, session: session.id(), protocol });
        turn.tag(Purpose::Place(place))
    }

    /// Writes the current command's reply.
    #[inline]
    pub fn reply(&mut self) -> Writer<'_> {
        let is_first = self.outbox.is_first(self.place()) && self.plain.is_empty();
        Writer::new(if is_first { self.output.tail() } else { &mut self.draft }, self.protocol)
    }

    /// Puts the current command's reply in line, if it could not be sent at once.
    #[inline]
    pub fn file_reply(&mut self, turn: &mut Turn) {
        if self.draft.is_empty() {
            return;
        }
        let reply = std::mem::replace(&mut self.draft, turn.spare.take());
        if self.plain.is_empty() {
            self.outbox.answer(self.place(), reply);
        } else {
            self.plain.push_answered(&reply);
            turn.spare.give(reply);
        }
    }

    /// Answers what plain commands it can, and returns whether there were any.
    #[inline]
    pub fn answer_plain(&mut self, turn: &mut Turn) -> bool {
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

    /// Breaks the connection after a malformed reply from a worker. Half of the reply may have been
    /// written already, so no error can follow it.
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

    /// Ends the conversation with no reply, and frees all that it holds. Its requests must not be
    /// completed.
    pub fn abandon(&mut self) {
        (self.output, self.draft, self.transaction, self.auth_deadline) = Default::default();
        (self.outbox, self.plain) = (Outbox::default(), Pipeline::new(false));
        (self.watched, self.subscriber, self.is_over) = (None, None, true);
    }

    #[inline]
    pub fn held_bytes(&self) -> usize {
        let watched = self.watched.as_ref().map_or(0, |watched| watched.held_bytes());
        let queued = self.transaction.as_ref().map_or(0, |transaction| transaction.held_bytes());
        self.output.held_bytes()
            + self.outbox.held_bytes()
            + self.plain.held_bytes()
            + queued
            + watched
            + self.subscriber.as_ref().map_or(0, |subscriber| subscriber.held_bytes())
    }
}
