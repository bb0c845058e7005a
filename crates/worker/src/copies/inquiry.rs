//! Looking at a small disk again before a short request logs much.
//!
//! An idle worker's word of the free space is up to a second old, and the disk's other writers may have
//! taken it all since. So such a request is deferred until a copy has answered, and the worker then goes
//! on asking for as long as more of them come (journal/bug-D73-idle-workers-give-out-the-same-room.md).

use std::time::Duration;

use tidemark_dpr::Time;

/// Longer than a client waits before it repeats a deferred request.
const LASTS: Duration = Duration::from_secs(1);
/// About what a fast disk takes between two words to an idle worker.
const SMALL_DISK_BYTES: u64 = 2 << 30;

#[derive(Clone, Copy, Default)]
pub(super) struct Inquiry {
    began: Time,
    until: Time,
}

impl Inquiry {
    pub fn renew(&mut self, now: Time) {
        let began = if self.is_open(now) { self.began } else { now };
        *self = Inquiry { began, until: now + LASTS };
    }

    pub fn is_open(self, now: Time) -> bool {
        now < self.until
    }

    /// Whether much room may be given out by this word of a disk's free space.
    pub fn trusts(self, now: Time, (heard_at, free_bytes): (Time, u64)) -> bool {
        // One copy that has frozen must not hold up what the others can take.
        let is_answered = heard_at >= self.began || now - self.began > LASTS;
        free_bytes > SMALL_DISK_BYTES || (self.is_open(now) && is_answered)
    }
}
