//! Data commands on a connection's own session, alone, pipelined, or in a transaction.

use tidemark_client_core::{Answer, Failure, Mode};
use tidemark_command::chain::{self, Chain, Rules};
use tidemark_command::{Command, Database, Route, Watcher, encode_command, shard_of, slot_of};
use tidemark_dpr::probe::planted;
use tidemark_dpr::{Session, ShardId, Standing, Time};
use tidemark_proto::{MAX_REQUEST_BYTES, View};

use super::access::revoked;
use super::catalog::Verb;
use super::conversation::{Conversation, Dispatch, Pending};
use super::intake::Shed;
use super::keyword::integer;
use super::port::Port;
use super::refusal::{Halt, Refusal};
use super::scripts::{is_about_scripts, only_reads_code, runs_scripts};
use super::turn::{Step, Turn};
use super::watch::{Watched, condition};

const MAX_RUN_OPERATIONS: u32 = 64;
/// Bounds a run's commands. The size of its replies is not known beforehand, so runs start short, and
/// lengthen only while their replies stay under this too.
const MAX_RUN_BYTES: usize = 64 << 10;
const MAX_TRANSACTION_COMMANDS: usize = 1 << 20;
/// Leaves room for each command's length.
const MAX_TRANSACTION_BYTES: usize = MAX_REQUEST_BYTES - 8 * MAX_TRANSACTION_COMMANDS;

/// Appends a command to `out`, and checks its name and its number of arguments.
#[inline]
pub fn encode<'a>(
    out: &'a mut Vec<u8>,
    database: Database,
    args: &[&[u8]],
) -> Result<Command<'a>, Refusal> {
    let start = out.len();
    database.write_prefix(out);
    encode_command(out, args);
    Ok(Command::parse(&out[start..])?.0)
}

/// The one shard that must run a command, or `None` if they all must.
#[inline]
pub fn shard_for(route: Route, view: &View) -> Option<ShardId> {
    match route {
        Route::Slot(slot) => Some(shard_of(slot, view.settings.shards)),
        Route::Anywhere => Some(ShardId(0)),
        Route::EveryShard => None,
    }
}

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
        let is_data =
            args.first().is_some_and(|name| Verb::named(name).is_none() && !is_about_scripts(name));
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
        let belongs = route.and_then(|route| shard_for(route, turn.view())) == Some(self.shard);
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

/// The commands since `MULTI`.
#[derive(Default)]
pub struct Transaction {
    pub opened_at: Time,
    pub has_write: bool,
    encoded: Vec<u8>,
    ends: Vec<usize>,
    is_spoiled: bool,
    pub watched: Option<Box<Watched>>,
    /// Set if its client may have left a watch on another connection.
    pub watcher: Option<Watcher>,
    /// A `WATCH` was to guard it, and was refused.
    is_unguarded: bool,
    /// Its commands were given up for want of room, so all the rest of it is refused too.
    is_shed: bool,
    /// Set after `MULTI CHAIN`.
    chain: Option<Rules>,
}

impl Transaction {
    pub fn new(opened_at: Time, is_unguarded: bool) -> Transaction {
        Transaction { opened_at, is_unguarded, ..Transaction::default() }
    }

    pub fn into_chain(self) -> Transaction {
        Transaction { chain: Some(Rules::default()), ..self }
    }

    pub fn queued(&self) -> usize {
        self.ends.len()
    }

    pub fn is_chain(&self) -> bool {
        self.chain.is_some()
    }

    /// A command was refused, so `EXEC` will be too.
    pub fn spoil(&mut self) {
        (self.encoded, self.ends, self.is_spoiled) = (Vec::new(), Vec::new(), true);
        self.watched = None;
    }

    pub fn shed(&mut self) {
        self.is_shed = true;
        self.spoil();
    }

    pub fn held_bytes(&self) -> usize {
        let watched = self.watched.as_ref().map_or(0, |it| it.held_bytes());
        self.encoded.capacity() + self.ends.capacity() * size_of::<usize>() + watched
    }

    /// `database` is the connection's, which says what is refused at once.
    pub fn queue(&mut self, database: Database, args: &[&[u8]]) -> Result<(), Refusal> {
        let command = encode(&mut self.encoded, Database::SHARDED, args)?;
        self.has_write |= command.is_write();
        if let Some(rules) = &mut self.chain {
            rules.admit(command, database)?;
        } else if command.route_in(database)? == Route::EveryShard {
            return Err(Refusal::other("a cluster-wide command is not allowed in a transaction"));
        }
        self.ends.push(self.encoded.len());
        if self.encoded.len() > MAX_TRANSACTION_BYTES || self.ends.len() > MAX_TRANSACTION_COMMANDS
        {
            return Err(Refusal::other("the transaction is too large; split it"));
        }
        Ok(())
    }

