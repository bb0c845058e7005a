//! A limit on a thread's packets, for networks on which each costs much more than a request.

use std::num::NonZero;
use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_proto::Links;

use super::Hub;

/// After each round of writes it waits for as long as the round was large. So a lone request is hardly
/// delayed, and a busy thread's requests gather into batches.
pub struct WriteLimit {
    pause_per_write: Duration,
    next_round: Time,
}

impl WriteLimit {
    pub fn per_second(writes: NonZero<u32>) -> WriteLimit {
        WriteLimit { pause_per_write: Duration::from_secs(1) / writes.get(), next_round: Time(0) }
    }

    /// Nothing should be written before this.
    pub fn next_round(&self) -> Time {
        self.next_round
    }

    /// Flushes the hub, and counts that as a round.
    pub fn flush(&mut self, now: Time, hub: &mut Hub, links: &mut Links) {
        self.next_round = self.next_round.max(now);
        hub.flush_while(links, || {
            self.next_round = self.next_round + self.pause_per_write;
            true
        });
    }
}
