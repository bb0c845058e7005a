//! Snapshots, taken from memory a few microseconds at a time, one shard after another.
//!
//! The trigger is the size of all this worker's files together, and the shard chosen is the one
//! with the most to gain. That spreads the shards evenly through the cycle, so each log can grow
//! to twice the average before it is cut, and snapshots cost half of what they otherwise would.
//!
//! A node's workers share a disk, and under one load they would all write snapshots and delete
//! files at the same moments (journal 59). So each has its own trigger, and a snapshot goes little
//! faster than it must.
//!
//! The log has priority on the disk. While blocks are waiting, a snapshot pauses, unless the files
//! have reached their size limit. So compaction catches up after a burst, and a disk that is always
//! busy gets fewer snapshots (journal 127). At that limit the snapshot takes its share of the disk's
//! queue, so it is large writes that slow down, and not the files that grow (journal 183).
//!
//! A snapshot needs room beside the files that it replaces. So on a disk that is short of room,
//! compaction starts early and goes fast, or the logs would take the room that it needs.

use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Epoch, ReceiptsCursor, ShardId, Time, Version};
use tidemark_log::{RunningHash, SnapshotPhase};
use tidemark_store::SnapshotCursor;

use crate::Tuning;
use crate::context::{Context, Timer};
use crate::payload::pack;
use crate::shard::Shard;

/// Compaction starts by the time that the files are this many times the size of the live data.
const MAX_AMPLIFICATION: f64 = 2.5;
/// Snapshots give way to the log until the files are this many times the live data. They take the
/// second limit only if every disk has room to spare.
const TIGHT_AMPLIFICATION: f64 = 2.75;
const ROOMY_AMPLIFICATION: f64 = 4.0;
/// A disk has room to spare if it could take its node's live data so many more times.
const ROOMY_FREE_SHARE: f64 = 4.0;
/// On a disk that is short of room, a shard's log is cut once its files are this many times its
/// data, and the snapshot is read at this many times the pace of the logs.
const CRAMPED_AMPLIFICATION: f64 = 1.25;
const CRAMPED_SHARE: f64 = 4.0;
/// The most by which a worker's [`trigger`] is lower than [`MAX_AMPLIFICATION`].
const MAX_STAGGER: f64 = 0.3;
/// The most snapshot bytes that are written to save a future load from replaying one effect. So a
/// large shard keeps a longer log.
const SNAPSHOT_BYTES_AN_EFFECT: f64 = 32.0;
/// A snapshot is read at this pace, plus a [share](share_of_growth) of that of the worker's logs.
const BYTES_PER_S: u64 = 8 << 20;
/// The pace of a snapshot that also crosses the network twice, where replies and blocks queue
/// behind it.
const COPIED_BYTES_PER_S: u64 = 2 << 20;
/// A snapshot should free this many times what is logged while it is being read.
const HEADWAY: f64 = 1.5;
/// Growth of the logs is worked off over about this long, not in one burst after each seal.
const WORK_OFF_S: f64 = 0.25;
/// The pace while a copy is missing.
const REFILL_BYTES_PER_S: u64 = 512 << 20;
/// The most steps taken between two batches of requests, however far behind the snapshot is.
const MAX_STEPS: u64 = 8;
/// A long batch may be followed by more steps, one for each this much of its time. Otherwise a
/// worker whose batches are all long would log many times its data before a snapshot ended.
const BATCH_TIME_A_STEP: Duration = Duration::from_micros(200);
const BLOCKED_RETRY: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct Compactor {
    current: Option<Snapshot>,
    /// Whether the last snapshot to begin was only a refill.
    was_refill: bool,
    /// Whether the snapshot can wait, as of the last planning.
    may_yield: bool,
}

struct Snapshot {
    shard: ShardId,
    epoch: Epoch,
    keys: SnapshotCursor,
    /// Set once the keys are done.
    receipts: Option<ReceiptsCursor>,
    chunk: Vec<u8>,
    hash: RunningHash,
    /// Set once all has been read: the version that was open then.
    read_in: Option<Version>,
    pace: Pace,
}

