//! What has lately been done to the keys that blocking commands popped from.
//!
//! A gateway pushes an element back if its client has left without it. Had it never been taken, others
//! might have removed it meanwhile, or renamed its key, or moved its deadline. So the store notes those
//! changes, and [applies them to the element](crate::commands::put_back).
//!
//! None of this is logged, and the oldest is forgotten first. An element is dropped only for a change
//! that is known and stands, so forgetting loses nothing.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use hashbrown::HashSet;
use tidemark_command::Database;
use tidemark_dpr::Version;

use crate::data::Deadline;
use crate::observers::KeyId;

const MAX_CHANGES: usize = 1024;
/// In each of two generations.
const MAX_KEYS: usize = 896;

/// Orders a shard's pops and changes, across its loads too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment(pub Version, pub u64);

/// Elements and members are given by their hashes.
pub enum Change {
    /// Of this database, or of all.
    Flushed(Option<Database>),
    Removed,
    RenamedTo(Box<[u8]>),
    Deadline {
        set_at_ms: i64,
        deadline: Option<Deadline>,
    },
    /// So many more of this element would have been removed.
    Without {
        element: u64,
        count: usize,
    },
    WithoutScores(RangeInclusive<f64>),
    /// One that was popped has counted against `Without`.
    Dropped {
        element: u64,
    },
    /// What a pop took is back at an end of its list.
    Returned {
        pop: Moment,
        outermost: u64,
        count: usize,
    },
}

#[derive(Default)]
pub struct RecentPops {
    now: Moment,
    request_began: Moment,
    /// The newer generation is first.
    keys: [HashSet<KeyId>; 2],
    generation_began: Moment,
    changes: VecDeque<(Moment, KeyId, Change)>,
    /// For a pop from then on, it knows every change.
    complete_since: Option<Moment>,
    /// Until it has had to forget a change, it notes every key's. An earlier owner may have popped any.
    is_selective: bool,
}

impl RecentPops {
    #[inline]
    pub fn begin_version(&mut self, version: Version) {
        self.now.0 = version;
    }

    #[inline(always)]
    pub fn begin_request(&mut self) {
        self.request_began = self.now;
    }

    pub fn revert_request(&mut self) {
        self.undo_after(self.request_began);
    }

    pub fn roll_back(&mut self, version: Version) {
        self.undo_after(Moment(version, u64::MAX));
    }

    fn undo_after(&mut self, moment: Moment) {
        self.changes.truncate(self.changes.partition_point(|it| it.0 <= moment));
    }

    pub(crate) fn note_pop(&mut self, key: KeyId) -> Moment {
        self.now.1 += 1;
        self.complete_since.get_or_insert(self.now);
        self.follow(key);
        self.now
    }

    pub(crate) fn follow(&mut self, key: KeyId) {
        if self.keys[0].len() >= MAX_KEYS && !self.keys[0].contains(&key) {
            self.keys.swap(0, 1);
            self.keys[0].clear();
            let older_began = std::mem::replace(&mut self.generation_began, self.now);
            self.complete_since = self.complete_since.max(Some(older_began));
        }
        self.keys[0].insert(key);
    }

    #[inline]
    pub(crate) fn follows(&self, key: KeyId) -> bool {
        !self.is_selective || self.keys.iter().any(|keys| keys.contains(&key))
    }

    #[cold]
    pub(crate) fn note(&mut self, key: KeyId, change: Change) {
        if self.changes.len() == MAX_CHANGES {
            let forgotten = self.changes.pop_front().map(|(moment, ..)| moment);
            (self.complete_since, self.is_selective) = (self.complete_since.max(forgotten), true);
        }
        self.now.1 += 1;
        self.changes.push_back((self.now, key, change));
    }

    pub(crate) fn changes_since(
        &self,
        pop: Moment,
    ) -> impl ExactSizeIterator<Item = (KeyId, &Change)> {
        let first = self.changes.partition_point(|it| it.0 <= pop);
        self.changes.range(first..).map(|(_, key, change)| (*key, change))
    }

    pub(crate) fn knows_all_since(&self, pop: Moment) -> bool {
        self.complete_since.is_some_and(|since| since <= pop)
    }
}
