//! The `SESSION` commands.
//!
//! `DO` and `RETRY` are *token calls*: a token's session is unpacked, lent to the client for one
//! request, and packed again. `INFO`, `WAIT` and `ACK` are *inquiries*, answered from the view.
//!
//! A view may lag another gateway's, and a token may have been there. So "all of it is committed"
//! can be said from any view, but "only this much" needs one that was confirmed after the question
//! came. A connection's own session has met no other gateway, and this one's view never goes back.

use std::time::Duration;

use tidemark_client_core::{Answer, Failure, Mode, TokenAge};
use tidemark_command::Database;
use tidemark_dpr::probe::planted;
use tidemark_dpr::{AckError, Session, SessionId, ShardId, Standing, Time, WorldLine};
use tidemark_proto::{BadToken, Basis, EraId, Release, Token};

use super::catalog::Verb;
use super::chain::{is_whole_word, read_whole};
use super::cluster::{Applicant, slot_for_clients};
use super::conversation::{Conversation, Dispatch, Pending};
use super::data::{Transaction, encode, shard_for};
use super::deadlines::with_grace;
use super::keyword::{Keyword, integer};
use super::port::Port;
use super::refusal::Refusal;
use super::resp::Writer;
use super::scripts::runs_scripts;
use super::turn::{Step, Turn};

/// How long past its limit a `WAIT` may spend on confirming its figure.
const WAIT_GRACE: Duration = Duration::from_secs(1);

pub struct TokenCall {
    is_retry: bool,
    pub basis: Basis,
    shard: ShardId,
    /// Where it leaves a receipt, if it is a write.
    writes: Option<ShardId>,
    /// The client keeps the command until it is answered.
    command_bytes: usize,
}

impl TokenCall {
    #[inline]
    pub fn held_bytes(&self) -> usize {
        self.command_bytes
    }
}

/// A confirmation of the view that was asked for because it lacked a token's era.
#[derive(Clone, Copy)]
pub struct Confirming {
    era: EraId,
    number: u64,
    deadline: Time,
}

#[derive(Clone, Copy)]
pub struct Inquiry {
    question: Question,
    holder: Holder,
    stage: Stage,
    last_moment: Time,
}

#[derive(Clone, Copy)]
enum Question {
    Info,
    /// It waits `until` its limit, and is `due` to be answered a timeout later, counted from its arrival.
    Wait {
        until: Time,
        due: Time,
    },
    Ack(WorldLine),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Holder {
    Connection,
    Token { receipt: Option<(ShardId, u64)>, basis: Basis },
}

/// What has been tried so far. It only moves forward, so an inquiry always ends.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Asked,
    Waited,
    Confirmed,
    Unconfirmable,
}

enum Verdict {
    Answer,
    Wait { until: Time },
    Confirm,
    Refuse(Failure),
    NotRolledBack(WorldLine),
}

impl Inquiry {
    fn judge(self, session: &mut Session, turn: &Turn) -> Verdict {
        let frontier = &turn.view().frontier;
        // The view included it when it came, but may have lagged, and joined a snapshot since.
        if matches!(self.holder, Holder::Token { basis, .. } if turn.core.lacks(basis.point)) {
            return Verdict::Refuse(Failure::OtherHistory);
        }
        let is_confirmed = self.stage == Stage::Confirmed;
        if let Question::Ack(worldline) = self.question {
            return match session.acknowledge(worldline, frontier) {
                Ok(()) => Verdict::Answer,
                Err(AckError::Expired) => Verdict::Refuse(Failure::Expired),
                Err(AckError::Undecided) => Verdict::Confirm,
                Err(_) if worldline > frontier.worldline && !is_confirmed => Verdict::Confirm,
                Err(AckError::WrongWorldLine(_)) => Verdict::NotRolledBack(worldline),
            };
        }
        let is_sure = is_confirmed
            || self.holder == Holder::Connection
            || planted("answer INFO from a stale view");
        match (session.catch_up(frontier), self.question) {
            (Standing::Lost(rollback), _) => Verdict::Refuse(Failure::Lost(rollback)),
            (Standing::Expired, _) => Verdict::Refuse(Failure::Expired),
            (Standing::Current, _) if session.committed() == session.issued() => Verdict::Answer,
            (_, Question::Wait { until, .. })
                if self.stage == Stage::Asked && turn.now.time < until =>
            {
                Verdict::Wait { until }
            }
            (Standing::Current, _) if is_sure => Verdict::Answer,
            (Standing::Current | Standing::Undecided, _) => Verdict::Confirm,
        }
    }
}

