//! One player's operations, in order, and what has become of them.

use std::cell::Cell;
use std::fmt;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use tidemark_command::{Command, Database, Keys, Reply, Route, encode_command, shard_of};
use tidemark_command::{CommandWriter, chain};
use tidemark_dpr::{AckError, ShardId, Time, WorldLine};
use tidemark_proto::{BadToken, Basis, Token};

use super::job::{Awaits, Job, Outcome, Timeout};
use super::pool::{Pool, Ticket};
use super::replies::{Pending, Typed, convert};
use super::uncommitted::{LogSet, Owner};
use super::unfinished::Unfinished;
use super::{Args, Chain, Error, Operation, Rollback, is_surely_good};
use crate::{Failure, Lent, Replies};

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
/// nobody saw. [`run`](Self::run) says what dropping its future leaves. Dropping any other
/// leaves the session as it was.
pub struct Session {
    pool: Arc<Pool>,
    state: Lent,
    pub(super) database: Database,
    owner: Owner,
    /// The logs that its uncommitted commands may be in.
    logs: LogSet,
    /// How many of its operations an earlier holder made. Their commands are in no log.
    inherited: u64,
    /// The command under way, or one whose outcome nobody has seen. That has the real `state`.
    unresolved: Option<Ticket>,
    /// Whether its latest command is a chain.
    is_chain: bool,
    /// The driver of its last call.
    driver: usize,
    /// The loss that it has been told of, and has not acknowledged. Its next call may go to a
    /// driver that has not heard of that rollback yet.
    loss: Option<Box<Rollback>>,
    /// A loss that an action has acknowledged, and has not made good.
    pub(super) unfinished: Option<Box<Unfinished>>,
    timeout: Timeout,
    next_timeout: Timeout,
    ended: Option<Box<Error>>,
    /// Of the token that it was resumed from.
    basis: Option<Box<Basis>>,
    /// That token and when it was resumed, until a confirmed view has shown it to be good. Nothing
    /// is sent meanwhile.
    pub(super) unjudged_token: Option<Box<(String, Instant)>>,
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
        let may_have_lost = self.unresolved.is_some() || self.state.session.after().is_some();
        if may_have_lost && self.pool.check_process().is_ok() {
            self.pool.uncommitted.forget(self.owner, self.logs);
        }
    }
}

impl Session {
    pub(super) fn new(
        pool: Arc<Pool>,
        state: tidemark_dpr::Session,
        timeout: Option<Duration>,
    ) -> Session {
        let (logs, inherited, unresolved, driver, loss, ended, basis) = Default::default();
        let (owner, timeout) = (pool.new_owner(), Timeout::new(timeout));
        Session {
            pool,
            state: state.into(),
            database: Database::SHARDED,
            owner,
            logs,
            inherited,
            unresolved,
            driver,
            loss,
            unfinished: None,
            timeout,
            next_timeout: timeout,
            ended,
            basis,
            unjudged_token: None,
            is_chain: false,
        }
    }

    /// Becomes the session that a token describes.
    pub(super) fn take_over(&mut self, Token { session, basis, .. }: Token) {
        self.inherited = session.issued();
        self.state = Lent { session, seen: Some(basis.point) };
        (self.database, self.basis) = (basis.database, Some(Box::new(basis)));
    }

