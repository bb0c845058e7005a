//! Keeping the logs from filling a disk.
//!
//! A log is cut only by a snapshot, and a snapshot needs room. So each disk keeps a *reserve* for a
//! snapshot of its largest shard, and for the filing of its shared logs. Near it, compaction starts early. At it, writes that
//! may add data wait. Deletions go on, and the snapshot that follows gives their space back.
//!
//! A request is let in by its own size. But a short one may write far more, as `COPY` and `SORT`
//! do. That *excess* is known only once it has run, so it is then held to an [`Allowance`], and undone
//! if it does not fit. One that adds no data may borrow from the reserve, so long as a snapshot of its
//! shard still fits afterwards, since that snapshot pays the loan back.
//!
//! Removals and expiry log in every shard at once, but snapshots give room back one shard at a time.
//! So they go at full speed only while they leave room for a snapshot. Past that they are *throttled*,
//! since only a smaller shard may make a snapshot fit. But most log about as much as they free. So near
//! the disk's end only deletions of keys go on, and at last only a flush or what frees much.

use std::collections::BTreeMap;
use std::time::Duration;

use smallvec::SmallVec;
use tidemark_dpr::{NodeId, Now, Time, WallTime};
use tidemark_log::{SECTOR_BYTES, room_for};
use tidemark_store::{MAX_WORK, Trial};

use super::inquiry::Inquiry;
use crate::budget::Budget;
use crate::context::Context;
use crate::run::Run;
use crate::shard::Shard;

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
/// A request may write twice its own size, and this much more, with no excess.
const NO_EXCESS_BYTES: u64 = 256;
/// But one that adds no data was not charged its own size, so only this much of that counts.
const UNCHARGED_REQUEST_BYTES: usize = 2 << 10;
/// Where no snapshot fits, a large removal must free this many times its excess.
const LEAST_RELIEF: u64 = 4;
/// Throttled removals may log this much to a disk each second.
const THROTTLED_BYTES_PER_S: u64 = 256 << 10;
/// Or this fraction of its room, while no snapshot is under way.
const THROTTLED_DIVISOR: u64 = 32;
/// Or this fraction of the room that is kept for shared logs, which seldom hold all that they may.
const SHARED_LOGS_DIVISOR: u64 = 3;
/// They may save up this long for a burst, and none makes the next wait longer.
const THROTTLE_WINDOW: Duration = Duration::from_millis(500);
/// Expiry is sure of this fraction of the throttle.
const EXPIRY_DIVISOR: u32 = 2;
/// Of this much of a disk, deletions of keys take some, and other small removals none.
const DELETIONS_ROOM_BYTES: u64 = 7 << 18;
/// Small deletions leave this much. It is above the megabyte at which a disk takes no writes.
const FLUSH_ROOM_BYTES: u64 = 9 << 17;
/// This much of a disk is kept for `FLUSHALL`, and for a few short deletions.
const LAST_ROOM_BYTES: u64 = 5 << 18;
const LAST_ROOM_PAUSE: Duration = Duration::from_millis(100);
const FLUSHES: [&str; 2] = ["flushall", "flushdb"];
const DELETIONS: [&str; 2] = ["del", "unlink"];

/// How much excess a shard's disks have room for, as of the last look at them.
#[derive(Clone, Copy)]
pub(crate) struct Allowance {
    /// For requests that may add data.
    growth_bytes: u64,
    /// For one request, if it is about the only one of this worker's: half of what would be left if
    /// every other worker copied its largest shard at the same moment.
    lone_bytes: u64,
    /// All that could be written without stopping deletions.
    usable_bytes: u64,
    /// Bounds on the size of this shard's next snapshot, and of any that is under way.
    snapshot_bytes: u64,
    pending_bytes: u64,
    /// What the filing of shared logs may need.
    staged_bytes: u64,
    /// How many workers may be writing to the same disk. Each takes only its share.
    writers: u64,
    /// Whether no snapshot of the shard fits.
    is_stuck: bool,
    /// Whether no snapshot is under way, and the disks have taken nearly all that was logged.
    is_settled: bool,
    /// What this worker's removals may log before they are throttled.
    removal_bytes: u64,
    throttled_bytes_per_s: u64,
    /// What is free beside the disk's last room.
    spare_bytes: u64,
    /// What will be free once every writer's log is written.
    left_bytes: u64,
    /// Whether all this may be out of date, so that a large excess must wait for an [`Inquiry`].
    pub is_stale: bool,
}

