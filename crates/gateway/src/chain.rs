//! A chain that has no token. The cluster drives it, and the gateway only waits.
//!
//! `CHAIN` is one command, so no client can scatter its steps or send some of them again. `MULTI CHAIN`
//! needs `SESSION BEGIN`, by which a client says that it does neither.
//!
//! On the session port it is the next operation of the connection's session. On the other two it has
//! a session of its own. Either way it runs alone on its connection.

use tidemark_client_core::{Answer, Failure, Mode};
use tidemark_command::{Database, parse_int};
use tidemark_dpr::{Session, Time};

use super::catalog::Verb;
use super::conversation::{Conversation, Dispatch, Pending};
use super::data::Transaction;
use super::port::Port;
use super::refusal::Refusal;
use super::turn::{Step, Turn};

#[inline]
pub fn is_chain_word(word: &[u8]) -> bool {
    word.eq_ignore_ascii_case(b"CHAIN")
}

/// Whether a token's command is a whole chain or transaction.
#[inline]
pub fn is_whole_word(word: &[u8]) -> bool {
    is_chain_word(word) || word.eq_ignore_ascii_case(b"TRANSACTION")
}

/// The commands inside such a command. After its name, each follows its count of words.
pub fn split_whole<'a, 'w>(
    args: &'a [&'w [u8]],
) -> impl Iterator<Item = Result<&'a [&'w [u8]], Refusal>> {
    let mut words = &args[1..];
    std::iter::from_fn(move || {
        let (count, rest) = std::mem::take(&mut words).split_first()?;
        let count = parse_int(count).and_then(|it| usize::try_from(it).ok()).filter(|&it| it > 0);
        let Some((command, rest)) = count.and_then(|it| rest.split_at_checked(it)) else {
            return Some(Err(Refusal::other(
                "a chain's commands each follow their count of words, as do a transaction's: \
                 CHAIN 3 DEBIT ann 30 3 INCRBY bob 30",
            )));
        };
        words = rest;
        Some(Ok(command))
    })
}

pub fn read_whole(now: Time, database: Database, args: &[&[u8]]) -> Result<Transaction, Refusal> {
    let whole = Transaction::new(now, false);
    let mut whole = if is_chain_word(args[0]) { whole.into_chain() } else { whole };
    for command in split_whole(args) {
        let command = command?;
        if !whole.is_chain() && !Verb::named(command[0]).is_none_or(Verb::is_queued) {
            return Err(Refusal::other("a session runs only data commands"));
        }
        whole.queue(database, command)?;
    }
    Ok(whole)
}

impl Conversation {
    /// A command that must wait is offered again, so nothing of it is kept meanwhile.
    pub fn start_chain(&mut self, turn: &mut Turn, args: &[&[u8]]) -> Result<Step, Refusal> {
        self.transaction = Some(Box::new(read_whole(turn.now.time, self.database, args)?));
        let outcome = self.admit_transaction(turn).unwrap_or_else(|| self.exec_chain(turn));
        self.transaction = None;
        outcome
    }

    pub fn exec_chain(&mut self, turn: &mut Turn) -> Result<Step, Refusal> {
        self.require_session_if(true)?;
        let held = match self.port {
            Port::Session => self.hold_data(turn, true),
            _ if !self.is_idle() => Some(Ok(Step::Later)),
            _ => (turn.hold(true, Refusal::NotRun))
                .map(|outcome| outcome.map_err(|refusal| self.of_attempt(refusal, true))),
        };
        if let Some(outcome) = held {
            return outcome;
        }
        let chain = self.transaction.take().expect("the caller checked");
        let shard = chain.encode_chain(turn, self.database)?;
        self.note_write_if(true);
        let (session, bytes) = (self.take_session(), turn.scratch.len());
        let mode = if self.port == Port::Session { Mode::Native } else { Mode::Plain };
        let to = Dispatch { shard, operations: 1, mode, deadline: turn.deadline };
        self.submit(turn, session, to, Pending::Chain { bytes });
        Ok(Step::Taken)
    }

    pub fn finish_chain(
        &mut self,
        turn: &mut Turn,
        session: Session,
        result: Result<Answer, Failure>,
    ) {
        let is_own = self.port == Port::Session;
        self.session = Some(if is_own { session } else { turn.core.new_session() });
        self.has_finished_chain = result.is_ok();
        let failure = match result {
            Ok(answer) => return self.relay(&answer.replies, 1),
            // It has run, and there was no room for its reply.
            Err(Failure::TooLong(_)) => Failure::InDoubt,
            Err(failure) => failure,
        };
        // Bad input halts nothing, just as when it is found while the chain is queued.
        if is_own && !matches!(failure, Failure::Invalid(_)) {
            self.withhold(turn, 1, turn.now.time);
            self.fail_data(failure, 1, true);
        } else {
            let refusal = self.of_attempt(Refusal::of_connection(failure), true);
            self.reply().error(refusal);
        }
    }
}
