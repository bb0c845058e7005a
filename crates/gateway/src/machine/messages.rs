//! Gives a thread's subscribers what its client has heard.
//!
//! A burst for many subscribers is spread over turns, since the thread may be a worker's.

use std::time::Duration;

use tidemark_client_core::{Core, Heard};
use tidemark_dpr::{Time, long_turn};
use tidemark_proto::Delivery;

use super::{ConnectionId, Gateway};
use crate::Tag;

/// The longest that a thread's first subscription holds back the gateway's `PUBLISH` commands.
const MAX_PUBLISH_DELAY: Duration = Duration::from_millis(50);
/// No further message is begun after this much work. The unit is about a nanosecond, or a byte copied.
const MAX_WORK_AT_ONCE: usize = 10_000_000;
/// What a message takes for each subscriber, besides its bytes.
const DELIVERY_WORK: usize = 64;
/// Messages cannot wait for room. A thread that is this far behind gives them up, with its subscribers.
const MAX_UNDELIVERED_BYTES: usize = 256 << 20;

impl Gateway {
    #[inline]
    pub(super) fn take_messages(&mut self, core: &mut Core<Tag>) {
        while let Some(id) = self.topics.poll_confirmed(core.listener()) {
            if self.slots[id.0].is_some() {
                self.wake(id);
            }
        }
        let mut work = 0;
        while work < MAX_WORK_AT_ONCE
            && let Some(heard) = core.listener().poll_heard()
        {
            match heard {
                Heard::Message(delivery) => work += self.deliver(&delivery),
                Heard::Gap => self.end_all_subscribers(),
            }
        }
        self.has_messages_left = work >= MAX_WORK_AT_ONCE;
        if core.listener().heard_bytes() > MAX_UNDELIVERED_BYTES {
            while core.listener().poll_heard().is_some() {}
            self.end_all_subscribers();
        }
    }

    /// Tells the workers what this turn has changed.
    #[inline]
    pub(super) fn send_subscriptions(&mut self, now: Time, core: &mut Core<Tag>) {
        self.topics.announce_ended(core.listener());
        core.tick_listener(now);
        self.take_messages(core);
        let until = core.listener().starting_since().map(|since| since + MAX_PUBLISH_DELAY);
        self.starting_until = until.filter(|&until| now < until);
        self.starting.set(&self.shared.starting_listeners, self.starting_until.iter().count());
    }

    /// Returns the work that it took.
    fn deliver(&mut self, delivery: &Delivery) -> usize {
        let (each, mut work) = (DELIVERY_WORK + delivery.channel.len() + delivery.payload.len(), 0);
        for (topic, newest) in &delivery.topics {
            let subscribers = self.topics.subscribers(topic, *newest);
            long_turn::expect(each * subscribers.len());
            work += each * subscribers.len();
            for id in subscribers {
                let holdings = self.holdings;
                if delivery.marks_loss {
                    self.end_subscriber(id);
                } else if !self.slot(id).connection.deliver(topic, delivery, holdings) {
                    let peer = self.connection(id).peer();
                    tracing::warn!(%peer, "dropped a subscriber that does not read its messages");
                    self.handle_reset(id);
                }
                self.wake(id);
                self.recount(id);
            }
        }
        work
    }

    #[cold]
    fn end_all_subscribers(&mut self) {
        self.topics.all_subscribers().into_iter().for_each(|id| self.end_subscriber(id));
    }

    #[cold]
    fn end_subscriber(&mut self, id: ConnectionId) {
        let peer = self.connection(id).peer();
        tracing::info!(%peer, "disconnected a subscriber that may have missed a message");
        self.topics.remove_all(id);
        self.slot(id).connection.end_subscriber();
        self.wake(id);
    }
}
