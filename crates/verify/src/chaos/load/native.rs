//! Many sessions on one native client, on one thread.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::rngs::SmallRng;
use smallvec::SmallVec;
use tidemark_client::{Answer, Call, Completion, Failure, Mode, Reactor};
use tidemark_command::Reply;
use tidemark_dpr::{AckError, Session, Time, WorldLine};

use super::{Habit, Shared};
use crate::history::{Ask, OpId, Outcome, SessionKind, SessionLog, Value, Workload};

const MAX_OPS_PER_REQUEST: usize = 3;
/// One request in ten has this deadline. The rest wait for as long as it takes.
const DEADLINE: Duration = Duration::from_secs(1);

pub fn run(shared: &Shared, rng: SmallRng) -> Result<Vec<SessionLog>> {
    let reactor = shared.target.connect_through(shared.multiplexer.as_ref())?;
    let mut client =
        Client { shared, rng, reactor, players: Vec::new(), due: BinaryHeap::new(), active: 0 };
    for _ in 0..shared.mix.native_sessions.div_ceil(shared.mix.native_clients) {
        client.add_player();
    }
    let mut is_stopping = false;
    while client.active > 0 && !shared.has_given_up() {
        is_stopping |= shared.is_stopping();
        let now = shared.now();
        while let Some(&Reverse((_, index))) =
            client.due.peek().filter(|due| is_stopping || due.0.0 <= now)
        {
            client.due.pop();
            client.act(index);
        }
        client.reactor.turn(Some(Duration::from_millis(1)))?;
        while let Some(completion) = client.reactor.core().poll_completion() {
            client.complete(completion);
        }
    }
    for player in client.players.iter_mut().filter(|player| player.session.is_none()) {
        record(
            &shared.workload,
            &mut player.log,
            player.sent,
            shared.now(),
            &player.ops,
            &Err(Failure::InDoubt),
        );
    }
    Ok(client.players.into_iter().map(|player| player.log).collect())
}

struct Client<'a> {
    shared: &'a Shared,
    rng: SmallRng,
    reactor: Reactor<usize>,
    players: Vec<Player>,
    due: BinaryHeap<Reverse<(Time, usize)>>,
    active: usize,
}

struct Player {
    /// The client has it while a request is in flight.
    session: Option<Session>,
    habit: Habit,
    log: SessionLog,
    told: Option<WorldLine>,
    /// The request in flight. A wait has no operations.
    ops: SmallVec<[OpId; MAX_OPS_PER_REQUEST]>,
    sent: Time,
    is_settled: bool,
}

