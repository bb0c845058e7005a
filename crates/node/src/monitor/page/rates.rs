//! Each shard's operations a second, from the statuses that the page has lately asked for.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tidemark_dpr::Epoch;
use tidemark_proto::ClusterStatus;

/// Workers report a few times a second, so a rate needs a longer span.
const MIN_SPAN: Duration = Duration::from_secs(1);
const USUAL_SPAN: Duration = Duration::from_secs(3);
/// An older status is from before anyone was looking.
const MAX_SPAN: Duration = Duration::from_secs(10);

/// By shard. A count starts again in each epoch.
type Counts = Vec<Option<(Epoch, u64)>>;

/// The oldest is first.
#[derive(Default)]
pub struct Rates(VecDeque<(Instant, Counts)>);

impl Rates {
    /// Gives each shard's rate, where that is known.
    pub fn update(&mut self, now: Instant, status: &ClusterStatus) -> Vec<Option<u64>> {
        let states = status.shards.iter().map(|shard| shard.state.as_ref());
        let counts: Counts =
            states.map(|state| state.map(|it| (it.epoch, it.operations))).collect();
        self.0.retain(|(at, _)| now - *at < MAX_SPAN);
        while self.0.get(1).is_some_and(|(at, _)| now - *at >= USUAL_SPAN) {
            self.0.pop_front();
        }
        let earlier = self.0.front().filter(|(at, _)| now - *at >= MIN_SPAN);
        let rate = |(index, count): (usize, &Option<(Epoch, u64)>)| {
            let (at, earlier) = earlier?;
            let ((epoch, then), (same, operations)) = ((*earlier.get(index)?)?, (*count)?);
            let grown = operations.checked_sub(then).filter(|_| epoch == same)?;
            Some((grown as f64 / (now - *at).as_secs_f64()).round() as u64)
        };
        let rates = counts.iter().enumerate().map(rate).collect();
        if self.0.back().is_none_or(|(at, _)| now - *at >= MIN_SPAN / 4) {
            self.0.push_back((now, counts));
        }
        rates
    }
}
