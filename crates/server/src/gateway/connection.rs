//! One connection's bytes: how far it may read ahead, and when its replies leave.
//!
//! Commands start in the order that they came. One that cannot start yet stays in the input, and
//! holds up all behind it.

use std::net::SocketAddr;
use std::time::Duration;

use tidemark_client::{Answer, Failure};
use tidemark_dpr::{Frontier, Session, Time};

use super::buffer::Buffer;
use super::conversation::{Conversation, Purpose, Step, Turn};
use super::data::Run;
use super::deadlines::{Deadlines, with_grace};
use super::limits::MAX_BACKLOG_BYTES;
use super::port::Port;
use super::resp::{Limits, Parser, ProtocolError};

/// How many commands a connection may start before the others have had a turn. It is about what one
/// read brings, so that a pipeline leaves for its workers together.
const COMMANDS_PER_TURN: usize = 1024;
/// A command that the gateway answers by itself counts as this many, since some take long.
const LOCAL_COMMAND_WEIGHT: usize = 16;
/// How far reading may get ahead of running. Stock clients write a whole pipeline before they read
/// any of it, so while their replies are backlogged it may get ahead by as much as those.
const MAX_READ_AHEAD_BYTES: usize = 64 << 10;
/// The client keeps a request until it is answered, even if its connection has gone. While it keeps
/// this much, a connection that holds more than [`LARGE_INPUT_BYTES`] is neither read nor run.
const MAX_REQUEST_BYTES_IN_FLIGHT: usize = 128 << 20;
const LARGE_INPUT_BYTES: usize = 2 * MAX_READ_AHEAD_BYTES;
/// How soon such a connection looks for room again.
const ROOM_POLL: Duration = Duration::from_millis(5);
/// How long replies may wait for the rest of their pipeline, so as to share one write with it.
const MAX_CORK: Duration = Duration::from_millis(2);
/// How often a command that waits for the view to be confirmed is offered again.
const CONFIRM_POLL: Duration = Duration::from_millis(5);
const MAX_CORKED_BYTES: usize = 16 << 10;

pub struct Connection {
    input: Buffer,
    parser: Parser,
    deadlines: Deadlines,
    /// The input holds no whole command.
    is_starved: bool,
    has_input_ended: bool,
    /// Set once the peer is gone, or has been dropped: how many requests have yet to come back.
    abandoned_requests: Option<usize>,
    /// When the next command gives up waiting for the gateway's first view, or looks for room.
    parked_until: Option<Time>,
    /// Until when the output is kept from the driver.
    corked_until: Option<Time>,
    /// All that is unanswered came in one piece, so the client is probably waiting for all of it.
    is_one_pipeline: bool,
    /// When the latest input came, which is known from its first turn.
    input_at: Option<Time>,
    conversation: Conversation,
}

impl Connection {
    pub fn new(conversation: Conversation) -> Connection {
        Connection {
            input: Buffer::default(),
            parser: Parser::default(),
            deadlines: Deadlines::default(),
            is_starved: true,
            has_input_ended: false,
            abandoned_requests: None,
            parked_until: None,
            corked_until: None,
            is_one_pipeline: false,
            input_at: None,
            conversation,
        }
    }

    #[inline]
    pub fn receive(&mut self, bytes: &[u8]) {
        if !self.conversation.is_over {
            self.input.tail().extend_from_slice(bytes);
            self.is_starved = false;
            (self.is_one_pipeline, self.input_at) = (self.conversation.is_idle(), None);
        }
    }

    pub fn end_input(&mut self) {
        self.has_input_ended = true;
    }

    pub fn abandon(&mut self) {
        (self.input, self.parser, self.deadlines) = Default::default();
        self.abandoned_requests.get_or_insert(self.conversation.requests());
        self.parked_until = None;
        self.conversation.abandon();
    }

    /// Returns whether that lets commands run again.
    #[inline]
    pub fn sent(&mut self, count: usize) -> bool {
        let was_backlogged = self.is_backlogged();
        self.conversation.output.take(count);
        let is_freed = was_backlogged && !self.is_backlogged();
        if is_freed {
            self.deadlines.restart();
        }
        is_freed
    }

