//! Keeps the coordinators' addresses up to date, for each other and for the processes that start later.
//!
//! A name may resolve late, or move to a new address, as a pod's does when it restarts. A running worker hears
//! of that from the coordinators that it still reaches, but a new one has only the addresses that it is given.

use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{io, thread};

use tidemark_dpr::NodeId;

use crate::names::look_up;
use crate::{Cluster, Machine, NodeConfig, Role};

const RESOLVE_EVERY: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(crate) struct Addresses(Arc<Mutex<Arc<Cluster>>>);

impl Addresses {
    /// Follows the names of the coordinators other than those of the `own` nodes. It has a thread of its
    /// own, so that a slow name server never delays a worker's restart. That calls `on_change` with each new address.
    pub fn follow(
        cluster: Arc<Cluster>,
        own: &[NodeId],
        on_change: impl Fn(SocketAddr) + Send + 'static,
    ) -> io::Result<Addresses> {
        let config = &cluster.config;
        let coordinators = config.coordinators();
        let named: Vec<_> = (config.nodes.iter())
            .filter(|node| coordinators.contains(&node.id) && !own.contains(&node.id))
            .filter(|node| node.address.parse::<IpAddr>().is_err())
            .cloned()
            .collect();
        let this = Addresses(Arc::new(Mutex::new(cluster)));
        if !named.is_empty() {
            let this = this.clone();
            let run = move || loop {
                thread::sleep(RESOLVE_EVERY);
                named.iter().filter_map(|node| this.refresh(node)).for_each(&on_change);
            };
            thread::Builder::new().name("resolver".into()).spawn(run)?;
        }
        Ok(this)
    }

    /// The cluster, with the addresses that were found last.
    pub fn cluster(&self) -> Arc<Cluster> {
        self.0.lock().expect("nobody panics with it").clone()
    }

    /// Gives the coordinator's address if it is new. A name that does not resolve keeps its last.
    fn refresh(&self, node: &NodeConfig) -> Option<SocketAddr> {
        let mut cluster = self.cluster();
        let machine = Machine::resolve(&cluster.config, node, true, look_up).ok()?;
        if cluster.machines.get(&node.id).is_some_and(|known| known.ip == machine.ip) {
            return None;
        }
        let address = machine.address(Role::Coordinator);
        Arc::make_mut(&mut cluster).machines.insert(node.id, machine);
        *self.0.lock().expect("nobody panics with it") = cluster;
        tracing::info!("node {} is now at {}", node.id, address.ip());
        Some(address)
    }
}