impl Conversation {
    pub fn session_command(&mut self, turn: &mut Turn, args: &[&[u8]]) -> Result<Step, Refusal> {
        let [subcommand, args @ ..] = args else { return Err(Refusal::arity("session")) };
        if !self.withheld.is_empty() {
            return Ok(Step::Later);
        }
        let (question, token) = match (Keyword::of(subcommand).bytes(), args) {
            (b"DO", [token, _, ..]) => {
                return self.start_token_call(turn, false, token, &args[1..]);
            }
            (b"RETRY", [token, _, ..]) => {
                return self.start_token_call(turn, true, token, &args[1..]);
            }
            (b"NEW", []) => return self.new_token(turn),
            (b"WAIT", [limit]) if self.port != Port::Session => {
                return self.wait_without_token(limit);
            }
            (b"BEGIN" | b"INFO" | b"RESET", []) | (b"ACK", [_]) if self.port != Port::Session => {
                return Err(Refusal::NoSession(self.ports));
            }
            (b"BEGIN", []) => {
                self.may_resend = false;
                self.reply().ok();
                return Ok(Step::Taken);
            }
            (b"RESET", []) => {
                (self.session, self.halt) = (Some(turn.core.new_session()), None);
                // A `WATCH` may be what halted it.
                self.watched.iter_mut().for_each(|watched| watched.invalidate());
                self.reply().ok();
                return Ok(Step::Taken);
            }
            (b"INFO", [] | [_]) => (Question::Info, args.first()),
            (b"WAIT", [limit] | [limit, _]) => {
                let limit = Duration::from_millis(integer(limit)?);
                // If it was sent again, it would pass for a wait on the session that wrote.
                self.require_session_if(args.len() == 1)?;
                self.note_wait();
                let (until, due) = (turn.now.time + limit, turn.deadline + limit);
                (Question::Wait { until, due }, args.get(1))
            }
            (b"ACK", [worldline] | [worldline, _]) => {
                (Question::Ack(WorldLine(integer(worldline)?)), args.get(1))
            }
            (b"DO", _) => return Err(Refusal::arity("session|do")),
            (b"RETRY", _) => return Err(Refusal::arity("session|retry")),
            (b"NEW", _) => return Err(Refusal::arity("session|new")),
            (b"BEGIN", _) => return Err(Refusal::arity("session|begin")),
            (b"RESET", _) => return Err(Refusal::arity("session|reset")),
            (b"INFO", _) => return Err(Refusal::arity("session|info")),
            (b"WAIT", _) => return Err(Refusal::arity("session|wait")),
            (b"ACK", _) => return Err(Refusal::arity("session|ack")),
            _ => return Err(Refusal::subcommand("SESSION", subcommand)),
        };
        if !self.plain.is_empty() || (token.is_none() && !self.outbox.is_empty()) {
            return Ok(Step::Later);
        }
        if let (Question::Wait { .. }, None) = (question, token)
            && let Some(refusal) = self.refusal_if_halted(turn)
        {
            return Err(refusal);
        }
        if let Some(outcome) = turn.without_view(Refusal::CannotKnow) {
            return outcome;
        }
        let mut token = token.map(|&text| decode(turn, text));
        if let Some(token) = &mut token
            && self.awaits_view(turn, token, Refusal::CannotKnow)
        {
            return Ok(Step::NeedsView);
        }
        let (session, holder) = match token.transpose()? {
            Some(Token { session, receipt, basis, .. }) => {
                (session, Holder::Token { receipt, basis })
            }
            None => (self.take_session(), Holder::Connection),
        };
        if self.outbox.is_running(session.id()) {
            return Ok(Step::Later);
        }
        if let (Question::Ack(_), Holder::Token { .. }) = (question, holder)
            && let Some(outcome) = unfit_to_make_token(turn)
        {
            return outcome;
        }
        let last_moment = self.last_moment(turn, self.is_first());
        self.pursue(turn, session, Inquiry { question, holder, stage: Stage::Asked, last_moment });
        Ok(Step::Taken)
    }

