//! Making sure that an operator's command reaches the cluster that its config describes.
//!
//! A config may still list an address that has since passed to another cluster with the same secrets.
//! So every node is first asked whose it is. One that gives another `name` is left out. If those with
//! the right name are of different clusters, nothing tells which is meant, and the command is refused.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;

use tidemark_dpr::{ClusterId, NodeId};
use tidemark_proto::{TrustedToWorker, WorkerToClient};

use super::workers;
use crate::{Cluster, Role};

#[derive(Debug, thiserror::Error)]
pub enum RollCallError {
    #[error(
        "this config is for the cluster `{ours}`, but the address of its node {node} belongs to \
         `{theirs}`; correct `name`, or the nodes' addresses"
    )]
    OtherName { ours: String, node: NodeId, theirs: String },
    #[error(
        "the addresses of nodes {0} and {1} belong to different clusters of the same name; delete \
         from the config the nodes that have left the cluster that you mean"
    )]
    Mixed(NodeId, NodeId),
    #[error(
        "no node says that it is of this cluster; see `tidemark status`, and check the config's \
         addresses and peer secret"
    )]
    Unidentified,
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// What a roll call has found. It is empty where none was taken.
#[derive(Clone, Default)]
pub(crate) struct Roll {
    /// A node that was silent is believed later only if it has this id.
    pub cluster: Option<ClusterId>,
    /// The nodes that were left out, each with the address by which our coordinators may still name it.
    pub foreign: BTreeMap<NodeId, SocketAddr>,
}

/// Takes out of `cluster` the machines that now belong to another.
pub fn without_strangers(mut cluster: Cluster) -> Result<Cluster, RollCallError> {
    let (mut first, mut stranger, mut is_any_ours) = (None, None, false);
    for (node, (name, id)) in ask_workers(&cluster)? {
        if name != cluster.config.name {
            let machine = cluster.machines.remove(&node).expect("it was asked");
            cluster.roll.foreign.insert(node, machine.address(Role::Coordinator));
            stranger.get_or_insert((node, name));
            continue;
        }
        is_any_ours = true;
        match (first, id) {
            (None, Some(id)) => first = Some((node, id)),
            (Some((other, its)), Some(id)) if its != id => {
                return Err(RollCallError::Mixed(other, node));
            }
            _ => {}
        }
    }
    if let Some((node, theirs)) = stranger
        && (!is_any_ours || cluster.coordinators().is_empty())
    {
        return Err(RollCallError::OtherName { ours: cluster.config.name, node, theirs });
    }
    cluster.roll.cluster = first.map(|(_, id)| id);
    Ok(cluster)
}

/// The id that a server must show, if it is reached by the password alone. A node that was silent may
/// be of another cluster, which has the same password and another peer secret.
pub fn identify(cluster: &Cluster) -> Result<ClusterId, RollCallError> {
    match cluster.roll.cluster {
        Some(id) => Ok(id),
        None => without_strangers(cluster.clone())?.roll.cluster.ok_or(RollCallError::Unidentified),
    }
}

/// Asks each node's first worker. Those that are down or silent are left out.
fn ask_workers(cluster: &Cluster) -> io::Result<BTreeMap<NodeId, (String, Option<ClusterId>)>> {
    let machines = cluster.machines.iter();
    let firsts = Vec::from_iter(machines.map(|(&node, it)| (node, it.address(Role::Worker(0)))));
    let answers = workers::ask(cluster, &firsts, &TrustedToWorker::Identify)?;
    let identity = |(node, answer)| match answer {
        WorkerToClient::Identity(name, id) => Some((node, (name, id))),
        _ => None,
    };
    Ok(answers.into_iter().filter_map(identity).collect())
}
