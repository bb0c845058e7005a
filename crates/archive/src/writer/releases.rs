//! When a node may delete a segment that one of its copies has removed.
//!
//! A copy removes only blocks that are committed, or that enough other copies have. So the segment is
//! needed until a cut that was taken after its removal is in the index. No clocks are compared: the
//! node lists its segments and polls, and the answer names a cut that has yet to be taken.

use std::collections::BTreeMap;

use super::messages::{Progress, Serial};

#[derive(Default)]
pub struct Releases {
    polls: u64,
    segments: BTreeMap<String, Wait>,
}

struct Wait {
    /// The first poll that was sent after the segment was listed.
    poll: u64,
    /// The indexer that last answered, and its cut.
    until: Option<(u64, Serial)>,
}

impl Releases {
    /// Takes the segments that are there now, and gives the number of the poll that is to follow.
    pub fn begin_poll(&mut self, listed: impl IntoIterator<Item = String>) -> u64 {
        self.polls += 1;
        let mut known = std::mem::take(&mut self.segments);
        for name in listed {
            let wait = known.remove(&name).unwrap_or(Wait { poll: self.polls, until: None });
            self.segments.insert(name, wait);
        }
        self.polls
    }

    /// Gives the segments that may be deleted.
    pub fn handle_progress(&mut self, poll: u64, progress: Progress) -> Vec<String> {
        let mut released = Vec::new();
        for (name, wait) in self.segments.iter_mut().filter(|(_, it)| it.poll <= poll) {
            let own = wait.until.filter(|(indexer, _)| *indexer == progress.indexer);
            let &mut (_, cut) =
                wait.until.insert(own.unwrap_or((progress.indexer, progress.later)));
            released.extend((cut <= progress.done).then(|| name.clone()));
        }
        released
    }
}
