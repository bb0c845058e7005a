//! The coordinator's word on the shards, joined with the supervisors' word on the processes.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::time::Duration;

use bytesize::ByteSize;
use serde_json::{Value, json};
use tidemark_archive::Timestamp;
use tidemark_dpr::{NodeId, ShardId};
use tidemark_proto::problems::CLOSED_AS_STANDBY;
use tidemark_proto::{
    ArchiveStatus, ChainCounts, CloseCall, ClusterStatus, Mirroring, ShardStatus, WorkerId,
    WorkerMemory, Zone,
};
use tidemark_runtime::Clock;

use super::{Admin, supervisors};
use crate::{Cluster, Config, NodeError, Process, ProcessList, Role, State, up};

pub struct Report {
    /// Those that exist now.
    pub processes: Vec<Process>,
    /// Those that should, and do not.
    pub missing_processes: Vec<Process>,
    /// `None` if no coordinator answered. An older answer never stands in, since someone may have
    /// been told of a later commit.
    pub status: Option<ClusterStatus>,
    /// Empty if and only if the cluster is healthy.
    pub problems: Vec<String>,
    /// How many of them put no data at risk, and may be what a restart is to mend.
    lesser_problems: usize,
}

impl Report {
    /// Of the cluster that `up` runs in `dir`.
    pub fn of_dir(dir: &Path) -> Result<Report, NodeError> {
        let listed = || ProcessList::read(dir, up::PROCESS_LIST_NAME);
        if !ProcessList::is_any_alive(dir, up::PROCESS_LIST_NAME) {
            up::open(dir)?;
            let stopped = "the cluster is not running; start it with `tidemark up`";
            return Ok(Report::new(Vec::new(), Err(stopped.into())));
        }
        let status = match up::open(dir) {
            Ok(cluster) => Admin::new(&cluster).status().map_err(|error| error.to_string()),
            Err(error) => Err(format!("cannot ask the coordinator: {error}")),
        };
        Ok(Report::new(listed(), status))
    }

    /// Of a cluster on many machines. Every node's supervisor is asked at once.
    pub fn of_cluster(cluster: &Cluster) -> io::Result<Report> {
        // The lists come second, or they could be from before the processes that it speaks for.
        let mut status = Admin::new(cluster).status().map_err(|error| error.to_string());
        if let Ok(ClusterStatus { draining, workers, .. }) = &mut status {
            // A node that was drained, switched off and deleted from the config has been removed.
            let is_member = |node: &NodeId| workers.iter().any(|it| it.worker.node == *node);
            draining.retain(|node| cluster.machines.contains_key(node) || is_member(node));
        }
        let lists = supervisors::ask_for_processes(cluster, cluster.machines.keys().copied())?;
        let (mut processes, mut silent) = (Vec::new(), Vec::new());
        for (node, list) in lists {
            match list {
                Ok(list) => processes.extend(list),
                // A node that has been drained may be switched off.
                Err(_) if status.as_ref().is_ok_and(|s| s.draining.contains(&node)) => {}
                Err(error) => silent.push(format!("node {node} does not answer: {error}")),
            }
        }
        let mut report = Report::new(processes, status);
        report.problems.splice(..0, silent);
        Ok(report)
    }

    /// Of the whole cluster, as `node` sees it. It has only its own processes, so the leader speaks for
    /// the config's other nodes.
    pub fn at_node(
        node: NodeId,
        config: &Config,
        processes: Vec<Process>,
        status: Result<ClusterStatus, String>,
    ) -> Report {
        let mut report = Report::new(processes, status);
        if let Some(status) = &report.status {
            let is_missed = |&other: &NodeId| {
                other != node
                    && !status.nodes_up.contains(other)
                    && !status.draining.contains(&other)
            };
            let missed = config.nodes.iter().map(|it| it.id).filter(is_missed);
            let lines = missed.map(|it| format!("node {it} is not in touch with the coordinator"));
            report.problems.splice(..0, lines);
        }
        report
    }

