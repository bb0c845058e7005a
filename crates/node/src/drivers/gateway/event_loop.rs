//! One serving thread: its clients' sockets and its links to the workers, on one poll.
//!
//! A command costs one read and one write of its client's socket. The wait, and the writes and
//! reads of the links to workers, are shared by all the commands of a turn.

use std::collections::VecDeque;
use std::io::ErrorKind::WouldBlock;
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use mio::{Interest, Token};
use slab::Slab;
use tidemark_client::Reactor;
use tidemark_dpr::{Now, Time};
use tidemark_gateway::{ConnectionId, Gateway, Port, Tag};
use tidemark_runtime::{Hub, PollingPolicy, Stream, Tls, unacknowledged_bytes};

use super::sharing::LinkSharing;

/// The most that is read from one client in one turn.
const READ_BYTES: usize = 32 << 10;
/// A client that has sent this much in TLS records, and no password, is cut off.
const MAX_STRANGER_RECORD_BYTES: usize = 128 << 10;
/// With this many requests running, a thread lets its node's workers gather batches. With fewer, its
/// clients are probably waiting for each reply before they send again.
const MIN_COALESCING_REQUESTS: usize = 8;
/// Closing a socket with unread input resets it, and a reset can destroy the last reply. So a
/// finished connection is only shut, and its input is discarded until the peer closes, or this long.
const LINGER: Duration = Duration::from_secs(5);
/// A stopping thread gives its last clients this long to notice their end, and as often asks whether
/// their replies have reached them.
const LAST_LINGER: Duration = Duration::from_millis(100);

pub struct Arrival {
    pub socket: std::net::TcpStream,
    pub peer: SocketAddr,
    pub port: Port,
}

struct Client {
    /// How many came before it. Unlike its key, this is never reused.
    number: u64,
    stream: Stream,
    is_readable: bool,
    is_writable: bool,
    /// The end of the input is on its way, and no further event will announce it.
    is_closing: bool,
    /// Nothing more can be read.
    has_ended: bool,
    is_broken: bool,
    is_queued: bool,
    /// Set once the gateway has finished with it.
    linger_until: Option<Time>,
}

impl Client {
    fn has_received_all(&mut self) -> bool {
        self.linger_until.is_some()
            && unacknowledged_bytes(self.stream.socket()).is_ok_and(|bytes| bytes <= 1)
    }
}

pub struct Driver {
    reactor: Reactor<Tag>,
    gateway: Gateway,
    arrivals: mpsc::Receiver<Arrival>,
    has_arrivals_left: bool,
    /// Raised by whoever sends an arrival, and lowered here.
    count: Arc<AtomicUsize>,
    tls: Option<Tls>,
    /// A client's key is its `ConnectionId`.
    clients: Slab<Client>,
    /// Clients with input that there is room for, each at most once.
    to_read: VecDeque<usize>,
    lingering: VecDeque<(Time, usize)>,
    /// Set while it stops.
    stop_review_at: Option<Time>,
    admitted: u64,
    /// The keys and numbers of the latest clients that were asked for a password, oldest first.
    challenged: VecDeque<(usize, u64)>,
    max_strangers: usize,
    buffer: Box<[u8]>,
    polling: PollingPolicy,
    sharing: LinkSharing,
}

impl Driver {
    pub fn new(
        reactor: Reactor<Tag>,
        gateway: Gateway,
        arrivals: mpsc::Receiver<Arrival>,
        count: Arc<AtomicUsize>,
        tls: Option<Tls>,
        max_strangers: usize,
        sharing: LinkSharing,
    ) -> Driver {
        let (clients, to_read, lingering, challenged) = Default::default();
        let buffer = vec![0; READ_BYTES].into();
        Driver {
            reactor,
            gateway,
            arrivals,
            has_arrivals_left: false,
            count,
            tls,
            clients,
            to_read,
            lingering,
            stop_review_at: None,
            admitted: 0,
            challenged,
            max_strangers,
            buffer,
            polling: PollingPolicy::default(),
            sharing,
        }
    }

