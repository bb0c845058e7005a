//! What a subscriber listens to.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TopicKind {
    Channel,
    /// A glob over the names of channels.
    Pattern,
    /// For `SPUBLISH`. These have their own names, and no pattern matches them.
    ShardChannel,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Topic {
    pub kind: TopicKind,
    pub name: Vec<u8>,
}

/// One connection's subscription to one topic. A gateway thread numbers them in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SubscriptionId(pub u64);
