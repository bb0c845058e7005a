//! Tidemark, through the async Rust API. Each operation is a future, and each thread polls its own.

use std::collections::VecDeque;
use std::num::NonZero;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::Duration;

use anyhow::Result;
use futures_util::future::BoxFuture;
use futures_util::stream::{FuturesUnordered, StreamExt};
use smallvec::SmallVec;
use tidemark_client::{Answer, Client, Config, Error, Failure, Options, Session};
use tidemark_dpr::ShardId;
use tidemark_store::Command;

use super::{Completion, Link, Tracked};

pub fn connect(options: &Options, threads: u32) -> Result<Client> {
    let threads = NonZero::new(threads as usize).unwrap_or(NonZero::<usize>::MIN);
    let config = Config { security: options.security.clone(), threads, ..Config::default() };
    Ok(pollster::block_on(Client::connect_to_workers(options.seeds.clone(), config))?)
}

type Done<T> = Completion<Tracked<Session>, T>;

pub struct AsyncLink<T> {
    client: Client,
    calls: FuturesUnordered<BoxFuture<'static, Done<T>>>,
    done: VecDeque<Done<T>>,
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

impl<T> AsyncLink<T> {
    pub fn new(client: Client) -> AsyncLink<T> {
        AsyncLink { client, calls: FuturesUnordered::new(), done: VecDeque::new() }
    }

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

impl<T: Send + 'static> Link<T> for AsyncLink<T> {
    type Session = Tracked<Session>;

    fn new_session(&mut self) -> Self::Session {
        Tracked::new(self.client.session())
    }

    #[inline]
    fn submit(&mut self, mut tracked: Self::Session, _: ShardId, command: &[u8], _: u32, tag: T) {
        let command = SmallVec::<[u8; 96]>::from_slice(command);
        self.calls.push(Box::pin(async move {
            let (history, session) = tracked.parts();
            let (command, _) = Command::parse(&command).expect("the generator's own command");
            let name = command.spec().name.as_bytes();
            let args: SmallVec<[&[u8]; 5]> = [name].into_iter().chain(command.args()).collect();
            let result = match session.command_encoded(&args).await {
                Ok(reply) => {
                    (history.issued, history.committed) =
                        (session.issued(), session.known_committed());
                    history.worldline = session.worldline();
                    Ok(Answer { at: None, replies: reply })
                }
                Err(error) => Err(Box::pin(explain(session, error)).await),
            };
            Completion { session: tracked, tag, result }
        }));
    }

    fn wait_committed(&mut self, mut tracked: Self::Session, tag: T) {
        self.calls.push(Box::pin(async move {
            let (history, session) = tracked.parts();
            let result = match session.wait_committed().await {
                Ok(()) => {
                    history.committed = session.known_committed();
                    Ok(Answer::default())
                }
                Err(error) => Err(explain(session, error).await),
            };
            Completion { session: tracked, tag, result }
        }));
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
