//! The metrics' names and meanings. deploy/alerts.yml depends on them.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use tidemark_dpr::NodeId;
use tidemark_proto::{
    ChainCounts, CloseCall, ClusterStatus, Latencies, Readings, ShardState, ShardStatus,
    WorkerMemory, WorkerStatus,
};
use tidemark_runtime::Clock;

use crate::admin::Report;
use crate::{Process, State};

type Labels = Vec<(&'static str, String)>;

/// Only the leader's node has a `report`.
pub fn render(processes: &[Process], report: Option<&Report>) -> String {
    let status = report.and_then(|report| report.status.as_ref());
    let registry = &mut Registry::with_prefix("tidemark");
    let labels = |process: &Process| vec![("process", process.role.to_string())];
    let is_up = processes.iter().map(|p| (labels(p), f64::from(p.state == State::Running)));
    gauges(registry, "process_up", "Whether the process runs", is_up);
    let restarts = processes.iter().map(|process| (labels(process), process.restarts));
    counters(registry, "process_restarts", "How often it has been started again", restarts);

    let leads = ConstGauge::new(i64::from(status.is_some()));
    registry.register("leader", "Whether this node's coordinator leads", leads);
    if let Some(status) = status {
        cluster(registry, status, report.is_some_and(Report::is_healthy));
        memory(registry, &status.workers);
        leases(registry, status);
        readings(registry, &status.readings);
        shards(registry, &status.shards);
        shard_states(registry, &status.shards);
        chains(registry, &status.shards);
    }
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, registry).expect("a string has room");
    text
}

fn cluster(registry: &mut Registry, status: &ClusterStatus, is_healthy: bool) {
    let healthy = ConstGauge::new(i64::from(is_healthy));
    registry.register("healthy", "Whether the whole cluster is healthy, as at /health", healthy);
    let rollbacks = ConstCounter::new(u64::from(status.worldline.0.saturating_sub(1)));
    registry.register("rollbacks", "Rollbacks since the cluster was founded", rollbacks);
    let lost = ConstCounter::new(status.lost_operations);
    registry.register("lost_operations", "Answered, and then lost in a rollback", lost);
    let two_hops = ConstCounter::new(status.readings.two_hop_replies);
    registry.register("two_hop_replies", "Replies that came through another worker", two_hops);
    let sessions = ConstCounter::new(status.readings.rolled_back_sessions);
    registry.register("rolled_back_sessions", "Sessions that were told of a loss", sessions);
    let last = ConstGauge::new(status.last_rollback_sessions().min(i64::MAX as u64) as i64);
    registry.register("last_rollback_sessions", "Those of them that the last rollback took", last);
    let unmirrored = ConstGauge::new(status.unmirrored_workers().len() as i64);
    registry.register("workers_without_mirror", "Workers that want one and lack it", unmirrored);
    if let Some(archive) = &status.archive {
        let lag = ConstGauge::new(archive.lag.as_secs_f64());
        registry.register("archive_lag_seconds", "The age of the archive's newest cut", lag);
    }
    let stall = ConstGauge::new(status.standby_stall.unwrap_or_default().as_secs_f64());
    registry.register("standby_stall_seconds", "How long a standby has got no cut", stall);
    let down = status.workers.iter().filter(|worker| !worker.is_up);
    let down = down.filter(|down| !status.draining.contains(&down.worker.node)).count();
    registry.register(
        "workers_down",
        "Silent workers, unless drained",
        ConstGauge::new(down as i64),
    );
}

fn memory(registry: &mut Registry, workers: &[WorkerStatus]) {
    let mut gauge = |name, help, read: fn(WorkerMemory) -> Option<u64>| {
        let row = |WorkerStatus { worker, memory, .. }: &WorkerStatus| {
            let labels =
                vec![("node", worker.node.to_string()), ("worker", worker.index.to_string())];
            Some((labels, read((*memory)?)? as f64))
        };
        gauges(registry, name, help, workers.iter().filter_map(row));
    };
    gauge("worker_memory_bytes", "What counts toward its limit", |it| Some(it.used_bytes));
    gauge("worker_memory_limit_bytes", "Its share of max_memory, if set", |it| it.limit_bytes);
    gauge("worker_resident_bytes", "All that its process has in memory", |it| it.resident_bytes);
    gauge("worker_followed_bytes", "What its followers take besides", |it| Some(it.followed_bytes));
    gauge("worker_memory_full", "Whether it is at that limit", |it| Some(it.is_full.into()));
}

fn leases(registry: &mut Registry, status: &ClusterStatus) {
    let lease = ConstGauge::new(status.settings.lease.as_secs_f64());
    registry.register("lease_seconds", "The cluster's lease", lease);
    let mut gauge = |name, help, read: fn(CloseCall) -> Duration| {
        let row = |(node, call): (NodeId, _)| {
            (vec![("node", node.to_string())], read(call).as_secs_f64())
        };
        gauges(registry, name, help, status.close_calls().into_iter().map(row));
    };
    gauge("node_longest_silence_seconds", "Beyond a lease, it is given up on", |it| it.silence);
    gauge("node_longest_renewal_seconds", "Beyond a lease, its shards pause", |it| it.renewal);
}

