//! What follows from a connection's commands having timed out.

use hashbrown::HashMap;
use tidemark_dpr::{ShardId, Time};

use crate::thread::Turn;

/// When a connection's commands last timed out.
#[derive(Default)]
pub struct Timeouts {
    latest: Option<Time>,
    /// Until when any shard that is out of service is taken to stay so.
    outage_until: Time,
    /// Until when each such shard is taken to be silent.
    by_shard: HashMap<ShardId, Time>,
}

impl Timeouts {
    #[cold]
    pub fn note(&mut self, turn: &Turn, shard: Option<ShardId>) {
        let until = turn.with_grace(Time(0));
        (self.latest, self.outage_until) = (Some(turn.now.time), until);
        self.by_shard.extend(shard.map(|shard| (shard, until)));
    }

    /// Whether there has been one within the timeout. If not, all are forgotten.
    pub fn is_recent(&mut self, turn: &Turn) -> bool {
        if self.latest.take_if(|at| *at + turn.config.op_timeout < turn.now.time).is_some() {
            self.by_shard = HashMap::new();
        }
        self.latest.is_some()
    }

    /// Whether a command is overdue, and its shard has just let another time out. It then
    /// gets no more time, or a long pipeline would take a quarter of the timeout for each few commands.
    #[inline]
    pub fn rules_out(&self, shard: ShardId, overdue_at: Option<Time>) -> bool {
        overdue_at.is_some_and(|now| self.by_shard.get(&shard).is_some_and(|&until| now < until))
    }

    /// The same for a command that needs all of these, which cannot tell which one let the last time out.
    pub fn rules_out_any(&self, turn: &Turn, mut shards: impl Iterator<Item = ShardId>) -> bool {
        let overdue_at = turn.overdue_at().filter(|&now| now < self.outage_until);
        overdue_at.is_some()
            && shards.any(|it| self.rules_out(it, overdue_at) || turn.core.server_of(it).is_none())
    }
}
