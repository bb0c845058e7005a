//! Sessions that are connections. They pipeline, and sometimes hang up without waiting. One that is
//! halted goes on asking for a while, and then gives its connection to a new session.

use std::io;
use std::net::SocketAddr;
use std::thread::sleep;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use tidemark_command::Reply;
use tidemark_dpr::WorldLine;

use super::resp::{CONNECT_TIMEOUT, Redis, TIMEOUT, outcome, session_command, value};
use super::{Habit, Shared};
use crate::history::{Ask, Outcome, SessionKind, SessionLog};

const MAX_PIPELINE: usize = 16;

pub fn run(shared: &Shared, mut rng: SmallRng) -> Vec<SessionLog> {
    let (mut logs, mut reused) = (Vec::new(), None);
    while !shared.is_stopping() {
        let gateway = *shared.target.gateways.choose(&mut rng).expect("there is a gateway");
        let password = shared.target.security.password.as_deref();
        let Ok(redis) = reused.take().map_or_else(|| begin(gateway, password), Ok) else {
            sleep(Duration::from_millis(20));
            continue;
        };
        let habit = Habit::new(&mut rng, shared.workload.shards());
        let log = SessionLog::new(SessionKind::Connection);
        let (told, issued, committed, is_halted) = Default::default();
        let mut player = Player { shared, redis, habit, log, told, issued, committed, is_halted };
        player.play(&mut rng);
        if player.is_halted && player.reset() {
            reused = Some(player.redis);
        }
        logs.push(player.log);
    }
    logs
}

/// A connection that is answered from memory.
fn begin(gateway: SocketAddr, password: Option<&str>) -> io::Result<Redis> {
    let mut redis = Redis::connect(gateway, password)?;
    redis.send(&[session_command(["BEGIN"])])?;
    redis.receive(CONNECT_TIMEOUT)?;
    Ok(redis)
}

struct Player<'a> {
    shared: &'a Shared,
    redis: Redis,
    habit: Habit,
    log: SessionLog,
    told: Option<WorldLine>,
    issued: u64,
    committed: u64,
    /// An operation has failed, and the connection is still open.
    is_halted: bool,
}

impl Player<'_> {
    fn play(&mut self, rng: &mut SmallRng) {
        let shared = self.shared;
        while !self.log.is_over && !shared.is_stopping() {
            let was_halted = self.is_halted;
            let batch = match self.told {
                Some(worldline) if rng.random_bool(0.5) => vec![ack(worldline)],
                _ if rng.random_bool(0.02) => vec![wait()],
                _ => (0..rng.random_range(1..=MAX_PIPELINE)).map(|_| self.draw(rng)).collect(),
            };
            let operations = batch.len();
            self.exchange(batch, rng.random_bool(0.003));
            self.log.is_over |= was_halted && rng.random_bool(0.5);
            sleep(shared.think(rng, shared.mix.gateway_sessions / 2, operations, 0.15));
        }
        self.log.is_over |= self.is_halted;
        while !self.log.is_over && self.committed < self.issued && !shared.has_given_up() {
            self.exchange(vec![self.told.map_or_else(wait, ack)], false);
        }
    }

    fn reset(&mut self) -> bool {
        let sent = self.shared.now();
        let asked = self.redis.send(&[session_command(["RESET"])]);
        let Ok(reply) = asked.and_then(|()| self.redis.receive(TIMEOUT)) else { return false };
        let is_ok = reply == Reply::Status("OK".into());
        if !is_ok {
            let error = Outcome::Error(format!("SESSION RESET got {reply:?}").into());
            self.log.record(sent, self.shared.now(), Ask::Info, error);
        }
        is_ok
    }

    fn draw(&self, rng: &mut SmallRng) -> (Ask, Vec<String>) {
        if rng.random_bool(0.03) {
            return (Ask::Info, session_command(["INFO"]));
        }
        let workload = &self.shared.workload;
        let chain = self.shared.draw_chain(rng).filter(|_| rng.random_bool(0.25));
        let op = chain.unwrap_or_else(|| workload.draw(self.habit.shard(rng, workload.shards())));
        (Ask::Do(op), workload.command(op).0)
    }

    fn exchange(&mut self, batch: Vec<(Ask, Vec<String>)>, hangs_up: bool) {
        let (asks, commands): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        let sent = self.shared.now();
        let mut is_open = self.redis.send(&commands).is_ok() && !hangs_up;
        for ask in asks {
            let reply = is_open.then(|| self.redis.receive(TIMEOUT).ok()).flatten();
            is_open = reply.is_some();
            let silence = if hangs_up { Outcome::Dropped } else { Outcome::Unknown };
            let outcome = reply.map_or(silence, |reply| match outcome(ask, &reply) {
                Outcome::Value(_) => value(&self.shared.workload, ask, &reply),
                other => other,
            });
            match (ask, &outcome) {
                (_, Outcome::Value(_)) => self.issued += 1,
                (_, Outcome::Progress { committed, .. }) => self.committed = *committed,
                (_, Outcome::Rollback(loss)) => {
                    (self.told, self.issued, self.committed) =
                        (Some(loss.worldline), loss.kept, loss.kept);
                }
                (_, Outcome::Acked) => self.told = None,
                (Ask::Info | Ask::Ack(_), Outcome::NotRun) | (_, Outcome::Halted) => {}
                (Ask::Do(_), Outcome::NotRun | Outcome::Unknown) if is_open => {
                    self.is_halted = true;
                }
                _ => self.log.is_over = true,
            }
            self.log.record(sent, self.shared.now(), ask, outcome);
        }
        self.is_halted &= is_open;
    }
}

fn ack(worldline: WorldLine) -> (Ask, Vec<String>) {
    (Ask::Ack(worldline), session_command(["ACK", &worldline.to_string()]))
}

fn wait() -> (Ask, Vec<String>) {
    (Ask::Info, session_command(["WAIT", "2000"]))
}
