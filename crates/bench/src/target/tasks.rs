//! Tidemark, through the async Rust API. Each operation is a future, and each thread polls its own.

use std::collections::VecDeque;
use std::num::NonZero;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::Duration;

use anyhow::Result;
use futures_util::stream::{FuturesUnordered, StreamExt};
use smallvec::SmallVec;
use tidemark_client::{Answer, Args, Client, Config, Error, Failure, Options, Replies, Session};
use tidemark_command::Command;
use tidemark_dpr::ShardId;

use super::{Completion, Link, Tracked};

pub fn connect(options: &Options, threads: u32) -> Result<Client> {
    let threads = NonZero::new(threads as usize).unwrap_or(NonZero::<usize>::MIN);
    let config = Config { security: options.security.clone(), threads, ..Config::default() };
    Ok(pollster::block_on(Client::connect_to_workers(options.seeds.clone(), config))?)
}

type Done<T> = Completion<Tracked<Session>, T>;

/// `start` is always [`call`], whose future has no name.
struct AsyncLink<T, S, F> {
    client: Client,
    start: S,
    calls: FuturesUnordered<F>,
    done: VecDeque<Done<T>>,
}

pub fn link<T: Send>(client: Client) -> impl Link<T> + Send {
    AsyncLink { client, start: call, calls: FuturesUnordered::new(), done: VecDeque::new() }
}

/// A command in the store's encoding. An empty one stands for a wait until the session is committed.
#[derive(Default)]
struct Encoded(SmallVec<[u8; 56]>);

impl Args for Encoded {
    #[inline]
    fn for_each(&self, take: &mut impl FnMut(&[u8])) {
        let (command, _) = Command::parse(&self.0).expect("the generator's own command");
        take(command.spec().name.as_bytes());
        command.args().for_each(take);
    }
}

async fn call<T>(mut tracked: Tracked<Session>, command: Encoded, tag: T) -> Done<T> {
    let (history, session) = tracked.parts();
    let outcome = match command.0.is_empty() {
        true => Box::pin(session.wait_committed()).await.map(|()| Replies::new()),
        false => session.command_encoded(&command).await,
    };
    let result = match outcome {
        Ok(replies) => {
            (history.issued, history.committed) = (session.issued(), session.known_committed());
            history.worldline = session.worldline();
            Ok(Answer { at: None, replies })
        }
        Err(error) => Err(Box::pin(explain(session, error)).await),
    };
    Completion { session: tracked, tag, result }
}

struct Unparker(Thread);

impl Wake for Unparker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.0.unpark();
    }
}

thread_local! {
    static WAKER: Waker = Arc::new(Unparker(thread::current())).into();
}

impl<T, S, F: Future<Output = Done<T>>> AsyncLink<T, S, F> {
    #[inline]
    fn poll_calls(&mut self) {
        WAKER.with(|waker| {
            let context = &mut Context::from_waker(waker);
            while let Poll::Ready(Some(done)) = self.calls.poll_next_unpin(context) {
                self.done.push_back(done);
            }
        });
    }
}

/// A loss is acknowledged at once. The history keeps its numbers until the lane has undone it.
async fn explain(session: &mut Session, error: Error) -> Failure {
    match error {
        Error::Rollback(rollback) => match session.acknowledge(&rollback).await {
            Ok(()) => {
                let tidemark_client::Rollback { worldline, kept, issued, .. } = rollback;
                Failure::Lost(tidemark_dpr::Rollback { worldline, kept, issued })
            }
            Err(error) => Failure::Invalid(error.to_string()),
        },
        Error::OutOfMemory => Failure::OutOfMemory,
        Error::Invalid(why) => Failure::Invalid(why),
        _ => Failure::InDoubt,
    }
}

impl<T, S, F> Link<T> for AsyncLink<T, S, F>
where
    S: Fn(Tracked<Session>, Encoded, T) -> F,
    F: Future<Output = Done<T>>,
{
    type Session = Tracked<Session>;

    fn new_session(&mut self) -> Self::Session {
        Tracked::new(self.client.session())
    }

    #[inline]
    fn submit(&mut self, session: Self::Session, _: ShardId, command: &[u8], _: u32, tag: T) {
        self.calls.push((self.start)(session, Encoded(SmallVec::from_slice(command)), tag));
    }

    fn wait_committed(&mut self, session: Self::Session, tag: T) {
        self.calls.push((self.start)(session, Encoded::default(), tag));
    }

    fn turn(&mut self, timeout: Duration) -> Result<()> {
        self.poll_calls();
        if self.done.is_empty() && !timeout.is_zero() {
            thread::park_timeout(timeout);
            self.poll_calls();
        }
        Ok(())
    }

    #[inline]
    fn poll_completion(&mut self) -> Option<Done<T>> {
        self.done.pop_front()
    }

    #[inline]
    fn peek_tag(&mut self, ahead: usize) -> Option<&T> {
        self.done.get(ahead).map(|completion| &completion.tag)
    }
}