/// What a worker's removals have logged. Any write that adds no data counts as one, and so does expiry.
#[derive(Default)]
pub(crate) struct Removals {
    /// Since the disks were last looked at.
    pub logged_bytes: u64,
    /// Until when compaction is to take it that they are throttled.
    throttled_until: Time,
    /// When the throttle takes the next.
    next_at: Time,
    /// Until when expiry has had its share of the throttle.
    expiry_at: Time,
}

impl Removals {
    #[inline(always)]
    pub fn admits(&mut self, shard: &Shard, run: &Run, request_bytes: usize, now: Time) -> bool {
        let is_removal = run.is_write && !run.may_grow && !run.is_import;
        match self.throttle(shard, request_bytes) {
            Some(allowance) if is_removal => {
                self.admits_throttled(allowance, run, request_bytes, now)
            }
            _ => true,
        }
    }

    #[cold]
    fn admits_throttled(
        &mut self,
        allowance: Allowance,
        run: &Run,
        request_bytes: usize,
        now: Time,
    ) -> bool {
        has_any(run, FLUSHES) || self.pass(allowance, request_bytes, now)
    }

    /// Whether a read could pass the shard's allowance, by deleting the expired keys that it meets.
    #[inline]
    pub fn limits_reads(&self, shard: &Shard, now: WallTime) -> bool {
        shard
            .files
            .allowance
            .as_ref()
            .is_some_and(|it| self.throttle(shard, it.snapshot_bytes as usize).is_some())
            && shard.store.next_expiry().is_some_and(|at| at <= now)
            && shard.is_writable
    }

    /// Whether a read may keep the deletions that it has made.
    pub fn admits_read(&mut self, allowance: Allowance, logged_bytes: usize, now: Time) -> bool {
        logged_bytes == 0
            || self.logged_bytes + (logged_bytes as u64) < allowance.removal_bytes
            || (allowance.left_bytes >= FLUSH_ROOM_BYTES && self.pass(allowance, logged_bytes, now))
    }

    fn pass(&mut self, allowance: Allowance, bytes: usize, now: Time) -> bool {
        self.throttled_until = now + THROTTLE_WINDOW;
        let may_fit = bytes <= UNCHARGED_REQUEST_BYTES || bytes as u64 <= allowance.spare_bytes;
        let is_admitted = may_fit && self.next_at <= now;
        if is_admitted {
            self.delay_next(allowance, bytes as u64, now);
        }
        is_admitted
    }

    /// Expiry may be all that shrinks a shard, so it has a share however busy the clients are.
    /// Past that it leaves them half of a burst. It leaves them all of the last room.
    pub fn admits_expiry(&mut self, shard: &Shard, now: Now) -> bool {
        let Some(allowance) = self.throttle(shard, 0) else { return true };
        if shard.store.next_expiry().is_some_and(|at| at <= now.wall) {
            self.throttled_until = now.time + THROTTLE_WINDOW;
        }
        let is_unused = self.next_at + THROTTLE_WINDOW / 2 <= now.time;
        allowance.spare_bytes > 0 && (is_unused || self.expiry_at <= now.time)
    }

    pub fn note_expiry(&mut self, shard: &Shard, logged_bytes: u64, now: Time) {
        if let Some(allowance) = self.throttle(shard, 0).filter(|_| logged_bytes > 0) {
            self.delay_next(allowance, logged_bytes, now);
            let delay = allowance.delay_for(logged_bytes);
            self.expiry_at = postponed(self.expiry_at, delay, EXPIRY_DIVISOR, now);
        }
        self.logged_bytes += logged_bytes;
    }

