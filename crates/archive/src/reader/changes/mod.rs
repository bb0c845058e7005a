//! Every change between two cuts, as lines of JSON.
//!
//! The log holds effects, and each but a rename says what its key now is. For a rename's value the
//! shard is rebuilt in memory, and kept current from then on. So only shards that rename cost memory.

mod lines;

use std::collections::BTreeMap;
use std::io::Write;
use std::ops::Range;
use std::time::Duration;

use tidemark_dpr::{Position, ShardId, WallTime};
use tidemark_store::{Edits, Loader};
use tidemark_worker::payload::unpack;

use self::lines::Lines;
use super::plan::{Listing, Plan, fetch, paths, rejected};
use super::search::Arrivals;
use crate::error::Result;
use crate::{ArchiveError, ArchivedCut, Body, Entry, Flaw, Index};

const POLL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, Default)]
pub enum Start {
    /// As far back as the archive goes.
    #[default]
    Oldest,
    /// With the first cut at or after this time.
    From(WallTime),
    /// With the cut after the one of this number.
    After(u64),
}

#[derive(Default)]
pub struct Query {
    pub start: Start,
    /// No later cut is given.
    pub to: Option<WallTime>,
    /// Only keys that match this glob.
    pub pattern: Option<Vec<u8>>,
    /// Whether to wait for more at the end.
    pub follows: bool,
    /// If it does not follow, how long it waits for each entry of an index that has yet to reach `to`.
    pub patience: Duration,
}

/// `out` is flushed after each cut. `progress` hears how many entries are done, and of how many.
pub fn write(
    index: &Index,
    query: &Query,
    out: impl Write,
    mut progress: impl FnMut(u64, u64),
) -> Result<()> {
    while query.follows && !has_reached(index, query.start)? {
        std::thread::sleep(POLL);
    }
    let is_whole = match query
        .to
        .map(|to| index.await_time(to, if query.follows { Duration::ZERO } else { query.patience }))
    {
        Some(Err(ArchiveError::TooNew { .. })) if query.follows => false,
        reached => reached.transpose()?.is_some(),
    };
    let numbers = index.numbers()?;
    // Times may go back, so the span ends at a number if the index has all of it.
    let last =
        query.to.filter(|_| is_whole).map(|to| index.last_cut_by(to, &numbers)).transpose()?;
    let last = last.map(|it| it.map_or(0, |it| it.number));
    let base = find_base(index, query.start, &numbers)?;
    let first = base.as_ref().map_or(1, |it| it.number + 1);
    let lines = Lines::new(out, query.pattern.clone());
    let mut feed = Feed { index, base, lines, shards: BTreeMap::new() };
    let mut arrivals = Arrivals::new(index);
    let later = (numbers.end..).take_while(|_| query.follows).map(|it| wait_for(&mut arrivals, it));
    for entry in index.read(first..numbers.end).chain(later) {
        let entry = entry?;
        let is_wanted = |time| query.to.is_none_or(|to| time <= to);
        let is_within = last.map(|last| entry.number <= last);
        match (&entry.body, &feed.base) {
            (Body::Cut(cut), _) if is_within.unwrap_or(is_wanted(entry.time)) => {
                feed.write_cut(&entry, cut)?
            }
            (Body::Gap { why }, Some(base))
                if is_within == Some(true) || is_wanted(WallTime(base.time.0 + 1)) =>
            {
                return Err(index.gap(base, why.clone(), numbers.end.max(entry.number + 2))?);
            }
            (Body::Promoted { .. }, _) if query.follows => return Err(ArchiveError::Promoted),
            _ => break,
        }
        progress(entry.number + 1 - first, numbers.end.max(entry.number + 1) - first);
        feed.base = Some(entry);
    }
    Ok(())
}

/// Whether the index is long enough to show where the changes start.
fn has_reached(index: &Index, start: Start) -> Result<bool> {
    match (index.last()?, start) {
        (Some(last), Start::From(time)) => index
            .require(last)
            .map(|it| it.time >= time || matches!(it.body, Body::Promoted { .. })),
        (last, _) => Ok(last.is_some()),
    }
}

