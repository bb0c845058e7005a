//! The gateway as a process: a thread for each listening socket, which deals new connections to
//! the least busy of the threads that serve them.

mod contact;
mod event_loop;
pub mod hosted;
mod sharing;
mod stopping;

use std::io::{self, ErrorKind, Write};
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::num::NonZero;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use mio::Waker;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Resource, getrlimit};
use socket2::{SockRef, TcpKeepalive};
use tidemark_client::{Options, Reactor, Switchboard};
use tidemark_dpr::{NodeId, Now};
use tidemark_gateway::{Gateway, GatewayConfig, Port, Ports};
use tidemark_proto::Trust;
use tidemark_runtime::{Clock, Security, Tls};

use self::event_loop::{Arrival, Driver};
use self::sharing::LinkSharing;
use self::stopping::{Event, forward_signals, stop_on_signal};

/// With many threads, each has about one request for a worker at a time, so they share links. Fewer
/// than this have only their own.
const MIN_SHARING_THREADS: usize = 6;
/// Few I/O threads make slow rounds with full batches, and so wake the workers less often.
const THREADS_PER_IO_THREAD: usize = 8;
const MAX_CLIENTS: usize = 65_536;
/// Clients may not use the last quarter of the process's descriptors, which links to workers need.
const CLIENT_SHARE_OF_FILES: (u64, u64) = (3, 4);
/// A link through shared memory holds a socket and two eventfds.
const FILES_PER_LOCAL_LINK: usize = 3;
/// Connections accepted and not yet taken up by their thread. The rest wait in the kernel.
const MAX_ARRIVALS: usize = 1024;
const ACCEPT_PAUSE: Duration = Duration::from_millis(20);
/// How often an idle listener is seen to be empty, which dates the next connection.
const LOOK_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };
/// How long a connection is silent before TCP asks whether its peer is still there.
const KEEPALIVE: Duration = Duration::from_secs(60);

#[derive(Clone, Debug)]
pub struct GatewayOptions {
    pub cluster_name: String,
    pub node: NodeId,
    /// Each of these addresses has all three ports, and the two seeds for cluster clients.
    pub listen: Vec<IpAddr>,
    pub ports: Ports,
    /// Some workers' addresses.
    pub seeds: Vec<SocketAddr>,
    /// The workers to share memory with: each one's address, and the one that it listens on.
    pub local_workers: Vec<(SocketAddr, SocketAddr)>,
    pub source_ip: Option<IpAddr>,
    pub threads: usize,
    pub op_timeout: Duration,
    /// With TLS files, clients must use TLS too.
    pub security: Security,
}

impl GatewayOptions {
    fn has_remote_workers(&self) -> bool {
        self.seeds.iter().any(|seed| self.local_workers.iter().all(|(local, _)| local != seed))
    }

