//! The part of a supervisor that tells the coordinators that its machine lives. The
//! [`World`](crate::sim::world::World) does the rest.

use tidemark_dpr::{NodeId, Time};
use tidemark_membership::Heartbeats;
use tidemark_proto::WorkerId;

use crate::sim::env::Env;
use crate::sim::network::Me;
use crate::sim::process::{Inbox, Program, Wires};

pub struct SupervisorProcess {
    heartbeats: Heartbeats,
    wires: Wires,
}

impl SupervisorProcess {
    pub fn new(env: &Env, me: Me) -> SupervisorProcess {
        let name = WorkerId::supervisor(NodeId(me.host as u16));
        let (relays, lease) = (env.relays_for(name), env.shape.settings.lease);
        let heartbeats = Heartbeats::new(name, &env.coordinators_for(me.host), &relays, lease)
            .speaking_for(env.machines[me.host].being_freed.clone());
        SupervisorProcess { heartbeats, wires: Wires::default() }
    }
}

impl Program for SupervisorProcess {
    fn run(&mut self, env: &mut Env, me: Me, inbox: Inbox) -> Option<Time> {
        let events = self.wires.events(self.heartbeats.links(), inbox);
        events.iter().for_each(|event| self.heartbeats.handle_event(env.clock(me).time, event));
        self.heartbeats.tick(env.clock(me).time);
        self.wires.flush(self.heartbeats.links(), env, me);
        env.true_time(me, Some(self.heartbeats.next_deadline()))
    }
}
