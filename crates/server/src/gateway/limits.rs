//! Bounds on one connection that several parts of the gateway keep to.

/// Commands stop running while this much of their replies waits, to be sent or for earlier ones.
pub const MAX_BACKLOG_BYTES: usize = 16 << 20;
/// How many commands may be unanswered at once. The durable port answers no more than this many
/// for each commit.
pub const MAX_DEPTH: usize = 16_384;
/// The same, while the gateway is short of memory.
pub const MIN_DEPTH: usize = 64;
/// How many commands an idle connection keeps room for.
pub const KEPT_DEPTH: usize = 128;
