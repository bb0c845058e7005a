//! A [`Sweep`] in a session, which visits its shards one after another.

use tidemark_client_core::{Answer, Failure, Mode};
use tidemark_command::reply::Malformed;
use tidemark_dpr::{Session, Time};

use super::Conversation;
use super::cluster::admission::Applicant;
use super::dispatch::Step;
use super::pending::{Dispatch, Pending};
use crate::command::{Port, Refusal, Start};
use crate::queue::Sweep;
use crate::thread::{Turn, with_grace};

impl Conversation {
    pub fn start_sweep(&mut self, turn: &mut Turn, args: &[&[u8]]) -> Start<Step> {
        self.admit(turn, Applicant { slot: None, has_token: false })?;
        let encoded = turn.scratch.clone();
        let mut sweep = Box::new(Sweep::plan(turn, &encoded, args)?);
        if self.port != Port::Session && self.queue.timeouts.rules_out_any(turn, sweep.shards()) {
            return Err(self.of_attempt(Refusal::NotRun, sweep.is_write()).into());
        }
        let session = self.take_session();
        sweep.issued_before = session.issued();
        self.visit(turn, session, sweep);
        Ok(Step::Taken)
    }

    pub fn continue_sweep(
        &mut self,
        turn: &mut Turn,
        session: Session,
        mut sweep: Box<Sweep>,
        result: Result<Answer, Failure>,
    ) {
        let (now, is_write) = (turn.now.time, sweep.is_write());
        if matches!(result, Err(Failure::NotRun | Failure::InDoubt)) {
            self.queue.timeouts.note(turn, sweep.shards().next());
        }
        let outcome = match result.map(|answer| sweep.absorb(&answer.replies)) {
            Ok(Ok(None)) if now < self.last_moment(turn, true) => {
                return self.visit(turn, session, sweep);
            }
            Ok(Ok(Some(whole))) => Ok(whole),
            Ok(Err(Malformed)) => Err(Failure::InDoubt),
            Err(Failure::Lost(rollback)) if rollback.kept <= sweep.issued_before => {
                Err(Failure::Lost(rollback))
            }
            // Any other error would say that nothing was done.
            Ok(Ok(None)) | Err(_) if sweep.has_written() => Err(Failure::InDoubt),
            Ok(Ok(None)) => Err(Failure::NotRun),
            Err(failure) => Err(failure),
        };
        if self.port != Port::Session {
            return self.commit_plain_load(turn, session, outcome);
        }
        // A flush limits the silence only of what follows it, and only if that leaves time for its own
        // commit. Otherwise a long one would fail with no fault at all.
        let commit_due = with_grace(Time(0), now, turn.config.op_timeout);
        self.client.note_write_if(is_write && commit_due <= self.silence_limit(turn));
        self.session = Some(session);
        self.withhold(turn, 1, sweep.due);
        match outcome {
            Ok(whole) => self.relay(&whole, 1),
            Err(failure) => self.fail_data(failure, 1, is_write),
        }
    }

    fn visit(&mut self, turn: &mut Turn, session: Session, sweep: Box<Sweep>) {
        let shard = sweep.shards().next().expect("its reply is not yet known");
        sweep.command().clone_into(turn.scratch);
        let to = Dispatch {
            shard,
            operations: 1,
            mode: Mode::Plain,
            deadline: sweep.due,
            origin: turn.origin(sweep.is_write()),
        };
        self.submit(turn, session, to, Pending::Sweep(sweep));
    }

    /// Takes the outcome of a sweep on a plain port.
    pub fn commit_plain_load(
        &mut self,
        turn: &mut Turn,
        session: Session,
        outcome: Result<Vec<u8>, Failure>,
    ) {
        let Ok(reply) = outcome else { return self.finish_plain_load(turn, session, None) };
        let until = (turn.now.time + turn.config.op_timeout).min(self.last_moment(turn, true));
        let tag = self.suspend(turn, &session, Pending::PlainLoad(reply));
        turn.core.wait_committed(turn.now, session, Some(until), tag);
    }

    /// With no reply, some shards may have been changed.
    pub fn finish_plain_load(&mut self, turn: &Turn, session: Session, reply: Option<Vec<u8>>) {
        let worldline = turn.view().frontier.worldline;
        self.session = Some(Session::restore(session.id(), worldline, 0, [], turn.now.time));
        match reply {
            Some(reply) => self.relay(&reply, 1),
            None => _ = self.reply().error(Refusal::InDoubt),
        }
    }
}
