//! A game server with the native client.

use std::time::Duration;

use tidemark_client::{Answer, Call, Completion, Core, Failure, Mode};
use tidemark_command::Reply;
use tidemark_dpr::{ClientId, Session, Time};
use tidemark_proto::channels::HopLimits;

use super::{Move, Player};
use crate::history::{Ask, Outcome, SessionKind};
use crate::sim::env::Env;
use crate::sim::network::Me;
use crate::sim::process::{Inbox, Program, Wires};

pub struct GameServer {
    core: Core<Sent>,
    wires: Wires,
    /// Each has its session here unless the core has it.
    players: Vec<(Player, Option<Session>)>,
}

struct Sent {
    player: usize,
    at: Time,
    what: Move,
}

impl GameServer {
    pub fn new(env: &mut Env, players: usize) -> GameServer {
        let mut core = Core::new(ClientId(env.dice.wide_bits()), env.seeds());
        let player = |_| (Player::new(SessionKind::Native, env), Some(core.new_session()));
        let players = (0..players).map(player).collect();
        let server = GameServer { core, wires: Wires::default(), players };
        if env.shape.has_two_hops && server.players.len().is_multiple_of(2) {
            server.choosing_two_hops()
        } else {
            server
        }
    }

    /// Makes it choose two hops for itself at any load, as one among hundreds of workers does when busy.
    pub fn choosing_two_hops(mut self) -> GameServer {
        let period = Duration::from_millis(150);
        self.core.set_hop_limits(HopLimits {
            period,
            ends: 1,
            workers: 3,
            packets_per_s: 0,
            busy_percent: 0,
        });
        self
    }

    /// Makes all its players keep to one shard.
    #[cfg(test)]
    pub fn keeping_to(mut self, shard: tidemark_dpr::ShardId) -> GameServer {
        self.players.iter_mut().for_each(|(player, _)| player.shards = vec![shard]);
        self
    }

    fn play(&mut self, env: &mut Env, me: Me, index: usize) {
        let (player, slot) = &mut self.players[index];
        let Some(what) = player.next(env) else { return };
        let (now, mut session) = (env.clock(me), slot.take().expect("it has no request out"));
        let sent = |what| Sent { player: index, at: env.now, what };
        let deadline = Some(now.time + env.shape.op_timeout);
        match what {
            Move::Do(ref ops) => {
                let mut commands = Vec::new();
                ops.iter().for_each(|&op| env.history.workload.command(op).encode(&mut commands));
                let (shard, operations) =
                    (env.history.workload.first_shard(ops[0]), ops.len() as u32);
                let deadline = deadline.filter(|_| index.is_multiple_of(2));
                let call =
                    Call { shard, commands: &commands, operations, mode: Mode::Native, deadline };
                self.core.submit(now, session, call, sent(what));
            }
            Move::Info => self.core.confirm(now, session, deadline, sent(what)),
            Move::Wait(limit) => {
                self.core.wait_committed(now, session, Some(now.time + limit), sent(what));
            }
            Move::Ack(worldline) => {
                let frontier = &self.core.view().expect("it was told by one").frontier;
                let result = session.acknowledge(worldline, frontier).map(|()| Answer::default());
                let result = result.map_err(|_| Failure::Expired);
                self.complete(env, Completion { session, tag: sent(what), result });
            }
            Move::Retry(_) => unreachable!("a native session ends when it is in doubt"),
        }
    }

    fn complete(&mut self, env: &mut Env, Completion { session, tag, result }: Completion<Sent>) {
        let (player, slot) = &mut self.players[tag.player];
        let (committed, issued) = (session.committed(), Some(session.issued()));
        let mut replies = result.as_ref().map_or(&[][..], |answer| &answer.replies);
        for ask in tag.what.asks() {
            let outcome = match (ask, &result) {
                (Ask::Info, Ok(_)) => Outcome::Progress { committed, issued },
                (Ask::Ack(_), Ok(_)) => Outcome::Acked,
                (Ask::Do(op) | Ask::Retry(op) | Ask::Stray(op), Ok(_)) => {
                    Outcome::Value(env.history.workload.value(op, &next_reply(&mut replies)))
                }
                (_, Err(Failure::NotRun)) if matches!(tag.what, Move::Wait(_)) => {
                    Outcome::Progress { committed, issued }
                }
                (_, Err(failure)) => outcome_of(failure),
            };
            player.record(env, tag.at, ask, outcome);
        }
        if matches!(result, Err(Failure::InDoubt | Failure::Expired | Failure::Stale)) {
            player.start_over(env);
            *slot = Some(self.core.new_session());
        } else {
            player.rest(env);
            *slot = Some(session);
        }
    }
}

impl Program for GameServer {
    fn is_done(&self) -> bool {
        self.players.iter().all(|(player, session)| player.due.is_none() && session.is_some())
    }

    fn run(&mut self, env: &mut Env, me: Me, inbox: Inbox) -> Option<Time> {
        let now = env.clock(me);
        for event in self.wires.events(self.core.links(), inbox) {
            self.core.handle_event(now, event);
        }
        self.core.tick(now);
        (0..self.players.len()).for_each(|player| self.play(env, me, player));
        while let Some(completion) = self.core.poll_completion() {
            self.complete(env, completion);
        }
        self.wires.flush(self.core.links(), env, me);
        let moves = self.players.iter().filter_map(|(player, _)| player.due);
        moves.chain(env.true_time(me, self.core.next_deadline())).min()
    }
}

pub fn next_reply(replies: &mut &[u8]) -> Reply {
    let (reply, rest) = Reply::decode(replies).expect("one reply for each command");
    *replies = rest;
    reply
}

fn outcome_of(failure: &Failure) -> Outcome {
    match failure {
        Failure::Lost(rollback) => Outcome::Rollback(*rollback),
        Failure::Expired | Failure::OtherHistory | Failure::Stale => Outcome::Expired,
        Failure::NotRun
        | Failure::Deferred
        | Failure::OutOfMemory
        | Failure::TooLong(_)
        | Failure::Blocked(_) => Outcome::NotRun,
        Failure::InDoubt => Outcome::Unknown,
        Failure::Invalid(why) => Outcome::Error(why.as_str().into()),
    }
}
