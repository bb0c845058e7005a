//! A session's command while the client has its request.
//!
//! It keeps its place in the queue, with a note of what to do next. A request whose replies prove
//! too long is deferred, and sent again when it is first in line and there is room for them.

use tidemark_client_core::{Answer, Call, Failure, Lent, Mode, Origin};
use tidemark_dpr::{Session, ShardId, Time};

use super::Conversation;
use super::calls::{Deferred, Running};
use super::inquiries::Inquiry;
use super::runs::SentRun;
use super::tokens::TokenCall;
use crate::queue::Sweep;
use crate::thread::{CallId, Demand, Holdings, MAX_SHARED_REPLY_BYTES, Purpose, Tag, Turn};

/// A [`Call`] without its commands.
pub struct Dispatch {
    pub shard: ShardId,
    pub operations: u32,
    pub mode: Mode,
    pub deadline: Time,
    pub origin: Origin,
}

/// What to do when a session's request completes.
pub enum Pending {
    Run(SentRun),
    Sweep(Box<Sweep>),
    TokenCall(TokenCall),
    Inquiry(Inquiry),
    /// A chain that has no token.
    Chain {
        /// Its home.
        shard: ShardId,
        bytes: usize,
    },
    /// A `CHAIN ONCE` that belongs to no session, and runs in no order with other commands.
    LoneChain {
        shard: ShardId,
        bytes: usize,
    },
    /// The commit that withheld replies wait for.
    Commit,
    /// That of a script's or library's load on a plain port, with its reply.
    PlainLoad(Vec<u8>),
}

impl Pending {
    /// That of a command that runs beside others.
    #[inline]
    pub fn shard(&self) -> Option<ShardId> {
        match self {
            Pending::TokenCall(TokenCall { shard, .. }) | Pending::LoneChain { shard, .. } => {
                Some(*shard)
            }
            _ => None,
        }
    }

