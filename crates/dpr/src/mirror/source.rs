//! The owner's end of a shard's stream: which sequence number a reply names, and when a session may
//! be told that it is mirrored.

use super::{MirrorStream, Part, Seq};
use crate::Version;
use crate::probe::planted;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Source {
    stream: MirrorStream,
    begins_after: Version,
    published: Seq,
    /// `None` until the mirror has answered at all.
    acknowledged: Option<Seq>,
}

impl Source {
    /// A stream begins between two versions: `begins_after` is sealed, and no later one holds an
    /// operation. The stream before it must be sent nothing more.
    pub fn new(stream: MirrorStream, begins_after: Version) -> Source {
        Source { stream, begins_after, published: Seq::default(), acknowledged: None }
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

    /// For an operation that has just run in the `open` version. It is in the next part if the shard
    /// has changes that are not published, whoever made them, or if it is the version's first.
    #[inline]
    pub fn seq_of_reply(&self, open: Version, has_changes: bool) -> Seq {
        let Seq { version, part } = self.published;
        let part = if version < open { 1 } else { part.0 + u32::from(has_changes) };
        Seq { version: open, part: Part(part) }
    }

    /// Counts one more part of the `open` version, which has all that ran since the last.
    pub fn publish_part(&mut self, open: Version) {
        self.published = self.seq_of_reply(open, true);
    }

    pub fn publish_seal(&mut self, sealed: Version) {
        self.published = Seq::whole(sealed);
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
