//! When a node may delete a file that one of its copies has removed.
//!
//! A copy removes only blocks that are committed, or that enough other copies have. So the file is
//! needed until a cut that was taken after its removal is in the index. Each cut that is not yet there can then
//! also be given as a snapshot. No clocks are compared: the
//! node lists its files and polls, and the answer names a cut that has yet to be taken.

use std::collections::BTreeMap;

use super::messages::{Progress, Serial};

#[derive(Default)]
pub struct Releases {
    polls: u64,
    files: BTreeMap<String, Wait>,
}

struct Wait {
    /// The first poll that was sent after the file was listed.
    poll: u64,
    /// The indexer that last answered, and its cut.
    until: Option<(u64, Serial)>,
}

impl Releases {
    /// Takes the files that are there now, and gives the number of the poll that is to follow.
    pub fn begin_poll(&mut self, listed: impl IntoIterator<Item = String>) -> u64 {
        self.polls += 1;
        let mut known = std::mem::take(&mut self.files);
        for name in listed {
            let wait = known.remove(&name).unwrap_or(Wait { poll: self.polls, until: None });
            self.files.insert(name, wait);
        }
        self.polls
    }

    /// Gives the files that may be deleted.
    pub fn handle_progress(&mut self, poll: u64, progress: Progress) -> Vec<String> {
        let mut released = Vec::new();
        for (name, wait) in self.files.iter_mut().filter(|(_, it)| it.poll <= poll) {
            let own = wait.until.filter(|(indexer, _)| *indexer == progress.indexer);
            let &mut (_, cut) =
                wait.until.insert(own.unwrap_or((progress.indexer, progress.later)));
            released.extend((cut <= progress.done).then(|| name.clone()));
        }
        released
    }
}
