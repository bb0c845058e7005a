//! Why an archive cannot be read or written.

use crate::Flaw;

#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    /// The store is away, full, or refuses. Trying again may help.
    #[error("cannot use {place}: {why}")]
    Store { place: String, why: String },
    #[error("{place} is missing")]
    Missing { place: String },
    #[error("{place} is damaged: {flaw}")]
    Damaged { place: String, flaw: Flaw },
}

pub(crate) type Result<T> = std::result::Result<T, ArchiveError>;
