//! The index: numbered [`Entry`]s, each an object that is written only if absent.
//!
//! They lie a thousand to a folder, so either end of a day's entries is found in two requests.

use std::ops::Range;

use bytes::Bytes;

use crate::error::Result;
use crate::{ArchiveError, Bucket, Entry, Flaw};

const FOLDER: &str = "index";
/// Has an empty object for each entry at which a leader's clock was found to have been put back.
const SETBACKS: &str = "setbacks";
/// Holds the id of the cluster whose archive this is. Nodes upload only where they find it, so a
/// directory that is not shared, or not mounted, is noticed.
pub(crate) const CLAIM: &str = "cluster";
const ENTRIES_PER_FOLDER: u64 = 1000;

#[derive(Clone)]
pub struct Index {
    bucket: Bucket,
}

fn name(number: u64) -> String {
    format!("{FOLDER}/{:09}/{number:012}", number / ENTRIES_PER_FOLDER)
}

fn setback_name(number: u64) -> String {
    format!("{SETBACKS}/{number:012}")
}

fn number_in(name: &str) -> Option<u64> {
    name.rsplit('/').next()?.parse().ok()
}

impl Index {
    pub fn new(bucket: Bucket) -> Index {
        Index { bucket }
    }

    pub fn bucket(&self) -> &Bucket {
        &self.bucket
    }

    /// Says whether the index has this very entry now. If not, another has its number.
    pub fn append(&self, entry: &Entry) -> Result<bool> {
        self.require_appends(entry.number.saturating_sub(1))?;
        self.bucket.put_new(&name(entry.number), entry.encode())
    }

    /// Fails unless this process could append after `last`, and only one writer would get that number.
    pub fn require_appends(&self, last: u64) -> Result<()> {
        self.bucket.require_conditional_writes(&[&name(last), CLAIM])
    }

    /// Call it before appending an entry whose time is earlier than that of the one before.
    pub(crate) fn note_setback(&self, number: u64) -> Result<()> {
        self.bucket.put(&setback_name(number), Bytes::new())
    }

    /// The numbers at which times may go back, in order.
    pub(crate) fn setbacks(&self) -> Result<Vec<u64>> {
        let names = self.bucket.list(SETBACKS)?.into_iter().map(|it| it.name);
        Ok(names
            .filter_map(|it| number_in(&it).filter(|&number| setback_name(number) == it))
            .collect())
    }

    pub fn get(&self, number: u64) -> Result<Option<Entry>> {
        self.bucket.get(&name(number))?.map(|bytes| self.decode(number, &bytes)).transpose()
    }

    /// Reads several at once, and gives them in order. One that is absent is an error.
    pub fn read(&self, numbers: Range<u64>) -> impl Iterator<Item = Result<Entry>> {
        let found = self.bucket.get_many(numbers.clone().map(|number| (name(number), None)));
        numbers.zip(found).map(|(number, bytes)| {
            self.decode(number, &bytes?.ok_or_else(|| self.missing(number))?)
        })
    }

    /// The lowest number in use.
    pub fn first(&self) -> Result<Option<u64>> {
        self.first_from(0)
    }

    /// The lowest number in use that is no lower than `least`.
    pub fn first_from(&self, least: u64) -> Result<Option<u64>> {
        let may_have = |it: &String| number_in(it) >= Some(least / ENTRIES_PER_FOLDER);
        for folder in self.bucket.folders(FOLDER)?.into_iter().filter(may_have) {
            if let Some(number) = self.numbers_in(&folder)?.find(|&it| it >= least) {
                return Ok(Some(number));
            }
        }
        Ok(None)
    }

    /// The highest number in use.
    pub fn last(&self) -> Result<Option<u64>> {
        for folder in self.bucket.folders(FOLDER)?.iter().rev() {
            if let Some(number) = self.numbers_in(folder)?.last() {
                return Ok(Some(number));
            }
        }
        Ok(None)
    }

    pub fn delete(&self, numbers: Range<u64>) -> Result<()> {
        let setbacks = self.setbacks()?.into_iter().filter(|it| numbers.contains(it));
        self.bucket.delete(numbers.clone().map(name))?;
        self.bucket.delete(setbacks.map(setback_name))
    }

    pub(crate) fn missing(&self, number: u64) -> ArchiveError {
        ArchiveError::Missing { place: self.bucket.place(&name(number)) }
    }

    pub(crate) fn damaged(&self, number: u64, flaw: Flaw) -> ArchiveError {
        ArchiveError::Damaged { place: self.bucket.place(&name(number)), flaw }
    }

    fn numbers_in(&self, folder: &str) -> Result<impl Iterator<Item = u64> + use<>> {
        let names = self.bucket.list(folder)?.into_iter().map(|it| it.name);
        Ok(names.filter_map(|it| number_in(&it).filter(|&number| name(number) == it)))
    }

    fn decode(&self, number: u64, bytes: &Bytes) -> Result<Entry> {
        match Entry::decode(bytes) {
            Ok(entry) if entry.number == number => Ok(entry),
            Ok(_) => Err(self.damaged(number, Flaw::Inconsistent)),
            Err(flaw) => Err(self.damaged(number, flaw)),
        }
    }
}