    /// The shard's allowance, if removals have used it up, or would with `bytes` more.
    #[inline]
    fn throttle(&self, shard: &Shard, bytes: usize) -> Option<Allowance> {
        shard
            .files
            .allowance
            .as_ref()
            .filter(|it| self.logged_bytes + bytes as u64 >= it.removal_bytes)
            .copied()
    }

    fn delay_next(&mut self, allowance: Allowance, bytes: u64, now: Time) {
        self.next_at = postponed(self.next_at, allowance.delay_for(bytes), 1, now);
    }
}

fn has_any(run: &Run, names: [&str; 2]) -> bool {
    let mut commands = run.commands().flat_map(|it| std::iter::once(it).chain(it.nested()));
    commands.any(|command| names.contains(&command.spec().name))
}

/// When the turn after `turn` comes, for one who has the fraction `1 / divisor` of the throttle.
fn postponed(turn: Time, delay: Duration, divisor: u32, now: Time) -> Time {
    let earliest = Time(now.0.saturating_sub(THROTTLE_WINDOW.as_nanos() as u64));
    (turn.max(earliest) + delay * divisor).min(now + THROTTLE_WINDOW * divisor)
}

impl Allowance {
    /// How long the throttle takes over this much.
    fn delay_for(&self, bytes: u64) -> Duration {
        match self.spare_bytes {
            0 => LAST_ROOM_PAUSE,
            _ => Duration::from_secs(bytes).div_f64(self.throttled_bytes_per_s as f64),
        }
    }

    /// This worker's share of what is left beside a snapshot of this size.
    fn loan_bytes(&self, snapshot_bytes: u64) -> u64 {
        self.usable_bytes
            .saturating_sub(snapshot_bytes.max(self.pending_bytes).max(self.staged_bytes))
            / self.writers
    }

    /// Whether this much fits beside the disk's last room. If so, it is counted.
    pub fn take_spare(&mut self, bytes: u64) -> bool {
        self.spare_bytes.checked_sub(bytes).inspect(|&left| self.spare_bytes = left).is_some()
    }

    /// Whether a chain's step may have this excess out of the reserve, once this worker's requests have had `spent`.
    pub fn spares(&self, (excess, spent): (u64, u64)) -> bool {
        !self.is_stale && spent + excess <= self.spare_bytes / self.writers
    }

    pub fn is_kept_for_deletions(&self) -> bool {
        self.left_bytes < DELETIONS_ROOM_BYTES && self.growth_bytes == 0
    }

    /// Whether a write that came to `trial` leaves the disk's end to those that can free it.
    pub fn leaves_way_out(&self, run: &Run, trial: Trial) -> bool {
        let logged_bytes = (SECTOR_BYTES + trial.written_bytes + trial.reply_bytes) as u64;
        !self.is_kept_for_deletions()
            || has_any(run, FLUSHES)
            || (self.left_bytes >= FLUSH_ROOM_BYTES
                && (has_any(run, DELETIONS)
                    || trial.freed_bytes as u64 >= LEAST_RELIEF * logged_bytes))
            || trial.freed_bytes as u64
                >= (self.snapshot_bytes / LEAST_RELIEF).max(LEAST_RELIEF * logged_bytes)
    }

    /// Whether more removals could soon leave no room for a snapshot of the shard.
    pub fn is_nearly_spent(&self) -> bool {
        self.growth_bytes == 0 && self.usable_bytes < self.snapshot_bytes + self.snapshot_bytes / 8
    }

    /// Whether a request could pass it. Each byte that is written is a unit of work.
    #[inline]
    pub fn is_tight(&self, spent_bytes: u64) -> bool {
        self.sure_bytes(spent_bytes) < MAX_WORK as u64
    }

