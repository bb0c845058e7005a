//! What an operator asks of a running cluster: its status, a drain, a restart, or to go on at a risk.

mod cluster_ports;
mod coordinators;
pub mod founding;
pub mod holdup;
mod report;
pub mod restart;
pub mod rewind;
pub mod roll_call;
pub(crate) mod supervisors;
pub(crate) mod workers;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::{Duration, Instant};
use std::{io, thread};

pub use coordinators::is_last_coordinator;
pub use report::{Report, is_ready, runs};
use tidemark_dpr::probe::planted;
use tidemark_dpr::{NodeId, WallTime};
use tidemark_proto::problems::{
    IS_A_STANDBY, last_witness, still_a_witness, why_no_only_witness, why_no_taker,
};
use tidemark_proto::{
    ArchiveStatus, ClusterStatus, CoordinatorToOperator, Dispute, Event, Frames, Links, NameDigest,
    NamedQuestion, OperatorToCoordinator, RestoreId, RestoreStep, Risk, ShardStatus, Trust,
};
use tidemark_runtime::{Hub, Security};

use crate::Cluster;

/// Long enough for a standby to take over.
const ASK_TIMEOUT: Duration = Duration::from_secs(1);
/// A coordinator that says no may be leading a moment later.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);
const DRAIN_POLL: Duration = Duration::from_millis(100);
/// How long a drain waits while no coordinator answers, or for its order to be durable.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a drain waits for the archive's next cut.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(15);
/// How long an operator's acceptance of a risk is repeated, while no coordinator leads.
const ACCEPT_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    #[error("no coordinator answers: {0}")]
    NoAnswer(String),
    #[error("the coordinator says: {0}")]
    Refused(String),
    #[error("the coordinator says: {}", .0.words)]
    Disputed(Dispute),
    #[error("node {0} is no longer draining; someone has undone it")]
    Undone(NodeId),
    #[error(
        "the order for node {0} is not durable, and may or may not take effect later. Mend what \
         `tidemark status` names, and give it again"
    )]
    NotDurable(NodeId),
    #[error("node {0} holds no shard, but must keep running: {1}. Then run this command again")]
    StillNeeded(NodeId, String),
    #[error("{0}")]
    LastWitness(String),
    #[error("node {0} must keep running, since its shards have nowhere to go: {1}")]
    NoTaker(NodeId, String),
    #[error(
        "node {0} serves nothing, but must not be removed yet: node {1} has not been told who the \
         store's witnesses now are. Start or mend node {1}. If it is gone for good, drain it or delete \
         it from the config. Then run this command again"
    )]
    Uninformed(NodeId, NodeId),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Speaks to whichever coordinator leads.
#[derive(Clone)]
pub struct Admin {
    coordinators: Vec<SocketAddr>,
    /// Those in the config.
    nodes: BTreeSet<NodeId>,
    /// Addresses that have passed to another cluster.
    foreign: Vec<SocketAddr>,
    security: Security,
    name: NameDigest,
}

impl Admin {
    pub fn new(cluster: &Cluster) -> Admin {
        let nodes = cluster.machines.keys().chain(cluster.roll.foreign.keys()).copied().collect();
        let foreign = cluster.roll.foreign.values().copied().collect();
        let (security, name) = (cluster.security(), NameDigest::of(&cluster.config.name));
        Admin { coordinators: cluster.coordinators(), nodes, foreign, security, name }
    }

    pub fn status(&self) -> Result<ClusterStatus, AdminError> {
        self.ask(&OperatorToCoordinator::GetStatus, ASK_TIMEOUT)
    }

    /// A status with only `node`'s workers, and the shards that are worst off. Unlike the whole, it
    /// is small enough for every node of a large cluster to ask for.
    pub fn health(&self, node: NodeId) -> Result<ClusterStatus, AdminError> {
        self.ask(&OperatorToCoordinator::GetHealth(node), ASK_TIMEOUT)
    }

    /// Repeats the order until the status shows it. An answer alone does not make it durable.
    pub fn set_draining(&self, node: NodeId, drains: bool) -> Result<ClusterStatus, AdminError> {
        let (order, deadline) =
            (OperatorToCoordinator::SetDraining(node, drains), Instant::now() + DRAIN_TIMEOUT);
        let mut status = self.ask(&order, 3 * ASK_TIMEOUT)?;
        while status.draining.contains(&node) != drains {
            if Instant::now() > deadline {
                return Err(AdminError::NotDurable(node));
            }
            thread::sleep(ASK_AGAIN_AFTER);
            status = self.ask(&order, DRAIN_TIMEOUT)?;
        }
        Ok(status)
    }