impl Client<'_> {
    fn add_player(&mut self) {
        self.due.push(Reverse((Time(0), self.players.len())));
        self.active += 1;
        self.players.push(Player {
            session: Some(self.reactor.core().new_session()),
            habit: Habit::new(&mut self.rng, self.shared.workload.shards()),
            log: SessionLog::new(SessionKind::Native),
            told: None,
            ops: SmallVec::new(),
            sent: Time(0),
            is_settled: true,
        });
    }

    fn act(&mut self, index: usize) {
        let Client { shared, rng, reactor, .. } = self;
        let (player, workload, is_flood) =
            (&mut self.players[index], &shared.workload, shared.mix.is_flood);
        if player.is_settled && shared.is_stopping() {
            return self.active -= 1;
        }
        let mut session = player.session.take().expect("a session that is due is idle");
        if player.told.is_some() && rng.random_bool(if is_flood { 0.25 } else { 0.7 }) {
            player.acknowledge(&mut session, reactor, shared.now());
        }
        player.ops.clear();
        player.sent = shared.now();
        let now = reactor.now();
        if shared.is_stopping() || (!is_flood && rng.random_bool(0.02)) {
            return reactor.core().wait_committed(now, session, None, index);
        }
        let shard = player.habit.shard(rng, workload.shards());
        if is_flood {
            player.ops.push(workload.draw_write(shard));
        } else if let Some(chain) = shared.draw_chain(rng) {
            player.ops.push(chain);
        } else {
            player.ops.extend(
                (0..rng.random_range(1..=MAX_OPS_PER_REQUEST)).map(|_| workload.draw(shard)),
            );
        }
        let shard = workload.first_shard(player.ops[0]);
        let mut commands = Vec::new();
        player.ops.iter().for_each(|&op| workload.command(op).encode(&mut commands));
        let deadline = (!is_flood && rng.random_bool(0.1)).then(|| now.time + DEADLINE);
        let operations = player.ops.len() as u32;
        let call = Call { shard, commands: &commands, operations, mode: Mode::Native, deadline };
        shared.in_flight.fetch_add(1, Relaxed);
        reactor.core().submit(now, session, call, index);
    }

    fn complete(&mut self, Completion { session, tag: index, result }: Completion<usize>) {
        let (shared, player) = (self.shared, &mut self.players[index]);
        let (sent, now, is_wait) = (player.sent, shared.now(), player.ops.is_empty());
        shared.in_flight.fetch_sub(i64::from(!is_wait), Relaxed);
        record(&self.shared.workload, &mut player.log, sent, now, &player.ops, &result);
        if result.is_ok() {
            player.is_settled = is_wait;
            if is_wait || self.rng.random_bool(0.1) {
                let (committed, issued) =
                    (session.committed(), (!is_wait).then(|| session.issued()));
                player.log.record(sent, now, Ask::Info, Outcome::Progress { committed, issued });
            }
        }
        player.session = Some(session);
        match result {
            Ok(_) | Err(Failure::NotRun | Failure::OutOfMemory) => {}
            Err(Failure::Lost(loss)) => {
                (player.told, player.is_settled) = (Some(loss.worldline), true)
            }
            Err(_) => {
                (player.log.is_over, self.active) = (true, self.active - 1);
                return self.add_player();
            }
        }
        let pause = if shared.mix.is_flood {
            Duration::ZERO
        } else if self.rng.random_bool(0.001) {
            // Long enough to sleep through several rollbacks.
            Duration::from_secs(self.rng.random_range(2..30))
        } else {
            shared.think(&mut self.rng, shared.mix.native_sessions, 2, 0.75)
        };
        self.due.push(Reverse((now + pause, index)));
    }
}

impl Player {
    fn acknowledge(&mut self, session: &mut Session, reactor: &mut Reactor<usize>, now: Time) {
        let (Some(worldline), Some(view)) = (self.told, reactor.core().view()) else { return };
        let outcome = match session.acknowledge(worldline, &view.frontier) {
            Ok(()) => Outcome::Acked,
            Err(AckError::Undecided) => Outcome::NotRun,
            Err(error) => Outcome::Error(error.to_string().into()),
        };
        self.told = self.told.filter(|_| outcome != Outcome::Acked);
        self.log.record(now, now, Ask::Ack(worldline), outcome);
    }
}

/// Records a request's operations one by one, or the failure of a wait.
pub fn record(
    workload: &Workload,
    log: &mut SessionLog,
    sent: Time,
    now: Time,
    ops: &[OpId],
    result: &Result<Answer, Failure>,
) {
    let failure = match result {
        Ok(answer) => {
            let mut replies = replies(answer);
            for &op in ops {
                let value =
                    replies.next().map_or(Value::Garbled, |reply| workload.value(op, &reply));
                log.record(sent, now, Ask::Do(op), Outcome::Value(value));
            }
            return;
        }
        Err(Failure::Lost(loss)) => Outcome::Rollback(*loss),
        Err(
            Failure::NotRun
            | Failure::Deferred
            | Failure::OutOfMemory
            | Failure::TooLong(_)
            | Failure::Blocked(_),
        ) => Outcome::NotRun,
        Err(Failure::InDoubt) => Outcome::Unknown,
        Err(Failure::Expired | Failure::OtherHistory | Failure::Stale) => Outcome::Expired,
        Err(Failure::Invalid(why)) => Outcome::Error(why.as_str().into()),
    };
    for ask in ops.iter().map(|&op| Ask::Do(op)).chain(ops.is_empty().then_some(Ask::Info)) {
        log.record(sent, now, ask, failure.clone());
    }
}

pub fn replies(answer: &Answer) -> impl Iterator<Item = Reply> {
    let mut bytes = &answer.replies[..];
    std::iter::from_fn(move || {
        let (reply, rest) = Reply::decode(bytes).ok()?;
        bytes = rest;
        Some(reply)
    })
}
