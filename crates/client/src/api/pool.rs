//! A client's [drivers](super::driver), and the one thread that stands behind them all.
//!
//! A call goes to the driver of the thread that makes it. A quiet client has one driver, so that it
//! has few connections and one spinning task at most. More are brought in as the rate climbs.

use std::num::NonZero;
use std::os::fd::OwnedFd;
use std::pin::Pin;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use rustix::event::{EventfdFlags, PollFd, PollFlags, eventfd};
use tidemark_client_core::Lineage;
use tidemark_proto::Trust;
use tidemark_runtime::Clock;

use super::Error;
use super::driver::{Driver, Help, Key, UNLED_AFTER};
use super::fork::Process;
use super::job::{Job, Outcome};
use super::search::{Finding, Origin, SEARCH_AFTER, Search};
use super::uncommitted::{Owner, Uncommitted};
use crate::{ConnectError, Core, Lent, Options, Reactor, Switchboard};

const CORES_PER_DRIVER: usize = 2;
const MAX_DEFAULT_DRIVERS: usize = 16;
/// A fraction of what one can carry, so that a client that is held back by its drivers gets more.
const CALLS_PER_S_PER_DRIVER: f64 = 150_000.0;
const RESIZE_EVERY: Duration = Duration::from_millis(20);
/// From this many drivers up, they share their connections through a switchboard.
const MIN_SHARING_DRIVERS: usize = 6;
const DRIVERS_PER_IO_THREAD: usize = 8;

/// Dropping it ends the thread. Every call reads it, so it keeps clear of its reference count.
#[repr(align(128))]
pub struct Pool {
    pub shards: usize,
    pub uncommitted: Arc<Uncommitted>,
    shared: Arc<Shared>,
    process: Process,
}

struct Shared {
    /// Made in order, and kept once made.
    drivers: Box<[OnceLock<Driver>]>,
    /// How many of them take new calls.
    in_use: AtomicUsize,
    fewest: usize,
    options: Options,
    trust: Trust,
    multiplexer: Option<Switchboard>,
    uncommitted: Arc<Uncommitted>,
    /// An eventfd that wakes the thread.
    alarm: OwnedFd,
    /// Whether the thread has stopped watching, because no calls were being made.
    is_asleep: AtomicBool,
    is_closed: AtomicBool,
    /// Whether the thread has ended because another cluster has taken this one's place.
    is_replaced: AtomicBool,
}

/// A call that has been submitted, and is not done.
#[derive(Clone, Copy)]
pub struct Ticket {
    pub driver: usize,
    key: Key,
}

/// Threads are numbered as they make their first call, so that those of one pool get a driver each.
fn thread_number() -> usize {
    static THREADS: AtomicUsize = AtomicUsize::new(0);
    thread_local!(static NUMBER: usize = THREADS.fetch_add(1, Relaxed));
    NUMBER.with(|number| *number)
}

