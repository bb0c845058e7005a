//! Telling workers of a larger shard that shares their disks.
//!
//! A worker keeps room on each disk for a snapshot of the largest shard that it knows of. If that
//! were only its own, it could take the room that another's needs, and that log could never be cut.
//!
//! It is also told how much the others could log at once, since one request may take half of the rest.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::{NodeId, ShardId, Time};
use tidemark_proto::{CoordinatorToNode, Links, WorkerId};

use super::context::Context;

const TELL_EVERY: Duration = Duration::from_secs(1);
/// A worker's own reserve has this much to spare, and an eighth of its largest shard.
const SLACK_BYTES: u64 = 256 << 10;
/// Any reserve is larger than this.
const FEW_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub(super) struct Space {
    tell_at: Time,
}

impl Space {
    pub fn review(&mut self, cx: &Context, now: Time, links: &mut Links) {
        if now < self.tell_at {
            return;
        }
        self.tell_at = now + TELL_EVERY;
        let layout = &cx.view.layout;
        let shards = ShardId::all(layout.shards.len()).zip(&cx.heard).map(|(shard, heard)| {
            let bytes = heard.state.as_ref().map_or(0, |it| it.disk_bytes.min(it.memory_bytes));
            (shard, &layout.shards[shard.index()].copies, bytes)
        });
        let mut on_node = BTreeMap::<NodeId, u64>::new();
        let mut of_writer = BTreeMap::<(NodeId, WorkerId), u64>::new();
        for (shard, nodes, bytes) in shards.clone() {
            for &node in nodes {
                let largest = on_node.entry(node).or_default();
                *largest = bytes.max(*largest);
                let largest = of_writer.entry((node, layout.owner(shard))).or_default();
                *largest = bytes.max(*largest);
            }
        }
        // The sum of each writer's largest shard on a disk, and the most of that which is not a worker's own.
        let mut sums = BTreeMap::<NodeId, u64>::new();
        for (&(node, _), bytes) in &of_writer {
            *sums.entry(node).or_default() += bytes;
        }
        let mut of_others = BTreeMap::<WorkerId, u64>::new();
        for (&(node, worker), own) in &of_writer {
            let others = of_others.entry(worker).or_default();
            *others = (sums[&node] - own).max(*others);
        }
        // Each worker's largest shard, and the largest on any disk that it writes to.
        let mut of_worker = BTreeMap::<WorkerId, (u64, u64)>::new();
        for (shard, nodes, bytes) in shards {
            let (own, any) = of_worker.entry(layout.owner(shard)).or_default();
            *own = bytes.max(*own);
            *any = nodes.iter().map(|node| on_node[node]).fold(*any, u64::max);
        }
        for (worker, (own, any)) in of_worker {
            let link = cx.roster.workers.get(&worker).and_then(|presence| presence.link);
            if let Some(link) = link.filter(|_| any - own > own / 8 + SLACK_BYTES) {
                links.send(link, &CoordinatorToNode::KeepRoomFor(any));
            }
            let others = of_others.get(&worker).filter(|&&bytes| bytes > FEW_BYTES);
            if let Some((link, &bytes)) = link.zip(others) {
                links.send(link, &CoordinatorToNode::OthersMayLog(bytes));
            }
        }
    }
}
