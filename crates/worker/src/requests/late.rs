//! The commands of large requests that came too late, kept for their next attempt.
//!
//! A large value may take longer to cross a slow link than an attempt has to start, and so would every repeat.
//! So its sender need repeat only the head, with a new limit. What is not kept is simply sent again.

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_dpr::{ShardId, Time};
use tidemark_proto::{Link, MAX_REQUEST_BYTES, Request};

const MIN_BYTES: usize = 16 << 10;
const MAX_BYTES: usize = MAX_REQUEST_BYTES;
const LIFETIME: Duration = Duration::from_secs(5);

/// A serial names one request of its client to its shard.
type Id = (Link, ShardId, u64);

#[derive(Default)]
pub(crate) struct LateRequests {
    /// Oldest first.
    kept: VecDeque<(Id, Time, Box<[u8]>)>,
    bytes: usize,
}

impl LateRequests {
    /// Returns whether it did.
    #[cold]
    pub fn keep(&mut self, now: Time, link: Link, request: &Request) -> bool {
        self.expire(now);
        let Request { shard, serial, commands, .. } = *request;
        let fits = commands.len() >= MIN_BYTES && self.bytes + commands.len() <= MAX_BYTES;
        if fits {
            self.bytes += commands.len();
            self.kept.push_back(((link, shard, serial), now + LIFETIME, commands.into()));
        }
        fits
    }

    /// The whole frame for an attempt that came without its commands.
    #[cold]
    pub fn restore(&mut self, link: Link, head: Request) -> Option<Vec<u8>> {
        let place = self.kept.iter().position(|it| it.0 == (link, head.shard, head.serial))?;
        let ((_, _, commands), mut frame) = (self.kept.remove(place)?, Vec::new());
        self.bytes -= commands.len();
        Request { commands: &commands, ..head }.encode(&mut frame);
        Some(frame)
    }

    #[inline]
    pub fn expire(&mut self, now: Time) {
        while let Some((_, _, commands)) = self.kept.front().filter(|it| it.1 <= now) {
            self.bytes -= commands.len();
            self.kept.pop_front();
        }
    }
}
