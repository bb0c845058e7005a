//! The drivers of the [archive's writer](tidemark_archive::writer).
//!
//! A coordinator's event loop runs the [`indexing`] while it leads. Each node has one more process, its
//! [`archiver`], which uploads. Its first worker sees to it that [`unarchived`] files fill no disk.

pub mod archiver;
pub mod former;
pub mod indexing;
mod memo;
mod stopping;
pub mod unarchived;

use std::time::Duration;

/// How often an archiver polls each coordinator.
const POLL_EVERY: Duration = Duration::from_millis(500);
/// Either end closes a link on which it has heard nothing for this long.
const SILENCE: Duration = Duration::from_secs(5);
/// How long a stop waits for its last commits to be archived.
pub const FINISH_WITHIN: Duration = Duration::from_secs(10);
