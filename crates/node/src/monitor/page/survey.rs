//! What the page shows that the leader does not know: hot keys, paused nodes, and the last commit.
//!
//! This node asks a few others itself, at most once a second and only while a page is open. So the cost
//! is the same in a cluster of any size, and it still has answers while no coordinator leads.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use indexmap::IndexSet;
use tidemark_dpr::NodeId;
use tidemark_proto::{
    ClusterStatus, HotKey, Inspection, LastCommit, TrustedToWorker, WorkerToClient,
};

use crate::admin::{supervisors, workers};
use crate::{Cluster, Role, State};

const ASK_EVERY: Duration = Duration::from_secs(1);
/// An older survey is from before anyone was looking.
const MAX_AGE: Duration = Duration::from_secs(5);
/// Those with the busiest shards are asked, since a key is no hotter than its shard.
const MAX_ASKED_WORKERS: usize = 16;
const MAX_ASKED_NODES: usize = 8;
const CONNECT_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Clone, Default)]
pub struct Survey {
    pub hot_keys: Vec<HotKey>,
    /// Some of their processes are stopped, or their machines answer and their supervisors do not.
    pub paused: BTreeSet<NodeId>,
    pub last_commit: Option<LastCommit>,
}

#[derive(Default)]
pub struct Surveyor(Arc<Mutex<Latest>>);

#[derive(Default)]
struct Latest {
    /// With when it was begun.
    survey: Option<(Instant, Survey)>,
    is_asking: bool,
}

impl Surveyor {
    /// Gives the latest at once, since a paused node keeps the next waiting.
    pub fn survey(
        &self,
        cluster: &Arc<Cluster>,
        node: NodeId,
        status: Option<&ClusterStatus>,
        rates: &[Option<u64>],
    ) -> Survey {
        let mut latest = self.0.lock().expect("nobody panics with it");
        if !latest.is_asking && latest.survey.as_ref().is_none_or(|it| it.0.elapsed() > ASK_EVERY) {
            let own = cluster.machines[&node].own_address(Role::Worker(0));
            let workers = status.map_or(vec![own], |status| busiest_workers(status, rates));
            let (nodes, cluster, shared) =
                (suspects(cluster, status), cluster.clone(), self.0.clone());
            let ask = move || {
                let survey = Some((Instant::now(), take(&cluster, &workers, nodes)));
                *shared.lock().expect("nobody panics with it") =
                    Latest { survey, is_asking: false };
            };
            latest.is_asking = thread::Builder::new().name("survey".into()).spawn(ask).is_ok();
        }
        let Some((at, mut survey)) = latest.survey.clone().filter(|it| it.0.elapsed() < MAX_AGE)
        else {
            return Survey::default();
        };
        survey.last_commit.iter_mut().for_each(|it| it.age += at.elapsed());
        survey
    }
}

pub(super) fn busiest_workers(status: &ClusterStatus, rates: &[Option<u64>]) -> Vec<SocketAddr> {
    let up = status.workers.iter().filter(|it| it.is_up);
    let up = BTreeMap::from_iter(up.map(|it| (it.worker, it.member.address)));
    let mut shards = Vec::from_iter(status.shards.iter().zip(rates));
    shards.sort_by_key(|&(_, rate)| Reverse(rate));
    let owners = IndexSet::<_>::from_iter(shards.iter().filter_map(|(it, _)| up.get(&it.worker)));
    owners.into_iter().take(MAX_ASKED_WORKERS).copied().collect()
}

/// The nodes that may be paused.
fn suspects(cluster: &Cluster, status: Option<&ClusterStatus>) -> Vec<NodeId> {
    let is_suspect = |node: &NodeId| match status {
        Some(status) => {
            (!status.nodes_up.contains(*node) && !status.draining.contains(node))
                || status.gateway_problems.iter().any(|(other, _)| other == node)
        }
        None => cluster.machines[node].runs_coordinator,
    };
    cluster.machines.keys().copied().filter(is_suspect).take(MAX_ASKED_NODES).collect()
}

/// Whatever cannot be asked is left out.
fn take(cluster: &Cluster, workers: &[SocketAddr], suspects: Vec<NodeId>) -> Survey {
    let mut survey = Survey::default();
    let workers = Vec::from_iter(workers.iter().copied().enumerate());
    let answers = workers::ask(cluster, &workers, &TrustedToWorker::Inspect);
    for answer in answers.unwrap_or_default().into_values() {
        if let WorkerToClient::Inspection(inspection) = answer {
            survey.hot_keys.extend(inspection.hot_keys);
            survey.last_commit = survey.last_commit.max(inspection.last_commit);
        }
    }
    survey.hot_keys.sort_by_key(|it| Reverse(it.calls));
    survey.hot_keys.truncate(Inspection::MAX_HOT_KEYS);

    let lists = supervisors::ask_for_processes(cluster, suspects.into_iter()).unwrap_or_default();
    let accepts = |node| {
        let address = cluster.machines[&node].address(Role::Supervisor);
        TcpStream::connect_timeout(&address, CONNECT_TIMEOUT).is_ok()
    };
    let paused = lists.into_iter().filter(|(node, list)| match list {
        Ok(processes) => processes.iter().any(|it| it.state == State::Paused),
        Err(error) => error.kind() == ErrorKind::TimedOut && accepts(*node),
    });
    survey.paused = paused.map(|(node, _)| node).collect();
    survey
}
