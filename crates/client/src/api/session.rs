//! One player's operations, in order, and what has become of them.

use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use futures_channel::oneshot::Receiver;
use tidemark_dpr::{AckError, ShardId};
use tidemark_store::{Command, Reply, Route, encode_command, shard_of};

use super::background::{Background, Done, Job};
use super::{Error, Operation, Rollback};
use crate::Failure;

/// A sequence of operations of which, after any failure, exactly a prefix survives.
///
/// Commands take `&mut self`, so each is answered before the next is sent. A command waits for as
/// long as the cluster is out of reach, and takes effect once however often it has to be sent.
///
/// # Cancelling
///
/// Any future may be dropped, by a timeout for instance. A command that has been polled goes on
/// regardless. The session then refuses everything with [`Error::Unsettled`] until
/// [`settle`](Self::settle) has given the outcome, so a credit cannot follow a debit whose result
/// nobody saw. Dropping any other future leaves the session as it was.
pub struct Session {
    thread: Arc<Background>,
    state: tidemark_dpr::Session,
    /// Kept to name in a rollback. The bound on loss limits them to about a second's worth.
    uncommitted: VecDeque<Operation>,
    unsettled: Option<(Bytes, Receiver<Done>)>,
    ended: Option<Box<Error>>,
}

impl Session {
    pub(super) fn new(thread: Arc<Background>, state: tidemark_dpr::Session) -> Session {
        Session { thread, state, uncommitted: VecDeque::new(), unsettled: None, ended: None }
    }

    /// The number of the latest answered operation. The first is 1.
    pub fn issued(&self) -> u64 {
        self.state.issued()
    }

    /// How many operations were known to be committed when the session was last used.
    pub fn known_committed(&self) -> u64 {
        self.state.committed()
    }

    /// Runs any command whose keys share a slot: its name, then its arguments.
    pub async fn command(&mut self, args: &[&[u8]]) -> Result<Reply, Error> {
        self.check_usable()?;
        let mut command = Vec::with_capacity(args.iter().map(|arg| arg.len() + 3).sum());
        encode_command(&mut command, args);
        let (shard, command) = (self.shard_for(&command)?, Bytes::from(command));
        let state = self.state.clone();
        let done =
            self.thread.post(|done| Job::Run { state, shard, command: command.clone(), done });
        self.unsettled = Some((command, done));
        self.settle().await.expect("a command was just posted")
    }

    /// Runs commands whose keys all share a slot as one operation, like `MULTI`…`EXEC`. As in
    /// Redis, a command's own error is among the replies, and does not stop the others.
    pub async fn transaction(&mut self, commands: &[&[&[u8]]]) -> Result<Vec<Reply>, Error> {
        let mut encoded = vec![Vec::new(); commands.len()];
        encoded.iter_mut().zip(commands).for_each(|(out, args)| encode_command(out, args));
        let args: Vec<&[u8]> =
            [&b"EXEC"[..]].into_iter().chain(encoded.iter().map(|c| &c[..])).collect();
        match self.command(&args).await? {
            Reply::Array(replies) => Ok(replies),
            other => Err(Error::Unexpected(other)),
        }
    }

    /// The outcome of the command whose future was dropped, or `None` if there is none.
    pub async fn settle(&mut self) -> Option<Result<Reply, Error>> {
        let (_, done) = self.unsettled.as_mut()?;
        if let Err(forked) = self.thread.check_process() {
            return Some(Err(forked));
        }
        let done = done.await;
        let (encoded, _) = self.unsettled.take()?;
        let Ok(Done { state, result }) = done else { return Some(Err(self.end(Error::Stopped))) };
        if result.is_ok() {
            self.uncommitted.push_back(Operation { number: state.issued(), encoded });
        }
        self.adopt(state);
        Some(match result {
            Ok(Ok(Reply::Error(text))) => Err(Error::from_reply(text)),
            Ok(Ok(reply)) => Ok(reply),
            Ok(Err(malformed)) => Err(Error::Unexpected(Reply::Error(malformed.to_string()))),
            Err(failure) => Err(self.explain(failure)),
        })
    }