    pub fn run(mut self, is_stopping: &AtomicBool) -> io::Result<()> {
        while !is_stopping.load(Relaxed) {
            self.turn()?;
        }
        self.stop()
    }

    /// Returns once every client has closed, or has been shut and has received all its replies.
    fn stop(mut self) -> io::Result<()> {
        let now = self.reactor.now_afresh().time;
        self.gateway.handle_stop(now);
        self.stop_review_at = Some(now);
        let mut was_delivered = false;
        while !self.clients.is_empty() {
            self.turn()?;
            let now = self.reactor.now().time;
            if self.stop_review_at <= Some(now) {
                self.stop_review_at = Some(now + LAST_LINGER);
                let is_delivered = self.clients.iter_mut().all(|(_, it)| it.has_received_all());
                if std::mem::replace(&mut was_delivered, is_delivered) {
                    break;
                }
            }
        }
        Ok(())
    }

    fn turn(&mut self) -> io::Result<()> {
        let mut timeout = self.timeout();
        if timeout != Some(Duration::ZERO) && self.polling.should_poll(self.reactor.now().time) {
            // Others may have the core between polls.
            std::thread::yield_now();
            timeout = Some(Duration::ZERO);
        }
        self.reactor.turn(timeout)?;
        self.note_readiness();
        match self.stop_review_at {
            None => self.admit_some(),
            Some(_) => self.turn_arrivals_away(),
        }
        let now = self.run_commands();
        // The workers get to work while the replies are written.
        self.reactor.flush();
        while let Some(ConnectionId(key)) = self.gateway.poll_changed() {
            self.attend(key, now);
        }
        while let Some(&(until, key)) = self.lingering.front().filter(|(at, _)| *at <= now.time) {
            self.lingering.pop_front();
            if self.clients.get(key).is_some_and(|client| client.linger_until == Some(until)) {
                self.close(key);
            }
        }
        Ok(())
    }

    /// Reads what the clients have sent, and takes it and the workers' replies as far as they go.
    fn run_commands(&mut self) -> Now {
        let senders = self.to_read.len();
        for _ in 0..senders {
            let Some(key) = self.to_read.pop_front() else { break };
            self.read(key);
        }
        let now = self.reactor.now_afresh();
        let has_work = senders > 0 || self.reactor.core().has_completions();
        if has_work {
            let commands = senders + self.reactor.core().awaiting_replies();
            self.reactor.use_couriers(self.sharing.review(now.time, commands));
        }
        self.gateway.advance(now, self.reactor.core());
        if has_work {
            let requests = self.reactor.core().awaiting_replies();
            self.polling.note_work(now.time, requests > 0);
            self.reactor.hub().set_coalescing(requests >= MIN_COALESCING_REQUESTS);
        }
        now
    }

    fn timeout(&mut self) -> Option<Duration> {
        if !self.to_read.is_empty() || self.has_arrivals_left {
            return Some(Duration::ZERO);
        }
        let linger = self.lingering.front().map(|&(until, _)| until);
        let deadlines = [self.gateway.next_deadline(), linger, self.stop_review_at];
        let soonest = deadlines.into_iter().flatten().min()?;
        Some(soonest - self.reactor.now().time)
    }

    fn note_readiness(&mut self) {
        for index in 0..self.reactor.hub().foreign().len() {
            let readiness = self.reactor.hub().foreign()[index];
            let key = readiness.token.0 - Hub::FOREIGN;
            let Some(client) = self.clients.get_mut(key) else { continue };
            client.is_readable |= readiness.is_readable;
            client.is_closing |= readiness.is_closing;
            let was_blocked = !client.is_writable || client.stream.has_unsent();
            client.is_writable |= readiness.is_writable || readiness.is_closing;
            if was_blocked && client.is_writable {
                self.attend(key, self.reactor.now());
            } else {
                self.queue_read(key);
            }
        }
    }

