//! The mirror's end of its streams: what it may acknowledge, and what it must offer.

use std::collections::BTreeMap;

use super::{MirrorStream, Seq};
use crate::probe::planted;
use crate::{Incarnation, ShardId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Received<T> {
    through: Seq,
    is_stopped: bool,
    contents: T,
}

/// The streams that one process receives. `T` is what it keeps of each.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Mirror<T> {
    process: Incarnation,
    streams: BTreeMap<(ShardId, MirrorStream), Received<T>>,
    /// Each shard's latest stream to have been dropped. That must not pass for one that never began.
    forgotten: BTreeMap<ShardId, MirrorStream>,
}

impl<T: Default> Mirror<T> {
    pub fn new(process: Incarnation) -> Mirror<T> {
        Mirror { process, streams: BTreeMap::new(), forgotten: BTreeMap::new() }
    }

    /// Takes the piece of a stream that follows `after`, which for the first is the default. If this
    /// gives the contents, the caller must add the piece to them, and may then acknowledge `through`.
    /// Otherwise the stream can go no further.
    pub fn receive(
        &mut self,
        shard: ShardId,
        stream: MirrorStream,
        after: Seq,
        through: Seq,
    ) -> Option<&mut T> {
        let received = self.open(shard, stream)?;
        let is_next = received.through == after || planted("offer across a gap");
        let is_open = !received.is_stopped || planted("acknowledge after the offer");
        (is_next && is_open).then(|| {
            received.through = through;
            &mut received.contents
        })
    }

    /// Ends a stream for good, even one that has not begun, and gives what is to be offered. That is
    /// the same however often it is asked for.
    pub fn stop(&mut self, shard: ShardId, stream: MirrorStream) -> Option<(Seq, &mut T)> {
        let received = self.open(shard, stream)?;
        received.is_stopped = true;
        if planted("the mirror seals as a successor does") {
            received.through = Seq::whole(received.through.version);
        }
        Some((received.through, &mut received.contents))
    }

    pub fn contents_mut(&mut self, shard: ShardId, stream: MirrorStream) -> Option<&mut T> {
        self.streams.get_mut(&(shard, stream)).map(|received| &mut received.contents)
    }

    /// Each stream, with how far it has got.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = ((ShardId, MirrorStream), Seq, &mut T)> {
        self.streams.iter_mut().map(|(&name, it)| (name, it.through, &mut it.contents))
    }

    /// Drops the streams that no leader will ever take an offer from.
    pub fn forget(&mut self, is_over: impl Fn(ShardId, MirrorStream) -> bool) {
        self.streams.retain(|&(shard, stream), _| {
            if !is_over(shard, stream) {
                return true;
            }
            let latest = self.forgotten.entry(shard).or_insert(stream);
            *latest = stream.max(*latest);
            false
        });
    }

    /// An earlier process may have acknowledged any amount of a stream in its name.
    fn open(&mut self, shard: ShardId, stream: MirrorStream) -> Option<&mut Received<T>> {
        let is_own = stream.mirror == self.process || planted("a restarted mirror carries on");
        let is_forgotten = self.forgotten.get(&shard) >= Some(&stream);
        (is_own && !is_forgotten).then(|| self.streams.entry((shard, stream)).or_default())
    }
}
