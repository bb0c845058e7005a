//! The `SESSION` commands.
//!
//! `DO` and `RETRY` are *token calls*: a token's session is unpacked, lent to the client for one
//! request, and packed again. `INFO`, `WAIT` and `ACK` are *inquiries*, answered from the view.
//!
//! A token may have been used at another gateway, whose view is newer than this one's. So any view
//! can show that all of a session is committed, but a smaller count may be given only from a view
//! that was confirmed after the question came. A connection's own session needs no confirmation,
//! since it has used no other gateway and this one's view never goes back.

use std::time::Duration;

use tidemark_client_core::{Answer, Failure, Mode};
use tidemark_command::{Command, Database};
use tidemark_dpr::probe::planted;
use tidemark_dpr::{AckError, Session, ShardId, Standing, Time, WorldLine};
use tidemark_proto::{BadToken, Release, Token};

use super::catalog::Verb;
use super::chain::split_chain;
use super::conversation::{Conversation, Step};
use super::deadlines::with_grace;
use super::keyword::{Keyword, integer};
use super::pending::{Holder, Inquiry, Pending, Question, Stage, TokenCall};
use super::plain::Wait;
use super::port::Port;
use super::refusal::Refusal;
use super::request::{Transaction, encode, shard_for};
use super::resp::Writer;
use super::turn::Turn;

/// How long past its limit a `WAIT` may spend on confirming its figure.
const WAIT_GRACE: Duration = Duration::from_secs(1);

const HELP: &str = "\
SESSION <subcommand> [<arg> ...]. Without a token, it is about this connection's session.
NEW
    Return a token for a new session. Always use the newest token that you were given.
DO <token> <command> [<arg> ...]
    Run a command in that session. Return the next token, and the command's reply.
RETRY <token> <command> [<arg> ...]
    The same, for a command whose fate is unknown. It takes effect once in all.
INFO [<token>]
    Return how many operations the session has issued, and how many are committed.
WAIT <milliseconds> [<token>]
    Wait until all of them are committed. Return how many are.
ACK <worldline> [<token>]
    Accept the loss that a ROLLBACK error reported, and go on.
