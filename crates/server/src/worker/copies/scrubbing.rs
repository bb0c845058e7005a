//! The pace of scrubbing. It is the worker's, so the reading does not grow with the number of shards.

use tidemark_dpr::Time;
use tidemark_dpr::probe::planted;

use crate::worker::Worker;

pub(in crate::worker) struct Scrubber {
    due: Time,
    turns: usize,
}

impl Scrubber {
    pub fn new(first_at: Time) -> Scrubber {
        Scrubber { due: first_at, turns: 0 }
    }
}

impl Worker {
    /// Has the copies of one shard, each shard in its turn, read a little of their files back.
    pub(in crate::worker) fn scrub(&mut self, now: Time) {
        let (scrubber, tuning) = (&mut self.scrubber, &self.config.tuning);
        if now < scrubber.due || planted("never scrub") {
            return;
        }
        (scrubber.due, scrubber.turns) = (now + tuning.scrub_every, scrubber.turns + 1);
        let place = scrubber.turns % self.shards.iter().count().max(1);
        if let Some(shard) = self.shards.iter_mut().nth(place) {
            shard.writer.scrub(tuning.scrub_step_bytes);
        }
    }
}
