//! How many of a connection's token commands may run at once.
//!
//! Neither a command's work nor the size of its reply is known beforehand, and other connections'
//! commands wait behind whatever this one has running. So the window grows by one with each reply,
//! as TCP's does, for as long as the replies are small and come soon.

use std::time::Duration;

use super::limits::MAX_BACKLOG_BYTES;

const FIRST_COMMANDS: usize = 128;
const MAX_COMMANDS: usize = 2048;
/// The least window after slow replies, so that a distant or slow worker is still kept busy.
const MIN_SLOW_COMMANDS: usize = 16;
/// A reply is slow if it takes more than this fraction of the timeout.
const SLOW_DIVISOR: u32 = 16;

pub struct Window {
    commands: usize,
}

impl Default for Window {
    fn default() -> Window {
        Window { commands: FIRST_COMMANDS }
    }
}

impl Window {
    #[inline]
    pub fn commands(&self) -> usize {
        self.commands
    }

    /// A request has come back. It `took` that long, if it ran and waited for no commit. One that
    /// failed says nothing of load, and a pipeline for a shard that is down should fail quickly.
    #[inline]
    pub fn note(&mut self, reply_bytes: usize, took: Option<Duration>, op_timeout: Duration) {
        let is_slow = took.is_some_and(|took| took * SLOW_DIVISOR > op_timeout);
        self.commands = match is_slow {
            true => self.commands - usize::from(self.commands > MIN_SLOW_COMMANDS),
            false => MAX_COMMANDS.min(self.commands + 1),
        };
        if self.commands * reply_bytes > MAX_BACKLOG_BYTES {
            self.commands = (MAX_BACKLOG_BYTES / reply_bytes).max(1);
        }
    }
}
