//! The web page: three fixed files, and the summary of the cluster that they draw.
//!
//! The summary has no more than a screen can show, however many shards and problems there are.

use std::collections::{BTreeMap, BTreeSet};

use indexmap::IndexMap;
use serde_json::{Value, json};
use tidemark_dpr::NodeId;
use tidemark_proto::{ClusterStatus, Latencies, RollbackStatus, ShardStatus};

use crate::admin::Report;
use crate::admin::holdup::{Finding, Holdup, findings, verdict};
use crate::{Config, NodeConfig};

const MAX_PROBLEMS: usize = 12;
/// Of the shards that have one problem.
const MAX_RUNS: usize = 8;
/// Of the chart of versions. Past this many shards, neighbours share a column.
const MAX_COLUMNS: usize = 256;

/// The media type and the text of one of the page's files.
pub fn file(path: &str) -> Option<(&'static str, &'static str)> {
    match path {
        "/" => Some(("text/html; charset=utf-8", include_str!("index.html"))),
        "/page.css" => Some(("text/css", include_str!("page.css"))),
        "/page.js" => Some(("text/javascript", include_str!("page.js"))),
        _ => None,
    }
}

pub fn summary(report: &Report, config: &Config) -> Value {
    let problems = &report.problems;
    let mut kinds = IndexMap::<_, Vec<_>>::new();
    problems.iter().for_each(|it| kinds.entry(kind_of(it)).or_default().push(it));
    let describe = |like: &Vec<&String>| {
        let (what, others) = (shorten(like[0]), like.len() - 1);
        json!({"what": what, "others": others, "advice": advice(&what)})
    };
    json!({
        "healthy": report.is_healthy(),
        "problems": kinds.values().take(MAX_PROBLEMS).map(describe).collect::<Value>(),
        "more_problems": kinds.values().skip(MAX_PROBLEMS).map(Vec::len).sum::<usize>(),
        "cluster": report.status.as_ref().map(|status| cluster(status, config)),
    })
}

/// Keeps only the start of a long list of shards.
fn shorten(problem: &str) -> String {
    let of_shards = problem.split_once(": ").filter(|(subject, _)| subject.starts_with("shard"));
    let cut = of_shards.and_then(|(subject, rest)| {
        let (end, _) = subject.match_indices(',').nth(MAX_RUNS - 1)?;
        Some(format!("{} and others: {rest}", &subject[..end]))
    });
    cut.unwrap_or_else(|| problem.to_owned())
}

/// A problem without its shards and its numbers. A lost zone has hundreds of each of a few kinds.
fn kind_of(problem: &str) -> String {
    let of_shards = problem.split_once(": ").filter(|(subject, _)| subject.starts_with("shard"));
    of_shards.map_or(problem, |(_, rest)| rest).replace(|it: char| it.is_ascii_digit(), "")
}

/// What to do about a problem that does not say so itself. docs/operations.md has more.
fn advice(problem: &str) -> &'static str {
    let has = |words: &[&str]| words.iter().any(|word| problem.contains(word));
    if has(&["run `tidemark"]) {
        ""
    } else if has(&["no coordinator answers", "the coordinator says"]) {
        "Check the coordinators' nodes, and etcd if you use it. Nothing commits until one leads."
    } else if has(&["hears from only"]) {
        "Check the network between the nodes."
    } else if has(&["full", "read-only", "No space"]) {
        "Free some room on that disk, or drain the node."
    } else if has(&["is down", "not in touch", "has not answered"]) {
        "If this lasts more than a few seconds, check that machine, its network and its log."
    } else if has(&["disk"]) {
        "Check that node's disk. If it stays slow, drain the node."
    } else if has(&["loading", "moving", "about to move", "refill", "settling", "migrating"]) {
        "This mends by itself."
    } else {
        ""
    }
}

fn cluster(status: &ClusterStatus, config: &Config) -> Value {
    // A silent worker's last word on a shard may no longer be so.
    let silent: BTreeSet<_> =
        status.workers.iter().filter(|it| !it.is_up).map(|it| it.worker).collect();
    let serving = status.shards.iter().filter(|it| it.serves() && !silent.contains(&it.worker));
    let memory_bytes = serving.clone().map(|it| it.state.as_ref().map_or(0, |it| it.memory_bytes));
    let serving = serving.count();
    let mut findings = findings(status);
    findings.sort_by_key(|it| it.shard.shard);
    let shards_in_a_column = findings.len().div_ceil(MAX_COLUMNS);
    json!({
        "worldline": status.worldline,
        "verdict": verdict(status, None),
        "shards": status.shards.len(),
        "serving": serving,
        "columns": findings.chunks(shards_in_a_column).map(column).collect::<Value>(),
        "keys": status.keys,
        "memory_bytes": (serving == status.shards.len()).then(|| memory_bytes.sum::<u64>()),
        "bounds_us": Latencies::BOUNDS_US,
        "reply_counts": status.readings.reply.counts,
        "commit_counts": status.readings.commit.counts,
        "leader": status.leader,
        "zones": zones(status, config),
        "lost_operations": status.lost_operations,
        "rollbacks": status.rollbacks.iter().rev().map(rollback).collect::<Value>(),
    })
}

/// A column shows the shard that is most to blame, or else the one that is furthest behind.
fn column(members: &[Finding]) -> Value {
    let worst =
        members.iter().min_by_key(|it| (it.holdup.min(Holdup::Waiting), it.shard.committed));
    let Finding { shard, holdup, .. } = worst.expect("a column has a shard");
    let ShardStatus { shard, placement, version, persisted, committed, .. } = shard;
    let state = match holdup {
        Holdup::SilentWorker | Holdup::Disk => "holding",
        Holdup::OutOfService => "out",
        Holdup::Waiting | Holdup::None => "well",
    };
    // A shard's count starts again when it is loaded.
    let operations = members.iter().map(|it| Some(it.shard.state.as_ref()?.operations));
    json!({
        "shard": shard, "node": placement.owner, "state": state,
        "versions": [committed, persisted, version], "operations": operations.sum::<Option<u64>>(),
    })
}

/// Each zone's nodes, as an id, a state and a number of shards.
fn zones(status: &ClusterStatus, config: &Config) -> Value {
    let mut owned = BTreeMap::<NodeId, usize>::new();
    status.shards.iter().for_each(|it| *owned.entry(it.placement.owner).or_default() += 1);
    let mut zones = IndexMap::<_, Vec<_>>::new();
    for NodeConfig { id: node, zone, .. } in &config.nodes {
        let state = match () {
            () if status.draining.contains(node) => "draining",
            () if !status.nodes_up.contains(*node) => "silent",
            () => "up",
        };
        let shards = owned.get(node).copied().unwrap_or(0);
        zones.entry(zone.as_ref().map(|it| &it.0)).or_default().push((node, state, shards));
    }
    zones.iter().map(|(name, nodes)| json!({"name": name, "nodes": nodes})).collect()
}

fn rollback(it: &RollbackStatus) -> Value {
    json!({
        "worldline": it.worldline, "at_ms": it.at, "cause": it.cause,
        "failed_shards": it.failed_shards,
    })
}

#[cfg(test)]
mod tests;
