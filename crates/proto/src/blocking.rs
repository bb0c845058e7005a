//! How a request says that its one command may wait for data.
//!
//! A worker still queues no request. It answers [`Blocked`](crate::Outcome::Blocked), remembers the
//! *waiter*, and says when to send the request again.

use serde::{Deserialize, Serialize};

/// Marks a blocking request. No command starts with these bytes, with or without a database prefix.
const MARK: [u8; 2] = [0, 0xb0];

/// Chosen by the client, and the same in every attempt at one command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WaiterId(pub u64);

/// Comes before the command. It is no part of what a receipt identifies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockingHead {
    pub waiter: WaiterId,
    /// Its time is up, so with nothing to take it replies nil.
    pub has_timed_out: bool,
}

impl BlockingHead {
    pub fn encode(self, command: &[u8]) -> Vec<u8> {
        [&MARK[..], &self.waiter.0.to_le_bytes(), &[self.has_timed_out.into()], command].concat()
    }

    /// The head of a request's commands, if they have one, and what follows it.
    #[inline]
    pub fn split(commands: &[u8]) -> Option<(BlockingHead, &[u8])> {
        let (id, rest) = commands.strip_prefix(&MARK)?.split_first_chunk()?;
        let (&flag, command) = rest.split_first()?;
        let waiter = WaiterId(u64::from_le_bytes(*id));
        Some((BlockingHead { waiter, has_timed_out: flag != 0 }, command))
    }
}
