//! Data commands on a connection's own session, alone, pipelined, or in a transaction.

use tidemark_client_core::{Answer, Failure, Mode};
use tidemark_command::{Command, Database};
use tidemark_dpr::probe::planted;
use tidemark_dpr::{Session, ShardId, Standing, Time};

use super::Conversation;
use super::dispatch::Step;
use super::pending::{Dispatch, Pending};
use crate::command::{
    Halt, NotStarted, Port, Refusal, Start, Verb, Wait, Words, encode, only_reads_code, revoked,
    runs_scripts,
};
use crate::thread::Turn;

const MAX_RUN_OPERATIONS: u32 = 64;
/// Bounds a run's commands. The size of its replies is not known beforehand, so runs start short, and
/// lengthen only while their replies stay under this too.
const MAX_RUN_BYTES: usize = 64 << 10;
/// Consecutive commands for one shard, in the turn's scratch. They run together or not at all.
pub struct Run {
    database: Database,
    shard: ShardId,
    operations: u32,
    limit: u32,
    /// Whether its first command waits for room on a full disk. If not, no such command may join,
    /// and make it wait too.
    may_grow: bool,
    has_write: bool,
    admits_writes: bool,
}

impl Run {
    /// Adds the command if it belongs. If not, it is judged in its own turn.
    pub fn extend(&mut self, turn: &mut Turn, args: &[&[u8]]) -> bool {
        let length = turn.scratch.len();
        let bytes = length + args.iter().map(|arg| arg.len() + 1).sum::<usize>();
        let is_data = !args.is_empty() && Words::of(args).verb == Verb::Data;
        if self.operations == self.limit || bytes > MAX_RUN_BYTES || !is_data {
            return false;
        }
        let found = encode(turn.scratch, self.database, args)
            .ok()
            .filter(|c| self.may_grow || !c.may_grow());
        let is_write = found.is_some_and(|command| command.is_write());
        let may_write = self.admits_writes && !turn.may_be_given_up && !turn.awaits_hang_up;
        let found = found.filter(|_| may_write || !is_write);
        let route = found.and_then(|command| command.route().ok());
        let belongs = route.and_then(|route| turn.shard_for(route)) == Some(self.shard);
        if belongs {
            self.operations += 1;
            self.has_write |= is_write;
        } else {
            turn.scratch.truncate(length);
        }
        belongs
    }
}

/// A run that has been sent. If a shard refuses it, for its work, its memory or its replies, its
/// commands are sent again one by one, so that none fails for its neighbours' sake.
pub struct SentRun {
    shard: ShardId,
    deadline: Time,
    /// How many of its commands the request in flight holds, and how many wait behind it.
    sent: u32,
    unsent: u32,
    has_write: bool,
    /// Those of its commands that may yet be sent singly.
    commands: Vec<u8>,
}

impl SentRun {
    pub fn held_bytes(&self) -> usize {
        self.commands.capacity()
    }
}

impl Conversation {
    #[inline]
    pub fn start_data(&mut self, turn: &mut Turn, args: &[&[u8]]) -> Start<Step> {
        turn.scratch.clear();
        let mut command = encode(turn.scratch, self.database, args)?;
        if runs_scripts(command) {
            command = self.annex(turn.sources, turn.scratch)?;
        }
        let (route, may_grow, has_write) =
            (command.route()?, command.may_grow(), command.is_write());
        if has_write && self.lacks_session() && !only_reads_code(args) {
            return Err(Refusal::NotBegun(self.ports).into());
        }
        self.hold_data(turn, has_write)?;
        match turn.shard_for(route) {
            Some(shard) => Ok(Step::Run(Run {
                database: self.database,
                shard,
                operations: 1,
                limit: self.run_limit,
                may_grow,
                has_write,
                admits_writes: !self.lacks_session(),
            })),
            None => {
                if has_write {
                    self.client.note_sweeping_write();
                }
                self.start_sweep(turn, args)
            }
        }
    }

    /// Whether a write here could be the rest of what another connection's session had begun, or follow
    /// one that its library dropped. Nothing tells those from new ones.
    #[inline]
    pub(super) fn lacks_session(&self) -> bool {
        self.client.library().leaves_gaps && self.client.may_resend() && self.port == Port::Session
    }

    /// The refusal halts nothing, since no write behind it runs either.
    #[inline]
    pub fn require_session_if(&self, is_write: bool) -> Result<(), Refusal> {
        if is_write && self.lacks_session() { Err(Refusal::NotBegun(self.ports)) } else { Ok(()) }
    }