    pub fn new(mut processes: Vec<Process>, status: Result<ClusterStatus, String>) -> Report {
        let mut problems: Vec<String> =
            processes.iter().filter_map(|p| process_problem(p, status.as_ref().ok())).collect();
        match &status {
            Ok(status) => {
                problems.extend(shard_problems(status));
                problems.extend(gateway_problems(status, &processes));
            }
            Err(why) => problems.push(why.clone()),
        }
        if problems.is_empty() && !status.as_ref().is_ok_and(|status| status.healthy) {
            problems.push("the coordinator is still settling the shards".into());
        }
        let full_workers = status.iter().flat_map(|it| &it.full_workers).map(memory_problem);
        let lesser = Vec::from_iter(full_workers.chain(access_problems(&processes)));
        let lesser_problems = lesser.len();
        problems.extend(lesser);
        let missing_processes = processes.extract_if(.., |it| it.state == State::Gone).collect();
        Report { processes, missing_processes, status: status.ok(), problems, lesser_problems }
    }

    pub fn is_healthy(&self) -> bool {
        self.problems.is_empty()
    }

    /// What a start, a restart or an upgrade waits for. A full worker puts no data at risk, and
    /// those may be how its limit is raised. Likewise they may be how nodes come to have the same users.
    /// Nor is it a fault to be a standby.
    pub fn is_healthy_but_for_memory(&self) -> bool {
        let faults = self.problems.iter().filter(|it| !it.ends_with(CLOSED_AS_STANDBY));
        self.status.is_some() && self.lesser_problems == faults.count()
    }

    pub fn shards(&self) -> &[ShardStatus] {
        self.status.as_ref().map_or(&[], |status| &status.shards)
    }

    pub fn every_shard_serves(&self) -> bool {
        self.status.is_some() && self.shards().iter().all(ShardStatus::serves)
    }

    /// Of the shards that have reported, and the age of the oldest that is unfinished.
    pub fn chains(&self) -> (ChainCounts, Duration) {
        let states = self.shards().iter().filter_map(|shard| shard.state.as_ref());
        let counts: ChainCounts = states.map(|state| state.chains).sum();
        (counts, counts.oldest_age(Clock::new().now().wall))
    }

    /// The nodes that are slow or keep pausing, each with how long it must now be well.
    fn slow(&self) -> BTreeMap<NodeId, Duration> {
        let workers = self.status.iter().flat_map(|status| &status.workers);
        workers.filter_map(|it| Some((it.worker.node, it.out_for?))).collect()
    }

    /// What is wrong, though every shard may be well.
    pub fn warnings(&self) -> Vec<String> {
        let line = |(node, wait): (NodeId, Duration)| {
            let seconds = wait.as_secs() + 1;
            format!(
                "node {node} is slow or keeps pausing, and takes no shards until it has been well for {seconds} s"
            )
        };
        let archive = self.archive().and_then(|it| it.problem.as_ref());
        let archive = archive.map(|problem| format!("the archive falls behind: {problem}"));
        let certificates = self.processes.iter().flat_map(|process| {
            let mistakes = process.access.iter().flat_map(|it| &it.certificate_mistakes);
            mistakes.map(|why| format!("{} keeps its last good certificate: {why}", process.name()))
        });
        self.slow().into_iter().map(line).chain(archive).chain(certificates).collect()
    }

    pub fn archive(&self) -> Option<&ArchiveStatus> {
        self.status.as_ref()?.archive.as_ref()
    }

    /// The nodes that run each release. Their supervisors say so, even if the cluster refuses them.
    pub fn releases(&self) -> BTreeMap<&str, BTreeSet<NodeId>> {
        let mut releases = BTreeMap::<_, BTreeSet<_>>::new();
        for process in &self.processes {
            releases.entry(process.release.as_str()).or_default().extend(process.node);
        }
        releases
    }

    /// The nodes of each zone.
    pub fn zones(&self) -> BTreeMap<&Zone, BTreeSet<NodeId>> {
        let mut zones = BTreeMap::<_, BTreeSet<_>>::new();
        for it in self.status.iter().flat_map(|status| &status.workers) {
            it.zone
                .iter()
                .for_each(|zone| _ = zones.entry(zone).or_default().insert(it.worker.node));
        }
        zones
    }

    /// The shards that the loss of one zone would leave with fewer than two copies, though they have more.
    pub fn unspread(&self) -> Vec<ShardId> {
        let zones = self.zones();
        let is_unspread = |shard: &&ShardStatus| {
            let holders = shard.state.as_ref().map_or(&[][..], |state| &state.holders);
            let outside =
                |zone: &BTreeSet<NodeId>| holders.iter().filter(|it| !zone.contains(it)).count();
            shard.placement.copies.len() > 2 && zones.values().any(|zone| outside(zone) < 2)
        };
        self.shards().iter().filter(is_unspread).map(|shard| shard.shard).collect()
    }

