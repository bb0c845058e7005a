//! A [`Gateway`] and its native client.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use tidemark_client::Core;
use tidemark_dpr::{ClientId, NodeId, Now, Time};
use tidemark_gateway::{ConnectionId, Gateway, GatewayConfig, Home, Port, Ports, Tag};
use tidemark_node::drivers::gateway::hosted::as_host;
use tidemark_node::drivers::gateway::ports_of;
use tidemark_proto::WorkerId;
use tidemark_worker::Worker;

use crate::sim::env::{Env, GATEWAY_PORT, worker_address};
use crate::sim::network::{Arrival, Me, Socket, address};
use crate::sim::players::redis::parse;
use crate::sim::process::{Inbox, Program, Wires};

pub struct GatewayProcess {
    gateway: Gateway,
    /// Of each port that it listens on, and whether that is for cluster clients.
    kinds: BTreeMap<u16, (Port, bool)>,
    core: Core<Tag>,
    wires: Wires,
    ids: BTreeMap<Socket, ConnectionId>,
    /// By id.
    sockets: Vec<Option<Socket>>,
    /// Those that it may close: their clients have, or are subscribers.
    may_close: BTreeSet<Socket>,
    /// For the connections to the fast and durable ports, but for those that wait for data or messages.
    owed: BTreeMap<Socket, Owed>,
    /// When its listeners were last empty.
    accepted_at: Now,
}

/// A reply may take longer than the timeout, since the contract allows a silence of half as much again.
const SLACK: Duration = Duration::from_millis(200);

/// The replies that a connection waits for. A client could not tell a gateway that is stuck from
/// one that is paused or cut off, so this is checked at the gateway, by its own clock.
#[derive(Debug, Default)]
struct Owed {
    arrivals: VecDeque<Time>,
    last_reply: Time,
    overdue_since: Option<Time>,
}

impl Owed {
    /// A gateway that wakes from a pause gives an overdue command a quarter of the timeout more.
    fn is_stuck(&mut self, now: Time, op_timeout: Duration) -> bool {
        let limit = op_timeout + SLACK;
        let is_overdue = |&came: &Time| now > came.max(self.last_reply) + limit;
        let since = self.overdue_since.unwrap_or(now);
        self.overdue_since = self.arrivals.front().is_some_and(is_overdue).then_some(since);
        self.overdue_since.is_some_and(|since| now > since + op_timeout / 3)
    }
}

/// Simulated processes write only whole commands and whole replies.
fn values_in(mut bytes: &[u8]) -> usize {
    std::iter::from_fn(|| (!bytes.is_empty()).then(|| parse(&mut bytes))).count()
}

impl GatewayProcess {
    pub fn new(env: &mut Env, me: Me) -> GatewayProcess {
        let mut seeds = env.seeds();
        seeds.sort_by_key(|seed| seed.ip() != address(me.host, 0).ip());
        let ports = ports_of(Ports::above(GATEWAY_PORT)).collect();
        let mut process = GatewayProcess::listening(env, me, seeds, ports);
        if env.shape.has_path_checks {
            process.core.check_paths_from(NodeId(me.host as u16));
        }
        process
    }

    /// One for a worker's process, which gives it its turns.
    pub fn hosted(env: &mut Env, me: Me, worker: WorkerId) -> GatewayProcess {
        let own = worker_address(worker);
        let ports = Port::PLAIN.map(|port| (port.at_worker(own).port(), (port, true)));
        let mut process = GatewayProcess::listening(env, me, vec![own], ports.into());
        process.gateway = process.gateway.hosted(Home::new(worker, own), &mut process.core);
        process
    }

