//! Sessions that are tokens, sending each request to a different gateway, or by way of its cluster
//! port to a worker. Besides the doubt that
//! faults bring they make their own: they ignore replies, and let attempts arrive long overdue.
//!
//! Through a stock client, it is the library that picks the connection and decides when to give up.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::thread::sleep;
use std::time::{Duration, Instant};

use hashbrown::HashMap;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use tidemark_command::Reply;
use tidemark_dpr::{Time, WorldLine};

use super::resp::{
    CLUSTER_DURABLE, CLUSTER_FAST, CONNECT_TIMEOUT, Redis, TIMEOUT, outcome, redirection,
    session_command, value,
};
use super::stock::Client;
use super::{Habit, Shared};
use crate::history::{Ask, Event, OpId, Outcome, SessionKind, SessionLog};

/// Attempts kept to be sent again later, and connections left to a request that was given up.
const MAX_OVERDUE: usize = 8;
/// An impatient request is retried elsewhere while it still waits in a paused gateway.
const IMPATIENCE: Duration = Duration::from_millis(300);
/// How long to avoid a server that could not be reached or did not answer.
const SHUN: Duration = Duration::from_secs(1);
/// A machine that loses power closes nothing. Its connections must fail while that is still an excuse.
const MAX_IDLE: Duration = Duration::from_secs(4);

pub fn run(shared: &Shared, rng: SmallRng, stock: Option<Client>) -> Vec<SessionLog> {
    let (servers, abandoned) = Default::default();
    let mut pool = Pool { shared, rng, stock, servers, abandoned };
    let mut logs = Vec::new();
    while !shared.is_stopping() {
        let (began, Ok(Reply::Bulk(token))) = pool.call(session_command(["NEW"]), IMPATIENCE)
        else {
            sleep(Duration::from_millis(20));
            continue;
        };
        let mut player = Player {
            habit: Habit::new(&mut pool.rng, shared.workload.shards()),
            pool: &mut pool,
            token: String::from_utf8_lossy(&token).into(),
            log: SessionLog { began, ..SessionLog::new(SessionKind::Token) },
            told: None,
            overdue: VecDeque::new(),
            issued: 0,
            committed: 0,
        };
        player.play();
        logs.push(player.log);
    }
    logs
}

struct Pool<'a> {
    shared: &'a Shared,
    rng: SmallRng,
    stock: Option<Client<'a>>,
    /// An idle connection to each, and the time from which the server may be used.
    servers: HashMap<SocketAddr, (Option<Redis>, Instant)>,
    abandoned: VecDeque<Redis>,
}