    pub fn shards_of(&self, process: &Process) -> Vec<ShardId> {
        let owned = self.shards().iter().filter(|shard| Some(shard.worker) == worker_id(process));
        owned.map(|shard| shard.shard).collect()
    }

    /// The shape that docs/monitoring.md fixes, and more.
    pub fn to_json(&self) -> Value {
        let status = self.status.as_ref();
        let (chains, oldest_age) = self.chains();
        let process = |process: &Process| {
            json!({
                "role": process.role.name(), "node": process.node, "pid": process.pid,
                "address": process.address, "shards": self.shards_of(process),
                "state": process.state, "restarts": process.restarts,
                "last_exit": process.last_exit,
            })
        };
        json!({
            "healthy": self.is_healthy(),
            "healthy_but_for_memory": self.is_healthy_but_for_memory(),
            "worldline": status.map_or(0, |status| status.worldline.0),
            "leader": status.map(|status| status.leader),
            "draining": status.map_or(&[][..], |status| &status.draining),
            "warnings": self.warnings(),
            "slow": self.slow().into_keys().collect::<Vec<_>>(),
            "releases": self.releases(),
            "zones": self.zones(),
            "unspread_shards": self.unspread(),
            "chains": {
                "begun": chains.begun, "failed": chains.failed, "unfinished": chains.unfinished,
                "oldest_ms": oldest_age.as_millis() as u64, "step_receipts": chains.step_receipts,
            },
            "workers_without_mirror": status.map(ClusterStatus::unmirrored_workers).unwrap_or_default(),
            "last_rollback_sessions": status.map_or(0, ClusterStatus::last_rollback_sessions),
            "lease_ms": status.map(|status| status.settings.lease.as_millis() as u64),
            "close_calls": status.iter().flat_map(|it| it.close_calls()).map(close_call_json).collect::<Value>(),
            "archive": self.archive().map(archive_json),
            "problems": self.problems,
            "processes": self.processes.iter().filter(|p| p.node.is_some()).map(process).collect::<Value>(),
            // `up` itself belongs to no node, and nothing restarts it.
            "supervisor": self.processes.iter().find(|p| p.node.is_none()).map(process),
            "shards": self.shards().iter().map(shard_json).collect::<Value>(),
        })
    }
}

fn archive_json(ArchiveStatus { cut, lag, problem }: &ArchiveStatus) -> Value {
    let (cut, time) = cut.map(|(number, time)| (number, Timestamp(time).to_string())).unzip();
    json!({ "cut": cut, "time": time, "lag_ms": lag.as_millis() as u64, "problem": problem })
}

fn close_call_json((node, call): (NodeId, CloseCall)) -> Value {
    let [silence, renewal] = [call.silence, call.renewal].map(|it| it.as_millis() as u64);
    json!({ "node": node, "silence_ms": silence, "renewal_ms": renewal })
}

fn shard_json(shard: &ShardStatus) -> Value {
    let state = shard.state.as_ref();
    json!({
        "id": shard.shard, "node": shard.placement.owner, "worker": shard.worker.index,
        "version": shard.version, "persisted": shard.persisted, "committed": shard.committed,
        "uncommitted_bytes": state.map_or(0, |state| state.uncommitted_bytes),
        "serving": shard.serves(), "problem": shard.problem,
        "copies": shard.placement.copies,
        "mirror": if let Mirroring::By(node) = shard.mirroring() { Some(node) } else { None },
        "holders": state.map_or(&[][..], |state| &state.holders),
        "stalled_ms": state.map_or(0, |state| state.stalled_for.as_millis() as u64),
        "keys": state.map_or(0, |state| state.keys),
        "memory_bytes": state.map_or(0, |state| state.memory_bytes),
        "receipt_bytes": state.map_or(0, |state| state.receipt_bytes),
        "unfinished_chains": state.map_or(0, |state| state.chains.unfinished),
        "disk_bytes": state.map_or(0, |state| state.disk_bytes),
        "operations": state.map_or(0, |state| state.operations),
        "undone_operations": state.map_or(0, |state| state.undone_operations),
    })
}

fn worker_id(process: &Process) -> Option<WorkerId> {
    let Role::Worker(index) = process.role else { return None };
    Some(WorkerId { node: process.node?, index })
}

