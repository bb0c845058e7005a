//! Tidemark, through the async Rust API. Each operation is a future, and each thread polls its own.

use std::collections::VecDeque;
use std::num::NonZero;
use std::time::Duration;

use anyhow::Result;
use tidemark_client::{
    Answer, Args, Chain, Client, Config, Error, Failure, Options, Replies, Session,
};
use tidemark_command::chain::{self, Step};
use tidemark_command::{parse_int, words_of};
use tidemark_dpr::ShardId;

use super::executor::Executor;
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
    calls: Executor<F>,
    done: VecDeque<Done<T>>,
    spare_commands: Vec<Encoded>,
}

pub fn link<T: Send>(client: Client) -> impl Link<T> + Send {
    let (done, spare_commands) = Default::default();
    AsyncLink { client, start: call, calls: Executor::new(), done, spare_commands }
}

/// A command in the store's encoding. An empty one stands for a wait until the session is committed.
#[derive(Default)]
struct Encoded(Vec<u8>);

impl Args for Encoded {
    #[inline]
    fn for_each(&self, take: &mut impl FnMut(&[u8])) {
        words_of(&self.0).for_each(take);
    }
}

async fn send_chain(session: &mut Session, request: &[u8]) -> Result<Replies, Error> {
    let parsed = chain::Chain::parse(request).expect("the generator's own chain");
    let once = |name: chain::Name| Some(Chain::once(name.key(), parse_int(name.seconds())? as u64));
    let start = parsed.name().and_then(once).unwrap_or_default();
    let add = |chain: Chain, step: Step| chain.then(Encoded(step.command.as_bytes().into()));
    session.chain_encoded(&parsed.steps().fold(start, add)).await
}

async fn call<T>(mut tracked: Tracked<Session>, command: Encoded, tag: T) -> (Done<T>, Encoded) {
    let (history, session) = tracked.parts();
    let outcome = match command.0.is_empty() {
        true => Box::pin(session.wait_committed()).await.map(|()| Replies::new()),
        false if command.0.starts_with(&chain::PREFIX) => {
            Box::pin(send_chain(session, &command.0)).await
        }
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
    (Completion { session: tracked, tag, result }, command)
}

impl<T, S, F> AsyncLink<T, S, F>
where
    S: Fn(Tracked<Session>, Encoded, T) -> F,
    F: Future<Output = (Done<T>, Encoded)>,
{
    #[inline(always)]
    fn spawn(&mut self, mut session: Tracked<Session>, command: &[u8], tag: T) {
        let mut encoded = self.spare_commands.pop().unwrap_or_default();
        encoded.0.clear();
        encoded.0.extend_from_slice(command);
        let (start, bytes) =
            (std::ptr::from_ref(session.parts()).addr(), size_of_val(session.parts()));
        let future = (self.start)(session, encoded, tag);
        self.calls.spawn(future, start..start + bytes, |(done, _)| self.done.push_back(done));
    }

    fn run_calls(&mut self) {
        self.calls.run(|(done, command)| {
            self.done.push_back(done);
            self.spare_commands.push(command);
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
    F: Future<Output = (Done<T>, Encoded)>,
{
    type Session = Tracked<Session>;
    /// A call under way takes about 2 KB. With more of them than fit in a core's cache, each costs
    /// more, so a lane that had fallen behind might never catch up (journal 252).
    const MAX_ACTIONS: usize = 96;

    fn new_session(&mut self) -> Self::Session {
        Tracked::new(self.client.session())
    }

    #[inline]
    fn submit(&mut self, session: Self::Session, _: ShardId, command: &[u8], _: u32, tag: T) {
        self.spawn(session, command, tag);
    }

    fn wait_committed(&mut self, session: Self::Session, tag: T) {
        self.spawn(session, &[], tag);
    }

    fn turn(&mut self, timeout: Duration) -> Result<()> {
        self.run_calls();
        if self.done.is_empty() && !timeout.is_zero() {
            self.calls.park(timeout);
            self.run_calls();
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
