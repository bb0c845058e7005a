//! A [`Core`] on real sockets, turned by its caller's thread.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZero;
use std::sync::LazyLock;
use std::time::Duration;

use rand::Rng;
use tidemark_dpr::{ClientId, Now, Time};
use tidemark_proto::{Event, Trust};
use tidemark_runtime::{Clock, Hub, Security, WriteLimit, is_local, os_rng};

use crate::multiplexer::Handle;
use crate::{ConnectError, Core, Forwarding, Multiplexer};

static PROCESS: LazyLock<u32> = LazyLock::new(|| os_rng().random());

#[derive(Clone, Debug, Default)]
pub struct Options {
    /// Workers to learn the cluster from, in order of preference. One that is alive is enough.
    pub seeds: Vec<SocketAddr>,
    /// The address to connect from, if it matters.
    pub source_ip: Option<IpAddr>,
    pub security: Security,
    /// Never use [shared memory](Self::shares_memory).
    pub tcp_only: bool,
}

impl Options {
    /// Whether reactors will reach the seeds through shared memory. They do if the whole cluster is
    /// one node on this machine, run by this user. They then have no use for a [`Multiplexer`].
    pub fn shares_memory(&self) -> bool {
        self.suits_shared_memory() && self.seeds.iter().any(|&seed| is_local(seed))
    }

    /// Workers that lack a core each must be woken for every few requests, which only a
    /// multiplexer's larger batches make bearable.
    fn suits_shared_memory(&self) -> bool {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let is_one_node = self.seeds.iter().all(|seed| seed.ip() == self.seeds[0].ip());
        let needs_tcp = self.tcp_only || self.source_ip.is_some() || self.security.tls.is_some();
        is_one_node && !needs_tcp && 3 * self.seeds.len() <= 2 * cores
    }
}

/// The loop is: submit to the core, [`turn`](Self::turn), take the core's completions. Whatever was
/// submitted between two turns goes out in one write for each worker.
///
/// A forked child must make its own: a copy would share this one's sockets and its identity.
pub struct Reactor<T> {
    core: Core<T>,
    hub: Hub,
    handle: Option<Handle>,
    forwarding: Option<Forwarding>,
    limit: Option<WriteLimit>,
    clock: Clock,
    events: Vec<Event>,
}

impl<T> Reactor<T> {
    /// Connects to nothing until it is first turned.
    pub fn new(options: &Options) -> Result<Reactor<T>, ConnectError> {
        Reactor::connecting_as(Trust::Client, options)
    }

    /// A peer proves the peer secret. Only a peer is given the gateways' token key, and may send
    /// requests in a token's name.
    pub fn connecting_as(trust: Trust, options: &Options) -> Result<Reactor<T>, ConnectError> {
        if options.seeds.is_empty() {
            return Err(ConnectError::NoSeeds);
        }
        let mut hub = Hub::new(options.source_ip, &options.security, trust)?;
        if options.suits_shared_memory() {
            options.seeds.iter().for_each(|&seed| hub.dial_locally(seed, seed));
        }
        Ok(Reactor {
            core: Core::new(
                ClientId::in_process(*PROCESS, os_rng().random()),
                options.seeds.clone(),
            ),
            hub,
            handle: None,
            forwarding: None,
            limit: None,
            clock: Clock::new(),
            events: Vec::new(),
        })
    }

    /// Like [`new`](Self::new), but its requests share the multiplexer's connections.
    pub fn sharing(
        options: &Options,
        multiplexer: &Multiplexer,
    ) -> Result<Reactor<T>, ConnectError> {
        let mut reactor = Reactor::connecting_as(multiplexer.trust(), options)?;
        reactor.core.carry_requests(true);
        reactor.handle = Some(Handle::new(multiplexer, reactor.hub.waker()));
        Ok(reactor)
    }

    /// Like [`new`](Self::new), but its requests go through forwarders, which a cluster has if it
    /// has more than `relay_above` workers. That adds a hop, and saves both ends most of their
    /// packets.
    ///
    /// Give each of the cluster's clients a different `place`, counting from 0, so that the
    /// forwarders share the work evenly. Random places will do for thousands of clients.
    pub fn forwarded(options: &Options, place: usize) -> Result<Reactor<T>, ConnectError> {
        let mut reactor = Reactor::new(options)?;
        reactor.forwarding = Some(Forwarding::new(place, &mut reactor.core));
        Ok(reactor)
    }

    /// From now on, turns make about so many writes a second at most, and requests wait to share
    /// them. It suits a cluster whose machines are too busy with packets. [`flush`](Self::flush)
    /// still writes at once, and a multiplexer's writes are not counted.
    pub fn limit_writes(&mut self, per_second: NonZero<u32>) {
        self.limit = Some(WriteLimit::per_second(per_second));
    }

