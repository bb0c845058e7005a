//! One player's operations, in order, and what has become of them.

use std::cell::Cell;
use std::fmt;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use tidemark_command::{
    Command, CommandWriter, Database, Keys, Reply, Route, chain, encode_command, shard_of,
};
use tidemark_dpr::{AckError, ShardId, WorldLine};
use tidemark_proto::Token;

use super::driver::{Job, Outcome, Timeout};
use super::pool::{Pool, Ticket};
use super::replies::{Pending, Typed, convert};
use super::uncommitted::{LogSet, Owner};
use super::{Args, Chain, Error, Rollback};
use crate::{Failure, Replies};

/// A thread keeps a buffer of up to this size to encode its next command in.
const MAX_SCRATCH_BYTES: usize = 64 << 10;

thread_local!(static SCRATCH: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });

/// A sequence of operations of which, after any failure, exactly a prefix survives.
///
/// Commands take `&mut self`, so each is answered before the next is sent. Unless it has a
/// [timeout](Self::within), a command waits for as long as the cluster is out of reach. It takes
/// effect once however often it has to be sent.
///
/// # Cancelling
///
/// Any future may be dropped, by a timeout for instance. A command that has been polled goes on
/// regardless. The session then refuses everything with [`Error::Unresolved`] until
/// [`resolve`](Self::resolve) has given the outcome, so a credit cannot follow a debit whose result
/// nobody saw. Dropping any other future leaves the session as it was.
pub struct Session {
    pool: Arc<Pool>,
    state: tidemark_dpr::Session,
    database: Database,
    owner: Owner,
    /// The logs that its uncommitted commands may be in.
    logs: LogSet,
    /// The command under way, or one whose outcome nobody has seen. That has the real `state`.
    unresolved: Option<Ticket>,
    /// Whether its latest command is a chain.
    is_chain: bool,
    /// The driver of its last call. That one knows of any rollback that the session was told of.
    driver: u16,
    timeout: Timeout,
    next_timeout: Timeout,
    ended: Option<Box<Error>>,
}

/// A wait for commit that ends with its future.
struct Wait<'a>(&'a Pool, Option<Ticket>);

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        self.1.into_iter().for_each(|ticket| self.0.abandon(ticket));
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        drop(Wait(&self.pool, self.unresolved));
        let may_have_lost = self.unresolved.is_some() || self.state.after().is_some();
        if may_have_lost && self.pool.check_process().is_ok() {
            self.pool.uncommitted.forget(self.owner, self.logs);
        }
    }
}

impl Session {
    pub(super) fn new(
        pool: Arc<Pool>,
        state: tidemark_dpr::Session,
        database: Database,
        timeout: Option<Duration>,
    ) -> Session {
        let (logs, unresolved, is_chain, driver, ended) = Default::default();
        let (owner, timeout) = (pool.new_owner(), Timeout::new(timeout));
        let next_timeout = timeout;
        Session {
            pool,
            state,
            database,
            owner,
            logs,
            unresolved,
            is_chain,
            driver,
            timeout,
            next_timeout,
            ended,
        }
    }

    /// Gives the next call a timeout of its own. A command that cannot be sent in that time fails
    /// with [`Error::Unavailable`]. One that was sent and not answered fails with
    /// [`Error::TimedOut`], and goes on until it is [resolved](Self::resolve).
    ///
    /// ```no_run
    /// # async fn read(session: &mut tidemark_client::Session) -> Result<(), tidemark_client::Error> {
    /// let state = session.within(std::time::Duration::from_millis(50)).get("state:{ann}").await?;
    /// # Ok(()) }
    /// ```
    pub fn within(&mut self, timeout: Duration) -> &mut Session {
        self.next_timeout = Timeout::new(Some(timeout));
        self
    }

    /// The world-line that it was in when it was last used. Each rollback begins a new one.
    pub fn worldline(&self) -> WorldLine {
        self.state.worldline()
    }

    /// The number of the latest answered operation. The first is 1.
    pub fn issued(&self) -> u64 {
        self.state.issued()
    }

