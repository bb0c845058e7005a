//! A Redis client that pipelines plain commands on the fast or the durable port.
//!
//! Now and then it joins two `GET`s or `SET`s for different shards into an `MGET` or `MSET`. They are
//! recorded as two operations, since such a command is atomic for each slot only.

use std::collections::VecDeque;

use tidemark_command::Reply;
use tidemark_dpr::probe::reached;
use tidemark_dpr::{ShardId, Time};
use tidemark_gateway::Port;

use super::redis::{GRACE, interpret, is_queueing, parse, render, render_as};
use crate::history::{Ask, OpId, Outcome, SessionKind, SessionLog};
use crate::sim::env::Env;
use crate::sim::network::{Arrival, Me, Socket};
use crate::sim::process::{Inbox, Program};

/// It sends no more while this many commands are unanswered.
const MAX_UNANSWERED: usize = 12;

pub struct PlainClient {
    port: Port,
    /// Its commands reach many connections, so it sends no wait, and none for two slots.
    is_for_cluster: bool,
    socket: Option<Socket>,
    /// The connection's place in the history.
    log: usize,
    /// Oldest first. A command with no operations is a wait.
    asked: VecDeque<(Time, Vec<OpId>)>,
    /// A `GET` and a `SET`, each put by until there is another to join it with.
    unjoined: [Option<OpId>; 2],
    /// When it next sends, until the run settles.
    due: Option<Time>,
    /// When it gives up on the oldest command.
    timeout: Time,
}

impl PlainClient {
    pub fn new(env: &mut Env, port: Port) -> PlainClient {
        let (socket, log, asked, unjoined) = Default::default();
        let due = Some(env.now + env.dice.millis(1..50));
        let (is_for_cluster, timeout) = (false, Time(0));
        PlainClient { port, is_for_cluster, socket, log, asked, unjoined, due, timeout }
    }

    pub fn for_cluster(env: &mut Env, port: Port) -> PlainClient {
        PlainClient { is_for_cluster: true, ..PlainClient::new(env, port) }
    }

    /// Sends only these operations, at once, to the gateway at this address.
    #[cfg(test)]
    pub fn sending(
        env: &mut Env,
        me: Me,
        port: Port,
        to: std::net::SocketAddr,
        ops: &[OpId],
    ) -> PlainClient {
        let mut client = PlainClient { due: None, ..PlainClient::new(env, port) };
        let socket = env.connect(me, to);
        client.begin_log(env, socket);
        client.timeout = env.now + env.shape.op_timeout + GRACE;
        let commands = ops.iter().map(|&op| render_as("", &env.history.workload.command(op)));
        env.send(socket, commands.collect::<String>().into());
        client.asked.extend(ops.iter().map(|&op| (env.now, vec![op])));
        client
    }

    fn play(&mut self, env: &mut Env, me: Me) {
        if self.due.take_if(|due| *due <= env.now).is_none() || env.is_settling {
            return;
        }
        self.due = Some(env.now + 3 * env.dice.micros(200..env.shape.max_think_us));
        if self.asked.len() >= MAX_UNANSWERED {
            return;
        }
        if self.asked.is_empty() {
            self.timeout = env.now + env.shape.op_timeout + GRACE;
        }
        let shards: Vec<_> = ShardId::all(env.shape.settings.shards).collect();
        let (mut bytes, mut shard) = (String::new(), env.dice.pick(&shards));
        for _ in 0..env.dice.pick(&[1, 1, 2, 6]) {
            let is_chain = env.wants_chain() && env.dice.chance(0.3);
            let workload = &env.history.workload;
            let op = if is_chain { workload.draw_chain() } else { workload.draw(shard) };
            bytes += &self.ask(env, op);
            if env.dice.chance(0.4) {
                shard = env.dice.pick(&shards);
            }
        }
        let may_wait = !self.is_for_cluster && (self.socket.is_some() || !bytes.is_empty());
        if env.dice.chance(0.2) && may_wait {
            bytes += &render(&match env.dice.pick(&[0, 20, 200]) {
                ms if ms > 0 && env.dice.chance(0.5) => format!("WAITAOF 1 0 {ms}"),
                ms => format!("SESSION WAIT {ms}"),
            });
            self.asked.push_back((env.now, Vec::new()));
        }
        if !bytes.is_empty() {
            let socket = self.socket.unwrap_or_else(|| {
                let socket = env.connect_to_gateway(me, self.port);
                self.begin_log(env, socket)
            });
            env.send(socket, bytes.into());
        }
    }