    /// Takes so few in one turn that each is read before it could be shed as a stranger, and that
    /// those who were shed give their places back before the gateway counts as full.
    fn admit_some(&mut self) {
        self.has_arrivals_left = true;
        for _ in 0..(self.max_strangers / 4).max(1) {
            let Ok(arrival) = self.arrivals.try_recv() else {
                self.has_arrivals_left = false;
                return;
            };
            if let Err(error) = self.admit(arrival) {
                self.count.fetch_sub(1, Relaxed);
                tracing::warn!(%error, "could not take on a client");
            }
        }
    }

    fn turn_arrivals_away(&mut self) {
        self.count.fetch_sub(self.arrivals.try_iter().count(), Relaxed);
        self.has_arrivals_left = false;
    }

    fn admit(&mut self, Arrival { socket, peer, port }: Arrival) -> io::Result<()> {
        let key = self.clients.vacant_key();
        let mut stream = Stream::new(mio::net::TcpStream::from_std(socket), self.tls.as_ref())?;
        let (token, interest) =
            (Token(Hub::FOREIGN + key), Interest::READABLE | Interest::WRITABLE);
        self.reactor.hub().registry().register(stream.socket(), token, interest)?;
        self.admitted += 1;
        self.clients.insert(Client {
            number: self.admitted,
            stream,
            is_readable: false,
            is_writable: true,
            is_closing: false,
            has_ended: false,
            is_broken: false,
            is_queued: false,
            linger_until: None,
        });
        let now = self.reactor.now();
        self.gateway.handle_accept(now, self.reactor.core(), ConnectionId(key), peer, port);
        if self.gateway.is_stranger(ConnectionId(key)) {
            self.challenged.push_back((key, self.admitted));
            self.shed_stranger();
        }
        Ok(())
    }

    /// A client must give the password before so many more have come. Otherwise strangers could take
    /// every place, by saying nothing or by lingering.
    fn shed_stranger(&mut self) {
        if self.challenged.len() <= self.max_strangers {
            return;
        }
        let (key, number) = self.challenged.pop_front().expect("there are too many");
        match self.clients.get(key).filter(|client| client.number == number) {
            Some(client) if client.linger_until.is_some() => self.close(key),
            Some(_) if self.gateway.is_stranger(ConnectionId(key)) => self.fail(key),
            _ => {}
        }
    }

    #[inline]
    fn wants_read(&self, key: usize) -> bool {
        let client = &self.clients[key];
        let is_wanted =
            || client.linger_until.is_some() || self.gateway.wants_input(ConnectionId(key));
        client.is_readable && !client.has_ended && is_wanted()
    }

    #[inline]
    fn queue_read(&mut self, key: usize) {
        if self.wants_read(key) && !std::mem::replace(&mut self.clients[key].is_queued, true) {
            self.to_read.push_back(key);
        }
    }

    fn read(&mut self, key: usize) {
        self.clients[key].is_queued = false;
        if !self.wants_read(key) {
            return;
        }
        let (client, id) = (&mut self.clients[key], ConnectionId(key));
        let is_lingering = client.linger_until.is_some();
        if !is_lingering
            && self.gateway.is_stranger(id)
            && client.stream.record_bytes() > MAX_STRANGER_RECORD_BYTES
        {
            return self.fail(key);
        }
        match client.stream.read(&mut self.buffer) {
            Err(error) if error.kind() == WouldBlock => {
                client.is_readable = client.stream.was_cut_short();
            }
            Ok(0) | Err(_) if is_lingering => return self.close(key),
            Err(_) => self.fail(key),
            Ok(0) => {
                client.has_ended = true;
                self.gateway.handle_end(id);
            }
            Ok(count) => {
                // A short read has drained the socket, which saves a call to be told so.
                client.is_readable =
                    count == READ_BYTES || client.is_closing || client.stream.was_cut_short();
                if !is_lingering {
                    self.gateway.handle_input(id, &self.buffer[..count]);
                }
            }
        }
        self.queue_read(key);
    }

