//! When a worker speaks to the leader. A leader's cost is in packets, so whatever can wait a moment
//! does, and a busy worker sends about one progress report for each version.

use std::time::Duration;

use tidemark_dpr::{Time, Version};
use tidemark_proto::ShardReport;

use super::Progress;

const STATES_EVERY: Duration = Duration::from_millis(200);
/// How long shards' states, once due, wait to join a progress report that is leaving anyway.
const STATES_DELAY: Duration = Duration::from_millis(60);
/// How long a report may wait for the worker's other shards, so that one progress report carries
/// them all.
const REPORT_DELAY: Duration = Duration::from_millis(3);
/// How long the announcement of a new version may wait to share a packet with the reports that
/// follow it. In a small cluster it is cheap and idle shards are waiting for it. In a large one it
/// is a thousand packets.
const HIGHEST_DELAY_PER_NODE: Duration = Duration::from_micros(20);
const MAX_HIGHEST_DELAY: Duration = Duration::from_millis(15);

#[derive(Default)]
pub(super) struct Schedule {
    reports: Vec<ShardReport>,
    reports_by: Option<Time>,
    /// The highest version that the leader is known to have heard of.
    said_highest: Version,
    highest_by: Option<Time>,
    has_said_flushed: bool,
    /// `None` if the states are due at once.
    states_at: Option<Time>,
}

impl Schedule {
    pub fn add_report(&mut self, now: Time, report: ShardReport) {
        self.reports.push(report);
        self.reports_by.get_or_insert(now + REPORT_DELAY);
    }

    pub fn note_leader_knows(&mut self, highest: Version) {
        self.said_highest = self.said_highest.max(highest);
    }

    pub fn send_states_soon(&mut self) {
        self.states_at = None;
    }

    pub fn next_deadline(&self) -> impl Iterator<Item = Time> {
        self.reports_by.into_iter().chain(self.highest_by)
    }

    /// Whether something has waited for as long as it may.
    pub fn has_news(&mut self, now: Time, progress: Progress, is_flushed: bool) -> bool {
        let delay = (HIGHEST_DELAY_PER_NODE * progress.nodes as u32).min(MAX_HIGHEST_DELAY);
        self.highest_by =
            (progress.highest > self.said_highest).then(|| self.highest_by.unwrap_or(now + delay));
        progress.is_urgent
            || (is_flushed && !self.has_said_flushed)
            || self.highest_by.is_some_and(|by| now >= by)
            || self.reports_by.is_some_and(|by| progress.is_all_reported || now >= by)
            || self.states_at.is_none_or(|at| now >= at + STATES_DELAY)
    }

    /// A progress report is leaving. Returns its reports, and whether it should carry the states.
    pub fn take(
        &mut self,
        now: Time,
        highest: Version,
        is_flushed: bool,
    ) -> (Vec<ShardReport>, bool) {
        (self.said_highest, self.has_said_flushed) = (highest, is_flushed);
        (self.highest_by, self.reports_by) = (None, None);
        let needs_states = self.states_at.is_none_or(|at| now >= at);
        if needs_states {
            self.states_at = Some(now + STATES_EVERY);
        }
        (std::mem::take(&mut self.reports), needs_states)
    }
}
