//! The indexer's use of the store. These calls block.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_dpr::{ClusterId, WallTime};

use crate::error::Result;
use crate::index::CLAIM;
use crate::{ArchiveError, ArchivedCut, Body, Bucket, Entry, Index, ObjectId};

/// How far it looks behind a damaged entry for the last cut.
const MAX_LOOK_BACK: u64 = 16;
/// In each period. Those that a restore needs are then all checked within an hour.
const CHECKED_ENTRIES: u64 = 600;

#[derive(Clone, Debug)]
pub enum Request {
    /// Reads the end of the index, and claims the URL if it is free and the cluster never has. One that
    /// is free again is more likely a directory that is not mounted.
    /// A copy of a cluster has its original's id, so it takes only an empty index, or one that it has claimed.
    Open { cluster: ClusterId, was_claimed: bool, is_copy: bool },
    /// With the time of the entry that it follows, unless it may follow any.
    Append { entry: Entry, after: Option<WallTime>, is_setback: bool },
    /// Asks whether others have taken this number, and whether with a mark. It only reads.
    Look(u64),
    /// Deletes what no cut within `keep` of the entry numbered `newest` needs. First it checks that
    /// some of what that one needs is still there.
    Expire { newest: u64, keep: Duration, swept: Swept },
}

/// How far a leader's checks and deletions have got.
#[derive(Clone, Copy, Debug, Default)]
pub struct Swept {
    /// The next entry to check for lost objects.
    unchecked: u64,
    /// Earlier periods have been emptied. A bucket with versions lists them for ever.
    period: u32,
}

#[derive(Debug)]
pub enum Reply {
    Opened(std::result::Result<Found, String>),
    /// Whether the entry got its number.
    Appended(std::result::Result<bool, String>),
    Looked(u64, Seen),
    /// `None` if something that is needed is gone.
    Expired(Option<Swept>),
}

#[derive(Debug)]
pub enum Seen {
    /// Or it could not be read.
    Nothing,
    Entry,
    /// The mark of a standby of this cluster.
    Mark(ClusterId),
}

#[derive(Debug)]
pub enum Found {
    /// The highest number in use, or 0, and the readable entries from there back to the last cut.
    Ours {
        last: u64,
        entries: Vec<Entry>,
    },
    Foreign,
}

impl Request {
    /// `index` is an error if its store cannot even be opened.
    pub fn run(self, index: Result<Index>) -> Reply {
        let words = |error: ArchiveError| error.to_string();
        match self {
            Request::Open { cluster, was_claimed, is_copy } => Reply::Opened(
                index.and_then(|it| open(&it, cluster, was_claimed, is_copy)).map_err(words),
            ),
            Request::Append { entry, after, is_setback } => Reply::Appended(
                index.and_then(|it| append(&it, &entry, after, is_setback)).map_err(words),
            ),
            Request::Look(number) => Reply::Looked(
                number,
                index.and_then(|it| look(&it, number)).unwrap_or(Seen::Nothing),
            ),
            Request::Expire { newest, keep, swept } => {
                let outcome = index.and_then(|index| sweep(&index, newest, keep, swept));
                let warn = |error: &_| tracing::warn!("cannot delete the archive's past: {error}");
                Reply::Expired(outcome.inspect_err(warn).unwrap_or(Some(swept)))
            }
        }
    }
}

fn look(index: &Index, mut number: u64) -> Result<Seen> {
    let mut seen = Seen::Nothing;
    while let Some(entry) = readable(index, number)? {
        if let Body::Promoted { .. } = entry.body {
            return Ok(Seen::Mark(entry.cluster));
        }
        (seen, number) = (Seen::Entry, number + 1);
    }
    Ok(seen)
}

fn sweep(index: &Index, newest: u64, keep: Duration, swept: Swept) -> Result<Option<Swept>> {
    let Some(newest) = readable(index, newest)? else {
        return require_claim(index.bucket()).map(|()| None);
    };
    if !renew_claim(index.bucket(), newest.cluster)? {
        return Ok(Some(swept));
    }
    let Some(unchecked) = check(index, &newest, swept.unchecked)? else { return Ok(None) };
    Ok(Some(Swept { unchecked, period: expire(index, &newest, keep, swept.period)? }))
}

/// For an index that is this cluster's. A bucket's rule may delete whatever is old, so the claim stays
/// young, and is put back. Says whether it is no other cluster's.
fn renew_claim(bucket: &Bucket, cluster: ClusterId) -> Result<bool> {
    let is_own = bucket.get(CLAIM)?.is_none_or(|it| it == cluster.to_string());
    // A store that takes no writes must still be read and pruned, and the next append reports it.
    let _ = is_own.then(|| bucket.put(CLAIM, cluster.to_string().into()));
    Ok(is_own)
}

pub(super) fn is_claimed_by(bucket: &Bucket, cluster: ClusterId) -> Result<bool> {
    Ok(bucket.get(CLAIM)?.is_some_and(|it| it == cluster.to_string()))
}

/// A backup's files would be hidden by an index beside them.
fn claim(bucket: &Bucket, cluster: ClusterId) -> Result<bool> {
    let has_backup =
        || bucket.list("").map(|all| all.iter().any(|it| it.name.starts_with("shard-")));
    Ok(is_claimed_by(bucket, cluster)?
        || (!has_backup()? && bucket.put_new(CLAIM, cluster.to_string().into())?))
}

fn require_claim(bucket: &Bucket) -> Result<()> {
    let why = "the archive is gone; mount it again, or give `archive` a new URL".into();
    bucket.get(CLAIM)?.map(drop).ok_or(ArchiveError::Store { place: bucket.url().to_string(), why })
}

