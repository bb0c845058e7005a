//! Restarts nodes one at a time, each only while every other is [ready](super::is_ready).
//!
//! It also waits for a healthy cluster, since a node that starts while etcd is down, say, may not serve.
//! That is waived for a node that is not ready itself, whose restart may be the cure.
//!
//! The leader gives one command at a time the *turn*. A node is stopped only on a look that was taken
//! during the turn, and that lasts until the node is seen to have stopped.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};
use std::{io, thread};

use tidemark_dpr::{NodeId, WorldLine};
use tidemark_proto::{OperatorToCoordinator, RestartId};

use super::{ASK_TIMEOUT, Admin, AdminError, Report, is_ready, supervisors};
use crate::{Cluster, Process, Role};

/// Each look asks every node, so a larger cluster is asked less often.
const POLL: Duration = Duration::from_millis(100);
const POLL_PER_NODE: Duration = Duration::from_millis(1);
/// A restart takes a moment, which needs no explaining.
const EXPLAIN_EVERY: Duration = Duration::from_secs(2);
const MAX_NAMED_NODES: usize = 8;
const MAX_NAMED_PROBLEMS: usize = 3;

#[derive(Debug, thiserror::Error)]
pub enum RestartError {
    #[error("node {node} has not been stopped, since after {waited:?} {why}")]
    NotStopped { node: NodeId, waited: Duration, why: String },
    #[error("node {0} did not take the order to restart: {1}")]
    NotOrdered(NodeId, io::Error),
    #[error("node {node} was told to restart, and after {waited:?} {why}; read its log")]
    NotBack { node: NodeId, waited: Duration, why: String },
    #[error(
        "node {0} is back, but the cluster rolled back meanwhile, to world-line {1}; the leader's \
         log says why"
    )]
    RolledBack(NodeId, WorldLine),
    #[error("every node has restarted, but after {waited:?} {why}")]
    NotSettled { waited: Duration, why: String },
    #[error(transparent)]
    Io(#[from] io::Error),
}

pub enum Progress<'a> {
    /// Why it cannot go on yet.
    Waiting(&'a str),
    Stopping(NodeId),
    Back(NodeId, Duration),
}

pub struct Restarter<'a, F> {
    pub cluster: &'a Cluster,
    /// For each wait.
    pub timeout: Duration,
    pub tell: F,
}

/// The config's nodes, but for those that are drained and switched off. The leader's is last, so that
/// the lead passes only once.
pub fn all_nodes(cluster: &Cluster) -> io::Result<Vec<NodeId>> {
    let report = Report::of_cluster(cluster)?;
    let mut nodes = Vec::from_iter(needed_nodes(cluster, &report));
    nodes.sort_by_key(|&node| report.status.as_ref().is_some_and(|it| it.leader == node));
    Ok(nodes)
}

/// One node's turn, which is given back when it is dropped.
struct Turn {
    admin: Admin,
    id: RestartId,
    node: NodeId,
}

impl Turn {
    fn take(cluster: &Cluster, node: NodeId) -> Result<Turn, AdminError> {
        let turn = Turn { admin: Admin::new(cluster), id: RestartId(rand::random()), node };
        turn.renew().map(|()| turn)
    }

    fn renew(&self) -> Result<(), AdminError> {
        let order = OperatorToCoordinator::TakeRestartTurn(self.id, self.node);
        self.admin.ask(&order, ASK_TIMEOUT).map(drop)
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        // If this fails, the turn runs out.
        let _ = self.admin.ask(&OperatorToCoordinator::EndRestartTurn(self.id), ASK_TIMEOUT);
    }
}

/// What a look has found, or else what is in the way.
type Look<T> = io::Result<Result<T, String>>;

fn look(cluster: &Cluster, obstacle: impl Fn(&Report) -> Option<String>) -> Look<Report> {
    let report = Report::of_cluster(cluster)?;
    Ok(obstacle(&report).map_or(Ok(report), Err))
}

/// A command that has to wait does not hold the turn, so another may restart the node that it waits for.
fn look_in_turn(cluster: &Cluster, node: NodeId) -> Look<(Report, Option<Turn>)> {
    let may_stop = || look(cluster, |report| why_not_stop(cluster, report, node));
    match may_stop()? {
        // The only node may have no leader to ask.
        Ok(report) if needed_nodes(cluster, &report).all(|it| it == node) => {
            return Ok(Ok((report, None)));
        }
        Ok(_) => {}
        Err(why) => return Ok(Err(why)),
    }
    let asked_at = Instant::now();
    let turn = match Turn::take(cluster, node) {
        Ok(turn) => turn,
        Err(AdminError::Refused(why)) => return Ok(Err(why)),
        Err(error) => return Ok(Err(error.to_string())),
    };
    Ok(may_stop()?.and_then(|report| match asked_at.elapsed() < RestartId::TURN / 4 {
        true => Ok((report, Some(turn))),
        false => Err("the nodes answer too slowly".into()),
    }))
}

