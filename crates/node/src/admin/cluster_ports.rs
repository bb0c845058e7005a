//! The last step of a drain: no cluster client may still depend on the node.

use std::net::{SocketAddr, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use tidemark_dpr::NodeId;
use tidemark_gateway::Port;
use tidemark_proto::ClusterStatus;

use crate::drivers::gateway::hosted::DRAIN_TIMEOUT;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(20);

/// Waits for each of a drained node's workers to close its cluster ports, which it does last.
pub fn await_closed(status: &ClusterStatus, node: NodeId) {
    // Only a worker that has hung takes this long.
    let deadline = Instant::now() + DRAIN_TIMEOUT * 3 / 2;
    let is_open = |port: SocketAddr| TcpStream::connect_timeout(&port, CONNECT_TIMEOUT).is_ok();
    for worker in status.workers.iter().filter(|it| it.worker.node == node && it.is_up) {
        while Instant::now() < deadline && is_open(Port::Durable.at_worker(worker.member.address)) {
            thread::sleep(POLL);
        }
    }
}
