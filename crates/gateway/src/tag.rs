//! How connections and their requests are named, so that each result finds its way back.

/// Chosen by the driver. It indexes a table, so keep it small, and reuse it once it is removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub usize);

/// Places are numbered in order, and wrap around.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PlaceId(pub(super) u32);

/// Names one request of plain commands among those of its connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchId(pub(super) u32);

/// What the gateway's client hands back with each result.
#[derive(Clone, Copy, Debug)]
pub struct Tag {
    pub(super) connection: ConnectionId,
    pub(super) purpose: Purpose,
}

#[derive(Clone, Copy, Debug)]
pub enum Purpose {
    /// A session's command.
    Place(PlaceId),
    /// Plain commands.
    Batch(BatchId),
    /// A commit that a plain command waits for.
    Watch,
}
