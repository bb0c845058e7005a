//! Who is subscribed to which [messages](crate::messages).
//!
//! A worker has one [`Audience`] for all of its shards, because a script on any shard may publish to any
//! channel. A *listener* is one thread of a gateway. Every worker has all the cluster's subscriptions, so
//! it is here that they are bounded.

mod listeners;
mod patterns;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::{Arc, Mutex, MutexGuard};

use tidemark_command::glob::matches_within;
use tidemark_command::{SubscriptionId, Topic, TopicKind};

use self::listeners::{Listeners, Subscribed};
use self::patterns::{Weights, visit_candidates};
use crate::limits::{Refusal, cost};
use crate::messages::{Message, Moment};

/// What a topic takes beside its name and its listeners.
const TOPIC_BYTES: usize = 96;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ListenerId {
    /// The same for all the threads of one gateway.
    pub process: u32,
    pub number: u64,
}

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
    topics: [BTreeMap<Box<[u8]>, Listeners>; 3],
    weights: Weights,
    memory_bytes: usize,
    moment: Moment,
    /// Set when something is published that has a subscriber.
    pub has_news: bool,
}

impl Subscriptions {
    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// One that `is_old` began before this worker knew its listener, and gets all that is not committed.
    /// Returns false, and adds nothing, for a pattern that would cost publishers too much.
    pub fn add(
        &mut self,
        listener: ListenerId,
        id: SubscriptionId,
        topic: Topic,
        is_old: bool,
    ) -> bool {
        let topics = &mut self.topics[topic.kind as usize];
        if !topics.contains_key(&topic.name[..]) {
            if topic.kind == TopicKind::Pattern && !self.weights.add(&topic.name) {
                return false;
            }
            self.memory_bytes += topic_bytes(&topic);
        }
        self.moment += 1;
        let listeners = topics.entry(topic.name.into()).or_default();
        self.memory_bytes -= listeners.bytes_of(listener);
        listeners.add(listener, id, if is_old { 0 } else { self.moment });
        self.memory_bytes += listeners.bytes_of(listener);
        true
    }

    pub fn remove(&mut self, listener: ListenerId, id: SubscriptionId, topic: &Topic) {
        let topics = &mut self.topics[topic.kind as usize];
        let Some(listeners) = topics.get_mut(&topic.name[..]) else { return };
        self.memory_bytes -= listeners.bytes_of(listener);
        listeners.remove(listener, id);
        self.memory_bytes += listeners.bytes_of(listener);
        if listeners.iter().len() == 0 {
            topics.remove(&topic.name[..]);
            self.memory_bytes -= topic_bytes(topic);
            if topic.kind == TopicKind::Pattern {
                self.weights.remove(&topic.name);
            }
        }
    }

    pub fn remove_listener(&mut self, listener: ListenerId) {
        for kind in [TopicKind::Channel, TopicKind::Pattern, TopicKind::ShardChannel] {
            let all = self.topics[kind as usize].iter();
            let own =
                all.map(|(name, it)| (name, it.ids_of(listener))).filter(|it| !it.1.is_empty());
            let own: Vec<_> =
                own.map(|(name, ids)| (Topic { kind, name: name.to_vec() }, ids)).collect();
            for (topic, ids) in own {
                ids.into_iter().for_each(|id| self.remove(listener, id, &topic));
            }
        }
    }

    /// Each listener that is to get a message, with each of its topics that match, and the newest
    /// subscription to that topic which is to get it.
    pub fn recipients(
        &self,
        message: &Message,
    ) -> BTreeMap<ListenerId, Vec<(Topic, SubscriptionId)>> {
        let mut recipients = BTreeMap::<_, Vec<_>>::new();
        let newest = |it: &Subscribed| Some((it.listener, it.newest_at(message.moment)?));
        // The publisher has paid for matching the patterns that are this early.
        let has_early = |listeners: &Listeners| listeners.iter().find_map(newest).is_some();
        let found = self.matching(message, has_early, |_| Ok(()));
        for (kind, name, listeners) in found.expect("nothing is refused") {
            for (listener, newest) in listeners.iter().filter_map(newest) {
                let topic = Topic { kind, name: name.to_vec() };
                recipients.entry(listener).or_default().push((topic, newest));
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
        let (mut count, mut recipients) = (0, BTreeSet::new());
        for (_, name, listeners) in self.matching(message, |_| true, &charge)? {
            charge(listeners.iter().len() * (cost::VISIT + name.len()))?;
            recipients.extend(listeners.iter().map(|it| it.listener));
            let counted =
                listeners.iter().filter(|it| process.is_none_or(|own| own == it.listener.process));
            count += counted.map(Subscribed::count).sum::<usize>();
        }
        // A listener is sent one copy, however many of its topics match.
        charge(recipients.len() * (message.channel.name.len() + message.payload.len()))?;
        self.has_news |= !recipients.is_empty();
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
        self.topics[kind as usize].keys().map(|name| &name[..])
    }

    pub(crate) fn count(&self, kind: TopicKind, name: &[u8]) -> usize {
        self.topics[kind as usize].get(name).map_or(0, |it| it.iter().map(Subscribed::count).sum())
    }

    fn matching(
        &self,
        message: &Message,
        is_wanted: impl Fn(&Listeners) -> bool,
        charge: impl Fn(usize) -> Result<(), Refusal>,
    ) -> Result<Vec<Match<'_>>, Refusal> {
        if message.marks_loss() {
            return Ok(self.notification_topics().collect());
        }
        let &Topic { kind, name: ref channel } = &message.channel;
        let exact = self.topics[kind as usize].get_key_value(&channel[..]);
        let mut found = Vec::from_iter(exact.map(|(name, it)| (kind, &name[..], it)));
        if kind == TopicKind::Channel {
            let patterns = &self.topics[TopicKind::Pattern as usize];
            visit_candidates(patterns, channel, &charge, |pattern, listeners| {
                if is_wanted(listeners)
                    && (!message.is_about_expiry()
                        || pattern.starts_with(Topic::NOTIFICATION_PREFIX))
                    && matches_within(pattern, channel, |steps| charge(steps * cost::MATCH_STEP))?
                {
                    found.push((TopicKind::Pattern, pattern, listeners));
                }
                Ok(())
            })?;
        }
        Ok(found)
    }
}

/// A pattern's prefix is kept a second time, with its weight.
fn topic_bytes(topic: &Topic) -> usize {
    (TOPIC_BYTES + topic.name.len()) * if topic.kind == TopicKind::Pattern { 2 } else { 1 }
}
