//! One thread's sockets, behind one state machine's [`Links`].
//!
//! The caller's loop is: [`flush`](Hub::flush), [`poll`](Hub::poll), hand over every event, and
//! round again. A link's index is not reused between its `Closed` event and the next flush or
//! poll, so a table by index is safe. An event may name a link that an earlier event of the same
//! batch led the state machine to close.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::io;
use std::io::ErrorKind::{ConnectionAborted, InvalidData, TimedOut, WouldBlock};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token, Waker};
use slab::Slab;
use tidemark_dpr::long_turn;
use tidemark_proto::{Action, Event, Link, Links, Trust};

use super::connection::{Connection, INBOX_BYTES};
use super::handshake::{Dial, End, Keys};
use super::os::{self, Poller};
use super::{Readiness, Security, Stream, Tls, TlsFiles};

/// For connecting and the handshake together.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(1);
/// At this many callers with unfinished handshakes, a quarter of them are closed to make room.
const MAX_CALLERS: usize = 1024;
/// So few that established links are served in between, and new callers are read before they could
/// be closed for their silence.
const MAX_ACCEPTS_PER_POLL: usize = 64;
/// Callers that have been accepted can still all speak at once, and each then costs a signature. A TLS
/// handshake takes at most two costly steps, so this keeps up with the accepts.
const MAX_TLS_STEPS_PER_POLL: usize = 2 * MAX_ACCEPTS_PER_POLL;
/// A signature with an RSA key of 4,096 bits, the slowest kind.
const TLS_STEP_WORK: usize = 5_000_000;
/// The most that native clients' large requests and unread replies may take between them.
const MAX_HEAVY_BYTES: usize = 512 << 20;
/// How long one of them may take, before it is the first to go when room is short.
const HEAVY_TIMEOUT: Duration = Duration::from_secs(2);
/// How soon to accept again after running out of descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(20);
/// A process with the wrong secret tries many times a second. One line says as much.
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

const WAKER: Token = Token(Hub::FOREIGN - 1);
const LISTENER: Token = Token(Hub::FOREIGN - 2);

pub struct Hub {
    poller: Poller,
    waker: Arc<Waker>,
    source_ip: Option<IpAddr>,
    connect_as: Trust,
    keys: Keys,
    tls_files: Option<TlsFiles>,
    client_tls: Option<Tls>,
    server_tls: Option<Tls>,
    listeners: Vec<TcpListener>,
    /// From after the newest of them was bound.
    listening_since: Instant,
    /// The address by which others know it, if that may be a router's.
    advertised_ip: Option<IpAddr>,
    accept_at: Option<Instant>,
    /// [`MAX_CALLERS`], or fewer if they would take descriptors that files and links need.
    max_callers: usize,
    /// A connection's key is its mio token.
    connections: Slab<Connection>,
    key_by_link: Vec<usize>,
    /// Connections still shaking hands, with their deadlines, soonest first.
    handshakes: Vec<(usize, Instant)>,
    /// Connections with bytes to read. Each is read at most once in a poll.
    to_read: Vec<usize>,
    reading: Vec<usize>,
    /// Links that have broken, and are owed an event.
    broken: Vec<Link>,
    /// Links whose event went out in the last poll, and whose indexes are not yet free.
    retired: Vec<Link>,
    /// Whether a heavy client's buffers may have grown since they were last added up.
    has_heavy_grown: bool,
    inbox: BytesMut,
    foreign: Vec<Readiness>,
    last_failure: Option<String>,
    warned_at: Option<Instant>,
}

impl Hub {
    /// Mio tokens from this one up are free for the caller's own sockets.
    pub const FOREIGN: usize = 1 << 30;

    /// Outgoing links come from `source_ip`, and ask to be trusted as `connect_as`.
    pub fn new(
        source_ip: Option<IpAddr>,
        security: &Security,
        connect_as: Trust,
    ) -> io::Result<Hub> {
        let poller = Poller::new()?;
        Ok(Hub {
            waker: Arc::new(Waker::new(poller.registry(), WAKER)?),
            poller,
            source_ip,
            connect_as,
            keys: Keys::new(security),
            tls_files: security.tls.clone(),
            client_tls: security.tls.as_ref().map(Tls::client).transpose()?,
            server_tls: None,
            listeners: Vec::new(),
            listening_since: Instant::now(),
            advertised_ip: None,
            accept_at: None,
            max_callers: MAX_CALLERS.min(os::max_descriptors() / 4),
            connections: Slab::new(),
            key_by_link: Vec::new(),
            handshakes: Vec::new(),
            to_read: Vec::new(),
            reading: Vec::new(),
            broken: Vec::new(),
            retired: Vec::new(),
            has_heavy_grown: false,
            inbox: BytesMut::new(),
            foreign: Vec::new(),
            last_failure: None,
            warned_at: None,
        })
    }

