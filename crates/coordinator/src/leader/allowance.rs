//! The bound on how fast the leader sends the layout. [`feeds`](super::feeds) says why it needs one.

use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_proto::Change;

/// Two thirds of a gigabit link. A cluster of 32 workers can change every shard at once within it.
const BYTES_PER_WINDOW: usize = 8_000_000;
/// About what one node or one placement takes.
const CHANGE_BYTES: usize = 25;
const WINDOW: Duration = Duration::from_millis(100);

/// How many bytes of layout may still be sent in this window. A rollback's bytes are counted, but a
/// rollback is never delayed.
#[derive(Default)]
pub(super) struct Allowance {
    renew_at: Time,
    spent_bytes: usize,
}

impl Allowance {
    pub fn renew(&mut self, now: Time) {
        if now >= self.renew_at {
            *self = Allowance { renew_at: now + WINDOW, spent_bytes: 0 };
        }
    }

    pub fn spend(&mut self, bytes: usize) {
        self.spent_bytes += bytes;
    }

    pub fn spend_on(&mut self, change: &Change, workers: usize) {
        if let Change::Node(..) | Change::Shard(..) = change {
            self.spend(CHANGE_BYTES * workers);
        }
    }

    pub fn is_spent(&self) -> bool {
        self.spent_bytes >= BYTES_PER_WINDOW
    }
}
