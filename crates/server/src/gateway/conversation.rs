//! What one connection has said so far, and who handles the next thing that it says.
//!
//! The handlers are in `data`, `sweep`, `session`, `local` and `catalog`. Each writes a reply, or
//! returns a [`Refusal`], or hands a request to the client and notes what is [`Pending`].

use std::fmt::Display;
use std::net::SocketAddr;
use std::time::Duration;

use tidemark_client::{Answer, Core, Failure};
use tidemark_dpr::{Now, Session, Time};
use tidemark_store::reply::Reader;
use tidemark_wire::View;

use super::buffer::Buffer;
use super::catalog::Verb;
use super::data::{Run, SentRun, Transaction};
use super::refusal::{Halt, Refusal};
use super::resp::{Limits, Protocol, Writer};
use super::session::{Errand, Inquiry};
use super::sweep::Sweep;
use super::{ConnectionId, GatewayConfig};

/// How long a connection may hold its place without giving the password.
const AUTH_TIMEOUT: Duration = Duration::from_secs(30);

/// What a connection borrows from the gateway while it runs.
pub struct Turn<'a> {
    pub now: Now,
    /// When the current command's time is up.
    pub deadline: Time,
    pub id: ConnectionId,
    pub core: &'a mut Core<ConnectionId>,
    pub config: &'a GatewayConfig,
    /// Where the next request's commands are encoded.
    pub scratch: &'a mut Vec<u8>,
}

impl<'a> Turn<'a> {
    #[inline]
    pub fn new(
        now: Now,
        id: ConnectionId,
        core: &'a mut Core<ConnectionId>,
        config: &'a GatewayConfig,
        scratch: &'a mut Vec<u8>,
    ) -> Self {
        Turn { now, deadline: now.time + config.op_timeout, id, core, config, scratch }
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
}

/// How far a command got.
pub enum Step {
    /// It is answered or pending.
    Taken,
    /// It begins a run, which the commands behind it may join.
    Run(Run),
    /// Nothing was done. Offer it again when there is a view, or its time is up.
    NeedsView,
}

/// What to do with the client's next completion.
pub enum Pending {
    Run(SentRun),
    Sweep(Box<Sweep>),
    Errand(Errand),
    Inquiry(Inquiry),
}

pub struct Conversation {
    pub output: Buffer,
    pub protocol: Protocol,
    /// The connection's own session, unless the client has it.
    pub session: Option<Session>,
    /// Set once one of that session's data commands has failed, until `SESSION RESET`.
    pub halt: Option<Halt>,
    pub pending: Option<Pending>,
    pub transaction: Option<Box<Transaction>>,
    /// How many commands the next run may hold.
    pub run_limit: u32,
    /// Set until the password is given.
    pub stranger_until: Option<Time>,
    /// No further command will run.
    pub is_over: bool,
    pub client_id: u64,
    pub client_name: Option<String>,
    pub peer: SocketAddr,
}

impl Conversation {
    pub fn new(session: Session, client_id: u64, peer: SocketAddr) -> Conversation {
        Conversation {
            output: Buffer::default(),
            protocol: Protocol::Resp2,
            session: Some(session),
            halt: None,
            pending: None,
            transaction: None,
            run_limit: 1,
            stranger_until: None,
            is_over: false,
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

    #[inline]
    pub fn execute(&mut self, turn: &mut Turn, args: &[&[u8]]) -> Step {
        let Some((name, rest)) = args.split_first() else { return Step::Taken };
        let outcome = match Verb::named(name) {
            verb if self.is_stranger() && !verb.is_some_and(Verb::admits_strangers) => {
                Err(Refusal::NoAuth)
            }
            verb if self.transaction.is_some() => self.in_transaction(turn, verb, args),
            None => self.start_data(turn, args),
            Some(Verb::Session) => self.session_command(turn, rest),
            Some(verb) => self.local_command(turn, verb, args),
        };
        outcome.unwrap_or_else(|refusal| self.refuse(refusal))
    }

    pub fn refuse_large(&mut self) -> Step {
        let (mib, args) = (Limits::TRUSTED.bytes >> 20, Limits::TRUSTED.args);
        let why = format!("a command may have at most {mib} MiB and {args} arguments; split it");
        self.refuse(Refusal::Other(why))
    }

    fn refuse(&mut self, refusal: Refusal) -> Step {
        if let Some(transaction) = &mut self.transaction {
            transaction.spoil();
        }
        self.reply().error(refusal);
        Step::Taken
    }

    #[inline]
    pub fn complete(&mut self, turn: &mut Turn, session: Session, result: Result<Answer, Failure>) {
        match self.pending.take().expect("each request completes once") {
            Pending::Run(run) => self.finish_run(turn, session, run, result),
            Pending::Sweep(sweep) => self.continue_sweep(turn, session, sweep, result),
            Pending::Errand(errand) => self.finish_errand(turn, session, errand, result),
            Pending::Inquiry(inquiry) => self.resume_inquiry(turn, session, inquiry, result),
        }
    }

    #[inline]
    pub fn reply(&mut self) -> Writer<'_> {
        Writer::new(self.output.tail(), self.protocol)
    }

    /// Passes on `count` replies from a shard.
    #[inline]
    pub fn relay(&mut self, replies: &[u8], count: u32) {
        let (mut replies, mut writer) = (Reader::new(replies), self.reply());
        if let Err(error) = (0..count).try_for_each(|_| writer.value(&mut replies)) {
            // Half a reply may have been written, and no error can follow that. Only a broken
            // worker does this.
            tracing::error!(%error, "dropped a client; is a worker another version of Tidemark?");
            self.abandon();
        }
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

    /// Ends without a word, and frees all that it holds.
    pub fn abandon(&mut self) {
        (self.output, self.transaction, self.stranger_until) = Default::default();
        self.is_over = true;
        if let Some(Pending::Sweep(sweep)) = &mut self.pending {
            sweep.abandon();
        }
    }

    #[inline]
    pub fn held_bytes(&self) -> usize {
        let queued = self.transaction.as_ref().map_or(0, |transaction| transaction.held_bytes());
        let gathered = match &self.pending {
            Some(Pending::Sweep(sweep)) => sweep.held_bytes(),
            Some(Pending::Run(run)) => run.held_bytes(),
            _ => 0,
        };
        self.output.held_bytes() + queued + gathered
    }
}

/// A word of a command in upper case, to match on. One too long to be a keyword is empty.
pub struct Keyword {
    bytes: [u8; 16],
    length: usize,
}

impl Keyword {
    #[inline]
    pub fn of(word: &[u8]) -> Keyword {
        let mut bytes = [0; 16];
        let length = if word.len() <= bytes.len() { word.len() } else { 0 };
        bytes.iter_mut().zip(word).for_each(|(upper, byte)| *upper = byte.to_ascii_uppercase());
        Keyword { bytes, length }
    }

    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

pub fn integer<N: std::str::FromStr>(arg: &[u8]) -> Result<N, Refusal> {
    let number = str::from_utf8(arg).ok().and_then(|text| text.parse().ok());
    number.ok_or_else(|| Refusal::other("value is not an integer or out of range"))
}
