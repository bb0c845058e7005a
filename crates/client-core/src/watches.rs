//! Posts the watches of a gateway's cluster clients, and finds those that other gateways have posted.
//!
//! A watch is posted at its shard's owner, and a copy on another node, which outlives that owner. So
//! an owner has every watch that was made in its time. Earlier ones are found by asking every worker,
//! which a gateway does once in each epoch of the shard, and again only for the watchers that it found.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_dpr::{Epoch, ShardId, Time};
use tidemark_proto::{Layout, Link, Post, Posting, PostingId, TrustedToWorker, Watcher};

use super::Core;

/// After this long, only the shard's owner is waited for.
const QUERY_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Watches {
    /// This gateway's, each with its shard and that of its copy.
    own: BTreeMap<PostingId, (ShardId, Option<ShardId>)>,
    queries: BTreeMap<ShardId, Queries>,
    last_number: u64,
    woken: BTreeSet<usize>,
}

type Found = BTreeSet<(Watcher, PostingId)>;

/// Those of one shard, in one epoch.
struct Queries {
    epoch: Epoch,
    /// Whose watches the owner may lack, once that is known.
    earlier: Option<BTreeSet<Watcher>>,
    latest: Option<Query>,
    running: Option<Query>,
}

struct Query {
    number: u64,
    began_at: Time,
    asks_all: bool,
    owner: Link,
    unanswered: Vec<Link>,
    found: Found,
    /// The callers to wake at its end.
    waiting: BTreeSet<usize>,
}

/// A shard of another node if there is one, or else of another worker.
fn shard_for_copy(layout: &Layout, shard: ShardId) -> Option<ShardId> {
    let (count, owner) = (layout.shards.len(), layout.owner(shard));
    let others = || ShardId::all(count).skip(shard.index()).chain(ShardId::all(shard.index()));
    let is_served = |it: &ShardId| layout.route(*it).is_some();
    (others().filter(|it| layout.shards[it.index()].owner != owner.node).find(is_served))
        .or_else(|| others().filter(|&it| layout.owner(it) != owner).find(is_served))
}

impl<T> Core<T> {
    pub fn post_watch(&mut self, watcher: Watcher) -> PostingId {
        let id = self.new_posting_id().original();
        let copy = self.view().and_then(|view| shard_for_copy(&view.layout, watcher.shard));
        self.put(watcher.shard, id, Posting::Watch(watcher));
        copy.into_iter().for_each(|shard| self.put(shard, id.copy(), Posting::Watch(watcher)));
        self.watches.own.insert(id, (watcher.shard, copy));
        id
    }

    /// Whether it is this gateway's, and still posted.
    pub fn has_watch(&self, id: PostingId) -> bool {
        self.watches.own.contains_key(&id)
    }

    pub fn retract_watch(&mut self, id: PostingId) {
        if let Some((shard, copy)) = self.watches.own.remove(&id) {
            self.retract(shard, id);
            copy.into_iter().for_each(|shard| self.retract(shard, id.copy()));
        }
    }

    /// Leaves it where it is.
    pub fn abandon_watch(&mut self, id: PostingId) {
        if let Some((shard, copy)) = self.watches.own.remove(&id) {
            self.abandon_posting(shard, id);
            copy.into_iter().for_each(|shard| _ = self.abandon_posting(shard, id.copy()));
        }
    }

    /// Ends a watch whose transaction has been refused here, wherever it was posted.
    pub fn end_watch(&mut self, id: PostingId) {
        for link in self.links_to_all() {
            self.links.send(link, &TrustedToWorker::Post(Post::EndWatch(id)));
        }
    }

    /// Whether its shard's owner is known to have all of this watcher's watches.
    pub fn has_owner_all_watches(&mut self, of: Watcher) -> bool {
        self.queries(of.shard).earlier.as_ref().is_some_and(|earlier| !earlier.contains(&of))
    }

    /// A watcher's watches, as of `since` or later. Call it until it gives them.
    pub fn poll_watches(
        &mut self,
        now: Time,
        of: Watcher,
        since: Time,
        caller: usize,
    ) -> Option<Vec<PostingId>> {
        let owner = self.link_to(of.shard)?;
        let running = self.queries(of.shard).running.take();
        let running = running.filter(|it| self.links.is_open(it.owner));
        let queries = self.queries(of.shard);
        queries.running = running;
        queries.conclude(now);
        let asks_all = !self.has_owner_all_watches(of);
        let queries = self.queries(of.shard);
        let is_enough = |it: &&Query| it.began_at >= since && (it.asks_all || !asks_all);
        if let Some(query) = queries.latest.as_ref().filter(is_enough) {
            return Some(query.found.range(of.range()).map(|&(_, id)| id).collect());
        }
        let mut query = queries.running.take().unwrap_or_else(|| {
            self.watches.last_number += 1;
            let number = self.watches.last_number;
            let unanswered = if asks_all { self.links_to_all() } else { vec![owner] };
            for &link in &unanswered {
                self.links.send(link, &TrustedToWorker::Post(Post::ListWatches(of.shard, number)));
            }
            let (found, waiting) = Default::default();
            Query { number, began_at: now, asks_all, owner, unanswered, found, waiting }
        });
        query.waiting.insert(caller);
        self.queries(of.shard).running = Some(query);
        None
    }

    /// A caller of [`poll_watches`](Self::poll_watches) whose answer has come. It may have gone since.
    #[inline]
    pub fn poll_watches_found(&mut self) -> Option<usize> {
        self.watches.woken.pop_first()
    }

    pub(super) fn handle_watches(
        &mut self,
        link: Link,
        shard: ShardId,
        number: u64,
        found: Vec<(Watcher, PostingId)>,
    ) {
        let running = self.watches.queries.get_mut(&shard).and_then(|it| it.running.as_mut());
        let Some(query) = running.filter(|it| it.number == number) else { return };
        query.found.extend(found);
        query.unanswered.retain(|&it| it != link);
        if query.unanswered.is_empty() {
            self.watches.woken.append(&mut query.waiting);
        }
    }

    fn queries(&mut self, shard: ShardId) -> &mut Queries {
        let epoch = self.view().expect("a view gave the shard").layout.shards[shard.index()].epoch;
        let new = || Queries { epoch, earlier: None, latest: None, running: None };
        let queries = self.watches.queries.entry(shard).or_insert_with(new);
        if queries.epoch != epoch {
            *queries = new();
        }
        queries
    }

    /// One for each worker that serves a shard.
    fn links_to_all(&mut self) -> Vec<Link> {
        let lanes = ShardId::all(self.lanes.len()).zip(&self.lanes);
        let shards: BTreeMap<_, _> = (lanes.filter(|(_, lane)| lane.paused_until.is_none()))
            .filter_map(|(shard, lane)| Some((lane.route?.peer, shard)))
            .collect();
        shards.into_values().filter_map(|shard| self.link_to(shard)).collect()
    }
}

impl Queries {
    fn conclude(&mut self, now: Time) {
        let Some(query) = self.running.take_if(|it| {
            it.unanswered.is_empty()
                || (now >= it.began_at + QUERY_TIMEOUT && !it.unanswered.contains(&it.owner))
        }) else {
            return;
        };
        if query.asks_all {
            let found = query.found.iter().map(|&(watcher, _)| watcher);
            let before = self.earlier.take();
            let is_earlier = |it: &Watcher| before.as_ref().is_none_or(|all| all.contains(it));
            self.earlier = Some(found.filter(is_earlier).collect());
        }
        self.latest = Some(query);
    }
}
