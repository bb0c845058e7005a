//! The threads that drive a supervisor's heartbeats and a node's relay. Each runs for as long as its
//! process lives. They mostly sleep, so a busy machine's scheduler serves them long before a busy
//! event loop.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{io, thread};

use tidemark_dpr::{NodeId, Time};
use tidemark_membership::{Heartbeats, Relay};
use tidemark_proto::{Links, Trust, WorkerId};
use tidemark_runtime::{Clock, Hub};

use super::Cluster;

/// Whole views pass through a relay now and then, and leave large buffers behind.
const SHRINK_EVERY: Duration = Duration::from_secs(1);
const KEPT_BYTES_PER_LINK: usize = 8 << 10;

/// The workers that a supervisor vouches for, as of its last look at them.
#[derive(Clone, Default)]
pub(super) struct Vouched(Arc<Mutex<Vec<WorkerId>>>);

impl Vouched {
    pub fn set(&self, workers: Vec<WorkerId>) {
        *self.0.lock().expect("nobody panics with it") = workers;
    }

    fn on(&self, node: NodeId) -> Vec<u16> {
        let workers = self.0.lock().expect("nobody panics with it");
        workers.iter().filter(|it| it.node == node).map(|it| it.index).collect()
    }
}

fn hub_of(cluster: &Cluster, node: NodeId) -> io::Result<Hub> {
    Hub::new(cluster.machines[&node].source_ip(), &cluster.security(), Trust::Peer)
}

pub(super) fn spawn_heartbeats(
    cluster: &Cluster,
    node: NodeId,
    vouched: Vouched,
) -> io::Result<()> {
    // No worker has this index, so the supervisor has an order of relays of its own.
    let routes = cluster.topology(node).routes_from(WorkerId { node, index: u16::MAX });
    let mut heartbeats = Heartbeats::new(node, routes, cluster.config.timing());
    let (mut hub, clock, mut events) = (hub_of(cluster, node)?, Clock::new(), Vec::new());
    let mut links = Links::default();
    let run = move || loop {
        let now = clock.now().time;
        events.drain(..).for_each(|event| heartbeats.handle_event(now, &event, &mut links));
        heartbeats.tick(now, vouched.on(node), &mut links);
        hub.flush(&mut links);
        let timeout = heartbeats.next_deadline().map(|deadline| deadline - now);
        if let Err(error) = hub.poll(&mut links, timeout, &mut events) {
            return tracing::error!("node {node} sends no more heartbeats; restart it: {error}");
        }
    };
    thread::Builder::new().name("heartbeats".to_owned()).spawn(run).map(drop)
}

/// Returns the address that it listens on.
pub fn spawn_relay(cluster: &Cluster, node: NodeId, listen: SocketAddr) -> io::Result<SocketAddr> {
    let mut relay = Relay::new(cluster.coordinators(), cluster.config.timing());
    let (mut hub, clock, mut events) = (hub_of(cluster, node)?, Clock::new(), Vec::new());
    let address = hub.listen(listen)?;
    let mut shrink_at = Time::default();
    let run = move || loop {
        let now = clock.now().time;
        events.drain(..).for_each(|event| relay.handle_event(now, event));
        relay.tick(now);
        hub.flush(relay.links());
        if now >= shrink_at {
            relay.links().shrink_to(KEPT_BYTES_PER_LINK);
            shrink_at = now + SHRINK_EVERY;
        }
        let timeout = relay.next_deadline().map(|deadline| deadline - now);
        if let Err(error) = hub.poll(relay.links(), timeout, &mut events) {
            return tracing::error!("this node's relay has stopped; workers use others: {error}");
        }
    };
    thread::Builder::new().name("relay".to_owned()).spawn(run).map(|_| address)
}