/// Whether a node with these processes serves its shards, and may be counted on while another stops.
pub fn is_ready(node: NodeId, processes: &[Process], status: &ClusterStatus) -> bool {
    status.nodes_ready.contains(node)
        && processes.iter().all(|process| process_problem(process, Some(status)).is_none())
}

fn process_problem(process: &Process, status: Option<&ClusterStatus>) -> Option<String> {
    let name = process.name();
    match (process.state, &process.last_exit) {
        // The archive is no part of health. Its own status says if it falls behind.
        _ if process.role == Role::Archiver => {}
        (State::Gone, Some(why)) => {
            return Some(format!("{name} is not running; last time: {why}"));
        }
        (State::Gone, None) => return Some(format!("{name} is not running")),
        (State::Paused, _) => return Some(format!("{name} (pid {}) is paused", process.pid)),
        (State::Starting, _) => return Some(format!("{name} is not listening yet")),
        (State::Running, _) => {}
    }
    // Until it has joined, the coordinator may still think well of the one that it replaces.
    let id = worker_id(process)?;
    let known = status?.workers.iter().find(|known| known.worker == id);
    if known.is_some_and(|it| it.successor == Some(process.incarnation)) {
        return Some(format!("{name} has started, and waits for the coordinator to admit it"));
    }
    let has_joined = known.is_some_and(|k| k.is_up && k.member.incarnation == process.incarnation);
    (!has_joined).then(|| format!("{name} is not in touch with the coordinator"))
}

/// Leaves out the gateways that are already named as not running.
fn gateway_problems(status: &ClusterStatus, processes: &[Process]) -> Vec<String> {
    let is_named = |node| {
        let mut gateways = processes.iter().filter(|it| it.role == Role::Gateway);
        gateways.any(|it| it.node == Some(node) && it.state != State::Running)
    };
    let others = status.gateway_problems.iter().filter(|(node, _)| !is_named(*node));
    others.map(|(_, problem)| problem.clone()).collect()
}

/// While any of these lasts, someone who should be shut out may get in.
fn access_problems(processes: &[Process]) -> Vec<String> {
    let (mut problems, mut by_digest) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for process in processes {
        let Some(access) = &process.access else { continue };
        let name = process.name();
        let line = |why| format!("{name} keeps its old users or passwords: {why}");
        problems.extend(access.mistakes.iter().map(line));
        by_digest.entry(&access.digest).or_default().extend(process.node.map(|it| it.to_string()));
    }
    if by_digest.len() > 1 {
        let groups =
            BTreeSet::from_iter(by_digest.into_values().map(|it| format!("[{}]", it.join(", "))));
        problems.push(format!(
            "the users or passwords differ between nodes {}; give each the same `acl_file` and \
             `password_file`",
            Vec::from_iter(groups).join(" and ")
        ));
    }
    problems
}

fn memory_problem((worker, memory): &(WorkerId, WorkerMemory)) -> String {
    format!(
        "{worker} is at its memory limit, with {} of {}, and refuses writes that add data; delete \
         some keys, raise `max_memory` or add a node",
        ByteSize(memory.used_bytes),
        ByteSize(memory.limit_bytes.unwrap_or_default()),
    )
}

/// One line for each problem, however many shards have it.
fn shard_problems(status: &ClusterStatus) -> Vec<String> {
    let mut afflicted: BTreeMap<&str, Vec<ShardId>> = BTreeMap::new();
    for shard in status.shards.iter().filter(|shard| !status.healthy || !shard.serves()) {
        if let Some(problem) =
            shard.problem.as_deref().or((!shard.serves()).then_some("not serving"))
        {
            afflicted.entry(problem).or_default().push(shard.shard);
        }
    }
    let line = |(problem, shards): (&str, Vec<ShardId>)| {
        let noun = if shards.len() == 1 { "shard" } else { "shards" };
        let subject = format!("{noun} {}: ", runs(&shards));
        format!("{subject}{}", problem.strip_prefix(&subject).unwrap_or(problem))
    };
    afflicted.into_iter().map(line).collect()
}

/// Ascending shards, as in `0-3,7`.
pub fn runs(shards: &[ShardId]) -> String {
    let run = |run: &[ShardId]| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    };
    shards.chunk_by(|a, b| a.0 + 1 == b.0).map(run).collect::<Vec<_>>().join(",")
}