    /// `SESSION DO token EXEC` ends a transaction, and runs it in the token's session.
    pub fn session_in_transaction(
        &mut self,
        turn: &mut Turn,
        args: &[&[u8]],
    ) -> Result<Step, Refusal> {
        match args {
            [subcommand, _, exec]
                if matches!(Keyword::of(subcommand).bytes(), b"DO" | b"RETRY")
                    && Verb::named(exec) == Some(Verb::Exec) =>
            {
                if self.may_resend {
                    return Err(Refusal::other(
                        "EXEC with a token needs SESSION BEGIN, since a client may part its commands; \
                         send one command, as in SESSION DO token TRANSACTION 2 INCR a 2 GET a, \
                         or SESSION DO token CHAIN",
                    ));
                }
                self.session_command(turn, args)
            }
            _ => Err(Refusal::other("Command not allowed inside a transaction")),
        }
    }

    /// Turns a token that has expired, or is from another history, into a refusal. This view may lag
    /// too far to tell, and is then confirmed first. Returns whether that is still under way.
    #[inline(always)]
    fn awaits_view(
        &mut self,
        turn: &mut Turn,
        token: &mut Result<Token, Refusal>,
        too_late: Refusal,
    ) -> bool {
        let age = token.as_ref().map(|it| turn.core.token_age(turn.now, it.made, Duration::ZERO));
        let held = self.blocked.as_mut().and_then(|blocked| blocked.token.as_mut());
        held.into_iter().for_each(|held| held.has_expired = age == Ok(TokenAge::Expired));
        match age {
            // It was good when its command came, and has not been idle since.
            _ if self.blocked.is_some() => {}
            Ok(TokenAge::Expired) => *token = Err(BadToken::Expired.into()),
            Ok(TokenAge::InDoubt) => {
                *token = Err(too_late);
                return !turn.is_overdue;
            }
            Ok(TokenAge::Good) | Err(_) => {}
        }
        let point = token.as_ref().ok().map(|token| token.basis.point);
        let Some(point) = point.filter(|&it| !turn.view().eras.include(it)) else { return false };
        self.confirming.take_if(|it| it.era != point.era);
        let Confirming { number, deadline, .. } =
            *self.confirming.get_or_insert_with(|| Confirming {
                era: point.era,
                number: turn.core.ask_to_confirm(),
                deadline: turn.deadline,
            });
        if turn.core.is_confirmed(number) {
            *token = Err(BadToken::OtherHistory.into());
        } else if turn.now.time >= deadline {
            (*token, self.confirming) = (Err(too_late), None);
        }
        token.is_ok()
    }

    fn new_token(&mut self, turn: &mut Turn) -> Result<Step, Refusal> {
        if let Some(outcome) = turn.without_view(Refusal::CannotKnow) {
            return outcome;
        }
        if let Some(outcome) = unfit_to_make_token(turn) {
            return outcome;
        }
        let mut session = Session::new(turn.core.new_session().id().shortened());
        // The default point is of the first era, which a cluster that has been rewound lacks.
        let mut basis = Basis::default();
        (basis.point, basis.database) = (turn.core.point(), self.database);
        write_token(turn, &mut session, None, basis, &mut self.reply());
        Ok(Step::Taken)
    }

