//! One snapshot that is being read from memory, a few microseconds at a time.

use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Epoch, Position, ReceiptsCursor, ShardId, Time, Version};
use tidemark_log::{Recipient, RunningHash, SnapshotPhase};
use tidemark_store::SnapshotCursor;

use super::DISK_STALLED_AFTER;
use super::pace::{BLOCKED_RETRY, FULL_NETWORK_DIVISOR, Pace};
use crate::Tuning;
use crate::context::{Context, Timer};
use crate::payload::{pack, pack_receipts};
use crate::shard::Shard;

/// The pace while commits wait for a copy, or writes for space.
pub(super) const URGENT_BYTES_PER_S: u64 = 512 << 20;
/// How long a shard's commits may stop before its snapshot gives its room back. That leaves a copy
/// time to try its block again before it is evicted.
const GIVE_ROOM_BACK_AFTER: Duration = Duration::from_millis(700);
/// How long, in all, the faster copies of one snapshot wait for slower ones.
const DETACH_AFTER: Duration = Duration::from_millis(250);
/// A refill's window grows with the logs' queue too, or overload would starve it. But it is read fast
/// enough to fill any window, and blocks wait behind that. So it grows only to this many of the usual.
const MAX_REFILL_WINDOWS: u64 = 4;

#[derive(Clone)]
pub(super) struct Snapshot {
    pub shard: ShardId,
    pub to: Recipient,
    pub is_refill: bool,
    pub pace: Pace,
    epoch: Epoch,
    keys: SnapshotCursor,
    /// Set once the keys are done.
    receipts: Option<ReceiptsCursor>,
    chunk: Vec<u8>,
    hash: RunningHash,
    /// The padding that it writes out to every copy.
    padded_bytes: u64,
    /// The effects that it takes out of their logs.
    log_effects: u64,
    /// Set once all has been read: the version that was open then.
    read_in: Option<Version>,
    /// Set once that version has been sealed: the end of the log then.
    end: Option<Position>,
    /// The shard's committed position, and since when that has been behind its log.
    committed: (Position, Time),
    /// How long some of its copies have waited for others, and since when they have now.
    held_up: (Duration, Option<Time>),
}

/// How a worker's logs and disks stand.
#[derive(Clone, Copy)]
pub(super) struct Conditions {
    pub logged_bytes: u64,
    /// What a snapshot may have unacknowledged, if that is more than usual.
    pub window_bytes: u64,
    pub is_disk_short: bool,
    pub should_yield: bool,
    /// The pace of a refill for which no commit waits.
    pub spare_refill_bytes_per_s: u64,
}

/// Whether the shard serves and commits without the copies that it lacks.
pub(super) fn are_refills_spare(shard: &Shard) -> bool {
    shard.is_in_service() && shard.writer.can_spare_refills(DISK_STALLED_AFTER)
}

impl Snapshot {
    pub fn new(shard: &Shard, to: Recipient, is_refill: bool, pace: Pace, now: Time) -> Snapshot {
        Snapshot {
            shard: shard.id,
            to,
            is_refill,
            pace,
            epoch: shard.epoch,
            keys: shard.begin_snapshot(),
            receipts: None,
            chunk: Vec::new(),
            hash: RunningHash::default(),
            padded_bytes: if to == Recipient::All { shard.files.padded_bytes } else { 0 },
            log_effects: if to == Recipient::All { shard.files.log_effects } else { 0 },
            read_in: None,
            end: None,
            committed: (shard.writer.committed(), now),
            held_up: Default::default(),
        }
    }

    /// False once it has ended, or its writer has aborted it.
    pub fn is_under_way(&self, cx: &Context) -> bool {
        let shard = cx.shards.get(self.shard).filter(|shard| shard.epoch == self.epoch);
        let phase = shard.map(|shard| shard.writer.snapshot_phase(self.to));
        matches!(phase, Some(SnapshotPhase::WantsChunk | SnapshotPhase::Blocked))
    }

