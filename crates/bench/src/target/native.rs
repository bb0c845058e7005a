//! Tidemark, through the native client. No call has a deadline, so none is ever in doubt.

use std::num::NonZero;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::seq::SliceRandom;
use tidemark_client::{Call, Mode, Options, Reactor, Switchboard};
use tidemark_dpr::{Frontier, Now, Rollback, Session, ShardId};
use tidemark_proto::{Revision, Settings, Trust};

use super::{Completion, Link, Target};
use crate::keys::Topology;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(30);
const NO_ANSWER: &str = "no worker answers; is the cluster up?";
/// With more threads than this to a core, waking for each action would take more than the actions do.
const MAX_PROMPT_THREADS_PER_CORE: usize = 4;
/// They then wait at least so long for news. The delay counts as reply time.
const SHORTEST_SHARED_WAIT: Duration = Duration::from_millis(2);

pub struct Tidemark {
    options: Options,
    multiplexer: Option<Switchboard>,
    settings: Settings,
    shortest_wait: Duration,
}

impl Tidemark {
    /// With no `io_threads`, each thread has connections of its own.
    pub fn new(options: Options, io_threads: usize) -> Result<Tidemark> {
        let start = |io_threads| Switchboard::start(Trust::Client, &options, io_threads);
        let multiplexer = NonZero::new(io_threads).map(start).transpose()?;
        let mut reactor = Reactor::<()>::new(&options)?;
        reactor.wait_for_view(CONNECT_TIMEOUT).context(NO_ANSWER)?;
        let settings = reactor.core().view().expect("it was waited for").settings.clone();
        Ok(Tidemark { options, multiplexer, settings, shortest_wait: Duration::ZERO })
    }

    #[must_use]
    pub fn for_threads(mut self, threads: u32) -> Tidemark {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        if threads as usize > cores * MAX_PROMPT_THREADS_PER_CORE {
            self.shortest_wait = SHORTEST_SHARED_WAIT;
        }
        self
    }
}

impl Target for Tidemark {
    const HAS_DEBIT: bool = true;
    type Link<T: Send> = NativeLink<T>;

    fn topology(&self) -> Topology {
        Topology::even(self.settings.shards)
    }

    fn max_loss(&self) -> Duration {
        self.settings.max_loss
    }

    fn connect<T: Send>(&self) -> Result<NativeLink<T>> {
        let mut options = self.options.clone();
        // So many threads stand for as many processes, which do not all take their feed from one worker.
        if !self.shortest_wait.is_zero() {
            options.seeds.shuffle(&mut rand::rng());
        }
        let mut reactor = match &self.multiplexer {
            Some(multiplexer) => Reactor::sharing(&options, multiplexer)?,
            None => Reactor::new(&options)?,
        };
        reactor.wait_for_view(CONNECT_TIMEOUT).context(NO_ANSWER)?;
        Ok(NativeLink { now: reactor.now(), reactor, shortest_wait: self.shortest_wait })
    }
}

pub struct NativeLink<T> {
    reactor: Reactor<T>,
    /// As of the last turn. The client needs it only for its timers.
    now: Now,
    shortest_wait: Duration,
}

impl<T> Link<T> for NativeLink<T> {
    type Session = Session;

    #[inline]
    fn new_session(&mut self) -> Session {
        self.reactor.core().new_session()
    }

    fn reserve(&mut self, sessions: usize) {
        self.reactor.core().reserve(sessions);
    }

    #[inline(always)]
    fn submit(&mut self, session: Session, shard: ShardId, commands: &[u8], count: u32, tag: T) {
        let call = Call { shard, commands, operations: count, mode: Mode::Native, deadline: None };
        self.reactor.core().submit(self.now, session, call, tag);
    }

    fn wait_committed(&mut self, session: Session, tag: T) {
        self.reactor.core().wait_committed(self.now, session, None, tag);
    }

    fn turn(&mut self, timeout: Duration) -> Result<()> {
        let timeout = if timeout.is_zero() { timeout } else { timeout.max(self.shortest_wait) };
        self.reactor.turn(Some(timeout))?;
        self.now = self.reactor.now();
        Ok(())
    }

    #[inline(always)]
    fn poll_completion(&mut self) -> Option<Completion<Session, T>> {
        let tidemark_client::Completion { session, tag, result } =
            self.reactor.core().poll_completion()?;
        Some(Completion { session, tag, result })
    }

    #[inline]
    fn peek_tag(&mut self, ahead: usize) -> Option<&T> {
        self.reactor.core().peek_tag(ahead)
    }

    fn acknowledge(&mut self, session: &mut Session, rollback: Rollback) -> Result<()> {
        let (_, frontier) = self.frontier().expect("a rollback is learnt from a frontier");
        Ok(session.acknowledge(rollback.worldline, frontier)?)
    }

    fn workers(&mut self) -> usize {
        self.reactor.core().view().map_or(0, |view| view.layout.members().count())
    }

    #[inline]
    fn frontier(&mut self) -> Option<(Revision, &Frontier)> {
        self.reactor.core().view().map(|view| (view.revision, &view.frontier))
    }
}
