//! A [`Gateway`] and its native client.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tidemark_client::Core;
use tidemark_command::Reply;
use tidemark_dpr::{ClientId, Time};
use tidemark_gateway::{ConnectionId, Gateway, GatewayConfig, Port, Ports, Tag};

use crate::sim::env::{Env, GATEWAY_PORT};
use crate::sim::network::{Arrival, Me, Socket, address};
use crate::sim::players::plain::LONGEST_WAIT_MS;
use crate::sim::players::redis::parse;
use crate::sim::process::{Inbox, Program, Wires};

const SUBSCRIBING: [&str; 2] = ["SUBSCRIBE", "PSUBSCRIBE"];

pub struct GatewayProcess {
    gateway: Gateway,
    core: Core<Tag>,
    wires: Wires,
    ids: BTreeMap<Socket, ConnectionId>,
    /// By id.
    sockets: Vec<Option<Socket>>,
    /// Those that it may close: their clients have closed them, or have subscribed.
    left: BTreeSet<Socket>,
    /// For the connections to the fast and durable ports.
    owed: BTreeMap<Socket, Owed>,
}

/// The replies that a connection waits for. A client could not tell a gateway that is stuck from
/// one that is paused or cut off, so this is checked at the gateway.
#[derive(Debug, Default)]
struct Owed {
    /// A command counts as arriving when its [own wait](own_wait) ends.
    arrivals: VecDeque<Time>,
    last_reply: Time,
    overdue_since: Option<Time>,
    /// Such a command may then ask the workers once more, with a timeout of its own.
    has_another_attempt: bool,
}

impl Owed {
    /// A gateway that wakes from a pause gives an overdue command a quarter of the timeout more.
    fn is_stuck(&mut self, now: Time, op_timeout: Duration) -> bool {
        let limit = op_timeout + Duration::from_millis(LONGEST_WAIT_MS);
        let is_overdue =
            self.arrivals.front().is_some_and(|&came| now > came.max(self.last_reply) + limit);
        if is_overdue && std::mem::take(&mut self.has_another_attempt) {
            self.last_reply = now;
            return false;
        }
        self.overdue_since = is_overdue.then(|| self.overdue_since.unwrap_or(now));
        self.overdue_since.is_some_and(|since| now > since + op_timeout / 3)
    }
}

/// Simulated processes write only whole commands and whole replies.
fn values_in(mut bytes: &[u8]) -> impl Iterator<Item = Reply> {
    std::iter::from_fn(move || (!bytes.is_empty()).then(|| parse(&mut bytes)))
}

/// The words of a command or a published message, if its first is one of these.
fn words_of<'a>(value: &'a Reply, names: &[&str]) -> Option<&'a [Reply]> {
    let Reply::Array(words) = value else { return None };
    let Reply::Bulk(first) = words.first()? else { return None };
    names.iter().any(|name| name.as_bytes() == &first[..]).then_some(words)
}

/// How long a command may wait for data, or for silent workers, before its timeout even starts.
fn own_wait(command: &Reply) -> Option<Duration> {
    const LONGER_THAN_ANY_RUN: Duration = Duration::from_secs(86_400);
    /// A listener gives up on a worker after two seconds, and looks twice a second.
    const LONGEST_CONFIRMATION: Duration = Duration::from_millis(2500);
    let Some([.., Reply::Bulk(timeout)]) = words_of(command, &["BLMOVE"]) else {
        return words_of(command, &SUBSCRIBING).map(|_| LONGEST_CONFIRMATION);
    };
    let seconds = String::from_utf8_lossy(timeout).parse().expect("a timeout is a number");
    Some(if seconds == 0.0 { LONGER_THAN_ANY_RUN } else { Duration::from_secs_f64(seconds) })
}

impl GatewayProcess {
    pub fn new(env: &mut Env, me: Me) -> GatewayProcess {
        let (op_timeout, ports) = (env.shape.op_timeout, Ports::above(GATEWAY_PORT));
        for port in Port::ALL {
            env.network.listen(address(me.host, ports.number(port)), me.pid);
        }
        let mut seeds = env.seeds();
        seeds.sort_by_key(|seed| seed.ip() != address(me.host, 0).ip());
        GatewayProcess {
            gateway: Gateway::new(GatewayConfig {
                op_timeout,
                password: None,
                ports,
                first_client_id: 1,
            }),
            core: Core::new(ClientId(env.dice.wide_bits()), seeds),
            wires: Wires::default(),
            ids: BTreeMap::new(),
            sockets: Vec::new(),
            left: BTreeSet::new(),
            owed: BTreeMap::new(),
        }
    }

