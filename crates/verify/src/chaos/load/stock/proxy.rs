//! Stands between one stock client and the gateways, as a load balancer would, and records.
//!
//! An application cannot say which connection carried a command, or how often it was sent, and the
//! promises depend on both. So each connection's log is written here. A command that the client
//! sends again may run twice, which the checker could not tell from the cluster's own mistakes. So
//! the proxy puts a new operation of the same form in its place, and records why it was sent again.
//! Token commands go through unchanged, since repeating those must be harmless. So does a command
//! that follows `MOVED` or `ASK`, since that says that it did not run.
//!
//! Now and then the proxy breaks a connection itself, at the two worst moments: after a command has
//! run, and before it is delivered, which it then is long after the client has sent it again.

use std::collections::VecDeque;
use std::io::{self, BufReader, Read, Write};
use std::mem::{discriminant, replace, take};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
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

use super::doors::{Door, Doors};
use crate::chaos::load::resp::{
    CLUSTER_FAST, CONNECT_TIMEOUT, outcome, read_value, redirection, write_command,
};
use crate::chaos::load::{Records, Shared};
use crate::history::{Ask, Disconnection, Outcome, SessionKind, SessionLog};

/// The mean time between the breaks that the proxy makes in one connection, for each moment.
const BREAK_EVERY: Duration = Duration::from_secs(4);
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(5)).with_interval(Duration::from_secs(5));
/// What the libraries say by themselves, and `SESSION` commands that are not recorded here.
const PASSED_ON: [&str; 10] =
    ["HELLO", "AUTH", "CLIENT", "INFO", "PING", "QUIT", "COMMAND", "CLUSTER", "ASKING", "SESSION"];

pub struct Proxy<'a> {
    shared: &'a Shared,
    /// Whose it is.
    name: String,
    /// With `Token`, the application keeps the logs.
    pub kind: SessionKind,
    pub is_cluster: bool,
    doors: Doors,
    pub port: u16,
    /// The commands whose replies the application waits for.
    expected: Mutex<HashMap<Vec<String>, Expected>>,
    connections: Mutex<Vec<Arc<Connection>>>,
    pub resent: AtomicU64,
    pub answered_by_workers: AtomicU64,
}

struct Expected {
    ask: Ask,
    latest: Option<Arc<Attempt>>,
}

struct Attempt {
    connection: Arc<Connection>,
    ask: Ask,
    words: Vec<String>,
    sent: Time,
    reply: Mutex<Option<Reply>>,
}

struct Connection {
    client: TcpStream,
    gateway: TcpStream,
    server: SocketAddr,
    opened: Time,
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
    Slots,
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum End {
    Proxy,
    Gateway,
    Client,
    /// The gateway has made the client hang up, to end a halt.
    Dismissal,
}

/// Whether it is the `HALTED` that comes before the invalid RESP which ends a halt.
pub fn is_spare_error(reply: &Reply) -> bool {
    matches!(reply, Reply::Error(it) if it.starts_with("HALTED") && it.ends_with("failed; reconnect"))
}

impl<'a> Proxy<'a> {
    /// `above` is how far the port is above the session port.
    pub fn new(
        shared: &'a Shared,
        library: &str,
        kind: SessionKind,
        above: u16,
    ) -> io::Result<Self> {
        let doors = Doors::default();
        let at_port = |it: &SocketAddr| SocketAddr::new(it.ip(), it.port() + above);
        Ok(Proxy {
            shared,
            name: format!("{library} ({kind:?}, P+{above})"),
            kind,
            is_cluster: above >= CLUSTER_FAST,
            port: doors.port_for(shared.target.gateways.iter().map(at_port).collect())?,
            doors,
            expected: Mutex::default(),
            connections: Mutex::default(),
            resent: AtomicU64::new(0),
            answered_by_workers: AtomicU64::new(0),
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
        thread::scope(|scope| self.serve_fresh_doors(scope, &mut rng));
    }

    fn serve_fresh_doors<'s>(&'s self, scope: &'s Scope<'s, '_>, rng: &mut SmallRng) {
        for Door { listener, servers } in self.doors.take_fresh() {
            let mut rng = SmallRng::from_rng(rng);
            scope.spawn(move || {
                for client in listener.incoming().flatten().take_while(|_| !self.doors.is_closed())
                {
                    // With no server to be had, the client is turned away before it sends a command.
                    let _ = self.connect(scope, client, &servers, &mut rng);
                }
            });
        }
    }

    /// Call it before the client's process ends.
    pub fn close(&self) {
        self.doors.close();
        self.connections.lock().unwrap().iter().for_each(|it| self.end(it, End::Proxy));
    }

    fn connect<'s>(
        &'s self,
        scope: &'s Scope<'s, '_>,
        client: TcpStream,
        servers: &[SocketAddr],
        rng: &mut SmallRng,
    ) -> io::Result<()> {
        let (mut gateways, last_heard) = (servers.to_vec(), self.shared.now());
        gateways.shuffle(rng);
        let dial = |to| Some((to, TcpStream::connect_timeout(&to, CONNECT_TIMEOUT).ok()?));
        let (server, gateway) =
            gateways.into_iter().find_map(dial).ok_or(io::ErrorKind::ConnectionRefused)?;
        [&client, &gateway].into_iter().try_for_each(|stream| stream.set_nodelay(true))?;
        // A gateway that loses power says nothing, and the client's own keepalives end here.
        SockRef::from(&gateway).set_tcp_keepalive(&KEEPALIVE)?;
        let (asked, earlier_logs, end, resent) = Default::default();
        let state = State { asked, log: self.new_log(), earlier_logs, last_heard, end, resent };
        let connection = Arc::new(Connection {
            client,
            gateway,
            server,
            opened: last_heard,
            state: Mutex::new(state),
        });
        self.connections.lock().unwrap().push(connection.clone());
        if self.doors.is_closed() {
            self.end(&connection, End::Proxy);
        }
        let [up, down] = [(); 2].map(|()| Breaks::new(SmallRng::from_rng(rng), last_heard));
        let other = connection.clone();
        scope.spawn(move || self.end(&connection, self.carry_commands(&connection, up)));
        scope.spawn(move || self.end(&other, self.carry_replies(scope, &other, down)));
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
            let asked = match &*words.join(" ").to_uppercase() {
                "SESSION RESET" => Asked::Reset,
                "CLUSTER SLOTS" => Asked::Slots,
                _ => Asked::Other,
            };
            return PASSED_ON.contains(&&*words[0]).then_some(asked);
        };
        // This thread may come to a broken connection's last bytes after the client has sent them again.
        let is_overtaken =
            latest.as_ref().is_some_and(|it| it.connection.opened > connection.opened);
        if is_overtaken && connection.state.lock().unwrap().end.is_some() {
            return None;
        }
        let mut ask = *ask;
        let reply = latest.as_ref().and_then(|earlier| earlier.reply.lock().unwrap().clone());
        if let Some(earlier) =
            latest.as_ref().filter(|_| reply.as_ref().and_then(redirection).is_some())
        {
            (ask, *words) = (earlier.ask, earlier.words.clone());
        } else if let Some(earlier) = latest {
            // A cluster client also sends again what got these, and keeps the connection.
            let is_refused = matches!(reply, Some(Reply::Error(it)) if it.starts_with("TRYAGAIN") || it.starts_with("CLUSTERDOWN"));
            if !(self.is_cluster && is_refused) {
                self.blame(&earlier.connection, End::Client);
                earlier.connection.state.lock().unwrap().resent += 1;
            }
            self.resent.fetch_add(1, Relaxed);
            if self.kind != SessionKind::Token {
                (ask, *words) = self.replacement(ask, take(words));
            }
        }
        let (connection, sent) = (connection.clone(), self.shared.now());
        let (words, reply) = (words.clone(), Mutex::default());
        let attempt = Arc::new(Attempt { connection, ask, words, sent, reply });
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

