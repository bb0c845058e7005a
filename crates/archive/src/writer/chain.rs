//! Where each shard's archived log ends, where a restore of it begins, and when it needs a new snapshot.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::{Position, ShardId};
use tidemark_log::Footprint;
use tidemark_proto::RestoreId;

use super::messages::Span;
use super::orders::Orders;
use super::sampler::Sample;
use crate::{ArchivedCut, Base, Snapshot};

/// A shard gets a snapshot once its log since the last is this many times its data.
const LOG_PER_SNAPSHOT: u64 = 10;
/// But a snapshot is a copy's own with the log after it, so it waits until that log is short.
const LOG_PER_COPY: u64 = 7;
/// It also gets this many within `archive_keep`, or a quiet shard would keep old objects for ever.
const SNAPSHOTS_PER_KEEP: u64 = 4;
/// A restore makes a request for each second's run, which takes about as long as reading this much.
/// So a shard that logs little gets a snapshot once its runs would take longer to read than that.
const BYTES_PER_REQUEST: u64 = 64 << 10;
const MIN_RUNS_PER_SNAPSHOT: u64 = 600;

/// What the next cut goes on from.
pub struct Chain {
    pub positions: Vec<Position>,
    pub restore: Option<RestoreId>,
    /// `None` for a shard that has yet to start.
    pub bases: Vec<Option<Base>>,
    /// Stored, and not yet in an entry. `bases` has them already.
    pub snapshots: Vec<Snapshot>,
    /// Of the copies that last gave runs.
    pub footprints: BTreeMap<ShardId, Footprint>,
    /// How many runs each shard has had since its base, under this leader.
    pub runs: BTreeMap<ShardId, u64>,
}

pub fn is_empty(position: Position) -> bool {
    position == Position::default() || position.is_fresh_start()
}

impl Chain {
    pub fn empty(shards: usize, restore: Option<RestoreId>) -> Chain {
        let (positions, bases) = (vec![Position::default(); shards], vec![None; shards]);
        Chain {
            positions,
            restore,
            bases,
            snapshots: Vec::new(),
            footprints: BTreeMap::new(),
            runs: BTreeMap::new(),
        }
    }

    pub fn after(ArchivedCut { positions, resume, .. }: ArchivedCut) -> Chain {
        let bases = resume.bases.into_iter().map(Some).collect();
        Chain { positions, bases, ..Chain::empty(0, resume.restore) }
    }

    pub fn continues_to<'a>(&self, sample: &'a Sample) -> Option<&'a Vec<Position>> {
        sample.positions.as_ref().filter(|_| !sample.follows_restore(self.restore))
    }

    pub fn set_base(&mut self, shard: ShardId, position: Position, since: u64) {
        let base = Base { since, offset: position.offset };
        self.runs.remove(&shard);
        if self.bases[shard.index()].replace(base).is_none() {
            self.positions[shard.index()] = position;
        }
    }

    /// An empty log needs no snapshot.
    pub fn want_base(&mut self, orders: &mut Orders, shard: ShardId, at: Position, since: u64) {
        if is_empty(at) {
            orders.drop_snapshot(shard);
            self.set_base(shard, at, since);
        } else {
            orders.want_snapshot(Span { shard, from: at, to: at }, since);
        }
    }

    pub fn is_due(&self, shard: ShardId, number: u64, keep: Duration) -> bool {
        let base = self.bases[shard.index()].expect("every shard has started");
        let logged_bytes = self.positions[shard.index()].offset - base.offset;
        let entries = number.saturating_sub(base.since);
        let runs = self.runs.get(&shard).copied().unwrap_or(0);
        let is_long = |&Footprint { snapshot_bytes, log_bytes, .. }| {
            let copy_bytes = snapshot_bytes + log_bytes;
            logged_bytes >= (LOG_PER_SNAPSHOT * snapshot_bytes).max(LOG_PER_COPY * copy_bytes)
                || runs >= (copy_bytes / BYTES_PER_REQUEST).max(MIN_RUNS_PER_SNAPSHOT)
        };
        entries >= (keep.as_secs() / SNAPSHOTS_PER_KEEP).max(1)
            || (logged_bytes > 0 && self.footprints.get(&shard).is_some_and(is_long))
    }
}
