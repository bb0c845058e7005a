//! Finding entries by time. `since` never goes back, nor do times between two setbacks of a leader's
//! clock, so each search is binary.
//!
//! A search steps over entries that are lost or damaged, unless one of them might be its answer.

use std::ops::Range;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use tidemark_dpr::WallTime;

use crate::error::Result;
use crate::{ArchiveError, Body, Entry, Index};

/// An entry that does not come may be lost, which only a listing shows.
pub(super) const LIST_AFTER: Duration = Duration::from_secs(3);

/// A time that is this soon after a cut is within the archive, and not in a lull of its cluster.
const NEAR_MS: u64 = 5000;
const POLL: Duration = Duration::from_millis(200);

/// For a reader that waits at the end of the index.
pub(super) struct Arrivals {
    index: Index,
    sure_at: Instant,
    is_away: bool,
}

impl Arrivals {
    pub fn new(index: &Index) -> Arrivals {
        Arrivals {
            index: Index::new(index.bucket().clone().reporting_failures()),
            sure_at: Instant::now(),
            is_away: false,
        }
    }

    /// `None` if it has not been written yet, or the store is away.
    pub fn poll(&mut self, number: u64) -> Result<Option<Entry>> {
        let found = self.look(number);
        let is_away = matches!(found, Err(ArchiveError::Store { .. }));
        if let (Err(error), false, true) =
            (&found, std::mem::replace(&mut self.is_away, is_away), is_away)
        {
            tracing::warn!("waiting for the archive: {error}");
        }
        if is_away { Ok(None) } else { found }
    }

    fn look(&mut self, number: u64) -> Result<Option<Entry>> {
        let mut entry = self.index.get(number)?;
        if entry.is_none() && self.sure_at.elapsed() < LIST_AFTER {
            return Ok(None);
        } else if entry.is_none() && self.index.last()? >= Some(number) {
            entry = Some(self.index.require(number)?);
        }
        self.sure_at = Instant::now();
        Ok(entry)
    }
}

impl Index {
    /// From the first entry to the last.
    pub(super) fn numbers(&self) -> Result<Range<u64>> {
        let ends = self.first()?.zip(self.last()?).map(|(first, last)| first..last + 1);
        ends.ok_or_else(|| ArchiveError::NoCut(self.bucket().url().clone()))
    }

    pub(super) fn require(&self, number: u64) -> Result<Entry> {
        self.get(number)?.ok_or_else(|| self.missing(number))
    }

    /// Returns once no later entry can be of `time` or earlier. Fails if the index gets no entry for
    /// as long as `patience`, or if that time is further off.
    pub fn await_time(&self, time: WallTime, patience: Duration) -> Result<()> {
        let (mut last, mut grown_at) = (0, Instant::now());
        loop {
            let end = match self.end() {
                // The search that follows says what a damaged entry leaves in doubt.
                Err(ArchiveError::Damaged { .. }) => return Ok(()),
                end => end?,
            };
            if end.time >= time || matches!(end.body, Body::Promoted { .. }) {
                return Ok(());
            } else if std::mem::replace(&mut last, end.number) != end.number {
                grown_at = Instant::now();
            }
            if grown_at.elapsed() >= patience
                || UNIX_EPOCH + Duration::from_millis(time.0) > SystemTime::now() + patience
            {
                return Err(ArchiveError::TooNew { end: end.label() });
            }
            std::thread::sleep(POLL);
        }
    }

    /// The last cut at or before a time. After a setback the same times come again, and it is the
    /// latest stretch that has a cut near that time that counts, or else the nearest cut.
    pub(super) fn last_cut_by(
        &self,
        time: WallTime,
        numbers: &Range<u64>,
    ) -> Result<Option<Entry>> {
        let setbacks = self.setbacks()?.into_iter().filter(|it| numbers.contains(it));
        let (mut end, mut nearest) = (numbers.end, None::<Entry>);
        for start in setbacks.rev().chain([numbers.start]) {
            let cut = self.last_cut_where(&(start..end), |it| it.time <= time)?;
            if cut.as_ref().is_some_and(|it| time.0 - it.time.0 <= NEAR_MS) {
                return Ok(cut);
            }
            (end, nearest) = (start, cut.into_iter().chain(nearest).max_by_key(|it| it.time));
        }
        Ok(nearest)
    }