    pub fn start_token_call(
        &mut self,
        turn: &mut Turn,
        is_retry: bool,
        text: &[u8],
        args: &[&[u8]],
    ) -> Result<Step, Refusal> {
        if let Some(outcome) = turn.without_view(Refusal::InDoubt) {
            return outcome;
        }
        let mut token = decode(turn, text);
        if self.awaits_view(turn, &mut token, Refusal::InDoubt) {
            return Ok(Step::NeedsView);
        }
        if token.is_ok() && !turn.core.may_make_token(turn.now) {
            if !turn.is_overdue {
                return Ok(Step::NeedsView);
            }
            token = Err(Refusal::InDoubt);
        }
        let is_busy = |token: &Token| self.outbox.is_running(token.session.id());
        if !self.plain.is_empty() || token.as_ref().is_ok_and(is_busy) {
            return Ok(Step::Later);
        }
        let mut transaction = self.transaction.take();
        // A token is too large to move cheaply.
        let token = match token {
            Ok(ref mut token) => token,
            Err(refusal) => return Err(refusal),
        };
        let database = token.basis.database;
        if is_whole_word(args[0]) {
            transaction = Some(Box::new(read_whole(turn.now.time, database, args)?));
        }
        let verb = Verb::named(args[0]);
        if verb == Some(Verb::Blocking)
            && let Some(step) = self.block(turn, Some((is_retry, text)), args)?
        {
            return Ok(step);
        }
        let (shard, slot, is_write) = match transaction {
            Some(chain) if chain.is_chain() => (chain.encode_chain(turn, database)?, None, true),
            _ => encode_token_call(self, turn, database, transaction.as_deref(), (verb, args))?,
        };
        if let Some(outcome) = self.admit(turn, Applicant { slot, has_token: true }) {
            return outcome;
        }
        if self.plain.timeouts.rules_out(shard, turn.overdue_at()) {
            return Err(if is_retry || is_write { Refusal::InDoubt } else { Refusal::NotRun });
        }
        self.submit_token_call(turn, token, shard, is_retry, is_write);
        Ok(Step::Taken)
    }

    /// The command is in the turn's scratch.
    #[inline(always)]
    pub fn submit_token_call(
        &mut self,
        turn: &mut Turn,
        token: &mut Token,
        shard: ShardId,
        is_retry: bool,
        is_write: bool,
    ) {
        self.has_written_with_token |= is_write;
        let (writes, command_bytes) = (is_write.then_some(shard), turn.scratch.len());
        let token_call = TokenCall { is_retry, basis: token.basis, shard, writes, command_bytes };
        let Token { ref mut session, stamp, receipt, .. } = *token;
        let made_in = session.worldline();
        release_receipt(turn, receipt, session, token_call.writes);
        let session = std::mem::replace(session, Session::new(SessionId::NONE));
        let mode = if token_call.is_retry {
            Mode::Retry { stamp }
        } else {
            Mode::Token { stamp, made_in }
        };
        let to = Dispatch { shard, operations: 1, mode, deadline: turn.deadline };
        self.submit(turn, session, to, Pending::TokenCall(token_call));
    }

    pub fn finish_token_call(
        &mut self,
        turn: &mut Turn,
        mut session: Session,
        token_call: TokenCall,
        result: Result<Answer, Failure>,
    ) {
        if self.blocked.is_some()
            && self.outlasts_token_look(turn, (session.worldline(), token_call.shard), &result)
        {
            if let Err(Failure::Blocked(_)) = result {
                self.renew_held_token(turn, &mut session, token_call.basis);
            }
            return;
        }
        match result {
            Ok(answer) => {
                self.begin_token_reply(turn, &mut session, token_call.writes, token_call.basis);
                self.relay(&answer.replies, 1);
            }
            Err(failure) => {
                if matches!(failure, Failure::NotRun | Failure::InDoubt) {
                    self.plain.timeouts.note(turn, Some(token_call.shard));
                }
                let refusal = match (token_call.is_retry, token_call.writes) {
                    (true, _) => Refusal::of_retry,
                    (false, Some(_)) => Refusal::of_token_write,
                    (false, None) => Refusal::of_token,
                };
                let refusal = self.of_last_look(refusal(failure));
                self.reply().error(refusal);
            }
        }
    }

    /// A shard would soon refuse the stamp of a token that has expired. It has just said that the
    /// command has not run, and no other attempt can start any more, so a new token can take over.
    #[cold]
    fn renew_held_token(&mut self, turn: &Turn, session: &mut Session, basis: Basis) {
        let held = self.blocked.as_mut().and_then(|blocked| blocked.token.as_mut());
        if let Some(held) = held.filter(|held| held.has_expired) {
            make_token(turn, session, None, basis, |text| held.text = text.to_vec());
        }
    }

