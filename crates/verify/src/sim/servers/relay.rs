//! A [`Relay`]. It is a thread of its node's first worker, and dies and pauses with that. Here it
//! is a process, so that it can also fail alone.

use tidemark_dpr::Time;
use tidemark_membership::Relay;

use crate::sim::env::{Env, RELAY_PORT};
use crate::sim::network::{Me, address};
use crate::sim::process::{Inbox, Program, Wires};

pub struct RelayProcess {
    relay: Relay,
    wires: Wires,
}

impl RelayProcess {
    pub fn new(env: &mut Env, me: Me) -> RelayProcess {
        env.network.listen(address(me.host, RELAY_PORT), me.pid);
        let relay = Relay::new(&env.coordinators_for(me.host), env.shape.settings.lease);
        RelayProcess { relay, wires: Wires::default() }
    }
}

impl Program for RelayProcess {
    fn run(&mut self, env: &mut Env, me: Me, inbox: Inbox) -> Option<Time> {
        let now = env.clock(me).time;
        for event in self.wires.events(self.relay.links(), inbox) {
            self.relay.handle_event(now, event);
        }
        self.relay.tick(now);
        self.wires.flush(self.relay.links(), env, me);
        env.true_time(me, self.relay.next_deadline())
    }
}
