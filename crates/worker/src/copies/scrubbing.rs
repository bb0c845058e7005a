//! The pace of scrubbing. It is set for each worker, so the reading does not grow with the number
//! of shards.

use tidemark_dpr::Time;
use tidemark_dpr::probe::planted;

use crate::context::{Context, Timer};

pub(crate) struct Scrubber {
    turns: usize,
}

impl Scrubber {
    /// A node's workers take turns. If they all read at once, a commit would wait for them all.
    pub fn start(cx: &mut Context, now: Time) -> Scrubber {
        let turn = f64::from(cx.config.worker.index) / f64::from(cx.config.node_workers.max(1));
        cx.timers.set(Timer::Scrub, now + cx.config.tuning.scrub_every.mul_f64(1.0 + turn));
        Scrubber { turns: 0 }
    }

    /// Has the copies of one shard, each shard in its turn, read a little of their files back.
    pub fn scrub(&mut self, cx: &mut Context, now: Time) {
        cx.timers.set(Timer::Scrub, now + cx.config.tuning.scrub_every);
        self.turns += 1;
        let place = self.turns % cx.shards.iter().count().max(1);
        if let Some(shard) = cx.shards.iter_mut().nth(place).filter(|_| !planted("never scrub")) {
            shard.writer.scrub(cx.config.tuning.scrub_step_bytes);
        }
        cx.tend_by(now);
    }
}
