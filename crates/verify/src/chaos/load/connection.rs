//! Sessions that are connections. They pipeline, and sometimes hang up without waiting.

use std::thread::sleep;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use tidemark_dpr::WorldLine;

use super::resp::{PATIENCE, Redis, outcome, session_command};
use super::{Habit, Shared};
use crate::history::{Ask, Outcome, SessionKind, SessionLog};

const MAX_PIPELINE: usize = 16;

pub fn run(shared: &Shared, mut rng: SmallRng) -> Vec<SessionLog> {
    let mut logs = Vec::new();
    while !shared.is_stopping() {
        let gateway = *shared.target.gateways.choose(&mut rng).expect("there is a gateway");
        let Ok(redis) = Redis::connect(gateway, shared.target.security.password.as_deref()) else {
            sleep(Duration::from_millis(20));
            continue;
        };
        let habit = Habit::new(&mut rng, shared.workload.shards());
        let log = SessionLog::new(SessionKind::Connection);
        let mut player = Player { shared, redis, habit, log, told: None, issued: 0, committed: 0 };
        player.play(&mut rng);
        logs.push(player.log);
    }
    logs
}

struct Player<'a> {
    shared: &'a Shared,
    redis: Redis,
    habit: Habit,
    log: SessionLog,
    told: Option<WorldLine>,
    issued: u64,
    committed: u64,
}

impl Player<'_> {
    fn play(&mut self, rng: &mut SmallRng) {
        let shared = self.shared;
        while !self.log.is_over && !shared.is_stopping() {
            let batch = match self.told {
                Some(worldline) if rng.random_bool(0.5) => vec![ack(worldline)],
                _ if rng.random_bool(0.02) => vec![wait()],
                _ => (0..rng.random_range(1..=MAX_PIPELINE)).map(|_| self.draw(rng)).collect(),
            };
            let operations = batch.len();
            self.exchange(batch, rng.random_bool(0.003));
            sleep(shared.think(rng, shared.mix.gateway_sessions / 2, operations, 0.15));
        }
        while !self.log.is_over && self.committed < self.issued && !shared.has_given_up() {
            self.exchange(vec![self.told.map_or_else(wait, ack)], false);
        }
    }

    fn draw(&self, rng: &mut SmallRng) -> (Ask, Vec<String>) {
        if rng.random_bool(0.03) {
            return (Ask::Info, session_command(["INFO"]));
        }
        let workload = &self.shared.workload;
        let op = workload.draw(self.habit.shard(rng, workload.shards()));
        (Ask::Do(op), workload.command(op).0)
    }

    fn exchange(&mut self, batch: Vec<(Ask, Vec<String>)>, hangs_up: bool) {
        let (asks, commands): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        let sent = self.shared.now();
        let mut is_open = self.redis.send(&commands).is_ok() && !hangs_up;
        for ask in asks {
            let reply = is_open.then(|| self.redis.receive(PATIENCE).ok()).flatten();
            is_open = reply.is_some();
            let silence = if hangs_up { Outcome::Dropped } else { Outcome::Unknown };
            let outcome = reply.map_or(silence, |reply| outcome(ask, &reply));
            match (ask, &outcome) {
                (_, Outcome::Value(_)) => self.issued += 1,
                (_, Outcome::Progress { committed, .. }) => self.committed = *committed,
                (_, Outcome::Rollback(loss)) => {
                    (self.told, self.issued, self.committed) =
                        (Some(loss.worldline), loss.kept, loss.kept);
                }
                (_, Outcome::Acked) => self.told = None,
                (Ask::Info | Ask::Ack(_), Outcome::NotRun) => {}
                _ => self.log.is_over = true,
            }
            self.log.record(sent, self.shared.now(), ask, outcome);
        }
    }
}

fn ack(worldline: WorldLine) -> (Ask, Vec<String>) {
    (Ask::Ack(worldline), session_command(["ACK", &worldline.to_string()]))
}

fn wait() -> (Ask, Vec<String>) {
    (Ask::Info, session_command(["WAIT", "2000"]))
}
