//! How a gateway's thread bounds its memory without dropping a connection.
//!
//! A stock client answers a drop by sending its pipeline again, and the replies that were dropped may
//! be the only copies of what was popped. So room is found before a command runs, and never after.
//! A thread counts three kinds of [`Holdings`], and each has its own way to wait.
//!
//! - *Input* is what has been read and not started. Reading waits, or the excess is refused (`intake`).
//! - *Running* commands have started and are not answered. Later ones wait for [`Room`].
//! - *Replies* have an unknown size until they come. So each request carries a limit on them, and a
//!   shard undoes one that would pass it. A small limit is free, and a larger one must be reserved.
//!   A request that was undone is sent again once there is room for the size that the shard reported.

use std::ops::{Add, Sub};
use std::time::Duration;

use tidemark_proto::ReplyLimit;

/// Commands stop running while this much of their replies waits to be sent.
pub const MAX_BACKLOG_BYTES: usize = 16 << 20;
/// Commands share a request only while their replies are expected to stay under this together.
pub const MAX_SHARED_REPLY_BYTES: usize = 1 << 20;
/// A command is large, and so is a connection's input, past this.
pub const LARGE_INPUT_BYTES: usize = 128 << 10;
/// How many commands an idle connection keeps room for.
pub const KEPT_DEPTH: usize = 128;
/// How soon a command that waits for the thread's memory looks again.
pub const ROOM_POLL: Duration = Duration::from_millis(5);

/// A driver reads no more of all its clients between two polls, so that it goes on hearing the workers.
pub const MAX_READ_BYTES_PER_POLL: usize = 4 << 20;

/// Past this much input, the connection that has most has it refused. Past half, none reads far ahead.
const MAX_INPUT_BYTES: usize = 256 << 20;
/// The most that a thread reads early, for connections that are slowed but have not stalled.
const MAX_EARLY_INPUT_BYTES: usize = 112 << 20;
/// Past this much of running commands, large ones wait.
const MAX_RUNNING_BYTES: usize = 192 << 20;
/// Nothing is reserved past this much of replies. It is twice the longest.
const MAX_REPLY_BYTES: usize = 256 << 20;
/// A connection that has written without a token is never dropped, however long it leaves its replies
/// unread. So it may not reserve this last part, which is for those that can be.
const READERS_REPLY_BYTES: usize = 32 << 20;
/// The part before that is also for writers that have spoken since the rest filled. So clients that stop
/// reading together, however many, leave room for those that go on.
const ACTIVE_WRITERS_REPLY_BYTES: usize = 32 << 20;
/// The most that a long reply must leave free.
const MAX_SPARED_REPLY_BYTES: usize = MAX_REPLY_BYTES / 8;
/// What a client had sent before it stopped arrives within this time.
pub const LAST_INPUT_DELAY: Duration = Duration::from_secs(1);
/// Past this much of running commands and replies together, pipelines are kept shallow.
const SCARCE_FROM_BYTES: usize = 64 << 20;
/// Free limits are not counted, so a flood of requests can overshoot. Past this much of replies, a
/// connection gets only what fits its allowance.
const MAX_OVERSHOT_REPLY_BYTES: usize = 4 * MAX_REPLY_BYTES;
/// How far a subscriber may fall behind. The first is also the default of Redis.
const MAX_UNSENT_MESSAGE_BYTES: usize = 32 << 20;
const SCARCE_UNSENT_MESSAGE_BYTES: usize = 256 << 10;
/// The free limit is this divided among the requests in flight, within the two bounds below.
pub(super) const FREE_REPLY_POOL_BYTES: usize = 32 << 20;
pub(super) const MIN_FREE_REPLY_BYTES: usize = 4 << 10;
const MAX_FREE_REPLY_BYTES: usize = 64 << 10;

/// What is known of a connection, which decides how much of the room for replies it may fill.
#[derive(Clone, Copy)]
pub enum Claimant {
    Writer,
    ActiveWriter,
    Reader,
}

impl Claimant {
    #[inline]
    fn max_reply_bytes(self) -> usize {
        match self {
            Claimant::Writer => MAX_REPLY_BYTES - READERS_REPLY_BYTES - ACTIVE_WRITERS_REPLY_BYTES,
            Claimant::ActiveWriter => MAX_REPLY_BYTES - READERS_REPLY_BYTES,
            Claimant::Reader => MAX_REPLY_BYTES,
        }
    }
}

/// What a connection holds, or all of a thread's do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Holdings {
    /// With the commands since `MULTI`.
    pub input: usize,
    /// The part of `input` that was read early, though its commands advance (`intake`).
    pub early_input: usize,
    pub running: usize,
    /// Those that are unsent, those that wait for earlier ones, and those that have room reserved.
    pub replies: usize,
}

impl Holdings {
    /// What every connection may hold uncounted. The number of connections bounds the sum of these.
    pub const ALLOWANCE: Holdings = Holdings {
        input: LARGE_INPUT_BYTES,
        early_input: LARGE_INPUT_BYTES,
        running: 80 << 10,
        replies: 16 << 10,
    };

    #[inline]
    pub fn has_usual_room(&self) -> bool {
        self.running + self.replies < SCARCE_FROM_BYTES
    }

    #[inline]
    pub fn room(&self) -> Room {
        if self.has_usual_room() {
            Room::USUAL
        } else if self.replies <= MAX_OVERSHOT_REPLY_BYTES {
            Room::SCARCE
        } else {
            Room::LEAST
        }
    }

