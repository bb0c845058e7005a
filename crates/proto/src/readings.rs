//! What clients measure of their own requests, on its way to the metrics.
//!
//! Only a client sees how long a request was held back, and only a client outlives the worker that
//! answered it. So each one measures, tells the worker that feeds it, and workers pass the sums on.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_dpr::WorldLine;

const BOUNDS: usize = 21;

/// Everything since the sender's last readings. A client can say anything, so sums saturate.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Readings {
    /// From when a request is handed to the client until its sender has a result, or it is given up.
    /// Where a reply is kept until it is committed, that wait is part of it.
    pub reply: Latencies,
    /// The part of that until the shard's answer. It leaves out what a shard answers only once
    /// it is committed, such as a chain.
    pub execute: Latencies,
    /// From a shard's answer until the client hears that it is committed.
    pub commit: Latencies,
    /// The replies that came by way of an entry.
    pub two_hop_replies: u64,
    /// The sessions that have been told of a loss.
    pub rolled_back_sessions: u64,
    /// The world-line that the latest of their rollbacks began, and how many of them it took.
    pub last_rollback: (WorldLine, u64),
}

impl Readings {
    pub fn add(&mut self, other: &Readings) {
        self.reply.add(&other.reply);
        self.execute.add(&other.execute);
        self.commit.add(&other.commit);
        self.two_hop_replies = self.two_hop_replies.saturating_add(other.two_hop_replies);
        self.rolled_back_sessions =
            self.rolled_back_sessions.saturating_add(other.rolled_back_sessions);
        self.add_to_last_rollback(other.last_rollback);
    }

    /// Counts a session that lost operations as `worldline` began.
    pub fn count_rolled_back(&mut self, worldline: WorldLine) {
        self.rolled_back_sessions += 1;
        self.add_to_last_rollback((worldline, 1));
    }

    fn add_to_last_rollback(&mut self, (worldline, sessions): (WorldLine, u64)) {
        let (last, earlier) = self.last_rollback;
        let earlier_in_it = if worldline == last { earlier } else { 0 };
        self.last_rollback =
            (last, earlier).max((worldline, earlier_in_it.saturating_add(sessions)));
    }

    /// Leaves it empty. `None` if it was already.
    pub fn take(&mut self) -> Option<Box<Readings>> {
        (*self != Readings::default()).then(|| Box::new(std::mem::take(self)))
    }
}

/// How many operations were answered in one world-line, and fell outside the cut that ended it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lost {
    /// On the shards that stayed in service.
    pub on_sound: u64,
    /// On those that the rollback's record [names as failed](tidemark_dpr::Recovery::has_failed).
    pub on_failed: u64,
}

impl Lost {
    pub fn count(&mut self, has_failed: bool, operations: u64) {
        let count = if has_failed { &mut self.on_failed } else { &mut self.on_sound };
        *count = count.saturating_add(operations);
    }

    pub fn add(&mut self, other: Lost) {
        self.count(false, other.on_sound);
        self.count(true, other.on_failed);
    }
}

/// Two counts of the same operations. Each lacks what died with a process of its kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostCounts {
    pub by_shards: Lost,
    pub by_clients: Lost,
}

impl LostCounts {
    /// Counts are taken until this many later world-lines have ended.
    const RECENT_WORLDLINES: u32 = 16;

    pub fn is_recent(ended: WorldLine, current: WorldLine) -> bool {
        ended.0.abs_diff(current.0) <= Self::RECENT_WORLDLINES
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Latencies {
    /// By the first of [`BOUNDS_US`](Self::BOUNDS_US) that they do not exceed. The last has the rest.
    pub counts: [u64; BOUNDS + 1],
    pub sum_us: u64,
}

impl Latencies {
    pub const BOUNDS_US: [u64; BOUNDS] = [
        100, 250, 500, 1000, 2500, 5000, 10_000, 25_000, 50_000, 75_000, 100_000, 150_000, 250_000,
        500_000, 1_000_000, 2_500_000, 5_000_000, 10_000_000, 15_000_000, 30_000_000, 60_000_000,
    ];

    /// Counts a sample that stands for `weight` requests.
    pub fn observe(&mut self, latency: Duration, weight: u32) {
        let us = latency.as_micros() as u64;
        self.counts[Self::BOUNDS_US.partition_point(|&bound| bound < us)] += u64::from(weight);
        self.sum_us = self.sum_us.saturating_add(us.saturating_mul(weight.into()));
    }

    pub fn count(&self) -> u64 {
        self.counts.iter().fold(0, |all, &count| all.saturating_add(count))
    }

    fn add(&mut self, other: &Latencies) {
        for (ours, theirs) in self.counts.iter_mut().zip(other.counts) {
            *ours = ours.saturating_add(theirs);
        }
        self.sum_us = self.sum_us.saturating_add(other.sum_us);
    }
}