    #[inline]
    pub fn complete(
        &mut self,
        turn: &mut Turn,
        purpose: Purpose,
        session: Session,
        result: Result<Answer, Failure>,
    ) {
        match &mut self.abandoned_requests {
            Some(requests) => *requests -= 1,
            None => self.conversation.complete(turn, purpose, session, result),
        }
        if self.conversation.is_broken {
            self.abandon();
        }
    }

    pub fn catch_up(&mut self, frontier: &Frontier) {
        if let Some(session) = &mut self.conversation.session {
            session.catch_up(frontier);
        }
    }

    /// Runs commands until one has to wait. Returns whether it stopped only to be fair.
    pub fn run(&mut self, turn: &mut Turn) -> bool {
        if self.conversation.stranger_until.is_some_and(|until| until <= turn.now.time) {
            self.abandon();
        }
        self.deadlines.note(self.input.bytes().len(), turn.now.time, turn.config.op_timeout);
        let has_more = match self.conversation.port {
            Port::Session => {
                self.conversation.release_committed(turn);
                let has_more = self.start_commands(turn);
                if !has_more {
                    self.conversation.await_commit(turn);
                }
                has_more
            }
            Port::Fast | Port::Durable => {
                self.conversation.answer_plain(turn);
                let has_more = self.start_commands(turn);
                let is_backlogged = self.is_backlogged();
                self.conversation.plain.send(turn, is_backlogged);
                // An answer may free a command that was waiting for it.
                self.conversation.answer_plain(turn) || has_more
            }
        };
        if self.conversation.is_broken {
            self.abandon();
        }
        self.cork(turn.now.time);
        has_more
    }

    #[inline]
    fn start_commands(&mut self, turn: &mut Turn) -> bool {
        while !self.is_backlogged() && self.conversation.repeat_deferred(turn) {}
        let mut started = 0;
        while started < COMMANDS_PER_TURN {
            let takes = self.conversation.takes_commands(turn) && !self.is_backlogged();
            if !takes || !self.run_next(turn) {
                return false;
            }
            started += if self.conversation.is_idle() { LOCAL_COMMAND_WEIGHT } else { 1 };
        }
        true
    }

    #[inline]
    fn cork(&mut self, now: Time) {
        let Conversation { port, session, plain, .. } = &self.conversation;
        let (is_mid_pipeline, since) = match port {
            Port::Session => (session.is_none() && !self.input.bytes().is_empty(), now),
            Port::Fast => {
                let arrived = *self.input_at.get_or_insert(now);
                (self.is_one_pipeline && plain.awaits_workers(), arrived)
            }
            Port::Durable => return,
        };
        let is_worthwhile = (1..MAX_CORKED_BYTES).contains(&self.conversation.output.bytes().len());
        let until = self.corked_until.unwrap_or(since + MAX_CORK);
        self.corked_until = (is_mid_pipeline && is_worthwhile && now < until).then_some(until);
    }

    /// Returns whether there was a command, and it was taken from the input.
    #[inline]
    fn run_next(&mut self, turn: &mut Turn) -> bool {
        self.parked_until = None;
        if turn.core.request_bytes() >= MAX_REQUEST_BYTES_IN_FLIGHT && self.has_large_input() {
            self.parked_until = Some(turn.now.time + ROOM_POLL);
            return false;
        }
        let is_taken = self.try_next(turn).unwrap_or_else(|error| {
            self.conversation.end_with(error);
            false
        });
        self.conversation.file_reply(turn);
        is_taken
    }

    #[cold]
    fn has_large_input(&self) -> bool {
        let transaction = self.conversation.transaction.as_ref();
        let unread = self.input.bytes().len();
        unread > 0 && unread + transaction.map_or(0, |it| it.held_bytes()) > LARGE_INPUT_BYTES
    }