    /// Waits until every operation so far is committed, and so will survive any failure.
    pub async fn committed(&mut self) -> Result<(), Error> {
        self.check_usable()?;
        let state = self.state.clone();
        let done = self.thread.post(|done| Job::WaitCommitted { state, done }).await;
        let Done { state, result } = done.map_err(|_| Error::Stopped)?;
        self.adopt(state);
        result.map(drop).map_err(|failure| self.explain(failure))
    }

    /// Accepts a loss, so that the session can go on. Numbering resumes from `rollback.kept + 1`.
    /// Repeating it does nothing, and never accepts a later loss.
    pub async fn acknowledge(&mut self, rollback: &Rollback) -> Result<(), Error> {
        self.check_usable()?;
        let (state, worldline) = (self.state.clone(), rollback.worldline);
        let done = self.thread.post(|done| Job::Acknowledge { state, worldline, done }).await;
        match done.map_err(|_| Error::Stopped)? {
            Ok(state) => self.adopt(state),
            Err(AckError::Expired) => return Err(Error::Expired),
            Err(error) => return Err(Error::Invalid(error.to_string())),
        }
        Ok(())
    }

    /// Hands the session over as a token, for [`import`](super::Client::import). Gateways accept it
    /// only if this client has the peer secret.
    /// This value is of no more use: two holders would each number their own operations.
    pub async fn export(&mut self) -> Result<String, Error> {
        self.check_usable()?;
        let state = self.state.clone();
        let token = self.thread.post(|done| Job::Export { state, done }).await;
        let token = token.map_err(|_| Error::Stopped)?;
        self.end(Error::Exported);
        Ok(token)
    }

    fn check_usable(&self) -> Result<(), Error> {
        self.thread.check_process()?;
        match &self.ended {
            Some(why) => Err(Error::clone(why)),
            None if self.unsettled.is_some() => Err(Error::Unsettled),
            None => Ok(()),
        }
    }

    fn shard_for(&self, encoded: &[u8]) -> Result<ShardId, Error> {
        let invalid = |why: &dyn fmt::Display| Error::Invalid(why.to_string());
        let (command, _) = Command::parse(encoded).map_err(|error| invalid(&error))?;
        match command.route().map_err(|error| invalid(&error))? {
            Route::Slot(slot) => Ok(shard_of(slot, self.thread.shards)),
            Route::Anywhere => Ok(ShardId(0)),
            Route::EveryShard => Err(invalid(&"ERR it spans every shard; send it to a gateway")),
        }
    }

    fn adopt(&mut self, state: tidemark_dpr::Session) {
        let open = state.committed() + 1..=state.issued();
        while self.uncommitted.front().is_some_and(|oldest| !open.contains(&oldest.number)) {
            self.uncommitted.pop_front();
        }
        self.state = state;
    }

    fn explain(&mut self, failure: Failure) -> Error {
        match failure {
            Failure::Lost(tidemark_dpr::Rollback { worldline, kept, issued }) => {
                let lost = self.uncommitted.iter().cloned().collect();
                Error::Rollback(Rollback { worldline, kept, issued, lost })
            }
            Failure::Expired => Error::Expired,
            Failure::InDoubt => self.end(Error::InDoubt),
            Failure::OutOfMemory => Error::OutOfMemory,
            Failure::NotRun | Failure::Stale | Failure::Invalid(_) => {
                Error::Invalid(failure.to_string())
            }
        }
    }

    fn end(&mut self, why: Error) -> Error {
        Error::clone(self.ended.insert(Box::new(why)))
    }
}

impl fmt::Debug for Session {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Session")
            .field("issued", &self.issued())
            .field("uncommitted", &self.uncommitted)
            .field("is_unsettled", &self.unsettled.is_some())
            .finish_non_exhaustive()
    }
}
