//! Which shard is holding the commit point back, and why.
//!
//! A version commits once it and all that it depends on are persisted, and the coordinator has
//! recorded so. A shard that is behind is therefore either a cause, or waiting for one.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_proto::{ClusterStatus, CopyState, Phase, ShardState, ShardStatus, WorkerId};

/// A wait for the disks that is worth naming. A healthy sync takes a few milliseconds.
const SLOW_DISK: Duration = Duration::from_millis(100);

/// Ordered with causes before their effects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Holdup {
    SilentWorker,
    Disk,
    /// It is frozen at the cut, and holds up only the requests that are for it.
    OutOfService,
    /// It has persisted more than is committed.
    Waiting,
    None,
}

pub struct Finding<'a> {
    pub shard: &'a ShardStatus,
    pub holdup: Holdup,
    pub why: String,
}

/// Every shard, the most to blame first.
pub fn findings(status: &ClusterStatus) -> Vec<Finding<'_>> {
    let up = status.workers.iter().filter(|it| it.is_up).map(|it| it.worker).collect();
    let mut findings: Vec<_> = status.shards.iter().map(|shard| examine(&up, shard)).collect();
    findings.sort_by_key(|Finding { shard, holdup, .. }| match (holdup, &shard.state) {
        (Holdup::Disk, Some(state)) => (*holdup, Reverse(state.stalled_for)),
        (Holdup::Waiting, _) => (Holdup::None, Reverse(Duration::ZERO)),
        _ => (*holdup, Reverse(Duration::ZERO)),
    });
    findings
}

/// The answer in one sentence. `earlier` is a status from a second or so before.
pub fn verdict(status: &ClusterStatus, earlier: Option<&ClusterStatus>) -> String {
    let findings = findings(status);
    let Finding { shard, holdup, why } = &findings[0];
    let others = match findings.iter().filter(|other| other.holdup == *holdup).count() - 1 {
        0 => String::new(),
        count => format!(" (and {count} more)"),
    };
    let is_stuck = |(then, now): (&ShardStatus, &ShardStatus)| then.persisted > now.committed;
    match holdup {
        Holdup::SilentWorker | Holdup::Disk => {
            format!("Shard {}{others} is holding the commit point back: {why}.", shard.shard)
        }
        Holdup::OutOfService => format!("Shard {}{others} is out of service: {why}.", shard.shard),
        _ if earlier.is_some_and(|then| then.shards.iter().zip(&status.shards).any(is_stuck)) => {
            "No shard's disk is slow, yet persisted versions are not being committed: \
             look at the coordinator's store."
                .into()
        }
        _ => "Nothing is holding the commit point back.".into(),
    }
}

fn examine<'a>(up: &BTreeSet<WorkerId>, shard: &'a ShardStatus) -> Finding<'a> {
    let is_up = up.contains(&shard.worker);
    let (holdup, why) = match &shard.state {
        _ if !is_up && !matches!(shard.placement.phase, Phase::Loading(_)) => {
            (Holdup::SilentWorker, format!("{} is silent", shard.worker))
        }
        Some(state) if state.stalled_for >= SLOW_DISK => (Holdup::Disk, disk_trouble(state)),
        _ if !shard.serves() => {
            (Holdup::OutOfService, shard.problem.clone().unwrap_or("it is moving".into()))
        }
        _ if shard.persisted > shard.committed => (Holdup::Waiting, "waits for the cut".into()),
        _ => (Holdup::None, shard.problem.clone().unwrap_or_default()),
    };
    Finding { shard, holdup, why }
}

fn disk_trouble(state: &ShardState) -> String {
    let behind = state.copies.iter().filter_map(|copy| {
        let trouble = match &copy.state {
            CopyState::Failed(why) => format!("failed: {why}"),
            CopyState::Opening => "has not answered".into(),
            CopyState::Reading => "is reading its files".into(),
            CopyState::Refilling => "is being refilled".into(),
            CopyState::Current if copy.lag_bytes == 0 => return None,
            CopyState::Current => format!("has {} bytes to sync", copy.lag_bytes),
        };
        Some(format!("; node {} {trouble}", copy.node))
    });
    let waited_ms = state.stalled_for.as_millis();
    format!("it has waited {waited_ms} ms for its disks{}", behind.collect::<String>())
}
