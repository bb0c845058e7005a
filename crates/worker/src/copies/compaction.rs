//! Which [snapshots](super::snapshot) a worker takes, and when.
//!
//! It gives each disk one compaction and one refill at a time. The copies of a shard share a compaction,
//! but a disk that is too slow for that is compacted by itself, so the others' logs are cut on time.
//!
//! The trigger is the size of all this worker's files together, and the shard chosen is the one
//! that has been due for longest. That spreads the shards evenly through the cycle, so each log can
//! grow to twice the average before it is cut, and snapshots cost half of what they otherwise would.
//! A disk that is [short of space](super::space) does not wait for the trigger.
//!
//! A node's workers share a disk, and under one load they would all write snapshots and delete files
//! at the same moments (journal 59). So each has its own trigger, and a snapshot goes little faster
//! than it must.
//!
//! The log has priority on the disk. While blocks are waiting a snapshot pauses, unless the files have
//! reached their limit. At that limit it takes its share of the disk's queue, so it is large writes that
//! slow down, and not the files that grow (journal 183).
//!
//! The log also has priority for room. Several workers' snapshots together can fill a disk, so that some
//! block cannot be written and nothing is committed. A whole snapshot could then be neither used nor
//! safely deleted. So on a short disk a snapshot is made whole only once its end is committed, and is
//! abandoned if its shard's commits stop (journal/bug-D73-idle-workers-give-out-the-same-room.md).

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, ShardId, Time};
use tidemark_log::{Recipient, SnapshotPhase};

use super::pace::{BLOCKED_RETRY, Pace};
use super::refill_pace::RefillPace;
use super::snapshot::{Conditions, Snapshot, URGENT_BYTES_PER_S, are_refills_spare};
use super::space::{Space, nodes_of, snapshot_bytes};
use crate::Tuning;
use crate::context::{Context, Timer};
use crate::shard::Shard;

/// Compaction starts by the time that the files are this many times the size of the live data.
const MAX_AMPLIFICATION: f64 = 2.5;
/// Snapshots give way to the log until the files are this many times that size.
const YIELD_AMPLIFICATION: f64 = 2.75;
/// The most by which a worker's [`trigger`] is lower than [`MAX_AMPLIFICATION`].
const MAX_STAGGER: f64 = 0.3;
/// A snapshot is read at this pace, plus a [share](share_of_growth) of that of the worker's logs.
const BYTES_PER_S: u64 = 8 << 20;
/// The same when it also crosses the network twice, where replies and blocks queue behind it.
pub(super) const COPIED_BYTES_PER_S: u64 = 2 << 20;
/// A snapshot should free this many times what is logged while it is being read.
const HEADWAY: f64 = 1.5;
/// While a disk is short of space, a shard is due once a snapshot would free this share of its size.
const SHORT_GAIN: f64 = 0.25;
/// One that would free less than this is not due. It is taken only [near the reserve](small_gain).
const MIN_GAIN_BYTES: f64 = 64e3;
/// Unless removals are throttled. Many small shards could not all log that much, so this share will do.
const THROTTLED_GAIN: f64 = 1.0 / 64.0;
const MIN_THROTTLED_GAIN_BYTES: f64 = 4e3;
/// The pace while a disk is short of space, or has compactions to make up for.
const SHORT_BYTES_PER_S: u64 = 64 << 20;
/// Each refill may take a good part of the worker's time.
const MAX_REFILLS: usize = 3;

#[derive(Default)]
pub(crate) struct Compactor {
    snapshots: Vec<Snapshot>,
    /// Whether a snapshot can wait, as of the last planning.
    may_yield: bool,
    /// Whether a disk was short of space then.
    is_short: bool,
    refill_pace: RefillPace,
}

impl Compactor {
    /// The shards whose copies are being refilled.
    pub fn refilling(&self) -> impl Iterator<Item = ShardId> {
        self.snapshots.iter().filter(|it| it.is_refill).map(|it| it.shard)
    }