    /// Accepts links at `address`. Returns the address bound, which differs if the port was 0.
    pub fn listen(&mut self, address: SocketAddr) -> io::Result<SocketAddr> {
        self.server_tls = self.tls_files.as_ref().map(Tls::server).transpose()?;
        let mut listener = os::listen(address)?;
        self.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
        let bound = listener.local_addr()?;
        self.listeners.push(listener);
        self.listening_since = Instant::now();
        Ok(bound)
    }

    /// Also admits those who dialled `ip`, and were forwarded to the same port here.
    pub fn advertise(&mut self, ip: IpAddr) {
        self.advertised_ip = Some(ip);
    }

    /// Ends a [`poll`](Self::poll) early, from any thread.
    pub fn waker(&self) -> Arc<Waker> {
        self.waker.clone()
    }

    pub fn registry(&self) -> &Registry {
        self.poller.registry()
    }

    /// What the last poll heard of the caller's own sockets.
    pub fn foreign(&self) -> &[Readiness] {
        &self.foreign
    }

    /// Why a link last failed to come up, for a caller that is giving up.
    pub fn last_failure(&self) -> Option<&str> {
        self.last_failure.as_deref()
    }

    /// Opens and closes links as the state machine has asked, and writes each link once.
    pub fn flush(&mut self, links: &mut Links) {
        self.flush_while(links, || true);
    }

    /// The same, but asks after each write whether to go on. Returns whether it came to the end.
    /// If not, the links that it left go first next time.
    #[inline]
    pub fn flush_while(&mut self, links: &mut Links, mut goes_on: impl FnMut() -> bool) -> bool {
        self.carry_out_actions(links);
        while let Some((link, out)) = links.poll_output() {
            let Some(key) = self.key_of(link) else {
                out.clear();
                continue;
            };
            if let Err(error) = self.connections[key].send(out) {
                out.clear();
                self.fail(key, &error);
            } else {
                self.has_heavy_grown |= self.connections[key].weigh();
            }
            if !goes_on() {
                return false;
            }
        }
        true
    }

    /// Waits for at most `timeout`, and appends what happened. It may return early with nothing.
    ///
    /// Received bytes share a large buffer, which is reused once they are all dropped. Copy out
    /// whatever is to be kept for long.
    pub fn poll(
        &mut self,
        links: &mut Links,
        timeout: Option<Duration>,
        events: &mut Vec<Event>,
    ) -> io::Result<()> {
        self.carry_out_actions(links);
        let timeout = [timeout, self.own_timeout()].into_iter().flatten().min();
        let mut ready = std::mem::take(&mut self.foreign);
        ready.clear();
        self.poller.wait(timeout, &mut ready)?;
        // All readiness is noted before any key can be reused, so none of it is ever stale.
        ready.retain(|&readiness| !self.take_readiness(readiness));
        self.foreign = ready;

        let _is_rewound = self.inbox.try_reclaim(INBOX_BYTES);
        self.read_queued(links, events);
        if std::mem::take(&mut self.has_heavy_grown) {
            self.shed_heavy();
        }
        if self.accept_at.is_some() || !self.handshakes.is_empty() {
            self.run_timers(Instant::now());
        }
        for link in self.broken.drain(..).filter(|&link| links.retire(link)) {
            self.retired.push(link);
            events.push(Event::Closed(link));
        }
        Ok(())
    }

    /// How soon it must be polled, even if no socket becomes ready.
    pub fn own_timeout(&self) -> Option<Duration> {
        if !self.to_read.is_empty() || !self.broken.is_empty() {
            return Some(Duration::ZERO);
        }
        let handshake = self.handshakes.first().map(|&(_, deadline)| deadline);
        let soonest = [handshake, self.accept_at].into_iter().flatten().min()?;
        Some(soonest.saturating_duration_since(Instant::now()))
    }

    fn carry_out_actions(&mut self, links: &mut Links) {
        self.retired.drain(..).for_each(|link| links.recycle(link));
        while let Some(action) = links.poll_action() {
            match action {
                Action::Connect(link, to) => {
                    let (at, socket) = (Instant::now(), os::connect(self.source_ip, to));
                    match socket.and_then(|socket| self.add(socket, to, Some(at))) {
                        Ok(key) => self.name(key, link),
                        Err(error) => {
                            self.report(to, &error, false);
                            self.broken.push(link);
                        }
                    }
                }
                Action::Close(link) => drop(self.key_of(link).map(|key| self.remove(key))),
            }
        }
    }