    /// Writes all of a token call's answer but the command's own reply. `writes` is where it left a receipt.
    #[inline]
    pub fn begin_token_reply(
        &mut self,
        turn: &Turn,
        session: &mut Session,
        writes: Option<ShardId>,
        basis: Basis,
    ) -> usize {
        let receipt = writes.map(|shard| (shard, session.issued()));
        write_token(turn, session, receipt, basis, self.reply().array(2))
    }

    /// However the wait or the confirmation ended, the view now shows why.
    pub fn resume_inquiry(
        &mut self,
        turn: &mut Turn,
        session: Session,
        mut inquiry: Inquiry,
        result: Result<Answer, Failure>,
    ) {
        if inquiry.stage == Stage::Confirmed && result == Err(Failure::NotRun) {
            inquiry.stage = Stage::Unconfirmable;
        }
        self.pursue(turn, session, inquiry);
    }

    fn pursue(&mut self, turn: &mut Turn, mut session: Session, inquiry: Inquiry) {
        let is_own = inquiry.holder == Holder::Connection;
        let outcome = match inquiry.judge(&mut session, turn) {
            Verdict::Wait { until } => {
                let until = until.min(inquiry.last_moment);
                let inquiry = Inquiry { stage: Stage::Waited, ..inquiry };
                let tag = self.suspend(turn, &session, Pending::Inquiry(inquiry));
                return turn.core.wait_committed(turn.now, session, Some(until), tag);
            }
            Verdict::Confirm if turn.now.time >= inquiry.last_moment => Err(Refusal::CannotKnow),
            Verdict::Confirm if inquiry.stage < Stage::Confirmed => {
                let deadline = match inquiry.question {
                    // Neither a pause nor a wait for the first view starts its timeout afresh.
                    Question::Wait { due, .. } => {
                        let now = turn.now.time;
                        with_grace(due, now, turn.config.op_timeout).min(now + WAIT_GRACE)
                    }
                    _ => turn.deadline,
                };
                let deadline = deadline.min(inquiry.last_moment);
                let inquiry = Inquiry { stage: Stage::Confirmed, ..inquiry };
                let tag = self.suspend(turn, &session, Pending::Inquiry(inquiry));
                return turn.core.confirm(turn.now, session, Some(deadline), tag);
            }
            Verdict::Answer => Ok(()),
            Verdict::Confirm => Err(Refusal::CannotKnow),
            Verdict::Refuse(Failure::Lost(rollback)) => {
                turn.core.count_told(rollback, &session);
                Err(rollback.into())
            }
            Verdict::Refuse(failure) if is_own => Err(Refusal::of_connection(failure)),
            Verdict::Refuse(failure) => Err(Refusal::of_token(failure)),
            Verdict::NotRolledBack(worldline) => {
                Err(Refusal::other(AckError::WrongWorldLine(worldline).to_string()))
            }
        };
        match outcome {
            Ok(()) => self.answer(turn, &session, inquiry),
            Err(refusal) => _ = self.reply().error(refusal),
        }
        if is_own {
            self.session = Some(session);
        }
    }

    fn answer(&mut self, turn: &Turn, session: &Session, inquiry: Inquiry) {
        let mut reply = self.reply();
        match (inquiry.question, inquiry.holder) {
            (Question::Info, _) => {
                reply.map(3).bulk("worldline").int(session.worldline().0);
                reply.bulk("issued").int(session.issued());
                reply.bulk("committed").int(session.committed())
            }
            (Question::Wait { .. }, _) => reply.int(session.committed()),
            (Question::Ack(_), Holder::Connection) => reply.ok(),
            (Question::Ack(_), Holder::Token { receipt, basis }) => {
                // A lost write's receipt was undone with it, and its number will be used again.
                let receipt = receipt.filter(|&(_, number)| number <= session.issued());
                write_token(turn, &mut session.clone(), receipt, basis, &mut reply);
                &mut reply
            }
        };
    }
}