impl Pool {
    /// Blocks until `fewest` drivers have a view. `gateway` is where the seeds came from.
    pub fn start(
        gateway: Option<String>,
        options: Options,
        fewest: usize,
        timeout: Duration,
    ) -> Result<Pool, ConnectError> {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let most = fewest.max((cores / CORES_PER_DRIVER).min(MAX_DEFAULT_DRIVERS));
        let trust = options.security.peer_secret.as_ref().map_or(Trust::Client, |_| Trust::Peer);
        let io_threads = NonZero::new(most.div_ceil(DRIVERS_PER_IO_THREAD));
        let io_threads = io_threads.filter(|_| most >= MIN_SHARING_DRIVERS);
        let shared = Arc::new(Shared {
            drivers: (0..most).map(|_| OnceLock::new()).collect(),
            in_use: fewest.into(),
            fewest,
            multiplexer: io_threads
                .map(|it| Switchboard::start(trust, &options, it))
                .transpose()?,
            options,
            trust,
            uncommitted: Uncommitted::new(most).into(),
            alarm: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)
                .map_err(std::io::Error::from)?,
            is_asleep: AtomicBool::new(false),
            is_closed: AtomicBool::new(false),
            is_replaced: AtomicBool::new(false),
        });
        (0..fewest).try_for_each(|index| shared.make_driver(index, Some(timeout)))?;
        let shards = shared.driver(0).with_core(|core, _| core.view().map(|it| it.settings.shards));
        let origin = Origin { gateway, options: shared.options.clone(), trust };
        let guard = StopOnExit(shared.clone());
        std::thread::Builder::new().name("tidemark-client".into()).spawn(move || {
            let guard = guard;
            tidemark_runtime::cores::mark_as_brief();
            guard.0.watch(Search::new(origin));
        })?;
        Ok(Pool {
            shards: shards.expect("it was waited for"),
            uncommitted: shared.uncommitted.clone(),
            shared,
            process: Process::current(),
        })
    }

    /// In a forked child the thread is gone, and a lock may be held for ever.
    #[inline]
    pub fn check_process(&self) -> Result<(), Error> {
        if self.process.is_current() { Ok(()) } else { Err(Error::Forked) }
    }

    #[inline]
    pub fn check_cluster(&self) -> Result<(), Error> {
        if self.shared.is_replaced.load(Acquire) { Err(Error::Replaced) } else { Ok(()) }
    }

    #[inline]
    pub fn driver(&self, index: usize) -> &Driver {
        self.shared.driver(index)
    }

    /// The driver whose view is the newest.
    pub fn newest_driver(&self) -> &Driver {
        self.shared.newest_driver().expect("there is always one")
    }

    pub fn new_owner(&self) -> Owner {
        static OWNERS: AtomicU64 = AtomicU64::new(0);
        Owner(OWNERS.fetch_add(1, Relaxed))
    }

    /// Returns `None` if the client has stopped. The caller has checked the process.
    #[inline]
    pub fn submit(
        &self,
        state: &mut Lent,
        job: Job,
        command: &[u8],
        waker: &Waker,
    ) -> Option<Ticket> {
        let shared = &*self.shared;
        let (thread, in_use) = (thread_number(), shared.in_use.load(Acquire));
        let driver = if thread < in_use { thread } else { thread % in_use };
        let key = shared.driver(driver).submit(state, job, command, waker);
        if shared.is_asleep.load(SeqCst) && shared.is_asleep.swap(false, SeqCst) {
            shared.wake();
        }
        key.map(|key| Ticket { driver, key })
    }

    /// Waits for the call in `ticket`, which it takes once that is done. If the future is dropped,
    /// the call goes on, and can be waited for again. `is_fresh` if this poll has just submitted it.
    #[inline]
    pub fn outcome<'a>(
        &'a self,
        state: &'a mut Lent,
        ticket: &'a mut Option<Ticket>,
        is_fresh: bool,
    ) -> impl Future<Output = Outcome> {
        Waiting { pool: self, state, ticket, is_fresh, is_over: false }
    }

    /// Nobody will ever want the call's outcome.
    pub fn abandon(&self, Ticket { driver, key }: Ticket) {
        if self.process.is_current() {
            self.driver(driver).leave(key, true);
        }
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        if self.process.is_current() {
            self.shared.is_closed.store(true, SeqCst);
            self.shared.wake();
        }
    }
}

struct Waiting<'a> {
    pool: &'a Pool,
    state: &'a mut Lent,
    ticket: &'a mut Option<Ticket>,
    is_fresh: bool,
    is_over: bool,
}

impl Future for Waiting<'_> {
    type Output = Outcome;

    #[inline]
    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<Outcome> {
        let Waiting { pool, state, ticket, is_fresh, is_over } = self.get_mut();
        let Some(Ticket { driver, key }) = ticket.filter(|_| pool.process.is_current()) else {
            return Poll::Ready(ticket.map_or(Outcome::NotSent, |_| Outcome::Stopped));
        };
        if std::mem::take(is_fresh) {
            return Poll::Pending;
        }
        let uses_multiplexer = pool.shared.in_use.load(Relaxed) >= MIN_SHARING_DRIVERS;
        let (outcome, help) =
            pool.driver(driver).poll(key, state, context.waker(), uses_multiplexer);
        if help == Help::WakeThread {
            pool.shared.wake();
        }
        ticket.take_if(|_| matches!(outcome, Poll::Ready(Outcome::Done(..) | Outcome::Stopped)));
        *is_over = outcome.is_ready();
        outcome
    }
}

impl Drop for Waiting<'_> {
    #[inline]
    fn drop(&mut self) {
        if let Some(Ticket { driver, key }) = *self.ticket
            && !self.is_over
            && self.pool.process.is_current()
        {
            self.pool.driver(driver).leave(key, false);
        }
    }
}

/// However the thread ends, nobody is left waiting for it.
struct StopOnExit(Arc<Shared>);

impl Drop for StopOnExit {
    fn drop(&mut self) {
        self.0.made().for_each(Driver::stop);
    }
}

impl Shared {
    #[inline]
    fn driver(&self, index: usize) -> &Driver {
        self.drivers[index].get().expect("a driver is made before it is used")
    }

    fn made(&self) -> impl Iterator<Item = &Driver> {
        self.drivers.iter().map_while(OnceLock::get)
    }

    fn newest_driver(&self) -> Option<&Driver> {
        // Progress comes first, since a start from a snapshot uses revisions again.
        let age = |core: &Core<_>| core.view().map(|view| (core.point().progress, view.revision));
        self.made().max_by_key(|it| it.with_core(|core, _| age(core)))
    }

    /// `None` until the first driver has been made.
    fn lineage(&self) -> Option<Lineage> {
        self.newest_driver()?.with_core(|core, _| core.view().map(Lineage::of))
    }