    /// Writes what the client is owed, and then reads more or lets it go.
    fn attend(&mut self, key: usize, now: Now) {
        let id = ConnectionId(key);
        if self.clients[key].linger_until.is_some() {
            return self.queue_read(key);
        }
        if self.write(key).is_err() {
            self.fail(key);
        }
        let client = &mut self.clients[key];
        let is_owed_records = || client.stream.has_unsent() && !self.gateway.is_abandoned(id);
        if self.gateway.is_finished(id) && !is_owed_records() {
            self.gateway.remove(id);
            if client.has_ended || client.stream.socket().shutdown(Shutdown::Write).is_err() {
                return self.close(key);
            }
            client.linger_until = Some(now.time + LINGER);
            // A stop has a limit of its own.
            if self.stop_review_at.is_none() {
                self.lingering.push_back((now.time + LINGER, key));
            }
        }
        self.queue_read(key);
    }

    fn write(&mut self, key: usize) -> io::Result<()> {
        let (client, id) = (&mut self.clients[key], ConnectionId(key));
        if !client.is_writable || client.is_broken {
            return Ok(());
        }
        let unsent = self.gateway.unsent(id);
        let result = match unsent {
            [] => client.stream.flush().map(|()| 0),
            _ => client.stream.write(unsent),
        };
        match result {
            Err(error) if error.kind() == WouldBlock => client.is_writable = false,
            Err(error) => return Err(error),
            Ok(0) => {}
            Ok(count) => {
                client.is_writable = count == unsent.len();
                self.gateway.handle_sent(id, count);
            }
        }
        Ok(())
    }

    fn fail(&mut self, key: usize) {
        let client = &mut self.clients[key];
        (client.is_broken, client.has_ended) = (true, true);
        self.gateway.handle_reset(ConnectionId(key));
    }

    fn close(&mut self, key: usize) {
        if self.clients.remove(key).is_queued {
            self.to_read.retain(|&other| other != key);
        }
        self.count.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use socket2::SockRef;
    use tidemark_client::Options;
    use tidemark_gateway::{GatewayConfig, Ports};
    use tidemark_proto::Trust;
    use tidemark_runtime::TlsFiles;

    use super::*;

    const MAX_STRANGERS: usize = 16;

    /// A driver that finds `callers` connections waiting for it, and their other ends.
    fn behind(callers: usize) -> (Driver, Vec<TcpStream>) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let (arrivals, inbox) = mpsc::channel();
        let call = |_| {
            let caller = TcpStream::connect(address).unwrap();
            let (socket, peer) = listener.accept().unwrap();
            socket.set_nonblocking(true).unwrap();
            arrivals.send(Arrival { socket, peer, port: Port::Session }).unwrap();
            caller
        };
        let (callers, count) = ((0..callers).map(call).collect(), Arc::new(callers.into()));
        let options =
            Options { seeds: vec![address], source_ip: None, security: Default::default() };
        let reactor = Reactor::connecting_as(Trust::Peer, &options).unwrap();
        let gateway = Gateway::new(GatewayConfig {
            op_timeout: Duration::from_secs(1),
            password: Some("sesame".into()),
            ports: Ports::above(1),
            first_client_id: 1,
        });
        let sharing = LinkSharing::for_threads(1).next().unwrap();
        (Driver::new(reactor, gateway, inbox, count, None, MAX_STRANGERS, sharing), callers)
    }

    #[test]
    fn a_client_is_read_before_the_strangers_behind_it_can_have_it_shed() {
        let (mut driver, mut callers) = behind(10 * MAX_STRANGERS);
        callers[0].write_all(b"AUTH sesame\r\n").unwrap();
        (0..3).for_each(|_| driver.turn().unwrap());
        let mut reply = [0; 5];
        callers[0].read_exact(&mut reply).unwrap();
        assert_eq!(&reply, b"+OK\r\n");
    }

