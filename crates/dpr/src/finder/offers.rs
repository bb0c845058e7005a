//! Each shard's recorded stream, and what its [mirror](crate::mirror) has offered.
//!
//! A stream carries no dependencies, so an offer needs every other shard to reach its version. Once
//! the cut reaches it, it *stands*: it needs nothing, and meets every dependency on its shard. It does
//! so until another stream is recorded, since until then no session can go on from a later operation
//! that is not committed.

use std::collections::BTreeMap;

use crate::probe::planted;
use crate::{MirrorStream, Offer, ShardId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Offers {
    streams: BTreeMap<ShardId, MirrorStream>,
    taken: BTreeMap<ShardId, Offer>,
}

impl Offers {
    #[inline]
    pub fn get(&self, shard: ShardId) -> Option<&Offer> {
        self.taken.get(&shard)
    }

    pub fn iter(&self) -> impl Iterator<Item = (ShardId, Offer)> {
        self.taken.iter().map(|(&shard, &offer)| (shard, offer))
    }

    /// Returns false unless it is later than the one on record.
    pub fn record_stream(&mut self, shard: ShardId, stream: MirrorStream) -> bool {
        let is_later = self.streams.get(&shard) < Some(&stream);
        if is_later {
            self.streams.insert(shard, stream);
            if !planted("an offer outlives its stream") {
                self.taken.remove(&shard);
            }
        }
        is_later
    }

    pub fn take(&mut self, shard: ShardId, offer: Offer) -> bool {
        let is_recorded = self.streams.get(&shard).is_some_and(|&recorded| {
            let is_this_worldline = recorded.worldline == offer.stream.worldline;
            recorded == offer.stream
                || (is_this_worldline && planted("a replaced mirror's offer is taken"))
                || (!is_this_worldline && planted("offer into a later world-line"))
        });
        is_recorded && self.taken.insert(shard, offer).is_none()
    }

    /// The shard's epoch has ended.
    pub fn remove(&mut self, shard: ShardId) {
        self.streams.remove(&shard);
        if !planted("an offer outlives a move") {
            self.taken.remove(&shard);
        }
    }
}
