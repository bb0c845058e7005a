//! A connection's part in publishing and subscribing.
//!
//! The replies to `SUBSCRIBE` and its relatives are held until the workers have confirmed the change. So
//! whatever is published after a client has read one is counted and delivered accordingly.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use tidemark_command::reply::Item;
use tidemark_command::{SHOWN_BYTES, SubscriptionId, Topic, TopicKind, shown};
use tidemark_dpr::Time;
use tidemark_proto::Delivery;

use super::dispatch::Step;
use super::{Conversation, Life};
use crate::command::{Keyword, NotStarted, Refusal, Start, Verb, Wait, Words};
use crate::resp::{Protocol, Writer};
use crate::thread::{ConnectionId, Holdings, Topics, Turn};

/// Further changes wait while this much is held.
const MAX_HELD_BYTES: usize = 64 << 10;

const NO_ROOM: &str = "the cluster has no room for this subscription; unsubscribe from others, raise \
    max-memory, or give each pattern its own prefix and few wildcards";

/// One connection's part.
#[derive(Default)]
pub struct Subscriber {
    /// By kind of topic.
    pub counts: [usize; 3],
    /// What is to be sent once this change is confirmed.
    held: Option<(SubscriptionId, Vec<u8>)>,
    /// If the last command that added to that subscribed, the change before it, and where its replies are.
    last_added: Option<(SubscriptionId, Range<usize>)>,
    /// When the last command that added to that was due.
    due: Time,
}

impl Subscriber {
    pub fn held_bytes(&self) -> usize {
        self.held.as_ref().map_or(0, |(_, bytes)| bytes.capacity())
    }

    /// Set while any reply must wait behind those that are held.
    #[inline]
    pub fn held_replies(&mut self) -> Option<&mut Vec<u8>> {
        Some(&mut self.held.as_mut()?.1)
    }

    #[inline]
    pub fn is_unconfirmed(&self) -> bool {
        self.held.is_some()
    }

    /// With no subscription left it can miss nothing, so its replies need not wait for a silent worker.
    #[inline]
    pub fn alarm(&self) -> Option<Time> {
        (self.held.is_some() && self.counts == [0; 3]).then_some(self.due)
    }

    /// As in Redis, channels and patterns are counted together.
    pub fn count(&self, kind: TopicKind) -> usize {
        let [channels, patterns, shard_channels] = self.counts;
        if kind == TopicKind::ShardChannel { shard_channels } else { channels + patterns }
    }
}

impl Conversation {
    /// Gives a step if a subscriber's command does not go the usual way, and has been answered.
    pub fn as_subscriber(&mut self, Words { verb, args }: Words) -> Start<Option<Step>> {
        let Some(subscriber) = &self.subscriber else { return Ok(None) };
        let is_change =
            matches!((verb, args), (Verb::Subscribe(_), [_, _, ..]) | (Verb::Unsubscribe(_), _));
        Wait::ForEarlier.when(
            subscriber.held_bytes() > MAX_HELD_BYTES || (subscriber.is_unconfirmed() && !is_change),
        )?;
        match (verb, args) {
            _ if is_change || self.protocol == Protocol::Resp3 => Ok(None),
            (Verb::Ping, [_] | [_, _]) => {
                self.reply().array(2).bulk("pong").bulk(args.get(1).copied().unwrap_or_default());
                Ok(Some(Step::Taken))
            }
            (Verb::Subscribe(_) | Verb::Ping | Verb::Quit | Verb::Reset, _) => Ok(None),
            _ => Err(NotStarted::Refused(Refusal::Other(format!(
                "Can't execute '{}': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are \
                 allowed in this context",
                shown(args[0], SHOWN_BYTES).to_ascii_lowercase()
            )))),
        }
    }

