//! The chains that have been put off. Each queue sends its first every few milliseconds, as a *probe*.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidemark_dpr::{ShardId, Time, WallTime};

use super::peers::ChainId;
use crate::context::{Context, Timer};

const PROBE_EVERY: Duration = Duration::from_millis(4);

/// What a chain waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Wait {
    /// A shard that could not take its check.
    Check(ShardId),
    /// A key that others hold.
    Key(ShardId, u64),
    /// A turn in which this shard's worker has time for a long check.
    Time(ShardId),
    /// A shard that could not take its step or its closing.
    Step(ShardId),
}

impl Wait {
    pub fn shard(self) -> ShardId {
        let (Wait::Check(shard) | Wait::Key(shard, _) | Wait::Time(shard) | Wait::Step(shard)) =
            self;
        shard
    }
}

#[derive(Default)]
pub(super) struct Queues {
    /// None is empty. Each chain has the time of its opening.
    queues: BTreeMap<Wait, VecDeque<(WallTime, ChainId)>>,
    probe_at: Time,
}

impl Queues {
    pub fn has(&self, wait: Wait) -> bool {
        self.queues.contains_key(&wait)
    }

    pub fn push(&mut self, cx: &mut Context, now: Time, wait: Wait, chain: (WallTime, ChainId)) {
        // A probe that is due must stay due, or a stream of new chains could keep putting it off.
        if self.queues.is_empty() {
            self.probe_at = now + PROBE_EVERY;
        }
        let queue = self.queues.entry(wait).or_default();
        match wait {
            // A key is kept for the oldest that wants it, so no other would get through.
            Wait::Key(..) => queue.insert(queue.partition_point(|&other| other < chain), chain),
            _ => queue.push_back(chain),
        }
        cx.timers.set_by(Timer::Chains, self.probe_at);
    }

    pub fn take_all(&mut self, wait: Wait) -> impl Iterator<Item = ChainId> + use<> {
        self.queues.remove(&wait).into_iter().flatten().map(|(_, chain)| chain)
    }

    pub fn take_first(&mut self, wait: Wait) -> Option<ChainId> {
        let queue = self.queues.get_mut(&wait)?;
        let (_, first) = queue.pop_front()?;
        if queue.is_empty() {
            self.queues.remove(&wait);
        }
        Some(first)
    }

    /// The first of each queue, if it is time.
    pub fn take_probes(&mut self, cx: &mut Context, now: Time, probes: &mut Vec<ChainId>) {
        if self.probe_at <= now {
            self.probe_at = now + PROBE_EVERY;
            self.queues.retain(|_, queue| {
                probes.extend(queue.pop_front().map(|(_, chain)| chain));
                !queue.is_empty()
            });
        }
        if !self.queues.is_empty() {
            cx.timers.set_by(Timer::Chains, self.probe_at);
        }
    }
}
