//! Bounds on one connection that several parts of the gateway keep to.

/// Commands stop running while this much of their replies waits to be sent.
pub const MAX_BACKLOG_BYTES: usize = 16 << 20;
/// A reply's size is not known until it comes, and many may be on their way. So a read's reply that
/// would make a connection hold more than this is dropped, and the read runs again in its turn.
pub const MAX_HELD_REPLY_BYTES: usize = 2 * MAX_BACKLOG_BYTES;
/// How many commands an idle connection keeps room for.
pub const KEPT_DEPTH: usize = 128;

/// How much a connection may have unanswered. Past either bound, its later commands wait.
#[derive(Clone, Copy, Debug)]
pub struct Room {
    /// The durable port answers no more than this many for each commit.
    pub commands: usize,
    /// Of those commands, or of replies that wait for earlier ones.
    pub bytes: usize,
}

impl Room {
    pub const USUAL: Room = Room { commands: 16_384, bytes: MAX_BACKLOG_BYTES };
    /// While the gateway is short of memory, so that a slow shard gets no connection dropped.
    pub const SCARCE: Room = Room { commands: 64, bytes: 16 << 10 };
}