    pub fn has_multiplexer(&self) -> bool {
        self.handle.is_some()
    }

    /// Whether requests from now on go by the multiplexer, if it has one, or on its own links. An
    /// I/O thread saves packets when there are many requests, and only delays a few.
    #[inline]
    pub fn use_multiplexer(&mut self, is_so: bool) {
        if self.has_multiplexer() {
            self.core.carry_requests(is_so);
        }
    }

    #[inline]
    pub fn core(&mut self) -> &mut Core<T> {
        &mut self.core
    }

    /// For its waker, and for waiting on the caller's own sockets in the same turn.
    pub fn hub(&mut self) -> &mut Hub {
        &mut self.hub
    }

    /// Reads the clock.
    #[inline]
    pub fn now(&self) -> Now {
        self.clock.now()
    }

    /// Writes what has been submitted, without waiting for the next turn.
    pub fn flush(&mut self) {
        if let Some(forwarding) = &mut self.forwarding {
            forwarding.send(self.clock.now(), &mut self.core);
        }
        if let Some(handle) = &mut self.handle {
            handle.flush(self.core.links());
        }
        match &mut self.limit {
            Some(limit) => limit.flush(self.clock.now().time, &mut self.hub, self.core.links()),
            None => self.hub.flush(self.core.links()),
        }
    }

    /// Writes, waits for at most `timeout`, and hands the core what arrived. It does not wait while
    /// the core has completions to be taken.
    pub fn turn(&mut self, timeout: Option<Duration>) -> io::Result<()> {
        let is_urgent = timeout == Some(Duration::ZERO) || self.core.has_completions();
        self.turn_within(if is_urgent { Some(Duration::ZERO) } else { timeout })
    }

    /// For a caller that waits for the hub's registry by itself, between turns that do not wait.
    /// Writes what is left, and returns how long that wait may be.
    pub fn prepare_to_wait(&mut self) -> Option<Duration> {
        self.flush();
        let own = self.next_deadline().map(|deadline| deadline - self.now().time);
        let timeout = [own, self.hub.prepare_to_wait()].into_iter().flatten().min();
        self.handle.as_ref().map_or(timeout, |handle| handle.settle(timeout))
    }

    fn turn_within(&mut self, mut timeout: Option<Duration>) -> io::Result<()> {
        let is_plain = self.forwarding.is_none() && self.limit.is_none();
        if is_plain && timeout == Some(Duration::ZERO) {
            if let Some(handle) = &mut self.handle {
                handle.flush_to_the_ready(self.core.links());
            }
            self.hub.flush(self.core.links());
        } else {
            if self.limit.as_ref().is_none_or(|limit| limit.next_round() <= self.now().time) {
                self.flush();
            }
            let own = self.next_deadline().map(|deadline| deadline - self.now().time);
            timeout = [timeout, own].into_iter().flatten().min();
            if let Some(handle) = &mut self.handle {
                if self.core.awaiting_replies() > 0 {
                    timeout = handle.poll_replies(&self.clock, timeout);
                }
                timeout = handle.settle(timeout);
            }
        }
        self.hub.poll(self.core.links(), timeout, &mut self.events)?;
        let now = self.now();
        for event in self.events.drain(..) {
            match &mut self.forwarding {
                Some(forwarding) => forwarding.handle_event(now, event, &mut self.core),
                None => self.core.handle_event(now, event),
            }
        }
        if let Some(handle) = &mut self.handle {
            handle.deliver(now, &mut self.core);
        }
        self.core.tick(now);
        Ok(())
    }

    fn next_deadline(&mut self) -> Option<Time> {
        let mut write = self.forwarding.as_ref().and_then(Forwarding::next_deadline);
        if let Some(limit) = &self.limit {
            let wanted = self.core.links().has_output().then_some(Time(0)).or(write);
            write = wanted.map(|wanted| wanted.max(limit.next_round()));
        }
        [write, self.core.next_deadline()].into_iter().flatten().min()
    }

    /// Turns until the core has a view.
    pub fn wait_for_view(&mut self, timeout: Duration) -> Result<(), ConnectError> {
        let give_up = self.now().time + timeout;
        while self.core.view().is_none() {
            let left = give_up - self.now().time;
            if left.is_zero() {
                let why = self.core.refusal().or(self.hub.last_failure());
                let why = why.unwrap_or("the workers have not heard from a coordinator").into();
                return Err(ConnectError::NoView { waited: timeout, why });
            }
            self.turn_within(Some(left))?;
        }
        Ok(())
    }
}