    /// Returns whether it was about one of the hub's own sockets.
    fn take_readiness(&mut self, readiness: Readiness) -> bool {
        let Token(key) = readiness.token;
        if readiness.token == LISTENER {
            self.accept_at.get_or_insert_with(Instant::now);
        } else if let Some(connection) = self.connections.get_mut(key) {
            match connection.handle_readiness(readiness) {
                Ok(()) => self.queue(key),
                Err(error) => self.fail(key, &error),
            }
        }
        key < Hub::FOREIGN
    }

    fn queue(&mut self, key: usize) {
        let connection = &mut self.connections[key];
        if connection.wants_read() && !std::mem::replace(&mut connection.is_queued, true) {
            self.to_read.push(key);
        }
    }

    /// Callers whose TLS handshakes are put off go first in the next poll.
    fn read_queued(&mut self, links: &mut Links, events: &mut Vec<Event>) {
        std::mem::swap(&mut self.to_read, &mut self.reading);
        let (mut tls_steps, mut put_off) = (0, Vec::new());
        for at in 0..self.reading.len() {
            let key = self.reading[at];
            let steps_left = self.connections[key].tls_steps_left();
            if steps_left == 0 {
                self.read(key, links, events);
            } else if tls_steps == MAX_TLS_STEPS_PER_POLL {
                put_off.push(key);
            } else {
                long_turn::expect(TLS_STEP_WORK);
                self.read(key, links, events);
                // A read that takes no step is not counted, or stray bytes could hold up real callers.
                let left = self.connections.get(key).map_or(0, Connection::tls_steps_left);
                tls_steps += usize::from(left < steps_left);
            }
        }
        self.reading.clear();
        if !put_off.is_empty() {
            self.to_read.splice(..0, put_off);
        }
    }

    fn read(&mut self, key: usize, links: &mut Links, events: &mut Vec<Event>) {
        let connection = &mut self.connections[key];
        connection.is_queued = false;
        let result = match connection.link.filter(|_| connection.is_established()) {
            _ if !connection.wants_read() => Ok(()),
            Some(link) => connection.receive(&mut self.inbox).map(|frames| {
                events.extend((!frames.is_empty()).then_some(Event::Received(link, frames)));
            }),
            None => self.shake_hands(key, links, events),
        };
        self.has_heavy_grown |= self.connections[key].weigh();
        match result {
            Ok(()) => self.queue(key),
            Err(error) => self.fail(key, &error),
        }
    }

    fn shake_hands(
        &mut self,
        key: usize,
        links: &mut Links,
        events: &mut Vec<Event>,
    ) -> io::Result<()> {
        let Some(trust) = self.connections[key].shake_hands()? else { return Ok(()) };
        self.handshakes.retain(|&(other, _)| other != key);
        if self.connections[key].link.is_none() {
            let link = links.accept();
            self.name(key, link);
            events.push(Event::Accepted(link, trust));
        }
        Ok(())
    }

    fn run_timers(&mut self, now: Instant) {
        while let Some(&(key, _)) = self.handshakes.first().filter(|(_, due)| *due <= now) {
            self.fail(key, &io::Error::new(TimedOut, "no answer within a second"));
        }
        if self.accept_at.take_if(|due| *due <= now).is_some() {
            for listener in 0..self.listeners.len() {
                match self.accept_some(listener) {
                    Ok(()) => self.accept_at = self.accept_at.or(Some(now)),
                    Err(error) if error.kind() == WouldBlock => {}
                    Err(error) => {
                        self.warn(format_args!("accepting no links for now: {error}"));
                        self.accept_at = Some(now + ACCEPT_PAUSE);
                    }
                }
            }
        }
    }

    /// Ends in `WouldBlock` if nobody is left in the kernel's queue.
    fn accept_some(&mut self, listener: usize) -> io::Result<()> {
        for _ in 0..MAX_ACCEPTS_PER_POLL.min(self.max_callers / 8).max(1) {
            match self.listeners[listener].accept() {
                Ok((socket, from)) => drop(self.add(socket, from, None)?),
                Err(error) if error.kind() == ConnectionAborted => {}
                Err(error) => return Err(error),
            }
            if self.handshakes.len() >= self.max_callers {
                self.shed_callers();
            }
        }
        Ok(())
    }

