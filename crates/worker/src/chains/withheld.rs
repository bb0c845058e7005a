//! The results of other workers' steps, until those steps are mirrored or committed.
//!
//! A chain is a session whose client is its home, so it must not go on from what only this machine knows.

use std::collections::BTreeSet;

use smallvec::SmallVec;
use tidemark_dpr::RanAt;
use tidemark_proto::{Link, StepResults, WorkerToWorker};

use crate::context::Context;
use crate::mirrors::may_step_follow;

/// Where a batch's last step ran, on each shard that has a mirror.
pub(super) type LastSteps = SmallVec<[RanAt; 8]>;

/// Oldest first. A link has two batches unanswered at most.
#[derive(Default)]
pub(super) struct Withheld(Vec<(Link, LastSteps, StepResults)>);

impl Withheld {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn send(&mut self, cx: &mut Context, link: Link, steps: LastSteps, results: StepResults) {
        self.0.push((link, steps, results));
        self.review(cx);
    }

    /// Sends those that need wait no longer. A link's results keep their order.
    pub fn review(&mut self, cx: &mut Context) {
        let mut waiting = BTreeSet::new();
        let worldline = cx.view.as_ref().map(|view| view.frontier.worldline);
        for (link, steps, results) in std::mem::take(&mut self.0) {
            // Nothing can follow from a world-line that has ended.
            let is_over = Some(results.worldline) != worldline;
            if !waiting.contains(&link)
                && (is_over || steps.iter().all(|&at| may_step_follow(cx, at)))
            {
                cx.links.send(link, &WorkerToWorker::StepResults(results));
            } else if cx.links.is_open(link) {
                waiting.insert(link);
                self.0.push((link, steps, results));
            }
        }
    }
}
