//! Blocked commands: who waits for which key, and whose turn it is.
//!
//! A *waiter* is only a place in the queues of its keys. When a key has something for it, the worker
//! *wakes* it, and its client sends the request again. So nothing is ever taken for a client that has
//! gone, or whose gateway has, and a pop is an ordinary operation with an ordinary receipt.
//!
//! Waiters that remove what they find are woken one at a time, oldest first. A newcomer may pass
//! them only if there is enough for everyone.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tidemark_command::Command;
use tidemark_dpr::probe::reached;
use tidemark_dpr::{ClientId, Epoch, Now, ShardId, Time};
use tidemark_proto::{BlockingHead, Link, WaiterId, WorkerToClient};
use tidemark_store::{KeyId, Store};

use crate::context::{Context, Timer};

/// A link that does not answer a wake-up within this time is passed over until it is next heard from.
const WAKE_TIMEOUT: Duration = Duration::from_millis(250);
/// What all of a worker's waiters may take. Any more are not remembered, and are served only when
/// their clients ask again of their own accord.
const MAX_BYTES: usize = 64 << 20;
/// About what a waiter takes beside its command, and what each of its keys does.
const WAITER_BYTES: usize = 256;
const KEY_BYTES: usize = 192;

/// Counts arrivals, so the lowest has waited longest.
type Arrival = u64;
type Name = (ClientId, WaiterId);

struct Waiter {
    name: Name,
    link: Link,
    shard: ShardId,
    command: Vec<u8>,
    keys: Vec<KeyId>,
    /// Set from a wake-up until it is answered, with when that times out.
    woken_until: Option<Time>,
}

impl Waiter {
    fn command(&self) -> Command<'_> {
        Command::parse(&self.command).expect("it was parsed when it came").0
    }

    fn bytes(&self) -> usize {
        WAITER_BYTES + self.command.len() + self.keys.len() * KEY_BYTES
    }
}

/// One shard's. They last as long as its epoch here, since clients ask again when that changes.
struct Queues {
    epoch: Epoch,
    /// With each waiter, which of its awaited keys this is.
    by_key: BTreeMap<KeyId, BTreeMap<Arrival, usize>>,
}

#[derive(Default)]
pub(crate) struct Waiters {
    waiters: BTreeMap<Arrival, Waiter>,
    by_name: BTreeMap<Name, Arrival>,
    queues: BTreeMap<ShardId, Queues>,
    arrivals: Arrival,
    bytes: usize,
    /// Keys whose first waiter may have changed.
    to_review: BTreeSet<(ShardId, KeyId)>,
    /// When each wake-up times out, soonest first.
    wakes: VecDeque<(Time, Arrival)>,
    silent_links: BTreeSet<Link>,
}

impl Waiters {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn has(&self, name: Name) -> bool {
        self.by_name.contains_key(&name)
    }

    /// Whether a blocking command may look for something to take, or must wait for others first.
    pub fn has_turn(
        &self,
        (client, head): (ClientId, BlockingHead),
        (shard, store): (ShardId, &Store),
        command: Command,
        now: Now,
    ) -> bool {
        let supply = |name| store.supply(command, name, now.wall).unwrap_or(0);
        let mut names = command.awaited_keys().into_iter();
        if let Some(arrival) = self.by_name.get(&(client, head.waiter)) {
            let may_look = self.waiters[arrival].woken_until.is_some() || head.has_timed_out;
            return may_look && names.any(|name| supply(name) > 0);
        }
        let queues = self.queues.get(&shard);
        let ahead = |name| queues?.by_key.get(&store.key_id(command.database(), name));
        let first_found = names.map(|name| (name, supply(name))).find(|&(_, supply)| supply > 0);
        let is_spoken_for = first_found
            .is_some_and(|(name, supply)| ahead(name).is_some_and(|it| it.len() >= supply));
        !(is_spoken_for && command.is_write())
    }

    /// Remembers a request that has been answered `Blocked`. One that was waiting keeps its place.
    pub fn add(&mut self, cx: &mut Context, link: Link, name: Name, id: ShardId, command: Command) {
        self.hear_from(link);
        self.forget_moved_shards(cx);
        if let Some(waiter) = self.by_name.get(&name).and_then(|it| self.waiters.get_mut(it)) {
            (waiter.link, waiter.woken_until) = (link, None);
            return self.to_review.extend(waiter.keys.iter().map(|&key| (waiter.shard, key)));
        }
        let shard = cx.shards.get_mut(id).expect("it has just answered");
        let key_id = |name| shard.store.key_id(command.database(), name);
        let keys = command.awaited_keys().into_iter().map(key_id).collect();
        let command = command.as_bytes().to_vec();
        let waiter = Waiter { name, link, shard: id, command, keys, woken_until: None };
        if self.bytes + waiter.bytes() > MAX_BYTES {
            return;
        }
        (self.arrivals, self.bytes) = (self.arrivals + 1, self.bytes + waiter.bytes());
        let empty = || Queues { epoch: shard.epoch, by_key: BTreeMap::new() };
        let queues = self.queues.entry(id).or_insert_with(empty);
        for (place, &key) in waiter.keys.iter().enumerate() {
            queues.by_key.entry(key).or_default().insert(self.arrivals, place);
            shard.store.set_awaited(key, true);
            self.to_review.insert((id, key));
        }
        self.by_name.insert(name, self.arrivals);
        self.waiters.insert(self.arrivals, waiter);
    }