    /// Takes the steps that are due, unless it should give way to a log that is waiting.
    pub fn advance(&mut self, cx: &mut Context, now: Time, conditions: Conditions) {
        let Conditions { logged_bytes, window_bytes, is_disk_short, should_yield, .. } = conditions;
        let (tuning, to) = (&cx.config.tuning, self.to);
        let shard = cx.shards.get_mut(self.shard).expect("it is under way");
        let is_dispensable = is_disk_short && shard.writer.is_only_compacting(to);
        if self.have_commits_stopped(shard, now) && is_dispensable {
            reached("worker: a snapshot gives its room back to the log");
            shard.writer.abandon_snapshot(to, now);
            shard.files.stopped_at = Some(shard.writer.committed());
            return cx.timers.set_by(Timer::Tend, now);
        }
        if self.is_refill {
            let is_spare = are_refills_spare(shard);
            self.pace.bytes_per_s =
                if is_spare { conditions.spare_refill_bytes_per_s } else { URGENT_BYTES_PER_S };
        }
        let is_urgent = self.is_refill || self.pace.bytes_per_s == URGENT_BYTES_PER_S;
        let max_window_bytes = match is_urgent {
            true if self.is_refill => MAX_REFILL_WINDOWS * tuning.log.snapshot_window_bytes,
            true => 0,
            false => u64::MAX,
        };
        shard.writer.widen_snapshot_window(to, window_bytes.min(max_window_bytes));
        if should_yield && !is_urgent && self.read_in.is_none() {
            reached("worker: a snapshot gives way to the log");
            return self.pace.pause(now, logged_bytes);
        }
        let spares_network = cx.grants.is_throttling() && !is_urgent && !is_disk_short;
        self.pace.divisor = if spares_network { FULL_NETWORK_DIVISOR } else { 1 };
        for _ in 0..self.pace.take_steps(now, logged_bytes, tuning.snapshot_step_bytes) {
            match (shard.writer.snapshot_phase(to), self.read_in) {
                (SnapshotPhase::Idle | SnapshotPhase::Finishing, _) => return,
                // The snapshot may show writes of the open version, so it must end after them.
                (_, Some(version))
                    if self.end.is_some()
                        || shard.versions.open() > version
                        || !shard.versions.is_used()
                        || planted("end a snapshot before its writes") =>
                {
                    let (tip, committed) = (shard.writer.tip(), shard.writer.committed());
                    let end = if is_dispensable { *self.end.get_or_insert(tip) } else { tip };
                    if is_dispensable && committed.offset < end.offset {
                        self.pace.step_at = now + BLOCKED_RETRY;
                        return;
                    }
                    shard.writer.end_snapshot_at(to, end, now);
                    shard.files.padded_bytes -= self.padded_bytes;
                    shard.files.log_effects -= self.log_effects;
                    if to == Recipient::All {
                        shard.files.memory_at_snapshot = Some(shard.memory_bytes());
                    }
                    cx.timers.set_by(Timer::Tend, now);
                    return cx.timers.set_by(Timer::Chores, now);
                }
                // Every shard in the cluster follows a seal, so only a missing copy is worth one.
                (_, Some(_)) if is_urgent => {
                    shard.seal(now);
                    cx.highest = cx.highest.max(shard.versions.open());
                    cx.timers.set_by(Timer::Tend, now);
                }
                (SnapshotPhase::Blocked, _) | (_, Some(_)) => {
                    self.pace.step_at = now + BLOCKED_RETRY;
                    return;
                }
                (SnapshotPhase::WantsChunk, None) => {
                    self.read_in = self.read(shard, tuning, now).then(|| shard.versions.open());
                    if self.chunk.is_empty() {
                        cx.timers.set_by(Timer::Tend, now);
                    }
                }
            }
        }
    }

    /// Gives a copy that has held the others up for too long the rest of this snapshot as its own.
    pub fn detach_slow_copy(&mut self, cx: &mut Context, now: Time) -> Option<Snapshot> {
        let writer = &mut cx.shards.get_mut(self.shard)?.writer;
        let is_shared = self.to == Recipient::All && self.read_in.is_none();
        let slowest = writer.slowest_in_snapshot().filter(|_| is_shared);
        let (waited, since) = &mut self.held_up;
        *waited += now - std::mem::replace(since, slowest.map(|_| now)).unwrap_or(now);
        let node = slowest.filter(|_| *waited > DETACH_AFTER)?;
        writer.detach_from_snapshot(node);
        Some(Snapshot { to: Recipient::One(node), padded_bytes: 0, log_effects: 0, ..self.clone() })
    }

    fn have_commits_stopped(&mut self, shard: &Shard, now: Time) -> bool {
        let committed = shard.writer.committed();
        if committed != self.committed.0 || committed == shard.writer.tip() {
            self.committed = (committed, now);
        }
        now - self.committed.1 > GIVE_ROOM_BACK_AFTER
    }

    /// Reads a little more. Returns whether that was the end.
    fn read(&mut self, shard: &mut Shard, tuning: &Tuning, now: Time) -> bool {
        let budget = tuning.snapshot_step_bytes;
        if self.chunk.is_empty() {
            self.chunk.reserve((tidemark_dpr::trace::live_or(1, 512) << 10) + 2 * budget);
        }
        let has_receipts = self.receipts.is_some();
        let ends_part = match &mut self.receipts {
            Some(cursor) => shard.receipts.snapshot_step(cursor, &mut self.chunk, budget),
            None => shard.store.snapshot_step(&mut self.keys, &mut self.chunk, budget),
        };
        // A chunk takes whole sectors of the disk and of its copy's window, however little it holds.
        let is_full = self.chunk.len() >= (tidemark_dpr::trace::live_or(1, 512) << 10) / self.pace.divisor
            || (has_receipts && planted("send each step of receipts alone"));
        if !ends_part && !is_full {
            self.hash.follow(&self.chunk);
            return false;
        }
        let bytes = std::mem::take(&mut self.chunk);
        let chunk = if has_receipts { pack_receipts(bytes) } else { pack(bytes, |_| ()).0 };
        if !chunk.is_empty() {
            shard.writer.snapshot_chunk(self.to, self.hash.finish(chunk), now);
        }
        if ends_part && !has_receipts {
            self.receipts = Some(ReceiptsCursor::default());
        }
        ends_part && has_receipts
    }
}