    /// How many operations were known to be committed when the session was last used.
    pub fn known_committed(&self) -> u64 {
        self.state.committed()
    }

    /// Runs any command whose keys share a slot: its name, then its arguments. One that would block,
    /// and `WATCH`, are refused.
    ///
    /// ```no_run
    /// # async fn read(session: &mut tidemark_client::Session) -> Result<(), tidemark_client::Error> {
    /// let reply = session.execute(("GETEX", "motd", "EX", 60)).await?;
    /// let best: Vec<String> = session.execute(("ZRANGE", "board", 0, 9, "REV")).to().await?;
    /// # Ok(()) }
    /// ```
    #[inline]
    pub fn execute(&mut self, command: impl Args) -> Typed<impl Pending, Reply> {
        Typed::new(self.send(command))
    }

    /// Like [`execute`](Self::execute), but gives the reply as the store encoded it, which needs no
    /// allocation if it is short. A command's own error is such a reply too.
    #[inline]
    pub fn command_encoded(&mut self, command: impl Args) -> impl Pending {
        self.send(command)
    }

    #[inline]
    pub(super) async fn send(&mut self, command: impl Args) -> Result<Replies, Error> {
        // This is ready at once. Nothing borrows the command across it, which would need `Sync`.
        let mut command = Some(command);
        let session = &mut *self;
        poll_fn(move |context| {
            let command = command.take().expect("it is polled once");
            Poll::Ready(session.submit(&command, context.waker()))
        })
        .await?;
        let outcome = self.pool.outcome(&mut self.state, &mut self.unresolved, true).await;
        self.conclude(outcome)
    }

    /// Runs commands whose keys all share a slot as one operation, like `MULTI`…`EXEC`. As in
    /// Redis, a command's own error is among the replies, and does not stop the others.
    pub async fn transaction(&mut self, commands: &[&[&[u8]]]) -> Result<Vec<Reply>, Error> {
        let mut encoded = vec![Vec::new(); commands.len()];
        encoded.iter_mut().zip(commands).for_each(|(out, args)| encode_command(out, args));
        self.execute(("EXEC", encoded)).to().await
    }

    /// Runs writes on any shards, whole or not at all, as one operation. It returns once that is
    /// committed, with each command's reply. The cluster ends it even if this process dies.
    ///
    /// If one of the debits that lead it fails, those before it are paid back, and its error is the
    /// result. If a later command fails on the data, the error is [`Error::NeedsRepair`].
    ///
    /// ```no_run
    /// # use tidemark_client::{Chain, Error, Session};
    /// # async fn buy(session: &mut Session) -> Result<(), Error> {
    /// let sale = Chain::new()
    ///     .debit("gold:{ann}", 30)
    ///     .hdebit("inv:{bob}", "sword", 1)
    ///     .incrby("gold:{bob}", 30)
    ///     .hincrby("inv:{ann}", "sword", 1);
    /// match session.chain(&sale).to::<(u64, (), (), u32)>().await {
    ///     Ok((gold, _, _, swords)) => println!("ann has {gold} gold and {swords} swords"),
    ///     Err(Error::Insufficient) => println!("no sale"),
    ///     Err(error) => return Err(error),
    /// }
    /// # Ok(()) }
    /// ```
    pub fn chain(&mut self, chain: &Chain) -> Typed<impl Pending, Vec<Reply>> {
        Typed::new(async move { Chain::check_steps(self.chain_encoded(chain).await?) })
    }

    /// Like [`chain`](Self::chain), with the reply as [`command_encoded`](Self::command_encoded)
    /// gives it.
    pub async fn chain_encoded(&mut self, chain: &Chain) -> Result<Replies, Error> {
        poll_fn(|context| Poll::Ready(self.submit_chain(chain, context.waker()))).await?;
        let outcome = self.pool.outcome(&mut self.state, &mut self.unresolved, true).await;
        self.conclude(outcome)
    }

    /// Whether the latest command that was sent is a chain.
    pub fn is_last_a_chain(&self) -> bool {
        self.is_chain
    }