    fn for_client(&self) -> Options {
        let GatewayOptions { seeds, source_ip, security, .. } = self.clone();
        Options { seeds, source_ip, security }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    #[error("the gateway cannot start: {0}")]
    Start(#[from] io::Error),
    #[error("the gateway cannot wait for its sockets: {0}")]
    Poll(io::Error),
}

/// The way to one serving thread.
struct Door {
    arrivals: mpsc::SyncSender<Arrival>,
    waker: Arc<Waker>,
    clients: Arc<AtomicUsize>,
    is_stopping: Arc<AtomicBool>,
}

impl Door {
    /// Arrivals get an eighth of the thread's `places` at most.
    fn new(waker: Arc<Waker>, places: usize) -> (Door, mpsc::Receiver<Arrival>) {
        let (arrivals, inbox) = mpsc::sync_channel(MAX_ARRIVALS.min(places / 8).max(1));
        (Door { arrivals, waker, clients: Arc::default(), is_stopping: Arc::default() }, inbox)
    }
}

/// Strangers get half of a thread's places at most.
fn max_strangers(places: usize) -> usize {
    (places / 2).max(1)
}

/// Each port's number and kind, and whether it is a seed for cluster clients.
pub fn ports_of(ports: Ports) -> impl Iterator<Item = (u16, (Port, bool))> {
    let seeds = Port::PLAIN.map(|port| Some((ports.seed(port)?, (port, true))));
    Port::ALL
        .map(|port| (ports.number(port), (port, false)))
        .into_iter()
        .chain(seeds.into_iter().flatten())
}

/// Serves until SIGTERM or SIGINT, or until something fails.
pub fn run(mut options: GatewayOptions) -> Result<(), GatewayError> {
    if !has_files_to_share_memory(options.threads * options.local_workers.len()) {
        tracing::warn!("the limit on open files is too low for shared memory, so TCP is used");
        options.local_workers.clear();
    }
    let ports =
        options.listen.iter().flat_map(|&ip| ports_of(options.ports).map(move |it| (ip, it)));
    let listeners =
        ports.map(|(ip, (number, kind))| Ok((listener_at(SocketAddr::new(ip, number))?, kind)));
    let listeners = listeners.collect::<io::Result<Vec<_>>>()?;
    let tls = options.security.tls.as_ref().map(Tls::server).transpose()?;
    let (report, events) = mpsc::channel();
    let io_threads = NonZero::new(options.threads.div_ceil(THREADS_PER_IO_THREAD));
    let io_threads = io_threads
        .filter(|_| options.threads >= MIN_SHARING_THREADS && options.has_remote_workers());
    let share = |io_threads| Switchboard::start(Trust::Peer, &options.for_client(), io_threads);
    let multiplexer = io_threads.map(share).transpose()?;
    let doors =
        LinkSharing::for_threads(options.threads.max(1)).enumerate().map(|(index, sharing)| {
            serve(index, &options, multiplexer.as_ref(), &tls, sharing, &report)
        });
    let doors = doors.collect::<io::Result<Arc<[Door]>>>()?;
    let max_clients = max_clients();
    forward_signals(report)?;
    for (listener, kind) in &listeners {
        spawn_acceptor(listener, *kind, &doors, max_clients)?;
    }
    let GatewayOptions { listen, ports, .. } = options;
    tracing::info!(?listen, ?ports, threads = doors.len(), max_clients, "gateway started");
    let listeners = listeners.iter().map(|(listener, _)| listener);
    stop_on_signal(&events, listeners, &doors).map_err(GatewayError::Poll)
}

fn max_files() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Such links may take half of the descriptors that clients leave.
fn has_files_to_share_memory(links: usize) -> bool {
    (links * FILES_PER_LOCAL_LINK) as u64 <= (max_files() - max_clients() as u64) / 2
}

fn max_clients() -> usize {
    let (share, of) = CLIENT_SHARE_OF_FILES;
    (max_files() / of * share).min(MAX_CLIENTS as u64) as usize
}

fn listener_at(address: SocketAddr) -> io::Result<TcpListener> {
    let listener = TcpListener::from(tidemark_runtime::listen(address)?);
    listener.set_nonblocking(true)?;
    Ok(listener)
}

fn serve(
    index: usize,
    options: &GatewayOptions,
    multiplexer: Option<&Switchboard>,
    tls: &Option<Tls>,
    sharing: LinkSharing,
    report: &mpsc::Sender<Event>,
) -> io::Result<Door> {
    let (op_timeout, password) = (options.op_timeout, options.security.password.clone());
    let (ports, first_client_id) = (options.ports, first_client_id());
    let gateway = Gateway::new(GatewayConfig { op_timeout, password, ports, first_client_id });
    let gateway = gateway.sharing(crate::access::SHARED.clone());
    let reactor = match multiplexer {
        Some(multiplexer) => Reactor::sharing(&options.for_client(), multiplexer),
        None => Reactor::connecting_as(Trust::Peer, &options.for_client()),
    };
    let mut reactor = reactor.map_err(io::Error::other)?;
    reactor.core().require_name(&options.cluster_name);
    if index == 0 {
        reactor.core().check_paths_from(options.node);
    }
    for &(address, listens_on) in &options.local_workers {
        reactor.hub().dial_locally(address, listens_on);
    }
    let places = max_clients() / options.threads.max(1);
    let (door, inbox) = Door::new(reactor.hub().waker(), places);
    let (count, registry) = (door.clients.clone(), reactor.hub().registry().try_clone()?);
    let driver =
        Driver::new(reactor, registry, gateway, inbox, count, tls.clone(), max_strangers(places));
    let (report, is_stopping) = (report.clone(), door.is_stopping.clone());
    thread::Builder::new()
        .name(format!("gateway-{index}"))
        .spawn(move || report.send(Event::ThreadEnded(driver.run(sharing, &is_stopping))))?;
    Ok(door)
}

/// An application that sees `CLIENT ID` change knows that its client has reconnected, and so has a
/// new session. Hence ids start at random, even after a restart. JavaScript's integers have 53 bits.
pub fn first_client_id() -> u64 {
    rand::random_range(1..1 << 52)
}

fn spawn_acceptor(
    listener: &TcpListener,
    kind: (Port, bool),
    doors: &Arc<[Door]>,
    max_clients: usize,
) -> io::Result<()> {
    let (listener, doors, began) = (listener.try_clone()?, doors.clone(), Clock::new().now());
    let accepting = move || accept((&listener, began), kind, &doors, max_clients);
    thread::Builder::new().name("accept".into()).spawn(accepting).map(drop)
}

fn accept(
    (listener, mut called_after): (&TcpListener, Now),
    (port, is_cluster): (Port, bool),
    doors: &[Door],
    max_clients: usize,
) {
    let (clock, mut is_failing) = (Clock::new(), false);
    loop {
        let before = clock.now_afresh();
        match listener.accept() {
            Ok((socket, peer)) => {
                is_failing = false;
                let arrival = Arrival { socket, peer, port, is_cluster, called_after };
                if let Err(error) = admit(arrival, doors, max_clients) {
                    tracing::debug!(%peer, %error, "lost a client as it connected");
                }
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                called_after = before;
                _ = poll(&mut [PollFd::new(listener, PollFlags::IN)], Some(&LOOK_EVERY));
            }
            Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
            // The listener has been shut.
            Err(error) if error.kind() == ErrorKind::InvalidInput => return,
            Err(error) => {
                if !std::mem::replace(&mut is_failing, true) {
                    tracing::warn!(%error, "accepting no clients for now");
                }
                thread::sleep(ACCEPT_PAUSE);
            }
        }
    }
}

fn admit(mut arrival: Arrival, doors: &[Door], max_clients: usize) -> io::Result<()> {
    let socket = &mut arrival.socket;
    socket.set_nonblocking(true)?;
    let clients = |door: &Door| door.clients.load(Relaxed);
    if doors.iter().map(clients).sum::<usize>() >= max_clients {
        return socket.write_all(b"-ERR max number of clients reached\r\n");
    }
    socket.set_nodelay(true)?;
    SockRef::from(&*socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))?;
    let door = doors.iter().min_by_key(|door| clients(door)).expect("there is a thread");
    door.clients.fetch_add(1, Relaxed);
    door.arrivals.send(arrival).map_err(io::Error::other)?;
    door.waker.wake()
}
