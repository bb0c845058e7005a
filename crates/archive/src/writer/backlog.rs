//! The cuts that a leader could not yet archive, as a node keeps them for the next leader.
//!
//! The nodes keep every block anyway, but only these say where each second of an outage ended.

use super::messages::Progress;
use super::sampler::Sample;

/// A longer backlog loses every second cut.
const MAX_POSITIONS: usize = 1 << 17;

#[derive(Default)]
pub struct Backlog {
    cuts: Vec<Sample>,
    /// The indexer that has them already.
    indexer: u64,
}

impl Backlog {
    pub fn handle_cut(&mut self, cut: Sample) {
        let shards = cut.positions.as_ref().map_or(1, Vec::len);
        self.cuts.push(cut);
        if self.cuts.len() > MAX_POSITIONS / shards {
            let mut left = self.cuts.len();
            self.cuts.retain(|_| {
                left -= 1;
                left.is_multiple_of(2)
            });
        }
    }

    /// Gives what that leader is to be sent.
    pub fn handle_progress(&mut self, progress: Progress) -> Option<Vec<Sample>> {
        self.cuts.retain(|it| it.time > progress.archived);
        let is_new = std::mem::replace(&mut self.indexer, progress.indexer) != progress.indexer;
        (is_new && !self.cuts.is_empty()).then(|| self.cuts.clone())
    }
}