    /// What was read early takes none of the room that stalled connections need.
    #[inline]
    pub fn admits_read_ahead(&self) -> bool {
        self.input < MAX_INPUT_BYTES / 2 + self.early_input
    }

    #[inline]
    pub fn admits_early_input(&self) -> bool {
        self.input < MAX_INPUT_BYTES / 2 && self.early_input < MAX_EARLY_INPUT_BYTES
    }

    #[inline]
    pub fn admits_large_commands(&self) -> bool {
        self.running < MAX_RUNNING_BYTES && self.replies < MAX_REPLY_BYTES
    }

    /// Whether the reads of one poll could take it to [too much](Self::has_too_much_input).
    #[inline]
    pub fn is_nearly_full_of_input(&self) -> bool {
        self.input + 2 * MAX_READ_BYTES_PER_POLL > MAX_INPUT_BYTES
    }

    #[inline]
    pub fn has_too_much_input(&self) -> bool {
        self.input > MAX_INPUT_BYTES
    }

    /// Whether a subscriber with this much unsent may be given a message. Messages cannot wait for room,
    /// so otherwise it is dropped, as in Redis.
    pub fn admits_message(&self, unsent_bytes: usize, message_bytes: usize) -> bool {
        match self.replies {
            held if held < MAX_REPLY_BYTES / 2 => unsent_bytes <= MAX_UNSENT_MESSAGE_BYTES,
            held if held < MAX_OVERSHOT_REPLY_BYTES => unsent_bytes <= SCARCE_UNSENT_MESSAGE_BYTES,
            _ => unsent_bytes + message_bytes <= Holdings::ALLOWANCE.replies,
        }
    }

    /// A longer reply must leave more room free, so that long ones never keep out shorter ones.
    #[inline]
    pub(super) fn can_reserve(&self, bytes: usize, claimant: Claimant) -> bool {
        self.replies + bytes + (8 * bytes).min(MAX_SPARED_REPLY_BYTES) <= claimant.max_reply_bytes()
    }

    /// Whether any writer's room is left only for short replies.
    #[inline]
    pub fn is_full_of_replies(&self) -> bool {
        self.replies + MAX_SPARED_REPLY_BYTES > Claimant::Writer.max_reply_bytes()
    }
}

impl Add for Holdings {
    type Output = Holdings;

    #[inline]
    fn add(self, other: Holdings) -> Holdings {
        Holdings {
            input: self.input + other.input,
            early_input: self.early_input + other.early_input,
            running: self.running + other.running,
            replies: self.replies + other.replies,
        }
    }
}

/// It stops at zero.
impl Sub for Holdings {
    type Output = Holdings;

    #[inline]
    fn sub(self, other: Holdings) -> Holdings {
        Holdings {
            input: self.input.saturating_sub(other.input),
            early_input: self.early_input.saturating_sub(other.early_input),
            running: self.running.saturating_sub(other.running),
            replies: self.replies.saturating_sub(other.replies),
        }
    }
}

/// How much a connection may have unanswered or unsent. Past any bound, its later commands wait.
#[derive(Clone, Copy, Debug)]
pub struct Room {
    /// The durable port answers no more than this many for each commit.
    pub commands: usize,
    /// Of those commands, or of replies that wait for earlier ones.
    pub bytes: usize,
    /// Of replies that wait to be sent.
    pub backlog_bytes: usize,
    /// The most that the free limit may be, for a request whose replies will wait for earlier ones.
    pub(super) free_reply_bytes: usize,
    /// The same for the first in line.
    pub(super) first_free_reply_bytes: usize,
}

impl Room {
    pub const USUAL: Room = Room {
        commands: 16_384,
        bytes: MAX_BACKLOG_BYTES,
        backlog_bytes: MAX_BACKLOG_BYTES,
        free_reply_bytes: MAX_FREE_REPLY_BYTES,
        first_free_reply_bytes: MAX_FREE_REPLY_BYTES,
    };
    /// While the thread is short of memory.
    pub const SCARCE: Room = Room {
        commands: 64,
        bytes: 16 << 10,
        backlog_bytes: 64 << 10,
        free_reply_bytes: 1 << 10,
        ..Room::USUAL
    };
    const LEAST: Room = Room {
        commands: 8,
        bytes: 2 << 10,
        backlog_bytes: 2 << 10,
        free_reply_bytes: 1 << 10,
        first_free_reply_bytes: MIN_FREE_REPLY_BYTES,
    };
}

/// The size of a command's reply: the largest that a connection has lately seen, fading with each.
#[derive(Clone, Copy, Debug, Default)]
pub struct Forecast(usize);

impl Forecast {
    #[inline]
    pub fn note(&mut self, reply_bytes: usize, commands: u32) {
        self.0 = (self.0 - self.0.div_ceil(16)).max(reply_bytes / commands.max(1) as usize);
    }

    /// With a margin.
    #[inline]
    pub fn bytes(self) -> usize {
        self.0 + self.0 / 4
    }
}

/// What is known of a request's replies before it is sent.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    /// The size that a shard has reported, or 0.
    pub known_bytes: usize,
    pub expected_bytes: usize,
    /// How much of replies its connection holds or has reserved, unless it is the first in line.
    pub ahead_of_turn: Option<usize>,
    /// Whether it is one of several for the same command, whose replies wait for each other.
    pub is_part: bool,
}

/// A request's limit on its replies.
#[derive(Clone, Copy, Debug)]
pub struct Grant {
    pub limit: ReplyLimit,
    /// What counts among the replies until the request comes back.
    pub reserved_bytes: usize,
}