struct Pace {
    bytes_per_s: u64,
    /// How much is read for each byte that is logged.
    share: f64,
    stepped_at: Time,
    step_at: Time,
    /// How much of the sum of the worker's log offsets has been worked off.
    logged: u64,
    /// That sum, as last seen.
    seen: u64,
}

impl Pace {
    /// Pauses the snapshot. It does not hurry afterwards to make up for what was logged meanwhile,
    /// since its usual pace already outruns the logs.
    fn pause(&mut self, now: Time, logged: u64) {
        self.logged += logged.saturating_sub(std::mem::replace(&mut self.seen, logged));
        (self.stepped_at, self.step_at) = (now, now + BLOCKED_RETRY);
    }

    /// How many steps are due, now that the logs have reached `logged`.
    fn take_steps(&mut self, now: Time, logged: u64, step_bytes: usize) -> u64 {
        let growth_per_s = logged.saturating_sub(self.logged) as f64 / WORK_OFF_S;
        let step_s = step_bytes as f64 / (self.bytes_per_s as f64 + self.share * growth_per_s);
        let elapsed = now - self.stepped_at;
        let most = MAX_STEPS.max(elapsed.div_duration_f64(BATCH_TIME_A_STEP) as u64);
        let steps = ((elapsed.as_secs_f64() / step_s) as u64).clamp(1, most);
        self.logged = logged.min(self.logged + (steps as f64 * step_s * growth_per_s) as u64);
        self.seen = logged;
        (self.stepped_at, self.step_at) = (now, now + Duration::from_secs_f64(step_s));
        steps
    }
}

impl Snapshot {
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

    /// Abandons the snapshot after a rollback, since what it has read may have been undone.
    pub fn abandon(&mut self, cx: &mut Context) {
        cx.timers.set(Timer::SnapshotStep, None);
        if self.current.take().is_some() {
            reached("worker: a rollback interrupts a snapshot");
        }
    }

    /// Begins a snapshot if a copy needs one, or if the logs have grown long.
    pub fn plan(&mut self, cx: &mut Context, now: Time) {
        let is_refill_wanted = shards_with_data(cx).any(|shard| shard.writer.needs_refill());
        let bytes_per_s = match &cx.view {
            _ if is_refill_wanted => REFILL_BYTES_PER_S,
            Some(view) if view.settings.copies > 1 => COPIED_BYTES_PER_S,
            _ => BYTES_PER_S,
        };
        let is_cramped = is_cramped(cx);
        self.may_yield = !is_refill_wanted && !is_cramped && has_room_for_longer_logs(cx);
        if let Some(Snapshot { pace, .. }) = &mut self.current {
            pace.bytes_per_s = pace.bytes_per_s.max(bytes_per_s);
            pace.share = if is_cramped { CRAMPED_SHARE } else { pace.share };
            return;
        }
        let Some((id, is_refill)) = self.next_snapshot(cx, is_cramped) else { return };
        let logged = logged_bytes(cx);
        let shard = cx.shards.get_mut(id).expect("it has just been chosen");
        let (share, step_at) = (share_of_growth(files_and_live_bytes(shard)), now + BLOCKED_RETRY);
        match is_refill {
            true => shard.writer.begin_snapshot(now),
            false => shard.writer.begin_snapshot_for_all(now),
        }
        self.was_refill = is_refill;
        cx.timers.set(Timer::SnapshotStep, step_at);
        self.current = Some(Snapshot {
            shard: shard.id,
            epoch: shard.epoch,
            keys: SnapshotCursor::default(),
            receipts: None,
            chunk: Vec::new(),
            hash: RunningHash::default(),
            read_in: None,
            pace: Pace { bytes_per_s, share, stepped_at: now, step_at, logged, seen: logged },
        });
    }

