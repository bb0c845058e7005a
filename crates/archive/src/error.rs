//! Why an archive cannot be read or written.

use std::io;

use crate::{CutLabel, Flaw, Url};

#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    /// The store is away, full, or refuses. Trying again may help.
    #[error("cannot use {place}: {why}")]
    Store { place: String, why: String },
    #[error("{place} is missing")]
    Missing { place: String },
    #[error("{place} is damaged: {flaw}")]
    Damaged { place: String, flaw: Flaw },
    #[error("{place} cannot be loaded: {why}")]
    Rejected { place: String, why: String },
    #[error("{0} holds no archived cut")]
    NoCut(Url),
    #[error(
        "the archive has no cut {0}; if it once had, its store has lost that, and some changes with it"
    )]
    NoSuchCut(u64),
    #[error(
        "the archive does not reach that time, and ends at {end}; try again later, or give no later time"
    )]
    TooNew { end: CutLabel },
    #[error("the archive does not go back so far; the oldest that it has is {oldest}")]
    TooOld { oldest: CutLabel },
    #[error(
        "the archive has a gap there, because {why}; the nearest that it has before the gap is \
         {before}, and {}",
        after.map_or("it has nothing after it yet".into(), |it| format!("after it {it}"))
    )]
    Gap { why: String, before: CutLabel, after: Option<CutLabel> },
    #[error("the archive has ended, since a standby was promoted")]
    Promoted,
    #[error("another standby has been promoted from this archive, so this one stays closed")]
    PromotedOther,
    #[error("cannot write the changes: {0}")]
    Output(io::Error),
}

pub(crate) type Result<T> = std::result::Result<T, ArchiveError>;
