//! Finds what would stop a node's processes from starting, while there is still one place to say it.

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use rustix::process::{Resource, getrlimit};
use socket2::{Domain, Socket, Type};
use tidemark_dpr::NodeId;
use tidemark_proto::ClusterStatus;
use tidemark_runtime::Tls;

use crate::admin::Admin;
use crate::config::require;
use crate::data_dir::DataDirError;
use crate::stores::etcd::EtcdError;
use crate::{Cluster, Config, NodeError, Role, access, disks, sealing_keys};

/// A process that was just killed lets go of its lock a moment before its sockets.
const PORT_TIMEOUT: Duration = Duration::from_millis(300);
/// A worker keeps a copy's newest segment open, and its marker for the shared log.
const FILES_PER_COPY: u64 = 2;

/// Before a start. It also takes note of the nodes' disks and keys.
pub(super) fn prepare(cluster: &mut Cluster, nodes: &[NodeId]) -> Result<(), NodeError> {
    let Config { tls, etcd_tls, peer_secret_file, password_file, acl_file, .. } = &cluster.config;
    let keys = tls.iter().map(|tls| &tls.key).chain(etcd_tls.iter().flat_map(|tls| &tls.key));
    for path in keys.chain(peer_secret_file).chain(password_file).chain(acl_file) {
        if path.metadata().is_ok_and(|file| file.mode() & 0o004 != 0) {
            tracing::warn!("any user may read the secret in {}; `chmod o-r` it", path.display());
        }
    }
    check_files(cluster)?;
    for &node in nodes {
        check_open_files(cluster, node)?;
        listeners(cluster, node).try_for_each(check_port)?;
    }
    disks::check(cluster, nodes)?;
    nodes.iter().for_each(|&node| sealing_keys::remember(cluster, node));
    Ok(())
}

/// Before a node that runs as `now` stops, in order to start as `next`. It changes nothing.
pub(super) fn check_successor(
    now: &Cluster,
    next: &Cluster,
    node: NodeId,
) -> Result<(), NodeError> {
    check_open_files(next, node)?;
    check_files(next)?;
    access::check_certificates(next)?;
    let held = BTreeSet::from_iter(listeners(now, node).map(|it| it.port()));
    for address in listeners(next, node) {
        // The node itself may have that port now, so only the address can be tried.
        let port = if held.contains(&address.port()) { 0 } else { address.port() };
        check_port(SocketAddr::new(address.ip(), port))?;
    }
    if next.machines[&node].data_dir != now.machines[&node].data_dir
        && let Err(error @ DataDirError::OtherNode { .. }) = next.data_dir(node).root()
    {
        return Err(error.into());
    }
    // Its own config may be the wrong one, which this restart is to mend.
    let Ok(ClusterStatus { settings: made, .. }) = Admin::new(now).health(node) else {
        return Ok(());
    };
    let links =
        |it: &Cluster| (it.config.name.clone(), it.security().peer_secret, it.config.tls.is_some());
    require(
        now.config.nodes.len() == 1 || links(now) == links(next),
        "with another name, peer secret or use of TLS, it could not reach the other nodes. Put that \
         back, or stop every node to change it",
    )?;
    let (shards, copies) = (next.config.shards, next.config.copies.unwrap_or(made.copies));
    require(
        (shards, copies) == (made.shards, made.copies),
        format!(
            "this cluster was made with {} shards and {} copies, not {shards} and {copies}. Put those \
             back in the config; to change them, restore a backup into a new cluster",
            made.shards, made.copies
        ),
    )
}

fn check_files(cluster: &Cluster) -> Result<(), NodeError> {
    let Config { tls, etcd_tls, .. } = &cluster.config;
    let own = tls.iter().flat_map(|tls| [&tls.ca, &tls.cert, &tls.key]);
    let etcds = etcd_tls.iter().flat_map(|tls| tls.cert.iter().chain(&tls.key).chain([&tls.ca]));
    for path in own.chain(etcds) {
        std::fs::File::open(path).map_err(NodeError::file("read", path))?;
    }
    access::check_users(cluster)?;
    if let Some(files) = &cluster.security().tls {
        Tls::server(files).and(Tls::client(files))?;
    }
    let secured = cluster.config.etcd.iter().find(|url| url.starts_with("https://"));
    match secured.filter(|_| tls.is_none() && etcd_tls.is_none()) {
        Some(url) => Err(EtcdError::NoTlsFiles(url.clone()).into()),
        None => Ok(()),
    }
}

fn listeners(cluster: &Cluster, node: NodeId) -> impl Iterator<Item = SocketAddr> {
    let roles = cluster.machines[&node].roles().chain([Role::Supervisor]);
    roles.flat_map(move |role| cluster.listeners(node, role))
}

/// Refuses only a limit that is too low however the copies are shared out, by nodes or by workers.
fn check_open_files(cluster: &Cluster, node: NodeId) -> Result<(), NodeError> {
    let copies = (cluster.config.shards * cluster.config.copies()) as u64;
    let all_workers = cluster.machines.values().map(|it| u64::from(it.workers)).sum();
    let if_alike = u64::from(cluster.machine(node)?.workers) * cluster.machines.len() as u64;
    let needed = FILES_PER_COPY * (copies / if_alike.max(all_workers));
    match getrlimit(Resource::Nofile).current {
        Some(limit) if limit <= needed => Err(NodeError::TooFewFiles { node, needed, limit }),
        _ => Ok(()),
    }
}

/// It does not listen, since a client that connected during a check would be accepted and reset.
fn hold_port(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    Ok(socket)
}

fn check_port(address: SocketAddr) -> Result<(), NodeError> {
    let start = Instant::now();
    loop {
        match hold_port(address) {
            Ok(_) => return Ok(()),
            Err(error) if error.kind() != io::ErrorKind::AddrInUse => {
                return Err(NodeError::Listen { address, error });
            }
            Err(_) if start.elapsed() > PORT_TIMEOUT => {
                return Err(NodeError::PortInUse { address });
            }
            Err(_) => std::thread::sleep(Duration::from_millis(10)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_port_that_is_being_checked_accepts_no_client() {
        let held = hold_port(([127, 0, 77, 1], 0).into()).unwrap();
        let outcome = std::net::TcpStream::connect(held.local_addr().unwrap().as_socket().unwrap());
        assert_eq!(outcome.err().map(|error| error.kind()), Some(io::ErrorKind::ConnectionRefused));
    }
}