    /// The shard to take a snapshot of, and whether that is only to refill its copies.
    ///
    /// A disk that is too slow or too full needs one refill after another, and a refill shortens no
    /// log. So refills alternate with compaction, unless a shard cannot serve or commit without
    /// one.
    fn next_snapshot(&self, cx: &Context, is_cramped: bool) -> Option<(ShardId, bool)> {
        let idle =
            shards_with_data(cx).filter(|s| s.writer.snapshot_phase() == SnapshotPhase::Idle);
        let can_wait = |shard: &Shard| {
            shard.is_in_service() && shard.writer.is_persisted(shard.writer.committed())
        };
        let refills = idle.clone().filter(|shard| shard.writer.needs_refill());
        let refill = refills.min_by_key(|shard| (shard.is_in_service(), can_wait(shard)));
        let may_compact = refill.is_none_or(|shard| self.was_refill && can_wait(shard));
        let overgrown = may_compact.then(|| overgrown(cx, idle, is_cramped)).flatten();
        overgrown.map(|shard| (shard.id, false)).or(refill.map(|shard| (shard.id, true)))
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
                    if shard.versions.open() > version
                        || !shard.versions.is_used()
                        || planted("end a snapshot before its writes") =>
                {
                    shard.writer.end_snapshot(now);
                    if !is_refill {
                        shard.measured_memory_bytes = shard.memory_bytes();
                    }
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

/// A load's time depends on the number of effects, and a busy leaderboard logs many in few bytes.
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

/// An upper bound, since the data may have grown since the last snapshot.
fn most_snapshot_bytes(shard: &Shard) -> f64 {
    files_and_live_bytes(shard).0.min(shard.memory_bytes() as f64)
}

/// The amplification at which a worker starts a snapshot. Each of a node's has its own, and so its
/// own period, and they drift apart.
fn trigger(index: u16, node_workers: u16) -> f64 {
    MAX_AMPLIFICATION - MAX_STAGGER * f64::from(index) / f64::from(node_workers.max(1))
}

/// How many bytes a snapshot reads for each byte logged. The more space it will free, the slower it
/// may go. But the data may have grown since it was last measured, so the share is never under a
/// half.
fn share_of_growth((files, live): (f64, f64)) -> f64 {
    (HEADWAY * live / (files - live).max(1.0)).clamp(0.5, 1.0)
}

/// About how much of a shard's log is new data, which no snapshot would make any smaller.
fn added_bytes(shard: &Shard) -> f64 {
    let grown_bytes = shard.memory_bytes().saturating_sub(shard.measured_memory_bytes);
    shard.writer.footprint().log_bytes.min(grown_bytes as u64) as f64
}

fn has_room_for_longer_logs(cx: &Context) -> bool {
    let (files, measured) = total_files_and_live_bytes(cx);
    let live = measured + cx.shards.iter().map(added_bytes).sum::<f64>();
    let wanted = ROOMY_FREE_SHARE * live * f64::from(cx.config.node_workers);
    let is_roomy = shards_with_data(cx).all(|it| it.writer.has_free_space(wanted as u64));
    files < live * if is_roomy { ROOMY_AMPLIFICATION } else { TIGHT_AMPLIFICATION }
}

/// Whether a disk lacks the room for half of its data again, and two of the largest snapshots from
/// each of its workers. A disk that is full already gains nothing by haste.
fn is_cramped(cx: &Context) -> bool {
    let (all, largest) = cx
        .shards
        .iter()
        .map(most_snapshot_bytes)
        .fold((0.0, 0.0), |(all, most), it| (all + it, it.max(most)));
    let copies = cx.view.as_ref().map_or(1, |view| view.settings.full_copies());
    let wanted = (all / 2.0 + 2.0 * largest) * f64::from(cx.config.node_workers) * copies as f64;
    shards_with_data(cx).any(|shard| shard.writer.is_short_of_space(wanted as u64))
}

fn total_files_and_live_bytes(cx: &Context) -> (f64, f64) {
    let sizes = cx.shards.iter().map(files_and_live_bytes);
    sizes.fold((0.0, 0.0), |sum, size| (sum.0 + size.0, sum.1 + size.1))
}

fn shards_with_data(cx: &Context) -> impl Iterator<Item = &Shard> + Clone {
    cx.shards.iter().filter(|it| it.adoption.is_none() || planted("snapshot an adopted shard"))
}

/// The one of `idle` whose log should be cut now, if any.
fn overgrown<'a>(
    cx: &Context,
    idle: impl Iterator<Item = &'a Shard> + Clone,
    is_cramped: bool,
) -> Option<&'a Shard> {
    let (files, live) = total_files_and_live_bytes(cx);
    let mut logged = idle.filter(|it| it.is_serving() && it.writer.footprint().log_bytes > 0);
    let worthwhile = logged.clone().filter(|shard| {
        let (files, live) = files_and_live_bytes(shard);
        files - live > cx.config.tuning.min_log_bytes as f64
    });
    let gain = |shard: &Shard| {
        let (files, live) = files_and_live_bytes(shard);
        files / (live + 1.0)
    };
    let trigger = trigger(cx.config.worker.index, cx.config.node_workers);
    // An early snapshot that did not fit would fill the disk, and hold up commits for nothing.
    let is_due_early = |shard: &Shard| {
        is_cramped
            && gain(shard) > CRAMPED_AMPLIFICATION
            && !shard.writer.is_short_of_space(most_snapshot_bytes(shard) as u64)
    };
    let due = worthwhile.filter(|shard| files > live * trigger || is_due_early(shard));
    let best = due.max_by(|a, b| gain(a).total_cmp(&gain(b)));
    // Even a short log can be slow to load: a few bytes can pad a string with megabytes of zeros.
    let slow = logged.find(|shard| is_slow_to_load(shard, &cx.config.tuning));
    let chosen = slow.or(best);
    if chosen.is_some() && best.is_none() {
        reached("worker: cuts a log only for its effects");
    }
    chosen
}

fn logged_bytes(cx: &Context) -> u64 {
    cx.shards.iter().map(|shard| shard.writer.tip().offset).sum()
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

    #[test]
    fn a_snapshot_keeps_up_with_the_logs_although_every_batch_is_long() {
        let (step_bytes, batch, logged_a_batch) = (16 << 10, Duration::from_millis(50), 4 << 20);
        let (bytes_per_s, zero) = (COPIED_BYTES_PER_S, Time(0));
        let mut pace =
            Pace { bytes_per_s, share: 0.5, stepped_at: zero, step_at: zero, logged: 0, seen: 0 };
        let steps =
            |n| pace.take_steps(zero + batch * n, logged_a_batch * u64::from(n), step_bytes);
        let read = (1..=200).map(steps).sum::<u64>() * step_bytes as u64;
        assert!(read >= 90 * logged_a_batch, "{read} bytes");
    }

    #[test]
    fn a_snapshot_keeps_up_with_the_logs_and_never_runs_far_ahead_of_them() {
        const STEP_BYTES: usize = 16 << 10;
        for (growth_per_s, share) in [(0, 1.0), (8 << 20, 1.0), (200 << 20, 1.0), (200 << 20, 0.5)]
        {
            let (bytes_per_s, zero) = (COPIED_BYTES_PER_S, Time(0));
            let mut pace =
                Pace { bytes_per_s, share, stepped_at: zero, step_at: zero, logged: 0, seen: 0 };
            let mut read_in_each_10_ms = [0; 1000];
            while let ms @ ..10_000 = (pace.step_at - zero).as_millis() as u64 {
                let steps = pace.take_steps(pace.step_at, ms / 50 * growth_per_s / 20, STEP_BYTES);
                read_in_each_10_ms[ms as usize / 10] += steps * STEP_BYTES as u64;
            }
            let due_per_s = bytes_per_s + (share * growth_per_s as f64) as u64;
            assert!(read_in_each_10_ms.iter().sum::<u64>() >= 9 * due_per_s);
            let most = read_in_each_10_ms.into_iter().max().unwrap();
            assert!(most * 100 <= 2 * due_per_s, "{most} bytes in 10 ms");
        }
    }
}