    /// The excess that any request may have, once this worker's have had `spent_bytes`.
    #[inline]
    pub fn sure_bytes(&self, spent_bytes: u64) -> u64 {
        self.growth_bytes.saturating_sub(spent_bytes)
    }

    /// How much of a request's own size it may log with no excess.
    #[inline]
    pub fn charged_bytes(run: &Run, request_bytes: usize) -> usize {
        if run.may_grow || request_bytes <= UNCHARGED_REQUEST_BYTES {
            return request_bytes;
        }
        // Deleting keys is the way out of a full disk, and short requests would log the same names.
        let deletion_bytes: usize = (run.commands())
            .flat_map(|command| std::iter::once(command).chain(command.nested()))
            .filter(|command| DELETIONS.contains(&command.spec().name))
            .map(|command| command.as_bytes().len())
            .sum();
        request_bytes.min(UNCHARGED_REQUEST_BYTES + deletion_bytes)
    }

    /// A write's reply is logged too, in its receipt. A short one is mostly replaced before the seal.
    pub fn excess_bytes(written_bytes: usize, reply_bytes: usize, request_bytes: usize) -> u64 {
        let receipt_bytes = Some(reply_bytes as u64).filter(|&bytes| bytes > SMALL_REQUEST_BYTES);
        let bytes = written_bytes as u64 + receipt_bytes.unwrap_or(0);
        bytes.saturating_sub(2 * request_bytes as u64 + NO_EXCESS_BYTES)
    }

    /// Whether a request may have this excess, once this worker's have had `spent`.
    pub fn takes(&self, (excess, spent): (u64, u64), trial: Trial, memory_bytes: usize) -> bool {
        if self.is_stale && excess > 0 && spent + excess > SMALL_REQUEST_BYTES {
            return false;
        }
        self.fits_alone(excess, trial, spent)
            || excess <= self.most_bytes(trial.may_grow, trial, memory_bytes).saturating_sub(spent)
    }

    /// Whether a request may have this excess, though it be more than its worker's share.
    /// The others keep room only for a copy of its shard. Padding is not logged, so it may be more.
    fn fits_alone(&self, excess_bytes: u64, trial: Trial, spent_bytes: u64) -> bool {
        let copy_bytes = self.snapshot_bytes + self.snapshot_bytes / 4 + SMALL_REQUEST_BYTES;
        spent_bytes < SMALL_REQUEST_BYTES
            && spent_bytes + excess_bytes <= self.lone_bytes
            && excess_bytes <= copy_bytes + trial.padded_bytes as u64
    }

    /// The most excess for a request that came to `trial`, on a shard that took `memory_bytes`.
    fn most_bytes(&self, may_grow: bool, trial: Trial, memory_bytes: usize) -> u64 {
        if may_grow {
            return self.growth_bytes;
        }
        // Memory overstates a snapshot, but the members that it has logged as removed are gone from that.
        let removed_bytes = trial.written_bytes.min(trial.freed_bytes) as u64;
        let left_bytes = self.snapshot_bytes.saturating_sub(removed_bytes);
        let loan_bytes = self.loan_bytes(left_bytes.min((memory_bytes - trial.freed_bytes) as u64));
        // With no snapshot under way, only a smaller shard makes room. So removals go on, if they log
        // little, or far less than they free where no snapshot fits anyway.
        let freed_bytes = if self.is_settled { trial.freed_bytes as u64 } else { 0 };
        let large_bytes = if self.is_stuck { freed_bytes / LEAST_RELIEF } else { 0 };
        let relief_bytes = freed_bytes.min(SMALL_REQUEST_BYTES).max(large_bytes);
        self.growth_bytes.max(loan_bytes).max(relief_bytes.min(self.loan_bytes(0) / 2))
    }
}

