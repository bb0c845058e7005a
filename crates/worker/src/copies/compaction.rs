//! Snapshots, taken from memory a few microseconds at a time, one shard after another.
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

use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Epoch, Position, ReceiptsCursor, ShardId, Time, Version};
use tidemark_log::{RunningHash, SnapshotPhase};
use tidemark_store::SnapshotCursor;

use super::pace::{BLOCKED_RETRY, Pace};
use super::space::{Space, nodes_of};
use crate::Tuning;
use crate::context::{Context, Timer};
use crate::payload::pack;
use crate::shard::Shard;

/// Compaction starts by the time that the files are this many times the size of the live data.
const MAX_AMPLIFICATION: f64 = 2.5;
/// Snapshots give way to the log until the files are this many times that size.
const YIELD_AMPLIFICATION: f64 = 2.75;
/// The most by which a worker's [`trigger`] is lower than [`MAX_AMPLIFICATION`].
const MAX_STAGGER: f64 = 0.3;
/// The most that is spent to spare a load one effect, so a large shard keeps a longer log.
const SNAPSHOT_BYTES_AN_EFFECT: f64 = 32.0;
/// A snapshot is read at this pace, plus a [share](share_of_growth) of that of the worker's logs.
const BYTES_PER_S: u64 = 8 << 20;
/// The same when it also crosses the network twice, where replies and blocks queue behind it.
pub(super) const COPIED_BYTES_PER_S: u64 = 2 << 20;
/// A snapshot should free this many times what is logged while it is being read.
const HEADWAY: f64 = 1.5;
/// While a disk is short of space, a shard is due once a snapshot would free this share of its size.
const SHORT_GAIN: f64 = 0.25;
/// However short it is, no snapshot is taken to free less than this.
const MIN_GAIN_BYTES: f64 = 64e3;
/// Unless removals are throttled. Many small shards could not all log that much, so this share will do.
const THROTTLED_GAIN: f64 = 1.0 / 64.0;
const MIN_THROTTLED_GAIN_BYTES: f64 = 4e3;
/// The pace while a disk is short of space.
const SHORT_BYTES_PER_S: u64 = 64 << 20;
/// The pace while a copy is missing, or writes wait for space.
const REFILL_BYTES_PER_S: u64 = 512 << 20;
/// How long a shard's commits may stop before its snapshot gives its room back. That leaves a copy
/// time to try its block again before it is evicted.
const GIVE_ROOM_BACK_AFTER: Duration = Duration::from_millis(700);

#[derive(Default)]
pub(crate) struct Compactor {
    current: Option<Snapshot>,
    /// Whether the last snapshot to begin was only a refill.
    was_refill: bool,
    /// Whether a snapshot can wait, as of the last planning.
    may_yield: bool,
    /// Whether a disk was short of space then.
    is_short: bool,
}

struct Snapshot {
    shard: ShardId,
    epoch: Epoch,
    keys: SnapshotCursor,
    /// Set once the keys are done.
    receipts: Option<ReceiptsCursor>,
    chunk: Vec<u8>,
    hash: RunningHash,
    /// The padding that it writes out to every copy.
    padded_bytes: u64,
    /// Set once all has been read: the version that was open then.
    read_in: Option<Version>,
    /// Set once that version has been sealed: the end of the log then.
    end: Option<Position>,
    /// The shard's committed position, and since when that has been behind its log.
    committed: (Position, Time),
    pace: Pace,
}

impl Snapshot {
    fn have_commits_stopped(&mut self, shard: &Shard, now: Time) -> bool {
        let committed = shard.writer.committed();
        if committed != self.committed.0 || committed == shard.writer.tip() {
            self.committed = (committed, now);
        }
        now - self.committed.1 > GIVE_ROOM_BACK_AFTER
    }

