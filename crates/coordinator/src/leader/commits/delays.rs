//! Says in the log what makes commits late. Every commit waits for every worker and for the store, and
//! among a thousand machines a delay of 200 ms is over before anyone can look.
//!
//! The leader follows one version at a time through its [`STAGES`], and sums those up every few seconds.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::{ShardId, Time, Version, WorldLine};
use tidemark_proto::WorkerId;

use crate::leader::context::Context;

/// Each is timed from when the version ended.
const STAGES: [&str; 5] =
    ["half had reported", "nine in ten had", "all had", "the cut was found", "it was announced"];
const NOTABLE: Duration = Duration::from_millis(100);
const SAY_EVERY: Duration = Duration::from_secs(5);
/// A look goes over every shard.
const LOOK_EVERY: Duration = Duration::from_millis(2);
const MAX_NAMED_WORKERS: usize = 3;

struct Followed {
    version: (WorldLine, Version),
    ended_at: Time,
    stages: Vec<Duration>,
    /// An owner that had not reported it at the last look.
    awaited: Option<WorkerId>,
}

#[derive(Default)]
pub(super) struct Delays {
    followed: Option<Followed>,
    highest: Version,
    look_at: Time,
    summary: Summary,
    say_at: Time,
}

#[derive(Default)]
struct Summary {
    stages: [Vec<Duration>; STAGES.len()],
    /// How often each worker reported last.
    last: BTreeMap<WorkerId, usize>,
}

impl Delays {
    pub fn review(&mut self, cx: &Context, now: Time) {
        let worldline = cx.view.frontier.worldline;
        self.followed.take_if(|it| it.version.0 != worldline);
        let open = std::mem::replace(&mut self.highest, cx.highest);
        if self.followed.is_none() && open < cx.highest {
            let (version, stages) = ((worldline, open), Vec::new());
            self.followed = Some(Followed { version, ended_at: now, stages, awaited: None });
        }
        if now < self.look_at {
            return;
        }
        self.look_at = now + LOOK_EVERY;
        if let Some(done) = self.followed.take_if(|it| it.look(cx, now)) {
            self.summary.add(&done.stages, done.awaited);
        }
        if now >= self.say_at {
            self.say_at = now + SAY_EVERY;
            std::mem::take(&mut self.summary).describe().inspect(|it| tracing::info!("{it}"));
        }
    }
}

impl Followed {
    /// Returns whether it has passed every stage.
    fn look(&mut self, cx: &Context, now: Time) -> bool {
        let version = self.version.1;
        let shards = || cx.in_service().filter(|&shard| !cx.finder.has_offer(shard));
        let late = || shards().filter(|&shard| cx.finder.persisted(shard) < version);
        let is_announced = |shard: ShardId| cx.announced.frontier.cut[shard] >= version;
        while match self.stages.len() {
            0 => 2 * late().count() <= cx.heard.len(),
            1 => 10 * late().count() <= cx.heard.len(),
            2 => {
                late().next().inspect(|&it| self.awaited = Some(cx.view.layout.owner(it))).is_none()
            }
            3 => shards().all(|shard| cx.finder.cut()[shard] >= version),
            4 => shards().all(is_announced),
            _ => return true,
        } {
            self.stages.push(now - self.ended_at);
        }
        false
    }
}

impl Summary {
    fn add(&mut self, stages: &[Duration], last: Option<WorkerId>) {
        self.stages.iter_mut().zip(stages).for_each(|(all, &it)| all.push(it));
        last.into_iter().for_each(|it| *self.last.entry(it).or_default() += 1);
    }

    /// `None` unless some commit was notably late.
    fn describe(mut self) -> Option<String> {
        self.stages.iter_mut().for_each(|it| it.sort_unstable());
        let totals = self.stages.last().filter(|it| it.last() > Some(&NOTABLE))?;
        let stages = STAGES.iter().zip(&self.stages).map(|(name, times)| {
            let [median, most] = [times.len() / 2, times.len() - 1].map(|it| times[it].as_millis());
            format!("{name} after {median} ms (at most {most})")
        });
        let mut last = Vec::from_iter(self.last);
        last.sort_by_key(|&(_, times)| std::cmp::Reverse(times));
        let named = last.iter().take(MAX_NAMED_WORKERS);
        let named = named.map(|(worker, times)| format!("; {worker} was last for {times}"));
        let (stages, named) = (Vec::from_iter(stages).join(", "), String::from_iter(named));
        Some(format!("commits are late. Of {} versions, {stages}{named}", totals.len()))
    }
}

#[cfg(test)]
mod tests {
    use tidemark_dpr::NodeId;

    use super::*;

    fn described(versions: &[([u64; 5], u16)]) -> Option<String> {
        let mut summary = Summary::default();
        for &(stages, node) in versions {
            let last = WorkerId { node: NodeId(node), index: 0 };
            summary.add(&stages.map(Duration::from_millis), Some(last));
        }
        summary.describe()
    }

    #[test]
    fn late_commits_are_described_by_stage_and_name_the_worker_that_is_most_often_last() {
        assert_eq!(described(&[]), None);
        assert_eq!(described(&[([5, 8, 20, 21, 30], 1)]), None);
        assert_eq!(
            described(&[
                ([5, 8, 20, 21, 30], 1),
                ([6, 9, 200, 202, 210], 7),
                ([7, 10, 90, 91, 99], 7)
            ])
            .unwrap(),
            "commits are late. Of 3 versions, half had reported after 6 ms (at most 7), nine in ten had after 9 ms (at most 10), all had after \
             90 ms (at most 200), the cut was found after 91 ms (at most 202), it was announced after \
             99 ms (at most 210); worker 0 of node 7 was last for 2; worker 0 of node 1 was last for 1"
        );
    }
}
