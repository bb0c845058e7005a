//! What is asked of nodes' supervisors, at their HTTP ports.

use std::io;

use bytes::Bytes;
use hyper::http::request::Builder;
use hyper::{Request, header};
use tidemark_dpr::NodeId;

use super::ASK_TIMEOUT;
use crate::http::{self, Endpoint};
use crate::monitor::{MEANT_FOR, name_tag};
use crate::restart_orders::{PROOF, proof};
use crate::{Cluster, Process, Role};

/// Asks all these nodes at once.
pub(crate) fn ask_for_processes(
    cluster: &Cluster,
    nodes: impl Iterator<Item = NodeId>,
) -> io::Result<Vec<(NodeId, io::Result<Vec<Process>>)>> {
    let runtime = http::runtime()?;
    let ask = |node| (node, runtime.spawn(call(cluster, node, Request::get("/processes"))));
    let finish = |(node, asking)| {
        let body: Result<io::Result<Bytes>, _> = runtime.block_on(asking);
        let body = body.unwrap_or_else(|error: tokio::task::JoinError| Err(error.into()));
        (node, body.and_then(|it| Ok(serde_json::from_slice(&it)?)))
    };
    Ok(Vec::from_iter(nodes.map(ask)).into_iter().map(finish).collect())
}

/// Has a node stop and start again, if it still runs `processes`. It returns before that begins.
pub(super) fn order_restart(
    cluster: &Cluster,
    node: NodeId,
    processes: &[Process],
) -> io::Result<()> {
    let request = Request::post("/restart").header(PROOF, proof(cluster, node, processes));
    http::runtime()?.block_on(call(cluster, node, request)).map(drop)
}

fn call(
    cluster: &Cluster,
    node: NodeId,
    request: Builder,
) -> impl Future<Output = io::Result<Bytes>> + use<> {
    let url = format!("http://{}", cluster.machines[&node].address(Role::Supervisor));
    let request = request
        .header(MEANT_FOR, name_tag(cluster))
        .header(header::AUTHORIZATION, format!("Bearer {}", cluster.metrics_token()));
    async move {
        let mut endpoint = Endpoint::new(url.parse().map_err(io::Error::other)?, None, None);
        let sending = endpoint.send(request.body("".into()).map_err(io::Error::other)?);
        tokio::time::timeout(ASK_TIMEOUT, sending).await?
    }
}