    /// Whether a data command may be sent to a shard now.
    #[inline]
    pub fn hold_data(&mut self, turn: &Turn, may_write: bool) -> Start<()> {
        Wait::ForEarlier.when(self.calls.hold_up_data() || self.would_delay_withheld(turn))?;
        if let Some(refusal) = self.refusal_if_halted(turn) {
            return Err(self.of_attempt(refusal, may_write).into());
        }
        let outcome = self.allow_attempt(turn, may_write, may_write);
        if let Err(NotStarted::Refused(refusal)) = &outcome {
            self.halt = Some(Halt::after(refusal, self.ports));
        }
        outcome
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

    /// If it `is_last` in the input, nothing is gained by putting off its commit.
    #[inline]
    pub fn submit_run(&mut self, turn: &mut Turn, run: Run, is_last: bool) {
        let Run { shard, operations, has_write, .. } = run;
        self.client.note_write_if(has_write);
        let (commands, deadline) =
            (if operations > 1 { turn.scratch.clone() } else { Vec::new() }, turn.deadline);
        let run = SentRun { shard, deadline, sent: operations, unsent: 0, has_write, commands };
        let session = self.take_session();
        let to = Dispatch {
            shard,
            operations,
            mode: Mode::Native,
            deadline,
            origin: turn.origin(has_write),
        };
        self.submit(turn, session, to, Pending::Run(run));
        if is_last && has_write && self.client.may_resend() {
            turn.core.expect_wait(shard);
        }
    }

    #[inline]
    pub fn finish_run(
        &mut self,
        turn: &mut Turn,
        session: Session,
        mut run: SentRun,
        result: Result<Answer, Failure>,
    ) {
        let issued = self.session.insert(session).issued();
        match result {
            Ok(Answer { replies, .. }) => {
                if let Some(watched) = &mut self.watched {
                    watched.note_answer(Some((issued + 1).saturating_sub(run.sent.into())));
                }
                let is_small = replies.len() <= MAX_RUN_BYTES;
                self.run_limit = if is_small { MAX_RUN_OPERATIONS.min(4 * run.sent) } else { 1 };
                self.withhold(turn, run.sent, run.deadline);
                self.relay(&replies, run.sent);
            }
            Err(Failure::Invalid(_) | Failure::OutOfMemory | Failure::TooLong(_))
                if run.sent > 1 =>
            {
                run.unsent = run.sent;
            }
            Err(failure) => {
                self.watched.iter_mut().for_each(|watched| watched.note_answer(None));
                self.withhold(turn, run.sent + run.unsent, run.deadline);
                return self.fail_run(failure, run.sent, run.unsent, run.has_write);
            }
        }
        if run.unsent > 0 {
            self.unsent_run = Some(Box::new(run));
        }
    }

    /// Starts the next command of a run that is being sent singly. Returns whether there was one.
    #[inline]
    pub fn continue_run(&mut self, turn: &mut Turn) -> bool {
        self.unsent_run.take().map(|run| self.submit_next(turn, *run)).is_some()
    }

    /// The client itself has held it up, so it has its whole time again.
    pub fn restart_unsent_run(&mut self, turn: &Turn) {
        if let Some(run) = &mut self.unsent_run {
            run.deadline = turn.now.time + turn.config.op_timeout;
        }
    }

    #[cold]
    fn submit_next(&mut self, turn: &mut Turn, mut run: SentRun) {
        if let Some(refusal) = self.refusal_if_halted(turn) {
            let refusal = self.of_attempt(refusal, run.has_write);
            return (0..run.unsent).for_each(|_| _ = self.reply().error(&refusal));
        }
        let length = Command::parse(&run.commands).expect("it was checked").0.as_bytes().len();
        turn.scratch.clear();
        turn.scratch.extend(run.commands.drain(..length));
        if !self.identity.still_allows(turn.scratch) {
            run.unsent -= 1;
            self.unsent_run = (run.unsent > 0).then(|| Box::new(run));
            self.reply().error(revoked());
            return;
        }
        let deadline = run.deadline;
        let to = Dispatch {
            shard: run.shard,
            operations: 1,
            mode: Mode::Native,
            deadline,
            origin: turn.origin(run.has_write),
        };
        let rest = SentRun { sent: 1, unsent: run.unsent - 1, ..run };
        let session = self.take_session();
        self.submit(turn, session, to, Pending::Run(rest));
    }

    /// Answers each command of a run that failed. A lost session refuses whatever follows by
    /// itself, and any other failure halts the session.
    #[cold]
    pub fn fail_data(&mut self, failure: Failure, commands: u32, has_write: bool) {
        self.fail_run(failure, commands, 0, has_write);
    }

    /// The same, where `unsent` more were waiting to be sent singly, and so did not run here.
    #[cold]
    fn fail_run(&mut self, failure: Failure, commands: u32, unsent: u32, has_write: bool) {
        let first = self.of_attempt(Refusal::of_connection(failure), has_write);
        let halt = Halt::after(&first, self.ports);
        // A rollback of withheld replies is never told, so it must halt the session too.
        if !matches!(first, Refusal::Rollback(_)) || self.queue.withheld().is_some() {
            self.halt = Some(halt);
        }
        let rest = match first {
            Refusal::Rollback(_) | Refusal::InDoubt | Refusal::MayHaveRun => first.clone(),
            _ => Refusal::Halted(halt),
        };
        self.reply().error(first);
        for _ in 1..commands {
            self.reply().error(&rest);
        }
        let rest = if rest == Refusal::InDoubt { Refusal::Halted(halt) } else { rest };
        let rest = self.of_attempt(rest, has_write);
        for _ in 0..unsent {
            self.reply().error(&rest);
        }
    }

    pub fn exec(&mut self, turn: &mut Turn) -> Start<Step> {
        self.is_at_watched_exec = self.transaction.as_ref().is_some_and(|it| it.watched.is_some());
        self.require_session_if(self.transaction.as_ref().is_some_and(|it| it.has_write))?;
        self.hold_data(turn, true)?;
        turn.scratch.clear();
        let transaction = self.transaction.take().expect("the caller checked");
        let mut command = transaction.encode(turn.scratch, self.database)?;
        if runs_scripts(command) {
            command = self.annex(turn.sources, turn.scratch)?;
        }
        let (route, may_grow, has_write) =
            (command.route()?, command.may_grow(), command.is_write());
        let shard = turn.shard_for(route).expect("checked as each was queued");
        let operations = if planted("count a transaction twice") { 2 } else { 1 };
        Ok(Step::Run(Run {
            database: self.database,
            shard,
            operations,
            limit: 1,
            may_grow,
            has_write,
            admits_writes: false,
        }))
    }
}