fn readings(registry: &mut Registry, Readings { reply, execute, commit, .. }: &Readings) {
    let mut histogram =
        |name, help, times: &Latencies| registry.register(name, help, Histogram(times.clone()));
    histogram("reply_seconds", "From a request to its reply, with any wait for the commit", reply);
    histogram("execute_seconds", "From a request to its shard's answer from memory", execute);
    histogram("commit_seconds", "From that answer until the client knows it committed", commit);
}

fn shards(registry: &mut Registry, shards: &[ShardStatus]) {
    let mut gauge = |name, help, read: fn(&ShardStatus) -> u64| {
        gauges(registry, name, help, shards.iter().map(|s| (shard_label(s), read(s) as f64)));
    };
    gauge("shard_serving", "Whether the shard serves", |shard| shard.serves().into());
    gauge("shard_node", "The node that owns it", |shard| shard.placement.owner.0.into());
    gauge("shard_open_version", "Its open version", |shard| shard.version.0);
    gauge("shard_persisted_version", "Its last version on disk", |shard| shard.persisted.0);
    gauge("shard_committed_version", "Its place in the cut", |shard| shard.committed.0);
    gauge("shard_copies_wanted", "Nodes that should hold it", |s| s.placement.copies.len() as u64);
}

fn shard_states(registry: &mut Registry, shards: &[ShardStatus]) {
    let states = || shards.iter().filter_map(|s| Some((shard_label(s), s.state.as_ref()?)));
    let mut gauge = |name, help, read: fn(&ShardState) -> f64| {
        gauges(registry, name, help, states().map(|(labels, state)| (labels, read(state))));
    };
    gauge("shard_uncommitted_bytes", "What a rollback would undo", |s| s.uncommitted_bytes as f64);
    gauge("shard_stalled_seconds", "Its longest wait for a disk", |s| s.stalled_for.as_secs_f64());
    gauge("shard_copies", "Nodes that could recover it now", |state| state.holders.len() as f64);
    gauge("shard_read_only", "Whether its disks take no writes", |s| {
        u8::from(s.is_read_only || s.is_disk_full).into()
    });
    gauge("shard_keys", "Its keys", |state| state.keys as f64);
    gauge("shard_memory_bytes", "Its data in memory", |state| state.memory_bytes as f64);
    gauge("shard_receipt_bytes", "The part of that which is receipts", |state| {
        state.receipt_bytes as f64
    });
    gauge("shard_disk_bytes", "Its log and snapshots", |state| state.disk_bytes as f64);
    let operations = states().map(|(labels, state)| (labels, state.operations));
    counters(registry, "shard_operations", "Operations since its owner loaded it", operations);
    let undone = states().map(|(labels, state)| (labels, state.undone_operations));
    counters(registry, "shard_undone_operations", "Those of them that were rolled back", undone);
    let lags = states().flat_map(|(labels, state)| {
        state.copies.iter().map(move |copy| {
            let labels = labels.iter().cloned().chain([("copy", copy.node.to_string())]);
            (labels.collect(), copy.lag_bytes as f64)
        })
    });
    gauges(registry, "copy_lag_bytes", "Log that a node's copy has yet to sync", lags);
}

/// By shard, because a sum would fall and rise again whenever a shard was silent.
fn chains(registry: &mut Registry, shards: &[ShardStatus]) {
    let counts = || shards.iter().filter_map(|s| Some((shard_label(s), s.state.as_ref()?.chains)));
    let begun = counts().map(|(labels, chains)| (labels, chains.begun));
    counters(registry, "shard_chains", "Chains whose first steps it ran", begun);
    let failed = counts().map(|(labels, chains)| (labels, chains.failed));
    counters(registry, "shard_failed_chains", "Those in which a step failed on the data", failed);
    let mut gauge = |name, help, read: &dyn Fn(ChainCounts) -> f64| {
        gauges(registry, name, help, counts().map(|(labels, chains)| (labels, read(chains))));
    };
    let now = Clock::new().now().wall;
    gauge("shard_unfinished_chains", "Those that are not over", &|it| it.unfinished as f64);
    gauge("shard_oldest_chain_seconds", "The age of the oldest of those", &|chains| {
        chains.oldest_age(now).as_secs_f64()
    });
    gauge("shard_step_receipts", "Results of steps that it keeps", &|it| it.step_receipts as f64);
}

fn shard_label(shard: &ShardStatus) -> Labels {
    vec![("shard", shard.shard.to_string())]
}

fn gauges(into: &mut Registry, name: &str, help: &str, rows: impl Iterator<Item = (Labels, f64)>) {
    let family = Family::<Labels, Gauge<f64, AtomicU64>>::default();
    for (labels, value) in rows {
        family.get_or_create(&labels).set(value);
    }
    into.register(name, help, family);
}

fn counters(
    into: &mut Registry,
    name: &str,
    help: &str,
    rows: impl Iterator<Item = (Labels, u64)>,
) {
    let family = Family::<Labels, Counter>::default();
    for (labels, value) in rows {
        family.get_or_create(&labels).inc_by(value);
    }
    into.register(name, help, family);
}

#[derive(Debug)]
struct Histogram(Latencies);

impl EncodeMetric for Histogram {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        let seconds = |us: u64| us as f64 / 1e6;
        let bounds = Latencies::BOUNDS_US.map(seconds).into_iter().chain([f64::INFINITY]);
        let buckets: Vec<_> = bounds.zip(self.0.counts).collect();
        let (sum, count) = (seconds(self.0.sum_us), self.0.count());
        encoder.encode_histogram::<NoLabelSet>(sum, count, &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}
