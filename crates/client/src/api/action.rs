//! Several commands that are seen through to their commit, whatever a rollback takes.
//!
//! After a rollback the caller's code runs again from its start. The commands that survived are not
//! sent again: each is answered from the [`ActionLog`]. So the code reaches the first lost command in the
//! state that it was in before, and goes on from there.
//!
//! The session tells of a lost command that is not sent again, unless the action has *changed course*: a
//! command that ran anew was another, or got another reply. With the same replies it would have gone on,
//! so something has interrupted it.

use std::collections::VecDeque;

use tidemark_command::{CommandWriter, Reply};

use super::replies::{Pending, Typed};
use super::unfinished::Unfinished;
use super::{Args, Chain, Error, ErrorKind, Session};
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
    /// If it is dropped after a rollback, the session fails with [`Error::Rollback`] until that is
    /// acknowledged, and lists the lost commands that the action had not done again.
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
/// Dropping it abandons the action.
pub struct ActionLog {
    /// How many operations the session had before.
    start: u64,
    entries: Vec<Entry>,
    /// How many of them this run of the action has reached.
    reached: usize,
    /// Those that a rollback took, and whose places no command has taken yet.
    lost: VecDeque<Entry>,
    has_changed_course: bool,
    /// Whether the session had a loss before, which is not the action's to acknowledge.
    follows_loss: bool,
    /// Whether the session could make a call before. If so, any doubt is the action's own.
    was_usable: bool,
    has_overlapped: bool,
}

#[derive(PartialEq)]
struct Entry {
    request: Vec<u8>,
    result: Result<Replies, Error>,
    /// A command that was refused has none.
    number: Option<u64>,
}

impl Entry {
    fn is_answered(&self) -> bool {
        !matches!(self.result, Err(Error::Rollback(_)))
    }
}

impl ActionLog {
    pub fn new(session: &Session) -> ActionLog {
        ActionLog {
            start: session.issued(),
            entries: Vec::new(),
            reached: 0,
            lost: VecDeque::new(),
            has_changed_course: false,
            follows_loss: session.has_loss(),
            was_usable: session.check_current().is_ok(),
            has_overlapped: false,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// One of the action's calls was refused beside another. A replay might admit it, so there is none.
    pub fn note_overlap(&mut self) {
        self.has_overlapped = true;
    }

    pub fn on<'a>(&'a mut self, session: &'a mut Session) -> Action<'a> {
        Action { session, log: self }
    }

    /// Marks the session's next call as this action's. It must be polled at once.
    fn own<'a>(&self, session: &'a mut Session) -> &'a mut Session {
        if let Some(unfinished) = &mut session.unfinished {
            unfinished.is_redoing = !self.follows_loss;
        }
        session
    }

    /// What to say when the wait for commit fails. "Not sent" is true only of the wait.
    fn explain(&self, error: Error) -> Error {
        let is_final = |error: &Error| error.kind() == ErrorKind::InDoubt { is_final: true };
        let may_stand = |it: &Entry| it.number.is_some() || it.result.as_ref().is_err_and(is_final);
        match error {
            Error::Unresolved if self.was_usable => Error::TimedOut,
            _ if self.entries.iter().any(may_stand) => Error::InDoubt,
            error => error,
        }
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

    /// As [`Session::wait_committed`].
    pub async fn wait_committed(&mut self) -> Result<(), Error> {
        self.log.own(self.session).wait_committed().await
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
                Some(chain) => log.own(session).chain_encoded(chain).await,
                None => {
                    let words: Vec<_> = tidemark_command::words_of(&request).collect();
                    log.own(session).command_encoded(words).await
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
        let entry = Entry { request, result: result.clone(), number };
        log.has_changed_course |=
            entry.is_answered() && log.lost.pop_front().is_some_and(|lost| lost != entry);
        log.entries.push(entry);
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
        if log.has_changed_course && session.check_current().is_ok() {
            (session.unfinished, log.lost, log.has_changed_course) = Default::default();
        }
        let rollback = loop {
            match log.own(session).wait_committed().await {
                Err(Error::Unavailable) => {}
                Err(Error::Rollback(rollback)) => break rollback,
                outcome => return outcome.map(|()| true).map_err(|error| log.explain(error)),
            }
        };
        let is_kept = |entry: &Entry| entry.number.is_some_and(|number| number <= rollback.kept);
        // Otherwise it has taken earlier work, or kept a command that went round this log.
        let logged = log.start + log.entries.iter().filter(|it| is_kept(it)).count() as u64;
        let cannot_replay = log.has_overlapped && logged > log.start;
        if log.follows_loss || logged != rollback.kept || cannot_replay {
            return Err(Error::Rollback(rollback));
        }
        let kept = log.entries.iter().rposition(is_kept).map_or(0, |last| last + 1);
        log.lost = log
            .entries
            .drain(kept..)
            .filter(Entry::is_answered)
            .chain(log.lost.drain(..))
            .collect();
        log.reached = 0;
        session.acknowledge(&rollback).await.map_err(|error| log.explain(error))?;
        session.unfinished = Some(Box::new(Unfinished::new(rollback.lost)));
        Ok(false)
    }
}
