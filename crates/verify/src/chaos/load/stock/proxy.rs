//! Stands between one stock client and the gateways, as a load balancer would, and records.
//!
//! An application cannot say which connection carried a command, or how often it was sent, and the
//! promises depend on both. So each connection's log is written here. A command that the client
//! sends again may run twice, which the checker could not tell from the cluster's own mistakes. So
//! the proxy puts a new operation of the same form in its place, and records why it was sent again.
//! Token commands go through unchanged, since repeating those must be harmless.
//!
//! Now and then the proxy breaks a connection itself, at the two worst moments: after a command has
//! run, and before it is delivered, which it then is long after the client has sent it again.

use std::collections::VecDeque;
use std::io::{self, BufReader, Write};
use std::mem::{discriminant, replace, take};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::thread::{self, Scope, sleep};
use std::time::Duration;

use hashbrown::HashMap;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use socket2::{SockRef, TcpKeepalive};
use tidemark_command::Reply;
use tidemark_dpr::Time;

use crate::chaos::load::resp::{CONNECT_TIMEOUT, outcome, read_value, write_command};
use crate::chaos::load::{Records, Shared};
use crate::history::{Ask, Disconnection, Outcome, SessionKind, SessionLog};

/// The mean time between the breaks that the proxy makes in one connection, for each moment.
const BREAK_EVERY: Duration = Duration::from_secs(4);
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(5)).with_interval(Duration::from_secs(5));
/// What the libraries say by themselves, and `SESSION` commands that are not recorded here.
const PASSED_ON: [&str; 6] = ["HELLO", "AUTH", "CLIENT", "INFO", "PING", "SESSION"];

pub struct Proxy<'a> {
    shared: &'a Shared,
    /// Whose it is.
    name: String,
    /// With `Token`, the application keeps the logs.
    pub kind: SessionKind,
    gateways: Vec<SocketAddr>,
    listener: TcpListener,
    pub port: u16,
    is_closing: AtomicBool,
    /// The commands whose replies the application waits for.
    expected: Mutex<HashMap<Vec<String>, Expected>>,
    connections: Mutex<Vec<Arc<Connection>>>,
    pub resent: AtomicU64,
}

struct Expected {
    ask: Ask,
    latest: Option<Arc<Attempt>>,
}

struct Attempt {
    connection: Arc<Connection>,
    ask: Ask,
    sent: Time,
    reply: Mutex<Option<Reply>>,
}

struct Connection {
    client: TcpStream,
    gateway: TcpStream,
    state: Mutex<State>,
}

struct State {
    /// Oldest first.
    asked: VecDeque<Asked>,
    log: SessionLog,
    earlier_logs: Vec<SessionLog>,
    last_heard: Time,
    /// The first thing that ended it.
    end: Option<(End, Time)>,
    resent: u32,
}

enum Asked {
    Recorded(Arc<Attempt>),
    Reset,
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum End {
    Proxy,
    Gateway,
    Client,
}

impl<'a> Proxy<'a> {
    /// `above` is how far the port is above the session port.
    pub fn new(
        shared: &'a Shared,
        library: &str,
        kind: SessionKind,
        above: u16,
    ) -> io::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let at_port = |it: &SocketAddr| SocketAddr::new(it.ip(), it.port() + above);
        Ok(Proxy {
            shared,
            name: format!("{library} ({kind:?})"),
            kind,
            gateways: shared.target.gateways.iter().map(at_port).collect(),
            port: listener.local_addr()?.port(),
            listener,
            is_closing: AtomicBool::new(false),
            expected: Mutex::default(),
            connections: Mutex::default(),
            resent: AtomicU64::new(0),
        })
    }

    /// Says what a command is, before the application sends it. Returns false if the same words
    /// are already expected, since the two could not be told apart.
    pub fn expect(&self, ask: Ask, words: &[String]) -> bool {
        let expected = Expected { ask, latest: None };
        self.expected.lock().unwrap().try_insert(words.to_vec(), expected).is_ok()
    }

    /// The application has its answer. Returns the gateway's, to the last attempt.
    pub fn forget(&self, words: &[String]) -> Option<Reply> {
        self.expected.lock().unwrap().remove(words)?.latest?.reply.lock().unwrap().take()
    }

    /// Returns after [`close`](Self::close).
    pub fn serve(&self, mut rng: SmallRng) {
        thread::scope(|scope| {
            let clients = self.listener.incoming().flatten();
            for client in clients.take_while(|_| !self.is_closing.load(Relaxed)) {
                // With no gateway to be had, the client is turned away before it sends a command.
                let _ = self.connect(scope, client, &mut rng);
            }
            self.connections.lock().unwrap().iter().for_each(|it| self.end(it, End::Proxy));
        });
    }

