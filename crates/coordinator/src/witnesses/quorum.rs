//! How many witnesses are enough.
//!
//! A check must hear from one that accepted the last announced change, and still has it. At most one
//! disk has failed: an empty one if there is any, and otherwise perhaps a suspect's. So that is struck
//! out, and those that are left must overlap every group that can accept a change.

use tidemark_dpr::probe::planted;

/// What a witness's report is worth, from least to most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing {
    /// It has lost its record, or its disk is not the one on record.
    Empty,
    /// It has restarted, so its disk may be an old one.
    Suspect,
    Sound,
}

#[derive(Clone, Copy)]
pub(super) struct Quorum {
    has_one_copy: bool,
}

impl Quorum {
    pub fn new(copies: usize) -> Quorum {
        Quorum { has_one_copy: copies == 1 }
    }

    /// How many of a group must accept a change. With one copy no disk may be lost anyway, so either
    /// of two nodes may go on without the other.
    pub fn needed(self, size: usize) -> usize {
        match (self.has_one_copy && size == 2) || planted("half may accept") {
            true => size.div_ceil(2),
            false => size / 2 + 1,
        }
    }

    /// Whether a check can pass though one of the group is empty.
    pub fn spares_one(self, size: usize) -> bool {
        self.needed(size) > 1
    }

    pub fn vouches(self, size: usize, reports: impl Iterator<Item = Standing>) -> bool {
        let (mut answers, mut empty, mut suspects) = (0, 0, 0);
        for standing in reports {
            answers += 1;
            match standing {
                Standing::Empty if !planted("an empty disk counts") => empty += 1,
                Standing::Suspect if !planted("a check strikes out no suspect") => suspects += 1,
                _ => {}
            }
        }
        let struck = usize::max(empty, usize::min(suspects, 1));
        (answers == size && empty == 0)
            || (2 * answers > size && answers - struck > size - self.needed(size))
            || (answers > 0 && planted("take the word of one witness"))
    }
}