    /// Whether the status advises that `risk` may be accepted.
    pub fn is_offered(&self, risk: Risk) -> Result<bool, AdminError> {
        match self.status() {
            Ok(status) => {
                let mut problems = status.shards.iter().flat_map(|shard| &shard.problem);
                Ok(problems.any(|problem| problem.contains(&risk.advice())))
            }
            Err(AdminError::Refused(why)) if why.contains(&risk.advice()) => Ok(true),
            Err(error) => Err(error),
        }
    }

    /// Repeats the order to every coordinator until a leader answers. It does not cover a later wait.
    pub fn accept(&self, risk: Risk) -> Result<ClusterStatus, AdminError> {
        self.ask(&OperatorToCoordinator::Accept(risk), ACCEPT_TIMEOUT)
    }

    /// What [`Risk::LostCommits`] stands for, or `None` if a coordinator leads.
    pub fn dispute(&self) -> Result<Option<Dispute>, AdminError> {
        let deadline = Instant::now() + ACCEPT_TIMEOUT;
        loop {
            match self.ask(&OperatorToCoordinator::GetDispute, ASK_TIMEOUT) {
                Err(AdminError::Disputed(dispute)) => return Ok(Some(dispute)),
                Err(AdminError::Refused(_) | AdminError::NoAnswer(_))
                    if Instant::now() < deadline => {}
                outcome => return outcome.map(|_| None),
            }
        }
    }

    /// Gives up that dispute's commits and no others, and waits until a leader answers.
    pub fn give_up(&self, dispute: Dispute) -> Result<ClusterStatus, AdminError> {
        self.ask(&OperatorToCoordinator::GiveUp(dispute.commits), ACCEPT_TIMEOUT)
    }

    /// The step has been taken once the view shows it. An answer alone does not make it durable.
    pub(crate) fn restore(&self, id: RestoreId, step: RestoreStep) -> Result<(), AdminError> {
        self.ask(&OperatorToCoordinator::Restore(id, step), 5 * ASK_TIMEOUT).map(drop)
    }

    /// Moves every shard and copy off `node`, and returns once it can be switched off.
    /// `progress` hears how many shards still need it.
    ///
    /// A copy stays if no other node could take it, as in a cluster of three. Returns how many did.
    pub fn drain(
        &self,
        node: NodeId,
        mut progress: impl FnMut(usize, &ClusterStatus),
    ) -> Result<usize, AdminError> {
        let (mut status, mut emptied_at) = (self.set_draining(node, true)?, None);
        loop {
            let held = status.shards.iter().filter(|shard| shard.placement.copies.contains(&node));
            let left = held.clone().filter(|shard| !is_spare_copy(&status, shard, node)).count();
            progress(left, &status);
            if status.last_witnesses.contains(&node) {
                return Err(AdminError::LastWitness(last_witness(&status, node)));
            }
            if left == 0 && !is_needed_as_witness(&status, node) {
                let Some(other) = self.first_uninformed(&status) else {
                    cluster_ports::await_closed(&status, node);
                    self.await_archive(node, &status)?;
                    return Ok(held.count());
                };
                if emptied_at.get_or_insert_with(Instant::now).elapsed() > DRAIN_TIMEOUT {
                    return Err(AdminError::Uninformed(node, other));
                }
            }
            if let Some(cause) = why_no_only_witness(&status).filter(|_| left == 0) {
                return Err(AdminError::StillNeeded(node, cause.to_owned()));
            }
            if let Some(cause) = why_no_taker(&status).filter(|_| left > 0) {
                return Err(AdminError::NoTaker(node, cause.to_owned()));
            }
            thread::sleep(DRAIN_POLL);
            status = self.ask(&OperatorToCoordinator::GetStatus, DRAIN_TIMEOUT)?;
            if !status.draining.contains(&node) {
                return Err(AdminError::Undone(node));
            }
        }
    }

    /// A copy that has moved begins with a snapshot, so only the old one may have the last seconds of
    /// its log. This waits until the archive has all that is committed, for as long as that gains cuts.
    fn await_archive(&self, node: NodeId, status: &ClusterStatus) -> Result<(), AdminError> {
        let Some(first) = &status.archive else { return Ok(()) };
        // A leader that has not read the index knows of no cut, and so does not tell its time.
        let time_of = |it: &ArchiveStatus| {
            it.cut.map(|(_, time)| WallTime(time.0 + it.lag.as_millis() as u64))
        };
        let (mut now, mut newest, mut grown_at) = (time_of(first), first.cut, Instant::now());
        loop {
            let Some(archive) = self.ask(&OperatorToCoordinator::GetStatus, DRAIN_TIMEOUT)?.archive
            else {
                return Ok(());
            };
            now = now.or(time_of(&archive));
            match archive.cut {
                Some((_, time)) if Some(time) > now => return Ok(()),
                cut @ Some(_) if cut != newest => (newest, grown_at) = (cut, Instant::now()),
                _ if grown_at.elapsed() > ARCHIVE_TIMEOUT => {
                    let why = archive.problem.unwrap_or("it gains no cut".into());
                    return Err(AdminError::StillNeeded(
                        node,
                        format!("the archive may need its files, so mend that ({why})"),
                    ));
                }
                _ => {}
            }
            thread::sleep(DRAIN_POLL);
        }
    }