RESET
    Give this connection a new session, as after HALTED.";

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
            (_, Question::Wait { until })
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
        let (question, token) = match (Keyword::of(subcommand).bytes(), args) {
            (b"DO", [token, _, ..]) => {
                return self.start_token_call(turn, false, token, &args[1..]);
            }
            (b"RETRY", [token, _, ..]) => {
                return self.start_token_call(turn, true, token, &args[1..]);
            }
            (b"HELP", []) => {
                let mut reply = self.reply();
                reply.array(HELP.lines().count());
                HELP.lines().for_each(|line| _ = reply.status(line));
                return Ok(Step::Taken);
            }
            (b"NEW", []) => return self.new_token(turn),
            (b"WAIT", [limit]) if self.port != Port::Session => {
                let wait = Wait::of_session(Duration::from_millis(integer(limit)?));
                return self.start_wait(turn, wait);
            }
            (b"INFO" | b"RESET", []) | (b"ACK", [_]) if self.port != Port::Session => {
                return Err(Refusal::NoSession(self.ports));
            }
            (b"RESET", []) => {
                (self.session, self.halt) = (Some(turn.core.new_session()), None);
                self.reply().ok();
                return Ok(Step::Taken);
            }
            (b"INFO", [] | [_]) => (Question::Info, args.first()),
            (b"WAIT", [limit] | [limit, _]) => {
                let until = turn.now.time + Duration::from_millis(integer(limit)?);
                (Question::Wait { until }, args.get(1))
            }
            (b"ACK", [worldline] | [worldline, _]) => {
                (Question::Ack(WorldLine(integer(worldline)?)), args.get(1))
            }
            (b"DO", _) => return Err(Refusal::arity("session|do")),
            (b"RETRY", _) => return Err(Refusal::arity("session|retry")),
            (b"NEW", _) => return Err(Refusal::arity("session|new")),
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
        if let Some(outcome) = Step::without_view(turn, Refusal::CannotKnow) {
            return outcome;
        }
        let (session, holder) = match token.map(|text| decode(turn, text)).transpose()? {
            Some(Token { session, receipt, database, .. }) => {
                (session, Holder::Token { receipt, database })
            }
            None => (self.take_session(), Holder::Connection),
        };
        if self.outbox.is_running(session.id()) {
            return Ok(Step::Later);
        }
        self.pursue(turn, session, Inquiry { question, holder, stage: Stage::Asked });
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
                self.session_command(turn, args)
            }
            _ => Err(Refusal::other("Command not allowed inside a transaction")),
        }
    }

    fn new_token(&mut self, turn: &mut Turn) -> Result<Step, Refusal> {
        if let Some(outcome) = Step::without_view(turn, Refusal::CannotKnow) {
            return outcome;
        }
        let mut session = turn.core.new_session();
        write_token(turn, &mut session, None, self.database, &mut self.reply());
        Ok(Step::Taken)
    }

    fn start_token_call(
        &mut self,
        turn: &mut Turn,
        is_retry: bool,
        text: &[u8],
        args: &[&[u8]],
    ) -> Result<Step, Refusal> {
        if let Some(outcome) = Step::without_view(turn, Refusal::InDoubt) {
            // A refusal ends the transaction too, or the connection's next user would be inside it.
            self.transaction.take_if(|_| outcome.is_err());
            return outcome;
        }
        let token = decode(turn, text);
        let is_busy = |token: &Token| self.outbox.is_running(token.session.id());
        if !self.plain.is_empty() || token.as_ref().is_ok_and(is_busy) {
            return Ok(Step::Later);
        }
        let mut transaction = self.transaction.take();
        let token = token?;
        if let Some(commands) = split_chain(args)? {
            transaction = Some(Box::new(Transaction::chain_of(token.database, &commands)?));
        }
        let verb = Verb::named(args[0]);
        if verb == Some(Verb::Blocking) && !self.prepare_to_block(turn, args)? {
            return Ok(Step::Later);
        }
        let chain = transaction.as_ref().filter(|transaction| transaction.is_chain());
        let (shard, is_write) = match chain {
            Some(chain) => (chain.encode_chain(turn, token.database)?, true),
            None => encode_token_call(turn, token.database, transaction.as_deref(), (verb, args))?,
        };
        let mut copy = Vec::new();
        if !is_write && !self.outbox.is_empty() {
            copy = turn.spare.take();
            [text, b" ", turn.scratch].iter().for_each(|part| copy.extend_from_slice(part));
        }
        let (writes, command_bytes) = (is_write.then_some(shard), turn.scratch.len());
        let token_call = TokenCall {
            is_retry,
            is_chain: chain.is_some(),
            database: token.database,
            writes,
            started: turn.now.time,
            command_bytes,
            copy,
        };
        self.submit_token_call(turn, token, shard, token_call);
        Ok(Step::Taken)
    }

    /// Runs a read again with the same token, so the attempt whose reply was dropped takes no number.
    #[cold]
    pub fn repeat_token_call(&mut self, turn: &mut Turn, mut token_call: TokenCall) {
        let copy = std::mem::take(&mut token_call.copy);
        let mut halves = copy.splitn(2, |&byte| byte == b' ');
        let (text, command) = halves.next().zip(halves.next()).expect("it can be repeated");
        let route = Command::parse(command).ok().and_then(|(command, _)| command.route().ok());
        let shard = route.and_then(|route| shard_for(route, turn.view())).expect("it has run");
        command.clone_into(turn.scratch);
        match decode(turn, text) {
            Ok(token) => self.submit_token_call(turn, token, shard, token_call),
            Err(error) => _ = self.reply().error(Refusal::from(error)),
        }
    }

    /// The command is in the turn's scratch.
    #[inline]
    fn submit_token_call(
        &mut self,
        turn: &mut Turn,
        token: Token,
        shard: ShardId,
        token_call: TokenCall,
    ) {
        let Token { mut session, stamp, receipt, .. } = token;
        // A write to the same shard replaces the old receipt anyway.
        if let Some((shard, number)) =
            receipt.filter(|&(shard, _)| Some(shard) != token_call.writes)
            && session.catch_up(&turn.view().frontier) == Standing::Current
        {
            let (worldline, session) = (session.worldline(), session.id());
            turn.core.release(Release { worldline, shard, session, number });
        }
        let mode = if token_call.is_retry { Mode::Retry { stamp } } else { Mode::Token { stamp } };
        let tag = self.suspend(turn, &session, Pending::TokenCall(token_call));
        turn.submit(session, shard, 1, mode, turn.deadline, tag);
    }

    pub fn finish_token_call(
        &mut self,
        turn: &mut Turn,
        mut session: Session,
        token_call: TokenCall,
        result: Result<Answer, Failure>,
    ) {
        turn.spare.give(token_call.copy);
        match result {
            Ok(answer) => {
                let receipt = token_call.writes.map(|shard| (shard, session.issued()));
                write_token(
                    turn,
                    &mut session,
                    receipt,
                    token_call.database,
                    self.reply().array(2),
                );
                self.relay(&answer.replies, 1);
            }
            Err(failure) => {
                let refusal = match (token_call.is_retry, token_call.writes) {
                    (true, _) => Refusal::of_retry,
                    (false, Some(_)) => Refusal::of_token_write,
                    (false, None) => Refusal::of_token,
                };
                self.reply().error(refusal(failure));
            }
        }
    }

    /// Continues an inquiry. The outcome is read from the view, however the wait or the
    /// confirmation ended.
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
                let inquiry = Inquiry { stage: Stage::Waited, ..inquiry };
                let tag = self.suspend(turn, &session, Pending::Inquiry(inquiry));
                return turn.core.wait_committed(turn.now, session, Some(until), tag);
            }
            Verdict::Confirm if inquiry.stage < Stage::Confirmed => {
                let deadline = match inquiry.question {
                    Question::Wait { until } => {
                        // A gateway that was paused during the wait does not start its timeout afresh.
                        let (now, timeout) = (turn.now.time, turn.config.op_timeout);
                        let due = with_grace(until + timeout + timeout / 4, now, timeout);
                        turn.deadline.min(now + WAIT_GRACE).min(due)
                    }
                    _ => turn.deadline,
                };
                let inquiry = Inquiry { stage: Stage::Confirmed, ..inquiry };
                let tag = self.suspend(turn, &session, Pending::Inquiry(inquiry));
                return turn.core.confirm(turn.now, session, Some(deadline), tag);
            }
            Verdict::Answer => Ok(()),
            Verdict::Confirm => Err(Refusal::CannotKnow),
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

    fn answer(&mut self, turn: &mut Turn, session: &Session, inquiry: Inquiry) {
        let mut reply = self.reply();
        match (inquiry.question, inquiry.holder) {
            (Question::Info, _) => {
                reply.map(3).bulk("worldline").int(session.worldline().0);
                reply.bulk("issued").int(session.issued());
                reply.bulk("committed").int(session.committed())
            }
            (Question::Wait { .. }, _) => reply.int(session.committed()),
            (Question::Ack(_), Holder::Connection) => reply.ok(),
            (Question::Ack(_), Holder::Token { receipt, database }) => {
                // A lost write's receipt was undone with it, and its number will be used again.
                let receipt = receipt.filter(|&(_, number)| number <= session.issued());
                write_token(turn, &mut session.clone(), receipt, database, &mut reply);
                &mut reply
            }
        };
    }
}

