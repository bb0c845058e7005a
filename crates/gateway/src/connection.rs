//! One connection's bytes: how far it may read ahead, and when its replies leave.
//!
//! Commands start in the order that they came. One that cannot start yet stays in the input, and
//! holds up all behind it.

mod arrivals;
mod contact;
mod deadlines;
mod direct;
mod intake;
mod leaving;
mod shedding;
mod sighting;
mod starting;

use std::time::Duration;

use tidemark_client_core::{Answer, Failure};
use tidemark_dpr::{Session, Time};
use tidemark_proto::Moment;

use self::arrivals::Arrivals;
pub use self::contact::Contact;
use self::deadlines::Deadlines;
use self::intake::{Intake, ShedCommands, USUAL_READ_AHEAD_BYTES};
use self::leaving::Liveness;
use self::sighting::Watch;
use crate::buffer::Buffer;
use crate::client::Input;
use crate::command::Port;
use crate::conversation::Conversation;
use crate::resp::{Limits, Parser};
use crate::thread::{
    Claimant, Flow, Gaps, Holdings, LAST_INPUT_DELAY, Poll, Purpose, ROOM_POLL, Room, Turn,
};

/// A client that takes a whole backlog this soon has not held up its own commands.
const PROMPT_READ: Duration = Duration::from_millis(50);
/// How long replies may wait for the rest of their pipeline, so as to share one write with it.
const MAX_CORK: Duration = Duration::from_millis(2);
/// The same for those of a share, which has queued for far longer.
const MAX_SHARE_CORK: Duration = Duration::from_millis(50);
const MAX_CORKED_BYTES: usize = 16 << 10;

pub struct Connection {
    input: Buffer,
    parser: Parser,
    deadlines: Deadlines,
    intake: Intake,
    shed: ShedCommands,
    /// How much may be unsent, as of its last turn.
    backlog_bytes: usize,
    /// Since when more than that has been unsent, and whether the client has since read any of it.
    backlogged_at: Option<Time>,
    has_read_backlog: bool,
    /// Since when no byte has come or gone. That is known from its next turn.
    quiet_since: Option<Time>,
    /// Since when the next command has waited for room, if it is large.
    crowded_since: Option<Time>,
    /// The input holds no whole command.
    is_starved: bool,
    has_input_ended: bool,
    liveness: Liveness,
    watch: Watch,
    pub arrivals: Arrivals,
    /// Set once the peer is gone, or has been dropped: how many requests have yet to come back.
    abandoned_requests: Option<usize>,
    /// When the next command gives up waiting for the gateway's first view or for a share, or looks for room.
    parked_until: Option<Time>,
    /// Until when the output is kept from the driver.
    corked_until: Option<Time>,
    /// All that is unanswered came in one piece, so the client is probably waiting for all of it.
    is_one_pipeline: bool,
    /// When the latest input came, which is known from its first turn.
    input_at: Option<Time>,
    pub flow: Flow,
    pub conversation: Conversation,
}

impl Connection {
    pub fn new(conversation: Conversation, now: Time, called_after: (Moment, Poll)) -> Connection {
        Connection {
            input: Buffer::default(),
            parser: Parser::default(),
            deadlines: Deadlines::default(),
            intake: Intake::default(),
            shed: ShedCommands::default(),
            backlog_bytes: Room::USUAL.backlog_bytes,
            backlogged_at: None,
            has_read_backlog: false,
            quiet_since: None,
            crowded_since: None,
            is_starved: true,
            has_input_ended: false,
            liveness: Liveness::since(now),
            watch: Watch::default(),
            arrivals: Arrivals::new(called_after),
            abandoned_requests: None,
            parked_until: None,
            corked_until: None,
            is_one_pipeline: false,
            input_at: None,
            flow: Flow::default(),
            conversation,
        }
    }

    #[inline]
    pub fn receive(&mut self, bytes: &[u8], gaps: &Gaps) {
        if self.conversation.takes_input() && self.shed.error.is_none() {
            self.conversation.note_input(
                bytes.len(),
                self.input.bytes().is_empty(),
                self.is_owed(),
            );
            self.liveness.note_input(bytes.len());
            self.arrivals.note_input(bytes.len(), self.input.bytes().len(), gaps);
            self.input.tail().extend_from_slice(bytes);
            (self.is_starved, self.quiet_since) = (false, None);
            (self.is_one_pipeline, self.input_at) = (self.conversation.is_idle(), None);
        } else {
            self.conversation.note_discarded(bytes);
        }
    }

    pub fn end_input(&mut self) {
        self.has_input_ended = true;
        self.conversation.client.note_hang_up();
    }

