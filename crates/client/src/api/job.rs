//! What a session asks of a [driver](super::driver), and what it is told.

use std::time::Duration;

use tidemark_dpr::{ShardId, Time};

use super::uncommitted::Owner;
use crate::{Failure, Replies};

#[derive(Clone, Copy)]
pub struct Job {
    /// Where its command runs. With none, it only waits.
    pub shard: Option<ShardId>,
    pub timeout: Timeout,
    pub owner: Owner,
    pub awaits: Awaits,
}

/// What a job with no shard waits for.
#[derive(Clone, Copy)]
pub enum Awaits {
    Commit,
    Confirmation,
}

/// An `Option<Duration>` in half the space.
#[derive(Clone, Copy)]
pub struct Timeout {
    ns: u64,
}

impl Timeout {
    /// One of 584 years or more never ends.
    pub fn new(timeout: Option<Duration>) -> Timeout {
        Timeout { ns: timeout.and_then(|it| it.as_nanos().try_into().ok()).unwrap_or(u64::MAX) }
    }

    pub fn less(self, elapsed: Duration) -> Timeout {
        let limit = (self.ns < u64::MAX).then(|| Duration::from_nanos(self.ns));
        Timeout::new(limit.map(|limit| limit.saturating_sub(elapsed)))
    }

    #[inline]
    pub fn deadline(self, now: Time) -> Option<Time> {
        now.0.checked_add(self.ns).map(Time)
    }
}

pub enum Outcome {
    Done(Result<Replies, Failure>),
    /// Its time is up, and it may have run. It goes on, and will be done later.
    Overdue,
    /// The driver stopped while it was under way, and it may have run.
    Stopped,
    /// The driver had stopped before it came.
    NotSent,
}
