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

impl Topic {
    /// Only a channel or a pattern that begins with this hears of expiries.
    pub const NOTIFICATION_PREFIX: &[u8] = b"__key";

    pub fn hears_expiries(&self) -> bool {
        self.kind != TopicKind::ShardChannel && self.name.starts_with(Topic::NOTIFICATION_PREFIX)
    }
}

/// One connection's subscription to one topic. A gateway thread numbers them in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SubscriptionId(pub u64);
