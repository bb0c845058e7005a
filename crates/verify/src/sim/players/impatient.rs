//! Clients that each send one write, and soon hang up. Some send an order behind a command that blocks, and wait.
//!
//! They have keys of their own, and record nothing. [`late_starts`](crate::sim::late_starts) judges them.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_gateway::Port;

use super::redis::render;
use crate::sim::env::Env;
use crate::sim::network::{Me, Socket};
use crate::sim::process::{Inbox, Program};

const ORDER_SECONDS: u64 = 2;

pub struct ImpatientClients {
    /// When the next calls, until the run settles.
    due: Option<Time>,
    /// When each hangs up.
    open: BTreeMap<Socket, Time>,
}

impl ImpatientClients {
    pub fn new(env: &mut Env) -> ImpatientClients {
        ImpatientClients { due: Some(env.now), open: BTreeMap::new() }
    }

    fn call(&mut self, env: &mut Env, me: Me) {
        let port = env.dice.pick(&Port::ALL);
        let (socket, is_order) = (env.connect_to_gateway(me, port), env.dice.chance(0.2));
        let lifetime = is_order.then_some(Duration::from_secs(ORDER_SECONDS));
        let key = env.late_starts.watch(socket, lifetime);
        let (commands, patience) = if is_order {
            let pop = format!("BLPOP nothing {}", env.dice.pick(&[0.01, 0.7, 1.2]));
            let order = format!("CHAIN ONCE {key} {ORDER_SECONDS} 2 INCR {key}count");
            (render(&pop) + &render(&order), env.dice.millis(1000..3000))
        } else {
            (render(&format!("SET {key} old")), env.dice.millis(1..300))
        };
        env.send(socket, commands.into());
        self.open.insert(socket, env.now + patience);
    }
}

impl Program for ImpatientClients {
    fn is_done(&self) -> bool {
        self.due.is_none() && self.open.is_empty()
    }

    fn run(&mut self, env: &mut Env, me: Me, _: Inbox) -> Option<Time> {
        let now = env.now;
        self.open.iter().filter(|(_, at)| **at <= now).for_each(|(&socket, _)| env.close(socket));
        self.open.retain(|_, at| *at > now);
        if self.due.take_if(|due| *due <= now).is_some() && !env.is_settling {
            self.due = Some(now + env.dice.millis(10..150));
            self.call(env, me);
        }
        self.due.into_iter().chain(self.open.values().copied()).min()
    }
}
