//! Which machines answer slowly, going by the workers that probe them.
//!
//! A slow machine measures every other as slow. So a worker is judged by the best round trip that
//! any other reports for it, and a node by most of its workers. A node is slow only relative to the
//! median node, since shards gain nothing from moving in a cluster that is slow everywhere.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::planted;
use tidemark_dpr::{NodeId, Time};
use tidemark_proto::{RoundTrips, WorkerId};

/// A node loses packets if its share of late answers passes one and a half times the usual by this.
const LATE_MARGIN_PERCENT: u32 = 10;
/// With a round trip this long, its lease is in danger.
const VERY_SLOW: Duration = Duration::from_millis(200);
/// How long a node may be slow, after the second or so that its round trips take to show it.
const SLOW_TIMEOUT: Duration = Duration::from_secs(1);
/// Just long enough for the other reports to show whether the whole cluster has turned slow.
const VERY_SLOW_TIMEOUT: Duration = Duration::from_millis(300);
const LOSSY_TIMEOUT: Duration = Duration::from_secs(2);
const STALE_AFTER: Duration = Duration::from_millis(1500);
const JUDGE_EVERY: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Slowness {
    /// What each worker last reported of others, and when.
    reports: BTreeMap<WorkerId, (Time, Vec<(WorkerId, RoundTrips)>)>,
    by_node: BTreeMap<NodeId, RoundTrips>,
    usual: RoundTrips,
    judge_at: Time,
}

/// Ranks each figure by itself, and takes the one at the place that `nth` gives for their number.
fn pick(all: impl Iterator<Item = RoundTrips>, nth: fn(usize) -> usize) -> RoundTrips {
    let (mut medians, mut shares): (Vec<_>, Vec<_>) =
        all.map(|it| (it.median, it.late_percent)).unzip();
    let nth = nth(medians.len());
    let median = *medians.select_nth_unstable(nth).1;
    RoundTrips { median, late_percent: *shares.select_nth_unstable(nth).1 }
}

impl Slowness {
    pub fn note(&mut self, now: Time, from: WorkerId, report: Vec<(WorkerId, RoundTrips)>) {
        self.reports.insert(from, (now, report));
    }

    pub fn review(&mut self, now: Time) {
        if now < self.judge_at {
            return;
        }
        self.judge_at = now + JUDGE_EVERY;
        self.reports.retain(|_, (at, _)| now - *at < STALE_AFTER);
        let mut all: Vec<_> = self.reports.values().flat_map(|(_, report)| report).collect();
        all.sort_unstable_by_key(|(worker, _)| worker);
        // One worker's word could as well be about its own machine.
        let by_worker = all.chunk_by(|a, b| a.0 == b.0).filter(|reports| reports.len() > 1);
        let best = |count| if planted("believe the slowest probe") { count - 1 } else { 0 };
        let workers: Vec<_> =
            by_worker.map(|all| (all[0].0.node, pick(all.iter().map(|it| it.1), best))).collect();
        let nodes = workers.chunk_by(|a, b| a.0 == b.0);
        self.by_node = nodes
            .map(|all| (all[0].0, pick(all.iter().map(|it| it.1), |count| count / 2)))
            .collect();
        if !self.by_node.is_empty() {
            self.usual = pick(self.by_node.values().copied(), |count| (count - 1) / 2);
        }
    }

    pub fn of(&self, node: NodeId) -> Option<RoundTrips> {
        self.by_node.get(&node).copied()
    }

    pub fn usual(&self) -> RoundTrips {
        self.usual
    }

    /// The nodes that are slow just now, worst first, each with how long that may go on. A round
    /// trip is slow if it passes twice the usual one by `margin`.
    pub fn slow(&self, margin: Duration) -> Vec<(NodeId, Duration)> {
        let late_limit = u32::from(self.usual.late_percent) * 3 / 2 + LATE_MARGIN_PERCENT;
        let timeout = |it: &RoundTrips| match it.median > self.usual.median * 2 + margin {
            true if it.median >= VERY_SLOW => Some(VERY_SLOW_TIMEOUT),
            true => Some(SLOW_TIMEOUT),
            false => (u32::from(it.late_percent) > late_limit).then_some(LOSSY_TIMEOUT),
        };
        let all = self.by_node.iter();
        let mut slow: Vec<_> = all.filter_map(|(&node, it)| Some((node, timeout(it)?))).collect();
        slow.sort_by_key(|(node, _)| Reverse(self.by_node[node].median));
        slow
    }
}
