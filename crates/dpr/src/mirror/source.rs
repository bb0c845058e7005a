//! The owner's end of a shard's stream: which sequence number a reply names, and when a session may
//! be told that it is mirrored.
//!
//! An offer commits every operation that names a part which the mirror has. So **a part's number names
//! one set of operations for ever, and that set is closed once the part is published:**
//!
//! 1. A stream begins only between two versions, so no two streams number parts of the same one.
//! 2. Every operation, even a read, is in a part that is not published yet.
//!
//! Only [`Source`] numbers parts, and it asserts both in release builds.

use super::{MirrorStream, Part, Seq};
use crate::probe::planted;
use crate::{Version, Versions};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Source {
    stream: MirrorStream,
    begins_after: Version,
    published: Seq,
    /// Whether an operation has run since then.
    has_operation: bool,
    /// `None` until the mirror has answered at all.
    acknowledged: Option<Seq>,
}

impl Source {
    /// The open version must be empty, and the stream before this one must be sent nothing more.
    pub fn new<U>(stream: MirrorStream, versions: &Versions<U>) -> Source {
        let mut begins_after = versions.newest_used();
        if planted("a stream begins inside a version") {
            begins_after = begins_after.min(Version(versions.open().0 - 1));
        } else {
            assert!(!versions.is_used(), "a stream must not begin inside a version");
        }
        let published = Seq::default();
        Source { stream, begins_after, published, has_operation: false, acknowledged: None }
    }

    pub fn stream(&self) -> MirrorStream {
        self.stream
    }

    /// The leader may record the stream once this version is committed.
    pub fn begins_after(&self) -> Version {
        self.begins_after
    }

    /// The end of the stream so far.
    pub fn published(&self) -> Seq {
        self.published
    }

    /// Call it for each operation that the shard runs. A read takes a new part too, since an offer may have
    /// committed the published ones. No cut would then wait for what the read depends on, and a read
    /// of data that another owner has since changed would be committed before it ran.
    #[inline]
    pub fn note_operation(&mut self) {
        self.has_operation |= !planted("a read takes no new part");
    }

    /// Call it as an operation is answered.
    #[inline]
    pub fn assert_noted(&self) {
        let is_noted = self.has_operation || planted("a read takes no new part");
        assert!(is_noted, "a reply must not name a part that the mirror has been sent");
    }

    /// The part that holds all that has happened in the `open` version. It is the next one if the shard
    /// has changes or operations that are not published, or if it is the version's first.
    #[inline]
    pub fn seq_of_reply(&self, open: Version, has_changes: bool) -> Seq {
        let Seq { version, part } = self.published;
        let is_new = has_changes | self.has_operation;
        let part = if version < open { 1 } else { part.0 + u32::from(is_new) };
        Seq { version: open, part: Part(part) }
    }

    /// Counts the part of the `open` version that replies have named since the last, if there is one.
    /// The mirror counts records, so it must then be sent one, even an empty one.
    #[must_use]
    #[inline]
    pub fn publish_part(&mut self, open: Version, has_changes: bool) -> bool {
        self.publish(self.seq_of_reply(open, has_changes))
    }

    pub fn publish_seal(&mut self, sealed: Version) {
        self.publish(Seq::whole(sealed));
    }

    /// Returns whether that is more than before.
    #[inline]
    fn publish(&mut self, through: Seq) -> bool {
        assert!(through >= self.published, "a part's number must not be used again");
        self.has_operation = false;
        std::mem::replace(&mut self.published, through) != through
    }

    /// What an earlier stream's mirror says is ignored.
    pub fn handle_ack(&mut self, stream: MirrorStream, through: Seq) {
        if stream == self.stream {
            self.acknowledged = self.acknowledged.max(Some(through));
        }
    }

    /// How far sessions may be told that the shard is mirrored, given the stream on `record`. Until
    /// that is this one, a leader may take an offer from the one before, which lacks all of this.
    pub fn mirrored(&self, record: Option<MirrorStream>) -> Option<Seq> {
        let is_recorded = record == Some(self.stream);
        self.acknowledged
            .filter(|_| is_recorded || planted("acknowledge before the stream is recorded"))
    }
}
