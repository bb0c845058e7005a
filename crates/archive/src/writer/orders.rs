//! Gets each stretch of log, and each snapshot, from some node that has it.
//!
//! The owner is asked first, then the other copies, then any node with removed files of the shard.
//! A node that is late, or has just failed, is asked last, and what it is late with is asked of another too.
//! A node may have only the end of a stretch, and the rest is then asked of the others.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_dpr::{ClusterId, NodeId, ShardId, Time};
use tidemark_log::Footprint;
use tidemark_proto::{ArchiveId, Point, View};

use super::messages::{Order, Outcome, Serial, Span, Task};
use crate::{Run, Snapshot};

/// Once every node has been tried. A copy may only have been late.
const RETRY_AFTER: Duration = Duration::from_millis(250);
/// A refused snapshot has cost a read of all the copy's files, and a later position may do better.
const RETRY_SNAPSHOT_AFTER: Duration = Duration::from_secs(1);
/// A stretch is lost once every node that could have it has lacked it for this long.
const LOST_AFTER: Duration = Duration::from_secs(3);
/// The same while some node is not heard, since it may be restarting.
const LOST_WITHOUT_A_NODE_AFTER: Duration = Duration::from_secs(60);

/// An order of runs that takes this long may be on a node that cannot reach the store.
const LATE_AFTER: Duration = Duration::from_secs(3);
/// How long a node is asked last after an order has failed.
const AVOID_FOR: Duration = Duration::from_secs(60);

/// What the indexer asks about its cluster.
pub trait Cluster {
    fn id(&self) -> ClusterId;
    /// Those on its record. Only the last may be added to.
    fn archives(&self) -> &[ArchiveId];
    /// Whether its history has parted from one that reached `point`.
    fn lacks(&self, point: Point) -> bool;
    /// The nodes that keep the shard's log, its owner first.
    fn copies(&self, shard: ShardId) -> impl Iterator<Item = NodeId>;
    fn nodes(&self) -> impl Iterator<Item = NodeId>;
}

impl Cluster for View {
    fn id(&self) -> ClusterId {
        self.cluster
    }

    fn archives(&self) -> &[ArchiveId] {
        &self.archives
    }

    fn lacks(&self, point: Point) -> bool {
        self.eras.lack(point)
    }

    fn copies(&self, shard: ShardId) -> impl Iterator<Item = NodeId> {
        let placement = &self.layout.shards[shard.index()];
        [placement.owner].into_iter().chain(placement.copies.iter().copied())
    }

    fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.layout.nodes.keys().copied()
    }
}

/// Runs are for a cut. A shard has one snapshot wanted at a time, which is for none.
type Key = (Option<Serial>, ShardId);

struct Need {
    span: Span,
    /// For a snapshot, the number of the first entry that could list runs after it.
    since: u64,
    /// The nodes that have an order for this very span. The first to store it counts.
    ordered: Vec<NodeId>,
    /// The id of the last order before it was wanted. A long order gets to the oldest needs first.
    wanted_after: u64,
    /// Since every node was last tried.
    tried: Vec<NodeId>,
    retry_at: Time,
    /// The nodes that lack the end of the span, and since when any has.
    lacking: Option<(Time, BTreeSet<NodeId>)>,
}

#[derive(Default)]
struct Node {
    unarchived: BTreeSet<ShardId>,
    orders: BTreeMap<Task, Given>,
    failure: Option<(String, Time)>,
}

/// An order that is out.
struct Given {
    id: u64,
    period: u32,
    at: Time,
    keys: Vec<Key>,
}

impl Node {
    fn is_late(&self, now: Time) -> bool {
        self.orders.get(&Task::Runs).is_some_and(|it| now - it.at >= LATE_AFTER)
    }

    fn is_avoided(&self, now: Time) -> bool {
        self.is_late(now) || self.failure.as_ref().is_some_and(|(_, at)| now - *at < AVOID_FOR)
    }
}

pub enum Stored {
    Runs(Serial, Vec<Run>, Footprint),
    /// With the `since` that it was wanted with.
    Snapshot(Snapshot, u64),
}

#[derive(Default)]
pub struct Orders {
    needs: BTreeMap<Key, Need>,
    /// Those that are heard.
    nodes: BTreeMap<NodeId, Node>,
    last_id: u64,
}

