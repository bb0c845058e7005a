//! The owner's end of a shard's stream: which sequence number a reply names, and when a session may
//! be told that it is mirrored.

use super::{MirrorStream, Part, Seq};
use crate::probe::planted;
use crate::{Edge, ShardId, Version};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Source {
    stream: MirrorStream,
    begins_after: Version,
    published: Seq,
    /// Whether an operation that depends on another shard has run since then.
    has_dependency: bool,
    /// `None` until the mirror has answered at all.
    acknowledged: Option<Seq>,
}

impl Source {
    /// A stream begins between two versions: `begins_after` is sealed, and no later one holds an
    /// operation. The stream before it must be sent nothing more.
    pub fn new(stream: MirrorStream, begins_after: Version) -> Source {
        let published = Seq::default();
        Source { stream, begins_after, published, has_dependency: false, acknowledged: None }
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

    /// Call it for each operation that `shard` runs, with the one that its request names.
    ///
    /// One that depends on another shard takes a new part, even if it only reads. An offer may have
    /// committed the published parts already, and no cut would then wait for what it depends on.
    #[inline]
    pub fn note_operation(&mut self, shard: ShardId, after: Option<Edge>) {
        self.has_dependency |=
            after.is_some_and(|it| it.shard != shard) && !planted("a read takes no new part");
    }

    /// For an operation that has just run in the `open` version. It is in the next part if the shard
    /// has changes or dependencies that are not published, whoever brought them, or if it is the
    /// version's first.
    #[inline]
    pub fn seq_of_reply(&self, open: Version, has_changes: bool) -> Seq {
        let Seq { version, part } = self.published;
        let is_new = has_changes | self.has_dependency;
        let part = if version < open { 1 } else { part.0 + u32::from(is_new) };
        Seq { version: open, part: Part(part) }
    }

    /// Counts the part of the `open` version that replies have named since the last, if there is one.
    /// The mirror counts records, so it must then be sent one, even an empty one.
    #[must_use]
    pub fn publish_part(&mut self, open: Version, has_changes: bool) -> bool {
        let named = self.seq_of_reply(open, has_changes);
        self.has_dependency = false;
        std::mem::replace(&mut self.published, named) != named
    }

    pub fn publish_seal(&mut self, sealed: Version) {
        (self.published, self.has_dependency) = (Seq::whole(sealed), false);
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