    /// A writer that has undone anything has aborted its snapshots.
    pub fn handle_rollback(&mut self, cx: &mut Context) {
        if self.snapshots.iter().any(|it| !it.is_under_way(cx)) {
            reached("worker: a rollback interrupts a snapshot");
        }
        self.schedule(cx);
    }

    /// Begins the snapshots that copies need, and one more if the logs have grown long.
    pub fn plan(&mut self, cx: &mut Context, now: Time, space: &mut Space) {
        let (files, live) = total_files_and_live_bytes(cx);
        self.is_short = space.is_any_short() && !planted("keep a snapshot that stops the log");
        self.may_yield = !space.is_any_short() && files < live * YIELD_AMPLIFICATION;
        self.snapshots.retain(|it| it.is_under_way(cx));
        for snapshot in &mut self.snapshots {
            let haste = cx.shards.get(snapshot.shard).map_or(0, |it| haste(it, space));
            let own = if snapshot.to == Recipient::All { 0 } else { SHORT_BYTES_PER_S };
            snapshot.pace.bytes_per_s = snapshot.pace.bytes_per_s.max(haste).max(own);
        }
        while let Some(refill) = self.next_refill(cx) {
            self.begin(cx, now, space, refill, true);
        }
        while let Some(missed) = self.next_missed(cx, space) {
            self.begin(cx, now, space, missed, false);
        }
        if !self.is_compacting(Recipient::All)
            && let Some(shard) =
                longest_due(cx, now, space, &|node| !self.is_compacting(Recipient::One(node)))
        {
            self.begin(cx, now, space, (shard, Recipient::All), false);
        }
        self.schedule(cx);
    }

    fn is_compacting(&self, to: Recipient) -> bool {
        self.snapshots.iter().any(|it| !it.is_refill && it.to == to)
    }

    /// First come the shards that cannot serve for want of one, then those that cannot commit, and
    /// then those whose other disks have stalled.
    fn next_refill(&self, cx: &Context) -> Option<(ShardId, Recipient)> {
        let is_free = |to| {
            self.refilling().count() < MAX_REFILLS
                && !self.snapshots.iter().any(|it| it.is_refill && it.to == to)
        };
        let wanted = shards_with_data(cx)
            .flat_map(|shard| shard.writer.wanted_refills().map(move |to| (shard, to)));
        let (shard, to) = wanted.filter(|&(_, to)| is_free(to)).min_by_key(|(shard, _)| {
            let is_persisted = shard.writer.is_persisted(shard.writer.committed());
            (shard.is_in_service(), is_persisted, are_refills_spare(shard))
        })?;
        Some((shard.id, to))
    }

    /// Of the copies that have missed a compaction and could take one now, that with the longest log.
    fn next_missed(&self, cx: &Context, space: &Space) -> Option<(ShardId, Recipient)> {
        let shared = self.snapshots.iter().find(|it| !it.is_refill && it.to == Recipient::All);
        let shared = shared.and_then(|it| cx.shards.get(it.shard));
        let is_busy = |node| {
            self.is_compacting(Recipient::One(node))
                || shared.is_some_and(|shard| shard.writer.takes_snapshot(Recipient::All, node))
        };
        let shards = cx.shards.iter().filter(|it| it.is_serving() && it.files.stopped_at.is_none());
        let copies = shards.flat_map(|shard| nodes_of(shard).map(move |node| (shard, node)));
        let missed = copies.filter_map(|(shard, node)| {
            let bytes = shard.writer.uncompacted_bytes(node)?;
            let can_begin = !is_busy(node) && space.has_room_for(snapshot_bytes(shard), node);
            can_begin.then_some((bytes, shard.id, node))
        });
        missed.max().map(|(_, shard, node)| (shard, Recipient::One(node)))
    }