impl Need {
    fn new(span: Span, wanted_after: u64) -> Need {
        let (since, ordered, tried, retry_at, lacking) = Default::default();
        Need { span, since, ordered, wanted_after, tried, retry_at, lacking }
    }

    fn note_lacking(&mut self, now: Time, node: NodeId) {
        self.lacking.get_or_insert((now, BTreeSet::new())).1.insert(node);
    }
}

impl Orders {
    pub fn want_runs(&mut self, cut: Serial, span: Span) {
        self.needs.insert((Some(cut), span.shard), Need::new(span, self.last_id));
    }

    /// It replaces an earlier wish that has not been ordered, since copies keep only recent snapshots.
    pub fn want_snapshot(&mut self, span: Span, since: u64) {
        let need =
            self.needs.entry((None, span.shard)).or_insert_with(|| Need::new(span, self.last_id));
        if need.ordered.is_empty() {
            (need.span, need.since) = (span, since);
        }
    }

    pub fn wants_snapshot(&self, shard: ShardId) -> bool {
        self.needs.contains_key(&(None, shard))
    }

    pub fn drop_snapshot(&mut self, shard: ShardId) {
        self.needs.remove(&(None, shard));
    }

    /// Orders that are out stay so, but nothing comes of them.
    pub fn clear(&mut self) {
        self.needs.clear();
        let orders = self.nodes.values_mut().flat_map(|it| it.orders.values_mut());
        orders.for_each(|it| it.keys.clear());
    }

    pub fn is_idle(&self) -> bool {
        self.needs.is_empty()
    }

    /// The shards whose runs for a cut, or else whose snapshots, are not all stored.
    pub fn awaited(&self, cut: Option<Serial>) -> impl Iterator<Item = ShardId> {
        self.needs_of(cut).map(|it| it.span.shard)
    }

    fn needs_of(&self, cut: Option<Serial>) -> impl Iterator<Item = &Need> {
        self.needs.range((cut, ShardId(0))..=(cut, ShardId(u16::MAX))).map(|(_, it)| it)
    }

    /// A shard some of whose log for this cut is on no node.
    pub fn lost(&self, now: Time, cut: Serial, cluster: &impl Cluster) -> Option<ShardId> {
        let is_lost = |need: &&Need| {
            let Some((since, lacking)) = &need.lacking else { return false };
            let is_all_heard = || cluster.nodes().all(|it| self.nodes.contains_key(&it));
            now - *since >= LOST_AFTER
                && candidates(&self.nodes, cluster, need.span.shard).all(|it| lacking.contains(&it))
                && (now - *since >= LOST_WITHOUT_A_NODE_AFTER || is_all_heard())
        };
        let lost = self.needs_of(Some(cut)).find(|it| it.span.to.is_fresh_start() || is_lost(it));
        lost.map(|it| it.span.shard)
    }

    pub fn oldest_period(&self) -> Option<u32> {
        self.nodes.values().flat_map(|it| it.orders.values()).map(|it| it.period).min()
    }

    /// Why some node's last order came to nothing.
    pub fn failure(&self) -> Option<String> {
        self.nodes
            .iter()
            .find_map(|(id, it)| Some(format!("node {id}: {}", it.failure.as_ref()?.0)))
    }

    pub fn handle_poll(&mut self, node: NodeId, unarchived: Vec<ShardId>) {
        // A node that is back gets the whole wait, since its files may be on their way to `unarchived/`.
        if !self.nodes.contains_key(&node) {
            self.needs.values_mut().for_each(|it| it.lacking = None);
        }
        self.nodes.entry(node).or_default().unarchived = BTreeSet::from_iter(unarchived);
    }

    pub fn handle_gone(&mut self, node: NodeId) {
        let orders = self.nodes.remove(&node).into_iter().flat_map(|it| it.orders.into_values());
        for key in orders.flat_map(|it| it.keys) {
            self.needs.entry(key).and_modify(|it| it.ordered.retain(|&it| it != node));
        }
    }