    pub fn abandon(&mut self) {
        (self.input, self.parser, self.deadlines) = Default::default();
        (self.intake, self.shed) = Default::default();
        self.abandoned_requests.get_or_insert(self.conversation.requests());
        self.parked_until = None;
        self.conversation.abandon();
    }

    /// Returns whether it needs a turn, since that may let commands run again.
    #[inline]
    pub fn sent(&mut self, count: usize) -> bool {
        let was_backlogged = self.is_backlogged();
        self.conversation.note_sent(count);
        self.quiet_since = None;
        if was_backlogged {
            self.has_read_backlog = true;
            self.intake.note_reading();
        }
        let is_sign = self.liveness.has_hung_up && count > 0;
        self.watch.has_new_reply |= is_sign;
        was_backlogged || is_sign
    }

    #[inline]
    pub fn complete(
        &mut self,
        turn: &mut Turn,
        purpose: Purpose,
        session: Session,
        result: Result<Answer, Failure>,
    ) {
        self.resume_silence(turn);
        match &mut self.abandoned_requests {
            // What was popped must be put back even then.
            Some(requests) if !matches!(purpose, Purpose::Fetch(_) | Purpose::FetchCommit) => {
                *requests -= 1
            }
            _ => self.conversation.complete(turn, purpose, session, result),
        }
        self.pause_silence(turn);
        if self.conversation.is_broken() {
            self.abandon();
        }
    }

    /// Runs commands until one has to wait. Returns whether it stopped only to be fair.
    pub fn run(&mut self, turn: &mut Turn) -> bool {
        if self.conversation.is_login_overdue(turn) {
            self.abandon();
        }
        let now = turn.now.time;
        self.review_timeout_policy(turn);
        self.begin_turn(turn);
        self.conversation.begin_turn(turn);
        if self.conversation.is_stopping()
            && self.conversation.begin_stopping_turn(now, self.input_state())
        {
            self.shed_all();
        }
        self.conversation.answer(turn);
        self.review_queueing(turn);
        let may_start_more = self.start_commands(turn);
        let has_answered = self.conversation.send(turn, may_start_more, self.is_backlogged());
        if self.conversation.is_halted() {
            self.conversation.end_halt_if_safe(turn, self.input_state());
        }
        if self.conversation.is_broken() {
            self.abandon();
        }
        if turn.is_drained {
            self.conversation.retire(now);
        }
        if self.conversation.is_stopping() {
            self.conversation.end_stopping_turn(now, self.input_state());
        }
        self.review_presence(turn);
        let has_removals =
            self.conversation.end_turn(turn, self.input_at.unwrap_or(now), self.is_abandoned());
        self.end_turn(turn);
        may_start_more || has_answered || has_removals
    }

    /// A wait for a share is no fault of the cluster's, unless commands are timing out. But the client
    /// hears nothing meanwhile. Before it would send writes again, one command goes ahead, to be refused.
    #[inline]
    fn review_queueing(&mut self, turn: &Turn) {
        if self.flow.take_has_waited() {
            self.conversation.client.note_queued();
            if !self.conversation.has_timed_out(turn) {
                self.restart_deadlines(turn);
            }
        } else if self.flow.is_queued()
            && self.conversation.resend_limit(turn, true).is_some_and(|at| at <= turn.now.time)
        {
            self.conversation.client.note_queued();
            self.flow.admit_one();
        }
    }

    fn input_state(&self) -> Input {
        let is_in_command = !self.input.bytes().is_empty() || self.parser.is_skipping();
        if !self.is_starved {
            Input::Waiting
        } else if is_in_command || self.conversation.transaction().is_some() {
            Input::Midway
        } else {
            Input::AllStarted
        }
    }

    /// Whether some whole command is unanswered. A client that is still writing one is not yet waiting.
    /// One whose command waits for data has asked for its silence.
    #[inline]
    fn is_owed(&self) -> bool {
        let is_busy = !self.conversation.is_idle() || self.conversation.is_blocked();
        (is_busy || !self.is_starved) && !self.conversation.waits_for_data()
    }

    #[inline]
    fn output(&self) -> &[u8] {
        self.conversation.queue().output()
    }

    #[inline]
    fn resume_silence(&mut self, turn: &Turn) {
        let had_replies = self.has_read_backlog || !self.output().is_empty();
        let has_left = self.has_left(turn);
        self.conversation.client.resume(turn, had_replies, has_left);
    }

    #[inline]
    fn pause_silence(&mut self, turn: &Turn) {
        let (has_replies, is_owed) = (!self.output().is_empty(), self.is_owed());
        self.conversation.client.pause(turn, has_replies, is_owed);
    }