    /// Reads a little more. Returns whether that was the end.
    fn step(&mut self, shard: &mut Shard, tuning: &Tuning, now: Time) -> bool {
        let budget = tuning.snapshot_step_bytes;
        let (chunk, is_done) = if let Some(cursor) = &mut self.receipts {
            pack(Vec::new(), |out| shard.receipts.snapshot_step(cursor, out, budget))
        } else {
            if self.chunk.is_empty() {
                self.chunk.reserve(tuning.snapshot_chunk_bytes + 2 * budget);
            }
            if shard.store.snapshot_step(&mut self.keys, &mut self.chunk, budget) {
                self.receipts = Some(ReceiptsCursor::default());
            } else if self.chunk.len() < tuning.snapshot_chunk_bytes {
                self.hash.follow(&self.chunk);
                return false;
            }
            pack(std::mem::take(&mut self.chunk), |_| false)
        };
        if !chunk.is_empty() {
            shard.writer.snapshot_chunk(self.hash.finish(chunk), now);
        }
        is_done
    }
}

impl Compactor {
    /// The shard whose snapshot is being taken.
    pub fn shard(&self) -> Option<ShardId> {
        self.current.as_ref().map(|snapshot| snapshot.shard)
    }

    /// A writer that has undone anything has aborted its snapshot.
    pub fn handle_rollback(&mut self, cx: &mut Context) {
        let is_aborted = |snapshot: &mut Snapshot| {
            let shard = cx.shards.get(snapshot.shard);
            shard.is_none_or(|shard| shard.writer.snapshot_phase() == SnapshotPhase::Idle)
        };
        if self.current.take_if(is_aborted).is_some() {
            cx.timers.set(Timer::SnapshotStep, None);
            reached("worker: a rollback interrupts a snapshot");
        }
    }

    /// Begins a snapshot if a copy needs one, or if the logs have grown long.
    pub fn plan(&mut self, cx: &mut Context, now: Time, space: &mut Space) {
        let is_refill_wanted = shards_with_data(cx).any(|shard| shard.writer.needs_refill());
        let bytes_per_s = match &cx.view {
            _ if is_refill_wanted => REFILL_BYTES_PER_S,
            Some(view) if view.settings.copies > 1 => COPIED_BYTES_PER_S,
            _ => BYTES_PER_S,
        };
        let (files, live) = total_files_and_live_bytes(cx);
        self.is_short = space.is_any_short() && !planted("keep a snapshot that stops the log");
        self.may_yield =
            !is_refill_wanted && !space.is_any_short() && files < live * YIELD_AMPLIFICATION;
        if let Some(snapshot) = &mut self.current {
            let haste = cx.shards.get(snapshot.shard).map_or(0, |it| haste(it, space));
            snapshot.pace.bytes_per_s = snapshot.pace.bytes_per_s.max(bytes_per_s).max(haste);
            return;
        }
        let Some((id, is_refill)) = self.next_snapshot(cx, now, space) else { return };
        let logged = logged_bytes(cx);
        let shard = cx.shards.get_mut(id).expect("it has just been chosen");
        let (share, step_at) = (share_of_growth(files_and_live_bytes(shard)), now + BLOCKED_RETRY);
        let bytes = space.bytes_to_begin(shard, now);
        space.note_snapshot(shard, cx.config.worker.index, now);
        let has_room = |node| space.has_room_for(bytes, node);
        shard.writer.begin_snapshot_within(is_refill, has_room, now);
        shard.files.due_since.take_if(|_| !is_refill);
        self.was_refill = is_refill;
        cx.timers.set(Timer::SnapshotStep, step_at);
        self.current = Some(Snapshot {
            shard: shard.id,
            epoch: shard.epoch,
            keys: SnapshotCursor::default(),
            receipts: None,
            chunk: Vec::new(),
            hash: RunningHash::default(),
            padded_bytes: if is_refill { 0 } else { shard.files.padded_bytes },
            read_in: None,
            end: None,
            committed: (shard.writer.committed(), now),
            pace: Pace::new(bytes_per_s, share, now, logged),
        });
    }

