//! Whether a drained node is still needed for its coordinator.

use std::net::TcpStream;
use std::time::Duration;

use tidemark_dpr::NodeId;
use tidemark_proto::ClusterStatus;

use crate::{Cluster, Machine, Role};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// Another one counts only if it runs, on a node that has not been told that it can be stopped.
pub fn is_last_coordinator(cluster: &Cluster, status: &ClusterStatus, node: NodeId) -> bool {
    let runs = |it: &Machine| {
        it.runs_coordinator
            && TcpStream::connect_timeout(&it.address(Role::Coordinator), CONNECT_TIMEOUT).is_ok()
    };
    let stays = |id: &NodeId| *id != node && !status.draining.contains(id);
    cluster.machines.get(&node).is_some_and(|it| it.runs_coordinator)
        && !cluster.machines.iter().any(|(id, machine)| stays(id) && runs(machine))
}
