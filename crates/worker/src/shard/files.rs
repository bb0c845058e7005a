//! What the worker's upkeep of the disks knows of one shard: the room that is left for it, and when
//! its files are due for compaction and for a scrub.

use tidemark_dpr::probe::reached;
use tidemark_dpr::{Position, Time};
use tidemark_proto::Request;

use crate::backpressure::Backpressure;
use crate::copies::Allowance;

pub(crate) struct Files {
    /// How much more it takes of requests that may add data, until its disks are next looked at.
    pub room_bytes: u64,
    /// The same for what requests write beyond their own size, once its disks have been looked at.
    pub allowance: Option<Allowance>,
    /// The zeros that strings have been padded with, and that no snapshot has written out yet.
    pub padded_bytes: u64,
    /// How many effects a load would replay after the snapshot. A slow one counts as many.
    pub log_effects: u64,
    /// What its data took in memory when its last snapshot ended, if that was in this epoch.
    pub memory_at_snapshot: Option<usize>,
    /// Since when its disks have had only their reserve left.
    pub full_since: Option<Time>,
    /// Since when its log has been due for compaction.
    pub due_since: Option<Time>,
    /// Where its commits had stopped when a snapshot was abandoned. None begins until they go on.
    pub stopped_at: Option<Position>,
    /// The size from which writes wait for a copy to catch up, if any do.
    pub deferred_write_bytes: Option<usize>,
    /// When its files are next scrubbed, counted in passes over all the worker's files.
    pub scrub_turn: f64,
}

impl Files {
    /// Whether the disks have room for this much of a chain that has passed its checks.
    #[cold]
    pub fn take_from_reserve(&mut self, bytes: usize) -> bool {
        self.allowance.as_mut().is_some_and(|it| it.take_spare(bytes as u64))
    }

    /// Whether a new write request is large, and must wait for a copy or for the worker's window.
    #[inline(always)]
    pub fn defers_write(&self, request: &Request, commands: u32, disks: &mut Backpressure) -> bool {
        let is_at_least = |bytes: usize| request.commands.len() >= bytes * commands as usize;
        // The shard commits without that copy, so no write times out for its sake.
        if self.deferred_write_bytes.is_some_and(is_at_least) && !request.is_near_deadline {
            reached("worker: defers a write for a copy that is outrun");
            return true;
        }
        is_at_least(disks.limits.large_write_bytes) && disks.defers(request)
    }
}

impl Default for Files {
    fn default() -> Files {
        Files {
            room_bytes: u64::MAX,
            allowance: None,
            padded_bytes: 0,
            log_effects: 0,
            memory_at_snapshot: None,
            full_since: None,
            due_since: None,
            stopped_at: None,
            deferred_write_bytes: None,
            scrub_turn: 0.0,
        }
    }
}
