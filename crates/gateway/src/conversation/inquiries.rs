//! The `SESSION` command. Its `INFO`, `WAIT` and `ACK` are *inquiries*, answered from the view.
//!
//! A view may lag another gateway's, and a token may have been there. So "all of it is committed"
//! can be said from any view, but "only this much" needs one that was confirmed after the question
//! came. A connection's own session has met no other gateway, and this one's view never goes back.

use std::time::Duration;

use tidemark_client_core::{Answer, Failure};
use tidemark_dpr::probe::planted;
use tidemark_dpr::{AckError, Session, ShardId, Standing, Time, WorldLine};
use tidemark_proto::{Basis, Token};

use super::Conversation;
use super::dispatch::Step;
use super::pending::Pending;
use super::tokens::{decode, need_sound_token, write_token};
use crate::command::{Keyword, Port, Refusal, Start, Wait, integer};
use crate::thread::{Turn, with_grace};

/// How long past its limit a `WAIT` may spend on confirming its figure.
const WAIT_GRACE: Duration = Duration::from_secs(1);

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
    pub fn session_command(&mut self, turn: &mut Turn, args: &[&[u8]]) -> Start<Step> {
        let [subcommand, args @ ..] = args else { return Err(Refusal::arity("session").into()) };
        Wait::ForEarlier.when(self.queue.withheld().is_some())?;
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
                return Err(Refusal::NoSession(self.ports).into());
            }
            (b"BEGIN", []) => {
                self.client.begin_session();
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
                self.client.note_wait();
                let (until, due) = (turn.now.time + limit, turn.deadline + limit);
                (Question::Wait { until, due }, args.get(1))
            }
            (b"ACK", [worldline] | [worldline, _]) => {
                (Question::Ack(WorldLine(integer(worldline)?)), args.get(1))
            }
            (b"DO", _) => return Err(Refusal::arity("session|do").into()),
            (b"RETRY", _) => return Err(Refusal::arity("session|retry").into()),
            (b"NEW", _) => return Err(Refusal::arity("session|new").into()),
            (b"BEGIN", _) => return Err(Refusal::arity("session|begin").into()),
            (b"RESET", _) => return Err(Refusal::arity("session|reset").into()),
            (b"INFO", _) => return Err(Refusal::arity("session|info").into()),
            (b"WAIT", _) => return Err(Refusal::arity("session|wait").into()),
            (b"ACK", _) => return Err(Refusal::arity("session|ack").into()),
            _ => return Err(Refusal::subcommand("SESSION", subcommand).into()),
        };
        Wait::ForEarlier
            .when(self.queue.has_plain() || (token.is_none() && !self.calls.is_empty()))?;
        if let (Question::Wait { .. }, None) = (question, token)
            && let Some(refusal) = self.refusal_if_halted(turn)
        {
            return Err(refusal.into());
        }
        turn.need_view(|| Refusal::CannotKnow)?;
        let mut token = token.map(|&text| decode(turn, text));
        Wait::ForView.when(
            token.as_mut().is_some_and(|it| self.awaits_view(turn, it, Refusal::CannotKnow)),
        )?;
        let (session, holder) = match token.transpose()? {
            Some(Token { session, receipt, basis, .. }) => {
                (session, Holder::Token { receipt, basis })
            }
            None => (self.take_session(), Holder::Connection),
        };
        Wait::ForEarlier.when(self.calls.is_running(session.id()))?;
        if let (Question::Ack(_), Holder::Token { .. }) = (question, holder) {
            need_sound_token(turn)?;
        }
        let last_moment = self.last_moment(turn, self.queue.is_first());
        self.pursue(turn, session, Inquiry { question, holder, stage: Stage::Asked, last_moment });
        Ok(Step::Taken)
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
            Ok(()) => self.answer_inquiry(turn, &session, inquiry),
            Err(refusal) => _ = self.reply().error(refusal),
        }
        if is_own {
            self.session = Some(session);
        }
    }

    fn answer_inquiry(&mut self, turn: &Turn, session: &Session, inquiry: Inquiry) {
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
