//! Commit on demand: ending a version early because a session waits for it.
//!
//! Every shard follows the highest version, so ending one early costs every worker a seal and every
//! disk a sync. That is why the leader decides, by the busiest worker and the slowest disk.
//!
//! A *round* lasts from the opening of a version until every shard has persisted the one before.
//! An awaited version ends once the round is over and the version has had its *gap*. On a quiet
//! cluster the gap is next to nothing, which makes this group commit. It grows with the load and
//! with the length of rounds, until the workers' own timers come first and waiting costs nothing.
//!
//! If nobody waits when a commit is announced, a *permit* goes with it, which says when the open
//! version's gap ends. The worker that then hears of a waiter seals at once, and the leader brings the
//! idle shards along while that worker's disks sync. A worker may always seal, so a stale permit
//! costs one early version and no more.
//!
//! `SESSION WAIT` with a time limit, `RETRY`, a reply that is withheld until its commit
//! and a message that has a subscriber all count as waiting. The client's word of it is only a
//! hint: if it is lost, the timer seals. A large cluster, or one that uses relays, keeps to its
//! timers.

use std::time::Duration;

use tidemark_dpr::{Time, Version};

/// A worker with this load is busy. Below it, the gap lies between a quiet and a busy cluster's.
const BUSY_PER_S: f64 = 100_000.0;
const BUSY_GAP: Duration = Duration::from_millis(10);
/// A version costs the leader a few messages for each worker.
const QUIET_GAP_PER_WORKER: Duration = Duration::from_micros(50);
const BUSY_GAP_PER_WORKER: Duration = Duration::from_micros(500);
/// Above this load a worker has little to spare, and the gap grows by a millisecond for each step.
const FULL_PER_S: u64 = 500_000;
const STEP_PER_S: u64 = 3_000;
/// Longer rounds show that the disks are filling up. The gap goes with the square of their length,
/// so that from here on it leaves the disks more and more time between two rounds.
const FULL_ROUND: Duration = Duration::from_millis(15);
/// The newest round counts for one part in this many of the average.
const ROUNDS_AVERAGED: u32 = 8;
const MAX_GAP: Duration = Duration::from_millis(100);
/// How long the cut waits for the end of a round that was begun for a waiter. An earlier cut would
/// seldom help that waiter, and would keep the store and the witnesses from the one that does.
const ROUND_TIMEOUT: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Demand {
    awaited: Version,
    /// The highest version, and since when.
    open: Version,
    opened_at: Time,
    is_on_demand: bool,
    is_round_over: bool,
    has_permit: bool,
    /// The highest that a worker has reported in this version.
    load_per_s: u64,
    is_copy_behind: bool,
    mean_round: Duration,
}

impl Demand {
    pub fn note_highest(&mut self, now: Time, open: Version) {
        if open > self.open {
            // A round that outlasts its version has taken at least this long.
            self.end_round(now);
            let Demand { awaited, mean_round, .. } = *self;
            *self = Demand { awaited, mean_round, open, opened_at: now, ..Demand::default() };
        }
    }

    /// `highest` is the worker's. Its load is that of the version before.
    pub fn note_worker(&mut self, highest: Version, awaited: Version, load_per_s: u64) {
        self.awaited = self.awaited.max(awaited);
        if highest == self.open {
            self.load_per_s = self.load_per_s.max(load_per_s);
        }
    }

    /// A round waits for two copies of three. Short versions must not outrun the third.
    pub fn note_copy_behind(&mut self) {
        self.is_copy_behind = true;
    }

    /// `level` is the highest version that every shard has persisted. Returns whether it ends a round.
    pub fn note_level(&mut self, now: Time, level: impl FnOnce() -> Version) -> bool {
        !self.is_round_over && level().next() >= self.open && self.end_round(now)
    }

    fn end_round(&mut self, now: Time) -> bool {
        let is_news = !std::mem::replace(&mut self.is_round_over, true);
        if is_news && self.open > Version::default() {
            let round = (now - self.opened_at).min(MAX_GAP);
            self.mean_round = (self.mean_round * (ROUNDS_AVERAGED - 1) + round) / ROUNDS_AVERAGED;
        }
        is_news
    }

    /// When to end the open version, if a session waits for it.
    pub fn due(&self, workers: usize, min_gap: Duration) -> Option<Time> {
        (self.is_round_over && self.awaited >= self.open)
            .then(|| self.opened_at + self.gap(workers as u32).max(min_gap))
    }

    /// The open version and the end of its gap, once, if the workers should be given a permit.
    pub fn poll_permit(&mut self, workers: usize, min_gap: Duration) -> Option<(Version, Time)> {
        let gap = self.gap(workers as u32).max(min_gap);
        let is_of_use = self.is_round_over && self.awaited < self.open && gap < MAX_GAP;
        (is_of_use && !std::mem::replace(&mut self.has_permit, true))
            .then(|| (self.open, self.opened_at + gap))
    }

    /// Whether a worker that says this has used its permit.
    pub fn is_ended_by(&self, highest: Version, awaited: Version) -> bool {
        self.has_permit && awaited == self.open && highest == self.open.next()
    }

    fn gap(&self, workers: u32) -> Duration {
        if self.is_copy_behind {
            return MAX_GAP;
        }
        let steps = self.load_per_s.saturating_sub(FULL_PER_S) / STEP_PER_S;
        let for_workers = BUSY_GAP + Duration::from_millis(steps);
        let for_disks = self.mean_round.mul_f64(self.mean_round.div_duration_f64(FULL_ROUND));
        let busy = for_workers.max(for_disks).max(BUSY_GAP_PER_WORKER * workers);
        let quiet = QUIET_GAP_PER_WORKER * workers;
        let share = (self.load_per_s as f64 / BUSY_PER_S).min(1.0);
        (quiet + (busy - quiet).mul_f64(share)).min(MAX_GAP)
    }

    /// Returns the version that every shard is to open.
    pub fn end_version(&mut self, now: Time) -> Version {
        self.note_highest(now, self.open.next());
        self.is_on_demand = true;
        self.open
    }

    pub fn holds_cut(&self, now: Time) -> bool {
        self.is_on_demand && !self.is_round_over && now < self.opened_at + ROUND_TIMEOUT
    }
}
