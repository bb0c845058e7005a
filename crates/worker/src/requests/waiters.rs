//! Blocked commands: who waits for which key, and whose turn it is.
//!
//! A *waiter* is only a place in the queues of its keys. When a key has something for it, the worker
//! *wakes* it, and its gateway sends the command again. So nothing is ever taken for a client that has
//! gone, or whose gateway has, and a pop is an ordinary operation with an ordinary receipt.
//!
//! Waiters that take what they find are woken one at a time, oldest first. Nobody may pass them at
//! any key, unless it has enough for everyone.
//!
//! The store sets one element aside for each waiter, so a request that would remove it is undone
//! and deferred. That ends once the waiter has been silent for a while, or the request has waited
//! many versions.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{ClientId, Epoch, Now, ShardId, Time};
use tidemark_proto::{Link, WaiterId, WorkerToClient};
use tidemark_store::{KeyId, Takers, Want, Wanted};

use crate::context::Context;
use crate::shard::Shard;

/// A link that does not answer a wake-up within this time is passed over until it is next heard from.
const WAKE_TIMEOUT: Duration = Duration::from_millis(250);
/// A gateway asks again far more often. A waiter that it has given up is dropped after one or two of these.
const MAX_UNASKED: Duration = Duration::from_secs(10);
/// What a worker's small waiters may take, and its large ones again. Any more are refused. So a few
/// commands with many keys keep out no ordinary one.
const MAX_BYTES: usize = if cfg!(test) { 1 << 20 } else { 128 << 20 };
/// About 80 short keys.
const MAX_SMALL_WAITER_BYTES: usize = 64 << 10;
/// A stream's new entries are counted only this far.
const MAX_COUNTED: usize = 256;

/// Counts arrivals, so the lowest has waited longest.
type Arrival = u64;
pub(super) type Name = (ClientId, WaiterId);
/// One key's, by what is wanted of it.
type Queues = BTreeMap<Want, BTreeSet<Arrival>>;

pub(super) struct Waiter {
    pub name: Name,
    pub link: Link,
    pub shard: ShardId,
    pub wants: Vec<(KeyId, Want)>,
    pub bytes: usize,
    pub asked_at: Time,
    /// Set from a wake-up until it is answered, with when that times out.
    pub woken_until: Option<Time>,
}

/// Where a command stands at the keys that it would take from. Of several, the last here counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing {
    /// None of its keys has anything.
    Empty,
    /// There is more than the waiters need.
    Spare,
    First,
    Behind,
}

#[derive(Default)]
pub(crate) struct Waiters {
    waiters: BTreeMap<Arrival, Waiter>,
    by_name: BTreeMap<Name, Arrival>,
    /// They hold every waiter but those of silent links.
    queues: BTreeMap<(ShardId, KeyId), Queues>,
    /// Each shard that has waiters, and how many. They last as long as its epoch here, since gateways
    /// ask again when that changes.
    shards: BTreeMap<ShardId, (Epoch, usize)>,
    arrivals: Arrival,
    /// By [`size_class`].
    bytes: [usize; 2],
    /// Keys whose first waiter may have changed.
    to_review: BTreeSet<(ShardId, KeyId)>,
    /// Keys whose first waiter is behind another at some other key.
    held_up: BTreeSet<(ShardId, KeyId)>,
    /// When each wake-up times out, soonest first.
    wakes: VecDeque<(Time, Arrival)>,
    silent_links: BTreeSet<Link>,
    sweep_at: Time,
}

