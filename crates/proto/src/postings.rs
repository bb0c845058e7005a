//! What a gateway tells the others about its connections, by posting it at a shard's owner.
//!
//! Nothing of it is stored. A gateway posts it all again when the shard moves, or its link breaks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_dpr::{ClientId, Time};

use crate::{Link, Links, WorkerId, WorkerToClient};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Posting {
    /// A named connection's line in `CLIENT LIST`.
    Client(String),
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
    /// The cluster client with this digest is listing the slots.
    Listing(u64),
    /// It is answered by `ListingAge`, with this number.
    AskListingAge {
        client: u64,
        number: u64,
    },
    /// That client has asked the oldest master a question that it puts to every master.
    AskedOldest(u64),
    /// It has asked this other master. With a number, that is answered by `ListingAge`: zero if the client
    /// has listed the slots, or has just asked the oldest master too.
    AskedOther {
        client: u64,
        master: WorkerId,
        number: Option<u64>,
    },
}

/// A longer list is cut short.
const MAX_LIST_BYTES: usize = 32 << 20;
/// Past this all are forgotten, which only has their clients list the slots again.
const MAX_LISTINGS: usize = 1 << 14;
/// How long a question to the oldest master waits for the same one at the others, and how many may.
const ASK_SPAN: Duration = Duration::from_secs(2);
const MAX_ASKS: usize = 1024;

/// A question that a cluster client has put to the oldest master.
struct Ask {
    at: Time,
    client: u64,
    /// The other masters that have had it too. Several clients may share a digest, so each counts it once.
    others: BTreeSet<WorkerId>,
}

/// What has been posted at one worker.
#[derive(Default)]
pub struct Postings {
    /// Each with the link that it last came on, and its process.
    clients: BTreeMap<PostingId, (Link, u32, String)>,
    listings: BTreeMap<u64, Time>,
    asks: VecDeque<Ask>,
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
            Post::Retract(id) => _ = self.clients.remove(&id),
            Post::Listing(client) => {
                if self.listings.len() == MAX_LISTINGS {
                    self.listings.clear();
                }
                self.listings.insert(client, now);
            }
            Post::AskListingAge { client, number } => {
                let age = self.listings.get(&client).map_or(Duration::MAX, |&at| now - at);
                links.send(link, &WorkerToClient::ListingAge(number, age));
            }
            Post::AskedOldest(client) => {
                if self.asks.len() == MAX_ASKS {
                    self.asks.pop_front();
                }
                self.asks.push_back(Ask { at: now, client, others: BTreeSet::new() });
            }
            Post::AskedOther { client, master, number } => {
                self.asks.retain(|ask| now < ask.at + ASK_SPAN);
                let knows_oldest = self.listings.contains_key(&client)
                    || self
                        .asks
                        .iter_mut()
                        .any(|it| it.client == client && it.others.insert(master));
                if let Some(number) = number {
                    let age = if knows_oldest { Duration::ZERO } else { Duration::MAX };
                    links.send(link, &WorkerToClient::ListingAge(number, age));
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
}
