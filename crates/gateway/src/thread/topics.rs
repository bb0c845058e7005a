//! Which of a gateway thread's connections are subscribed to what.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

use tidemark_client_core::Listener;
use tidemark_command::{SubscriptionId, Topic};

use super::tag::ConnectionId;
use crate::command::Refusal;

/// What one thread's subscriptions may take here. Workers bound those of the whole cluster.
const MAX_BYTES: usize = 64 << 20;
/// About what a subscription takes beside its name.
const SUBSCRIPTION_BYTES: usize = 256;

#[derive(Default)]
pub struct Topics {
    by_topic: BTreeMap<Topic, BTreeMap<SubscriptionId, ConnectionId>>,
    by_connection: BTreeMap<ConnectionId, BTreeMap<Topic, SubscriptionId>>,
    bytes: usize,
    /// The subscriptions that have ended, of which the workers have yet to be told.
    ended: Vec<SubscriptionId>,
    /// Connections whose replies wait until this change is confirmed, soonest first.
    unconfirmed: VecDeque<(SubscriptionId, ConnectionId)>,
}

impl Topics {
    pub fn check_room(&self, names: &[&[u8]]) -> Result<(), Refusal> {
        let more: usize = names.iter().map(|name| SUBSCRIPTION_BYTES + name.len()).sum();
        let has_room = self.bytes + more <= MAX_BYTES;
        if has_room {
            Ok(())
        } else {
            Err(Refusal::other("this gateway has too many subscriptions"))
        }
    }

    /// Returns whether the connection was not subscribed already.
    pub fn add(&mut self, connection: ConnectionId, topic: Topic, listener: &mut Listener) -> bool {
        let own = self.by_connection.entry(connection).or_default();
        if own.contains_key(&topic) {
            return false;
        }
        let id = listener.subscribe(topic.clone());
        self.bytes += SUBSCRIPTION_BYTES + topic.name.len();
        own.insert(topic.clone(), id);
        self.by_topic.entry(topic).or_default().insert(id, connection);
        true
    }

    /// Returns whether the connection was subscribed.
    pub fn remove(&mut self, connection: ConnectionId, topic: &Topic) -> bool {
        let Some(own) = self.by_connection.get_mut(&connection) else { return false };
        let Some(id) = own.remove(topic) else { return false };
        if own.is_empty() {
            self.by_connection.remove(&connection);
        }
        let others = self.by_topic.get_mut(topic).expect("the two maps agree");
        others.remove(&id);
        if others.is_empty() {
            self.by_topic.remove(topic);
        }
        self.bytes -= SUBSCRIPTION_BYTES + topic.name.len();
        self.ended.push(id);
        true
    }

    #[inline]
    pub fn remove_all(&mut self, connection: ConnectionId) {
        for topic in self.of(connection).cloned().collect::<Vec<_>>() {
            self.remove(connection, &topic);
        }
    }

    pub fn of(&self, connection: ConnectionId) -> impl Iterator<Item = &Topic> {
        self.by_connection.get(&connection).into_iter().flat_map(BTreeMap::keys)
    }

    /// The connection's subscriptions that began after this change.
    pub fn added_after(&self, connection: ConnectionId, change: SubscriptionId) -> Vec<Topic> {
        let own = self.by_connection.get(&connection).into_iter().flatten();
        own.filter(|&(_, &id)| id > change).map(|(topic, _)| topic.clone()).collect()
    }

    /// Those whose subscription is no newer than `newest`, and newer than `after`. The oldest is first.
    pub fn subscribers(
        &self,
        topic: &Topic,
        after: Bound<SubscriptionId>,
        newest: SubscriptionId,
    ) -> impl Iterator<Item = (SubscriptionId, ConnectionId)> {
        let all = self.by_topic.get(topic).into_iter();
        let chosen = all.flat_map(move |it| it.range((after, Bound::Included(newest))));
        chosen.map(|(&id, &connection)| (id, connection))
    }

    pub fn all(&self) -> impl Iterator<Item = (&Topic, ConnectionId)> {
        self.by_connection.iter().flat_map(|(&id, own)| own.keys().map(move |topic| (topic, id)))
    }

    pub fn all_subscribers(&self) -> Vec<ConnectionId> {
        self.by_connection.keys().copied().collect()
    }

    #[inline]
    pub fn has_ended(&self) -> bool {
        !self.ended.is_empty()
    }

    #[inline]
    pub fn announce_ended(&mut self, listener: &mut Listener) {
        self.ended.drain(..).for_each(|id| listener.unsubscribe(id));
    }

    /// Has the connection woken once all changes so far are confirmed, and returns the last.
    pub fn await_changes(
        &mut self,
        connection: ConnectionId,
        listener: &mut Listener,
    ) -> SubscriptionId {
        self.announce_ended(listener);
        self.unconfirmed.push_back((listener.changed(), connection));
        listener.changed()
    }

    /// The connection may have gone since.
    #[inline]
    pub fn poll_confirmed(&mut self, listener: &Listener) -> Option<ConnectionId> {
        self.unconfirmed.front().filter(|&&(change, _)| change <= listener.confirmed())?;
        self.unconfirmed.pop_front().map(|(_, connection)| connection)
    }
}