    pub fn handle_done(
        &mut self,
        now: Time,
        from: NodeId,
        id: u64,
        result: Result<Vec<Outcome>, String>,
    ) -> Vec<Stored> {
        let Some(node) = self.nodes.get_mut(&from) else { return Vec::new() };
        let task = node.orders.iter().find(|(_, order)| order.id == id).map(|(&task, _)| task);
        let Some(Given { keys, .. }) = task.and_then(|it| node.orders.remove(&it)) else {
            return Vec::new();
        };
        node.failure = result.as_ref().err().map(|why| (why.clone(), now));
        let (mut outcomes, mut stored) = (result.into_iter().flatten(), Vec::new());
        for key in keys {
            let outcome = outcomes.next();
            let Some(need) = self.needs.get_mut(&key).filter(|it| it.ordered.contains(&from))
            else {
                continue;
            };
            need.ordered.retain(|&it| it != from);
            match (outcome, key.0) {
                (Some(Outcome::Runs(runs, footprint)), Some(cut)) if leads_to(&runs, need.span) => {
                    (need.span.to, need.lacking, need.tried) = (runs[0].from, None, vec![from]);
                    need.ordered.clear();
                    if need.span.to == need.span.from {
                        self.needs.remove(&key);
                    }
                    stored.push(Stored::Runs(cut, runs, footprint));
                }
                (Some(Outcome::Snapshot(it)), None) if it.position == need.span.to => {
                    stored.push(Stored::Snapshot(it, need.since));
                    self.needs.remove(&key);
                }
                (Some(Outcome::Deferred), _) => {}
                (Some(_), Some(_)) => {
                    need.tried.push(from);
                    need.note_lacking(now, from);
                }
                (Some(_), None) => {
                    need.tried.push(from);
                    need.retry_at = now + RETRY_SNAPSHOT_AFTER;
                }
                // The store may take another node's objects.
                (None, _) => need.tried.push(from),
            }
        }
        stored
    }

    /// Gives each node that is free all that it is to be asked for.
    pub fn poll(&mut self, now: Time, cluster: &impl Cluster, period: u32) -> Vec<(NodeId, Order)> {
        let mut batches = BTreeMap::<_, (Vec<Key>, Vec<Span>)>::new();
        let nodes = &self.nodes;
        let is_due = |(key, it): &(&Key, &mut Need)| {
            now >= it.retry_at
                && it.ordered.iter().all(|node| key.0.is_some() && nodes[node].is_late(now))
        };
        let mut due = Vec::from_iter(self.needs.iter_mut().filter(is_due));
        due.sort_by_key(|(_, it)| it.wanted_after);
        for (&key, need) in due {
            let task = if key.0.is_some() { Task::Runs } else { Task::Snapshots };
            let untried = candidates(nodes, cluster, key.1).filter(|it| !need.tried.contains(it));
            match untried.min_by_key(|it| (nodes[it].is_avoided(now), nodes[it].is_late(now))) {
                Some(node) if self.nodes[&node].orders.contains_key(&task) => {}
                Some(node) => {
                    need.ordered.push(node);
                    let (keys, spans) = batches.entry((node, task)).or_default();
                    keys.push(key);
                    spans.push(need.span);
                }
                None => (need.tried, need.retry_at) = (Vec::new(), now + RETRY_AFTER),
            }
        }
        let order = |((node, task), (keys, spans)): ((NodeId, Task), _)| {
            self.last_id += 1;
            let id = self.last_id;
            self.nodes
                .entry(node)
                .or_default()
                .orders
                .insert(task, Given { id, period, at: now, keys });
            (node, Order { id, task, cluster: cluster.id(), period, spans })
        };
        batches.into_iter().map(order).collect()
    }
}

fn candidates(
    heard: &BTreeMap<NodeId, Node>,
    cluster: &impl Cluster,
    shard: ShardId,
) -> impl Iterator<Item = NodeId> {
    let former = heard.iter().filter(move |(_, it)| it.unarchived.contains(&shard));
    cluster.copies(shard).filter(|it| heard.contains_key(it)).chain(former.map(|(&id, _)| id))
}

/// Whether the runs are one chain, from the span's start or later to its end.
fn leads_to(runs: &[Run], span: Span) -> bool {
    let (Some(first), Some(last)) = (runs.first(), runs.last()) else { return false };
    (first.from == span.from || first.from.offset > span.from.offset)
        && last.to == span.to
        && runs.windows(2).all(|it| it[0].to == it[1].from)
}
