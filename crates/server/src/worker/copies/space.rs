//! Keeping the logs from filling a disk.
//!
//! A log is cut only by a snapshot, and a snapshot needs room. So each disk keeps a *reserve* for a
//! snapshot of its largest shard, and for the filing of its spools. Near it, compaction starts early. At it, writes that
//! may add data wait. Deletions go on, and the snapshot that follows gives their space back.

use std::collections::BTreeMap;
use std::time::Duration;

use smallvec::SmallVec;
use tidemark_dpr::{NodeId, Time};
use tidemark_log::room_for;

use crate::worker::Worker;
use crate::worker::shard::Shard;

/// Keeps the reserve above the megabyte at which a disk takes no writes at all.
const MIN_RESERVE_BYTES: u64 = 3 << 19;
/// Outside the reserve, a request of this size is always taken.
const SMALL_REQUEST_BYTES: u64 = 256 << 10;
/// Until a shard is this large, no request is refused for its size: any disk has room for its snapshot.
const SMALL_SHARD_BYTES: u64 = 1 << 20;
/// How often the free space is measured while it is short. Other workers use it too.
const MEASURE_EVERY: Duration = Duration::from_millis(50);
/// How long the leader's word of another worker's shard stands. It is repeated while it is true.
const KEEP_ROOM_FOR: Duration = Duration::from_secs(3);
/// Once writes have waited this long, a snapshot is tried now and then that may not fit. Its size is
/// only an upper bound, and nothing else would ever free the disk.
const TRY_AFTER: Duration = Duration::from_secs(1);
const TRY_EVERY: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(in crate::worker) struct Space {
    /// The newest word of each node's free space, from any shard.
    free: BTreeMap<NodeId, (Time, u64)>,
    /// What is on its way to the disks, and what a snapshot is about to give back.
    coming_bytes: u64,
    going_bytes: u64,
    pub largest_bytes: u64,
    total_bytes: u64,
    /// The most that a disk's spools may hold. It is written a second time before they are deleted.
    spooled_bytes: u64,
    /// The size of a larger shard that shares a disk with these, and until when to believe it.
    neighbour: (u64, Time),
    measure_at: Time,
    try_at: Time,
}

impl Space {
    pub fn keep_room_for(&mut self, snapshot_bytes: u64, now: Time) {
        self.neighbour = (snapshot_bytes, now + KEEP_ROOM_FOR);
    }

    fn free_bytes(&self, node: NodeId) -> u64 {
        self.free.get(&node).map_or(u64::MAX, |&(_, bytes)| bytes)
    }

    /// The quarter is for deletions, and for writes that were let in before the last measurement.
    fn reserve_bytes(&self) -> u64 {
        MIN_RESERVE_BYTES + self.largest_bytes + self.largest_bytes / 4 + self.spooled_bytes
    }

    /// How much more a node's disk may be given before its reserve is touched.
    fn headroom_bytes(&self, node: NodeId) -> u64 {
        let free = self.free_bytes(node).saturating_add(self.going_bytes);
        free.saturating_sub(self.coming_bytes + self.reserve_bytes())
    }

    /// Whether compaction should start early, so that writes need not wait for it.
    pub fn is_short(&self, node: NodeId) -> bool {
        self.headroom_bytes(node) < self.reserve_bytes() + self.total_bytes / 4
    }

    pub fn is_at_reserve(&self, node: NodeId) -> bool {
        self.headroom_bytes(node) == 0
    }

    pub fn is_any_short(&self) -> bool {
        self.free.keys().any(|&node| self.is_short(node))
    }

    pub fn has_room_for(&self, snapshot_bytes: u64, node: NodeId) -> bool {
        self.free_bytes(node) >= room_for(snapshot_bytes)
    }

    /// The size for which a disk must have room, for a snapshot of the shard to begin there.
    pub fn bytes_to_begin(&self, shard: &Shard, now: Time) -> u64 {
        let is_stuck = shard.full_since.is_some_and(|since| now - since > TRY_AFTER);
        snapshot_bytes(shard) / if is_stuck && now >= self.try_at { 4 } else { 1 }
    }