    fn begin(
        &mut self,
        cx: &mut Context,
        now: Time,
        space: &mut Space,
        (id, to): (ShardId, Recipient),
        is_refill: bool,
    ) {
        let bytes_per_s = match &cx.view {
            _ if is_refill => URGENT_BYTES_PER_S,
            Some(view) if view.settings.copies > 1 => COPIED_BYTES_PER_S,
            _ => BYTES_PER_S,
        };
        let logged = logged_bytes(cx);
        let shard = cx.shards.get_mut(id).expect("it has just been chosen");
        let share = share_of_growth(files_and_live_bytes(shard));
        let bytes = space.bytes_to_begin(shard, now);
        if to == Recipient::All {
            space.note_snapshot(shard, cx.config.worker.index, now);
            shard.files.due_since = None;
        }
        let is_free = |node| is_refill || !self.is_compacting(Recipient::One(node));
        let has_room = |node| is_free(node) && space.has_room_for(bytes, node);
        shard.writer.begin_snapshot_within(to, has_room, now);
        let mut pace = Pace::new(bytes_per_s, share, now, logged);
        pace.step_at = now + BLOCKED_RETRY;
        self.snapshots.push(Snapshot::new(shard, to, is_refill, pace, now));
    }

    /// Advances the snapshots that are due.
    pub fn step(&mut self, cx: &mut Context, now: Time, is_log_waiting: bool) {
        // A window of fixed size would get ever less of a disk as the logs' queue for it grew.
        let queued = cx.shards.iter().filter(|_| !self.may_yield).map(Shard::unpersisted_bytes);
        let conditions = Conditions {
            logged_bytes: logged_bytes(cx),
            window_bytes: queued.sum(),
            is_disk_short: self.is_short,
            should_yield: self.may_yield && is_log_waiting,
            spare_refill_bytes_per_s: self.share_of_refill_pace(cx, now),
        };
        let mut detached = Vec::new();
        for snapshot in &mut self.snapshots {
            if snapshot.pace.step_at <= now && snapshot.is_under_way(cx) {
                snapshot.advance(cx, now, conditions);
                detached.extend(snapshot.detach_slow_copy(cx, now));
            }
        }
        self.snapshots.append(&mut detached);
        self.schedule(cx);
    }

    fn share_of_refill_pace(&mut self, cx: &Context, now: Time) -> u64 {
        let refills @ 1.. = self.refilling().count() as u64 else { return 0 };
        // One that commits wait for may be queued behind these.
        if shards_with_data(cx).any(|it| it.writer.needs_refill() && !are_refills_spare(it)) {
            return URGENT_BYTES_PER_S;
        }
        let oldest = cx.shards.iter().filter_map(|it| it.versions.oldest_uncommitted()).min();
        let waited = now - oldest.unwrap_or(now);
        self.refill_pace.review(now, waited, cx.config.tuning.checkpoint) / refills
    }

    /// Forgets the snapshots that are over, and sets the timer for the rest.
    fn schedule(&mut self, cx: &mut Context) {
        self.snapshots.retain(|it| it.is_under_way(cx));
        cx.timers.set(Timer::SnapshotStep, self.snapshots.iter().map(|it| it.pace.step_at).min());
    }
}

fn shards_with_data(cx: &Context) -> impl Iterator<Item = &Shard> + Clone {
    cx.shards.iter().filter(|it| it.adoption.is_none() || planted("snapshot an adopted shard"))
}

