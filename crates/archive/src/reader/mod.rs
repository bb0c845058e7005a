//! Reading an archive: one [`Moment`] of it, or its [`changes`] from one cut to the next.
//!
//! `search` finds the cut for a time, and `plan` the extents that lead to a shard's position there.
//! Every payload is checked against its extent's checksum and its log's hash chain before it is used.

pub mod changes;
mod plan;
mod search;

use tidemark_dpr::{ShardId, WallTime};

use self::plan::{Listing, Plan};
use crate::error::Result;
use crate::{ArchiveError, Entry, Index};

/// Takes a block or a chunk, or says why it cannot.
pub type Apply<'a> = &'a mut dyn FnMut(&[u8]) -> std::result::Result<(), String>;

/// One cut, and where each shard's data at that cut is.
pub struct Moment {
    index: Index,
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
            Some(plans) => Ok(Moment { index: index.clone(), number, time, plans }),
            None if cut.since < numbers.start => Err(index.too_old(&numbers)?),
            None => Err(listing.blame(index, number)),
        }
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