    pub fn subscribe(&mut self, turn: &mut Turn, kind: TopicKind, names: &[&[u8]]) -> Start<Step> {
        let is_held = self.subscriber.as_ref().is_some_and(|it| it.is_unconfirmed());
        Wait::ForEarlier.when(!self.is_idle())?;
        if turn.core.view().is_none() {
            self.client.apply_timeout_policy(turn);
        }
        turn.need_view(|| Refusal::CannotKnow)?;
        let mut sharded = names.iter().filter(|_| kind == TopicKind::ShardChannel);
        let redirection = sharded.find_map(|name| self.redirect_subscription(turn, name));
        if let Some(refusal) = redirection.or_else(|| turn.topics.check_room(names).err()) {
            Wait::ForEarlier.when(is_held)?;
            return Err(refusal.into());
        }
        let (subscriber, mut replies) = (self.subscriber.get_or_insert_default(), Vec::new());
        let before = turn.core.listener().changed();
        for &name in names {
            let is_new =
                turn.topics.add(turn.id, Topic { kind, name: name.to_vec() }, turn.core.listener());
            subscriber.counts[kind as usize] += usize::from(is_new);
            let mut reply = Writer::new(&mut replies, self.protocol);
            reply.push(3).bulk(word(kind, "subscribe")).bulk(name).int(subscriber.count(kind));
        }
        Ok(self.hold(turn, &replies, Some(before)))
    }

    /// A worker has no room for this subscription, so the command that made it is undone, and fails. If that
    /// is too late, the connection is told why it ends.
    #[cold]
    pub fn refuse_subscription(
        &mut self,
        topics: &mut Topics,
        own: ConnectionId,
        id: SubscriptionId,
    ) {
        if !self.undo_subscription(topics, own, id) {
            topics.remove_all(own);
            self.end_subscriber();
            if self.is_idle() {
                self.reply().error(Refusal::other(NO_ROOM));
            }
        }
    }

    /// Returns false if its replies have been sent, or others behind them have counted it.
    fn undo_subscription(
        &mut self,
        topics: &mut Topics,
        connection: ConnectionId,
        id: SubscriptionId,
    ) -> bool {
        let Some(subscriber) = &mut self.subscriber else { return false };
        let Some(((before, replies), (_, held))) =
            subscriber.last_added.take().zip(subscriber.held.as_mut())
        else {
            return false;
        };
        if id <= before || held.len() != replies.end {
            return false;
        }
        for topic in topics.added_after(connection, before) {
            subscriber.counts[topic.kind as usize] -=
                usize::from(topics.remove(connection, &topic));
        }
        held.truncate(replies.start);
        Writer::new(held, self.protocol).error(Refusal::other(NO_ROOM));
        true
    }

    /// Its shard has left this worker. A cluster client subscribes at the new owner once it hears of
    /// that, and counts on being unsubscribed here.
    #[cold]
    pub fn end_sharded_subscription(&mut self, name: &[u8]) {
        let Some(subscriber) = self.subscriber.as_mut().filter(|_| self.life < Life::Over) else {
            return;
        };
        subscriber.counts[TopicKind::ShardChannel as usize] -= 1;
        let left = subscriber.count(TopicKind::ShardChannel);
        let out = subscriber.held.as_mut().map_or(self.queue.out_of_turn(), |(_, bytes)| bytes);
        Writer::new(out, self.protocol).push(3).bulk("sunsubscribe").bulk(name).int(left);
        self.listing.is_current = false;
    }