    /// The shard to take a snapshot of, and whether that is only to refill its copies.
    ///
    /// A disk that is too slow or too full wants refills for ever, and they shorten no log. So they
    /// take turns with compaction, unless a shard cannot serve or commit for want of one.
    fn next_snapshot(&self, cx: &mut Context, now: Time, space: &Space) -> Option<(ShardId, bool)> {
        let overdue = longest_due(cx, now, space);
        let idle =
            shards_with_data(cx).filter(|s| s.writer.snapshot_phase() == SnapshotPhase::Idle);
        let can_wait = |shard: &Shard| {
            shard.is_in_service() && shard.writer.is_persisted(shard.writer.committed())
        };
        let refills = idle.filter(|shard| shard.writer.needs_refill());
        let refill = refills.min_by_key(|shard| (shard.is_in_service(), can_wait(shard)));
        let may_compact = refill.is_none_or(|shard| self.was_refill && can_wait(shard));
        let overdue = overdue.filter(|_| may_compact);
        overdue.map(|id| (id, false)).or(refill.map(|shard| (shard.id, true)))
    }

    /// Takes the steps that are due, unless the snapshot should give way to a log that is waiting.
    pub fn step(&mut self, cx: &mut Context, now: Time, is_log_waiting: bool) {
        let Some(mut snapshot) = self.current.take() else { return };
        let (logged, tuning) = (logged_bytes(cx), &cx.config.tuning);
        // A window of fixed size would get ever less of a disk as the logs' queue for it grew.
        let queued = cx.shards.iter().filter(|_| !self.may_yield).map(Shard::unpersisted_bytes);
        let window_bytes = queued.sum();
        let Some(shard) = cx.shards.get_mut(snapshot.shard).filter(|s| s.epoch == snapshot.epoch)
        else {
            return;
        };
        let is_dispensable = self.is_short && shard.writer.is_only_compacting();
        if snapshot.have_commits_stopped(shard, now) && is_dispensable {
            reached("worker: a snapshot gives its room back to the log");
            shard.writer.abandon_snapshot(now);
            shard.files.stopped_at = Some(shard.writer.committed());
            return cx.timers.set_by(Timer::Tend, now);
        }
        let is_refill = snapshot.pace.bytes_per_s == REFILL_BYTES_PER_S;
        shard.writer.widen_snapshot_window(if is_refill { 0 } else { window_bytes });
        let steps = if self.may_yield && is_log_waiting && !is_refill && snapshot.read_in.is_none()
        {
            reached("worker: a snapshot gives way to the log");
            snapshot.pace.pause(now, logged);
            0
        } else {
            snapshot.pace.take_steps(now, logged, tuning.snapshot_step_bytes)
        };
        for _ in 0..steps {
            match (shard.writer.snapshot_phase(), snapshot.read_in) {
                (SnapshotPhase::Idle | SnapshotPhase::Finishing, _) => return,
                // The snapshot may show writes of the open version, so it must end after them.
                (_, Some(version))
                    if snapshot.end.is_some()
                        || shard.versions.open() > version
                        || !shard.versions.is_used()
                        || planted("end a snapshot before its writes") =>
                {
                    let (tip, committed) = (shard.writer.tip(), shard.writer.committed());
                    let end = if is_dispensable { *snapshot.end.get_or_insert(tip) } else { tip };
                    if is_dispensable && committed.offset < end.offset {
                        snapshot.pace.step_at = now + BLOCKED_RETRY;
                        break;
                    }
                    shard.writer.end_snapshot_at(end, now);
                    shard.files.padded_bytes -= snapshot.padded_bytes;
                    cx.timers.set_by(Timer::Tend, now);
                    return cx.timers.set_by(Timer::Chores, now);
                }
                // Every shard in the cluster follows a seal, so only a missing copy is worth one.
                (_, Some(_)) if is_refill => {
                    shard.seal(now);
                    cx.highest = cx.highest.max(shard.versions.open());
                    cx.timers.set_by(Timer::Tend, now);
                }
                (SnapshotPhase::Blocked, _) | (_, Some(_)) => {
                    snapshot.pace.step_at = now + BLOCKED_RETRY;
                    break;
                }
                (SnapshotPhase::WantsChunk, None) => {
                    snapshot.read_in =
                        snapshot.step(shard, tuning, now).then(|| shard.versions.open());
                    if snapshot.chunk.is_empty() {
                        cx.timers.set_by(Timer::Tend, now);
                    }
                }
            }
        }
        cx.timers.set(Timer::SnapshotStep, snapshot.pace.step_at);
        self.current = Some(snapshot);
    }
}