    // This is `Config::timeout` for one call. See there for why it is off and when to set it
    // (journal/88-futures-that-do-their-own-io.md).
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
        self.state.session.worldline()
    }

    /// The number of the latest answered operation. The first is 1.
    pub fn issued(&self) -> u64 {
        self.state.session.issued()
    }

    /// How many operations were known to be committed when the session was last used. It is 0
    /// while its token is unjudged, and once that is found to be of another history.
    pub fn known_committed(&self) -> u64 {
        let is_foreign = self.ended.as_deref() == Some(&BadToken::OtherHistory.into());
        if is_foreign || self.unjudged_token.is_some() { 0 } else { self.state.session.committed() }
    }

    /// Runs any command whose keys share a slot: its name, then its arguments.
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
    pub(super) fn send(&mut self, command: impl Args) -> impl Pending {
        self.send_with(move |session, timeout, waker| session.submit(&command, timeout, waker))
    }

    #[inline]
    async fn send_with(
        &mut self,
        submit: impl FnOnce(&mut Self, Timeout, &Waker) -> Result<(), Error>,
    ) -> Result<Replies, Error> {
        let (mut timeout, must_tell) = (self.take_timeout(), self.must_tell_unfinished());
        self.check_current()?;
        if self.unjudged_token.is_some() {
            timeout = Box::pin(self.judge_token(timeout)).await?;
        }
        if must_tell {
            return Err(Box::pin(self.tell_unfinished(timeout)).await);
        }
        // This is ready at once. Nothing borrows the command across it, which would need `Sync`.
        let (mut submit, session) = (Some(submit), &mut *self);
        poll_fn(move |context| {
            let submit = submit.take().expect("it is polled once");
            Poll::Ready(submit(session, timeout, context.waker()))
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
    /// result. If a fault leaves the chain in part, the error is [`Error::NeedsRepair`].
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
        self.send_with(|session, timeout, waker| session.submit_chain(chain, timeout, waker)).await
    }

    /// Whether the latest command that was sent is a chain.
    pub fn is_last_a_chain(&self) -> bool {
        self.is_chain
    }

    /// The outcome of the command that timed out or whose future was dropped, or `None` if there is
    /// none. It has no timeout, but its own future may be dropped. A session that is over fails.
    pub async fn resolve(&mut self) -> Option<Result<Reply, Error>> {
        let check = if self.is_chain { Chain::check_steps } else { Ok };
        Some(self.resolve_encoded().await?.and_then(check).and_then(|encoded| convert(&encoded)))
    }

    /// Like [`resolve`](Self::resolve), with the reply as [`command_encoded`](Self::command_encoded)
    /// gives it.
    pub async fn resolve_encoded(&mut self) -> Option<Result<Replies, Error>> {
        if let Err(over) = self.check_alive() {
            return Some(Err(over));
        }
        self.unresolved?;
        loop {
            match self.pool.outcome(&mut self.state, &mut self.unresolved, false).await {
                Outcome::Overdue => {}
                outcome => return Some(self.conclude(outcome)),
            }
        }
    }

    /// Waits until every operation so far is committed, and so will survive any failure.
    pub async fn wait_committed(&mut self) -> Result<(), Error> {
        let (timeout, must_tell) = (self.take_timeout(), self.must_tell_unfinished());
        self.check_current()?;
        let timeout = self.judge_token(timeout).await?;
        if must_tell {
            return Err(Box::pin(self.tell_unfinished(timeout)).await);
        }
        self.wait(Awaits::Commit, timeout).await
    }

    /// Whether it has lost operations, and the application has not accepted that.
    pub(super) fn has_loss(&self) -> bool {
        !self.left_undone().is_empty() || self.loss.as_ref().is_some_and(|it| it.kept < it.issued)
    }

    fn left_undone(&self) -> Vec<Operation> {
        self.unfinished.as_ref().map(|it| it.remainder(self.issued())).unwrap_or_default()
    }

    /// Whether the call that is beginning follows an action that was abandoned with a loss.
    #[inline]
    fn must_tell_unfinished(&mut self) -> bool {
        let Some(unfinished) = &mut self.unfinished else { return false };
        if std::mem::take(&mut unfinished.is_redoing) {
            return false;
        }
        if self.left_undone().is_empty() {
            self.unfinished = None;
        }
        self.unfinished.is_some()
    }

    /// A rollback says that all before its loss is committed, so this waits for that first.
    async fn tell_unfinished(&mut self, timeout: Timeout) -> Error {
        let waited = self.wait(Awaits::Commit, timeout).await;
        waited.err().unwrap_or_else(|| self.lose(self.worldline(), self.issued(), Vec::new()))
    }

    /// Notes a loss of all after `kept`, and of whatever an action has left undone.
    fn lose(&mut self, worldline: WorldLine, kept: u64, mut lost: Vec<Operation>) -> Error {
        let undone = self.left_undone();
        let issued = self.issued() + undone.len() as u64;
        lost.extend(undone);
        let loss = self.loss.insert(Box::new(Rollback { worldline, kept, issued, lost }));
        Error::Rollback(Rollback::clone(loss))
    }

    /// Judges any unjudged token by a view that has all that anyone has been told.
    /// A bad one ends the session. Returns what is left of the timeout.
    pub(super) async fn judge_token(&mut self, timeout: Timeout) -> Result<Timeout, Error> {
        let Some((token, resumed_at)) = self.unjudged_token.as_deref() else { return Ok(timeout) };
        let (began, blank) = (Instant::now(), tidemark_dpr::Session::new(self.state.session.id()));
        let mut asker = Session::new(self.pool.clone(), blank, None);
        asker.wait(Awaits::Confirmation, timeout).await?;
        let read = self.pool.driver(asker.driver).with_core(|core, now| {
            let read = core.read_token(now, token.as_bytes())?;
            // That view is newer than the resumption, so it leaves no doubt.
            is_surely_good(core, now, &read, resumed_at.elapsed()).map(|_| read)
        });
        let token = read.map_err(|bad| self.end(bad.into()))?;
        self.take_over(token);
        (self.driver, self.unjudged_token) = (asker.driver, None);
        Ok(timeout.less(began.elapsed()))
    }

    async fn wait(&mut self, awaits: Awaits, timeout: Timeout) -> Result<(), Error> {
        self.check_current()?;
        let job = Job { shard: None, timeout, owner: self.owner, awaits };
        let ticket = poll_fn(|context| {
            Poll::Ready(self.pool.submit(&mut self.state, job, &[], context.waker()))
        });
        let mut wait = Wait(&self.pool, ticket.await);
        self.driver = wait.1.map_or(self.driver, |ticket| ticket.driver);
        let outcome = self.pool.outcome(&mut self.state, &mut wait.1, true).await;
        drop(wait);
        let Outcome::Done(result) = outcome else { return Err(self.end_stopped()) };
        result.map(drop).map_err(|failure| self.explain(failure))
    }

    /// Accepts a loss, so that the session can go on. Numbering resumes from `rollback.kept + 1`.
    /// Repeating it does nothing, and never accepts a later loss. If it was an earlier holder of the
    /// session that was told, this may wait for the client to hear of that rollback.
    pub async fn acknowledge(&mut self, rollback: &Rollback) -> Result<(), Error> {
        let timeout = self.take_timeout();
        self.check_usable()?;
        let timeout = self.judge_token(timeout).await?;
        if let Some(loss) = self.loss.take_if(|loss| loss.worldline == rollback.worldline) {
            let id = self.state.session.id();
            self.state.session =
                tidemark_dpr::Session::restore(id, loss.worldline, loss.kept, [], Time(0));
            self.unfinished = None;
            self.forget_lost();
            return Ok(());
        }
        // It is a repeat or a mistake, or else an earlier holder of the session was told.
        self.hear_of(rollback.worldline, timeout).await?;
        let (issued, Lent { session, seen }) = (self.issued(), &mut self.state);
        let outcome = self.pool.driver(self.driver).with_core(|core, _| {
            if seen.is_some_and(|seen| core.lacks(seen)) {
                // That view may only be behind. The session's next command or wait will find out.
                return Err(Error::Unavailable);
            }
            *seen = Some(core.furthest(*seen));
            Ok(session
                .acknowledge(rollback.worldline, &core.view().expect("it is in use").frontier))
        })?;
        if self.issued() < issued {
            self.forget_lost();
        }
        outcome.map_err(|error| match error {
            AckError::Expired => Error::Expired,
            AckError::Undecided => Error::Unavailable,
            AckError::WrongWorldLine(_) => Error::Invalid(error.to_string()),
        })
    }

    /// Moves to a driver whose view has the rollback that began `worldline`, if anyone was told of it.
    async fn hear_of(&mut self, worldline: WorldLine, timeout: Timeout) -> Result<(), Error> {
        let driver = self.pool.driver(self.driver);
        let fenced = driver.with_core(|core, _| core.view().expect("it is in use").frontier.fenced);
        if worldline > fenced.max(self.worldline()) {
            let blank = tidemark_dpr::Session::new(self.state.session.id());
            let mut asker = Session::new(self.pool.clone(), blank, None);
            asker.wait(Awaits::Confirmation, timeout).await?;
            self.driver = asker.driver;
        }
        Ok(())
    }

    /// Hands the session over as a token, for [`resume`](super::Client::resume). Gateways accept it
    /// only if this client has the peer secret.
    /// This value is of no more use: two holders would each number their own operations.
    ///
    /// The session has been idle for as long as the client has not heard from the cluster. After more
    /// than the session TTL of that, this fails with [`Error::Unavailable`], and the session stays here.
    /// It also stays while it has the loss of an abandoned action to tell, which no token can carry.
    pub async fn token(&mut self) -> Result<String, Error> {
        self.check_usable()?;
        if self.must_tell_unfinished() {
            self.check_current()?;
            if self.known_committed() < self.issued() {
                return Err(Error::Unavailable);
            }
            return Err(self.lose(self.worldline(), self.issued(), Vec::new()));
        }
        // A new one would have this view's era and date, and so be good whatever the old one was.
        if let Some((token, _)) = self.unjudged_token.as_deref().cloned() {
            self.end(Error::Exported);
            return Ok(token);
        }
        let Lent { session: mut state, seen } = self.state.clone();
        let mut basis = self.basis.as_deref().copied().unwrap_or_default();
        basis.database = self.database;
        // The session may have been with any driver, so only the newest view has all that it saw.
        let token = self.pool.newest_driver().with_core(|core, now| {
            let view = core.view().expect("it is in use");
            if core.is_too_far_behind_for_a_token(now) {
                return Err(Error::Unavailable);
            }
            basis.point = core.furthest(seen);
            if !core.lacks(basis.point) {
                state.catch_up(&view.frontier);
            }
            core.age_for_token(now, &mut state);
            let stamp_and_date = (core.stamp(), core.token_date(now));
            Ok(Token::encode(&state, None, stamp_and_date, basis, &view.token_key, now))
        })?;
        self.end(Error::Exported);
        Ok(token)
    }

    /// Encodes a command, finds its shard, and makes it the one that is under way.
    #[inline]
    fn submit(&mut self, args: &impl Args, timeout: Timeout, waker: &Waker) -> Result<(), Error> {
        // A thread that is ending, as `main` is when C's exit handlers run, has no buffer left.
        let mut command = SCRATCH.try_with(Cell::take).unwrap_or_default();
        self.database.write_prefix(&mut command);
        let mut writer = CommandWriter::new(&mut command);
        args.for_each(&mut |arg| writer.push(arg));
        writer.finish();
        self.submit_encoded(self.shard_for(&command)?, &command, timeout, waker);
        self.is_chain = false;
        command.clear();
        command.shrink_to(MAX_SCRATCH_BYTES);
        let _ = SCRATCH.try_with(|scratch| scratch.set(command));
        Ok(())
    }

    #[inline]
    fn submit_encoded(&mut self, shard: ShardId, command: &[u8], timeout: Timeout, waker: &Waker) {
        if let Some(unfinished) = &mut self.unfinished {
            unfinished.note_sending(self.state.session.issued() + 1, command);
        }
        let job = Job { shard: Some(shard), timeout, owner: self.owner, awaits: Awaits::Commit };
        self.unresolved = self.pool.submit(&mut self.state, job, command, waker);
        if let Some(Ticket { driver, .. }) = self.unresolved {
            self.driver = driver;
            self.logs.insert(driver);
        }
    }

    #[inline]
    pub(super) fn take_timeout(&mut self) -> Timeout {
        std::mem::replace(&mut self.next_timeout, self.timeout)
    }

    /// For a session that has just accepted a loss.
    fn forget_lost(&mut self) {
        self.inherited = self.inherited.min(self.issued());
        self.pool.uncommitted.forget(self.owner, std::mem::take(&mut self.logs));
    }

    fn submit_chain(
        &mut self,
        chain: &Chain,
        timeout: Timeout,
        waker: &Waker,
    ) -> Result<(), Error> {
        let invalid = |why: chain::ChainError| Error::Invalid(why.to_string());
        let request = &chain.request_in(self.database).map_err(invalid)?;
        let chain = chain::Chain::parse(request).map_err(invalid)?;
        self.submit_encoded(shard_of(chain.home_slot(), self.pool.shards), request, timeout, waker);
        self.is_chain = true;
        Ok(())
    }

    #[inline]
    fn conclude(&mut self, outcome: Outcome) -> Result<Replies, Error> {
        match outcome {
            Outcome::Done(result) => result.map_err(|failure| self.explain(failure)),
            Outcome::Overdue => Err(Error::TimedOut),
            Outcome::Stopped => match self.end_stopped() {
                Error::Replaced => Err(Error::InDoubt),
                _ => Err(Error::Stopped),
            },
            Outcome::NotSent => Err(self.end_stopped()),
        }
    }

    #[inline]
    fn check_alive(&self) -> Result<(), Error> {
        self.pool.check_process()?;
        self.ended.as_ref().map_or(Ok(()), |why| Err(Error::clone(why)))
    }

    #[inline]
    fn check_usable(&self) -> Result<(), Error> {
        self.check_alive()?;
        self.unresolved.map_or_else(|| self.pool.check_cluster(), |_| Err(Error::Unresolved))
    }

    #[inline]
    pub(super) fn check_current(&self) -> Result<(), Error> {
        self.check_usable()?;
        self.loss.as_ref().map_or(Ok(()), |loss| Err(Error::Rollback(Rollback::clone(loss))))
    }

    #[inline]
    fn shard_for(&self, encoded: &[u8]) -> Result<ShardId, Error> {
        let invalid = |why: &dyn fmt::Display| Error::Invalid(why.to_string());
        let (command, _) = Command::parse(encoded).map_err(|error| invalid(&error))?;
        if command.spec().keys != Keys::First(1) && command.timeout().is_some() {
            return Err(invalid(&"ERR a blocking command needs a connection to a gateway"));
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
                // A log drops only what some driver has seen committed.
                if (lost.len() as u64) < issued - kept.max(self.inherited) {
                    return self.end(BadToken::OtherHistory.into());
                }
                self.lose(worldline, kept, lost)
            }
            Failure::Expired => Error::Expired,
            Failure::OtherHistory => self.end(BadToken::OtherHistory.into()),
            Failure::InDoubt => {
                // A doubt is only ever said of the call's own command, so later calls fail otherwise.
                self.end(Error::Ended);
                Error::InDoubt
            }
            Failure::OutOfMemory => Error::OutOfMemory,
            Failure::NotRun | Failure::Deferred => Error::Unavailable,
            Failure::Stale | Failure::TooLong(_) | Failure::Blocked(_) | Failure::Invalid(_) => {
                Error::Invalid(failure.to_string())
            }
        }
    }

    /// Ends the session because its client has stopped. Returns what later calls will fail with.
    fn end_stopped(&mut self) -> Error {
        self.end(self.pool.check_cluster().err().unwrap_or(Error::Ended))
    }

    fn end(&mut self, why: Error) -> Error {
        Error::clone(self.ended.insert(Box::new(why)))
    }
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
