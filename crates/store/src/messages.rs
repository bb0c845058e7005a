//! Published messages, and who is subscribed to them.
//!
//! A message is not data, and is never logged. It stays with the undo of its version, so it is dropped
//! by a refusal or a rollback, and handed out at a commit.
//!
//! The expiry of a key is published too, as by a Redis with `notify-keyspace-events KEx`. Nobody has
//! turned that on, so only a subscription whose name begins with `__key` hears of it.
//! An expiry that is not published leaves a mark among the messages, in case such a subscriber exists
//! and the worker has yet to hear of it.
//!
//! A worker has one [`Audience`] for all of its shards, because a script on any shard may publish to any
//! channel. A *listener* is one thread of a gateway.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::{Arc, Mutex, MutexGuard};

use tidemark_command::glob::matches_within;
use tidemark_command::{Database, SubscriptionId, Topic, TopicKind};

use crate::limits::{Refusal, cost};

/// Counts the subscriptions that a worker has been told of. One gets only the messages that were
/// published at its own moment or later.
pub(crate) type Moment = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ListenerId {
    /// The same for all the threads of one gateway.
    pub process: u32,
    pub number: u64,
}

pub struct Message {
    pub channel: Topic,
    pub payload: Vec<u8>,
    moment: Moment,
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

type Listeners = BTreeMap<ListenerId, BTreeMap<SubscriptionId, Moment>>;

/// A topic, and who is subscribed to it.
type Match<'a> = (TopicKind, &'a [u8], &'a Listeners);

/// A handle. Only the worker's own thread uses it, so the lock is never contended.
#[derive(Clone, Default)]
pub struct Audience(Arc<Mutex<Subscriptions>>);

impl Audience {
    pub fn get(&self) -> MutexGuard<'_, Subscriptions> {
        self.0.lock().expect("no thread panics while it holds the subscriptions")
    }
}

#[derive(Default)]
pub struct Subscriptions {
    /// By kind, and then by name.
    topics: [BTreeMap<Vec<u8>, Listeners>; 3],
    moment: Moment,
    /// Set when something is published that has a subscriber.
    pub has_news: bool,
}

impl Subscriptions {
    /// One that `is_old` began before this worker knew its listener, and gets all that is not committed.
    pub fn add(&mut self, listener: ListenerId, id: SubscriptionId, topic: Topic, is_old: bool) {
        self.moment += 1;
        let listeners = self.topics[topic.kind as usize].entry(topic.name).or_default();
        listeners.entry(listener).or_default().insert(id, if is_old { 0 } else { self.moment });
    }

    pub fn remove(&mut self, listener: ListenerId, id: SubscriptionId, topic: &Topic) {
        let topics = &mut self.topics[topic.kind as usize];
        let Some(listeners) = topics.get_mut(&topic.name) else { return };
        listeners.entry(listener).or_default().remove(&id);
        listeners.retain(|_, subscriptions| !subscriptions.is_empty());
        if listeners.is_empty() {
            topics.remove(&topic.name);
        }
    }

    pub fn remove_listener(&mut self, listener: ListenerId) {
        for topics in &mut self.topics {
            topics.retain(|_, listeners| {
                listeners.remove(&listener);
                !listeners.is_empty()
            });
        }
    }

    /// Each listener that is to get a message, with each of its topics that match, and the newest
    /// subscription to that topic which is to get it.
    pub fn recipients(
        &self,
        message: &Message,
    ) -> BTreeMap<ListenerId, Vec<(Topic, SubscriptionId)>> {
        let mut recipients = BTreeMap::<_, Vec<_>>::new();
        let is_early = |since: &Moment| *since <= message.moment;
        // The publisher has paid for matching the patterns that are this early.
        let has_early =
            |listeners: &Listeners| listeners.values().flat_map(BTreeMap::values).any(is_early);
        let found = self.matching(message, has_early, |_| Ok(()));
        for (kind, name, listeners) in found.expect("nothing is refused") {
            for (&listener, subscriptions) in listeners {
                if let Some((&newest, _)) = subscriptions.iter().rfind(|(_, since)| is_early(since))
                {
                    let topic = Topic { kind, name: name.to_vec() };
                    recipients.entry(listener).or_default().push((topic, newest));
                }
            }
        }
        recipients
    }

    /// Stamps a message, and counts the subscriptions of one gateway, or of all, that are to get it.
    pub(crate) fn publish(
        &mut self,
        process: Option<u32>,
        message: &mut Message,
        charge: impl Fn(usize) -> Result<(), Refusal>,
    ) -> Result<usize, Refusal> {
        let found = self.matching(message, |_| true, &charge)?;
        let listeners = found.iter().flat_map(|&(.., listeners)| listeners);
        let bytes = message.channel.name.len() + message.payload.len();
        charge(listeners.clone().count() * (cost::VISIT + bytes))?;
        let count = listeners
            .filter(|(id, _)| process.is_none_or(|it| it == id.process))
            .map(|(_, it)| it.len())
            .sum();
        self.has_news |= !found.is_empty();
        message.moment = self.moment;
        Ok(count)
    }

    pub(crate) fn wants_notifications(&self) -> bool {
        self.notification_topics().next().is_some()
    }

    pub(crate) fn moment(&self) -> Moment {
        self.moment
    }

    fn notification_topics(&self) -> impl Iterator<Item = Match<'_>> {
        [TopicKind::Channel, TopicKind::Pattern].into_iter().flat_map(|kind| {
            let from_prefix = (Bound::Included(Topic::NOTIFICATION_PREFIX), Bound::Unbounded);
            let topics = self.topics[kind as usize].range::<[u8], _>(from_prefix);
            let topics =
                topics.take_while(|(name, _)| name.starts_with(Topic::NOTIFICATION_PREFIX));
            topics.map(move |(name, listeners)| (kind, &name[..], listeners))
        })
    }

    pub(crate) fn names(&self, kind: TopicKind) -> impl ExactSizeIterator<Item = &[u8]> {
        self.topics[kind as usize].keys().map(Vec::as_slice)
    }

    pub(crate) fn count(&self, kind: TopicKind, name: &[u8]) -> usize {
        self.topics[kind as usize].get(name).map_or(0, |it| it.values().map(BTreeMap::len).sum())
    }

    fn matching(
        &self,
        Message { channel, origin, .. }: &Message,
        is_wanted: impl Fn(&Listeners) -> bool,
        charge: impl Fn(usize) -> Result<(), Refusal>,
    ) -> Result<Vec<Match<'_>>, Refusal> {
        if *origin == Origin::UnpublishedExpiries {
            return Ok(self.notification_topics().collect());
        }
        let exact = self.topics[channel.kind as usize].get_key_value(&channel.name);
        let mut found = Vec::from_iter(exact.map(|(name, it)| (channel.kind, &name[..], it)));
        if channel.kind == TopicKind::Channel {
            for (pattern, listeners) in &self.topics[TopicKind::Pattern as usize] {
                charge(cost::VISIT)?;
                if is_wanted(listeners)
                    && (*origin == Origin::Client
                        || pattern.starts_with(Topic::NOTIFICATION_PREFIX))
                    && matches_within(pattern, &channel.name, |steps| {
                        charge(steps * cost::MATCH_STEP)
                    })?
                {
                    found.push((TopicKind::Pattern, pattern, listeners));
                }
            }
        }
        Ok(found)
    }
}