/// The shard whose log should be cut now, if any. They go in the order in which they fell due,
/// so no shard is passed over for ever, however much more another has to gain. Only a disk that
/// `is_free` could take part. If none is due, it is the shard with the most [`small_gain`].
fn longest_due(
    cx: &mut Context,
    now: Time,
    space: &Space,
    is_free: &impl Fn(NodeId) -> bool,
) -> Option<ShardId> {
    let tuning = &cx.config.tuning;
    let (files, live) = total_files_and_live_bytes(cx);
    let trigger = trigger(cx.config.worker.index, cx.config.node_workers);
    let (is_triggered, shards) = (files > live * trigger, cx.shards.iter().count());
    let (mut first, mut most) = (None, None);
    for shard in cx.shards.iter_mut() {
        let committed = shard.writer.committed();
        shard.files.stopped_at.take_if(|at| *at != committed || committed == shard.writer.tip());
        if !shard.is_serving()
            || shard.writer.snapshot_phase(Recipient::All) != SnapshotPhase::Idle
            || shard.files.stopped_at.is_some()
        {
            continue;
        }
        let (files, live) = files_and_live_bytes(shard);
        let is_long = files > live * trigger
            && files - live > tuning.min_log_bytes as f64
            && shard.writer.footprint().log_bytes > 0;
        // However short it is: a few bytes of log can pad a string with megabytes of zeros.
        let is_slow = is_slow_to_load(shard, tuning);
        let bytes = space.bytes_to_begin(shard, now);
        let takers = || nodes_of(shard).filter(|&it| is_free(it) && space.has_room_for(bytes, it));
        let is_in_the_way = takers().any(|node| is_in_the_way(shard, node, space, shards));
        let has_taker = takers().next().is_some();
        if takers().any(|node| space.is_near_reserve(node)) {
            most = most.max(small_gain(shard, space, shards).map(|gain| (gain, shard.id)));
        }
        let is_due = is_long || is_slow || is_in_the_way;
        shard.files.due_since = is_due.then(|| shard.files.due_since.unwrap_or(now));
        if ((is_long && is_triggered) || is_slow || is_in_the_way) && has_taker {
            let is_for_effects = is_slow && !(is_long && is_triggered);
            let place = (shard.files.due_since, shard.id, is_for_effects);
            first = Some(first.map_or(place, |first| place.min(first)));
        }
    }
    let Some((_, id, is_for_effects)) = first else { return most.map(|(_, id)| id) };
    if is_for_effects {
        reached("worker: cuts a log only for its effects");
    }
    Some(id)
}

fn total_files_and_live_bytes(cx: &Context) -> (f64, f64) {
    let sizes = cx.shards.iter().map(files_and_live_bytes);
    sizes.fold((0.0, 0.0), |sum, size| (sum.0 + size.0, sum.1 + size.1))
}

fn logged_bytes(cx: &Context) -> u64 {
    cx.shards.iter().map(|shard| shard.writer.tip().offset).sum()
}

/// Whether a node's disk is short of space, and would gain by a snapshot of this one of `shards`.
fn is_in_the_way(shard: &Shard, node: NodeId, space: &Space, shards: usize) -> bool {
    if !space.is_short(node) {
        return false;
    }
    let (files, live) = files_and_measured_bytes(shard);
    let mut least_gain = live * SHORT_GAIN;
    if space.is_pressed {
        least_gain = 0.0;
    } else if space.is_at_reserve(node) {
        least_gain = least_gain.min(share_of_reserve(space, shards));
    }
    least_gain = least_gain.max(MIN_GAIN_BYTES);
    if space.is_throttling {
        least_gain = least_gain.min((live * THROTTLED_GAIN).max(MIN_THROTTLED_GAIN_BYTES));
    }
    let has_changed = shard.writer.footprint().log_bytes > 0;
    // Padding counts as the log that it stands for.
    let gain = files - live + shard.files.padded_bytes as f64;
    (has_changed && gain > least_gain) || shard.writer.uncompacted_bytes(node).is_some()
}

/// The log that each of `shards` may keep at the reserve. Together they must not use it up.
fn share_of_reserve(space: &Space, shards: usize) -> f64 {
    space.largest_bytes as f64 / (8 * shards) as f64
}

/// What a snapshot would free, however little, if that is more than the shard's share of the reserve.
/// Thousands of short logs can hold a disk at its reserve, where none of them would ever grow.
fn small_gain(shard: &Shard, space: &Space, shards: usize) -> Option<u64> {
    let (files, live) = files_and_measured_bytes(shard);
    let has_changed = shard.writer.footprint().log_bytes > 0;
    (shard.is_writable && has_changed && files - live > share_of_reserve(space, shards))
        .then_some((files - live) as u64)
}

