//! How a node's disk is told from any other, and from an older copy of itself.

use serde::{Deserialize, Serialize};
use tidemark_dpr::Version;
use tidemark_dpr::probe::planted;

use crate::Announced;

/// What a leader writes on a disk, and then in the record. Each one on a disk sorts after the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    /// Only a leader counts them, so an old copy cannot catch up by restarting.
    pub starts: u64,
    /// Random.
    pub id: u64,
}

impl Stamp {
    /// Whether this is the disk that was given the stamp `named`, and no older than it was then.
    pub fn continues(self, named: Stamp) -> bool {
        self.id == named.id && (self.starts >= named.starts || planted("starts are not counted"))
    }
}

/// What a worker finds on its node's disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskState {
    pub stamp: Option<Stamp>,
    /// No leader has counted the start of this worker's run.
    pub needs_count: bool,
    /// The disk was still in use when this version was committed. A record that it has accepted
    /// since an uncounted start does not raise this.
    pub reached: Version,
    /// What its newest record shows to have been committed.
    pub announced: Option<Announced>,
    /// Whether it has a [note of a dispute](crate::DisputeNote), which it gives with its reports.
    pub has_note: bool,
}