impl Pool<'_> {
    /// Returns when the command was sent, and its reply or the reason that there is none.
    fn call(&mut self, command: Vec<String>, timeout: Duration) -> (Time, Result<Reply, Outcome>) {
        if let Some(client) = self.stock {
            return (self.shared.now(), client.call_one(command).ok_or(Outcome::Unknown));
        }
        let mut owner = None;
        while !self.shared.has_given_up() {
            let server = owner.take().unwrap_or_else(|| self.draw_server());
            let Some(redis) = self.take(server) else {
                sleep(Duration::from_millis(1));
                continue;
            };
            let (sent, reply) = self.exchange((server, redis), &command, timeout);
            owner = reply.as_ref().ok().and_then(redirection);
            if owner.is_none() {
                return (sent, reply);
            }
        }
        (self.shared.now(), Err(Outcome::Unknown))
    }

    fn exchange(
        &mut self,
        (server, mut redis): (SocketAddr, Redis),
        command: &Vec<String>,
        timeout: Duration,
    ) -> (Time, Result<Reply, Outcome>) {
        let (idle, usable_at) = self.servers.get_mut(&server).expect("it was taken from there");
        let sent = self.shared.now();
        let reply = redis.send(std::slice::from_ref(command)).and_then(|()| redis.receive(timeout));
        if reply.is_ok() {
            (*idle, *usable_at) = (Some(redis), Instant::now());
        } else {
            if timeout >= IMPATIENCE {
                *usable_at = Instant::now() + SHUN;
            }
            self.abandoned.push_front(redis);
            self.abandoned.truncate(MAX_OVERDUE);
        }
        let silence = if timeout < TIMEOUT { Outcome::Dropped } else { Outcome::Unknown };
        (sent, reply.map_err(|_| silence))
    }

    /// Half of the requests start at a cluster port, or at a worker that one has named.
    fn draw_server(&mut self) -> SocketAddr {
        let target = &self.shared.target;
        let mut server = *target.gateways.choose(&mut self.rng).expect("there is a gateway");
        if target.has_plain_ports && self.rng.random_bool(0.5) {
            let known: Vec<_> = self.servers.keys().copied().collect();
            let above = if self.rng.random_bool(0.8) { CLUSTER_FAST } else { CLUSTER_DURABLE };
            server.set_port(server.port() + above);
            server = *known
                .choose(&mut self.rng)
                .filter(|_| self.rng.random_bool(0.5))
                .unwrap_or(&server);
        }
        server
    }

    fn take(&mut self, server: SocketAddr) -> Option<Redis> {
        let (idle, usable_at) = self.servers.entry(server).or_insert((None, Instant::now()));
        if Instant::now() < *usable_at {
            return None;
        }
        let connect = || {
            let mut redis =
                Redis::connect(server, self.shared.target.security.password.as_deref())?;
            // The others have their commands forwarded.
            if self.rng.random_bool(0.5) {
                redis.send(&[vec!["TIDEMARK".into(), "REDIRECT".into()]])?;
                redis.receive(CONNECT_TIMEOUT)?;
            }
            std::io::Result::Ok(redis)
        };
        let is_fresh = usable_at.elapsed() < MAX_IDLE;
        let redis =
            idle.take().filter(|redis| is_fresh && !redis.is_closed()).map_or_else(connect, Ok);
        redis.inspect_err(|_| *usable_at = Instant::now() + SHUN).ok()
    }
}

struct Player<'a, 'b> {
    pool: &'a mut Pool<'b>,
    habit: Habit,
    token: String,
    log: SessionLog,
    told: Option<WorldLine>,
    /// First attempts at operations that have since been retried.
    overdue: VecDeque<(OpId, Vec<String>)>,
    issued: u64,
    committed: u64,
}

impl Player<'_, '_> {
    fn play(&mut self) {
        let shared = self.pool.shared;
        while !self.log.is_over && !shared.is_stopping() && !self.pool.rng.random_bool(0.0005) {
            match (self.told, self.pool.rng.random_range(0..200)) {
                (Some(worldline), ..100) => self.acknowledge(worldline),
                (_, 100..115) => drop(self.ask(Ask::Info, &["INFO"], &[])),
                (_, 115) => self.wait(),
                (_, 116..120) => self.send_overdue(),
                (_, dice) => self.operate(dice),
            }
            sleep(shared.think(&mut self.pool.rng, shared.mix.gateway_sessions / 2, 1, 0.1));
        }
        while !self.log.is_over && self.committed < self.issued && !shared.has_given_up() {
            self.wait();
        }
        while !self.overdue.is_empty() && !shared.has_given_up() {
            self.send_overdue();
        }
    }

    fn operate(&mut self, dice: u32) {
        let shared = self.pool.shared;
        let (rng, workload) = (&mut self.pool.rng, &shared.workload);
        let chain = if self.pool.stock.is_none() { shared.draw_chain(rng) } else { None };
        let op = chain.unwrap_or_else(|| workload.draw(self.habit.shard(rng, workload.shards())));
        let words = shared.workload.command(op).0;
        let first = self.command(&["DO"], &words);
        let (began, outcome) = match dice {
            // The reply comes, but the application acts as if it had not.
            120 | 121 => {
                let (event, _) = self.attempt(Ask::Stray(op), first.clone(), TIMEOUT);
                self.log.record(event.sent, event.replied, Ask::Do(op), Outcome::Dropped);
                self.log.events.push(event);
                (None, Outcome::Dropped)
            }
            // The retry races the first attempt.
            122 => {
                let hurry = Duration::from_micros(1);
                (Some(self.attempt(Ask::Stray(op), first.clone(), hurry).0.sent), Outcome::Dropped)
            }
            // The first attempt is held up until after the retry.
            123 => (Some(shared.now()), Outcome::Dropped),
            _ => (None, self.ask(Ask::Do(op), &["DO"], &words)),
        };
        if let Some(sent) = began {
            self.log.record(sent, shared.now(), Ask::Do(op), Outcome::Dropped);
        }
        let is_in_doubt = |outcome| matches!(outcome, Outcome::Unknown | Outcome::Dropped);
        if is_in_doubt(outcome) {
            while is_in_doubt(self.ask(Ask::Retry(op), &["RETRY"], &words))
                && !shared.has_given_up()
            {}
            self.overdue.push_front((op, first));
            self.overdue.truncate(MAX_OVERDUE);
        }
    }

