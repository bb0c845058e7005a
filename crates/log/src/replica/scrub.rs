//! Reading a copy's files back, a little at a time, so that rot is found while the owner still has
//! the data in memory.
//!
//! A file that fails is not deleted, since the fault may have been in the reading. It becomes
//! *suspect*: the copy claims nothing by it when its stream reopens, and is refilled. The file then
//! goes with the next prune, like any that a snapshot has replaced. If the owner dies first, the
//! next load [salvages](crate::salvage) it.
//!
//! A damaged copy never counts. While no copy is whole, the shard serves only reads, and the writes
//! that it had already answered commit when the repair ends.

use tidemark_dpr::probe::reached;

use super::LoadError;
use super::directory::Directory;
use super::files::{Contents, Scrub};
use crate::format::FileName;
use crate::fs::is_media_error;

/// Opening a file costs a read, however small it is.
const MAX_FILES_IN_A_STEP: usize = 4;

impl Directory {
    /// Verifies about `bytes` more, and at least a sector. After the last file it starts again.
    pub fn scrub(&mut self, mut bytes: u64) -> Result<(), LoadError> {
        for _ in 0..MAX_FILES_IN_A_STEP {
            let mut scrub = std::mem::take(&mut self.index.scrub);
            let is_next = |(name, file): &(&FileName, &Contents)| {
                name.number >= scrub.number && !file.is_suspect && file.extent().is_some()
            };
            let Some((&name, &Contents { size, .. })) = self.index.files.iter().find(is_next)
            else {
                break;
            };
            if name.number > scrub.number {
                scrub = Scrub::start_of(name.number);
            }
            self.index.scrub = Scrub::start_of(name.number + 1);
            let records = match self.read_known(name, size) {
                Ok(records) => records,
                Err(error) if is_media_error(&error) => {
                    return Err(self.suspect(name, &error.to_string()));
                }
                // This says little about the file: the process may be out of descriptors.
                Err(_) => break,
            };
            let (file, from) = (&self.index.files[&name], scrub.at);
            match scrub.advance(records, file, from.saturating_add(bytes)) {
                Ok(true) => {}
                Ok(false) => return Err(self.suspect(name, "it no longer matches its checksums")),
                Err(error) => return Err(self.suspect(name, &error.to_string())),
            }
            bytes = bytes.saturating_sub(scrub.at - from);
            if scrub.at < file.size {
                self.index.scrub = scrub;
            }
            if bytes == 0 {
                break;
            }
        }
        Ok(())
    }

    fn suspect(&mut self, name: FileName, reason: &str) -> LoadError {
        reached("log: a scrub finds damage");
        self.index.files.entry(name).or_default().is_suspect = true;
        self.end_segment();
        let (shard, file, reason) = (self.identity.shard, self.path(name), reason.to_owned());
        let error = LoadError::Rotten { shard, file, reason };
        tracing::error!("{error}");
        error
    }
}
