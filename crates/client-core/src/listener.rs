//! Subscriptions to messages. A script on any shard may publish to any channel, so while there are
//! any, a client has a link for them to every worker.
//!
//! A subscription is *confirmed* once every worker that serves a shard has it. For each shard the
//! client also knows how far along the log it has been given every message. If what comes next starts
//! later than that, and nothing fills the gap soon, it says that messages may have been missed.
//! So it does if nothing comes at all: from such a worker, or about the view.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use tidemark_command::{SubscriptionId, Topic};
use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Incarnation, Position, ShardId, Time};
use tidemark_proto::{
    Delivery, Frame, Frames, Link, Links, Listen, Member, Phase, Point, Published, TrustedToWorker,
    View, WorkerToClient,
};

use super::Core;
use super::incoming::{check_not_refused, decode};
use super::peers::{Peers, reconnect_delay};
use super::subscription::Subscription;

const PING_EVERY: Duration = Duration::from_millis(500);
/// The client also pings after receiving this much, since the worker expects to hear from it.
const PING_AFTER_BYTES: usize = 4 << 20;
/// A link that is silent for this long is made again.
const MAX_SILENCE: Duration = Duration::from_secs(2);
/// How long it may lack a link to a worker that serves a shard, or news of the view.
const MAX_ABSENCE: Duration = Duration::from_secs(3);
/// How long the last messages from a shard's old owner may arrive after the first from its new one.
const MAX_GAP: Duration = Duration::from_secs(1);
const MAX_HELD_BYTES: usize = 64 << 20;
/// The links are kept for this long after the last subscription has ended.
const LINGER: Duration = Duration::from_secs(30);

#[derive(Debug, PartialEq, Eq)]
pub enum Heard {
    Message(Delivery),
    /// Any subscription so far may have missed a message.
    Gap,
}

#[derive(Default)]
struct Source {
    link: Option<Link>,
    /// Set once it has been sent the subscriptions: the last change in each `Listen` that it has not
    /// answered, and the last that it has.
    listening: Option<(VecDeque<SubscriptionId>, SubscriptionId)>,
    /// When to connect, or if there is a link, to give it up.
    due: Time,
    failures: u32,
    has_shards: bool,
    /// Whether a subscription that is not confirmed yet may have had messages from one of its shards. It
    /// must then be given all that follow.
    is_late: bool,
    unanswered_bytes: usize,
}

#[derive(Default)]
pub struct Listener {
    subscriptions: BTreeMap<SubscriptionId, Topic>,
    /// Ending a subscription takes a number too, so these count all changes.
    changed: SubscriptionId,
    confirmed: SubscriptionId,
    /// The changes that await confirmation, each with when it began to.
    awaited: VecDeque<(SubscriptionId, Time)>,
    unsent: Listen,
    /// The subscriptions that some worker has refused. No change is confirmed until they have ended.
    refused: BTreeSet<SubscriptionId>,
    sources: BTreeMap<(SocketAddr, Incarnation), Source>,
    by_link: BTreeMap<Link, (SocketAddr, Incarnation)>,
    /// By shard, the offset in its log through which all has been heard, once that is known.
    heard_through: Vec<Option<u64>>,
    /// What starts after that, with when it came.
    held: VecDeque<(Time, Published)>,
    held_bytes: usize,
    heard: VecDeque<Heard>,
    heard_bytes: usize,
    /// Set while it has links: when it began to make them, and when it last had a subscription.
    active: Option<(Time, Time)>,
    ping_at: Time,
    /// Since when it has been unable to hear some shard.
    absent_since: Option<Time>,
    /// Of the last view. The offsets mean nothing in a history that lacks it.
    point: Option<Point>,
    due: Option<Time>,
}

impl Listener {
    pub fn subscribe(&mut self, topic: Topic) -> SubscriptionId {
        let id = self.next_change();
        self.subscriptions.insert(id, topic.clone());
        self.unsent.added.push((id, topic));
        id
    }

    pub fn unsubscribe(&mut self, id: SubscriptionId) {
        self.next_change();
        self.refused.remove(&id);
        self.unsent.removed.extend(self.subscriptions.remove_entry(&id));
    }

    /// A subscription that must be ended, since a worker has no room for it.
    #[inline]
    pub fn first_refused(&self) -> Option<(SubscriptionId, &Topic)> {
        self.refused.first().map(|id| (*id, &self.subscriptions[id]))
    }

    /// The latest change. It has taken effect once [`confirmed`](Self::confirmed) reaches it.
    pub fn changed(&self) -> SubscriptionId {
        self.changed
    }