#[derive(Default)]
pub(crate) struct Space {
    /// The newest word of each node's free space, from any shard.
    free: BTreeMap<NodeId, (Time, u64)>,
    /// What is on its way to the disks, and what a snapshot is about to give back.
    coming_bytes: u64,
    going_bytes: u64,
    /// The padding that the disk's other writers are taken to have. It only hastens compaction, which
    /// lets each see the room that the others' takes.
    unseen_bytes: u64,
    /// What the logs have yet to write, which a snapshot must leave room for.
    unwritten_bytes: u64,
    /// The size of the largest snapshot that is under way.
    pending_bytes: u64,
    pub largest_bytes: u64,
    /// Whether removals have nearly spent the reserve, so that any gain is worth a snapshot.
    pub is_pressed: bool,
    /// Whether removals wait for snapshots to give room back.
    pub is_throttling: bool,
    total_bytes: u64,
    /// The most that a disk's shared logs may hold. It is written a second time before they are deleted.
    staged_bytes: u64,
    /// The size of a larger shard that shares a disk with these, and until when to believe it.
    neighbour: (u64, Time),
    /// What the other workers could log at once to a disk of these, and until when to believe it.
    others: (u64, Time),
    measure_at: Time,
    try_at: Time,
    inquiry: Inquiry,
}

impl Space {
    pub fn keep_room_for(&mut self, snapshot_bytes: u64, now: Time) {
        self.neighbour = (snapshot_bytes, now + KEEP_ROOM_FOR);
    }

    pub fn expect_from_others(&mut self, bytes: u64, now: Time) {
        self.others = (bytes, now + KEEP_ROOM_FOR);
    }

    fn free_bytes(&self, node: NodeId) -> u64 {
        self.free.get(&node).map_or(u64::MAX, |&(_, bytes)| bytes)
    }

    /// The quarter is for deletions, and for writes that were let in before the last measurement.
    fn reserve_bytes(&self) -> u64 {
        MIN_RESERVE_BYTES + self.largest_bytes + self.largest_bytes / 4 + self.staged_bytes
    }

    /// How much more a node's disk may be given before its reserve is touched.
    fn headroom_bytes(&self, node: NodeId) -> u64 {
        self.expected_bytes(node).saturating_sub(self.reserve_bytes())
    }

    /// What will be free once all that is under way has ended.
    fn expected_bytes(&self, node: NodeId) -> u64 {
        self.free_bytes(node).saturating_add(self.going_bytes).saturating_sub(self.coming_bytes)
    }

    /// Whether compaction should start early, so that writes need not wait for it.
    pub fn is_short(&self, node: NodeId) -> bool {
        self.headroom_bytes(node) < self.reserve_bytes() + self.total_bytes / 4 + self.unseen_bytes
    }

    pub fn is_at_reserve(&self, node: NodeId) -> bool {
        self.headroom_bytes(node) == 0
    }

    /// Whether writes wait, or soon will, for room that is kept for the logs of small shards.
    pub fn is_near_reserve(&self, node: NodeId) -> bool {
        self.headroom_bytes(node) <= self.staged_bytes / 4
    }

    pub fn is_any_short(&self) -> bool {
        self.free.keys().any(|&node| self.is_short(node))
    }

    pub fn is_inquiring(&self, now: Time) -> bool {
        self.inquiry.is_open(now)
    }

    pub fn has_room_for(&self, snapshot_bytes: u64, node: NodeId) -> bool {
        self.free_bytes(node) >= room_for(snapshot_bytes) + self.unwritten_bytes
    }

    /// The size for which a disk must have room, for a snapshot of the shard to begin there.
    pub fn bytes_to_begin(&self, shard: &Shard, now: Time) -> u64 {
        let is_stuck = shard.files.full_since.is_some_and(|since| now - since > TRY_AFTER);
        snapshot_bytes(shard) / if is_stuck && now >= self.try_at { 4 } else { 1 }
    }

