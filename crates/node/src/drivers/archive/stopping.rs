//! When a stopping node's archiver may go. Its workers have ended by then, but the leader may yet need
//! their last blocks, which no other node that is still up need have.

use std::time::{Duration, Instant};

use tidemark_archive::writer::{Progress, Serial};
use tidemark_dpr::WallTime;

use super::FINISH_WITHIN;

/// A new leader has usually answered by then.
const LEADER_WITHIN: Duration = Duration::from_secs(2);

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Or no archive has been heard of.
    Archived,
    /// The cluster has stopped, and its archive lacks some commits.
    Behind,
    /// The cluster goes on, or no leader has said that the archive is behind.
    Unknown,
}

#[derive(Default)]
pub struct Stopping {
    /// When it was told to stop, and the number of the last poll before that.
    began: Option<(Instant, u64)>,
    /// An indexer, and its cut that will have all that this node's workers committed.
    until: Option<(u64, Serial)>,
    heard_at: Option<Instant>,
    /// The time of the index's last entry when a leader said that it was behind. A new leader does not
    /// know that at first, so only a later entry ends it.
    behind_at: Option<WallTime>,
    verdict: Option<Verdict>,
}

impl Stopping {
    pub fn begin(&mut self, now: Instant, last_poll: u64) {
        self.began.get_or_insert((now, last_poll));
    }

    pub fn has_begun(&self) -> bool {
        self.began.is_some()
    }

    pub fn handle_progress(&mut self, now: Instant, poll: u64, progress: Progress) {
        (self.heard_at, self.verdict) = (Some(now), None);
        if progress.is_behind {
            self.behind_at = self.behind_at.max(Some(progress.archived));
        } else {
            self.behind_at.take_if(|it| *it < progress.archived);
        }
        if self.began.is_some_and(|(_, last_poll)| poll > last_poll) {
            let own = self.until.filter(|(indexer, _)| *indexer == progress.indexer);
            let &mut (_, cut) =
                self.until.insert(own.unwrap_or((progress.indexer, progress.later)));
            let is_archived = cut <= progress.done;
            self.verdict = is_archived
                .then_some(Verdict::Archived)
                .or(progress.is_stuck.then_some(Verdict::Unknown));
        }
    }

    pub fn handle_ended(&mut self, is_behind: bool) {
        self.verdict = Some(if is_behind { Verdict::Behind } else { Verdict::Archived });
    }

    pub fn poll(&mut self, now: Instant) -> Option<Verdict> {
        let (began, _) = self.began?;
        let Some(heard_at) = self.heard_at else { return Some(Verdict::Archived) };
        let is_leaderless = now - heard_at >= LEADER_WITHIN;
        let is_over = is_leaderless || now - began >= FINISH_WITHIN;
        // A leader that still answers has a node of its own, which stops later.
        let is_behind = is_leaderless && self.behind_at.is_some();
        let unsaid = if is_behind { Verdict::Behind } else { Verdict::Unknown };
        self.verdict.take().or(is_over.then_some(unsaid))
    }
}

#[cfg(test)]
mod tests {
    use tidemark_proto::ArchiveId;

    use super::*;

    #[test]
    fn it_stays_until_a_cut_that_was_taken_after_its_stop_is_archived() {
        let (mut stopping, now) = (Stopping::default(), Instant::now());
        stopping.begin(now, 5);
        let mut hear = |poll, indexer, later, done| {
            let (later, done, used) = (Serial(later), Serial(done), (ArchiveId(1), 0));
            stopping.handle_progress(
                now,
                poll,
                Progress {
                    indexer,
                    later,
                    done,
                    archived: Default::default(),
                    used,
                    is_stuck: false,
                    is_behind: false,
                },
            );
            stopping.poll(now)
        };
        assert_eq!([hear(5, 1, 3, 1), hear(6, 1, 5, 3), hear(7, 2, 9, 6)], [None, None, None]);
        assert_eq!(hear(8, 2, 11, 9), Some(Verdict::Archived));
    }
}
