//! How a request says that its one command may wait for data.
//!
//! A worker still queues no request. It answers [`Blocked`](crate::Outcome::Blocked), remembers the
//! *waiter*, and says when to send the command again.

use serde::{Deserialize, Serialize};
use tidemark_dpr::{Part, Seq, Version};

/// Marks a blocking request. No command starts with these bytes, with or without a database prefix.
const MARK: [u8; 2] = [0, 0xb0];

/// Chosen by the client, and the same in every request for one command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WaiterId(pub u64);

/// What a blocking request asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intent {
    Wait,
    /// Its time is up, so it replies nil if its keys have nothing, for it or for an earlier waiter.
    Finish,
    /// Its client has left. It takes nothing, and only settles what became of earlier attempts.
    Withdraw,
}

/// Comes before the command. It is no part of what a receipt identifies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockingHead {
    pub waiter: WaiterId,
    pub intent: Intent,
}

impl BlockingHead {
    pub fn to_bytes(self) -> Vec<u8> {
        [&MARK[..], &self.waiter.0.to_le_bytes(), &[self.intent as u8]].concat()
    }

    /// The head of a request's commands, if they have one, and what follows it.
    #[inline]
    pub fn split(commands: &[u8]) -> Option<(BlockingHead, &[u8])> {
        let (id, rest) = commands.strip_prefix(&MARK)?.split_first_chunk()?;
        let (&intent, command) = rest.split_first()?;
        let intent = *[Intent::Wait, Intent::Finish, Intent::Withdraw].get(usize::from(intent))?;
        Some((BlockingHead { waiter: WaiterId(u64::from_le_bytes(*id)), intent }, command))
    }
}

/// The body of `Blocked` for a command that means "newer than now".
pub struct Pinned<'a> {
    /// One that will mean the same later, unless a rollback undoes `last_change`.
    pub command: &'a [u8],
    /// No uncommitted change to its keys came later. Its version is 0 if there was none.
    pub last_change: Seq,
}

impl Pinned<'_> {
    /// Ends a body whose command has been written.
    pub fn finish(last_change: Seq, out: &mut Vec<u8>) {
        out.extend(last_change.version.0.to_le_bytes());
        out.extend(last_change.part.0.to_le_bytes());
    }

    pub fn decode(body: &[u8]) -> Option<Pinned<'_>> {
        let (rest, &part) = body.split_last_chunk()?;
        let (command, &version) = rest.split_last_chunk()?;
        let (version, part) =
            (Version(u64::from_le_bytes(version)), Part(u32::from_le_bytes(part)));
        Some(Pinned { command, last_change: Seq { version, part } })
    }
}