    /// Makes the turn's scratch the request for this chain, and gives its first step's shard.
    pub fn encode_chain(&self, turn: &mut Turn, database: Database) -> Result<ShardId, Refusal> {
        self.check()?;
        if self.watched.is_some() {
            return Err(Refusal::other(
                "a chain cannot follow WATCH; begin it with DEBITs instead",
            ));
        }
        chain::PREFIX[..].clone_into(turn.scratch);
        for command in self.commands() {
            database.write_prefix(turn.scratch);
            turn.scratch.extend_from_slice(command);
        }
        let slot = Chain::parse(turn.scratch)?.first().slot();
        Ok(shard_of(slot, turn.view().settings.shards))
    }

    pub fn check(&self) -> Result<(), Refusal> {
        if self.is_unguarded {
            return Err(Refusal::Unguarded);
        }
        if self.is_spoiled {
            return Err(Refusal::ExecAbort);
        }
        Ok(())
    }

    /// Appends the whole as the one command `EXEC`.
    pub fn encode<'a>(
        &self,
        out: &'a mut Vec<u8>,
        database: Database,
    ) -> Result<Command<'a>, Refusal> {
        self.check()?;
        let condition = condition(self.watched.as_deref(), self.watcher, database)?;
        let head = [&b"exec"[..]].into_iter().chain(condition.as_deref());
        encode(out, database, &head.chain(self.commands()).collect::<Vec<_>>())
    }

    /// That of each command that has a key.
    pub fn slots(&self) -> impl Iterator<Item = u16> {
        self.commands()
            .filter_map(|command| Command::parse(command).ok()?.0.keys().next().map(slot_of))
    }

    fn commands(&self) -> impl Iterator<Item = &[u8]> {
        let starts = [&0].into_iter().chain(&self.ends);
        starts.zip(&self.ends).map(|(&start, &end)| &self.encoded[start..end])
    }
}

