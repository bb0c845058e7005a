//! `SESSION NEW`, `DO` and `RETRY`. A token's session is unpacked, lent to the client for one request, and
//! packed again.

use std::time::Duration;

use tidemark_client_core::{Answer, Failure, Mode, TokenAge};
use tidemark_command::Database;
use tidemark_dpr::{Session, SessionId, ShardId, Standing, Time};
use tidemark_proto::{BadToken, Basis, EraId, Release, Token};

use super::Conversation;
use super::cluster::admission::Applicant;
use super::dispatch::Step;
use super::pending::{Dispatch, Pending};
use crate::command::{
    Refusal, Start, Transaction, Verb, Wait, Words, encode, is_whole_word, read_whole,
    runs_scripts, slot_for_clients,
};
use crate::resp::Writer;
use crate::thread::Turn;

pub struct TokenCall {
    is_retry: bool,
    pub basis: Basis,
    pub shard: ShardId,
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

impl Conversation {
    /// Turns a token that has expired, or is from another history, into a refusal. This view may lag
    /// too far to tell, and is then confirmed first. Returns whether that is still under way.
    #[inline(always)]
    pub fn awaits_view(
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

    pub fn new_token(&mut self, turn: &mut Turn) -> Start<Step> {
        turn.need_view(|| Refusal::CannotKnow)?;
        need_sound_token(turn)?;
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
    ) -> Start<Step> {
        turn.need_view(|| Refusal::InDoubt)?;
        let mut token = decode(turn, text);
        Wait::ForView.when(self.awaits_view(turn, &mut token, Refusal::InDoubt))?;
        if token.is_ok() && !turn.core.may_make_token(turn.now) {
            Wait::ForView.when(!turn.is_overdue)?;
            token = Err(Refusal::InDoubt);
        }
        let is_busy = |token: &Token| self.calls.is_running(token.session.id());
        Wait::ForEarlier.when(self.queue.has_plain() || token.as_ref().is_ok_and(is_busy))?;
        let mut transaction = self.transaction.take();
        // A token is too large to move cheaply.
        let token = match token {
            Ok(ref mut token) => token,
            Err(refusal) => return Err(refusal.into()),
        };
        let database = token.basis.database;
        self.identity.check_database(database)?;
        if is_whole_word(args[0]) {
            transaction = Some(Box::new(read_whole(turn.now.time, database, args)?));
        }
        let verb = Verb::named(args[0]);
        if verb == Verb::Blocking
            && let Some(step) = self.block(turn, Some((is_retry, text)), args)?
        {
            return Ok(step);
        }
        let origin = match transaction {
            Some(_) => turn.origin_of_chain(false),
            None => turn.origin(false),
        };
        let (shard, slot, is_write) = match transaction {
            Some(chain) if chain.is_chain() => {
                let slot = chain.encode_chain(turn.scratch, database)?;
                (turn.shard_of(slot), None, true)
            }
            _ => encode_token_call(
                self,
                turn,
                database,
                transaction.as_deref(),
                Words { verb, args },
            )?,
        };
        self.admit(turn, Applicant { slot, has_token: true })?;
        if self.queue.timeouts.rules_out(shard, turn.overdue_at()) {
            return Err(if is_retry || is_write {
                Refusal::InDoubt.into()
            } else {
                Refusal::NotRun.into()
            });
        }
        self.client.note_token_write_if(is_write);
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
        let to = Dispatch { shard, operations: 1, mode, deadline: turn.deadline, origin };
        self.submit(turn, session, to, Pending::TokenCall(token_call));
        Ok(Step::Taken)
    }

    pub fn finish_token_call(
        &mut self,
        turn: &mut Turn,
        mut session: Session,
        token_call: TokenCall,
        result: Result<Answer, Failure>,
    ) {
        if self.blocked.is_some()
            && self.outlasts_token_fetch(turn, (session.worldline(), token_call.shard), &result)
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
                    self.queue.timeouts.note(turn, Some(token_call.shard));
                }
                let refusal = match (token_call.is_retry, token_call.writes) {
                    (true, _) => Refusal::of_retry,
                    (false, Some(_)) => Refusal::of_token_write,
                    (false, None) => Refusal::of_token,
                };
                let refusal = self.of_last_fetch(refusal(failure));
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
}

/// Makes the turn's scratch the request. Gives its shard, its slot for cluster clients, and whether it is a write.
#[inline]
fn encode_token_call(
    conversation: &mut Conversation,
    turn: &mut Turn,
    database: Database,
    transaction: Option<&Transaction>,
    Words { verb, args }: Words,
) -> Result<(ShardId, Option<u16>, bool), Refusal> {
    turn.scratch.clear();
    let mut command = match (transaction, verb) {
        (Some(transaction), _) if transaction.watched.is_some() => {
            return Err(Refusal::WatchedWithToken);
        }
        (Some(transaction), _) => transaction.encode(turn.scratch, database)?,
        (None, verb) if verb.is_queued() => encode(turn.scratch, database, args)?,
        // A stock client repeats only what was unanswered, so the whole may have run before.
        (None, Verb::Exec) if args.len() == 1 => return Err(Refusal::InDoubt),
        (None, _) => return Err(Refusal::other("a session runs only data commands")),
    };
    if runs_scripts(command) {
        command = conversation.annex(turn.sources, turn.scratch)?;
    }
    let (route, is_write) = (command.route()?, command.is_write());
    let slot = slot_for_clients(command, database, route);
    let cluster_wide = || Refusal::other("a cluster-wide command cannot be run with a token");
    Ok((turn.shard_for(route).ok_or_else(cluster_wide)?, slot, is_write))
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
pub fn decode(turn: &Turn, text: &[u8]) -> Result<Token, Refusal> {
    Ok(turn.core.read_token(turn.now, text)?)
}

/// `NEW` and `ACK` give a token without asking a shard, so they wait until it would be a sound one.
pub fn need_sound_token(turn: &Turn) -> Start<()> {
    match turn.core.may_make_token(turn.now) {
        false if turn.is_overdue => Err(Refusal::CannotKnow.into()),
        is_sound => Wait::ForView.when(!is_sound),
    }
}

/// Returns the length of its text.
pub fn write_token(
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
