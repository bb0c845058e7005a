//! The part of a supervisor that sends heartbeats. The
//! [`World`](crate::sim::world::World) does the rest.

use tidemark_dpr::{NodeId, Time};
use tidemark_membership::Heartbeats;
use tidemark_proto::{Links, WorkerId};

use crate::sim::env::Env;
use crate::sim::network::Me;
use crate::sim::process::{Inbox, Program, Wires};

pub struct SupervisorProcess {
    heartbeats: Heartbeats,
    links: Links,
    wires: Wires,
}

impl SupervisorProcess {
    pub fn new(env: &Env, me: Me) -> SupervisorProcess {
        let node = NodeId(me.host as u16);
        let routes = env.topology().routes_from(WorkerId { node, index: u16::MAX });
        let heartbeats = Heartbeats::new(node, routes, env.timing());
        SupervisorProcess { heartbeats, links: Links::default(), wires: Wires::default() }
    }
}

impl Program for SupervisorProcess {
    fn run(&mut self, env: &mut Env, me: Me, inbox: Inbox) -> Option<Time> {
        let (now, machine) = (env.clock(me).time, &env.machines[me.host]);
        let events = self.wires.events(&mut self.links, inbox);
        events.iter().for_each(|event| self.heartbeats.handle_event(now, event, &mut self.links));
        let is_vouched = |index: &u16| {
            machine.vouched_until.get(index).is_some_and(|&until| env.now < until)
                && machine.paused_until.get(index).is_none_or(|&until| env.now >= until)
        };
        self.heartbeats.tick(
            now,
            (0..machine.workers).filter(is_vouched).collect(),
            &mut self.links,
        );
        self.wires.flush(&mut self.links, env, me);
        env.true_time(me, self.heartbeats.next_deadline())
    }
}