    #[inline]
    fn begin_turn(&mut self, turn: &Turn) {
        self.resume_silence(turn);
        let (now, has_sent_all) = (turn.now.time, self.unsent().is_empty());
        self.conversation.client.begin_turn(now);
        self.review_backlog(turn);
        self.input_at.get_or_insert(now);
        self.conversation.note_input_buffer(&self.input);
        (self.backlog_bytes, self.parked_until) = (turn.room.backlog_bytes, None);
        self.quiet_since = self.quiet_since.filter(|_| !has_sent_all).or(Some(now));
        if std::mem::take(&mut self.has_read_backlog) {
            let is_prompt = self.backlogged_at.take().is_none_or(|at| now < at + PROMPT_READ);
            // A command that may have been given up keeps the time by which that is known.
            let due = self.deadlines.next();
            let is_given_up =
                due.is_some_and(|due| self.conversation.client.may_have_given_up(due));
            if !(is_given_up || has_sent_all && is_prompt) {
                self.deadlines.restart();
                self.conversation.restart_unsent_run(turn);
            }
        }
        if self.conversation.waits_for_data() {
            self.deadlines.restart();
        }
        // The client has asked for the commands behind a chain to wait for its commit.
        if self.conversation.take_finished_chain() {
            self.restart_deadlines(turn);
        }
        // If the next command is overdue, its client may have given up on those behind it too.
        if self.intake.reads_early() && self.deadlines.next().is_some_and(|due| due > now) {
            self.deadlines.restart_past(USUAL_READ_AHEAD_BYTES);
        }
        self.deadlines.note(self.input.bytes().len(), now, turn.config.op_timeout);
    }

    /// Gives the input its whole time again. A command that may have been given up keeps the time by
    /// which that is known.
    fn restart_deadlines(&mut self, turn: &Turn) {
        if !self.deadlines.next().is_some_and(|due| self.conversation.client.may_have_given_up(due))
        {
            self.deadlines.restart();
            self.deadlines.note(self.input.bytes().len(), turn.now.time, turn.config.op_timeout);
        }
    }

    #[inline]
    fn end_turn(&mut self, turn: &Turn) {
        let is_backlogged = self.is_backlogged();
        self.backlogged_at = self.backlogged_at.or(Some(turn.now.time)).filter(|_| is_backlogged);
        if turn.lacks_room {
            self.parked_until = Some(turn.now.time + ROOM_POLL);
        }
        if self.flow.is_held(turn.share) {
            let limit = self.conversation.resend_limit(turn, true).filter(|&at| at > turn.now.time);
            self.parked_until = self.parked_until.into_iter().chain(limit).min();
        }
        let is_paced = self.review_pace(turn);
        if self.input.bytes().is_empty() || self.conversation.is_over() || is_paced {
            self.intake.restart(turn, self.conversation.is_idle());
        } else if !self.has_always_been_stranger() {
            self.review_intake(turn);
        }
        self.resume_untimed(turn);
        self.cork(turn.now.time);
        self.pause_silence(turn);
    }

    /// Returns whether it is read only as fast as it is served. In a flood, to read far ahead for all that
    /// are slowed would only move the flood into memory.
    #[inline]
    fn review_pace(&mut self, turn: &Turn) -> bool {
        let (client, is_paced) = (&self.conversation.client, self.is_paced(turn));
        let is_slowed = is_paced && !self.is_starved;
        self.flow.wants_to_read_far = is_slowed && client.gives_up_slow_writes();
        self.flow.is_slowed_writer = is_slowed
            && self.flow.is_heavy(self.input.bytes().len())
            && client.has_written_without_token();
        if !is_paced || self.must_be_read() || self.flow.may_read_far() {
            return false;
        }
        self.flow.is_held(turn.share)
            || !(self.is_backlogged()
                || self.conversation.is_blocked()
                || self.conversation.has_timed_out(turn))
    }

    /// Whether it must queue for shares. After `SESSION BEGIN` nothing but reading it out finds a hang-up,
    /// and go-redis repeats a pipeline whose refusals would wait for a share.
    #[inline]
    fn is_paced(&self, turn: &Turn) -> bool {
        let client = &self.conversation.client;
        turn.share.is_some() && client.may_resend() && !client.library().is_go_redis
    }

    /// Its library would give up a pipeline that it could not write in time, and the pipeline runs
    /// only as fast as it commits.
    #[inline]
    fn must_be_read(&self) -> bool {
        self.conversation.client.gives_up_slow_writes() && self.conversation.port() != Port::Fast
    }