    /// A cluster client adds up every master's `PUBSUB`. Answers it, and returns true, unless this
    /// gateway is the one to give the whole.
    #[cold]
    pub fn answer_pubsub_as_other_master(
        &mut self,
        turn: &Turn,
        args: &[&[u8]],
    ) -> Result<bool, Refusal> {
        if turn.rank().counts()? {
            return Ok(false);
        }
        let mut reply = self.reply();
        match (Keyword::of(args[1]).bytes(), &args[2..]) {
            (b"CHANNELS" | b"SHARDCHANNELS", [] | [_]) => _ = reply.array(0),
            (b"NUMPAT", []) => _ = reply.int(0),
            (b"NUMSUB" | b"SHARDNUMSUB", names) => {
                reply.array(2 * names.len());
                names.iter().for_each(|name| _ = reply.bulk(name).int(0));
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    /// With no names, it ends all of that kind.
    pub fn unsubscribe(
        &mut self,
        turn: &mut Turn,
        kind: TopicKind,
        names: &[&[u8]],
    ) -> Start<Step> {
        Wait::ForEarlier.when(!self.is_idle())?;
        let topics: Vec<_> = match names {
            [] => turn.topics.of(turn.id).filter(|it| it.kind == kind).cloned().collect(),
            _ => names.iter().map(|name| Topic { kind, name: name.to_vec() }).collect(),
        };
        let (subscriber, mut replies) = (self.subscriber.get_or_insert_default(), Vec::new());
        let (mut reply, word) =
            (Writer::new(&mut replies, self.protocol), word(kind, "unsubscribe"));
        if topics.is_empty() {
            reply.push(3).bulk(&word).item(Item::Nil).int(subscriber.count(kind));
        }
        for topic in topics {
            subscriber.counts[kind as usize] -= usize::from(turn.topics.remove(turn.id, &topic));
            reply.push(3).bulk(&word).bulk(topic.name).int(subscriber.count(kind));
        }
        Ok(self.hold(turn, &replies, None))
    }

    /// A command that subscribes gives the change before its own.
    fn hold(&mut self, turn: &mut Turn, replies: &[u8], before: Option<SubscriptionId>) -> Step {
        let subscriber = self.subscriber.get_or_insert_default();
        (subscriber.due, self.listing.is_current) = (turn.deadline, false);
        let held = subscriber.held.get_or_insert_default();
        held.0 = turn.topics.await_changes(turn.id, turn.core.listener());
        subscriber.last_added = before.map(|it| (it, held.1.len()..held.1.len() + replies.len()));
        held.1.extend_from_slice(replies);
        Step::Taken
    }

    /// Closes it once the commands that have started are answered.
    pub fn end_subscriber(&mut self) {
        self.subscriber = None;
        self.end_if(true);
    }

    /// Sends the replies that were held, if their change has been confirmed.
    #[inline]
    pub fn release_confirmed(&mut self, turn: &mut Turn) {
        let Some(subscriber) = &mut self.subscriber else { return };
        let is_due = subscriber.alarm().is_some_and(|due| due <= turn.now.time);
        let confirmed = turn.core.listener().confirmed();
        if let Some((_, bytes)) =
            subscriber.held.take_if(|(change, _)| *change <= confirmed || is_due)
        {
            self.queue.out_of_turn().extend_from_slice(&bytes);
        }
        self.subscriber.take_if(|it| it.counts == [0; 3] && it.held.is_none());
    }

    /// Returns false if the subscriber is too far behind to be sent the message.
    pub fn deliver(&mut self, topic: &Topic, delivery: &Delivery, holdings: Holdings) -> bool {
        let Some(subscriber) = self.subscriber.as_mut().filter(|_| self.life < Life::Over) else {
            return true;
        };
        let unsent_bytes = self.queue.output().len() + subscriber.held_bytes();
        if !holdings.admits_message(unsent_bytes, delivery.bytes()) {
            return false;
        }
        let out = subscriber.held.as_mut().map_or(self.queue.out_of_turn(), |(_, bytes)| bytes);
        let mut message = Writer::new(out, self.protocol);
        match topic.kind {
            TopicKind::Channel => message.push(3).bulk("message"),
            TopicKind::Pattern => message.push(4).bulk("pmessage").bulk(&topic.name),
            TopicKind::ShardChannel => message.push(3).bulk("smessage"),
        };
        message.bulk(&delivery.channel).bulk(&delivery.payload);
        true
    }

    pub fn publish(&mut self, turn: &mut Turn, args: &[&[u8]]) -> Start<Step> {
        // Many clients publish without waiting for the reply to a `SUBSCRIBE` on another connection.
        // The subscription usually arrives first, but not if its thread has yet to connect to workers.
        Wait::ForView.when(turn.shared.starting_listeners.load(Relaxed) > 0 && !turn.is_overdue)?;
        self.data_command(turn, args)
    }
}

fn word(kind: TopicKind, stem: &str) -> String {
    ["", "p", "s"][kind as usize].to_owned() + stem
}