    /// The outcome of the command that timed out or whose future was dropped, or `None` if there is
    /// none. It has no timeout, but its own future may be dropped.
    pub async fn resolve(&mut self) -> Option<Result<Reply, Error>> {
        let check = if self.is_chain { Chain::check_steps } else { Ok };
        Some(self.resolve_encoded().await?.and_then(check).and_then(|encoded| convert(&encoded)))
    }

    /// Like [`resolve`](Self::resolve), with the reply as [`command_encoded`](Self::command_encoded)
    /// gives it.
    pub async fn resolve_encoded(&mut self) -> Option<Result<Replies, Error>> {
        self.unresolved?;
        if let Err(forked) = self.pool.check_process() {
            return Some(Err(forked));
        }
        loop {
            match self.pool.outcome(&mut self.state, &mut self.unresolved, false).await {
                Outcome::Overdue => {}
                outcome => return Some(self.conclude(outcome)),
            }
        }
    }

    /// Waits until every operation so far is committed, and so will survive any failure.
    pub async fn wait_committed(&mut self) -> Result<(), Error> {
        let timeout = std::mem::replace(&mut self.next_timeout, self.timeout);
        self.check_usable()?;
        let job = Job { shard: None, timeout, owner: self.owner };
        let ticket = poll_fn(|context| {
            Poll::Ready(self.pool.submit(&mut self.state, job, &[], context.waker()))
        });
        let mut wait = Wait(&self.pool, ticket.await);
        self.driver = wait.1.map_or(self.driver, |ticket| ticket.driver);
        let outcome = self.pool.outcome(&mut self.state, &mut wait.1, true).await;
        drop(wait);
        let Outcome::Done(result) = outcome else { return Err(Error::Disconnected) };
        result.map(drop).map_err(|failure| self.explain(failure))
    }

    /// Accepts a loss, so that the session can go on. Numbering resumes from `rollback.kept + 1`.
    /// Repeating it does nothing, and never accepts a later loss.
    pub async fn acknowledge(&mut self, rollback: &Rollback) -> Result<(), Error> {
        self.check_usable()?;
        let (issued, state) = (self.issued(), &mut self.state);
        let outcome = self.pool.driver(self.driver).with_core(|core, _| {
            state.acknowledge(rollback.worldline, &core.view().expect("it is in use").frontier)
        });
        if self.issued() < issued {
            self.pool.uncommitted.forget(self.owner, std::mem::take(&mut self.logs));
        }
        outcome.map_err(|error| match error {
            AckError::Expired => Error::Expired,
            error => Error::Invalid(error.to_string()),
        })
    }

    /// Hands the session over as a token, for [`resume`](super::Client::resume). Gateways accept it
    /// only if this client has the peer secret.
    /// This value is of no more use: two holders would each number their own operations.
    pub async fn token(&mut self) -> Result<String, Error> {
        self.check_usable()?;
        let mut state = self.state.clone();
        let token = self.pool.driver(self.driver).with_core(|core, now| {
            let view = core.view().expect("it is in use");
            state.catch_up(&view.frontier);
            Token::encode(&state, None, self.database, view.frontier.stamp(), &view.token_key, now)
        });
        self.end(Error::Exported);
        Ok(token)
    }

    /// Encodes a command, finds its shard, and makes it the one that is under way.
    #[inline]
    fn submit(&mut self, args: &impl Args, waker: &Waker) -> Result<(), Error> {
        let timeout = std::mem::replace(&mut self.next_timeout, self.timeout);
        self.check_usable()?;
        // A thread that is ending, as `main` is when C's exit handlers run, has no buffer left.
        let mut command = SCRATCH.try_with(Cell::take).unwrap_or_default();
        self.database.write_prefix(&mut command);
        let mut writer = CommandWriter::new(&mut command);
        args.for_each(&mut |arg| writer.push(arg));
        writer.finish();
        self.submit_encoded(self.shard_for(&command)?, &command, timeout, waker)?;
        command.clear();
        command.shrink_to(MAX_SCRATCH_BYTES);
        let _ = SCRATCH.try_with(|scratch| scratch.set(command));
        Ok(())
    }

