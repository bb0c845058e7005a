//! How a coordinator and its witnesses make sure that the store has not gone back.

use serde::{Deserialize, Serialize};
use tidemark_dpr::probe::planted;
use tidemark_dpr::{ClusterId, Time, Version, WallTime};

/// Names one change to the coordinator's record. Claims and heartbeats are not changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub cluster: ClusterId,
    /// How many changes the record has had. It is 0 in a new record, and in one that was written
    /// before there were marks.
    pub count: u64,
    /// Random, so that two histories of the same length differ.
    pub id: u64,
    /// The highest committed version. It is all that orders the records whose count is 0.
    pub highest: Version,
    /// When the change was made. It is only shown to operators.
    pub at: WallTime,
}

impl Mark {
    /// Sorts the marks of one cluster from oldest to newest.
    pub fn age_order(&self) -> (u64, Version) {
        (self.count, self.highest)
    }

    /// Whether this mark names a change that a record with the mark `stored` lacks.
    pub fn refutes(&self, stored: &Mark) -> bool {
        self.cluster == stored.cluster
            && !planted("trust any store")
            && (self.age_order() > stored.age_order()
                || (self.count == stored.count && self.id != stored.id))
    }
}

/// A coordinator shows a witness the mark that is in its store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Show {
    pub mark: Mark,
    /// Whether a node that has no mark may take this one. It may if the coordinator already knows that
    /// its store is current, or if the store says that this node has never had one.
    pub may_be_first: bool,
    /// By the coordinator's clock.
    pub sent: Time,
}

/// A witness's answer to a [`Show`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// It knows of nothing newer, and has the mark on its disk.
    Accepted,
    /// It has just started, and found nothing newer. Another verdict follows when its disk answers.
    Undisputed,
    /// It has no mark, so it may have lost a newer one.
    Empty,
    /// It has this mark, which refutes the one shown or is another cluster's.
    Holds(Mark),
    /// Its disk gave this error.
    Failed(String),
}
