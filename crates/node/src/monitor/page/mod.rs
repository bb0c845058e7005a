//! The web page: three fixed files, and the summary of the cluster that they draw.
//!
//! The summary has no more than a screen can show, however many shards and problems there are.

mod rates;
mod survey;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use indexmap::IndexMap;
use serde_json::{Value, json};
use tidemark_dpr::NodeId;
use tidemark_proto::{
    ClusterStatus, HotKey, Latencies, RollbackStatus, ShardStatus, WorkerId, WorkerMemory,
};

pub use self::rates::Rates;
use self::survey::Survey;
pub use self::survey::Surveyor;
use crate::admin::Report;
use crate::admin::holdup::{Finding, Holdup, findings, verdict};
use crate::{Config, NodeConfig, State};

const MAX_PROBLEMS: usize = 12;
/// Of the shards that have one problem.
const MAX_RUNS: usize = 8;
/// Of the chart of versions. Past this many shards, neighbours share a column.
const MAX_COLUMNS: usize = 256;
const MAX_BUSIEST_SHARDS: usize = 3;
const MAX_WORKERS: usize = 16;

pub struct Sources {
    pub report: Report,
    pub config: Config,
    /// By shard.
    pub rates: Vec<Option<u64>>,
    pub survey: Survey,
    pub shows_keys: bool,
}

/// The media type and the text of one of the page's files.
pub fn file(path: &str) -> Option<(&'static str, &'static str)> {
    match path {
        "/" => Some(("text/html; charset=utf-8", include_str!("index.html"))),
        "/page.css" => Some(("text/css", include_str!("page.css"))),
        "/page.js" => Some(("text/javascript", include_str!("page.js"))),
        _ => None,
    }
}

pub fn summary(sources: &Sources) -> Value {
    let Sources { report, survey, shows_keys, .. } = sources;
    let own = report.processes.iter().filter(|it| it.state == State::Paused);
    let paused = BTreeSet::from_iter(own.filter_map(|it| it.node).chain(survey.paused.clone()));
    // The status is newer than the survey.
    let committed = report.shards().iter().fold(0, |sum: u64, it| sum.wrapping_add(it.committed.0));
    let last_commit = survey.last_commit.filter(|it| it.versions >= committed);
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
        "paused": paused,
        "no_commit_ms": last_commit.map(|it| it.age.as_millis() as u64),
        "hot_keys": shows_keys.then(|| survey.hot_keys.iter().map(hot_key).collect::<Value>()),
        "cluster": report.status.as_ref().map(|status| cluster(status, sources, &paused)),
    })
}

/// Bytes that would not show, or would change how the rest is shown, are escaped.
fn hot_key(HotKey { calls, shard, database, key }: &HotKey) -> Value {
    let mut name = String::new();
    for chunk in key.utf8_chunks() {
        for letter in chunk.valid().chars() {
            match letter {
                '"' | '\'' => name.push(letter),
                _ => name.extend(letter.escape_debug()),
            }
        }
        name.extend(chunk.invalid().escape_ascii().map(char::from));
    }
    json!({"name": name, "database": database, "shard": shard, "calls": calls})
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

fn cluster(status: &ClusterStatus, sources: &Sources, paused: &BTreeSet<NodeId>) -> Value {
    let Sources { config, rates, .. } = sources;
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
        "columns": findings.chunks(shards_in_a_column).map(|it| column(it, rates)).collect::<Value>(),
        "busiest": busiest(status, rates),
        "workers": status.workers.iter().filter(|it| it.memory.is_some()).count(),
        "fullest": fullest(status),
        "keys": status.keys,
        "memory_bytes": (serving == status.shards.len()).then(|| memory_bytes.sum::<u64>()),
        "bounds_us": Latencies::BOUNDS_US,
        "reply_counts": status.readings.reply.counts,
        "commit_counts": status.readings.commit.counts,
        "leader": status.leader,
        "zones": zones(status, config, paused),
        "lost_operations": status.lost_operations,
        "rollbacks": status.rollbacks.iter().rev().map(rollback).collect::<Value>(),
    })
}

/// A column shows the shard that is most to blame, or else the one that is furthest behind.
fn column(members: &[Finding], rates: &[Option<u64>]) -> Value {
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
        "rate": members.iter().filter_map(|it| Some((rates[it.shard.shard.index()]?, it.shard.shard))).max(),
    })
}

/// Each as a shard, its node and its rate.
fn busiest(status: &ClusterStatus, rates: &[Option<u64>]) -> Value {
    let shards = status.shards.iter().zip(rates).filter(|&(_, &rate)| rate > Some(0));
    let mut shards = Vec::from_iter(shards.map(|(it, rate)| (it.shard, it.placement.owner, rate)));
    shards.sort_by_key(|&(.., rate)| Reverse(rate));
    json!(shards[..shards.len().min(MAX_BUSIEST_SHARDS)])
}

/// The workers that are nearest to their limits, or have most. They are in order of their ids, so rows stay put.
fn fullest(status: &ClusterStatus) -> Value {
    let known = status.workers.iter().filter_map(|it| Some((it.worker, it.memory?)));
    let mut workers = Vec::from_iter(known);
    workers.sort_by_key(|&(_, WorkerMemory { used_bytes, limit_bytes, is_full, .. })| {
        let share = limit_bytes.map(|limit| used_bytes.saturating_mul(1000) / limit.max(1));
        Reverse((is_full, share, used_bytes))
    });
    workers.truncate(MAX_WORKERS);
    workers.sort_by_key(|&(worker, _)| worker);
    let row = |(worker, memory): (WorkerId, WorkerMemory)| {
        json!({
            "node": worker.node, "index": worker.index, "is_full": memory.is_full,
            "used": memory.used_bytes, "limit": memory.limit_bytes, "resident": memory.resident_bytes,
        })
    };
    workers.into_iter().map(row).collect()
}

/// Each zone's nodes, as an id, a state and a number of shards.
fn zones(status: &ClusterStatus, config: &Config, paused: &BTreeSet<NodeId>) -> Value {
    let sick = status.workers.iter().filter(|it| it.out_for.is_some());
    let sick = BTreeSet::from_iter(sick.map(|it| it.worker.node));
    let mut owned = BTreeMap::<NodeId, usize>::new();
    status.shards.iter().for_each(|it| *owned.entry(it.placement.owner).or_default() += 1);
    let mut zones = IndexMap::<_, Vec<_>>::new();
    for NodeConfig { id: node, zone, .. } in &config.nodes {
        let state = match () {
            () if paused.contains(node) => "paused",
            () if status.draining.contains(node) => "draining",
            () if !status.nodes_up.contains(*node) => "silent",
            () if sick.contains(node) => "sick",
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
        "failed_shards": it.failed_shards, "lost_operations": it.lost_operations,
        "sessions": it.sessions,
    })
}

#[cfg(test)]
mod tests;