    fn listening(
        env: &mut Env,
        me: Me,
        seeds: Vec<SocketAddr>,
        kinds: BTreeMap<u16, (Port, bool)>,
    ) -> GatewayProcess {
        let (op_timeout, ports) = (env.shape.op_timeout, Ports::above(GATEWAY_PORT));
        kinds.keys().for_each(|&port| env.network.listen(address(me.host, port), me.pid));
        let mut core = Core::new(ClientId(env.dice.wide_bits()), seeds);
        core.report_broken_links();
        GatewayProcess {
            kinds,
            gateway: Gateway::new(GatewayConfig {
                op_timeout,
                password: None,
                ports,
                first_client_id: 1,
            }),
            core,
            wires: Wires::default(),
            ids: BTreeMap::new(),
            sockets: Vec::new(),
            may_close: BTreeSet::new(),
            owed: BTreeMap::new(),
            accepted_at: env.clock(me),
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

    fn answer(&mut self, env: &mut Env, now: Time) {
        while let Some(id) = self.gateway.poll_changed() {
            let socket = self.sockets[id.0].expect("it has not been removed");
            let unsent = Bytes::copy_from_slice(self.gateway.unsent(id));
            if !unsent.is_empty() {
                if let Some(owed) = self.owed.get_mut(&socket) {
                    owed.arrivals.drain(..values_in(&unsent));
                    owed.last_reply = now;
                }
                self.gateway.handle_sent(id, unsent.len());
                env.send(socket, unsent);
            }
            if self.gateway.is_finished(id) {
                assert!(
                    self.may_close.remove(&socket),
                    "a gateway closed a connection of its own accord"
                );
                self.gateway.remove(&mut self.core, id);
                self.ids.remove(&socket);
                self.sockets[id.0] = None;
                env.close(socket);
            }
        }
    }

    /// Whether something that has come to its worker's process is for it.
    pub fn takes(&self, env: &Env, socket: Socket, arrival: &Arrival) -> bool {
        let port = || env.network.local_address(socket).port();
        self.ids.contains_key(&socket)
            || self.wires.has(socket)
            || matches!(arrival, Arrival::Accepted(_)) && self.kinds.contains_key(&port())
    }

    pub fn advance_in(&mut self, now: Now, worker: &mut Worker) {
        self.gateway.advance_in(now, &mut self.core, &mut as_host(worker));
    }

    pub fn has_news(&mut self, worker: &mut Worker) -> bool {
        self.gateway.has_news(&mut self.core, &mut as_host(worker))
    }

    pub fn receive(&mut self, env: &mut Env, me: Me, inbox: Inbox) {
        let (now, mut from_workers) = (env.clock(me), Vec::new());
        let absence = now.since(std::mem::replace(&mut self.accepted_at, now));
        // Other runs keep the stories that their seeds told before.
        let waited = if env.late_starts.is_on { absence } else { Duration::ZERO };
        for (socket, arrival) in inbox {
            match (arrival, self.ids.get(&socket).copied()) {
                (Arrival::Accepted(_), _) => {
                    let id = self.admit(socket);
                    let (port, is_cluster) = self.kinds[&env.network.local_address(socket).port()];
                    self.gateway.handle_accept(
                        now,
                        &mut self.core,
                        id,
                        address(0, 0),
                        port,
                        waited,
                    );
                    if is_cluster {
                        self.gateway.speak_cluster(id, env.network.local_address(socket));
                    }
                    self.owed.extend((port != Port::Session).then(|| (socket, Owed::default())));
                }
                (Arrival::Data(bytes), Some(id)) => {
                    let has = |word: &[u8]| {
                        (env.shape.extras.has_queues || env.late_starts.is_on)
                            && bytes.windows(word.len()).any(|it| it == word)
                    };
                    self.may_close.extend(has(b"SUBSCRIBE").then_some(socket));
                    if has(b"SUBSCRIBE") || has(b"BLMOVE") || has(b"BLPOP\r\n$7\r\nnothing") {
                        self.owed.remove(&socket);
                    }
                    if let Some(owed) = self.owed.get_mut(&socket) {
                        owed.arrivals.extend(std::iter::repeat_n(now.time, values_in(&bytes)));
                    }
                    self.gateway.handle_input(id, &bytes);
                }
                (Arrival::Closed, Some(id)) => {
                    self.may_close.insert(socket);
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
    }

    /// Returns when it wants its next turn.
    pub fn send(&mut self, env: &mut Env, me: Me) -> Option<Time> {
        let now = env.clock(me);
        self.answer(env, now.time);
        for (socket, owed) in &mut self.owed {
            assert!(
                !owed.is_stuck(now.time, env.shape.op_timeout),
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

impl Program for GatewayProcess {
    fn run(&mut self, env: &mut Env, me: Me, inbox: Inbox) -> Option<Time> {
        self.receive(env, me, inbox);
        self.gateway.advance(env.clock(me), &mut self.core);
        self.send(env, me)
    }
}