impl Waiters {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.waiters.is_empty()
    }

    pub(super) fn has(&self, name: Name) -> bool {
        self.by_name.contains_key(&name)
    }

    /// One that is waiting keeps its room.
    pub(super) fn has_room_for(&self, name: Name, bytes: usize) -> bool {
        self.has(name) || self.bytes[size_class(bytes)] + bytes <= MAX_BYTES
    }

    /// A pop takes from the first of its keys that has anything, and a read of streams from all.
    pub(super) fn standing<'a>(
        &self,
        shard: &Shard,
        name: Name,
        wants: impl Iterator<Item = &'a Want>,
        now: Now,
    ) -> Standing {
        let mut worst = Standing::Empty;
        for want in wants.filter(|want| shard.store.supply(want, now.wall, 1) > 0) {
            let queues = self.queues.get(&(shard.id, shard.store.key_id(want)));
            let has_more_than = |count: usize| {
                shard.store.supply(want, now.wall, MAX_COUNTED.min(count + 1)) > count
            };
            worst = worst.max(match queues.and_then(|it| it.get(want)).filter(|_| takes(want)) {
                Some(queue) if queue.first() == self.by_name.get(&name) => Standing::First,
                Some(queue) if !has_more_than(queue.len()) => Standing::Behind,
                _ => Standing::Spare,
            });
            if matches!(want.wanted, Wanted::Element | Wanted::Member) {
                break;
            }
        }
        worst
    }

    /// Remembers a command that has been answered `Blocked`. One that was waiting keeps its place.
    pub(super) fn add(&mut self, cx: &mut Context, waiter: Waiter) {
        self.forget_moved_shards(cx);
        self.arrivals += 1;
        let known = self.by_name.get(&waiter.name).copied();
        known.into_iter().for_each(|arrival| self.remove_at(cx, arrival));
        let epoch = cx.shards.get(waiter.shard).expect("it has just answered").epoch;
        let arrival = known.unwrap_or(self.arrivals);
        self.shards.entry(waiter.shard).or_insert((epoch, 0)).1 += 1;
        self.bytes[size_class(waiter.bytes)] += waiter.bytes;
        self.by_name.insert(waiter.name, arrival);
        self.waiters.insert(arrival, waiter);
        self.set_queued(cx, arrival, true);
    }

    /// The command has run, or its gateway has given it up.
    pub fn remove(&mut self, cx: &mut Context, link: Link, name: Name) {
        self.by_name.get(&name).copied().into_iter().for_each(|it| self.remove_at(cx, it));
        self.hear_from(cx, link);
    }

    pub fn forget_link(&mut self, cx: &mut Context, link: Link) {
        self.silent_links.remove(&link);
        self.remove_where(cx, |waiter| waiter.link == link);
    }

    /// Wakes whoever can now be served. Call it whenever keys may have changed.
    pub fn review(&mut self, cx: &mut Context, now: Now) {
        self.forget_moved_shards(cx);
        if self.sweep_at <= now.time {
            self.sweep_at = now.time + MAX_UNASKED;
            self.remove_where(cx, |waiter| now.time - waiter.asked_at > MAX_UNASKED);
        }
        self.pass_over_silent_links(cx, now.time);
        for &id in self.shards.keys() {
            if cx.shards.get(id).is_some_and(|shard| shard.store.has_awaited_changes()) {
                let changed =
                    cx.shards.get_mut(id).expect("it is loaded").store.take_awaited_changes();
                self.to_review.extend(changed.into_iter().map(|key| (id, key)));
            }
        }
        self.to_review.append(&mut self.held_up);
        while let Some((shard, key)) = self.to_review.pop_first() {
            self.review_key(cx, now, shard, key);
        }
        self.wakes.front().into_iter().for_each(|&(at, _)| cx.tend_by(at));
    }

    fn pass_over_silent_links(&mut self, cx: &mut Context, now: Time) {
        while let Some(&(at, arrival)) = self.wakes.front() {
            let unanswered = self.waiters.get(&arrival).filter(|it| it.woken_until == Some(at));
            match unanswered.map(|waiter| waiter.link) {
                Some(_) if now < at => break,
                Some(link) => {
                    reached("worker: passes over a waiter that does not answer");
                    self.silent_links.insert(link);
                    self.set_link_queued(cx, link, false);
                    self.try_other_links(cx, now, arrival);
                }
                None => {}
            }
            self.wakes.pop_front();
        }
    }

    /// A paused gateway has a link for each thread. So that those do not time out in turn, wakes one
    /// waiter of each link that shares a queue with this silent one.
    fn try_other_links(&mut self, cx: &mut Context, now: Time, silent: Arrival) {
        let Waiter { shard, wants, .. } = &self.waiters[&silent];
        let queues =
            wants.iter().filter_map(|(key, want)| self.queues.get(&(*shard, *key))?.get(want));
        let mut firsts = BTreeMap::new();
        for arrival in queues.flatten() {
            firsts.entry(self.waiters[arrival].link).or_insert(*arrival);
        }
        firsts.into_values().for_each(|arrival| self.wake(cx, now, arrival));
    }

    fn wake(&mut self, cx: &mut Context, now: Time, arrival: Arrival) {
        let waiter = self.waiters.get_mut(&arrival).expect("it is queued");
        if waiter.woken_until.is_none() {
            waiter.woken_until = Some(now + WAKE_TIMEOUT);
            self.wakes.push_back((now + WAKE_TIMEOUT, arrival));
            cx.links.send(waiter.link, &WorkerToClient::Wake(waiter.name.1));
        }
    }

    fn review_key(&mut self, cx: &mut Context, now: Now, id: ShardId, key: KeyId) {
        let Some(queues) = self.queues.get(&(id, key)) else { return };
        let shard = cx.shards.get(id).expect("its queues go with it");
        let (mut readers, mut takers) = (Vec::new(), Vec::new());
        for (want, queue) in queues.iter().filter(|_| !planted("wake nobody")) {
            match (shard.store.supply(want, now.wall, 1) > 0, takes(want)) {
                // The rest wait for later entries still.
                (false, false) => break,
                (false, true) => {}
                (true, false) => readers.extend(queue),
                (true, true) => {
                    let first = *queue.first().expect("an empty queue is dropped");
                    let Waiter { name, wants, woken_until: None, .. } = &self.waiters[&first]
                    else {
                        continue;
                    };
                    match self.standing(shard, *name, wants.iter().map(|it| &it.1), now) {
                        Standing::Behind => _ = self.held_up.insert((id, key)),
                        _ => takers.push(first),
                    }
                }
            }
        }
        takers.into_iter().for_each(|arrival| self.wake(cx, now.time, arrival));
        // They need no place, since what they have come for stays.
        for arrival in readers {
            if let Some(waiter) = self.waiters.get(&arrival) {
                cx.links.send(waiter.link, &WorkerToClient::Wake(waiter.name.1));
                self.remove_at(cx, arrival);
            }
        }
    }

    /// Puts a waiter in the queues of all its keys, or takes it out of them.
    fn set_queued(&mut self, cx: &mut Context, arrival: Arrival, is_queued: bool) {
        let waiter = self.waiters.get_mut(&arrival).expect("the caller found it");
        waiter.woken_until = None;
        let (id, epoch) = (waiter.shard, self.shards[&waiter.shard].0);
        let mut shard = cx.shards.get_mut(id).filter(|shard| shard.epoch == epoch);
        for (key, want) in &waiter.wants {
            let queues = self.queues.entry((id, *key)).or_default();
            if is_queued {
                queues.entry(want.clone()).or_default().insert(arrival);
            } else if queues.get_mut(want).is_some_and(|it| it.remove(&arrival) && it.is_empty()) {
                queues.remove(want);
            }
            let takers = (!queues.is_empty()).then(|| count_takers(queues));
            shard.iter_mut().for_each(|shard| shard.store.set_awaited(*key, takers));
            if takers.is_some() {
                self.to_review.insert((id, *key));
            } else {
                self.queues.remove(&(id, *key));
                self.to_review.remove(&(id, *key));
            }
        }
    }

    pub(super) fn hear_from(&mut self, cx: &mut Context, link: Link) {
        if self.silent_links.remove(&link) {
            self.set_link_queued(cx, link, true);
        }
    }

    fn set_link_queued(&mut self, cx: &mut Context, link: Link, is_queued: bool) {
        for arrival in self.find(|waiter| waiter.link == link) {
            self.set_queued(cx, arrival, is_queued);
        }
    }

    fn forget_moved_shards(&mut self, cx: &mut Context) {
        let has_moved = |(&id, &(epoch, _)): (&ShardId, &(Epoch, usize))| {
            cx.shards.get(id).is_none_or(|shard| shard.epoch != epoch).then_some(id)
        };
        let moved: BTreeSet<_> = self.shards.iter().filter_map(has_moved).collect();
        if !moved.is_empty() {
            self.remove_where(cx, |waiter| moved.contains(&waiter.shard));
        }
    }

    fn find(&self, is_it: impl Fn(&Waiter) -> bool) -> Vec<Arrival> {
        self.waiters.iter().filter(|(_, it)| is_it(it)).map(|(&arrival, _)| arrival).collect()
    }

    fn remove_where(&mut self, cx: &mut Context, is_gone: impl Fn(&Waiter) -> bool) {
        self.find(is_gone).into_iter().for_each(|arrival| self.remove_at(cx, arrival));
    }

    fn remove_at(&mut self, cx: &mut Context, arrival: Arrival) {
        self.set_queued(cx, arrival, false);
        let waiter = self.waiters.remove(&arrival).expect("the caller found it");
        self.by_name.remove(&waiter.name);
        self.bytes[size_class(waiter.bytes)] -= waiter.bytes;
        let (_, count) = self.shards.get_mut(&waiter.shard).expect("it was counted");
        *count -= 1;
        if *count == 0 {
            self.shards.remove(&waiter.shard);
        }
    }
}

fn size_class(waiter_bytes: usize) -> usize {
    usize::from(waiter_bytes > MAX_SMALL_WAITER_BYTES)
}

fn takes(want: &Want) -> bool {
    !matches!(want.wanted, Wanted::After(_))
}

fn count_takers(queues: &Queues) -> Takers {
    let mut takers = Takers::default();
    for (want, queue) in queues {
        match want.wanted {
            Wanted::Element => takers.of_list += queue.len(),
            Wanted::Member => takers.of_zset += queue.len(),
            Wanted::NewTo(_) | Wanted::After(_) => break,
        }
    }
    takers
}
