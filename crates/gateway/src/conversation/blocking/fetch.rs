//! One attempt by a blocking command to take something.
//!
//! With a token, a fetch is an ordinary token call, and its receipt makes it safe to repeat. Without one,
//! the reply may be the only copy of what was popped. So the gateway's client pursues such a fetch until
//! it knows whether it ran, and the reply is held until it is committed or rolled back.

use std::time::Duration;

use tidemark_client_core::{Answer, Call, Failure, Mode};
use tidemark_command::annex::Annex;
use tidemark_command::popped::{ClaimTerms, Popped};
use tidemark_command::reply::{Item, Reader};
use tidemark_command::{Command, Database, Route};
use tidemark_dpr::probe::planted;
use tidemark_dpr::{RanAt, Session, ShardId, Time, Version, WorldLine};
use tidemark_proto::{Intent, Pinned, WaiterId};

use super::{
    Blocked, FETCH_EVERY, HeldToken, LAST_FETCH_EVERY, MAX_OVERRUN, Progress, State, put_back,
};
use crate::command::{NotStarted, Port, Refusal, Start, Wait, encode};
use crate::conversation::Conversation;
use crate::conversation::cluster::admission::Applicant;
use crate::conversation::dispatch::Step;
use crate::queue::session_after;
use crate::thread::{Demand, Purpose, Turn};

/// How soon a fetch that needs a newer view, or room, is offered again: at first, and in an outage.
const OFFER_EVERY: [Duration; 2] = [Duration::from_millis(5), Duration::from_millis(100)];

/// Where an operation ran.
#[derive(Clone, Copy)]
pub struct Ran {
    worldline: WorldLine,
    at: RanAt,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Open,
    Committed,
    Lost,
    /// The cluster no longer knows how its world-line ended.
    Forgotten,
}

impl Ran {
    pub fn fate(self, turn: &Turn) -> Fate {
        let frontier = &turn.view().frontier;
        match frontier.cut_of(self.worldline) {
            None => Fate::Forgotten,
            Some(cut) if self.at.is_in(cut) => Fate::Committed,
            Some(_) if self.worldline == frontier.worldline => Fate::Open,
            Some(_) => Fate::Lost,
        }
    }

    /// A session whose operations survive only if this one does.
    pub fn session(self, now: Time) -> Session {
        session_after(self.worldline, Some(self.at), now)
    }
}

/// How far a pop has got in being [claimed](put_back).
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Claim {
    NotNeeded,
    Due,
    Sent,
    Won,
    /// The shard has put the elements back.
    Lost,
    Failed,
}

/// A request without a token, from when it is sent until nobody needs its result.
pub struct Fetch {
    pub waiter: WaiterId,
    pub shard: ShardId,
    reserved_bytes: usize,
    pub outcome: Option<Box<(Session, Result<Answer, Failure>)>>,
    /// When the latest wait for its commit ends.
    watched_until: Time,
    pub claim: Claim,
}

impl Fetch {
    pub fn new(waiter: WaiterId, shard: ShardId, reserved_bytes: usize) -> Fetch {
        Fetch {
            waiter,
            shard,
            reserved_bytes,
            outcome: None,
            watched_until: Time(0),
            claim: Claim::NotNeeded,
        }
    }

    /// Call it once the pop is committed. It is no use sooner, since the reply could not follow at once.
    fn send_claim(&mut self, turn: &mut Turn, database: Database) {
        let command = self.reply().and_then(|reply| Popped::decode(reply)?.claim(database));
        self.claim = command.zip(self.ran()).map_or(Claim::NotNeeded, |(command, pop)| {
            put_back::send_after(turn, pop, self, &command, None);
            Claim::Sent
        });
    }

    fn complete(&mut self, session: Session, result: Result<Answer, Failure>) {
        if self.claim != Claim::Sent {
            return self.outcome = Some(Box::new((session, result)));
        }
        self.claim = match result.as_ref().map(|answer| Reader::new(&answer.replies).next()) {
            Ok(Ok(Item::Int(1))) => Claim::Won,
            Ok(Ok(Item::Int(0))) => Claim::Lost,
            _ => Claim::Failed,
        };
    }

    pub fn reply(&self) -> Option<&[u8]> {
        Some(&self.outcome.as_ref()?.1.as_ref().ok()?.replies)
    }

    pub fn reply_bytes(&self) -> usize {
        self.reply().map_or(self.reserved_bytes, <[u8]>::len)
    }

    pub fn has_found(&self) -> bool {
        let first = self.reply().and_then(|reply| Reader::new(reply).next().ok());
        !matches!(first, None | Some(Item::Nil | Item::NilArray | Item::Error(_)))
    }