impl<F: FnMut(Progress)> Restarter<'_, F> {
    /// Returns once the node is ready again.
    pub fn restart(&mut self, node: NodeId) -> Result<(), RestartError> {
        let (cluster, waited) = (self.cluster, self.timeout);
        let before = self.wait(|| look_in_turn(cluster, node))?;
        let (before, turn) =
            before.map_err(|why| RestartError::NotStopped { node, waited, why })?;
        let (mut old, began) = (processes_of(&before, node), Instant::now());
        old.extend(before.missing_processes.iter().filter(|it| it.node == Some(node)).cloned());
        supervisors::order_restart(cluster, node, &old)
            .map_err(|error| RestartError::NotOrdered(node, error))?;
        (self.tell)(Progress::Stopping(node));
        let after = self.wait(|| {
            look(cluster, |report| {
                // A new leader learns of the turn from this.
                if let Some(turn) = turn.as_ref().filter(|_| is_stopping(report, node, &old)) {
                    let _ = turn.renew();
                }
                why_not_back(report, node, &old)
            })
        })?;
        if after.is_err() {
            // The node may still seem ready, so the turn is left to run out.
            std::mem::forget(turn);
        }
        let after = after.map_err(|why| RestartError::NotBack { node, waited, why })?;
        (self.tell)(Progress::Back(node, began.elapsed()));
        match [before, after].map(|report| Some(report.status?.worldline)) {
            [Some(then), Some(now)] if now != then => Err(RestartError::RolledBack(node, now)),
            _ => Ok(()),
        }
    }

    pub fn settle(&mut self) -> Result<(), RestartError> {
        let (cluster, waited) = (self.cluster, self.timeout);
        self.wait(|| look(cluster, why_not_healthy))?
            .map(drop)
            .map_err(|why| RestartError::NotSettled { waited, why })
    }

    /// Looks until nothing is in the way, or the time is up.
    fn wait<T>(&mut self, look: impl Fn() -> Look<T>) -> Look<T> {
        let start = Instant::now();
        let (mut explained_at, mut explained) = (start, String::new());
        loop {
            let why = match look()? {
                Ok(found) => return Ok(Ok(found)),
                Err(why) => why,
            };
            if start.elapsed() >= self.timeout {
                return Ok(Err(why));
            }
            if explained_at.elapsed() > EXPLAIN_EVERY && why != explained {
                (self.tell)(Progress::Waiting(&why));
                (explained_at, explained) = (Instant::now(), why);
            }
            thread::sleep(POLL + POLL_PER_NODE * self.cluster.machines.len() as u32);
        }
    }
}

fn needed_nodes(cluster: &Cluster, report: &Report) -> impl Iterator<Item = NodeId> {
    let is_switched_off = |node: &NodeId| {
        report.status.as_ref().is_some_and(|status| status.draining.contains(node))
            && processes_of(report, *node).is_empty()
    };
    let nodes = BTreeSet::from_iter(cluster.config.nodes.iter().map(|it| it.id));
    nodes.into_iter().filter(move |node| !is_switched_off(node))
}

fn processes_of(report: &Report, node: NodeId) -> Vec<Process> {
    report.processes.iter().filter(|it| it.node == Some(node)).cloned().collect()
}

fn is_node_ready(report: &Report, node: NodeId) -> bool {
    let processes = processes_of(report, node);
    !processes.is_empty()
        && !report.missing_processes.iter().any(|it| it.node == Some(node))
        && report.status.as_ref().is_some_and(|status| is_ready(node, &processes, status))
}

fn why_not_stop(cluster: &Cluster, report: &Report, node: NodeId) -> Option<String> {
    let others = needed_nodes(cluster, report).filter(|&other| other != node);
    let unready = Vec::from_iter(others.filter(|&other| !is_node_ready(report, other)));
    if !unready.is_empty() {
        return Some(with_problems(not_ready(&unready), report));
    }
    if processes_of(report, node).is_empty() {
        return Some(with_problems(format!("node {node} takes no orders"), report));
    }
    why_not_healthy(report).filter(|_| is_node_ready(report, node))
}

fn is_stopping(report: &Report, node: NodeId, old: &[Process]) -> bool {
    let is_old = |new: &Process| {
        new.role != Role::Supervisor && old.iter().any(|it| it.incarnation == new.incarnation)
    };
    processes_of(report, node).iter().any(is_old)
}

fn why_not_back(report: &Report, node: NodeId, old: &[Process]) -> Option<String> {
    if is_stopping(report, node, old) {
        return Some(format!("node {node} is still stopping"));
    }
    (!is_node_ready(report, node)).then(|| with_problems(not_ready(&[node]), report))
}

fn why_not_healthy(report: &Report) -> Option<String> {
    (!report.is_healthy_but_for_memory())
        .then(|| with_problems("the cluster is not healthy".into(), report))
}

fn not_ready(nodes: &[NodeId]) -> String {
    let named = Vec::from_iter(nodes.iter().take(MAX_NAMED_NODES).map(NodeId::to_string));
    match (nodes.len(), nodes.len() - named.len()) {
        (1, _) => format!("node {} is not ready", nodes[0]),
        (_, 0) => format!("nodes {} are not ready", named.join(", ")),
        (_, more) => format!("nodes {} and {more} more are not ready", named.join(", ")),
    }
}

fn with_problems(what: String, report: &Report) -> String {
    match &report.problems[..report.problems.len().min(MAX_NAMED_PROBLEMS)] {
        [] => what,
        problems => format!("{what} ({})", problems.join("; ")),
    }
}