    /// A driver that lagged may have joined a snapshot which the others refuse.
    fn has_any_parted_from(&self, lineage: &Lineage) -> bool {
        let has_parted = |core: &Core<_>| core.view().is_some_and(|view| !lineage.has(view));
        self.made().any(|it| it.with_core(|core, _| has_parted(core)))
    }

    fn make_driver(&self, index: usize, timeout: Option<Duration>) -> Result<(), ConnectError> {
        let mut reactor = match &self.multiplexer {
            Some(multiplexer) => Reactor::sharing(&self.options, multiplexer)?,
            None => Reactor::connecting_as(self.trust, &self.options)?,
        };
        // Sessions move between drivers, and keys are routed by the first one's number of shards.
        if let Some(lineage) = self.lineage() {
            reactor.core().bind_to(lineage);
        }
        timeout.map_or(Ok(()), |timeout| reactor.wait_for_view(timeout))?;
        if index == 0 {
            let lineage = Lineage::of(reactor.core().view().expect("the first is waited for"));
            reactor.core().bind_to(lineage);
        }
        let driver = Driver::new(reactor, (self.uncommitted.clone(), index))?;
        self.drivers[index].get_or_init(|| driver);
        Ok(())
    }

    fn wake(&self) {
        // It fails only if the counter is full, and then the thread is awake already.
        let _ = rustix::io::write(&self.alarm, &1u64.to_ne_bytes());
    }

    /// The thread's whole life.
    fn watch(&self, mut search: Search) {
        let jobs_started = || self.made().map(Driver::jobs_started).sum::<u64>();
        let (mut resized_at, mut jobs_then, mut is_quiet) = (Instant::now(), 0, true);
        let (mut ready, clock) = (Vec::new(), Clock::new());
        let is_cut_off = |it: &Driver| it.with_core(|core, now| core.silence(now) >= SEARCH_AFTER);
        while !self.is_closed.load(SeqCst) {
            let mut have_parted = false;
            let finding = search.poll(|| {
                let lineage = self.made().any(is_cut_off).then(|| self.lineage())??;
                have_parted = self.has_any_parted_from(&lineage);
                Some(lineage).filter(|_| !have_parted)
            });
            match finding {
                _ if have_parted => {
                    return self.is_replaced.store(true, Release);
                }
                Some(Finding::Moved(seeds)) => {
                    self.made().for_each(|it| it.with_core(|core, _| core.reseed(seeds.clone())));
                }
                Some(Finding::Replaced) if self.made().all(is_cut_off) => {
                    return self.is_replaced.store(true, Release);
                }
                _ => {}
            }
            // Said before the drivers are looked at, so a new call is either seen or wakes it.
            self.is_asleep.store(is_quiet, SeqCst);
            let uses_multiplexer = self.in_use.load(Relaxed) >= MIN_SHARING_DRIVERS;
            let mut timeout = Duration::from_secs(1);
            ready.clear();
            ready.push(PollFd::new(&self.alarm, PollFlags::IN));
            for driver in self.made() {
                let wait = driver.turn_unless_led(clock.now(), uses_multiplexer);
                ready.extend(wait.map(|_| PollFd::new(&driver.readiness, PollFlags::IN)));
                timeout = timeout.min(wait.unwrap_or(UNLED_AFTER));
            }
            let (jobs, elapsed) = (jobs_started(), resized_at.elapsed());
            is_quiet = jobs == jobs_then && (is_quiet || elapsed >= RESIZE_EVERY);
            if elapsed >= RESIZE_EVERY {
                self.resize((jobs - jobs_then) as f64 / elapsed.as_secs_f64());
                (resized_at, jobs_then) = (Instant::now(), jobs);
            }
            // While calls are being made, a leader may stop being polled at any moment.
            if !self.is_asleep.load(SeqCst) || !is_quiet {
                timeout = timeout.min(UNLED_AFTER);
            }
            // An interrupted wait is only a short one.
            let _ = rustix::event::poll(&mut ready, timeout.try_into().ok().as_ref());
            if !ready[0].revents().is_empty() {
                let _ = rustix::io::read(&self.alarm, &mut [0; 8]);
            }
        }
    }

    /// Grows at once, and shrinks by one at a time, when half as many would do.
    fn resize(&self, calls_per_s: f64) {
        let (in_use, needed) = (self.in_use.load(Relaxed), calls_per_s / CALLS_PER_S_PER_DRIVER);
        if needed * 2.0 < in_use as f64 && in_use > self.fewest {
            return self.in_use.store(in_use - 1, Release);
        }
        for index in in_use..(needed.ceil() as usize).min(self.drivers.len()) {
            match self.drivers[index].get() {
                // Out of descriptors, say, the client goes on with the drivers that it has.
                None if self.make_driver(index, None).is_err() => return,
                Some(driver)
                    if self.in_use.load(Relaxed) == index
                        && driver.with_core(|core, _| core.view().is_some()) =>
                {
                    self.in_use.store(index + 1, Release);
                }
                _ => {}
            }
        }
    }
}
