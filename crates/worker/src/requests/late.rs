//! The commands of requests that came too late, kept for their next attempt.
//!
//! A large value may take longer to cross a slow link than an attempt has to start, and so would every repeat.
//! Smaller ones would lengthen the queue that made them late.
//! So a sender need repeat only the head, with a new limit. What is not kept is simply sent again.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::{ShardId, Time};
use tidemark_proto::{Link, MAX_REQUEST_BYTES, Request};

/// A shorter request is not much longer than its head.
const MIN_BYTES: usize = 128;
const MAX_BYTES: usize = MAX_REQUEST_BYTES;
const LIFETIME: Duration = Duration::from_secs(5);
const SWEEP_EVERY: Duration = Duration::from_secs(1);

/// A serial names one request of its client to its shard.
type Id = (Link, ShardId, u64);

#[derive(Default)]
pub(crate) struct LateRequests {
    /// With when each expires.
    kept: BTreeMap<Id, (Time, Box<[u8]>)>,
    sweep_at: Time,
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
            let old = self.kept.insert((link, shard, serial), (now + LIFETIME, commands.into()));
            self.bytes -= old.map_or(0, |it| it.1.len());
        }
        fits
    }

    /// The whole frame for an attempt that came without its commands.
    #[cold]
    pub fn restore(&mut self, link: Link, head: Request) -> Option<Vec<u8>> {
        let (_, commands) = self.kept.remove(&(link, head.shard, head.serial))?;
        let mut frame = Vec::new();
        self.bytes -= commands.len();
        Request { commands: &commands, ..head }.encode(&mut frame);
        Some(frame)
    }

    #[inline]
    pub fn expire(&mut self, now: Time) {
        if !self.kept.is_empty() && self.sweep_at <= now {
            self.sweep_at = now + SWEEP_EVERY;
            self.kept.retain(|_, it| now < it.0);
            self.bytes = self.kept.values().map(|it| it.1.len()).sum();
        }
    }
}