    #[inline]
    fn try_next(&mut self, turn: &mut Turn) -> Result<bool, ProtocolError> {
        if self.parser.is_skipping() {
            let skipped = self.parser.skip(self.input.bytes())?;
            self.take_input(skipped);
        }
        let Some(due) = self.deadlines.next().filter(|_| !self.parser.is_skipping()) else {
            self.starve();
            return Ok(false);
        };
        turn.deadline = match turn.core.view() {
            Some(_) => with_grace(due, turn.now.time, turn.config.op_timeout),
            None => due,
        };
        let is_stranger = self.conversation.is_stranger();
        let limits = if is_stranger { Limits::STRANGER } else { Limits::TRUSTED };
        let step = match self.parser.parse(self.input.bytes(), limits) {
            Ok(Some(args)) => Some(self.conversation.execute(turn, &args)),
            Ok(None) => None,
            Err(ProtocolError::TooLarge) if !is_stranger => Some(self.conversation.refuse_large()),
            Err(error) => return Err(error),
        };
        match step {
            None => self.starve(),
            Some(Step::NeedsView) if turn.core.view().is_some() => {
                self.parked_until = Some(turn.deadline.min(turn.now.time + CONFIRM_POLL));
            }
            Some(Step::NeedsView) => self.parked_until = Some(turn.deadline),
            Some(Step::Later) => {}
            Some(Step::Taken) => {
                self.take_command();
                return Ok(true);
            }
            Some(Step::Run(mut run)) => {
                self.take_command();
                while self.extend(turn, &mut run) {
                    self.take_command();
                }
                self.conversation.submit_run(turn, run);
                return Ok(true);
            }
        }
        Ok(false)
    }

    #[inline]
    fn starve(&mut self) {
        self.is_starved = true;
        self.deadlines.restart();
        self.conversation.is_over = self.has_input_ended;
    }

    #[inline]
    fn take_command(&mut self) {
        let bytes = self.parser.finish();
        self.take_input(bytes);
    }

    #[inline]
    fn take_input(&mut self, bytes: usize) {
        self.input.take(bytes);
        self.deadlines.take(bytes);
    }

    /// Adds the next command to `run`, if it has arrived and belongs there.
    #[inline]
    fn extend(&mut self, turn: &mut Turn, run: &mut Run) -> bool {
        let next = self.parser.parse(self.input.bytes(), Limits::TRUSTED);
        matches!(next, Ok(Some(args)) if run.extend(turn, &args))
    }

    #[inline]
    pub fn unsent(&self) -> &[u8] {
        if self.corked_until.is_some() { &[] } else { self.conversation.output.bytes() }
    }

    /// A conversation that is over discards its input, so that a peer which is still writing can
    /// get as far as reading the last reply.
    #[inline]
    pub fn wants_input(&self) -> bool {
        let is_patient = self.is_backlogged() && !self.conversation.is_stranger();
        let most = if is_patient { MAX_BACKLOG_BYTES } else { MAX_READ_AHEAD_BYTES };
        let has_room = self.is_starved || self.input.bytes().len() < most;
        !self.has_input_ended
            && self.abandoned_requests.is_none()
            && (has_room || self.conversation.is_over)
    }

    #[inline]
    pub fn is_finished(&self) -> bool {
        let conversation = &self.conversation;
        let requests = || conversation.requests() + self.abandoned_requests.unwrap_or(0);
        let has_sent_all = || conversation.is_idle() && conversation.output.bytes().is_empty();
        conversation.is_over && has_sent_all() && requests() == 0
    }

    /// When it next needs a turn, even if nothing happens.
    #[inline]
    pub fn alarm(&self) -> Option<Time> {
        let Conversation { plain, stranger_until, .. } = &self.conversation;
        let alarms = [self.corked_until, self.parked_until, plain.alarm(), *stranger_until];
        alarms.into_iter().flatten().min()
    }

    #[inline]
    pub fn held_bytes(&self) -> usize {
        let reading = self.input.held_bytes() + self.parser.held_bytes();
        reading + self.deadlines.held_bytes() + self.conversation.held_bytes()
    }

    pub fn is_stranger(&self) -> bool {
        self.conversation.is_stranger()
    }

    pub fn peer(&self) -> SocketAddr {
        self.conversation.peer
    }

    #[inline]
    fn is_backlogged(&self) -> bool {
        let is_stranger = self.conversation.is_stranger();
        self.unsent().len() >= if is_stranger { Limits::STRANGER.bytes } else { MAX_BACKLOG_BYTES }
    }
}
