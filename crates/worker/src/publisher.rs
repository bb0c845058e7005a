//! Hands published messages to the gateways that have subscribers, once they are committed.
//!
//! Messages are only in memory, so a fault can lose some that are committed. A gateway must notice
//! that. So it is told of every stretch of each shard's log as it commits, with or without
//! messages, and looks for a gap. A shard that moves leaves no gap, since its next owner starts
//! where this one ends.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tidemark_dpr::probe::planted;
use tidemark_dpr::{ClientId, Time};
use tidemark_proto::{Delivery, Link, Listen, Published, WorkerToClient};
use tidemark_store::{Audience, ListenerId, Message};

use super::context::Context;
use super::memory::subscription_bounds;

/// A listener is cut off if it has not been heard from for this long, or since it was sent this much.
const MAX_SILENCE: Duration = Duration::from_secs(5);
const MAX_UNANSWERED_BYTES: usize = 128 << 20;

/// A shard's part.
#[derive(Default)]
pub(super) struct Outbox {
    /// The messages that may be sent, oldest first.
    pub messages: Vec<Message>,
    /// The end of the log when it was last announced, once it has been.
    announced: Option<u64>,
    /// No message has been committed since the log ended here.
    quiet_since: u64,
}

struct Listener {
    id: ListenerId,
    heard_at: Time,
    unanswered_bytes: usize,
}

#[derive(Default)]
pub(super) struct Publisher {
    listeners: BTreeMap<Link, Listener>,
    listeners_met: u64,
}

impl Publisher {
    pub fn handle_ping(&mut self, cx: &mut Context, now: Time, link: Link) {
        if let Some(listener) = self.listeners.get_mut(&link) {
            // One that has passed the bound has missed something, and must stay past it.
            if listener.unanswered_bytes <= MAX_UNANSWERED_BYTES {
                (listener.heard_at, listener.unanswered_bytes) = (now, 0);
            }
        }
        cx.links.send(link, &WorkerToClient::Pong);
    }

    pub fn handle_listen(
        &mut self,
        cx: &mut Context,
        now: Time,
        link: Link,
        client: ClientId,
        it: Listen,
    ) {
        let listener = self.listeners.entry(link).or_insert_with(|| {
            let outboxes = cx.shards.iter().map(|shard| (shard.id, &shard.outbox));
            let stretches = outboxes.filter_map(|(shard, outbox)| {
                let (after, through) = (outbox.quiet_since, outbox.announced?);
                Some(Published { shard, after, through, deliveries: Vec::new() })
            });
            cx.links.send(link, &WorkerToClient::Published(stretches.collect()));
            self.listeners_met += 1;
            let id = ListenerId { process: client.process(), number: self.listeners_met };
            Listener { id, heard_at: now, unanswered_bytes: 0 }
        });
        let (new_bytes, old_bytes) = subscription_bounds(cx);
        let (mut subscriptions, mut refused) = (cx.audience.get(), Vec::new());
        // Those that have ended make room first.
        it.removed.iter().for_each(|(id, topic)| subscriptions.remove(listener.id, *id, topic));
        let ended: BTreeSet<_> = it.removed.iter().map(|&(id, _)| id).collect();
        for (id, topic) in it.added.into_iter().filter(|(id, _)| !ended.contains(id)) {
            let max_bytes = if id <= it.old { old_bytes } else { new_bytes };
            let has_room = subscriptions.memory_bytes() + 2 * topic.name.len() <= max_bytes;
            if !(has_room && subscriptions.add(listener.id, id, topic, id <= it.old)) {
                refused.push(id);
            }
        }
        cx.links.send(link, &WorkerToClient::Listening(refused));
    }

    pub fn forget(&mut self, audience: &Audience, link: Link) {
        if let Some(listener) = self.listeners.remove(&link) {
            audience.get().remove_listener(listener.id);
        }
    }

    /// A link that must be closed.
    pub fn too_far_behind(&self, now: Time) -> Option<Link> {
        let is_behind = |it: &Listener| {
            now - it.heard_at > MAX_SILENCE || it.unanswered_bytes > MAX_UNANSWERED_BYTES
        };
        self.listeners.iter().find(|(_, listener)| is_behind(listener)).map(|(&link, _)| link)
    }

    /// Whether a message with a subscriber has been published since the last call.
    #[inline]
    pub fn take_news(&self, audience: &Audience) -> bool {
        !self.listeners.is_empty() && std::mem::take(&mut audience.get().has_news)
    }

    /// Sends what has been published, whether or not it is committed. Only a planted bug does that.
    pub fn send_early(&mut self, cx: &mut Context) {
        cx.shards.iter_mut().for_each(|shard| shard.release_messages());
        self.send(cx);
    }

    /// Call it whenever shards have committed something or been loaded.
    pub fn send(&mut self, cx: &mut Context) {
        let mut stretches = BTreeMap::<ListenerId, Vec<Published>>::new();
        let subscriptions = cx.audience.get();
        cx.shards.for_each_untouched(|shard| {
            let (through, outbox) = (shard.versions.committed_position().offset, &mut shard.outbox);
            let earlier = outbox.announced;
            // A dead worker's messages are not in its tail, so its last versions must stay a gap.
            let is_adopted = shard.adoption.is_some() && !planted("announce an adopted shard");
            if is_adopted || (earlier == Some(through) && outbox.messages.is_empty()) {
                return;
            }
            let after = earlier.map_or(through, |_| outbox.quiet_since);
            let has_messages = !outbox.messages.is_empty();
            (outbox.announced, outbox.quiet_since) =
                (Some(through), if has_messages { through } else { after });
            for listener in self.listeners.values() {
                let stretch = Published { shard: shard.id, after, through, deliveries: Vec::new() };
                stretches.entry(listener.id).or_default().push(stretch);
            }
            for message in std::mem::take(&mut outbox.messages) {
                let (recipients, marks_loss) =
                    (subscriptions.recipients(&message), message.marks_loss());
                let is_about_expiry = message.is_about_expiry();
                let [channel, payload] = [message.channel.name, message.payload].map(Bytes::from);
                for (listener, topics) in recipients {
                    let stretch = stretches.get_mut(&listener).and_then(|it| it.last_mut());
                    let (channel, payload) = (channel.clone(), payload.clone());
                    stretch.expect("it listens").deliveries.push(Delivery {
                        channel,
                        payload,
                        marks_loss,
                        is_about_expiry,
                        topics,
                    });
                }
            }
        });
        for (&link, listener) in &mut self.listeners {
            let Some(stretches) = stretches.remove(&listener.id) else { continue };
            let deliveries = stretches.iter().flat_map(|stretch| &stretch.deliveries);
            listener.unanswered_bytes += deliveries.map(Delivery::bytes).sum::<usize>();
            if listener.unanswered_bytes <= MAX_UNANSWERED_BYTES {
                cx.links.send(link, &WorkerToClient::Published(stretches));
            }
        }
    }
}