/// Makes the turn's scratch the request. Gives its shard, its slot for cluster clients, and whether it is a write.
#[inline]
fn encode_token_call(
    conversation: &mut Conversation,
    turn: &mut Turn,
    database: Database,
    transaction: Option<&Transaction>,
    (verb, args): (Option<Verb>, &[&[u8]]),
) -> Result<(ShardId, Option<u16>, bool), Refusal> {
    turn.scratch.clear();
    let mut command = match (transaction, verb) {
        (Some(transaction), _) if transaction.watched.is_some() => {
            return Err(Refusal::WatchedWithToken);
        }
        (Some(transaction), _) => transaction.encode(turn.scratch, database)?,
        (
            None,
            None | Some(Verb::Ping | Verb::Echo | Verb::Time | Verb::Blocking | Verb::Publish),
        ) => encode(turn.scratch, database, args)?,
        // A stock client repeats only what was unanswered, so the whole may have run before.
        (None, Some(Verb::Exec)) if args.len() == 1 => return Err(Refusal::InDoubt),
        (None, Some(_)) => return Err(Refusal::other("a session runs only data commands")),
    };
    if runs_scripts(command) {
        command = conversation.annex(turn.sources, turn.scratch)?;
    }
    let (route, is_write) = (command.route()?, command.is_write());
    let slot = slot_for_clients(command, database, route);
    let cluster_wide = || Refusal::other("a cluster-wide command cannot be run with a token");
    Ok((shard_for(route, turn.view()).ok_or_else(cluster_wide)?, slot, is_write))
}

/// A token shows that the reply to its last write arrived. A write to the same shard replaces that
/// receipt anyway.
#[inline]
pub fn release_receipt(
    turn: &mut Turn,
    receipt: Option<(ShardId, u64)>,
    session: &mut Session,
    writes: Option<ShardId>,
) {
    if let Some((shard, number)) = receipt.filter(|&(shard, _)| Some(shard) != writes)
        && session.catch_up(&turn.view().frontier) == Standing::Current
    {
        let (worldline, session) = (session.worldline(), session.id());
        turn.core.release(Release { worldline, shard, session, number });
    }
}

/// Whether the view is enough to accept this token and to make the next.
#[inline]
pub fn is_ready(turn: &Turn, token: &Token) -> bool {
    turn.core.token_age(turn.now, token.made, Duration::ZERO) == TokenAge::Good
        && turn.view().eras.include(token.basis.point)
        && turn.core.may_make_token(turn.now)
}

#[inline]
fn decode(turn: &Turn, text: &[u8]) -> Result<Token, Refusal> {
    Ok(Token::decode(text, &turn.view().token_key, turn.now)?)
}

/// `NEW` and `ACK` give a token without asking a shard, so they wait until it would be a sound one.
fn unfit_to_make_token(turn: &Turn) -> Option<Result<Step, Refusal>> {
    let outcome = || if turn.is_overdue { Err(Refusal::CannotKnow) } else { Ok(Step::NeedsView) };
    (!turn.core.may_make_token(turn.now)).then(outcome)
}

/// Returns the length of its text.
fn write_token(
    turn: &Turn,
    session: &mut Session,
    receipt: Option<(ShardId, u64)>,
    basis: Basis,
    out: &mut Writer,
) -> usize {
    let mut bytes = 0;
    make_token(turn, session, receipt, basis, |text| {
        out.bulk(text);
        bytes = text.len();
    });
    bytes
}

/// Catching up first keeps the token short, and carries what this gateway knows to the next.
#[inline]
fn make_token(
    turn: &Turn,
    session: &mut Session,
    receipt: Option<(ShardId, u64)>,
    mut basis: Basis,
    reader: impl FnOnce(&[u8]),
) {
    let view = turn.view();
    basis.point = turn.core.furthest(Some(basis.point));
    if !turn.core.lacks(basis.point) {
        session.catch_up(&view.frontier);
    }
    turn.core.age_for_token(turn.now, session);
    let (stamp_and_date, key) =
        ((turn.core.stamp(), turn.core.token_date(turn.now)), &view.token_key);
    Token::encode_for(session, receipt, stamp_and_date, basis, key, turn.now, reader);
}
