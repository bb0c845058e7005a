//! What a connection remembers of each command whose request is in flight.

use std::time::Duration;

use tidemark_command::Database;
use tidemark_dpr::{ShardId, Time, WorldLine};

use super::sweep::Sweep;

/// What to do when a session's request completes.
pub enum Pending {
    Run(SentRun),
    Sweep(Box<Sweep>),
    TokenCall(TokenCall),
    Inquiry(Inquiry),
    /// A chain that has no token.
    Chain {
        bytes: usize,
    },
}

impl Pending {
    #[inline]
    pub fn held_bytes(&self) -> usize {
        match self {
            Pending::Run(run) => run.held_bytes(),
            Pending::Sweep(sweep) => sweep.held_bytes(),
            Pending::TokenCall(token_call) => token_call.held_bytes(),
            Pending::Inquiry(_) => 0,
            Pending::Chain { bytes } => *bytes,
        }
    }
}

/// A run that has been sent. A shard refuses one whose commands are too much work together, and
/// they are then sent again one by one, so that none fails for its neighbours' sake.
pub struct SentRun {
    pub shard: ShardId,
    pub deadline: Time,
    /// How many of its commands the request in flight holds, and how many wait behind it.
    pub sent: u32,
    pub unsent: u32,
    /// Those of its commands that may yet be sent singly.
    pub commands: Vec<u8>,
}

impl SentRun {
    pub fn held_bytes(&self) -> usize {
        self.commands.capacity()
    }
}

/// A `SESSION DO` or `SESSION RETRY`.
pub struct TokenCall {
    pub is_retry: bool,
    pub is_chain: bool,
    pub database: Database,
    /// Where it leaves a receipt, if it is a write.
    pub writes: Option<ShardId>,
    pub started: Time,
    /// The client keeps the command until it is answered.
    pub command_bytes: usize,
    /// For a read that may have to run again: its token's text, a space, and its command.
    pub copy: Vec<u8>,
}

impl TokenCall {
    #[inline]
    pub fn held_bytes(&self) -> usize {
        self.command_bytes + self.copy.capacity()
    }

    /// `None` for a retry or a chain, which waits for a commit too.
    #[inline]
    pub fn time_taken(&self, now: Time) -> Option<Duration> {
        (!self.is_retry && !self.is_chain).then(|| now - self.started)
    }

    pub fn can_be_repeated(&self) -> bool {
        !self.copy.is_empty()
    }
}

/// A `SESSION INFO`, `WAIT` or `ACK`.
#[derive(Clone, Copy)]
pub struct Inquiry {
    pub question: Question,
    pub holder: Holder,
    pub stage: Stage,
}

#[derive(Clone, Copy)]
pub enum Question {
    Info,
    Wait { until: Time },
    Ack(WorldLine),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Holder {
    Connection,
    Token { receipt: Option<(ShardId, u64)>, database: Database },
}

/// What has been tried so far. It only moves forward, so an inquiry always ends.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Asked,
    Waited,
    Confirmed,
    Unconfirmable,
}
