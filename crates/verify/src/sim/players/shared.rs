//! A Redis client that serves several token sessions on one connection, to any of the ports.
//!
//! Each sends when it likes, so their commands overlap in the gateway.

use std::collections::VecDeque;

use tidemark_command::Reply;
use tidemark_dpr::{Time, WorldLine};
use tidemark_gateway::Port;

use super::Player;
use super::redis::{GRACE, interpret, is_queueing, parse, render, render_ask};
use crate::history::{Ask, Outcome, SessionKind};
use crate::sim::env::Env;
use crate::sim::network::{Arrival, Me, Socket};
use crate::sim::process::{Inbox, Program};

pub struct SharedConnection {
    /// Each with its token, once it has one.
    players: Vec<(Player, Option<String>)>,
    socket: Option<Socket>,
    /// Who asked, when and what, oldest first. `None` is `SESSION NEW`.
    asked: VecDeque<(usize, Time, Option<Ask>)>,
    /// When it gives up on the oldest command.
    timeout: Time,
}

impl SharedConnection {
    pub fn new(env: &mut Env, sessions: usize) -> SharedConnection {
        let players = (0..sessions).map(|_| (Player::new(SessionKind::Token, env), None)).collect();
        SharedConnection { players, socket: None, asked: VecDeque::new(), timeout: Time(0) }
    }

    fn play(&mut self, env: &mut Env, me: Me, index: usize) {
        let (player, token) = &mut self.players[index];
        let (ask, line) = if let Some(token) = token {
            let Some(what) = player.next(env) else { return };
            let ask = what.asks()[0];
            (Some(ask), render_ask(&env.history.workload, token, ask, &what))
        } else if player.due.take_if(|due| *due <= env.now).is_some() && !env.is_settling {
            (None, render("SESSION NEW"))
        } else {
            return;
        };
        if self.asked.is_empty() {
            self.timeout = env.now + env.shape.op_timeout + GRACE;
        }
        let socket = *self.socket.get_or_insert_with(|| {
            let port = env.dice.pick(&Port::ALL);
            env.connect_to_gateway(me, port)
        });
        env.send(socket, line.into());
        self.asked.push_back((index, env.now, ask));
    }

    fn receive(&mut self, env: &mut Env, reply: Reply) {
        let &(index, sent, ask) =
            self.asked.front().expect("a gateway answers only what it is asked");
        let workload = &env.history.workload;
        if matches!(ask, Some(Ask::Do(op) | Ask::Retry(op)) if is_queueing(workload, op, &reply)) {
            return;
        }
        self.asked.pop_front();
        self.timeout = env.now + env.shape.op_timeout + GRACE;
        let (outcome, next) =
            interpret(workload, ask.unwrap_or(Ask::Ack(WorldLine(0))), reply, true);
        let (player, token) = &mut self.players[index];
        *token = next.or(token.take());
        let is_over = matches!(outcome, Outcome::Expired | Outcome::Error(_));
        ask.inspect(|&ask| player.record(env, sent, ask, outcome));
        if is_over {
            *token = None;
            player.start_over(env);
        } else {
            player.rest(env);
        }
    }

    fn hang_up(&mut self, env: &mut Env) {
        self.socket.take().inspect(|&socket| env.close(socket));
        for (index, sent, ask) in self.asked.drain(..) {
            let (player, _) = &mut self.players[index];
            ask.inspect(|&ask| player.record(env, sent, ask, Outcome::Unknown));
            player.rest(env);
        }
    }
}

impl Program for SharedConnection {
    fn is_done(&self) -> bool {
        self.asked.is_empty() && self.players.iter().all(|(player, _)| player.due.is_none())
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
        (0..self.players.len()).for_each(|index| self.play(env, me, index));
        let timeout = self.asked.front().map(|_| self.timeout);
        self.players.iter().filter_map(|(player, _)| player.due).chain(timeout).min()
    }
}
