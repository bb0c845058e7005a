//! Says `ready` once the cluster serves, and until then what it is waiting for.
//! It has a thread of its own, since standard output may be a pipe that nobody reads.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use tidemark_dpr::NodeId;
use tidemark_gateway::Ports;

use super::{Cluster, ProcessList, Role};
use crate::admin::{Admin, Report};

const FIRST_POLL: Duration = Duration::from_millis(10);
const SLOWEST_POLL: Duration = Duration::from_millis(500);
/// However many nodes wait on one coordinator, it is asked no more often than this in all.
const POLL_PER_NODE: Duration = Duration::from_millis(5);
/// Each question opens a link to every coordinator, so the gap grows while they are slow to start.
const BACK_OFF_OVER: Duration = Duration::from_secs(3);
const MAX_BACKOFF: f64 = 4.0;
/// Starting takes a moment, which needs no explaining.
const EXPLAIN_EVERY: Duration = Duration::from_secs(2);
const MAX_EXPLAINED_PROBLEMS: usize = 8;
/// Once every shard serves, how long to wait for the cluster to be wholly healthy too.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(3);

pub fn when_ready(
    cluster: Arc<Cluster>,
    nodes: Vec<NodeId>,
    list: ProcessList,
) -> io::Result<Arc<AtomicBool>> {
    let is_ready = Arc::new(AtomicBool::new(false));
    let flag = is_ready.clone();
    thread::Builder::new().name("announce".into()).spawn(move || {
        let (shards, configured) = (wait(&cluster, &nodes, &list), cluster.config.shards);
        if shards != configured {
            tracing::warn!(
                "the config says {configured} shards, but the cluster has {shards}; correct the config"
            );
        }
        flag.store(true, Ordering::Relaxed);
        let ip = cluster.gateway_ips(nodes[0]).pop().expect("a gateway listens");
        let Ports { session, fast, durable } = cluster.machines[&nodes[0]].gateway_ports;
        let [session, fast, durable] = [session, fast, durable].map(|it| SocketAddr::new(ip, it));
        let page = cluster.machines[&nodes[0]].address(Role::Supervisor);
        say(&format!("watch it at http://{page}/"));
        say(&format!(
            "ready: {shards} shards on {}; Redis clients connect to {session} (session), \
             {fast} (fast) or {durable} (durable)",
            match cluster.config.nodes.len() {
                1 => "1 node".into(),
                nodes => format!("{nodes} nodes"),
            },
        ));
    })?;
    Ok(is_ready)
}

/// Returns how many shards the cluster has.
fn wait(cluster: &Cluster, nodes: &[NodeId], list: &ProcessList) -> usize {
    let (admin, start) = (Admin::new(cluster), Instant::now());
    let (mut serving_since, mut explained_at, mut explained) = (None, start, Vec::new());
    loop {
        let status = if cluster.is_local { admin.status() } else { admin.health(nodes[0]) };
        let mut report = Report::new(list.processes(), status.map_err(|error| error.to_string()));
        serving_since =
            report.every_shard_serves().then(|| serving_since.unwrap_or(Instant::now()));
        if serving_since
            .is_some_and(|at| report.is_healthy_but_for_memory() || at.elapsed() > SETTLE_TIMEOUT)
        {
            report.problems =
                nodes.iter().filter_map(|&node| mute_gateway(cluster, node)).collect();
            if let Some(status) = report.status.as_ref().filter(|_| report.problems.is_empty()) {
                return status.settings.shards;
            }
        }
        report.problems.truncate(MAX_EXPLAINED_PROBLEMS);
        if explained_at.elapsed() > EXPLAIN_EVERY && report.problems != explained {
            report.problems.iter().for_each(|problem| say(&format!("waiting: {problem}")));
            (explained_at, explained) = (Instant::now(), report.problems);
        }
        let backoff = (1.0 + start.elapsed().div_duration_f64(BACK_OFF_OVER)).min(MAX_BACKOFF);
        let share = POLL_PER_NODE.mul_f64(backoff) * (cluster.machines.len() / nodes.len()) as u32;
        thread::sleep((start.elapsed() / 20).clamp(FIRST_POLL, SLOWEST_POLL).max(share));
    }
}

fn mute_gateway(cluster: &Cluster, node: NodeId) -> Option<String> {
    let address = cluster.machines[&node].own_address(Role::Gateway);
    let error = tidemark_client::discover(&address.to_string(), &cluster.security()).err()?;
    Some(format!("node-{node}/gateway does not answer: {error}"))
}

/// Nobody listening is no reason to stop serving.
fn say(line: &str) {
    let _ = writeln!(io::stdout(), "{line}");
}
