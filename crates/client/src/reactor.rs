//! A [`Core`] on real sockets, turned by its caller's thread.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::LazyLock;
use std::time::Duration;

use rand::Rng;
use tidemark_dpr::{ClientId, Now};
use tidemark_proto::{Event, Trust};
use tidemark_runtime::{Clock, Hub, Security, os_rng};

use crate::multiplexer::Line;
use crate::{ConnectError, Core, Switchboard};

static PROCESS: LazyLock<u32> = LazyLock::new(|| os_rng().random());

#[derive(Clone, Debug, Default)]
pub struct Options {
    /// Workers to learn the cluster from, in order of preference. One that is alive is enough.
    pub seeds: Vec<SocketAddr>,
    // This picks the interface, so that a firewall rule can tell this client apart. It is off
    // because the kernel's choice usually serves. Set it on a machine with several addresses. No
    // journal entry covers it, and no gain was measured.
    /// The address to connect from, if it matters.
    pub source_ip: Option<IpAddr>,
    // The password, the peer secret and TLS are off unless given. `Security` says what each gains,
    // why it is off and when to set it (journal/18-links-over-tcp.md).
    pub security: Security,
}

/// The loop is: submit to the core, [`turn`](Self::turn), take the core's completions. Whatever was
/// submitted between two turns goes out in one write for each worker.
///
/// A forked child must make its own: a copy would share this one's sockets and its identity.
pub struct Reactor<T> {
    core: Core<T>,
    hub: Hub,
    line: Option<Line>,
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
        Ok(Reactor {
            core: Core::new(
                ClientId::in_process(*PROCESS, os_rng().random()),
                options.seeds.clone(),
            ),
            hub: Hub::new(options.source_ip, &options.security, trust)?,
            line: None,
            clock: Clock::new(),
            events: Vec::new(),
        })
    }

    // At 7M operations a second on a quiet host, I/O threads cut reply p99 from 1,615 and 1,471 µs to
    // 347 and 371 µs (journal/09-sharing-connections.md). `new` does without them because each
    // takes a core and slows a lone client. Use this in a process with many busy threads; `bench`
    // does from eight.
    /// Like [`new`](Self::new), but its requests share the switchboard's connections.
    pub fn sharing(
        options: &Options,
        multiplexer: &Switchboard,
    ) -> Result<Reactor<T>, ConnectError> {
        let mut reactor = Reactor::connecting_as(multiplexer.trust(), options)?;
        reactor.core.carry_requests(true);
        reactor.line = Some(Line::new(multiplexer, reactor.hub.waker()));
        Ok(reactor)
    }

    pub fn has_couriers(&self) -> bool {
        self.line.is_some()
    }

    // This is off unless the reactor was made by `sharing`, which says what I/O threads gain and when
    // to use them (journal/09-sharing-connections.md).
    /// Whether requests from now on go by the switchboard, if it has one, or on its own links. A
    /// I/O thread saves packets when there are many requests, and only delays a few.
    #[inline]
    pub fn use_couriers(&mut self, is_so: bool) {
        self.core.carry_requests(is_so && self.has_couriers());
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

    /// The same, but sure to show a step of the wall clock.
    pub fn now_afresh(&self) -> Now {
        self.clock.now_afresh()
    }

    /// Writes what has been submitted, without waiting for the next turn.
    pub fn flush(&mut self) {
        if let Some(line) = &mut self.line {
            line.flush(self.core.links());
        }
        self.hub.flush(self.core.links());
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
        let own = self.core.next_deadline().map(|deadline| deadline - self.now().time);
        let timeout = [own, self.hub.own_timeout()].into_iter().flatten().min();
        self.line.as_ref().map_or(timeout, |line| line.settle(timeout))
    }

    fn turn_within(&mut self, mut timeout: Option<Duration>) -> io::Result<()> {
        if timeout == Some(Duration::ZERO) {
            if let Some(line) = &mut self.line {
                line.flush_to_the_ready(self.core.links());
            }
            self.hub.flush(self.core.links());
        } else {
            self.flush();
            let own = self.core.next_deadline().map(|deadline| deadline - self.now().time);
            timeout = [timeout, own].into_iter().flatten().min();
            if let Some(line) = &mut self.line {
                if self.core.awaiting_replies() > 0 {
                    timeout = line.poll_replies(&self.clock, timeout);
                }
                timeout = line.settle(timeout);
            }
        }
        self.hub.poll(self.core.links(), timeout, &mut self.events)?;
        self.line.iter_mut().for_each(Line::collect);
        // A worker's clock is dated by this, so it must follow the bytes, and show a suspension.
        let now = if self.events.is_empty() && self.line.is_none() {
            self.now()
        } else {
            self.now_afresh()
        };
        for event in self.events.drain(..) {
            self.core.handle_event(now, event);
        }
        if let Some(line) = &mut self.line {
            line.deliver(now, &mut self.core);
        }
        self.core.set_round_trip(self.hub.round_trip());
        self.core.tick(now);
        Ok(())
    }

    /// Turns until the core has a view.
    pub fn wait_for_view(&mut self, timeout: Duration) -> Result<(), ConnectError> {
        let give_up = self.now().time + timeout;
        while self.core.view().is_none() {
            let left = give_up - self.now().time;
            if left.is_zero() {
                let why = self.core.refusal().or(self.hub.last_failure());
                let why = why
                    .unwrap_or(
                        "the workers are too slow to reach, or have not heard from a coordinator",
                    )
                    .into();
                return Err(ConnectError::NoView { waited: timeout, why });
            }
            self.turn_within(Some(left))?;
        }
        Ok(())
    }
}