/// The cut that the changes start from, or `None` for an empty cluster.
fn find_base(index: &Index, start: Start, numbers: &Range<u64>) -> Result<Option<Entry>> {
    let base = match start {
        Start::Oldest | Start::After(0) => None,
        Start::From(WallTime(0)) => None,
        Start::From(time) => index.last_cut_by(WallTime(time.0 - 1), numbers)?,
        Start::After(number) if number < numbers.start => return Err(index.too_old(numbers)?),
        Start::After(number) => {
            let found = numbers.contains(&number).then(|| index.require(number)).transpose()?;
            Some(found.filter(|it| it.cut().is_some()).ok_or(ArchiveError::NoSuchCut(number))?)
        }
    };
    if base.is_some() || (numbers.start == 1 && is_from_empty(&index.require(1)?)) {
        return Ok(base);
    }
    match (start, index.oldest_cut(numbers)?) {
        (Start::Oldest, Some(oldest)) => Ok(Some(oldest)),
        (Start::From(time), Some(oldest)) if time == oldest.time => Ok(Some(oldest)),
        _ => Err(index.too_old(numbers)?),
    }
}

fn is_from_empty(entry: &Entry) -> bool {
    entry.cut().is_some_and(|cut| paths(None, cut).is_some())
}

fn wait_for(arrivals: &mut Arrivals, number: u64) -> Result<Entry> {
    loop {
        match arrivals.poll(number)? {
            Some(entry) => return Ok(entry),
            None => std::thread::sleep(POLL),
        }
    }
}

struct Feed<'a, W> {
    index: &'a Index,
    /// The last cut that has been written.
    base: Option<Entry>,
    lines: Lines<W>,
    /// Those that have renamed a key.
    shards: BTreeMap<ShardId, Edits>,
}

impl<W: Write> Feed<'_, W> {
    fn write_cut(&mut self, entry: &Entry, cut: &ArchivedCut) -> Result<()> {
        let (index, bucket) = (self.index, self.index.bucket());
        let base = self.base.as_ref().and_then(Entry::cut);
        let plans =
            paths(base, cut).ok_or_else(|| index.damaged(entry.number, Flaw::Inconsistent))?;
        let entries = base.map_or(1, |it| it.since)..entry.number + 1;
        let mut fetched = fetch(bucket, plans.iter().flat_map(Plan::extents));
        self.lines.begin_cut(entry.label(), plans.len());
        for (shard, plan) in ShardId::all(plans.len()).zip(&plans) {
            plan.follow(bucket, &mut fetched, |position, block, extent| {
                let effects =
                    effects_in(&block.bytes).map_err(|it| rejected(bucket, extent, it))?;
                if !self.shards.contains_key(&shard)
                    && Edits::renames_to(effects, |key| self.lines.is_wanted(key))
                {
                    self.shards.insert(shard, rebuild(index, entries.clone(), shard, position)?);
                }
                let mut without_data = Edits::default();
                let edits = self.shards.get_mut(&shard).unwrap_or(&mut without_data);
                edits
                    .read(effects, |database, key, edit| self.lines.add(shard, database, key, edit))
                    .map_err(|it| rejected(bucket, extent, it))?;
                self.lines.send().map_err(ArchiveError::Output)
            })?;
        }
        self.lines.end_cut().map_err(ArchiveError::Output)
    }
}

fn effects_in(payload: &[u8]) -> std::result::Result<&[u8], &'static str> {
    unpack(payload).map(|(effects, _)| effects).ok_or("a payload is cut short")
}

fn rebuild(index: &Index, entries: Range<u64>, shard: ShardId, at: Position) -> Result<Edits> {
    let mut listing = Listing::read(index, entries.clone(), Some(shard))?;
    let plan = listing.plan(shard, at).ok_or_else(|| listing.blame(index, entries.end - 1))?;
    let mut loader = Loader::new(rand::random());
    plan.read(index.bucket(), &mut |payload| {
        loader.apply(effects_in(payload)?).map_err(|error| error.to_string())
    })?;
    Ok(Edits::following(loader.finish()))
}
