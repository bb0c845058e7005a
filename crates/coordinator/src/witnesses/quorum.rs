//! How many witnesses are enough.
//!
//! A check must hear from one that accepted the last announced change, and still has it. So the disks
//! that may have lost it are struck out, and those that are left must overlap every majority.
//!
//! At most one disk has failed, which may be a suspect's. An empty disk need not be that one: it may be
//! a new machine's, with the id of a node that was removed after this record was written. So both are
//! struck out. Only every node's word can show that the record is not that old.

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

/// How far a group's reports vouch for a record, from least to most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Support {
    TooLittle,
    IfEveryNodeAgrees,
    Enough,
}

/// How many of a group must accept a change.
pub(super) fn needed(size: usize) -> usize {
    if planted("half may accept") { size.div_ceil(2) } else { size / 2 + 1 }
}

/// Whether so many of a group pass a check by themselves, when they have all restarted.
pub(crate) fn are_enough_to_start(started: usize, size: usize) -> bool {
    support(size, std::iter::repeat_n(Standing::Suspect, started)) == Support::Enough
}

pub(super) fn support(size: usize, reports: impl Iterator<Item = Standing>) -> Support {
    let (mut answers, mut empty, mut suspect) = (0, 0, 0);
    for standing in reports {
        answers += 1;
        match standing {
            Standing::Empty if !planted("an empty disk counts") => empty += 1,
            Standing::Suspect if !planted("a check strikes out no suspect") => suspect = 1,
            _ => {}
        }
    }
    let outlasts = |struck| 2 * answers > size && 2 * (answers - struck) >= size;
    if outlasts(empty + suspect) || (answers > 0 && planted("take the word of one witness")) {
        Support::Enough
    } else if outlasts(usize::max(empty, suspect)) || (answers == size && empty == 0) {
        Support::IfEveryNodeAgrees
    } else {
        Support::TooLittle
    }
}
