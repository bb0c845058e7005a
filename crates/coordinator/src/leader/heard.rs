//! What a shard's owner has said lately.

use tidemark_dpr::{Deps, Epoch, Position, Time, Version, WorldLine};
use tidemark_proto::{Revision, ShardState};

#[derive(Clone, Default)]
pub(super) struct Heard {
    pub state: Option<ShardState>,
    /// The revision of the owner's view when it gave that state.
    pub revision: Revision,
    /// The dependencies of its newest version that held operations.
    pub deps: Deps,
    /// The end of its log as last reported, and when that last moved.
    pub persisted: (Position, Time),
    /// If the owner has stopped with all its versions persisted: its epoch, the world-line, and the
    /// last version that holds an operation.
    pub end: Option<(Epoch, WorldLine, Version)>,
    /// Since when that owner's successor has been kept out, because the end is not committed.
    pub end_awaited_since: Option<Time>,
}
