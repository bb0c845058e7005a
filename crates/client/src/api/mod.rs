//! The async API: background threads own the sockets, and sessions post jobs to them.
//!
//! A job is posted whole when its future is first polled, and runs to its end whatever becomes of
//! that future. So cancelling can never leave an operation half sent, or its result unrecorded.

mod background;
mod commands;
mod error;
mod fork;
mod session;

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_channel::oneshot;
use rand::Rng;
use tidemark_dpr::SessionId;
use tidemark_wire::net::{Security, os_rng};

use crate::{ConnectError, Options, discover};
use background::{Background, Job};
pub use error::{Error, Operation, Rollback};
pub use session::Session;

#[derive(Clone, Debug)]
pub struct Config {
    /// The password is enough. With the peer secret, the client is trusted as a gateway is.
    pub security: Security,
    /// The address to connect from, if it matters.
    pub source_ip: Option<IpAddr>,
    /// How many background threads share the sessions. Each has one link to each worker.
    pub threads: NonZeroUsize,
    /// How long connecting waits for a worker to describe the cluster.
    pub connect_timeout: Duration,
}

impl Default for Config {
    fn default() -> Config {
        let (security, connect_timeout) = (Security::default(), Duration::from_secs(10));
        Config { security, source_ip: None, threads: NonZeroUsize::MIN, connect_timeout }
    }
}

/// A connection to a whole cluster, which mends itself. Clones share it. Its threads end when the
/// last clone and the last session are dropped.
///
/// Those threads do not survive `fork`. In a child, its sessions fail with [`Error::Forked`].
#[derive(Clone)]
pub struct Client(Arc<Shared>);

struct Shared {
    threads: Vec<Arc<Background>>,
    sessions_made: AtomicUsize,
}

impl Client {
    /// Connects to the cluster that has a gateway at `host:port`. The gateway only says where the
    /// workers are, and is not needed afterwards.
    pub async fn connect(gateway: &str) -> Result<Client, ConnectError> {
        Client::connect_with(gateway, Config::default()).await
    }

    pub async fn connect_with(gateway: &str, config: Config) -> Result<Client, ConnectError> {
        let gateway = gateway.to_owned();
        unblock(move || Client::start(discover(&gateway, &config.security)?, config)).await
    }

    /// Connects with no gateway, given the address of at least one worker.
    pub async fn connect_to_workers(
        seeds: Vec<SocketAddr>,
        config: Config,
    ) -> Result<Client, ConnectError> {
        unblock(move || Client::start(seeds, config)).await
    }

    fn start(mut seeds: Vec<SocketAddr>, config: Config) -> Result<Client, ConnectError> {
        let Config { security, source_ip, threads, connect_timeout } = config;
        // Or every game server would take its feed from the same worker.
        rand::seq::SliceRandom::shuffle(&mut seeds[..], &mut os_rng());
        let options = Options { seeds, source_ip, security };
        let start = |_| Background::start(&options, connect_timeout).map(Arc::new);
        let threads = (0..threads.get()).map(start).collect::<Result<_, _>>()?;
        Ok(Client(Arc::new(Shared { threads, sessions_made: AtomicUsize::new(0) })))
    }

    /// A new session. Making one costs the cluster nothing, and nor does dropping one.
    pub fn session(&self) -> Session {
        Session::new(self.next_thread(), tidemark_dpr::Session::new(SessionId(os_rng().random())))
    }

    /// Takes over a session from its newest token, which [`Session::export`] made. A gateway's token
    /// is good only if this client has the peer secret, and then no other kind is.
    /// The token must not be used again, nor have a command in doubt.
    pub async fn import(&self, token: &str) -> Result<Session, Error> {
        let (thread, token) = (self.next_thread(), token.to_owned());
        thread.check_process()?;
        let state = thread.post(|done| Job::Import { token, done }).await;
        Ok(Session::new(thread, state.map_err(|_| Error::Stopped)??))
    }

    fn next_thread(&self) -> Arc<Background> {
        let turn = self.0.sessions_made.fetch_add(1, Ordering::Relaxed);
        self.0.threads[turn % self.0.threads.len()].clone()
    }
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