    #[inline]
    fn cork(&mut self, now: Time) {
        let conversation = &self.conversation;
        let (is_mid_pipeline, limit) = match (conversation.transaction(), conversation.port()) {
            // If its connection broke once `MULTI` was answered, a library would send the rest again
            // without it, and they would run singly.
            (Some(transaction), _) if conversation.client.may_resend() => {
                (true, transaction.opened_at + MAX_CORK)
            }
            (_, Port::Session) => {
                (conversation.is_session_busy() && !self.input.bytes().is_empty(), now + MAX_CORK)
            }
            (_, Port::Fast) if self.flow.runs_share() => {
                (conversation.queue().awaits_workers(), now + MAX_SHARE_CORK)
            }
            (_, Port::Fast) => {
                let arrived = *self.input_at.get_or_insert(now);
                (self.is_one_pipeline && conversation.queue().awaits_workers(), arrived + MAX_CORK)
            }
            (_, Port::Durable) => (false, now),
        };
        let is_worthwhile = (1..MAX_CORKED_BYTES).contains(&self.output().len());
        let until = self.corked_until.unwrap_or(limit);
        self.corked_until = (is_mid_pipeline && is_worthwhile && now < until).then_some(until);
    }

    #[inline]
    fn take_input(&mut self, bytes: usize) {
        self.input.take(bytes);
        self.deadlines.take(bytes);
        self.liveness.awaited_since = None;
        self.liveness.backlog.bytes = self.liveness.backlog.bytes.saturating_sub(bytes);
    }

    #[inline]
    pub fn unsent(&self) -> &[u8] {
        match self.output() {
            _ if self.corked_until.is_some() => &[],
            all => &all[..all.len().saturating_sub(self.conversation.held_back_bytes())],
        }
    }

    /// A conversation that is over discards its input, so that a peer which is still writing can
    /// get as far as reading the last reply.
    #[inline]
    pub fn wants_input(&self) -> bool {
        let unread = self.input.bytes().len();
        let has_room =
            self.is_starved || self.intake.wants_more(unread) || self.liveness.wants_more(unread);
        !self.has_input_ended
            && self.abandoned_requests.is_none()
            && ((has_room && !self.shed.is_full()) || self.conversation.is_over())
    }

    /// Whether it is read to let its client finish a write, or to find a hang-up.
    #[inline]
    pub fn reads_far(&self) -> bool {
        self.intake.wants_more(USUAL_READ_AHEAD_BYTES) || self.liveness.wants_more(0)
    }

    #[inline]
    pub fn is_finished(&self) -> bool {
        self.conversation.is_finished() && self.abandoned_requests.unwrap_or(0) == 0
    }

    pub fn is_abandoned(&self) -> bool {
        self.abandoned_requests.is_some()
    }

    /// When it next needs a turn, even if nothing happens.
    #[inline]
    pub fn alarm(&self) -> Option<Time> {
        let alarms = [
            self.corked_until,
            self.parked_until,
            self.watch.review_at,
            self.intake.alarm(),
            self.conversation.alarm(),
        ];
        alarms.into_iter().flatten().min()
    }

    #[inline]
    pub fn holdings(&self) -> Holdings {
        let input = self.input.bytes().len() + self.parser.held_bytes();
        let (running, replies) = (self.deadlines.held_bytes(), self.shed.held_bytes());
        let early_input = if self.intake.reads_early() { input } else { 0 };
        Holdings { input, early_input, running, replies } + self.conversation.holdings()
    }

    /// For how long replies have been unsent, while the client has neither read nor written.
    pub fn unread_for(&mut self, now: Time) -> Duration {
        if self.unsent().is_empty() {
            return Duration::ZERO;
        }
        now - *self.quiet_since.get_or_insert(now)
    }

    #[inline]
    pub fn claimant(&self, now: Time, full_since: Option<Time>) -> Claimant {
        match full_since {
            _ if !self.conversation.client.has_written_without_token() => Claimant::Reader,
            Some(since) if self.input_at.unwrap_or(now) >= since + LAST_INPUT_DELAY => {
                Claimant::ActiveWriter
            }
            _ => Claimant::Writer,
        }
    }

    pub fn has_always_been_stranger(&self) -> bool {
        self.conversation.identity().has_always_been_stranger()
    }

    #[inline]
    fn is_backlogged(&self) -> bool {
        let is_stranger = self.has_always_been_stranger();
        self.unsent().len() >= if is_stranger { Limits::STRANGER.bytes } else { self.backlog_bytes }
    }
}
