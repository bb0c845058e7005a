//! Counting the cluster's [`Uptime`], and forgetting by it the cut that ended a world-line.
//!
//! A session that sleeps through a rollback needs that cut to learn what it kept, so the cut outlives
//! every token from before it.

use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Time, WorldLine};
use tidemark_proto::{Date, Uptime, View};

use crate::record::Watched;

/// Reviews come far more often than this. A longer step is a pause or a jump of the clock, and counts as this.
const MAX_STEP: Duration = Duration::from_millis(250);
/// This much is worth adding to a change that is being stored anyway.
const WORTH_ADDING: Duration = Duration::from_secs(1);

pub(super) struct Retention {
    /// What has been counted and is not in the leader's view yet.
    counted: Duration,
    counted_to: Time,
    watched: Watched,
    is_unsaved: bool,
}

impl Retention {
    pub fn new(watched: Watched, now: Time) -> Retention {
        Retention { counted: Duration::ZERO, counted_to: now, watched, is_unsaved: false }
    }

    /// Counts the time up to `now`. Tokens are dated by what is `announced`, so the count waits for that.
    pub fn count(&mut self, now: Time, view: &View, announced: Date) {
        let step = now - std::mem::replace(&mut self.counted_to, now);
        if step > MAX_STEP && planted("count a jump of the clock") {
            return self.counted += step;
        }
        self.counted += step.min(MAX_STEP);
        let unannounced = Duration::from_millis(view.uptime.now.0.abs_diff(announced.0));
        if !planted("count ahead of what is announced") {
            self.counted =
                self.counted.min(view.settings.uptime_lead().saturating_sub(unannounced));
        }
    }

    /// Whether the store should be written for this alone.
    pub fn is_due(&self, view: &View) -> bool {
        self.counted >= view.settings.uptime_step()
    }

    /// The uptime to store with a change that is about to be written.
    pub fn poll_uptime(&mut self, view: &View) -> Option<Uptime> {
        (self.is_due(view) || self.counted >= WORTH_ADDING).then(|| {
            let whole = Duration::from_millis(self.counted.as_millis() as u64);
            self.counted -= whole;
            view.uptime.advanced_by(whole, &view.settings)
        })
    }

    /// The oldest world-line whose cut is kept, if it ended more than the retention ago.
    pub fn next_to_forget(&mut self, view: &View) -> Option<WorldLine> {
        let &ended = view.frontier.recoveries.keys().next()?;
        // A store that has been rewound may have been watched at a later date.
        if ended >= self.watched.below || self.watched.since > view.uptime.now {
            self.watched = Watched { below: view.frontier.worldline, since: view.uptime.now };
            self.is_unsaved = true;
        }
        (view.uptime.now > self.watched.since + view.settings.retention()).then(|| {
            reached("coordinator: forgets a recovery cut");
            ended
        })
    }

    pub fn poll_save(&mut self) -> Option<Watched> {
        std::mem::take(&mut self.is_unsaved).then_some(self.watched)
    }
}
