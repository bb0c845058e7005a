//! Loading a copy ahead of time, while another process still writes to it.
//!
//! A preload changes nothing on the disk, and what it loads is committed, so it is an ancestor of
//! any position that is later asked for. The real load then needs only the blocks in between.

use tidemark_dpr::Position;

use super::loading::Apply;
use super::{LoadError, Replica};
use crate::format::Footprint;

impl Replica {
    /// Like [`load`](Self::load), but it only reads. It fails if a file is pruned under it.
    pub fn preload(&mut self, committed: Position, apply: Apply<'_>) -> Result<(), LoadError> {
        self.let_go();
        self.directory.read_to(committed, apply).map(drop)
    }

    /// Finishes the load that a preload began, once the other process has let go. It gives
    /// `apply` the blocks after `preloaded`. If it fails, an ordinary load may still work.
    pub fn load_after(
        &mut self,
        preloaded: Position,
        target: Position,
        apply: Apply<'_>,
    ) -> Result<Footprint, LoadError> {
        self.directory.load_after(preloaded, target, apply).inspect_err(|_| self.let_go())
    }

    /// Files what it has staged, so that another replica of this process can preload from its
    /// directory, and prunes nothing until that ends. Says whether its log reaches `position` yet.
    pub fn share(&mut self, position: Position) -> bool {
        self.directory.is_shared = true;
        // If this fails, so does the preload.
        let _ = self.file_staged();
        self.directory.index.extent() >= position.offset
    }

    pub fn end_sharing(&mut self) {
        self.directory.is_shared = false;
        if let Some(committed) = self.stream.as_mut().and_then(|stream| stream.owed_prune.take())
            && self.directory.prune(committed).is_err()
        {
            // The next stream prunes again, and its owner hears what is wrong.
            self.close();
        }
    }

    /// Like [`load_after`](Self::load_after), for the replica that has kept the copy meanwhile.
    pub fn load_after_sharing(
        &mut self,
        preloaded: Position,
        target: Position,
        apply: Apply<'_>,
    ) -> Result<Footprint, LoadError> {
        self.close();
        self.directory.refresh_changed()?;
        self.directory.replay_after(preloaded, target, apply)
    }

    /// Closes the files and forgets what they hold, so that another process may take them over.
    pub fn let_go(&mut self) {
        self.close();
        self.leave_shared_log();
        self.directory.let_go();
    }
}
