//! Carries an actor of the [queue workload](crate::queues) to a gateway.

use tidemark_dpr::Time;
use tidemark_gateway::Port;

use super::redis::parse;
use crate::queues::{Actor, Move};
use crate::sim::env::Env;
use crate::sim::network::{Arrival, Me, Socket};
use crate::sim::process::{Inbox, Program};

pub struct QueueClient {
    actor: Actor,
    socket: Option<Socket>,
}

impl QueueClient {
    pub fn new(actor: Actor) -> QueueClient {
        QueueClient { actor, socket: None }
    }
}

impl Program for QueueClient {
    fn is_done(&self) -> bool {
        self.actor.is_done()
    }

    fn run(&mut self, env: &mut Env, me: Me, inbox: Inbox) -> Option<Time> {
        for (socket, arrival) in inbox {
            let (dice, ledger) = (&mut |n| env.dice.within(0..n), &mut env.history.queues);
            match arrival {
                _ if self.socket != Some(socket) => {}
                Arrival::Data(bytes) => {
                    let mut bytes = &bytes[..];
                    while !bytes.is_empty() {
                        self.actor.handle_reply(env.now, parse(&mut bytes), dice, ledger);
                    }
                }
                _ => {
                    self.actor.handle_closed(env.now, dice, ledger);
                    self.socket.take().inspect(|&socket| env.close(socket));
                }
            }
        }
        let dice = &mut |n| env.dice.within(0..n);
        match self.actor.next(env.now, env.is_settling, dice, &mut env.history.queues) {
            Some(Move::Send(commands)) => {
                tracing::debug!("queue client: {commands:?}");
                let port = if self.actor.is_durable { Port::Durable } else { Port::Fast };
                let socket = *self.socket.get_or_insert_with(|| env.connect_to_gateway(me, port));
                let mut bytes = String::new();
                for words in commands {
                    bytes += &format!("*{}\r\n", words.len());
                    bytes.extend(words.iter().map(|word| format!("${}\r\n{word}\r\n", word.len())));
                }
                env.send(socket, bytes.into());
            }
            Some(Move::HangUp) => _ = self.socket.take().inspect(|&socket| env.close(socket)),
            None => {}
        }
        (!self.is_done()).then_some(self.actor.due)
    }
}