    /// Workers that share a disk try at different times, or none might find room.
    pub fn note_snapshot(&mut self, shard: &Shard, worker_index: u16, now: Time) {
        if !nodes_of(shard).all(|node| self.has_room_for(snapshot_bytes(shard), node)) {
            self.try_at = now + TRY_EVERY + TRY_EVERY * u32::from(worker_index % 16) / 8;
        }
    }

    /// How much a shard may be sent in requests that add data, if `needed` copies must take it.
    fn room_bytes(&self, shard: &Shard, needed: usize) -> u64 {
        // A copy that is down or being filled persists nothing, however much room it has.
        let holds = |node: &NodeId| shard.writer.holds(*node, shard.writer.committed());
        let are_too_few = nodes_of(shard).filter(holds).count() < needed;
        let counted = nodes_of(shard).filter(|node| are_too_few || holds(node));
        let mut headrooms: SmallVec<[u64; 4]> =
            counted.map(|node| self.headroom_bytes(node)).collect();
        headrooms.sort_unstable();
        match headrooms.iter().rev().nth(needed - 1) {
            Some(0) => 0,
            // A new value takes room in the log, and as much again in the reserve.
            Some(bytes) if self.largest_bytes > SMALL_SHARD_BYTES => {
                (bytes / 2).max(SMALL_REQUEST_BYTES)
            }
            _ => u64::MAX,
        }
    }
}

pub(super) fn nodes_of(shard: &Shard) -> impl Iterator<Item = NodeId> + Clone {
    shard.writer.free_space().map(|(node, _)| node)
}

/// About the most that a snapshot of the shard would take.
fn snapshot_bytes(shard: &Shard) -> u64 {
    let footprint = shard.writer.footprint();
    (footprint.snapshot_bytes + footprint.log_bytes).min(shard.memory_bytes() as u64)
}

impl Worker {
    pub(in crate::worker) fn review_space(&mut self, now: Time) {
        let Some(view) = &self.view else { return };
        let space = &mut self.space;
        let Space { neighbour, measure_at, try_at, .. } = *space;
        let largest_bytes = if now < neighbour.1 { neighbour.0 } else { 0 };
        *space = Space { neighbour, measure_at, try_at, largest_bytes, ..Space::default() };
        // Each of those that write to a disk is taken to have as much on its way as this one.
        let writers = u64::from(self.config.node_workers) * view.settings.full_copies() as u64;
        let (spool, mut held_bytes) = (self.config.tuning.spool, 0);
        for shard in self.shards.iter() {
            held_bytes += shard.writer.footprint().log_bytes.min(spool.held_bytes);
            let words = shard.writer.free_space().filter_map(|(node, word)| Some((node, word?)));
            for (node, word) in words {
                let newest = space.free.entry(node).or_insert(word);
                *newest = word.max(*newest);
            }
            let bytes = snapshot_bytes(shard);
            space.largest_bytes = space.largest_bytes.max(bytes);
            space.total_bytes += bytes;
            space.coming_bytes += writers * shard.uncommitted_bytes() as u64;
            if let Some((written, replaced)) = shard.writer.pending_snapshot_bytes() {
                space.going_bytes += written;
                // If the data has grown, the snapshot takes more than it frees.
                space.coming_bytes += bytes.saturating_sub(replaced);
            }
        }
        let copies = (self.shards.iter().count() * view.settings.full_copies()) as u64;
        let spools_bytes = u64::from(self.config.node_workers) * spool.allowance_bytes(copies);
        space.spooled_bytes = spools_bytes.min(writers * held_bytes);
        for shard in self.shards.iter_mut() {
            shard.room_bytes = space.room_bytes(shard, view.settings.copies);
            shard.full_since = (shard.room_bytes == 0).then(|| shard.full_since.unwrap_or(now));
            if now >= space.measure_at && nodes_of(shard).any(|node| space.is_short(node)) {
                shard.writer.measure_room();
                space.measure_at = now + MEASURE_EVERY;
            }
        }
    }
}
