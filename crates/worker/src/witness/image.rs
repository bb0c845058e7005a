//! A record's bytes as a file holds them, kept up to date at a cost that follows what has changed.
//!
//! They are the [`Kept`] and its checksum. Old entries come first, so one image begins with most of the
//! one before. But it opens with the number of entries, which nameless ones therefore round up.

use bytes::Bytes;
use serde::Serialize;
use tidemark_proto::Kept;
use xxhash_rust::xxh3::Xxh3;

const COUNT_STEP: usize = 100;

#[derive(Default)]
pub(super) struct Image {
    bytes: Vec<u8>,
    count: usize,
    /// Each with the offset at which it ends.
    entries: Vec<(String, Bytes, usize)>,
    /// The checksum's state after this many bytes.
    hashed: (usize, Xxh3),
}

impl Image {
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Makes it `record`, followed by `trailer`. Returns how many of its first bytes are as they were.
    pub fn update(&mut self, record: &Kept, trailer: &[u8]) -> usize {
        let count = record.entries.len().next_multiple_of(COUNT_STEP);
        if std::mem::replace(&mut self.count, count) != count {
            self.entries.clear();
        }
        // Values that have not been sent again share their memory.
        let same = self.entries.iter().zip(&record.entries).take_while(|(old, new)| {
            old.0 == new.0 && (std::ptr::eq(&*old.1, &*new.1) || old.1 == new.1)
        });
        self.entries.truncate(same.count());
        let same_bytes = self.entries.last().map_or(0, |&(.., end)| end);
        self.bytes.truncate(same_bytes);
        if same_bytes == 0 {
            self.push(&count);
        }
        for (name, value) in &record.entries[self.entries.len()..] {
            self.push(&(name, value));
            self.entries.push((name.clone(), value.clone(), self.bytes.len()));
        }
        (record.entries.len()..count).for_each(|_| self.push(&("", Bytes::new())));
        self.push(&(record.edition, record.revision));

        if self.hashed.0 > same_bytes {
            self.hashed = Default::default();
        }
        let (hashed_bytes, state) = &mut self.hashed;
        state.update(&self.bytes[std::mem::replace(hashed_bytes, same_bytes)..same_bytes]);
        let mut whole = state.clone();
        whole.update(&self.bytes[same_bytes..]);
        self.bytes.extend(whole.digest().to_le_bytes());
        self.bytes.extend(trailer);
        same_bytes
    }

    fn push(&mut self, value: &impl Serialize) {
        let bytes = std::mem::take(&mut self.bytes);
        self.bytes = postcard::to_extend(value, bytes).expect("a vector takes any write");
    }
}

/// The record that a file begins with, if it is intact, and what comes after it.
pub(super) fn split(bytes: &[u8]) -> Option<(Kept, &[u8])> {
    let (mut record, rest) = super::split::<Kept>(bytes)?;
    record.entries.retain(|(name, _)| !name.is_empty());
    Some((record, rest))
}
