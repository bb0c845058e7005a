//! Going on from a moment, one entry at a time, and the mark that ends the index.

use std::ops::Range;
use std::time::{Duration, Instant};

use tidemark_dpr::{ClusterId, ShardId};
use tidemark_proto::copy::Payload;

use super::Moment;
use super::plan::{Plan, fetch, paths, rejected};
use super::search::{Arrivals, LIST_AFTER};
use crate::error::Result;
use crate::{ArchiveError, Body, Bucket, CutLabel, Entry, Flaw, Index};

/// A leader adds an entry every second.
const NEXT_ENTRY_WITHIN: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(100);

pub struct Follower {
    index: Index,
    arrivals: Arrivals,
    /// The last cut whose blocks it has given.
    base: Entry,
    /// The number of the next entry. It is past a gap if that does not follow `base`.
    next: u64,
    /// When it last had an entry, or looked whether the index has gone back.
    sure_at: Instant,
}

pub enum Arrival {
    Cut(Blocks),
    /// No blocks lead to the newest cut, so it must be loaded whole.
    CutAfterGap,
    /// No cut will follow.
    Promoted {
        by: ClusterId,
    },
}

impl Follower {
    pub fn after(Moment { index, entry, .. }: &Moment) -> Follower {
        let (arrivals, next) = (Arrivals::new(index), entry.number + 1);
        Follower {
            index: index.clone(),
            arrivals,
            base: entry.clone(),
            next,
            sure_at: Instant::now(),
        }
    }

    pub fn cut(&self) -> CutLabel {
        self.base.label()
    }

    /// `None` until there is something new.
    pub fn poll(&mut self) -> Result<Option<Arrival>> {
        let Some(entry) = self.arrivals.poll(self.next)? else {
            return Ok(self.is_overtaken().then_some(Arrival::CutAfterGap));
        };
        self.sure_at = Instant::now();
        Ok(match &entry.body {
            Body::Cut(cut) if entry.number == self.base.number + 1 => {
                let plans = paths(self.base.cut(), cut);
                let plans =
                    plans.ok_or_else(|| self.index.damaged(entry.number, Flaw::Inconsistent))?;
                let read = |plan: &Plan| plan.extents().count();
                let mut fetched = fetch(self.index.bucket(), plans.iter().flat_map(Plan::extents));
                let payloads = plans.iter().map(|it| fetched.by_ref().take(read(it)).collect());
                let payloads = payloads.collect::<Result<_>>()?;
                drop(fetched);
                (self.next, self.base) = (entry.number + 1, entry);
                Some(Arrival::Cut(Blocks { bucket: self.index.bucket().clone(), plans, payloads }))
            }
            Body::Cut(_) => Some(Arrival::CutAfterGap),
            // The index has lost its end, and has grown again to the same number.
            Body::Promoted { .. } if self.index.last_cut()? != self.cut() => {
                Some(Arrival::CutAfterGap)
            }
            &Body::Promoted { by } => Some(Arrival::Promoted { by }),
            Body::Gap { .. } => {
                self.next += 1;
                None
            }
        })
    }

    /// Whether the index has lost its end, and has a later cut under a number that this has passed.
    fn is_overtaken(&mut self) -> bool {
        if self.sure_at.elapsed() < LIST_AFTER {
            return false;
        }
        self.sure_at = Instant::now();
        self.index.last_cut().is_ok_and(|it| it.number < self.next && it.time > self.base.time)
    }
}

/// Each shard's blocks from one cut to the next. They are all in memory, so that a store which is lost
/// leaves no standby between two cuts.
pub struct Blocks {
    bucket: Bucket,
    plans: Vec<Plan>,
    /// Of each plan's extents.
    payloads: Vec<Vec<Vec<Payload>>>,
}

impl Blocks {
    pub fn is_empty(&self) -> bool {
        self.payloads.iter().all(Vec::is_empty)
    }

    /// Gives `apply` those of some shards, each shard's in order.
    pub fn read(
        &self,
        shards: Range<usize>,
        mut apply: impl FnMut(ShardId, &[u8]) -> std::result::Result<(), String>,
    ) -> Result<()> {
        let (bucket, plans) = (&self.bucket, &self.plans[shards.clone()]);
        let mut fetched = self.payloads[shards.clone()].iter().flatten().cloned().map(Ok);
        shards.zip(plans).try_for_each(|(shard, plan)| {
            plan.follow(bucket, &mut fetched, |_, block, extent| {
                apply(ShardId(shard as u16), &block.bytes)
                    .map_err(|why| rejected(bucket, extent, why))
            })
        })
    }
}

impl Index {
    /// The last entry.
    pub fn end(&self) -> Result<Entry> {
        self.require(self.numbers()?.end - 1)
    }

    pub fn last_cut(&self) -> Result<CutLabel> {
        let numbers = self.numbers()?;
        Ok(self.cut_up_to(numbers.end - 1, &numbers)?.label())
    }

    /// Makes the mark of the standby `by` the last entry, unless another's is. It may be repeated.
    /// Returns the last cut. `allow` is asked after each number is chosen, so once it refuses, no
    /// mark can get past a [`fence`](Self::fence).
    pub fn promote<E: From<ArchiveError>>(
        &self,
        by: ClusterId,
        mut allow: impl FnMut() -> std::result::Result<(), E>,
    ) -> std::result::Result<CutLabel, E> {
        let mut last = self.end()?;
        while !matches!(last.body, Body::Promoted { .. }) {
            allow()?;
            let mark = Entry { number: last.number + 1, body: Body::Promoted { by }, ..last };
            last = if self.append(&mark)? { mark } else { self.require(mark.number)? };
        }
        if last.body != (Body::Promoted { by }) {
            return Err(ArchiveError::PromotedOther.into());
        }
        Ok(self.last_cut()?)
    }

    /// Sees to it that the next number is taken, if only by the last entry said again with no changes.
    /// Says whether the index is then without a mark.
    pub fn fence(&self) -> Result<bool> {
        let mut next = self.end()?;
        next.number += 1;
        match &mut next.body {
            Body::Promoted { .. } => return Ok(false),
            Body::Cut(cut) => (cut.runs, cut.snapshots) = Default::default(),
            Body::Gap { .. } => {}
        }
        let began = Instant::now();
        let appended = self.append(&next);
        // A process that may only read can leave it to the leader.
        while appended.is_err() && self.get(next.number)?.is_none() {
            if began.elapsed() > NEXT_ENTRY_WITHIN {
                return appended;
            }
            std::thread::sleep(POLL);
        }
        Ok(!matches!(self.require(next.number)?.body, Body::Promoted { .. }))
    }
}