    fn submit_chain(&mut self, chain: &Chain, waker: &Waker) -> Result<(), Error> {
        let timeout = std::mem::replace(&mut self.next_timeout, self.timeout);
        self.check_usable()?;
        let invalid = |why: chain::ChainError| Error::Invalid(why.to_string());
        let request = chain.request_in(self.database).map_err(invalid)?;
        let chain = chain::Chain::parse(&request).map_err(invalid)?;
        let shard = shard_of(chain.first().slot(), self.pool.shards);
        self.submit_encoded(shard, &request, timeout, waker)?;
        self.is_chain = true;
        Ok(())
    }

    fn submit_encoded(
        &mut self,
        shard: ShardId,
        command: &[u8],
        timeout: Timeout,
        waker: &Waker,
    ) -> Result<(), Error> {
        let job = Job { shard: Some(shard), timeout, owner: self.owner };
        self.is_chain = false;
        self.unresolved = self.pool.submit(&mut self.state, job, command, waker);
        let Some(Ticket { driver, .. }) = self.unresolved else { return Err(Error::Disconnected) };
        self.driver = driver;
        self.logs.insert(driver.into());
        Ok(())
    }

    #[inline]
    fn conclude(&mut self, outcome: Outcome) -> Result<Replies, Error> {
        match outcome {
            Outcome::Done(result) => result.map_err(|failure| self.explain(failure)),
            Outcome::Overdue => Err(Error::TimedOut),
            Outcome::Stopped => {
                self.end(Error::Disconnected);
                Err(Error::Stopped)
            }
        }
    }

    #[inline]
    fn check_usable(&self) -> Result<(), Error> {
        self.pool.check_process()?;
        match &self.ended {
            Some(why) => Err(Error::clone(why)),
            None if self.unresolved.is_some() => Err(Error::Unresolved),
            None => Ok(()),
        }
    }

    #[inline]
    fn shard_for(&self, encoded: &[u8]) -> Result<ShardId, Error> {
        let invalid = |why: &dyn fmt::Display| Error::Invalid(why.to_string());
        let (command, _) = Command::parse(encoded).map_err(|error| invalid(&error))?;
        if needs_gateway(command) {
            return Err(invalid(
                &"ERR a session cannot block or watch; poll, or use a stock client",
            ));
        }
        match command.route().map_err(|error| invalid(&error))? {
            Route::Slot(slot) => Ok(shard_of(slot, self.pool.shards)),
            Route::Anywhere => Ok(ShardId(0)),
            Route::EveryShard => Err(invalid(&"ERR it spans every shard; send it to a gateway")),
        }
    }

    #[cold]
    fn explain(&mut self, failure: Failure) -> Error {
        match failure {
            Failure::Lost(tidemark_dpr::Rollback { worldline, kept, issued }) => {
                let lost = self.pool.uncommitted.lost(self.owner, self.logs);
                Error::Rollback(Rollback { worldline, kept, issued, lost })
            }
            Failure::Expired => Error::Expired,
            Failure::InDoubt => {
                self.end(Error::Ended);
                Error::InDoubt
            }
            Failure::OutOfMemory => Error::OutOfMemory,
            Failure::NotRun => Error::Unavailable,
            Failure::Stale | Failure::Invalid(_) => Error::Invalid(failure.to_string()),
        }
    }

    /// Every later call fails with `why`.
    fn end(&mut self, why: Error) {
        self.ended = Some(Box::new(why));
    }
}

/// Only a gateway does the waiting, or remembers a watch. Here a blocking command would reply nil at
/// once, and a transaction would run whatever had been watched. Most commands have one key, and are
/// neither.
#[inline]
fn needs_gateway(command: Command) -> bool {
    command.spec().keys != Keys::First(1)
        && (command.spec().needs_own_connection() || command.timeout().is_some())
}

impl fmt::Debug for Session {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Session")
            .field("issued", &self.issued())
            .field("known_committed", &self.known_committed())
            .field("is_unresolved", &self.unresolved.is_some())
            .finish_non_exhaustive()
    }
}
