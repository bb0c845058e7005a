//! What a gateway tells the others about its connections, by posting it at a shard's owner.
//!
//! Nothing of it is stored. A gateway posts it all again when the shard moves, or its link breaks.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_dpr::{ClientId, ShardId, Time};

use crate::{Link, Links, WorkerToClient};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Posting {
    /// A named connection's line in `CLIENT LIST`.
    Client(String),
    /// A cluster client has a watch, and may send its transaction to another worker.
    Watch(Watcher),
}

/// All that two connections of one cluster client are known to share, and a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Watcher {
    pub shard: ShardId,
    pub slot: u16,
    pub host: IpAddr,
    /// Of its library, its user and its name.
    pub digest: u64,
}

impl Watcher {
    /// Its entries in a set of watches.
    pub fn range(self) -> RangeInclusive<(Watcher, PostingId)> {
        (self, PostingId(0))..=(self, PostingId(u64::MAX))
    }
}

/// Drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PostingId(pub u64);

/// A watch is posted twice, under ids that differ in the last bit. It is known by the original's.
impl PostingId {
    #[must_use]
    pub fn original(self) -> PostingId {
        PostingId(self.0 & !1)
    }

    #[must_use]
    pub fn copy(self) -> PostingId {
        PostingId(self.0 | 1)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Post {
    Put(PostingId, Posting),
    Retract(PostingId),
    /// It is answered by `Clients`, with this number.
    ListClients(u64),
    /// It is answered by `Watches`, with this shard and number.
    ListWatches(ShardId, u64),
    /// Retracts another gateway's watch, and tells that gateway with `WatchEnded`.
    EndWatch(PostingId),
}

/// A watch outlasts its link, since its client may go on without the gateway that posted it.
const WATCH_LIFE: Duration = Duration::from_secs(600);
const MAX_WATCHES: usize = 1 << 16;
/// A longer list is cut short.
const MAX_LIST_BYTES: usize = 32 << 20;

/// What has been posted at one worker.
#[derive(Default)]
pub struct Postings {
    /// Each with the link that it last came on, and its process.
    clients: BTreeMap<PostingId, (Link, u32, String)>,
    watches: BTreeMap<PostingId, (Watcher, Time, Link)>,
    by_watcher: BTreeSet<(Watcher, PostingId)>,
    by_age: BTreeSet<(Time, PostingId)>,
}

impl Postings {
    pub fn handle(
        &mut self,
        now: Time,
        (link, client): (Link, ClientId),
        post: Post,
        links: &mut Links,
    ) {
        match post {
            Post::Put(id, Posting::Client(line)) => {
                self.clients.insert(id, (link, client.process(), line));
            }
            Post::Put(id, Posting::Watch(watcher)) => {
                self.retract(id);
                self.expire(now);
                self.watches.insert(id, (watcher, now, link));
                self.by_watcher.insert((watcher, id));
                self.by_age.insert((now, id));
            }
            Post::Retract(id) => self.retract(id),
            Post::ListWatches(shard, number) => {
                self.expire(now);
                let first = Watcher { shard, slot: 0, host: [0; 4].into(), digest: 0 };
                let found = (self.by_watcher.range((first, PostingId(0))..))
                    .take_while(|(watcher, _)| watcher.shard == shard)
                    .map(|&(watcher, id)| (watcher, id.original()));
                links.send(link, &WorkerToClient::Watches(shard, number, found.collect()));
            }
            Post::EndWatch(id) => {
                for each in [id, id.copy()] {
                    if let Some(&(.., poster)) = self.watches.get(&each) {
                        links.send(poster, &WorkerToClient::WatchEnded(id));
                        self.retract(each);
                    }
                }
            }
            Post::ListClients(number) => {
                let mut list = String::new();
                for (_, process, line) in self.clients.values() {
                    if *process != client.process() && list.len() < MAX_LIST_BYTES {
                        list.push_str(line);
                    }
                }
                links.send(link, &WorkerToClient::Clients(number, list));
            }
        }
    }

    pub fn forget(&mut self, link: Link) {
        self.clients.retain(|_, (own, ..)| *own != link);
    }

    pub fn watches(&mut self, now: Time, of: Watcher) -> Vec<PostingId> {
        self.expire(now);
        self.by_watcher.range(of.range()).map(|(_, id)| id.original()).collect()
    }

    pub fn retract(&mut self, id: PostingId) {
        self.clients.remove(&id);
        if let Some((watcher, since, _)) = self.watches.remove(&id) {
            self.by_watcher.remove(&(watcher, id));
            self.by_age.remove(&(since, id));
        }
    }

    fn expire(&mut self, now: Time) {
        while let Some(&(since, id)) = self.by_age.first()
            && (now >= since + WATCH_LIFE || self.by_age.len() > MAX_WATCHES)
        {
            self.retract(id);
        }
    }
}