impl Conversation {
    #[inline]
    pub fn start_data(&mut self, turn: &mut Turn, args: &[&[u8]]) -> Result<Step, Refusal> {
        turn.scratch.clear();
        let mut command = encode(turn.scratch, self.database, args)?;
        if runs_scripts(command) {
            command = self.annex(turn.sources, turn.scratch)?;
        }
        let (route, may_grow, has_write) =
            (command.route()?, command.may_grow(), command.is_write());
        if has_write && self.lacks_session() && !only_reads_code(args) {
            return Err(Refusal::NotBegun(self.ports));
        }
        if let Some(outcome) = self.hold_data(turn, has_write) {
            return outcome;
        }
        match shard_for(route, turn.view()) {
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
                self.has_written_without_token |= has_write;
                self.start_sweep(turn, args)
            }
        }
    }

    /// Whether a write here could be the rest of what another connection's session had begun. Its
    /// library sends only the unanswered commands again, and nothing tells those from new ones.
    #[inline]
    fn lacks_session(&self) -> bool {
        self.library.resends_unanswered && self.may_resend && self.port == Port::Session
    }

    /// The refusal halts nothing, since no write behind it runs either.
    #[inline]
    pub fn require_session_if(&self, is_write: bool) -> Result<(), Refusal> {
        if is_write && self.lacks_session() { Err(Refusal::NotBegun(self.ports)) } else { Ok(()) }
    }

    /// What becomes of a data command that may not be sent to a shard now.
    #[inline]
    pub fn hold_data(&mut self, turn: &Turn, may_write: bool) -> Option<Result<Step, Refusal>> {
        if !self.outbox.is_empty() || self.would_delay_withheld(turn) {
            return Some(Ok(Step::Later));
        }
        if let Some(refusal) = self.refusal_if_halted(turn) {
            return Some(Err(self.of_attempt(refusal, may_write)));
        }
        let outcome = turn.hold(may_write, Refusal::NotRun)?;
        let outcome = outcome.map_err(|refusal| self.of_attempt(refusal, may_write));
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
    pub fn submit_run(&mut self, turn: &mut Turn, run: Run) {
        let Run { shard, operations, has_write, .. } = run;
        self.note_write_if(has_write);
        let (commands, deadline) =
            (if operations > 1 { turn.scratch.clone() } else { Vec::new() }, turn.deadline);
        let run = SentRun { shard, deadline, sent: operations, unsent: 0, has_write, commands };
        let session = self.take_session();
        let to = Dispatch { shard, operations, mode: Mode::Native, deadline };
        self.submit(turn, session, to, Pending::Run(run));
    }

    /// The same for a run with no input behind it, so that nothing is gained by putting off its commit.
    #[inline]
    pub fn submit_last_run(&mut self, turn: &mut Turn, run: Run) {
        let Run { shard, has_write, .. } = run;
        self.submit_run(turn, run);
        if has_write && self.may_resend {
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
        if self.login.as_mut().is_some_and(|it| !it.still_allows(turn.scratch)) {
            run.unsent -= 1;
            self.unsent_run = (run.unsent > 0).then(|| Box::new(run));
            self.reply().error(revoked());
            return;
        }
        let deadline = run.deadline;
        let to = Dispatch { shard: run.shard, operations: 1, mode: Mode::Native, deadline };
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
        if !matches!(first, Refusal::Rollback(_)) || !self.withheld.is_empty() {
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

    /// Any command between `MULTI` and its end.
    pub fn in_transaction(
        &mut self,
        turn: &mut Turn,
        verb: Option<Verb>,
        args: &[&[u8]],
    ) -> Result<Step, Refusal> {
        if self.transaction.as_ref().is_some_and(|transaction| transaction.is_shed) {
            let shed = Shed::of(args, true, self.may_resend);
            if shed.words().is_none() {
                self.refuse_shed(turn, shed);
                return Ok(Step::Taken);
            }
        }
        let is_chain = self.transaction.as_ref().is_some_and(|it| it.is_chain());
        if (verb, args.len()) == (Some(Verb::Exec), 1)
            && let Some(outcome) = self.admit_transaction(turn)
        {
            return outcome;
        }
        match (verb, args) {
            (Some(Verb::Exec), [_]) if is_chain => return self.exec_chain(turn),
            (Some(Verb::Exec), [_]) if self.port == Port::Session => return self.exec(turn),
            (Some(Verb::Exec), [_]) => return self.exec_plain(turn),
            (Some(Verb::Exec), _) => return Err(Refusal::arity("exec")),
            (Some(Verb::Session), [_, rest @ ..]) => {
                return self.session_in_transaction(turn, rest);
            }
            (Some(Verb::Discard), [_]) => {
                self.transaction = None;
                self.reply().ok();
            }
            (Some(Verb::Multi), [_]) => {
                // Redis refuses this without spoiling the transaction.
                self.reply().error("ERR MULTI calls can not be nested");
            }
            (Some(verb @ (Verb::Quit | Verb::Reset | Verb::Wait)), _) => {
                return self.local_command(turn, verb, args);
            }
            (Some(Verb::Watch), _) => {
                return Err(Refusal::other("WATCH inside MULTI is not allowed"));
            }
            // StackExchange.Redis adds this after a script. `UNWATCH` there only says `OK`.
            (Some(Verb::Select), [_, index])
                if integer::<u8>(index) == Ok(self.database.number()) =>
            {
                return self.in_transaction(turn, Some(Verb::Unwatch), &[b"unwatch"]);
            }
            _ if verb.is_none_or(Verb::is_queued)
                || (verb, args.len()) == (Some(Verb::Unwatch), 1) =>
            {
                let transaction = self.transaction.as_mut().expect("the caller checked");
                transaction.queue(self.database, args)?;
                self.reply().status("QUEUED");
            }
            _ => return Err(Refusal::other("Command not allowed inside a transaction")),
        }
        Ok(Step::Taken)
    }

    fn exec(&mut self, turn: &mut Turn) -> Result<Step, Refusal> {
        self.is_at_watched_exec = self.transaction.as_ref().is_some_and(|it| it.watched.is_some());
        self.require_session_if(self.transaction.as_ref().is_some_and(|it| it.has_write))?;
        if let Some(outcome) = self.hold_data(turn, true) {
            return outcome;
        }
        turn.scratch.clear();
        let transaction = self.transaction.take().expect("the caller checked");
        let mut command = transaction.encode(turn.scratch, self.database)?;
        if runs_scripts(command) {
            command = self.annex(turn.sources, turn.scratch)?;
        }
        let (route, may_grow, has_write) =
            (command.route()?, command.may_grow(), command.is_write());
        let shard = shard_for(route, turn.view()).expect("checked as each was queued");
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
