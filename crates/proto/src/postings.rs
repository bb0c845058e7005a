//! What a gateway tells the others about its connections, by posting it at a shard's owner.
//!
//! Nothing of it is stored. A gateway posts it all again when the shard moves, or its link breaks.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_dpr::{ClientId, Time};

use crate::{Link, Links, WorkerToClient};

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
}

/// A longer list is cut short.
const MAX_LIST_BYTES: usize = 32 << 20;
/// Past this all are forgotten, which only has their clients list the slots again.
const MAX_LISTINGS: usize = 1 << 14;

/// What has been posted at one worker.
#[derive(Default)]
pub struct Postings {
    /// Each with the link that it last came on, and its process.
    clients: BTreeMap<PostingId, (Link, u32, String)>,
    listings: BTreeMap<u64, Time>,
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