fn shards_with_data(cx: &Context) -> impl Iterator<Item = &Shard> + Clone {
    cx.shards.iter().filter(|it| it.adoption.is_none() || planted("snapshot an adopted shard"))
}

/// The shard whose log should be cut now, if any. They go in the order in which they fell due,
/// so no shard is passed over for ever, however much more another has to gain.
fn longest_due(cx: &mut Context, now: Time, space: &Space) -> Option<ShardId> {
    let tuning = &cx.config.tuning;
    let (files, live) = total_files_and_live_bytes(cx);
    let trigger = trigger(cx.config.worker.index, cx.config.node_workers);
    let (is_triggered, shards) = (files > live * trigger, cx.shards.iter().count());
    let mut first = None;
    for shard in cx.shards.iter_mut() {
        let committed = shard.writer.committed();
        shard.files.stopped_at.take_if(|at| *at != committed || committed == shard.writer.tip());
        if !shard.is_serving()
            || shard.writer.snapshot_phase() != SnapshotPhase::Idle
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
        let is_in_the_way = is_in_the_way(shard, bytes, space, shards);
        let is_due = is_long || is_slow || is_in_the_way;
        shard.files.due_since = is_due.then(|| shard.files.due_since.unwrap_or(now));
        if ((is_long && is_triggered) || is_slow || is_in_the_way)
            && nodes_of(shard).any(|node| space.has_room_for(bytes, node))
        {
            let is_for_effects = is_slow && !(is_long && is_triggered);
            let place = (shard.files.due_since, shard.id, is_for_effects);
            first = Some(first.map_or(place, |first| place.min(first)));
        }
    }
    let (_, id, is_for_effects) = first?;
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

/// Whether a disk that is short of space would gain by a snapshot of this one of `shards`.
fn is_in_the_way(shard: &Shard, snapshot_bytes: u64, space: &Space, shards: usize) -> bool {
    nodes_of(shard).filter(|&node| space.is_short(node)).any(|node| {
        let (files, live) = files_and_live_bytes(shard);
        let mut least_gain = live * SHORT_GAIN;
        if space.is_pressed {
            least_gain = 0.0;
        } else if space.is_at_reserve(node) {
            // What deletions log in all the shards must not use the reserve up.
            least_gain = least_gain.min(space.largest_bytes as f64 / (8 * shards) as f64);
        }
        least_gain = least_gain.max(MIN_GAIN_BYTES);
        if space.is_throttling {
            least_gain = least_gain.min((live * THROTTLED_GAIN).max(MIN_THROTTLED_GAIN_BYTES));
        }
        let has_changed = shard.writer.footprint().log_bytes > 0;
        // Padding counts as the log that it stands for.
        let gain = files - live + shard.files.padded_bytes as f64;
        space.has_room_for(snapshot_bytes, node)
            && ((has_changed && gain > least_gain) || shard.writer.has_missed_snapshot(node))
    })
}

/// The pace that a lack of space calls for. The fastest is not for a snapshot that frees next to nothing.
fn haste(shard: &Shard, space: &Space) -> u64 {
    let (files, live) = files_and_live_bytes(shard);
    match nodes_of(shard).any(|node| space.is_short(node)) {
        true if shard.files.full_since.is_some() && files - live > live / 16.0 => {
            REFILL_BYTES_PER_S
        }
        true => SHORT_BYTES_PER_S,
        false => 0,
    }
}

/// A load takes its time by the effect, and a busy leaderboard logs many in few bytes.
fn is_slow_to_load(shard: &Shard, tuning: &Tuning) -> bool {
    let (effects, (_, live)) = (shard.effects_in_log(), files_and_live_bytes(shard));
    effects > tuning.max_log_effects as f64 && effects * SNAPSHOT_BYTES_AN_EFFECT > live
}

/// The last snapshot tells the size of the live data, unless much has been deleted since.
fn files_and_live_bytes(shard: &Shard) -> (f64, f64) {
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