    pub fn ran(&self) -> Option<Ran> {
        let (session, result) = self.outcome.as_deref()?;
        Some(Ran { worldline: session.worldline(), at: result.as_ref().ok()?.at? })
    }

    /// The fate of its answer. While that is open, the connection will be woken when it may have changed.
    pub fn await_commit(&mut self, turn: &mut Turn, watches: &mut usize) -> Fate {
        let Some(ran) = self.ran() else { return Fate::Committed };
        let (fate, now) = (ran.fate(turn), turn.now.time);
        if fate == Fate::Open && self.watched_until <= now {
            (self.watched_until, *watches) = (now + turn.config.op_timeout, *watches + 1);
            let tag = turn.tag(Purpose::FetchCommit);
            turn.core.wait_committed(turn.now, ran.session(now), Some(self.watched_until), tag);
        }
        fate
    }
}

impl Blocked {
    /// The fetch has found nothing, and `body` is what the shard said.
    fn wait(&mut self, now: Time, (worldline, shard): (WorldLine, ShardId), body: &[u8]) {
        if let Some(Pinned { command, last_change }) = Pinned::decode(body) {
            self.command = command.to_vec();
            let at = RanAt::new(shard, last_change);
            self.pinned_at = (at.version != Version(0)).then_some(Ran { worldline, at });
        }
        self.fetch_again(match self.until {
            _ if self.head.intent == Intent::Finish => now + LAST_FETCH_EVERY,
            Some(until) => until.min(now + FETCH_EVERY),
            None => now + FETCH_EVERY,
        });
    }

    fn fetch_again(&mut self, until: Time) {
        (self.state, self.has_waited) = (State::Waiting { until }, true);
    }
}

impl Conversation {
    pub(super) fn fetch(&mut self, turn: &mut Turn) -> Progress {
        let (now, blocked) = (turn.now.time, self.blocked.as_mut().expect("the caller checked"));
        if blocked.until.is_some_and(|until| until <= now) {
            blocked.head.intent = Intent::Finish;
        }
        blocked.is_woken = false;
        let (encoded, token) = (blocked.command.clone(), blocked.token.clone());
        let (command, _) = Command::parse(&encoded).expect("it has been parsed before");
        let args: Vec<_> =
            [command.spec().name.as_bytes()].into_iter().chain(command.args()).collect();
        let due = now + turn.config.op_timeout;
        turn.deadline = blocked.last_moment().map_or(due, |last| last.min(due));
        (turn.is_overdue, turn.may_be_given_up) = (false, false);
        let outcome =
            self.check_rights(&args).map_err(NotStarted::Refused).and_then(|()| match &token {
                Some(HeldToken { is_retry, text, .. }) => {
                    self.start_token_call(turn, *is_retry, text, &args)
                }
                None => {
                    self.identity.check_database(self.database)?;
                    self.send_fetch(turn, &args)
                }
            });
        let blocked = self.blocked.as_mut().expect("it is still there");
        match outcome {
            Ok(_) if token.is_some() => blocked.state = State::FetchingWithToken { due },
            Ok(_) => {}
            Err(NotStarted::Waits(_)) => {
                blocked.has_waited |= blocked.due.is_none_or(|due| due <= now);
                let offer_at = now + OFFER_EVERY[usize::from(blocked.has_waited)];
                blocked.state = State::Starting { offer_at };
            }
            Err(NotStarted::Refused(refusal)) => {
                self.refuse(self.of_last_fetch(refusal));
                return Progress::Done;
            }
        }
        Progress::Waits
    }