    /// The last cut at or before a time that is in no gap.
    pub(super) fn cut_at(&self, time: WallTime, numbers: &Range<u64>) -> Result<Entry> {
        let Some(cut) = self.last_cut_by(time, numbers)? else {
            return Err(self.too_old(numbers)?);
        };
        if cut.time < time && numbers.contains(&(cut.number + 1)) {
            let next =
                self.require(cut.number + 1).map_err(|why| self.unsure(&cut, why, numbers))?;
            if let Body::Gap { why } = next.body {
                return Err(self.gap(&cut, why, numbers.end)?);
            }
        }
        Ok(cut)
    }

    /// The last cut whose number is no higher.
    pub(super) fn cut_up_to(&self, number: u64, numbers: &Range<u64>) -> Result<Entry> {
        for number in (numbers.start..=number).rev() {
            match self.require(number) {
                Ok(entry) if entry.cut().is_some() => return Ok(entry),
                Ok(_) => {}
                Err(why) => {
                    let before = self.last_cut_where(&(numbers.start..number), |_| true)?;
                    return Err(match before {
                        Some(before) => self.unsure(&before, why, numbers),
                        None => why,
                    });
                }
            }
        }
        Err(ArchiveError::NoCut(self.bucket().url().clone()))
    }

    /// The first cut whose data has not been pruned.
    pub(super) fn oldest_cut(&self, numbers: &Range<u64>) -> Result<Option<Entry>> {
        let is_pruned =
            |entry: &Entry| entry.cut().is_some_and(|it| it.since.max(1) < numbers.start);
        let pruned = self.last_cut_where(numbers, is_pruned)?;
        self.first_cut_in(pruned.map_or(numbers.start, |it| it.number + 1)..numbers.end)
    }

    pub(super) fn too_old(&self, numbers: &Range<u64>) -> Result<ArchiveError> {
        Ok(match self.oldest_cut(numbers)? {
            Some(oldest) => ArchiveError::TooOld { oldest: oldest.label() },
            None if numbers.start > 1 => self.missing(numbers.start - 1),
            None => ArchiveError::NoCut(self.bucket().url().clone()),
        })
    }

    /// For the gap that follows the cut `before`.
    pub(super) fn gap(&self, before: &Entry, why: String, end: u64) -> Result<ArchiveError> {
        let after = self.first_cut_in(before.number + 1..end)?.map(|it| it.label());
        Ok(ArchiveError::Gap { why, before: before.label(), after })
    }

    /// What follows the cut `before` cannot be read, which leaves a gap too.
    fn unsure(&self, before: &Entry, why: ArchiveError, numbers: &Range<u64>) -> ArchiveError {
        match why {
            ArchiveError::Store { .. } => why,
            _ => self.gap(before, why.to_string(), numbers.end).unwrap_or(why),
        }
    }

    /// `holds` must be true of the cuts up to some number, and false after it.
    pub(super) fn last_cut_where(
        &self,
        numbers: &Range<u64>,
        holds: impl Fn(&Entry) -> bool,
    ) -> Result<Option<Entry>> {
        let (Range { mut start, mut end }, mut found) = (numbers.clone(), None);
        while start < end {
            let middle = start.midpoint(end);
            match self.first_cut_in(middle..end)?.filter(&holds) {
                Some(cut) => start = found.insert(cut).number + 1,
                None => end = middle,
            }
        }
        Ok(found)
    }

    fn first_cut_in(&self, Range { mut start, end }: Range<u64>) -> Result<Option<Entry>> {
        while start < end {
            start = match self.get(start) {
                Ok(Some(entry)) if entry.cut().is_some() => return Ok(Some(entry)),
                Ok(Some(_)) | Err(ArchiveError::Damaged { .. }) => start + 1,
                Ok(None) => self.first_from(start + 1)?.unwrap_or(end),
                Err(error) => return Err(error),
            };
        }
        Ok(None)
    }
}
