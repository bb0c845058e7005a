//! `EXEC` of a chain that has no token. The cluster drives it, and the gateway only waits.
//!
//! On the session port it is the next operation of the connection's session. On the other two it has
//! a session of its own. Either way it runs alone on its connection.

use tidemark_client_core::{Answer, Call, Failure, Mode};
use tidemark_command::parse_int;
use tidemark_dpr::Session;

use super::conversation::{Conversation, Step};
use super::pending::Pending;
use super::port::Port;
use super::refusal::Refusal;
use super::turn::Turn;

/// If a token's command is a whole chain, the commands in it. Each follows its count of words.
pub fn split_chain<'a, 'w>(args: &'a [&'w [u8]]) -> Result<Option<Vec<&'a [&'w [u8]]>>, Refusal> {
    if !args[0].eq_ignore_ascii_case(b"CHAIN") {
        return Ok(None);
    }
    let (mut commands, mut words) = (Vec::new(), &args[1..]);
    while let [count, rest @ ..] = words {
        let count = parse_int(count).and_then(|it| usize::try_from(it).ok()).filter(|&it| it > 0);
        let malformed = || Refusal::other("a chain's commands each follow their count of words");
        let command;
        (command, words) = count.and_then(|it| rest.split_at_checked(it)).ok_or_else(malformed)?;
        commands.push(command);
    }
    Ok(Some(commands))
}

impl Conversation {
    pub fn exec_chain(&mut self, turn: &mut Turn) -> Result<Step, Refusal> {
        let held = match self.port {
            Port::Session => self.hold_data(turn),
            Port::Fast | Port::Durable if !self.is_idle() => Some(Ok(Step::Later)),
            Port::Fast | Port::Durable => Step::without_view(turn, Refusal::NotRun),
        };
        if let Some(outcome) = held {
            self.transaction.take_if(|_| outcome.is_err());
            return outcome;
        }
        let transaction = self.transaction.take().expect("the caller checked");
        let shard = transaction.encode_chain(turn, self.database)?;
        let session = self.take_session();
        let tag = self.suspend(turn, &session, Pending::Chain { bytes: turn.scratch.len() });
        let (commands, deadline) = (&turn.scratch[..], Some(turn.deadline));
        let call = Call { shard, commands, operations: 1, mode: Mode::Native, deadline };
        turn.core.submit(turn.now, session, call, tag);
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
        match result {
            Ok(answer) => self.relay(&answer.replies, 1),
            // Bad input halts nothing, just as when it is found while the chain is queued.
            Err(failure) if is_own && !matches!(failure, Failure::Invalid(_)) => {
                self.fail_data(failure, 1)
            }
            Err(failure) => _ = self.reply().error(Refusal::of_connection(failure)),
        }
    }
}
