//! A shard's part in its worker's throttle, which the [budget](crate::budget) describes.

use tidemark_dpr::Version;

#[derive(Default)]
pub(crate) struct Throttle {
    /// What it had uncommitted when its worker was last throttled, less what it has committed since.
    earlier_bytes: usize,
    /// The work of the overdue writes that have passed the throttle, until `overdue_until` commits.
    overdue_work: usize,
    overdue_until: Version,
}

impl Throttle {
    pub fn begin(&mut self, uncommitted_bytes: usize) {
        self.earlier_bytes = uncommitted_bytes;
    }

    pub fn is_within(&self, uncommitted_bytes: usize, share_bytes: usize) -> bool {
        uncommitted_bytes < self.earlier_bytes + share_bytes
    }

    pub fn overdue_work(&self) -> usize {
        self.overdue_work
    }

    pub fn note_overdue(&mut self, work: usize, open: Version) {
        (self.overdue_work, self.overdue_until) = (self.overdue_work + work, open);
    }

    pub fn note_commit(&mut self, version: Version, freed_bytes: usize) {
        self.earlier_bytes = self.earlier_bytes.saturating_sub(freed_bytes);
        if version >= self.overdue_until {
            self.overdue_work = 0;
        }
    }
}
