//! Keeps a gateway's [postings](Posting) at their shards' owners, and asks for the other gateways'.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::{ClientId, ShardId};
use tidemark_proto::{Link, Post, Posting, PostingId, TrustedToWorker};

use super::Core;

/// Where named connections are posted.
pub const CLIENTS_SHARD: ShardId = ShardId(0);
/// An older one is asked again, if anyone still waits for it.
const MAX_QUESTIONS: usize = 4096;

#[derive(Default)]
pub(super) struct Posted {
    /// Each shard's, with the link that has been sent them all.
    by_shard: BTreeMap<ShardId, (Option<Link>, BTreeMap<PostingId, Posting>)>,
    lists_wanted: u64,
    /// The newest that has been asked for, and where.
    list_asked: Option<(u64, Link)>,
    pub list: (u64, String),
    /// Those about listings of the slots, each with where it was asked, and its answer.
    questions: BTreeMap<u64, (Link, Option<Duration>)>,
    last_question: u64,
}

impl Posted {
    pub fn note_age(&mut self, number: u64, age: Duration) {
        self.questions.entry(number).and_modify(|(_, answer)| *answer = Some(age));
    }
}

impl<T> Core<T> {
    /// For a second client in the same process.
    pub fn new_client_id(&mut self) -> ClientId {
        ClientId::in_process(self.client_id.process(), self.new_session().id().0)
    }

    pub fn post(&mut self, shard: ShardId, posting: Posting) -> PostingId {
        let id = PostingId(self.new_session().id().0 as u64);
        let (link, postings) = self.posted.by_shard.entry(shard).or_default();
        if let Some(link) = *link {
            self.links.send(link, &TrustedToWorker::Post(Post::Put(id, posting.clone())));
        }
        postings.insert(id, posting);
        id
    }

    pub fn retract(&mut self, shard: ShardId, id: PostingId) {
        let Some((link, postings)) = self.posted.by_shard.get_mut(&shard) else { return };
        postings.remove(&id);
        if let Some(link) = *link {
            self.links.send(link, &TrustedToWorker::Post(Post::Retract(id)));
        }
    }

    /// Sends each owner what it lacks. Call it at the end of every turn.
    #[inline]
    pub fn send_postings(&mut self) {
        if !self.posted.by_shard.is_empty() {
            self.repost();
        }
    }

    fn repost(&mut self) {
        let mut by_shard = std::mem::take(&mut self.posted.by_shard);
        by_shard.retain(|_, (_, postings)| !postings.is_empty());
        for (&shard, (sent_on, postings)) in &mut by_shard {
            let Some(link) = self.link_to(shard).filter(|&link| *sent_on != Some(link)) else {
                continue;
            };
            // A client may have two links to one worker, and change between them.
            if sent_on.is_some_and(|it| {
                self.links.is_open(it) && self.peers.at(it) == self.peers.at(link)
            }) {
                continue;
            }
            for (&id, posting) in &*postings {
                if let Some(earlier) = *sent_on {
                    self.links.send(earlier, &TrustedToWorker::Post(Post::Retract(id)));
                }
                self.links.send(link, &TrustedToWorker::Post(Post::Put(id, posting.clone())));
            }
            *sent_on = Some(link);
        }
        self.posted.by_shard = by_shard;
    }

    pub(super) fn link_to(&mut self, shard: ShardId) -> Option<Link> {
        let lane = self.lanes.get(shard.index()).filter(|lane| lane.paused_until.is_none())?;
        Some(self.peers.link(self.latest, lane.route?.peer, &mut self.links))
    }

    /// Tells what a cluster client has done. This word of it may be lost.
    pub fn tell_of_client(&mut self, post: Post) {
        if let Some(link) = self.link_to(CLIENTS_SHARD) {
            self.links.send(link, &TrustedToWorker::Post(post));
        }
    }

    /// Asks how long ago it listed the slots, by a post that takes a number. Call it with the same
    /// `question` until it gives the age.
    pub fn poll_listing_age(
        &mut self,
        ask: impl FnOnce(u64) -> Post,
        question: &mut Option<u64>,
    ) -> Option<Duration> {
        let link = self.link_to(CLIENTS_SHARD)?;
        let Posted { questions, last_question, .. } = &mut self.posted;
        match question.and_then(|number| questions.remove_entry(&number)) {
            Some((_, (_, Some(age)))) => return Some(age),
            Some((number, asked)) if asked.0 == link => _ = questions.insert(number, asked),
            _ => {
                if questions.len() == MAX_QUESTIONS {
                    questions.pop_first();
                }
                *last_question += 1;
                let number = *question.insert(*last_question);
                questions.insert(number, (link, None));
                self.links.send(link, &TrustedToWorker::Post(ask(number)));
            }
        }
        None
    }

    /// Gives the number of a list that has yet to be asked for.
    pub fn want_client_list(&mut self) -> u64 {
        self.posted.lists_wanted += 1;
        self.posted.lists_wanted
    }

    /// The lines that other processes have posted, once that list has come. Call it until then.
    pub fn poll_client_list(&mut self, number: u64) -> Option<&str> {
        if number <= self.posted.list.0 {
            return Some(&self.posted.list.1);
        }
        let (link, newest) = (self.link_to(CLIENTS_SHARD)?, self.posted.lists_wanted);
        if self.posted.list_asked.replace((newest, link)) != Some((newest, link)) {
            self.links.send(link, &TrustedToWorker::Post(Post::ListClients(newest)));
        }
        None
    }
}