    #[test]
    fn strangers_that_are_shed_give_their_places_back_before_many_more_are_admitted() {
        let (mut driver, _callers) = behind(10 * MAX_STRANGERS);
        while driver.admitted < 10 * MAX_STRANGERS as u64 {
            driver.turn().unwrap();
        }
        assert!(driver.clients.capacity() <= 2 * MAX_STRANGERS, "{}", driver.clients.capacity());
    }

    /// A driver with TLS, and the other end of the one connection that waits for it.
    fn with_tls() -> (Driver, Stream) {
        let dir = tempfile::tempdir().unwrap();
        let made = rcgen::generate_simple_self_signed(["tidemark".to_owned()]).unwrap();
        let (cert, key) = (dir.path().join("cert"), dir.path().join("key"));
        std::fs::write(&cert, made.cert.pem()).unwrap();
        std::fs::write(&key, made.signing_key.serialize_pem()).unwrap();
        let files = TlsFiles { ca: cert.clone(), cert, key };
        let (mut driver, mut callers) = behind(1);
        driver.tls = Some(Tls::server(&files).unwrap());
        callers[0].set_nonblocking(true).unwrap();
        let socket = mio::net::TcpStream::from_std(callers.remove(0));
        (driver, Stream::new(socket, Some(&Tls::client(&files).unwrap())).unwrap())
    }

    fn turn(driver: &mut Driver) {
        driver.reactor.hub().waker().wake().and_then(|()| driver.turn()).unwrap();
    }

    /// Sends `commands` again and again, and says whether the caller was answered every time.
    fn outlasts_the_bound_on_records(commands: &str, replies: usize) -> bool {
        let (mut driver, mut caller) = with_tls();
        (0..2 * MAX_STRANGER_RECORD_BYTES / commands.len()).all(|_| {
            let (mut owed, mut byte) = (replies, [0]);
            let mut is_open = caller.write_all(commands.as_bytes()).is_ok();
            while is_open && owed > 0 {
                match caller.read(&mut byte) {
                    Ok(1) => owed -= usize::from(byte == *b"\n"),
                    Err(error) if error.kind() == WouldBlock => turn(&mut driver),
                    _ => is_open = false,
                }
            }
            is_open
        })
    }

    #[test]
    fn only_a_caller_that_has_never_given_the_password_is_cut_off_for_its_tls_records() {
        let padding = "x".repeat(4000);
        assert!(!outlasts_the_bound_on_records(&format!("PING {padding}\r\n"), 1));
        let borrowed_from_a_pool = format!("AUTH sesame\r\nSELECT {padding}\r\nRESET\r\n");
        assert!(outlasts_the_bound_on_records(&borrowed_from_a_pool, 3));
    }

    #[test]
    fn a_stranger_whose_time_is_up_is_let_go_though_tls_has_records_for_it() {
        let (mut driver, mut stranger) = with_tls();
        stranger.write_all(b"x\n").unwrap();
        while stranger.read(&mut [0]).is_err() {
            turn(&mut driver);
        }
        // It reads no more, and so the socket fills.
        while driver.clients[0].stream.write(&[0; 1 << 16]).is_ok() {}
        // With a smaller buffer it stays full, though some of its bytes are still being acknowledged.
        SockRef::from(&*driver.clients[0].stream.socket()).set_send_buffer_size(0).unwrap();
        assert!(driver.clients[0].stream.has_unsent());

        let mut later = driver.reactor.now();
        later.time = later.time + Duration::from_secs(31);
        driver.gateway.advance(later, driver.reactor.core());
        turn(&mut driver);
        assert!(driver.clients.get(0).is_none_or(|client| client.linger_until.is_some()));
    }
}