    /// Workers that share a disk try at different times, or none might find room.
    pub fn note_snapshot(&mut self, shard: &Shard, worker_index: u16, now: Time) {
        if !nodes_of(shard).all(|node| self.has_room_for(snapshot_bytes(shard), node)) {
            self.try_at = now + TRY_EVERY + TRY_EVERY * u32::from(worker_index % 16) / 8;
        }
    }

    /// The node whose disk limits a shard's writes, if `needed` copies must take them.
    fn limiting_node(&self, shard: &Shard, needed: usize) -> Option<NodeId> {
        // A copy that is down or being filled persists nothing, however much room it has.
        let holds = |node: &NodeId| shard.writer.holds(*node, shard.writer.committed());
        let are_too_few = nodes_of(shard).filter(holds).count() < needed;
        let counted = nodes_of(shard).filter(|node| are_too_few || holds(node));
        let mut nodes: SmallVec<[NodeId; 4]> = counted.collect();
        nodes.sort_unstable_by_key(|&node| self.free_bytes(node));
        nodes.into_iter().rev().nth(needed - 1)
    }

    fn allowance(&self, shard: &Shard, node: NodeId, writers: u64, now: Time) -> Allowance {
        let snapshot_bytes = snapshot_bytes(shard);
        // Not `coming_bytes`, which counts what has been removed as long as that can be undone.
        let left_bytes = self.free_bytes(node).saturating_sub(writers * self.unwritten_bytes);
        let kept_bytes = self.reserve_bytes() - self.largest_bytes / 4;
        let idle_bytes = if self.pending_bytes == 0 { left_bytes } else { 0 };
        let shared_logs_bytes = left_bytes.saturating_sub(kept_bytes - self.staged_bytes);
        let bytes_per_s = THROTTLED_BYTES_PER_S
            .max(idle_bytes / THROTTLED_DIVISOR)
            .max(shared_logs_bytes / SHARED_LOGS_DIVISOR);
        Allowance {
            removal_bytes: left_bytes.saturating_add(self.going_bytes).saturating_sub(kept_bytes)
                / writers,
            throttled_bytes_per_s: bytes_per_s.div_ceil(writers),
            spare_bytes: self
                .free_bytes(node)
                .saturating_sub(LAST_ROOM_BYTES + self.unwritten_bytes),
            left_bytes,
            growth_bytes: match self.headroom_bytes(node) {
                0 => 0,
                // What is added is logged, and then every writer may take a snapshot of it at once.
                bytes => (bytes / (2 * writers)).max(SMALL_REQUEST_BYTES),
            },
            lone_bytes: self.headroom_bytes(node).saturating_sub(self.others.0) / 2,
            usable_bytes: self.expected_bytes(node).saturating_sub(MIN_RESERVE_BYTES),
            snapshot_bytes,
            pending_bytes: self.pending_bytes,
            staged_bytes: self.staged_bytes,
            writers,
            is_settled: self.pending_bytes == 0 && self.unwritten_bytes < SMALL_REQUEST_BYTES / 4,
            is_stale: self.free.get(&node).is_some_and(|&word| !self.inquiry.trusts(now, word)),
            is_stuck: self.free_bytes(node) < MIN_RESERVE_BYTES + snapshot_bytes,
        }
    }

    /// How much a shard may be sent in requests that add data.
    fn room_bytes(&self, node: Option<NodeId>) -> u64 {
        match node.map(|node| self.headroom_bytes(node)) {
            Some(0) => 0,
            // A new value takes room in the log, and as much again in the reserve.
            Some(bytes) if self.largest_bytes > SMALL_SHARD_BYTES => {
                (bytes / 2).max(SMALL_REQUEST_BYTES)
            }
            _ => u64::MAX,
        }
    }

