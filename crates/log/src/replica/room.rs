//! Whether a copy's disk would take new blocks.
//!
//! A copy that cannot write can still be loaded and opened, since what it holds is as good as ever.
//! It tells its owner, who then refuses writes and goes on serving reads. Otherwise each write would
//! be answered, wait for the disk, and be rolled back.

use std::io;

use rustix::io::Errno;

use super::directory::{Directory, Result};

/// A disk with less free space than this is full. The rest is for blocks that are on their way.
pub(crate) const MIN_FREE_BYTES: u64 = 1 << 20;

/// The free space that a write of `bytes` needs. A large one must leave the disk short of full, so
/// that it can still log a deletion.
pub fn room_for(bytes: u64) -> u64 {
    if bytes > MIN_FREE_BYTES { bytes + MIN_FREE_BYTES + MIN_FREE_BYTES / 4 } else { bytes }
}

#[derive(Default)]
pub(super) struct Room {
    /// The size of the last write of blocks, if it failed. The same blocks are likely to come again.
    pub failed_bytes: Option<u64>,
    /// The free space, if it has been measured since the owner was last told.
    pub news: Option<u64>,
}

impl Room {
    /// They will not come again. A trial write is still due.
    pub fn forget_failed_blocks(&mut self) {
        self.failed_bytes = self.failed_bytes.map(|_| 0);
    }
}

impl Directory {
    pub fn measure_room(&mut self) -> u64 {
        *self.room.news.insert(self.fs.free_bytes().unwrap_or(u64::MAX))
    }

    /// Comes before `bytes` are written, as the last part of something of `whole_bytes`. No file is
    /// ever cut back, so a large write that failed part way would leave the disk full.
    pub fn take_room(&mut self, bytes: u64, whole_bytes: u64) -> io::Result<()> {
        let free = self.measure_room();
        if whole_bytes > MIN_FREE_BYTES && free < room_for(whole_bytes) - (whole_bytes - bytes) {
            return Err(Errno::NOSPC.into());
        }
        self.room.news = Some(free.saturating_sub(bytes));
        Ok(())
    }

    /// Costs a write only if the last one failed.
    pub fn check_writable(&mut self) -> Result<()> {
        let wanted = MIN_FREE_BYTES.max(room_for(self.room.failed_bytes.unwrap_or(0)));
        if self.measure_room() < wanted {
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
