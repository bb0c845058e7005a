//! A session's command while the client has its request.
//!
//! It keeps its place in the outbox, with a note of what to do next. A request whose replies prove
//! too long is deferred, and sent again when it is first in line and there is room for them.

use tidemark_client_core::{Answer, Call, Failure, Lent, Mode, Returned};
use tidemark_dpr::{Session, ShardId, Time};

use super::Conversation;
use crate::data::SentRun;
use crate::deadlines::with_grace;
use crate::limits::{Demand, Grant, Holdings, MAX_SHARED_REPLY_BYTES};
use crate::outbox::{Deferred, PlaceId, Running};
use crate::session::{Inquiry, TokenCall};
use crate::sweep::Sweep;
use crate::turn::{Purpose, Tag, Turn};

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

impl Conversation {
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
        let is_withheld = self.may_resend && matches!(pending, Pending::Run(_));
        let tag = self.suspend_for(turn, &session, pending, operations, grant.reserved_bytes);
        if let Some(blocked) = &self.blocked {
            turn.scratch.splice(..0, blocked.head.to_bytes());
        }
        let call =
            Call { shard, commands: turn.scratch, operations, mode, deadline: Some(deadline) };
        turn.core.submit_within(turn.now, Lent { session, seen }, call, grant.limit, tag);
        if is_withheld {
            turn.core.note_withheld();
        }
    }

    #[inline]
    pub fn complete(
        &mut self,
        turn: &mut Turn,
        purpose: Purpose,
        session: Session,
        result: Result<Answer, Failure>,
    ) {
        match purpose {
            Purpose::Place(place) => self.resume(turn, place, session, result),
            Purpose::Batch(batch) => self.plain.complete(turn, batch, session.worldline(), result),
            Purpose::Watch => self.plain.end_watch(),
            Purpose::Look(waiter) => self.complete_look(turn.now.time, waiter, session, result),
            Purpose::LookCommit => self.leftovers.end_watch(),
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
        let is_allowed = self.login.as_mut().is_none_or(|it| it.still_allows(request.commands()));
        match grant.filter(|_| now < last_moment && is_allowed) {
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
        self.outbox.drain(&mut self.output, &mut self.held_tokens, turn.spare);
    }
}