    /// Call it before the client's process ends.
    pub fn close(&self) {
        self.is_closing.store(true, Relaxed);
        let _wakes_the_listener = TcpStream::connect((Ipv4Addr::LOCALHOST, self.port));
    }

    fn connect<'s>(
        &'s self,
        scope: &'s Scope<'s, '_>,
        client: TcpStream,
        rng: &mut SmallRng,
    ) -> io::Result<()> {
        let (mut gateways, last_heard) = (self.gateways.clone(), self.shared.now());
        gateways.shuffle(rng);
        let dial = |address| TcpStream::connect_timeout(address, CONNECT_TIMEOUT).ok();
        let gateway = gateways.iter().find_map(dial).ok_or(io::ErrorKind::ConnectionRefused)?;
        [&client, &gateway].into_iter().try_for_each(|stream| stream.set_nodelay(true))?;
        // A gateway that loses power says nothing, and the client's own keepalives end here.
        SockRef::from(&gateway).set_tcp_keepalive(&KEEPALIVE)?;
        let (asked, earlier_logs, end, resent) = Default::default();
        let state = State { asked, log: self.new_log(), earlier_logs, last_heard, end, resent };
        let connection = Arc::new(Connection { client, gateway, state: Mutex::new(state) });
        self.connections.lock().unwrap().push(connection.clone());
        let [up, down] = [(); 2].map(|()| Breaks::new(SmallRng::from_rng(rng), last_heard));
        let other = connection.clone();
        scope.spawn(move || self.end(&connection, self.carry_commands(&connection, up)));
        scope.spawn(move || self.end(&other, self.carry_replies(&other, down)));
        Ok(())
    }

    fn new_log(&self) -> SessionLog {
        SessionLog { is_over: true, ..SessionLog::new(self.kind) }
    }

    fn blame(&self, connection: &Connection, who: End) {
        connection.state.lock().unwrap().end.get_or_insert((who, self.shared.now()));
    }

    fn end(&self, connection: &Connection, who: End) {
        self.blame(connection, who);
        for stream in [&connection.client, &connection.gateway] {
            let _ = stream.shutdown(Shutdown::Both);
        }
    }

    fn carry_commands(&self, connection: &Arc<Connection>, mut breaks: Breaks) -> End {
        let (mut input, mut bytes) = (BufReader::new(&connection.client), Vec::new());
        while let Ok(Reply::Array(words)) = read_value(&mut input, &mut Vec::new()) {
            let text = |word| match word {
                Reply::Bulk(bytes) => String::from_utf8_lossy(&bytes).into_owned(),
                other => format!("{other:?}"),
            };
            let mut words: Vec<_> = words.into_iter().map(text).collect();
            let Some(asked) = self.identify(connection, &mut words) else { return End::Proxy };
            let is_recorded = matches!(asked, Asked::Recorded(_));
            connection.state.lock().unwrap().asked.push_back(asked);
            write_command(&mut bytes, &words);
            if !input.buffer().is_empty() {
                continue;
            }
            let is_late = is_recorded && breaks.is_due(self.shared);
            if is_late {
                self.blame(connection, End::Proxy);
                let _ = connection.client.shutdown(Shutdown::Both);
                breaks.pause(2000);
            }
            if (&connection.gateway).write_all(&take(&mut bytes)).is_err() {
                return End::Gateway;
            }
            if is_late {
                breaks.pause(200);
                return End::Proxy;
            }
        }
        End::Client
    }

    /// `None` is a data command that the application has already given up on.
    fn identify(&self, connection: &Arc<Connection>, words: &mut Vec<String>) -> Option<Asked> {
        // ioredis writes some names in lower case.
        words.first_mut()?.make_ascii_uppercase();
        let mut expected = self.expected.lock().unwrap();
        let Some(Expected { ask, latest }) = expected.get_mut(words) else {
            let asked = if words == &["SESSION", "RESET"] { Asked::Reset } else { Asked::Other };
            return PASSED_ON.contains(&&*words[0]).then_some(asked);
        };
        let mut ask = *ask;
        if let Some(earlier) = latest {
            self.blame(&earlier.connection, End::Client);
            earlier.connection.state.lock().unwrap().resent += 1;
            self.resent.fetch_add(1, Relaxed);
            if self.kind != SessionKind::Token {
                (ask, *words) = self.replacement(ask, take(words));
            }
        }
        let (connection, sent) = (connection.clone(), self.shared.now());
        let attempt = Arc::new(Attempt { connection, ask, sent, reply: Mutex::default() });
        *latest = Some(attempt.clone());
        Some(Asked::Recorded(attempt))
    }

    /// A new operation on the same shard, whose reply the library will read in the same way.
    fn replacement(&self, ask: Ask, words: Vec<String>) -> (Ask, Vec<String>) {
        let (Ask::Do(first), workload) = (ask, &self.shared.workload) else { return (ask, words) };
        loop {
            let op = workload.draw(first.shard);
            let command = workload.command(op).0;
            let [old, new] = [first, op].map(|op| discriminant(&workload.action(op)));
            if old == new && command[0] == words[0] {
                return (Ask::Do(op), command);
            }
        }
    }

    fn carry_replies(&self, connection: &Connection, mut breaks: Breaks) -> End {
        let (mut input, mut bytes) = (BufReader::new(&connection.gateway), Vec::new());
        while let Ok(reply) = read_value(&mut input, &mut bytes) {
            if self.record(connection, &reply) && breaks.is_due(self.shared) {
                self.blame(connection, End::Proxy);
                breaks.pause(1000);
                return End::Proxy;
            }
            if input.buffer().is_empty() {
                // If the client has gone, the thread that reads from it says so.
                let _ = (&connection.client).write_all(&take(&mut bytes));
            }
        }
        End::Gateway
    }

    /// Returns whether the reply is to one of the application's commands.
    fn record(&self, connection: &Connection, reply: &Reply) -> bool {
        let (state, now) = (&mut *connection.state.lock().unwrap(), self.shared.now());
        state.last_heard = if state.end.is_none() { now } else { state.last_heard };
        match state.asked.pop_front() {
            Some(Asked::Recorded(attempt)) => {
                *attempt.reply.lock().unwrap() = Some(reply.clone());
                if self.kind != SessionKind::Token {
                    let outcome = self.judge(&attempt, now, reply);
                    state.log.record(attempt.sent, now, attempt.ask, outcome);
                }
                return true;
            }
            Some(Asked::Reset) => state.earlier_logs.push(replace(&mut state.log, self.new_log())),
            Some(Asked::Other) => {}
            None => {
                let error = Outcome::Error(format!("nothing asked for {reply:?}").into());
                state.log.record(now, now, Ask::Info, error);
            }
        }
        false
    }

    fn judge(&self, attempt: &Attempt, now: Time, reply: &Reply) -> Outcome {
        let is_timeout =
            |error: &str| error.starts_with("TRYAGAIN") || error.starts_with("INDOUBT");
        let is_early = now - attempt.sent < self.shared.target.op_timeout;
        match reply {
            Reply::Error(error) if self.kind.is_plain() && is_timeout(error) && is_early => {
                Outcome::Error(format!("before the timeout: {error}").into())
            }
            // Each attempt is an operation of its own.
            Reply::Error(error)
                if self.kind.is_plain() && error.starts_with("INDOUBT this attempt failed") =>
            {
                Outcome::NotRun
            }
            _ => outcome(attempt.ask, reply),
        }
    }

    pub fn finish(&self, records: &mut Records) {
        for connection in self.connections.lock().unwrap().drain(..) {
            let (state, now) = (&mut *connection.state.lock().unwrap(), self.shared.now());
            for asked in take(&mut state.asked) {
                match asked {
                    Asked::Recorded(it) if self.kind != SessionKind::Token => {
                        state.log.record(it.sent, now, it.ask, Outcome::Dropped);
                    }
                    _ => {}
                }
            }
            let logs = take(&mut state.earlier_logs).into_iter().chain([state.log.clone()]);
            records.sessions.extend(logs.filter(|log| !log.events.is_empty()));
            if let Some((who @ (End::Gateway | End::Client), ended)) = state.end {
                let what = format!("{}: the {who:?} closed it", self.name);
                let State { last_heard, resent, .. } = *state;
                records.disconnections.push(Disconnection { what, last_heard, ended, resent });
            }
        }
    }
}

/// When the proxy next breaks a connection.
struct Breaks {
    rng: SmallRng,
    due: Time,
}

impl Breaks {
    fn new(mut rng: SmallRng, now: Time) -> Breaks {
        Breaks { due: now + BREAK_EVERY.mul_f64(rng.random_range(0.0..2.0)), rng }
    }

    /// Any command of a pipeline may be the one.
    fn is_due(&mut self, shared: &Shared) -> bool {
        shared.now() >= self.due && self.rng.random_bool(0.2) && !shared.is_stopping()
    }

    fn pause(&mut self, longest_ms: u64) {
        sleep(Duration::from_millis(self.rng.random_range(0..longest_ms)));
    }
}
