//! The indexer's use of the store. These calls block.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_dpr::{ClusterId, WallTime};

use crate::error::Result;
use crate::{ArchiveError, ArchivedCut, Body, Bucket, Entry, Index, ObjectId};

/// Holds the id of the cluster whose archive this is. Nodes upload only where they find it, so a
/// directory that is not shared, or not mounted, is noticed.
const CLAIM: &str = "cluster";
/// How far it looks behind a damaged entry for the last cut.
const MAX_LOOK_BACK: u64 = 16;
/// In each period. Those that a restore needs are then all checked within an hour.
const CHECKED_ENTRIES: u64 = 600;

#[derive(Clone, Debug)]
pub enum Request {
    /// Reads the end of the index, and claims the URL if it is free and the cluster never has. One that
    /// is free again is more likely a directory that is not mounted.
    Open { cluster: ClusterId, was_claimed: bool },
    /// With the time of the entry that it follows, unless it may follow any.
    Append(Entry, Option<WallTime>),
    /// Asks whether another has taken this number, while there is nothing to append.
    Look(u64),
    /// Deletes what no cut within `keep` of the entry numbered `newest` needs. First it checks that
    /// some of what that one needs is still there, going on from the entry `unchecked`.
    Expire { newest: u64, unchecked: u64, keep: Duration },
}

#[derive(Debug)]
pub enum Reply {
    Opened(std::result::Result<Found, String>),
    /// Whether the entry got its number.
    Appended(std::result::Result<bool, String>),
    Looked(std::result::Result<bool, String>),
    /// Where the next check is to go on, or `None` if something that is needed is gone.
    Expired(Option<u64>),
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
            Request::Open { cluster, was_claimed } => {
                Reply::Opened(index.and_then(|it| open(&it, cluster, was_claimed)).map_err(words))
            }
            Request::Append(entry, after) => {
                Reply::Appended(index.and_then(|it| append(&it, &entry, after)).map_err(words))
            }
            Request::Look(number) => {
                let is_taken = |it: Index| Ok(readable(&it, number)?.is_some());
                Reply::Looked(index.and_then(is_taken).map_err(words))
            }
            Request::Expire { newest, unchecked, keep } => {
                let outcome = index.and_then(|index| {
                    require_claim(index.bucket())?;
                    let Some(newest) = readable(&index, newest)? else { return Ok(None) };
                    let next = check(&index, &newest, unchecked)?;
                    next.map_or(Ok(()), |_| expire(&index, &newest, keep)).map(|()| next)
                });
                let warn = |error: &_| tracing::warn!("cannot delete the archive's past: {error}");
                Reply::Expired(outcome.inspect_err(warn).unwrap_or(Some(unchecked)))
            }
        }
    }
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
fn append(index: &Index, entry: &Entry, after: Option<WallTime>) -> Result<bool> {
    require_claim(index.bucket())?;
    let is_expected = |it: Entry| {
        (it.cluster, Some(it.time)) == (entry.cluster, after)
            && !matches!(it.body, Body::Promoted { .. })
    };
    let follows = after.is_none() || readable(index, entry.number - 1)?.is_some_and(is_expected);
    Ok(follows && index.append(entry)?)
}

fn open(index: &Index, cluster: ClusterId, was_claimed: bool) -> Result<Found> {
    if was_claimed {
        require_claim(index.bucket())?;
    }
    let (last, mut entries) = (index.last()?.unwrap_or(0), Vec::new());
    for number in (last.saturating_sub(MAX_LOOK_BACK) + 1..=last).rev() {
        entries.extend(readable(index, number)?);
        if entries.last().is_some_and(|it| it.cut().is_some()) {
            break;
        }
    }
    let is_ours = |it: &Entry| it.cluster == cluster || matches!(it.body, Body::Promoted { .. });
    let hold = if was_claimed { is_claimed_by } else { claim };
    let is_ours = entries.iter().all(is_ours) && hold(index.bucket(), cluster)?;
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
fn expire(index: &Index, newest: &Entry, keep: Duration) -> Result<()> {
    let first = index.first()?.unwrap_or(newest.number);
    let Some(since) = oldest_needed(index, first, newest, keep)? else { return Ok(()) };
    index.delete(first..since)?;
    let oldest = readable(index, since)?;
    let Some(cut) = oldest.as_ref().and_then(Entry::cut) else { return Ok(()) };
    let is_old = |folder: &String| {
        let period = folder.rsplit('/').next().and_then(|it| it.parse::<u32>().ok());
        period.is_some_and(|it| it < cut.resume.oldest_period)
    };
    let bucket = index.bucket();
    for folder in bucket.folders(ObjectId::FOLDER)?.into_iter().filter(is_old) {
        bucket.delete(bucket.list(&folder)?.into_iter().map(|it| it.name))?;
    }
    Ok(())
}

/// The first entry that is needed by the last cut from `keep` before the newest, if there is one.
fn oldest_needed(index: &Index, first: u64, newest: &Entry, keep: Duration) -> Result<Option<u64>> {
    let horizon = newest.time.0.saturating_sub(keep.as_millis() as u64);
    // There is about one entry a second, so a clock that has jumped ahead cannot delete them all.
    let (mut low, mut high) = (first, newest.number.saturating_sub(keep.as_secs() / 2));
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
