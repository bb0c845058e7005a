//! What a gateway tells the others about its connections, by posting it at a shard's owner.
//!
//! Nothing of it is stored. A gateway posts it all again when the shard moves, or its link breaks.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_dpr::{ClientId, Time};

use crate::{Link, Links, WorkerToClient};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Posting {
    /// A named connection's line in `CLIENT LIST`.
    Client(String),
    /// A cluster client has a watch at a worker that no longer owns its slot.
    StrayWatch(Watcher),
}

/// All that two connections of one cluster client are known to share, and a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Watcher {
    pub slot: u16,
    pub host: IpAddr,
    /// Of its library, its user and its name.
    pub digest: u64,
}

/// Drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PostingId(pub u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Post {
    Put(PostingId, Posting),
    Retract(PostingId),
    /// It is answered by `Clients`, with this number.
    ListClients(u64),
}

/// A stray watch outlasts its link and its connection, since a client may close that as it leaves.
const STRAY_WATCH_LIFE: Duration = Duration::from_secs(600);
const MAX_STRAY_WATCHES: usize = 1 << 16;
/// A longer list is cut short.
const MAX_LIST_BYTES: usize = 32 << 20;

/// What has been posted at one worker.
#[derive(Default)]
pub struct Postings {
    /// Each with the link that it last came on, and its process.
    clients: BTreeMap<PostingId, (Link, u32, String)>,
    stray_watches: BTreeMap<PostingId, (Watcher, Time)>,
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
            Post::Put(id, Posting::StrayWatch(watcher)) => {
                self.retract(id);
                self.expire(now);
                self.stray_watches.insert(id, (watcher, now));
                self.by_watcher.insert((watcher, id));
                self.by_age.insert((now, id));
            }
            Post::Retract(id) => self.retract(id),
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

    pub fn stray_watches(&mut self, now: Time, of: Watcher) -> Vec<PostingId> {
        self.expire(now);
        let found = self.by_watcher.range((of, PostingId(0))..=(of, PostingId(u64::MAX)));
        found.map(|&(_, id)| id).collect()
    }

    pub fn retract(&mut self, id: PostingId) {
        self.clients.remove(&id);
        if let Some((watcher, since)) = self.stray_watches.remove(&id) {
            self.by_watcher.remove(&(watcher, id));
            self.by_age.remove(&(since, id));
        }
    }

    fn expire(&mut self, now: Time) {
        while let Some(&(since, id)) = self.by_age.first()
            && (now >= since + STRAY_WATCH_LIFE || self.by_age.len() > MAX_STRAY_WATCHES)
        {
            self.retract(id);
        }
    }
}