    /// The connection keeps its session as it was, in case the fetch is rolled back before its reply.
    fn send_fetch(&mut self, turn: &mut Turn, args: &[&[u8]]) -> Start<Step> {
        let &Blocked { head, is_write, reply_bytes, lost_claims, .. } =
            self.blocked.as_deref().expect("the caller checked");
        let mut command = Vec::new();
        let route = encode(&mut command, self.database, args)?.route()?;
        if let Some(refusal) = self.refusal_if_halted(turn) {
            return Err(self.of_attempt(refusal, is_write).into());
        }
        let Some(view) = turn.core.view() else { return Err(NotStarted::Waits(Wait::ForView)) };
        let shard = turn.shard_for(route).expect("a blocking command has keys");
        let worldline = view.frontier.worldline;
        self.admit(turn, Applicant { slot: None, has_token: false })?;
        if let Route::Slot(slot) = route {
            self.hold_behind_redirection(turn, [slot])?;
        }
        Wait::Briefly.when(is_write && turn.awaits_hang_up)?;
        let demand = Demand {
            known_bytes: reply_bytes,
            expected_bytes: 0,
            ahead_of_turn: None,
            is_part: false,
        };
        let Some(grant) = turn.grant(demand) else { return Err(NotStarted::Waits(Wait::Briefly)) };
        turn.reserve(grant);
        self.client.note_write_if(is_write);
        let session = match self.port {
            Port::Session => self.session.clone().expect("nothing else is unanswered"),
            Port::Fast | Port::Durable => session_after(worldline, None, turn.now.time),
        };
        let (is_durable, is_pop) = (self.port == Port::Durable, put_back::is_pop(&command));
        let is_withheld = is_durable || (self.port == Port::Session && self.client.may_resend());
        if is_pop {
            let note = ClaimTerms { worldline: worldline.0, lost_claims }.encode();
            Annex::attach_pop_note(&mut command, if is_withheld { &note } else { &[] });
        }
        let commands = [head.to_bytes(), command].concat();
        let call = Call {
            shard,
            commands: &commands,
            // The client counts operations to report how many answered ones a rollback lost.
            operations: u32::from(!is_durable),
            mode: if is_durable && !is_write { Mode::Read } else { Mode::Plain },
            deadline: Some(turn.deadline),
        };
        let tag = turn.tag(Purpose::Fetch(head.waiter));
        turn.core.submit_for(turn.now, session, call, grant.limit, turn.origin(is_write), tag);
        if is_withheld {
            turn.core.note_withheld();
        }
        if is_durable && is_write {
            turn.core.expect_wait(shard);
        }
        let claim = if is_pop && is_withheld { Claim::Due } else { Claim::NotNeeded };
        let fetch = Fetch { claim, ..Fetch::new(head.waiter, shard, grant.reserved_bytes) };
        self.blocked.as_mut().expect("it is still there").state = State::Fetching(fetch);
        Ok(Step::Taken)
    }

    /// Only takes note, since the client may be found to have left before the connection's turn.
    #[cold]
    pub fn complete_fetch(
        &mut self,
        now: Time,
        waiter: WaiterId,
        session: Session,
        result: Result<Answer, Failure>,
    ) {
        // A client that has already stayed past its time has no timeout that must be forestalled.
        if let Some(blocked) = self.blocked.as_mut().filter(|it| !it.follows_write)
            && blocked.client_limit().is_some_and(|limit| limit <= now)
        {
            blocked.due = None;
        }
        if let Some(blocked) = &mut self.blocked
            && blocked.head.waiter == waiter
        {
            let due = blocked.due.filter(|&due| now < due);
            blocked.first_fetch_due = due.map(|due| due.max(now + MAX_OVERRUN));
        }
        let fetch = match self.blocked.as_deref_mut().map(|blocked| &mut blocked.state) {
            Some(State::Fetching(fetch)) if fetch.waiter == waiter => fetch,
            _ => self.leftovers.fetch_of(waiter),
        };
        fetch.complete(session, result);
    }

    /// Answers the command if its fetch allows that, or its time is up.
    pub(super) fn settle_fetch(&mut self, turn: &mut Turn) -> Progress {
        let (now, blocked) = (turn.now.time, self.blocked.as_mut().expect("the caller checked"));
        let is_late = blocked.last_moment().is_some_and(|at| at <= now);
        let State::Fetching(fetch) = &mut blocked.state else { unreachable!("the caller checked") };
        let awaits_commit = match self.port {
            Port::Durable => !planted("answer before the commit"),
            Port::Session => self.client.may_resend(),
            // A reply that is already known to be lost is not given.
            Port::Fast => fetch.ran().is_some_and(|ran| ran.fate(turn) != Fate::Open),
        };
        let fate = match fetch.outcome {
            None => Fate::Open,
            Some(_) if awaits_commit => fetch.await_commit(turn, &mut self.leftovers.watches),
            Some(_) => Fate::Committed,
        };
        if fate == Fate::Committed && fetch.claim == Claim::Due {
            fetch.send_claim(turn, self.database);
        }
        if fetch.claim == Claim::Lost {
            // A rollback may undo what the shard did, so this puts it back too, under another id.
            let waiter = turn.core.add_waiter(turn.id.0);
            turn.core.remove_waiter(waiter);
            let lost = Fetch { waiter, outcome: fetch.outcome.take(), ..*fetch };
            self.leftovers.add(turn, self.database, blocked.command.clone(), lost);
            blocked.lost_claims = blocked.lost_claims.saturating_add(1);
            blocked.fetch_again(now);
            return Progress::NeedsTurn;
        }
        let is_late = is_late || fetch.claim == Claim::Failed;
        let fate =
            if matches!(fetch.claim, Claim::Sent | Claim::Failed) { Fate::Open } else { fate };
        if fate == Fate::Committed && put_back::is_pop(&blocked.command) {
            self.leftovers.note_delivery(turn, self.database, fetch);
        }
        let Some(outcome) = fetch.outcome.take_if(|_| fate != Fate::Open) else {
            if !is_late {
                return Progress::Waits;
            }
            self.give_up_blocked();
            return Progress::Done;
        };
        let ((session, result), shard) = (*outcome, fetch.shard);
        blocked.state = State::Starting { offer_at: now };
        match result {
            Ok(_) if fate == Fate::Lost => blocked.fetch_again(now),
            Err(Failure::Blocked(body)) => blocked.wait(now, (session.worldline(), shard), &body),
            Err(Failure::TooLong(request)) => blocked.reply_bytes = request.reply_bytes(),
            Err(Failure::NotRun) => blocked.fetch_again(now),
            Err(Failure::InDoubt) if !blocked.is_write => blocked.fetch_again(now),
            result => {
                let result = if fate == Fate::Forgotten { Err(Failure::InDoubt) } else { result };
                self.answer_fetch(turn, session, result);
                return Progress::Done;
            }
        }
        Progress::NeedsTurn
    }

