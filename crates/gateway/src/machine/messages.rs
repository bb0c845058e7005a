//! Gives a thread's subscribers what its client has heard.
//!
//! A burst, or one large message for many subscribers, is spread over turns, since the thread may be a worker's.

use std::ops::Bound;
use std::time::Duration;

use tidemark_client_core::{Core, Heard, Listener};
use tidemark_command::SubscriptionId;
use tidemark_dpr::{Time, long_turn};
use tidemark_proto::Delivery;

use super::Gateway;
use crate::thread::{ConnectionId, Tag};

/// The longest that a thread's first subscription holds back the gateway's `PUBLISH` commands.
const MAX_PUBLISH_DELAY: Duration = Duration::from_millis(50);
/// No further subscriber is served after this much work. The unit is about a nanosecond, or a byte copied.
const MAX_WORK_AT_ONCE: usize = 10_000_000;
/// What a message takes for each subscriber, besides its bytes.
const DELIVERY_WORK: usize = 64;
/// Messages cannot wait for room. A thread that is this far behind gives them up, with its subscribers.
const MAX_UNDELIVERED_BYTES: usize = 256 << 20;

/// A message that is being given out, topic by topic.
pub(super) struct FanOut {
    delivery: Delivery,
    topics_done: usize,
    /// The last subscription to the next topic that has had it.
    after: Bound<SubscriptionId>,
}

impl Gateway {
    #[inline]
    pub(super) fn take_messages(&mut self, core: &mut Core<Tag>) {
        if core.listener().first_refused().is_some() {
            self.end_refused_subscriptions(core.listener());
        }
        while let Some(id) = self.topics.poll_confirmed(core.listener()) {
            if self.slots[id.0].is_some() {
                self.wake(id);
            }
        }
        let mut work = 0;
        while work < MAX_WORK_AT_ONCE {
            if let Some(fan_out) = self.fan_out.take() {
                work += self.deliver(fan_out, MAX_WORK_AT_ONCE - work);
                continue;
            }
            match core.listener().poll_heard() {
                // A cluster client subscribes to expiries at every master.
                Some(Heard::Message(it))
                    if it.is_about_expiry
                        && self.home.as_ref().is_some_and(|home| !home.is_oldest) =>
                {
                    work += DELIVERY_WORK;
                }
                Some(Heard::Message(delivery)) => {
                    self.fan_out =
                        Some(FanOut { delivery, topics_done: 0, after: Bound::Unbounded });
                }
                Some(Heard::Gap) => self.end_all_subscribers(),
                None => break,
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

    /// Serves one topic's subscribers, as far as `max_work` goes. Returns the work that it took.
    fn deliver(&mut self, mut fan_out: FanOut, max_work: usize) -> usize {
        let FanOut { delivery, topics_done, after } = &mut fan_out;
        let Some((topic, newest)) = delivery.topics.get(*topics_done) else { return 0 };
        let each = DELIVERY_WORK + delivery.channel.len() + delivery.payload.len();
        let most = max_work.div_ceil(each);
        let served: Vec<_> = self.topics.subscribers(topic, *after, *newest).take(most).collect();
        long_turn::expect(each * served.len());
        for &(_, id) in &served {
            let holdings = self.holdings;
            if delivery.marks_loss {
                self.end_subscriber(id);
            } else if !self.slot(id).connection.conversation.deliver(topic, delivery, holdings) {
                let peer = self.connection(id).conversation.peer();
                tracing::warn!(%peer, "dropped a subscriber that does not read its messages");
                self.handle_reset(id);
            }
            self.wake(id);
            self.recount(id);
        }
        match served.get(most - 1) {
            Some(&(last, _)) => *after = Bound::Excluded(last),
            None => (*topics_done, *after) = (*topics_done + 1, Bound::Unbounded),
        }
        self.fan_out = Some(fan_out);
        each * served.len()
    }

    #[cold]
    fn end_refused_subscriptions(&mut self, listener: &mut Listener) {
        self.topics.announce_ended(listener);
        while let Some((refused, topic)) = listener.first_refused() {
            let owner = self.topics.subscribers(topic, Bound::Included(refused), refused).next();
            let (_, id) = owner.expect("a subscription that has not ended has a connection");
            let slot = self.slots[id.0].as_mut().expect("a subscriber is connected");
            slot.connection.conversation.refuse_subscription(&mut self.topics, id, refused);
            self.topics.announce_ended(listener);
            self.wake(id);
        }
    }

    #[cold]
    fn end_all_subscribers(&mut self) {
        self.topics.all_subscribers().into_iter().for_each(|id| self.end_subscriber(id));
    }

    #[cold]
    pub(super) fn end_subscriber(&mut self, id: ConnectionId) {
        let peer = self.connection(id).conversation.peer();
        tracing::info!(%peer, "disconnected a subscriber that may have missed a message");
        self.topics.remove_all(id);
        self.slot(id).connection.conversation.end_subscriber();
        self.wake(id);
    }
}
