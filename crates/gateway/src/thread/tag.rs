//! What brings a request's result back to its connection.

use tidemark_proto::WaiterId;

/// Chosen by the driver. It indexes a table, so keep it small, and reuse it once it is removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub usize);

impl ConnectionId {
    /// What the core knows its client by.
    #[inline]
    pub(crate) fn client(self) -> u32 {
        self.0 as u32
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchId(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CallId(pub u32);

/// What the gateway's client hands back with each result.
#[derive(Clone, Copy, Debug)]
pub struct Tag {
    pub(crate) connection: ConnectionId,
    pub(crate) purpose: Purpose,
}

#[derive(Clone, Copy, Debug)]
pub enum Purpose {
    /// A session's command.
    Call(CallId),
    /// Plain commands.
    Batch(BatchId),
    /// A commit that a plain command waits for.
    Watch,
    /// A blocking command's request without a token, or the one that puts back what it took.
    Fetch(WaiterId),
    /// The commit of one of those.
    FetchCommit,
}
