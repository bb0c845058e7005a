//! A Redis client that pipelines plain commands on the fast or the durable port.
//!
//! Plain commands have no session, so they are recorded as the sessions that they amount to.
//!
//! - Each is a session of one operation, which is told nothing of any rollback.
//! - On the fast port, a wait that gives 1 tells those of the earlier writes that they are committed.
//! - On the durable port, a connection's results from one shard are one session, since they keep
//!   their order. Each is told at once that it is committed.

use std::collections::{BTreeMap, VecDeque};

use tidemark_dpr::probe::reached;
use tidemark_dpr::{ShardId, Time};
use tidemark_server::gateway::Port;
use tidemark_store::Reply;

use super::redis::{GRACE, interpret, is_queueing, parse, render, render_as};
use crate::history::{Ask, OpId, Outcome, SessionKind, SessionLog};
use crate::sim::env::Env;
use crate::sim::network::{Arrival, Me, Socket};
use crate::sim::process::{Inbox, Program};

/// It sends no more while this many commands are unanswered.
const MAX_UNANSWERED: usize = 12;

pub struct PlainClient {
    port: Port,
    socket: Option<Socket>,
    /// Oldest first. `None` is a wait.
    asked: VecDeque<(Time, Option<OpId>)>,
    /// When it next sends, until the run settles.
    due: Option<Time>,
    /// When it gives up on the oldest command.
    patience: Time,
    /// The logs of this connection's writes on the fast port that no wait has settled.
    unwaited: Vec<usize>,
    /// By shard, the log of this connection's results on the durable port, and how many it has.
    results: BTreeMap<ShardId, (usize, u64)>,
}

impl PlainClient {
    pub fn new(env: &mut Env, port: Port) -> PlainClient {
        let (socket, asked, unwaited, results) = Default::default();
        let due = Some(env.now + env.dice.millis(1..50));
        PlainClient { port, socket, asked, due, patience: Time(0), unwaited, results }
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
            self.patience = env.now + env.shape.op_timeout + GRACE;
        }
        let shards: Vec<_> = ShardId::all(env.shape.settings.shards).collect();
        let (mut bytes, mut shard) = (String::new(), env.dice.pick(&shards));
        for _ in 0..env.dice.pick(&[1, 1, 2, 6]) {
            let op = env.history.workload.draw(shard);
            bytes += &render_as("", &env.history.workload.command(op));
            self.asked.push_back((env.now, Some(op)));
            if env.dice.chance(0.4) {
                shard = env.dice.pick(&shards);
            }
        }
        if env.dice.chance(0.2) {
            bytes += &render(&format!("SESSION WAIT {}", env.dice.pick(&[0, 20, 200])));
            self.asked.push_back((env.now, None));
        }
        let socket = *self.socket.get_or_insert_with(|| env.connect_to_gateway(me, self.port));
        env.send(socket, bytes.into());
    }

    fn receive(&mut self, env: &mut Env, reply: Reply) {
        let &(sent, op) = self.asked.front().expect("a gateway answers only what it is asked");
        if op.is_some_and(|op| is_queueing(&env.history.workload, op, &reply)) {
            return;
        }
        self.asked.pop_front();
        self.patience = env.now + env.shape.op_timeout + GRACE;
        let is_timeout =
            |error: &str| ["TRYAGAIN", "INDOUBT"].iter().any(|it| error.starts_with(it));
        if matches!(&reply, Reply::Error(error) if is_timeout(error)) {
            assert!(env.now - sent >= env.shape.op_timeout, "{reply:?} came before the timeout");
        }
        let Some(op) = op else { return self.hear_wait(env, sent, reply) };
        let (outcome, _) = interpret(&env.history.workload, Ask::Do(op), reply, false);
        let is_allowed = matches!(outcome, Outcome::Value(_) | Outcome::NotRun | Outcome::Unknown);
        assert!(is_allowed, "a plain command got {outcome}");
        self.record(env, sent, op, outcome);
    }

    fn record(&mut self, env: &mut Env, sent: Time, op: OpId, outcome: Outcome) {
        tracing::debug!("{:?}: {op:?} -> {outcome}", self.port);
        let sessions = &mut env.history.sessions;
        let mut new_log = || {
            sessions.push(SessionLog { is_over: true, ..SessionLog::new(SessionKind::Plain) });
            sessions.len() - 1
        };
        let has_result = matches!(outcome, Outcome::Value(_));
        if has_result && self.port == Port::Durable {
            let (log, committed) = self.results.entry(op.shard).or_insert_with(|| (new_log(), 0));
            *committed += 1;
            sessions[*log].record(sent, env.now, Ask::Do(op), outcome);
            sessions[*log].record(sent, env.now, Ask::Info, progress(*committed));
        } else {
            let log = new_log();
            sessions[log].record(sent, env.now, Ask::Do(op), outcome);
            let is_write = env.history.workload.action(op).is_write();
            self.unwaited.extend((has_result && is_write).then_some(log));
        }
    }

    fn hear_wait(&mut self, env: &mut Env, sent: Time, reply: Reply) {
        match reply {
            Reply::Int(1) => {
                for log in self.unwaited.drain(..) {
                    env.history.sessions[log].record(sent, env.now, Ask::Info, progress(1));
                }
            }
            Reply::Error(error) if error.starts_with("TRYAGAIN") => {}
            _ if self.unwaited.is_empty() && self.port == Port::Durable => {
                panic!("a wait with nothing to wait for gave {reply:?}")
            }
            Reply::Int(0) => {}
            // It does not say which were lost.
            Reply::Error(error) if error.starts_with("ROLLBACK worldline=") => {
                reached("player: a wait is told of a lost write");
                self.unwaited.clear();
            }
            _ => panic!("a wait gave {reply:?}"),
        }
    }

    fn hang_up(&mut self, env: &mut Env) {
        self.socket.take().inspect(|&socket| env.close(socket));
        for (sent, op) in std::mem::take(&mut self.asked) {
            op.inspect(|&op| self.record(env, sent, op, Outcome::Unknown));
        }
        (self.unwaited, self.results) = Default::default();
    }
}

fn progress(committed: u64) -> Outcome {
    Outcome::Progress { committed, issued: None }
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
        if !self.asked.is_empty() && self.patience <= env.now {
            self.hang_up(env);
        }
        self.play(env, me);
        let patience = self.asked.front().map(|_| self.patience);
        self.due.into_iter().chain(patience).min()
    }
}
