//! Whether a copy's disk would take new blocks.
//!
//! A copy that cannot write can still be loaded and opened, since what it holds is as good as ever.
//! It tells its owner, who then refuses writes and goes on serving reads. Otherwise each write would
//! be answered, wait for the disk, and be rolled back.

use std::io;

use rustix::io::Errno;

use super::directory::{Directory, Result};

/// A disk with less free space than this is full. The rest is for blocks that are on their way.
const MIN_FREE_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub(super) struct Room {
    /// The size of the last write of blocks, if it failed. The same blocks are likely to come again.
    pub failed_bytes: Option<u64>,
}

impl Directory {
    /// Costs a write only if the last one failed.
    pub fn check_writable(&mut self) -> Result<()> {
        let wanted = MIN_FREE_BYTES.max(self.room.failed_bytes.unwrap_or(0));
        if self.fs.free_bytes().is_some_and(|free| free < wanted) {
            return Err(self.unwritable("", io::Error::from(Errno::NOSPC)));
        }
        if self.room.failed_bytes.is_some() {
            // A new segment begins with a header, so this writes and syncs a sector.
            self.end_segment();
            self.append_blocks(&[])?;
        }
        Ok(())
    }

    /// Has the next check find out whether the disk takes writes.
    pub fn doubt_writes(&mut self) {
        self.room.failed_bytes.get_or_insert(0);
    }
}
