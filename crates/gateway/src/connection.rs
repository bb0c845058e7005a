//! One connection's bytes: how far it may read ahead, and when its replies leave.
//!
//! Commands start in the order that they came. One that cannot start yet stays in the input, and
//! holds up all behind it.

mod closing;
mod contact;
mod direct;
mod dismissal;
mod leaving;
mod shedding;
mod starting;

use std::net::SocketAddr;
use std::time::Duration;

use tidemark_client_core::{Answer, Core, Failure};
use tidemark_command::{SubscriptionId, Topic};
use tidemark_dpr::{Frontier, Session, Time};
use tidemark_proto::Delivery;

pub use self::contact::Contact;
use self::leaving::Sightings;
use super::ConnectionId;
use super::buffer::Buffer;
use super::client_lines::State;
use super::conversation::Conversation;
use super::deadlines::Deadlines;
use super::fair_queue::{Flow, Load};
use super::intake::{Intake, ShedCommands, USUAL_READ_AHEAD_BYTES};
use super::limits::{Claimant, Holdings, LAST_INPUT_DELAY, ROOM_POLL, Room};
use super::port::Port;
use super::pubsub::NO_ROOM;
use super::refusal::Refusal;
use super::resp::{Limits, Parser};
use super::stopping::{HELD_BYTES, Pieces};
use super::topics::Topics;
use super::turn::{Purpose, Tag, Turn};

/// A client that takes a whole backlog this soon has not held up its own commands.
const PROMPT_READ: Duration = Duration::from_millis(50);
/// How long replies may wait for the rest of their pipeline, so as to share one write with it.
const MAX_CORK: Duration = Duration::from_millis(2);
const MAX_CORKED_BYTES: usize = 16 << 10;

pub struct Connection {
    input: Buffer,
    parser: Parser,
    deadlines: Deadlines,
    intake: Intake,
    shed: ShedCommands,
    pieces: Pieces,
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
    has_spoken: bool,
    has_input_ended: bool,
    /// It has been sent invalid RESP. Its input is discarded until its client hangs up.
    is_dismissed: bool,
    sightings: Sightings,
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
    pub flow: Flow,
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

