//! The pace of scrubbing. It is the worker's, so the reading does not grow with the number of shards.
//!
//! Only a scrub turns damage into a repair. So a copy that some other reader has failed on is read through at once.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, ShardId, Time};

use crate::context::{Context, Timer};

/// Small shards share a step, up to this many.
const MAX_SHARDS_IN_A_STEP: u64 = 4;
/// A step ends after a few files, and at the last. Files are also padded, and may be waiting for a prune.
const SPARE_STEPS: u64 = 16;
const SPARE_TIMES: u64 = 2;
/// A reader may go on failing for some other reason.
const HURRY_AGAIN_AFTER: Duration = Duration::from_secs(10);
/// A copy that takes no step for this long is being refilled, or is down.
const HURRY_WITHIN: Duration = Duration::from_secs(60);

struct Hurry {
    steps_left: u64,
    stepped_at: Time,
}

pub(crate) struct Scrubber {
    hurried: BTreeMap<(ShardId, NodeId), Hurry>,
    due: Time,
    /// The turn of the shard that was last scrubbed. A shard that arrives joins in there.
    turn: f64,
}

impl Scrubber {
    pub fn new(first_at: Time) -> Scrubber {
        Scrubber { hurried: BTreeMap::new(), due: first_at, turn: 0.0 }
    }

    pub fn hurry(&mut self, cx: &mut Context, now: Time, shard: ShardId, node: NodeId) {
        let Some(owned) = cx.shards.get(shard) else {
            return;
        };
        reached("worker: scrubs a copy that a follower cannot read");
        let footprint = owned.writer.footprint();
        let bytes = SPARE_TIMES * (footprint.snapshot_bytes + footprint.log_bytes);
        let steps_left = bytes / cx.config.tuning.scrub_step_bytes + SPARE_STEPS;
        self.hurried.entry((shard, node)).or_insert(Hurry { steps_left, stepped_at: now });
        cx.timers.set_by(Timer::Chores, now);
    }

    /// It then takes a step with each round of chores.
    pub fn is_hurrying(&self) -> bool {
        self.hurried.values().any(|it| it.steps_left > 0)
    }

    fn take_hurried_steps(&mut self, cx: &mut Context, now: Time) {
        let step = cx.config.tuning.scrub_step_bytes;
        self.hurried.retain(|&(shard, node), Hurry { steps_left, stepped_at }| {
            let Some(shard) = cx.shards.get_mut(shard) else { return false };
            if *steps_left == 0 {
                return now - *stepped_at < HURRY_AGAIN_AFTER;
            }
            if shard.writer.scrub_copy(node, step) {
                (*steps_left, *stepped_at) = (*steps_left - 1, now);
            }
            now - *stepped_at < HURRY_WITHIN
        });
    }

    /// Has some copies read a little of their files back. Each shard gets steps in proportion to its
    /// size, so that all are read through equally often.
    pub fn scrub(&mut self, cx: &mut Context, now: Time) {
        self.take_hurried_steps(cx, now);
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
