//! Opening a copy by its last records alone, so that a dead worker's blocks can be saved at once.
//!
//! A copy normally verifies every file before it vouches for a position, and all commits would wait
//! for that. But if it is the shard's only copy, and the owner has no data to refill it with,
//! damage to the older files loses the shard whether or not more is committed. What must not happen
//! is that new blocks go to a different directory from the old ones, such as an empty or older disk
//! that was mounted by mistake. A record that ends at the committed position rules that out.

use tidemark_dpr::Position;
use tidemark_dpr::probe::reached;

use super::directory::{Directory, Result};
use super::files::Contents;
use super::index::Index;
use crate::format::{FileName, Kind};
use crate::fs::SECTOR_BYTES;

/// The committed block is in the newest segment, unless a snapshot and its segment have just begun.
const NEWEST_FILES: usize = 3;
/// Read beyond twice the uncommitted bytes, which leaves room for the committed block itself.
const MARGIN_BYTES: u64 = 1 << 20;

impl Directory {
    /// Says whether this directory was given `committed`. If so it can be appended to, though no
    /// file counts for anything until the next survey.
    pub(super) fn open_unverified(
        &mut self,
        committed: Position,
        uncommitted_bytes: u64,
    ) -> Result<bool> {
        let listing = self.list()?;
        self.forget();
        let unread = listing.files.iter().map(|(&name, &stat)| (name, Contents::suspect(stat)));
        let index = Index { files: unread.collect(), is_unverified: true, ..Index::default() };
        self.survey(&listing, index, &mut |_, _, _| {})?;

        let mut was_given = self.index.staged.iter().any(|(block, _)| block.end() == committed);
        for (&name, stat) in listing.files.iter().rev().take(NEWEST_FILES) {
            let from = stat.size.saturating_sub(2 * uncommitted_bytes + MARGIN_BYTES);
            was_given = was_given || self.has_record_ending_at(committed, name, from)?;
        }
        if was_given {
            reached("log: a copy opens by its last records");
        }
        Ok(was_given)
    }

    fn has_record_ending_at(&mut self, end: Position, name: FileName, from: u64) -> Result<bool> {
        let (mut records, mut is_found) = (self.read(name)?, false);
        records.skip_to(from - from % SECTOR_BYTES as u64);
        while let Some((_, record)) = records.next().map_err(|it| self.unreadable(name, it))? {
            self.epoch_on_disk = record.epoch.max(self.epoch_on_disk);
            is_found |= match record.kind {
                Kind::Block => record.position.offset < end.offset && record.end() == end,
                Kind::End => record.position == end,
                _ => false,
            };
        }
        Ok(is_found)
    }
}