/// Makes the turn's scratch the request. Gives its shard, and whether it is a write.
#[inline]
fn encode_token_call(
    turn: &mut Turn,
    database: Database,
    transaction: Option<&Transaction>,
    (verb, args): (Option<Verb>, &[&[u8]]),
) -> Result<(ShardId, bool), Refusal> {
    turn.scratch.clear();
    let command = match (transaction, verb) {
        // A retry could come by a connection that has not watched.
        (Some(transaction), _) if transaction.is_conditional() => {
            return Err(Refusal::other(
                "WATCH cannot be used with a token; use SET with IFEQ, DEBIT or a script",
            ));
        }
        (Some(transaction), _) => transaction.encode(turn.scratch, database)?,
        (
            None,
            None | Some(Verb::Ping | Verb::Echo | Verb::Time | Verb::Blocking | Verb::Publish),
        ) => encode(turn.scratch, database, args)?,
        (None, Some(_)) => return Err(Refusal::other("a session runs only data commands")),
    };
    let (route, is_write) = (command.route()?, command.is_write());
    let cluster_wide = || Refusal::other("a cluster-wide command cannot be run with a token");
    Ok((shard_for(route, turn.view()).ok_or_else(cluster_wide)?, is_write))
}

#[inline]
fn decode(turn: &mut Turn, text: &[u8]) -> Result<Token, BadToken> {
    let view = turn.core.view().expect("a token's command waits for a view");
    turn.tokens.decode(text, &view.token_key, view.settings.session_ttl, turn.now)
}

/// Catching up first keeps the token short, and carries what this gateway knows to the next.
#[inline]
fn write_token(
    turn: &mut Turn,
    session: &mut Session,
    receipt: Option<(ShardId, u64)>,
    database: Database,
    out: &mut Writer,
) {
    let view = turn.core.view().expect("a token's command waits for a view");
    session.catch_up(&view.frontier);
    let (stamp, key) = (view.frontier.stamp(), &view.token_key);
    out.bulk(turn.tokens.encode(session, receipt, database, stamp, key, turn.now));
}
