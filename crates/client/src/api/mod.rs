//! The async API. A session submits its calls to a [`driver`], of which the [`pool`] has one or more.
//!
//! A call is submitted whole when its future is first polled, and runs to its end whatever becomes of
//! that future. So cancelling can never leave an operation half sent, or its result unrecorded.

mod action;
mod args;
mod chain;
mod commands;
mod driver;
mod error;
mod fork;
mod job;
mod pool;
mod replies;
mod search;
mod session;
mod uncommitted;
mod unfinished;

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroUsize;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

pub use action::{Action, ActionLog};
pub use args::{Arg, Args, End, Place, Scores};
pub use chain::Chain;
pub use error::{Error, ErrorKind, Operation, Rollback};
use futures_channel::oneshot;
use pool::Pool;
use rand::Rng;
pub use replies::{FromReply, Pending, Typed};
pub use session::Session;
use tidemark_client_core::TokenAge;
use tidemark_command::Database;
use tidemark_dpr::{Now, SessionId};
use tidemark_proto::{BadToken, Release, Token};
use tidemark_runtime::{Security, os_rng};

use crate::{ConnectError, Core, Options, discover};

#[derive(Clone, Debug)]
pub struct Config {
    // The password, the peer secret and TLS are off unless given. `Security` says what each gains,
    // why it is off and when to set it (journal/18-links-over-tcp.md).
    /// The password is enough. With the peer secret, the client is trusted as a gateway is.
    pub security: Security,
    // This picks the interface, so that a firewall rule can tell this client apart. It is off
    // because the kernel's choice usually serves. Set it on a machine with several addresses. No
    // journal entry covers it, and no gain was measured.
    /// The address to connect from, if it matters.
    pub source_ip: Option<IpAddr>,
    // Above 1, that many threads do their own I/O from the start
    // (journal/88-futures-that-do-their-own-io.md). The setting's own gain was not measured. It is
    // off because an idle client would keep more subscriptions and spinning tasks. Raise it if each
    // thread has its own executor.
    /// How many of the application's threads always do their own I/O. Others share theirs, until the
    /// rate calls for more. Set it if each of several threads runs an executor of its own.
    pub threads: NonZeroUsize,
    /// How long connecting waits for a worker to describe the cluster.
    pub connect_timeout: Duration,
    // A timeout bounds how long a call waits (journal/88-futures-that-do-their-own-io.md). No gain
    // was measured. It is off because a command that times out is in doubt, and must be resolved.
    // Set it if the caller cannot wait out an outage.
    /// How long each call may take, unless [`Session::within`] says otherwise. With none, a call
    /// waits for as long as the cluster is out of reach.
    pub timeout: Option<Duration>,
}

impl Default for Config {
    fn default() -> Config {
        let (security, connect_timeout) = (Security::default(), Duration::from_secs(10));
        Config {
            security,
            source_ip: None,
            threads: NonZeroUsize::MIN,
            connect_timeout,
            timeout: None,
        }
    }
}

/// A connection to a whole cluster, which mends itself. Clones share it. Its threads end when the
/// last clone and the last session are dropped.
///
/// Requests are sent and replies read by the tasks that wait for them, on any executor. A task that
/// waits goes on asking to be polled for up to 150 µs, and then leaves the waiting to a thread.
///
/// If another cluster takes the place of its own, as after a restore, calls fail with
/// [`Error::Replaced`], and the application must connect again.
///
/// It does not survive `fork`. In a child, its sessions fail with [`Error::Forked`].
#[derive(Clone)]
pub struct Client {
    pool: Arc<Pool>,
    timeout: Option<Duration>,
}

impl Client {
    /// Connects to the cluster that has a gateway at `host:port`. The gateway only says where the
    /// workers are, and is asked again only while none of them answers.
    pub async fn connect(gateway: &str) -> Result<Client, ConnectError> {
        Client::connect_with(gateway, Config::default()).await
    }

    pub async fn connect_with(gateway: &str, config: Config) -> Result<Client, ConnectError> {
        let gateway = gateway.to_owned();
        unblock(move || {
            let seeds = discover(&gateway, &config.security)?;
            Client::start(Some(gateway), seeds, config)
        })
        .await
    }