    /// A node that a drain must wait for. One that is down and no longer in the config has been removed.
    fn first_uninformed(&self, status: &ClusterStatus) -> Option<NodeId> {
        let is_up = |node| status.workers.iter().any(|it| it.worker.node == node && it.is_up);
        status.uninformed.iter().copied().find(|&node| self.nodes.contains(&node) || is_up(node))
    }

    /// Asks them all at once, so that one that hangs delays nothing. Each that refuses is asked once for
    /// its colleagues, since the leader may be one that the config no longer names.
    fn ask(
        &self,
        question: &OperatorToCoordinator,
        timeout: Duration,
    ) -> Result<ClusterStatus, AdminError> {
        let question = &NamedQuestion(self.name, question.clone());
        let mut hub = Hub::new(None, &self.security, Trust::Peer)?;
        let (mut links, mut events, mut refusal) = (Links::default(), Vec::new(), None);
        let mut asked: BTreeMap<_, _> = self.coordinators.iter().map(|&it| (it, None)).collect();
        let (mut refusers, mut dispute) = (BTreeSet::new(), None);
        let (mut next_round, deadline) = (Instant::now(), Instant::now() + timeout);
        while Instant::now() < deadline {
            if Instant::now() >= next_round {
                next_round = Instant::now() + ASK_AGAIN_AFTER;
                for (&address, link) in &mut asked {
                    if !link.is_some_and(|link| links.is_open(link)) {
                        let fresh = links.connect(address);
                        links.send(*link.insert(fresh), question);
                    }
                }
            }
            hub.flush(&mut links);
            let wait = next_round.saturating_duration_since(Instant::now());
            hub.poll(&mut links, Some(wait), &mut events)?;
            for event in events.drain(..) {
                let Event::Received(link, bytes) = event else { continue };
                match Frames(&bytes).next_message() {
                    Some(CoordinatorToOperator::Status(status)) => return Ok(*status),
                    Some(CoordinatorToOperator::Refused(why)) => {
                        // Only one of them may have something to say.
                        if refusal.is_none() || why != IS_A_STANDBY {
                            refusal = Some(why);
                        }
                        let from = asked.iter().find(|(_, it)| **it == Some(link));
                        if from.is_some_and(|(&address, _)| refusers.insert(address)) {
                            links.send(link, &OperatorToCoordinator::GetColleagues);
                            continue;
                        }
                    }
                    Some(CoordinatorToOperator::Colleagues(all)) => {
                        let ours = all.into_iter().filter(|it| !self.foreign.contains(it));
                        ours.for_each(|address| _ = asked.entry(address).or_default());
                    }
                    Some(CoordinatorToOperator::Dispute(latest)) => dispute = Some(latest),
                    None => {}
                }
                links.close(link);
            }
        }
        let silence = || AdminError::NoAnswer(hub.last_failure().unwrap_or("timed out").into());
        let refusal = refusal.map_or_else(silence, AdminError::Refused);
        Err(dispute.map_or(refusal, AdminError::Disputed))
    }
}

/// Whether the cluster might commit nothing without `node`, though it holds no shard.
pub fn is_needed_as_witness(status: &ClusterStatus, node: NodeId) -> bool {
    let words = still_a_witness(node);
    status.shards.iter().flat_map(|shard| &shard.problem).any(|problem| problem.contains(&words))
}

/// Whether the copy on `node` has nowhere to go, and the shard serves and commits without it.
pub fn is_spare_copy(status: &ClusterStatus, shard: &ShardStatus, node: NodeId) -> bool {
    let is_staying = |other: &NodeId| !status.draining.contains(other);
    let staying = || status.workers.iter().filter(|it| is_staying(&it.worker.node));
    let up = staying().filter(|it| it.is_up || planted("a drain waits for a dead node"));
    let up: BTreeSet<_> = up.map(|it| it.worker.node).collect();
    // A replacement that is still being filled is among the copies too, so that alone says nothing.
    let has_nowhere_to_go = up.len() < status.settings.full_copies()
        && up.iter().all(|other| shard.placement.copies.contains(other));
    let holders = shard.state.iter().flat_map(|state| &state.holders);
    shard.placement.owner != node
        && shard.serves()
        && has_nowhere_to_go
        && holders.filter(|holder| up.contains(holder)).count() >= status.settings.copies
}