    /// Returns what to send for an operation, which is nothing if it is put by.
    fn ask(&mut self, env: &mut Env, op: OpId) -> String {
        let words = env.history.workload.command(op);
        let unjoined = match (&*words.0[0], words.0.len()) {
            _ if self.is_for_cluster => None,
            ("GET", 2) if env.dice.chance(0.5) => Some(&mut self.unjoined[0]),
            ("SET", 3) => Some(&mut self.unjoined[1]),
            _ => None,
        };
        let (ops, bytes) = match unjoined {
            Some(unjoined @ None) => {
                *unjoined = Some(op);
                return String::new();
            }
            Some(unjoined) if unjoined.is_some_and(|other| other.shard != op.shard) => {
                reached("player: sends a plain command for two shards");
                let other = unjoined.take().expect("it is some");
                let rest = env.history.workload.command(other).0[1..].join(" ");
                (vec![op, other], render(&format!("M{words} {rest}")))
            }
            _ => (vec![op], render_as("", &words)),
        };
        self.asked.push_back((env.now, ops));
        bytes
    }

    fn begin_log(&mut self, env: &mut Env, socket: Socket) -> Socket {
        let kind =
            if self.port == Port::Durable { SessionKind::Durable } else { SessionKind::Fast };
        self.log = env.history.sessions.len();
        env.history.sessions.push(SessionLog::new(kind));
        *self.socket.insert(socket)
    }

    fn receive(&mut self, env: &mut Env, reply: Reply) {
        let (_, ops) = self.asked.front().expect("a gateway answers only what it is asked");
        if ops.first().is_some_and(|&op| is_queueing(&env.history.workload, op, &reply)) {
            return;
        }
        let (sent, ops) = self.asked.pop_front().expect("it has a front");
        self.timeout = env.now + env.shape.op_timeout + GRACE;
        let is_timeout =
            |error: &str| ["TRYAGAIN", "INDOUBT"].iter().any(|it| error.starts_with(it));
        let is_early = env.now - sent < env.shape.op_timeout
            && env.machines.iter().all(|it| it.gateway_jumped_at < Some(sent));
        // A write that ran in part gets `INDOUBT` as soon as the other part is refused for memory.
        if matches!(&reply, Reply::Error(error) if is_timeout(error)) && is_early {
            assert!(ops.len() > 1 && env.shape.has_memory_limits, "{reply:?} before the timeout");
        }
        if ops.is_empty() {
            let outcome = match reply {
                Reply::Error(it) if it.starts_with("ERR the fast ports") => Outcome::WaitRefused,
                Reply::Array(mut both) if both.len() == 2 => read(env, Ask::Info, both.remove(0)),
                reply => read(env, Ask::Info, reply),
            };
            return self.record(env, sent, Ask::Info, outcome);
        }
        let replies = match reply {
            Reply::Array(values) if ops.len() > 1 && values.len() == ops.len() => values,
            reply => vec![reply; ops.len()],
        };
        for (op, reply) in ops.into_iter().zip(replies) {
            let outcome = read(env, Ask::Do(op), reply);
            self.record(env, sent, Ask::Do(op), outcome);
        }
    }

    fn record(&self, env: &mut Env, sent: Time, ask: Ask, outcome: Outcome) {
        tracing::debug!("{:?} {}: {ask:?} -> {outcome}", self.port, self.log);
        env.history.sessions[self.log].record(sent, env.now, ask, outcome);
    }

    fn hang_up(&mut self, env: &mut Env) {
        self.socket.take().inspect(|&socket| env.close(socket));
        for (sent, ops) in std::mem::take(&mut self.asked) {
            ops.into_iter().for_each(|op| self.record(env, sent, Ask::Do(op), Outcome::Unknown));
        }
    }
}

fn read(env: &Env, ask: Ask, reply: Reply) -> Outcome {
    match reply {
        // This client makes no other attempt.
        Reply::Error(error) if error.starts_with("INDOUBT this attempt failed") => Outcome::NotRun,
        reply => interpret(&env.history.workload, ask, reply, false).0,
    }
}

impl Program for PlainClient {
    fn is_done(&self) -> bool {
        self.due.is_none() && self.asked.is_empty()
    }

    fn run(&mut self, env: &mut Env, me: Me, inbox: Inbox) -> Option<Time> {
        for (socket, arrival) in inbox {
            match arrival {
                _ if self.socket != Some(socket) => {}
                Arrival::Data(bytes) => {
                    let mut bytes = &bytes[..];
                    while !bytes.is_empty() {
                        self.receive(env, parse(&mut bytes));
                    }
                }
                _ => self.hang_up(env),
            }
        }
        if !self.asked.is_empty() && self.timeout <= env.now {
            self.hang_up(env);
        }
        self.play(env, me);
        let timeout = self.asked.front().map(|_| self.timeout);
        self.due.into_iter().chain(timeout).min()
    }
}