    /// Connects with no gateway, given the address of at least one worker.
    pub async fn connect_to_workers(
        seeds: Vec<SocketAddr>,
        config: Config,
    ) -> Result<Client, ConnectError> {
        unblock(move || Client::start(None, seeds, config)).await
    }

    fn start(
        gateway: Option<String>,
        mut seeds: Vec<SocketAddr>,
        config: Config,
    ) -> Result<Client, ConnectError> {
        let Config { security, source_ip, threads, connect_timeout, timeout } = config;
        // Or every game server would take its feed from the same worker.
        rand::seq::SliceRandom::shuffle(&mut seeds[..], &mut os_rng());
        let options = Options { seeds, source_ip, security };
        Ok(Client {
            pool: Arc::new(Pool::start(gateway, options, threads.get(), connect_timeout)?),
            timeout,
        })
    }

    /// A new session. Making one costs the cluster nothing, and nor does dropping one.
    pub fn session(&self) -> Session {
        let state = tidemark_dpr::Session::new(SessionId(os_rng().random()));
        Session::new(self.pool.clone(), state, self.timeout)
    }

    /// A new session in a numbered database, from 0 to 15. It stays there, also once it is resumed.
    pub fn session_in(&self, database: u32) -> Result<Session, Error> {
        let database = u8::try_from(database).ok().and_then(Database::new);
        let out_of_range = || Error::Invalid("ERR DB index is out of range; use 0 to 15".into());
        let mut session = self.session();
        session.database = database.ok_or_else(out_of_range)?;
        Ok(session)
    }

    /// Takes over a session from its newest token, which [`Session::token`] made. A gateway's token
    /// is good only if this client has the peer secret, and then no other kind is.
    /// The token must not be used again, nor have a command in doubt.
    pub async fn resume(&self, token: &str) -> Result<Session, Error> {
        let mut session = self.resume_at_once(token)?;
        let timeout = session.take_timeout();
        session.judge_token(timeout).await?;
        Ok(session)
    }

    /// Like [`resume`](Self::resume), but never waits for the cluster. A token that this client
    /// cannot judge alone is judged by the session's first command or wait, before that is sent.
    pub fn resume_at_once(&self, token: &str) -> Result<Session, Error> {
        self.pool.check_process()?;
        self.pool.check_cluster()?;
        let (read, is_judged) = self.pool.driver(0).with_core(|core, now| {
            let read = core.read_token(now, token.as_bytes())?;
            match is_surely_good(core, now, &read, Duration::ZERO) {
                // That view may only lack the newest era.
                Err(BadToken::OtherHistory) => Ok((read, false)),
                verdict => verdict.map(|is_sure| (read, is_sure)),
            }
        })?;
        let mut session = self.session();
        session.take_over(read);
        session.unjudged_token = (!is_judged).then(|| Box::new((token.into(), Instant::now())));
        Ok(session)
    }
}

/// Judges a token by this core's view, and releases its receipt if it is surely good.
/// It has not been idle for the time that a session has `held` it.
fn is_surely_good<T>(
    core: &mut Core<T>,
    now: Now,
    token: &Token,
    held: Duration,
) -> Result<bool, BadToken> {
    let view = core.view().expect("the token was read by it");
    match core.token_age(now, token.made, held) {
        TokenAge::Expired => return Err(BadToken::Expired),
        _ if !view.eras.include(token.basis.point) => return Err(BadToken::OtherHistory),
        TokenAge::InDoubt => return Ok(false),
        TokenAge::Good => {}
    }
    if let Some((shard, number)) = token.receipt {
        let (worldline, session) = (token.session.worldline(), token.session.id());
        core.release(Release { worldline, shard, session, number });
    }
    Ok(true)
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Runs blocking work on a thread of its own, so as to stall no executor.
async fn unblock(
    work: impl FnOnce() -> Result<Client, ConnectError> + Send + 'static,
) -> Result<Client, ConnectError> {
    let (done, result) = oneshot::channel();
    let thread = std::thread::Builder::new().name("tidemark-connect".into());
    thread.spawn(move || drop(done.send(work())))?;
    result.await.expect("connecting does not panic")
}