    #[inline]
    pub fn holdings(&self) -> Holdings {
        let (running, replies) = match self {
            Pending::Run(run) => (run.held_bytes(), 0),
            Pending::Sweep(sweep) => (0, sweep.held_bytes()),
            Pending::TokenCall(token_call) => (token_call.held_bytes(), 0),
            Pending::PlainLoad(reply) => (0, reply.len()),
            Pending::Chain { bytes, .. } | Pending::LoneChain { bytes, .. } => (*bytes, 0),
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
        let (entry, protocol, session) = (self.queue.place(), self.protocol, session.id());
        self.put_call(
            turn,
            Running {
                entry,
                pending,
                session,
                protocol,
                operations,
                reserved_bytes,
                deferred: None,
            },
        )
    }

    #[inline]
    fn put_call(&mut self, turn: &Turn, call: Running) -> Tag {
        let id = self.calls.insert(call);
        self.queue.suspend(id);
        turn.tag(Purpose::Call(id))
    }

    /// Sends the commands in the turn's scratch, with a limit on their replies, and has the current
    /// command wait for them.
    #[inline]
    pub fn submit(&mut self, turn: &mut Turn, session: Session, to: Dispatch, pending: Pending) {
        let Dispatch { shard, operations, mode, deadline, origin } = to;
        let is_first = self.queue.is_first();
        let deadline = self.step_end(turn, deadline, is_first);
        let demand = Demand {
            known_bytes: 0,
            expected_bytes: self.calls.forecast.bytes() * operations as usize,
            ahead_of_turn: (!is_first)
                .then_some(self.calls.holdings().replies + self.queue.written_bytes()),
            is_part: false,
        };
        let grant = turn.grant(demand).unwrap_or_else(|| turn.free_grant(is_first));
        turn.reserve(grant);
        let seen = match &pending {
            Pending::TokenCall(token_call) => Some(token_call.basis.point),
            _ => None,
        };
        let is_withheld = self.client.may_resend() && matches!(pending, Pending::Run(_));
        let tag = self.suspend_for(turn, &session, pending, operations, grant.reserved_bytes);
        if let Some(blocked) = &self.blocked {
            turn.scratch.splice(..0, blocked.head.to_bytes());
        }
        let call =
            Call { shard, commands: turn.scratch, operations, mode, deadline: Some(deadline) };
        turn.core.submit_for(turn.now, Lent { session, seen }, call, grant.limit, origin, tag);
        if is_withheld {
            turn.core.note_withheld();
        }
    }

    /// Starts to fetch what [`complete`](Self::complete) will touch.
    #[inline]
    pub fn prefetch(&self, purpose: Purpose) {
        if let Purpose::Call(id) = purpose {
            self.calls.prefetch(id);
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
            Purpose::Call(id) => self.resume(turn, id, session, result),
            Purpose::Batch(batch) => {
                self.queue.complete_batch(turn, batch, session.worldline(), result)
            }
            Purpose::Watch => self.queue.end_watch(),
            Purpose::Fetch(waiter) => self.complete_fetch(turn.now.time, waiter, session, result),
            Purpose::FetchCommit => self.leftovers.end_watch(),
        }
    }

    #[inline]
    fn resume(
        &mut self,
        turn: &mut Turn,
        id: CallId,
        session: Session,
        result: Result<Answer, Failure>,
    ) {
        let call = self.calls.remove(id);
        self.calls.note_replies(result.as_ref().map_or(0, |it| it.replies.len()), call.operations);
        self.queue.resume(call.entry);
        match result {
            // A longer run is sent singly instead.
            Err(Failure::TooLong(request))
                if call.operations == 1 || request.reply_bytes() <= MAX_SHARED_REPLY_BYTES =>
            {
                self.calls.forecast.note(request.reply_bytes(), call.operations);
                let due = request.deadline().filter(|_| self.queue.is_first());
                let due = due.map(|due| turn.with_grace(due));
                let deferred = Some(Box::new(Deferred { session, request, due }));
                self.put_call(turn, Running { reserved_bytes: 0, deferred, ..call });
            }
            result => self.finish(turn, call, session, result),
        }
        self.queue.leave(turn);
    }

    /// Sends a request again whose replies were too long, if its turn has come and there is room for
    /// them. Returns whether there was one, and it waits no longer. Time that it has spent behind
    /// other commands, or behind replies that the client had not read, is not counted.
    #[inline]
    pub fn repeat_deferred(&mut self, turn: &mut Turn, is_backlogged: bool) -> bool {
        let Some(id) = self.calls.has_deferred().then(|| self.queue.first_call()).flatten() else {
            return false;
        };
        let last_moment = self.last_moment(turn, true);
        let Some(deferred) = self.calls.deferred(id) else { return false };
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
        let mut call = self.calls.remove(id);
        let Deferred { session, request, .. } = *call.deferred.take().expect("it was seen");
        self.queue.resume(call.entry);
        match grant.filter(|_| now < last_moment && self.identity.still_allows(request.commands()))
        {
            Some(grant) => {
                turn.reserve(grant);
                let tag =
                    self.put_call(turn, Running { reserved_bytes: grant.reserved_bytes, ..call });
                let due = self.step_end(turn, due, true);
                turn.core.resubmit(turn.now, session, &request, grant.limit, Some(due), tag);
            }
            None => {
                self.note_timeout(turn);
                self.finish(turn, call, session, Err(Failure::TooLong(request)));
            }
        }
        self.queue.leave(turn);
        true
    }

    /// Takes a resumed command one step further.
    #[inline]
    fn finish(
        &mut self,
        turn: &mut Turn,
        Running { pending, protocol, .. }: Running,
        session: Session,
        result: Result<Answer, Failure>,
    ) {
        let latest_protocol = std::mem::replace(&mut self.protocol, protocol);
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
            Pending::Chain { shard, .. } => self.finish_chain(turn, shard, session, result),
            Pending::LoneChain { shard, .. } => self.finish_lone_chain(turn, shard, result),
            Pending::Commit => self.finish_commit(turn, session, result),
        }
        self.file_reply(turn);
        self.protocol = latest_protocol;
    }
}
