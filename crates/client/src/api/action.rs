//! Several commands that are seen through to their commit, whatever a rollback takes.
//!
//! After a rollback the caller's code runs again from its start. The commands that survived are not
//! sent again: each is answered from the [`ActionLog`]. So the code reaches the first lost command in the
//! state that it was in before, and goes on from there.

use tidemark_command::{CommandWriter, Reply};

use super::replies::{Pending, Typed};
use super::{Args, Chain, Error, Session};
use crate::Replies;

const DIVERGED: &str = "ERR the action did not repeat the commands that a rollback had kept; \
                        it must send the same commands whenever it gets the same replies";

impl Session {
    /// Runs `action`, and returns its result once all that it did is committed. If a rollback takes
    /// some of that, this acknowledges it and runs `action` again. The commands that were kept then give
    /// their earlier replies, and do not run twice. It waits out outages, whatever the timeout.
    ///
    /// `action` must send the same commands whenever it gets the same replies, so draw ids and read
    /// clocks before it. A rollback that took earlier work too is the caller's to acknowledge. Nobody
    /// finishes an action whose future is dropped or whose process dies, so make a trade a [`Chain`].
    ///
    /// ```no_run
    /// # use tidemark_client::{Error, Session};
    /// # async fn reward(session: &mut Session) -> Result<(), Error> {
    /// let xp = session.run(async |action| {
    ///     let xp: i64 = action.execute(("INCRBY", "xp:{ann}", 50)).to().await?;
    ///     action.execute(("ZADD", "board", xp, "ann")).await?;
    ///     Ok::<_, Error>(xp)
    /// });
    /// println!("ann has {} for good", xp.await?);
    /// # Ok(()) }
    /// ```
    pub async fn run<T, E: From<Error>>(
        &mut self,
        mut action: impl AsyncFnMut(&mut Action<'_>) -> Result<T, E>,
    ) -> Result<T, E> {
        let mut log = ActionLog::new(self);
        loop {
            let result = action(&mut log.on(self)).await;
            if log.on(self).finish().await? {
                return result;
            }
        }
    }
}

/// What an action has sent so far, and what came of it. [`Session::run`] keeps one by itself.
pub struct ActionLog {
    /// How many operations the session had before.
    start: u64,
    entries: Vec<Entry>,
    /// How many of them this run of the action has reached.
    reached: usize,
}

struct Entry {
    request: Vec<u8>,
    result: Result<Replies, Error>,
    /// A command that was refused has none.
    number: Option<u64>,
}

impl ActionLog {
    pub fn new(session: &Session) -> ActionLog {
        ActionLog { start: session.issued(), entries: Vec::new(), reached: 0 }
    }

    pub fn on<'a>(&'a mut self, session: &'a mut Session) -> Action<'a> {
        Action { session, log: self }
    }
}

/// A session, as the code that [`Session::run`] runs sees it.
pub struct Action<'a> {
    session: &'a mut Session,
    log: &'a mut ActionLog,
}

impl Action<'_> {
    /// As [`Session::execute`].
    pub fn execute(&mut self, command: impl Args) -> Typed<impl Pending, Reply> {
        let mut request = Vec::new();
        let mut writer = CommandWriter::new(&mut request);
        command.for_each(&mut |arg| writer.push(arg));
        writer.finish();
        Typed::new(self.send(request, None))
    }

    /// As [`Session::chain`].
    pub fn chain(&mut self, chain: &Chain) -> Typed<impl Pending, Vec<Reply>> {
        Typed::new(
            async move { Chain::check_steps(self.send(chain.0.clone(), Some(chain)).await?) },
        )
    }

    async fn send(&mut self, request: Vec<u8>, chain: Option<&Chain>) -> Result<Replies, Error> {
        let Action { session, log } = self;
        if let Some(entry) = log.entries.get(log.reached) {
            if entry.request != request {
                return Err(Error::Invalid(DIVERGED.into()));
            }
            log.reached += 1;
            return entry.result.clone();
        }
        let before = session.issued();
        let result = loop {
            let mut result = match chain {
                Some(chain) => session.chain_encoded(chain).await,
                None => {
                    let words: Vec<_> = tidemark_command::words_of(&request).collect();
                    session.command_encoded(words).await
                }
            };
            if result == Err(Error::TimedOut) {
                result = session.resolve_encoded().await.expect("it is in doubt");
            }
            if result != Err(Error::Unavailable) {
                break result;
            }
        };
        let number = Some(session.issued()).filter(|&number| number > before);
        log.entries.push(Entry { request, result: result.clone(), number });
        log.reached += 1;
        result
    }

    /// Ends one run of the action. Returns true once that is committed, or false if a rollback has been
    /// acknowledged and the action must run again. [`Session::run`] calls this by itself.
    pub async fn finish(self) -> Result<bool, Error> {
        let Action { session, log } = self;
        if log.reached < log.entries.len() {
            return Err(Error::Invalid(DIVERGED.into()));
        }
        let rollback = loop {
            match session.wait_committed().await {
                Err(Error::Unavailable) => {}
                Err(Error::Rollback(rollback)) => break rollback,
                outcome => return outcome.map(|()| true),
            }
        };
        let is_kept = |entry: &Entry| entry.number.is_some_and(|number| number <= rollback.kept);
        // Otherwise it has taken earlier work, or kept a command that went round this log.
        if log.start + log.entries.iter().filter(|it| is_kept(it)).count() as u64 != rollback.kept {
            return Err(Error::Rollback(rollback));
        }
        log.entries.truncate(log.entries.iter().rposition(is_kept).map_or(0, |last| last + 1));
        log.reached = 0;
        session.acknowledge(&rollback).await.map(|()| false)
    }
}