    pub fn confirmed(&self) -> SubscriptionId {
        self.confirmed
    }

    /// Since when it has been making its first links, if it still is.
    pub fn starting_since(&self) -> Option<Time> {
        self.active
            .filter(|_| self.confirmed < self.changed && self.has_unknown_shard())
            .map(|it| it.0)
    }

    #[inline]
    pub fn poll_heard(&mut self) -> Option<Heard> {
        let heard = self.heard.pop_front()?;
        if let Heard::Message(delivery) = &heard {
            self.heard_bytes -= delivery.bytes();
        }
        Some(heard)
    }

    /// The size of the messages that [`poll_heard`](Self::poll_heard) has yet to give.
    #[inline]
    pub fn heard_bytes(&self) -> usize {
        self.heard_bytes
    }

    fn next_change(&mut self) -> SubscriptionId {
        (self.changed.0, self.due) = (self.changed.0 + 1, Some(Time(0)));
        self.changed
    }

    #[inline]
    pub(super) fn next_deadline(&self) -> Option<Time> {
        self.due
    }

    #[inline]
    pub(super) fn is_on(&self, link: Link) -> bool {
        self.by_link.contains_key(&link)
    }

    pub(super) fn note_new_layout(&mut self) {
        self.due = self.due.map(|_| Time(0));
    }

    /// Call it whenever [`next_deadline`](Self::next_deadline) has passed.
    pub(super) fn tick(
        &mut self,
        now: Time,
        feed: &Subscription,
        peers: &mut Peers,
        links: &mut Links,
    ) {
        let view = feed.view.as_ref().expect("a subscription waits for a view");
        let (began, used_at) = self.active.get_or_insert((now, now));
        let began = *began;
        if !self.subscriptions.is_empty() {
            *used_at = now;
        } else if now - *used_at > LINGER {
            self.by_link.keys().for_each(|&link| links.close(link));
            let (changed, heard) = (self.changed, std::mem::take(&mut self.heard));
            let kept = Listener { heard, heard_bytes: self.heard_bytes, ..Listener::default() };
            return *self = Listener { changed, confirmed: changed, ..kept };
        }
        if self.point.replace(feed.point).is_some_and(|point| view.eras.lack(point)) {
            self.heard.push_back(Heard::Gap);
            self.heard_through.clear();
        }
        self.follow(now, began, view, links);
        self.tend_links(now, feed.is_on_a_node, peers, links);
        self.send_changes(links);
        self.release_held(now);
        self.give_up_on_laggards(now, links);
        let is_fed = feed.heard_at.is_some_and(|at| now - at < MAX_SILENCE);
        self.absent_since =
            (self.lacks_a_worker() || !is_fed).then(|| self.absent_since.unwrap_or(now));
        if self.absent_since.take_if(|since| now - *since >= MAX_ABSENCE).is_some() {
            reached("client: cannot hear some shard's messages");
            self.heard.push_back(Heard::Gap);
        }
        self.confirm();
        let sources = self.sources.values().map(|source| source.due);
        self.due = sources
            .chain(self.held.front().map(|&(at, _)| at + MAX_GAP))
            .chain([self.ping_at])
            .min();
    }

    fn follow(&mut self, now: Time, began: Time, view: &View, links: &mut Links) {
        let (mut sources, is_late) = (BTreeMap::new(), !self.sources.is_empty());
        for (_, member) in view.layout.members() {
            let name = (member.address, member.incarnation);
            sources.insert(
                name,
                self.sources.remove(&name).unwrap_or(Source { is_late, ..Source::default() }),
            );
        }
        for link in std::mem::replace(&mut self.sources, sources).values().filter_map(|it| it.link)
        {
            self.by_link.remove(&link);
            links.close(link);
        }
        self.sources.values_mut().for_each(|source| source.has_shards = false);
        self.heard_through.resize(view.layout.shards.len(), None);
        for (shard, placement) in ShardId::all(view.layout.shards.len()).zip(&view.layout.shards) {
            if let Phase::Loading(Position { offset, .. }) = placement.phase {
                // Its next owner would say the same, but may be long in coming.
                if !self.held.iter().any(|(_, held)| held.shard == shard) {
                    self.take(
                        now,
                        Published { shard, after: offset, through: offset, deliveries: Vec::new() },
                    );
                }
                continue;
            }
            let through = &mut self.heard_through[shard.index()];
            *through = through.or((now - began > MAX_SILENCE).then_some(0));
            let owner = view.layout.member(view.layout.owner(shard));
            let source = owner.and_then(|it| self.sources.get_mut(&(it.address, it.incarnation)));
            source.into_iter().for_each(|source| source.has_shards = true);
        }
    }

