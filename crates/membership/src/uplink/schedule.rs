//! When a worker has something to tell the leader. Each kind of news waits a little for the others,
//! so that one message carries them all.

use std::time::Duration;

use tidemark_dpr::{Time, Version};
use tidemark_proto::ShardReport;

const STATES_EVERY: Duration = Duration::from_millis(200);
/// How long they then wait for a message that is leaving anyway.
const STATES_TIMEOUT: Duration = Duration::from_millis(60);
/// How long a report may wait for the worker's other shards, so that one message carries them all.
const REPORT_TIMEOUT: Duration = Duration::from_millis(3);
/// How long word of a new version may wait for the reports that follow it. In a small cluster the
/// word is cheap and idle shards are waiting for it; in a large one it is a thousand packets.
const HIGHEST_TIMEOUT_PER_NODE: Duration = Duration::from_micros(20);
const MAX_HIGHEST_TIMEOUT: Duration = Duration::from_millis(15);

/// How far a worker's shards have got.
#[derive(Clone, Copy)]
pub struct Progress {
    pub highest: Version,
    /// Whether every sealed version has been reported.
    pub is_all_reported: bool,
    /// Whether the worker has something else that the leader should hear at once.
    pub is_urgent: bool,
}

#[derive(Default)]
pub(super) struct Schedule {
    states_at: Time,
    has_said_flushed: bool,
    said_highest: Version,
    highest_by: Option<Time>,
    reports: Vec<ShardReport>,
    reports_by: Option<Time>,
}

impl Schedule {
    /// Forgets what has been said, and the reports that were waiting.
    pub fn start_afresh(&mut self) {
        *self = Schedule { highest_by: self.highest_by, ..Schedule::default() };
    }

    pub fn send_states_soon(&mut self) {
        self.states_at = Time::default();
    }

    /// The leader knows already that `version` is open.
    pub fn note_known(&mut self, version: Version) {
        self.said_highest = self.said_highest.max(version);
    }

    pub fn add_report(&mut self, now: Time, report: ShardReport) {
        self.reports.push(report);
        self.reports_by.get_or_insert(now + REPORT_TIMEOUT);
    }

    pub fn has_news(
        &mut self,
        now: Time,
        progress: Progress,
        is_flushed: bool,
        nodes: usize,
    ) -> bool {
        self.is_highest_due(now, progress.highest, nodes)
            || progress.is_urgent
            || (is_flushed && !self.has_said_flushed)
            || self.reports_by.is_some_and(|by| progress.is_all_reported || now >= by)
            || now >= self.states_at + STATES_TIMEOUT
    }

    /// Whether it is time to say that `highest` is open, even with nothing else to say.
    fn is_highest_due(&mut self, now: Time, highest: Version, nodes: usize) -> bool {
        let timeout = (HIGHEST_TIMEOUT_PER_NODE * nodes as u32).min(MAX_HIGHEST_TIMEOUT);
        self.highest_by =
            (highest > self.said_highest).then(|| self.highest_by.unwrap_or(now + timeout));
        self.highest_by.is_some_and(|by| now >= by)
    }

    /// For a message that is leaving, and that says `highest` and `is_flushed`.
    pub fn take_reports(&mut self, highest: Version, is_flushed: bool) -> Vec<ShardReport> {
        (self.said_highest, self.has_said_flushed) = (highest, is_flushed);
        (self.highest_by, self.reports_by) = (None, None);
        std::mem::take(&mut self.reports)
    }

    /// Whether a message that is leaving must carry the shards' states.
    pub fn poll_states(&mut self, now: Time) -> bool {
        let are_due = now >= self.states_at;
        if are_due {
            self.states_at = now + STATES_EVERY;
        }
        are_due
    }

    pub fn deadlines(&self) -> impl Iterator<Item = Time> {
        [self.reports_by, self.highest_by].into_iter().flatten()
    }
}