/// A free number is not enough, since the store may have been swapped for another. A mark or a hole
/// before that number would then go unseen.
fn append(index: &Index, entry: &Entry, after: Option<WallTime>, is_setback: bool) -> Result<bool> {
    let is_expected = |it: Entry| {
        (it.cluster, Some(it.time)) == (entry.cluster, after)
            && !matches!(it.body, Body::Promoted { .. })
    };
    if after.is_none() {
        require_claim(index.bucket())?;
    } else if !readable(index, entry.number - 1)?.is_some_and(is_expected) {
        return require_claim(index.bucket()).map(|()| false);
    }
    if is_setback {
        index.note_setback(entry.number)?;
    }
    index.append(entry)
}

fn open(index: &Index, cluster: ClusterId, was_claimed: bool, is_copy: bool) -> Result<Found> {
    let (last, mut entries) = (index.last()?.unwrap_or(0), Vec::new());
    for number in (last.saturating_sub(MAX_LOOK_BACK) + 1..=last).rev() {
        entries.extend(readable(index, number)?);
        if entries.last().is_some_and(|it| it.cut().is_some()) {
            break;
        }
    }
    let bucket = index.bucket();
    let is_ours = match (&entries[..], was_claimed) {
        (_, false) if is_copy && last > 0 => false,
        ([], false) => claim(bucket, cluster)?,
        ([], true) => require_claim(bucket).and_then(|()| is_claimed_by(bucket, cluster))?,
        (entries, _) => {
            entries.iter().all(|it| it.cluster == cluster)
                && (is_claimed_by(bucket, cluster)? || renew_claim(bucket, cluster)?)
        }
    };
    Ok(if is_ours { Found::Ours { last, entries } } else { Found::Foreign })
}

/// `None` if the entry is missing or damaged.
fn readable(index: &Index, number: u64) -> Result<Option<Entry>> {
    match index.get(number) {
        Err(ArchiveError::Damaged { .. }) => Ok(None),
        other => other,
    }
}

/// Looks for some of the entries that `newest` needs, and for the objects that they name. It reads
/// no object. Gives the number to go on from, or `None` if one is gone or cut short.
fn check(index: &Index, newest: &Entry, unchecked: u64) -> Result<Option<u64>> {
    let since = newest.cut().map_or(newest.number, |it| it.since).min(newest.number);
    let first = if (since..=newest.number).contains(&unchecked) { unchecked } else { since };
    let (end, mut sizes) = ((first + CHECKED_ENTRIES).min(newest.number + 1), BTreeMap::new());
    for entry in index.read(first..end) {
        let entry = match entry {
            Err(error @ ArchiveError::Store { .. }) => return Err(error),
            Err(_) => return Ok(None),
            Ok(entry) => entry,
        };
        for extent in entry.cut().into_iter().flat_map(ArchivedCut::extents) {
            let size: &mut u64 = sizes.entry(extent.object).or_default();
            *size = (extent.offset + extent.bytes).max(*size);
        }
    }
    for folder in BTreeSet::from_iter(sizes.keys().map(ObjectId::folder)) {
        for object in index.bucket().list(&folder)? {
            let is_whole = |id: &ObjectId| sizes.get(id).is_some_and(|&it| it <= object.bytes);
            if let Some(id) = ObjectId::parse(&object.name).filter(is_whole) {
                sizes.remove(&id);
            }
        }
    }
    Ok(sizes.is_empty().then_some(end))
}

/// Entries go before the objects that they name. If it is interrupted, the next call does the rest.
/// It begins at `period`, and gives the one that it has got to. Others may keep files under the same
/// URL, so it deletes only names that an archiver would give.
fn expire(index: &Index, newest: &Entry, keep: Duration, period: u32) -> Result<u32> {
    let first = index.first()?.unwrap_or(newest.number);
    let Some(since) = oldest_needed(index, first, newest, keep)? else { return Ok(period) };
    index.delete(first..since)?;
    let oldest = readable(index, since)?;
    let Some(cut) = oldest.as_ref().and_then(Entry::cut) else { return Ok(period) };
    let old = period..cut.resume.oldest_period;
    let is_old = |folder: &String| {
        folder.rsplit('/').next().and_then(|it| it.parse().ok()).is_some_and(|it| old.contains(&it))
    };
    let bucket = index.bucket();
    for folder in bucket.folders(ObjectId::FOLDER)?.into_iter().filter(is_old) {
        let names = bucket.list(&folder)?.into_iter().map(|it| it.name);
        bucket.delete(names.filter(|it| ObjectId::parse(it).is_some()))?;
    }
    Ok(old.end.max(period))
}

/// The first entry that is needed by the last cut from `keep` before the newest, if there is one.
fn oldest_needed(index: &Index, first: u64, newest: &Entry, keep: Duration) -> Result<Option<u64>> {
    let horizon = newest.time.0.saturating_sub(keep.as_millis() as u64);
    // There is about one entry a second, so a clock that has jumped ahead cannot delete them all.
    let (mut low, mut high) = (first, (newest.number + 1).saturating_sub(keep.as_secs() / 2));
    let mut since = None;
    while low < high {
        let middle = low + (high - low) / 2;
        match readable(index, middle)? {
            Some(entry) if entry.time.0 > horizon => high = middle,
            entry => {
                since = entry.as_ref().and_then(Entry::cut).map(|it| it.since).or(since);
                low = middle + 1;
            }
        }
    }
    Ok(since)
}