    fn tend_links(&mut self, now: Time, may_tunnel: bool, peers: &mut Peers, links: &mut Links) {
        let silent = self.sources.values().filter(|it| it.due <= now).filter_map(|it| it.link);
        silent.collect::<Vec<_>>().into_iter().for_each(|link| self.lose(now, link, links));
        if self.ping_at <= now {
            self.ping_at = now + PING_EVERY;
            links.broadcast(self.by_link.keys().copied(), &TrustedToWorker::Ping);
        }
        for (&name, source) in self.sources.iter_mut().filter(|(_, it)| it.due <= now) {
            let (address, incarnation) = name;
            if may_tunnel && source.has_shards && source.failures > 0 {
                peers.tunnels.note_failure(now, Member { address, incarnation });
            }
            let link =
                peers.tunnels.connect(incarnation, links).unwrap_or_else(|| links.connect(address));
            links.send(link, &peers.hello());
            links.send(link, &TrustedToWorker::Ping);
            (source.link, source.due) = (Some(link), now + MAX_SILENCE);
            self.by_link.insert(link, name);
        }
    }

    /// Workers that each connect and then fall silent could otherwise hold up a change in turn.
    fn give_up_on_laggards(&mut self, now: Time, links: &mut Links) {
        if self.awaited.back().is_none_or(|&(id, _)| id < self.changed) {
            self.awaited.push_back((self.changed, now));
        }
        self.awaited.retain(|&(id, _)| id > self.confirmed);
        let overdue = self.awaited.iter().take_while(|&&(_, since)| now - since >= MAX_SILENCE);
        let Some(&(overdue, _)) = overdue.last() else { return };
        let lags = |it: &&Source| it.listening.as_ref().is_some_and(|it| it.1 < overdue);
        let laggards: Vec<_> =
            self.sources.values().filter(lags).filter_map(|it| it.link).collect();
        laggards.into_iter().for_each(|link| self.lose(now, link, links));
    }

    fn send_changes(&mut self, links: &mut Links) {
        let changes = std::mem::take(&mut self.unsent);
        if changes.added.is_empty() && changes.removed.is_empty() {
            return;
        }
        let listening = self.sources.values_mut().filter_map(|source| {
            source.listening.as_mut()?.0.push_back(self.changed);
            source.link
        });
        links.broadcast(listening.collect::<Vec<_>>(), &TrustedToWorker::Listen(changes));
    }

    pub(super) fn lose(&mut self, now: Time, link: Link, links: &mut Links) {
        links.close(link);
        let Some(source) = self.by_link.remove(&link).and_then(|it| self.sources.get_mut(&it))
        else {
            return;
        };
        let (due, failures) =
            (now + reconnect_delay(source.failures), source.failures.saturating_add(1));
        let has_shards = source.has_shards;
        *source = Source { due, failures, has_shards, is_late: true, ..Source::default() };
        self.due = self.due.map(|at| at.min(due));
        self.confirm();
    }

    pub(super) fn handle(
        &mut self,
        now: Time,
        link: Link,
        message: WorkerToClient,
        links: &mut Links,
    ) {
        if matches!(message, WorkerToClient::Pong) {
            self.send_changes(links);
        }
        let Some(source) = self.by_link.get(&link).and_then(|it| self.sources.get_mut(it)) else {
            return;
        };
        source.due = now + MAX_SILENCE;
        match (message, &mut source.listening) {
            // The subscriptions are sent only once the worker has answered a ping, since from then on
            // every confirmation waits for it.
            (WorkerToClient::Pong, None) => {
                let added =
                    self.subscriptions.iter().map(|(&id, topic)| (id, topic.clone())).collect();
                let old = if source.is_late { self.changed } else { self.confirmed };
                let listen = Listen { added, removed: Vec::new(), old };
                links.send(link, &TrustedToWorker::Listen(listen));
                source.listening = Some(([self.changed].into(), self.confirmed));
            }
            (WorkerToClient::Listening(refused), Some((unanswered, answered))) => {
                self.refused
                    .extend(refused.iter().filter(|id| self.subscriptions.contains_key(id)));
                (*answered, source.failures) = (unanswered.pop_front().unwrap_or(*answered), 0);
                self.confirm();
            }
            (WorkerToClient::Published(stretches), _) => {
                source.unanswered_bytes += stretches.iter().map(bytes_of).sum::<usize>();
                if source.unanswered_bytes > PING_AFTER_BYTES {
                    source.unanswered_bytes = 0;
                    links.send(link, &TrustedToWorker::Ping);
                }
                stretches.into_iter().for_each(|stretch| self.take(now, stretch));
                self.release_held(now);
            }
            _ => {}
        }
    }