    /// The request has run, or its client has given it up.
    pub fn remove(&mut self, cx: &mut Context, link: Link, name: Name) {
        self.hear_from(link);
        self.by_name.get(&name).copied().into_iter().for_each(|it| self.remove_at(cx, it));
    }

    pub fn forget_link(&mut self, cx: &mut Context, link: Link) {
        self.silent_links.remove(&link);
        self.remove_where(cx, |waiter| waiter.link == link);
    }

    /// Wakes whoever can now be served. Call it whenever keys may have changed.
    pub fn review(&mut self, cx: &mut Context, now: Now) {
        self.forget_moved_shards(cx);
        while let Some(&(at, arrival)) = self.wakes.front() {
            let unanswered = self.waiters.get(&arrival).filter(|it| it.woken_until == Some(at));
            match unanswered.map(|waiter| waiter.link) {
                Some(_) if now.time < at => break,
                Some(link) if self.silent_links.insert(link) => {
                    reached("worker: passes over a waiter that does not answer");
                    self.review_link(link);
                }
                _ => {}
            }
            self.wakes.pop_front();
        }
        for &id in self.queues.keys() {
            if cx.shards.get(id).is_some_and(|shard| shard.store.has_awaited_changes()) {
                let store = &mut cx.shards.get_mut(id).expect("it is loaded").store;
                self.to_review
                    .extend(store.take_awaited_changes().into_iter().map(|key| (id, key)));
            }
        }
        while let Some((shard, key)) = self.to_review.pop_first() {
            self.review_key(cx, now, shard, key);
        }
        cx.timers.set(Timer::WakeTimeout, self.wakes.front().map(|&(at, _)| at));
    }

    fn review_key(&mut self, cx: &mut Context, now: Now, id: ShardId, key: KeyId) {
        let Some(queue) = self.queues.get(&id).and_then(|it| it.by_key.get(&key)) else { return };
        let store = &cx.shards.get(id).expect("its queues go with it").store;
        for (arrival, &place) in queue {
            let waiter = self.waiters.get_mut(arrival).expect("it leaves its queues when it goes");
            if self.silent_links.contains(&waiter.link) {
                continue;
            }
            let command = waiter.command();
            let takes = command.is_write();
            let Some(supply) = store.supply(command, command.awaited_keys()[place], now.wall)
            else {
                return;
            };
            if supply > 0 && waiter.woken_until.is_none() {
                waiter.woken_until = Some(now.time + WAKE_TIMEOUT);
                cx.links.send(waiter.link, &WorkerToClient::Wake(waiter.name.1));
                self.wakes.push_back((now.time + WAKE_TIMEOUT, *arrival));
            }
            if supply > 0 && takes {
                return;
            }
        }
    }

    fn hear_from(&mut self, link: Link) {
        if self.silent_links.remove(&link) {
            self.review_link(link);
        }
    }

    fn review_link(&mut self, link: Link) {
        for waiter in self.waiters.values().filter(|waiter| waiter.link == link) {
            self.to_review.extend(waiter.keys.iter().map(|&key| (waiter.shard, key)));
        }
    }

    fn forget_moved_shards(&mut self, cx: &mut Context) {
        let has_moved = |(&id, queues): (&ShardId, &Queues)| {
            cx.shards.get(id).is_none_or(|shard| shard.epoch != queues.epoch).then_some(id)
        };
        for id in self.queues.iter().filter_map(has_moved).collect::<Vec<_>>() {
            self.remove_where(cx, |waiter| waiter.shard == id);
            self.queues.remove(&id);
        }
    }

    fn remove_where(&mut self, cx: &mut Context, is_gone: impl Fn(&Waiter) -> bool) {
        let gone = self.waiters.iter().filter(|(_, waiter)| is_gone(waiter)).map(|(&at, _)| at);
        gone.collect::<Vec<_>>().into_iter().for_each(|arrival| self.remove_at(cx, arrival));
    }

    fn remove_at(&mut self, cx: &mut Context, arrival: Arrival) {
        let waiter = self.waiters.remove(&arrival).expect("the caller found it");
        self.by_name.remove(&waiter.name);
        self.bytes -= waiter.bytes();
        let Some(Queues { by_key, .. }) = self.queues.get_mut(&waiter.shard) else { return };
        for key in waiter.keys {
            let Some(queue) = by_key.get_mut(&key) else { continue };
            queue.remove(&arrival);
            if queue.is_empty() {
                by_key.remove(&key);
                cx.shards
                    .get_mut(waiter.shard)
                    .into_iter()
                    .for_each(|it| it.store.set_awaited(key, false));
            } else {
                self.to_review.insert((waiter.shard, key));
            }
        }
        if by_key.is_empty() {
            self.queues.remove(&waiter.shard);
        }
    }
}
