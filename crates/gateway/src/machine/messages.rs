//! Gives a thread's subscribers what its client has heard.

use std::time::Duration;

use tidemark_client_core::{Core, Heard};
use tidemark_dpr::Time;
use tidemark_proto::Delivery;

use super::{ConnectionId, Gateway};
use crate::Tag;

/// The longest that a thread's first subscription holds back the gateway's `PUBLISH` commands.
const MAX_PUBLISH_DELAY: Duration = Duration::from_millis(50);

impl Gateway {
    #[inline]
    pub(super) fn take_messages(&mut self, core: &mut Core<Tag>) {
        while let Some(id) = self.topics.poll_confirmed(core.listener()) {
            if self.slots[id.0].is_some() {
                self.wake(id);
            }
        }
        while let Some(heard) = core.listener().poll_heard() {
            match heard {
                Heard::Message(delivery) => self.deliver(&delivery),
                Heard::Gap => {
                    self.topics.all_subscribers().into_iter().for_each(|id| self.end_subscriber(id))
                }
            }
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

    fn deliver(&mut self, delivery: &Delivery) {
        for (topic, newest) in &delivery.topics {
            for id in self.topics.subscribers(topic, *newest) {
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
