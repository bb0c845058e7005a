//! Reading an archive: one [`Moment`] of it, or its [`changes`] from one cut to the next.
//! A standby keeps up with it through a [`Follower`].
//!
//! `search` finds the cut for a time, and `plan` the extents that lead to a shard's position there.
//! Every payload is checked against its extent's checksum and its log's hash chain before it is used.

pub mod changes;
mod follower;
mod plan;
mod search;

use tidemark_dpr::{ClusterId, ShardId, WallTime};

pub use self::follower::{Arrival, Blocks, Follower};
use self::plan::{Listing, Plan};
use crate::error::Result;
use crate::{ArchiveError, Entry, Index};

/// How long a command waits for each cut, on its way to a time that the archive has yet to reach.
pub const NEXT_CUT_WITHIN: std::time::Duration = std::time::Duration::from_secs(10);

/// Takes a block or a chunk, or says why it cannot.
pub type Apply<'a> = &'a mut dyn FnMut(&[u8]) -> std::result::Result<(), String>;

/// One cut, and where each shard's data at that cut is.
pub struct Moment {
    index: Index,
    entry: Entry,
    pub number: u64,
    pub time: WallTime,
    plans: Vec<Plan>,
}

impl Moment {
    /// The last cut at or before a time, or the newest.
    pub fn find(index: &Index, at: Option<WallTime>) -> Result<Moment> {
        let numbers = index.numbers()?;
        let entry = match at {
            Some(time) => index.cut_at(time, &numbers)?,
            None => index.cut_up_to(numbers.end - 1, &numbers)?,
        };
        let Entry { number, time, .. } = entry;
        let cut = entry.cut().expect("the search gives only cuts");
        let mut listing = Listing::read(index, cut.since.max(numbers.start)..number, None)?;
        listing.add(cut, None);
        let shards = ShardId::all(cut.positions.len()).zip(&cut.positions);
        match shards.map(|(shard, &position)| listing.plan(shard, position)).collect() {
            Some(plans) => Ok(Moment { index: index.clone(), entry, number, time, plans }),
            None if cut.since < numbers.start => Err(index.too_old(&numbers)?),
            None => Err(listing.blame(index, number)),
        }
    }

    /// The one that wrote the archive.
    pub fn cluster(&self) -> ClusterId {
        self.entry.cluster
    }

    pub fn shards(&self) -> usize {
        self.plans.len()
    }

    /// How much a restore reads.
    pub fn bytes(&self) -> u64 {
        self.plans.iter().map(Plan::bytes).sum()
    }

    /// Gives `apply` the payloads that take an empty shard to this cut, in order.
    pub fn read(&self, shard: ShardId, apply: Apply) -> std::result::Result<(), ArchiveError> {
        self.plans[shard.index()].read(self.index.bucket(), apply)
    }
}
