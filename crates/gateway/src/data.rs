//! Data commands on a connection's own session, alone, pipelined, or in a transaction.

use tidemark_client_core::{Answer, Failure, Mode};
use tidemark_command::Command;
use tidemark_command::reply::Malformed;
use tidemark_dpr::probe::planted;
use tidemark_dpr::{Session, Standing};

use super::conversation::{Conversation, Step};
use super::deadlines::with_grace;
use super::pending::{Pending, SentRun};
use super::refusal::{Halt, Refusal};
use super::request::{MAX_RUN_BYTES, Run, encode, shard_for};
use super::sweep::Sweep;
use super::turn::Turn;

const MAX_RUN_OPERATIONS: u32 = 64;
impl Conversation {
    #[inline]
    pub fn start_data(&mut self, turn: &mut Turn, args: &[&[u8]]) -> Result<Step, Refusal> {
        turn.scratch.clear();
        let command = encode(turn.scratch, self.database, args)?;
        let (route, may_grow) = (command.route()?, command.may_grow());
        if let Some(outcome) = self.hold_data(turn) {
            return outcome;
        }
        match shard_for(route, turn.view()) {
            Some(shard) => {
                let limit = if self.blocking.is_some() { 1 } else { self.run_limit };
                Ok(Step::Run(Run { shard, operations: 1, limit, may_grow }))
            }
            None => self.start_sweep(turn, args),
        }
    }

    /// What becomes of a data command that may not be sent to a shard now.
    #[inline]
    pub fn hold_data(&mut self, turn: &Turn) -> Option<Result<Step, Refusal>> {
        if !self.outbox.is_empty() {
            return Some(Ok(Step::Later));
        }
        if let Some(refusal) = self.refusal_if_halted(turn) {
            return Some(Err(refusal));
        }
        let outcome = Step::without_view(turn, Refusal::NotRun)?;
        self.halt = outcome.as_ref().err().map(|refusal| Halt::after(refusal, self.ports));
        Some(outcome)
    }

    /// A halted session that has lost operations is told that first.
    #[inline]
    pub fn refusal_if_halted(&mut self, turn: &Turn) -> Option<Refusal> {
        let halt = self.halt.filter(|_| !planted("go on after a halt"))?;
        let known = self.session.as_mut().zip(turn.core.view());
        Some(match known.map(|(session, view)| session.catch_up(&view.frontier)) {
            Some(Standing::Lost(rollback)) => rollback.into(),
            _ => Refusal::Halted(halt),
        })
    }

    #[inline]
    pub fn submit_run(&mut self, turn: &mut Turn, Run { shard, operations, .. }: Run) {
        let commands = if operations > 1 { turn.scratch.clone() } else { Vec::new() };
        let run = SentRun { shard, deadline: turn.deadline, sent: operations, unsent: 0, commands };
        let session = self.take_session();
        let tag = self.suspend(turn, &session, Pending::Run(run));
        turn.submit(session, shard, operations, Mode::Native, turn.deadline, tag);
    }

    #[inline]
    pub fn finish_run(
        &mut self,
        turn: &mut Turn,
        session: Session,
        mut run: SentRun,
        result: Result<Answer, Failure>,
    ) {
        self.session = Some(session);
        match result {
            Ok(Answer { replies, .. }) => {
                let is_small = replies.len() <= MAX_RUN_BYTES;
                self.run_limit = if is_small { MAX_RUN_OPERATIONS.min(4 * run.sent) } else { 1 };
                self.relay(&replies, run.sent);
            }
            Err(Failure::Invalid(_)) if run.sent > 1 => run.unsent = run.sent,
            Err(failure) => return self.fail_run(failure, run.sent, run.unsent),
        }
        if run.unsent > 0 && !self.is_over {
            self.submit_next(turn, run);
        }
    }

    #[cold]
    fn submit_next(&mut self, turn: &mut Turn, mut run: SentRun) {
        let length = Command::parse(&run.commands).expect("it was checked").0.as_bytes().len();
        turn.scratch.clear();
        turn.scratch.extend(run.commands.drain(..length));
        let (shard, due) =
            (run.shard, with_grace(run.deadline, turn.now.time, turn.config.op_timeout));
        let rest = SentRun { sent: 1, unsent: run.unsent - 1, ..run };
        let session = self.take_session();
        let tag = self.suspend(turn, &session, Pending::Run(rest));
        turn.submit(session, shard, 1, Mode::Native, due, tag);
    }

    /// Answers each command of a run that failed. A lost session refuses whatever follows by
    /// itself, and any other failure halts the session.
    #[cold]
    pub fn fail_data(&mut self, failure: Failure, commands: u32) {
        self.fail_run(failure, commands, 0);
    }

    /// The same, where `unsent` more were waiting to be sent singly, and so cannot be in doubt.
    #[cold]
    fn fail_run(&mut self, failure: Failure, commands: u32, unsent: u32) {
        let first = Refusal::of_connection(failure);
        let halt = Halt::after(&first, self.ports);
        if !matches!(first, Refusal::Rollback(_)) {
            self.halt = Some(halt);
        }
        let rest = match first {
            Refusal::Rollback(_) | Refusal::InDoubt => first.clone(),
            _ => Refusal::Halted(halt),
        };
        self.reply().error(first);
        for _ in 1..commands {
            self.reply().error(&rest);
        }
        let rest = if rest == Refusal::InDoubt { Refusal::Halted(halt) } else { rest };
        for _ in 0..unsent {
            self.reply().error(&rest);
        }
    }

    pub fn exec(&mut self, turn: &mut Turn) -> Result<Step, Refusal> {
        if let Some(outcome) = self.hold_data(turn) {
            self.transaction.take_if(|_| outcome.is_err());
            return outcome;
        }
        turn.scratch.clear();
        let transaction = self.transaction.take().expect("the caller checked");
        let command = transaction.encode(turn.scratch, self.database)?;
        let (route, may_grow) = (command.route()?, command.may_grow());
        let shard = shard_for(route, turn.view()).expect("checked as each was queued");
        let operations = if planted("count a transaction twice") { 2 } else { 1 };
        Ok(Step::Run(Run { shard, operations, limit: 1, may_grow }))
    }

    fn start_sweep(&mut self, turn: &mut Turn, args: &[&[u8]]) -> Result<Step, Refusal> {
        let sweep = Box::new(Sweep::plan(turn, args)?);
        let session = self.take_session();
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
        let has_written = sweep.has_written();
        match result.map(|answer| sweep.absorb(&answer.replies)) {
            Ok(Ok(None)) => return self.visit(turn, session, sweep),
            Ok(Ok(Some(whole))) => self.relay(&whole, 1),
            Ok(Err(Malformed)) => self.fail_data(Failure::InDoubt, 1),
            // `TRYAGAIN` would say that nothing was done.
            Err(Failure::NotRun) if has_written => self.fail_data(Failure::InDoubt, 1),
            Err(failure) => self.fail_data(failure, 1),
        }
        self.session = Some(session);
    }

    fn visit(&mut self, turn: &mut Turn, session: Session, sweep: Box<Sweep>) {
        let shard = sweep.shards().next().expect("its reply is not yet known");
        let due = with_grace(sweep.due, turn.now.time, turn.config.op_timeout);
        sweep.command().clone_into(turn.scratch);
        let tag = self.suspend(turn, &session, Pending::Sweep(sweep));
        turn.submit(session, shard, 1, Mode::Native, due, tag);
    }
}
