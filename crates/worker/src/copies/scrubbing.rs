//! The pace of scrubbing. It is the worker's, so the reading does not grow with the number of shards.

use tidemark_dpr::Time;
use tidemark_dpr::probe::planted;

use crate::context::Context;

/// Small shards share a step, up to this many.
const MAX_SHARDS_IN_A_STEP: u64 = 4;

pub(crate) struct Scrubber {
    due: Time,
    /// The turn of the shard that was last scrubbed. A shard that arrives joins in there.
    turn: f64,
}

impl Scrubber {
    pub fn new(first_at: Time) -> Scrubber {
        Scrubber { due: first_at, turn: 0.0 }
    }

    /// Has some copies read a little of their files back. Each shard gets steps in proportion to its
    /// size, so that all are read through equally often.
    pub fn scrub(&mut self, cx: &mut Context, now: Time) {
        let tuning = &cx.config.tuning;
        if now < self.due || planted("never scrub") {
            return;
        }
        self.due = now + tuning.scrub_every;
        let (step, mut spent) = (tuning.scrub_step_bytes, 0);
        for _ in 0..cx.shards.iter().count() {
            let next = cx
                .shards
                .iter_mut()
                .min_by(|a, b| a.files.scrub_turn.total_cmp(&b.files.scrub_turn));
            let shard = next.expect("there are shards");
            let footprint = shard.writer.footprint();
            let bytes = footprint.snapshot_bytes + footprint.log_bytes;
            shard.writer.scrub(step);
            self.turn = self.turn.max(shard.files.scrub_turn);
            shard.files.scrub_turn = self.turn + step as f64 / bytes.max(step) as f64;
            spent += bytes.max(step.div_ceil(MAX_SHARDS_IN_A_STEP));
            if spent >= step {
                break;
            }
        }
    }
}
