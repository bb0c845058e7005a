//! The indexer's use of the store. These calls block.

use std::time::Duration;

use tidemark_dpr::ClusterId;

use crate::error::Result;
use crate::{ArchiveError, Body, Bucket, Entry, Index, ObjectId};

/// Holds the id of the cluster whose archive this is. Nodes upload only where they find it, so a
/// directory that is not shared, or not mounted, is noticed.
const CLAIM: &str = "cluster";
/// How far it looks behind a damaged entry for the last cut.
const MAX_LOOK_BACK: u64 = 16;

#[derive(Clone, Debug)]
pub enum Request {
    /// Reads the end of the index, and claims the URL if it is free.
    Open(ClusterId),
    Append(Entry),
    /// Deletes what no cut within `keep` of the entry numbered `newest` needs.
    Expire {
        cluster: ClusterId,
        newest: u64,
        keep: Duration,
    },
}

#[derive(Debug)]
pub enum Reply {
    Opened(std::result::Result<Found, String>),
    /// Whether the entry got its number.
    Appended(std::result::Result<bool, String>),
    /// `is_whole` is false if the oldest entry that the newest cut needs is gone.
    Expired {
        is_whole: bool,
    },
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
            Request::Open(id) => Reply::Opened(index.and_then(|it| open(&it, id)).map_err(words)),
            Request::Append(entry) => {
                Reply::Appended(index.and_then(|it| it.append(&entry)).map_err(words))
            }
            Request::Expire { cluster, newest, keep } => {
                let outcome = index.and_then(|it| expire(&it, cluster, newest, keep));
                let warn = |error: &_| tracing::warn!("cannot delete the archive's past: {error}");
                Reply::Expired { is_whole: outcome.inspect_err(warn).unwrap_or(true) }
            }
        }
    }
}

pub(super) fn is_claimed_by(bucket: &Bucket, cluster: ClusterId) -> Result<bool> {
    Ok(bucket.get(CLAIM)?.is_some_and(|it| it == cluster.to_string()))
}

fn claim(bucket: &Bucket, cluster: ClusterId) -> Result<bool> {
    Ok(is_claimed_by(bucket, cluster)? || bucket.put_new(CLAIM, cluster.to_string().into())?)
}

fn open(index: &Index, cluster: ClusterId) -> Result<Found> {
    let (last, mut entries) = (index.last()?.unwrap_or(0), Vec::new());
    for number in (last.saturating_sub(MAX_LOOK_BACK) + 1..=last).rev() {
        entries.extend(readable(index, number)?);
        if entries.last().is_some_and(|it| it.cut().is_some()) {
            break;
        }
    }
    let is_ours = |it: &Entry| it.cluster == cluster || matches!(it.body, Body::Promoted { .. });
    let is_ours = entries.iter().all(is_ours) && claim(index.bucket(), cluster)?;
    Ok(if is_ours { Found::Ours { last, entries } } else { Found::Foreign })
}

/// `None` if the entry is missing or damaged.
fn readable(index: &Index, number: u64) -> Result<Option<Entry>> {
    match index.get(number) {
        Err(ArchiveError::Damaged { .. }) => Ok(None),
        other => other,
    }
}

/// Entries go before the objects that they name. If it is interrupted, the next call does the rest.
fn expire(index: &Index, cluster: ClusterId, newest: u64, keep: Duration) -> Result<bool> {
    let Some(newest) = readable(index, newest)? else { return Ok(false) };
    let needed = readable(index, newest.cut().map_or(newest.number, |it| it.since))?;
    if !claim(index.bucket(), cluster)? || needed.is_none() {
        return Ok(false);
    }
    let first = index.first()?.unwrap_or(newest.number);
    let Some(since) = oldest_needed(index, first, &newest, keep)? else { return Ok(true) };
    index.delete(first..since)?;
    let oldest = readable(index, since)?;
    let Some(cut) = oldest.as_ref().and_then(Entry::cut) else { return Ok(true) };
    let is_old = |folder: &String| {
        let period = folder.rsplit('/').next().and_then(|it| it.parse::<u32>().ok());
        period.is_some_and(|it| it < cut.resume.oldest_period)
    };
    let bucket = index.bucket();
    for folder in bucket.folders(ObjectId::FOLDER)?.into_iter().filter(is_old) {
        bucket.delete(bucket.list(&folder)?.into_iter().map(|it| it.name))?;
    }
    Ok(true)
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
