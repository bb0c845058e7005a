//! Clients of every kind, recording what they send and get back. They know nothing of the faults,
//! so the same load runs against a cluster that someone else is breaking.

mod connection;
mod final_read;
mod native;
mod orders;
mod queues;
pub(super) mod resp;
mod stock;
mod token;

use std::net::SocketAddr;
use std::num::NonZero;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};
use std::sync::{Arc, Mutex, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::ValueEnum;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidemark_client::{Options, Reactor, Switchboard};
use tidemark_dpr::{ShardId, Time};
use tidemark_proto::Trust;
use tidemark_runtime::Security;

pub use self::final_read::read_restored;
use self::stock::Library;
pub use self::stock::LibraryName;
use super::skip;
use crate::history::{Disconnection, Extras, History, OpId, SessionLog, Workload};
use crate::queues::{Actor, Ledger, Role};

/// How long the cluster has, once the load stops, to settle every session. Then again to be read.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(60);

const CHAIN_SHARE: f64 = 0.2;

/// Where the cluster is.
#[derive(Clone, Debug)]
pub struct Target {
    pub gateways: Vec<SocketAddr>,
    pub seeds: Vec<SocketAddr>,
    pub security: Security,
    /// Whether the fast and durable ports are known to be where `up` puts them.
    pub has_plain_ports: bool,
    /// It is at least this.
    pub op_timeout: Duration,
}

impl Target {
    fn options(&self) -> Options {
        Options { seeds: self.seeds.clone(), source_ip: None, security: self.security.clone() }
    }

    fn connect<T>(&self) -> Result<Reactor<T>> {
        self.connect_through(None)
    }

    fn connect_through<T>(&self, multiplexer: Option<&Switchboard>) -> Result<Reactor<T>> {
        let mut reactor = match multiplexer {
            Some(multiplexer) => Reactor::sharing(&self.options(), multiplexer)?,
            None => Reactor::new(&self.options())?,
        };
        reactor.wait_for_view(SETTLE_TIMEOUT).context("no worker answered")?;
        Ok(reactor)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Mix {
    pub native_clients: usize,
    // This is `--couriers`, which chaos/mod.rs explains
    // (journal/28-bugs-found-on-real-processes.md).
    /// With any, the native clients share their connections.
    pub io_threads: Option<NonZero<usize>>,
    /// In all.
    pub native_sessions: usize,
    /// Half hold tokens, and half are connections. Each has a thread.
    pub gateway_sessions: usize,
    /// Operations a second in all, while nothing is wrong.
    pub rate: u32,
    // This is `--flood`, which chaos/mod.rs explains (journal/28-bugs-found-on-real-processes.md).
    /// Native sessions only write, never pause, and go on sending after they are told of a loss.
    pub is_flood: bool,
    pub has_scripts: bool,
    pub has_chains: bool,
    pub has_queues: bool,
}

/// Starts the libraries that were asked for. If none was, it starts those that it can.
pub fn start_libraries(asked: &[LibraryName], target: &Target) -> Result<Vec<Library>> {
    let start = |&name| Library::start(name, target.security.password.as_deref());
    if !asked.is_empty() {
        return asked.iter().map(start).collect();
    }
    let mut libraries = Vec::new();
    for name in LibraryName::value_variants() {
        match start(name) {
            Ok(library) => libraries.push(library),
            Err(why) => skip(format!("{why:#}"))?,
        }
    }
    if libraries.is_empty() {
        skip("the fast and durable ports, which only stock clients use")?;
    }
    Ok(libraries)
}

/// What one of the load's threads saw.
#[derive(Default)]
struct Records {
    sessions: Vec<SessionLog>,
    disconnections: Vec<Disconnection>,
}

/// What the load's threads share.
struct Shared {
    target: Target,
    multiplexer: Option<Switchboard>,
    mix: Mix,
    workload: Workload,
    began: Instant,
    is_stopping: AtomicBool,
    give_up_at: OnceLock<Instant>,
    in_flight: AtomicI64,
    queues: Mutex<Ledger>,
}

impl Shared {
    fn now(&self) -> Time {
        Time(0) + self.began.elapsed()
    }

    /// A chain, if the next operation is to be one.
    fn draw_chain(&self, rng: &mut SmallRng) -> Option<OpId> {
        (self.mix.has_chains && rng.random_bool(CHAIN_SHARE)).then(|| self.workload.draw_chain())
    }

    fn is_stopping(&self) -> bool {
        self.is_stopping.load(Relaxed)
    }

    fn has_given_up(&self) -> bool {
        self.give_up_at.get().is_some_and(|&deadline| Instant::now() > deadline)
    }

    /// A pause after which `sessions` that each do `operations` make up a `share` of the rate.
    fn think(
        &self,
        rng: &mut SmallRng,
        sessions: usize,
        operations: usize,
        share: f64,
    ) -> Duration {
        let mean = (sessions * operations) as f64 / (f64::from(self.mix.rate) * share);
        Duration::from_secs_f64(mean.min(1.0) * rng.random_range(0.0..2.0))
    }
}

/// Which shards a session uses. Some stay at home, so that a rollback spares them.
#[derive(Clone, Copy)]
struct Habit {
    home: ShardId,
    roams: f64,
}

impl Habit {
    fn new(rng: &mut SmallRng, shards: usize) -> Habit {
        let home = ShardId(rng.random_range(0..shards) as u16);
        Habit { home, roams: [0.0, 0.02, 0.2, 1.0][rng.random_range(0..4)] }
    }

    fn shard(self, rng: &mut SmallRng, shards: usize) -> ShardId {
        let is_away = rng.random_bool(self.roams);
        if is_away { ShardId(rng.random_range(0..shards) as u16) } else { self.home }
    }
}

pub struct Load {
    shared: Arc<Shared>,
    max_loss: Duration,
    threads: Vec<JoinHandle<Result<Records>>>,
}

impl Load {
    pub fn start(target: Target, mix: Mix, libraries: Vec<Library>, seed: u64) -> Result<Load> {
        let mut reactor = target.connect::<()>()?;
        let settings = reactor.core().view().context("the view was lost")?.settings.clone();
        let start = |io_threads| Switchboard::start(Trust::Client, &target.options(), io_threads);
        let shared = Arc::new(Shared {
            multiplexer: mix.io_threads.map(start).transpose()?,
            target,
            mix,
            workload: Workload::new(seed, settings.shards).with(Extras {
                has_deletions: !mix.is_flood,
                has_scripts: mix.has_scripts,
                has_chains: mix.has_chains,
                ..Extras::default()
            }),
            began: Instant::now(),
            is_stopping: AtomicBool::new(false),
            give_up_at: OnceLock::new(),
            in_flight: AtomicI64::new(0),
            queues: Mutex::default(),
        });
        let mut seeds = SmallRng::seed_from_u64(seed);
        let spawn = |n: usize| {
            let (shared, rng) = (shared.clone(), SmallRng::from_rng(&mut seeds));
            thread::spawn(move || {
                let sessions = match n.checked_sub(mix.native_clients) {
                    None => native::run(&shared, rng)?,
                    Some(n) if n.is_multiple_of(2) => token::run(&shared, rng, None),
                    Some(_) => connection::run(&shared, rng),
                };
                Ok(Records { sessions, ..Records::default() })
            })
        };
        let mut threads: Vec<_> =
            (0..mix.native_clients + mix.gateway_sessions).map(spawn).collect();
        for library in libraries {
            let (shared, rng) = (shared.clone(), SmallRng::from_rng(&mut seeds));
            threads.push(thread::spawn(move || stock::run(&shared, &library, rng)));
        }
        if mix.has_chains && shared.target.has_plain_ports {
            let (shared, rng) = (shared.clone(), SmallRng::from_rng(&mut seeds));
            let run = move || orders::run(&shared, rng);
            threads.push(thread::spawn(|| Ok(Records { sessions: run(), ..Records::default() })));
        }
        for actor in Actor::cast(queues::PAUSE_MS).filter(|_| mix.has_queues) {
            let (shared, rng) = (shared.clone(), SmallRng::from_rng(&mut seeds));
            threads.push(thread::spawn(move || {
                queues::run(&shared, actor, rng, || shared.has_given_up());
                Ok(Records::default())
            }));
        }
        Ok(Load { shared, max_loss: settings.max_loss, threads })
    }

    /// The history's clock.
    pub fn now(&self) -> Time {
        self.shared.now()
    }

    /// Requests that native sessions have submitted, and that are not yet answered.
    pub fn in_flight(&self) -> i64 {
        self.shared.in_flight.load(Relaxed)
    }

    /// Settles every session and takes the final read. Whatever cannot be done in time is left
    /// undone, for the checker to object to. The history has no faults yet.
    pub fn finish(self) -> Result<History> {
        self.shared.give_up_at.get_or_init(|| Instant::now() + SETTLE_TIMEOUT);
        self.shared.is_stopping.store(true, Relaxed);
        let Records { mut sessions, mut disconnections } = Records::default();
        for thread in self.threads {
            let records = thread.join().expect("a client panicked")?;
            sessions.extend(records.sessions);
            disconnections.extend(records.disconnections);
        }
        let shared = Arc::into_inner(self.shared).expect("every thread has ended");
        let (probes, final_reads) = final_read::run(&shared).unwrap_or_else(|error| {
            eprintln!("the final read failed: {error:#}");
            Default::default()
        });
        sessions.extend(probes);
        if shared.mix.has_queues {
            let (auditor, began) =
                (Actor::new(Role::Auditor, true, 0, queues::PAUSE_MS), Instant::now());
            queues::run(&shared, auditor, SmallRng::seed_from_u64(0), || {
                began.elapsed() > SETTLE_TIMEOUT
            });
        }
        Ok(History {
            queues: shared.queues.into_inner().expect("no client has panicked"),
            sessions,
            disconnections,
            final_reads,
            ..History::new(shared.workload, self.max_loss)
        })
    }
}