    fn send_overdue(&mut self) {
        let index = self.pool.rng.random_range(0..self.overdue.len().max(1));
        if let Some((op, command)) = self.overdue.remove(index) {
            let (event, _) = self.attempt(Ask::Stray(op), command, TIMEOUT);
            self.log.events.push(event);
        }
    }

    fn wait(&mut self) {
        self.ask(Ask::Info, &["WAIT", "2000"], &[]);
    }

    /// Repeats it until it is answered, and now and then once more.
    fn acknowledge(&mut self, worldline: WorldLine) {
        let shared = self.pool.shared;
        while (self.told.is_some() || self.pool.rng.random_bool(0.2))
            && !(self.log.is_over || shared.has_given_up())
        {
            self.ask(Ask::Ack(worldline), &["ACK", &worldline.to_string()], &[]);
        }
    }

    /// Makes a request whose answer counts.
    fn ask(&mut self, ask: Ask, before_token: &[&str], after_token: &[String]) -> Outcome {
        let timeout = if self.pool.rng.random_bool(0.3) { IMPATIENCE } else { TIMEOUT };
        let (event, token) = self.attempt(ask, self.command(before_token, after_token), timeout);
        if let Some(token) = token {
            self.token = token;
        }
        let outcome = event.outcome.clone();
        self.log.events.push(event);
        match outcome {
            Outcome::Value(_) => self.issued += 1,
            Outcome::Progress { committed, .. } => self.committed = committed,
            Outcome::Rollback(loss) => {
                (self.told, self.issued, self.committed) =
                    (Some(loss.worldline), loss.kept, loss.kept);
            }
            Outcome::Acked => self.told = None,
            Outcome::Expired | Outcome::Error(_) => self.log.is_over = true,
            _ => {}
        }
        outcome
    }

    fn command(&self, before_token: &[&str], after_token: &[String]) -> Vec<String> {
        let after_token = after_token.iter().map(String::as_str);
        session_command(before_token.iter().copied().chain([&*self.token]).chain(after_token))
    }

    /// Returns what happened, and the next token if the reply had one.
    fn attempt(
        &mut self,
        ask: Ask,
        command: Vec<String>,
        timeout: Duration,
    ) -> (Event, Option<String>) {
        let (sent, reply) = self.pool.call(command, timeout);
        let replied = self.pool.shared.now();
        let (token, outcome) = match (ask, &reply) {
            (_, Err(silence)) => (None, silence.clone()),
            (Ask::Ack(_), Ok(reply @ Reply::Bulk(token))) => (Some(token), outcome(ask, reply)),
            (Ask::Info, Ok(reply)) | (_, Ok(reply @ Reply::Error(_))) => {
                (None, outcome(ask, reply))
            }
            (_, Ok(reply)) => match reply {
                Reply::Array(pair) if pair.len() == 2 => match &pair[0] {
                    Reply::Bulk(token) => {
                        (Some(token), value(&self.pool.shared.workload, ask, &pair[1]))
                    }
                    other => (None, Outcome::Error(format!("not a token: {other:?}").into())),
                },
                _ => (None, Outcome::Error(format!("no token: {reply:?}").into())),
            },
        };
        let token = token.map(|token| String::from_utf8_lossy(token).into());
        (Event { sent, replied, ask, outcome }, token)
    }
}