    /// Strangers must not keep a real caller waiting in the kernel's queue, so it is never left to
    /// fill. A flood is many callers that are alike, in their address and in having spoken or not.
    /// So the oldest of the commonest kind go first.
    fn shed_callers(&mut self) {
        let kind = |key: usize| {
            let connection = &self.connections[key];
            (connection.address.ip(), connection.has_been_read())
        };
        let pending = self.handshakes.iter().map(|&(key, _)| key);
        let mut callers: Vec<_> =
            pending.filter(|&key| self.connections[key].link.is_none()).collect();
        if callers.len() < self.max_callers {
            return;
        }
        let mut alike = HashMap::<_, usize>::new();
        callers.iter().for_each(|&key| *alike.entry(kind(key)).or_default() += 1);
        callers.sort_by_cached_key(|&key| Reverse(alike[&kind(key)]));
        let (from, _) = kind(callers[0]);
        self.warn(format_args!("closing connections that do not log in, most from {from}"));
        callers.truncate(callers.len().div_ceil(4));
        callers.into_iter().for_each(|key| drop(self.remove(key)));
    }

    /// Closes heavy clients until the rest fit. They will send their requests again. One that has had
    /// its time goes first, and otherwise the newest, so that the oldest gets to finish.
    #[cold]
    fn shed_heavy(&mut self) {
        let heavy = self.connections.iter().filter_map(|(key, it)| Some((it.weight()?, key)));
        let mut heavy: Vec<_> = heavy.collect();
        let mut total: usize = heavy.iter().map(|&((_, bytes), _)| bytes).sum();
        let now = Instant::now();
        heavy.sort_by_key(|&((since, _), _)| (now - since > HEAVY_TIMEOUT, since));
        while let Some(((_, bytes), key)) = heavy.pop().filter(|_| total > MAX_HEAVY_BYTES) {
            total -= bytes;
            let why = "clients' large requests and unread replies take too much memory";
            self.fail(key, &io::Error::new(InvalidData, why));
        }
    }

    fn add(
        &mut self,
        mut socket: TcpStream,
        address: SocketAddr,
        dialled_at: Option<Instant>,
    ) -> io::Result<usize> {
        os::tune(&socket)?;
        let key = self.connections.vacant_key();
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.registry().register(&mut socket, Token(key), interest)?;
        let tls = if dialled_at.is_some() { &self.client_tls } else { &self.server_tls };
        let local = socket.local_addr()?;
        let end = match dialled_at {
            Some(at) => {
                let dial = tls.is_none().then_some(Dial { from: local, to: address, at });
                End::Dialler { trust: self.connect_as, dial }
            }
            None => {
                let ips = [local.ip()].into_iter().chain(self.advertised_ip);
                let addresses = ips.map(|ip| SocketAddr::new(ip, local.port())).collect();
                End::Listener {
                    addresses,
                    caller: address,
                    callee: local,
                    listening_for: self.listening_since.elapsed(),
                }
            }
        };
        let stream = Stream::new(socket, tls.as_ref())?;
        self.handshakes.push((key, Instant::now() + HANDSHAKE_TIMEOUT));
        Ok(self.connections.insert(Connection::new(stream, address, self.keys, end)))
    }

    fn name(&mut self, key: usize, link: Link) {
        self.connections[key].link = Some(link);
        self.key_by_link.resize(self.key_by_link.len().max(link.index() + 1), 0);
        self.key_by_link[link.index()] = key;
    }

    fn key_of(&self, link: Link) -> Option<usize> {
        let key = *self.key_by_link.get(link.index())?;
        (self.connections.get(key)?.link == Some(link)).then_some(key)
    }

    fn remove(&mut self, key: usize) -> Connection {
        let mut connection = self.connections.remove(key);
        if connection.is_queued {
            self.to_read.retain(|&other| other != key);
        }
        // Even if it is established, for it may have failed in its handshake's last write.
        self.handshakes.retain(|&(other, _)| other != key);
        // Closing is not enough while a child process, not yet past its exec, shares the socket.
        let _ = self.registry().deregister(connection.stream().socket());
        connection
    }

    fn fail(&mut self, key: usize, error: &io::Error) {
        let connection = self.remove(key);
        self.broken.extend(connection.link);
        self.report(connection.address, error, connection.is_established());
    }

    /// Links break all the time. Only a refusal or a breach of the protocol is worth a warning.
    fn report(&mut self, address: SocketAddr, error: &io::Error, was_established: bool) {
        if error.kind() == InvalidData {
            self.warn(format_args!("closed the link with {address}: {error}"));
        } else {
            tracing::debug!("lost the link with {address}: {error}");
        }
        if !was_established {
            self.last_failure = Some(format!("{address}: {error}"));
        }
    }

    fn warn(&mut self, message: std::fmt::Arguments<'_>) {
        if self.warned_at.is_none_or(|at| at.elapsed() >= WARNING_INTERVAL) {
            self.warned_at = Some(Instant::now());
            tracing::warn!("{message}");
        }
    }
}