    fn admit(&mut self, socket: Socket) -> ConnectionId {
        let free = self.sockets.iter().position(Option::is_none).unwrap_or_else(|| {
            self.sockets.push(None);
            self.sockets.len() - 1
        });
        self.sockets[free] = Some(socket);
        self.ids.insert(socket, ConnectionId(free));
        ConnectionId(free)
    }

    fn answer(&mut self, env: &mut Env) {
        while let Some(id) = self.gateway.poll_changed() {
            let socket = self.sockets[id.0].expect("it has not been removed");
            let unsent = Bytes::copy_from_slice(self.gateway.unsent(id));
            if !unsent.is_empty() {
                if let Some(owed) = self.owed.get_mut(&socket) {
                    let is_reply = |it: &Reply| words_of(it, &["message", "pmessage"]).is_none();
                    for _ in values_in(&unsent).filter(is_reply) {
                        owed.arrivals.pop_front().expect("a gateway answers only what it is asked");
                        owed.last_reply = env.now;
                    }
                }
                self.gateway.handle_sent(id, unsent.len());
                env.send(socket, unsent);
            }
            if self.gateway.is_finished(id) {
                assert!(
                    self.left.remove(&socket),
                    "a gateway closed a connection of its own accord"
                );
                self.gateway.remove(id);
                self.ids.remove(&socket);
                self.sockets[id.0] = None;
                env.close(socket);
            }
        }
    }
}

impl Program for GatewayProcess {
    fn run(&mut self, env: &mut Env, me: Me, inbox: Inbox) -> Option<Time> {
        let (now, mut from_workers) = (env.clock(me), Vec::new());
        for (socket, arrival) in inbox {
            match (arrival, self.ids.get(&socket).copied()) {
                (Arrival::Accepted(_), _) => {
                    let id = self.admit(socket);
                    let number = env.network.local_address(socket).port();
                    let is_dialled =
                        |port: &Port| Ports::above(GATEWAY_PORT).number(*port) == number;
                    let port = Port::ALL.into_iter().find(is_dialled).expect("it listens there");
                    self.gateway.handle_accept(now, &mut self.core, id, address(0, 0), port);
                    self.owed.extend((port != Port::Session).then(|| (socket, Owed::default())));
                }
                (Arrival::Data(bytes), Some(id)) => {
                    if let Some(owed) = self.owed.get_mut(&socket) {
                        for command in values_in(&bytes) {
                            let wait = own_wait(&command);
                            owed.arrivals.push_back(env.now + wait.unwrap_or_default());
                            owed.has_another_attempt = wait.is_some();
                            self.left.extend(words_of(&command, &SUBSCRIBING).map(|_| socket));
                        }
                    }
                    self.gateway.handle_input(id, &bytes);
                }
                (Arrival::Closed, Some(id)) => {
                    self.left.insert(socket);
                    self.owed.remove(&socket);
                    match env.dice.chance(0.5) {
                        true => self.gateway.handle_end(id),
                        false => self.gateway.handle_reset(id),
                    }
                }
                (arrival, None) => from_workers.push((socket, arrival)),
            }
        }
        for event in self.wires.events(self.core.links(), from_workers.into_iter()) {
            self.core.handle_event(now, event);
        }
        self.core.tick(now);
        self.gateway.advance(now, &mut self.core);
        self.answer(env);
        for (socket, owed) in &mut self.owed {
            assert!(
                !owed.is_stuck(env.now, env.shape.op_timeout),
                "a gateway left a connection stuck: {socket:?} on {} at {:?}, with {owed:?}",
                me.host,
                env.now
            );
        }
        self.wires.flush(self.core.links(), env, me);
        let deadlines = [self.core.next_deadline(), self.gateway.next_deadline()];
        env.true_time(me, deadlines.into_iter().flatten().min())
    }
}