    pub fn review(&mut self, cx: &mut Context, now: Time, budget: &mut Budget) {
        let Some(view) = &cx.view else { return };
        let Space { neighbour, others, measure_at, try_at, mut inquiry, .. } = *self;
        if std::mem::take(&mut budget.has_lacked_disk) || budget.excess_bytes > SMALL_REQUEST_BYTES
        {
            inquiry.renew(now);
        }
        let others = if now < others.1 { others } else { Default::default() };
        let largest_bytes = if now < neighbour.1 { neighbour.0 } else { 0 };
        *self = Space {
            neighbour,
            others,
            measure_at,
            try_at,
            inquiry,
            largest_bytes,
            ..Space::default()
        };
        // Each of those that write to a disk is taken to have as much on its way as this one.
        let writers = u64::from(cx.config.node_workers) * view.settings.full_copies() as u64;
        let (shared_log, mut held_bytes) = (cx.config.tuning.shared_log, 0);
        for shard in cx.shards.iter() {
            held_bytes += shard.writer.footprint().log_bytes.min(shared_log.held_bytes);
            let words = shard.writer.free_space().filter_map(|(node, word)| Some((node, word?)));
            for (node, word) in words {
                let newest = self.free.entry(node).or_insert(word);
                *newest = word.max(*newest);
            }
            let bytes = snapshot_bytes(shard);
            self.largest_bytes = self.largest_bytes.max(bytes);
            self.total_bytes += bytes;
            self.coming_bytes += writers * shard.uncommitted_bytes() as u64;
            self.coming_bytes += shard.reserved_bytes() as u64;
            self.unwritten_bytes += shard.unwritten_bytes();
            if let Some((written, replaced)) = shard.writer.pending_snapshot_bytes() {
                self.pending_bytes = self.pending_bytes.max(bytes);
                self.going_bytes += written;
                // If the data has grown, the snapshot takes more than it frees.
                self.coming_bytes += bytes.saturating_sub(replaced);
            } else {
                // Padding takes its room only with the next snapshot.
                let padded_bytes = bytes.saturating_sub(file_bytes(shard));
                self.coming_bytes += padded_bytes;
                self.unseen_bytes += writers.saturating_sub(1) * padded_bytes;
            }
        }
        let copies = (cx.shards.iter().count() * view.settings.full_copies()) as u64;
        let shared_logs_bytes =
            u64::from(cx.config.node_workers) * shared_log.allowance_bytes(copies);
        self.staged_bytes = shared_logs_bytes.min(writers * held_bytes);
        let writers = writers.min(view.settings.shards as u64).max(1);
        budget.excess_bytes = 0;
        self.is_pressed = std::mem::take(&mut budget.is_pressed_for_disk);
        budget.removals.logged_bytes = 0;
        self.is_throttling = now < budget.removals.throttled_until;
        let is_inquiry_due = now >= measure_at && inquiry.is_open(now);
        for shard in cx.shards.iter_mut() {
            let node = self.limiting_node(shard, view.settings.copies);
            shard.files.room_bytes = self.room_bytes(node);
            shard.files.allowance = node.map(|node| self.allowance(shard, node, writers, now));
            shard.files.full_since =
                (shard.files.room_bytes == 0).then(|| shard.files.full_since.unwrap_or(now));
            let is_short = || nodes_of(shard).any(|node| self.is_short(node));
            if is_inquiry_due || (now >= self.measure_at && is_short()) {
                shard.writer.measure_room();
                self.measure_at = now + MEASURE_EVERY;
            }
        }
    }
}

pub(super) fn nodes_of(shard: &Shard) -> impl Iterator<Item = NodeId> + Clone {
    shard.writer.free_space().map(|(node, _)| node)
}

/// About the most that a snapshot of the shard would take.
pub(super) fn snapshot_bytes(shard: &Shard) -> u64 {
    let unlogged_bytes = shard.files.padded_bytes + shard.writer.footprint().omitted_bytes;
    (file_bytes(shard) + unlogged_bytes).min(shard.memory_bytes() as u64)
}

fn file_bytes(shard: &Shard) -> u64 {
    let footprint = shard.writer.footprint();
    footprint.snapshot_bytes + footprint.log_bytes
}
