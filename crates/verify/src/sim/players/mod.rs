//! The applications: sessions that play, sleep, retry and acknowledge, and write down everything.
//!
//! A [`Player`] decides what to ask next. [`native`], [`redis`] and [`shared`] carry that to the
//! cluster. The clients in [`plain`] have no sessions.

pub mod auditor;
pub mod impatient;
pub mod library;
pub mod native;
pub mod operator;
pub mod plain;
pub mod queues;
pub mod redis;
pub mod shared;

use std::time::Duration;

use tidemark_dpr::{ShardId, Time, WorldLine};

use super::env::Env;
use crate::history::{Ask, OpId, Outcome, SessionKind, SessionLog};

pub enum Move {
    Do(Vec<OpId>),
    Retry(OpId),
    Info,
    Wait(Duration),
    Ack(WorldLine),
}

impl Move {
    pub fn asks(&self) -> Vec<Ask> {
        match *self {
            Move::Do(ref ops) => ops.iter().copied().map(Ask::Do).collect(),
            Move::Retry(op) => vec![Ask::Retry(op)],
            Move::Info | Move::Wait(_) => vec![Ask::Info],
            Move::Ack(worldline) => vec![Ask::Ack(worldline)],
        }
    }
}

pub struct Player {
    kind: SessionKind,
    /// Its place in the history.
    log: usize,
    /// Some players keep to a few shards, so that not every version depends on every other.
    shards: Vec<ShardId>,
    /// When it moves next. `None` while it waits for an answer, and once it has settled.
    pub due: Option<Time>,
    in_doubt: Option<OpId>,
    is_halted: bool,
    told: Option<WorldLine>,
    issued: u64,
    committed: u64,
}

impl Player {
    pub fn new(kind: SessionKind, env: &mut Env) -> Player {
        let all = ShardId::all(env.shape.settings.shards);
        let home = env.dice.within(0..env.shape.settings.shards);
        let reach = env.dice.pick(&[1, 2, env.shape.roaming, env.shape.roaming]);
        env.history.sessions.push(SessionLog { began: env.now, ..SessionLog::new(kind) });
        Player {
            kind,
            log: env.history.sessions.len() - 1,
            shards: all.cycle().skip(home).take(reach).collect(),
            due: Some(env.now + env.dice.millis(1..50)),
            in_doubt: None,
            is_halted: false,
            told: None,
            issued: 0,
            committed: 0,
        }
    }

    fn is_settled(&self) -> bool {
        self.committed == self.issued && self.in_doubt.is_none() && self.told.is_none()
    }

    /// Its next move, if one is due.
    pub fn next(&mut self, env: &mut Env) -> Option<Move> {
        self.due.take_if(|due| *due <= env.now)?;
        if let Some(op) = self.in_doubt {
            return Some(Move::Retry(op));
        }
        // A player that has been told sometimes goes on regardless, and must be refused.
        if let Some(worldline) = self.told.filter(|_| env.is_settling || env.dice.chance(0.3)) {
            return Some(Move::Ack(worldline));
        }
        if env.is_settling {
            return (!self.is_settled()).then_some(Move::Wait(Duration::from_millis(200)));
        }
        Some(match env.dice.within(0..30) {
            0..3 => Move::Info,
            3 => Move::Wait(env.dice.millis(1..200)),
            _ => Move::Do(self.draw(env)),
        })
    }

    fn draw(&self, env: &mut Env) -> Vec<OpId> {
        if self.kind != SessionKind::Connection && env.wants_chain() {
            return vec![env.history.workload.draw_chain()];
        }
        let is_run = self.kind != SessionKind::Token && env.dice.chance(0.2);
        let mut shard = env.dice.pick(&self.shards);
        let draw = |_| {
            if self.kind == SessionKind::Connection && env.dice.chance(0.5) {
                shard = env.dice.pick(&self.shards);
            }
            match self.kind == SessionKind::Connection && env.wants_chain() {
                true => env.history.workload.draw_chain(),
                false => env.history.workload.draw(shard),
            }
        };
        (0..if is_run { 3 } else { 1 }).map(draw).collect()
    }

    pub fn record(&mut self, env: &mut Env, sent: Time, ask: Ask, outcome: Outcome) {
        match (ask, &outcome) {
            (Ask::Stray(_), _) => {}
            (_, Outcome::Value(_)) => (self.issued, self.in_doubt) = (self.issued + 1, None),
            (_, Outcome::Progress { committed, .. }) => self.committed = *committed,
            (_, Outcome::Rollback(loss)) => {
                (self.told, self.in_doubt) = (Some(loss.worldline), None);
                (self.issued, self.committed) = (loss.kept, loss.kept);
            }
            (_, Outcome::Acked) => self.told = None,
            (Ask::Do(_), Outcome::NotRun | Outcome::Unknown)
                if self.kind == SessionKind::Connection =>
            {
                self.is_halted = true;
            }
            (Ask::Do(op), Outcome::Unknown | Outcome::Dropped) => self.in_doubt = Some(op),
            _ => {}
        }
        tracing::debug!("{:?} {}: {ask:?} -> {outcome}", self.kind, self.log);
        env.history.sessions[self.log].record(sent, env.now, ask, outcome);
    }

    /// Thinks before its next move, and now and then sleeps through whatever happens.
    pub fn rest(&mut self, env: &mut Env) {
        let longest_us = if self.told.is_some() { 10_000 } else { env.shape.max_think_us };
        let think = env.dice.micros(200..longest_us);
        let is_sleepy = !env.is_settling && env.dice.chance(0.008);
        self.due = Some(env.now + if is_sleepy { env.dice.millis(200..3200) } else { think });
    }

    /// The session can be told nothing more. A new one takes its place.
    pub fn start_over(&mut self, env: &mut Env) {
        env.history.sessions[self.log].is_over = true;
        *self = Player::new(self.kind, env);
    }
}