    fn answer_fetch(&mut self, turn: &Turn, mut session: Session, result: Result<Answer, Failure>) {
        let Answer { replies, .. } = match result {
            Ok(answer) => answer,
            Err(failure) => return self.fail_fetch(failure),
        };
        if self.port == Port::Session {
            session.catch_up(&turn.view().frontier);
            self.session = Some(session);
        }
        self.relay(&replies, 1);
    }

    fn fail_fetch(&mut self, failure: Failure) {
        let blocked = self.blocked.as_ref().expect("the caller checked");
        if self.port == Port::Session && blocked.token.is_none() {
            self.fail_data(failure, 1, blocked.is_write);
        } else {
            self.reply().error(Refusal::of_connection(failure));
        }
    }

    /// Its last moment has come. In a stop, it is left to be sent again elsewhere if that is safe.
    pub(super) fn give_up_blocked(&mut self) {
        let blocked = self.blocked.as_ref().expect("the caller checked");
        if blocked.is_passed_over && !blocked.follows_write {
            let may_have_run = matches!(blocked.state, State::Fetching(_));
            self.fail_fetch(if may_have_run { Failure::InDoubt } else { Failure::NotRun });
        } else if !blocked.follows_write
            && (!blocked.is_write || put_back::is_pop(&blocked.command))
        {
            self.end_if(true);
        } else if blocked.is_write || blocked.token.is_some() {
            self.fail_fetch(Failure::InDoubt);
        } else {
            self.fail_fetch(Failure::NotRun);
        }
    }

    /// What a command is told if its latest fetch, if any, was refused. Most refusals speak only for that one.
    #[cold]
    pub fn of_last_fetch(&self, refusal: Refusal) -> Refusal {
        match refusal {
            _ if !self.blocked.as_ref().is_some_and(|it| it.may_have_written) => refusal,
            // No attempt survives these.
            Refusal::Rollback(_) | Refusal::OutOfMemory => refusal,
            // The client repeats the call elsewhere, with the same token.
            Refusal::Moved { .. } | Refusal::OutOfTouch => refusal,
            _ => Refusal::InDoubt,
        }
    }

    /// Whether a token call was a fetch that has come to nothing, so that the command goes on.
    #[cold]
    pub fn outlasts_token_fetch(
        &mut self,
        turn: &Turn,
        asked: (WorldLine, ShardId),
        result: &Result<Answer, Failure>,
    ) -> bool {
        let (now, blocked) = (turn.now.time, self.blocked.as_mut().expect("the caller checked"));
        // A shard that doubts the token says so at once, and only the client may answer that with a retry.
        let has_timed_out = matches!(blocked.state, State::FetchingWithToken { due } if due <= now);
        match result {
            Err(Failure::Blocked(body)) => blocked.wait(now, asked, body),
            Err(Failure::NotRun) => blocked.fetch_again(now),
            Err(Failure::InDoubt) if has_timed_out => {
                blocked.may_have_written |= blocked.is_write;
                blocked.fetch_again(now);
            }
            Ok(_) if blocked.has_lost_pin(turn) => blocked.fetch_again(now),
            _ => return false,
        }
        true
    }
}
