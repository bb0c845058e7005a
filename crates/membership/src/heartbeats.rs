//! How a supervisor tells the coordinators that its machine is there.
//!
//! A worker sends its own messages from its event loop, which a long command or a busy processor
//! can hold up with nothing broken. Its supervisor can see that, so each heartbeat names the
//! workers that it *vouches* for. That earns no lease, and safety never rests on it. Standbys get
//! heartbeats too, so one that takes over already knows who is gone.

use tidemark_dpr::{NodeId, Time};
use tidemark_proto::{Event, Link, Links, NodeToCoordinator, Timing};

use crate::Routes;
use crate::paths::Paths;

pub struct Heartbeats {
    node: NodeId,
    /// To each coordinator.
    paths: Vec<Paths>,
}

impl Heartbeats {
    pub fn new(node: NodeId, routes: Vec<Routes>, timing: Timing) -> Heartbeats {
        let paths = routes.into_iter().map(|it| Paths::new(it, timing.probe_interval())).collect();
        Heartbeats { node, paths }
    }

    /// Whether `link` is one of its own.
    pub fn has(&self, link: Link) -> bool {
        self.paths.iter().any(|paths| paths.has(link))
    }

    /// A coordinator sends nothing but echoes here.
    pub fn handle_event(&mut self, now: Time, event: &Event, links: &mut Links) {
        for paths in &mut self.paths {
            match *event {
                Event::Received(link, _) => paths.handle_echo(now, link, links),
                Event::Closed(link) => paths.handle_closed(now, link),
                Event::Accepted(..) => {}
            }
        }
    }

    /// Does whatever is due. `vouched` has the indexes of the workers to speak for.
    pub fn tick(&mut self, now: Time, vouched: Vec<u16>, links: &mut Links) {
        let heartbeat = NodeToCoordinator::Heartbeat(self.node, vouched);
        for paths in &mut self.paths {
            paths.tick(now, &heartbeat, links);
        }
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.paths.iter().map(Paths::next_deadline).min()
    }
}