/// The pace that a lack of space calls for. The fastest is not for a snapshot that frees next to nothing.
fn haste(shard: &Shard, space: &Space) -> u64 {
    let (files, live) = files_and_measured_bytes(shard);
    match nodes_of(shard).any(|node| space.is_short(node)) {
        true if shard.files.full_since.is_some() && files - live > live / 16.0 => {
            URGENT_BYTES_PER_S
        }
        true => SHORT_BYTES_PER_S,
        false => 0,
    }
}

/// A load takes its time by the effect, and a busy leaderboard logs many in few bytes.
fn is_slow_to_load(shard: &Shard, tuning: &Tuning) -> bool {
    let (effects, (_, live)) = (shard.files.log_effects as f64, files_and_live_bytes(shard));
    effects > tuning.max_log_effects as f64
        && effects * f64::from(tuning.snapshot_bytes_per_effect) > live
}

/// The last snapshot tells the size of the live data, unless much has been deleted or added since.
fn files_and_live_bytes(shard: &Shard) -> (f64, f64) {
    let (files, measured) = files_and_measured_bytes(shard);
    let memory = shard.memory_bytes() as f64;
    let growth = shard.files.memory_at_snapshot.map_or(1.0, |it| (memory / it as f64).max(1.0));
    (files, (measured * growth).min(memory).min(files))
}

/// The same, but growth is not guessed at. A disk that is short of space must miss no gain.
fn files_and_measured_bytes(shard: &Shard) -> (f64, f64) {
    let footprint = shard.writer.footprint();
    let live = footprint.snapshot_bytes.min(shard.memory_bytes() as u64);
    ((footprint.snapshot_bytes + footprint.log_bytes) as f64, live as f64)
}

/// The amplification at which a worker starts a snapshot. Each of a node's has its own, and so its
/// own period, and they drift apart.
fn trigger(index: u16, node_workers: u16) -> f64 {
    MAX_AMPLIFICATION - MAX_STAGGER * f64::from(index) / f64::from(node_workers.max(1))
}

/// The more that a snapshot will free, the slower it may be. But the data may have grown since it
/// was last measured, so the share is never under a half.
fn share_of_growth((files, live): (f64, f64)) -> f64 {
    (HEADWAY * live / (files - live).max(1.0)).clamp(0.5, 1.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn most_workers_under_one_load_never_compact_together() {
        const WORKERS: u16 = 14;
        const TICKS: usize = 20_000;
        // Every shard has one unit of live data, and logs as much in a thousand ticks.
        let mut logs = [[0.0_f64; 9]; WORKERS as usize];
        let mut snapshots_at = vec![0; TICKS];
        for snapshots in &mut snapshots_at {
            for (index, logs) in (0..).zip(&mut logs) {
                logs.iter_mut().for_each(|log| *log += 0.001);
                let amplification = 1.0 + logs.iter().sum::<f64>() / logs.len() as f64;
                if amplification > trigger(index, WORKERS) {
                    *logs.iter_mut().max_by(|a, b| a.total_cmp(b)).unwrap() = 0.0;
                    *snapshots += 1;
                }
            }
        }
        let most = snapshots_at[TICKS / 2..].windows(20).map(|it| it.iter().sum::<u16>()).max();
        assert!((1..WORKERS / 2).contains(&most.unwrap()), "{most:?} at about the same time");
    }

    #[test]
    fn a_snapshot_frees_more_than_is_logged_meanwhile() {
        for amplification in [MAX_AMPLIFICATION, 3.0, 4.0, 100.0] {
            let (files, live) = (amplification * 1e9, 1e9);
            assert!(files - live >= HEADWAY * live / share_of_growth((files, live)));
        }
        assert_eq!(share_of_growth((4e9, 1e9)), 0.5, "the usual case with many shards");
    }
}
