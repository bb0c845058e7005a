//! A restore whose last order reaches the coordinator, and is never answered.

mod common;

use std::io::{self, Read};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use common::*;
use tidemark_dpr::{NodeId, ShardId};
use tidemark_node::Role;
use tidemark_node::backup::{Source, restore_shards};

/// A listener's greeting, verdict and proof.
const HANDSHAKE_BYTES: u64 = 48 + 1 + 32;

/// How much the coordinator may say on each new link.
static PASSED_BYTES: AtomicU64 = AtomicU64::new(u64::MAX);

fn forward(listener: &TcpListener, to: SocketAddr) -> io::Result<()> {
    loop {
        let (near, far) = (listener.accept()?.0, TcpStream::connect(to)?);
        let back = (far.try_clone()?, near.try_clone()?, PASSED_BYTES.load(Ordering::SeqCst));
        for (from, mut to, bytes) in [back, (near, far, u64::MAX)] {
            thread::spawn(move || {
                if io::copy(&mut from.take(bytes), &mut to).ok() != Some(bytes) {
                    let _ = to.shutdown(Shutdown::Both);
                }
            });
        }
    }
}

#[test]
fn a_restore_that_has_opened_the_cluster_does_not_ask_to_be_run_again() {
    let fleet = Fleet(Cluster::stopped());
    fleet.configure("", 1);
    let (_nodes, dir) = (fleet.start(1), fleet.0.scratch().join("backup"));
    fleet.run(&format!("backup {}", dir.display()));

    let mut cluster = tidemark_node::Cluster::load(&fleet.config()).unwrap();
    let real = cluster.machines.get_mut(&NodeId(0)).unwrap();
    let (mut proxy, coordinator) = (real.clone(), real.address(Role::Coordinator));
    (real.runs_coordinator, proxy.ip, proxy.workers) = (false, [127, 0, 0, 11].into(), 0);
    let listener = TcpListener::bind(proxy.address(Role::Coordinator)).unwrap();
    thread::spawn(move || forward(&listener, coordinator));
    cluster.machines.insert(NodeId(1), proxy);

    let backup = Source::backup(&dir).unwrap();
    let lose_answers = |_, _| PASSED_BYTES.store(HANDSHAKE_BYTES, Ordering::SeqCst);
    let restored = restore_shards(&cluster, &backup, &[ShardId(0)], lose_answers);
    fleet.wait_until_healthy();
    assert_eq!(restored.map_err(|error| error.to_string()), Ok(0));
}
