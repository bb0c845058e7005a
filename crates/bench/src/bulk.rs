//! Sends millions of commands in long runs, for the load and the audit.
//!
//! A command is pushed with a *question*, and its reply is handed over with that. A run that a
//! rollback refuses is sent again; what had been answered before is the caller's to repeat.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use tidemark_client::Failure;
use tidemark_command::encode_command;
use tidemark_command::reply::Reader;
use tidemark_dpr::{Session, ShardId};

use crate::target::{Completion, Link, TIMEOUT};

/// Runs in flight from one thread. With many shards runs are short, so there are more of them.
const MIN_SESSIONS: usize = 32;
const SHARDS_PER_SESSION: usize = 16;
const MAX_RUN_COMMANDS: usize = 256;
/// What one thread may hold unsent, over all shards.
const MAX_GATHERED_BYTES: usize = 4 << 20;
const MAX_RUN_BYTES: usize = 32 << 10;
const MAX_RUN_REPLY_BYTES: usize = 256 << 10;

/// With no commands, it stands for a wait until the session is committed.
pub struct Run<Q> {
    shard: ShardId,
    commands: Vec<u8>,
    questions: Vec<Q>,
}

impl<Q> Run<Q> {
    fn new(shard: ShardId) -> Run<Q> {
        Run { shard, commands: Vec::new(), questions: Vec::new() }
    }
}

pub struct Bulk<'l, L, Q, F> {
    link: &'l mut L,
    on_reply: F,
    gathering: Vec<Run<Q>>,
    run_bytes: usize,
    run_commands: usize,
    sessions: usize,
    idle: Vec<Session>,
    has_lost: bool,
    /// A copy of the run being sent, since the run itself travels as the tag.
    scratch: Vec<u8>,
}

impl<'l, L, Q, F> Bulk<'l, L, Q, F>
where
    L: Link<Run<Q>, Session = Session>,
    F: FnMut(Q, &[u8]) -> Result<()>,
{
    pub fn new(link: &'l mut L, shards: usize, on_reply: F) -> Self {
        let sessions = (shards / SHARDS_PER_SESSION).max(MIN_SESSIONS);
        Bulk {
            on_reply,
            gathering: ShardId::all(shards).map(Run::new).collect(),
            run_bytes: (MAX_GATHERED_BYTES / shards).min(MAX_RUN_BYTES),
            run_commands: MAX_RUN_COMMANDS,
            sessions,
            idle: (0..sessions).map(|_| link.new_session()).collect(),
            has_lost: false,
            scratch: Vec::new(),
            link,
        }
    }

    /// Shortens runs to suit replies of this size.
    pub fn expect_replies_of(&mut self, bytes: usize) {
        self.run_commands = (MAX_RUN_REPLY_BYTES / bytes.max(1)).min(MAX_RUN_COMMANDS);
    }

    /// Adds a command that is sure to run just before the shard's next.
    pub fn push_first(&mut self, shard: ShardId, question: Q, args: &[&[u8]]) {
        let run = &mut self.gathering[shard.index()];
        encode_command(&mut run.commands, args);
        run.questions.push(question);
    }

    pub fn push(&mut self, shard: ShardId, question: Q, args: &[&[u8]]) -> Result<()> {
        self.push_first(shard, question, args);
        let run = &self.gathering[shard.index()];
        if run.commands.len() >= self.run_bytes || run.questions.len() >= self.run_commands {
            self.dispatch(shard)?;
        }
        Ok(())
    }

    /// Waits until everything is answered and committed. Says whether all of it survived.
    pub fn finish(mut self) -> Result<bool> {
        for shard in ShardId::all(self.gathering.len()) {
            if !self.gathering[shard.index()].questions.is_empty() {
                self.dispatch(shard)?;
            }
        }
        self.wait_for_idle(self.sessions)?;
        for session in std::mem::take(&mut self.idle) {
            self.send(session, Run::new(ShardId(0)));
        }
        self.wait_for_idle(self.sessions)?;
        Ok(!self.has_lost)
    }

    fn dispatch(&mut self, shard: ShardId) -> Result<()> {
        self.wait_for_idle(1)?;
        let run = std::mem::replace(&mut self.gathering[shard.index()], Run::new(shard));
        let session = self.idle.pop().expect("waited for");
        self.send(session, run);
        Ok(())
    }

    fn send(&mut self, session: Session, run: Run<Q>) {
        if run.questions.is_empty() {
            return self.link.wait_committed(session, run);
        }
        self.scratch.clone_from(&run.commands);
        self.link.submit(session, run.shard, &self.scratch, run.questions.len() as u32, run);
    }

    fn wait_for_idle(&mut self, count: usize) -> Result<()> {
        let (began, mut timeout) = (Instant::now(), Duration::ZERO);
        while self.idle.len() < count {
            ensure!(began.elapsed() < TIMEOUT, "no answer in {TIMEOUT:?}; is the cluster up?");
            self.link.turn(std::mem::replace(&mut timeout, Duration::from_millis(1)))?;
            while let Some(completion) = self.link.poll_completion() {
                self.complete(completion)?;
            }
        }
        Ok(())
    }

    fn complete(
        &mut self,
        Completion { mut session, tag: run, result }: Completion<Session, Run<Q>>,
    ) -> Result<()> {
        match result {
            Ok(answer) => {
                let mut replies = Reader::new(&answer.replies);
                for question in run.questions {
                    (self.on_reply)(question, replies.skip_value()?)?;
                }
                self.idle.push(session);
            }
            Err(Failure::Lost(rollback)) => {
                self.has_lost = true;
                self.link.acknowledge(&mut session, rollback)?;
                self.send(session, run);
            }
            Err(Failure::OutOfMemory) => {
                bail!("the cluster is out of memory; try fewer --sessions")
            }
            Err(failure) => bail!("shard {} did not run a request: {failure:?}", run.shard),
        }
        Ok(())
    }
}