    fn carry_replies<'s>(
        &'s self,
        scope: &'s Scope<'s, '_>,
        connection: &Connection,
        mut breaks: Breaks,
    ) -> End {
        let (mut input, mut bytes) = (BufReader::new(&connection.gateway), Vec::new());
        loop {
            let start = bytes.len();
            let Ok(reply) = read_value(&mut input, &mut bytes) else { return End::Gateway };
            if is_spare_error(&reply) {
                return self.pass_on_dismissal(connection, bytes.as_slice().chain(input));
            }
            let is_listing =
                matches!(connection.state.lock().unwrap().asked.front(), Some(Asked::Slots));
            if is_listing || redirection(&reply).is_some() {
                let text = String::from_utf8_lossy(&bytes.split_off(start)).into_owned();
                let Ok(text) = self.doors.disguise(&reply, text) else { return End::Proxy };
                bytes.extend(text.bytes());
                self.serve_fresh_doors(scope, &mut breaks.rng);
            }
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
    }

    /// The gateway ends a halt. The library is to hang up when it reads `rest`, which is not RESP.
    fn pass_on_dismissal(&self, connection: &Connection, mut rest: impl Read) -> End {
        let (mut state, now) = (connection.state.lock().unwrap(), self.shared.now());
        if self.kind != SessionKind::Connection {
            state.log.record(now, now, Ask::Info, Outcome::Error("a halt with no session".into()));
        }
        drop(state);
        self.blame(connection, End::Dismissal);
        // Either side's end stops this.
        let _ = io::copy(&mut rest, &mut &connection.client);
        End::Dismissal
    }

    /// Returns whether the reply is to one of the application's commands.
    fn record(&self, connection: &Connection, reply: &Reply) -> bool {
        let (state, now) = (&mut *connection.state.lock().unwrap(), self.shared.now());
        state.last_heard = if state.end.is_none() { now } else { state.last_heard };
        match state.asked.pop_front() {
            Some(Asked::Recorded(attempt)) => {
                *attempt.reply.lock().unwrap() = Some(reply.clone());
                if self.is_cluster && redirection(reply).is_some() {
                    return false;
                }
                self.answered_by_workers.fetch_add(self.is_cluster.into(), Relaxed);
                if self.kind != SessionKind::Token {
                    let outcome = self.judge(&attempt, now, reply);
                    state.log.record(attempt.sent, now, attempt.ask, outcome);
                }
                return true;
            }
            Some(Asked::Reset) => state.earlier_logs.push(replace(&mut state.log, self.new_log())),
            Some(Asked::Slots | Asked::Other) => {}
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
            // A cluster client closes connections as it sees fit, as when another of them breaks.
            let end = state.end.filter(|&(who, _)| !self.is_cluster || who == End::Gateway);
            if let Some((who @ (End::Gateway | End::Client), ended)) = end {
                let what = format!("{} to {}: the {who:?} closed it", self.name, connection.server);
                let State { last_heard, resent, .. } = *state;
                records.disconnections.push(Disconnection {
                    what,
                    last_heard,
                    ended,
                    resent,
                    cluster_port: self.is_cluster.then_some(connection.server),
                });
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
