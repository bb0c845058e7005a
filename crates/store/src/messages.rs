//! Published messages, and who is subscribed to them.
//!
//! A message is not data, and is never logged. It stays with the undo of its version, so it is dropped
//! by a refusal or a rollback, and handed out at a commit.
//!
//! The expiry of a key is published too, as by a Redis with `notify-keyspace-events KEx`. Nobody has
//! turned that on, so only a subscription whose name begins with `__key` hears of it.
//! An expiry that is not published leaves a mark among the messages, in case such a subscriber exists
//! and the worker has yet to hear of it.

use tidemark_command::{Database, Topic, TopicKind};

/// Counts the subscriptions that a worker has been told of. One gets only the messages that were
/// published at its own moment or later.
pub(crate) type Moment = u64;

pub struct Message {
    pub channel: Topic,
    pub payload: Vec<u8>,
    pub(crate) moment: Moment,
    origin: Origin,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Origin {
    Client,
    Expiry,
    /// It stands for any number of them, and has no channel.
    UnpublishedExpiries,
}

impl Message {
    pub(crate) fn new(channel: Topic, payload: Vec<u8>) -> Message {
        Message { channel, payload, moment: 0, origin: Origin::Client }
    }

    pub(crate) fn of_expiry(database: Database, key: &[u8]) -> [Message; 2] {
        let on = |class: &str, subject: &[u8], payload: &[u8]| {
            let name = [format!("__key{class}@{database}__:").as_bytes(), subject].concat();
            let message = Message::new(Topic { kind: TopicKind::Channel, name }, payload.to_vec());
            Message { origin: Origin::Expiry, ..message }
        };
        [on("space", key, b"expired"), on("event", b"expired", key)]
    }

    pub(crate) fn of_unpublished_expiries(moment: Moment) -> Message {
        let empty = Message::new(Topic { kind: TopicKind::Channel, name: Vec::new() }, Vec::new());
        Message { origin: Origin::UnpublishedExpiries, moment, ..empty }
    }

    pub fn is_about_expiry(&self) -> bool {
        self.origin != Origin::Client
    }

    /// Whether its recipients are those who may have missed something.
    pub fn marks_loss(&self) -> bool {
        self.origin == Origin::UnpublishedExpiries
    }

    pub(crate) fn marks_loss_at(&self, moment: Moment) -> bool {
        self.marks_loss() && self.moment == moment
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        size_of::<Message>() + self.channel.name.len() + self.payload.len()
    }
}
