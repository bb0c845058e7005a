//! How fast a client may send a worker requests on one link, and how long it waits after a refusal.

use std::num::NonZeroU64;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// It comes among the replies, and holds until the next. A new link has the default, which is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// From one batch to the next. A batch is all that a client sends in one turn.
    pub gap: Duration,
    /// Of requests.
    pub bytes_per_s: Option<NonZeroU64>,
}

/// Why a shard takes no request now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Busy {
    /// It is elsewhere, or stopped, or in another world-line, or its worker has no lease.
    NotServing,
    /// Its worker has done enough for one turn of its event loop.
    TurnSpent,
    /// Too many replies wait to be sent.
    RepliesUnsent,
    /// It has too much that is not committed, or has had some for too long.
    Uncommitted,
}

impl Busy {
    pub(crate) fn of(code: u64) -> Option<Busy> {
        let all = [Busy::NotServing, Busy::TurnSpent, Busy::RepliesUnsent, Busy::Uncommitted];
        all.into_iter().find(|&it| it as u64 == code)
    }

    /// About the soonest that the cause may have passed. A commit or a new view ends the wait early.
    pub fn wait(self) -> Duration {
        Duration::from_millis(match self {
            Busy::TurnSpent => 1,
            Busy::NotServing => 2,
            Busy::Uncommitted => 4,
            Busy::RepliesUnsent => 8,
        })
    }
}