    pub fn new(mut conversation: Conversation, now: Time) -> Connection {
        conversation.listing.state.opened_at = now;
        Connection {
            input: Buffer::default(),
            parser: Parser::default(),
            deadlines: Deadlines::default(),
            intake: Intake::default(),
            shed: ShedCommands::default(),
            pieces: Pieces::default(),
            backlog_bytes: Room::USUAL.backlog_bytes,
            backlogged_at: None,
            has_read_backlog: false,
            quiet_since: None,
            crowded_since: None,
            is_starved: true,
            has_spoken: false,
            has_input_ended: false,
            is_dismissed: false,
            sightings: Sightings::since(now),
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
    pub fn receive(&mut self, bytes: &[u8]) {
        if !self.conversation.is_over && !self.is_dismissed && self.shed.error.is_none() {
            let had_all_started = self.input.bytes().is_empty();
            let is_all_read = had_all_started && self.conversation.output.bytes().is_empty();
            let was_all_answered = is_all_read && !self.is_owed();
            let keeps_replies = self.conversation.library.keeps_replies;
            self.conversation.silence.note_input(bytes.len(), was_all_answered, keeps_replies);
            if let Some(client) = &mut self.conversation.cluster_client {
                client.is_turned_away &= !was_all_answered;
                client.random_picks.sole_piece_bytes = had_all_started.then_some(bytes.len());
            }
            self.has_spoken = true;
            self.sightings.note_input(bytes.len());
            self.pieces.note_input(bytes.len());
            if let Some(stopping) = &mut self.conversation.stopping {
                stopping.note_input(bytes.len());
            }
            self.conversation.blocked.iter_mut().for_each(|blocked| blocked.note_input());
            self.input.tail().extend_from_slice(bytes);
            (self.is_starved, self.quiet_since) = (false, None);
            (self.is_one_pipeline, self.input_at) = (self.conversation.is_idle(), None);
        }
    }

    pub fn speak_cluster(&mut self, address: SocketAddr) {
        self.conversation.cluster_client.get_or_insert_default().called = Some(address);
    }

    pub fn end_input(&mut self) {
        self.has_input_ended = true;
        self.conversation.silence.note_hang_up();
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
            // What was popped must be put back even then.
            Some(requests) if !matches!(purpose, Purpose::Look(_) | Purpose::LookCommit) => {
                *requests -= 1
            }
            _ => self.conversation.complete(turn, purpose, session, result),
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

    pub fn keeps_sharded_subscriptions(&self) -> bool {
        self.conversation.keeps_sharded_subscriptions()
    }

    pub fn end_sharded_subscription(&mut self, name: &[u8]) {
        self.conversation.end_sharded_subscription(name);
    }

    /// Closes it once the commands that have started are answered.
    pub fn end_subscriber(&mut self) {
        (self.conversation.subscriber, self.conversation.is_over) = (None, true);
    }

    /// As [`Conversation::refuse_subscription`]. If that is too late, it is told why it ends.
    pub fn refuse_subscription(
        &mut self,
        topics: &mut Topics,
        own: ConnectionId,
        id: SubscriptionId,
    ) {
        if !self.conversation.refuse_subscription(topics, own, id) {
            topics.remove_all(own);
            self.end_subscriber();
            if self.conversation.is_idle() {
                self.conversation.reply().error(Refusal::other(NO_ROOM));
            }
        }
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
        self.review_patience(turn);
        self.begin_turn(turn);
        self.conversation.release_confirmed(turn);
        if !self.conversation.leftovers.is_empty() {
            self.conversation.leftovers.tend(turn);
        }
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
                if self.conversation.halt.is_some() {
                    self.dismiss_if_safe(turn.now.time);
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
        if turn.is_drained {
            self.retire(turn.now.time);
        }
        if self.conversation.stopping.is_some() {
            self.end_stopping_turn(turn.now.time);
        }
        if !self.conversation.listing.is_current {
            self.conversation.update_listing(turn);
        }
        let has_removals = self.conversation.review_records(turn, self.is_abandoned());
        self.end_turn(turn);
        has_more || has_removals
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
        let is_busy = !self.conversation.is_idle() || self.conversation.blocked.is_some();
        (is_busy || !self.is_starved) && !self.waits_for_data()
    }

    #[inline]
    fn waits_for_data(&self) -> bool {
        self.conversation.blocked.as_ref().is_some_and(|blocked| blocked.has_waited())
    }

    #[inline]
    fn resume_silence(&mut self, turn: &Turn) {
        self.conversation.silence.is_forsaken |= self.is_forsaken(turn.gaps, turn.now.time);
        let had_replies = self.has_read_backlog || !self.conversation.output.bytes().is_empty();
        let had_replies = had_replies && !self.conversation.library.is_go_redis;
        let is_patient = self.conversation.is_patient();
        self.conversation.silence.resume(turn, had_replies, is_patient);
    }

    #[inline]
    fn pause_silence(&mut self, turn: &Turn) {
        let (has_replies, is_owed) = (!self.conversation.output.bytes().is_empty(), self.is_owed());
        self.conversation.silence.pause(
            turn,
            has_replies && !self.conversation.library.is_go_redis,
            is_owed,
        );
    }

    #[inline]
    fn begin_turn(&mut self, turn: &Turn) {
        self.resume_silence(turn);
        let (now, has_sent_all) = (turn.now.time, self.unsent().is_empty());
        self.pieces.begin_turn(now);
        self.input_at.get_or_insert(now);
        self.conversation.listing.input_bytes = (self.input.bytes().len(), self.input.free_bytes());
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
        // To read far ahead for all that queue would only move the flood into memory.
        let is_paced =
            self.flow.is_held(turn.share) && !self.conversation.library.times_whole_write;
        if self.input.bytes().is_empty() || self.conversation.is_over || is_paced {
            self.intake.restart(turn, self.conversation.is_idle());
        } else if !self.has_always_been_stranger() {
            self.review_intake(turn);
        }
        self.renew_patience(turn);
        self.cork(turn.now.time);
        let queued = self.conversation.transaction.as_ref().map(|it| it.queued());
        let state =
            State::new(self.input_at.unwrap_or(turn.now.time), queued, self.waits_for_data());
        self.conversation.listing.state.write(state);
        self.pause_silence(turn);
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

    #[inline]
    fn take_input(&mut self, bytes: usize) {
        self.input.take(bytes);
        self.deadlines.take(bytes);
        self.sightings.awaited_since = None;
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
        let Conversation { stopping, transaction, .. } = &self.conversation;
        let is_stopping = stopping.as_ref().is_some_and(|it| it.holds_replies())
            && transaction.is_none()
            && self.conversation.is_idle();
        if is_stopping { HELD_BYTES } else { 0 }
    }

    /// A conversation that is over discards its input, so that a peer which is still writing can
    /// get as far as reading the last reply.
    #[inline]
    pub fn wants_input(&self) -> bool {
        let unread = self.input.bytes().len();
        let has_room =
            self.is_starved || self.intake.wants_more(unread) || self.sightings.wants_more(unread);
        !self.has_input_ended
            && self.abandoned_requests.is_none()
            && ((has_room && !self.shed.is_full()) || self.conversation.is_over)
    }

    /// Whether it is read to let its client finish a write, or to find a hang-up.
    #[inline]
    pub fn reads_far(&self) -> bool {
        self.intake.wants_more(USUAL_READ_AHEAD_BYTES) || self.sightings.wants_more(0)
    }

    #[inline]
    pub fn is_finished(&self) -> bool {
        let conversation = &self.conversation;
        let requests = || conversation.requests() + self.abandoned_requests.unwrap_or(0);
        let has_sent_all = || conversation.is_idle() && conversation.output.bytes().is_empty();
        let has_looks = || conversation.blocked.is_some() || !conversation.leftovers.is_empty();
        conversation.is_over && has_sent_all() && requests() == 0 && !has_looks()
    }

    #[inline]
    pub fn load(&mut self, core: &Core<Tag>) -> Load {
        let Conversation { outbox, plain, .. } = &mut self.conversation;
        let commands = outbox.load() + plain.load();
        let mut oldest = || outbox.first_shard().or_else(|| plain.first_shard());
        Load {
            commands,
            is_stuck: commands > 0 && oldest().is_some_and(|it| core.server_of(it).is_none()),
        }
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
            self.conversation.subscriber.as_ref().and_then(|subscriber| subscriber.alarm()),
            self.conversation.blocked_alarm(),
            self.conversation.leftovers.alarm(),
            self.conversation.stopping.as_ref().and_then(|stopping| stopping.alarm()),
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

    #[inline]
    pub fn claimant(&self, now: Time, full_since: Option<Time>) -> Claimant {
        match full_since {
            _ if !self.has_written_without_token() => Claimant::Reader,
            Some(since) if self.input_at.unwrap_or(now) >= since + LAST_INPUT_DELAY => {
                Claimant::ActiveWriter
            }
            _ => Claimant::Writer,
        }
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
