//! Keeps the coordinators' addresses up to date, for the processes that a supervisor starts later.
//!
//! A name may move to a new address, as a pod's does when it restarts. A running worker hears of that
//! from the coordinators that it still reaches, but a new one has only the addresses that it is given.

use std::net::IpAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{io, thread};

use tidemark_dpr::NodeId;

use crate::{Cluster, Machine, NodeConfig};

const RESOLVE_EVERY: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(crate) struct Addresses(Arc<Mutex<Arc<Cluster>>>);

impl Addresses {
    /// Follows the names of the coordinators other than those of the `own` nodes. It has a thread of its
    /// own, so that a slow name server never delays a worker's restart.
    pub fn follow(cluster: Arc<Cluster>, own: &[NodeId]) -> io::Result<Addresses> {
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
                named.iter().for_each(|node| this.refresh(node));
            };
            thread::Builder::new().name("resolver".into()).spawn(run)?;
        }
        Ok(this)
    }

    /// The cluster, with the addresses that were found last.
    pub fn cluster(&self) -> Arc<Cluster> {
        self.0.lock().expect("nobody panics with it").clone()
    }

    /// A name that does not resolve keeps its last address.
    fn refresh(&self, node: &NodeConfig) {
        let mut cluster = self.cluster();
        let Ok(machine) = Machine::resolve(&cluster.config, node, true) else { return };
        let ip = machine.ip;
        if cluster.machines.get(&node.id).is_none_or(|known| known.ip != ip) {
            Arc::make_mut(&mut cluster).machines.insert(node.id, machine);
            *self.0.lock().expect("nobody panics with it") = cluster;
            tracing::info!("node {} is now at {ip}", node.id);
        }
    }
}