    fn confirm(&mut self) {
        let answered = self.sources.values().filter_map(|it| Some(it.listening.as_ref()?.1)).min();
        if !self.has_unknown_shard() && !self.lacks_a_worker() && self.refused.is_empty() {
            self.confirmed = self.confirmed.max(answered.unwrap_or(self.changed));
        }
    }

    fn lacks_a_worker(&self) -> bool {
        self.sources.values().any(|source| source.has_shards && source.listening.is_none())
    }

    fn has_unknown_shard(&self) -> bool {
        self.heard_through.is_empty() || self.heard_through.contains(&None)
    }

    fn take(&mut self, now: Time, stretch: Published) {
        if self.has_gap_before(&stretch) {
            self.held_bytes += bytes_of(&stretch);
            self.held.push_back((now, stretch));
            self.due = self.due.map(|at| at.min(now + MAX_GAP));
        } else {
            self.deliver(stretch);
        }
    }

    /// Delivers what has had its gap filled, or has waited too long for that.
    fn release_held(&mut self, now: Time) {
        loop {
            let is_filled = self.held.iter().position(|(_, it)| !self.has_gap_before(it));
            let is_overdue =
                |&(at, _): &(Time, _)| at + MAX_GAP <= now || self.held_bytes > MAX_HELD_BYTES;
            let overdue = self.held.front().filter(|it| is_overdue(it)).map(|_| 0);
            let Some((_, stretch)) = is_filled.or(overdue).and_then(|it| self.held.remove(it))
            else {
                return;
            };
            if is_filled.is_none() {
                reached("client: may have missed a message");
                self.heard.push_back(Heard::Gap);
                // Whoever subscribes after this must not be blamed for the gaps that are already known.
                for (_, later) in &self.held {
                    let through = &mut self.heard_through[later.shard.index()];
                    *through = (*through).max(Some(later.after));
                }
            }
            self.held_bytes -= bytes_of(&stretch);
            self.deliver(stretch);
        }
    }

    fn has_gap_before(&self, stretch: &Published) -> bool {
        self.through(stretch.shard).is_some_and(|through| through < stretch.after)
            && !planted("overlook a gap in the messages")
    }

    fn through(&self, shard: ShardId) -> Option<u64> {
        *self.heard_through.get(shard.index())?
    }

    fn deliver(&mut self, Published { shard, through, deliveries, .. }: Published) {
        // An old owner's last messages may come after the first that were heard from a shard. No
        // subscriber is owed those, and they would be out of order.
        let known = self.heard_through.get_mut(shard.index());
        if let Some(known) = known.filter(|known| **known <= Some(through)) {
            *known = Some(through);
            self.heard_bytes += deliveries.iter().map(Delivery::bytes).sum::<usize>();
            self.heard.extend(deliveries.into_iter().map(Heard::Message));
        }
    }
}

impl<T> Core<T> {
    /// Only a client with the peer secret may subscribe, and only once it has a view.
    #[inline]
    pub fn listener(&mut self) -> &mut Listener {
        &mut self.listener
    }

    /// Sends the changes to subscriptions at once. [`tick`](Self::tick) does so too.
    #[inline]
    pub fn tick_listener(&mut self, now: Time) {
        if self.listener.due.is_some_and(|due| due <= now) {
            self.listener.tick(now, &self.subscription, &mut self.peers, &mut self.links);
        }
    }

    #[cold]
    pub(super) fn handle_messages(
        &mut self,
        now: Time,
        link: Link,
        bytes: &[u8],
    ) -> Result<(), String> {
        for frame in Frames(bytes) {
            if let Frame::Message(message) = frame.map_err(|error| error.to_string())? {
                match decode(message)? {
                    refusal @ WorkerToClient::Refused(_) => check_not_refused(refusal)?,
                    message => self.listener.handle(now, link, message, &mut self.links),
                }
            }
        }
        Ok(())
    }
}

fn bytes_of(stretch: &Published) -> usize {
    size_of::<Published>() + stretch.deliveries.iter().map(Delivery::bytes).sum::<usize>()
}
