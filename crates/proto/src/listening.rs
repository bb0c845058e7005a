//! What a gateway thread that has subscribers and a worker say to each other, on a link of their own.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_command::{SubscriptionId, Topic};
use tidemark_dpr::ShardId;

/// Changes to the thread's subscriptions. The first on a link has them all.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Listen {
    pub added: Vec<(SubscriptionId, Topic)>,
    pub removed: Vec<(SubscriptionId, Topic)>,
    /// The subscriptions up to this one began without this worker, and get all that it has not committed.
    pub old: SubscriptionId,
}

/// Every message that a shard committed in one stretch of its log, and that has a subscriber on this
/// link. The ends are offsets in the log, so they mean the same to the shard's next owner.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Published {
    pub shard: ShardId,
    pub after: u64,
    pub through: u64,
    pub deliveries: Vec<Delivery>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    pub channel: Bytes,
    pub payload: Bytes,
    /// It has no channel or payload, and only says that these subscriptions may have missed something.
    pub marks_loss: bool,
    pub is_about_expiry: bool,
    /// Each topic that matches, with the newest subscription to it that began in time.
    pub topics: Vec<(Topic, SubscriptionId)>,
}

impl Delivery {
    pub fn bytes(&self) -> usize {
        let topics: usize = self.topics.iter().map(|(topic, _)| topic.name.len()).sum();
        size_of::<Delivery>() + self.channel.len() + self.payload.len() + topics
    }
}
