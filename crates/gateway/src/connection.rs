//! One connection's bytes: how far it may read ahead, and when its replies leave.
//!
//! Commands start in the order that they came. One that cannot start yet stays in the input, and
//! holds up all behind it.

mod direct;

use std::net::SocketAddr;
use std::time::Duration;

use tidemark_client_core::{Answer, Failure};
use tidemark_command::Topic;
use tidemark_dpr::{Frontier, Session, Time};
use tidemark_proto::Delivery;

use super::blocking::Presence;
use super::buffer::Buffer;
use super::cluster::Redirections;
use super::conversation::{Conversation, Purpose, Step, Turn};
use super::data::Run;
use super::deadlines::{Deadlines, with_grace};
use super::intake::{Hindrance, Intake, Shed, ShedCommands, USUAL_READ_AHEAD_BYTES};
use super::limits::{Holdings, LARGE_INPUT_BYTES, ROOM_POLL, Room};
use super::pause::Input;
use super::port::Port;
use super::resp::{Limits, Parser, ProtocolError};
use super::setup::Setup;
use super::stopping::{HELD_BYTES, Stopping};

/// How many commands a connection may start before the others have had a turn. It is about what one
/// read brings, so that a pipeline leaves for its workers together.
const COMMANDS_PER_TURN: usize = 1024;
/// A command that the gateway answers by itself counts as this many, since some take long.
const LOCAL_COMMAND_WEIGHT: usize = 16;
/// The client keeps a request until it is answered, even if its connection has gone. While it keeps
/// this much, large commands wait.
const MAX_REQUEST_BYTES_IN_FLIGHT: usize = 128 << 20;
/// A client that takes a whole backlog this soon has not held up its own commands.
const PROMPT_READ: Duration = Duration::from_millis(50);
/// How long replies may wait for the rest of their pipeline, so as to share one write with it.
const MAX_CORK: Duration = Duration::from_millis(2);
/// How often a command that waits for the view to be confirmed is offered again.
const CONFIRM_POLL: Duration = Duration::from_millis(5);
const MAX_CORKED_BYTES: usize = 16 << 10;
/// A command is shed before it is whole only once it holds this much, by when its kind is known. A
/// shorter one could yet be `MULTI`, `EXEC` or a token's, and fits the connection's allowance.
const MIN_PARTIAL_SHED_BYTES: usize = LARGE_INPUT_BYTES / 2;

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
    /// Starts to fetch what [`complete`](Self::complete) will touch.
    #[inline]
    pub fn prefetch(&self, purpose: Purpose) {
        if let Purpose::Place(place) = purpose {
            self.conversation.outbox.prefetch(place);
        }
    }

    pub fn new(conversation: Conversation) -> Connection {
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
        if !self.conversation.is_over && self.shed.error.is_none() {
            let had_all_started = self.input.bytes().is_empty();
            let is_all_read = had_all_started && self.conversation.output.bytes().is_empty();
            let was_all_answered = is_all_read && !self.is_owed();
            self.conversation.silence.note_input(bytes.len(), was_all_answered);
            self.conversation
                .redirections
                .iter_mut()
                .for_each(|it| it.note_input(bytes.len(), had_all_started, was_all_answered));
            if let Some(stopping) = &mut self.conversation.stopping {
                stopping.note_input(bytes.len());
            }
            self.conversation.blocked.iter_mut().for_each(|blocked| blocked.note_input());
            self.input.tail().extend_from_slice(bytes);
            (self.is_starved, self.quiet_since) = (false, None);
            (self.is_one_pipeline, self.input_at) = (self.conversation.is_idle(), None);
        }
    }

    pub fn speak_cluster(&mut self) {
        self.conversation.redirections.get_or_insert_default();
    }

    pub fn end_input(&mut self) {
        self.has_input_ended = true;
        self.conversation.silence.note_hang_up();
    }

    pub fn stop(&mut self, now: Time) {
        let conversation = &mut self.conversation;
        if conversation.has_written_without_token || conversation.transaction.is_some() {
            conversation.stopping = Some(Box::new(Stopping::new(now)));
        } else {
            conversation.is_over = true;
        }
    }

    #[cold]
    fn begin_stopping_turn(&mut self, now: Time) {
        let input = self.input_state();
        let Some(stopping) = &mut self.conversation.stopping else { return };
        stopping.begin_turn(now, input);
        if stopping.refuses_commands(now) {
            self.shed_all();
        }
    }

    #[cold]
    fn end_stopping_turn(&mut self, now: Time) {
        let input = self.input_state();
        let Conversation { stopping, is_over, .. } = &mut self.conversation;
        *is_over = stopping.take_if(|it| *is_over || it.end_turn(now, input)).is_some();
    }

    fn input_state(&self) -> Input {
        let is_in_command = !self.input.bytes().is_empty() || self.parser.is_skipping();
        if !self.is_starved {
            Input::Waiting
        } else if is_in_command || self.conversation.transaction.is_some() {
            Input::Midway
        } else {
            Input::AllStarted
        }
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
        self.conversation.output.take(count);
        self.quiet_since = None;
        if was_backlogged {
            self.has_read_backlog = true;
            self.intake.note_reading();
        }
        was_backlogged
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
            Some(requests) => *requests -= 1,
            None => self.conversation.complete(turn, purpose, session, result),
        }
        self.pause_silence(turn);
        if self.conversation.is_broken {
            self.abandon();
        }
    }

    pub fn wake_blocked(&mut self) {
        self.conversation.blocked.iter_mut().for_each(|blocked| blocked.wake());
    }

    /// Returns false if the subscriber is too far behind to be sent the message.
    pub fn deliver(&mut self, topic: &Topic, delivery: &Delivery, holdings: Holdings) -> bool {
        self.conversation.deliver(topic, delivery, holdings)
    }

    /// Closes it once the commands that have started are answered.
    pub fn end_subscriber(&mut self) {
        (self.conversation.subscriber, self.conversation.is_over) = (None, true);
    }

    /// Takes up a change to the users. Returns whether it needs a turn.
    pub fn review_login(&mut self, turn: &mut Turn) -> bool {
        self.conversation.review_login(turn)
    }

    pub fn catch_up(&mut self, frontier: &Frontier) {
        if let Some(session) = &mut self.conversation.session {
            session.catch_up(frontier);
        }
    }

    /// Runs commands until one has to wait. Returns whether it stopped only to be fair.
    pub fn run(&mut self, turn: &mut Turn) -> bool {
        if self.conversation.stranger_until.is_some_and(|until| until <= turn.now.time) {
            self.expire_stranger(turn);
        }
        let had_input = !self.is_starved;
        self.begin_turn(turn);
        self.conversation.release_confirmed(turn);
        if self.conversation.stopping.is_some() {
            self.begin_stopping_turn(turn.now.time);
        }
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
                // The pipeline's first write may have just started.
                self.conversation.plain.cutoff = self.conversation.plain_cutoff(turn);
                self.conversation.plain.send(turn, is_backlogged);
                // An answer may free a command that was waiting for it.
                self.conversation.answer_plain(turn) || has_more
            }
        };
        if self.conversation.is_broken {
            self.abandon();
        }
        if self.conversation.stopping.is_some() {
            self.end_stopping_turn(turn.now.time);
        }
        if self.conversation.redirections.as_ref().is_some_and(Redirections::is_stale) {
            self.end_stale_turn(turn.now.time, had_input);
        }
        self.end_turn(turn);
        has_more
    }

    #[cold]
    fn end_stale_turn(&mut self, now: Time, had_input: bool) {
        let input = self.input_state();
        self.conversation.redirections.iter_mut().for_each(|it| it.end_turn(now, had_input, input));
    }

    /// After `RESET`, it may still be owed the replies to commands that it was entitled to.
    #[cold]
    fn expire_stranger(&mut self, turn: &Turn) {
        let conversation = &mut self.conversation;
        let is_owed = !conversation.is_idle() || !conversation.output.bytes().is_empty();
        if conversation.has_given_password && is_owed {
            conversation.require_password(turn.config, turn.now.time);
        } else {
            self.abandon();
        }
    }

    /// Whether some whole command is unanswered. A client that is still writing one is not yet waiting.
    /// One whose command waits for data has asked for its silence.
    #[inline]
    fn is_owed(&self) -> bool {
        (!self.conversation.is_idle() || !self.is_starved) && !self.waits_for_data()
    }

    #[inline]
    fn waits_for_data(&self) -> bool {
        self.conversation.blocked.as_ref().is_some_and(|blocked| blocked.is_between_looks())
    }

    #[inline]
    fn resume_silence(&mut self, turn: &Turn) {
        let had_replies = self.has_read_backlog || !self.conversation.output.bytes().is_empty();
        self.conversation.silence.resume(turn, had_replies && !self.conversation.is_go_redis);
    }

    #[inline]
    fn pause_silence(&mut self, turn: &Turn) {
        let (has_replies, is_owed) = (!self.conversation.output.bytes().is_empty(), self.is_owed());
        self.conversation.silence.pause(
            turn,
            has_replies && !self.conversation.is_go_redis,
            is_owed,
        );
    }

    #[inline]
    fn begin_turn(&mut self, turn: &Turn) {
        self.resume_silence(turn);
        let (now, has_sent_all) = (turn.now.time, self.unsent().is_empty());
        (self.backlog_bytes, self.parked_until) = (turn.room.backlog_bytes, None);
        self.quiet_since = self.quiet_since.filter(|_| !has_sent_all).or(Some(now));
        if std::mem::take(&mut self.has_read_backlog) {
            let is_prompt = self.backlogged_at.take().is_none_or(|at| now < at + PROMPT_READ);
            // A command that may have been given up keeps the time by which that is known.
            let due = self.deadlines.next();
            let is_given_up = due.is_some_and(|due| self.conversation.may_be_given_up(due));
            if !(is_given_up || has_sent_all && is_prompt) {
                self.deadlines.restart();
                self.conversation.restart_unsent_run(turn);
            }
        }
        if self.waits_for_data() {
            self.deadlines.restart();
        }
        // The client has asked for the commands behind a chain to wait for its commit.
        if std::mem::take(&mut self.conversation.has_finished_chain)
            && !self.deadlines.next().is_some_and(|due| self.conversation.may_be_given_up(due))
        {
            self.deadlines.restart();
        }
        // If the next command is overdue, its client may have given up on those behind it too.
        if self.intake.reads_early() && self.deadlines.next().is_some_and(|due| due > now) {
            self.deadlines.restart_past(USUAL_READ_AHEAD_BYTES);
        }
        self.deadlines.note(self.input.bytes().len(), now, turn.config.op_timeout);
    }

    #[inline]
    fn end_turn(&mut self, turn: &Turn) {
        let is_backlogged = self.is_backlogged();
        self.backlogged_at = self.backlogged_at.or(Some(turn.now.time)).filter(|_| is_backlogged);
        if turn.lacks_room {
            self.parked_until = Some(turn.now.time + ROOM_POLL);
        }
        if self.input.bytes().is_empty() || self.conversation.is_over {
            self.intake.restart(self.conversation.is_idle());
        } else if !self.has_always_been_stranger() {
            self.review_intake(turn);
        }
        self.cork(turn.now.time);
        self.pause_silence(turn);
    }

    fn review_intake(&mut self, turn: &Turn) {
        let why = Hindrance {
            is_backlogged: self.is_backlogged(),
            is_blocked: self.conversation.blocked.is_some(),
            is_overdue: self.deadlines.next().is_some_and(|due| due <= turn.now.time),
            has_timed_out: self.conversation.plain.timeouts.is_recent(turn),
            may_resend: self.conversation.may_resend,
        };
        if let Some(kept_bytes) = self.intake.review(turn, self.input.bytes().len(), why) {
            while self.input.bytes().len() > kept_bytes && self.shed_next(false) {}
        }
    }

    /// Gives up all the input that it can, and any transaction or watches.
    #[cold]
    pub fn shed_all(&mut self) {
        if self.has_always_been_stranger() {
            return self.abandon();
        }
        while self.shed_next(true) {}
        if self.conversation.watched.take().is_some() {
            self.conversation.note_refused(Setup::Watch);
        }
        self.conversation.transaction.iter_mut().for_each(|transaction| transaction.shed());
    }

    /// Sheds the first command in the input, and returns whether there was one.
    #[cold]
    fn shed_next(&mut self, even_if_partial: bool) -> bool {
        self.try_shed(even_if_partial).unwrap_or_else(|error| {
            (self.input, self.parser, self.deadlines) = Default::default();
            self.shed.error = Some(error);
            false
        })
    }

    fn try_shed(&mut self, even_if_partial: bool) -> Result<bool, ProtocolError> {
        if !self.finish_skipping()? {
            return Ok(false);
        }
        let (input, may_be_repeat) = (self.input.bytes(), self.conversation.may_resend);
        let kind = |args: &[&[u8]], is_whole| Shed::of(args, is_whole, may_be_repeat);
        let whole = self.parser.parse(input, Limits::TRUSTED);
        let whole = whole.map(|args| args.map(|it| (!it.is_empty()).then(|| kind(&it, true))));
        let is_long = input.len() + self.parser.held_bytes() >= MIN_PARTIAL_SHED_BYTES;
        let shed = match whole {
            Ok(Some(shed)) => shed,
            Ok(None) if !(even_if_partial && is_long) => return Ok(false),
            Ok(None) | Err(ProtocolError::TooLarge) => match self.parser.first_args(input) {
                Some(args) => Some(kind(&args, false)),
                None => return Ok(false),
            },
            Err(error) => return Err(error),
        };
        shed.into_iter().for_each(|shed| self.shed.push(shed));
        let bytes = self.parser.finish();
        self.take_input(bytes);
        self.finish_skipping()?;
        Ok(true)
    }

    /// Passes over what has come of a command that is being skipped. Returns whether none is left.
    #[inline]
    fn finish_skipping(&mut self) -> Result<bool, ProtocolError> {
        if self.parser.is_skipping() {
            let skipped = self.parser.skip(self.input.bytes())?;
            self.take_input(skipped);
        }
        Ok(!self.parser.is_skipping())
    }

    #[inline]
    fn start_commands(&mut self, turn: &mut Turn) -> bool {
        while self.conversation.repeat_deferred(turn, self.is_backlogged()) {}
        while turn.work < COMMANDS_PER_TURN {
            if self.conversation.blocked.is_some()
                && self.conversation.tend_blocked(turn, self.presence())
            {
                return true;
            }
            let takes = self.conversation.takes_commands(turn) && !self.is_backlogged();
            if !takes || !self.run_next(turn) {
                return false;
            }
            turn.work += if self.conversation.is_idle() { LOCAL_COMMAND_WEIGHT } else { 1 };
        }
        true
    }

    fn presence(&self) -> Presence {
        match self.wants_input() {
            true => Presence::There,
            false if self.has_input_ended => Presence::Gone,
            false => Presence::Unknown,
        }
    }

    #[inline]
    fn cork(&mut self, now: Time) {
        let Conversation { port, session, plain, transaction, .. } = &self.conversation;
        // If its connection broke once `MULTI` was answered, a library would send the rest again
        // without it, and they would run singly.
        let may_resend = self.conversation.may_resend;
        let (is_mid_pipeline, since) = match (transaction, port) {
            (Some(transaction), _) if may_resend => (true, transaction.opened_at),
            (_, Port::Session) => (session.is_none() && !self.input.bytes().is_empty(), now),
            (_, Port::Fast) => {
                let arrived = *self.input_at.get_or_insert(now);
                (self.is_one_pipeline && plain.awaits_workers(), arrived)
            }
            (_, Port::Durable) => (false, now),
        };
        let is_worthwhile = (1..MAX_CORKED_BYTES).contains(&self.conversation.output.bytes().len());
        let until = self.corked_until.unwrap_or(since + MAX_CORK);
        self.corked_until = (is_mid_pipeline && is_worthwhile && now < until).then_some(until);
    }

    /// Returns whether there was a command, and it was started or answered.
    #[inline]
    fn run_next(&mut self, turn: &mut Turn) -> bool {
        let is_taken = self.try_next(turn).unwrap_or_else(|error| {
            self.conversation.end_with(error);
            false
        });
        self.conversation.file_reply(turn);
        is_taken
    }

    /// Whether the next command is large, and may still wait for room. If its time is up, it is shed.
    #[cold]
    fn waits_for_room(&mut self, turn: &mut Turn) -> bool {
        let input = self.input.bytes();
        let Some(due) = self.deadlines.next().filter(|_| !self.is_stranger()) else { return false };
        let is_whole = matches!(self.parser.parse(input, Limits::TRUSTED), Ok(Some(_)));
        let bytes = if is_whole { self.parser.parsed_bytes() } else { input.len() };
        if bytes + self.conversation.transaction_bytes() <= LARGE_INPUT_BYTES {
            return false;
        }
        let (now, timeout) = (turn.now.time, turn.config.op_timeout);
        if now < with_grace(due, *self.crowded_since.get_or_insert(now), timeout) {
            turn.lacks_room = true;
            return true;
        }
        self.conversation.plain.timeouts.note(turn, None);
        self.shed_next(true);
        false
    }

    #[inline]
    fn try_next(&mut self, turn: &mut Turn) -> Result<bool, ProtocolError> {
        if self.conversation.continue_run(turn) {
            return Ok(true);
        }
        let is_crowded = turn.core.request_bytes() >= MAX_REQUEST_BYTES_IN_FLIGHT
            || !turn.holdings.admits_large_commands();
        if is_crowded
            && self.shed.is_empty()
            && self.finish_skipping()?
            && self.waits_for_room(turn)
        {
            return Ok(false);
        }
        self.crowded_since = None;
        if !self.shed.is_empty() {
            let shed = self.shed.pop().ok_or_else(|| self.shed.error.expect("it is not empty"))?;
            self.conversation.refuse_shed(turn, shed);
            return Ok(true);
        }
        let is_at_command = self.finish_skipping()?;
        let Some(due) = self.deadlines.next().filter(|_| is_at_command) else {
            self.starve();
            return Ok(false);
        };
        turn.is_overdue = due <= turn.now.time;
        turn.may_be_given_up = self.conversation.may_be_given_up(due);
        turn.deadline = match turn.core.view() {
            Some(_) => with_grace(due, turn.now.time, turn.config.op_timeout),
            None => due,
        };
        let is_stranger = self.conversation.is_stranger();
        let limits = if is_stranger { Limits::STRANGER } else { Limits::TRUSTED };
        let execute = |args: &[&[u8]]| self.conversation.execute(turn, args);
        let step = match self.parser.parse_for(self.input.bytes(), limits, execute) {
            Ok(step) => step,
            Err(ProtocolError::TooLarge) if !is_stranger => {
                let args = self.parser.first_args(self.input.bytes()).unwrap_or_default();
                Some(self.conversation.refuse_large(&args))
            }
            Err(error) => return Err(error),
        };
        match step {
            None => self.starve(),
            Some(Step::NeedsView) if turn.core.view().is_some() => {
                self.parked_until = Some(turn.deadline.min(turn.now.time + CONFIRM_POLL));
            }
            Some(Step::NeedsView) => self.parked_until = Some(turn.deadline),
            Some(Step::Soon) => self.parked_until = Some(turn.now.time + CONFIRM_POLL),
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
                match self.input.bytes().is_empty() {
                    true => self.conversation.submit_last_run(turn, run),
                    false => self.conversation.submit_run(turn, run),
                }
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
        self.intake.note_started(bytes);
    }

    #[inline]
    fn take_input(&mut self, bytes: usize) {
        self.input.take(bytes);
        self.deadlines.take(bytes);
    }

    /// Adds the next command to `run`, if it has arrived and belongs there.
    #[inline]
    fn extend(&mut self, turn: &mut Turn, run: &mut Run) -> bool {
        let extend =
            |args: &[&[u8]]| self.conversation.check_rights(args).is_ok() && run.extend(turn, args);
        self.parser.parse_for(self.input.bytes(), Limits::TRUSTED, extend) == Ok(Some(true))
    }

    #[inline]
    pub fn unsent(&self) -> &[u8] {
        match self.conversation.output.bytes() {
            _ if self.corked_until.is_some() => &[],
            all => &all[..all.len().saturating_sub(self.withheld_bytes())],
        }
    }

    /// How much of the end of the output waits for the client to pause.
    #[inline]
    fn withheld_bytes(&self) -> usize {
        let Conversation { stopping, transaction, redirections, .. } = &self.conversation;
        let is_stopping =
            stopping.is_some() && transaction.is_none() && self.conversation.is_idle();
        let stale = redirections.as_ref().map_or(0, Redirections::withheld_bytes);
        stale.max(if is_stopping { HELD_BYTES } else { 0 })
    }

    /// A conversation that is over discards its input, so that a peer which is still writing can
    /// get as far as reading the last reply.
    #[inline]
    pub fn wants_input(&self) -> bool {
        let has_room = self.is_starved || self.intake.wants_more(self.input.bytes().len());
        !self.has_input_ended
            && self.abandoned_requests.is_none()
            && ((has_room && !self.shed.is_full()) || self.conversation.is_over)
    }

    #[inline]
    pub fn is_finished(&self) -> bool {
        let conversation = &self.conversation;
        let requests = || conversation.requests() + self.abandoned_requests.unwrap_or(0);
        let has_sent_all = || conversation.is_idle() && conversation.output.bytes().is_empty();
        conversation.is_over && has_sent_all() && requests() == 0 && conversation.blocked.is_none()
    }

    pub fn is_abandoned(&self) -> bool {
        self.abandoned_requests.is_some()
    }

    /// When it next needs a turn, even if nothing happens.
    #[inline]
    pub fn alarm(&self) -> Option<Time> {
        let Conversation { plain, stranger_until, .. } = &self.conversation;
        let alarms = [
            self.corked_until,
            self.parked_until,
            self.intake.alarm(),
            plain.alarm(),
            *stranger_until,
            self.conversation.blocked_alarm(),
            self.conversation.stopping.as_ref().and_then(|stopping| stopping.alarm()),
            self.conversation.redirections.as_ref().and_then(Redirections::alarm),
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
    pub fn neglected_for(&mut self, now: Time) -> Duration {
        if self.unsent().is_empty() {
            return Duration::ZERO;
        }
        now - *self.quiet_since.get_or_insert(now)
    }

    pub fn has_written_without_token(&self) -> bool {
        self.conversation.has_written_without_token
    }

    pub fn is_stranger(&self) -> bool {
        self.conversation.is_stranger()
    }

    pub fn has_always_been_stranger(&self) -> bool {
        self.is_stranger() && !self.conversation.has_given_password
    }

    pub fn peer(&self) -> SocketAddr {
        self.conversation.peer
    }

    #[inline]
    fn is_backlogged(&self) -> bool {
        let is_stranger = self.has_always_been_stranger();
        self.unsent().len() >= if is_stranger { Limits::STRANGER.bytes } else { self.backlog_bytes }
    }
}
