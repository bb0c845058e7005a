//! A thread that turns a [`Reactor`], and the mailbox through which sessions reach it.
//!
//! The thread takes all the mail at once, and is woken only if it had found none. Under load a job
//! therefore costs no system call, and jobs from many sessions share one write.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use futures_channel::oneshot::{self, Receiver, Sender};
use mio::Waker;
use tidemark_dpr::{AckError, Now, Session, ShardId, WorldLine};
use tidemark_store::Reply;
use tidemark_store::reply::Malformed;
use tidemark_wire::{BadToken, Release, Token, Trust};

use super::Error;
use super::fork::Process;
use crate::{Call, Completion, ConnectError, Core, Failure, Mode, Options, Reactor};

/// Each job works on a copy of the session's state, which the session adopts with the result.
pub enum Job {
    Run { state: Session, shard: ShardId, command: Bytes, done: Sender<Done> },
    WaitCommitted { state: Session, done: Sender<Done> },
    Acknowledge { state: Session, worldline: WorldLine, done: Sender<Result<Session, AckError>> },
    Export { state: Session, done: Sender<String> },
    Import { token: String, done: Sender<Result<Session, BadToken>> },
}

pub struct Done {
    pub state: Session,
    /// A wait has no reply to decode.
    pub result: Result<Result<Reply, Malformed>, Failure>,
}

#[derive(Default)]
struct Mail {
    /// A session posts a job only when it has the last one's result, or has stopped waiting for it.
    jobs: Vec<Job>,
    needs_waking: bool,
    is_closed: bool,
}

#[derive(Clone, Default)]
struct Mailbox(Arc<Mutex<Mail>>);

impl Mailbox {
    fn open(&self) -> MutexGuard<'_, Mail> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// However the thread ends, nobody is left waiting for it.
struct CloseOnExit(Mailbox);

impl Drop for CloseOnExit {
    fn drop(&mut self) {
        let unread =
            std::mem::replace(&mut *self.0.open(), Mail { is_closed: true, ..Mail::default() });
        drop(unread);
    }
}

pub struct Background {
    pub shards: usize,
    mailbox: Mailbox,
    waker: Arc<Waker>,
    process: Process,
}

impl Background {
    /// Blocks until the thread has a view.
    pub fn start(options: &Options, patience: Duration) -> Result<Background, ConnectError> {
        let trust = options.security.peer_secret.as_ref().map_or(Trust::Client, |_| Trust::Peer);
        let mut reactor = Reactor::connecting_as(trust, options)?;
        reactor.wait_for_view(patience)?;
        let shards = reactor.core().view().expect("it was waited for").settings.shards;
        let (mailbox, waker) = (Mailbox::default(), reactor.hub().waker());
        let guard = CloseOnExit(mailbox.clone());
        std::thread::Builder::new().name("tidemark-client".into()).spawn(move || {
            let guard = guard;
            if let Err(error) = serve(&mut reactor, &guard.0) {
                tracing::error!("the Tidemark client has stopped: {error}");
            }
        })?;
        Ok(Background { shards, mailbox, waker, process: Process::current() })
    }

    /// In a forked child nobody would ever take the mail, and its lock may be held for ever.
    pub fn check_process(&self) -> Result<(), Error> {
        if self.process.is_current() { Ok(()) } else { Err(Error::Forked) }
    }

    /// Posts a job. The receiver is cancelled if the thread has ended.
    pub fn post<R>(&self, job: impl FnOnce(Sender<R>) -> Job) -> Receiver<R> {
        let (done, result) = oneshot::channel();
        let job = job(done);
        let mut mail = self.mailbox.open();
        if !mail.is_closed {
            mail.jobs.push(job);
        }
        let needs_waking = std::mem::take(&mut mail.needs_waking);
        drop(mail);
        if needs_waking {
            self.wake();
        }
        result
    }

    fn wake(&self) {
        // If this fails, the feed wakes the thread within a fraction of a second.
        let _ = self.waker.wake();
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        if self.process.is_current() {
            self.mailbox.open().is_closed = true;
            self.wake();
        }
    }
}

fn serve(reactor: &mut Reactor<Sender<Done>>, mailbox: &Mailbox) -> std::io::Result<()> {
    let mut jobs = Vec::new();
    loop {
        let mut mail = mailbox.open();
        if mail.is_closed {
            return Ok(());
        }
        std::mem::swap(&mut mail.jobs, &mut jobs);
        mail.needs_waking = jobs.is_empty();
        drop(mail);

        let (now, timeout) = (reactor.now(), (!jobs.is_empty()).then_some(Duration::ZERO));
        jobs.drain(..).for_each(|job| start(reactor.core(), now, job));
        reactor.turn(timeout)?;
        while let Some(Completion { session, tag, result }) = reactor.core().poll_completion() {
            let result =
                result.map(|answer| Reply::decode(&answer.replies).map(|(reply, _)| reply));
            let _ = tag.send(Done { state: session, result });
        }
    }
}

/// A result that cannot be sent is one that nobody waits for any more.
fn start(core: &mut Core<Sender<Done>>, now: Now, job: Job) {
    let view = core.view().expect("the thread began with one");
    match job {
        Job::Run { state, shard, command, done } => {
            let (commands, mode) = (&command[..], Mode::Native);
            let call = Call { shard, commands, operations: 1, mode, deadline: None };
            core.submit(now, state, call, done);
        }
        Job::WaitCommitted { state, done } => core.wait_committed(now, state, None, done),
        Job::Acknowledge { mut state, worldline, done } => {
            let _ = done.send(state.acknowledge(worldline, &view.frontier).map(|()| state));
        }
        Job::Export { mut state, done } => {
            state.catch_up(&view.frontier);
            let _ =
                done.send(Token::encode(&state, None, view.frontier.stamp(), &view.token_key, now));
        }
        Job::Import { token, done } => {
            let ttl = view.settings.session_ttl;
            let token = Token::decode(token.as_bytes(), &view.token_key, ttl, now);
            if let Ok(Token { session, receipt: Some((shard, number)), .. }) = &token {
                let (worldline, session) = (session.worldline(), session.id());
                core.release(Release { worldline, shard: *shard, session, number: *number });
            }
            let _ = done.send(token.map(|token| token.session));
        }
    }
}
